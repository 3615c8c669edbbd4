"""A TCP proxy that can hold back what its target sends, as a retransmission would."""

from __future__ import annotations

import socket
import threading
from contextlib import suppress


class DelayingProxy:
    def __init__(self, target_address: str) -> None:
        host, port = target_address.rsplit(":", 1)
        self.target = (host, int(port))
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        # The target's bytes wait while this is held.
        self.delay_lock = threading.Lock()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            threading.Thread(
                target=self.serve_client, args=[client], daemon=True
            ).start()

    def serve_client(self, client: socket.socket) -> None:
        with suppress(OSError), client, socket.create_connection(self.target) as server:
            arguments = [client, server, threading.Lock()]
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()
            copy_bytes(server, client, self.delay_lock)


def copy_bytes(
    source: socket.socket, sink: socket.socket, lock: threading.Lock
) -> None:
    with suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        while data := source.recv(65536):
            with lock:
                pass
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)
