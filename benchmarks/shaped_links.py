#!/usr/bin/env python3
"""Loads a cluster whose workers are behind links that the kernel shapes.

    cargo build --release
    sudo benchmarks/shaped_links.py --rates 100 -- --load 0.9 --duration 60s
    sudo benchmarks/shaped_links.py --prefill 24 --zones 3 -- --load 0.9 --warm-up 40s

Each worker runs with TLS in its own network namespace, and is told no link rate. A token bucket
filter shapes each direction of its link. At 18 bytes a token, 200 Mbit/s is the link of the default
hardware profile. Arguments after `--` go to `kvfleet bench`. The last line of output is a JSON
summary. Runs share no address or file, so several can run at once.

With --zones, the workers of a zone share one more shaped link to the other zones' workers. The
traffic of schedulers and gateways bypasses it, because it does not shrink with --bytes-per-token.

Needs Linux, root, iproute2 and util-linux, and nftables for --loss.
"""

import argparse
import ctypes
import itertools
import json
import os
import random
import secrets
import socket
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

# The bridge's address, at which the schedulers and gateways listen without shaping.
CONTROL_HOST = "10.200.0.1"
SCHEDULER_COUNT = 3
START_TIMEOUT_SECONDS = 60
# The mean time between two datagrams that measure the queueing delay of a link.
PROBE_INTERVAL_SECONDS = 0.005
CLONE_NEWNET = 0x40000000
SO_TIMESTAMPNS = 35


def parse_rates(text: str) -> list[float]:
    return [float(rate) for rate in text.split(",")]


def parse_change(text: str) -> tuple[int, list[float]]:
    seconds, rates = text.split(":")
    return int(seconds), parse_rates(rates)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=Path("target/release/kvfleet"))
    add("--prefill", type=int, default=8, help="prefill workers (8)")
    add("--decode", type=int, help="decode workers (1.5 for each prefill worker)")
    add(
        "--rates",
        type=parse_rates,
        default=[200.0],
        metavar="MBIT,...",
        help="link rates in Mbit/s, which the workers take in turn (200)",
    )
    add(
        "--change",
        type=parse_change,
        action="append",
        default=[],
        metavar="SECONDS:MBIT,...",
        help="new rates at this time after the start of the load; may repeat",
    )
    add(
        "--zones",
        type=int,
        default=1,
        choices=range(1, 10),
        metavar="N",
        help="zones, which the nodes take in turn (1)",
    )
    add(
        "--zone-link-share",
        type=float,
        default=0.01,
        help="rate of a zone's link over the total rate of its workers (0.01)",
    )
    add("--buffer", default="20ms", help="queue length of each link (20ms)")
    add("--burst", default="64kb", help="size of each token bucket (64kb)")
    add("--mtu", type=int, default=9000)
    add("--congestion-control", choices=["cubic", "bbr"], default="cubic")
    add("--loss", type=float, default=0, help="percent of packets that are lost (0)")
    add("--bytes-per-token", type=int, default=18)
    add("--dram-capacity", default="51.2GB")
    add("--ssd-capacity", default="400GB")
    add("--set", action="append", default=[], metavar="SECTION.KEY=VALUE")
    add("--output-directory", type=Path, help="keeps report.json, logs and metrics")
    add("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    add("bench_arguments", nargs="*")
    arguments = parser.parse_args()
    arguments.decode = arguments.decode or (3 * arguments.prefill + 1) // 2
    arguments.worker_count = arguments.prefill + arguments.decode
    if arguments.zones > arguments.worker_count:
        parser.error(f"--zones exceeds the {arguments.worker_count} workers")
    if not 0 < arguments.zone_link_share <= 1:
        parser.error("--zone-link-share must be above 0 and at most 1")
    return arguments


def run_command(command: str, standard_input: str | None = None) -> None:
    subprocess.run(command.split(), input=standard_input, text=True, check=True)


def get_worker_host(index: int) -> str:
    return f"10.200.{1 + index // 250}.{1 + index % 250}"


def configure_interface(
    arguments: argparse.Namespace, prefix: str, device: str, host: str
) -> None:
    """`prefix` runs a command in the namespace of `device`."""
    commands = [
        "link set lo up",
        f"link set {device} mtu {arguments.mtu} up",
        f"address add {host}/16 dev {device} noprefixroute",
        f"route add 10.200.0.0/16 dev {device} congctl {arguments.congestion_control}",
    ]
    # The kernel's table of learned neighbors has 1,024 entries for all namespaces together.
    commands.append(f"link set {device} address {get_mac_address(host)}")
    for peer in [CONTROL_HOST, *map(get_worker_host, range(arguments.worker_count))]:
        commands.append(
            f"neighbor add {peer} lladdr {get_mac_address(peer)} dev {device}"
        )
    if arguments.loss:
        # Segmentation offload would make one loss drop up to 64 KiB.
        commands.append(f"link set {device} gso_max_segs 1")
        run_command(
            f"{prefix} nft -f -",
            "table ip loss { chain input { type filter hook input priority 0; "
            f"iifname {device} numgen random mod 100000 < {round(1000 * arguments.loss)} drop; "
            "}; }",
        )
    run_command(f"{prefix} ip -batch -", "\n".join(commands))


def get_mac_address(host: str) -> str:
    return (b"\x02\x00" + socket.inet_aton(host)).hex(":")


def create_zone_bridges(arguments: argparse.Namespace) -> list[str]:
    """Returns the bridge of each zone, which has one trunk to `switch` and one to `core`."""
    if arguments.zones == 1:
        return ["switch"]
    bridges = [f"zone{zone}" for zone in range(arguments.zones)]
    commands = [f"link add name {name} up type bridge" for name in ["core", *bridges]]
    for bridge, hub in itertools.product(bridges, ["switch", "core"]):
        outbound, inbound = f"{bridge}-{hub}", f"{hub}-{bridge}"
        # No frame passes between two isolated ports, so the trunks form no loop.
        isolated_ports = [outbound, inbound] if hub == "switch" else [outbound]
        commands += [
            f"link add name {outbound} type veth peer name {inbound}",
            f"link set {outbound} master {bridge}",
            f"link set {inbound} master {hub}",
            *(
                f"link set {port} type bridge_slave isolated on"
                for port in isolated_ports
            ),
            *(
                f"link set {port} mtu {arguments.mtu} up"
                for port in [outbound, inbound]
            ),
        ]
    run_command("ip -batch -", "\n".join(commands))
    return bridges


def create_network(arguments: argparse.Namespace) -> None:
    Path("/run/netns").mkdir(exist_ok=True)
    run_command("mount -t tmpfs tmpfs /run/netns")
    run_command("ip link add name switch type bridge")
    bridges = create_zone_bridges(arguments)
    for index in range(arguments.worker_count):
        name, bridge = f"worker{index}", bridges[index % arguments.zones]
        run_command(f"ip netns add {name}")
        run_command(f"ip link add name {name} type veth peer name uplink netns {name}")
        run_command(f"ip link set {name} mtu {arguments.mtu} master {bridge} up")
        host = get_worker_host(index)
        configure_interface(arguments, f"ip netns exec {name}", "uplink", host)
    configure_interface(arguments, "", "switch", CONTROL_HOST)
    set_rates(arguments, arguments.rates)


def set_rates(arguments: argparse.Namespace, rates: list[float]) -> None:
    def shape_device(device: str, rate: float, options: str = "") -> None:
        shaper = (
            f"tbf rate {rate}mbit burst {arguments.burst} latency {arguments.buffer}"
        )
        run_command(f"tc {options} qdisc replace dev {device} root {shaper}")

    worker_rates = [
        rates[index % len(rates)] for index in range(arguments.worker_count)
    ]
    for index, rate in enumerate(worker_rates):
        shape_device(f"worker{index}", rate)
        shape_device("uplink", rate, f"-netns worker{index}")
    if arguments.zones > 1:
        for zone in range(arguments.zones):
            rate = arguments.zone_link_share * sum(
                worker_rates[zone :: arguments.zones]
            )
            shape_device(f"zone{zone}-core", rate)
            shape_device(f"core-zone{zone}", rate)


class DelayProbe:
    """Measures what a control message waits on a link, with datagrams that the kernel timestamps."""

    def __init__(self, worker_count: int) -> None:
        self.delays: dict[str, list[float]] = {"egress": [], "ingress": []}
        self.control_socket = self.open_socket(CONTROL_HOST)
        self.worker_sockets = []
        with open("/proc/self/ns/net") as own_namespace:
            for index in range(worker_count):
                with open(f"/run/netns/worker{index}") as namespace:
                    self.enter_namespace(namespace.fileno())
                self.worker_sockets.append(self.open_socket(get_worker_host(index)))
            self.enter_namespace(own_namespace.fileno())

    @staticmethod
    def enter_namespace(descriptor: int) -> None:
        if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "setns failed")

    @staticmethod
    def open_socket(host: str) -> socket.socket:
        result = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        result.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        result.setblocking(False)
        result.bind((host, 0))
        return result

    def probe_random_link(self) -> None:
        worker = random.choice(self.worker_sockets)
        for direction, sender, receiver in [
            ("egress", worker, self.control_socket),
            ("ingress", self.control_socket, worker),
        ]:
            address = receiver.getsockname()
            try:
                sender.sendto(struct.pack("d", time.time()), address)
                while True:
                    data, ancillary, _, _ = receiver.recvmsg(8, 64)
                    seconds, nanoseconds = struct.unpack("qq", ancillary[0][2])
                    delay = seconds + nanoseconds / 1e9 - struct.unpack("d", data)[0]
                    self.delays[direction].append(delay)
            except BlockingIOError:
                pass

    def summarize_delays(self) -> dict[str, float]:
        return {
            f"p99_{direction}_delay_ms": round(
                1000 * sorted(delays)[len(delays) * 99 // 100], 1
            )
            for direction, delays in self.delays.items()
        }


class Cluster:
    """Its processes end with this one, which is the first of a process namespace."""

    def __init__(
        self,
        arguments: argparse.Namespace,
        state_directory: Path,
        output_directory: Path,
    ) -> None:
        self.binary = str(arguments.binary)
        self.output_directory = output_directory
        self.secret = secrets.token_hex(16)
        self.admin_urls: dict[str, str] = {}
        self.worker_process_ids: list[int] = []
        certificates = state_directory / "certificates"
        subprocess.run(
            [self.binary, "certs", certificates, "--gateway-names", CONTROL_HOST],
            check=True,
            capture_output=True,
        )
        config = state_directory / "config.toml"
        config.write_text(
            f'[security]\ncertificate_directory = "{certificates}"\n'
            f'admin_token = "{self.secret}"\n'
            f'api_keys = [{{ key = "{self.secret}", tenant = "default" }}]\n'
        )
        self.config_flags = [
            f"--config={config}",
            f"--bytes-per-token={arguments.bytes_per_token}",
            f"--dram-capacity={arguments.dram_capacity}",
            f"--ssd-capacity={arguments.ssd_capacity}",
            "--stream-interval=100ms",
            *(f"--set={assignment}" for assignment in arguments.set),
        ]

        def get_zone_flags(index: int) -> list[str]:
            return (
                [f"--zone=zone-{index % arguments.zones}"]
                if arguments.zones > 1
                else []
            )

        for index in range(SCHEDULER_COUNT):
            command = ["scheduler", *get_zone_flags(index)]
            self.start_node(f"scheduler-{index}", CONTROL_HOST, index, command)
        self.gateway_urls = []
        for index in range(max((arguments.prefill + 19) // 20, arguments.zones)):
            address = f"{CONTROL_HOST}:{8000 + index}"
            command = ["gateway", f"--http-listen={address}", *get_zone_flags(index)]
            self.start_node(f"gateway-{index}", CONTROL_HOST, 100 + index, command)
            self.gateway_urls.append(f"https://{address}")
        for index in range(arguments.worker_count):
            role = "prefill" if index < arguments.prefill else "decode"
            name = f"{role}-{index}"
            command = [
                "worker",
                f"--role={role}",
                f"--data-dir={state_directory / name}",
                *get_zone_flags(index),
            ]
            self.start_node(name, get_worker_host(index), 0, command, f"worker{index}")

    def start_node(
        self,
        name: str,
        host: str,
        port_offset: int,
        command: list[str],
        namespace: str | None = None,
    ) -> None:
        schedulers = (
            f"{CONTROL_HOST}:{7000 + index}" for index in range(SCHEDULER_COUNT)
        )
        admin_address = f"{host}:{9000 + port_offset}"
        self.admin_urls[name] = f"http://{admin_address}"
        with (self.output_directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen(
                [
                    *(["ip", "netns", "exec", namespace] if namespace else []),
                    self.binary,
                    *command,
                    *self.config_flags,
                    f"--name={name}",
                    f"--listen={host}:{7000 + port_offset}",
                    f"--admin-listen={admin_address}",
                    f"--schedulers={','.join(schedulers)}",
                ],
                stderr=log,
            )
        if namespace:
            self.worker_process_ids.append(process.pid)

    def sum_worker_cpu_seconds(self) -> float:
        tick_count = 0
        for process_id in self.worker_process_ids:
            fields = (
                Path(f"/proc/{process_id}/stat").read_text().rsplit(")")[-1].split()
            )
            tick_count += int(fields[11]) + int(fields[12])
        return tick_count / os.sysconf("SC_CLK_TCK")

    def read_page(self, name: str, path: str) -> bytes:
        headers = {"authorization": f"Bearer {self.secret}"}
        request = urllib.request.Request(self.admin_urls[name] + path, headers=headers)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(request, timeout=5) as response:
            return bytes(response.read())

    def wait_until_healthy(self) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        for name in self.admin_urls:
            while True:
                try:
                    self.read_page(name, "/health")
                    break
                except OSError as error:
                    if time.monotonic() > deadline:
                        log = (self.output_directory / f"{name}.log").read_text()
                        sys.exit(f"{name} is not healthy: {error}\n{log}")
                    time.sleep(0.1)

    def save_metrics(self) -> None:
        for name in self.admin_urls:
            path = self.output_directory / f"{name}.metrics"
            path.write_bytes(self.read_page(name, "/metrics"))


def run_load(arguments: argparse.Namespace, cluster: Cluster, probe: DelayProbe) -> int:
    """Returns the exit status of `kvfleet bench`."""
    # Workers connect to each other ahead of use, 50 peers a second.
    start_time = int(time.time()) + 3 + arguments.worker_count // 50
    bench = subprocess.Popen(
        [
            cluster.binary,
            "bench",
            f"--url={','.join(cluster.gateway_urls)}",
            f"--prefill={arguments.prefill}",
            f"--decode={arguments.decode}",
            f"--start-at={start_time}",
            f"--json={cluster.output_directory / 'report.json'}",
            # --short-run divides the capacities again, so the report gets the full-size ones.
            *(flag for flag in cluster.config_flags if "-capacity=" not in flag),
            "--short-run",
            *arguments.bench_arguments,
        ]
    )
    changes = sorted(arguments.change)
    time.sleep(start_time - time.time())
    while bench.poll() is None:
        if changes and time.time() >= start_time + changes[0][0]:
            set_rates(arguments, changes.pop(0)[1])
        probe.probe_random_link()
        time.sleep(random.expovariate(1 / PROBE_INTERVAL_SECONDS))
    return bench.returncode


def summarize_counts(counts: list[dict[str, int]]) -> dict[str, Any]:
    offered, admitted, completed, good = (
        sum(entry[key] for entry in counts)
        for key in ["offered", "admitted", "completed", "good"]
    )
    return {
        "offered": offered,
        "good_percent": round(100 * good / max(offered, 1), 2),
        "admitted_good_percent": round(100 * good / max(admitted, 1), 2),
        "failed": admitted - completed,
    }


def summarize_change(report: dict[str, Any], second: int) -> dict[str, Any]:
    """Describes the requests that arrived in the 30 s after a change of rates."""
    counts = report["by_second"][second : second + 30]
    return {
        "at": second,
        **summarize_counts(counts),
        "good_percent_by_5s": [
            summarize_counts(counts[start : start + 5])["good_percent"]
            for start in range(0, len(counts), 5)
        ],
    }


def main() -> None:
    arguments = parse_arguments()
    if not arguments.is_isolated:
        namespaces = [
            "unshare",
            "--net",
            "--mount",
            "--pid",
            "--mount-proc",
            "--kill-child",
        ]
        os.execvp(
            namespaces[0],
            [*namespaces, sys.executable, __file__, "--is-isolated", *sys.argv[1:]],
        )
    create_network(arguments)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as state_directory:
        output_directory = arguments.output_directory or Path(state_directory)
        output_directory.mkdir(parents=True, exist_ok=True)
        report_path = output_directory / "report.json"
        report_path.unlink(missing_ok=True)
        cluster = Cluster(arguments, Path(state_directory), output_directory)
        cluster.wait_until_healthy()
        probe = DelayProbe(arguments.worker_count)
        exit_status = run_load(arguments, cluster, probe)
        if report_path.exists():
            cluster.save_metrics()
            report = json.loads(report_path.read_text())
            summary = {
                **summarize_counts([report["total"]]),
                "p99_completed_ttft": report["total"]["completed_ttft"]["p99"],
                "worker_cpu_seconds": cluster.sum_worker_cpu_seconds(),
                **probe.summarize_delays(),
                "changes": [
                    summarize_change(report, second)
                    for second, _ in sorted(arguments.change)
                ],
            }
            print(json.dumps(summary))
    sys.exit(exit_status)


if __name__ == "__main__":
    main()
