"""`thinking_token_budget` in the V1 model runner's sampler, without a server."""

import random
from types import SimpleNamespace

import pytest
import torch
from kvfleet.vllm.thinking import replace_thinking_budgets
from vllm import SamplingParams
from vllm.v1.sample.logits_processor import BatchUpdate, MoveDirectionality
from vllm.v1.sample.thinking_budget_state import ThinkingBudgetStateHolder

TEXT, START, PHRASE, END = range(4)
REASONING = SimpleNamespace(
    enabled=True,
    reasoning_start_token_ids=[START],
    reasoning_end_token_ids=[PHRASE, PHRASE, END],
    natural_reasoning_end_token_ids=[END],
)


@pytest.fixture(autouse=True)
def install_patches() -> None:
    replace_thinking_budgets(SimpleNamespace(reasoning_config=REASONING))


def create_holder(*requests: tuple[int | None, list[int]]) -> ThinkingBudgetStateHolder:
    """Each request is a budget and a prompt."""
    holder = ThinkingBudgetStateHolder(REASONING, 8, 3, torch.device("cpu"), False)
    added = [
        (index, SamplingParams(thinking_token_budget=budget), prompt, [])
        for index, (budget, prompt) in enumerate(requests)
    ]
    holder.sync_batch(BatchUpdate(len(added), [], added, []))
    return holder


def run_step(
    holder, outputs: list[list[int]], drafts: list[list[int]]
) -> list[list[int]]:
    """Return the tokens at each request's drafts and after them. An unforced one is `TEXT`."""
    holder.update_state(outputs, drafts)
    draft_count = sum(map(len, drafts))
    last_logits = holder.apply_to_logits(
        torch.zeros(len(outputs), 4), draft_count > 0, drafts
    )
    draft_logits = holder.apply_to_logits(torch.zeros(draft_count, 4), False, drafts)
    parts = draft_logits.argmax(1).split(list(map(len, drafts)))
    return [
        [*part.tolist(), token]
        for part, token in zip(parts, last_logits.argmax(1).tolist(), strict=True)
    ]


def test_a_request_inherits_no_budget_with_its_row() -> None:
    holder = create_holder((0, [START]), (None, [START]))
    holder.sync_batch(
        BatchUpdate(1, [], [], [(1, 0, MoveDirectionality.UNIDIRECTIONAL)])
    )
    assert run_step(holder, [[]], [[]]) == [[TEXT]]


@pytest.mark.parametrize(
    ("prompt", "output", "expected"),
    [
        ([START], [], [TEXT, TEXT, PHRASE, PHRASE, END, TEXT]),
        ([START, TEXT, TEXT, TEXT], [], [PHRASE, PHRASE, END, TEXT]),
        ([TEXT], [TEXT, START, TEXT], [TEXT, PHRASE, PHRASE, END, TEXT]),
        # The reasoning itself may end like the start of the forced end.
        ([START], [TEXT, PHRASE], [PHRASE, PHRASE, END, TEXT]),
        ([START], [TEXT, TEXT, PHRASE], [PHRASE, END, TEXT]),
        ([START], [END], [TEXT] * 6),
        ([START, TEXT, END], [], [TEXT] * 6),
        ([START], [END, START], [TEXT, TEXT, PHRASE, PHRASE, END, TEXT]),
    ],
)
def test_forced_tokens_depend_on_no_draft_and_no_other_request(
    prompt: list[int], output: list[int], expected: list[int]
) -> None:
    generator = random.Random(1)
    for _ in range(50):
        holder, tokens = create_holder((None, []), (2, prompt), (None, [])), []
        while len(tokens) < len(expected):
            drafts = [
                generator.choices(range(4), k=generator.randrange(4)) for _ in range(3)
            ]
            first, targets, last = run_step(holder, [[], output + tokens, []], drafts)
            assert set(first + last) == {TEXT}
            for target, draft in zip(targets, [*drafts[1], None], strict=True):
                tokens.append(target)
                if target != draft:
                    break
        assert tokens[: len(expected)] == expected
