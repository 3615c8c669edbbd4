"""Open bugs of background responses: their first saves, and streams that fail at their deadlines."""

import itertools
import json
import signal
import time
from pathlib import Path
from threading import Event
from typing import Any

import openai
from known_issues import FAST_SHUTDOWN, check_promise, expect_failure
from mock_bucket import STORE_FLAG, Write, serve_bucket
from test_background_recovery import break_store, get_object_path, replay_raw_events
from test_background_responses import create_response, start_gateways, wait_for_outcome
from test_openai import start_cluster

pytestmark = expect_failure

TIMEOUT_SECONDS = 4


def fail_stream(directory: Path) -> tuple[Any, Any, float]:
    """Returns the live error and the stored one, and the duration of the stream.

    The store answers probes, but saves the failure only after the stream has ended.
    """
    with start_gateways(directory) as (clients, signal_node):
        client = clients[0]._client.with_options(max_retries=20).responses
        timeout_ms, started_at = TIMEOUT_SECONDS * 1000, time.monotonic()
        streaming = client.with_streaming_response
        with create_response(streaming, 100, timeout_ms, stream=True) as response:
            lines = response.iter_lines()
            events = (json.loads(line[5:]) for line in lines if line[:5] == "data:")
            created, *_ = itertools.islice(events, 5)
            response_id = created["response"]["id"]
            with break_store(get_object_path(directory, response_id, "input").parent):
                signal_node("decode-0", signal.SIGKILL)
                *_, error = events
                duration = time.monotonic() - started_at
        wait_for_outcome(client, response_id)
        return error, replay_raw_events(client, response_id, 0)[-2], duration


def test_an_error_that_precedes_its_save_has_the_number_of_its_replay(
    tmp_path: Path,
) -> None:
    error, stored_error, _ = fail_stream(tmp_path)
    is_equal = error["sequence_number"] == stored_error["sequence_number"]
    check_promise(is_equal, "the live error repeats the last number")


def test_a_stream_ends_by_its_deadline_while_its_failure_is_unsaved(
    tmp_path: Path,
) -> None:
    # On a busy host, the store can count as stalled in one attempt.
    for index in range(3):
        *_, duration = fail_stream(tmp_path / str(index))
        check_promise(duration < TIMEOUT_SECONDS + 1, "it waits for `response.failed`")


def test_a_first_turn_stores_no_text_before_its_entry(tmp_path: Path) -> None:
    has_input, has_early_input = Event(), Event()
    with serve_bucket() as bucket, start_cluster(tmp_path, STORE_FLAG) as cluster:

        def delay_entry(write: Write) -> int:
            if write.key.endswith(".input") and write.content:
                has_input.set()
            is_entry = write.key.startswith("owners/") and "resp_" in write.key
            if is_entry and has_input.wait(5):
                has_early_input.set()
            return bucket.apply_write(write)

        bucket.handle_write = delay_entry
        client = cluster.client.with_options(max_retries=20).responses
        # On a busy host, the input can miss the wait in one attempt.
        for _ in range(3):
            has_input.clear()
            create_response(client, 1)
            check_promise(not has_early_input.is_set(), "the input precedes its entry")


def test_a_creation_outlasts_an_unanswered_heartbeat_write(tmp_path: Path) -> None:
    is_finished, record_times = Event(), []
    flags = (STORE_FLAG, *FAST_SHUTDOWN)
    with serve_bucket() as bucket, start_cluster(tmp_path, *flags) as cluster:

        def ignore_early_heartbeats(write: Write) -> int:
            if write.key.endswith(".pending"):
                record_times.append(time.monotonic())
            is_early = not record_times or time.monotonic() < record_times[0] + 0.5
            if write.key.endswith(".heartbeat") and is_early:
                is_finished.wait(30)
            return bucket.apply_write(write)

        bucket.handle_write = ignore_early_heartbeats
        client = cluster.client.with_options(max_retries=0).responses

        def has_store_failed() -> bool:
            # Only an idle gateway writes a heartbeat for a save.
            time.sleep(3)
            record_times.clear()
            try:
                create_response(client, 1)
            except openai.APIStatusError as error:
                return error.code == "store_failed"
            return False

        # On a busy host, an attempt can be refused, or its heartbeat can be late.
        has_failed = any(has_store_failed() for _ in range(5))
        is_finished.set()
        check_promise(not has_failed, "the save has waited for the unanswered write")
