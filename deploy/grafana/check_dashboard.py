#!/usr/bin/env python3
"""Checks the dashboard and the metric names against a real Prometheus.

Starts a local cluster, overloads it so that it refuses requests too, and scrapes it. Fails unless
every dashboard query returns a finite value and promtool accepts every node's metrics. Needs
`prometheus` and `promtool` on PATH.
"""

import argparse
import contextlib
import json
import math
import re
import socket
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

DASHBOARD_PATH = Path(__file__).with_name("dashboard.json")
START_TIMEOUT_SECONDS = 60
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@contextlib.contextmanager
def run_process(command: Sequence[str | Path]) -> Iterator[None]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()


def read_url(url: str) -> str:
    with HTTP.open(url, timeout=10) as response:
        return str(response.read(), "utf-8")


def wait_until_readable(read: Callable[[], str]) -> str:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        try:
            return read()
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return "{}:{}".format(*listener.getsockname())


def convert_to_prometheus_format(text: str) -> str:
    """promtool lints the older format, whose HELP and TYPE lines include a counter's `_total`."""
    for name in re.findall(r"^# TYPE (\w+) counter$", text, re.MULTILINE):
        text = re.sub(
            rf"^# (HELP|TYPE) {name} ", rf"# \1 {name}_total ", text, flags=re.MULTILINE
        )
    return text


def find_metric_problems(processes: list[dict[str, str]]) -> Iterator[str]:
    for process in processes:
        text = convert_to_prometheus_format(read_url(process["admin_url"] + "/metrics"))
        command = ["promtool", "check", "metrics"]
        result = subprocess.run(
            command, input=text, capture_output=True, text=True, check=False
        )
        if result.returncode != 0:
            yield f"{process['name']}: {result.stdout}{result.stderr}"


def find_query_problems(
    prometheus_url: str, queries: list[tuple[str, str]]
) -> Iterator[str]:
    for title, query in queries:
        parameters = urllib.parse.urlencode(
            {"query": query.replace("$__rate_interval", "1m")}
        )
        try:
            series = json.loads(
                read_url(f"{prometheus_url}/api/v1/query?{parameters}")
            )["data"]["result"]
        except urllib.error.HTTPError as error:
            yield f"{title}: {query}: {error.read().decode()}"
            continue
        if not any(math.isfinite(float(entry["value"][1])) for entry in series):
            yield f"{title}: {query}: no finite value"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "kvfleet", nargs="?", default="target/release/kvfleet", help="the binary"
    )
    kvfleet = parser.parse_args().kvfleet
    panels = json.loads(DASHBOARD_PATH.read_text())["panels"]
    queries = [
        (panel["title"], target["expr"])
        for panel in panels
        for target in panel.get("targets", [])
    ]

    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        state_directory = directory / "cluster"
        stack.enter_context(
            run_process([kvfleet, "up", "--port", "0", "--state-dir", state_directory])
        )
        processes = json.loads(
            wait_until_readable((state_directory / "cluster.json").read_text)
        )["processes"]

        targets = [
            urllib.parse.urlsplit(process["admin_url"]).netloc for process in processes
        ]
        job = {
            "job_name": "kvfleet",
            "scrape_interval": "1s",
            "static_configs": [{"targets": targets}],
        }
        (directory / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
        address = find_free_address()
        command = [
            "prometheus",
            "--log.level=error",
            f"--config.file={directory / 'prometheus.yml'}",
            f"--storage.tsdb.path={directory / 'samples'}",
            f"--web.listen-address={address}",
        ]
        stack.enter_context(run_process(command))
        wait_until_readable(lambda: read_url(f"http://{address}/-/ready"))

        command = [
            kvfleet,
            "bench",
            "--attach",
            str(state_directory),
            "--load",
            "3",
            "--duration",
            "15s",
        ]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        problems = [
            *find_metric_problems(processes),
            *find_query_problems(f"http://{address}", queries),
        ]

    if problems:
        sys.exit("\n".join(problems))
    print(
        f"{len(queries)} queries returned data; promtool accepts the metrics of {len(processes)} nodes"
    )


if __name__ == "__main__":
    main()
