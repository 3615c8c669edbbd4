"""Ends an engine's calls to an LMCache server that has exited or is silent.

LMCache notices the closed connection, but lets each call wait for `lmcache.mp.mq_timeout`. Its callers
treat a timeout as a miss, so these calls get theirs at once.
"""

import threading
import weakref
from typing import Any

import zmq
from lmcache.v1.multiprocess.futures import MessagingFuture
from lmcache.v1.multiprocess.transport.zmq_impl.client import ZmqMultiprocessClient

from kvfleet._patches import Patch

# An engine's step waits for these.
_TRANSFERS = {"prepare_store", "commit_store", "prepare_retrieve", "commit_retrieve"}
# ZeroMQ closes a connection that does not answer its ping. The server's I/O thread answers without the
# GIL, so a busy server passes. The timeout is that of LMCache's own heartbeat.
_PING_OPTIONS: dict[int, int] = {
    zmq.HEARTBEAT_IVL: 1_000,
    zmq.HEARTBEAT_TIMEOUT: 10_000,
}
# The clients that have had no reply since their connection closed. A heartbeat brings one.
_DISCONNECTED_CLIENTS: weakref.WeakSet[Any] = weakref.WeakSet()
# For each client of a scheduler, its adapter and its server's URL.
_SCHEDULER_CLIENTS: dict[Any, tuple[Any, str]] = {}


def observe_disconnections() -> None:
    """Call it before the clients are created."""
    Patch.LMCACHE_CONNECTIONS.install(_create_client)
    Patch.LMCACHE_DISCONNECTIONS.install(_handle_disconnection)
    Patch.LMCACHE_REPLIES.install(_handle_reply)
    Patch.LMCACHE_CALLS.install(_submit_call)


def track_server_health(adapter: Any) -> None:
    """Make a scheduler's `adapter` count a server as unhealthy once its connection has closed.

    Its lookups then miss at once, until the server has confirmed the chunk size. LMCache asks for
    that only after a failed ping, so it misses a restart between two heartbeats.
    """
    for url, client in adapter.req_clients.items():
        if isinstance(client, ZmqMultiprocessClient):
            _SCHEDULER_CLIENTS[client._message_queue_client] = adapter, url


def _restore_health(adapter: Any, url: str) -> None:
    """The call waits for the server's return. If it fails, a later heartbeat repeats it."""
    if adapter._recover_server_chunk_size(url, adapter.req_clients[url]):
        adapter._health_events[url].set()


def _create_client(original: Any, client: Any, server_url: str, context: Any) -> None:
    # A shadow shares the context, but has its own defaults for new sockets.
    shadow: zmq.Context[Any] = zmq.Context.shadow(context)
    shadow.sockopts.update(_PING_OPTIONS)
    original(client, server_url, shadow)


def _fail_call(future: Any) -> None:
    future.set_exception(TimeoutError("the LMCache server has disconnected"))


def _handle_disconnection(original: Any, client: Any) -> None:
    """This runs on the only thread that uses `pending_futures`."""
    original(client)
    _DISCONNECTED_CLIENTS.add(client)
    adapter, url = _SCHEDULER_CLIENTS.get(client, (None, ""))
    if adapter:
        adapter._health_events[url].clear()
    # A transfer may have been submitted but not sent yet.
    client.process_outbound_task()
    calls, client.pending_futures = client.pending_futures, {}
    for future, _ in calls.values():
        _fail_call(future)
    if adapter:
        threading.Thread(
            target=_restore_health, args=(adapter, url), daemon=True
        ).start()


def _handle_reply(original: Any, client: Any) -> None:
    call_count = len(client.pending_futures)
    original(client)
    # A reply to a call that has already failed can be from the server that has exited.
    if len(client.pending_futures) < call_count:
        _DISCONNECTED_CLIENTS.discard(client)


def _submit_call(
    original: Any, client: Any, operation: str, *args: Any, **kwargs: Any
) -> Any:
    if operation in _TRANSFERS and client in _DISCONNECTED_CLIENTS:
        _fail_call(future := MessagingFuture())
        return future
    return original(client, operation, *args, **kwargs)
