"""Finds the highest request rate at which four engines give 99% of requests a good answer.

Requests arrive at random and ask about a random document of a corpus; one in ten brings a new
document. The `large` corpus is three times the memory of all engines, and the `small` one fits in
half of it. Each rate is the previous one times or divided by the square root of two.
"""

import argparse
import itertools
import json
import math
import os
import random
import statistics
import time
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from harness import (
    Cluster,
    Timing,
    divide_cores,
    get_text,
    open_directory,
    read_documents,
    start_engines,
    start_vllm_cluster,
    time_completion,
)
from peers import start_mooncake_engines, start_router

ENGINE_COUNT = 4
# About 3,000 tokens, or 24 blocks.
DOCUMENT_CHARACTERS = 9000
CACHE_BLOCKS = 96
CORPUS_SIZES = {"large": 48, "small": 8}
STORE_BYTES_PER_ENGINE = 6 << 30
NEW_DOCUMENT_PERIOD = 10
OUTPUT_TOKENS = 16
# About twice a cold prefill, and five times a decode step, on 7 cores.
FIRST_TOKEN_TARGET_SECONDS = 6.0
TOKEN_INTERVAL_TARGET_SECONDS = 0.25
MIN_RATE = 0.3

TEXT = " ".join(" ".join(read_documents()).split())


def build_prompt(document_name: str, question_index: int) -> str:
    offset = random.Random(document_name).randrange(len(TEXT) - DOCUMENT_CHARACTERS)
    # The name comes first and starts at random, so that documents share no prefix.
    title = f"{random.Random(document_name).getrandbits(64):x}"
    document = TEXT[offset : offset + DOCUMENT_CHARACTERS]
    return f"{title}\n{document}\n\nQuestion {question_index}: what does this text say?\nAnswer:"


def send_request(url: str, prompt: str) -> Timing | None:
    try:
        return time_completion(url, prompt, max_tokens=OUTPUT_TOKENS, ignore_eos=True)
    except (OSError, RuntimeError):
        return None


def is_good(timing: Timing | None) -> bool:
    return (
        timing is not None
        and timing.first_token_seconds <= FIRST_TOKEN_TARGET_SECONDS
        and timing.decode_seconds <= TOKEN_INTERVAL_TARGET_SECONDS * (OUTPUT_TOKENS - 1)
    )


def measure_prediction_error(cluster: Cluster, timing: Timing) -> float:
    """Return the predicted time to the first token over the measured one, less 1."""
    for scheduler in cluster.get_nodes("scheduler"):
        with suppress(urllib.error.HTTPError):
            for record in json.loads(
                get_text(f"{scheduler['admin_url']}/requests/{timing.request_id}")
            ):
                if record.get("state") == "admitted":
                    return float(
                        record["explanation"]["predicted_first_token_seconds"]
                        / timing.first_token_seconds
                        - 1
                    )
    raise RuntimeError(f"no scheduler has admitted the request {timing.request_id}")


def run_rate(
    url: str, cluster: Cluster | None, corpus: str, rate: float, seconds: float
) -> bool:
    generator = random.Random(f"{corpus} {rate:.2f}")
    arrival_times = sorted(
        generator.uniform(0, seconds) for _ in range(round(rate * seconds))
    )
    with ThreadPoolExecutor(len(arrival_times)) as executor:
        start_time, futures = time.monotonic(), []
        for index, arrival_time in enumerate(arrival_times):
            is_new = index % NEW_DOCUMENT_PERIOD == NEW_DOCUMENT_PERIOD // 2
            name = (
                f"{rate:.2f} {index}"
                if is_new
                else generator.randrange(CORPUS_SIZES[corpus])
            )
            time.sleep(max(0, start_time + arrival_time - time.monotonic()))
            futures.append(
                executor.submit(
                    send_request, url, build_prompt(f"{corpus} {name}", index)
                )
            )
    timings = [future.result() for future in futures]
    completed = [timing for timing in timings if timing]
    good_count = sum(map(is_good, timings))
    first_token_seconds = statistics.median(
        timing.first_token_seconds for timing in completed
    )
    late_count = sum(
        timing.first_token_seconds > FIRST_TOKEN_TARGET_SECONDS for timing in completed
    )
    line = f"{corpus} {rate:.2f}/s: {good_count}/{len(timings)} good, {len(timings) - len(completed)} refused"
    line += f", {late_count} late, median TTFT {first_token_seconds:.2f} s"
    if cluster:
        errors = [measure_prediction_error(cluster, timing) for timing in completed]
        line += f", prediction error {statistics.median(map(abs, errors)):.0%} (signed {statistics.median(errors):.0%})"
    print(line, flush=True)
    return good_count >= 0.99 * len(timings)


def find_capacity(
    url: str, cluster: Cluster | None, corpus: str, rate: float, seconds: float
) -> float:
    def store_document(index: int) -> None:
        while not send_request(url, build_prompt(f"{corpus} {index}", -1)):
            time.sleep(1)

    with ThreadPoolExecutor(ENGINE_COUNT) as executor:
        list(executor.map(store_document, range(CORPUS_SIZES[corpus])))
    is_rising = run_rate(url, cluster, corpus, rate, seconds)
    for step in itertools.count(1):
        next_rate = rate * math.sqrt(2) ** (step if is_rising else -step)
        if next_rate < MIN_RATE:
            break
        if run_rate(url, cluster, corpus, next_rate, seconds) != is_rising:
            return next_rate / math.sqrt(2) if is_rising else next_rate
    return 0


def start_system(
    stack: ExitStack, directory: Path, system: str, prefill_count: int
) -> tuple[str, Cluster | None]:
    if system == "kvfleet":
        flags = [
            *("--prefill", prefill_count, "--decode", ENGINE_COUNT - prefill_count),
            *("--dram-capacity", STORE_BYTES_PER_ENGINE, "--ssd-capacity", 0),
            *(
                "--set",
                f"requests.first_token_target={FIRST_TOKEN_TARGET_SECONDS * 1e3:.0f}ms",
            ),
            *(
                "--set",
                f"requests.token_interval_target={TOKEN_INTERVAL_TARGET_SECONDS * 1e3:.0f}ms",
            ),
        ]
        cluster = stack.enter_context(
            start_vllm_cluster(directory, *flags, cache_blocks=CACHE_BLOCKS)
        )
        return cluster.get_url(), cluster
    cores = divide_cores(ENGINE_COUNT, len(os.sched_getaffinity(0)) // 8)
    engines = stack.enter_context(
        start_mooncake_engines(directory, cores, CACHE_BLOCKS, STORE_BYTES_PER_ENGINE)
        if system == "mooncake"
        else start_engines(directory, [None] * ENGINE_COUNT, cores, CACHE_BLOCKS)
    )
    return stack.enter_context(start_router(directory, engines)), None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "system",
        choices=["kvfleet", "router", "mooncake"],
        help="mooncake is behind the router too",
    )
    parser.add_argument(
        "--prefill", type=int, default=2, help="kvfleet's prefill engines"
    )
    parser.add_argument("--seconds", type=float, default=25, help="for each rate")
    for corpus in CORPUS_SIZES:
        parser.add_argument(
            f"--{corpus}",
            type=float,
            default=2,
            help="the first rate; 0 skips this corpus",
        )
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = stack.enter_context(open_directory())
        url, cluster = start_system(
            stack, directory, arguments.system, arguments.prefill
        )
        for corpus in CORPUS_SIZES:
            if rate := getattr(arguments, corpus):
                capacity = find_capacity(url, cluster, corpus, rate, arguments.seconds)
                print(
                    f"{arguments.system}, {corpus} corpus: {capacity:.2f} requests/s",
                    flush=True,
                )


if __name__ == "__main__":
    main()
