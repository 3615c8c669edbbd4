"""Recovers a request's scope where an engine's calls do not name their request."""

import hashlib
import json
import secrets
import threading
from collections import OrderedDict
from collections.abc import Iterable, Sequence
from typing import Generic, TypeVar

from kvfleet import hash_salt

_MAX_RECORDED_KEYS = 1 << 17

_Value = TypeVar("_Value")


def parse_epoch(scope: str) -> int:
    """Return the digest of the deletions of the scope's salt, which is 0 if there is none."""
    return int(json.loads(scope)["epoch"])


def parse_log_start(scope: str) -> tuple[int | None, dict[str, int]]:
    """Return the cluster's id and the number of dropped records of each issuer.

    An epoch can return to an earlier value only when these change. The dropped deletions of a whole
    tenant stay in its epoch, so no dropped record counts for a scope without a salt.
    """
    fields = json.loads(scope)
    position, has_salt = fields["position"], fields["salt"] != hash_salt(None)
    return position["cluster"], position["bounds"]["start"] if has_salt else {}


def hash_salt_factors(salt: str | None, factors: Sequence[object]) -> str:
    return hashlib.sha256(json.dumps([salt or None, *factors]).encode()).hexdigest()


class EpochSelector:
    """Selects the keys of an engine's own cache, which no deletion erases and which has no expiry."""

    def __init__(self) -> None:
        self._first_cluster: int | None = None

    def select_epoch(self, scope: str | None) -> int:
        """Without a scope, a deletion may have followed any earlier request, so the epoch is unique."""
        return parse_epoch(scope) if scope else secrets.randbits(64)

    def derive_salt(self, salt: str | None, scope: str | None) -> str | None:
        """Return a salt that no request from before a deletion has, or None if `salt` is one."""
        cluster, dropped_counts = parse_log_start(scope) if scope else (None, {})
        self._first_cluster = self._first_cluster or cluster
        new_cluster = None if cluster == self._first_cluster else cluster
        factors = [self.select_epoch(scope), dropped_counts, new_cluster]
        if not any(factors):
            return None
        return hash_salt_factors(salt, factors)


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
