"""A local cluster whose simulated engines take almost no time, and a timer for its interfaces."""

import http.client
import json
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

FAST_ENGINES = """
[hardware]
prefill_tokens_per_second = 1e9
decode_step_base = "20us"
decode_step_nanoseconds_per_token = 0.001
decode_memory_tokens = 40000000
rate_limiters = false
link_rate = 50000000000000
"""
SAMPLE_COUNT = 5


class Cluster:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.directory = binary, directory
        manifest = json.loads((directory / "cluster.json").read_text())
        self.nodes: list[dict[str, Any]] = manifest["processes"]
        self.gateway_urls: list[str] = manifest["gateway_urls"]
        self.headers: dict[str, str] = {}
        self.connections: dict[str, http.client.HTTPConnection] = {}

    def list_nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self.nodes if node["role"] == role]

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        url: str | None = None,
        headers: dict[str, str] | None = None,
    ) -> bytes:
        """Return the response's body, or raise `RuntimeError` if the request failed."""
        address = urlsplit(url or self.gateway_urls[0]).netloc
        connection = self.connections.setdefault(
            address, http.client.HTTPConnection(address, timeout=120)
        )
        connection.request(method, path, body, self.headers | (headers or {}))
        response = connection.getresponse()
        data = response.read()
        if response.status != 200 or b"event: error\n" in data:
            raise RuntimeError(f"status {response.status}: {data[-160:]!r}")
        return data

    def post_json(self, path: str, body: dict[str, Any], url: str | None = None) -> Any:
        return json.loads(self.send_request("POST", path, encode_json(body), url))

    def run_command(self, *arguments: str) -> None:
        subprocess.run(
            [self.binary, *arguments], check=True, stdout=subprocess.DEVNULL, timeout=60
        )

    def read_cpu_seconds(self) -> tuple[float, float]:
        """Return the CPU time of the gateways, and that of all other nodes."""
        totals = [0.0, 0.0]
        for node in self.nodes:
            # The id that clock_getcpuclockid(3) returns on Linux.
            clock_id = (~node["pid"] << 3) | 2
            totals[node["role"] != "gateway"] += time.clock_gettime(clock_id)
        return totals[0], totals[1]

    def time_calls(self, label: str, calls: Sequence[Callable[[], object]]) -> None:
        """Print the medians of the calls' wall time and CPU times."""
        samples = []
        # A gateway closes a connection that stays idle.
        for connection in self.connections.values():
            connection.close()
        for call in calls:
            before, start_time = self.read_cpu_seconds(), time.perf_counter()
            try:
                call()
            except RuntimeError as error:
                print(f"{label:<64} failed: {error}", flush=True)
                return
            seconds, after = time.perf_counter() - start_time, self.read_cpu_seconds()
            samples.append((seconds, after[0] - before[0], after[1] - before[1]))
        medians = (statistics.median(column) for column in zip(*samples, strict=True))
        columns = "".join(f"{1000 * median:10.2f}" for median in medians)
        print(f"{label:<64}{columns}", flush=True)

    def time_call(self, label: str, call: Callable[[], object]) -> None:
        self.time_calls(label, [call] * SAMPLE_COUNT)


def encode_json(body: dict[str, Any]) -> bytes:
    return json.dumps(body).encode()


@contextmanager
def start_cluster(
    binary: Path, flags: Sequence[str] = (), config: str = ""
) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "input.toml").write_text(FAST_ENGINES + config)
        command = [
            str(binary),
            "up",
            "--port=0",
            "--gateways=2",
            f"--state-dir={directory}",
            f"--config={directory / 'input.toml'}",
            *flags,
        ]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, cwd=directory) as up:
            try:
                while not (directory / "cluster.json").exists():
                    if up.poll() is not None:
                        raise RuntimeError(f"{command} exited with {up.returncode}")
                    time.sleep(0.1)
                yield Cluster(binary, directory)
            finally:
                up.terminate()
