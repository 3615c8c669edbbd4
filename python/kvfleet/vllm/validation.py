"""Validates grammars in other processes (journal/bugs/grammar-slow-validation-blocks-other-tenants.md).

A validation can take a minute and a gigabyte. On a thread it cannot be cancelled, and its garbage
collections stop the event loop, which must answer /health.
"""

import asyncio
import fcntl
import gc
import os
import pickle
import select
import signal
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

# Each validation first runs as one of these. One that lasts longer continues as the only slow one,
# so slow grammars wait only for each other, and take the memory of one.
_QUICK_VALIDATION_COUNT = 4
_QUICK_VALIDATION_SECONDS = 2
# A replacement of the fork server can inherit a lock that a thread held. It then ends, and is replaced.
_START_TIMEOUT_SECONDS = 120
_LENGTH = struct.Struct("<Q")

# Takes and returns a picklable constraint, or raises a picklable exception.
Validate = Callable[[Any], Any]


@dataclass
class _ValidationProcess:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    # Its closure ends the process. It carries no data, whose arrival would raise the same signal.
    termination_socket: socket.socket

    def terminate(self) -> None:
        self.writer.transport.abort()
        self.termination_socket.close()


class GrammarValidator:
    """Create it before the server has requests, whose threads may hold locks during the fork.

    Unlike a spawned process, a fork needs no seconds to import vLLM and load the tokenizer.
    """

    def __init__(self, validate: Validate, sample_constraint: Any) -> None:
        self._quick_slots = asyncio.Semaphore(_QUICK_VALIDATION_COUNT)
        self._slow_slot = asyncio.Lock()
        self._idle_processes: list[_ValidationProcess] = []
        self._validate, self._sample_constraint = validate, sample_constraint
        self._fork_server = self._start_fork_server()

    def _start_fork_server(self) -> socket.socket:
        client_socket, server_socket = socket.socketpair()
        with server_socket:
            # The second fork leaves this process no child to reap.
            arguments = server_socket, self._validate, self._sample_constraint
            os.waitpid(_fork(_fork, _serve_forks, *arguments), 0)
        return client_socket

    async def validate_constraint(self, constraint: Any) -> Any:
        """A cancellation ends the validation's process."""
        async with self._quick_slots:
            call = asyncio.create_task(self._call_process(constraint))
            try:
                await asyncio.wait([call], timeout=_QUICK_VALIDATION_SECONDS)
            except asyncio.CancelledError:
                call.cancel()
                raise
        if call.done():
            return call.result()
        must_restart = self._slow_slot.locked() and call.cancel()
        async with self._slow_slot:
            return await (self._call_process(constraint) if must_restart else call)

    async def _call_process(self, constraint: Any) -> Any:
        process = await self._take_process()
        try:
            process.writer.write(_encode_message(constraint))
            (length,) = _LENGTH.unpack(await process.reader.readexactly(_LENGTH.size))
            result = pickle.loads(await process.reader.readexactly(length))
        except (EOFError, ConnectionError) as error:
            process.terminate()
            raise ValueError("the grammar has crashed its validation") from error
        except BaseException:
            process.terminate()
            raise
        self._idle_processes.append(process)
        if isinstance(result, Exception):
            raise result
        return result

    async def _take_process(self) -> _ValidationProcess:
        while self._idle_processes:
            process = self._idle_processes.pop()
            if not process.reader.at_eof():
                return process
            process.terminate()
        connection, remote_connection = socket.socketpair()
        termination_socket, remote_socket = socket.socketpair()
        with remote_connection, remote_socket:
            descriptors = [remote_connection.fileno(), remote_socket.fileno()]
            try:
                socket.send_fds(self._fork_server, [b"\0"], descriptors)
            except ConnectionError:
                self._fork_server.close()
                self._fork_server = self._start_fork_server()
                socket.send_fds(self._fork_server, [b"\0"], descriptors)
        reader, writer = await asyncio.open_unix_connection(sock=connection)
        return _ValidationProcess(reader, writer, termination_socket)


def _encode_message(value: object) -> bytes:
    data = pickle.dumps(value)
    return _LENGTH.pack(len(data)) + data


def _fork(run_child: Callable[..., object], *arguments: object) -> int:
    if process_id := os.fork():
        return process_id
    try:
        run_child(*arguments)
    finally:
        os._exit(0)


def _serve_forks(
    server_socket: socket.socket, validate: Validate, sample_constraint: Any
) -> None:
    # The inherited objects must be neither finalized nor copied by a collection.
    gc.freeze()
    signal.set_wakeup_fd(-1)
    # The API server validates while it drains. These processes end when their sockets close.
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGCHLD):
        signal.signal(number, signal.SIG_IGN)
    # An open copy of the API server's sockets would hide its exit.
    os.closerange(3, server_socket.fileno())
    os.closerange(server_socket.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
    # The back ends import their libraries at their first use.
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.alarm(_START_TIMEOUT_SECONDS)
    with suppress(Exception):
        validate(sample_constraint)
    signal.alarm(0)
    while descriptors := socket.recv_fds(server_socket, 1, 2)[1]:
        # A fork that fails for lack of memory ends only its own validation.
        with (
            socket.socket(fileno=descriptors[0]) as connection,
            socket.socket(fileno=descriptors[1]) as termination_socket,
            suppress(OSError),
        ):
            _fork(
                _serve_validations,
                server_socket,
                connection,
                termination_socket,
                validate,
            )


def _serve_validations(
    server_socket: socket.socket,
    connection: socket.socket,
    termination_socket: socket.socket,
    validate: Validate,
) -> None:
    # An open copy would hide the exit of the fork server.
    server_socket.close()
    # Its closure now raises SIGIO, which ends this process even in native code.
    fcntl.fcntl(termination_socket, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(termination_socket, fcntl.F_SETFL, os.O_ASYNC)
    poller = select.poll()
    poller.register(termination_socket, select.POLLIN)
    if poller.poll(0):
        return
    reader = connection.makefile("rb")
    while header := reader.read(_LENGTH.size):
        constraint = pickle.loads(reader.read(*_LENGTH.unpack(header)))
        try:
            result = validate(constraint)
        except Exception as error:  # noqa: BLE001 (the caller raises it)
            result = error
        connection.sendall(_encode_message(result))
