"""Links the engine requests that vLLM's front end submits in sequence for one client request.

A beam search has one step for each token of each beam, and the Responses API one for each tool call.
Only the front end knows which steps belong together, and it may send each to another engine.
"""

import inspect
from collections.abc import AsyncGenerator, Callable, Iterator
from contextlib import aclosing, contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

from vllm.v1.request import Request

from kvfleet._arrivals import decode_arrival, encode_arrival, to_monotonic
from kvfleet._patches import Patch
from kvfleet.vllm.media import build_media_headers, observe_media

# In a step's `trace_headers`, whose names a client cannot choose.
_START_TIME_HEADER = "kvfleet-start-time"


@dataclass
class _ClientRequest:
    # The `arrival_time` of the rendered prompt, or else of the first step.
    start_time: float | None = None


_current_request = ContextVar[_ClientRequest | None]("kvfleet_request", default=None)


def get_start_time(request: Request) -> float:
    """Return the `time.monotonic` of the arrival of the client request's first step."""
    header = (request.trace_headers or {}).get(_START_TIME_HEADER)
    return decode_arrival(header) if header else to_monotonic(request.arrival_time)


def observe_steps() -> None:
    """Call it in each front end."""
    observe_media()
    Patch.VLLM_STEP_IDS.install(_mark_step)
    Patch.VLLM_OFFLINE_STEPS.install(_link_offline_steps)
    Patch.VLLM_ONLINE_STEPS.install(_link_online_steps)


def _mark_step(assign_request_id: Any, step: Any) -> None:
    assign_request_id(step)
    request = _current_request.get() or _ClientRequest()
    request.start_time = request.start_time or float(step.arrival_time)
    step.trace_headers = {
        **(step.trace_headers or {}),
        **build_media_headers(step.mm_features),
        _START_TIME_HEADER: encode_arrival(request.start_time),
    }


@contextmanager
def _enter_request(request: _ClientRequest) -> Iterator[None]:
    token = _current_request.set(request)
    try:
        yield
    finally:
        _current_request.reset(token)


def _link_offline_steps(search_beams: Any, *args: Any, **kwargs: Any) -> Any:
    with _enter_request(_ClientRequest()):
        return search_beams(*args, **kwargs)


async def _link_online_steps(
    generate: Callable[..., AsyncGenerator[Any, None]], *args: Any, **kwargs: Any
) -> AsyncGenerator[Any, None]:
    # The steps of a beam search lack the time that its prompt has waited for the renderer.
    arguments = inspect.signature(generate).bind(*args, **kwargs).arguments
    request = _ClientRequest(arguments.get("prompt", {}).get("arrival_time"))
    async with aclosing(generate(*args, **kwargs)) as results:
        while True:
            # Each resumption may run in another task, which has its own context.
            with _enter_request(request):
                try:
                    result = await anext(results)
                except StopAsyncIteration:
                    return
            yield result
