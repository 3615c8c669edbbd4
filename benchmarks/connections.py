#!/usr/bin/env python3
"""Loads a local cluster with TLS, and measures workers' sockets and dials, and CPU times.

    cargo build --release
    benchmarks/connections.py --load 0.5 -- --prefill 48 --zones 3 --domain-size 20

The flags after `--` are those of `kvfleet up`. The output is one line of JSON. Needs Linux.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from contextlib import ExitStack, suppress
from pathlib import Path
from statistics import mean
from typing import Any

Process = dict[str, Any]

# Exceeds the time for which a worker keeps an idle connection to another domain.
WARM_UP_SECONDS = 70
SCORED_SECONDS = 40
CONTROL_ROLES = ("scheduler", "gateway")
DIAL_METRIC = re.compile(r"^kvfleet_fetch_connections_opened_total (\d+)", re.MULTILINE)


def count_sockets(worker: Process) -> int:
    socket_count = 0
    for path in Path(f"/proc/{worker['pid']}/fd").iterdir():
        with suppress(FileNotFoundError):
            socket_count += os.readlink(path).startswith("socket:")
    return socket_count


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def read_totals(processes: list[Process]) -> dict[str, float]:
    """Returns the CPU milliseconds of each kind of node, and the workers' dials."""
    totals = defaultdict[str, float](float)
    for process in processes:
        kind = process["role"] if process["role"] in CONTROL_ROLES else "worker"
        totals[f"{kind}_cpu_ms"] += 1000 * read_cpu_seconds(process["pid"])
    for process in processes:
        if process["role"] not in CONTROL_ROLES:
            with urllib.request.urlopen(f"{process['admin_url']}/metrics") as response:
                totals["dials"] += int(DIAL_METRIC.findall(response.read().decode())[0])
    return totals


def measure_cluster(args: argparse.Namespace, stack: ExitStack) -> dict[str, Any]:
    def start_command(*arguments: Any) -> subprocess.Popen[bytes]:
        command = [args.binary, *map(str, arguments)]
        child = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        stack.enter_context(child)
        stack.callback(child.terminate)
        return child

    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    start_command("certs", directory / "certs").wait()
    setting = f"--set=security.certificate_directory={directory / 'certs'}"
    up = start_command("up", "--port=0", "--state-dir", directory, setting, *args.flags)
    while not (directory / "cluster.json").exists():
        if up.poll() is not None:
            raise SystemExit("`kvfleet up` has exited")
        time.sleep(0.1)
    processes = json.loads((directory / "cluster.json").read_text())["processes"]
    workers = [p for p in processes if p["role"] not in CONTROL_ROLES]

    start_time, report_path = int(time.time()) + 3, directory / "report.json"
    flags = f"--load {args.load} --seed {args.seed} --start-at {start_time} "
    flags += f"--warm-up {WARM_UP_SECONDS}s --duration {SCORED_SECONDS}s --http2"
    bench = start_command(
        "bench", "--attach", directory, "--json", report_path, *flags.split()
    )
    totals = []
    for seconds in (WARM_UP_SECONDS, WARM_UP_SECONDS + SCORED_SECONDS):
        time.sleep(max(0, start_time + seconds - time.time()))
        socket_counts = [count_sockets(worker) for worker in workers]
        totals.append(read_totals(processes))
    bench.wait()
    report = json.loads(report_path.read_text())
    total = report["total"]
    return {
        "worker_count": len(workers),
        "mean_sockets": mean(socket_counts),
        "max_sockets": max(socket_counts),
        "per_request": {
            name: round((value - totals[0][name]) / total["offered"], 3)
            for name, value in totals[1].items()
        },
        "good_ratio": total["good"] / total["offered"],
        "time_to_first_token": total["ttft"],
        "generator_lag": report["generator_lag"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/kvfleet")
    parser.add_argument("--load", default="0.5")
    parser.add_argument("--seed", default="1")
    parser.add_argument("flags", nargs="*")
    with ExitStack() as stack:
        print(json.dumps(measure_cluster(parser.parse_args(), stack)))


if __name__ == "__main__":
    main()
