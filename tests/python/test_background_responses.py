"""Background responses, with OpenAI's client."""

import itertools
import json
import os
import signal
import socket
import time
from contextlib import contextmanager

import openai
import pytest
from test_openai import MODEL, START_TIMEOUT_SECONDS, start_cluster
from test_stored_responses import (
    API_KEYS,
    DOCUMENT,
    ask_question,
    connect_client,
    count_document_copies,
    retry_until_available,
    s3_server,  # noqa: F401
)

TOKEN_COUNT = 150


@contextmanager
def start_gateways(directory, *flags):
    """Yields a client of each of three gateways, and a function that signals a node."""
    flags = ("--gateways", "3", "--set", API_KEYS, *flags)
    with start_cluster(directory, *flags) as cluster:
        urls = json.loads((directory / "cluster.json").read_text())["gateway_urls"]

        def signal_node(name, number):
            os.kill(cluster.process_ids[name], number)

        yield [connect_client(url) for url in urls], signal_node


def create_response(client, token_count=TOKEN_COUNT, timeout_ms=600_000, **options):
    return client.create(
        model=MODEL,
        input=DOCUMENT,
        max_output_tokens=token_count,
        background=True,
        extra_body={"ignore_eos": True},
        extra_headers={"x-request-timeout-ms": str(timeout_ms)},
        **options,
    )


def wait_for_outcome(client, response_id):
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while (response := client.retrieve(response_id)).status == "in_progress":
        assert time.monotonic() < deadline, "the response has no outcome"
        time.sleep(0.05)
    return response


def read_first_token(stream):
    """Returns the response of the first event."""
    created, *_ = itertools.islice(stream, 5)
    return created.response


def resume_stream(client, events):
    return client.retrieve(
        events[0].response.id, stream=True, starting_after=events[-1].sequence_number
    )


def check_stream_survives_two_gateways(clients, signal_node):
    killed_stream = create_response(clients[0], stream=True)
    events = list(itertools.islice(killed_stream, 10))
    signal_node("gateway-0", signal.SIGKILL)
    paused_stream = resume_stream(clients[1], events)
    events += itertools.islice(paused_stream, 5)
    signal_node("gateway-1", signal.SIGSTOP)
    try:
        events += resume_stream(clients[2], events)
    finally:
        signal_node("gateway-1", signal.SIGCONT)

    response = events[-1].response
    assert [event.sequence_number for event in events] == list(range(len(events)))
    deltas = [getattr(event, "delta", "") for event in events]
    assert "".join(deltas) == response.output_text
    assert response.usage.output_tokens == TOKEN_COUNT
    assert response.usage.input_tokens_details.cached_tokens == 0
    try:
        for event in paused_stream:
            assert event == events[event.sequence_number]
    except openai.APIError as error:
        assert error.code == "stream_superseded"
    assert clients[1].retrieve(response.id).model_dump() == response.model_dump()
    assert list(clients[1].retrieve(response.id, stream=True)) == events
    assert list(resume_stream(clients[1], events[:20])) == events[20:]
    assert list(resume_stream(clients[1], events)) == []
    return response


def test_a_stream_survives_a_killed_and_a_paused_gateway(tmp_path):
    with start_gateways(tmp_path) as (clients, signal_node):
        response = check_stream_survives_two_gateways(clients, signal_node)
        with clients[2].stream(response_id=response.id, starting_after=5) as stream:
            assert next(iter(stream)).sequence_number == 6
        items = [{"role": "user", "content": DOCUMENT}, *response.output]
        items.append({"role": "user", "content": "Why?"})
        expected = ask_question(clients[2], items, store=False).output_text
        assert ask_question(clients[2], "Why?", response).output_text == expected
        assert count_document_copies(tmp_path) == 1


def test_s3_gives_a_response_one_outcome(tmp_path, s3_server):  # noqa: F811
    flags = ("--set", "gateway.response_store=s3://bucket/prefix")
    with (
        s3_server.run_process(),
        start_gateways(tmp_path / "cluster", *flags) as (clients, signal_node),
    ):
        for _ in range(2):
            retry_until_available(lambda: ask_question(clients[0], "Hello"))
        check_stream_survives_two_gateways(clients, signal_node)
        check_cancellation_beats_a_paused_gateway(clients, signal_node)


def check_cancellation_beats_a_paused_gateway(clients, signal_node):
    """The worker ends the answer during the pause, so only the store can stop its gateway."""
    stream = create_response(clients[1], token_count=25, stream=True)
    response_id = read_first_token(stream).id
    signal_node("gateway-1", signal.SIGSTOP)
    try:
        time.sleep(1)
        outcome = clients[2].cancel(response_id)
    finally:
        signal_node("gateway-1", signal.SIGCONT)
    if outcome.status == "cancelled":
        with pytest.raises(openai.APIError, match="cancelled"):
            list(stream)
    assert clients[1].retrieve(response_id).model_dump() == outcome.model_dump()


def test_any_gateway_cancels_or_deletes_a_response_of_its_tenant(tmp_path):
    with start_gateways(tmp_path) as (clients, signal_node):
        stream = create_response(clients[0], token_count=10_000, stream=True)
        response = read_first_token(stream)
        other_tenant = clients[1]._client.with_options(api_key="b").responses
        for send_request in (
            other_tenant.cancel,
            other_tenant.delete,
            other_tenant.retrieve,
            lambda response_id: other_tenant.retrieve(response_id, stream=True),
        ):
            with pytest.raises(openai.NotFoundError):
                send_request(response.id)
        for client in clients[1:]:
            assert client.cancel(response.id).status == "cancelled"
        for events in (stream, clients[2].retrieve(response.id, stream=True)):
            with pytest.raises(openai.APIError, match="cancelled"):
                list(events)
        with pytest.raises(openai.BadRequestError, match="previous_response_id"):
            ask_question(clients[0], "Why?", response)

        response = create_response(clients[0], token_count=10_000)
        assert (response.status, response.background) == ("in_progress", True)
        clients[1].delete(response.id)
        with pytest.raises(openai.NotFoundError):
            clients[0].retrieve(response.id)
        assert count_document_copies(tmp_path) == 0

        with pytest.raises(openai.BadRequestError, match="`background` needs"):
            create_response(clients[0], store=False)
        with pytest.raises(openai.BadRequestError, match="background"):
            clients[0].cancel(ask_question(clients[0], "Hello").id)
        check_cancellation_beats_a_paused_gateway(clients, signal_node)


def test_a_response_has_an_outcome_although_nobody_attaches(tmp_path):
    with start_gateways(tmp_path) as (clients, signal_node):
        with create_response(clients[0], token_count=80, stream=True) as stream:
            response = read_first_token(stream)
        signal_node("gateway-0", signal.SIGKILL)
        assert wait_for_outcome(clients[1], response.id).usage.output_tokens == 80

        # No decode worker remains, so the last gateway cannot start it again.
        response = create_response(clients[1], token_count=80, timeout_ms=4000)
        for name in ("gateway-1", "decode-0"):
            signal_node(name, signal.SIGKILL)
        outcome = wait_for_outcome(clients[2], response.id)
        assert outcome.status == "failed" and "deadline" in outcome.error.message
        with pytest.raises(openai.APIError, match="deadline"):
            list(clients[2].retrieve(response.id, stream=True))


def test_a_reader_that_disconnects_while_it_attaches_does_not_end_the_response(
    tmp_path,
):
    with start_gateways(tmp_path) as (clients, _):
        ids = [create_response(clients[0], 300, 30_000).id for _ in range(60)]
        url = clients[1]._client.base_url
        for index, response_id in enumerate(ids * 8):
            head = (
                f"GET /v1/responses/{response_id}?stream=true HTTP/1.1\r\nhost: x\r\n"
            )
            with socket.create_connection((url.host, url.port)) as connection:
                connection.sendall(
                    f"{head}x-api-key: {clients[1]._client.api_key}\r\n\r\n".encode()
                )
                time.sleep(index % 97 / 5000)
        statuses = [
            wait_for_outcome(clients[2], response_id).status for response_id in ids
        ]
        assert statuses == ["incomplete"] * len(ids)


def test_a_reader_that_attaches_during_the_prefill_gets_the_right_usage(tmp_path):
    flags = ("--set", "hardware.prefill_tokens_per_second=20000")
    with start_gateways(tmp_path, *flags) as (clients, _):
        created = clients[0].create(
            model=MODEL,
            input="A clause of the contract. " * 2500,
            max_output_tokens=5,
            background=True,
            prompt_cache_options={"ttl": "30m"},
        )
        *_, last = clients[1].retrieve(created.id, stream=True)
        usage = last.response.usage
        assert usage.input_tokens_details.cached_tokens == 0
        assert usage.input_tokens_details.cache_write_tokens > usage.input_tokens / 2
