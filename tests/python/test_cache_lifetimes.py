"""Lifetimes and prewarms through stock clients, on workers with capacity for a few documents."""

import itertools
import re
import time
import urllib.request

import anthropic
import openai
import pytest
from test_openai import BLOCK_TOKENS, MODEL, start_cluster

# Each of the two workers has 108 blocks of DRAM and 163 of SSD. A tenant's quota is 20 on each.
CAPACITY_FLAGS = ("--dram-capacity", "2GB", "--ssd-capacity", "3GB")
QUOTA_TOKENS = 40 * BLOCK_TOKENS
PREWARM = {"prewarm": True, "ttl": "30m"}
document_numbers = itertools.count()

# The package marks its completions endpoint as deprecated.
pytestmark = pytest.mark.filterwarnings("ignore:^deprecated$:DeprecationWarning")


@pytest.fixture
def cluster(tmp_path):
    keys = 'security.api_keys=[{key = "a", tenant = "a"}, {key = "b", tenant = "b"}]'
    settings = [
        keys,
        "pool.max_idle_age=2h",
        "pool.stripe_blocks=2",
        "pool.placement=striped",
    ]
    flags = [f"--set={setting}" for setting in settings]
    with start_cluster(tmp_path, *CAPACITY_FLAGS, *flags) as cluster:
        yield cluster


def create_clients(cluster, tenant="a"):
    options = {"api_key": tenant, "_strict_response_validation": True, "max_retries": 8}
    return (
        openai.OpenAI(base_url=f"{cluster.url}/v1", **options),
        anthropic.Anthropic(base_url=cluster.url, **options),
    )


def create_text():
    return f"Contract {next(document_numbers)}. " + "A clause of the contract. " * 150


def create_ids(block_count):
    return [next(document_numbers)] * (block_count * BLOCK_TOKENS + 1)


def complete(client, prompt, max_tokens=1, **fields):
    request = {"model": MODEL, "prompt": prompt, "max_tokens": max_tokens}
    return client.completions.create(**request, extra_body=fields).usage


def count_cached_tokens(client, text):
    response = client.responses.create(model=MODEL, input=text, max_output_tokens=1)
    return response.usage.input_tokens_details.cached_tokens


def sum_metric(cluster, name):
    total = 0.0
    for process in cluster.processes:
        with urllib.request.urlopen(f"{process['admin_url']}/metrics") as response:
            values = re.findall(
                rf"^kvfleet_{name} (.+)$", response.read().decode(), re.MULTILINE
            )
        assert values or process["role"] not in ("prefill", "decode"), name
        total += sum(map(float, values))
    return total


def wait_until(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_documents_with_a_lifetime_outlast_the_turnover_of_the_cache_but_not_a_deletion(
    cluster,
):
    client, anthropic_client = create_clients(cluster)
    plain_text, *texts = (create_text() for _ in range(5))
    plain = client.responses.create(
        model=MODEL, input=plain_text, prompt_cache_retention="24h", max_output_tokens=1
    )
    assert "cache_lifetime" not in plain.usage.model_extra
    response = client.responses.create(
        model=MODEL,
        input=texts[0],
        prompt_cache_options={"ttl": "12h"},
        max_output_tokens=2,
    )
    *_, chunk = client.chat.completions.create(
        model=MODEL,
        messages=[{"role": "user", "content": texts[1]}],
        max_tokens=2,
        prompt_cache_options={"ttl": "30m"},
        stream=True,
        stream_options={"include_usage": True},
    )
    block = {
        "type": "text",
        "text": texts[2],
        "cache_control": {"type": "ephemeral", "ttl": "1h"},
    }
    marked = anthropic_client.messages.create(
        model=MODEL, messages=[{"role": "user", "content": [block]}], max_tokens=0
    )
    automatic = anthropic_client.messages.create(
        model=MODEL,
        messages=[{"role": "user", "content": texts[3]}],
        max_tokens=2,
        cache_control={"type": "ephemeral"},
    )
    token_count = response.usage.input_tokens // BLOCK_TOKENS * BLOCK_TOKENS
    assert token_count > 0
    grants = [
        answer.usage.cache_lifetime for answer in (response, chunk, marked, automatic)
    ]
    # `pool.max_idle_age` shortens the first.
    assert grants == [
        {"tokens": token_count, "seconds": seconds}
        for seconds in (7200, 1800, 3600, 300)
    ]
    assert response.usage.input_tokens_details.cache_write_tokens == token_count
    assert marked.usage.cache_creation.ephemeral_1h_input_tokens == token_count
    assert automatic.usage.cache_creation.ephemeral_5m_input_tokens == token_count
    assert (
        marked.usage.input_tokens + marked.usage.cache_creation_input_tokens
        == response.usage.input_tokens
    )

    for _ in range(80):
        complete(client, create_ids(20))
    assert count_cached_tokens(client, plain_text) == 0
    assert [count_cached_tokens(client, text) for text in texts] == [token_count] * 4
    client.delete("/cache", cast_to=object)
    wait_until(lambda: sum_metric(cluster, "lifetime_bytes") == 0)
    assert [count_cached_tokens(client, text) for text in texts] == [0] * 4


def test_a_full_quota_allows_renewals_and_leaves_capacity_for_another_tenant(cluster):
    def request_lifetime(tenant, prompt, **fields):
        client = create_clients(cluster, tenant)[0]
        return complete(
            client, prompt, prompt_cache_options=PREWARM, **fields
        ).cache_lifetime["tokens"]

    first_prompt = create_ids(6)
    assert request_lifetime("a", first_prompt, prompt_cache_retention="in_memory") == 0
    assert request_lifetime("a", first_prompt) == 6 * BLOCK_TOKENS
    # After the pause only the workers' reports show the earlier grants.
    counts = [request_lifetime("a", create_ids(6)) for _ in range(10)]
    time.sleep(2.5)
    counts += [request_lifetime("a", create_ids(6)) for _ in range(10)]
    assert QUOTA_TOKENS / 2 <= sum(counts) + 6 * BLOCK_TOKENS <= QUOTA_TOKENS
    assert request_lifetime("a", first_prompt) == 6 * BLOCK_TOKENS
    wait_until(lambda: request_lifetime("b", create_ids(4)) == 4 * BLOCK_TOKENS)


def test_a_question_that_follows_its_upload_at_once_finds_every_block(tmp_path):
    with start_cluster(tmp_path, "--prefill", "4") as cluster:
        client = cluster.client.with_options(max_retries=8).responses
        for number in range(12):
            text = f"{number}" + " word" * 12_000
            options = {"model": MODEL, "input": text, "store": False}
            upload = client.create(max_output_tokens=0, **options)
            usage = client.create(max_output_tokens=1, **options).usage
            expected = upload.usage.input_tokens // BLOCK_TOKENS * BLOCK_TOKENS
            assert usage.input_tokens_details.cached_tokens == expected


def test_a_prewarm_fills_the_cache_without_a_decode_step(cluster):
    client, anthropic_client = create_clients(cluster)
    texts = [create_text() for _ in range(4)]
    chats = [[{"role": "user", "content": text}] for text in texts]
    options = {"model": MODEL, "prompt_cache_options": {"prewarm": True}}
    response = client.responses.create(input=texts[0], **options)
    with client.responses.stream(input=texts[1], **options) as stream:
        for answer in response, stream.get_final_response():
            assert (answer.status, answer.output, answer.usage.output_tokens) == (
                "completed",
                [],
                0,
            )
    with anthropic_client.messages.stream(
        model=MODEL, messages=chats[2], max_tokens=0
    ) as stream:
        message = stream.get_final_message()
    assert (message.stop_reason, message.content, message.usage.output_tokens) == (
        "max_tokens",
        [],
        0,
    )
    chat = client.chat.completions.create(
        model=MODEL, messages=chats[3], max_tokens=0, n=2, stop="x"
    )
    assert [
        (choice.message.content, choice.finish_reason) for choice in chat.choices
    ] == [("", "length")] * 2
    assert sum_metric(cluster, "generated_tokens_total") == 0
    token_count = response.usage.input_tokens // BLOCK_TOKENS * BLOCK_TOKENS
    assert [count_cached_tokens(client, text) for text in texts] == [token_count] * 4


@pytest.mark.parametrize(
    "control", [{"type": "ephemeral", "ttl": "2h"}, {"ttl": "5m"}, "ephemeral"]
)
def test_an_invalid_cache_control_is_rejected(cluster, control):
    messages = [
        {
            "role": "user",
            "content": [{"type": "text", "text": "a", "cache_control": control}],
        }
    ]
    client, anthropic_client = create_clients(cluster)
    with pytest.raises(anthropic.BadRequestError, match="`cache_control` must be"):
        anthropic_client.messages.create(model=MODEL, messages=messages, max_tokens=1)
    with pytest.raises(openai.BadRequestError, match="`cache_control` must be"):
        client.chat.completions.create(model=MODEL, messages=messages)


def test_a_streamed_message_reports_the_lifetime_of_its_writes(cluster):
    client = create_clients(cluster)[1].with_options(max_retries=20)
    with client.messages.stream(
        model=MODEL,
        messages=[{"role": "user", "content": create_text()}],
        max_tokens=30,
        cache_control={"type": "ephemeral", "ttl": "1h"},
        extra_body={"ignore_eos": True},
    ) as stream:
        usage = stream.get_final_message().usage
    written_count = usage.cache_creation_input_tokens
    assert usage.cache_creation.ephemeral_1h_input_tokens == written_count > 0
    assert usage.cache_lifetime == {"tokens": written_count, "seconds": 3600}
