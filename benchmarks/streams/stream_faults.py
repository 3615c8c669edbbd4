#!/usr/bin/env python3
"""Injects faults under a load like `rated`, of chats and background responses whose clients reconnect.

    benchmarks/streams/stream_faults.py --binary target/release/kvfleet --seconds 200

It starts its own cluster. At the end it kills every node, restarts the cluster, and reads each
stored response as its owner and as another tenant. It exits with 1 after a violation.

The faults `kill`, `pause` and `partition` hit the gateways in turn. `partition` needs root and `nft`.
`kill-node` hits any node, and `kill-store` the process of --store-command.
"""

import argparse
import asyncio
import itertools
import json
import os
import random
import re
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
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))

import text_load as workload
from conversation_load import Conversation, LoadGenerator
from stream_checker import check_stored_response, check_stream, get_output_text
from stream_client import OTHER_KEY, OWNER_KEY, Gateways, StreamRecord

FAULT_SECONDS, FAULT_GAP_SECONDS = 3, 2
REFERENCE_SAMPLE_COUNT = 50
START_TIMEOUT_SECONDS = 120
COUNTER_NAMES = [
    "prefill_tokens",
    "gateway_attachments",
    "gateway_migrations",
    "gateway_resumed_prefill_tokens",
]


class Cluster:
    def __init__(self, args: argparse.Namespace, stack: ExitStack) -> None:
        self.args, self.stack = args, stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.store = args.store_command and self.start_process(args.store_command)
        self.counters_of_killed_nodes: Counter[str] = Counter()
        self.start_nodes()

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
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        counters: Counter[str] = Counter()
        for node in nodes:
            with opener.open(node["admin_url"] + "/metrics") as page:
                text = page.read().decode()
            for name in COUNTER_NAMES:
                values = re.findall(rf"\nkvfleet_{name}_total\S* (\d+)", text)
                counters[name] += sum(map(int, values))
        return counters

    def restart_all(self) -> None:
        for node in self.nodes:
            os.kill(node["pid"], signal.SIGKILL)
        self.up.terminate()
        self.up.wait()
        self.start_nodes()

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
            elif kind == "pause":
                os.kill(node["pid"], signal.SIGSTOP)
                undo.callback(os.kill, node["pid"], signal.SIGCONT)
            else:
                self.counters_of_killed_nodes.update(self.read_counters([node]))
                os.kill(node["pid"], signal.SIGKILL)
            yield
        if kind == "kill-store":
            self.store = self.start_process(self.args.store_command)
        elif kind.startswith("kill"):
            node["pid"] = self.start_process(node["argv"]).pid

    def inject_faults(self) -> int:
        """Return their count."""
        args, generator = self.args, random.Random(self.args.seed)
        gateways = itertools.cycle(
            [node for node in self.nodes if node["role"] == "gateway"]
        )
        fault_count = int(args.seconds // (FAULT_SECONDS + FAULT_GAP_SECONDS))
        kinds = list(itertools.islice(itertools.cycle(args.faults), fault_count))
        generator.shuffle(kinds)
        time.sleep(args.warm_up_seconds)
        for kind in kinds:
            node = (
                generator.choice(self.nodes) if kind == "kill-node" else next(gateways)
            )
            with self.inject_fault(kind, node):
                time.sleep(FAULT_SECONDS)
            time.sleep(FAULT_GAP_SECONDS)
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
    args: argparse.Namespace, urls: list[str], index: int
) -> list[StreamRecord]:
    return asyncio.run(send_load(args, urls, args.seed * args.processes + index))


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
    name = "input_tokens" if "input_tokens" in usage else "prompt_tokens"
    return int(usage[name] - usage[f"{name}_details"]["cached_tokens"])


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
        cluster = Cluster(args, stack)
        with ProcessPoolExecutor(args.processes) as pool:
            loads = [
                pool.submit(run_load_process, args, cluster.urls, index)
                for index in range(args.processes)
            ]
            fault_count = cluster.inject_faults()
            records = [record for load in loads for record in load.result()]
        counters = cluster.read_counters(cluster.nodes)
        counters.update(cluster.counters_of_killed_nodes)
        cluster.restart_all()
        stored_records = [record for record in records if record.response_id]
        violations = Counter(asyncio.run(check_store(cluster.urls, stored_records)))
    for record in records:
        violations.update(check_stream(record, args.output_tokens))
    return {
        "faults": fault_count,
        "chats": summarize_records(
            [record for record in records if not record.is_background]
        ),
        "background": summarize_records(
            [record for record in records if record.is_background]
        ),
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
    kinds = ["kill", "pause", "partition"]
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=[*kinds, "kill-node", "kill-store"],
        default=kinds,
    )
    parser.add_argument("--output-tokens", type=int, default=workload.OUTPUT_TOKENS)
    parser.add_argument("--processes", type=int, default=4, help="that send the load")
    args = parser.parse_args()
    if "kill-store" in args.faults and not args.store_command:
        parser.error("the fault kill-store needs --store-command")
    report = run_faults(args)
    print(json.dumps(report))
    sys.exit(bool(report["violations"]))


if __name__ == "__main__":
    main()
