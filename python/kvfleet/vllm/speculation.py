"""Decodes requests with a seed without drafts, so that another engine can continue them.

The verification of a draft draws random numbers too. Which drafts an engine has verified depends on
its load, and the answer does not show it.
"""

from collections import defaultdict
from typing import Any

from vllm.sampling_params import SamplingType
from vllm.v1.request import Request

from kvfleet._patches import Patch


class _DraftlessRequest(Request):  # type: ignore[misc]
    @property
    def spec_token_ids(self) -> list[int]:
        return []

    @spec_token_ids.setter
    def spec_token_ids(self, _: list[int]) -> None:
        pass


def exclude_seeded_requests() -> None:
    """Call it in the process of vLLM's scheduler."""

    def add_without_drafts(add_request: Any, scheduler: Any, request: Request) -> None:
        parameters = request.sampling_params
        if parameters and parameters.sampling_type == SamplingType.RANDOM_SEED:
            request.__class__ = _DraftlessRequest
            # Without a draft count for each batch size, vLLM pads a one-token prefill with drafts.
            if scheduler.dynamic_sd_lookup is None:
                scheduler.dynamic_sd_lookup = defaultdict(
                    lambda: scheduler.num_spec_tokens
                )
        add_request(scheduler, request)

    Patch.VLLM_SEEDED_DRAFTS.install(add_without_drafts)
