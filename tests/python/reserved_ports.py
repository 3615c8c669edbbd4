"""Ports for servers that cannot report a port of their own choice."""

import atexit
import socket


def reserve_port() -> int:
    """Only a server with SO_REUSEADDR can take the port, and no other socket gets it as an ephemeral one."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    atexit.register(reservation.close)
    return reservation.getsockname()[1]
