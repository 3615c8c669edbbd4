"""Open bugs that give a wrong answer, or fail an admitted request."""

import itertools
import json
import os
import signal
import socket
import subprocess
import time
import unicodedata
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from http.client import IncompleteRead
from pathlib import Path

import httpx
import openai
import pytest
from delaying_proxy import DelayingProxy
from event_streams import EventStream, list_gateway_urls
from known_issues import FAST_SHUTDOWN, check_promise, expect_failure
from node_restarts import has_exited, is_healthy, restart_node
from tenant_clients import wait_until
from test_background_recovery import (
    SMALL_DECODE_MEMORY,
    find_node,
    get_object_path,
    occupy_decode_worker,
    read_metric,
)
from test_background_responses import create_response, read_first_token
from test_chat_templates import build_reference, read_template
from test_openai import IGNORE_EOS, MODEL, REPOSITORY, start_cluster
from test_openai import pytestmark as deprecation_filter
from test_stored_responses import DOCUMENT, connect_client
from test_upgrade import ARCHIVE, FLAGS

pytestmark = [expect_failure, deprecation_filter]

FLEX_METRIC = "kvfleet_gateway_waiting_flex_requests"


def post_until_admitted(url: str, body: object) -> dict:
    def post_body() -> dict | None:
        response = httpx.post(url, json=body, timeout=60)
        if response.status_code in (429, 503):
            return None
        return response.raise_for_status().json()

    return wait_until(post_body)


def test_a_damaged_response_of_release_0_5_0_is_not_returned(tmp_path: Path) -> None:
    subprocess.check_call(["tar", "--no-same-owner", "-xf", ARCHIVE], cwd=tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())["responses"][0]
    with start_cluster(tmp_path, *FAST_SHUTDOWN, *FLAGS, scheduler_count=3) as cluster:
        client = cluster.client.with_options(max_retries=3).responses
        assert client.retrieve(expected["id"]).to_dict() == expected
        path = get_object_path(tmp_path, expected["id"], "response")
        start, marker, rest = path.read_bytes().partition(b'"text":"')
        assert marker
        path.write_bytes(start + marker + b"#" + rest)
        with suppress(openai.InternalServerError):
            response = client.retrieve(expected["id"])
            check_promise(response.to_dict() == expected, response.output_text)


def test_a_404_is_final_at_a_gateway_whose_clock_is_past_the_deadline(
    tmp_path: Path,
) -> None:
    library, source = tmp_path / "clock.so", REPOSITORY / "tests/http_api/late_clock.c"
    subprocess.check_call(["cc", "-shared", "-fPIC", source, "-o", library])
    with (
        start_cluster(tmp_path, *FAST_SHUTDOWN, "--gateways=2") as cluster,
        ExitStack() as stack,
    ):
        # The writer's clock is two days behind, which makes the reader's fast.
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library))
            stack.enter_context(restart_node(tmp_path, "gateway-0"))
        stream = cluster.client.with_options(max_retries=20).responses.create(
            model=MODEL,
            input="Hello",
            max_output_tokens=10_000,
            stream=True,
            extra_body=IGNORE_EOS,
        )
        response_id = read_first_token(stack.enter_context(stream)).id
        url = f"{list_gateway_urls(tmp_path)[1]}/v1/responses/{response_id}"

        def read_status() -> int | None:
            """Returns None for another error, such as a timeout on a busy host."""
            reply = httpx.get(url, timeout=60)
            is_known = reply.status_code == 404 or "no outcome yet" in reply.text
            return reply.status_code if is_known else None

        wait_until(lambda: read_status() == 502)
        node = find_node(tmp_path, "decode-0")
        os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: has_exited(node))
        with ThreadPoolExecutor() as executor:
            reading = executor.submit(wait_until, read_status)
            # A correct read waits for the outcome, and the response fails after 10 s without a worker.
            wait([reading], timeout=8)
            stack.callback(stack.enter_context(subprocess.Popen(node["argv"])).kill)
        status = reading.result()
        check_promise(status != 404, "GET gave 404 for a response in progress")


class PartitioningProxy(DelayingProxy):
    """Closes the connections whose handshake names gateway-1."""

    def serve_client(self, client: socket.socket) -> None:
        with suppress(OSError), client:
            if b"gateway-1" not in read_handshake(client):
                super().serve_client(client)


def read_handshake(client: socket.socket) -> bytes:
    """Returns the 8 bytes of the preamble and the first frame, and leaves them in the socket."""
    flags = socket.MSG_PEEK | socket.MSG_WAITALL
    frame_bytes = int.from_bytes(client.recv(12, flags)[8:], "little")
    return client.recv(12 + frame_bytes, flags)


def test_a_stream_that_is_resumed_across_a_partition_has_one_answer(
    tmp_path: Path,
) -> None:
    # On a busy host, the first answer could otherwise move to the worker that has the fence.
    flags = ("--gateways=2", "--decode", "2", "--set=requests.worker_timeout=60s")
    with start_cluster(tmp_path, *FAST_SHUTDOWN, *flags), ExitStack() as stack:
        urls, other_node = list_gateway_urls(tmp_path), find_node(tmp_path, "decode-1")
        os.kill(other_node["pid"], signal.SIGTERM)
        wait_until(lambda: has_exited(other_node))
        proxy = PartitioningProxy(find_node(tmp_path, "decode-0")["address"])
        stack.enter_context(
            restart_node(tmp_path, "decode-0", "--advertise", proxy.address)
        )
        first = EventStream(prompt="a", max_tokens=10_000)
        first.connect(urls[0]).read_chunks(2)
        stack.callback(first.disconnect)
        stack.callback(stack.enter_context(subprocess.Popen(other_node["argv"])).kill)
        wait_until(lambda: is_healthy(other_node))
        second = first.fork_stream()
        wait_until(lambda: second.connect(urls[1]).read_chunks(2).outcome is None)
        stack.callback(second.disconnect)
        # Tokens that were generated before the resumption may still arrive.
        metric = "kvfleet_generated_tokens_total"
        max_token_count = read_metric(tmp_path, "decode-0", metric) + 50
        while not first.outcome and len(first.list_answers()[0]) <= max_token_count:
            first.read_chunks(1)
        second.read_chunks(2)
        check_promise(first.outcome or second.outcome, "both connections get tokens")


@pytest.mark.skipif(
    unicodedata.unidata_version == "15.0.0", reason="gateways follow this version"
)
def test_repr_in_a_template_follows_the_unicode_version_of_the_engine(
    tmp_path: Path,
) -> None:
    # Unicode 15.0 and 15.1 have added these.
    messages = [{"role": "user", "content": "\U0001fae8\u2ffc"}]
    flag = "--set=api.chat_template=" + json.dumps("{{ [messages[0].content] }}")
    with start_cluster(tmp_path, *FAST_SHUTDOWN, flag) as cluster:
        answer = post_until_admitted(f"{cluster.url}/tokenize", {"messages": messages})
        body = {"tokens": answer["tokens"]}
        prompt = post_until_admitted(f"{cluster.url}/detokenize", body)["prompt"]
    assert prompt.startswith("['")
    check_promise(prompt == repr([messages[0]["content"]]), prompt)


def test_the_text_beside_a_tool_call_is_in_the_prompt(tmp_path: Path) -> None:
    build_reference(read_template("llama3_1")).save_pretrained(tmp_path / "tokenizer")
    call = {"type": "tool_use", "id": "1", "name": "get_time", "input": {}}
    result = {"type": "tool_result", "tool_use_id": "1", "content": "12:00"}
    with start_cluster(
        tmp_path, *FAST_SHUTDOWN, f"--tokenizer={tmp_path / 'tokenizer'}"
    ) as cluster:

        def count_tokens(text: str, *calls: object) -> int:
            turns = ["When?", [{"type": "text", "text": text}, *calls]]
            turns.append([result] if calls else "Why?")
            messages = [
                {"role": role, "content": content}
                for role, content in zip(itertools.cycle(["user", "assistant"]), turns)
            ]
            url = f"{cluster.url}/v1/messages/count_tokens"
            body = {"model": MODEL, "messages": messages}
            return post_until_admitted(url, body)["input_tokens"]

        short_text, long_text = "Yes.", "I will look at the clock."
        assert count_tokens(long_text) > count_tokens(short_text)
        is_counted = count_tokens(long_text, call) > count_tokens(short_text, call)
        check_promise(is_counted, "the prompt lacks the text")


def test_a_waiting_flex_background_response_outlasts_its_workers(
    tmp_path: Path,
) -> None:
    with start_cluster(tmp_path, *FAST_SHUTDOWN, *SMALL_DECODE_MEMORY) as cluster:
        client = cluster.client.with_options(max_retries=20).responses
        with occupy_decode_worker(client):
            response_id = create_response(client, 4, service_tier="flex").id
            for name in ("prefill-0", "decode-0"):
                os.kill(cluster.process_ids[name], signal.SIGKILL)
        # The failure comes after 10 s, and the deadline after 600 s.
        end_time = time.monotonic() + 60
        while time.monotonic() < end_time:
            response = client.retrieve(response_id)
            check_promise(response.status == "in_progress", str(response.error))
            time.sleep(0.2)


def test_a_waiting_flex_stream_can_be_resumed_after_the_loss_of_its_gateway(
    tmp_path: Path,
) -> None:
    with start_cluster(
        tmp_path, *FAST_SHUTDOWN, "--gateways=2", *SMALL_DECODE_MEMORY
    ) as cluster:
        urls = list_gateway_urls(tmp_path)
        client = connect_client(urls[1])._client.with_options(max_retries=20)
        stream = EventStream(prompt=DOCUMENT, max_tokens=4, service_tier="flex")

        def read_until_disconnection() -> None:
            with suppress(ConnectionError, IncompleteRead):
                stream.connect(urls[0]).read_chunks()

        with occupy_decode_worker(client.responses), ThreadPoolExecutor() as executor:
            reading = executor.submit(read_until_disconnection)
            try:
                wait_until(lambda: read_metric(tmp_path, "gateway-0", FLEX_METRIC))
            finally:
                os.kill(cluster.process_ids["gateway-0"], signal.SIGKILL)
            reading.result()
        assert stream.outcome is None
        check_promise(stream.last_id, "the admitted request has no event id")
        assert stream.connect(urls[1]).read_chunks().outcome == "[DONE]"
