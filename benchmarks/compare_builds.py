#!/usr/bin/env python3
"""Runs `kvfleet bench` with each build in turn, on the same seeds.

    benchmarks/compare_builds.py old/kvfleet target/release/kvfleet -- --prefill 40 --short-run

It prints each run's good share, its TTFT over all offered requests, and the CPU time for a request.
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
from typing import Any


def format_report(report: dict[str, Any]) -> str:
    total, rate = report["total"], report["offered_requests_per_second"]
    median, p99 = (1000 * (total["ttft"][key] or math.inf) for key in ("p50", "p99"))
    costs = {
        process["kind"]: 1000 * process["total_cores"] / rate
        for process in report["processes"]
        if process["kind"] != "load generator"
    }
    parts = ", ".join(f"{kind} {cost:.2f}" for kind, cost in costs.items())
    return (
        f"{total['good_share']:.2%} good, TTFT p50 {median:.0f} ms and p99 {p99:.0f} ms, "
        f"{sum(costs.values()):.2f} CPU-ms ({parts})"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    separator_index = [*sys.argv, "--"].index("--")
    arguments = parser.parse_args(sys.argv[1:separator_index])
    bench_flags = sys.argv[separator_index + 1 :]
    for seed in arguments.seeds:
        for binary in arguments.binaries:
            with tempfile.NamedTemporaryFile() as file:
                flags = [f"--seed={seed}", f"--json={file.name}", *bench_flags]
                subprocess.run([binary, "bench", *flags], stdout=sys.stderr, check=True)
                with open(file.name) as report:
                    summary = format_report(json.load(report))
            print(f"seed {seed}, {binary}: {summary}", flush=True)


if __name__ == "__main__":
    main()
