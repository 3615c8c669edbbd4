"""Finds the highest request rate at which four engines give 99% of requests a good answer.

Requests arrive at random and ask about a random document of a corpus; one in ten brings a new
document. The `large` corpus is three times the memory of all engines, and the `small` one fits in
half of it. Each rate is the previous one times or divided by the square root of two, and a last one
lies between the highest that passed and the lowest that failed.

All engines run on this machine, unless you start the command on each of four with --hosts and its own
--index. The first machine sends the requests. LOG_DIRECTORY keeps a record of each in requests.jsonl.
"""

import argparse
import json
import math
import random
import re
import socket
import statistics
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict, dataclass
from typing import TextIO

from deployment import ENGINE_COUNT, Deployment, Port
from harness import (
    Timing,
    get_text,
    open_directory,
    read_documents,
    time_completion,
    wait_until,
)

# About 3,000 tokens, or 24 blocks.
DOCUMENT_CHARACTERS = 9000
CORPUS_SIZES = {"large": 48, "small": 8}
NEW_DOCUMENT_PERIOD = 10
OUTPUT_TOKENS = 16
# About twice a cold prefill, and five times a decode step, on 7 cores.
FIRST_TOKEN_TARGET_SECONDS = 6.0
TOKEN_INTERVAL_TARGET_SECONDS = 0.25
TARGET_SETTINGS = [
    f"requests.first_token_target={FIRST_TOKEN_TARGET_SECONDS * 1e3:.0f}ms",
    f"requests.token_interval_target={TOKEN_INTERVAL_TARGET_SECONDS * 1e3:.0f}ms",
]
MIN_RATE = 0.2

TEXT = " ".join(" ".join(read_documents()).split())


def build_prompt(document_name: str, question_index: int) -> str:
    offset = random.Random(document_name).randrange(len(TEXT) - DOCUMENT_CHARACTERS)
    # The name comes first and starts at random, so that documents share no prefix.
    title = f"{random.Random(document_name).getrandbits(64):x}"
    document = TEXT[offset : offset + DOCUMENT_CHARACTERS]
    return f"{title}\n{document}\n\nQuestion {question_index}: what does this text say?\nAnswer:"


@dataclass
class Result:
    # "good", "late" for the first token, "slow" for the others, or the error.
    outcome: str
    timing: Timing | None = None
    predicted_first_token_seconds: float | None = None


def send_request(url: str, prompt: str) -> Result:
    try:
        timing = time_completion(url, prompt, max_tokens=OUTPUT_TOKENS, ignore_eos=True)
    except (OSError, RuntimeError) as error:
        # An HTTP error's note has the body.
        code = re.search(r'"code":"(\w+)"', "".join(getattr(error, "__notes__", [])))
        return Result(code[1] if code else str(error))
    if timing.first_token_seconds > FIRST_TOKEN_TARGET_SECONDS:
        return Result("late", timing)
    if timing.decode_seconds > TOKEN_INTERVAL_TARGET_SECONDS * (OUTPUT_TOKENS - 1):
        return Result("slow", timing)
    return Result("good", timing)


def read_prediction(scheduler_url: str, timing: Timing) -> float:
    """Return the time to the first token that the request's first plan predicted."""
    records = json.loads(get_text(f"{scheduler_url}/requests/{timing.request_id}"))
    predictions = (
        record["explanation"]["predicted_first_token_seconds"] for record in records
    )
    return float(next(filter(None, predictions)))


def summarize_results(results: list[Result]) -> str:
    outcomes = Counter(result.outcome for result in results)
    parts = [f"{outcomes.pop('good', 0)}/{len(results)} good"]
    parts += [f"{count} {outcome}" for outcome, count in outcomes.items()]
    if timings := [result.timing for result in results if result.timing]:
        median = statistics.median(timing.first_token_seconds for timing in timings)
        hit_share = statistics.mean(timing.cached_tokens > 0 for timing in timings)
        parts += [f"{hit_share:.0%} hits", f"median TTFT {median:.2f} s"]
    if errors := [
        result.predicted_first_token_seconds / result.timing.first_token_seconds - 1
        for result in results
        if result.timing and result.predicted_first_token_seconds
    ]:
        parts.append(
            f"prediction error {statistics.median(map(abs, errors)):.0%} "
            f"(signed {statistics.median(errors):.0%})"
        )
    return ", ".join(parts)


@dataclass
class Workload:
    url: str
    scheduler_url: str | None
    corpus: str
    seconds: float
    seed: int
    passing_outcomes: set[str]
    record_file: TextIO

    def store_document(self, index: int) -> None:
        prompt = build_prompt(f"{self.corpus} {index}", -1)
        wait_until(
            f"document {index} is served", lambda: send_request(self.url, prompt).timing
        )

    def send_requests(self, rate: float) -> list[Result]:
        generator = random.Random(f"{self.corpus} {rate:.2f} {self.seed}")
        arrival_times = sorted(
            generator.uniform(0, self.seconds)
            for _ in range(math.ceil(rate * self.seconds))
        )
        with ThreadPoolExecutor(len(arrival_times)) as executor:
            start_time, futures = time.monotonic(), []
            for index, arrival_time in enumerate(arrival_times):
                is_new = index % NEW_DOCUMENT_PERIOD == NEW_DOCUMENT_PERIOD // 2
                name = (
                    f"{rate:.2f} {index}"
                    if is_new
                    else generator.randrange(CORPUS_SIZES[self.corpus])
                )
                prompt = build_prompt(f"{self.corpus} {name}", index)
                time.sleep(max(0, start_time + arrival_time - time.monotonic()))
                futures.append(executor.submit(send_request, self.url, prompt))
        return [future.result() for future in futures]

    def run_rate(self, rate: float) -> bool:
        results = self.send_requests(rate)
        for result in results:
            if self.scheduler_url and result.timing:
                result.predicted_first_token_seconds = read_prediction(
                    self.scheduler_url, result.timing
                )
            record = {"corpus": self.corpus, "rate": rate, **asdict(result)}
            print(json.dumps(record), file=self.record_file, flush=True)
        print(f"{self.corpus} {rate:.2f}/s: {summarize_results(results)}", flush=True)
        return sum(
            result.outcome in self.passing_outcomes for result in results
        ) >= 0.99 * len(results)

    def find_capacity(self, rate: float) -> float:
        with ThreadPoolExecutor(ENGINE_COUNT) as executor:
            list(executor.map(self.store_document, range(CORPUS_SIZES[self.corpus])))
        is_rising = self.run_rate(rate)
        factor = math.sqrt(2 if is_rising else 0.5)
        while (next_rate := rate * factor) >= MIN_RATE:
            if self.run_rate(next_rate) != is_rising:
                middle_rate = math.sqrt(rate * next_rate)
                return (
                    middle_rate if self.run_rate(middle_rate) else min(rate, next_rate)
                )
            rate = next_rate
        return 0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_argument = parser.add_argument
    add_argument(
        "system",
        choices=["kvfleet", "router", "mooncake", "connector"],
        help="the last two are the router with Mooncake's connector, and with kvfleet's",
    )
    add_argument("--prefill", type=int, default=2, help="kvfleet's prefill engines")
    add_argument("--seconds", type=float, default=60, help="for each rate")
    add_argument("--seed", type=int, default=0, help="of the arrivals")
    add_argument("--allow-slow", action="store_true", help="judge only first tokens")
    for corpus in CORPUS_SIZES:
        add_argument(f"--{corpus}", type=float, default=2, help="first rate; 0 skips")
    add_argument("--hosts", nargs=ENGINE_COUNT, default=["127.0.0.1"] * ENGINE_COUNT)
    add_argument("--index", type=int, choices=range(ENGINE_COUNT), help="in --hosts")
    add_argument("--certificates", help="a directory from `kvfleet certs`")
    add_argument("--base-port", type=int, default=7400, help="the first of 24 ports")
    add_argument("--reserved-cores", type=int, default=2, help="not for engines")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with ExitStack() as stack:
        deployment = Deployment(
            stack,
            stack.enter_context(open_directory()),
            [socket.gethostbyname(host) for host in arguments.hosts],
            range(ENGINE_COUNT) if arguments.index is None else [arguments.index],
            arguments.base_port,
            arguments.reserved_cores,
            arguments.certificates,
        )
        if deployment.is_first:
            deployment.open_barrier()
        scheduler_url = None
        match arguments.system:
            case "kvfleet":
                url = deployment.start_kvfleet_system(
                    arguments.prefill, TARGET_SETTINGS
                )
                scheduler_url = (
                    f"http://{deployment.get_loopback_address(Port.SCHEDULER_ADMIN)}"
                )
            case "router":
                url = deployment.start_plain_system()
            case "mooncake":
                url = deployment.start_mooncake_system()
            case "connector":
                url = deployment.start_connector_system()
        if not deployment.is_first:
            return deployment.wait_for_first_machine()
        record_file = stack.enter_context(
            (deployment.directory / "requests.jsonl").open("w")
        )
        for corpus in CORPUS_SIZES:
            if rate := getattr(arguments, corpus):
                workload = Workload(
                    url,
                    scheduler_url,
                    corpus,
                    arguments.seconds,
                    arguments.seed,
                    {"good", "slow"} if arguments.allow_slow else {"good"},
                    record_file,
                )
                capacity = workload.find_capacity(rate)
                print(
                    f"{arguments.system}, {corpus} corpus: {capacity:.2f} requests/s",
                    flush=True,
                )


if __name__ == "__main__":
    main()
