#!/usr/bin/env python3
"""Measures admission after outages, with clients that retry, and with short deadlines.

    cargo build --release
    benchmarks/recovery.py outage zone --seeds 1 2 3                # real processes, 12+18
    benchmarks/recovery.py outage zone --simulate --prefill 400

It prints one line for each run. A real run needs about three idle cores, and `outage-no-header` twenty.
Flags after "--" go to kvfleet.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Report = dict[str, Any]
RECOVERY_SECONDS = 10
OUTAGE_START, OUTAGE_END = 15, 25
LOSS_START, LOSS_END = 60, 120
PAUSE_START = 30
RELIEF_START = 85
EVENT_START, EVENT_END = 60, 90
EVENT_INTERVAL_SECONDS = 5
# Under 90% of what two thirds of the workers can prefill once a third of the documents are lost.
RELIEF_LOAD = 0.35


def sum_counts(
    report: Report, name: str, start: int = 0, end: int | None = None
) -> int:
    return sum(second[name] for second in report["by_second"][start:end])


def compute_good_share(report: Report, start: int, end: int | None = None) -> float:
    return sum_counts(report, "good", start, end) / sum_counts(
        report, "offered", start, end
    )


def count_failed(counts: dict[str, int]) -> int:
    return counts["offered"] - counts["completed"] - counts["refused"]


def count_live_failures(report: Report) -> int:
    """Returns the failed requests that were not open on a gateway when it failed."""
    faults = [
        fault
        for fault in report["recovery"]["faults"]
        if "gateway" in fault["description"]
    ]
    return count_failed(report["total"]) - sum(
        count_failed(fault["affected"]) for fault in faults
    )


def describe_outage(report: Report) -> str:
    backlog_count = sum_counts(report, "offered", OUTAGE_START, OUTAGE_END)
    spare_rate = (
        report["ceiling"]["requests_per_second"] - report["offered_requests_per_second"]
    )
    drain_seconds = max(
        fault["backlog_seconds"] for fault in report["recovery"]["faults"]
    )
    start = OUTAGE_END + RECOVERY_SECONDS
    return (
        f"new arrivals {compute_good_share(report, start):.2%} good "
        f"({compute_good_share(report, start, start + 15):.1%} for the first 15 s), "
        f"backlog {sum_counts(report, 'completed', OUTAGE_START, OUTAGE_END)}/{backlog_count} "
        f"in {drain_seconds:.0f} s (bound {backlog_count / spare_rate:.0f}), "
        f"{report['attempts']['mean_per_request']:.2f} attempts"
    )


def describe_loss(report: Report) -> str:
    """The ceilings are those with no cache lost, so their shares are lower bounds."""
    ceiling = report["ceiling"]["input_tokens_per_second"]
    start, after = (LOSS_START + LOSS_END) // 2, LOSS_END + RECOVERY_SECONDS
    survivor_rate = sum_counts(report, "good_input_tokens", start, LOSS_END) / (
        LOSS_END - start
    )
    healed_rate = sum_counts(report, "good_input_tokens", after, after + 20) / 20
    offered_rate = sum_counts(report, "offered_input_tokens", after, after + 20) / 20
    faults = report["recovery"]["faults"]
    fault = max(faults, key=lambda fault: fault["affected"]["offered"])
    counts, stall = fault["affected"], fault["stall"]
    # The survivors compute the lost tokens of the interrupted answers, and nothing else.
    plan = report["plan"]
    prefill_rate = (
        plan["fleet"]["prefill_workers"] * plan["hardware"]["prefill_tokens_per_second"]
    )
    lost_tokens = counts["completed_input_tokens"] - counts["cached_tokens"]
    return (
        f"survivors {survivor_rate / (ceiling * 2 / 3):.0%} of ceiling, "
        f"then {healed_rate / min(ceiling, offered_rate):.0%} and {compute_good_share(report, after):.1%} good, "
        f"{count_live_failures(report)} failed, "
        f"stalls p99 {stall['p99']:.1f} max {stall['max']:.1f} s "
        f"(bound {lost_tokens / (prefill_rate * 2 / 3):.1f})"
    )


def describe_event(report: Report) -> str:
    starts = range(EVENT_START, EVENT_END + 20, EVENT_INTERVAL_SECONDS)
    shares = (
        compute_good_share(report, start, start + EVENT_INTERVAL_SECONDS)
        for start in starts
    )
    good_tokens, offered_tokens = (
        sum_counts(report, name, EVENT_START, EVENT_END)
        for name in ("good_input_tokens", "offered_input_tokens")
    )
    recovery = report["recovery"]
    return (
        f"good in each {EVENT_INTERVAL_SECONDS} s {' '.join(f'{share:.0%}' for share in shares)}, "
        f"{good_tokens / offered_tokens:.1%} of the tokens in {EVENT_END - EVENT_START} s, "
        f"{count_failed(report['total'])} failed, "
        f"stalls p50 {recovery['stall']['p50']:.1f} p99 {recovery['stall']['p99']:.1f} s"
    )


def describe_relief(report: Report) -> str:
    share = compute_good_share(report, RELIEF_START + RECOVERY_SECONDS, LOSS_END)
    return f"new arrivals {share:.2%} good, {count_live_failures(report)} failed"


def describe_deadlines(report: Report) -> str:
    groups = report["by_deadline"]
    sums = {name: sum(group[name] for group in groups) for name in groups[0]}
    counts = report["total"]
    other_count = counts["offered"] - sums["offered"]
    return (
        f"{sums['missed']}/{sums['admitted']} admitted missed, "
        f"{sums['feasible_admitted'] / sums['feasible']:.1%} of feasible admitted, "
        f"{other_count - counts['admitted'] + sums['admitted']}/{other_count} others refused"
    )


def describe_pause(report: Report) -> str:
    seconds = PAUSE_START - 5, PAUSE_START + 5
    counts = [sum_counts(report, name, *seconds) for name in ("completed", "offered")]
    return f"{counts[0]}/{counts[1]} completed within 5 s of the pause"


def describe_healed_phase(report: Report) -> str:
    return f"{report['recovery']['healed']['good_share']:.2%} good after healing"


def describe_overload(report: Report) -> str:
    return f"{report['ceiling_share']:.1%} of ceiling"


@dataclass
class Scenario:
    flags: str
    describe: Callable[[Report], str]


def create_scenarios(prefill_count: int) -> dict[str, Scenario]:
    outage = f"--load 1 --duration 150s --fault {OUTAGE_START}s:kill:schedulers:10s"
    third = f"prefill-0..{prefill_count // 3}+decode-0..{prefill_count // 2}+scheduler-0+gateway-0"
    loss = f"--load 1 --duration 150s --fault {LOSS_START}s:power-loss"
    zone = f"--zones 3 {loss}:zone-0:{LOSS_END - LOSS_START}s"
    striped = f"{loss}:{third}:{LOSS_END - LOSS_START}s"
    deadlines = "--duration 60s --short-deadlines 0.3"
    scenarios = {
        "outage": Scenario(f"{outage} --retries 40", describe_outage),
        "outage-no-header": Scenario(
            f"{outage} --retries 2000 --retry-interval 100ms", describe_outage
        ),
        "deadlines": Scenario(f"{deadlines} --load 0.5", describe_deadlines),
        "deadlines-peak": Scenario(f"{deadlines} --load 1", describe_deadlines),
        "deadlines-natural": Scenario(
            f"{deadlines} --load 1 --natural-lengths --set model.mean_output_tokens=100",
            describe_deadlines,
        ),
        "pause": Scenario(
            f"--load 1 --duration 50s --fault {PAUSE_START}s:pause:workers:450ms",
            describe_pause,
        ),
        "gateways": Scenario(
            "--duration 65s --fault 10s:kill:gateway-0:5s --fault 20s:pause:gateway-1:5s"
            " --fault 30s:partition:gateway-2:5s",
            describe_healed_phase,
        ),
        "overload": Scenario("--load 2 --duration 40s", describe_overload),
    }
    # Workers go to the zones in round-robin order, the prefill workers first.
    names = [f"prefill-{index}" for index in range(prefill_count)]
    names += [f"decode-{index}" for index in range(prefill_count * 3 // 2)]
    event = f"--zones 3 --load 0.9 --retries 2 --duration {EVENT_END + 20}s"
    for name, fault in {
        "zone-workers": f"kill:{'+'.join(names[::3])}:{EVENT_END - EVENT_START}s",
        "zone-cut": f"partition:zone-0:{EVENT_END - EVENT_START}s",
        "restart": "kill:workers:4s",
    }.items():
        flags = f"{event} --fault {EVENT_START}s:{fault}"
        scenarios[name] = Scenario(flags, describe_event)
    for name, flags in (("zone", zone), ("striped", striped)):
        scenarios[name] = Scenario(flags, describe_loss)
        scenarios[f"{name}-relief"] = Scenario(
            f"{flags} --load-steps {RELIEF_START}s:{RELIEF_LOAD}", describe_relief
        )
    for name in ("zone", "zone-relief", "striped", "striped-relief", "overload"):
        scenario = scenarios[name]
        retry_count = 2 if name == "overload" else 30
        scenarios[f"{name}-retries"] = Scenario(
            f"{scenario.flags} --retries {retry_count}", scenario.describe
        )
    return scenarios


def run_scenario(
    arguments: argparse.Namespace, name: str, seed: int, directory: Path
) -> str:
    scenario = create_scenarios(arguments.prefill)[name]
    path = directory / f"{name}-{seed}.json"
    if arguments.simulate:
        command = "simulate --short-run --real-payloads=false"
    else:
        command = "chaos" if "--fault" in scenario.flags else "bench --short-run"
    gateway_count = 3 * max(1, arguments.prefill // 130)
    command += f" --prefill {arguments.prefill} --gateways {gateway_count} --warm-up 0s"
    command += f" --seed {seed} {scenario.flags}"
    path.unlink(missing_ok=True)
    # `chaos` exits with an error if many requests are refused, which these scenarios intend.
    result = subprocess.run(
        [arguments.binary, *command.split(), "--json", path, *arguments.extra_flags],
        capture_output=True,
        text=True,
        check=False,
    )
    if not path.exists():
        return f"{name} {seed}: no report: {result.stderr[-300:]}"
    report = json.loads(path.read_text())
    line = f"{name} {seed}: {scenario.describe(report)}"
    refusals = report["refusal_latency"]
    if refusals["count"] and not arguments.simulate:
        line += f", {refusals['count']} refusals within {refusals['max'] * 1e3:.0f} ms"
    if not arguments.simulate:
        line += f", generator lag p99 {report['generator_lag']['p99'] * 1e3:.0f} ms"
    for kind, summary in report["check"]["violations"].items():
        line += f"; {summary['count']} {kind}: {summary['examples'][0]}"
    return line


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenarios", nargs="+", choices=create_scenarios(12))
    parser.add_argument("--binary", default="target/release/kvfleet")
    parser.add_argument("--simulate", action="store_true")
    parser.add_argument("--prefill", type=int, default=12)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--jobs", type=int, default=1, help="runs at a time")
    parser.add_argument("--output-directory", type=Path, help="keeps the JSON reports")
    separator_index = [*sys.argv, "--"].index("--")
    arguments = parser.parse_args(sys.argv[1:separator_index])
    arguments.extra_flags = sys.argv[separator_index + 1 :]
    with (
        tempfile.TemporaryDirectory() as temporary,
        ThreadPoolExecutor(arguments.jobs) as pool,
    ):
        directory = arguments.output_directory or Path(temporary)
        directory.mkdir(parents=True, exist_ok=True)
        runs = [
            pool.submit(run_scenario, arguments, name, seed, directory)
            for name in arguments.scenarios
            for seed in arguments.seeds
        ]
        for run in runs:
            print(run.result(), flush=True)


if __name__ == "__main__":
    main()
