"""A background response outlives faults and readers, and a running response keeps little in memory."""

import ctypes
import itertools
import json
import os
import signal
import socket
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import openai
import pytest
from event_streams import pause_processes
from known_issues import FAST_SHUTDOWN
from openai.resources.responses import Responses
from test_background_responses import (
    create_response,
    read_first_token,
    start_gateways,
    wait_for_outcome,
)
from test_flex import start_new_version
from test_openai import MODEL, START_TIMEOUT_SECONDS, start_cluster
from test_stored_responses import (
    DOCUMENT,
    ask_question,
    connect_client,
    count_document_copies,
)

AT_FDCWD, RENAME_EXCHANGE = -100, 2
SLOW_PREFILL = ("--set", "hardware.prefill_tokens_per_second=8000")
FAST_DECODE = (
    *("--set", "hardware.decode_step_base=200us"),
    *("--set", "hardware.decode_step_nanoseconds_per_token=0.01"),
)
# It holds the answer of `occupy_decode_worker`, or one with `DOCUMENT`.
SMALL_DECODE_MEMORY = ("--set", "hardware.decode_memory_tokens=24000")


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.05)


def get_object_path(directory: Path, response_id: str, kind: str) -> Path:
    path = next(directory.glob(f"responses/conversations/*/{response_id}.*"))
    return path.with_name(f"{response_id}.{kind}")


def find_node(directory: Path, name: str) -> Any:
    nodes = json.loads((directory / "cluster.json").read_text())["processes"]
    return next(node for node in nodes if node["name"] == name)


def read_metric(directory: Path, node_name: str, name: str) -> float:
    url = find_node(directory, node_name)["admin_url"]
    with urllib.request.urlopen(f"{url}/metrics") as response:
        lines = response.read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


def read_peak_mib(directory: Path, node_name: str) -> int:
    status = Path(f"/proc/{find_node(directory, node_name)['pid']}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


def kill_busy_decode_worker(
    directory: Path, signal_node: Callable[[str, int], None]
) -> None:
    metric = "kvfleet_generated_tokens_total"
    names = ("decode-0", "decode-1")
    busy_name = max(names, key=lambda name: read_metric(directory, name, metric))
    assert read_metric(directory, busy_name, metric) > 0
    signal_node(busy_name, signal.SIGKILL)


@contextmanager
def occupy_decode_worker(client: Responses) -> Iterator[None]:
    with client.create(
        model=MODEL,
        input=" word" * 17_000,
        max_output_tokens=5000,
        stream=True,
        extra_body={"ignore_eos": True},
    ):
        yield


def exchange_paths(first: Path, second: Path) -> None:
    """This is atomic. Between two renames, a gateway's write would recreate the missing directory."""
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(AT_FDCWD, bytes(first), AT_FDCWD, bytes(second), RENAME_EXCHANGE):
        raise OSError(ctypes.get_errno(), f"cannot exchange {first} and {second}")


@contextmanager
def break_store(path: Path) -> Iterator[None]:
    """Makes every access below the directory `path` fail."""
    (hidden_path := path.with_suffix(".hidden")).touch()
    exchange_paths(path, hidden_path)
    yield
    exchange_paths(path, hidden_path)
    hidden_path.unlink()


def read_raw_events(response: Any) -> list[Any]:
    """Unlike OpenAI's client, this reads beyond an error."""
    lines = response.iter_lines()
    return [json.loads(line[5:]) for line in lines if line.startswith("data:")]


def replay_raw_events(client: Responses, response_id: str, number: int) -> list[Any]:
    with client.with_streaming_response.retrieve(
        response_id, stream=True, starting_after=number
    ) as response:
        return read_raw_events(response)


def test_a_response_that_loses_its_gateway_and_worker_completes_without_a_request(
    tmp_path: Path,
) -> None:
    with start_gateways(tmp_path, "--decode", "2") as (clients, signal_node):
        stream = create_response(clients[0], stream=True)
        events = list(itertools.islice(stream, 10))
        response_id = events[0].response.id
        # Its gateway has claimed a restart that it never begins.
        for path in tmp_path.glob(f"responses/owners/*/{response_id}.*"):
            claim = f"restart 1 {path.parent.name}"
            get_object_path(tmp_path, response_id, "claim-1").write_text(claim)
        signal_node("gateway-0", signal.SIGKILL)
        kill_busy_decode_worker(tmp_path, signal_node)
        wait_until(get_object_path(tmp_path, response_id, "response").exists)
        replayed = list(clients[1].retrieve(response_id, stream=True))
        assert replayed[:10] == events
        usage = replayed[-1].response.usage
        assert (usage.output_tokens, usage.input_tokens_details.cached_tokens) == (
            150,
            0,
        )
        ask_question(clients[2], "Why?", replayed[-1].response)
        wait_until(lambda: not list(tmp_path.glob("responses/owners/*")))
        assert not get_object_path(tmp_path, response_id, "prompt").exists()


def test_no_stream_joins_two_generations_of_an_answer(tmp_path: Path) -> None:
    with start_gateways(tmp_path, "--decode", "2") as (clients, signal_node):
        response_id = read_first_token(create_response(clients[0], stream=True)).id
        # A restart writes this for every engine but the simulated one.
        get_object_path(tmp_path, response_id, "generation-1").write_text("1")
        signal_node("gateway-0", signal.SIGKILL)
        kill_busy_decode_worker(tmp_path, signal_node)
        for _ in ("while it runs", "after its end"):
            with pytest.raises(openai.APIError, match="generated again"):
                list(clients[1].retrieve(response_id, stream=True, starting_after=4))
            events = list(clients[2].retrieve(response_id, stream=True))
            numbers = [event.sequence_number for event in events]
            assert numbers == [0, 1, *range(2**32 + 2, 2**32 + len(events))]
        # Release 0.5.0 would skip a client's events by counting these.
        assert (
            b"\n\n" not in get_object_path(tmp_path, response_id, "events").read_bytes()
        )
        for index in (1, 20):
            options = {"stream": True, "starting_after": numbers[index]}
            rest = list(clients[1].retrieve(response_id, **options))
            assert rest == events[index + 1 :]


def test_a_response_completes_after_its_gateway_and_worker_are_lost_in_its_save(
    tmp_path: Path,
) -> None:
    with start_gateways(tmp_path, "--decode", "2") as (clients, signal_node):
        stream = create_response(clients[0], stream=True)
        events = list(itertools.islice(stream, 10))
        response_id = events[0].response.id
        turn_path = get_object_path(tmp_path, response_id, "turn")
        turn_path.mkdir()
        # As on a real engine, the events of a restarted answer differ.
        get_object_path(tmp_path, response_id, "generation-1").write_text("1")
        wait_until(get_object_path(tmp_path, response_id, "events").exists)
        signal_node("gateway-0", signal.SIGKILL)
        kill_busy_decode_worker(tmp_path, signal_node)
        turn_path.rmdir()
        response = wait_for_outcome(clients[1], response_id)
        assert response.status == "incomplete"
        assert list(clients[2].retrieve(response_id, stream=True))[:10] == events
        items = [{"role": "user", "content": DOCUMENT}, *response.output]
        items.append({"role": "user", "content": "Why?"})
        expected = ask_question(clients[1], items, store=False).output_text
        assert ask_question(clients[2], "Why?", response).output_text == expected


def test_a_response_without_its_input_gets_an_outcome(tmp_path: Path) -> None:
    with start_gateways(tmp_path) as (clients, _):
        response_id = create_response(clients[0]).id
        # A full store leaves this state, if the gateway is killed before it cleans up.
        get_object_path(tmp_path, response_id, "input").unlink()
        assert wait_for_outcome(clients[1], response_id).status == "failed"
        metric = "kvfleet_gateway_active_requests"
        wait_until(lambda: read_metric(tmp_path, "gateway-0", metric) == 0)


@pytest.mark.parametrize("is_gateway_lost", [True, False])
def test_a_response_completes_on_another_version(
    tmp_path: Path, is_gateway_lost: bool
) -> None:
    flags = ("--gateways=2", "--set=model.version=v1")
    with start_cluster(tmp_path, *flags) as cluster, ExitStack() as stack:
        first_client = cluster.client.with_options(max_retries=20).responses
        parent = ask_question(first_client, "Hello")
        options = {"previous_response_id": parent.id, "instructions": "Be exact. " * 99}
        stream = create_response(first_client, stream=True, **options)
        response_id = read_first_token(stream).id
        for name in ["prefill-0", "decode-0"] + ["gateway-0"] * is_gateway_lost:
            os.kill(cluster.process_ids[name], signal.SIGKILL)
        for role in ("prefill", "decode"):
            worker = stack.enter_context(start_new_version(cluster, role, tmp_path))
            stack.callback(worker.kill)
        url = json.loads((tmp_path / "cluster.json").read_text())["gateway_urls"][1]
        client = connect_client(url)._client.with_options(max_retries=20).responses
        response = wait_for_outcome(client, response_id)
        expected = wait_for_outcome(client, create_response(client, **options).id)
        assert response.status == "incomplete"
        assert response.output_text == expected.output_text
        assert response.usage.input_tokens == expected.usage.input_tokens
        with pytest.raises(openai.APIError, match="generated again"):
            connect_client(url).retrieve(response_id, stream=True, starting_after=4)
        with client.with_streaming_response.retrieve(
            response_id, stream=True
        ) as replay:
            assert replay.headers.get("x-model-version") != "v1"


NEEDS_TEXT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the prompt cannot be built again"
)


@pytest.mark.parametrize(
    ("block_tokens", "timeout_ms"),
    [(512, 600_000), pytest.param(256, 10_000, marks=NEEDS_TEXT)],
)
def test_a_response_changes_its_version_after_an_earlier_turn_was_deleted(
    tmp_path: Path, block_tokens: int, timeout_ms: int
) -> None:
    flags = ("--gateways=2", "--set=model.version=v1")
    with start_cluster(tmp_path, *flags) as cluster, ExitStack() as stack:
        first_client = cluster.client.with_options(max_retries=20).responses
        parent = ask_question(first_client, "Hello")
        stream = create_response(
            first_client, 150, timeout_ms, stream=True, previous_response_id=parent.id
        )
        response_id = read_first_token(stream).id
        for name in ("prefill-0", "decode-0", "gateway-0"):
            os.kill(cluster.process_ids[name], signal.SIGKILL)
        url = json.loads((tmp_path / "cluster.json").read_text())["gateway_urls"][1]
        client = connect_client(url)._client.with_options(max_retries=20).responses
        client.delete(parent.id)
        flag = f"--set=model.block_tokens={block_tokens}"
        for role in ("prefill", "decode"):
            worker = stack.enter_context(
                start_new_version(cluster, role, tmp_path, flag)
            )
            stack.callback(worker.kill)
        response = wait_for_outcome(client, response_id)
        assert response.status == "incomplete"
        items = [{"role": "user", "content": "Hello"}, *parent.output]
        items.append({"role": "user", "content": DOCUMENT})
        expected = ask_question(client, items, store=False)
        assert response.output_text.startswith(expected.output_text)
        assert response.usage.output_tokens == 150
        assert response.usage.input_tokens == expected.usage.input_tokens
        assert expected.usage.input_tokens_details.cached_tokens == 0


def test_a_draining_gateway_leaves_a_response_without_workers_to_another(
    tmp_path: Path,
) -> None:
    with start_gateways(tmp_path) as (clients, signal_node):
        stream = create_response(clients[0], stream=True)
        response_id = read_first_token(stream).id
        stream.close()
        url = urlsplit(find_node(tmp_path, "gateway-0")["admin_url"])

        def has_exited() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex((url.hostname, url.port)) != 0

        with pause_processes(find_node(tmp_path, "decode-0")["pid"]):
            signal_node("gateway-0", signal.SIGTERM)
            wait_until(has_exited)
        assert wait_for_outcome(clients[1], response_id).usage.output_tokens == 150


def test_a_waiting_flex_response_outlives_its_gateway_and_its_closed_readers(
    tmp_path: Path,
) -> None:
    with start_gateways(tmp_path, *SMALL_DECODE_MEMORY) as (clients, signal_node):
        with occupy_decode_worker(clients[2]):
            response_id = create_response(clients[0], service_tier="flex").id
            signal_node("gateway-0", signal.SIGKILL)
            url = clients[1]._client.base_url
            request = f"GET /v1/responses/{response_id}?stream=true HTTP/1.1\r\n"
            for _ in range(4):
                with socket.create_connection((url.host, url.port)) as connection:
                    connection.sendall(
                        f"{request}host: x\r\nx-api-key: a\r\n\r\n".encode()
                    )
                    time.sleep(0.4)
            wait_until(get_object_path(tmp_path, response_id, "claim-1").exists)
        *_, last = clients[1].retrieve(response_id, stream=True)
        assert last.response.usage.output_tokens == 150


def test_a_waiting_flex_response_learns_of_its_cancellation_elsewhere(
    tmp_path: Path,
) -> None:
    with (
        start_gateways(tmp_path, *SMALL_DECODE_MEMORY) as (clients, _),
        occupy_decode_worker(clients[2]),
    ):
        options = {"service_tier": "flex", "stream": True, "timeout": 20}
        stream = create_response(clients[0], **options)
        clients[1].cancel(next(stream).response.id)
        with pytest.raises(openai.APIError, match="cancelled"):
            list(stream)


def test_a_response_waits_for_workers_until_its_deadline(tmp_path: Path) -> None:
    with start_gateways(tmp_path) as (clients, signal_node):
        response_id = read_first_token(create_response(clients[0], stream=True)).id
        signal_node("decode-0", signal.SIGSTOP)
        try:
            # Any other request fails after 10 s without workers.
            time.sleep(13)
        finally:
            signal_node("decode-0", signal.SIGCONT)
        assert wait_for_outcome(clients[1], response_id).status == "incomplete"


def test_an_idle_gateway_renews_its_heartbeat_before_it_returns_an_id(
    tmp_path: Path,
) -> None:
    with start_gateways(tmp_path) as (clients, _):
        for client in clients:
            response_id = create_response(client).id
            (entry,) = tmp_path.glob(f"responses/owners/*/{response_id}.*")
            assert entry.parent.with_suffix(".heartbeat").exists()


def test_a_reader_does_not_restart_the_prefill(tmp_path: Path) -> None:
    with start_gateways(tmp_path, *SLOW_PREFILL) as (clients, _):
        response_id = create_response(clients[0], token_count=5).id
        time.sleep(0.5)
        *_, last = clients[1].retrieve(response_id, stream=True)
        assert last.response.usage.output_tokens == 5
        for name in ("gateway-0", "gateway-1"):
            assert read_metric(tmp_path, name, "kvfleet_gateway_migrations_total") == 0


def test_an_upload_outlasts_a_failure_of_the_store(tmp_path: Path) -> None:
    with start_gateways(tmp_path, *SLOW_PREFILL) as (clients, _):
        response_id = create_response(clients[0], token_count=0).id
        log_path = tmp_path / "logs" / "gateway-0.log"
        with break_store(get_object_path(tmp_path, response_id, "input").parent):
            wait_until(lambda: "the response store failed" in log_path.read_text())
        response = wait_for_outcome(clients[1], response_id)
        assert response.status == "completed"
        ask_question(clients[2], "Why?", response)


def test_no_gateway_adopts_an_answer_that_a_running_one_cannot_save(
    tmp_path: Path,
) -> None:
    with start_gateways(tmp_path) as (clients, _):
        response_id = create_response(clients[0], token_count=80).id
        path = get_object_path(tmp_path, response_id, "turn")
        path.mkdir()
        log_path = tmp_path / "logs" / "gateway-0.log"
        wait_until(lambda: "the response store failed" in log_path.read_text())
        # The worker offers the answer to each gateway, one a second.
        time.sleep(3.5)
        path.rmdir()
        assert wait_for_outcome(clients[1], response_id).usage.output_tokens == 80
        assert not get_object_path(tmp_path, response_id, "claim-1").exists()


def test_the_prompt_is_removed_after_a_gateway_without_an_entry_has_ended_the_response(
    tmp_path: Path,
) -> None:
    with start_gateways(tmp_path) as (clients, signal_node):
        response_id = create_response(clients[0], token_count=5000).id
        signal_node("gateway-0", signal.SIGKILL)
        # These are the objects of a restart and a deletion at a gateway of release 0.5.0.
        get_object_path(tmp_path, response_id, "claim-1").write_text("restart 1")
        time.sleep(6)
        get_object_path(tmp_path, response_id, "response").touch()
        path = get_object_path(tmp_path, response_id, "prompt")
        wait_until(lambda: not path.exists())


def test_an_offer_that_precedes_the_pending_record_does_not_revoke_the_response(
    tmp_path: Path,
) -> None:
    with start_gateways(tmp_path) as (clients, signal_node):
        response_id = read_first_token(create_response(clients[0], 400, stream=True)).id
        path = get_object_path(tmp_path, response_id, "pending")
        hidden_path = path.rename(tmp_path / "pending")
        signal_node("gateway-0", signal.SIGSTOP)
        try:
            # The worker offers the answer to each gateway, one a second.
            time.sleep(4)
            hidden_path.rename(path)
        finally:
            signal_node("gateway-0", signal.SIGCONT)
        assert wait_for_outcome(clients[1], response_id).usage.output_tokens == 400
        assert read_metric(tmp_path, "decode-0", "kvfleet_generated_tokens_total") < 500


@pytest.mark.parametrize("service_tier", ["default", "flex"])
def test_a_fast_wall_clock_does_not_fail_a_response(
    tmp_path: Path, service_tier: str
) -> None:
    """The first has a lease, and the second waits without one."""
    with start_gateways(tmp_path, *SMALL_DECODE_MEMORY) as (clients, _):
        is_flex = service_tier == "flex"
        with occupy_decode_worker(clients[2]) if is_flex else nullcontext():
            response_id = create_response(clients[0], service_tier=service_tier).id
            path = get_object_path(tmp_path, response_id, "pending")
            past = {"deadline_ms": int(time.time() - 30) * 1000}
            path.write_text(json.dumps(json.loads(path.read_text()) | past))
            assert clients[1].retrieve(response_id).status != "failed"
        *_, last = clients[1].retrieve(response_id, stream=True)
        assert last.response.usage.output_tokens == 150


def test_a_failed_response_is_replayed_with_its_events(tmp_path: Path) -> None:
    with start_gateways(tmp_path) as (clients, signal_node):
        streaming, started_at = clients[0].with_streaming_response, time.monotonic()
        with create_response(streaming, 100, 4000, stream=True) as response:
            metric = "kvfleet_generated_tokens_total"
            wait_until(lambda: read_metric(tmp_path, "decode-0", metric) > 20)
            signal_node("decode-0", signal.SIGKILL)
            events = read_raw_events(response)
        assert [event["type"] for event in events[-2:]] == ["error", "response.failed"]
        # Only an error that precedes the stored outcome, at the deadline, repeats the last number.
        is_late = time.monotonic() - started_at > 3.9
        if is_late and events[-2]["sequence_number"] == len(events) - 3:
            events[-2]["sequence_number"] += 1
        assert events[-2]["sequence_number"] == len(events) - 2
        response_id = events[0]["response"]["id"]
        for number in (0, 4, len(events) - 2, len(events) - 1):
            replayed = replay_raw_events(clients[1], response_id, number)
            assert replayed == events[number + 1 :]
        # A client can be this far in an answer that was then restarted.
        (error,) = replay_raw_events(clients[1], response_id, len(events) + 10)
        assert error["code"] == "response_failed"


def test_a_stalled_stream_stores_its_failure_before_the_deadline(
    tmp_path: Path,
) -> None:
    def ends_early(directory: Path) -> bool:
        with start_gateways(directory) as (clients, signal_node):
            streaming, started_at = clients[0].with_streaming_response, time.monotonic()
            with create_response(streaming, 100, 4000, stream=True) as response:
                lines = response.iter_lines()
                stream = (json.loads(line[5:]) for line in lines if line[:5] == "data:")
                events = list(itertools.islice(stream, 5))
                signal_node("decode-0", signal.SIGKILL)
                events += stream
            is_early = time.monotonic() - started_at < 3.9
            if not is_early or events[-1]["type"] != "response.failed":
                return False
            numbers = [event["sequence_number"] for event in events]
            assert numbers == list(range(len(events)))
            response_id = events[0]["response"]["id"]
            assert replay_raw_events(clients[1], response_id, 0) == events[1:]
            return True

    # A busy host can delay one attempt. A save that starts at the deadline is late in all.
    assert any(ends_early(tmp_path / str(index)) for index in range(10))


def test_a_silence_within_the_stream_interval_does_not_fail_a_stream_early(
    tmp_path: Path,
) -> None:
    with start_gateways(tmp_path, "--stream-interval=4s") as (clients, signal_node):
        client = clients[0]._client.with_options(max_retries=20).responses
        streaming, started_at = client.with_streaming_response, time.monotonic()
        with create_response(streaming, 100, 4000, stream=True) as response:
            lines = response.iter_lines()
            stream = (json.loads(line[5:]) for line in lines if line[:5] == "data:")
            list(itertools.islice(stream, 5))
            signal_node("decode-0", signal.SIGKILL)
            list(stream)
        # A busy host can only delay the end. A stalled stream ends after 3.5 s.
        assert time.monotonic() - started_at > 3.7


def test_a_resumed_stream_ends_at_the_deadline_while_the_store_is_stalled(
    tmp_path: Path,
) -> None:
    def ends_with_error(directory: Path) -> bool:
        with start_gateways(directory) as (clients, signal_node):
            response_id = create_response(clients[0], 100, 4000).id
            streaming = clients[1].with_streaming_response
            with streaming.retrieve(response_id, stream=True) as response:
                lines = response.iter_lines()
                stream = (json.loads(line[5:]) for line in lines if line[:5] == "data:")
                list(itertools.islice(stream, 5))
                # A link to itself fails every probe.
                (directory / "responses/probe").symlink_to("probe")
                path = get_object_path(directory, response_id, "input").parent
                with break_store(path):
                    signal_node("decode-0", signal.SIGKILL)
                    codes = (event["code"] for event in stream if "code" in event)
                    code = next(codes, None)
                # A stream that still waits for the store now gets `response.failed`.
                later_events = list(stream)
            wait_for_outcome(clients[2], response_id)
            return code == "deadline_exceeded" and not later_events

    # A busy host can delay the probe in one attempt.
    assert any(ends_with_error(tmp_path / str(index)) for index in range(5))


def test_the_error_at_the_deadline_does_not_wait_for_the_store(tmp_path: Path) -> None:
    with start_gateways(tmp_path) as (clients, signal_node):
        streaming = clients[0].with_streaming_response
        with create_response(streaming, 100, 4000, stream=True) as response:
            lines = response.iter_lines()
            events = (json.loads(line[5:]) for line in lines if line[:5] == "data:")
            created, *_, last = itertools.islice(events, 5)
            response_id = created["response"]["id"]
            with break_store(get_object_path(tmp_path, response_id, "input").parent):
                signal_node("decode-0", signal.SIGKILL)
                *_, last, error = last, *events
        assert error["code"] == "deadline_exceeded"
        # Another gateway could have completed the response, with a token under the next number.
        assert error["sequence_number"] == last["sequence_number"]
        assert wait_for_outcome(clients[1], response_id).status == "failed"


def test_a_response_is_not_in_progress_after_its_deadline(tmp_path: Path) -> None:
    with start_gateways(tmp_path) as (clients, signal_node):
        response_id = create_response(clients[0], 100, 3000).id
        signal_node("decode-0", signal.SIGKILL)
        time.sleep(2)
        # The other gateways take it for alive until after the deadline.
        signal_node("gateway-0", signal.SIGKILL)
        time.sleep(1)
        client = clients[1]._client.with_options(max_retries=3).responses
        assert client.retrieve(response_id).status == "failed"


def test_a_running_response_keeps_neither_its_input_nor_its_events(
    tmp_path: Path,
) -> None:
    with start_gateways(tmp_path, *FAST_DECODE) as (clients, signal_node):
        create_response(clients[0], token_count=50_000)
        assert read_metric(tmp_path, "gateway-0", "kvfleet_gateway_body_bytes") < 5000
        initial_mib = read_peak_mib(tmp_path, "gateway-0")
        for _ in range(100):
            ask_long_question(clients[0], 50_000)
        metric = "kvfleet_generated_tokens_total"
        wait_until(lambda: read_metric(tmp_path, "decode-0", metric) > 400_000)
        # The events of these tokens have 90 MiB.
        assert read_peak_mib(tmp_path, "gateway-0") < initial_mib + 60
        # Its drain would wait for the answers.
        signal_node("gateway-0", signal.SIGKILL)


def ask_long_question(client: Responses, token_count: int) -> str:
    return client.create(
        model=MODEL,
        input="Go on",
        max_output_tokens=token_count,
        background=True,
        extra_body={"ignore_eos": True},
    ).id


def test_concurrent_replays_wait_for_the_body_memory(tmp_path: Path) -> None:
    flags = ("--set", "gateway.body_memory_limit=32MiB", *FAST_DECODE)
    with start_gateways(tmp_path, "--set", "gateway.max_body_size=8MiB", *flags) as (
        clients,
        _,
    ):
        response_id = ask_long_question(clients[0], 20_000)
        wait_for_outcome(clients[0], response_id)
        events = get_object_path(tmp_path, response_id, "events").read_bytes()
        number = events.count(b"\n\n") - 1
        initial_mib = read_peak_mib(tmp_path, "gateway-1")
        url = clients[1]._client.base_url
        with ExitStack() as stack:
            connections = [
                stack.enter_context(closing(HTTPConnection(url.host, url.port)))
                for _ in range(80)
            ]
            path = f"/v1/responses/{response_id}?stream=true&starting_after={number}"
            for connection in connections:
                connection.request("GET", path, headers={"x-api-key": "a"})
            for connection in connections:
                assert b"response.incomplete" in connection.getresponse().read()
        # The events of these replays have 340 MiB.
        assert read_peak_mib(tmp_path, "gateway-1") < initial_mib + 100


def test_the_inputs_of_running_responses_may_exceed_the_body_memory(
    tmp_path: Path,
) -> None:
    flags = (
        "--set",
        "gateway.body_memory_limit=2MiB",
        "--set",
        "gateway.max_body_size=1MiB",
    )
    with start_gateways(tmp_path, *flags) as (clients, _):
        client = clients[0]._client.with_options(max_retries=8).responses
        options = {
            "model": MODEL,
            "input": DOCUMENT,
            "extra_body": {"ignore_eos": True},
        }
        with ExitStack() as stack:
            for _ in range(50):
                stream = client.create(max_output_tokens=20_000, stream=True, **options)
                response_id = next(stack.enter_context(stream)).response.id
            pattern = f"responses/conversations/*/{response_id}.input"
            wait_until(lambda: list(tmp_path.glob(pattern)))
            input_path = get_object_path(tmp_path, response_id, "input")
            clients[1].delete(response_id)
            with suppress(FileNotFoundError):
                assert input_path.read_bytes() == b""
            response = client.create(max_output_tokens=20, **options)
        items = [{"role": "user", "content": DOCUMENT}, *response.output]
        items.append({"role": "user", "content": "Why?"})
        expected = ask_question(clients[1], items, store=False).output_text
        assert ask_question(clients[1], "Why?", response).output_text == expected
        wait_until(lambda: not list(tmp_path.glob("responses/conversations/*/*.input")))
        assert count_document_copies(tmp_path) == 1


def test_a_background_response_with_two_versions_outlasts_a_pause_of_the_schedulers(
    tmp_path: Path,
) -> None:
    flags = ["--prefill", "2", "--decode", "2", f"--models={MODEL}@v1:50,{MODEL}@v2:50"]
    with start_cluster(tmp_path, *FAST_SHUTDOWN, *flags) as cluster:
        client = cluster.client.with_options(max_retries=10).responses
        single_client = cluster.client.with_options(max_retries=0, timeout=5).responses
        fields = {"model": MODEL, "input": "Hello", "max_output_tokens": 20}
        for _ in range(30):
            client.create(**fields)
            response = None
            with pause_processes(cluster.process_ids["scheduler-0"]):
                with suppress(openai.APIError):
                    response = single_client.create(**fields, background=True)
                time.sleep(1.5)
            if response:
                outcome = wait_for_outcome(client, response.id)
                assert outcome.status != "failed", outcome.error
