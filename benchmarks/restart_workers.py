#!/usr/bin/env python3
"""Kills all workers of a loaded local cluster, restarts them on their disks, and measures the recovery.

    cargo build --release
    benchmarks/restart_workers.py --prefill 300     # 300+450 workers, for 32 idle cores
    benchmarks/restart_workers.py --prefill 40 --scheduler-cores 0 --busy-processes 2

The second form saturates the schedulers of a small fleet, by making them share one core with busy
processes from the kill on. It prints a row for each second, and then a summary. Times count from the
restart. Flags after "--" go to `kvfleet up`. Needs Linux.
"""

import argparse
import json
import math
import os
import resource
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from recovery import Report, compute_good_share, count_failed
from soak import Process, wait_for_cluster

# The value of each series, summed over processes.
Metrics = defaultdict[str, float]

# The capacities are those of a short run.
CLUSTER_FLAGS = (
    "--zones 3 --domain-size 25 --port 0 --bytes-per-token 1 "
    "--dram-capacity 51.2GB --ssd-capacity 400GB --set model.vocab_size=10"
)
# The load generators build their corpus in this time.
START_DELAY_SECONDS = 15
WINDOW_SECONDS = 5
RECOVERED_GOOD_SHARE = 0.97
# The summary's waits and refusals exclude this time after the restart.
EXCLUDED_SECONDS = 2
SCHEDULER = "kvfleet_scheduler_"
DECISIONS = f"{SCHEDULER}decisions_total"
REPORT_WAIT = f"{SCHEDULER}report_wait_duration_seconds"
REFUSALS = 'kvfleet_gateway_requests_total{outcome="refused",reason="'
ATTEMPTS = "kvfleet_gateway_tenant_requests_total"
TIMELINE_HEADER = "second   good  hits active unverified connected indexed_blocks decisions placed expired"


def start_process(
    stack: ExitStack,
    command: list[str],
    log_path: Path,
    stop_signal: int = signal.SIGKILL,
) -> subprocess.Popen[bytes]:
    with log_path.open("a") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log)
    stack.enter_context(process)
    stack.callback(process.send_signal, stop_signal)
    return process


def fetch_metrics(processes: list[Process]) -> Metrics:
    metrics: Metrics = defaultdict(float)
    for process in processes:
        with urllib.request.urlopen(f"{process['admin_url']}/metrics") as response:
            for line in response.read().decode().splitlines():
                if not line.startswith("#"):
                    series, value = line.rsplit(" ", 1)
                    metrics[series] += float(value)
    return metrics


def sum_series(metrics: Metrics, prefix: str) -> float:
    return sum(value for series, value in metrics.items() if series.startswith(prefix))


def subtract_metrics(later: Metrics, earlier: Metrics) -> Metrics:
    return defaultdict(float, {key: later[key] - earlier[key] for key in list(later)})


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def sample_metrics(
    processes: list[Process], start_time: float, seconds: range
) -> dict[int, Metrics]:
    samples = {}
    for second in seconds:
        sleep_until(start_time + second)
        samples[second] = fetch_metrics(processes)
    return samples


def restrict_schedulers(
    args: argparse.Namespace, stack: ExitStack, processes: list[Process]
) -> None:
    pids = [process["pid"] for process in processes if process["role"] == "scheduler"]
    for _ in range(args.busy_processes):
        command = [sys.executable, "-c", "while True: pass"]
        pids.append(start_process(stack, command, Path(os.devnull)).pid)
    for pid in pids:
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), args.scheduler_cores)


def run_scenario(
    args: argparse.Namespace, stack: ExitStack, directory: Path
) -> tuple[Report, dict[int, Metrics]]:
    """Returns the load generator's report, and the metrics at each second of the run from the kill on."""
    command = [args.binary, "up", f"--state-dir={directory}", *CLUSTER_FLAGS.split()]
    command += [f"--prefill={args.prefill}", f"--gateways={args.gateways}"]
    command += args.extra_flags
    directory.mkdir(parents=True, exist_ok=True)
    cluster = start_process(stack, command, directory / "up.log", signal.SIGTERM)
    try:
        processes = wait_for_cluster(cluster, directory)
    except SystemExit:
        print((directory / "up.log").read_text(), file=sys.stderr)
        raise
    workers = [node for node in processes if node["role"] in ("prefill", "decode")]
    start_time = int(time.time()) + START_DELAY_SECONDS
    end_second = args.restart_second + args.duration
    report_path, log_path = directory / "report.json", directory / "bench.log"
    command = [args.binary, "bench", f"--attach={directory}", f"--json={report_path}"]
    command += f"--load={args.load} --seed={args.seed} --retries=2 --short-run".split()
    command += f"--warm-up=0s --duration={end_second}s --start-at={start_time}".split()
    command += ["--http2", f"--history={directory}/history.jsonl"]
    bench = start_process(stack, command, log_path)
    samples = stack.enter_context(ThreadPoolExecutor()).submit(
        sample_metrics,
        [node for node in processes if node not in workers],
        start_time,
        range(args.warm_up, end_second + 1),
    )
    sleep_until(start_time + args.warm_up)
    if args.scheduler_cores:
        restrict_schedulers(args, stack, processes)
    for worker in workers:
        os.kill(worker["pid"], signal.SIGKILL)
    sleep_until(start_time + args.restart_second)
    for worker in workers:
        start_process(stack, worker["argv"], directory / "restarted-workers.log")
    spawn_seconds = time.time() - start_time - args.restart_second
    print(f"spawning {len(workers)} workers took {spawn_seconds:.1f} s", flush=True)
    # A late refusal also gives an error status. The summary lists such violations.
    if bench.wait() != 0 and not report_path.exists():
        raise SystemExit(log_path.read_text())
    return json.loads(report_path.read_text()), samples.result()


def format_report_wait(changes: Metrics) -> str:
    """The p99 is the upper bound of its bucket."""
    count = changes[f"{REPORT_WAIT}_count"]
    p99 = min(
        float(series.split('"')[1])
        for series, value in changes.items()
        if series.startswith(f"{REPORT_WAIT}_bucket") and value >= 0.99 * count
    )
    mean = changes[f"{REPORT_WAIT}_sum"] / max(count, 1)
    return f"mean {1e3 * mean:.0f} ms, p99 <= {1e3 * p99:.0f} ms"


def format_refusals(changes: Metrics) -> str:
    attempt_count = max(sum_series(changes, ATTEMPTS), 1)
    shares = [
        f"{series[len(REFUSALS) : -2]} {count / attempt_count:.2%}"
        for series, count in sorted(changes.items())
        if series.startswith(REFUSALS) and count > 0
    ]
    return ", ".join(shares) or "none"


def print_timeline(
    args: argparse.Namespace, report: Report, samples: dict[int, Metrics]
) -> None:
    """Gauges are means over the schedulers or gateways, at the end of the second."""
    print(TIMELINE_HEADER)
    for second in list(samples)[:-1]:
        counts, metrics = report["by_second"][second], samples[second + 1]
        changes = subtract_metrics(metrics, samples[second])
        active_count = sum(
            metrics[f'{SCHEDULER}workers{{role="{role}",state="active"}}']
            for role in ("prefill", "decode")
        )
        placement_count = changes[f'{DECISIONS}{{result="placed"}}']
        print(
            f"{second - args.restart_second:6}",
            f"{counts['good'] / max(counts['offered'], 1):6.1%}",
            f"{counts['cached_tokens'] / max(counts['completed_input_tokens'], 1):5.0%}",
            f"{active_count / args.schedulers:6.0f}",
            f"{metrics[f'{SCHEDULER}unverified_workers'] / args.schedulers:10.0f}",
            f"{metrics['kvfleet_gateway_connected_workers'] / args.gateways:9.0f}",
            f"{metrics[f'{SCHEDULER}index_blocks'] / args.schedulers:14.0f}",
            f"{sum_series(changes, DECISIONS):9.0f} {placement_count:6.0f}",
            f"{changes[f'{SCHEDULER}expired_requests_total']:7.0f}",
            f" report wait: {format_report_wait(changes)};",
            f"refused: {format_refusals(changes)}",
        )


def print_summary(
    args: argparse.Namespace, report: Report, samples: dict[int, Metrics]
) -> None:
    restart_second, end_second = args.restart_second, max(samples)
    # The window that starts at each second.
    shares = {
        start - restart_second: compute_good_share(
            report, start, start + WINDOW_SECONDS
        )
        for start in range(restart_second, end_second - WINDOW_SECONDS + 1)
    }
    listed_shares = list(shares.items())[::WINDOW_SECONDS]
    print("good:", ", ".join(f"{at} s {share:.1%}" for at, share in listed_shares))
    bad_starts = [at for at, share in shares.items() if share < RECOVERED_GOOD_SHARE]
    recovery_seconds = min(
        (at for at in shares if at > max(bad_starts, default=-1)), default=math.inf
    )
    print(f"recovered after {recovery_seconds} s")
    counts = report["total"]
    print(
        f"failed admitted answers: {count_failed(counts)} of {counts['admitted']};",
        f"violations: {', '.join(report['check']['violations']) or 'none'}",
    )
    decision_rates = [
        sum_series(subtract_metrics(samples[second + 1], samples[second]), DECISIONS)
        for second in range(restart_second, end_second)
    ]
    print(
        f"decisions/s: mean {sum(decision_rates) / len(decision_rates):.0f},",
        f"peak {max(decision_rates):.0f},",
        f"for {report['offered_requests_per_second']:.0f} arrivals/s",
    )
    first_sample = samples[restart_second + EXCLUDED_SECONDS]
    changes = subtract_metrics(samples[end_second], first_sample)
    print(f"report wait from {EXCLUDED_SECONDS} s: {format_report_wait(changes)}")
    print(f"refused attempts from {EXCLUDED_SECONDS} s: {format_refusals(changes)}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--binary", default="target/release/kvfleet")
    add("--prefill", type=int, default=300)
    add("--gateways", type=int, default=4)
    add("--schedulers", type=int, default=3)
    add("--load", type=float, default=0.9)
    add("--seed", type=int, default=1)
    add("--warm-up", type=int, default=150, help="seconds of load before the kill")
    add("--downtime", type=int, default=3, help="seconds from the kill to the restart")
    add("--duration", type=int, default=60, help="seconds of load after the restart")
    add("--scheduler-cores", type=int, nargs="+", help="from the kill on")
    add("--busy-processes", type=int, default=0, help="on --scheduler-cores")
    add("--state-dir", type=Path, help="keeps the logs, the report and the history")
    separator_index = [*sys.argv, "--"].index("--")
    args = parser.parse_args(sys.argv[1:separator_index])
    if args.busy_processes and not args.scheduler_cores:
        parser.error("--busy-processes needs --scheduler-cores")
    if args.duration < WINDOW_SECONDS:
        parser.error(f"--duration must be at least {WINDOW_SECONDS}")
    if args.state_dir and args.state_dir.exists():
        parser.error("--state-dir must not exist yet")
    args.extra_flags = [f"--schedulers={args.schedulers}"]
    args.extra_flags += sys.argv[separator_index + 1 :]
    args.restart_second = args.warm_up + args.downtime
    # The restarted workers inherit this limit.
    _, max_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptors, max_descriptors))
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        report, samples = run_scenario(args, stack, args.state_dir or Path(name))
    print_timeline(args, report, samples)
    print_summary(args, report, samples)


if __name__ == "__main__":
    main()
