#!/usr/bin/env python3
"""Serves long documents with full-size blocks (35,840 bytes a token) on one machine.

    cargo build --release
    taskset -c 0-15 benchmarks/full_size.py --seeds 1 2 3

One prefill worker and two decode workers serve each seed's trace once in each mode. The reference
mode has 4 bytes a token, so it shows the result when moving blocks costs nothing. The other modes
need three times --dram-capacity of free memory. Flags after "--" go to `kvfleet bench`. Needs Linux.
"""

import argparse
import json
import math
import random
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median

BLOCK_TOKENS = 512
MAX_DOCUMENT_BLOCKS = 1024
UPLOAD_SHARE = 0.3
FOLLOW_UP_TOKENS = 500
WARM_UP_SECONDS = 10
WORKER_ROLES = ("prefill", "decode")
MODES = ("reference", "unencrypted", "per-block", "tls")
FAULTED_BYTES = re.compile(r"\nkvfleet_buffer_pool_faulted_bytes_total (\d+)")
LINK_RATE = re.compile(r"\nkvfleet_estimated_(?:e|in)gress_bytes_per_second (\d+)")


@dataclass
class RunResult:
    offered_count: int
    admitted_count: int
    good_count: int
    ttfts: list[float]
    worker_cores: float
    faulted_bytes: int
    ssd_read_blocks: int
    min_link_rate: int


def generate_trace(arguments: argparse.Namespace, seed: int) -> Iterator[str]:
    """Yield the prompts of the `rated` workload, with follow-ups only on recent documents."""
    generator = random.Random(seed)
    token_counts: list[int] = []
    arrival_time = generator.expovariate(arguments.rate)
    while arrival_time < arguments.seconds:
        document = len(token_counts)
        if token_counts and generator.random() >= UPLOAD_SHARE:
            document = generator.choice(range(document)[-arguments.documents :])
            token_counts[document] += FOLLOW_UP_TOKENS
        else:
            token_count = round(generator.lognormvariate(10.73, 0.8))
            token_counts.append(max(2_000, min(token_count, 200_000)))
        first_id = document * MAX_DOCUMENT_BLOCKS
        offsets = range(0, token_counts[document], BLOCK_TOKENS)
        yield json.dumps(
            {
                "timestamp": round(arrival_time * 1000),
                "input_length": token_counts[document],
                "output_length": 20,
                "hash_ids": [first_id + offset // BLOCK_TOKENS for offset in offsets],
            }
        )
        arrival_time += generator.expovariate(arguments.rate)


def read_worker_metrics(state_directory: Path) -> Iterator[str]:
    manifest = json.loads((state_directory / "cluster.json").read_text())
    for process in manifest["processes"]:
        if process["role"] in WORKER_ROLES:
            url = process["admin_url"] + "/metrics"
            with urllib.request.urlopen(url, timeout=5) as response:
                yield response.read().decode()


def read_ttfts(history_path: Path) -> Iterator[float]:
    """Yield the TTFT of each scored request, which is infinite unless it completed."""
    _header, *records = map(json.loads, history_path.read_text().splitlines())
    for record in records:
        if record["scheduled_at"] >= WARM_UP_SECONDS:
            is_completed = record["outcome"] == "completed"
            first_token_at = record["first_token_at"] if is_completed else math.inf
            yield first_token_at - record["scheduled_at"]


def run_mode(
    arguments: argparse.Namespace, mode: str, seed: int, directory: Path
) -> RunResult:
    bytes_per_token = 4 if mode == "reference" else arguments.bytes_per_token
    trace_path, report_path = directory / "trace.jsonl", directory / "report.json"
    history_path = directory / "history.jsonl"
    trace_path.write_text("\n".join(generate_trace(arguments, seed)))
    command = [
        *(arguments.binary, "bench", "--prefill", 1, "--decode", 2),
        *("--trace", trace_path, "--warm-up", f"{WARM_UP_SECONDS}s"),
        *("--bytes-per-token", bytes_per_token),
        *("--dram-capacity", arguments.dram_capacity),
        *("--ssd-capacity", arguments.ssd_capacity),
        *("--state-dir", directory / "cluster", "--json", report_path),
        *("--history", history_path),
        *arguments.flags,
    ]
    if mode != "unencrypted":
        certificates = directory / "certificates"
        subprocess.check_output([arguments.binary, "certs", certificates])
        command += ["--set", f'security.certificate_directory="{certificates}"']
    if mode == "tls":
        command += ["--set", 'transport.encryption="tls"']
    samples = []
    output = None if arguments.verbose else subprocess.DEVNULL
    with subprocess.Popen(list(map(str, command)), stdout=output) as process:
        while process.poll() is None:
            # Fails before the cluster is ready and after it has stopped.
            with suppress(OSError):
                samples.append("".join(read_worker_metrics(directory / "cluster")))
            time.sleep(0.5)
    if process.returncode != 0:
        raise SystemExit(f"kvfleet bench failed in mode {mode} with seed {seed}")
    report = json.loads(report_path.read_text())
    workers = [usage for usage in report["processes"] if usage["kind"] in WORKER_ROLES]
    return RunResult(
        offered_count=report["total"]["offered"],
        admitted_count=report["total"]["admitted"],
        good_count=report["total"]["good"],
        ttfts=list(read_ttfts(history_path)),
        worker_cores=sum(usage["total_cores"] for usage in workers),
        faulted_bytes=sum(map(int, FAULTED_BYTES.findall(samples[-1]))),
        min_link_rate=min(map(int, LINK_RATE.findall("".join(samples))), default=0),
        ssd_read_blocks=report["usage"]["ssd_read_blocks"],
    )


def format_results(results: list[RunResult]) -> str:
    offered_count = sum(result.offered_count for result in results)
    admitted_count = sum(result.admitted_count for result in results)
    good_count = sum(result.good_count for result in results)
    median_ttft = median(ttft for result in results for ttft in result.ttfts)
    min_link_rate = min(result.min_link_rate for result in results)
    return (
        f"{good_count}/{offered_count} good ({good_count / offered_count:.2%}), "
        f"{admitted_count} admitted, "
        f"median TTFT {median_ttft * 1000:.0f} ms, "
        f"{mean(result.worker_cores for result in results):.2f} worker cores, "
        f"{sum(result.faulted_bytes for result in results) / 1e6:.0f} MB faulted, "
        f"{sum(result.ssd_read_blocks for result in results)} SSD reads, "
        f"link estimates from {min_link_rate / 1e9:.1f} GB/s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", default="target/release/kvfleet")
    parser.add_argument("--modes", nargs="+", choices=MODES, default=MODES)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--rate", type=float, default=6, help="requests a second")
    parser.add_argument("--seconds", type=float, default=60, help="with the warm-up")
    parser.add_argument("--documents", type=int, default=4, help="with follow-ups")
    parser.add_argument("--bytes-per-token", type=int, default=35_840)
    parser.add_argument("--dram-capacity", default="20GB", help="of each worker")
    parser.add_argument("--ssd-capacity", default="0", help="of each, under $TMPDIR")
    parser.add_argument("--verbose", action="store_true", help="print full reports")
    parser.add_argument("flags", nargs="*")
    arguments = parser.parse_args()
    results: dict[str, list[RunResult]] = {mode: [] for mode in arguments.modes}
    for seed in arguments.seeds:
        for mode, runs in results.items():
            with tempfile.TemporaryDirectory() as directory:
                runs.append(run_mode(arguments, mode, seed, Path(directory)))
            print(f"{mode}, seed {seed}: {format_results(runs[-1:])}", flush=True)
    if len(arguments.seeds) > 1:
        for mode, runs in results.items():
            print(f"{mode}, all seeds: {format_results(runs)}")


if __name__ == "__main__":
    main()
