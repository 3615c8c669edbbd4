"""A TCP proxy in front of a node. It holds bytes back, as TCP does while packets are dropped, without privileges."""

import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress


class LinkProxy:
    def __init__(self, target_address: str) -> None:
        host, port = target_address.rsplit(":", 1)
        self.target = (host, int(port))
        self.listener = socket.create_server((host, 0))
        self.address = f"{host}:{self.listener.getsockname()[1]}"
        # Each is a peer's host, and whether the direction is from the node to that peer.
        self.blocked_links: list[tuple[str, bool]] = []
        self.condition = threading.Condition()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    @contextmanager
    def block_link(self, peer_host: str, is_outbound: bool) -> Iterator[None]:
        with self.condition:
            self.blocked_links.append((peer_host, is_outbound))
        try:
            yield
        finally:
            with self.condition:
                self.blocked_links.remove((peer_host, is_outbound))
                self.condition.notify_all()

    def accept_connections(self) -> None:
        while True:
            peer, (peer_host, _) = self.listener.accept()
            threading.Thread(
                target=self.serve_peer, args=[peer, peer_host], daemon=True
            ).start()

    def serve_peer(self, peer: socket.socket, peer_host: str) -> None:
        with suppress(OSError), peer, socket.create_connection(self.target) as node:
            inbound = threading.Thread(
                target=self.copy_bytes,
                args=[peer, node, (peer_host, False)],
                daemon=True,
            )
            inbound.start()
            self.copy_bytes(node, peer, (peer_host, True))
            inbound.join()

    def copy_bytes(
        self, source: socket.socket, sink: socket.socket, link: tuple[str, bool]
    ) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            while data := source.recv(1 << 18):
                self.wait_for_link(link)
                sink.sendall(data)
        self.wait_for_link(link)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def wait_for_link(self, link: tuple[str, bool]) -> None:
        with self.condition:
            self.condition.wait_for(lambda: link not in self.blocked_links)
