"""The pool as a `dynamic` HiCache storage back end of SGLang."""

import ctypes
import json
import logging
from typing import Any, NoReturn

import torch
from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorage,
    HiCacheStorageConfig,
    HiCacheStorageExtraInfo,
)

from kvfleet import PoolClient, PoolError

logger = logging.getLogger(__name__)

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
    """Stores each page, with all its layers, as one value.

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
        self._identity = [
            "sglang",
            options.pop("namespace"),
            config.model_name,
            head_shard,
            (config.pp_rank, config.pp_size),
            (config.attn_cp_rank, config.attn_cp_size),
            (config.dcp_rank, config.dcp_size),
        ]
        self._client = PoolClient(**options)
        self._has_warned = False

    def register_mem_pool_host(self, mem_pool_host: Any) -> None:
        super().register_mem_pool_host(mem_pool_host)
        layout = [getattr(mem_pool_host, name, None) for name in _LAYOUT_ATTRIBUTES]
        factors = [*self._identity, type(mem_pool_host).__name__, *layout]
        self._key_prefix = json.dumps(factors, default=str)

    def batch_exists(
        self, keys: list[str], extra_info: HiCacheStorageExtraInfo | None = None
    ) -> int:
        chain = self._build_chain(keys, extra_info)
        return max(0, self._client.lookup(chain) - (len(chain) - len(keys)))

    def batch_get_v1(
        self,
        keys: list[str],
        host_indices: torch.Tensor,
        extra_info: HiCacheStorageExtraInfo | None = None,
    ) -> list[bool]:
        chain, pages = (
            self._build_chain(keys, extra_info),
            self._view_pages(host_indices),
        )
        lengths = self._client.get(chain, len(chain) - len(keys), pages)
        return [
            length == sum(map(len, page))
            for length, page in zip(lengths, pages, strict=True)
        ]

    def batch_set_v1(
        self,
        keys: list[str],
        host_indices: torch.Tensor,
        extra_info: HiCacheStorageExtraInfo | None = None,
    ) -> list[bool]:
        chain = self._build_chain(keys, extra_info)
        try:
            self._client.put(
                chain, len(chain) - len(keys), self._view_pages(host_indices)
            )
        except PoolError as error:
            logger.warning("cannot store %d pages: %s", len(keys), error)
            return [False] * len(keys)
        return [True] * len(keys)

    def _reject_call(self, *_: object, **__: object) -> NoReturn:
        raise NotImplementedError(
            "kvfleet's back end has only the calls of interface_v1"
        )

    get = set = exists = batch_get = batch_set = _reject_call

    def _build_chain(
        self, keys: list[str], extra_info: HiCacheStorageExtraInfo | None
    ) -> list[str]:
        prefix_keys = extra_info.prefix_keys if extra_info else None
        if prefix_keys is None and not self._has_warned:
            self._has_warned = True
            logger.warning(
                'most pages miss without "hicache_storage_pass_prefix_keys": true'
            )
        chain = [*(prefix_keys or ()), *keys]
        return [self._key_prefix + key for key in chain[:1]] + chain[1:]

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
