"""Recovers a request's scope where an engine's calls do not name their request."""

import json
import threading
from collections import OrderedDict
from collections.abc import Iterable, Sequence
from typing import Generic, TypeVar

_MAX_RECORDED_KEYS = 1 << 17

_Value = TypeVar("_Value")


def parse_epoch(scope: str) -> int:
    """Return the digest of the deletions of the scope's salt, which is 0 if there is none."""
    return int(json.loads(scope)["epoch"])


class RecentValues(Generic[_Value]):
    """The last value of each recently recorded key, such as the scope of its last lookup.

    A request looks up its prompt before it computes it. Storing the blocks in that scope lets a
    deletion between the two cover them.
    """

    def __init__(self) -> None:
        self._values_by_hash: OrderedDict[int, _Value] = OrderedDict()
        self._lock = threading.Lock()

    def record_value(self, keys: Iterable[str], value: _Value) -> None:
        with self._lock:
            for key_hash in map(hash, keys):
                self._values_by_hash[key_hash] = value
                self._values_by_hash.move_to_end(key_hash)
            while len(self._values_by_hash) > _MAX_RECORDED_KEYS:
                self._values_by_hash.popitem(last=False)

    def find_value(self, keys: Sequence[str]) -> _Value | None:
        """Return the value of the last of `keys` that has one."""
        with self._lock:
            values = (self._values_by_hash.get(hash(key)) for key in reversed(keys))
            return next(filter(None, values), None)
