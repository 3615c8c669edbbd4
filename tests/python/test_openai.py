"""The official `openai` package against `kvfleet up`.

KVFLEET_BINARY names the binary; the default is the debug build of this checkout.
"""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import litellm
import openai
import pytest
from openai.types.chat import ChatCompletionMessageParam

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("KVFLEET_BINARY", REPOSITORY / "target/debug/kvfleet")
MODEL = "kvfleet-sim"
BLOCK_TOKENS = 512
START_TIMEOUT_SECONDS = 60
IGNORE_EOS = {"ignore_eos": True}

# The package marks its completions endpoint as deprecated.
pytestmark = pytest.mark.filterwarnings("ignore:^deprecated$:DeprecationWarning")


@dataclass
class Cluster:
    url: str
    client: openai.OpenAI
    process_ids: dict[str, int]
    processes: list[dict[str, object]]


@contextmanager
def start_cluster(
    state_directory: Path, *extra_flags: str, scheduler_count: int = 1
) -> Iterator[Cluster]:
    flags = ["--port", "0", *extra_flags]
    flags += [f"{flag}=1" for flag in ("--prefill", "--decode") if flag not in flags]
    flags += ["--schedulers", str(scheduler_count)]
    manifest_path = state_directory / "cluster.json"
    with subprocess.Popen([BINARY, "up", *flags, "--state-dir", state_directory]) as up:
        try:
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            while not manifest_path.exists():
                assert up.poll() is None, "`up` exited"
                assert time.monotonic() < deadline, "`up` did not write cluster.json"
                time.sleep(0.05)
            manifest = json.loads(manifest_path.read_text())
            url = manifest["gateway_urls"][0]
            process_ids = {node["name"]: node["pid"] for node in manifest["processes"]}
            with openai.OpenAI(base_url=f"{url}/v1", api_key="unused") as client:
                yield Cluster(url, client, process_ids, manifest["processes"])
        finally:
            up.terminate()


@pytest.fixture(scope="module")
def client(tmp_path_factory: pytest.TempPathFactory) -> Iterator[openai.OpenAI]:
    with start_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster.client


def test_model_is_listed(client: openai.OpenAI) -> None:
    assert [model.id for model in client.models.list()] == [MODEL]
    assert client.models.retrieve(MODEL).owned_by == "kvfleet"


@pytest.mark.parametrize("prompt", ["Once upon a time", [1, 2, 2**32 - 1]])
def test_completion_streams_the_same_text(
    client: openai.OpenAI, prompt: str | list[int]
) -> None:
    whole = client.completions.create(model=MODEL, prompt=prompt, extra_body=IGNORE_EOS)
    stream = client.completions.create(
        model=MODEL, prompt=prompt, extra_body=IGNORE_EOS, stream=True
    )
    choices = [chunk.choices[0] for chunk in stream]
    assert whole.usage is not None
    assert whole.usage.completion_tokens == 16
    assert whole.choices[0].text
    assert "".join(choice.text for choice in choices) == whole.choices[0].text
    assert [choice.finish_reason for choice in choices[-2:]] in (
        [None, "length"],
        ["length"],
    )


def test_chat_streams_the_same_message(client: openai.OpenAI) -> None:
    messages: list[ChatCompletionMessageParam] = [{"role": "user", "content": "Héllo"}]
    whole = client.chat.completions.create(
        model=MODEL, messages=messages, max_completion_tokens=20, extra_body=IGNORE_EOS
    )
    with client.chat.completions.stream(
        model=MODEL,
        messages=messages,
        max_completion_tokens=20,
        stream_options={"include_usage": True},
        extra_body=IGNORE_EOS,
    ) as stream:
        streamed = stream.until_done().current_completion_snapshot
    assert whole.choices[0].message.content
    assert streamed.choices[0].message.content == whole.choices[0].message.content
    assert streamed.choices[0].message.role == "assistant"
    assert streamed.choices[0].finish_reason == "length"
    assert streamed.usage == whole.usage


def test_follow_up_on_a_document_reports_cached_tokens(client: openai.OpenAI) -> None:
    messages: list[ChatCompletionMessageParam] = [
        {"role": "system", "content": (REPOSITORY / "LICENSE").read_text()},
        {"role": "user", "content": "May I sell copies?"},
    ]
    first = client.chat.completions.create(model=MODEL, messages=messages, max_tokens=8)
    messages += [
        {"role": "assistant", "content": first.choices[0].message.content},
        {"role": "user", "content": "What about patents?"},
    ]
    second = client.chat.completions.create(
        model=MODEL, messages=messages, max_tokens=8
    )
    assert first.usage is not None
    assert first.usage.prompt_tokens_details is not None
    assert second.usage is not None
    assert second.usage.prompt_tokens_details is not None
    shared_tokens = first.usage.prompt_tokens // BLOCK_TOKENS * BLOCK_TOKENS
    assert shared_tokens >= 2048
    assert first.usage.prompt_tokens_details.cached_tokens == 0
    assert second.usage.prompt_tokens_details.cached_tokens == shared_tokens


def test_invalid_requests_raise_typed_errors(client: openai.OpenAI) -> None:
    with pytest.raises(openai.NotFoundError, match="other-model"):
        client.completions.create(model="other-model", prompt="a")
    with pytest.raises(openai.BadRequestError, match="`n`") as raised:
        client.completions.create(model=MODEL, prompt="a", n=17)
    assert raised.value.type == "invalid_request_error"
    assert raised.value.request_id


def test_litellm_recognizes_an_overlong_request(client: openai.OpenAI) -> None:
    limit = client.models.retrieve(MODEL).max_model_len
    with pytest.raises(litellm.ContextWindowExceededError, match=str(limit)):
        litellm.completion(
            model=f"openai/{MODEL}",
            api_base=str(client.base_url),
            api_key="unused",
            messages=[{"role": "user", "content": "Hello"}],
            max_tokens=limit - 1,
        )


def test_lost_worker_raises_in_the_stream_and_then_refuses(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster:
        stream = cluster.client.completions.create(
            model=MODEL, prompt="a", max_tokens=5000, extra_body=IGNORE_EOS, stream=True
        )
        os.kill(cluster.process_ids["decode-0"], signal.SIGKILL)
        with pytest.raises(openai.APIError) as failure:
            list(stream)
        assert failure.value.type == "request_failed"

        with pytest.raises(openai.APIStatusError) as refusal:
            cluster.client.completions.create(model=MODEL, prompt="a")
        assert refusal.value.status_code == 503
        assert refusal.value.type == "request_refused"
