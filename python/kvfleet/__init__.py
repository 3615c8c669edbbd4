"""Client of kvfleet's shared KV-cache pool."""

from kvfleet._native import (
    NotStoredError,
    PoolClient,
    PoolError,
    RejectedError,
    UnavailableError,
)

__all__ = [
    "NotStoredError",
    "PoolClient",
    "PoolError",
    "RejectedError",
    "UnavailableError",
]
