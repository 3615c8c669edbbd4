"""What the pool connector loads and saves for vLLM's own request objects, without a server."""

import shutil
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
from kvfleet._paged_cache import HostCache
from kvfleet.lmcache import KvfleetL2Adapter
from kvfleet.vllm import KvfleetPoolConnector, connector, fingerprint
from kvfleet.vllm.connector import RankLayout, StepTransfers, Transfer
from kvfleet.vllm.files import has_changed_since
from kvfleet.vllm.lmcache import (
    KvfleetLMCacheConnector,
    LMCacheMPConnector,
    _build_salt_prefix,
)
from test_lmcache import build_keys, store_values
from test_vllm_configuration import base_config, build_cache_config, config  # noqa: F401
from vllm import PoolingParams, SamplingParams
from vllm.config import MultiModalConfig, VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.multimodal.inputs import MultiModalFeatureSpec, PlaceholderRange
from vllm.platforms import current_platform
from vllm.utils.hashing import sha256
from vllm.v1.core.kv_cache_utils import get_request_block_hasher, init_none_hash
from vllm.v1.core.sched.output import SchedulerOutput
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


@pytest.mark.parametrize(
    "id_format",
    ["cmpl-a-0-{:016x}-beam-0-01234567", "{}-01234567", "resp_a_{}-01234567"],
    ids=["beam search", "offline beam search", "tool calls"],
)
def test_a_deletion_covers_the_later_steps_of_a_request(
    pool: Cluster, pool_config: VllmConfig, id_format: str
) -> None:
    def run_step(index: int) -> int:
        request = build_request(
            request_id=id_format.format(index),
            prompt_token_ids=[7] * (3 * BLOCK_TOKENS + index),
            sampling_params=SamplingParams(
                max_tokens=1, detokenize=id_format.startswith("resp_")
            ),
            cache_salt="steps",
        )
        engine.start_request(request)
        engine.finish_request(request)
        return engine.count_loadable_blocks(build_request(cache_salt="steps"))

    engine = MockEngine(pool_config)
    # The second request has the id and the prompt of the first.
    for _ in range(2):
        assert run_step(0) == 3
        delete_salt(pool, "steps")
        assert [run_step(1), run_step(2)] == [0, 0]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Known issue: data-parallel ranks do not share the scopes of a request's steps",
)
def test_a_deletion_covers_a_beam_step_on_another_rank(
    pool: Cluster, pool_config: VllmConfig
) -> None:
    parameters = SamplingParams(max_tokens=1, detokenize=False)
    first_step, second_step = (
        build_request(
            prompt_token_ids=[7] * length,
            sampling_params=parameters,
            cache_salt="ranks",
        )
        for length in [48, 49]
    )
    MockEngine(pool_config).start_request(first_step)
    delete_salt(pool, "ranks")
    engine = MockEngine(pool_config)
    engine.start_request(second_step)
    engine.finish_request(second_step)
    assert engine.count_loadable_blocks(build_request(cache_salt="ranks")) == 0


def test_a_deletion_covers_a_request_whose_scope_is_still_queued(
    pool: Cluster, pool_config: VllmConfig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("kvfleet.vllm.pool._LOOKUP_TIMEOUT_SECONDS", 60)
    engine, is_deleted = MockEngine(pool_config), threading.Event()
    for _ in range(connector._CONCURRENT_TRANSFERS):
        engine.scheduler._lookup_executor.submit(is_deleted.wait, 60)
    salts = ["deleted-after", "deleted-before", "kept"]
    requests = [build_request(cache_salt=salt) for salt in salts]
    delete_salt(pool, "deleted-before")
    time.sleep(0.5)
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
        SimpleNamespace(cache_salt=f"{_build_salt_prefix(path)}{'0' * 64}-{1:016x}")
        for path in ["changed", "unchanged"]
    ]
    rank = Mock()
    rank._get_connector_metadata().requests = transfers
    rank._adapter_guard.invalid_paths = {"changed"}
    KvfleetLMCacheConnector._reject_invalid_adapters(rank)
    adapter = KvfleetL2Adapter("lora", schedulers=pool.get_schedulers(), timeout=60)
    keys = [f"{build_keys('a')[0]}@{transfer.cache_salt}" for transfer in transfers]
    assert store_values(adapter, keys) == [False, True]
    adapter.close()


def test_lmcache_stores_only_the_first_step_of_a_beam_search(
    pool_config: VllmConfig, monkeypatch: pytest.MonkeyPatch
) -> None:
    def initialize_without_server(self, vllm_config: VllmConfig, *_) -> None:
        self._vllm_config, self.request_trackers = vllm_config, {}
        self.lazy_offload = False
        self.scheduler_adapter = Mock(model_name="model")

    monkeypatch.setattr(LMCacheMPConnector, "__init__", initialize_without_server)
    scheduler = KvfleetLMCacheConnector(pool_config, KVConnectorRole.SCHEDULER, None)
    parameters = SamplingParams(max_tokens=1, detokenize=False)
    trackers = [
        scheduler._get_or_create_request_tracker(
            build_request(prompt_token_ids=[7] * length, sampling_params=parameters)
        )
        for length in [48, 49, 50]
    ]
    assert [tracker.max_offload_tokens for tracker in trackers] == [None, 0, 0]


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


@pytest.mark.parametrize(
    "change", ["link", "nested link", "parent", "file", "removal", "sibling"]
)
def test_weights_that_change_during_the_start_are_not_shared(
    pool_config: VllmConfig, tmp_path: Path, change: str
) -> None:
    for name in ["old", "new"]:
        (tmp_path / name / "model").mkdir(parents=True)
        for file_name in ["model.safetensors", "pytorch_model.bin"]:
            (tmp_path / name / "model" / file_name).write_text(name)
    for link, target in [("latest", "stable"), ("stable", "old"), ("next", "new")]:
        (tmp_path / link).symlink_to(target)
    model = tmp_path / "latest/model"
    pool_config.model_config.model = str(model)
    pool_config.instance_id = str(time.time_ns())
    # File times come from a clock with ticks of up to 10 ms.
    time.sleep(0.05)
    match change:
        case "link":
            (tmp_path / "next").replace(tmp_path / "latest")
        case "nested link":
            (tmp_path / "next").replace(tmp_path / "stable")
        case "parent":
            shutil.rmtree(tmp_path / "old")
            (tmp_path / "new").rename(tmp_path / "old")
        case "file":
            (model / "model.safetensors").write_text("new")
        case "removal":
            (model / "model.safetensors").unlink()
        case "sibling":
            (tmp_path / "old/engine.log").touch()
    first_fingerprint = MockEngine(pool_config).scheduler.fingerprint
    pool_config.instance_id = str(time.time_ns())
    is_shared = MockEngine(pool_config).scheduler.fingerprint == first_fingerprint
    assert is_shared == (change == "sibling")


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Known issue: a new entry hides the rename of a model's parent directory",
)
def test_a_renamed_parent_with_a_new_entry_is_a_change(tmp_path: Path) -> None:
    (tmp_path / "next/model").mkdir(parents=True)
    start_time = time.time_ns()
    time.sleep(0.05)
    (tmp_path / "next").rename(tmp_path / "latest")
    (tmp_path / "latest/engine.log").touch()
    assert has_changed_since(tmp_path / "latest/model", start_time)


@pytest.mark.parametrize(
    "subdirectory",
    [
        ".",
        pytest.param(
            "family",
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="Known issue: new attributes of two nested directories look like a rename",
            ),
        ),
    ],
)
def test_new_attributes_of_a_parent_are_no_change(
    tmp_path: Path, subdirectory: str
) -> None:
    model = tmp_path / "models" / subdirectory / "served"
    for directory in [model, tmp_path / "staging" / subdirectory / "other"]:
        directory.mkdir(parents=True)
    start_time = time.time_ns()
    time.sleep(0.05)
    # Like `cp -a`, this sets the mode and the times of each existing directory.
    shutil.copytree(tmp_path / "staging", tmp_path / "models", dirs_exist_ok=True)
    assert not has_changed_since(model, start_time)


def test_lmcache_keys_cover_the_weights(
    pool_config: VllmConfig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def initialize_without_server(self, *_) -> None:
        self.scheduler_adapter = SimpleNamespace(model_name="model")

    monkeypatch.setattr(LMCacheMPConnector, "__init__", initialize_without_server)
    names = []
    for weights in ["old", "old", "new"]:
        (tmp_path / "model.safetensors").write_text(weights)
        pool_config.instance_id = str(time.time_ns())
        scheduler = KvfleetLMCacheConnector(
            pool_config, KVConnectorRole.SCHEDULER, None
        )
        names.append(scheduler.scheduler_adapter.model_name)
    assert names[0] == names[1] != names[2]


def test_the_layout_covers_the_variants_of_rocm(
    pool_config: VllmConfig, monkeypatch: pytest.MonkeyPatch
) -> None:
    def describe_layout() -> str:
        return fingerprint.describe_layout(pool_config, {"layer": torch.zeros(1, 1)})

    monkeypatch.setattr(fingerprint, "get_current_attn_backends", lambda _: [])
    layouts = {describe_layout()}
    monkeypatch.setattr(current_platform, "is_rocm", lambda: True)
    layouts.add(describe_layout())
    monkeypatch.setenv("VLLM_ROCM_SHUFFLE_KV_CACHE_LAYOUT", "1")
    layouts.add(describe_layout())
    monkeypatch.setattr(current_platform, "fp8_dtype", lambda: torch.float8_e4m3fnuz)
    assert len({*layouts, describe_layout()}) == 4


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
        assert list(map(scheduler.count_stored_blocks, requests)) == [0] * 60
