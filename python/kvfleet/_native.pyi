from collections.abc import Iterable, Sequence
from os import PathLike
from threading import Event
from typing import Any, Protocol, TypeAlias, final

from typing_extensions import Buffer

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

# The most keys in a chain.
MAX_KEYS: int
# For `open_scope`: the values may belong to any salt, so every deletion of the tenant covers them.
UNKNOWN_SALT: int

def hash_salt(cache_salt: str | None) -> int:
    """Return the 64-bit hash that `open_scope` accepts in place of `cache_salt`."""

class _Array(Protocol):
    """A NumPy array, or a PyTorch tensor in host memory."""

    def __array__(self) -> Any: ...

_Memory: TypeAlias = Buffer | _Array
_Value: TypeAlias = _Memory | Sequence[_Memory]

class PoolError(Exception):
    """The base class of failures of the pool. Invalid arguments raise ValueError or TypeError."""

class RejectedError(PoolError):
    """The API key, certificate or protocol version is wrong."""

class UnavailableError(PoolError):
    """No scheduler answers, or none can place a put."""

class NotStoredError(PoolError):
    """A worker did not store some values. Others of the same call may be stored."""

@final
class PoolClient:
    """Stores and reads chains of values. A value is identified by its key and all earlier keys.

    Calls block with the GIL released, and threads may share a client. A value is a buffer, a
    tensor, or a list of those, with any strides. Its bytes are its elements in row-major order.
    """

    def __new__(
        cls,
        schedulers: str | Sequence[str],
        *,
        api_key: str | None = None,
        certificate_directory: str | PathLike[str] | None = None,
        thread_count: int | None = None,
        timeout: float | None = None,
        zero_copy: bool | None = None,
        deprioritize_bulk: bool | None = None,
        zone: str | None = None,
        domain: str | None = None,
    ) -> PoolClient:
        """Connect to the first of `schedulers` (HOST:PORT) that answers. `timeout` is in seconds."""

    def open_scope(
        self, cache_salt: str | int | None, *, start_time: float | None = None
    ) -> str:
        """Return the scope of a request. Any client of the tenant may use it.

        The request starts now, or started at `start_time`, a result of `time.monotonic`.
        """

    def with_scope(self, scope: str) -> PoolClient:
        """Return a client for the values of the salt of `scope`, which shares this one's threads.

        A deletion of that salt erases the values, and fails later puts in `scope`.
        """

    def put(
        self,
        keys: Sequence[bytes | str],
        first_index: int,
        values: Iterable[_Value],
        *,
        cancellation: Event | None = None,
    ) -> None:
        """Store `values` for the keys from `first_index`.

        Setting `cancellation` ends a blocked call with NotStoredError.
        """

    def lookup(self, keys: Sequence[bytes | str], first_index: int = 0) -> int:
        """Return the number of consecutive `keys` from `first_index` that are cached now."""

    def get(
        self, keys: Sequence[bytes | str], first_index: int, buffers: Iterable[_Value]
    ) -> list[int | None]:
        """Read the values of the keys from `first_index`, and return each one's length in bytes.

        A miss is None, and leaves unspecified contents in its buffer.
        """
