"""The deltas of an answer that an engine formats, with a mock parser."""

import json
import math
from unittest.mock import MagicMock

import pytest
from harness import download_model
from kvfleet.vllm.frontend_format import _ChatFormatter, _CompletionFormatter
from transformers import AutoTokenizer
from vllm.entrypoints.generate.base.protocol import DeltaMessage
from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
from vllm.entrypoints.openai.completion.protocol import CompletionRequest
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


def test_no_text_of_the_prompt_is_repeated_wherever_its_ids_end() -> None:
    serving = MagicMock(default_sampling_params={})
    tokenizer = serving.renderer.tokenizer = AutoTokenizer.from_pretrained(
        download_model()
    )
    text = "Faces: 🙂🙂 語 end"
    tokens = tokenizer.encode(text)

    def format_answer(prompt: list[int], answer: list[int]) -> str:
        request = CompletionRequest(prompt=[0], stream=True, stop="Faces")
        step = _CompletionFormatter(serving, request, prompt).format_output(
            CompletionOutput(0, "", answer, None, None, finish_reason="length")
        )
        return "".join(json.loads(delta)["text"] for delta in step["deltas"])

    for count in range(3, len(tokens)):
        prompt_text = tokenizer.decode(tokens[:count]).rstrip("\ufffd")
        assert prompt_text + format_answer(tokens[:count], tokens[count:]) == text
    assert format_answer(tokenizer.encode("A literal \ufffd"), tokens[-1:]) == " end"
