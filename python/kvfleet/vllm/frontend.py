"""The routes that `kvfleet worker --engine vllm` needs in vLLM's API server.

The other side is `crates/worker/src/driver/vllm/server.rs`. vLLM's own routes cannot continue
another engine's answer, and do not tell the server's settings.
"""

import asyncio
import functools
import hashlib
import json
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import aclosing, suppress
from typing import Any

from fastapi import HTTPException, Request
from fastapi.responses import JSONResponse, Response, StreamingResponse
from starlette.datastructures import State
from starlette.types import ASGIApp, Receive, Scope, Send
from vllm.entrypoints.openai.completion.protocol import CompletionRequest
from vllm.entrypoints.serve.utils.api_utils import with_cancellation
from vllm.exceptions import VLLMError
from vllm.inputs import tokens_input
from vllm.sampling_params import (
    RequestOutputKind,
    SamplingParams,
    StructuredOutputsParams,
)
from vllm.utils import random_uuid

from kvfleet.vllm.continuation import ANSWER_TOKENS_KEY
from kvfleet.vllm.frontend_adapters import describe_adapters, get_adapters
from kvfleet.vllm.frontend_format import create_formatter
from kvfleet.vllm.frontend_settings import describe_disabled_thinking, describe_settings
from kvfleet.vllm.frontend_tokenizer import find_tokenizer_file
from kvfleet.vllm.grammar import INVALID_CONTINUATION
from kvfleet.vllm.validation import GrammarValidator

# A worker starts no other long prompt while a prefill waits for its validation.
_PREFILL_VALIDATION_TIMEOUT_SECONDS = 3


class Frontend:
    """A `--middleware` that only adds routes, which are behind vLLM's API key like its own."""

    def __init__(self, app: ASGIApp) -> None:
        self._app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] == "lifespan":
            server = scope["app"]
            server.state.kvfleet_validator = GrammarValidator(
                functools.partial(_verify_constraint, server.state),
                StructuredOutputsParams(regex="a"),
            )
            server.get("/v1/kvfleet/settings")(_get_settings)
            server.post("/v1/kvfleet/generate/{digest}")(_handle_completion)
        await self._app(scope, receive, send)


async def _get_settings(raw_request: Request) -> JSONResponse:
    """A worker takes no request before this has answered."""
    return JSONResponse(await _get_description(raw_request.app.state))


async def _get_description(state: State) -> dict[str, Any]:
    """An API server exits with its engine, so the description holds for the life of this process."""
    if not hasattr(state, "kvfleet_description"):
        state.kvfleet_description = asyncio.create_task(_describe_server(state))
    description: dict[str, Any] = await asyncio.shield(state.kvfleet_description)
    return description


async def _describe_server(state: State) -> dict[str, Any]:
    tokenizer_file = find_tokenizer_file(state.vllm_config.model_config)
    description: dict[str, Any] = {
        "settings": describe_settings(state),
        "adapters": await asyncio.to_thread(describe_adapters, state),
        "tokenizer_file": tokenizer_file and str(tokenizer_file),
    }
    description["settings"]["api"] |= await describe_disabled_thinking(state)
    parameters = SamplingParams(
        max_tokens=1, extra_args={"kv_transfer_params": {"kvfleet": "describe"}}
    )
    async for result in state.engine_client.generate(
        tokens_input([0]), parameters, f"kvfleet-{random_uuid()}"
    ):
        description |= result.kv_transfer_params
    await _warm_up_sampler(state)
    # Workers and gateways take a gap between tokens for a stall, and coalesce tokens themselves.
    state.engine_client.output_processor.stream_interval = 1
    # On a GPU, vLLM sizes its cache by the free memory, which varies between starts.
    content = json.dumps(description | {"block_count": None}, sort_keys=True)
    return description | {"digest": hashlib.sha256(content.encode()).hexdigest()}


async def _warm_up_sampler(state: State) -> None:
    """vLLM compiles these kernels at their first use, which takes long enough to count as a hang."""
    fields = {"max_tokens": 1, "logprobs": 0, "temperature": 1, "top_p": 0.9}
    async for _ in _generate_steps(state, [0], random_uuid(), fields):
        pass
    # An engine whose tokenizer suits no grammar can still serve other requests.
    with suppress(VLLMError, RuntimeError):
        grammar_fields = {"max_tokens": 1, "structured_outputs": {"regex": "a"}}
        async for _ in _generate_steps(state, [0], random_uuid(), grammar_fields):
            pass


async def _handle_completion(raw_request: Request) -> Response:
    # `with_cancellation` would discard the parts of the body that are still unread.
    body = await raw_request.json()
    response: Response = await with_cancellation(_open_stream)(body, raw_request)
    return response


async def _open_stream(body: dict[str, Any], raw_request: Request) -> StreamingResponse:
    state = raw_request.app.state
    # Another server may have taken the address of the one that the worker has checked.
    if raw_request.path_params["digest"] != (await _get_description(state))["digest"]:
        raise HTTPException(404, "the engine has other weights or settings")
    if answer_format := body.pop("validated_format", None):
        await _validate_format(state, answer_format)
    steps = _generate_steps(state, **body)
    # vLLM validates a request on the way to its first token, so the status waits for that.
    first_step = await anext(steps)

    async def write_lines() -> AsyncIterator[str]:
        async with aclosing(steps):
            yield json.dumps(first_step) + "\n"
            async for step in steps:
                yield json.dumps(step) + "\n"

    return StreamingResponse(write_lines(), media_type="application/jsonl")


async def _validate_format(state: State, answer_format: str) -> None:
    """Raise before a prefill what the decode engine would raise after it."""
    fields = {"max_tokens": 1, "kv_transfer_params": {}} | json.loads(answer_format)
    formatter = await create_formatter(state, fields, [0], [])
    parameters = formatter.parameters
    constraint, parameters.structured_outputs = parameters.structured_outputs, None
    _verify_parameters(state, parameters)
    if constraint is not None:
        with suppress(asyncio.TimeoutError):
            await asyncio.wait_for(
                state.kvfleet_validator.validate_constraint(constraint),
                _PREFILL_VALIDATION_TIMEOUT_SECONDS,
            )


def _verify_parameters(state: State, parameters: SamplingParams) -> None:
    config = state.vllm_config
    parameters.verify(
        config.model_config,
        config.speculative_config,
        config.structured_outputs_config,
        state.engine_client.renderer.tokenizer,
    )


def _verify_constraint(state: State, constraint: Any) -> Any:
    """Return `constraint` with the back end that vLLM selects, which may also rewrite it."""
    parameters = SamplingParams(structured_outputs=constraint)
    _verify_parameters(state, parameters)
    return parameters.structured_outputs


async def _generate_steps(
    state: State,
    token_ids: list[int],
    cache_salt: str,
    fields: dict[str, Any],
    answer_length: int = 0,
    answer_format: str | None = None,
    adapter: str | None = None,
) -> AsyncGenerator[dict[str, Any], None]:
    """Continue `token_ids`, of which the last `answer_length` are the answer so far.

    `fields` are those of a completion request, with the limits of the rest of the answer.
    `answer_format` is JSON with further ones, and asks for a delta with each token.
    """
    prompt_ids = token_ids[: len(token_ids) - answer_length]
    answer_ids = token_ids[len(prompt_ids) :]
    for limit in ("max_tokens", "min_tokens"):
        if fields.get(limit):
            fields[limit] += answer_length
    formatter, reasoning_options = None, {}
    if answer_format:
        fields |= json.loads(answer_format)
        formatter = await create_formatter(state, fields, prompt_ids, answer_ids)
        parameters = formatter.parameters.clone()
        constraint = parameters.structured_outputs
        # As text, a schema reaches the engine's core with integers that MessagePack cannot hold.
        if constraint is not None and isinstance(constraint.json, dict):
            constraint.json = json.dumps(constraint.json)
        reasoning_options = formatter.get_reasoning_options()
    else:
        parameters = CompletionRequest(prompt=[0], **fields).to_sampling_params(
            fields["max_tokens"],
            state.openai_serving_completion.default_sampling_params,
        )
    # The engine has not seen the start of a resumed answer, so it cannot match stop strings.
    parameters.stop = []
    parameters.detokenize = False
    parameters.output_kind = RequestOutputKind.DELTA
    parameters.extra_args = (parameters.extra_args or {}) | {
        ANSWER_TOKENS_KEY: answer_ids
    }
    prompt = tokens_input(prompt_ids, cache_salt=cache_salt)
    engine, request_id = state.engine_client, f"kvfleet-{random_uuid()}"
    lora_request = get_adapters(state)[adapter] if adapter else None
    if (constraint := parameters.structured_outputs) is not None:
        # `generate` would validate the constraint on the event loop.
        parameters.structured_outputs = None
        tasks = await engine.get_supported_tasks()
        prompt = engine.input_processor.process_inputs(
            request_id, prompt, parameters, tasks, lora_request=lora_request
        )
        prompt.sampling_params.structured_outputs = (
            await state.kvfleet_validator.validate_constraint(constraint)
        )
    async with aclosing(
        engine.generate(
            prompt,
            parameters,
            request_id,
            lora_request=lora_request,
            **reasoning_options,
        )
    ) as results:
        async for result in results:
            (output,) = result.outputs
            if output.finish_reason == "abort":
                # /health still succeeds while vLLM drains.
                raise HTTPException(410, "the engine is shutting down")
            if output.stop_reason == INVALID_CONTINUATION:
                raise ValueError(INVALID_CONTINUATION)
            if output.finish_reason not in (None, "stop", "length"):
                raise RuntimeError(f"the finish reason is {output.finish_reason}")
            step = {"tokens": output.token_ids, "finish_reason": output.finish_reason}
            if formatter:
                step = formatter.format_output(output)
            if step["tokens"]:
                yield step
            if step["finish_reason"]:
                return
