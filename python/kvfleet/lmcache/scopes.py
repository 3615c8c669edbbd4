"""Lets an engine open scopes through its LMCache server, which has the pool's addresses and credentials.

The engine polls, because by default the server runs all its blocking calls on one thread.
"""

import json
import threading
import time
import uuid
from collections import OrderedDict
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from kvfleet._arrivals import decode_arrival, encode_arrival, to_monotonic, to_wall_time
from kvfleet._lazy_client import LazyClient
from kvfleet._patches import Patch
from kvfleet._scopes import RollbackDetector

# A request whose scope takes longer runs without the pool.
SCOPE_TIMEOUT_SECONDS = 4.0
# All engines of a server share its L1 tier, so its keys need the server's count instead of their own.
SERVER_ROLLBACK_FIELD = "server_rollback_count"

# The number changes with the format of `KeySalt`. An engine with another one stores nothing.
_METHOD_NAME = "kvfleet.open_scope.2"
_CONCURRENT_CALLS = 16
_MAX_RECORDED_CALLS = 4096
_MIN_POLL_INTERVAL_SECONDS = 0.0005


class ScopeService:
    def __init__(self, pool: LazyClient) -> None:
        self._pool = pool
        self._executor = ThreadPoolExecutor(_CONCURRENT_CALLS, "kvfleet-scope")
        self._calls_by_payload: OrderedDict[bytes, Future[str]] = OrderedDict()
        self._lock = threading.Lock()
        self._rollback_detector = RollbackDetector(SERVER_ROLLBACK_FIELD)

    def register_handler(self) -> None:
        """A server creates its L2 adapters before it collects the handlers of its modules."""
        from lmcache.v1.multiprocess.ext_server_module import server_module_handler

        Patch.LMCACHE_SCOPE_CALLS.add_attribute(
            server_module_handler(_METHOD_NAME)(
                lambda _, payload: self._poll_scope(payload)
            )
        )

    def _poll_scope(self, payload: bytes) -> bytes:
        """The reply is empty while the call runs."""
        with self._lock:
            if payload not in self._calls_by_payload:
                call_id, salt, arrival_time = json.loads(payload)
                # An engine of 0.5.0 sends only the random part.
                arrival = call_id.partition(":")[2]
                self._calls_by_payload[payload] = self._executor.submit(
                    self._open_scope,
                    salt,
                    decode_arrival(arrival) if arrival else to_monotonic(arrival_time),
                    time.monotonic() + SCOPE_TIMEOUT_SECONDS,
                )
            call = self._calls_by_payload[payload]
            if len(self._calls_by_payload) > _MAX_RECORDED_CALLS:
                self._calls_by_payload.popitem(last=False)
        if not call.done():
            return b""
        if error := call.exception():
            return json.dumps({"error": str(error)}).encode()
        return json.dumps({"scope": call.result()}).encode()

    def _open_scope(self, salt: int, start_time: float, deadline: float) -> str:
        if time.monotonic() >= deadline:
            raise TimeoutError("the call was queued until its deadline")
        return self._rollback_detector.open_scope(
            lambda: self._pool.get_client().open_scope(salt, start_time=start_time)
        )


def request_scope(server: Any, salt: int, start_time: float, deadline: float) -> str:
    """`server` is LMCache's `RequestClient`. Both times are of `time.monotonic`."""
    from lmcache.v1.multiprocess.protocols.server_module import ServerModuleCallRequest

    call_time = time.monotonic()
    arrival_time = to_wall_time(start_time)
    call_id = f"{uuid.uuid4().hex}:{encode_arrival(arrival_time)}"
    payload = json.dumps([call_id, salt, arrival_time]).encode()
    request = ServerModuleCallRequest(_METHOD_NAME, payload)
    while (timeout := deadline - time.monotonic()) > 0:
        response = server.server_module_call(request).result(timeout)
        if not response.success:
            raise RuntimeError(response.error)
        match json.loads(response.payload or "{}"):
            case {"scope": str(scope)}:
                return scope
            case {"error": error}:
                raise RuntimeError(error)
        time.sleep(max(_MIN_POLL_INTERVAL_SECONDS, (time.monotonic() - call_time) / 4))
    raise TimeoutError(f"no answer within {SCOPE_TIMEOUT_SECONDS:g} s")
