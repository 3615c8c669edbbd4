"""The HiCache back end with SGLang's own factory and host pool."""

import os
import signal
import sys
from pathlib import Path
from unittest.mock import MagicMock

import kvfleet
import pytest
import torch
import transformers  # noqa: F401 (it must find no torchvision before the mock exists)
from answers import delete_salt
from harness import Cluster, pause_processes, start_pool, wait_until

# SGLang imports this for images, and conda-forge has no build of it for this PyTorch.
for name in ["", ".io", ".transforms", ".transforms.functional"]:
    sys.modules.setdefault(f"torchvision{name}", MagicMock())

from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorageConfig,
    HiCacheStorageExtraInfo,
    PoolName,
)
from sglang.srt.mem_cache.memory_pool import MHATokenToKVPool
from sglang.srt.mem_cache.pool_host.mha import MHATokenToKVPoolHost
from sglang.srt.mem_cache.storage.backend_factory import StorageBackendFactory

PAGE_TOKENS = 16
LAYER_COUNT = 4


def create_backend(
    pool: Cluster,
    layout="page_first",
    dtype=torch.bfloat16,
    rank=0,
    is_mla=False,
    **options,
):
    device_pool = MHATokenToKVPool(
        256, PAGE_TOKENS, dtype, 3, 64, LAYER_COUNT, "cpu", False
    )
    host_pool = MHATokenToKVPoolHost(
        device_pool._mha_buffer_info(),
        *(2, 0, PAGE_TOKENS, layout),
        pin_memory=False,
        device_capacity_tokens=device_pool.size,
        start_layer=0,
        end_layer=LAYER_COUNT,
    )
    extra_config = {
        "backend_name": "kvfleet",
        "module_path": "kvfleet.sglang",
        "class_name": "KvfleetHiCacheStorage",
        "interface_v1": 1,
        "kvfleet": {
            "schedulers": pool.get_schedulers(),
            "namespace": "test",
            "thread_count": 2,
            **options,
        },
    }
    config = HiCacheStorageConfig(
        *(rank, 2, 0, 1, 0, 1, is_mla, False, layout == "page_first"),
        "served-name",
        extra_config=extra_config,
    )
    backend = StorageBackendFactory.create_backend("dynamic", config, host_pool)
    backend.register_mem_pool_host(host_pool)
    return backend, host_pool


def get_token_indices(*pages: int) -> torch.Tensor:
    return torch.cat([torch.arange(PAGE_TOKENS) + page * PAGE_TOKENS for page in pages])


@pytest.mark.parametrize("layout", ["layer_first", "page_first", "page_first_direct"])
def test_pages_round_trip_between_host_pools(pool: Cluster, layout: str) -> None:
    (writer, source), (reader, destination) = (
        create_backend(pool, layout) for _ in range(2)
    )
    source.kv_buffer.normal_()
    destination.kv_buffer.zero_()
    at_root, after_first = HiCacheStorageExtraInfo([]), HiCacheStorageExtraInfo(["a"])
    assert reader.batch_exists(["a", "b"], at_root) == 0
    assert writer.batch_set_v1(["a"], get_token_indices(5), at_root) == [True]
    assert (
        writer.batch_set_v1(["b", "c"], get_token_indices(2, 9), after_first)
        == [True] * 2
    )
    wait_until(
        "the pages are indexed", lambda: reader.batch_exists(list("abcd"), at_root) == 3
    )
    assert reader.batch_exists(list("bcd"), after_first) == 2
    results = reader.batch_get_v1(list("abcd"), get_token_indices(1, 7, 3, 4), at_root)
    assert results == [True, True, True, False]
    for source_page, destination_page in [(5, 1), (2, 7), (9, 3)]:
        expected = source.get_data_page(source_page * PAGE_TOKENS)
        assert torch.equal(
            destination.get_data_page(destination_page * PAGE_TOKENS), expected
        )
    for other in [{"dtype": torch.float16}, {"rank": 1}]:
        assert (
            create_backend(pool, layout, **other)[0].batch_exists(["a"], at_root) == 0
        )


def test_pages_that_decode_offloads_are_hits(pool: Cluster) -> None:
    (prefill, destination), (decode, source) = (
        create_backend(pool, namespace="offload") for _ in range(2)
    )
    source.kv_buffer.normal_()
    at_root = HiCacheStorageExtraInfo([])
    prefill.batch_set_v1(["a"], get_token_indices(0), at_root)
    decode.batch_set_v1(
        ["b", "c"], get_token_indices(1, 2), HiCacheStorageExtraInfo(None)
    )
    wait_until(
        "the answer is a hit", lambda: prefill.batch_exists(list("abcd"), at_root) == 3
    )
    results = prefill.batch_get_v1(
        list("bcd"), get_token_indices(5, 6, 7), HiCacheStorageExtraInfo(["a"])
    )
    assert results == [True, True, False]
    for page in [1, 2]:
        assert torch.equal(
            destination.get_data_page((page + 4) * PAGE_TOKENS),
            source.get_data_page(page * PAGE_TOKENS),
        )
    prefill.batch_set_v1(
        ["d"], get_token_indices(7), HiCacheStorageExtraInfo(list("abc"))
    )
    wait_until(
        "the next turn is a hit",
        lambda: decode.batch_exists(list("abcd"), at_root) == 4,
    )


def test_clear_hides_the_pages_from_every_back_end_of_the_process(
    pool: Cluster,
) -> None:
    backends = [create_backend(pool, namespace="clear")[0] for _ in range(2)]
    for _ in range(2):
        assert backends[0].batch_set_v1(["a"], get_token_indices(0)) == [True]
        wait_until("the page is indexed", lambda: backends[1].batch_exists(["a"]))
        backends[0].clear()
        for backend in backends:
            assert backend.batch_exists(["a"]) == 0
            assert backend.batch_get_v1(["a"], get_token_indices(1)) == [False]


def test_a_deletion_of_any_salt_covers_pages_and_earlier_lookups(pool: Cluster) -> None:
    backend, _ = create_backend(pool, namespace="deletion", timeout=60)
    at_root, after_first = HiCacheStorageExtraInfo([]), HiCacheStorageExtraInfo(["a"])
    indices = get_token_indices(0)
    for _ in range(2):
        backend.batch_exists(["a"], at_root)
        assert backend.batch_set_v1(["a"], indices, at_root) == [True]
        assert backend.batch_get_v1(["a"], indices, at_root) == [True]
        delete_salt(pool, "any")
        assert backend.batch_get_v1(["a"], indices, at_root) == [False]
        assert backend.batch_set_v1(["b"], indices, after_first) == [False]


def test_pages_after_a_deleted_prefix_are_hits(pool: Cluster) -> None:
    writer, reader = (
        create_backend(pool, namespace="gap", timeout=60)[0] for _ in range(2)
    )
    at_root, after_first = HiCacheStorageExtraInfo([]), HiCacheStorageExtraInfo(["a"])
    assert writer.batch_set_v1(["a"], get_token_indices(0), at_root) == [True]
    delete_salt(pool, "unrelated")
    keys, indices = ["b", "c"], get_token_indices(1, 2)
    assert writer.batch_exists(keys, after_first) == 0
    assert writer.batch_set_v1(keys, indices, after_first) == [True] * 2
    assert writer.batch_exists(keys, after_first) == 2
    wait_until(
        "the pages are indexed", lambda: reader.batch_exists(keys, after_first) == 2
    )
    assert reader.batch_get_v1(keys, indices, after_first) == [True] * 2
    assert reader.batch_exists(["a", *keys], at_root) == 0


def test_a_second_host_pool_is_refused(pool: Cluster) -> None:
    backend, host_pool = create_backend(pool)
    backend.register_mem_host_pool_v2(host_pool, PoolName.KV)
    with pytest.raises(ValueError, match="also has mamba"):
        backend.register_mem_host_pool_v2(host_pool, PoolName.MAMBA)


def assert_calls_fail(backend) -> None:
    assert backend.batch_exists(["a"]) == 0
    assert backend.batch_get_v1(["a"], get_token_indices(0)) == [False]
    assert backend.batch_set_v1(["a"], get_token_indices(0)) == [False]


def test_the_back_end_starts_while_the_pool_is_down(pool: Cluster) -> None:
    with pause_processes([node["pid"] for node in pool.get_nodes("scheduler")]):
        backend, _ = create_backend(pool, namespace="down", timeout=0.2)
        assert_calls_fail(backend)
    wait_until(
        "the back end connects",
        lambda: all(backend.batch_set_v1(["a"], get_token_indices(0))),
    )


def test_a_revoked_key_causes_misses(tmp_path: Path) -> None:
    def is_rejected() -> bool:
        try:
            client.lookup(["a"])
        except kvfleet.RejectedError:
            return True
        return False

    setting = 'security.api_keys=[{key = "old-key", tenant = "a"}]'
    with start_pool(tmp_path, "64MiB", "--set", setting) as pool:
        backend, _ = create_backend(pool, api_key="old-key")
        client = kvfleet.PoolClient(pool.get_schedulers(), api_key="old-key")
        path = pool.directory / "generated-config.toml"
        path.write_text(path.read_text().replace("old-key", "new-key"))
        os.kill(pool.get_nodes("scheduler")[0]["pid"], signal.SIGHUP)
        wait_until("the scheduler rejects the key", is_rejected)
        assert_calls_fail(backend)
