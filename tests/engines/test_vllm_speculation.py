"""The continuation of an answer under speculative decoding, with a mock engine."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock, MagicMock

import pytest
from kvfleet.vllm.frontend import _generate_steps

SEED_XFAIL = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Known issue: speculative decoding cannot continue an answer with a seed",
)


@pytest.mark.parametrize("seed", [None, pytest.param(7, marks=SEED_XFAIL)])
def test_an_answer_continues_under_speculative_decoding(seed: int | None) -> None:
    async def continue_answer() -> None:
        fields = {"max_tokens": 1, "temperature": 1, "seed": seed}
        await anext(
            _generate_steps(state, [1, 2], "salt", fields, answer_length=1), None
        )

    state = MagicMock()
    state.openai_serving_completion.default_sampling_params = {}
    state.engine_client.generate.return_value = AsyncMock()
    with suppress(ValueError):
        asyncio.run(continue_answer())
    state.engine_client.generate.assert_called_once()
