"""Times cold prompts through a cluster and on one plain vLLM server, alternately.

The plain server gets the cores of the cluster's prefill engine. With --one-layer the model computes
almost nothing, so the difference between the two is the time that the cluster adds.
"""

import argparse
import json
import random
import shutil
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from harness import (
    create_reference_tokenizer,
    open_directory,
    start_engines,
    start_vllm_cluster,
    time_completion,
)
from transformers import LlamaConfig, LlamaForCausalLM

VOCABULARY_SIZE = 49152
CASES = ["1x4000", "1x8000", "8x4000"]
ONE_LAYER_CASES = ["1x25000", "1x50000", "1x100000", "1x200000"]


def create_one_layer_model(directory: Path) -> Path:
    path = directory / "one-layer"
    shutil.copytree(create_reference_tokenizer(directory), path)
    config = LlamaConfig(
        vocab_size=VOCABULARY_SIZE,
        hidden_size=32,
        intermediate_size=32,
        num_hidden_layers=1,
        num_attention_heads=1,
        max_position_embeddings=1 << 18,
    )
    LlamaForCausalLM(config).save_pretrained(path)
    return path


def time_prompts(url: str, prompt_count: int, token_count: int) -> float:
    """Return the seconds until each of the random prompts has its first token."""
    prompts = [
        random.choices(range(VOCABULARY_SIZE), k=token_count)
        for _ in range(prompt_count)
    ]
    start_time = time.perf_counter()
    with ThreadPoolExecutor(prompt_count) as clients:
        list(clients.map(lambda ids: time_completion(url, ids, max_tokens=1), prompts))
    return round(time.perf_counter() - start_time, 3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--one-layer", action="store_true")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--cases", nargs="+", metavar="PROMPTSxTOKENS")
    arguments = parser.parse_args()
    cases = arguments.cases or (ONE_LAYER_CASES if arguments.one_layer else CASES)
    with ExitStack() as stack:
        directory = stack.enter_context(open_directory())
        model = create_one_layer_model(directory) if arguments.one_layer else None
        # Plain vLLM refuses nothing, so the cluster must not either.
        flags = ["--set", "requests.first_token_target=10m"]
        flags += ["--set", "requests.base_timeout=20m"]
        flags += ["--set", "requests.token_interval_target=10s"]
        cluster = stack.enter_context(
            start_vllm_cluster(directory, *flags, model=model)
        )
        binding = next(
            argument.removeprefix("VLLM_CPU_OMP_THREADS_BIND=")
            for argument in cluster.read_manifest()["engines"][0]["argv"]
            if argument.startswith("VLLM_CPU_OMP_THREADS_BIND=")
        )
        cores = [int(core) for core in binding.split(",")]
        (plain,) = stack.enter_context(
            start_engines(directory, [None], [cores], model=model)
        )
        urls = {"plain": plain.url, "kvfleet": cluster.get_url()}
        for url in urls.values():
            time_prompts(url, 1, 4000)
        for case in cases:
            seconds: dict[str, list[float]] = {name: [] for name in urls}
            for _ in range(arguments.runs):
                for name, url in urls.items():
                    seconds[name].append(time_prompts(url, *map(int, case.split("x"))))
            plain_median, median = map(statistics.median, seconds.values())
            report: dict[str, object] = {"case": case, "seconds": seconds}
            report["ratio"] = round(median / plain_median, 3)
            report["added_seconds"] = round(median - plain_median, 3)
            print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
