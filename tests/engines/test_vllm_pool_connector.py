"""The pool connector in real vLLM servers."""

import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest
from answers import Answer, complete, reset_caches, wait_for_saves
from harness import (
    BLOCK_TOKENS,
    LOG_PROBABILITY_TOLERANCE,
    Cluster,
    Engine,
    build_pool_connector_config,
    divide_cores,
    pause_processes,
    read_metric,
    start_engines,
    tokenize_documents,
    wait_until,
)


@dataclass
class Engines:
    guarded: Engine
    staged: Engine
    unguarded: Engine
    failure_flag: Path
    tokens: list[int]


@pytest.fixture(scope="module")
def engines(
    pool: Cluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Engines]:
    directory = tmp_path_factory.mktemp("engines")
    configs = [
        build_pool_connector_config(pool)
        | {"kv_connector": name, "kv_connector_module_path": "faulty_connectors"}
        for name in ["LossyConnector", "StagedConnector", "UnguardedConnector"]
    ]
    failure_flag = directory / "fail"
    environment = {
        "PYTHONPATH": f"{Path(__file__).parent}:{os.environ.get('PYTHONPATH', '')}",
        "VLLM_SERVER_DEV_MODE": "1",
        "FAILING_LOADS": str(failure_flag),
    }
    # Without vLLM's own prefix cache, every hit comes from the pool.
    flags = ["--no-enable-prefix-caching", "--max-model-len", 1024]
    with start_engines(
        directory, configs, divide_cores(3), 12, flags, environment
    ) as started:
        yield Engines(*started, failure_flag, tokenize_documents(started[0].url))


@pytest.mark.parametrize("tail_tokens", [0, 9])
def test_another_engine_continues_from_the_pool(
    pool: Cluster, engines: Engines, tail_tokens: int
) -> None:
    prompt = engines.tokens[tail_tokens:][: 2 * BLOCK_TOKENS + tail_tokens]
    for writer, reader in [
        (engines.guarded, engines.staged),
        (engines.staged, engines.guarded),
    ]:
        with wait_for_saves(pool, 2):
            expected = complete(writer, prompt, salt=writer.process.log_path.stem)
        assert expected.cached_tokens == 0
        answer = complete(reader, prompt, salt=writer.process.log_path.stem)
        assert answer.cached_tokens >= 2 * BLOCK_TOKENS - 1
        answer.assert_matches(expected)


def test_a_failed_load_poisons_the_pool_only_without_the_guard(
    pool: Cluster, engines: Engines
) -> None:
    prompt = engines.tokens[5000:][: 3 * BLOCK_TOKENS + 9]
    with wait_for_saves(pool, 3):
        expected = complete(engines.staged, prompt, salt="reference")

    def read_after_failed_load(writer: Engine) -> Answer:
        with wait_for_saves(pool, 2):
            complete(
                engines.staged,
                prompt[: 2 * BLOCK_TOKENS],
                salt=writer.process.log_path.stem,
            )
        engines.failure_flag.touch()
        with wait_for_saves(pool, 1):
            complete(writer, prompt, salt=writer.process.log_path.stem).assert_matches(
                expected
            )
        engines.failure_flag.unlink()
        assert "Loaded 1 of 2 blocks" in writer.process.log_path.read_text()
        answer = complete(engines.staged, prompt, salt=writer.process.log_path.stem)
        assert answer.cached_tokens == 3 * BLOCK_TOKENS
        return answer

    poisoned = read_after_failed_load(engines.unguarded)
    assert poisoned.measure_error(expected) > 10 * LOG_PROBABILITY_TOLERANCE
    read_after_failed_load(engines.guarded).assert_matches(expected)


def test_preempted_requests_keep_their_answers(engines: Engines) -> None:
    """Four prompts fill the engine's 11 blocks, and each answer needs another block."""
    prompts = [
        engines.tokens[1000 * index :][: 3 * BLOCK_TOKENS - 8] for index in range(3)
    ]
    prompts.append(engines.tokens[7000:][: 2 * BLOCK_TOKENS - 8])
    expected = [complete(engines.staged, prompt, "serial", 16) for prompt in prompts]
    with ThreadPoolExecutor(len(prompts)) as executor:
        answers = executor.map(
            lambda prompt: complete(engines.guarded, prompt, "batch", 16), prompts
        )
        for answer, expected_answer in zip(answers, expected, strict=True):
            answer.assert_matches(expected_answer)
    assert read_metric(engines.guarded.url, "vllm:num_preemptions_total") > 0


def test_a_paused_pool_costs_only_recomputation(
    pool: Cluster, engines: Engines
) -> None:
    prompt = engines.tokens[9000:][: BLOCK_TOKENS + 9]
    with wait_for_saves(pool, 1):
        expected = complete(engines.staged, prompt, salt="paused")
    for roles in [("prefill", "decode"), ("scheduler",)]:
        with pause_processes([node["pid"] for node in pool.get_nodes(*roles)]):
            complete(engines.guarded, prompt, salt="paused").assert_matches(expected)


def test_a_reset_separates_the_engine_from_the_blocks_of_other_weights(
    pool: Cluster, engines: Engines
) -> None:
    """This test comes last, because the engine shares no blocks afterwards."""
    prompt = engines.tokens[11000:][: BLOCK_TOKENS + 9]
    wait_until(
        "the pool has recovered from the pause",
        lambda: complete(engines.guarded, prompt, "before reset", 1).cached_tokens,
    )
    reset_caches(engines.guarded)
    for salt in ["before reset", "after reset"]:
        with wait_for_saves(pool, 1):
            assert complete(engines.guarded, prompt, salt, 1).cached_tokens == 0
    wait_until(
        "the engine finds its own new block",
        lambda: complete(engines.guarded, prompt, "after reset", 1).cached_tokens,
    )
    assert complete(engines.staged, prompt, "after reset", 1).cached_tokens == 0
