"""Applies `thinking_token_budget` in vLLM's V1 model runner (journal/thinking-budget.md).

vLLM's own state depends on the batches and steps that a request has been in. Here the forced token
depends only on the request's own tokens, as in the V2 runner, so it survives moves and drafts.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import accumulate
from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.sampling_params import SamplingParams
from vllm.utils.torch_utils import async_tensor_h2d
from vllm.v1.sample.logits_processor.builtin import process_dict_updates

from kvfleet._patches import Patch

# As in vLLM. It overrides every mask and penalty, and stays finite at any temperature.
_FORCED_LOGIT = 1e9


@dataclass(frozen=True)
class _Markers:
    start: list[int]
    # It may put a phrase before `natural_end`.
    forced_end: list[int]
    natural_end: list[int]

    def get_max_length(self) -> int:
        return max(map(len, (self.start, self.forced_end, self.natural_end)))

    def has_start(self, tail: list[int]) -> bool:
        return tail[-len(self.start) :] == self.start

    def has_end(self, tail: list[int]) -> bool:
        ends = self.forced_end, self.natural_end
        return any(tail[-len(end) :] == end for end in ends)


@dataclass(frozen=True)
class _Progress:
    """The state of a budget after some tokens."""

    markers: _Markers
    budget: int
    # The last tokens, in which a marker may end.
    tail: list[int]
    # None outside of reasoning.
    reasoning_count: int | None = None
    forced_count: int = 0

    @classmethod
    def from_prompt(
        cls, markers: _Markers, budget: int, prompt: list[int]
    ) -> "_Progress":
        length = markers.get_max_length()
        progress = cls(markers, budget, prompt[-length:])
        last_ids = {markers.start[-1], markers.forced_end[-1], markers.natural_end[-1]}
        for end_index in range(len(prompt), 0, -1):
            if prompt[end_index - 1] in last_ids:
                tail = prompt[max(0, end_index - length) : end_index]
                if markers.has_end(tail):
                    break
                if markers.has_start(tail):
                    return replace(progress, reasoning_count=len(prompt) - end_index)
        return progress

    def get_forced_token(self) -> int | None:
        if self.reasoning_count is None or self.reasoning_count < self.budget:
            return None
        return self.markers.forced_end[self.forced_count]

    def append_token(self, token: int) -> "_Progress":
        markers, count, forced_count = self.markers, self.reasoning_count, 0
        tail = [*self.tail, token][-markers.get_max_length() :]
        if count is None:
            count = 0 if markers.has_start(tail) else None
        elif token == self.get_forced_token():
            forced_count = (self.forced_count + 1) % len(markers.forced_end)
            count = count if forced_count else None
        else:
            count = None if markers.has_end(tail) else count + 1
        return _Progress(markers, self.budget, tail, count, forced_count)


@dataclass
class _RequestBudget:
    progress: _Progress
    # The number of output tokens that `progress` covers.
    output_count: int = 0

    def read_output(self, output: list[int]) -> None:
        for token in output[self.output_count :]:
            self.progress = self.progress.append_token(token)
        self.output_count = len(output)

    def list_forced_tokens(self, drafts: list[int]) -> list[int | None]:
        """Return one for the position of each draft, and one for the position after them."""
        states = accumulate(drafts, _Progress.append_token, initial=self.progress)
        return [state.get_forced_token() for state in states]


def replace_thinking_budgets(config: VllmConfig) -> None:
    """Call it once in each rank. The hooks keep a `_RequestBudget` by row in the holder's `_state`."""

    def create_budget(
        parameters: SamplingParams, prompt: list[int] | None, _: list[int]
    ) -> _RequestBudget | None:
        reasoning, budget = config.reasoning_config, parameters.thinking_token_budget
        if budget is None or budget < 0 or not reasoning.enabled:
            return None
        markers = _Markers(
            reasoning.reasoning_start_token_ids,
            reasoning.reasoning_end_token_ids,
            reasoning.natural_reasoning_end_token_ids,
        )
        return _RequestBudget(_Progress.from_prompt(markers, budget, prompt or []))

    def update_rows(_: Any, holder: Any, batch_update: Any) -> None:
        process_dict_updates(holder._state, batch_update, create_budget)

    Patch.VLLM_BUDGET_ROWS.install(update_rows)
    Patch.VLLM_BUDGET_PROGRESS.install(_read_outputs)
    Patch.VLLM_BUDGET_LOGITS.install(_force_tokens)


def _read_outputs(
    _: Any, holder: Any, outputs: list[list[int]], *__: Any, **___: Any
) -> None:
    for index, budget in holder._state.items():
        budget.read_output(outputs[index])


def _force_tokens(
    _: Any,
    holder: Any,
    logits: torch.Tensor,
    predict_bonus_token: bool,
    spec_token_ids: list[list[int]],
) -> torch.Tensor:
    # The rejection sampler also calls it in a step without drafts, and then has no rows.
    if len(logits) and (
        pairs := [
            *_list_forced_rows(holder._state, predict_bonus_token, spec_token_ids)
        ]
    ):
        indices = async_tensor_h2d(pairs, dtype=torch.long, device=logits.device)
        logits.index_put_(indices.unbind(1), logits.new_full((), _FORCED_LOGIT))
    return logits


def _list_forced_rows(
    budgets: dict[int, _RequestBudget], is_bonus: bool, drafts: list[list[int]]
) -> Iterator[tuple[int, int]]:
    """Yield rows with their tokens. The logits have a row for each draft, or else for each request."""
    first_rows = [*accumulate(map(len, drafts), initial=0)]
    has_draft_rows = first_rows[-1] > 0 and not is_bonus
    for index, budget in budgets.items():
        *draft_tokens, last_token = budget.list_forced_tokens(drafts[index])
        rows = (
            enumerate(draft_tokens, first_rows[index])
            if has_draft_rows
            else [(index, last_token)]
        )
        yield from ((row, token) for row, token in rows if token is not None)
