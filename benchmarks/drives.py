"""Measures workers with several drives, on a local cluster.

`read` reads one long prompt back from drives that `hardware.rate_limiters` emulates.
`start` times a start on directories that the example `fill_drives` has filled, and one after a crash.

    python3 benchmarks/drives.py read --drives 8
    python3 benchmarks/drives.py start --drives 8
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

FULL_BYTES_PER_TOKEN = 35_840
latencies: list[float] = []


@contextmanager
def run_cluster(flags: list[str]) -> Iterator[tuple[str, list[dict[str, Any]]]]:
    """Yields the gateway's URL, and the scheduler, the gateway and the two workers."""
    command = [arguments.binary, "up", "--prefill=1", "--decode=1", "--schedulers=1"]
    command += [f"--state-dir={directory}", "--set=gateway.drain_delay=0s"]
    command += [f"--set=hardware.ssd_count={arguments.drives}", "--port=0"]
    command += [f"--bytes-per-token={arguments.bytes_per_token}", *flags]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            wait_until((directory / "cluster.json").exists)
            manifest = json.loads((directory / "cluster.json").read_text())
            yield manifest["gateway_urls"][0], manifest["processes"]
        finally:
            process.terminate()


def wait_until(is_met: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 240
    while time.monotonic() < deadline:
        with suppress(OSError):
            if is_met():
                return
        time.sleep(0.05)
    raise TimeoutError("the condition was not met within 240 s")


def fetch_text(url: str, body: object = None) -> str:
    data = None if body is None else json.dumps(body).encode()
    headers = {"content-type": "application/json", "x-request-timeout-ms": "600000"}
    started_at = time.monotonic()
    try:
        with urllib.request.urlopen(
            urllib.request.Request(url, data, headers)
        ) as response:
            return str(response.read().decode())
    finally:
        latencies.append(time.monotonic() - started_at)


def read_metric(worker: dict[str, Any], name: str) -> float:
    text = fetch_text(f"{worker['admin_url']}/metrics")
    return float(re.findall(rf"^kvfleet_{re.escape(name)} (.*)", text, re.MULTILINE)[0])


def measure_reads() -> None:
    body = {"prompt": list(range(arguments.tokens)), "max_tokens": 1}
    with run_cluster(["--set=hardware.ssd_write_rate=1TB"]) as (url, _):
        fetch_text(f"{url}/v1/completions", body)
        time.sleep(3)
    flags = [f"--set=hardware.ssd_read_rate={arguments.read_rate}"]
    # The plan must prefer reading to computing.
    flags += [f"--set=hardware.prefill_tokens_per_second={arguments.tokens / 500}"]
    with run_cluster(flags) as (url, processes), ThreadPoolExecutor() as executor:
        answer = executor.submit(fetch_text, f"{url}/v1/completions", body)
        changes: list[dict[float, float]] = [{}, {}]
        while not answer.done():
            for times, worker in zip(changes, processes[2:]):
                if byte_count := read_metric(worker, "ssd_read_bytes_total"):
                    times.setdefault(byte_count, time.monotonic())
            time.sleep(0.01)
        print(json.loads(answer.result())["usage"])
    scale = arguments.bytes_per_token / FULL_BYTES_PER_TOKEN
    for times in filter(None, changes):
        first, last = min(times), max(times)
        rate = (last - first) / (times[last] - times[first]) / scale
        share = rate / arguments.drives / arguments.read_rate
        print(f"{last / scale / 1e9:.1f} GB at {share:.0%} of the drives' summed rate")


def time_start(scheduler: dict[str, Any], worker: dict[str, Any], name: str) -> None:
    def count_indexed_blocks() -> int:
        status = json.loads(fetch_text(f"{scheduler['admin_url']}/status"))
        return int(status["overview"]["index"]["block_count"])

    def lose_drive() -> bool:
        with suppress(FileNotFoundError):
            Path(worker["data_dir"]).rename(directory / "lost")
        return read_metric(worker, 'drive_up{drive="0"}') == 0

    conditions: dict[str, Callable[[], bool]] = {
        "healthy": lambda: fetch_text(f"{worker['admin_url']}/health") is not None,
        "indexed": lambda: count_indexed_blocks() >= 0.99 * arguments.blocks,
        "scrubbed": lambda: read_metric(worker, "ssd_unscrubbed_bytes") == 0,
        "drive lost": lambda: arguments.drives == 1 or lose_drive(),
    }
    for path in directory.glob("decode-0*/*"):
        with open(path) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    started_at = time.monotonic()
    command = [*worker["argv"], "--set=hardware.rate_limiters=false"]
    with subprocess.Popen(command) as process:
        try:
            for condition, is_met in conditions.items():
                latencies.clear()
                wait_until(is_met)
                print(
                    f"{name}: {condition} at {time.monotonic() - started_at:.1f} s,",
                    f"slowest reply {max(latencies):.2f} s",
                )
            status = Path(f"/proc/{process.pid}/status").read_text()
            print(*re.findall(r"Vm(?:HWM|RSS).*", status))
        finally:
            process.kill()
    with suppress(FileNotFoundError):
        (directory / "lost").rename(worker["data_dir"])


def measure_starts() -> None:
    with run_cluster(["--ssd-capacity=7.68TB"]) as (_, (scheduler, *_, worker)):
        os.kill(worker["pid"], signal.SIGTERM)
        wait_until(lambda: not Path(f"/proc/{worker['pid']}").exists())
        command = [arguments.binary.parent / "examples/fill_drives"]
        command += [worker["data_dir"], *worker.get("other_data_dirs", [])]
        command += [f"--block-bytes={512 * arguments.bytes_per_token}"]
        subprocess.run([*command, f"--blocks={arguments.blocks}"], check=True)
        for name in ["after an orderly stop", "after a crash"]:
            time_start(scheduler, worker, name)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("mode", choices=["read", "start"])
parser.add_argument("--binary", type=Path, default="target/release/kvfleet")
parser.add_argument("--drives", type=int, default=8)
parser.add_argument("--bytes-per-token", type=int, default=1)
parser.add_argument("--tokens", type=int, default=1_000_000)
parser.add_argument("--blocks", type=int, default=3_300_000)
parser.add_argument("--read-rate", type=int, default=10**9, help="of one drive")
arguments = parser.parse_args()
with tempfile.TemporaryDirectory() as directory_name:
    directory = Path(directory_name)
    {"read": measure_reads, "start": measure_starts}[arguments.mode]()
