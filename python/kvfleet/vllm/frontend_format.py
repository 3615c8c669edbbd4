"""Turns tokens into the fields of an OpenAI choice, with vLLM's own detokenizer and parsers.

A formatter takes one token at a time, so its state depends only on the tokens so far. The engine that
continues an answer reaches the same state by formatting the earlier tokens again.
"""

import asyncio
from abc import ABC, abstractmethod
from os.path import commonprefix
from types import SimpleNamespace
from typing import Any

from pydantic_core import to_json
from starlette.datastructures import State
from vllm.entrypoints.openai.chat_completion.message_assembly import (
    assemble_chat_message_fields,
)
from vllm.entrypoints.openai.chat_completion.protocol import (
    ChatCompletionRequest,
    ChatMessage,
)
from vllm.entrypoints.openai.chat_completion.stream_processor import ChatStreamProcessor
from vllm.entrypoints.openai.completion.protocol import CompletionRequest
from vllm.entrypoints.serve.engine.protocol import ErrorResponse
from vllm.entrypoints.serve.utils.tool_calls_utils import resolve_finish_reason
from vllm.logprobs import Logprob
from vllm.outputs import CompletionOutput
from vllm.tokenizers.detokenizer_utils import convert_ids_list_to_tokens
from vllm.v1.engine.detokenizer import IncrementalDetokenizer
from vllm.v1.engine.logprobs import LogprobsProcessor

from kvfleet._patches import Patch

Json = dict[str, Any]

_REPLACEMENT_CHARACTER = "\ufffd"
_MAX_CHARACTER_TOKENS = 4


class AnswerFormatter(ABC):
    _excludes_reasoning = False

    def __init__(self, serving: Any, request: Any, prompt: list[int]) -> None:
        self._serving, self._request, self._prompt = serving, request, prompt
        self._tokenizer = serving.renderer.tokenizer
        self.parameters = request.to_sampling_params(
            request.max_tokens, serving.default_sampling_params
        )
        self._detokenizer = IncrementalDetokenizer.from_new_request(
            self._tokenizer,
            SimpleNamespace(
                request_id=request.request_id,
                sampling_params=self.parameters,
                prompt_token_ids=prompt,
                prompt_embeds=None,
            ),
        )
        self._logprobs_processor = LogprobsProcessor.from_new_request(
            self._tokenizer, SimpleNamespace(sampling_params=self.parameters)
        )
        self._logprobs_context: list[int] = []
        last_tokens = prompt[-_MAX_CHARACTER_TOKENS:]
        # The first check spares most requests the decoding of their whole prompt.
        if self._tokenizer is not None and all(
            self._decode_tokens(tokens).endswith(_REPLACEMENT_CHARACTER)
            for tokens in (last_tokens, prompt)
        ):
            self._logprobs_context = last_tokens
            self._skip_prompt_text()

    def _decode_tokens(self, tokens: list[int]) -> str:
        text: str = self._tokenizer.backend_tokenizer.decode(
            tokens, skip_special_tokens=self.parameters.skip_special_tokens
        )
        return text

    def _skip_prompt_text(self) -> None:
        """vLLM's detokenizer starts its output with the whole prompt if that ends inside a character."""

        def decode_first_text(decode_next: Any, token: int) -> str:
            text: str = decode_next(token)
            if not text:
                return text
            Patch.VLLM_DETOKENIZER.remove_from(self._detokenizer)
            prefixes = (
                commonprefix([text, other]) for other in self._list_prompt_texts()
            )
            return text[max(map(len, prefixes)) :]

        Patch.VLLM_DETOKENIZER.install_on(self._detokenizer, decode_first_text)

    def _list_prompt_texts(self) -> list[str]:
        """With byte fallback, an incomplete character makes the preceding ones invalid too."""
        texts = [
            self._decode_tokens(self._prompt[: -count or None])
            for count in range(_MAX_CHARACTER_TOKENS)
        ]
        # The first bytes of a literal U+FFFD decode like the whole character.
        ending = "".join(
            map(str, self._tokenizer.convert_ids_to_tokens(self._prompt[-2:]))
        )
        for count, pieces in [(1, "<0xEF>"), (2, "<0xEF><0xBF>")]:
            if ending.endswith(pieces):
                return [texts[count]]
        # A byte-level vocabulary spells these bytes as in Latin-1.
        return [texts[0][:-1]] if ending.endswith(("\xef", "\xef\xbf")) else texts

    def get_reasoning_options(self) -> Json:
        """Return the arguments of `generate` that tell a grammar where to start."""
        return {}

    @abstractmethod
    def _format_text(self, text: str, finish_reason: str | None) -> Json:
        """`text` is that of the last token in a stream, and else that of the whole answer."""

    @abstractmethod
    def _format_logprobs(self, token: int, logprobs: Any) -> Any:
        """Return vLLM's `logprobs` object of one token."""

    async def replay_tokens(self, tokens: list[int], continued_count: int) -> None:
        """The text of the first `continued_count` tokens belongs to an earlier response."""
        self._detokenizer.min_tokens = max(self._detokenizer.min_tokens, len(tokens))
        for count, token in enumerate(tokens, 1):
            self._format_token(token, {token: Logprob(0.0)}, None, None)
            if count == continued_count:
                self._detokenizer.get_next_output_text(finished=True, delta=True)
            # A long answer must not stall the other streams.
            await asyncio.sleep(0)

    def format_output(self, output: CompletionOutput) -> Json:
        """Return the tokens up to a stop string, each with its delta as JSON text."""
        deltas, finish_reason = [], None
        for index, token in enumerate(output.token_ids):
            delta = self._format_token(
                token,
                output.logprobs[index] if output.logprobs else None,
                output.finish_reason if index == len(output.token_ids) - 1 else None,
                output.stop_reason,
            )
            # `json.dumps` would write NaN and unpaired surrogates, which the gateway cannot parse.
            deltas.append(to_json(delta, inf_nan_mode="null").decode())
            if reason := delta.get("finish_reason"):
                finish_reason = "length" if reason == "length" else "stop"
                break
        tokens = output.token_ids[: len(deltas)]
        return {"tokens": tokens, "deltas": deltas, "finish_reason": finish_reason}

    def _decode_logprobs(self, token: int, logprobs: dict[int, Logprob]) -> None:
        """Set each candidate's text, which can complete a character that another engine began."""
        candidates = list(logprobs)
        texts = self._logprobs_processor._verify_tokens(
            convert_ids_list_to_tokens(self._tokenizer, candidates),
            candidates,
            self._logprobs_context,
        )
        for entry, text in zip(logprobs.values(), texts, strict=True):
            entry.decoded_token = text
        self._logprobs_context.append(token)

    def _format_token(
        self,
        token: int,
        logprobs: Any,
        finish_reason: str | None,
        stop_reason: int | str | None,
    ) -> Json:
        if logprobs and self.parameters.logprobs is not None:
            self._decode_logprobs(token, logprobs)
        if stop_string := self._detokenizer.update([token], finish_reason == "stop"):
            finish_reason, stop_reason = "stop", stop_string
        delta: Json = {}
        if finish_reason:
            delta = {"finish_reason": finish_reason, "stop_reason": stop_reason}
        if self._excludes_reasoning:
            # Either field would reveal the reasoning.
            delta |= {"logprobs": None, "token_ids": None}
        elif self.parameters.logprobs is not None:
            delta["logprobs"] = self._format_logprobs(token, logprobs).model_dump()
        if self._request.stream or finish_reason:
            takes_all_text = finish_reason is not None
            if self._request.return_token_ids and not finish_reason:
                # A client may continue the answer after any id that it has received.
                takes_all_text = not self._ends_with_stop_prefix()
                if not takes_all_text:
                    delta["is_held"] = True
            text = self._detokenizer.get_next_output_text(
                finished=takes_all_text, delta=True
            )
            delta |= self._format_text(text, finish_reason)
        return delta

    def _ends_with_stop_prefix(self) -> bool:
        for stop in self.parameters.stop:
            tail = self._detokenizer.output_text[-len(stop) :]
            while (start := tail.find(stop[0])) >= 0:
                if stop.startswith(tail[start:]):
                    return True
                tail = tail[start + 1 :]
        return False


class _CompletionFormatter(AnswerFormatter):
    _text_offset = 0

    def _format_text(self, text: str, finish_reason: str | None) -> Json:
        return {"text": text}

    def _format_logprobs(self, token: int, logprobs: Any) -> Any:
        result = self._serving._create_completion_logprobs(
            [token],
            [logprobs],
            self._request.logprobs,
            self._tokenizer,
            initial_text_offset=self._text_offset,
            return_as_token_id=self._request.return_tokens_as_token_ids,
        )
        self._text_offset += len(result.tokens[0])
        return result


class _ChatFormatter(AnswerFormatter):
    def __init__(self, serving: Any, request: Any, prompt: list[int]) -> None:
        super().__init__(serving, request, prompt)
        self._variables = serving._effective_chat_template_kwargs(request)
        self._parser = serving.parser_cls and serving._make_parser(
            request, self._tokenizer, self._variables
        )
        self._tool_options = {
            "enable_auto_tools": serving.enable_auto_tools,
            "parser_cls": serving.parser_cls,
        }
        self._stream = ChatStreamProcessor(request, self._parser, **self._tool_options)
        self._excludes_reasoning = self._stream.hide_metadata

    def get_reasoning_options(self) -> Json:
        return dict(
            self._serving._engine_reasoning_kwargs(
                self._request,
                self._parser,
                _round_large_integers(self._variables),
                self._prompt,
            )
        )

    def _format_text(self, text: str, finish_reason: str | None) -> Json:
        tokens = self._detokenizer.output_token_ids
        if self._request.stream:
            message, finish_reason = self._stream.step(
                text, tokens[-1:], finish_reason, self._prompt
            )
            delta = {"delta": message.model_dump(exclude_unset=True) if message else {}}
        else:
            message = self._parse_message(text, tokens)
            finish_reason = resolve_finish_reason(
                finish_reason, self._request, bool(message.tool_calls)
            )
            delta = {"message": message.model_dump()}
        if finish_reason:
            delta["finish_reason"] = finish_reason
            if self._parser and self._parser.reasoning_parser:
                delta["reasoning_tokens"] = self._count_reasoning_tokens(tokens)
        return delta

    def _count_reasoning_tokens(self, tokens: list[int]) -> int:
        parser = self._parser
        if self._request.stream and self.parameters.stop:
            # The stream's parser miscounts, because it gets held-back text with later tokens.
            parser = self._serving._make_parser(
                self._request, self._tokenizer, self._variables
            )
            parser.set_prompt_token_ids(self._prompt)
        return int(parser.count_reasoning_tokens(tokens))

    def _parse_message(self, text: str, tokens: list[int]) -> ChatMessage:
        parts = (None, text, None)
        if self._parser:
            self._parser.set_prompt_token_ids(self._prompt)
            parts = self._parser.parse(
                text,
                self._request,
                enable_auto_tools=self._serving.enable_auto_tools,
                model_output_token_ids=tokens,
            )
        fields = assemble_chat_message_fields(
            self._request, *parts, **self._tool_options
        )
        return ChatMessage(role="assistant", **fields._asdict())

    def _format_logprobs(self, token: int, logprobs: Any) -> Any:
        return self._serving._create_chat_logprobs(
            [token],
            [logprobs],
            self._tokenizer,
            self._request.top_logprobs,
            return_as_token_id=self._request.return_tokens_as_token_ids,
        )


def _round_large_integers(value: Any) -> Any:
    """MessagePack, which carries a request to the engine's core, has integers of at most 64 bits."""
    match value:
        case dict():
            return {key: _round_large_integers(item) for key, item in value.items()}
        case list():
            return list(map(_round_large_integers, value))
        case int() if not -(2**63) <= value < 2**64:
            # Unlike the conversion of an integer, that of its text cannot overflow.
            return float(str(value))
    return value


async def create_formatter(
    state: State, fields: Json, prompt: list[int], answer: list[int]
) -> AnswerFormatter:
    """`fields` are those of a chat if they have `earlier_call_count` in place of `messages`."""
    formatter: AnswerFormatter
    continued_count = fields.pop("continued_tokens", 0)
    if "earlier_call_count" in fields:
        earlier_calls: list[Json] = [{}] * fields.pop("earlier_call_count")
        if not getattr(state.openai_serving_chat.parser_cls, "tool_parser_cls", None):
            # The tools are in the prompt already, and vLLM rejects them without a parser.
            for name in ("tools", "tool_choice"):
                fields.pop(name, None)
        request = ChatCompletionRequest(messages=[], **fields)
        request.messages = [{"role": "assistant", "tool_calls": earlier_calls}]
        # With these ids vLLM renders nothing, but its parsers still add their grammar to `request`.
        request.kv_transfer_params["prompt_token_ids"] = prompt
        result = await state.openai_serving_chat.render_chat_request(request)
        if isinstance(result, ErrorResponse):
            raise ValueError(result.error.message)
        formatter = _ChatFormatter(state.openai_serving_chat, request, prompt)
    else:
        request = CompletionRequest(prompt=[0], **fields)
        formatter = _CompletionFormatter(
            state.openai_serving_completion, request, prompt
        )
    await formatter.replay_tokens(answer, continued_count)
    return formatter
