"""What the HiCache back end learns from the other objects of an SGLang server's process."""

import logging
import threading
import time
from array import array
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import pytest
import torch
from answers import delete_salt
from harness import Cluster, start_pool, wait_until
from kvfleet._lazy_client import LazyClient
from kvfleet._scopes import parse_epoch
from test_sglang import PAGE_TOKENS, create_backend, get_token_indices

# isort: split
# These need the mocks of `test_sglang`.
from kvfleet.sglang.epochs import EpochQueue
from kvfleet.sglang.model import hash_model
from kvfleet.sglang.weights import (
    LOADED_TENSOR_HASHES,
    _record_file_versions,
)
from safetensors.torch import save_file
from sglang.srt.configs.load_config import LoadConfig
from sglang.srt.disaggregation.decode_kvcache_offload_manager import (
    DecodeKVCacheOffloadManager,
)
from sglang.srt.managers.req import Req
from sglang.srt.mem_cache.allocator.paged import PagedTokenToKVPoolAllocator
from sglang.srt.mem_cache.cache_init_params import CacheInitParams
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageExtraInfo
from sglang.srt.mem_cache.memory_pool import MHATokenToKVPool, ReqToTokenPool
from sglang.srt.mem_cache.radix_cache import RadixKey
from sglang.srt.mem_cache.unified_cache.component_type import (
    ComponentType,
)
from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache
from sglang.srt.mem_cache.utils import get_hash_str, get_storage_hash_str
from sglang.srt.model_loader.loader import DefaultModelLoader
from sglang.srt.runtime_context import get_context
from sglang.srt.sampling.sampling_params import SamplingParams
from sglang.test.tree_slots import tree_slots_of
from transformers import LlamaConfig

TOKENS = array("q", range(2 * PAGE_TOKENS))


@pytest.fixture
def radix_cache():
    with get_context().override_server_args(page_size=PAGE_TOKENS):
        memory = MHATokenToKVPool(256, PAGE_TOKENS, torch.half, 1, 8, 1, "cpu", False)
        allocator = PagedTokenToKVPoolAllocator(
            256, PAGE_TOKENS, torch.half, "cpu", memory, False
        )
        cache = UnifiedRadixCache(
            CacheInitParams(
                *(False, ReqToTokenPool(4, 64, "cpu", False), allocator, PAGE_TOKENS),
                tree_slots=tree_slots_of((ComponentType.FULL,)),
            )
        )
        cache.enable_storage = True
        yield cache


def create_request(salt: str, parameters: SamplingParams | None = None) -> Req:
    request = Req(salt, "", TOKENS, parameters or SamplingParams(), cache_salt=salt)
    request.full_untruncated_fill_ids = TOKENS
    return request


def insert_pages(cache: UnifiedRadixCache, request: Req) -> list[str]:
    """Insert the request's pages one by one, as a chunked prefill does, and return their keys."""
    cache.req_to_token_pool.alloc([request])
    row = cache.req_to_token_pool.req_to_token[request.kv.req_pool_idx]
    row[: len(TOKENS)] = cache.token_to_kv_pool_allocator.alloc(len(TOKENS))
    for length in [PAGE_TOKENS, len(TOKENS)]:
        cache.checkpoint_into_tree(request, up_to=length)
    return get_storage_hash_str(RadixKey.from_req(request, TOKENS), None, PAGE_TOKENS)


def offload_pages(_, request: Req) -> list[str]:
    controller = SimpleNamespace(get_hash_str=get_hash_str)
    manager = SimpleNamespace(page_size=PAGE_TOKENS, cache_controller=controller)
    return DecodeKVCacheOffloadManager._compute_prefix_hash(manager, request, TOKENS)


@pytest.mark.parametrize("compute_pages", [insert_pages, offload_pages])
@pytest.mark.parametrize("has_late_lookup", [False, True])
def test_a_deletion_covers_every_earlier_request(
    pool: Cluster, radix_cache, compute_pages, has_late_lookup: bool
) -> None:
    def store_pages(request: Req) -> list[bool]:
        keys, at_root = compute_pages(radix_cache, request), HiCacheStorageExtraInfo([])
        if has_late_lookup:
            backend.batch_exists(keys, at_root)
        return backend.batch_set_v1(keys, get_token_indices(0, 1), at_root)

    backend, _ = create_backend(pool, namespace="requests", timeout=60)
    earlier_request = create_request("earlier")
    delete_salt(pool, "earlier")
    # A request that follows a deletion by less than a scheduler's delay may count as covered.
    time.sleep(0.5)
    assert store_pages(create_request("later")) == [True] * 2
    assert store_pages(earlier_request) == [False] * 2


def test_a_later_request_stores_behind_a_prefix_with_an_earlier_lookup(
    pool: Cluster, radix_cache
) -> None:
    backend, _ = create_backend(pool, namespace="prefix", timeout=60)
    prefix_key, key = offload_pages(None, create_request("chat"))
    backend.batch_exists([prefix_key], HiCacheStorageExtraInfo([]))
    delete_salt(pool, "unrelated")
    time.sleep(0.5)
    insert_pages(radix_cache, create_request("chat"))
    after_prefix = HiCacheStorageExtraInfo([prefix_key])
    assert backend.batch_set_v1([key], get_token_indices(0), after_prefix) == [True]


class MockScheduler:
    def __init__(self, directory: Path) -> None:
        model = torch.nn.Linear(2, 2, bias=False).requires_grad_(False)
        model.weight.zero_()
        experts = torch.nn.ParameterList([torch.zeros(2)]).requires_grad_(False)
        model.mlp = torch.nn.ModuleDict({"experts": experts})
        adapter = SimpleNamespace(
            lora_id="id", lora_name="adapter", lora_path=str(directory / "adapter")
        )
        runner = SimpleNamespace(
            model=model,
            model_config=SimpleNamespace(
                hf_config=LlamaConfig(),
                model_path=str(directory / "model"),
                revision=None,
                quantization=None,
                dtype=torch.half,
            ),
            kv_cache_dtype=torch.float8_e5m2,
            lora_manager=SimpleNamespace(
                lora_refs={"id": adapter},
                configs={"id": SimpleNamespace(hf_config={}, added_tokens_config=None)},
            ),
        )
        _record_file_versions(lambda _: None, runner)
        self.tp_worker = SimpleNamespace(model_runner=runner)

    def attach_backend(self, pool: Cluster):
        return create_backend(pool, timeout=60)[0]

    def build_key(self, pool: Cluster, is_mla: bool) -> str:
        return create_backend(pool, is_mla=is_mla)[0]._build_chain(["a"])[0]

    def hash_model(self) -> str:
        return hash_model(SimpleNamespace(is_rank_replicated=True))


def hash_sharded_model(directory: Path, weights: list[float], rank_count: int) -> str:
    """Return the digest on which `rank_count` ranks with latent attention agree."""

    def gather_values(value) -> list:
        values[thread_state.rank] = value
        barrier.wait(60)
        return values

    def hash_shard(rank: int, shard: torch.Tensor) -> str:
        thread_state.rank = rank
        scheduler = MockScheduler(directory)
        model = scheduler.tp_worker.model_runner.model
        model.weight.data, model.norm = shard, torch.nn.RMSNorm(2)
        return scheduler.hash_model()

    values, barrier = [None] * rank_count, threading.Barrier(rank_count)
    thread_state = threading.local()
    group = SimpleNamespace(all_gather_object=gather_values)
    with (
        patch("torch.distributed.is_initialized", lambda: True),
        patch.multiple(
            "kvfleet.sglang.model",
            get_parallel=lambda: SimpleNamespace(tp_group=group),
            is_control_broadcast_local=lambda: False,
        ),
        ThreadPoolExecutor(rank_count) as executor,
    ):
        (digest,) = set(
            executor.map(
                hash_shard, range(rank_count), torch.tensor(weights).chunk(rank_count)
            )
        )
    return digest


def test_ranks_with_equal_pages_identify_the_whole_model(tmp_path: Path) -> None:
    expected = hash_sharded_model(tmp_path, [1.0, 2.0], 1)
    assert hash_sharded_model(tmp_path, [1.0, 2.0], 2) == expected
    assert hash_sharded_model(tmp_path, [1.0, 3.0], 2) != expected


@pytest.mark.parametrize("is_mla", [False, True])
def test_keys_cover_the_loaded_model(
    pool: Cluster, tmp_path: Path, is_mla: bool
) -> None:
    scheduler = MockScheduler(tmp_path)
    runner, keys = scheduler.tp_worker.model_runner, [scheduler.build_key(pool, is_mla)]
    assert MockScheduler(tmp_path).build_key(pool, is_mla) == keys[0]
    for change_model in [
        lambda: runner.model.weight.fill_(1),
        lambda: setattr(runner.model_config.hf_config, "_commit_hash", "12fd25f"),
        lambda: setattr(runner.model_config.hf_config, "rms_norm_eps", 0.5),
        lambda: setattr(runner.model_config, "quantization", "fp8"),
        lambda: setattr(runner, "kv_cache_dtype", torch.float8_e4m3fn),
        lambda: setattr(runner.model.mlp, "k_scale", 0.5),
        lambda: runner.lora_manager.configs["id"].hf_config.update(lora_alpha=2),
        (tmp_path / "adapter").touch,
        (tmp_path / "model").touch,
        lambda: (tmp_path / "model").write_text("other contents"),
        # The files have changed since the load, so they no longer identify the experts.
        lambda: runner.model.mlp.experts[0].fill_(1),
    ]:
        change_model()
        keys.append(scheduler.build_key(pool, is_mla))
    assert len(set(keys)) == len(keys)


def test_a_server_that_started_without_the_back_end_trusts_no_files(
    tmp_path: Path,
) -> None:
    scheduler = MockScheduler(tmp_path)
    runner = scheduler.tp_worker.model_runner
    del runner.kvfleet_file_versions
    with pytest.raises(ValueError, match="cannot identify the LoRA adapters"):
        scheduler.hash_model()
    runner.lora_manager = None
    original = scheduler.hash_model()
    runner.model.mlp.experts[0].fill_(1)
    assert scheduler.hash_model() != original


def write_checkpoint(directory: Path, weights: list[float]) -> None:
    directory.mkdir()
    save_file({"mlp.experts.0": torch.tensor(weights)}, directory / "model.safetensors")


def test_ranks_with_equal_pages_identify_the_order_of_elements(tmp_path: Path) -> None:
    """The plugin has not observed the loader of this local model."""
    write_checkpoint(tmp_path / "model", [1.0, 2.0])
    expected = hash_sharded_model(tmp_path, [1.0, 2.0], 2)
    assert hash_sharded_model(tmp_path, [1.0, 2.0], 2) == expected
    assert hash_sharded_model(tmp_path, [2.0, 1.0], 2) != expected


@pytest.mark.parametrize("name", ["model", "adapter"])
def test_keys_cover_a_directory_that_was_swapped_only_during_the_load(
    tmp_path: Path, name: str
) -> None:
    def load_checkpoint() -> None:
        LOADED_TENSOR_HASHES.clear()
        source = DefaultModelLoader.Source(str(path), revision=None)
        with get_context().override_server_args(enable_hierarchical_cache=True):
            assert list(DefaultModelLoader(LoadConfig())._get_weights_iterator(source))

    def swap_directories() -> None:
        temporary_path = path.rename(tmp_path / "temporary")
        other_path.rename(path)
        temporary_path.rename(other_path)

    path, other_path = tmp_path / name, tmp_path / "other"
    write_checkpoint(path, [1.0, 2.0])
    write_checkpoint(other_path, [2.0, 1.0])
    load_checkpoint()
    expected = hash_sharded_model(tmp_path, [1.0, 2.0], 1)
    load_checkpoint()
    assert hash_sharded_model(tmp_path, [1.0, 2.0], 2) == expected
    swap_directories()
    load_checkpoint()
    swap_directories()
    assert hash_sharded_model(tmp_path, [1.0, 2.0], 2) != expected


def connect_pool(pool: Cluster) -> LazyClient:
    options = {"schedulers": pool.get_schedulers(), "timeout": 60}
    return LazyClient(options, logging.getLogger(__name__))


def receive_request(
    queue: EpochQueue, pool: Cluster, salt: str | None, run_during_wait=lambda: None
) -> Req:
    queue.pools = [connect_pool(pool)]
    message = SimpleNamespace(
        rid="request", cache_salt=salt, sampling_params=SamplingParams()
    )
    queue.add_message(message, (message,))
    run_during_wait()
    wait_until("the request has a scope", lambda: queue.take_messages(True))
    return create_request(message.cache_salt, message.sampling_params)


def test_a_deletion_covers_a_request_that_waits_for_its_scope(
    pool: Cluster, radix_cache
) -> None:
    def delete_and_wait() -> None:
        delete_salt(pool, "waiting")
        time.sleep(0.5)

    (backend, _), queue = create_backend(pool, timeout=60), EpochQueue()
    earlier_request = receive_request(queue, pool, "waiting", delete_and_wait)
    for request in [earlier_request, receive_request(queue, pool, "waiting")]:
        assert request.sampling_params.custom_params is None
        results = backend.batch_set_v1(
            offload_pages(None, request), get_token_indices(0, 1)
        )
        assert results == [request is not earlier_request] * 2


@pytest.mark.parametrize("compute_pages", [insert_pages, offload_pages])
@pytest.mark.parametrize("salt", [None, "a:b"])
def test_servers_have_equal_pool_keys_after_a_pool_replacement(
    pool: Cluster, tmp_path: Path, radix_cache, compute_pages, salt: str | None
) -> None:
    backend, _ = create_backend(pool)
    queue = EpochQueue()
    with start_pool(tmp_path, "1GiB") as replaced_pool:
        earlier_request = receive_request(queue, replaced_pool, salt)
    request = receive_request(queue, pool, salt)
    assert request.cache_salt != earlier_request.cache_salt
    chain = backend._build_chain(compute_pages(radix_cache, request))
    for other_salt in [salt, "other", request.cache_salt]:
        keys = offload_pages(None, receive_request(EpochQueue(), pool, other_salt))
        assert (backend._build_chain(keys) == chain) == (other_salt == salt)


def test_a_new_pool_gets_no_pages_of_earlier_requests(
    pool: Cluster, tmp_path: Path, radix_cache, monkeypatch: pytest.MonkeyPatch
) -> None:
    def store_pages(request: Req) -> list[bool]:
        return backend.batch_set_v1(
            offload_pages(None, request), get_token_indices(0, 1)
        )

    monkeypatch.setattr("kvfleet.sglang.storage.EPOCH_QUEUE", queue := EpochQueue())
    backend, _ = create_backend(pool, namespace="replacement", timeout=60)
    with start_pool(tmp_path, "1GiB") as replaced_pool:
        earlier_request = receive_request(queue, replaced_pool, "replaced")
        delete_salt(replaced_pool, "replaced")
    assert store_pages(earlier_request) == [False] * 2
    assert store_pages(receive_request(queue, pool, "replaced")) == [True] * 2
    assert store_pages(earlier_request) == [False] * 2


def test_a_late_attachment_stores_only_the_pages_of_later_requests(
    pool: Cluster, tmp_path: Path, radix_cache, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("kvfleet.sglang.storage.EPOCH_QUEUE", queue := EpochQueue())
    scheduler, indices = MockScheduler(tmp_path), get_token_indices(0, 1)
    scheduler.request_receiver = object()
    earlier_keys = ["unobserved-0", "unobserved-1"]
    for _ in range(2):
        backend = scheduler.attach_backend(pool)
        keys = offload_pages(None, receive_request(queue, pool, "late"))
        assert keys != earlier_keys
        assert backend.batch_set_v1(keys, indices) == [True] * 2
        # With the policy `write_back`, SGLang stores a page at its eviction.
        assert backend.batch_set_v1(earlier_keys, indices) == [False] * 2
        # A request that is received together with the first attachment bypasses `queue`.
        unbound_keys = offload_pages(None, create_request("late"))
        assert backend.batch_set_v1(unbound_keys, indices) == [False] * 2
        earlier_keys = keys


def test_a_truncation_changes_no_pool_keys(tmp_path: Path, radix_cache) -> None:
    with start_pool(tmp_path, "1GiB", "--set=pool.max_idle_age=10s") as pool:
        backend, _ = create_backend(pool, timeout=60)
        queue, client = EpochQueue(), connect_pool(pool).get_client()
        earlier_keys = offload_pages(None, receive_request(queue, pool, "dropped"))
        delete_salt(pool, "dropped")
        wait_until(
            "the record is dropped",
            lambda: parse_epoch(client.open_scope("dropped")) == 0,
        )
        keys = offload_pages(None, receive_request(queue, pool, "dropped"))
        assert keys != earlier_keys
        assert backend._build_chain(keys) == backend._build_chain(earlier_keys)
        indices = get_token_indices(0, 1)
        wait_until(
            "the pages are stored", lambda: all(backend.batch_set_v1(keys, indices))
        )
        assert backend.batch_set_v1(earlier_keys, indices) == [False] * 2


def test_multimodal_requests_have_equal_pool_keys_after_a_pool_replacement(
    pool: Cluster, tmp_path: Path, radix_cache
) -> None:
    def build_image_chain(
        queue: EpochQueue, image_key: str = "image", salt: str = "image"
    ) -> list[str]:
        request = receive_request(queue, pool, salt)
        request.multimodal_inputs = SimpleNamespace(
            mm_items=[SimpleNamespace(cache_key=image_key)],
            has_causal_image_positions=False,
        )
        request.bind_multimodal_cache_namespace()
        return backend._build_chain(offload_pages(None, request))

    (backend, _), earlier_queue = create_backend(pool), EpochQueue()
    expected = build_image_chain(EpochQueue())
    if build_image_chain(EpochQueue()) != expected:
        pytest.fail("servers with equal histories have different keys")
    with start_pool(tmp_path, "1GiB") as replaced_pool:
        receive_request(earlier_queue, replaced_pool, "image")
    assert build_image_chain(earlier_queue) == expected
    assert build_image_chain(earlier_queue, image_key="other")[0] != expected[0]
    assert build_image_chain(earlier_queue, salt="other")[0] != expected[0]
    delete_salt(pool, "image")
    # A request that follows a deletion by less than a scheduler's delay may count as covered.
    time.sleep(0.5)
    new_chain = build_image_chain(EpochQueue())
    assert build_image_chain(earlier_queue) == new_chain != expected
