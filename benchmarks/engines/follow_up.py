"""Times a cold prompt on one engine, then a follow-up with 32 new tokens on another.

The systems take turns on the same cores: the pool connector, vLLM's `MooncakeStoreConnector`, and
the whole path with one prefill and one decode engine. Each cold prompt gets several follow-ups, and
the second engine's own cache is reset before each. Times are medians and ranges, in ms.
"""

import argparse
import os
import re
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass

from harness import (
    BLOCK_TOKENS,
    Engine,
    build_pool_connector_config,
    divide_cores,
    open_directory,
    post_json,
    read_metric,
    start_engines,
    start_pool,
    start_vllm_cluster,
    time_completion,
    tokenize_documents,
)
from peers import start_mooncake_engines

NEW_TOKENS = 32
# Each holds a prompt of the model's whole context, 64 blocks.
CACHE_BLOCKS = 72
STORE_BYTES = 1 << 30
# Saves end in this time.
SAVE_SECONDS = 1.5
# Idle threads stop spinning in this time, and metrics reach the API server.
IDLE_SECONDS = 0.3


@dataclass
class System:
    cold_url: str
    follow_up_url: str
    # The server that loads the blocks.
    reader_url: str
    # None where a connector's load is only a part of the transfer.
    timed_reader: Engine | None


def read_load_seconds(engine: Engine | None) -> float:
    """Return the total time of the engine's loads, as its connector reports it."""
    if engine is None:
        return 0
    milliseconds = re.findall(
        r"Loaded \d+ of \d+ blocks in (\S+) ms", engine.process.log_path.read_text()
    )
    metric = "vllm:mooncake_store_operation_time_seconds_sum"
    return sum(map(float, milliseconds)) / 1e3 + read_metric(
        engine.url, metric, 'operation="load_get"'
    )


def start_systems(stack: ExitStack) -> dict[str, System]:
    os.environ["VLLM_SERVER_DEV_MODE"] = "1"
    directory = stack.enter_context(open_directory())
    cores = divide_cores(2, len(os.sched_getaffinity(0)) // 8)
    pool = stack.enter_context(start_pool(directory / "pool", STORE_BYTES))
    configs = [build_pool_connector_config(pool)] * 2
    with ThreadPoolExecutor() as executor:
        pairs = executor.map(
            stack.enter_context,
            [
                start_engines(directory, configs, cores, CACHE_BLOCKS),
                start_mooncake_engines(directory, cores, CACHE_BLOCKS, STORE_BYTES),
            ],
        )
        systems = {
            name: System(writer.url, reader.url, reader.url, reader)
            for name, (writer, reader) in zip(
                ["connector", "mooncake"], pairs, strict=True
            )
        }
    # This starts last, because it measures its engines' speed.
    cluster = stack.enter_context(
        start_vllm_cluster(directory, "--ssd-capacity", 0, cache_blocks=CACHE_BLOCKS)
    )
    reader_url = cluster.read_manifest()["engines"][1]["url"]
    return systems | {
        "whole path": System(cluster.get_url(), cluster.get_url(), reader_url, None)
    }


def measure_prompt(
    system: System, prompt: list[int], follow_up_count: int
) -> Iterator[tuple[str, float]]:
    """Yield the kind and the seconds of each measurement."""
    cached_count = len(prompt) - NEW_TOKENS
    options = {"max_tokens": 1, "cache_salt": os.urandom(8).hex()}
    timing = time_completion(system.cold_url, prompt[: cached_count + 1], **options)
    yield "cold", timing.first_token_seconds
    time.sleep(SAVE_SECONDS)
    for index in range(follow_up_count):
        if not post_json(f"{system.reader_url}/reset_prefix_cache", {})["success"]:
            raise RuntimeError(f"{system.reader_url} did not reset its cache")
        load_seconds = read_load_seconds(system.timed_reader)
        timing = time_completion(system.follow_up_url, prompt, **options)
        if timing.cached_tokens != cached_count:
            raise RuntimeError(
                f"{system} had {timing.cached_tokens} cached tokens, not {cached_count}"
            )
        yield (
            "repeated follow-up" if index else "first follow-up",
            timing.first_token_seconds,
        )
        time.sleep(IDLE_SECONDS)
        if system.timed_reader:
            yield "load", read_load_seconds(system.timed_reader) - load_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--rounds", type=int, default=3, help="after one prompt that warms up"
    )
    parser.add_argument(
        "--follow-ups", type=int, default=3, help="for each cold prompt"
    )
    parser.add_argument("--tokens", type=int, nargs="+", default=[4000, 8000])
    arguments = parser.parse_args()
    samples: dict[str, list[float]] = defaultdict(list)
    with ExitStack() as stack:
        systems = start_systems(stack)
        tokens = tokenize_documents(systems["connector"].cold_url)
        for system in systems.values():
            list(measure_prompt(system, tokens[: 8 * BLOCK_TOKENS + NEW_TOKENS], 2))
        for token_count in arguments.tokens * arguments.rounds:
            prompt = tokens[: token_count // BLOCK_TOKENS * BLOCK_TOKENS + NEW_TOKENS]
            for name, system in systems.items():
                for kind, seconds in measure_prompt(
                    system, prompt, arguments.follow_ups
                ):
                    samples[f"{token_count} {name} {kind}"].append(seconds * 1e3)
    for label, values in samples.items():
        print(
            f"{label}: {statistics.median(values):.1f} ({min(values):.1f}-{max(values):.1f})"
        )


if __name__ == "__main__":
    main()
