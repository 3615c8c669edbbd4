#!/usr/bin/env python3
"""Runs one zone of a cluster on this machine, with its part of a `rated` load.

    kvfleet certs certificates   # once; copy the directory to every machine
    benchmarks/separate_zones.py --zone 0 --start-at 1800000000 a:6+4 b:3+7 c:3+7

Run it on each listed host, with that host's position as --zone. An entry has the host's
prefill and decode workers. Each zone also has a scheduler and a gateway. Cap or cut the
links between the machines yourself. The output directory gets the logs, the report, the
history for `kvfleet bench --check`, and the scheduler's view of the links in each second.
"""

import argparse
import json
import subprocess
import time
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path


def run_zone(args: argparse.Namespace, stack: ExitStack) -> int:
    hosts, sizes = zip(*(entry.split(":") for entry in args.zones), strict=True)
    counts = [[int(count) for count in size.split("+")] for size in sizes]
    host, port = hosts[args.zone], args.port
    args.output.mkdir(parents=True, exist_ok=True)
    common_flags = [
        f"--bytes-per-token={args.bytes_per_token}",
        "--dram-capacity=256GB",
        "--ssd-capacity=0",
        f"--set=security.certificate_directory={args.certificates}",
    ]

    def start_process(name: str, *arguments: str) -> subprocess.Popen[bytes]:
        log = stack.enter_context((args.output / f"{name}.log").open("w"))
        command = [args.binary, *arguments, *common_flags]
        child = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        stack.callback(child.kill)
        return child

    admin_address, http_address = (
        f"127.0.0.1:{port + 100 + 2 * args.zone + offset}" for offset in (0, 1)
    )
    commands = [
        ["scheduler", f"--admin-listen={admin_address}"],
        ["gateway", f"--http-listen={http_address}"],
        *[["worker", "--role=prefill"]] * counts[args.zone][0],
        *[["worker", "--role=decode"]] * counts[args.zone][1],
    ]
    for index, command in enumerate(commands):
        name = f"{command[0]}-{args.zone}-{index}"
        start_process(
            name,
            *command,
            f"--name={name}",
            f"--zone=zone-{args.zone}",
            f"--listen={args.listen_ip}:{port + index}",
            f"--advertise={host}:{port + index}",
            f"--schedulers={','.join(f'{other}:{port}' for other in hosts)}",
        )
    time.sleep(max(0, args.start_at - 5 - time.time()))
    bench = start_process(
        "bench",
        "bench",
        f"--url=https://{http_address}",
        f"--ca-file={args.certificates}/ca.pem",
        f"--prefill={sum(count[0] for count in counts)}",
        f"--decode={sum(count[1] for count in counts)}",
        f"--shard={args.zone}/{len(hosts)}",
        f"--start-at={args.start_at}",
        f"--history={args.output}/history.jsonl",
        f"--json={args.output}/report.json",
        *args.bench_flags.split(),
    )
    with (args.output / "links.jsonl").open("w", buffering=1) as samples:
        while bench.poll() is None:
            with (
                suppress(OSError),
                urllib.request.urlopen(
                    f"http://{admin_address}/status", timeout=1
                ) as response,
            ):
                sample = {
                    "at": time.time() - args.start_at,
                    "links": json.load(response).get("links"),
                }
                print(json.dumps(sample), file=samples)
            time.sleep(1)
    # The other zones may still need this one's workers.
    time.sleep(args.linger)
    return bench.returncode


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("zones", nargs="+", metavar="HOST:PREFILL+DECODE")
    add("--zone", type=int, required=True)
    add("--start-at", type=int, required=True, help="Unix time, at least 10 s ahead")
    add("--binary", default="target/release/kvfleet")
    add("--certificates", default="certificates")
    add("--output", type=Path, default=Path("zone-output"))
    add("--listen-ip", default="0.0.0.0")
    add("--port", type=int, default=7000, help="the first of about 110")
    add("--bytes-per-token", type=int, default=128)
    add("--linger", type=int, default=30, help="seconds to serve after the own load")
    add("--bench-flags", default="--load 0.9 --warm-up 30s --duration 150s")
    with ExitStack() as stack:
        raise SystemExit(run_zone(parser.parse_args(), stack))


if __name__ == "__main__":
    main()
