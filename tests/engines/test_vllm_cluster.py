"""`kvfleet up --engine vllm`: the gateway, the scheduler, the pool and real engines."""

import itertools
import json
import os
import re
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import openai
import pytest
from conversations import (
    compare_answer,
    get_engine,
    list_engine_processes,
    read_state,
    stream_answer,
)
from harness import (
    BLOCK_TOKENS,
    Cluster,
    create_reference_tokenizer,
    is_healthy,
    open_request,
    pause_processes,
    post_json,
    read_documents,
    read_metric,
    retry_after_stall,
    start_vllm_cluster,
    wait_until,
)
from tool_calls import WEATHER_CHOICE, WEATHER_TOOL, is_equal, request_choice

MATCHES = ("equal", "near tie")
MAX_NEW_TOKENS = 600
CHAT_TEMPLATE = (
    "<|im_start|>system\n{{ persona }}{% if tools %}{{ tools | tojson }}{% endif %}<|im_end|>\n"
    "{% for message in messages %}<|im_start|>{{ message.role }}\n{{ message.content }}<|im_end|>\n"
    "{% endfor %}<|im_start|>assistant\n"
    "{{ '<think>' + reasoning_effort if enable_thinking else '</think>' }}"
)


def create_reasoning_tokenizer(directory: Path) -> Path:
    """Rename two unused tokens, because a reasoning parser needs these."""
    tokenizer = create_reference_tokenizer(directory)
    for path in tokenizer.glob("tokenizer*.json"):
        text = path.read_text().replace("<repo_name>", "<think>")
        path.write_text(text.replace("<reponame>", "</think>"))
    return tokenizer


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    flags = [
        "--prefill",
        1,
        "--decode",
        2,
        "--schedulers",
        1,
        "--dram-capacity",
        "400MB",
    ]
    directory = tmp_path_factory.mktemp("vllm")
    settings = {
        "--max-model-len": 1024,
        "--max-num-batched-tokens": BLOCK_TOKENS,
        "--tokenizer": create_reasoning_tokenizer(directory),
        "--chat-template": CHAT_TEMPLATE,
        "--default-chat-template-kwargs": '{"persona": "Be brief.", "enable_thinking": false}',
        "--reasoning-effort-map": '{"high": "low"}',
        "--override-generation-config": f'{{"max_new_tokens": {MAX_NEW_TOKENS}}}',
        "--tool-call-parser": "hermes",
        "--reasoning-parser": "qwen3",
        "--shutdown-timeout": 60,
    }
    with start_vllm_cluster(
        directory,
        *flags,
        *("--set", "requests.first_token_target=60s"),
        *("--set", "requests.base_timeout=5m"),
        cache_blocks=32,
        engine_flags=[
            "--enable-auto-tool-choice",
            *(f"{flag}={value}" for flag, value in settings.items()),
        ],
    ) as started:
        yield started


def build_messages(document_index: int) -> list[dict[str, str]]:
    document = read_documents()[document_index][:1000]
    return [{"role": "user", "content": f"{document}\n\nSummarize this."}]


def get_plain_url(cluster: Cluster) -> str:
    return get_engine(cluster, cluster.get_nodes("prefill")[0])["url"]


def compare_with_plain_request(cluster: Cluster, answer, **options) -> str:
    """A request with its own salt and no job shares no block with the cluster."""
    return compare_answer(
        get_plain_url(cluster), answer, cache_salt=os.urandom(8).hex(), **options
    )


def find_decoding_worker(cluster: Cluster):
    workers = cluster.get_nodes("decode")
    (worker,) = (
        worker for worker in workers if read_state(worker)["reservation_count"]
    )
    return worker


def test_a_conversation_reuses_its_prompts_and_answers(cluster: Cluster) -> None:
    messages = build_messages(0)
    options = {"max_tokens": BLOCK_TOKENS + 1, "min_tokens": BLOCK_TOKENS + 1}
    first = stream_answer(cluster.get_url(), messages, **options)
    assert first.cached_tokens == 0
    assert compare_with_plain_request(cluster, first, **options) in MATCHES
    prompt_blocks = len(first.prompt_token_ids) // BLOCK_TOKENS
    wait_until(
        "the answer's block is indexed",
        lambda: cluster.count_blocks() > 2 * prompt_blocks,
    )
    messages += [
        # The gateway keeps a special token in a message as text, unlike the engine.
        {"role": "assistant", "content": first.text.replace("<", "")},
        {"role": "user", "content": "Why?"},
    ]
    second = stream_answer(cluster.get_url(), messages, max_tokens=8)
    assert second.cached_tokens >= prompt_blocks * BLOCK_TOKENS > 0
    assert compare_with_plain_request(cluster, second, max_tokens=8) in MATCHES
    logs = [
        (cluster.directory / f"logs/decode-{index}-engine.log").read_text()
        for index in (0, 1)
    ]
    assert f"Loaded {prompt_blocks} of {prompt_blocks} blocks" in "".join(logs)


@pytest.mark.parametrize(
    "options",
    [
        {"temperature": 1.5, "top_k": 20, "top_p": 0.9, "seed": 7},
        {"logit_bias": {"2": 100}},
        {"frequency_penalty": 1.5, "repetition_penalty": 1.5, "stop": ["."]},
    ],
)
def test_sampling_parameters_reach_the_engine(cluster: Cluster, options) -> None:
    messages = [{"role": "user", "content": "Tell a story."}]
    greedy = stream_answer(cluster.get_url(), messages, max_tokens=12)
    answer = stream_answer(cluster.get_url(), messages, max_tokens=12, **options)
    assert answer.token_ids != greedy.token_ids
    assert (
        compare_with_plain_request(cluster, answer, max_tokens=12, **options) in MATCHES
    )


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize(
    ("field", "options"),
    [
        ("tool_calls", {"tools": [WEATHER_TOOL], "tool_choice": WEATHER_CHOICE}),
        (
            "reasoning",
            {"reasoning_effort": "high", "logit_bias": {"683": 100}, "max_tokens": 4},
        ),
        ("logprobs", {"logprobs": True, "top_logprobs": 2, "max_tokens": 4}),
    ],
)
def test_chat_answers_have_the_engines_format(
    cluster: Cluster, is_streaming: bool, field: str, options
) -> None:
    def get_choice(url: str):
        client = openai.OpenAI(base_url=f"{url}/v1", api_key="unused", max_retries=0)
        messages = [{"role": "user", "content": "Is Paris sunny?"}]
        return retry_after_stall(
            lambda: request_choice(client, is_streaming, messages=messages, **options)
        )

    actual, expected = map(get_choice, (cluster.get_url(), get_plain_url(cluster)))
    assert actual[field]
    assert is_equal(actual, expected), f"{actual} is not {expected}"


def test_excluded_reasoning_is_in_no_field(cluster: Cluster) -> None:
    body = {
        "messages": [{"role": "user", "content": "Is Paris sunny?"}],
        "reasoning_effort": "high",
        "include_reasoning": False,
        "logprobs": True,
        "return_token_ids": True,
        "logit_bias": {"683": 100},
        "max_tokens": 4,
    }
    (choice,) = post_json(f"{cluster.get_url()}/v1/chat/completions", body)["choices"]
    assert choice["message"]["reasoning"] is None
    assert (choice["logprobs"], choice["token_ids"]) == (None, None)


@pytest.mark.parametrize(
    "options", [{}, {"logprobs": 1, "structured_outputs": {"regex": "[0-9]{9}"}}]
)
def test_completions_equal_the_engines(cluster: Cluster, options) -> None:
    body = {"prompt": "Once upon a", "temperature": 0, "max_tokens": 4} | options
    (actual,), (expected,) = (
        post_json(f"{url}/v1/completions", body)["choices"]
        for url in (cluster.get_url(), get_plain_url(cluster))
    )
    for field in ("text", "logprobs", "finish_reason"):
        assert is_equal(actual[field], expected[field])


def test_an_engines_rejection_is_final_and_has_its_cause(cluster: Cluster) -> None:
    with pytest.raises(openai.BadRequestError, match="logprobs of 49152"):
        stream_answer(
            cluster.get_url(), build_messages(0), logprobs=True, top_logprobs=-1
        )


def test_an_unknown_tool_choice_is_rejected_before_admission(cluster: Cluster) -> None:
    choice = {"type": "function", "function": {"name": "unknown"}}
    with pytest.raises(openai.BadRequestError, match="tool_choice") as failure:
        stream_answer(
            cluster.get_url(),
            build_messages(0),
            tools=[WEATHER_TOOL],
            tool_choice=choice,
        )
    assert "x-admitted-after-ms" not in failure.value.response.headers


def test_the_engines_settings_bind_gateways_and_workers(cluster: Cluster) -> None:
    with pytest.raises(openai.BadRequestError, match=f"which is {MAX_NEW_TOKENS}"):
        stream_answer(
            cluster.get_url(), build_messages(0), max_tokens=700, min_tokens=700
        )
    argv = [*cluster.get_nodes("prefill")[0]["argv"], "--set", "api.max_tokens_limit=9"]
    worker = subprocess.run(argv, capture_output=True, timeout=60, check=False)
    assert b"api.max_tokens_limit is 9, but the engine has" in worker.stderr


def test_a_grammar_and_a_parser_continue_on_another_worker(cluster: Cluster) -> None:
    pattern = "The 🙂 is [a-z]{30} and [0-9]{20}"
    options = {"structured_outputs": {"regex": pattern}, "max_tokens": 80}
    victims = []
    with ExitStack() as stack:

        def pause_worker() -> None:
            if not victims:
                victims.append(find_decoding_worker(cluster))
                stack.enter_context(pause_processes([victims[0]["pid"]]))

        answer = stream_answer(
            cluster.get_url(), build_messages(0), pause_worker, **options
        )
    assert re.fullmatch(pattern, answer.text)
    assert compare_with_plain_request(cluster, answer, **options) in MATCHES


@pytest.mark.parametrize(
    "options",
    [
        {"frequency_penalty": 2},
        {"temperature": 1, "seed": 7},
        {
            "prompt": "</think>Faces:",
            "logprobs": 0,
            "structured_outputs": {"regex": "(🙂語){20}"},
        },
        # The penalty outweighs the bias of token 260 after a few steps, and token 4 ends the reasoning.
        {
            "prompt": "<think>",
            "logit_bias": {260: 100, 4: 90},
            "repetition_penalty": 2,
            "structured_outputs": {"regex": "[0-9]{90}"},
        },
    ],
)
def test_a_moved_answer_equals_the_uninterrupted_one(cluster: Cluster, options) -> None:
    body = {
        "prompt": "The cat sat on the mat. The cat",
        "temperature": 0,
        "stream": True,
    }
    body |= {"max_tokens": 72, "min_tokens": 72, "return_token_ids": True} | options

    def read_entries(url: str) -> Iterator[tuple]:
        """Yield each token's id and, with `logprobs`, its text and offset."""
        with open_request(f"{url}/v1/completions", body) as response:
            for line in filter(lambda line: line.startswith(b"data: {"), response):
                (choice,) = json.loads(line[6:])["choices"]
                logprobs = choice["logprobs"]
                columns = [
                    logprobs[key] for key in ("tokens", "text_offset") if logprobs
                ]
                yield from zip(choice["token_ids"], *columns, strict=True)

    gateway = cluster.get_nodes("gateway")[0]
    wait_until(
        "the decode workers are idle",
        lambda: (
            not any(
                read_state(worker)["reservation_count"]
                for worker in cluster.get_nodes("decode")
            )
        ),
    )
    migration_count = read_metric(
        gateway["admin_url"], "kvfleet_gateway_migrations_total"
    )
    stream = read_entries(cluster.get_url())
    entries = list(itertools.islice(stream, 8))
    with pause_processes([find_decoding_worker(cluster)["pid"]]):
        entries += stream
    assert (
        read_metric(gateway["admin_url"], "kvfleet_gateway_migrations_total")
        > migration_count
    )
    assert entries == list(read_entries(get_plain_url(cluster)))


def test_a_disconnection_cancels_the_engines_request(cluster: Cluster) -> None:
    def disconnect() -> None:
        raise InterruptedError

    urls = [engine["url"] for engine in cluster.read_manifest()["engines"]]

    def read_total(name: str) -> float:
        return sum(read_metric(url, f"vllm:{name}") for url in urls)

    initial_count = read_total("generation_tokens_total")
    with pytest.raises(InterruptedError):
        stream_answer(
            cluster.get_url(),
            build_messages(0),
            disconnect,
            deadline_seconds=1000,
            max_tokens=500,
            ignore_eos=True,
        )
    wait_until("the engines are idle", lambda: read_total("num_requests_running") == 0)
    assert read_total("generation_tokens_total") - initial_count < 400


def test_a_prompt_beyond_the_engines_context_is_invalid(cluster: Cluster) -> None:
    with pytest.raises(openai.BadRequestError, match="1024"):
        stream_answer(cluster.get_url(), [{"role": "user", "content": "word " * 2000}])


@pytest.mark.parametrize("fault", ["hang", "kill"])
def test_a_stream_survives_its_engine(cluster: Cluster, fault: str) -> None:
    gateway_url = cluster.get_nodes("gateway")[0]["admin_url"]
    migration_count = read_metric(gateway_url, "kvfleet_gateway_migrations_total")
    victims = []
    with ExitStack() as stack:

        def inject_fault() -> None:
            if not victims:
                victims.append(find_decoding_worker(cluster))
                processes = list_engine_processes(get_engine(cluster, victims[0]))
                if fault == "hang":
                    stack.enter_context(pause_processes(processes[-1:]))
                else:
                    os.kill(processes[0], signal.SIGKILL)

        answer = stream_answer(
            cluster.get_url(), build_messages(1), inject_fault, min_tokens=48
        )
        wait_until(
            "the worker is unhealthy", lambda: not is_healthy(victims[0]["admin_url"])
        )
    assert compare_with_plain_request(cluster, answer, min_tokens=48) in MATCHES
    assert (
        read_metric(gateway_url, "kvfleet_gateway_migrations_total") > migration_count
    )
    if fault == "hang":
        wait_until("the worker is back", lambda: is_healthy(victims[0]["admin_url"]))


def test_no_request_is_blamed_for_an_engine_that_shuts_down(cluster: Cluster) -> None:
    """This test comes last, because it stops the only decode engine that the previous one leaves."""
    engines = (get_engine(cluster, worker) for worker in cluster.get_nodes("decode"))
    engine, *other_engines = (engine for engine in engines if is_healthy(engine["url"]))
    for other_engine in other_engines:
        os.killpg(other_engine["pid"], signal.SIGKILL)
    errors = []

    def has_request_failed() -> bool:
        try:
            stream_answer(
                cluster.get_url(), [{"role": "user", "content": "Hi"}], max_tokens=1
            )
        except openai.APIStatusError as error:
            errors.append(error.code)
        return bool(errors)

    body = {
        "prompt": "a",
        "max_tokens": MAX_NEW_TOKENS,
        "ignore_eos": True,
        "stream": True,
    }
    with open_request(f"{engine['url']}/v1/completions", body) as stream:
        stream.readline()
        os.kill(engine["pid"], signal.SIGTERM)
        wait_until("a request fails", has_request_failed)
    assert errors != ["engine_failed"]
