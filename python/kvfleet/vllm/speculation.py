"""Corrects vLLM's sampling under speculative decoding."""

from collections import defaultdict
from typing import Any

import torch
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
    """Call it in the process of vLLM's scheduler.

    The verification of a draft draws random numbers too. Which drafts an engine has verified depends
    on its load and the answer does not show it, so another engine could not continue a seeded request.
    """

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


def correct_draft_parameters() -> None:
    """Call it in the process of a rank. vLLM's CPU kernel takes only 64-bit integers."""

    def repeat_for_drafts(
        original: Any,
        values: torch.Tensor,
        end_indices: torch.Tensor,
        draft_count: int,
        replace_from: int = 0,
        replace_to: int = 0,
    ) -> Any:
        if not values.is_cpu:
            return original(values, end_indices, draft_count, replace_from, replace_to)
        counts = end_indices.diff(prepend=end_indices.new_zeros(1))
        values = values.masked_fill(values == replace_from, replace_to)
        return values.repeat_interleave(counts)

    Patch.VLLM_DRAFT_PARAMETERS.install(repeat_for_drafts)
