"""The deltas of an answer that an engine formats, with a mock parser."""

import json
import math
from unittest.mock import MagicMock

import msgspec
import pytest
from harness import download_model
from kvfleet.vllm.frontend_format import _ChatFormatter, _CompletionFormatter
from test_vllm_cluster import create_reasoning_tokenizer
from tokenizers import Tokenizer, decoders, models
from transformers import AutoTokenizer, PreTrainedTokenizerFast
from vllm.entrypoints.generate.base.protocol import DeltaMessage
from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
from vllm.entrypoints.openai.completion.protocol import CompletionRequest
from vllm.outputs import CompletionOutput
from vllm.parser import ParserManager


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


def create_byte_fallback_tokenizer() -> PreTrainedTokenizerFast:
    pieces = [f"<0x{byte:02X}>" for byte in range(256)] + list(map(chr, range(32, 127)))
    merges = [(" ", "e"), (" e", "n"), (" en", "d")]
    vocabulary = {
        piece: index for index, piece in enumerate([*pieces, *map("".join, merges)])
    }
    tokenizer = Tokenizer(models.BPE(vocabulary, merges, byte_fallback=True))
    tokenizer.decoder = decoders.Sequence([decoders.ByteFallback(), decoders.Fuse()])
    return PreTrainedTokenizerFast(tokenizer_object=tokenizer)


@pytest.mark.parametrize("has_byte_fallback", [False, True])
@pytest.mark.parametrize(
    "text", ["Faces: 🙂🙂 語 end", "Faces: a\ufffd 語\ufffd\ufffd end"]
)
def test_no_text_of_the_prompt_is_repeated_wherever_its_ids_end(
    has_byte_fallback: bool, text: str
) -> None:
    serving = MagicMock(default_sampling_params={})
    tokenizer = serving.renderer.tokenizer = (
        create_byte_fallback_tokenizer()
        if has_byte_fallback
        else AutoTokenizer.from_pretrained(download_model())
    )
    tokens = tokenizer.encode(text)

    def format_answer(prompt: list[int], answer: list[int]) -> str:
        request = CompletionRequest(prompt=[0], stream=True, stop="Faces")
        step = _CompletionFormatter(serving, request, prompt).format_output(
            CompletionOutput(0, "", answer, None, None, finish_reason="length")
        )
        return "".join(json.loads(delta)["text"] for delta in step["deltas"])

    for count in range(3, len(tokens)):
        prompt_text = text[: tokenizer(text).token_to_chars(count).start]
        assert prompt_text + format_answer(tokens[:count], tokens[count:]) == text
    assert format_answer(tokenizer.encode("A literal \ufffd"), tokens[-1:]) == " end"
    if not has_byte_fallback:
        # This vocabulary's own encoding never splits the character.
        tokens = tokenizer.convert_tokens_to_ids(list("a\xef\xbf\xbdb"))
        for count in [2, 3]:
            assert format_answer(tokens[:count], tokens[count:]) == "\ufffdb"


@pytest.mark.parametrize("content", ["", "</think>It is a cat."])
@pytest.mark.parametrize("is_streaming", [False, True])
def test_a_stop_string_does_not_change_the_reasoning_token_count(
    tmp_path, content: str, is_streaming: bool
) -> None:
    serving = MagicMock(default_sampling_params={}, enable_auto_tools=False)
    tokenizer = AutoTokenizer.from_pretrained(create_reasoning_tokenizer(tmp_path))
    serving.renderer.tokenizer = tokenizer
    serving.parser_cls = ParserManager.get_parser(reasoning_parser_name="qwen3")
    serving._make_parser = lambda *_: serving.parser_cls(tokenizer)
    request = ChatCompletionRequest(
        messages=[], stream=is_streaming, stop="z" * 16, skip_special_tokens=False
    )
    reasoning = tokenizer.encode("So I think it is a cat")
    answer = reasoning + tokenizer.encode(content)
    step = _ChatFormatter(serving, request, tokenizer.encode("a<think>")).format_output(
        CompletionOutput(0, "", answer, None, None, finish_reason="length")
    )
    assert json.loads(step["deltas"][-1])["reasoning_tokens"] == len(reasoning)


def test_template_variables_with_large_integers_reach_the_engine() -> None:
    serving = MagicMock(default_sampling_params={})
    serving.renderer.tokenizer = None
    variables = {"enable_thinking": True, "ids": [2**64 - 1, {"id": 2**64}, -(2**70)]}
    serving._effective_chat_template_kwargs.return_value = variables
    serving._engine_reasoning_kwargs = lambda *arguments: arguments[2]
    formatter = _ChatFormatter(serving, ChatCompletionRequest(messages=[]), [0])
    message = msgspec.msgpack.encode(formatter.get_reasoning_options())
    assert msgspec.msgpack.decode(message) == variables
