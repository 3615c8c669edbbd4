"""Recovers a request's scope where an engine's calls do not name their request."""

import threading
from collections import OrderedDict
from collections.abc import Iterable, Sequence

_MAX_RECORDED_KEYS = 1 << 17


class LookupScopes:
    """The scope in which each key was last looked up.

    A request looks up its prompt before it computes it. Storing the blocks in that scope lets a
    deletion between the two cover them.
    """

    def __init__(self) -> None:
        self._scopes_by_hash: OrderedDict[int, str] = OrderedDict()
        self._lock = threading.Lock()

    def record_scope(self, keys: Iterable[str], scope: str) -> None:
        with self._lock:
            for key_hash in map(hash, keys):
                self._scopes_by_hash[key_hash] = scope
                self._scopes_by_hash.move_to_end(key_hash)
            while len(self._scopes_by_hash) > _MAX_RECORDED_KEYS:
                self._scopes_by_hash.popitem(last=False)

    def find_scope(self, keys: Sequence[str]) -> str | None:
        """Return the scope of the last of `keys` that has one."""
        with self._lock:
            scopes = (self._scopes_by_hash.get(hash(key)) for key in reversed(keys))
            return next(filter(None, scopes), None)
