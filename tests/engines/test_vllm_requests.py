"""What the pool connector loads and saves for vLLM's own request objects, without a server."""

import threading
import time
from concurrent import futures
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import torch
from answers import delete_salt
from harness import Cluster, pause_processes, wait_until
from kvfleet import UnavailableError
from kvfleet._paged_cache import HostCache
from kvfleet._scopes import EpochSelector
from kvfleet.lmcache import KvfleetL2Adapter
from kvfleet.vllm import KvfleetPoolConnector, connector
from kvfleet.vllm.connector import RankLayout, StepTransfers, Transfer
from kvfleet.vllm.lmcache.connector import (
    KvfleetLMCacheConnector,
    _hash_model,
)
from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from test_lmcache import build_keys, build_salt, store_values
from test_vllm_configuration import base_config, build_cache_config, config  # noqa: F401
from vllm import PoolingParams, SamplingParams
from vllm.config import MultiModalConfig, VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.multimodal.inputs import MultiModalFeatureSpec, PlaceholderRange
from vllm.utils.hashing import sha256
from vllm.v1.core.kv_cache_utils import get_request_block_hasher, init_none_hash
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.executor import Executor
from vllm.v1.request import Request

BLOCK_TOKENS = 16


class MockEngine:
    """Calls a scheduler's and a rank's connector as vLLM does."""

    def __init__(self, vllm_config: VllmConfig) -> None:
        self.scheduler, self.rank = (
            KvfleetPoolConnector(vllm_config, role, build_cache_config())
            for role in [KVConnectorRole.SCHEDULER, KVConnectorRole.WORKER]
        )
        self.scheduler.set_xfer_handshake_metadata({0: RankLayout("rank", 8)})
        self.scheduler._kv_cache_manager = SimpleNamespace(
            get_block_ids=lambda _: [[0, 1, 2]]
        )
        memory = torch.ones(3, 1, 8, dtype=torch.uint8)
        self.rank.cache, self.rank.rank = HostCache([memory]), 0

    def start_request(self, request: Request) -> int:
        self.scheduler.on_new_request(request)
        return self.wait_for_lookup(request)

    def wait_for_lookup(self, request: Request) -> int:
        """Return the number of cached blocks."""
        while (
            count := self.scheduler.get_num_new_matched_tokens(request, 0)[0]
        ) is None:
            time.sleep(0.001)
        return count // BLOCK_TOKENS

    def start_saves(self, request: Request) -> None:
        output = SchedulerOutput.make_empty()
        output.num_scheduled_tokens = {request.request_id: request.num_tokens}
        self.rank.bind_connector_metadata(self.scheduler.build_connector_meta(output))
        self.rank.wait_for_save()

    def finish_request(self, request: Request) -> None:
        self.start_saves(request)
        if self.scheduler.request_finished(request, [])[0]:
            wait_until(
                "the saves end", lambda: self.rank.get_finished({request.request_id})[0]
            )

    def count_loadable_blocks(self, request: Request) -> int:
        """The rank's client finds its own puts before the schedulers' index has them."""
        self.start_request(request)
        transfer = self.scheduler._build_transfer(request, range(3))
        return self.rank.cache.load_blocks(
            [0, 1, 2], None, transfer.bind_call(self.rank.load_blocks)
        )


@pytest.fixture
def pool_config(config: VllmConfig, pool: Cluster) -> VllmConfig:  # noqa: F811
    config.kv_transfer_config.kv_connector = "KvfleetPoolConnector"
    config.kv_transfer_config.kv_role = "kv_both"
    options = {"schedulers": pool.get_schedulers(), "thread_count": 2, "timeout": 60}
    config.kv_transfer_config.kv_connector_extra_config = options
    return config


def build_request(block_count: int = 3, **options) -> Request:
    init_none_hash(sha256)
    arguments = {
        "request_id": str(time.monotonic_ns()),
        "prompt_token_ids": [7] * (block_count * BLOCK_TOKENS),
        "sampling_params": SamplingParams(),
        "pooling_params": None,
        "block_hasher": get_request_block_hasher(BLOCK_TOKENS, sha256),
    }
    return Request(**arguments | options)


def test_a_deletion_covers_the_stored_and_the_running_requests_of_its_salt(
    pool: Cluster, pool_config: VllmConfig
) -> None:
    engine = MockEngine(pool_config)
    requests = {
        salt: build_request(cache_salt=salt)
        for salt in ["stored", "running", "other", None]
    }
    for salt, request in requests.items():
        engine.start_request(request)
        if salt != "running":
            engine.finish_request(request)
    for salt in ["stored", "running"]:
        delete_salt(pool, salt)
    engine.finish_request(requests["running"])
    counts = [
        engine.count_loadable_blocks(build_request(cache_salt=salt))
        for salt in requests
    ]
    assert counts == [0, 0, 3, 3]
    later_request = build_request(cache_salt="stored")
    engine.start_request(later_request)
    engine.finish_request(later_request)
    assert engine.count_loadable_blocks(build_request(cache_salt="stored")) == 3


def test_a_deletion_changes_the_keys_of_the_prefix_cache(
    pool: Cluster, pool_config: VllmConfig
) -> None:
    def get_first_hashes() -> list[bytes]:
        requests = [build_request(cache_salt=salt) for salt in ["local", "local-kept"]]
        for request in requests:
            engine.start_request(request)
        return [request.block_hashes[0] for request in requests]

    engine = MockEngine(pool_config)
    history = [get_first_hashes()]
    for _ in range(2):
        delete_salt(pool, "local")
        # A request that follows a deletion by less than a scheduler's delay may count as covered.
        time.sleep(0.5)
        history.append(get_first_hashes())
        assert get_first_hashes() == history[-1]
    assert [len(set(hashes)) for hashes in zip(*history, strict=True)] == [3, 1]
    client = engine.scheduler._pool
    engine.scheduler._pool = Mock(get_client=Mock(side_effect=UnavailableError))
    assert get_first_hashes()[0] not in [hashes[0] for hashes in history]
    engine.scheduler._pool = client
    assert get_first_hashes() == history[-1]


def test_a_request_that_reads_no_cache_is_saved_after_a_deletion(
    pool: Cluster, pool_config: VllmConfig
) -> None:
    engine = MockEngine(pool_config)
    delete_salt(pool, "logprobs")
    # A request that follows a deletion by less than a scheduler's delay may count as covered.
    time.sleep(0.5)
    request = build_request(cache_salt="logprobs")
    request.skip_reading_prefix_cache = True
    engine.scheduler.on_new_request(request)
    # vLLM ignores None while the flag is set.
    while (
        engine.scheduler.get_num_new_matched_tokens(request, 0)[0] is None
        and not request.skip_reading_prefix_cache
    ):
        engine.scheduler.build_connector_meta(SchedulerOutput.make_empty())
    assert request.skip_reading_prefix_cache
    engine.finish_request(request)
    assert engine.count_loadable_blocks(build_request(cache_salt="logprobs")) == 3


def test_a_deletion_reaches_an_engine_without_the_pool(
    pool: Cluster, pool_config: VllmConfig
) -> None:
    engine = MockEngine(pool_config)
    engine.scheduler._pool = Mock(get_client=Mock(side_effect=UnavailableError))
    earlier, later = (build_request(cache_salt="outage") for _ in range(2))
    engine.start_request(earlier)
    delete_salt(pool, "outage")
    engine.start_request(later)
    assert earlier.block_hashes[0] != later.block_hashes[0]


@pytest.mark.parametrize("salt", [None, "outage"])
def test_requests_without_a_scope_have_different_salts(salt: str | None) -> None:
    selector = EpochSelector()
    assert selector.derive_salt(salt, None) != selector.derive_salt(salt, None)


def test_a_deletion_covers_a_request_whose_scope_is_still_queued(
    pool: Cluster, pool_config: VllmConfig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("kvfleet.vllm.pool._LOOKUP_TIMEOUT_SECONDS", 60)
    engine, is_deleted = MockEngine(pool_config), threading.Event()
    for _ in range(connector._CONCURRENT_TRANSFERS):
        engine.scheduler._lookup_executor.submit(is_deleted.wait, 60)
    salts = ["deleted-after", "deleted-before", "kept"]
    delete_salt(pool, "deleted-before")
    time.sleep(0.5)
    requests = [build_request(cache_salt=salt) for salt in salts]
    for request in requests:
        engine.scheduler.on_new_request(request)
    delete_salt(pool, "deleted-after")
    is_deleted.set()
    for request in requests:
        engine.wait_for_lookup(request)
        engine.finish_request(request)
    counts = [
        engine.count_loadable_blocks(build_request(cache_salt=salt)) for salt in salts
    ]
    assert counts == [0, 3, 3]


def test_lmcache_stores_no_blocks_of_a_changed_adapter_in_the_pool(
    pool: Cluster,
) -> None:
    transfers = [
        SimpleNamespace(cache_salt=build_salt(pool, adapter_path=path))
        for path in ["changed", "unchanged"]
    ]
    rank = Mock()
    rank._get_connector_metadata().requests = transfers
    rank._adapter_guard.invalid_paths = {"changed"}
    KvfleetLMCacheConnector._reject_invalid_adapters(rank)
    adapter = KvfleetL2Adapter("lora", schedulers=pool.get_schedulers(), timeout=60)
    keys = [build_keys("a", transfer.cache_salt)[0] for transfer in transfers]
    assert store_values(adapter, keys) == [False, True]
    adapter.close()


def build_image(identifier: str) -> dict:
    position = PlaceholderRange(BLOCK_TOKENS + 3, 4)
    return {"mm_features": [MultiModalFeatureSpec(None, "image", identifier, position)]}


def build_embeddings(dtype: torch.dtype) -> dict:
    return {"prompt_embeds": torch.zeros(3 * BLOCK_TOKENS, 4, dtype=dtype)}


@pytest.mark.parametrize(
    ("options", "processor_cache_gb", "expected_count"),
    [
        (build_image("a" * 64), 4, 3),
        (build_image("renderer0-mm-1-image-0"), 0, 1),
        # vLLM hashes its counter together with a request's `mm_processor_kwargs`.
        (build_image("a" * 64), 0, 1),
        (build_image("client-name"), 4, 1),
        (build_image("encoder-adapter:" + "a" * 64), 4, 1),
        (build_embeddings(torch.bfloat16), 4, 3),
        (build_embeddings(torch.float16), 4, 0),
        (
            build_embeddings(torch.bfloat16) | {"prompt_is_token_ids": [False] * 48},
            4,
            0,
        ),
        (
            {
                "pooling_params": PoolingParams(
                    extra_kwargs={"compressed_token_type_ids": 5}
                )
            },
            4,
            0,
        ),
    ],
)
def test_blocks_are_saved_only_before_an_unidentified_input(
    pool_config: VllmConfig, options: dict, processor_cache_gb: int, expected_count: int
) -> None:
    pool_config.cache_config.enable_prefix_caching = False
    pool_config.model_config.dtype = torch.bfloat16
    pool_config.model_config.multimodal_config = MultiModalConfig(
        mm_processor_cache_gb=processor_cache_gb
    )
    engine, request = MockEngine(pool_config), build_request(**options)
    engine.start_request(request)
    assert engine.scheduler.get_savable_blocks(request) == range(expected_count)


def test_a_long_prompt_uses_the_longest_chain(pool_config: VllmConfig) -> None:
    engine, request = MockEngine(pool_config), build_request(65_537, cache_salt="long")
    assert engine.start_request(request) == 0
    assert engine.scheduler.get_savable_blocks(request) == range(65_536)


def test_lmcache_keys_cover_the_weights(
    pool_config: VllmConfig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def initialize_without_server(self, *_) -> None:
        self.scheduler_adapter = SimpleNamespace(model_name="model", req_clients={})

    monkeypatch.setattr(LMCacheMPConnector, "__init__", initialize_without_server)
    names = []
    for weights, digest in [("old", "a"), ("old", "a"), ("new", "a"), ("new", "b")]:
        (tmp_path / "model.safetensors").write_text(weights)
        pool_config.model_config.kvfleet_weights_digest = digest
        scheduler = KvfleetLMCacheConnector(
            pool_config, KVConnectorRole.SCHEDULER, None
        )
        names.append(scheduler.scheduler_adapter.model_name)
    assert names[0] == names[1] != names[2] != names[3]


def test_lmcache_keys_cover_weights_from_elsewhere(
    pool_config: VllmConfig, monkeypatch: pytest.MonkeyPatch
) -> None:
    def start_engine(tensor_digest: str) -> str:
        def call_ranks(method: str, **_: object) -> list[str]:
            return [tensor_digest] if method == "compute_kvfleet_weights_digest" else []

        pool_config.instance_id = str(time.monotonic_ns())
        pool_config.model_config.kvfleet_weights_digest = None
        executor = Mock(vllm_config=pool_config, collective_rpc=call_ranks)
        Executor.initialize_from_config(executor, [Mock(kv_cache_layout="LBHNC")])
        return _hash_model(pool_config)

    pool_config.model_config.model_weights = "s3://bucket/model"
    pool_config.load_config.load_format = "runai_streamer"
    digest = start_engine("old")
    assert start_engine("old") == digest != start_engine("new")
    start_engine("old")
    with monkeypatch.context() as patch:
        patch.setattr("vllm.__version__", "0.34.0")
        assert _hash_model(pool_config) != digest
    # This loader's tensors are not observed.
    pool_config.load_config.load_format = "tensorizer"
    assert start_engine("") != start_engine("")


def test_lmcache_keys_cover_the_settings(pool_config: VllmConfig) -> None:
    def hash_model(layout: str = "LBHNC", ranks: tuple[str, ...] = ()) -> str:
        def call_ranks(method: str, **_: object) -> list[str]:
            return list(ranks) if method == "describe_kvfleet_rank" else []

        executor = Mock(vllm_config=pool_config, collective_rpc=call_ranks)
        Executor.initialize_from_config(executor, [Mock(kv_cache_layout=layout)])
        return _hash_model(pool_config)

    digests = [hash_model(), hash_model("LBNHC"), hash_model(ranks=("amx",))]
    pool_config.model_config.seed += 1
    assert hash_model() == digests[0]
    pool_config.model_config.hf_config.rms_norm_eps = 0.5
    digests.append(hash_model())
    pool_config.model_config.quantization_config = {"linear": "fp8_per_block"}
    digests.append(hash_model())
    pool_config.cache_config.block_size *= 2
    digests.append(hash_model())
    pool_config.cache_config.cache_dtype = "fp8"
    assert len({*digests, hash_model()}) == 7


@pytest.mark.parametrize("has_error", [False, True])
def test_a_failed_load_leaves_no_unverified_byte(has_error: bool) -> None:
    def fill_blocks(_, views) -> int:
        for (array,) in views:
            array.fill(255)
        if has_error:
            raise TimeoutError
        return 1

    memory = torch.ones(4, 2, 8, dtype=torch.uint8)
    with suppress(TimeoutError):
        HostCache([memory]).load_blocks([2, 0, 1], None, fill_blocks)
    assert memory.amax((1, 2)).tolist() == [0, 0, 0 if has_error else 255, 1]


def test_loads_do_not_queue_behind_failed_ones(
    pool_config: VllmConfig, monkeypatch: pytest.MonkeyPatch
) -> None:
    def load_blocks(transfer: Transfer, _) -> int:
        is_queued.wait()
        attempted_ids.append(transfer.request_id)
        return 0

    def have_loads_ended() -> bool:
        ended_ids.update(rank.get_finished(set())[1])
        return len(ended_ids) == len(step.loads)

    monkeypatch.setattr(connector, "_LOAD_QUEUE_TIMEOUT_SECONDS", 0, raising=False)
    is_queued, attempted_ids, ended_ids = threading.Event(), [], set()
    engine = MockEngine(pool_config)
    step = engine.scheduler.build_connector_meta(SchedulerOutput.make_empty())
    step.loads = [Transfer(str(index), None, 0, [0]) for index in range(50)]
    rank = engine.rank
    rank.load_blocks = load_blocks
    rank.bind_connector_metadata(step)
    rank.start_load_kv(None)
    is_queued.set()
    wait_until("the loads end", have_loads_ended)
    assert len(attempted_ids) <= 4


def test_a_preemption_does_not_wait_for_a_stalled_save(
    pool: Cluster, pool_config: VllmConfig
) -> None:
    engine, request = MockEngine(pool_config), build_request(cache_salt="preempted")
    engine.start_request(request)
    with (
        futures.ThreadPoolExecutor() as executor,
        pause_processes([node["pid"] for node in pool.get_nodes("scheduler")]),
    ):
        engine.start_saves(request)
        wait_until("the save runs", engine.rank._saves[request.request_id][0].running)
        step = StepTransfers(preempted_request_ids={request.request_id})
        executor.submit(engine.rank.handle_preemptions, step).result(timeout=20)


def test_every_lookup_ends_after_one_timeout_while_the_schedulers_are_silent(
    pool: Cluster, pool_config: VllmConfig
) -> None:
    scheduler = MockEngine(pool_config).scheduler
    requests = [build_request() for _ in range(60)]
    with pause_processes([node["pid"] for node in pool.get_nodes("scheduler")]):
        for request in requests:
            scheduler.on_new_request(request)
            assert scheduler.count_stored_blocks(request) is None
        time.sleep(4)
        # This call changes the keys of the prefix cache, so vLLM's next step must repeat it.
        assert set(map(scheduler.count_stored_blocks, requests)) == {None}
        assert list(map(scheduler.count_stored_blocks, requests)) == [0] * 60
