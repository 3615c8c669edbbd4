"""Models with sliding-window and full attention in real servers, compared with plain vLLM.

HYBRID_MODEL selects another entry of `MODEL_CONFIGS`, and HYBRID_FLAGS adds flags of `vllm serve`.
"""

import itertools
import json
import os
import random
import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import pytest
from answers import Answer, complete, wait_for_saves
from conversations import read_state
from harness import (
    Cluster,
    Engine,
    build_pool_connector_config,
    divide_cores,
    open_request,
    pause_processes,
    read_metric,
    start_engines,
    start_vllm_cluster,
    wait_until,
)
from hybrid_models import WINDOW_TOKENS, create_hybrid_model
from small_engines import CLUSTER_FLAGS
from test_vllm_cluster import find_decoding_worker

FLAGS = [
    *("--max-model-len", 1100, "--max-num-batched-tokens", 192, "--max-num-seqs", 4),
    *os.environ.get("HYBRID_FLAGS", "").split(),
]
# One request of the longest context needs most of these.
SMALL_CACHE = ["--num-gpu-blocks-override", 24]
LENGTHS = [
    edge + offset
    for edge in (WINDOW_TOKENS, 256, 384, 512, 768)
    for offset in (-1, 0, 1)
]


@dataclass
class Servers:
    plain: Engine
    writer: Engine
    reader: Engine
    cluster: Cluster
    failure_flag: Path

    def get_block_tokens(self) -> int:
        return self.cluster.read_manifest()["model"]["block_tokens"]

    def compute_answer(self, prompt: list[int], max_tokens: int = 4) -> Answer:
        return complete(self.plain, prompt, "plain", max_tokens)

    def ask_gateway(self, prompt: list[int], max_tokens: int = 4) -> Answer:
        gateway = Engine(self.cluster.get_url(), self.plain.process)
        return complete(gateway, prompt, "cluster", max_tokens)


@pytest.fixture(scope="module")
def servers(
    pool: Cluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Servers]:
    directory = tmp_path_factory.mktemp("hybrid")
    model = create_hybrid_model(directory, os.environ.get("HYBRID_MODEL", "gemma4"))
    core_sets = [cores[:1] for cores in divide_cores(3)]
    failure_flag = directory / "fail"
    environment = {
        "PYTHONPATH": f"{Path(__file__).parent}:{os.environ.get('PYTHONPATH', '')}",
        "FAILING_LOADS": str(failure_flag),
    }
    configs = [
        build_pool_connector_config(pool)
        | {"kv_connector": name, "kv_connector_module_path": "faulty_connectors"}
        for name in ["SlowSavingConnector", "StagedConnector"]
    ]
    plain_flags = [*FLAGS, "--no-enable-prefix-caching"]
    contexts = [
        start_engines(directory, [None], core_sets[:1], 8, plain_flags, model=model),
        start_engines(
            directory,
            configs,
            core_sets[1:],
            8,
            FLAGS + SMALL_CACHE,
            environment,
            model,
        ),
        start_vllm_cluster(
            directory,
            *("--prefill", 1, "--decode", 2, "--schedulers", 1),
            *("--dram-capacity", "200MB", *CLUSTER_FLAGS),
            cache_blocks=8,
            engine_flags=FLAGS,
            model=model,
        ),
    ]
    with ExitStack() as stack:
        with ThreadPoolExecutor() as executor:
            (plain,), engines, cluster = executor.map(stack.enter_context, contexts)
        yield Servers(plain, *engines, cluster, failure_flag)


def generate_prompt(seed: str, length: int) -> list[int]:
    return random.Random(seed).choices(range(100, 49000), k=length)


def test_the_answer_depends_on_tokens_outside_the_window(servers: Servers) -> None:
    prompt = generate_prompt("sensitive", 2 * WINDOW_TOKENS)
    changed = servers.compute_answer([7] * 20 + prompt[20:])
    assert changed.measure_error(servers.compute_answer(prompt)) > 1e-3


@pytest.mark.parametrize("length", LENGTHS)
def test_another_engine_continues_from_the_pool(
    pool: Cluster, servers: Servers, length: int
) -> None:
    prompt, block_tokens = (
        generate_prompt(f"{length}", length),
        servers.get_block_tokens(),
    )
    expected = servers.compute_answer(prompt)
    with wait_for_saves(pool, (length + 3) // block_tokens):
        complete(servers.writer, prompt, "pool").assert_matches(expected)
    answer = complete(servers.reader, prompt, "pool")
    answer.assert_matches(expected)
    assert answer.cached_tokens >= (length - 1) // block_tokens * block_tokens


def test_a_hit_can_end_after_any_block(pool: Cluster, servers: Servers) -> None:
    """The writer's saves are so slow that its windows pass their blocks."""
    document, block_tokens = (
        generate_prompt("partial", 1025),
        servers.get_block_tokens(),
    )
    with wait_for_saves(pool, 1024 // block_tokens):
        complete(servers.writer, document, "pool")
    assert read_metric(servers.writer.url, "vllm:num_preemptions_total") == 0
    # The reader's own cache has the previous prompt, so a load extends a local hit.
    for shared_tokens in [block_tokens, 513, 767, 768, 1024]:
        prompt = document[:shared_tokens] + generate_prompt("question", 30)
        answer = complete(servers.reader, prompt, "pool")
        answer.assert_matches(servers.compute_answer(prompt))
        assert answer.cached_tokens == shared_tokens // block_tokens * block_tokens


def test_a_failed_load_is_recomputed(pool: Cluster, servers: Servers) -> None:
    prompt, block_count = (
        generate_prompt("failed", 800),
        768 // servers.get_block_tokens(),
    )
    expected = servers.compute_answer(prompt)
    for name, (writer, reader) in enumerate(
        itertools.permutations([servers.writer, servers.reader])
    ):
        with wait_for_saves(pool, block_count):
            complete(writer, prompt, f"failed-{name}")
        servers.failure_flag.touch()
        try:
            complete(reader, prompt, f"failed-{name}").assert_matches(expected)
        finally:
            servers.failure_flag.unlink()
        counts = re.findall(
            r"Loaded (\d+) of (\d+)", reader.process.log_path.read_text()
        )
        assert int(counts[-1][0]) < int(counts[-1][1])


@pytest.mark.parametrize("length", LENGTHS)
def test_a_cluster_hands_off_and_reuses_a_prompt(servers: Servers, length: int) -> None:
    prompt = generate_prompt(f"cluster-{length}", length)
    block_tokens = servers.get_block_tokens()
    answer = servers.ask_gateway(prompt)
    answer.assert_matches(servers.compute_answer(prompt))
    assert answer.cached_tokens == 0
    for shared_tokens in [length, length // 2]:
        wait_until(
            "the prefix is cached",
            lambda count=shared_tokens: (
                servers.ask_gateway([*prompt[:count], 7], 1).cached_tokens
                >= count // block_tokens * block_tokens
            ),
        )
        follow_up = prompt[:shared_tokens] + generate_prompt("question", 300)
        answer = servers.ask_gateway(follow_up)
        answer.assert_matches(servers.compute_answer(follow_up))
        assert answer.cached_tokens >= shared_tokens // block_tokens * block_tokens


@pytest.mark.parametrize("length", [100, 490])
def test_a_moved_answer_equals_the_uninterrupted_one(
    servers: Servers, length: int
) -> None:
    cluster, prompt = servers.cluster, generate_prompt("moved", length)
    metric = (
        cluster.get_nodes("gateway")[0]["admin_url"],
        "kvfleet_gateway_migrations_total",
    )
    wait_until(
        "the decode workers are idle",
        lambda: (
            not any(
                read_state(worker)["reservation_count"]
                for worker in cluster.get_nodes("decode")
            )
        ),
    )
    migration_count = read_metric(*metric)
    body = {"prompt": prompt, "temperature": 0, "max_tokens": 400, "logprobs": 0}
    body |= {"stream": True, "ignore_eos": True, "return_token_ids": True}
    answer = Answer(0, [], [])
    with (
        open_request(f"{cluster.get_url()}/v1/completions", body) as response,
        ExitStack() as stack,
    ):
        is_paused = False
        for line in filter(lambda line: line.startswith(b"data: {"), response):
            (choice,) = json.loads(line[6:])["choices"]
            answer.token_ids += choice["token_ids"]
            answer.log_probabilities += choice["logprobs"]["token_logprobs"]
            if len(answer.token_ids) > 40 and not is_paused:
                is_paused = True
                stack.enter_context(
                    pause_processes([find_decoding_worker(cluster)["pid"]])
                )
    assert read_metric(*metric) > migration_count
    answer.assert_matches(servers.compute_answer(prompt, 400))


def test_the_cluster_recomputed_no_load(servers: Servers) -> None:
    logs = "".join(
        path.read_text() for path in servers.cluster.directory.glob("logs/*-engine.log")
    )
    counts = re.findall(r"Loaded (\d+) of (\d+)", logs)
    assert len(counts) > len(LENGTHS) and all(left == right for left, right in counts)
    assert "Cannot load" not in logs
