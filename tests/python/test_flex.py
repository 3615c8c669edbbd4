"""`service_tier: "flex"` with the official SDKs, against `kvfleet up`."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import anthropic
import openai
import pytest
from test_openai import IGNORE_EOS, MODEL, Cluster, start_cluster

pytestmark = pytest.mark.filterwarnings("ignore:^deprecated$:DeprecationWarning")

# The decode worker holds one such prompt, but not two.
PROMPT_TOKENS = 20_000
MEMORY_FLAG = "--set=hardware.decode_memory_tokens=30000"
FLEX = {**IGNORE_EOS, "service_tier": "flex"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(tmp_path_factory.mktemp("cluster"), MEMORY_FLAG) as cluster:
        yield cluster


def open_stream(
    cluster: Cluster, token: int, max_tokens: int, extra_body: object
) -> openai.Stream[openai.types.Completion]:
    return cluster.client.completions.create(
        model=MODEL,
        prompt=[token] * PROMPT_TOKENS,
        max_tokens=max_tokens,
        stream=True,
        stream_options={"include_usage": True},
        extra_body=extra_body,
    )


def read_text(chunks: Iterator[openai.types.Completion]) -> str:
    return "".join(choice.text for chunk in chunks for choice in chunk.choices)


def test_every_api_names_the_tier_and_gives_the_same_answer(cluster: Cluster) -> None:
    client = cluster.client
    request = {"model": MODEL, "messages": [{"role": "user", "content": "Hello"}]}
    request["max_tokens"] = 8
    flex, default = (
        client.chat.completions.create(**request, service_tier=tier)
        for tier in ("flex", "auto")
    )
    assert (flex.service_tier, default.service_tier) == ("flex", None)
    assert flex.choices[0].message == default.choices[0].message
    stream = client.chat.completions.create(**request, service_tier="flex", stream=True)
    assert {chunk.service_tier for chunk in stream} == {"flex"}
    response = client.responses.create(
        model=MODEL, input="Hello", max_output_tokens=8, service_tier="flex"
    )
    assert response.service_tier == "flex"
    assert response.output_text == flex.choices[0].message.content
    with anthropic.Anthropic(base_url=cluster.url, api_key="unused") as other_client:
        message = other_client.messages.create(
            **request, extra_body={"service_tier": "flex"}
        )
    assert message.usage.service_tier == "batch"


def test_a_flex_answer_yields_and_continues_from_the_pool(cluster: Cluster) -> None:
    def read_to_end(chunks: Iterator[openai.types.Completion]) -> tuple[str, float]:
        return read_text(chunks), time.monotonic()

    flex = open_stream(cluster, 1, 400, FLEX)
    first_text = next(flex).choices[0].text
    with ThreadPoolExecutor(1) as reader:
        rest = reader.submit(read_to_end, flex)
        # Without a preemption, this would be refused or would end after the flex answer.
        _, other_end_time = read_to_end(open_stream(cluster, 2, 100, IGNORE_EOS))
        rest_text, flex_end_time = rest.result()
    assert other_end_time < flex_end_time
    assert first_text + rest_text == read_text(open_stream(cluster, 1, 400, IGNORE_EOS))


def test_a_flex_request_waits_until_there_is_spare_capacity(cluster: Cluster) -> None:
    client = cluster.client.with_options(max_retries=0)
    with open_stream(cluster, 3, 9_000, IGNORE_EOS) as other:
        next(other)
        with ThreadPoolExecutor(1) as sender:
            request = {"model": MODEL, "prompt": [4] * PROMPT_TOKENS}
            flex = sender.submit(client.completions.create, **request, extra_body=FLEX)
            with pytest.raises(TimeoutError):
                flex.result(timeout=2.5)
            other.close()
            assert flex.result().usage.completion_tokens == 16


def test_a_waiting_background_response_can_be_streamed(cluster: Cluster) -> None:
    responses = cluster.client.with_options(max_retries=0).responses
    with open_stream(cluster, 5, 9_000, IGNORE_EOS) as other:
        next(other)
        response = responses.create(
            model=MODEL,
            input=" ".join(map(str, range(3_000))),
            max_output_tokens=8,
            background=True,
            service_tier="flex",
        )
        with ThreadPoolExecutor(1) as reader:
            events = reader.submit(
                lambda: list(responses.retrieve(response.id, stream=True))
            )
            with pytest.raises(TimeoutError):
                events.result(timeout=2.5)
            other.close()
            assert events.result()[-1].response.usage.output_tokens > 0


def test_a_deleted_response_leaves_the_queue(cluster: Cluster) -> None:
    responses = cluster.client.with_options(max_retries=0, timeout=20).responses
    with open_stream(cluster, 6, 9_000, IGNORE_EOS) as other:
        next(other)
        stream = responses.create(
            model=MODEL,
            input=" ".join(map(str, range(3_000))),
            background=True,
            stream=True,
            service_tier="flex",
        )
        responses.delete(next(stream).response.id)
        with pytest.raises(openai.APIError, match="cancelled or deleted"):
            list(stream)


def start_new_version(
    cluster: Cluster, role: str, directory: Path, *flags: str
) -> subprocess.Popen[bytes]:
    argv = next(
        node["argv"] for node in cluster.processes if node["name"] == f"{role}-0"
    )
    schedulers = argv[argv.index("--schedulers") + 1]
    return subprocess.Popen(
        [
            *(argv[0], "worker", f"--role={role}", f"--name=new-{role}"),
            *(f"--schedulers={schedulers}", f"--data-dir={directory / role}"),
            *("--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0"),
            *("--set=model.version=v2", "--set=model.block_tokens=256"),
            *("--dram-capacity=64GB", "--ssd-capacity=128GB", *flags),
        ]
    )


def test_waiting_requests_move_to_a_new_version(tmp_path: Path) -> None:
    text = " ".join(map(str, range(3_000)))
    with (
        ThreadPoolExecutor(2) as senders,
        start_cluster(tmp_path, MEMORY_FLAG, "--set=model.version=v1") as cluster,
        ExitStack() as stack,
    ):
        client = cluster.client.with_options(max_retries=0, timeout=60)
        other = stack.enter_context(open_stream(cluster, 1, 9_000, IGNORE_EOS))
        next(other)
        request = {"model": MODEL, "prompt": text, "max_tokens": 8, "n": 2}
        completion = senders.submit(
            client.completions.create, **request, extra_body=FLEX
        )
        response_request = {"model": MODEL, "input": text, "max_output_tokens": 8}
        response = client.responses.create(
            **response_request, background=True, service_tier="flex"
        )
        events = senders.submit(
            lambda: list(client.responses.retrieve(response.id, stream=True))
        )
        with pytest.raises(TimeoutError):
            completion.result(timeout=1)
        for role in ("prefill", "decode"):
            worker = stack.enter_context(start_new_version(cluster, role, tmp_path))
            stack.callback(worker.kill)
            os.kill(cluster.process_ids[f"{role}-0"], signal.SIGTERM)
        time.sleep(1)
        other.close()
        assert completion.result().system_fingerprint == "v2"
        assert (
            completion.result().choices
            == client.completions.create(**request, extra_body=IGNORE_EOS).choices
        )
        expected_text = client.responses.create(**response_request).output_text
        assert events.result()[-1].response.output_text == expected_text
        assert client.responses.retrieve(response.id).output_text == expected_text


def test_waiting_token_ids_do_not_move_to_another_vocabulary(tmp_path: Path) -> None:
    vocabulary = {str(index): index for index in range(50_000)} | {"word": 50_000}
    model = {"type": "WordLevel", "vocab": vocabulary, "unk_token": "0"}
    tokenizer = {"version": "1.0", "added_tokens": [], "model": model}
    tokenizer["pre_tokenizer"] = {"type": "WhitespaceSplit"}
    (tmp_path / "tokenizer.json").write_text(json.dumps(tokenizer))
    with (
        ThreadPoolExecutor(2) as senders,
        start_cluster(tmp_path, MEMORY_FLAG, "--set=model.version=v1") as cluster,
        ExitStack() as stack,
    ):
        client = cluster.client.with_options(max_retries=0, timeout=60)
        other = stack.enter_context(open_stream(cluster, 1, 9_000, IGNORE_EOS))
        next(other)
        text = " ".join(map(str, range(3_000)))
        without_ids, with_ids = (
            senders.submit(
                client.completions.create,
                model=MODEL,
                prompt=text,
                max_tokens=8,
                n=2,
                extra_body=FLEX | {"stop_token_ids": ids},
            )
            for ids in ([], [7])
        )
        with pytest.raises(TimeoutError):
            with_ids.result(timeout=1)
        for role in ("prefill", "decode"):
            flag = f"--tokenizer={tmp_path / 'tokenizer.json'}"
            worker = start_new_version(cluster, role, tmp_path, flag)
            stack.enter_context(worker)
            stack.callback(worker.kill)
            os.kill(cluster.process_ids[f"{role}-0"], signal.SIGKILL)
        assert without_ids.result().system_fingerprint == "v2"
        with pytest.raises(openai.InternalServerError, match="workers were lost"):
            with_ids.result()


def test_a_response_cancelled_at_another_gateway_ends_when_its_version_stops(
    tmp_path: Path,
) -> None:
    flags = (MEMORY_FLAG, "--gateways=2", "--set=model.version=v1")
    with start_cluster(tmp_path, *flags) as cluster, ExitStack() as stack:
        client = cluster.client.with_options(max_retries=0, timeout=60)
        other = stack.enter_context(open_stream(cluster, 1, 9_000, IGNORE_EOS))
        next(other)
        stream = client.responses.create(
            model=MODEL,
            input=" ".join(map(str, range(3_000))),
            background=True,
            stream=True,
            service_tier="flex",
        )
        url = json.loads((tmp_path / "cluster.json").read_text())["gateway_urls"][1]
        other_client = client.with_options(base_url=f"{url}/v1")
        other_client.responses.cancel(next(stream).response.id)
        for role in ("prefill", "decode"):
            worker = stack.enter_context(start_new_version(cluster, role, tmp_path))
            stack.callback(worker.kill)
            os.kill(cluster.process_ids[f"{role}-0"], signal.SIGTERM)
        time.sleep(1)
        other.close()
        with pytest.raises(openai.APIError, match="cancelled or deleted"):
            list(stream)
