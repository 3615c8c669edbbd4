#!/usr/bin/env python3
"""Runs the scheduling scenarios beside the baselines, and summarizes their JSON reports.

    cargo build --release
    benchmarks/scheduling/matrix.py run reports --prefill 400 --jobs 8
    benchmarks/scheduling/matrix.py run reports-real --prefill 40 --real
    benchmarks/scheduling/matrix.py summarize reports

Runs are short runs, scored after the caches have filled. `summarize` prints a Markdown table and
writes goodput-WORKLOAD.svg, the good input tokens against the load, into the same directory.
"""

import argparse
import json
import re
import shlex
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Report = dict[str, Any]

POLICIES = ["kvfleet", "mooncake", "local-cache", "least-loaded"]
WORKLOADS = ["rated", "decode-bound", "tight-deadlines"]
OVERLOADS = [1.2, 1.5, 2, 3]
RATED_LOADS = [0.25, 0.5, 0.75, 0.85, 0.9, 0.95, 1, 1.1, 1.125, 1.15]
ALTERNATIVES = {"rated-1": ["split_mode=never"], "rated-1.5": ["split_mode=never"]}
SIMULATED_COMMAND = "simulate --jobs 1 --report-delay 300ms --jitter 10%"
# Small enough for 40+60 workers on eight cores.
REAL_COMMAND = (
    "bench --bytes-per-token 1 --schedulers 1 --gateways 2 --set worker.jitter=0.1"
)
WARM_UP_SECONDS = 270
STEP_START_SECONDS, STEP_END_SECONDS = WARM_UP_SECONDS + 10, WARM_UP_SECONDS + 50
BUSY_WINDOW_SECONDS = 5


def list_scenarios(args: argparse.Namespace) -> Iterator[tuple[str, str]]:
    """Yields each run's name and flags."""
    fleet = f"--prefill {args.prefill} --decode {(args.prefill * 3 + 1) // 2}"
    steady = (
        f"{fleet} --short-run --warm-up {WARM_UP_SECONDS}s --duration {args.seconds}s"
    )
    loads = {
        f"{workload}-{load}": f"{steady} --workload {workload} --load {load}"
        for workload in WORKLOADS
        for load in (RATED_LOADS if workload == "rated" else [1]) + OVERLOADS
    }
    compared = {
        "step": f"{fleet} --short-run --warm-up {WARM_UP_SECONDS}s --duration 70s --load 0.5"
        f" --load-steps {STEP_START_SECONDS}s:3,{STEP_END_SECONDS}s:0.5",
        # Each tenant's share is load 0.5, and one sends ten times that.
        "tenants": f"{steady} --tenants greedy:10,modest:1 --load 5.5",
    }
    if not args.real:
        compared["stragglers"] = f"{steady} --load 0.9 --stragglers 5%"
        compared["flood"] = (
            "--prefill 8 --tenants flood:0.000001,other:1 --warm-up 60s"
            " --burst 47 --burst-tokens 20 --burst-output-tokens 995000"
        )
        compared["restarts"] = f"{steady} --restarts-per-minute 1%"
    for prefill in [2, 8]:
        compared[f"million-tokens-{prefill}"] = (
            f"--prefill {prefill} --decode {prefill * 3 // 2} --load 0 --duration 10s --burst 1 --burst-tokens 1000000"
        )
    for name, flags in {**loads, **compared}.items():
        for policy in POLICIES if name.startswith("rated") else POLICIES[:2]:
            yield f"{name}.{policy}", f"{flags} --policy {policy}"
    for name, settings in ALTERNATIVES.items():
        for setting in settings:
            yield (
                f"{name}.kvfleet.{setting}",
                f"{loads[name]} --policy kvfleet --set policy.{setting}",
            )
    if args.trace and not args.real:
        trace = f"--prefill 8 --decode 12 --trace {shlex.quote(str(args.trace))}"
        for policy in POLICIES:
            yield f"trace-speed-30.{policy}", f"{trace} --speed 30 --policy {policy}"
            yield (
                f"trace-capacity.{policy}",
                f"{trace} --speed 30 --find capacity --policy {policy}",
            )


def run_scenarios(args: argparse.Namespace) -> None:
    command = (
        REAL_COMMAND if args.real else f"{SIMULATED_COMMAND} --threads {args.threads}"
    )
    shard_index, shard_count = map(int, args.shard.split("/"))
    scenarios = [
        scenario
        for scenario in list_scenarios(args)
        if re.search(args.filter, scenario[0])
    ]
    args.directory.mkdir(parents=True, exist_ok=True)

    def run_scenario(scenario: tuple[str, str]) -> bool:
        name, flags = scenario
        path = args.directory / f"{name}.seed-{args.seed}"
        words = shlex.split(
            f"{command} --stream-interval 100ms --seed {args.seed} {flags}"
        )
        with open(f"{path}.txt", "w") as log:
            print(shlex.join(["kvfleet", *words]), file=log, flush=True)
            result = subprocess.run(
                [args.kvfleet, *words, "--json", f"{path}.json"],
                check=False,
                stdout=log,
                stderr=log,
            )
        print(f"{name}: exit code {result.returncode}", flush=True)
        return result.returncode == 0

    with ThreadPoolExecutor(1 if args.real else args.jobs) as executor:
        results = list(executor.map(run_scenario, scenarios[shard_index::shard_count]))
    raise SystemExit(
        0 if all(results) else "some runs failed; their .txt files name the cause"
    )


def format_share(share: float) -> str:
    return f"{100 * share:.2f}%"


def format_seconds(seconds: float | None) -> str:
    return "infinite" if seconds is None else f"{seconds:.3f} s"


def describe_step(report: Report) -> str:
    windows = [
        window
        for window in report["usage"]["windows"]
        if window["at"] >= STEP_START_SECONDS
    ]
    busy_shares = [
        max(
            sum(window[key] for window in windows[start : start + BUSY_WINDOW_SECONDS])
            / BUSY_WINDOW_SECONDS
            for key in ["prefill_busy_share", "decode_busy_share"]
        )
        for start in range(
            STEP_END_SECONDS - STEP_START_SECONDS - BUSY_WINDOW_SECONDS + 1
        )
    ]
    refusal_ends = [
        index + 1
        for index, second in enumerate(report["by_second"])
        if second["refused"]
    ]
    delay = max([STEP_END_SECONDS, *refusal_ends]) - STEP_END_SECONDS
    return f"bottleneck at least {format_share(min(busy_shares))} busy; refusals end within {delay} s"


def describe_details(name: str, report: Report) -> str:
    if name.startswith("step"):
        return describe_step(report)
    if name.startswith("tenants"):
        return ", ".join(
            f"{group['name']} {format_share(group['good_share'])}"
            for group in report["by_tenant"]
        )
    return ""


def summarize_reports(args: argparse.Namespace) -> None:
    columns: dict[str, Callable[[Report], str]] = {
        "Requests/s": lambda report: f"{report['offered_requests_per_second']:.0f}",
        "Good": lambda report: format_share(report["total"]["good_share"]),
        "Worst length": lambda report: format_share(
            min(group["good_share"] for group in report["by_length"])
        ),
        "Of admitted": lambda report: format_share(report["admitted_good_share"]),
        "Of ceiling": lambda report: format_share(report["ceiling_share"]),
        "Hits": lambda report: format_share(report["total"]["hit_ratio"]),
        "Wasted": lambda report: format_share(report["wasted_prefill_share"] or 0),
        "p99 TTFT": lambda report: format_seconds(report["total"]["ttft"]["p99"]),
        "Of completed": lambda report: format_seconds(
            report["total"]["completed_ttft"]["p99"]
        ),
        "Slowest refusal": lambda report: (
            f"{1000 * (report['refusal_latency']['max'] or 0):.1f} ms"
        ),
    }
    print("|", " | ".join(["Run", *columns, "Details"]), "|")
    print("|" + " --- |" * (len(columns) + 2))
    paths = sorted(args.directory.rglob("*.json"), key=lambda path: path.name)
    for path in paths:
        report = json.loads(path.read_text())
        cells = [
            path.stem,
            *(get_cell(report) for get_cell in columns.values()),
            describe_details(path.stem, report),
        ]
        print("|", " | ".join(cells), "|")
    for workload in WORKLOADS:
        pattern = rf"{workload}-[\d.]+\.[a-z-]+\.seed-{args.seed}"
        if plotted := [path for path in paths if re.fullmatch(pattern, path.stem)]:
            svg_path = args.directory / f"goodput-{workload}.svg"
            subprocess.run(
                [args.kvfleet, "bench", "--plot", *plotted, "--svg", svg_path],
                stdout=subprocess.DEVNULL,
                check=True,
            )


def add_common_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("action", choices=["run", "summarize"])
    parser.add_argument("directory", type=Path, help="directory of the reports")
    parser.add_argument(
        "--kvfleet", default="target/release/kvfleet", help="the kvfleet binary"
    )
    parser.add_argument(
        "--prefill",
        type=int,
        default=40,
        help="prefill workers, with 1.5 decode workers each",
    )
    parser.add_argument("--seed", type=int, default=1000)
    parser.add_argument(
        "--filter",
        default="",
        help="run only the names that match this regular expression",
    )
    parser.add_argument("--jobs", type=int, default=4, help="simulations at a time")
    parser.add_argument(
        "--threads", type=int, default=1, help="threads for each simulation"
    )
    parser.add_argument(
        "--shard",
        default="0/1",
        metavar="INDEX/COUNT",
        help="this machine's share of the runs",
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_common_arguments(parser)
    parser.add_argument(
        "--real", action="store_true", help="run real processes, one run at a time"
    )
    parser.add_argument(
        "--seconds", type=int, default=60, help="scored time of each steady run"
    )
    parser.add_argument(
        "--trace", type=Path, help="a Mooncake JSONL trace to replay as well"
    )
    args = parser.parse_args()
    (run_scenarios if args.action == "run" else summarize_reports)(args)


if __name__ == "__main__":
    main()
