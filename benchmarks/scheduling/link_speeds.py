#!/usr/bin/env python3
"""Simulates each policy's capacity at several link speeds, and fixed scenarios of `kvfleet`.

    cargo build --release
    benchmarks/scheduling/link_speeds.py run reports --jobs 32 --previous OLDER_KVFLEET
    pip install matplotlib
    benchmarks/scheduling/link_speeds.py summarize reports --svg link-speeds.svg

Runs have full-size caches and warm up for 45 minutes, which takes about 15 minutes of one core on
40+60 workers. A capacity run warms up just below an estimate from short runs, and then raises the
load in steps. Its capacity is the last step before the first that is under 99% good.
"""

import argparse
import json
import re
import shlex
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from matrix import add_common_arguments, format_seconds, format_share

Report = dict[str, Any]

LINK_GB_PER_SECOND = [3.125, 6.25, 12.5, 25, 50]
MOONCAKE_THRESHOLDS = [1, 1.5, 4]
MIN_GOOD_SHARE = 0.99
MAX_LOAD = 1.28
ESTIMATE_BISECTIONS = 6
ESTIMATE_FLAGS = "--warm-up 200s --duration 40s"
# The loads of the steps, as multiples of the estimate.
STEP_FACTORS = [0.85 + 0.025 * index for index in range(11)]
STEP_SECONDS = 90
MIN_LOAD = 0.02


@dataclass
class Task:
    name: str
    binary: str
    link_gb_per_second: float
    flags: str
    # The curve of the plot to which a capacity run contributes.
    curve: str | None = None


def list_tasks(args: argparse.Namespace) -> Iterator[Task]:
    lost_prefill, lost_decode = args.prefill // 20, args.prefill * 3 // 40
    victims = f"prefill-0..{lost_prefill}+decode-0..{lost_decode}"
    crash = f"--duration 60s --fault {args.warm_up + 10}s:kill:{victims}:60s"
    crash += " --real-payloads=false"
    scenarios = [
        *(("rated", 12.5, load, "") for load in [1, 1.05, 1.1]),
        *(("rated", 6.25, load, "") for load in [0.8, 0.85]),
        *(("rated", 50, load, "") for load in [1, 1.12]),
        *(("hot-prefix", speed, 1, "--workload hot-prefix") for speed in [12.5, 50]),
        ("crash", 12.5, 0.9, crash),
        ("crash", 50, 1, crash),
        ("overload", 50, 1, f"--duration 60s --load-steps {args.warm_up - 60}s:3"),
    ]
    for name, speed, load, flags in scenarios:
        duration = "" if "--duration" in flags else "--duration 180s"
        flags = f"--prefill {args.prefill} --load {load} --warm-up {args.warm_up}s {duration} {flags}"
        yield Task(f"{name}-{speed}-load-{load}", args.kvfleet, speed, flags)

    fleet = f"--prefill {args.prefill}"
    for speed in LINK_GB_PER_SECOND:
        variants = {
            policy: f"{fleet} --policy {policy}"
            for policy in ["kvfleet", "local-cache", "least-loaded"]
        }
        for threshold in MOONCAKE_THRESHOLDS:
            variants[f"mooncake@{threshold}"] = (
                f"{fleet} --policy mooncake --set policy.balancing_threshold={threshold:.1f}"
            )
        if args.previous:
            # A baseline's curve takes the better of the two binaries, whose links differ.
            for name, flags in variants.items():
                curve = "previous" if name == "kvfleet" else name.partition("@")[0]
                name = f"capacity-{speed}-previous-{name}"
                yield Task(name, args.previous, speed, flags, curve)
        if speed in [6.25, 12.5]:
            variants["elastic"] = f"--workers {args.prefill * 5 // 2}"
            for placement in ["striped", "whole", "divided"]:
                variants[placement] = f"{fleet} --set pool.placement={placement}"
        for name, flags in variants.items():
            curve = name.partition("@")[0]
            yield Task(f"capacity-{speed}-{name}", args.kvfleet, speed, flags, curve)


def run_simulation(args: argparse.Namespace, task: Task, flags: str) -> Report:
    path = args.directory / task.name
    words = shlex.split(
        f"simulate --report-delay 300ms --jitter 10% --stream-interval 100ms"
        f" --threads {args.threads} --seed {args.seed}"
        f" --set hardware.link_rate={task.link_gb_per_second * 1e9:.0f} {task.flags} {flags}"
    )
    with open(f"{path}.txt", "w") as log:
        print(shlex.join(["kvfleet", *words]), file=log, flush=True)
        command = [task.binary, *words, "--json", f"{path}.json"]
        subprocess.run(command, check=True, stdout=log, stderr=log)
    report: Report = json.loads(Path(f"{path}.json").read_text())
    return report


def estimate_capacity(args: argparse.Namespace, task: Task) -> float:
    low, high = 0.0, MAX_LOAD
    for _ in range(ESTIMATE_BISECTIONS):
        load = (low + high) / 2
        report = run_simulation(args, task, f"--load {load} {ESTIMATE_FLAGS}")
        is_good = report["total"]["good_share"] >= MIN_GOOD_SHARE
        low, high = (load, high) if is_good else (low, load)
    return (low + high) / 2


def measure_steps(
    args: argparse.Namespace, task: Task, loads: list[float]
) -> list[float]:
    """Returns the good share at each of `loads`, from one run that warms up at the first."""
    starts = [args.warm_up + index * STEP_SECONDS for index in range(len(loads))]
    steps = ",".join(f"{start}s:{load}" for start, load in zip(starts[1:], loads[1:]))
    report = run_simulation(
        args,
        task,
        f"--load {loads[0]} --load-steps {steps} --warm-up {args.warm_up}s"
        f" --duration {len(loads) * STEP_SECONDS}s",
    )
    windows = [report["by_second"][start : start + STEP_SECONDS] for start in starts]
    return [
        sum(second["good"] for second in window)
        / sum(second["offered"] for second in window)
        for window in windows
    ]


def measure_capacity(args: argparse.Namespace, task: Task) -> None:
    """Writes NAME.capacity after each run. It runs again while no step passes or none fails."""
    estimate, capacity, failed_load = estimate_capacity(args, task), 0.0, None
    steps: list[tuple[float, float]] = []
    while True:
        loads = [round(estimate * factor, 4) for factor in STEP_FACTORS]
        for load, good_share in zip(loads, measure_steps(args, task, loads)):
            steps.append((load, good_share))
            if good_share < MIN_GOOD_SHARE:
                failed_load = load
                break
            capacity = load
        result = {
            "curve": task.curve,
            "link_gb_per_second": task.link_gb_per_second,
            "capacity": capacity,
            "steps": steps,
        }
        (args.directory / f"{task.name}.capacity").write_text(json.dumps(result))
        if failed_load is None:
            estimate = capacity / STEP_FACTORS[0]
        elif capacity == 0 and failed_load > MIN_LOAD:
            estimate = failed_load / STEP_FACTORS[-1]
        else:
            return


def run_tasks(args: argparse.Namespace) -> None:
    shard_index, shard_count = map(int, args.shard.split("/"))
    tasks = [task for task in list_tasks(args) if re.search(args.filter, task.name)]
    args.directory.mkdir(parents=True, exist_ok=True)

    def run_task(task: Task) -> None:
        if task.curve:
            measure_capacity(args, task)
        else:
            run_simulation(args, task, "")
        print(f"{task.name}: finished", flush=True)

    with ThreadPoolExecutor(args.jobs) as executor:
        futures = [
            executor.submit(run_task, task) for task in tasks[shard_index::shard_count]
        ]
    for future in futures:
        future.result()


def plot_capacities(
    curves: dict[str, dict[float, float]], args: argparse.Namespace
) -> None:
    from matplotlib import pyplot  # type: ignore[import-not-found, unused-ignore]

    pyplot.rcParams["svg.fonttype"] = "none"
    figure, axes = pyplot.subplots(figsize=(6.4, 4), layout="constrained")
    for name in ["kvfleet", "previous", "mooncake", "local-cache", "least-loaded"]:
        speeds = sorted(curves[name])
        label = args.previous_label if name == "previous" else name
        axes.plot(speeds, [curves[name][speed] for speed in speeds], "o-", label=label)
    axes.set_xscale("log", base=2)
    axes.set_xticks(LINK_GB_PER_SECOND, [str(speed) for speed in LINK_GB_PER_SECOND])
    axes.set(xlabel="Link speed (GB/s)", ylabel="Highest load that is 99% good")
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(args.svg, metadata={"Date": None})


def summarize_reports(args: argparse.Namespace) -> None:
    curves: dict[str, dict[float, float]] = defaultdict(dict)
    print("| Run | Capacity |\n| --- | --- |")
    for path in sorted(args.directory.rglob("*.capacity"), key=lambda path: path.name):
        result = json.loads(path.read_text())
        curve, speed = curves[result["curve"]], result["link_gb_per_second"]
        curve[speed] = max(curve.get(speed, 0), result["capacity"])
        print(f"| {path.stem} | {result['capacity']:.2f} |")
    print(
        "\n| Run | Good | Longest prompts | p99 TTFT | Hits | Perfect cache | Of ceiling | Network bytes |"
    )
    print("|" + " --- |" * 8)
    for path in sorted(
        args.directory.rglob("*-load-*.json"), key=lambda path: path.name
    ):
        report = json.loads(path.read_text())
        cells = [
            path.stem,
            format_share(report["total"]["good_share"]),
            format_share(report["by_length"][-1]["good_share"]),
            format_seconds(report["total"]["ttft"]["p99"]),
            format_share(report["total"]["hit_ratio"]),
            format_share(report["reference_hit_ratio"]),
            format_share(report["ceiling_share"]),
            f"{report['network_bytes_per_prompt_byte']:.2f}",
        ]
        print("|", " | ".join(cells), "|")
    if args.svg:
        plot_capacities(curves, args)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_common_arguments(parser)
    add = parser.add_argument
    add("--warm-up", type=int, default=2700, metavar="SECONDS")
    add("--previous", help="an older kvfleet binary to compare with")
    add("--previous-label", default="kvfleet 0.2.0", help="its name in the plot")
    add("--svg", type=Path, help="where summarize writes the plot")
    args = parser.parse_args()
    (run_tasks if args.action == "run" else summarize_reports)(args)


if __name__ == "__main__":
    main()
