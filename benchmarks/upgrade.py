#!/usr/bin/env python3
"""Upgrades a loaded local cluster to another protocol version, and measures the time without service.

    cargo build --release
    benchmarks/upgrade.py OLD_BINARY OUTPUT_DIRECTORY --procedure halves

The procedures are those of docs/operations.md. The last line of the output is JSON. The directory
receives the nodes' logs and the load generator's history. Needs Linux.
"""

import argparse
import json
import os
import signal
import subprocess
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path
from typing import Any

Process = dict[str, Any]

CLUSTER_FLAGS = "--prefill 8 --decode 12 --gateways 2 --schedulers 3 --port 0"
UPGRADE_START_SECONDS = 50
RUN_SECONDS = 150
FIRST_TOKEN_TARGET_SECONDS = 2


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + RUN_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout while waiting until {description}")
        time.sleep(0.02)


def is_healthy(process: Process) -> bool:
    try:
        with urllib.request.urlopen(f"{process['admin_url']}/health"):
            return True
    except OSError:
        return False


class Cluster:
    """The nodes that the old binary's `up` has started, and those that replace them."""

    def __init__(self, args: argparse.Namespace, stack: ExitStack) -> None:
        self.binary, self.directory, self.stack = args.binary, args.directory, stack
        command = [args.old_binary, "up", "--state-dir", args.directory / "state"]
        self.start_process("up", command + CLUSTER_FLAGS.split())
        path = args.directory / "state/cluster.json"
        wait_until("the cluster serves", path.exists)
        self.processes: list[Process] = json.loads(path.read_text())["processes"]

    def start_process(self, name: str, command: list[Any]) -> subprocess.Popen[bytes]:
        with (self.directory / f"{name}.log").open("w") as log:
            child = subprocess.Popen(command, stdout=log, stderr=log)
        self.stack.enter_context(child)
        self.stack.callback(child.terminate if name == "up" else child.kill)
        return child

    def list_role(self, role: str) -> list[Process]:
        return [process for process in self.processes if process["role"] == role]

    def upgrade_node(self, process: Process) -> None:
        name, pid = process["name"], process["pid"]
        os.kill(pid, signal.SIGTERM)
        wait_until(f"{name} has exited", lambda: not Path(f"/proc/{pid}").exists())
        self.start_process(name, [self.binary, *process["argv"][1:]])

    def upgrade_nodes(self, processes: list[Process]) -> None:
        with ThreadPoolExecutor(len(processes)) as executor:
            list(executor.map(self.upgrade_node, processes))

    def upgrade_halves(self) -> None:
        schedulers, gateways = self.list_role("scheduler"), self.list_role("gateway")
        workers = self.list_role("prefill") + self.list_role("decode")
        self.upgrade_nodes(schedulers[1:] + workers[::2] + gateways[::2])
        wait_until("the new half serves", lambda: all(map(is_healthy, gateways[::2])))
        self.upgrade_nodes(schedulers[:1] + workers[1::2] + gateways[1::2])

    def confirm_roster(self) -> None:
        wait_until("all nodes serve", lambda: all(map(is_healthy, self.processes)))
        url = self.list_role("scheduler")[0]["admin_url"]
        subprocess.run([self.binary, "confirm-roster", "--url", url], check=True)


def summarize_history(path: Path, end_seconds: float) -> dict[str, Any]:
    """Counts the requests that arrived from the start of the upgrade until `end_seconds`."""
    records = [json.loads(line) for line in path.read_text().splitlines()[1:]]
    records = [r for r in records if r["scheduled_at"] >= UPGRADE_START_SECONDS]
    times = [r["scheduled_at"] for r in records if r["outcome"] == "completed"]
    times = sorted([UPGRADE_START_SECONDS, *times, RUN_SECONDS])
    affected = [r for r in records if r["scheduled_at"] < end_seconds]
    return {
        "seconds_without_service": max(end - start for start, end in pairwise(times)),
        "upgrade_seconds": end_seconds - UPGRADE_START_SECONDS,
        "outcomes": Counter(record["outcome"] for record in affected),
        "good_count": sum(
            r["first_token_at"] - r["scheduled_at"] <= FIRST_TOKEN_TARGET_SECONDS
            for r in affected
            if r["outcome"] == "completed"
        ),
        "verdicts": Counter(record["verdict"] for record in records),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary")
    parser.add_argument("directory", type=Path)
    parser.add_argument("--binary", default="target/release/kvfleet")
    parser.add_argument("--procedure", choices=["all", "halves"], default="halves")
    parser.add_argument("--load", default="0.4")
    parser.add_argument("--seed", default="1")
    args = parser.parse_args()
    args.directory.mkdir(parents=True)
    history_path = args.directory / "history.jsonl"
    with ExitStack() as stack:
        cluster = Cluster(args, stack)
        start_time = int(time.time()) + 3
        command = [args.old_binary, "bench", "--attach", args.directory / "state"]
        command += ["--history", history_path, "--load", args.load, "--seed", args.seed]
        command += ["--start-at", str(start_time), "--duration", f"{RUN_SECONDS}s"]
        bench = cluster.start_process("bench", command)
        time.sleep(start_time + UPGRADE_START_SECONDS - time.time())
        if args.procedure == "all":
            cluster.upgrade_nodes(cluster.processes)
        else:
            cluster.upgrade_halves()
        cluster.confirm_roster()
        end_seconds = time.time() - start_time
        bench.wait()
    print(json.dumps(summarize_history(history_path, end_seconds)))


if __name__ == "__main__":
    main()
