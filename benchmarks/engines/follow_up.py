"""Times a cold prompt on one engine, then a follow-up with 32 new tokens on another.

The systems take turns on the same cores: the pool connector, vLLM's `MooncakeStoreConnector`, and
the whole path with one prefill and one decode engine. Times are medians and ranges, in ms.
"""

import argparse
import os
import re
import statistics
import time
from collections import defaultdict
from contextlib import ExitStack

from harness import (
    BLOCK_TOKENS,
    Engine,
    build_pool_connector_config,
    divide_cores,
    open_directory,
    open_request,
    read_metric,
    start_engines,
    start_pool,
    start_vllm_cluster,
    time_completion,
    tokenize_documents,
)
from peers import start_mooncake_engines

NEW_TOKENS = 32
CACHE_BLOCKS = 256
STORE_BYTES = 3 << 30
# Saves end in this time, and idle threads stop spinning.
PAUSE_SECONDS = 1.5


def read_load_seconds(engine: Engine) -> float:
    """Return the total time of the engine's loads, as its connector reports it."""
    milliseconds = re.findall(
        r"Loaded \d+ of \d+ blocks in (\S+) ms", engine.process.log_path.read_text()
    )
    metric = "vllm:mooncake_store_operation_time_seconds_sum"
    return sum(map(float, milliseconds)) / 1e3 + read_metric(
        engine.url, metric, 'operation="load_get"'
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=5, help="after one that warms up")
    parser.add_argument("--tokens", type=int, nargs="+", default=[4000, 8000])
    arguments = parser.parse_args()
    samples: dict[str, list[float]] = defaultdict(list)
    with ExitStack() as stack:
        directory = stack.enter_context(open_directory())
        cores = divide_cores(2, len(os.sched_getaffinity(0)) // 8)
        pool = stack.enter_context(start_pool(directory / "pool", STORE_BYTES))
        configs = [build_pool_connector_config(pool)] * 2
        pairs = {
            "connector": stack.enter_context(
                start_engines(directory, configs, cores, CACHE_BLOCKS)
            ),
            "mooncake": stack.enter_context(
                start_mooncake_engines(directory, cores, CACHE_BLOCKS, STORE_BYTES)
            ),
        }
        os.environ["VLLM_SERVER_DEV_MODE"] = "1"
        cluster = stack.enter_context(start_vllm_cluster(directory))
        decode_engine_url = cluster.read_manifest()["engines"][1]["url"]
        urls = {name: [engine.url for engine in pair] for name, pair in pairs.items()}
        urls["whole path"] = [cluster.get_url()] * 2
        tokens = tokenize_documents(urls["connector"][0])
        for round_index in range(arguments.rounds + 1):
            for token_count in arguments.tokens:
                cached_count = token_count // BLOCK_TOKENS * BLOCK_TOKENS
                for name, (cold_url, follow_up_url) in urls.items():
                    options = {"max_tokens": 1, "cache_salt": os.urandom(8).hex()}
                    prompt = tokens[: cached_count + NEW_TOKENS]
                    times = {
                        "cold": time_completion(
                            cold_url, prompt[: cached_count + 1], **options
                        ).first_token_seconds
                    }
                    time.sleep(PAUSE_SECONDS)
                    if name == "whole path":
                        # Its decode engine must load the prompt, like the other systems.
                        open_request(
                            f"{decode_engine_url}/reset_prefix_cache", {}
                        ).close()
                    load_seconds = (
                        read_load_seconds(pairs[name][1]) if name in pairs else 0
                    )
                    timing = time_completion(follow_up_url, prompt, **options)
                    if timing.cached_tokens != cached_count:
                        raise RuntimeError(
                            f"{name} had {timing.cached_tokens} cached tokens, not {cached_count}"
                        )
                    times["follow-up"] = timing.first_token_seconds
                    time.sleep(0.3)
                    if name in pairs:
                        times["load"] = read_load_seconds(pairs[name][1]) - load_seconds
                    for kind, seconds in times.items() if round_index else ():
                        samples[f"{token_count} {name} {kind}"].append(seconds * 1e3)
    for label, values in samples.items():
        print(
            f"{label}: {statistics.median(values):.1f} ({min(values):.1f}-{max(values):.1f})"
        )


if __name__ == "__main__":
    main()
