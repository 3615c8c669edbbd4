"""Requests to vLLM servers that have the pool connector."""

import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness import (
    LOG_PROBABILITY_TOLERANCE,
    MODEL,
    Cluster,
    Engine,
    post_json,
    wait_until,
)


@dataclass
class Answer:
    cached_tokens: int
    token_ids: list[int]
    log_probabilities: list[float]

    def measure_error(self, expected: "Answer") -> float:
        pairs = zip(self.log_probabilities, expected.log_probabilities, strict=True)
        return max(abs(left - right) for left, right in pairs)

    def assert_matches(self, expected: "Answer") -> None:
        assert self.token_ids == expected.token_ids
        assert self.measure_error(expected) < LOG_PROBABILITY_TOLERANCE


def complete(
    engine: Engine,
    prompt: list[int],
    salt: str,
    max_tokens: int = 4,
    model: str = MODEL,
) -> Answer:
    options = {
        "model": model,
        "temperature": 0,
        "logprobs": 0,
        "return_token_ids": True,
        "ignore_eos": True,
    }
    body = {"prompt": prompt, "cache_salt": salt, "max_tokens": max_tokens, **options}
    response = post_json(f"{engine.url}/v1/completions", body)
    (choice,) = response["choices"]
    cached_tokens = response["usage"]["prompt_tokens_details"]["cached_tokens"]
    return Answer(
        cached_tokens, choice["token_ids"], choice["logprobs"]["token_logprobs"]
    )


@contextmanager
def wait_for_saves(pool: Cluster, block_count: int) -> Iterator[None]:
    expected_count = pool.count_blocks() + block_count
    yield
    wait_until(
        "the blocks are in the pool", lambda: pool.count_blocks() >= expected_count
    )


def reset_caches(engine: Engine, reset_external: bool = True) -> None:
    """The engine needs VLLM_SERVER_DEV_MODE. A reset fails while a save holds blocks."""
    url = f"{engine.url}/reset_prefix_cache?reset_external={reset_external}"
    wait_until("the engine accepts a reset", lambda: post_json(url, {})["success"])


def reload_weights(engine: Engine, model: Path, should_reset: bool = True) -> None:
    """Reset only the prefix cache afterwards, which suffices for an engine without a connector."""
    body = {"method": "reload_weights", "kwargs": {"weights_path": str(model)}}
    post_json(f"{engine.url}/collective_rpc", body)
    if should_reset:
        reset_caches(engine, reset_external=False)


def delete_salt(pool: Cluster, salt: str) -> None:
    url = f"{pool.get_url()}/v1/cache?cache_salt={salt}"
    with urllib.request.urlopen(urllib.request.Request(url, method="DELETE")) as reply:
        assert reply.status == 200
