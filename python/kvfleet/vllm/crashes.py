"""Prevents a known crash, and finds the request behind any other, so that no other engine gets it."""

from collections.abc import Callable
from contextlib import suppress
from typing import Any

from vllm.sampling_params import SamplingParams
from vllm.v1.core.sched.output import NewRequestData, SchedulerOutput

from kvfleet._patches import Patch

# PyTorch raises RuntimeError for a faulty or exhausted device, which no request is the cause of.
_INPUT_ERRORS = (
    ArithmeticError,
    AssertionError,
    AttributeError,
    LookupError,
    NotImplementedError,
    TypeError,
    ValueError,
)


def observe_crashes(report_cause: Callable[[SamplingParams], None]) -> None:
    """Call `report_cause` if a step of this rank raises an input error and has one new request.

    The other requests of that step have passed an earlier one. With several new requests, or none,
    the cause is unknown.
    """
    new_requests: list[NewRequestData] = []

    def call_step(original: Any, *args: Any, **kwargs: Any) -> Any:
        try:
            return original(*args, **kwargs)
        except _INPUT_ERRORS:
            match new_requests:
                case [request] if request.sampling_params is not None:
                    with suppress(OSError):
                        report_cause(request.sampling_params)
            raise

    def execute_step(
        original: Any, rank: Any, scheduler_output: SchedulerOutput
    ) -> Any:
        new_requests[:] = scheduler_output.scheduled_new_reqs
        return call_step(original, rank, scheduler_output)

    Patch.VLLM_STEP_FAILURES.install(execute_step)
    Patch.VLLM_SAMPLER_FAILURES.install(call_step)


def allow_top_k_without_drafts() -> None:
    """Call it in the process of a rank."""

    def apply_top_k(original: Any, logits: Any, k: Any) -> Any:
        return original(logits, k) if len(logits) else logits

    Patch.VLLM_EMPTY_TOP_K.install(apply_top_k)
