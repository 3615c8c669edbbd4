"""Records which request computed a page, since SGLang's stores do not name their request."""

import functools
import sys
import time
from typing import Any

from sglang.srt.mem_cache import utils as hashing

from kvfleet._scopes import RecentValues

# For each page's key, the `time.monotonic` at which the scheduler received a request with that page.
REQUEST_START_TIMES = RecentValues[float]()


def observe_requests() -> None:
    """Observe both origins of stores. A process that has not imported one does not use it."""
    if module := sys.modules.get("sglang.srt.mem_cache.unified_radix_cache"):
        _observe_insertions(module)
    if module := sys.modules.get(
        "sglang.srt.disaggregation.decode_kvcache_offload_manager"
    ):
        _observe_offloads(module.DecodeKVCacheOffloadManager)


def _record_pages(request: Any, keys: list[str]) -> None:
    age = time.perf_counter() - request.time_stats.scheduler_recv_time
    age += getattr(request, "kvfleet_queue_seconds", 0)
    REQUEST_START_TIMES.record_value(keys, time.monotonic() - age)


@functools.cache
def _observe_insertions(module: Any) -> None:
    insert_request = module.UnifiedRadixCache._checkpoint_into_tree

    def record_insertion(cache: Any, req: Any, *, up_to: int, **options: Any) -> None:
        if cache.enable_storage:
            key = module.RadixKey.from_req(
                req,
                req.full_untruncated_fill_ids[:up_to],
                is_bigram=cache.tree_core.is_eagle,
            ).page_aligned(cache.page_size)
            # A request is inserted after each chunk of its prompt.
            hashed_length, last_key = getattr(req, "kvfleet_hash_state", (0, None))
            if len(key) > hashed_length:
                keys = hashing.get_storage_hash_str(
                    key[hashed_length:], last_key, page_size=cache.page_size
                )
                req.kvfleet_hash_state = (len(key), keys[-1])
                _record_pages(req, keys)
        insert_request(cache, req, up_to=up_to, **options)

    module.UnifiedRadixCache._checkpoint_into_tree = record_insertion


@functools.cache
def _observe_offloads(manager_class: Any) -> None:
    compute_keys = manager_class._compute_prefix_hash

    def record_offload(manager: Any, req: Any, *args: Any, **kwargs: Any) -> Any:
        # The manager's own reference to this function bypasses `observe_hashes`.
        hashing.storage_namespace_seed(req.extra_key, req.cache_salt)
        keys = compute_keys(manager, req, *args, **kwargs)
        _record_pages(req, keys)
        return keys

    manager_class._compute_prefix_hash = record_offload
