"""Restarts the nodes of `kvfleet up` with other flags."""

import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import httpx
from tenant_clients import wait_until
from test_background_recovery import find_node


def is_healthy(node: Any) -> bool:
    with suppress(httpx.TransportError):
        return httpx.get(f"{node['admin_url']}/health").is_success
    return False


def has_exited(node: Any) -> bool:
    with suppress(FileNotFoundError, ProcessLookupError):
        return "State:\tZ" in Path(f"/proc/{node['pid']}/status").read_text()
    return True


@contextmanager
def restart_node(
    directory: Path, name: str, *extra_flags: str, scheduler_address: str | None = None
) -> Iterator[None]:
    node = find_node(directory, name)
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: has_exited(node))
    argv = [*node["argv"], *extra_flags]
    if scheduler_address:
        argv[argv.index("--schedulers") + 1] = scheduler_address
    with subprocess.Popen(argv) as process:
        try:
            wait_until(lambda: is_healthy(node))
            yield
        finally:
            process.kill()
