"""Client of kvfleet's shared KV-cache pool."""

from kvfleet._native import (
    MAX_KEYS,
    UNKNOWN_SALT,
    NotStoredError,
    PoolClient,
    PoolError,
    RejectedError,
    UnavailableError,
    hash_salt,
)

__all__ = [
    "MAX_KEYS",
    "UNKNOWN_SALT",
    "NotStoredError",
    "PoolClient",
    "PoolError",
    "RejectedError",
    "UnavailableError",
    "hash_salt",
]
