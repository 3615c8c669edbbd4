"""Holds conversations about the project's documents through the gateway, with the `openai` client.

Every answer is compared with that of one vLLM server that has no cache. With --faults, engines and
workers are killed and paused while they stream, and blocks are corrupted on SSD.
"""

import argparse
import functools
import itertools
import json
import os
import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import openai
import psutil  # type: ignore[import-untyped]
from harness import (
    LOG_PROBABILITY_TOLERANCE,
    MODEL,
    Cluster,
    divide_cores,
    get_text,
    is_healthy,
    open_directory,
    pause_processes,
    post_json,
    read_documents,
    read_metric,
    retry_after_stall,
    start_engines,
    start_vllm_cluster,
    use_cores,
    wait_until,
)

QUESTIONS = [
    "What is this text about?",
    "Which numbers does it give?",
    "What can go wrong, according to the text?",
    "Summarize it for an operator.",
    "Which term would a newcomer not know?",
]
MAX_TOKENS = 48
DEADLINE_SECONDS = 120
MAX_REFUSAL_MILLISECONDS = 50
# Longer than `worker.engine_timeout` with its allowance for the running work.
PAUSE_SECONDS = 12


@dataclass
class Answer:
    messages: list[Any]
    text: str = ""
    token_ids: list[int] = field(default_factory=list)
    finish_reasons: list[str] = field(default_factory=list)
    prompt_token_ids: list[int] = field(default_factory=list)
    cached_tokens: int = 0


def stream_answer(
    url: str,
    messages: list[Any],
    on_token: Callable[[], object] = lambda: None,
    deadline_seconds: int = DEADLINE_SECONDS,
    **options: Any,
) -> Answer:
    answer = Answer(list(messages))
    with openai.OpenAI(base_url=f"{url}/v1", api_key="unused", max_retries=0) as client:
        create_stream = functools.partial(
            client.chat.completions.create,
            model=MODEL,
            messages=messages,
            stream=True,
            stream_options={"include_usage": True},
            extra_body={
                "return_token_ids": True,
                "max_tokens": MAX_TOKENS,
                "temperature": 0,
            }
            | options,
            extra_headers={"x-request-timeout-ms": str(deadline_seconds * 1000)},
        )
        for chunk in retry_after_stall(create_stream):
            fields = chunk.model_dump()
            answer.prompt_token_ids += fields.get("prompt_token_ids") or []
            for choice in fields["choices"]:
                answer.text += choice["delta"]["content"] or ""
                answer.token_ids += choice.get("token_ids") or []
                answer.finish_reasons += filter(None, [choice["finish_reason"]])
                if answer.token_ids:
                    on_token()
            if usage := fields["usage"]:
                answer.cached_tokens = usage["prompt_tokens_details"]["cached_tokens"]
    return answer


def compare_answer(engine_url: str, answer: Answer, **options: Any) -> str:
    """Return `equal`, `near tie`, or a verdict that starts with `VIOLATION`."""
    body = {"messages": answer.messages, "max_tokens": MAX_TOKENS, "temperature": 0}
    body |= {"logprobs": True, "top_logprobs": 2, "return_token_ids": True, **options}
    response = post_json(f"{engine_url}/v1/chat/completions", body)
    if answer.prompt_token_ids != response["prompt_token_ids"]:
        return "VIOLATION P1: the prompt's tokens differ"
    (choice,) = response["choices"]
    for index, (token, expected) in enumerate(
        zip(answer.token_ids, choice["token_ids"], strict=False)
    ):
        if token != expected:
            top = choice["logprobs"]["content"][index]["top_logprobs"]
            *_, second, first = sorted(entry["logprob"] for entry in top)
            gap = first - second
            return (
                "near tie"
                if gap <= LOG_PROBABILITY_TOLERANCE
                else f"VIOLATION P1: gap {gap}"
            )
    actual = (answer.token_ids, answer.text, answer.finish_reasons)
    reference = (
        choice["token_ids"],
        choice["message"]["content"] or "",
        [choice["finish_reason"]],
    )
    return (
        "equal" if actual == reference else f"VIOLATION P1: {actual} is not {reference}"
    )


def request_answer(url: str, messages: list[Any], outcomes: list[str]) -> Answer:
    """Retry refusals and failures, and record the outcome of each request."""
    while True:
        start_time = time.monotonic()
        try:
            answer = stream_answer(url, messages)
            outcomes.append("completed")
            return answer
        except openai.APIError as error:
            body: Any = error.body
            if not (isinstance(body, dict) and body.get("retryable")):
                outcomes.append(f"VIOLATION P2: {error!r}")
                raise
            outcomes.append(f"{body['type']} ({body['code']})")
            if isinstance(error, openai.APIStatusError):
                milliseconds = float(
                    error.response.headers.get("x-refused-after-ms", 0)
                )
                if milliseconds > MAX_REFUSAL_MILLISECONDS:
                    outcomes.append(f"VIOLATION P3: refused after {milliseconds} ms")
        finally:
            if time.monotonic() - start_time > DEADLINE_SECONDS:
                outcomes.append("VIOLATION P2: past the deadline")
        time.sleep(1)


def read_state(node: Any) -> Any:
    return json.loads(get_text(node["admin_url"] + "/state"))


def get_engine(cluster: Cluster, worker: Any) -> Any:
    engines = cluster.read_manifest()["engines"]
    return next(engine for engine in engines if engine["worker"] == worker["name"])


def list_engine_processes(engine: Any) -> list[int]:
    """Return the API server, then its descendants. The last and largest runs the model."""
    children = psutil.Process(engine["pid"]).children(recursive=True)
    children.sort(key=lambda child: child.memory_info().rss)
    return [engine["pid"], *(child.pid for child in children)]


def find_busy_worker(cluster: Cluster, role: str) -> Any:
    workers = cluster.get_nodes(role)
    random.shuffle(workers)
    for worker in workers:
        if read_state(worker)["reservation_count"]:
            return worker
    return None


def corrupt_blocks(worker: Any) -> None:
    """Change one byte in each MiB of the SSD tier."""
    path = max(Path(worker["data_dir"]).iterdir(), key=lambda path: path.stat().st_size)
    with path.open("r+b", buffering=0) as file:
        for offset in range(1 << 19, path.stat().st_size, 1 << 20):
            os.pwrite(
                file.fileno(),
                bytes([os.pread(file.fileno(), 1, offset)[0] ^ 64]),
                offset,
            )


def inject_fault(cluster: Cluster, fault: str, worker: Any) -> None:
    """Return once the worker serves again. `up --restart` restarts what is killed."""
    processes = list_engine_processes(get_engine(cluster, worker))
    paused = {
        "pause engine": processes,
        "hang model": processes[-1:],
        "pause worker": [worker["pid"]],
    }
    if fault in paused:
        with pause_processes(paused[fault]):
            time.sleep(PAUSE_SECONDS)
    elif fault == "corrupt blocks":
        for holder in cluster.get_nodes("prefill", "decode"):
            corrupt_blocks(holder)
    else:
        os.kill(
            {"kill engine": processes[0], "kill worker": worker["pid"]}[fault],
            signal.SIGKILL,
        )
        time.sleep(2)
    wait_until(
        f"{worker['name']} is back", lambda: is_healthy(worker["admin_url"]), 300
    )


def inject_faults(
    cluster: Cluster, is_finished: threading.Event, injected: list[str]
) -> None:
    faults = [
        "kill worker",
        "hang model",
        "corrupt blocks",
        "kill engine",
        "pause worker",
        "pause engine",
    ]
    for fault, role in itertools.cycle(
        itertools.product(faults, ["decode", "prefill"])
    ):
        is_finished.wait(4)
        while not (worker := find_busy_worker(cluster, role)):
            if is_finished.wait(0.1):
                return
        print(f"{time.strftime('%T')} {fault}: {worker['name']}", flush=True)
        injected.append(f"{fault} ({role})")
        inject_fault(cluster, fault, worker)


def run_conversations(
    cluster: Cluster, reference_url: str, arguments: argparse.Namespace
) -> Any:
    text = "\n\n".join(read_documents())
    outcomes: list[str] = []
    injected: list[str] = []
    answers: list[Answer] = []
    verdicts: list[Future[str]] = []

    def hold_conversation(index: int) -> None:
        generator = random.Random(index)
        # Several conversations are about each document, long after each other.
        document = text[index % 8 * 9000 :][: generator.randint(1200, 3500)]
        messages: list[Any] = [{"role": "system", "content": document}]
        for question in generator.sample(QUESTIONS, len(QUESTIONS)):
            messages.append({"role": "user", "content": question})
            answers.append(
                answer := request_answer(cluster.get_url(), messages, outcomes)
            )
            verdicts.append(checkers.submit(compare_answer, reference_url, answer))
            messages.append({"role": "assistant", "content": answer.text})

    is_finished = threading.Event()
    with (
        ThreadPoolExecutor(8) as checkers,
        ThreadPoolExecutor(arguments.concurrency) as clients,
    ):
        with ThreadPoolExecutor(1) as injector:
            faults = arguments.faults and injector.submit(
                inject_faults, cluster, is_finished, injected
            )
            try:
                list(clients.map(hold_conversation, range(arguments.conversations)))
            finally:
                is_finished.set()
        if faults:
            faults.result()
    workers = cluster.get_nodes("prefill", "decode")
    counts = ["reservation_count", "pin_count", "pin_violation_count"]
    wait_until(
        "no worker has a reservation, a pin or a violation of P4",
        lambda: (
            not any(read_state(worker)[name] for worker in workers for name in counts)
        ),
    )
    return {
        "outcomes": Counter(outcomes),
        "answers": Counter(verdict.result() for verdict in verdicts),
        "output_tokens": sum(len(answer.token_ids) for answer in answers),
        "prompt_tokens": sum(len(answer.prompt_token_ids) for answer in answers),
        "cached_tokens": sum(answer.cached_tokens for answer in answers),
        "faults": Counter(injected),
        "migrations": read_metric(
            cluster.get_nodes("gateway")[0]["admin_url"],
            "kvfleet_gateway_migrations_total",
        ),
        "checksum_failures": sum(
            read_metric(node["admin_url"], "kvfleet_checksum_failures_total")
            for node in workers
        ),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--conversations", type=int, default=42, help="each has 5 turns"
    )
    parser.add_argument("--concurrency", type=int, default=6)
    parser.add_argument("--faults", action="store_true")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = stack.enter_context(open_directory())
        reference_cores, *parts = divide_cores(4)
        (reference,) = stack.enter_context(
            start_engines(
                directory,
                [None],
                [reference_cores],
                flags=["--no-enable-prefix-caching"],
            )
        )
        # The small DRAM tier sends blocks to SSD.
        flags = ["--prefill", 2, "--decode", 2, "--restart", "--dram-capacity", "200MB"]
        with use_cores([core for part in parts for core in part]):
            cluster = stack.enter_context(
                start_vllm_cluster(directory, *flags, "--ssd-capacity", "1GB")
            )
        report = json.dumps(run_conversations(cluster, reference.url, arguments))
    print(report)
    raise SystemExit("VIOLATION" in report)


if __name__ == "__main__":
    main()
