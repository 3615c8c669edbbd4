"""The Responses and Messages APIs of `kvfleet up`, through stock clients with their defaults.

Tool calls, reasoning and structured output need an engine: see tests/engines/test_vllm_apis.py.
"""

import asyncio
import os
import signal

import agents
import anthropic
import litellm
import openai
import pytest
from test_openai import BLOCK_TOKENS, IGNORE_EOS, MODEL, start_cluster

API_KEY = "test-key"
MESSAGES = [{"role": "user", "content": "Héllo"}]
DOCUMENT = "A clause of the contract. " * 2000

# Pydantic warns about the types of LiteLLM.
pytestmark = pytest.mark.filterwarnings("ignore:.*`ReadOnly` qualifier")


@pytest.fixture(scope="module")
def base_url(tmp_path_factory):
    keys = f'security.api_keys=[{{key = "{API_KEY}", tenant = "a"}}]'
    with start_cluster(tmp_path_factory.mktemp("cluster"), "--set", keys) as cluster:
        yield cluster.url


def create_clients(base_url):
    """Both check each response and event against the types of their API."""
    options = {"api_key": API_KEY, "_strict_response_validation": True}
    return (
        openai.OpenAI(base_url=f"{base_url}/v1", **options),
        anthropic.Anthropic(base_url=base_url, **options),
    )


@pytest.fixture
def openai_client(base_url):
    return create_clients(base_url)[0]


@pytest.fixture
def anthropic_client(base_url):
    return create_clients(base_url)[1]


@pytest.fixture
def chat_text(openai_client):
    chat = openai_client.chat.completions.create(
        model=MODEL, messages=MESSAGES, max_tokens=20
    )
    return chat.choices[0].message.content


def test_a_response_has_the_text_of_a_chat(openai_client, chat_text):
    request = {"model": MODEL, "input": "Héllo", "max_output_tokens": 20}
    whole = openai_client.responses.create(**request, store=False, metadata={"a": "b"})
    assert (whole.store, whole.metadata) == (False, {"a": "b"})
    assert whole.incomplete_details.reason == "max_output_tokens"
    with openai_client.responses.stream(**request) as stream:
        events = list(stream)
    deltas = [event.delta for event in events if event.type.endswith("text.delta")]
    assert "".join(deltas) == chat_text
    for response in (whole, events[-1].response):
        assert (response.output_text, response.usage.output_tokens) == (chat_text, 20)


def test_a_message_has_the_text_of_a_chat(anthropic_client, chat_text):
    request = {"model": MODEL, "messages": MESSAGES, "max_tokens": 20}
    whole = anthropic_client.messages.create(**request)
    assert whole._request_id
    assert (whole.content[0].text, whole.stop_reason) == (chat_text, "max_tokens")
    stop = chat_text[30:40]
    with anthropic_client.messages.stream(**request, stop_sequences=[stop]) as stream:
        assert "".join(stream.text_stream) == chat_text[:30]
        message = stream.get_final_message()
    assert (message.stop_reason, message.stop_sequence) == ("stop_sequence", stop)


def test_the_apis_share_cached_blocks_and_count_alike(openai_client, anthropic_client):
    response_request = {"model": MODEL, "instructions": DOCUMENT, "input": MESSAGES}
    message_request = {"model": MODEL, "system": DOCUMENT, "messages": MESSAGES}
    count = openai_client.responses.input_tokens.count(**response_request).input_tokens
    assert (
        anthropic_client.messages.count_tokens(**message_request).input_tokens == count
    )
    cached_count = (count - 1) // BLOCK_TOKENS * BLOCK_TOKENS
    for expected in (0, cached_count):
        response = openai_client.responses.create(
            **response_request, max_output_tokens=5
        )
        assert (response.instructions, response.usage.input_tokens) == (DOCUMENT, count)
        assert response.usage.input_tokens_details.cached_tokens == expected
    with anthropic_client.messages.stream(**message_request, max_tokens=1) as stream:
        usage = stream.get_final_message().usage
    assert usage.cache_read_input_tokens == cached_count
    assert usage.input_tokens == count - cached_count


def test_errors_have_the_form_of_their_api(openai_client, anthropic_client):
    with pytest.raises(openai.BadRequestError, match="previous_response_id"):
        openai_client.responses.create(model=MODEL, input="a", previous_response_id="a")
    request = {"model": MODEL, "messages": MESSAGES, "max_tokens": 1, "stream": True}
    for api_key, fields, expected_type, expected_text in [
        ("wrong", {}, "authentication_error", "x-api-key"),
        (API_KEY, {"model": "other"}, "not_found_error", "other"),
        (API_KEY, {"max_tokens": 2**30}, "invalid_request_error", "prompt is too long"),
        (
            API_KEY,
            {"extra_headers": {"x-request-timeout-ms": "1"}},
            "rate_limit_error",
            "refused",
        ),
    ]:
        client = anthropic_client.with_options(api_key=api_key, max_retries=0)
        with pytest.raises(anthropic.APIStatusError, match=expected_text) as raised:
            client.messages.create(**request | fields)
        body = raised.value.body
        assert (body["type"], body["error"]["type"]) == ("error", expected_type)


def test_a_lost_worker_raises_in_both_streams(tmp_path):
    with start_cluster(tmp_path) as cluster:
        openai_client, anthropic_client = create_clients(cluster.url)
        options = {"model": MODEL, "extra_body": IGNORE_EOS, "stream": True}
        response_stream = openai_client.responses.create(input="a", **options)
        message_stream = anthropic_client.messages.create(
            messages=MESSAGES, max_tokens=5000, **options
        )
        os.kill(cluster.process_ids["decode-0"], signal.SIGKILL)
        with pytest.raises(openai.APIError, match="workers were lost"):
            list(response_stream)
        with pytest.raises(anthropic.APIStatusError, match="workers were lost"):
            list(message_stream)


def test_an_agent_continues_its_conversation(base_url, monkeypatch):
    monkeypatch.setenv("OPENAI_BASE_URL", f"{base_url}/v1")
    monkeypatch.setenv("OPENAI_API_KEY", API_KEY)

    @agents.function_tool
    def find_clause(number: int) -> str:
        return str(number)

    async def run_conversation():
        agent = agents.Agent(
            "reader", instructions=DOCUMENT, model=MODEL, tools=[find_clause]
        )
        first = await agents.Runner.run(agent, "Why?")
        second = agents.Runner.run_streamed(agent, first.to_input_list() + MESSAGES)
        async for _ in second.stream_events():
            pass
        return first, second

    first, second = asyncio.run(run_conversation())
    assert first.final_output and second.final_output
    cached_count = second.context_wrapper.usage.input_tokens_details.cached_tokens
    assert cached_count > first.context_wrapper.usage.input_tokens - BLOCK_TOKENS


def test_litellm_uses_both_apis(base_url, chat_text):
    response = litellm.responses(
        model=f"openai/{MODEL}",
        api_base=f"{base_url}/v1",
        api_key=API_KEY,
        input=MESSAGES,
        max_output_tokens=20,
    )
    assert response.output_text == chat_text
    chunks = litellm.completion(
        model=f"anthropic/{MODEL}",
        api_base=base_url,
        api_key=API_KEY,
        messages=MESSAGES,
        max_tokens=20,
        stream=True,
    )
    assert (
        "".join(chunk.choices[0].delta.content or "" for chunk in chunks) == chat_text
    )


def test_an_empty_answer_has_a_message(base_url, openai_client, chat_text):
    client = openai_client.with_options(max_retries=20)
    request = {"input": MESSAGES, "extra_body": {"stop": [chat_text[:3]]}}
    whole = client.responses.create(model=MODEL, **request)
    with client.responses.stream(model=MODEL, **request) as stream:
        for response in whole, stream.get_final_response():
            assert [item.content[0].text for item in response.output] == [""]
    assert client.responses.create(
        model=MODEL, input="Why?", previous_response_id=whole.id, max_output_tokens=1
    ).output


def test_null_stands_for_an_omitted_unsupported_field(anthropic_client):
    tool = {"name": "find", "input_schema": {"type": "object"}, "input_examples": None}
    assert anthropic_client.messages.count_tokens(
        model=MODEL,
        messages=MESSAGES,
        tools=[tool],
        output_config={"task_budget": None},
    ).input_tokens
