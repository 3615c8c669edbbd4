"""The pool as a `dynamic` HiCache storage back end of SGLang."""

import ctypes
import json
import logging
import uuid
from collections.abc import Callable
from typing import Any, NoReturn

import torch
from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorage,
    HiCacheStorageConfig,
    HiCacheStorageExtraInfo,
)

from kvfleet import PoolClient, PoolError
from kvfleet._lazy_client import LazyClient
from kvfleet._threads import TransferExecutor, count_leading_successes

logger = logging.getLogger(__name__)

_CONCURRENT_CALLS = 16
# The random id of each namespace's last `clear`. It is global because a decode server has a second
# back end for offloading, which SGLang does not clear.
_clear_ids: dict[str, str] = {}

# The attributes of a host pool that shape a page's bytes. Each kind of pool has some of them.
_LAYOUT_ATTRIBUTES = (
    "dtype",
    "layout",
    "page_size",
    "size_per_token",
    "start_layer",
    "layer_num",
    "head_num",
    "head_dim",
    "v_head_dim",
)


class KvfleetHiCacheStorage(HiCacheStorage):  # type: ignore[misc]
    """Stores each page, with all its layers, as a chain of one key.

    SGLang's keys already cover the prefix, and a decode server offloads pages without the earlier keys.

    `extra_config["kvfleet"]` holds the arguments of `PoolClient` and `namespace`, which must
    identify the model's revision and quantization, because SGLang does not pass those on.
    """

    def __init__(self, config: HiCacheStorageConfig, _: object = None) -> None:
        if not config.extra_config.get("interface_v1"):
            raise ValueError(
                'the extra config of kvfleet\'s back end needs "interface_v1": 1'
            )
        options = dict(config.extra_config.get("kvfleet", {}))
        if "namespace" not in options:
            raise ValueError(
                'the extra config needs "kvfleet": {"namespace": ..., ...}'
            )
        # Where every rank has the same bytes, only one rank stores them.
        head_shard = (
            None if config.is_rank_replicated else (config.tp_rank, config.tp_size)
        )
        self._namespace = options.pop("namespace")
        self._identity = [
            "sglang",
            self._namespace,
            config.model_name,
            head_shard,
            (config.pp_rank, config.pp_size),
            (config.attn_cp_rank, config.attn_cp_size),
            (config.dcp_rank, config.dcp_size),
        ]
        self._pool = LazyClient(options, logger)
        self._read_executor = TransferExecutor("read", _CONCURRENT_CALLS)
        self._write_executor = TransferExecutor("write", _CONCURRENT_CALLS)

    def register_mem_pool_host(self, mem_pool_host: Any) -> None:
        super().register_mem_pool_host(mem_pool_host)
        layout = [getattr(mem_pool_host, name, None) for name in _LAYOUT_ATTRIBUTES]
        factors = [*self._identity, type(mem_pool_host).__name__, *layout]
        self._key_prefix = json.dumps(factors, default=str)

    def batch_exists(
        self, keys: list[str], extra_info: HiCacheStorageExtraInfo | None = None
    ) -> int:
        def has_page(client: PoolClient, chain: list[str], _: int) -> bool:
            return client.lookup(chain) == 1

        return count_leading_successes(
            self._run_batch(self._read_executor, keys, has_page)
        )

    def batch_get_v1(
        self,
        keys: list[str],
        host_indices: torch.Tensor,
        extra_info: HiCacheStorageExtraInfo | None = None,
    ) -> list[bool]:
        pages = self._view_pages(host_indices)

        def get_page(client: PoolClient, chain: list[str], index: int) -> bool:
            return client.get(chain, 0, [pages[index]]) == [sum(map(len, pages[index]))]

        return self._run_batch(self._read_executor, keys, get_page)

    def batch_set_v1(
        self,
        keys: list[str],
        host_indices: torch.Tensor,
        extra_info: HiCacheStorageExtraInfo | None = None,
    ) -> list[bool]:
        pages = self._view_pages(host_indices)

        def put_page(client: PoolClient, chain: list[str], index: int) -> bool:
            client.put(chain, 0, [pages[index]])
            return True

        return self._run_batch(self._write_executor, keys, put_page)

    def clear(self) -> None:
        """Change every key. A counter would repeat in a server with other new weights."""
        _clear_ids[self._namespace] = uuid.uuid4().hex
        # Ranks now differ in their keys, so each must store its own copy of a replicated page.
        self.requires_rank_local_backup = True
        logger.warning(
            "The weights may have changed, so this server shares no pages until it restarts or "
            "attaches the back end with another namespace"
        )

    def close(self) -> None:
        self._read_executor.shutdown()
        self._write_executor.shutdown()

    def _reject_call(self, *_: object, **__: object) -> NoReturn:
        raise NotImplementedError(
            "kvfleet's back end has only the calls of interface_v1"
        )

    get = set = exists = batch_get = batch_set = _reject_call

    def _run_batch(
        self,
        executor: TransferExecutor,
        keys: list[str],
        call: Callable[[PoolClient, list[str], int], bool],
    ) -> list[bool]:
        """An exception would end one of SGLang's storage threads, so a failure counts as a miss."""
        prefix = f"{self._key_prefix}{_clear_ids.get(self._namespace, '')}:"
        try:
            client = self._pool.get_client()
            return executor.run_until_failure(
                lambda index: call(client, [prefix + keys[index]], index), len(keys)
            )
        except (PoolError, ValueError) as error:
            logger.warning(
                "%s failed for %d pages: %s", call.__name__, len(keys), error
            )
            return [False] * len(keys)

    def _view_pages(
        self, host_indices: torch.Tensor
    ) -> list[list[ctypes.Array[ctypes.c_char]]]:
        addresses, lengths = self.mem_pool_host.get_page_buffer_meta(host_indices)
        segments = [
            (ctypes.c_char * length).from_address(address)
            for address, length in zip(addresses, lengths, strict=True)
        ]
        page_count = len(host_indices) // self.mem_pool_host.page_size
        step = len(segments) // max(page_count, 1)
        return [
            segments[index * step : (index + 1) * step] for index in range(page_count)
        ]
