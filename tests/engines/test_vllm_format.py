"""The deltas of an answer that an engine formats, with a mock parser."""

import json
import math
from unittest.mock import MagicMock

import pytest
from kvfleet.vllm.frontend_format import _ChatFormatter
from vllm.entrypoints.generate.base.protocol import DeltaMessage
from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
from vllm.outputs import CompletionOutput


def format_delta(content: str, logprob: float, stream: bool = True, **fields) -> dict:
    serving = MagicMock(default_sampling_params={})
    serving.renderer.tokenizer = None
    serving._make_parser().parse_delta.return_value = DeltaMessage(content=content)
    serving._create_chat_logprobs().model_dump.return_value = {"content": [logprob]}
    request = ChatCompletionRequest(messages=[], stream=stream, logprobs=True, **fields)
    step = _ChatFormatter(serving, request, [0]).format_output(
        CompletionOutput(0, "", [1], None, None)
    )
    return json.loads(step["deltas"][0])


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize("includes_reasoning", [False, True])
def test_no_field_reveals_excluded_reasoning(
    includes_reasoning: bool, is_streaming: bool
) -> None:
    delta = format_delta("a", -1.0, is_streaming, include_reasoning=includes_reasoning)
    null_fields = {name for name, value in delta.items() if value is None}
    assert null_fields == (set() if includes_reasoning else {"logprobs", "token_ids"})


def test_a_logprob_that_json_cannot_represent_is_null() -> None:
    assert format_delta("a", math.nan)["logprobs"] == {"content": [None]}


def test_an_unpaired_surrogate_fails_the_answer() -> None:
    with pytest.raises(ValueError, match="serializing.*surrogate"):
        format_delta("\ud83d", -1.0)
