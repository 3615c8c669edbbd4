"""Times cold prompts through a cluster and on one plain vLLM server, alternately.

The plain server gets the cores of the cluster's prefill engine. With --one-layer the model computes
little but attention, so that prompts can be long. `outside_steps` is the time before the engine's first
step and after its last, which is free of the variance of the compute.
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
    read_metric,
    start_engines,
    start_vllm_cluster,
    time_completion,
)
from transformers import LlamaConfig, LlamaForCausalLM

VOCABULARY_SIZE = 49152
STEP_TIME_METRIC = "vllm:request_prefill_time_seconds_sum"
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


def measure_case(
    systems: dict[str, tuple[str, str]], case: str, run_count: int
) -> dict[str, object]:
    """`systems` has the URL of each API, and that of the engine which prefills for it."""
    prompt_count, token_count = map(int, case.split("x"))
    seconds: dict[str, list[float]] = {name: [] for name in systems}
    outside_steps: dict[str, list[float]] = {name: [] for name in systems}
    for _ in range(run_count):
        for name, (url, engine_url) in systems.items():
            initial_step_seconds = read_metric(engine_url, STEP_TIME_METRIC)
            seconds[name].append(time_prompts(url, prompt_count, token_count))
            step_seconds = (
                read_metric(engine_url, STEP_TIME_METRIC) - initial_step_seconds
            )
            if prompt_count == 1:
                outside_steps[name].append(round(seconds[name][-1] - step_seconds, 3))
    plain_median, median = map(statistics.median, seconds.values())
    return {
        "case": case,
        "ratio": round(median / plain_median, 3),
        "seconds": seconds,
        "outside_steps": outside_steps,
    }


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
        prefill_engine = cluster.read_manifest()["engines"][0]
        binding = next(
            argument.removeprefix("VLLM_CPU_OMP_THREADS_BIND=")
            for argument in prefill_engine["argv"]
            if argument.startswith("VLLM_CPU_OMP_THREADS_BIND=")
        )
        cores = [int(core) for core in binding.split(",")]
        (plain,) = stack.enter_context(
            start_engines(directory, [None], [cores], model=model)
        )
        systems = {
            "plain": (plain.url, plain.url),
            "kvfleet": (cluster.get_url(), prefill_engine["url"]),
        }
        for url, _ in systems.values():
            time_prompts(url, 1, 4000)
        for case in cases:
            print(json.dumps(measure_case(systems, case, arguments.runs)), flush=True)


if __name__ == "__main__":
    main()
