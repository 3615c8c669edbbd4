"""Loads a local cluster with requests and deletions, and prints what the deletion log costs.

    python3 benchmarks/deletion/load.py --load 1.0 --deletions-per-second 100
    python3 benchmarks/deletion/load.py --load 0.8 --dead-schedulers 2 --restart-workers

Only the schedulers get the short --retention, so the log is truncated while no block expires.
Needs Linux.
"""

import argparse
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

Process = dict[str, Any]

# The capacities of a short run.
CAPACITY_FLAGS = ["--dram-capacity", "51.2GB", "--ssd-capacity", "400GB"]


def send_request(url: str, method: str = "GET") -> tuple[int, float]:
    """Returns the status, or 0 without a response, and the seconds taken."""
    started_at = time.monotonic()
    try:
        with urllib.request.urlopen(
            urllib.request.Request(url, method=method), timeout=30
        ) as response:
            status = response.status
    except urllib.error.HTTPError as error:
        status = error.code
    except OSError:
        status = 0
    return status, time.monotonic() - started_at


def wait_until(condition: Callable[[], bool]) -> float:
    """Returns the seconds waited."""
    started_at = time.monotonic()
    while not condition():
        if time.monotonic() > started_at + 60:
            raise TimeoutError("a node did not start or stop within 60 s")
        time.sleep(0.005)
    return time.monotonic() - started_at


def start_process(stack: ExitStack, argv: list[str]) -> subprocess.Popen[bytes]:
    child = stack.enter_context(
        subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )
    stack.callback(child.terminate)
    return child


def restart_node(stack: ExitStack, node: Process, extra_flags: list[str]) -> None:
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{node['pid']}").exists())
    node["pid"] = start_process(stack, node["argv"] + extra_flags).pid
    wait_until(lambda: send_request(node["admin_url"] + "/health")[0] == 200)


def measure_join_time(worker: Process, directory: Path) -> float:
    """Returns the seconds until a new worker with an empty disk has saved the whole log."""
    argv = list(worker["argv"])
    changes = {
        "--name": directory.name,
        "--data-dir": str(directory),
        "--listen": "127.0.0.1:0",
        "--admin-listen": "127.0.0.1:0",
    }
    for flag, value in changes.items():
        argv[argv.index(flag) + 1] = value
    with ExitStack() as stack:
        start_process(stack, argv)
        seconds = wait_until(lambda: count_log_bytes(directory) > 0)
        command = [
            argv[0],
            "decommission",
            directory.name,
            "--state-dir",
            str(directory.parent),
        ]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return seconds


def count_log_bytes(directory: Path) -> int:
    paths = [directory / "kvfleet-v3.log", directory / "kvfleet-v3.deletions"]
    return sum(path.stat().st_size for path in paths if path.exists())


def describe_node(node: Process) -> str:
    status = Path(f"/proc/{node['pid']}/status").read_text()
    megabytes = int(re.findall(r"RssAnon:\s+(\d+)", status)[0]) * 1024 / 1e6
    text = f"{node['name']} {megabytes:.1f} MB"
    if node["data_dir"]:
        text += f" + {count_log_bytes(Path(node['data_dir'])) / 1e3:.0f} kB on disk"
    return text


def send_deletions(url: str, rate: float, bench: subprocess.Popen[bytes]) -> None:
    futures: list[Future[tuple[int, float]]] = []
    started_at = time.monotonic()
    with ThreadPoolExecutor(max_workers=500) as executor:
        while bench.poll() is None:
            futures.append(
                executor.submit(
                    send_request,
                    f"{url}/v1/cache?cache_salt=user-{len(futures)}",
                    "DELETE",
                )
            )
            time.sleep(max(0, started_at + len(futures) / rate - time.monotonic()))
    statuses, seconds = zip(*(future.result() for future in futures), strict=True)
    percentiles = statistics.quantiles(seconds, n=100)
    print(
        f"Deletions: {dict(Counter(statuses))}, p50 {percentiles[49]:.2f} s, p99 {percentiles[98]:.2f} s"
    )


def run_load(stack: ExitStack, args: argparse.Namespace, directory: Path) -> None:
    flags = ["--state-dir", str(directory), "--port", "0", "--prefill", args.prefill]
    start_process(stack, [args.binary, "up", *flags, *CAPACITY_FLAGS])
    wait_until((directory / "cluster.json").exists)
    manifest = json.loads((directory / "cluster.json").read_text())
    nodes: list[Process] = manifest["processes"]
    schedulers, gateway, workers = nodes[:3], nodes[3], nodes[4:]
    for scheduler in schedulers:
        restart_node(
            stack, scheduler, ["--set", f"pool.max_idle_age={args.retention}s"]
        )
    command = [
        args.binary,
        "bench",
        "--url",
        manifest["gateway_urls"][0],
        "--short-run",
    ]
    command += [
        "--prefill",
        args.prefill,
        "--load",
        args.load,
        "--duration",
        args.duration,
        "--warm-up",
        args.warm_up,
    ]
    bench = stack.enter_context(subprocess.Popen(command))
    with ThreadPoolExecutor() as executor:
        sender = executor.submit(
            send_deletions,
            manifest["gateway_urls"][0],
            args.deletions_per_second,
            bench,
        )
        started_at = time.monotonic()
        time.sleep(args.retention)
        for scheduler in schedulers[: args.dead_schedulers]:
            os.kill(scheduler["pid"], signal.SIGKILL)
        for worker in workers if args.restart_workers else []:
            restart_node(stack, worker, [])
        while bench.poll() is None:
            seconds = time.monotonic() - started_at
            texts = [
                describe_node(node) for node in (schedulers[-1], gateway, workers[-1])
            ]
            if args.dead_schedulers < 2:
                join_seconds = measure_join_time(
                    workers[-1], directory / f"new-{seconds:.0f}"
                )
                texts.append(f"join {join_seconds:.2f} s")
            print(f"{seconds:4.0f} s: {', '.join(texts)}", flush=True)
            time.sleep(
                args.retention - (time.monotonic() - started_at) % args.retention
            )
        sender.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/kvfleet")
    parser.add_argument("--prefill", default="8")
    parser.add_argument("--load", default="1.0")
    parser.add_argument("--warm-up", default="60s")
    parser.add_argument("--duration", default="180s")
    parser.add_argument("--retention", type=int, default=20, help="seconds")
    parser.add_argument("--deletions-per-second", type=float, default=1)
    parser.add_argument("--dead-schedulers", type=int, choices=range(3), default=0)
    parser.add_argument(
        "--restart-workers", action="store_true", help="all, one at a time"
    )
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        run_load(stack, args, Path(directory))


if __name__ == "__main__":
    main()
