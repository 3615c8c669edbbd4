"""No deletion can erase SGLang's radix cache, but it can make the pages there unreachable.

The trees of all ranks must stay equal. The rank that receives a request therefore adds the epoch to its
salt, before it sends the request to the other ranks.
"""

import copy
import logging
import time
from collections import deque
from concurrent import futures
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from sglang.srt.managers.io_struct import tokenized_requests
from sglang.srt.runtime_context import get_parallel

from kvfleet import PoolError
from kvfleet._arrivals import decode_arrival, encode_arrival, to_wall_time
from kvfleet._lazy_client import LazyClient
from kvfleet._patches import Patch
from kvfleet._scopes import EpochSelector, hash_salt_factors, parse_owner
from kvfleet.sglang.keys import is_joined_salt, join_salts
from kvfleet.sglang.weights import WEIGHT_UPDATES

logger = logging.getLogger(__name__)

_CONCURRENT_CALLS = 16
# A request whose scope takes longer runs without the pool.
_SCOPE_TIMEOUT_SECONDS = 4.0
# For this long a scheduler without a batch waits for a scope, because it may otherwise go to sleep.
_IDLE_WAIT_SECONDS = 0.02
# In the `custom_params` of an embedding request, which has no `cache_salt`.
_SALT_PARAMETER = "kvfleet_cache_salt"
# Carries a request's arrival, and whether its `custom_params` were None, from the API server to all ranks.
_ARRIVAL_PARAMETER = "kvfleet_arrival"


@dataclass
class _QueuedMessage:
    message: Any
    requests: tuple[Any, ...]
    scopes_by_salt: dict[str | None, futures.Future[str]]
    arrival_time: float
    # When the API server received each request.
    start_times: list[float]


class EpochQueue:
    """Delays each message until its requests have their scopes, and keeps the messages in order."""

    def __init__(self) -> None:
        # Those of the attached back ends. A decode server can have two.
        self.pools: list[LazyClient] = []
        self.detachment_count = 0
        # The random id of the latest attachment to a running server, whose pages may be of other weights.
        self.attachment_id: str | None = None
        self._messages: deque[_QueuedMessage] = deque()
        self._executor = futures.ThreadPoolExecutor(_CONCURRENT_CALLS, "kvfleet-scope")
        self._epoch_selector = EpochSelector()
        # The `parse_owner` of the latest request, and the time at which it replaced another one.
        self._latest_owner: tuple[object, float] = (None, 0.0)
        self._last_arrival_time = 0.0

    def add_message(self, message: Any, requests: tuple[Any, ...]) -> None:
        def open_scope(pool: LazyClient, salt: str | None) -> str:
            return self._epoch_selector.open_scope(
                lambda: pool.get_client().open_scope(salt, start_time=min(start_times))
            )

        arrival_time = time.monotonic()
        start_times = [
            _take_arrival_time(request.sampling_params, arrival_time)
            for request in requests
        ]
        if not self.pools:
            # A request's own salt is the key of the pages from before its first deletion.
            for request, start_time in zip(requests, start_times, strict=True):
                factors = [self.detachment_count]
                _set_salt(request, hash_salt_factors(_get_salt(request), factors))
                _set_arrival_time(request, start_time)
            requests, start_times = (), []
        scopes = {
            salt: self._executor.submit(open_scope, self.pools[-1], salt)
            for salt in set(map(_get_salt, requests))
        }
        self._messages.append(
            _QueuedMessage(message, requests, scopes, arrival_time, start_times)
        )

    def take_messages(self, is_idle: bool) -> list[Any]:
        messages = []
        while self._messages:
            entry = self._messages[0]
            age = time.monotonic() - entry.arrival_time
            timeout = max(0, _IDLE_WAIT_SECONDS - age) if is_idle else 0
            _, pending = futures.wait(entry.scopes_by_salt.values(), timeout)
            if pending and age < _SCOPE_TIMEOUT_SECONDS:
                break
            for request, start_time in zip(
                entry.requests, entry.start_times, strict=True
            ):
                self._bind_request(request, entry)
                _set_arrival_time(request, start_time)
            messages.append(self._messages.popleft().message)
        return messages

    def _bind_request(self, request: Any, entry: _QueuedMessage) -> None:
        call, scope = entry.scopes_by_salt[_get_salt(request)], None
        try:
            scope = call.result(0)
        except (PoolError, TimeoutError, ValueError) as error:
            call.cancel()
            logger.warning("Request %s runs without the pool: %r", request.rid, error)
        previous_owner, _ = self._latest_owner
        if scope and (owner := parse_owner(scope))[0] and owner != previous_owner:
            # The midpoint tolerates the conversion of arrival times between clocks.
            change_time = (self._last_arrival_time + entry.arrival_time) / 2
            self._latest_owner = (owner, change_time if previous_owner else 0.0)
        self._last_arrival_time = entry.arrival_time
        salt = _get_salt(request)
        digest = self._epoch_selector.derive_salt(salt, scope)
        # No stored page may depend on a page of other weights, which an update need not flush.
        weight_factors = [self.attachment_id, WEIGHT_UPDATES.last_time]
        if any(weight_factors):
            digest = hash_salt_factors(digest, weight_factors)
        # A client's salt that resembles a joined one must not select the pool keys of another salt.
        if digest or is_joined_salt(salt):
            epoch = self._epoch_selector.select_epoch(scope)
            pool_salt = hash_salt_factors(salt, [epoch]) if epoch else salt
            _set_salt(request, join_salts(digest or "", pool_salt))

    def has_owner_changed(self, start_time: float, scope: str) -> bool:
        """Return whether a request of `start_time` had another cluster or tenant than `scope`."""
        owner, change_time = self._latest_owner
        return owner is not None and (
            start_time < change_time or parse_owner(scope) != owner
        )


def _set_arrival_time(request: Any, arrival_time: float) -> None:
    # The requests of a batch may share their parameters.
    parameters = request.sampling_params = copy.copy(request.sampling_params)
    arrival = encode_arrival(to_wall_time(arrival_time))
    parameters.custom_params = (parameters.custom_params or {}) | {
        _ARRIVAL_PARAMETER: [arrival, parameters.custom_params is None]
    }


def _take_arrival_time(parameters: Any, default_time: float) -> float:
    """Undo `_set_arrival_time`. Without its hook in the API server, the value may be a client's."""
    custom_parameters = getattr(parameters, "custom_params", None) or {}
    match custom_parameters.pop(_ARRIVAL_PARAMETER, None):
        case [str(arrival), was_none]:
            if was_none and not custom_parameters:
                parameters.custom_params = None
            with suppress(ArithmeticError, RecursionError, TypeError, ValueError):
                return max(0, decode_arrival(arrival))
    return default_time


def _set_salt(request: Any, salt: str) -> None:
    if hasattr(request, "cache_salt"):
        request.cache_salt = salt
    else:
        parameters = request.sampling_params
        parameters.custom_params = (parameters.custom_params or {}) | {
            _SALT_PARAMETER: salt
        }


def _get_salt(request: Any) -> str | None:
    return getattr(request, "cache_salt", None) or None


EPOCH_QUEUE = EpochQueue()


def observe_arrivals() -> None:
    """Call it in the API server, which calls the targets just before it sends a request."""

    def send_arrival(wrap_fields: Any, request: Any) -> None:
        if created_time := getattr(request.time_stats, "created_time", 0):
            age = time.perf_counter() - created_time
            _set_arrival_time(request, time.monotonic() - age)
        wrap_fields(request)

    def record_arrival(normalize_request: Any, request: Any) -> None:
        # Only some routes set it. Each sample inherits it as its `created_time`.
        request.received_time = request.received_time or time.perf_counter()
        normalize_request(request)

    Patch.SGLANG_ARRIVALS.install(send_arrival)
    Patch.SGLANG_SAMPLE_ARRIVALS.install(record_arrival)


def observe_messages() -> None:
    def pull_bound_messages(pull_messages: Any, receiver: Any) -> Any:
        messages = pull_messages(receiver)
        # A later pipeline stage gets its messages from the first.
        if messages is None or get_parallel().pp_rank:
            return messages
        for message in messages:
            EPOCH_QUEUE.add_message(message, tokenized_requests(message))
        return EPOCH_QUEUE.take_messages(receiver.get_last_batch() is None)

    def initialize_with_salt(
        initialize_request: Any, request: Any, *args: Any, **kwargs: Any
    ) -> None:
        # The scheduler passes an embedding request's `sampling_params` as the fourth argument.
        if "cache_salt" not in kwargs and len(args) == 4:
            parameters = getattr(args[3], "custom_params", None) or {}
            kwargs["cache_salt"] = parameters.get(_SALT_PARAMETER)
        sampling = args[3] if len(args) > 3 else kwargs.get("sampling_params")
        arrival_time = _take_arrival_time(sampling, time.monotonic())
        initialize_request(request, *args, **kwargs)
        request.kvfleet_queue_seconds = max(0, time.monotonic() - arrival_time)

    Patch.SGLANG_MESSAGES.install(pull_bound_messages)
    Patch.SGLANG_REQUESTS.install(initialize_with_salt)
