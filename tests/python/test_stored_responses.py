"""Stored responses, in a directory and on a real S3 server: SeaweedFS, whose `weed` must be on PATH."""

import json
import os
import re
import signal
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import openai
import pytest
from reserved_ports import reserve_port
from test_openai import BLOCK_TOKENS, MODEL, START_TIMEOUT_SECONDS, start_cluster

DOCUMENT = "A private clause of the contract. " * 2000
API_KEYS = 'security.api_keys=[{key = "a", tenant = "a"}, {key = "b", tenant = "b"}]'
STALL_REFUSAL_PATTERN = "(gateway|scheduler)_overload|no scheduler or worker"


class S3Server:
    def __init__(self, directory):
        names = [
            f"{role}.port{kind}"
            for role in ("s3", "master", "volume", "filer")
            for kind in ("", ".grpc")
        ]
        ports = [reserve_port() for _ in names]
        directory.mkdir()
        self.url = f"http://127.0.0.1:{ports[0]}"
        self.argv = [
            *("weed", "server", "-s3", "-ip=127.0.0.1", f"-dir={directory}"),
            *(
                "-master.telemetry=false",
                "-master.raftHashicorp",
                "-s3.port.iceberg=0",
                "-volume.max=100",
                "-volume.minFreeSpace=0",
            ),
            *(f"-{name}={port}" for name, port in zip(names, ports, strict=True)),
        ]

    @contextmanager
    def run_process(self):
        with subprocess.Popen(self.argv) as process:
            try:
                yield process
            finally:
                process.kill()


@pytest.fixture
def s3_server(tmp_path, monkeypatch):
    server = S3Server(tmp_path / "s3")
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_ENDPOINT_URL", server.url)
    monkeypatch.setenv("AWS_ALLOW_HTTP", "true")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "test-id")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
    # Otherwise writes wait while a new server creates six more volumes.
    monkeypatch.setenv("WEED_MASTER_VOLUME_GROWTH_COPY_1", "1")
    return server


def connect_client(url, tenant="a"):
    return openai.OpenAI(base_url=f"{url}/v1", api_key=tenant).responses


def ask_question(client, text, previous=None, **options):
    return client.create(
        model=MODEL,
        input=text,
        previous_response_id=previous and previous.id,
        max_output_tokens=5,
        **options,
    )


def retry_until_available(send_request):
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        try:
            return send_request()
        except openai.InternalServerError:
            assert time.monotonic() < deadline, "the store did not start"
            time.sleep(0.1)


def count_document_copies(directory):
    copy_count = 0
    # A gateway may remove files and directories meanwhile.
    for parent, _, names in os.walk(directory / "responses"):
        for name in names:
            with suppress(FileNotFoundError):
                copy_count += Path(parent, name).read_text().count(DOCUMENT)
    return copy_count


def test_a_conversation_continues_on_any_gateway_and_after_a_crash(tmp_path):
    flags = ("--gateways", "2", "--set", API_KEYS)
    with start_cluster(tmp_path, *flags) as cluster:
        urls = json.loads((tmp_path / "cluster.json").read_text())["gateway_urls"]
        client, other_client = map(connect_client, urls)
        first = ask_question(client, DOCUMENT, instructions="Only for this turn.")
        second = list(ask_question(other_client, "Why?", first, stream=True))[
            -1
        ].response
        for process_id in cluster.process_ids.values():
            os.kill(process_id, signal.SIGKILL)

    with start_cluster(tmp_path, *flags) as cluster:
        client = connect_client(cluster.url)
        assert (second.store, second.previous_response_id) == (True, first.id)
        assert client.retrieve(second.id).model_dump() == second.model_dump()
        items = []
        for text, output in [
            (DOCUMENT, first.output),
            ("Why?", second.output),
            ("How?", []),
        ]:
            items += [{"role": "user", "content": text}, *output]
        resent = ask_question(client, items, store=False)
        third = ask_question(client, "How?", second)
        assert third.output_text == resent.output_text
        cached_count = third.usage.input_tokens_details.cached_tokens
        assert cached_count >= resent.usage.input_tokens - BLOCK_TOKENS
        assert not ask_question(
            client, DOCUMENT, prompt_cache_retention="in_memory"
        ).store
        assert count_document_copies(tmp_path) == 1


def test_only_its_tenant_reads_continues_or_deletes_a_response(tmp_path):
    with start_cluster(tmp_path, "--set", API_KEYS) as cluster:
        owner, other_tenant = (connect_client(cluster.url, name) for name in "ab")
        salted = {"extra_body": {"cache_salt": "case-7"}}
        first = ask_question(owner, DOCUMENT, **salted)
        second = ask_question(owner, "Why?", first, **salted)
        with pytest.raises(openai.BadRequestError, match="cache_salt"):
            ask_question(owner, "How?", second)

        def assert_absent(client):
            for send_request in (client.retrieve, client.delete):
                with pytest.raises(openai.NotFoundError):
                    send_request(first.id)
            with pytest.raises(openai.BadRequestError, match="was deleted"):
                ask_question(client, "How?", second, **salted)

        assert_absent(other_tenant)
        owner.delete(first.id)
        assert_absent(owner)
        assert count_document_copies(tmp_path) == 0


def ask_after_stall(*arguments, **options):
    """Like `ask_question`, but repeats the refusals that a stall of 30 ms in a node causes."""
    for _ in range(3):
        try:
            return ask_question(*arguments, **options)
        except openai.APIStatusError as error:
            if not re.search(STALL_REFUSAL_PATTERN, error.message):
                raise
    return ask_question(*arguments, **options)


def test_an_outage_of_s3_fails_only_its_users_and_loses_nothing(tmp_path, s3_server):
    setting = "gateway.response_store=s3://bucket/prefix"
    with start_cluster(tmp_path / "cluster", "--set", setting) as cluster:
        client = cluster.client.with_options(max_retries=0).responses
        short_deadline = {"extra_headers": {"x-request-timeout-ms": "2000"}}
        with s3_server.run_process() as process:
            # A new server takes up to 20 s for its second write.
            for _ in range(2):
                retry_until_available(lambda: ask_after_stall(client, "Hello"))
            first = ask_after_stall(client, DOCUMENT)
            second = ask_after_stall(client, "Why?", first)
            process.send_signal(signal.SIGSTOP)
            assert ask_after_stall(client, "Hello", store=False).output_text
            with pytest.raises(openai.InternalServerError) as failure:
                ask_after_stall(client, "How?", second, **short_deadline)
            assert "x-admitted-after-ms" in failure.value.response.headers
            with pytest.raises(openai.InternalServerError, match="was refused"):
                ask_after_stall(client, "How?", second)
            with pytest.raises(openai.APIError, match="response store"):
                for event in ask_after_stall(
                    client, "Hello", stream=True, **short_deadline
                ):
                    assert event.type != "response.incomplete"
        with s3_server.run_process():
            stored = retry_until_available(lambda: client.retrieve(second.id))
            repeated = retry_until_available(
                lambda: ask_after_stall(client, "Why?", first, store=False)
            )
            assert stored.output_text == repeated.output_text == second.output_text
            client.delete(first.id)
            with pytest.raises(openai.BadRequestError, match="was deleted"):
                ask_after_stall(client, "How?", second)


def test_a_response_that_outlasts_its_retention_is_read_after_its_outcome(tmp_path):
    flags = ("--set", "gateway.response_retention=2s")
    with start_cluster(tmp_path, *flags) as cluster:
        client = cluster.client.responses
        response = client.create(
            model=MODEL,
            input="Hello",
            max_output_tokens=400,
            extra_body={"ignore_eos": True},
        )
        assert client.retrieve(response.id).output_text == response.output_text
        time.sleep(3.1)
        with pytest.raises(openai.NotFoundError):
            client.retrieve(response.id)


def test_earlier_responses_can_be_deleted_with_a_retention_of_0(tmp_path):
    with start_cluster(tmp_path) as cluster:
        first = ask_question(cluster.client.responses, DOCUMENT)
    with start_cluster(tmp_path, "--set", "gateway.response_retention=0s") as cluster:
        client = cluster.client.responses
        assert not ask_question(client, "Why?", first).store
        client.delete(first.id)
        assert count_document_copies(tmp_path) == 0
