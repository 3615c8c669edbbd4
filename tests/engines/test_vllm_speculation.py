"""The continuation of an answer under speculative decoding."""

import os
import urllib.error
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import BLOCK_TOKENS, Cluster, read_metric, start_vllm_cluster
from slow_step import SLOW_SEED, TOKEN_INTERVAL_TARGET_MILLISECONDS
from small_engines import CLUSTER_FLAGS, create_model
from test_vllm_sidecar import get_role_engine, request_answer

# With so few tokens, an earlier n-gram gives a draft for every step.
ALLOWED_TOKENS = list(range(2000, 2004))
# One continuation has a single token after a cached block, which vLLM would pad with drafts.
PROMPT = (ALLOWED_TOKENS * BLOCK_TOKENS)[: BLOCK_TOKENS - 4]
TOKEN_COUNT = 24


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("speculation")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)
        with start_vllm_cluster(
            directory,
            *CLUSTER_FLAGS,
            *("--schedulers", 1, "--dram-capacity", "400MB"),
            f"--set=requests.token_interval_target={TOKEN_INTERVAL_TARGET_MILLISECONDS}ms",
            "--set=requests.worker_timeout=3s",
            "--set=scheduler.worker_timeout=3s",
            cache_blocks=32,
            engine_flags=[
                *("--scheduler-cls", "slow_step.SlowStepScheduler"),
                "--speculative-config",
                '{"method": "ngram", "num_speculative_tokens": 3, "prompt_lookup_min": 1}',
            ],
            model=create_model(directory),
        ) as cluster:
            yield cluster


def continue_answer(
    cluster: Cluster, prefix: list[int], seed: int | None = 7
) -> list[int]:
    body = {
        "prompt": PROMPT + prefix,
        "continued_tokens": len(prefix),
        "max_tokens": TOKEN_COUNT - len(prefix),
        "allowed_token_ids": ALLOWED_TOKENS,
        "temperature": 2,
        "seed": seed,
    }
    return prefix + request_answer(cluster.get_url(), body)["token_ids"]


def test_a_seeded_answer_continues_under_speculative_decoding(cluster: Cluster) -> None:
    expected = continue_answer(cluster, [])
    with ThreadPoolExecutor() as executor:
        for length in range(TOKEN_COUNT):
            assert continue_answer(cluster, expected[:length]) == expected
            # A request without a seed has drafts, so vLLM samples their common steps differently.
            unseeded_answer = executor.submit(
                continue_answer, cluster, expected[:1], None
            )
            assert continue_answer(cluster, expected[:length]) == expected
            assert len(unseeded_answer.result()) == TOKEN_COUNT
    engine_url = get_role_engine(cluster, "decode")["url"]
    assert read_metric(engine_url, "vllm:spec_decode_num_draft_tokens_total") > 0


def test_an_answer_that_a_slow_step_moves_stays_equal(cluster: Cluster) -> None:
    def count_moves() -> float:
        (gateway,) = cluster.get_nodes("gateway")
        return read_metric(gateway["admin_url"], "kvfleet_gateway_migrations_total")

    initial_count = count_moves()
    moved_answer = continue_answer(cluster, [], SLOW_SEED)
    assert count_moves() > initial_count
    assert moved_answer == continue_answer(cluster, [], SLOW_SEED)


@pytest.mark.parametrize(
    "fields", [{"logit_bias": {"9": 1}}, {"min_p": 0.1, "temperature": 1}]
)
def test_unsupported_sampling_is_rejected_before_the_prefill(
    cluster: Cluster, fields
) -> None:
    engine_url = get_role_engine(cluster, "prefill")["url"]
    initial_count = read_metric(engine_url, "vllm:prompt_tokens_total")
    body = {"prompt": [3000 + len(fields)] * (BLOCK_TOKENS + 1)} | fields
    with pytest.raises(urllib.error.HTTPError, match="400"):
        request_answer(cluster.get_url(), body)
    assert read_metric(engine_url, "vllm:prompt_tokens_total") == initial_count


def test_a_greedy_request_may_have_min_p(cluster: Cluster) -> None:
    body = {"prompt": [3000], "min_p": 0.1, "temperature": 0, "ignore_eos": True}
    assert request_answer(cluster.get_url(), body)["finish_reason"] == "length"
