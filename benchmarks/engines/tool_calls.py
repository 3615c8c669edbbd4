"""Compares the `openai` client's tool loop, `parse` and log probabilities with those of plain vLLM."""

import functools
import json
import math
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

import openai
import pydantic
from harness import (
    LOG_PROBABILITY_TOLERANCE,
    MODEL,
    MODEL_FILES,
    divide_cores,
    download_model,
    open_directory,
    start_engines,
    start_vllm_cluster,
)

TOOL_MODEL = "ibm-granite/granite-4.0-350m"
WEATHER_CHOICE = {"type": "function", "function": {"name": "get_weather"}}
WEATHER_TOOL = {
    "type": "function",
    "function": {
        "name": "get_weather",
        "description": "Returns the current weather in a city.",
        "parameters": {
            "type": "object",
            "properties": {"city": {"type": "string", "enum": ["Paris", "Tokyo"]}},
            "required": ["city"],
        },
    },
}


class City(pydantic.BaseModel):
    name: str
    country: str
    is_capital: bool


def request_choice(client: Any, is_streaming: bool, **options: Any) -> dict[str, Any]:
    """Return what a client can use of the answer. The random ids of calls become their indices."""
    options = {"model": MODEL, "temperature": 0, "max_tokens": 100} | options
    chats = client.chat.completions
    if is_streaming:
        with chats.stream(**options, stream_options={"include_usage": True}) as stream:
            completion = stream.until_done().current_completion_snapshot
    elif "response_format" in options:
        completion = chats.parse(**options)
    else:
        completion = chats.create(**options)
    (choice,) = completion.choices
    calls = choice.message.tool_calls or []
    assert len({call.id for call in calls if call.id}) == len(calls)
    return {
        "role": choice.message.role,
        "content": choice.message.content,
        "reasoning": getattr(choice.message, "reasoning", None),
        "parsed": getattr(choice.message, "parsed", None),
        "tool_calls": [
            {
                "id": str(index),
                "type": call.type,
                "function": call.function.model_dump(include={"name", "arguments"}),
            }
            for index, call in enumerate(calls)
        ],
        "logprobs": choice.logprobs and choice.logprobs.model_dump(),
        "finish_reason": choice.finish_reason,
        "usage": completion.usage.model_dump(exclude={"prompt_tokens_details"}),
    }


def run_tool_loop(request: Callable[..., Any], text: str, **options: Any) -> list[Any]:
    messages: list[Any] = [{"role": "user", "content": text}]
    choices = [request(messages=messages, **options)]
    options.pop("tool_choice", None)
    while (calls := choices[-1]["tool_calls"]) and len(choices) < 4:
        messages.append({"role": "assistant", "tool_calls": calls})
        messages += [
            {"role": "tool", "tool_call_id": call["id"], "content": "18 °C, sunny"}
            for call in calls
        ]
        choices.append(request(messages=messages, **options))
    return choices


def is_equal(actual: Any, expected: Any) -> bool:
    """Floats may differ by the rounding of a log probability."""
    match actual, expected:
        case float(), float():
            return math.isclose(actual, expected, abs_tol=LOG_PROBABILITY_TOLERANCE)
        case dict(), dict():
            return actual.keys() == expected.keys() and all(
                is_equal(value, expected[key]) for key, value in actual.items()
            )
        case list(), list():
            return len(actual) == len(expected) and all(map(is_equal, actual, expected))
    return bool(actual == expected)


def compare_servers(urls: list[str]) -> bool:
    weather = {"text": "What is the weather in Paris?", "tools": [WEATHER_TOOL]}
    cases: dict[str, Any] = {
        "one call": weather,
        "two calls": weather | {"text": "What is the weather in Paris and in Tokyo?"},
        "no call": weather | {"text": "Say hello."},
        "required": weather | {"tool_choice": "required"},
        "named": weather | {"tool_choice": WEATHER_CHOICE},
        "none": weather | {"tool_choice": "none"},
        "parse": {"text": "Describe Kyoto.", "response_format": City},
        "logprobs": {"text": "Say hello.", "logprobs": True, "top_logprobs": 3},
    }
    clients = [openai.OpenAI(base_url=f"{url}/v1", api_key="unused") for url in urls]
    verdicts = []
    for name, options in cases.items():
        for is_streaming in (False, True):
            actual, expected = (
                run_tool_loop(
                    functools.partial(request_choice, client, is_streaming), **options
                )
                for client in clients
            )
            verdicts.append(is_equal(actual, expected))
            report = {"case": name, "stream": is_streaming, "equal": verdicts[-1]}
            call_counts = [len(choice["tool_calls"]) for choice in actual]
            print(json.dumps(report | {"calls": call_counts}), flush=True)
            if not verdicts[-1]:
                print(f"{actual}\nis not\n{expected}")
    return all(verdicts)


def main() -> None:
    with ExitStack() as stack:
        directory = stack.enter_context(open_directory())
        model = download_model(TOOL_MODEL, [*MODEL_FILES, "chat_template.jinja"])
        flags = ["--enable-auto-tool-choice", "--tool-call-parser", "granite4"]
        flags += ["--max-model-len", "1024"]
        cluster = stack.enter_context(
            start_vllm_cluster(
                directory,
                *("--set", "requests.first_token_target=60s"),
                *("--set", "requests.base_timeout=5m"),
                cache_blocks=32,
                engine_flags=flags,
                model=model,
            )
        )
        (plain,) = stack.enter_context(
            start_engines(
                directory, [None], divide_cores(2)[:1], 32, flags, model=model
            )
        )
        raise SystemExit(not compare_servers([cluster.get_url(), plain.url]))


if __name__ == "__main__":
    main()
