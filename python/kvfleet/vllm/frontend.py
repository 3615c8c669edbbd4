"""The routes that `kvfleet worker --engine vllm` needs in vLLM's API server.

The other side is `crates/worker/src/driver/vllm/server.rs`. vLLM's own routes cannot continue
another engine's answer, and do not tell the server's settings.
"""

import asyncio
import json
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import aclosing
from typing import Any

from fastapi import Request
from fastapi.responses import JSONResponse, StreamingResponse
from starlette.datastructures import State
from starlette.types import ASGIApp, Receive, Scope, Send
from vllm.entrypoints.openai.completion.protocol import CompletionRequest
from vllm.entrypoints.serve.utils.api_utils import with_cancellation
from vllm.inputs import tokens_input
from vllm.sampling_params import RequestOutputKind
from vllm.utils import random_uuid

from kvfleet.vllm.frontend_format import create_formatter
from kvfleet.vllm.frontend_settings import describe_settings
from kvfleet.vllm.grammar import ANSWER_LENGTH_KEY


class Frontend:
    """A `--middleware` that only adds routes, which are behind vLLM's API key like its own."""

    def __init__(self, app: ASGIApp) -> None:
        self._app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] == "lifespan":
            server = scope["app"]
            server.get("/v1/kvfleet/settings")(_get_settings)
            server.post("/v1/kvfleet/generate")(with_cancellation(_open_stream))
        await self._app(scope, receive, send)


async def _get_settings(raw_request: Request) -> JSONResponse:
    """A worker takes no request before this has answered."""
    state = raw_request.app.state
    if not hasattr(state, "kvfleet_warm_up"):
        state.kvfleet_settings = describe_settings(state)
        state.kvfleet_warm_up = asyncio.create_task(_warm_up_sampler(state))
    await asyncio.shield(state.kvfleet_warm_up)
    return JSONResponse(state.kvfleet_settings)


async def _warm_up_sampler(state: State) -> None:
    """vLLM compiles these kernels at their first use, which takes long enough to count as a hang."""
    fields = {"max_tokens": 1, "logprobs": 0, "temperature": 1, "top_p": 0.9}
    async for _ in _generate_steps(state, [0], random_uuid(), fields):
        pass


async def _open_stream(raw_request: Request) -> StreamingResponse:
    steps = _generate_steps(raw_request.app.state, **await raw_request.json())
    # vLLM validates a request on the way to its first token, so the status waits for that.
    first_step = await anext(steps)

    async def write_lines() -> AsyncIterator[str]:
        async with aclosing(steps):
            yield json.dumps(first_step) + "\n"
            async for step in steps:
                yield json.dumps(step) + "\n"

    return StreamingResponse(write_lines(), media_type="application/jsonl")


async def _generate_steps(
    state: State,
    token_ids: list[int],
    cache_salt: str,
    fields: dict[str, Any],
    answer_length: int = 0,
    answer_format: str | None = None,
) -> AsyncGenerator[dict[str, Any], None]:
    """Continue `token_ids`, of which the last `answer_length` are the answer so far.

    `fields` are those of a completion request. `answer_format` is JSON with further ones, and asks
    for a delta with each token.
    """
    formatter, reasoning_options = None, {}
    if answer_format:
        fields |= json.loads(answer_format)
        formatter = await create_formatter(state, fields, token_ids, answer_length)
        parameters = formatter.parameters.clone()
        reasoning_options = formatter.get_reasoning_options()
    else:
        parameters = CompletionRequest(prompt=[0], **fields).to_sampling_params(
            fields["max_tokens"],
            state.openai_serving_completion.default_sampling_params,
        )
    # The engine has not seen the start of a resumed answer, so it cannot match stop strings.
    parameters.stop = []
    parameters.detokenize = parameters.logprobs is not None
    parameters.output_kind = RequestOutputKind.DELTA
    parameters.extra_args = (parameters.extra_args or {}) | {
        ANSWER_LENGTH_KEY: answer_length
    }
    prompt = tokens_input(token_ids, cache_salt=cache_salt)
    async with aclosing(
        state.engine_client.generate(
            prompt, parameters, f"kvfleet-{random_uuid()}", **reasoning_options
        )
    ) as results:
        async for result in results:
            (output,) = result.outputs
            if output.finish_reason not in (None, "stop", "length"):
                raise RuntimeError(f"the finish reason is {output.finish_reason}")
            step = {"tokens": output.token_ids, "finish_reason": output.finish_reason}
            if formatter:
                step = formatter.format_output(output)
            if step["tokens"]:
                yield step
            if step["finish_reason"]:
                return
