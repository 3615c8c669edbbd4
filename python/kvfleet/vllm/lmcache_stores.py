"""Keeps an old request's objects out of LMCache, whose keys have the salt's epoch but no log position.

An epoch returns to its earlier value when the log drops a deletion's record. A request from before
that deletion would then store its objects under the keys of new requests.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass

from kvfleet._scopes import EpochSelector, RecentValues

# The log retains a record for `pool.max_idle_age`, which must exceed this plus a store's duration.
_SCOPE_LIFETIME_SECONDS = 2.0
# The checks of one step delay it by at most this.
_CHECK_TIMEOUT_SECONDS = 1.0
# The delay after a failed check, which doubles with each further failure.
_MIN_RETRY_DELAY_SECONDS = 2.0
_MAX_RETRY_DELAY_SECONDS = 32.0


@dataclass
class _StoreScope:
    cache_salt: str
    # The result of `EpochSelector.derive_salt` for the request's own scope.
    derived_salt: str | None
    # No deletion between the request's start and this time covers it.
    check_time: float


class StoreGuard:
    """`open_scope` takes a salt, a start time and a deadline, and returns None if it fails."""

    def __init__(
        self,
        selector: EpochSelector,
        open_scope: Callable[[str, float, float], str | None],
    ) -> None:
        self._selector = selector
        self._open_scope = open_scope
        # With lazy offloading, a request's stores may follow its end by any time.
        self._scopes = RecentValues[_StoreScope]()
        self._reset_backoff()

    def record_scope(
        self, request_id: str, cache_salt: str, scope: str, start_time: float
    ) -> None:
        derived_salt = self._selector.derive_salt(cache_salt, scope)
        self._scopes.record_value(
            [request_id], _StoreScope(cache_salt, derived_salt, start_time)
        )
        self._reset_backoff()

    def _reset_backoff(self) -> None:
        self._retry_time, self._retry_delay = 0.0, _MIN_RETRY_DELAY_SECONDS

    def find_outdated_requests(self, request_ids: set[str]) -> set[str]:
        """Return those of `request_ids` whose keys may name a deleted document."""
        deadline = time.monotonic() + _CHECK_TIMEOUT_SECONDS
        return {
            request_id
            for request_id in request_ids
            if not self._check_scope(self._scopes.find_value([request_id]), deadline)
        }

    def _check_scope(self, state: _StoreScope | None, deadline: float) -> bool:
        if state is None:
            return False
        now = time.monotonic()
        # The dropped deletions of a whole tenant stay in its epoch.
        if not state.cache_salt or now < state.check_time + _SCOPE_LIFETIME_SECONDS:
            return True
        # A stalled pool must not stall every step.
        if now < self._retry_time:
            return False
        scope = self._open_scope(state.cache_salt, now, deadline)
        if scope is None:
            self._retry_time = time.monotonic() + self._retry_delay
            self._retry_delay = min(2 * self._retry_delay, _MAX_RETRY_DELAY_SECONDS)
        else:
            self._reset_backoff()
        # Without a scope, the derived salt is unique.
        if self._selector.derive_salt(state.cache_salt, scope) != state.derived_salt:
            return False
        state.check_time = now
        return True
