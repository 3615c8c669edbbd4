"""Separates a page's key in the radix cache from its key in the pool.

SGLang derives both from one salt. The radix cache needs factors that depend on the server's history,
and the pool's keys must omit them. Such a salt therefore contains the pool's salt, and each of its
hash chains is computed for both.
"""

import functools
from typing import Any

from sglang.srt.mem_cache import utils as hashing

from kvfleet._scopes import RecentValues

_LOCAL_SALT_PREFIX = "kvfleet-local-"
# Replaces None, which `RecentValues` cannot record.
_NO_SEED = "none"

_pool_keys = RecentValues[str]()


def join_salts(local_digest: str, pool_salt: str | None) -> str:
    return f"{_LOCAL_SALT_PREFIX}{local_digest}:{pool_salt or ''}"


def is_joined_salt(salt: str | None) -> bool:
    return (salt or "").startswith(_LOCAL_SALT_PREFIX)


def get_pool_key(key: str) -> str:
    """A key whose record was evicted stays as it is, which can only cause a miss."""
    return _pool_keys.find_value([key]) or key


@functools.cache
def observe_hashes() -> None:
    """The compiled tree bypasses these functions, but `observe_requests` hashes its pages too."""
    compute_seed, hash_pages = hashing.storage_namespace_seed, hashing.get_native_hash

    def record_seed(extra_key: str | None, cache_salt: str | None) -> Any:
        seed = compute_seed(extra_key, cache_salt)
        if cache_salt and is_joined_salt(cache_salt):
            pool_seed = compute_seed(extra_key, cache_salt.partition(":")[2] or None)
            _pool_keys.record_value([seed], pool_seed or _NO_SEED)
        return seed

    def record_keys(tokens: Any, parent: bytes | None, page_size: int | None) -> Any:
        keys = hash_pages(tokens, parent, page_size)
        if parent and (pool_key := _pool_keys.find_value([parent.hex()])):
            pool_parent = None if pool_key == _NO_SEED else bytes.fromhex(pool_key)
            pool_keys = hash_pages(tokens, pool_parent, page_size)
            if isinstance(keys, str):
                _pool_keys.record_value([keys], pool_keys)
            else:
                for key, pool_key in zip(keys, pool_keys, strict=True):
                    _pool_keys.record_value([key], pool_key)
        return keys

    hashing.storage_namespace_seed, hashing.get_native_hash = record_seed, record_keys
