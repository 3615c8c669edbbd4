"""What the HiCache back end learns from the other objects of an SGLang server's process."""

import time
from array import array
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch
from answers import delete_salt
from harness import Cluster
from test_sglang import PAGE_TOKENS, create_backend, get_token_indices

# isort: split
# These need the mocks of `test_sglang`.
from sglang.srt.disaggregation.decode_kvcache_offload_manager import (
    DecodeKVCacheOffloadManager,
)
from sglang.srt.managers.req import Req
from sglang.srt.mem_cache.allocator.paged import PagedTokenToKVPoolAllocator
from sglang.srt.mem_cache.base_prefix_cache import MatchPrefixParams
from sglang.srt.mem_cache.cache_init_params import CacheInitParams
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageExtraInfo
from sglang.srt.mem_cache.memory_pool import MHATokenToKVPool, ReqToTokenPool
from sglang.srt.mem_cache.radix_cache import RadixKey
from sglang.srt.mem_cache.unified_cache.component_type import (
    ComponentType,
)
from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache
from sglang.srt.mem_cache.utils import get_hash_str, get_storage_hash_str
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


def create_request(salt: str) -> Req:
    request = Req(salt, "", TOKENS, SamplingParams(), cache_salt=salt)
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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Known issue: a deletion does not reach SGLang's radix cache",
)
def test_a_deletion_covers_the_radix_cache(pool: Cluster, radix_cache) -> None:
    create_backend(pool)
    insert_pages(radix_cache, create_request("radix"))
    delete_salt(pool, "radix")
    key = RadixKey.from_req(create_request("radix"), TOKENS)
    assert radix_cache.match_prefix(MatchPrefixParams(key)).device_prefix_len == 0


class MockScheduler:
    def __init__(self, adapter_path: Path) -> None:
        model = torch.nn.Linear(2, 2, bias=False).requires_grad_(False)
        model.weight.zero_()
        adapter = SimpleNamespace(lora_name="adapter", lora_path=str(adapter_path))
        runner = SimpleNamespace(
            model=model,
            model_config=SimpleNamespace(
                hf_config=LlamaConfig(),
                revision=None,
                quantization=None,
                dtype=torch.half,
            ),
            kv_cache_dtype=torch.float8_e5m2,
            lora_manager=SimpleNamespace(lora_refs={"id": adapter}),
        )
        self.tp_worker = SimpleNamespace(model_runner=runner)

    def build_key(self, pool: Cluster, is_mla: bool) -> str:
        return create_backend(pool, is_mla=is_mla)[0]._build_chain(["a"])[0]


SHARED_RANK_KEYS_XFAIL = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Known issue: ranks that share keys identify their weights only by the files",
)


@pytest.mark.parametrize(
    "is_mla", [False, pytest.param(True, marks=SHARED_RANK_KEYS_XFAIL)]
)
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
        (tmp_path / "adapter_model.safetensors").touch,
    ]:
        change_model()
        keys.append(scheduler.build_key(pool, is_mla))
    assert len(set(keys)) == len(keys)
