"""Links the engine requests that vLLM's front end submits in sequence for one client request.

A beam search has one step for each token of each beam, and the Responses API one for each tool call.
Only the front end knows which steps belong together, and it may send each to another engine.
"""

import functools
import inspect
import time
from collections.abc import AsyncGenerator, Callable, Iterator
from contextlib import aclosing, contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

from vllm.v1.request import Request

# In a step's `trace_headers`, whose names a client cannot choose.
_START_TIME_HEADER = "kvfleet-start-time"


@dataclass
class _ClientRequest:
    # The `arrival_time` of the rendered prompt, or else of the first step.
    start_time: float | None = None


_current_request = ContextVar[_ClientRequest | None]("kvfleet_request", default=None)


def get_start_time(request: Request) -> float:
    """Return the `time.monotonic` of the arrival of the client request's first step."""
    headers = request.trace_headers or {}
    age = time.time() - float(headers.get(_START_TIME_HEADER, request.arrival_time))
    return time.monotonic() - max(0, age)


@functools.cache
def observe_steps() -> None:
    """Call it in each front end."""
    # Only front ends need these slow imports.
    from vllm.entrypoints.generate.beam_search.offline import BeamSearchOfflineMixin
    from vllm.entrypoints.generate.beam_search.online import BeamSearchOnlineMixin
    from vllm.entrypoints.openai.responses.serving import OpenAIServingResponses
    from vllm.v1.engine.input_processor import InputProcessor

    assign_request_id = InputProcessor.assign_request_id
    search_offline = BeamSearchOfflineMixin.beam_search

    def mark_step(step: Any) -> None:
        assign_request_id(step)
        if (request := _current_request.get()) is None:
            return
        if request.start_time is None:
            request.start_time = step.arrival_time
        else:
            header = {_START_TIME_HEADER: str(request.start_time)}
            step.trace_headers = dict(step.trace_headers or {}) | header

    @functools.wraps(search_offline)
    def link_offline_steps(*args: Any, **kwargs: Any) -> Any:
        with _enter_request(_ClientRequest()):
            return search_offline(*args, **kwargs)

    InputProcessor.assign_request_id = staticmethod(mark_step)
    BeamSearchOfflineMixin.beam_search = link_offline_steps
    BeamSearchOnlineMixin.beam_search = _link_steps(BeamSearchOnlineMixin.beam_search)
    OpenAIServingResponses._generate_with_builtin_tools = _link_steps(
        OpenAIServingResponses._generate_with_builtin_tools
    )


@contextmanager
def _enter_request(request: _ClientRequest) -> Iterator[None]:
    token = _current_request.set(request)
    try:
        yield
    finally:
        _current_request.reset(token)


def _link_steps(
    generate: Callable[..., AsyncGenerator[Any, None]],
) -> Callable[..., AsyncGenerator[Any, None]]:
    signature = inspect.signature(generate)

    @functools.wraps(generate)
    async def generate_linked(*args: Any, **kwargs: Any) -> AsyncGenerator[Any, None]:
        # The steps of a beam search lack the time that its prompt has waited for the renderer.
        prompt = signature.bind(*args, **kwargs).arguments.get("prompt", {})
        request = _ClientRequest(prompt.get("arrival_time"))
        async with aclosing(generate(*args, **kwargs)) as results:
            while True:
                # Each resumption may run in another task, which has its own context.
                with _enter_request(request):
                    try:
                        result = await anext(results)
                    except StopAsyncIteration:
                        return
                yield result

    return generate_linked
