"""Records which request computed a page, since SGLang's stores do not name their request."""

import time
from typing import Any

from sglang.srt.mem_cache import utils as hashing
from sglang.srt.mem_cache.radix_cache import RadixKey

from kvfleet._patches import Patch
from kvfleet._scopes import RecentValues

# For each page's key, the `time.monotonic` at which the server received a request with that page.
REQUEST_START_TIMES = RecentValues[float]()


def observe_requests() -> None:
    """Observe both origins of stores."""
    Patch.SGLANG_INSERTIONS.install(_record_insertion)
    Patch.SGLANG_OFFLOADS.install(_record_offload)


def _record_pages(request: Any, keys: list[str]) -> None:
    age = time.perf_counter() - request.time_stats.scheduler_recv_time
    age += getattr(request, "kvfleet_queue_seconds", 0)
    REQUEST_START_TIMES.record_value(keys, time.monotonic() - age)


def _record_insertion(
    original: Any, cache: Any, req: Any, *, up_to: int, **options: Any
) -> None:
    if cache.enable_storage:
        key = RadixKey.from_req(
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
    original(cache, req, up_to=up_to, **options)


def _record_offload(
    original: Any, manager: Any, req: Any, *args: Any, **kwargs: Any
) -> Any:
    # The manager's own reference to this function bypasses `observe_hashes`.
    hashing.storage_namespace_seed(req.extra_key, req.cache_salt)
    keys = original(manager, req, *args, **kwargs)
    _record_pages(req, keys)
    return keys
