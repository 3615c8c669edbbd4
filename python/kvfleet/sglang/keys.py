"""Separates a page's key in the radix cache from its key in the pool.

SGLang derives both from one salt. The radix cache needs factors that depend on the server's history,
and the pool's keys must omit them. Such a salt therefore contains the pool's salt, and each of its
hash chains is computed for both.
"""

from typing import Any

from kvfleet._patches import Patch
from kvfleet._scopes import RecentValues

_LOCAL_SALT_PREFIX = "kvfleet-local-"
# Replaces None, which `RecentValues` cannot record.
_NO_SEED = "none"

_pool_keys = RecentValues[str]()
# For a salt that SGLang derived from a joined one, the salt that it derives from the pool's.
_pool_salts = RecentValues[str]()


def join_salts(local_digest: str, pool_salt: str | None) -> str:
    return f"{_LOCAL_SALT_PREFIX}{local_digest}:{pool_salt or ''}"


def is_joined_salt(salt: str | None) -> bool:
    return (salt or "").startswith(_LOCAL_SALT_PREFIX)


def _extract_pool_salt(joined_salt: str | None) -> str | None:
    return (joined_salt or "").partition(":")[2] or None


def get_pool_key(key: str) -> str:
    """A key whose record was evicted stays as it is, which can only cause a miss."""
    return _pool_keys.find_value([key]) or key


def observe_hashes() -> None:
    """The compiled tree bypasses these functions, but `observe_requests` hashes its pages too."""

    def record_seed(
        compute_seed: Any, extra_key: str | None, cache_salt: str | None
    ) -> Any:
        seed = compute_seed(extra_key, cache_salt)
        pool_salt = _pool_salts.find_value([cache_salt or ""])
        if pool_salt or is_joined_salt(cache_salt):
            pool_seed = compute_seed(
                extra_key, pool_salt or _extract_pool_salt(cache_salt)
            )
            _pool_keys.record_value([seed], pool_seed or _NO_SEED)
        return seed

    def record_keys(
        hash_pages: Any, tokens: Any, parent: bytes | None, page_size: int | None
    ) -> Any:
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

    Patch.SGLANG_SEEDS.install(record_seed)
    Patch.SGLANG_PAGE_HASHES.install(record_keys)


def observe_salts() -> None:
    """SGLang adds a request's media to its salt. Its own code does that for the pool's salt too."""

    def bind_both_salts(bind_namespace: Any, request: Any, **options: Any) -> None:
        salt, pool_salt = request._user_cache_salt, None
        if request.multimodal_inputs and is_joined_salt(salt):
            request._user_cache_salt = _extract_pool_salt(salt)
            try:
                bind_namespace(request, **options)
            finally:
                request._user_cache_salt = salt
            pool_salt = request.cache_salt
        bind_namespace(request, **options)
        if pool_salt:
            _pool_salts.record_value([request.cache_salt], pool_salt)

    Patch.SGLANG_MEDIA_SALTS.install(bind_both_salts)
