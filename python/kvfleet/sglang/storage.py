"""The pool as a `dynamic` HiCache storage back end of SGLang."""

import ctypes
import json
import logging
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, NoReturn, TypeAlias

import torch
from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorage,
    HiCacheStorageConfig,
    HiCacheStorageExtraInfo,
    PoolName,
)

from kvfleet import UNKNOWN_SALT, PoolClient, PoolError
from kvfleet._lazy_client import LazyClient
from kvfleet._scopes import RecentValues
from kvfleet._threads import TransferExecutor, count_leading_successes
from kvfleet.sglang.epochs import EPOCH_QUEUE, observe_messages
from kvfleet.sglang.keys import get_pool_key, observe_hashes, observe_salts
from kvfleet.sglang.model import hash_model, is_server_running
from kvfleet.sglang.requests import REQUEST_START_TIMES, observe_requests
from kvfleet.sglang.sessions import observe_sessions
from kvfleet.sglang.weights import WEIGHT_UPDATES

logger = logging.getLogger(__name__)

# The ranges of a host pool that hold one page.
_Page: TypeAlias = "list[ctypes.Array[ctypes.c_char]]"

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
    """Stores each page, with all its layers, as one value in the chain of its sequence.

    A decode server offloads pages without the earlier keys. Each such page is stored as a chain of
    one key, which needs a call of its own, and its first reader copies it into the sequence's chain.

    `extra_config["kvfleet"]` holds the arguments of `PoolClient` and `namespace`, which must
    identify what `hash_model` omits.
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
        model_digest = hash_model(config)
        logger.info("The digest of this rank's model is %s", model_digest)
        self._identity = [
            "sglang",
            self._namespace,
            config.model_name,
            model_digest,
            head_shard,
            (config.pp_rank, config.pp_size),
            (config.attn_cp_rank, config.attn_cp_size),
            (config.dcp_rank, config.dcp_size),
        ]
        self._pool = LazyClient(options, logger)
        self._scopes = RecentValues[str]()
        self._start_time = time.monotonic()
        self._is_late_attachment = is_server_running()
        if self._is_late_attachment:
            EPOCH_QUEUE.attachment_id = uuid.uuid4().hex
        observe_salts()
        observe_requests()
        observe_messages()
        observe_sessions()
        # This is last, so that the modules which the others import keep the original functions.
        observe_hashes()
        EPOCH_QUEUE.pools.append(self._pool)
        WEIGHT_UPDATES.callbacks.add(self.clear)
        self._read_executor = TransferExecutor("read", _CONCURRENT_CALLS)
        self._write_executor = TransferExecutor("write", _CONCURRENT_CALLS)

    def register_mem_pool_host(self, mem_pool_host: Any) -> None:
        super().register_mem_pool_host(mem_pool_host)
        layout = [getattr(mem_pool_host, name, None) for name in _LAYOUT_ATTRIBUTES]
        factors = [*self._identity, type(mem_pool_host).__name__, *layout]
        self._key_prefix = json.dumps(factors, default=str)

    def register_mem_host_pool_v2(self, host_pool: Any, host_pool_name: str) -> None:
        if host_pool_name != PoolName.KV:
            raise ValueError(
                f"kvfleet's back end stores only the host pool {PoolName.KV}, but this server also "
                f"has {host_pool_name}; hybrid and draft models are not supported"
            )
        super().register_mem_host_pool_v2(host_pool, host_pool_name)

    def batch_exists(
        self, keys: list[str], extra_info: HiCacheStorageExtraInfo | None = None
    ) -> int:
        chain = self._build_chain(keys, extra_info)
        with _log_failure("look up", keys):
            self._scopes.record_value(keys, self._open_scope())
            client = self._get_scoped_client(keys, extra_info)
            count = client.lookup(chain, len(chain) - len(keys))

            def has_single_page(offset: int) -> bool:
                return client.lookup(self._build_chain([keys[count + offset]])) == 1

            if count < len(keys) and has_single_page(0):
                count += count_leading_successes(
                    self._read_executor.run_until_failure(
                        has_single_page, len(keys) - count
                    )
                )
            return count
        return 0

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
        first_index = len(chain) - len(keys)
        count = 0
        with _log_failure("read", keys):
            client = self._get_scoped_client(keys, extra_info)
            count = chained_count = _get_pages(client, chain, first_index, pages)

            def get_single_page(offset: int) -> bool:
                index = chained_count + offset
                return (
                    _get_pages(
                        client, self._build_chain([keys[index]]), 0, [pages[index]]
                    )
                    == 1
                )

            count += count_leading_successes(
                self._read_executor.run_until_failure(
                    get_single_page, len(keys) - count
                )
            )
            # A lookup ends at a gap in the chain, and would miss the pages that follow these.
            if _has_prefix_keys(extra_info):
                client.put(
                    chain, first_index + chained_count, pages[chained_count:count]
                )
        return [index < count for index in range(len(keys))]

    def batch_set_v1(
        self,
        keys: list[str],
        host_indices: torch.Tensor,
        extra_info: HiCacheStorageExtraInfo | None = None,
    ) -> list[bool]:
        pages = self._view_pages(host_indices)
        with _log_failure("store", keys):
            client = self._pool.get_client().with_scope(self._select_store_scope(keys))
            if _has_prefix_keys(extra_info):
                chain = self._build_chain(keys, extra_info)
                client.put(chain, len(chain) - len(keys), pages)
                return [True] * len(keys)

            def put_single_page(index: int) -> bool:
                client.put(self._build_chain([keys[index]]), 0, [pages[index]])
                return True

            return self._write_executor.run_until_failure(put_single_page, len(keys))
        return [False] * len(keys)

    def clear(self) -> None:
        """Change every key. A counter would repeat in a server with other new weights."""
        if self._namespace not in _clear_ids:
            logger.warning(
                "The weights may have changed, so this server shares no pages until it restarts or "
                "attaches the back end with another namespace"
            )
        _clear_ids[self._namespace] = uuid.uuid4().hex
        # Ranks now differ in their keys, so each must store its own copy of a replicated page.
        self.requires_rank_local_backup = True

    def close(self) -> None:
        WEIGHT_UPDATES.callbacks.discard(self.clear)
        if self._pool in EPOCH_QUEUE.pools:
            EPOCH_QUEUE.pools.remove(self._pool)
            EPOCH_QUEUE.detachment_count += 1
        self._read_executor.shutdown()
        self._write_executor.shutdown()

    def _reject_call(self, *_: object, **__: object) -> NoReturn:
        raise NotImplementedError(
            "kvfleet's back end has only the calls of interface_v1"
        )

    get = set = exists = batch_get = batch_set = _reject_call

    def _build_chain(
        self, keys: list[str], extra_info: HiCacheStorageExtraInfo | None = None
    ) -> list[str]:
        chain = list(map(get_pool_key, _prepend_prefix_keys(keys, extra_info)))
        prefix = _clear_ids.get(self._namespace, "") + self._key_prefix
        return [prefix + key for key in chain[:1]] + chain[1:]

    def _open_scope(self, start_time: float | None = None) -> str:
        """SGLang hashes a request's `cache_salt` into the keys, and does not pass it on."""
        return self._pool.get_client().open_scope(UNKNOWN_SALT, start_time=start_time)

    def _select_store_scope(self, keys: list[str]) -> str:
        """A request with the last of `keys` has all of them. One with an earlier key may not."""
        start_time = REQUEST_START_TIMES.find_value(keys[-1:])
        # A request that was received together with the first attachment has neither a joined salt,
        # which gives its pages separate pool keys, nor its true start time.
        if self._is_late_attachment and (
            (start_time or 0) < self._start_time or get_pool_key(keys[-1]) == keys[-1]
        ):
            raise ValueError("their request may precede the attachment of the back end")
        if not start_time and (scope := self._scopes.find_value(keys[-1:])):
            return scope
        # Pages of an unknown request may be as old as this back end.
        start_time = start_time or self._start_time
        if start_time < WEIGHT_UPDATES.last_time:
            raise ValueError("their request precedes an update of the weights")
        scope = self._open_scope(start_time)
        if EPOCH_QUEUE.has_owner_changed(start_time, scope):
            raise ValueError(
                "their request had another cluster id or tenant, whose deletions may cover them"
            )
        return scope

    def _get_scoped_client(
        self, keys: list[str], extra_info: HiCacheStorageExtraInfo | None
    ) -> PoolClient:
        scope = self._scopes.find_value(_prepend_prefix_keys(keys, extra_info))
        return self._pool.get_client().with_scope(scope or self._open_scope())

    def _view_pages(self, host_indices: torch.Tensor) -> list[_Page]:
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


def _get_pages(
    client: PoolClient, chain: list[str], first_index: int, pages: list[_Page]
) -> int:
    """Fill `pages`, and return how many leading ones are valid."""
    lengths = client.get(chain, first_index, pages)
    return count_leading_successes(
        [
            length == sum(map(len, page))
            for length, page in zip(lengths, pages, strict=True)
        ]
    )


def _prepend_prefix_keys(
    keys: list[str], extra_info: HiCacheStorageExtraInfo | None
) -> list[str]:
    return [*(extra_info and extra_info.prefix_keys or ()), *keys]


def _has_prefix_keys(extra_info: HiCacheStorageExtraInfo | None) -> bool:
    return extra_info is not None and extra_info.prefix_keys is not None


@contextmanager
def _log_failure(action: str, keys: list[str]) -> Iterator[None]:
    """Suppress the pool's exceptions, which would end one of SGLang's storage threads."""
    try:
        yield
    except (PoolError, ValueError) as error:
        logger.warning("Cannot %s %d pages: %s", action, len(keys), error)
