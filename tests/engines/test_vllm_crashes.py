"""Requests that crash their engines."""

import os
from pathlib import Path
from typing import Any

import openai
import pytest
from crashing_worker import DEVICE_FAULT_TOKEN, FATAL_TOKEN, SAMPLER_FAULT_TOKEN
from harness import (
    MODEL,
    post_json,
    start_vllm_cluster,
)
from small_engines import (
    CLUSTER_FLAGS,
    PROMPT,
    create_model,
)


@pytest.fixture(scope="module", params=["prefill", "decode"])
def crash_outcomes(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> dict[int, tuple[str, int, int]]:
    """Return each fatal token's error code, its crash count and the next answer's token count."""
    role, directory = request.param, tmp_path_factory.mktemp("crash")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)
        with start_vllm_cluster(
            directory,
            *(f"--{role}", 5, *CLUSTER_FLAGS),
            cache_blocks=4,
            engine_flags=["--worker-cls", "crashing_worker.CrashingWorker"],
            model=create_model(directory),
        ) as cluster:
            # The client keeps its default retries, which would crash further engines.
            client = openai.OpenAI(base_url=f"{cluster.get_url()}/v1", api_key="unused")
            engines, outcomes = cluster.read_manifest()["engines"], {}
            for token in (FATAL_TOKEN, SAMPLER_FAULT_TOKEN, DEVICE_FAULT_TOKEN):
                engines = list(filter(can_generate, engines))
                # Only the decode engine gets the tokens after the last full block.
                prompt = [token, *PROMPT] if role == "prefill" else [*PROMPT, token]
                with pytest.raises(openai.APIStatusError) as failure:
                    client.completions.create(model=MODEL, prompt=prompt)
                answer = client.completions.create(
                    model=MODEL, prompt=PROMPT, max_tokens=1
                )
                outcomes[token] = (
                    failure.value.code,
                    sum(not can_generate(engine) for engine in engines),
                    answer.usage.completion_tokens,
                )
            return outcomes


def can_generate(engine: dict[str, Any]) -> bool:
    """`/health` can still pass after a crash has failed a request."""
    try:
        post_json(f"{engine['url']}/v1/completions", {"prompt": [1], "max_tokens": 1})
    except OSError:
        return False
    return True


def test_a_request_stops_after_it_has_crashed_two_engines(crash_outcomes) -> None:
    assert crash_outcomes[DEVICE_FAULT_TOKEN] == ("engine_failed", 2, 1)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")
def test_a_request_that_raises_a_runtime_error_crashes_one_engine(
    crash_outcomes,
) -> None:
    assert crash_outcomes[DEVICE_FAULT_TOKEN] == ("engine_failed", 1, 1)


def test_a_request_that_raises_an_input_error_crashes_one_engine(
    crash_outcomes,
) -> None:
    assert crash_outcomes[FATAL_TOKEN] == ("engine_failed", 1, 1)
    assert crash_outcomes[SAMPLER_FAULT_TOKEN] == ("engine_failed", 1, 1)
