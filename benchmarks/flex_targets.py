#!/usr/bin/env python3
"""Runs flex and weighted tenants on 8+12 workers, and prints one line for each case."""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# The short timeout shortens the queue that is served after the last arrival.
FLEX_FLAGS = "--set requests.flex_timeout=0s --tenants chat:1,batch:"
STEP_FLAGS = f"{FLEX_FLAGS}5:flex --load 1.2 --load-steps 35s:6"
CASES = {
    "load-0.2": f"{FLEX_FLAGS}9:flex --load 2",
    "load-0.5": f"{FLEX_FLAGS}4:flex --load 2.5",
    "load-0.9": f"{FLEX_FLAGS}2:flex --load 2.7",
    "step": STEP_FLAGS,
    "weights": "--tenants heavy:1,light:1 --load 3 --set tenants.heavy.weight=3",
    "flex-weights": "--tenants heavy:1:flex,light:1:flex --load 3 --set tenants.heavy.weight=3"
    " --set requests.flex_timeout=0s",
}
# The same arrivals, of which a rate limit refuses the flex ones.
CASES |= {
    f"{name}-alone": f"{flags} --set tenants.batch.requests_per_minute=1"
    for name, flags in CASES.items()
    if "batch" in flags
}


def run_case(arguments: argparse.Namespace, name: str, seed: int) -> str:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "report.json")
        argv = [arguments.binary, arguments.command, "--prefill=8", f"--seed={seed}"]
        argv += [f"--warm-up={arguments.warm_up}", f"--duration={arguments.duration}"]
        argv += [f"--json={path}", *CASES[name].split()]
        result = subprocess.run(argv, capture_output=True, text=True, check=False)
        if not path.exists():
            return f"{name} {seed}: {result.stderr[-300:]}"
        report = json.loads(path.read_text())
    line = f"{name} {seed}: violations {report['check']['violations']}"
    line += "".join(f", {message}" for message in report.get("failed_checks", []))
    if "weights" in name:
        heavy, light = (
            tenant["good_input_tokens"] for tenant in report["by_tenant"][:2]
        )
        return f"{line}, tokens {heavy / light:.2f}:1"
    total = report["total"]
    worst_share = min(
        second["good"] / second["offered"]
        for second in report["by_second"][
            report["plan"]["scored_time"]["start"]["secs"] :
        ]
        if second["offered"]
    )
    return (
        f"{line}, good {total['good_share']:.2%}, worst second {worst_share:.1%}, "
        f"p99 {total['completed_ttft']['p99']:.3f} s, "
        f"ceiling {report['flex']['fleet_ceiling_share']:.1%}, "
        f"wasted {report['wasted_prefill_share']:.2%}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("command", choices=["bench", "simulate"])
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--warm-up", default="15s")
    parser.add_argument("--duration", default="60s")
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    runs = [(name, seed) for name in arguments.cases for seed in arguments.seeds]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for line in executor.map(lambda run: run_case(arguments, *run), runs):
            print(line, flush=True)


if __name__ == "__main__":
    main()
