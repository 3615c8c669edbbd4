#!/usr/bin/env python3
"""Loads a local cluster while workers crash, and tabulates each kind of process's resources.

    cargo build --release
    benchmarks/soak.py OUTPUT_DIRECTORY

Only workers with odd indices are killed, so that the others live long enough to show a leak.
The directory receives the samples (samples.jsonl) and the load generator's report (report.json).
Needs Linux.
"""

import argparse
import json
import os
import random
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from pathlib import Path
from statistics import mean
from typing import Any

Process = dict[str, Any]
Sample = dict[str, Any]

# The capacities of a short run, which fill within six minutes.
CLUSTER_FLAGS = (
    "--prefill 40 --gateways 2 --bytes-per-token 1 "
    "--dram-capacity 51.2GB --ssd-capacity 400GB --restart"
)
WARM_UP_SECONDS = 420
CRASH_INTERVAL_SECONDS = 20
WINDOW_SECONDS = 600
MEMORY_FIELD = re.compile(r"^(Rss|Anonymous): +(\d+) kB$", re.MULTILINE)
INDEX_METRIC = re.compile(
    r"^kvfleet_scheduler_(index_(?:blocks|runs)) (\S+)$", re.MULTILINE
)


def read_processes(state_directory: Path) -> list[Process]:
    manifest = json.loads((state_directory / "cluster.json").read_text())
    return list(manifest["processes"])


def wait_for_cluster(
    cluster: subprocess.Popen[bytes], state_directory: Path
) -> list[Process]:
    """Returns the processes that `cluster`, a `kvfleet up`, has started."""
    while not (state_directory / "cluster.json").exists():
        if cluster.poll() is not None:
            raise SystemExit("kvfleet up exited before it was ready")
        time.sleep(0.1)
    return read_processes(state_directory)


def is_crash_target(process: Process) -> bool:
    is_worker = process["role"] in ("prefill", "decode")
    return is_worker and int(process["name"].split("-")[1]) % 2 == 1


def sample_process(process: Process) -> dict[str, float]:
    """Raises OSError if the process has exited."""
    directory = Path(f"/proc/{process['pid']}")
    fields = MEMORY_FIELD.findall((directory / "smaps_rollup").read_text())
    megabytes = {name: int(kibibytes) * 1024 / 1e6 for name, kibibytes in fields}
    values = {
        "resident_mb": megabytes["Rss"],
        "resident_anonymous_mb": megabytes["Anonymous"],
        # Pages of the executable and its libraries, which all processes share.
        "resident_file_mb": megabytes["Rss"] - megabytes["Anonymous"],
        "descriptors": len(os.listdir(directory / "fd")),
    }
    if process["role"] == "scheduler":
        with urllib.request.urlopen(f"{process['admin_url']}/metrics") as response:
            metrics = INDEX_METRIC.findall(response.read().decode())
        values.update((name, float(value)) for name, value in metrics)
    return values


def run_load(args: argparse.Namespace, state_directory: Path) -> None:
    """Samples the processes that are never killed, and prints the table even if a check fails."""
    survivors = [p for p in read_processes(state_directory) if not is_crash_target(p)]
    generator = random.Random(args.seed)
    command = [args.binary, "bench", "--attach", state_directory, "--short-run"]
    command += ["--json", args.directory / "report.json"]
    command += f"--load {args.load} --seed {args.seed}".split()
    command += f"--warm-up {WARM_UP_SECONDS}s --duration {args.minutes}m".split()
    start_time = time.monotonic() + WARM_UP_SECONDS
    samples = []
    with (
        subprocess.Popen(command) as bench,
        (args.directory / "samples.jsonl").open("w", buffering=1) as log,
    ):
        try:
            while (seconds := time.monotonic() - start_time) < args.minutes * 60:
                if bench.poll() is not None:
                    break
                for process in survivors:
                    sample = {key: process[key] for key in ("name", "role")}
                    sample |= {"seconds": seconds, "values": sample_process(process)}
                    print(json.dumps(sample), file=log)
                    samples.append(sample)
                targets = list(filter(is_crash_target, read_processes(state_directory)))
                os.kill(generator.choice(targets)["pid"], signal.SIGKILL)
                time.sleep(CRASH_INTERVAL_SECONDS)
        except BaseException:
            bench.terminate()
            raise
    print_table(samples)
    if bench.returncode != 0:
        raise SystemExit(f"kvfleet bench exited with status {bench.returncode}")


def print_table(samples: list[Sample]) -> None:
    """Prints each role's mean in each window, and the largest growth of one process."""
    series: dict[tuple[str, str], dict[str, dict[int, list[float]]]] = defaultdict(
        lambda: defaultdict(lambda: defaultdict(list))
    )
    for sample in samples:
        if sample["seconds"] >= 0:
            window = int(sample["seconds"] // WINDOW_SECONDS)
            for metric, value in sample["values"].items():
                series[metric, sample["role"]][sample["name"]][window].append(value)
    print(f"metric role: means of {WINDOW_SECONDS} s windows; largest growth")
    for (metric, role), processes in sorted(series.items()):
        rows = [list(map(mean, windows.values())) for windows in processes.values()]
        means = " ".join(f"{mean(column):.2f}" for column in zip(*rows, strict=True))
        growth = max(row[-1] - row[0] for row in rows)
        print(f"{metric} {role}: {means}; {growth:+.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--binary", default="target/release/kvfleet")
    parser.add_argument("--minutes", type=int, default=60, help="after the warm-up")
    parser.add_argument("--load", type=float, default=0.7)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    args.directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as name:
        state_directory = Path(name)
        command = [args.binary, "up", "--state-dir", name, *CLUSTER_FLAGS.split()]
        with subprocess.Popen(command) as cluster:
            try:
                wait_for_cluster(cluster, state_directory)
                run_load(args, state_directory)
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
