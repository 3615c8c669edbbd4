#!/usr/bin/env python3
"""Injects faults under a load like `rated`, of chats and background responses whose clients reconnect.

    benchmarks/streams/stream_faults.py --binary target/release/kvfleet --seconds 200

It starts its own cluster. At the end it kills every node, restarts the cluster, and reads each
stored response as its owner and as another tenant. It exits with 1 after a violation.

`--workload mixed` adds `n` above 1, flex requests, stored responses without `background`, cancellations
and deletions, and compares every answer with one without faults and with its bill.

The faults `kill`, `pause`, `partition` and `proxy-partition` hit the gateways in turn. `partition` needs
root and `nft`. `proxy-partition` needs neither, and cuts off only the workers. `kill-node` hits any node,
`kill-decode` and `pause-decode` a decode worker, and `kill-store` the process of --store-command.
`full-store` makes the gateways' writes to files fail. `late-messages` repeatedly pauses one decode worker
while it delays another's messages. Faults that are joined by `+` happen together.
"""

import argparse
import asyncio
import itertools
import json
import multiprocessing
import os
import random
import re
import resource
import shlex
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from threading import Event
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))

import text_load as workload
from conversation_load import Conversation, LoadGenerator
from link_proxy import LinkProxy
from mixed_load import MixedLoad, read_outcomes
from stream_checker import (
    check_bills,
    check_replies,
    check_stored_response,
    check_stream,
    get_output_text,
    get_token_counts,
)
from stream_client import OTHER_KEY, OWNER_KEY, Gateways, StreamRecord

FAULT_SECONDS = 3
GATEWAY_FAULTS = ["kill", "pause", "partition", "proxy-partition"]
DECODE_FAULTS = ["kill-decode", "pause-decode", "late-messages"]
FAULTS = [*GATEWAY_FAULTS, *DECODE_FAULTS, "kill-node", "kill-store", "full-store"]
PROXY_FAULTS = {"proxy-partition", "late-messages"}
# Under these limits every write fails, or all but claims, or only those of long objects such as events.
FULL_STORE_FILE_SIZES = [0, 300, 3000]
REFERENCE_SAMPLE_COUNT = 50
START_TIMEOUT_SECONDS = 120
COUNTER_NAMES = [
    "prefill_tokens",
    "gateway_attachments",
    "gateway_migrations",
    "gateway_resumed_prefill_tokens",
]


def fetch_admin_page(node: dict[str, Any], path: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(node["admin_url"] + path) as page:
        return str(page.read().decode())


def has_exited(process_id: int) -> bool:
    """The main thread of a process can be a zombie while other threads still have its files."""
    with suppress(FileNotFoundError, ProcessLookupError):
        status = Path(f"/proc/{process_id}/status").read_text()
        return "State:\tZ" in status and "Threads:\t1\n" in status
    return True


class Cluster:
    def __init__(self, args: argparse.Namespace, stack: ExitStack) -> None:
        self.args, self.stack = args, stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.store = args.store_command and self.start_process(args.store_command)
        self.counters_of_killed_nodes: Counter[str] = Counter()
        self.random = random.Random(args.seed)
        self.start_nodes()
        # By the worker's name.
        self.proxies: dict[str, LinkProxy] = {}
        if any(PROXY_FAULTS.intersection(kinds) for kinds in args.faults):
            self.restart_workers_behind_proxies()

    def list_nodes(self, *roles: str) -> list[dict[str, Any]]:
        return [node for node in self.nodes if node["role"] in roles]

    def restart_workers_behind_proxies(self) -> None:
        for node in self.list_nodes("prefill", "decode"):
            proxy = self.proxies[node["name"]] = LinkProxy(node["address"])
            node["argv"] += ["--advertise", proxy.address]
            os.kill(node["pid"], signal.SIGKILL)
            self.restart_node(node)

    def restart_node(self, node: dict[str, Any]) -> None:
        """Start the killed `node` once its ports are free, and wait until it is healthy."""
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not has_exited(node["pid"]) and time.monotonic() < deadline:
            time.sleep(0.01)
        node["pid"] = self.start_process(node["argv"]).pid
        while time.monotonic() < deadline:
            with suppress(OSError):
                fetch_admin_page(node, "/health")
                return
            time.sleep(0.02)
        raise TimeoutError(f"{node['name']} is not healthy after its restart")

    def start_process(self, argv: list[str]) -> subprocess.Popen[bytes]:
        log = self.stack.enter_context((self.directory / "processes.log").open("ab"))
        process = self.stack.enter_context(
            subprocess.Popen(argv, stdout=log, stderr=log)
        )
        self.stack.callback(process.terminate)
        return process

    def start_nodes(self) -> None:
        keys = ", ".join(
            f'{{key = "{key}", tenant = "{key}"}}' for key in (OWNER_KEY, OTHER_KEY)
        )
        path = self.directory / "cluster/cluster.json"
        path.unlink(missing_ok=True)
        flags = [
            "--gateways=3",
            "--port=0",
            "--distinct-addresses",
            f"--state-dir={path.parent}",
        ]
        if self.args.workload == "mixed":
            flags.append(f"--set=gateway.usage_log={self.directory}/usage")
        self.up = self.start_process(
            [
                self.args.binary,
                "up",
                *flags,
                f"--set=security.api_keys=[{keys}]",
                *self.args.up_flags,
            ]
        )
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not path.exists():
            if self.up.poll() is not None or time.monotonic() > deadline:
                sys.exit(
                    "`up` did not start:\n"
                    + (self.directory / "processes.log").read_text()[-2000:]
                )
            time.sleep(0.05)
        manifest = json.loads(path.read_text())
        self.urls, self.nodes = manifest["gateway_urls"], manifest["processes"]

    def read_counters(self, nodes: list[dict[str, Any]]) -> Counter[str]:
        """Return the sums of COUNTER_NAMES over `nodes`."""
        counters: Counter[str] = Counter()
        for node in nodes:
            text = fetch_admin_page(node, "/metrics")
            for name in COUNTER_NAMES:
                values = re.findall(rf"\nkvfleet_{name}_total\S* (\d+)", text)
                counters[name] += sum(map(int, values))
        return counters

    def restart_all(self) -> None:
        for node in self.nodes:
            os.kill(node["pid"], signal.SIGKILL)
        self.up.terminate()
        self.up.wait()
        while not all(has_exited(node["pid"]) for node in self.nodes):
            time.sleep(0.01)
        self.start_nodes()

    def read_bills(self) -> dict[str, list[dict[str, Any]]]:
        """Return the merged usage records by the id of their answer's first request."""
        command = [self.args.binary, "usage", "--records", self.directory / "usage"]
        bills: dict[str, list[dict[str, Any]]] = {}
        for bill in map(json.loads, subprocess.check_output(command).splitlines()):
            bills.setdefault(bill["answer_id"].partition("-")[0], []).append(bill)
        return bills

    def limit_file_size(self, size: int) -> None:
        for node in self.list_nodes("gateway"):
            with suppress(ProcessLookupError):
                limits = (size, resource.RLIM_INFINITY)
                resource.prlimit(node["pid"], resource.RLIMIT_FSIZE, limits)

    def delay_messages(self, paused: dict[str, Any]) -> None:
        """A lookup of leases waits for the paused worker, while late tokens of another one are in flight."""
        others = [node for node in self.list_nodes("decode") if node is not paused]
        end_time = time.monotonic() + FAULT_SECONDS
        while time.monotonic() < end_time:
            proxy = self.proxies[self.random.choice(others)["name"]]
            with self.inject_fault("pause-decode", paused), ExitStack() as undo:
                time.sleep(self.random.uniform(0.2, 0.4))
                for gateway in self.list_nodes("gateway"):
                    undo.enter_context(proxy.block_link(gateway["host"], True))
                time.sleep(self.random.uniform(0.25, 0.29))
            time.sleep(0.5)

    @contextmanager
    def inject_fault(self, kind: str, node: dict[str, Any]) -> Iterator[None]:
        with ExitStack() as undo:
            if kind == "kill-store":
                self.store.kill()
            elif kind == "partition":
                table, host = f"ip kvfleet_streams_{os.getpid()}", node["host"]
                peers = ", ".join(
                    peer["host"] for peer in self.nodes if peer is not node
                )
                rules = (
                    f"add table {table}; add chain {table} input {{ type filter hook input priority 0; }};"
                    f"add rule {table} input ip saddr {host} ip daddr {{ {peers} }} drop;"
                    f"add rule {table} input ip daddr {host} ip saddr {{ {peers} }} drop"
                )
                subprocess.run(["nft", rules], check=True)
                undo.callback(
                    subprocess.run, ["nft", f"delete table {table}"], check=True
                )
            elif kind == "proxy-partition":
                for proxy in self.proxies.values():
                    for is_outbound in (False, True):
                        undo.enter_context(proxy.block_link(node["host"], is_outbound))
            elif kind == "full-store":
                self.limit_file_size(self.random.choice(FULL_STORE_FILE_SIZES))
                undo.callback(self.limit_file_size, resource.RLIM_INFINITY)
            elif kind == "late-messages":
                self.delay_messages(node)
            elif kind.startswith("pause"):
                os.kill(node["pid"], signal.SIGSTOP)
                undo.callback(os.kill, node["pid"], signal.SIGCONT)
            else:
                self.counters_of_killed_nodes.update(self.read_counters([node]))
                os.kill(node["pid"], signal.SIGKILL)
            yield
        if kind == "kill-store":
            self.store = self.start_process(self.args.store_command)
        elif kind.startswith("kill"):
            self.restart_node(node)

    def inject_faults(self) -> int:
        """Return their count."""
        args, gateways = self.args, itertools.cycle(self.list_nodes("gateway"))
        fault_count = int(args.seconds // (FAULT_SECONDS + args.fault_gap_seconds))
        faults = list(itertools.islice(itertools.cycle(args.faults), fault_count))
        self.random.shuffle(faults)
        time.sleep(args.warm_up_seconds)
        for kinds in faults:
            end_time = time.monotonic() + FAULT_SECONDS
            with ExitStack() as undo:
                for kind in kinds:
                    if kind == "kill-node":
                        node = self.random.choice(self.nodes)
                    elif kind in DECODE_FAULTS:
                        node = self.random.choice(self.list_nodes("decode"))
                    else:
                        node = next(gateways)
                    undo.enter_context(self.inject_fault(kind, node))
                time.sleep(max(0, end_time - time.monotonic()))
            time.sleep(args.fault_gap_seconds)
        return fault_count


def build_request(
    conversation: Conversation, text: str, token_count: int
) -> tuple[str, dict[str, Any]]:
    items = [*conversation.items, {"role": "user", "content": text}]
    fields: dict[str, Any] = {
        "max_tokens": token_count,
        "ignore_eos": True,
        "stream": True,
    }
    if conversation.is_stored:
        return "/v1/responses", fields | {
            "input": items,
            "previous_response_id": conversation.previous_id,
            "background": True,
        }
    options = {"include_usage": True, "continuous_usage_stats": True}
    return "/v1/chat/completions", fields | {
        "messages": items,
        "stream_options": options,
    }


async def send_load(
    args: argparse.Namespace, urls: list[str], seed: int
) -> list[StreamRecord]:
    gateways, prose = Gateways(urls, seed), LoadGenerator([], seed)
    generator, idle = prose.random, prose.idle_conversations
    records: list[StreamRecord] = []
    samples: dict[int, tuple[str, dict[str, Any], StreamRecord]] = {}

    async def send_turn() -> None:
        if not idle or generator.random() < workload.UPLOAD_SHARE:
            conversation = Conversation(generator.random() < 0.5, [])
            token_count = workload.draw_document_tokens(generator)
        else:
            conversation = idle.pop(generator.randrange(len(idle)))
            token_count = workload.QUESTION_TOKENS - workload.OUTPUT_TOKENS
        path, fields = build_request(
            conversation, prose.generate_text(token_count), args.output_tokens
        )
        records.append(record := await gateways.read_stream(path, fields))
        if record.outcome and record.stall_seconds:
            samples[generator.randrange(REFERENCE_SAMPLE_COUNT)] = path, fields, record
        if record.outcome and conversation.is_stored:
            idle.append(Conversation(True, [], record.response_id))
        elif record.outcome:
            idle.append(
                Conversation(
                    False,
                    [
                        *fields["messages"],
                        {"role": "assistant", "content": record.text},
                    ],
                )
            )

    async def fetch_reference(
        path: str, fields: dict[str, Any], record: StreamRecord
    ) -> None:
        body = json.dumps(
            fields | {"stream": False, "background": False, "store": False}
        )
        status, reply = await gateways.fetch_json(path, OWNER_KEY, body)
        if status == 200:
            record.reference_text = (
                get_output_text(reply)
                if record.is_background
                else reply["choices"][0]["message"]["content"]
            )

    start_time, offset = time.monotonic(), 0.0
    async with asyncio.TaskGroup() as tasks:
        while offset < args.warm_up_seconds + args.seconds:
            await asyncio.sleep(start_time + offset - time.monotonic())
            tasks.create_task(send_turn())
            offset += generator.expovariate(args.rate / args.processes)
    async with asyncio.TaskGroup() as tasks:
        for sample in samples.values():
            tasks.create_task(fetch_reference(*sample))
            await asyncio.sleep(args.processes / args.rate)
    return records


def run_load_process(
    args: argparse.Namespace, urls: list[str], index: int, is_healed: Event
) -> list[StreamRecord]:
    seed = args.seed * args.processes + index
    if args.workload == "mixed":
        return asyncio.run(MixedLoad(args, urls, seed).send_load(is_healed))
    return asyncio.run(send_load(args, urls, seed))


async def check_store(urls: list[str], records: list[StreamRecord]) -> list[str]:
    gateways, violations = Gateways(urls, 0), list[str]()
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    for record in records:
        target = f"/v1/responses/{record.response_id}"
        status, stored = await gateways.fetch_json(target, OWNER_KEY)
        while status == 502 and time.monotonic() < deadline:
            await asyncio.sleep(1)
            status, stored = await gateways.fetch_json(target, OWNER_KEY)
        foreign_status, _ = await gateways.fetch_json(target, OTHER_KEY)
        violations += check_stored_response(
            record, stored if status == 200 else None, foreign_status
        )
    return violations


def count_uncached_tokens(usage: dict[str, Any]) -> int:
    prompt_tokens, cached_tokens, _ = get_token_counts(usage)
    return prompt_tokens - cached_tokens


def summarize_records(records: list[StreamRecord]) -> dict[str, Any]:
    stalls = sorted(stall for record in records for stall in record.stall_seconds)
    unfinished = [record for record in records if not record.outcome]
    return {
        "requests": len(records),
        "resumed_streams": sum(bool(record.stall_seconds) for record in records),
        "reconnects": len(stalls),
        "stall_ms_p50_p99_max": [
            round(1000 * stalls[int((len(stalls) - 1) * share)])
            for share in (0.5, 0.99, 1)
            if stalls
        ],
        "unfinished_with_text": sum(bool(record.text) for record in unfinished),
        "last_errors": Counter(
            (record.error_codes or ["none"])[-1] for record in unfinished
        ),
        "references": sum(record.reference_text is not None for record in records),
    }


def run_faults(args: argparse.Namespace) -> dict[str, Any]:
    with ExitStack() as stack:
        cluster, bills = Cluster(args, stack), {}
        # A forked process would inherit the proxies' connections.
        context = multiprocessing.get_context("spawn")
        is_healed = stack.enter_context(context.Manager()).Event()
        with ProcessPoolExecutor(args.processes, context) as pool:
            loads = [
                pool.submit(run_load_process, args, cluster.urls, index, is_healed)
                for index in range(args.processes)
            ]
            try:
                fault_count = cluster.inject_faults()
            finally:
                is_healed.set()
            records = [record for load in loads for record in load.result()]
        counters = cluster.read_counters(cluster.nodes)
        counters.update(cluster.counters_of_killed_nodes)
        cluster.restart_all()
        stored_records = [record for record in records if record.response_id]
        if args.workload == "mixed":
            asyncio.run(read_outcomes(Gateways(cluster.urls, 0), stored_records))
            violations, bills = Counter[str](), cluster.read_bills()
        else:
            violations = Counter(asyncio.run(check_store(cluster.urls, stored_records)))
    for record in records:
        record_bills = bills.get(record.answer_id, [])
        names = {
            *check_stream(record, args.output_tokens),
            *check_bills(record, record_bills),
        }
        names.update(check_replies(record) if record.replies else ())
        if names:
            print(f"{sorted(names)}: {record}, {record_bills}", file=sys.stderr)
        violations.update(names)
    return {
        "faults": fault_count,
        "chats": summarize_records(
            [
                record
                for record in records
                if not record.is_background and not record.response_id
            ]
        ),
        "background": summarize_records(
            [record for record in records if record.is_background]
        ),
        "stored_without_background": summarize_records(
            [record for record in stored_records if not record.is_background]
        ),
        "several_choices": summarize_records(
            [record for record in records if record.choice_count > 1]
        ),
        "flex": summarize_records(
            [record for record in records if record.tier == "flex"]
        ),
        "checked_bills": sum(record.answer_id in bills for record in records),
        **counters,
        "uncached_tokens_of_answers": sum(
            count_uncached_tokens(record.outcome["usage"])
            for record in records
            if record.outcome
        ),
        "stored_responses": len(stored_records),
        "violations": violations,
    }


def main() -> None:
    parser = workload.create_parser(__doc__)
    parser.add_argument("--binary", default="kvfleet")
    parser.add_argument(
        "--up-flags", type=shlex.split, default="--prefill 8 --decode 12"
    )
    parser.add_argument(
        "--store-command",
        type=shlex.split,
        help="starts the S3 server of gateway.response_store",
    )
    parser.add_argument(
        "--faults",
        nargs="+",
        type=lambda text: text.split("+"),
        default=[["kill"], ["pause"], ["partition"]],
    )
    parser.add_argument("--fault-gap-seconds", type=float, default=2)
    parser.add_argument("--workload", choices=["rated", "mixed"], default="rated")
    parser.add_argument("--output-tokens", type=int, default=workload.OUTPUT_TOKENS)
    parser.add_argument("--processes", type=int, default=4, help="that send the load")
    args = parser.parse_args()
    kinds = {kind for kinds in args.faults for kind in kinds}
    if unknown_kinds := kinds.difference(FAULTS):
        parser.error(f"--faults has {sorted(unknown_kinds)}, which are not in {FAULTS}")
    if "kill-store" in kinds and not args.store_command:
        parser.error("the fault kill-store needs --store-command")
    report = run_faults(args)
    print(json.dumps(report))
    sys.exit(bool(report["violations"]))


if __name__ == "__main__":
    main()
