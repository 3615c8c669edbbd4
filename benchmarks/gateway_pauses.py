#!/usr/bin/env python3
"""Pauses a gateway in bursts under load, as a busy host pauses a virtual machine, with each build in turn.

    benchmarks/gateway_pauses.py old/kvfleet target/release/kvfleet --share 0.3 --load 0.9

It prints each run's good share and its refusals, with those that were late by the gateway's clock.
"""

import argparse
import json
import math
import os
import random
import signal
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

MIN_PAUSE_SECONDS = 0.002


def pause_process(
    pid: int, args: argparse.Namespace, seed: int, bench: subprocess.Popen[bytes]
) -> None:
    """Pauses have log-uniform lengths and exponential gaps, until `bench` ends."""
    generator = random.Random(seed)
    log_range = math.log(args.max_pause / MIN_PAUSE_SECONDS)
    mean_pause = (args.max_pause - MIN_PAUSE_SECONDS) / log_range
    while bench.poll() is None:
        time.sleep(generator.expovariate(args.share / (1 - args.share) / mean_pause))
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(MIN_PAUSE_SECONDS * math.exp(generator.uniform(0, log_range)))
        finally:
            os.kill(pid, signal.SIGCONT)


def summarize_history(path: Path) -> str:
    rows = [json.loads(line) for line in path.read_text().splitlines()[1:]]
    good_count = sum(
        row["verdict"] == "correct"
        and row["first_token_at"] - row["scheduled_at"] <= 2
        and row["max_gap"] <= 0.25
        for row in rows
        if row["outcome"] == "completed"
    )
    errors = Counter(row["message"] for row in rows if row["outcome"] != "completed")
    late_refusals = Counter(
        row["message"]
        for row in rows
        if (row["attempts"][-1]["refused_after"] or 0) > 0.05
    )
    lines = [
        f"  {count} ({late_refusals[message]} after 50 ms): {message}"
        for message, count in errors.most_common()
    ]
    return "\n".join([f"{good_count / len(rows):.2%} of {len(rows)} good", *lines])


def run_build(binary: str, args: argparse.Namespace, seed: int, directory: str) -> str:
    flags = f"--prefill {args.prefill} --gateways 1 --port 0 --bytes-per-token 1"
    flags += " --dram-capacity 51.2GB --ssd-capacity 400GB --set model.vocab_size=10"
    cluster = subprocess.Popen(
        [binary, "up", "--state-dir", directory, *flags.split()],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        manifest_path = Path(directory, "cluster.json")
        while not manifest_path.exists():
            if cluster.poll() is not None:
                raise RuntimeError(f"{binary} up exited with {cluster.returncode}")
            time.sleep(0.2)
        processes = json.loads(manifest_path.read_text())["processes"]
        pid = next(node["pid"] for node in processes if node["role"] == "gateway")
        history_path = Path(directory, "history.jsonl")
        flags = f"--load {args.load} --short-run --http2 --seed {seed} --warm-up 0s"
        flags += (
            f" --duration {args.seconds}s --attach {directory} --history {history_path}"
        )
        bench = subprocess.Popen(
            [binary, "bench", *flags.split()], stdout=subprocess.DEVNULL
        )
        pause_process(pid, args, seed, bench)
    finally:
        cluster.terminate()
        cluster.wait()
    return summarize_history(history_path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--share", type=float, default=0.3, help="of the time paused")
    parser.add_argument("--max-pause", type=float, default=0.04, help="in seconds")
    parser.add_argument("--prefill", type=int, default=32)
    parser.add_argument("--load", type=float, default=1)
    parser.add_argument("--seconds", type=int, default=30)
    args = parser.parse_args()
    for seed in args.seeds:
        for binary in args.binaries:
            with tempfile.TemporaryDirectory() as directory:
                summary = run_build(binary, args, seed, directory)
            print(f"seed {seed}, {binary}: {summary}", flush=True)


if __name__ == "__main__":
    main()
