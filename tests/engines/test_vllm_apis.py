"""The gateway's Responses, Messages and tokenizer routes, compared with those of its engine."""

import asyncio
import itertools
import json
import os
import signal
import urllib.request
from typing import Literal

import agents
import anthropic
import openai
import pydantic
import pytest
from harness import MODEL, post_json, send_request, start_process, start_vllm_cluster
from test_vllm_cluster import create_reasoning_tokenizer, get_plain_url
from tool_calls import WEATHER_TOOL

CHAT_TEMPLATE = (
    "{% if tools %}<|im_start|>system\n{{ tools | tojson }}<|im_end|>\n{% endif %}"
    "{% for message in messages %}<|im_start|>{{ message.role }}\n"
    "{{ message.reasoning }}{{ message.content or '' }}"
    "{% for call in message.tool_calls %}{{ call.function.arguments | tojson }}{% endfor %}"
    "<|im_end|>\n{% endfor %}<|im_start|>assistant\n"
    "{{ '<think>' if enable_thinking else '</think>' }}"
)
QUESTION = {"role": "user", "content": "Is Paris sunny?"}
FUNCTION = WEATHER_TOOL["function"]
NAME = FUNCTION["name"]


class Forecast(pydantic.BaseModel):
    sky: Literal["sunny", "cloudy"]


FORMAT = {"type": "json_schema", "schema": Forecast.model_json_schema()}


CLUSTER_FLAGS = [
    *("--prefill=1", "--decode=1", "--schedulers=1", "--dram-capacity=400MB"),
    *("--set=requests.first_token_target=60s", "--set=requests.base_timeout=5m"),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("vllm")
    with start_vllm_cluster(
        directory,
        *CLUSTER_FLAGS,
        "--gateways=4",
        cache_blocks=32,
        engine_flags=[
            "--max-model-len=1024",
            f"--tokenizer={create_reasoning_tokenizer(directory)}",
            f"--chat-template={CHAT_TEMPLATE}",
            "--enable-auto-tool-choice",
            "--tool-call-parser=hermes",
            "--reasoning-parser=qwen3",
        ],
    ) as cluster:
        yield cluster


@pytest.fixture
def urls(cluster):
    """Return the URLs of the first gateway and of an engine."""
    return cluster.get_url(), get_plain_url(cluster)


def summarize_response(url, is_streaming, options):
    client = openai.OpenAI(base_url=f"{url}/v1", api_key="unused")
    options = {"input": [QUESTION], "temperature": 0, "max_output_tokens": 64} | options
    if is_streaming:
        with client.responses.stream(model=MODEL, **options) as stream:
            response = list(stream)[-1].response
    else:
        response = client.responses.create(model=MODEL, **options)
    return {
        "items": [
            (item.type, getattr(item, "arguments", None) or item.content[0].text)
            for item in response.output
        ],
        "status": response.status,
        "counts": (response.usage.input_tokens, response.usage.output_tokens),
    }


def summarize_message(url, is_streaming, options, **extra_body):
    messages = anthropic.Anthropic(base_url=url, api_key="unused").messages
    options = {"model": MODEL, "messages": [QUESTION]} | options
    input_count = messages.count_tokens(**options).input_tokens
    options |= {"max_tokens": 64, "extra_body": {"temperature": 0} | extra_body}
    if is_streaming:
        with messages.stream(**options) as stream:
            message = stream.get_final_message()
    else:
        message = messages.create(**options)
    keys = {"text", "thinking", "name", "input"}
    return {
        "items": [
            (block.type, block.model_dump(include=keys)) for block in message.content
        ],
        "status": message.stop_reason,
        "counts": (input_count, message.usage.output_tokens),
    }


RESPONSE_CASES = {
    "function_call": {
        "tools": [{"type": "function", "strict": True, **FUNCTION}],
        "tool_choice": {"type": "function", "name": NAME},
    },
    "reasoning": {"reasoning": {"effort": "low"}},
    "message": {
        "instructions": "Be brief.",
        "input": [
            QUESTION,
            {
                "type": "function_call",
                "call_id": "1",
                "name": NAME,
                "arguments": '{"city": "Paris"}',
            },
            {"type": "function_call_output", "call_id": "1", "output": "sunny"},
        ],
        "text": {"format": FORMAT | {"name": "forecast"}},
    },
}
MESSAGE_CASES = {
    "tool_use": {
        "tools": [
            {"name": NAME, "input_schema": FUNCTION["parameters"], "strict": True}
        ],
        "tool_choice": {"type": "tool", "name": NAME},
    },
    "thinking": {"output_config": {"effort": "low"}, "thinking": {"type": "adaptive"}},
    "text": {
        "system": [{"type": "text", "text": "Be brief."}],
        "messages": [
            QUESTION,
            {
                "role": "assistant",
                "content": [
                    {"type": "thinking", "thinking": "I ask.", "signature": ""},
                    {"type": "tool_use", "id": "1", "name": NAME, "input": {"a": 1}},
                ],
            },
            {
                "role": "user",
                "content": [
                    {"type": "tool_result", "tool_use_id": "1", "content": "sunny"}
                ],
            },
        ],
        "output_config": {"format": FORMAT},
    },
}


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize(
    ("summarize", "item_type", "options"),
    [
        *((summarize_response, *case) for case in RESPONSE_CASES.items()),
        *((summarize_message, *case) for case in MESSAGE_CASES.items()),
    ],
)
def test_an_answer_equals_the_engines(
    urls, is_streaming, summarize, item_type, options
):
    actual, expected = (summarize(url, is_streaming, options) for url in urls)
    assert actual == expected
    assert actual["items"][0][0] == item_type


def test_a_thinking_budget_ends_the_reasoning(urls):
    budget = {"thinking": {"type": "enabled", "budget_tokens": 3}}
    options = MESSAGE_CASES["thinking"] | budget
    answer = summarize_message(
        urls[0], False, options, max_tokens=5, logit_bias={260: 100}
    )
    assert answer["items"] == [
        ("thinking", {"thinking": " the" * 3}),
        ("text", {"text": " the"}),
    ]


def test_seeded_choices_equal_the_engines(tmp_path):
    body = {
        "prompt": "The cat",
        "n": 3,
        "seed": 7,
        "temperature": 1.5,
        "max_tokens": 4,
    }
    with start_vllm_cluster(
        tmp_path,
        *CLUSTER_FLAGS,
        # The default follows the step time at the start, so slower steps would refuse concurrent
        # choices. This value empties the playout buffer, so the other tests do not share it.
        "--set=requests.token_interval_target=10s",
        cache_blocks=32,
        engine_flags=["--max-model-len=1024"],
    ) as cluster:
        actual, expected = (
            [
                choice["text"]
                for choice in post_json(f"{url}/v1/completions", body)["choices"]
            ]
            for url in (cluster.get_url(), get_plain_url(cluster))
        )
    assert len(set(actual)) == 3
    assert actual == expected


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("tokenize", {"prompt": "Héllo 🙂<|im_end|>"}),
        ("tokenize", {"messages": [QUESTION], "tools": [WEATHER_TOOL]}),
        ("detokenize", {"tokens": [1, 683, 260, 10813, 2]}),
    ],
)
def test_a_tokenizer_route_equals_the_engines(urls, path, body):
    actual, expected = (post_json(f"{url}/{path}", body) for url in urls)
    assert actual == expected


@pytest.mark.parametrize("is_streaming", [False, True])
def test_an_agent_runs_a_tool_loop(urls, is_streaming):
    cities = []

    @agents.function_tool
    def get_weather(city: Literal["Paris"]) -> str:
        cities.append(city)
        return "sunny"

    # The model is too small to choose a tool by itself.
    settings = agents.ModelSettings(tool_choice="get_weather", temperature=0)
    agent = agents.Agent(
        "forecaster",
        model=f"openai/{MODEL}",
        model_settings=settings,
        tools=[get_weather],
        output_type=Forecast,
    )

    async def run_agent():
        client = openai.AsyncOpenAI(base_url=f"{urls[0]}/v1", api_key="unused")
        agents.set_default_openai_client(client, use_for_tracing=False)
        if not is_streaming:
            return await agents.Runner.run(agent, [QUESTION])
        result = agents.Runner.run_streamed(agent, [QUESTION])
        async for _ in result.stream_events():
            pass
        return result

    # Otherwise the SDK uploads traces to OpenAI.
    agents.set_tracing_disabled(True)
    assert isinstance(asyncio.run(run_agent()).final_output, Forecast)
    assert cities == ["Paris"]


def test_a_prewarm_fills_the_pool_and_changes_no_answer(urls):
    question = {"role": "user", "content": "A clause of the contract. " * 60}
    tool = {"name": NAME, "input_schema": FUNCTION["parameters"]}
    options = {"messages": [question], "tools": [tool]}
    messages = anthropic.Anthropic(base_url=urls[0], api_key="unused").messages
    first, second = (
        messages.create(
            model=MODEL, max_tokens=0, cache_control={"type": "ephemeral"}, **options
        )
        for _ in range(2)
    )
    assert (first.content, first.usage.output_tokens) == ([], 0)
    granted_tokens = first.usage.cache_lifetime["tokens"]
    assert second.usage.cache_read_input_tokens == granted_tokens
    assert first.usage.cache_read_input_tokens < granted_tokens
    actual, expected = (summarize_message(url, False, options) for url in urls)
    assert actual == expected


def test_a_sampled_chat_resumes_after_its_gateway_is_killed(cluster):
    urls = cluster.read_manifest()["gateway_urls"]
    body = {
        "messages": [QUESTION],
        "stream": True,
        "temperature": 1.5,
        "max_tokens": 40,
        "ignore_eos": True,
        "logprobs": True,
    }

    def read_chunks(url, last_id=""):
        request = urllib.request.Request(
            f"{url}/v1/chat/completions",
            json.dumps(body).encode(),
            {"last-event-id": last_id},
        )
        with send_request(request) as stream:
            for line in stream:
                if line.startswith(b"id: "):
                    yield line[4:].strip(), json.loads(next(stream)[6:])

    killed_stream = read_chunks(urls[1])
    chunks = list(itertools.islice(killed_stream, 8))
    os.kill(cluster.get_nodes("gateway")[1]["pid"], signal.SIGKILL)
    chunks += read_chunks(urls[0], chunks[-1][0])
    assert len(chunks) == body["max_tokens"]
    assert list(read_chunks(urls[0], chunks[0][0])) == chunks[1:]


def test_a_sampled_background_response_without_a_lease_starts_again(cluster):
    client, *_, killed_client = (
        openai.OpenAI(base_url=f"{url}/v1", api_key="unused").responses
        for url in cluster.read_manifest()["gateway_urls"]
    )
    stream = killed_client.create(
        model=MODEL,
        input=[QUESTION],
        temperature=1.5,
        max_output_tokens=100,
        background=True,
        stream=True,
        extra_body={"ignore_eos": True},
    )
    events = list(itertools.islice(stream, 8))
    os.kill(cluster.get_nodes("gateway")[3]["pid"], signal.SIGKILL)
    response_id = events[0].response.id
    # A claim on a restart invalidates the lease, as the loss of the worker would.
    (entry,) = cluster.directory.rglob(f"owners/*/{response_id}.*")
    (pending,) = cluster.directory.rglob(f"{response_id}.pending")
    pending.with_suffix(".claim-1").write_text(f"restart 1 {entry.parent.name}")
    with pytest.raises(openai.APIError, match="generated again"):
        list(client.retrieve(response_id, stream=True, starting_after=7))
    restarted = list(client.retrieve(response_id, stream=True))
    assert restarted[:2] == events[:2] and restarted[2].sequence_number > 2**32
    response = restarted[-1].response
    assert response.usage.output_tokens == 100
    deltas = [event.delta for event in restarted if event.type.endswith("text.delta")]
    parts = [part.text for item in response.output for part in item.content]
    assert "".join(deltas) == "".join(parts)


def test_a_sampled_background_response_survives_its_worker_and_then_its_gateway(
    cluster,
):
    """It must be the last test, because the restarted worker ends with it."""
    client, _, killed_client, _ = (
        openai.OpenAI(base_url=f"{url}/v1", api_key="unused").responses
        for url in cluster.read_manifest()["gateway_urls"]
    )
    stream = killed_client.create(
        model=MODEL,
        input=[QUESTION],
        temperature=1.5,
        max_output_tokens=100,
        background=True,
        stream=True,
        extra_body={"ignore_eos": True},
    )
    events = list(itertools.islice(stream, 8))
    (worker,) = cluster.get_nodes("decode")
    os.kill(worker["pid"], signal.SIGKILL)
    with start_process(worker["argv"], cluster.directory / "restarted.log"):
        events += itertools.islice(stream, 40)
        os.kill(cluster.get_nodes("gateway")[2]["pid"], signal.SIGKILL)
        # From the first event, so that the lease must have the tokens of both attempts.
        resumed = list(client.retrieve(events[0].response.id, stream=True))
    assert resumed[: len(events)] == events
    assert resumed[-1].response.usage.output_tokens == 100
