#!/usr/bin/env python3
"""Measures the gateway CPU time of traces, usage records and rate limits.

    pip install rotel==0.0.1a15
    cargo build --release --workspace --bin kvfleet --example http_load
    benchmarks/tenant_costs.py target/release

Each setting has a gateway of its own in one cluster. All are loaded at the same time, so that
changes of the machine's speed affect them alike, and the settings rotate among the gateways.
"""

import argparse
import json
import os
import re
import signal
import socket
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack
from importlib.metadata import distribution
from pathlib import Path

LOADS = {
    "240 KB of text": ["--prompt=text", "--connections=2"],
    "200 bytes of text": ["--prompt=text", "--prompt-bytes=200", "--connections=16"],
}
FAST_WORKERS = [
    "--prefill=4",
    "--decode=4",
    "--set=hardware.prefill_tokens_per_second=1e9",
    "--set=hardware.rate_limiters=false",
]


def start_process(stack: ExitStack, argv: list[str]) -> "subprocess.Popen[bytes]":
    process = stack.enter_context(
        subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )
    stack.callback(process.terminate)
    return process


def list_settings(stack: ExitStack, directory: Path) -> dict[str, list[str]]:
    live, closed, hung = (stack.enter_context(socket.socket()) for _ in range(3))
    for listener in (live, closed, hung):
        listener.bind(("127.0.0.1", 0))
    hung.listen()
    addresses = [
        "{}:{}".format(*listener.getsockname()) for listener in (live, closed, hung)
    ]
    live.close()
    collector = str(distribution("rotel").locate_file("rotel/rotel-agent"))
    start_process(
        stack,
        [
            collector,
            "start",
            "--exporter=blackhole",
            f"--otlp-http-endpoint={addresses[0]}",
            "--otlp-grpc-endpoint=127.0.0.1:0",
        ],
    )
    live_key, closed_key, hung_key = (
        f"gateway.trace_endpoint=http://{address}" for address in addresses
    )
    limits = "requests_per_minute=100000000,output_tokens_per_minute=100000000"
    return {
        "off": [],
        "off again": [],
        "1% traced": [live_key],
        "1% traced, collector refuses": [closed_key],
        "1% traced, collector hangs": [hung_key],
        "100% traced": [live_key, "gateway.trace_sample_ratio=1"],
        "usage records": [f"gateway.usage_log={directory / 'usage'}"],
        "rate limits": [f"tenants.default={{{limits}}}"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--seconds", type=float, default=5)
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        settings = list_settings(stack, directory)
        names = list(settings)
        flags = [
            f"--gateways={len(names)}",
            "--port=0",
            f"--state-dir={directory}",
            "--set=gateway.http_threads=1",
        ]
        up = start_process(
            stack,
            [str(arguments.build_directory / "kvfleet"), "up", *flags, *FAST_WORKERS],
        )
        while not (directory / "cluster.json").exists():
            assert up.poll() is None, "`up` has exited"
            time.sleep(0.1)
        manifest = json.loads((directory / "cluster.json").read_text())
        nodes = [node for node in manifest["processes"] if node["role"] == "gateway"]
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(1)
        results: dict[tuple[str, str], list[tuple[float, float]]] = {}
        for shift in range(len(names)):
            order = names[shift:] + names[:shift]
            with ExitStack() as round_stack:
                gateways = [
                    start_process(
                        round_stack,
                        [
                            *node["argv"],
                            "--set=gateway.drain_delay=0s",
                            *(f"--set={key}" for key in settings[name]),
                        ],
                    )
                    for node, name in zip(nodes, order, strict=True)
                ]
                time.sleep(2)
                for load, load_flags in LOADS.items():
                    command = [
                        arguments.build_directory / "examples/http_load",
                        "run",
                        f"--seconds={arguments.seconds}",
                        *load_flags,
                    ]
                    clients = [
                        subprocess.Popen(
                            [
                                *command,
                                f"--address={url.removeprefix('http://')}",
                                f"--pid={gateway.pid}",
                            ],
                            stdout=subprocess.PIPE,
                            text=True,
                        )
                        for url, gateway in zip(
                            manifest["gateway_urls"], gateways, strict=True
                        )
                    ]
                    for name, client in zip(order, clients, strict=True):
                        output = client.communicate()[0]
                        match = re.search(
                            r"status 200: (\d+)/s.*?([\d.]+) CPU-ms/request",
                            output,
                            re.DOTALL,
                        )
                        assert match, output
                        results.setdefault((load, name), []).append(
                            (float(match[1]), float(match[2]))
                        )
    for load in LOADS:
        rate, cost = map(statistics.median, zip(*results[load, "off"], strict=True))
        print(f"{load}: {rate:.0f} requests/s, {cost:.3f} CPU-ms each")
        for name in names[1:]:
            pairs = list(zip(results[load, name], results[load, "off"], strict=True))
            changes = [new[1] / old[1] - 1 for new, old in pairs]
            rate_change = statistics.mean(new[0] / old[0] - 1 for new, old in pairs)
            print(
                f"  {name}: CPU {statistics.mean(changes):+.1%} ({min(changes):+.1%} to {max(changes):+.1%}), rate {rate_change:+.1%}"
            )


if __name__ == "__main__":
    main()
