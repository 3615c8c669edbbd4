#!/usr/bin/env python3
"""Runs one day of `daily` with every feature on, and plots it beside the best baseline.

    cargo build --release && pip install matplotlib
    benchmarks/whole_day.py run reports
    benchmarks/whole_day.py summarize reports --svg docs/whole-day.svg
    benchmarks/whole_day.py run real-reports --real --workers 30 --day-seconds 240

The fleet has elastic workers in three zones with domains of 20, and a wear budget. Clients
retry, and a second tenant sends flex requests. After a day of warm-up, a rollout replaces
every worker during the climb. At the peak, a quarter of the requests move to a hot prefix,
and then a zone loses power. Flags after `--` go to `kvfleet simulate` or `kvfleet chaos`.

The baseline is one `mooncake` fleet in each domain, with the best fixed split of roles,
behind a load balancer with sticky sessions and health checks. It has no service tiers, so a
rate limit refuses its flex requests. See journal/whole-day.md.
"""

import argparse
import json
import math
import shlex
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean
from typing import Any

Report = dict[str, Any]

HOURS_PER_DAY = 24
# In hours of the scored day, whose peak is at 12.
ROLLOUT_HOURS = (6.0, 10.0)
HOT_PREFIX_HOURS = (11.0, 11.75)
LOST_ZONE_HOURS = (12.0, 13.0)
EVENT_HOURS = {
    "rollout": ROLLOUT_HOURS,
    "hot prefix": HOT_PREFIX_HOURS,
    "lost zone": LOST_ZONE_HOURS,
}
PHASE_HOURS = {
    "night": (0.0, ROLLOUT_HOURS[0]),
    "rollout": ROLLOUT_HOURS,
    "after the rollout": (ROLLOUT_HOURS[1], HOT_PREFIX_HOURS[0]),
    "hot prefix": HOT_PREFIX_HOURS,
    # Requests count at their arrival, so this starts with those that the loss interrupts.
    "lost zone": (HOT_PREFIX_HOURS[1], LOST_ZONE_HOURS[1]),
    "recovery": (LOST_ZONE_HOURS[1], 15.0),
    "evening": (15.0, 24.0),
    "whole day": (0.0, 24.0),
}
# The default of the OpenAI SDK.
RETRY_COUNT = 2
# Requests/s at load 1, whatever the split between the roles.
RATE_PER_WORKER = 3
# The time after the loss of the zone that the summary also shows by itself.
FIRST_LOSS_SECONDS = 15
RUN_LABELS = {"kvfleet": "kvfleet", "mooncake": "mooncake in each domain"}


def build_command(args: argparse.Namespace, name: str) -> list[str]:
    def format_hours(hours: float) -> str:
        return f"{hours / HOURS_PER_DAY * args.day_seconds * 1000:.0f}ms"

    def format_time(hour: float) -> str:
        return format_hours(args.warm_up_days * HOURS_PER_DAY + hour)

    def format_duration(hours: tuple[float, float]) -> str:
        return format_hours(hours[1] - hours[0])

    flags = f"""
        --workload daily --short-run --day {args.day_seconds}s --seed {args.seed}
        --warm-up {format_time(0)} --duration {format_hours(args.end_hour)}
        --zones 3 --domain-size 20 --retries {RETRY_COUNT}
        --rate {(args.load + args.flex_load) * RATE_PER_WORKER * args.workers:g}
        --tenants chat:{args.load},batch:{args.flex_load}:flex
        --set hardware.ssd_drive_writes_per_day={args.drive_writes_per_day}
        --rollout {format_time(ROLLOUT_HOURS[0])}:{format_duration(ROLLOUT_HOURS)}
        --hot-start {format_time(HOT_PREFIX_HOURS[0])}
        --hot-end {format_time(HOT_PREFIX_HOURS[1])}
        --fault {format_time(LOST_ZONE_HOURS[0])}:power-loss:zone-0:{format_duration(LOST_ZONE_HOURS)}
    """
    if name == "kvfleet" and not args.fixed_roles:
        flags += f" --workers {args.workers}"
    else:
        prefill_count = round(args.workers * args.prefill_share)
        flags += f" --prefill {prefill_count} --decode {args.workers - prefill_count}"
    if name == "mooncake":
        flags += " --policy mooncake --set policy.balancing_threshold=1.5"
        flags += " --independent-domains least-tokens"
    if name == "mooncake" or args.refuse_flex:
        # A limit keeps the other arrivals equal, which removing the tenant would not.
        flags += " --set tenants.batch.requests_per_minute=1"
    if args.real:
        flags = f"chaos {flags}"
    else:
        flags = f"simulate {flags} --report-delay 300ms --jitter 10%"
        flags += f" --real-payloads=false --threads {args.threads}"
    report_path = args.directory / f"{name}.json"
    return [args.binary, *flags.split(), "--json", str(report_path), *args.extra_flags]


def run_scenarios(args: argparse.Namespace) -> None:
    def run_scenario(name: str) -> None:
        command = build_command(args, name)
        report_path = args.directory / f"{name}.json"
        report_path.unlink(missing_ok=True)
        log_path = report_path.with_suffix(".txt")
        with open(log_path, "w") as log:
            print(shlex.join(command), file=log, flush=True)
            # `chaos` also fails for its own recovery targets, which assume short faults.
            subprocess.run(command, check=False, stdout=log, stderr=log)
        if not report_path.exists():
            sys.exit(f"{name} wrote no report:\n{log_path.read_text()[-2000:]}")

    args.directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor() as executor:
        list(executor.map(run_scenario, ["kvfleet"] if args.real else args.runs))


def convert_to_hour(report: Report, seconds: float) -> float:
    plan = report["plan"]
    start, day = (
        float(time["secs"] + time["nanos"] / 1e9)
        for time in (plan["scored_time"]["start"], plan["day"])
    )
    return (seconds - start) / day * HOURS_PER_DAY


def get_middle_hour(report: Report, period: Report) -> float:
    return convert_to_hour(report, (period["start"] + period["end"]) / 2)


def select_periods(report: Report, hours: tuple[float, float]) -> list[Report]:
    return [
        period
        for period in report["by_period"]
        if hours[0] <= get_middle_hour(report, period) < hours[1]
    ]


def compute_percentage(groups: list[Report], part: str, total: str) -> float:
    total_count: int = sum(group[total] for group in groups)
    part_count: int = sum(group[part] for group in groups)
    return 100 * part_count / total_count if total_count else math.nan


def compute_good_percentage(periods: list[Report], tier: str = "requests") -> float:
    return compute_percentage([period[tier] for period in periods], "good", "offered")


def compute_good_token_percentage(periods: list[Report]) -> float:
    groups = [period["requests"] for period in periods]
    return compute_percentage(groups, "good_input_tokens", "offered_input_tokens")


def compute_hit_percentage(periods: list[Report]) -> float:
    groups = [period["requests"] for period in periods]
    return compute_percentage(groups, "cached_tokens", "completed_input_tokens")


def find_max_p99_ttft(periods: list[Report]) -> float:
    values = (period["requests"]["completed_ttft"]["p99"] for period in periods)
    return max((float(value) for value in values if value), default=math.nan)


def compute_drive_writes(report: Report, periods: list[Report]) -> float:
    rates = [
        window["drive_writes_per_day"]
        for window in report["usage"]["windows"]
        if periods[0]["start"] < window["at"] + 1 and window["at"] < periods[-1]["end"]
    ]
    return fmean(rates) if rates else math.nan


def print_table(reports: dict[str, Report]) -> None:
    print(
        "| Phase | Run | Good, % | Good tokens, % | Highest p99 TTFT of completed, s | Hits, % "
        "| Drive writes a day | Flex completed, % |"
    )
    print("|" + " --- |" * 8)
    for phase, hours in PHASE_HOURS.items():
        for name, report in reports.items():
            if periods := select_periods(report, hours):
                values = [
                    compute_good_percentage(periods),
                    compute_good_token_percentage(periods),
                    find_max_p99_ttft(periods),
                    compute_hit_percentage(periods),
                    compute_drive_writes(report, periods),
                    compute_good_percentage(periods, "flex"),
                ]
                cells = [
                    "" if math.isnan(value) else f"{value:.2f}" for value in values
                ]
                print("|", " | ".join([phase, name, *cells]), "|")


def print_loss(name: str, report: Report) -> None:
    faults = (report["recovery"] or {}).get("faults", [])
    loss = next((fault for fault in faults if "power" in fault["description"]), None)
    if loss is None:
        return
    start = int(loss["start"])
    seconds = report["by_second"][start : start + FIRST_LOSS_SECONDS]
    failed_count = sum(
        counts["offered"] - counts["completed"] - counts["refused"]
        for counts in (period["requests"] for period in report["by_period"])
    )
    print(
        f"{name}: {compute_percentage(seconds, 'good', 'offered'):.1f}% good in the "
        f"{FIRST_LOSS_SECONDS} s after the loss, {failed_count} failed in the day"
    )


def plot_day(reports: dict[str, Report], path: Path) -> None:
    from matplotlib import pyplot  # type: ignore[import-not-found, unused-ignore]

    panels: dict[str, Callable[[Report, list[Report]], float]] = {
        "Good requests, %": lambda _, periods: compute_good_percentage(periods),
        "p99 TTFT of completed requests, s": lambda _, periods: find_max_p99_ttft(
            periods
        ),
        "Cache hits, % of prompt tokens": lambda _, periods: compute_hit_percentage(
            periods
        ),
        "SSD writes, drive writes a day": compute_drive_writes,
    }
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 9})
    figure, grid = pyplot.subplots(
        2, 2, figsize=(9, 5), sharex=True, layout="constrained"
    )
    for axes, (title, compute_value) in zip(grid.flat, panels.items()):
        for (name, report), color in zip(reports.items(), ["#0072b2", "#d55e00"]):
            periods = select_periods(report, (0, HOURS_PER_DAY))
            axes.plot(
                [get_middle_hour(report, period) for period in periods],
                [compute_value(report, [period]) for period in periods],
                color=color,
                label=RUN_LABELS[name],
                zorder=3 if name == "kvfleet" else 2,
            )
        for (event, hours), color in zip(
            EVENT_HOURS.items(), ["#999999", "#f0e442", "#cc79a7"]
        ):
            axes.axvspan(*hours, color=color, alpha=0.3, linewidth=0, label=event)
        axes.set_title(title, loc="left", fontsize=10)
        axes.set(xlim=(0, HOURS_PER_DAY), xticks=range(0, HOURS_PER_DAY + 1, 3))
        axes.grid(alpha=0.3)
    grid[0][1].set_yscale("log")
    grid[0][1].yaxis.set_major_formatter("{x:g}")
    for axes in grid[1]:
        axes.set_ylim(bottom=0)
        axes.set_xlabel("Hour of the day (peak load at 12)")
    handles, labels = grid[0][0].get_legend_handles_labels()
    figure.legend(
        handles, labels, loc="outside upper center", ncols=len(labels), frameon=False
    )
    figure.savefig(path, metadata={"Date": None})


def summarize_reports(args: argparse.Namespace) -> None:
    paths = {name: args.directory / f"{name}.json" for name in RUN_LABELS}
    reports = {
        name: json.loads(path.read_text())
        for name, path in paths.items()
        if path.exists()
    }
    if not reports:
        sys.exit(f"{args.directory} has no report")
    print_table(reports)
    for name, report in reports.items():
        print_loss(name, report)
    if args.svg:
        plot_day(reports, args.svg)
    for name, report in reports.items():
        if violations := report["check"]["violations"]:
            sys.exit(f"{name} has violations: {json.dumps(violations)}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("action", choices=["run", "summarize"])
    add("directory", type=Path, help="of the reports")
    add("--binary", default="target/release/kvfleet")
    add("--real", action="store_true", help="run kvfleet alone, on real processes")
    add("--runs", nargs="+", choices=list(RUN_LABELS), default=list(RUN_LABELS))
    add("--workers", type=int, default=120)
    add("--prefill-share", type=float, default=0.6, help="of a fleet with fixed roles")
    add("--fixed-roles", action="store_true", help="in kvfleet's run too")
    add("--load", type=float, default=0.7, help="at the peak, without flex requests")
    add("--flex-load", type=float, default=0.1, help="at the peak")
    add("--refuse-flex", action="store_true", help="in kvfleet's run too")
    add("--drive-writes-per-day", type=float, default=3, help="the wear budget")
    add("--day-seconds", type=int, default=2880, help="8640 is the usual short run")
    add("--warm-up-days", type=int, default=1)
    add("--end-hour", type=float, default=HOURS_PER_DAY, help="of the scored day")
    add("--seed", type=int, default=1)
    add("--threads", type=int, default=1, help="for each simulation")
    add("--svg", type=Path, help="where to write the plot")
    words = sys.argv[1:]
    split_index = words.index("--") if "--" in words else len(words)
    args = parser.parse_args(words[:split_index])
    args.extra_flags = words[split_index + 1 :]
    if args.action == "run":
        run_scenarios(args)
    summarize_reports(args)


if __name__ == "__main__":
    main()
