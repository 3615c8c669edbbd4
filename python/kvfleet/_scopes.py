"""Recovers a request's scope where an engine's calls do not name their request."""

import hashlib
import json
import secrets
import threading
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable, Sequence
from typing import Generic, TypeVar

from kvfleet import hash_salt

_MAX_RECORDED_KEYS = 1 << 17

_Value = TypeVar("_Value")


def parse_epoch(scope: str) -> int:
    """Return the digest of the deletions of the scope's salt, which is 0 if there is none."""
    return int(json.loads(scope)["epoch"])


def parse_dropped_counts(scope: str) -> dict[str, int]:
    """Return the number of dropped records of each issuer.

    An epoch can return to an earlier value when these change. The dropped deletions of a whole
    tenant stay in its epoch, so no dropped record counts for a scope without a salt.
    """
    fields = json.loads(scope)
    has_salt = fields["salt"] != hash_salt(None)
    return dict(fields["position"]["bounds"]["start"]) if has_salt else {}


def hash_salt_factors(salt: str | None, factors: Sequence[object]) -> str:
    return hashlib.sha256(json.dumps([salt or None, *factors]).encode()).hexdigest()


def parse_owner(scope: str) -> tuple[int | None, str]:
    """Return the cluster's id and the tenant, whose deletions the epoch covers."""
    fields = json.loads(scope)
    return fields["position"]["cluster"], fields["tenant"]


class RollbackDetector:
    """Counts the answers that lack a deletion of an earlier one, and so may repeat an earlier epoch.

    Their scheduler may be behind, the log may be new or restored, or they may be for another tenant.
    Rejecting them would disable the cache for ever in the latter cases.
    """

    def __init__(self, count_field: str = "rollback_count") -> None:
        self._count_field = count_field
        self._lock = threading.Lock()
        self._rollback_count = 0
        self._cluster: int | None = None
        self._tenant: str | None = None
        # The number of records of each issuer.
        self._version = Counter[str]()

    def open_scope(self, query: Callable[[], str]) -> str:
        """Add the count to the scope. Concurrent queries may end in any order, so they are not compared."""
        with self._lock:
            known_cluster, known_version = self._cluster, self._version
        fields = json.loads(query())
        position = fields["position"]
        cluster, version = position["cluster"], Counter[str](position["bounds"]["end"])
        with self._lock:
            if (
                {known_cluster, self._cluster} <= {None, cluster}
                and version >= known_version
                and self._tenant in (None, fields["tenant"])
            ):
                version |= self._version
            else:
                self._rollback_count += 1
            self._cluster, self._version = cluster, version
            self._tenant = fields["tenant"]
            return json.dumps(fields | {self._count_field: self._rollback_count})


class EpochSelector(RollbackDetector):
    """Selects the keys of an engine's own cache, which no deletion erases and which has no expiry."""

    def select_epoch(self, scope: str | None) -> int:
        """Without a scope, a deletion may have followed any earlier request, so the epoch is unique."""
        return parse_epoch(scope) if scope else secrets.randbits(64)

    def derive_salt(self, salt: str | None, scope: str | None) -> str | None:
        """Return a salt that no request from before a deletion has, or None if `salt` is one."""
        factors: list[object] = [self.select_epoch(scope)]
        if scope:
            factors += [
                parse_dropped_counts(scope),
                json.loads(scope)[self._count_field],
            ]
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
