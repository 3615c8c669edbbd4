"""Saves of stored responses that a pause, a disconnect, a drain or a failed write interrupts."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from threading import Event

import openai
import pytest
from event_streams import pause_processes
from known_issues import FAST_SHUTDOWN
from mock_bucket import STORE_FLAG, Write, serve_bucket
from tenant_clients import wait_until
from test_background_recovery import (
    SMALL_DECODE_MEMORY,
    find_node,
    get_object_path,
    occupy_decode_worker,
    read_metric,
)
from test_background_responses import (
    create_response,
    start_gateways,
    wait_for_outcome,
)
from test_flex import start_new_version
from test_openai import MODEL, start_cluster
from test_stored_responses import ask_question
from test_usage_records import read_usage

pytestmark = pytest.mark.filterwarnings("ignore:^deprecated$:DeprecationWarning")
ENTRY_PATTERN = "^owners/.*resp_"


def create_stream(client: openai.OpenAI) -> openai.Stream:
    return client.with_options(max_retries=20).responses.create(
        model=MODEL,
        input="Hello",
        max_output_tokens=4,
        stream=True,
        extra_body={"ignore_eos": True},
        extra_headers={"x-request-timeout-ms": "600000"},
    )


def test_a_save_that_another_gateway_abandons_fails_with_a_retryable_error(
    tmp_path: Path,
) -> None:
    flags = (STORE_FLAG, "--gateways=2")
    with serve_bucket() as bucket, start_cluster(tmp_path, *flags) as cluster:

        def delay_save(write: Write) -> int:
            if write.key.endswith(".heartbeat") and bucket.find_objects(ENTRY_PATTERN):
                return 403
            if write.key.endswith(".turn") and write.content:
                wait_until(lambda: write.key in bucket.objects)
            status = bucket.apply_write(write)
            if write.key.startswith("owners/") and "resp_" in write.key:
                # The abandonment then precedes the timeout of the turn's write.
                time.sleep(8)
            return status

        bucket.handle_write = delay_save
        stream = create_stream(cluster.client)
        assert '"code":"store_failed"' in stream.response.read().decode()


def test_a_creation_that_finds_the_tombstones_of_its_recovery_fails(
    tmp_path: Path,
) -> None:
    with serve_bucket() as bucket, start_cluster(tmp_path, STORE_FLAG) as cluster:

        def write_tombstone_first(write: Write) -> int:
            if write.key.endswith(".pending"):
                bucket.objects[write.key] = b""
            return bucket.apply_write(write)

        def fails_creation() -> bool:
            with pytest.raises(openai.APIStatusError) as error:
                create_response(cluster.client.with_options(max_retries=0).responses, 1)
            return error.value.code == "store_failed"

        bucket.handle_write = write_tombstone_first
        wait_until(fails_creation)


def test_concurrent_creations_at_an_idle_gateway_share_a_heartbeat_write(
    tmp_path: Path,
) -> None:
    request_count, heartbeats, has_all_markers = 20, set(), Event()
    with serve_bucket() as bucket, start_cluster(tmp_path, STORE_FLAG) as cluster:

        def delay_heartbeat(write: Write) -> int:
            if write.key.endswith(".heartbeat"):
                heartbeats.add(write.content)
                has_all_markers.wait(1)
            status = bucket.apply_write(write)
            if len(bucket.find_objects("^expiry/")) >= request_count:
                has_all_markers.set()
            return status

        bucket.handle_write = delay_heartbeat
        client = cluster.client.with_options(max_retries=20).responses
        started_at = time.monotonic()
        with ThreadPoolExecutor(request_count) as pool:
            list(pool.map(lambda _: create_response(client, 1), range(request_count)))
        # Each second has at most one periodic write, and one for the saves.
        assert len(heartbeats) <= 2 * (time.monotonic() - started_at + 2)


def test_a_follow_up_stores_no_earlier_turn_before_its_entry(tmp_path: Path) -> None:
    with serve_bucket() as bucket, start_cluster(tmp_path, STORE_FLAG) as cluster:
        parent = ask_question(
            cluster.client.with_options(max_retries=20).responses, "Hello"
        )
        has_prompt = Event()

        def reject_entry(write: Write) -> int:
            if write.key.endswith(".prompt") and write.content:
                has_prompt.set()
            if write.key.startswith("owners/") and "resp_" in write.key:
                has_prompt.wait(0.5)
                return 403
            return bucket.apply_write(write)

        def fails_creation() -> bool:
            client = cluster.client.with_options(max_retries=0).responses
            with pytest.raises(openai.APIStatusError) as error:
                create_response(client, 1, previous_response_id=parent.id)
            return error.value.code == "store_failed"

        bucket.handle_write = reject_entry
        wait_until(fails_creation)
        assert not has_prompt.is_set()


@pytest.mark.parametrize("state", ["superseded", "waiting", "deleted"])
def test_a_draining_gateway_removes_the_prompt_of_a_response_of_release_0_5_0(
    tmp_path: Path, state: str
) -> None:
    with start_cluster(tmp_path, "--decode", "2", *FAST_SHUTDOWN) as cluster:
        client = cluster.client.with_options(max_retries=20).responses
        response_id = create_response(client, token_count=5000).id
        metric, names = "kvfleet_generated_tokens_total", ["decode-0", "decode-1"]
        busy_names = wait_until(
            lambda: [name for name in names if read_metric(tmp_path, name, metric) > 1]
        )
        path = get_object_path(tmp_path, response_id, "prompt")
        # A gateway of release 0.5.0 has taken the claim that a restart needs.
        get_object_path(tmp_path, response_id, "claim-1").write_text("restart 1")
        process_id = cluster.process_ids["gateway-0"]
        os.kill(process_id, signal.SIGTERM)
        if state == "deleted":
            get_object_path(tmp_path, response_id, "response").touch()
        for name in names if state == "waiting" else busy_names:
            os.kill(cluster.process_ids[name], signal.SIGKILL)
        wait_until(lambda: not Path(f"/proc/{process_id}").exists())
        assert not path.exists()
        assert state == "deleted" or path.with_suffix(".input").exists()


def test_a_paused_gateway_does_not_keep_a_flex_response_in_progress_after_its_deadline(
    tmp_path: Path,
) -> None:
    with (
        start_gateways(tmp_path, *SMALL_DECODE_MEMORY) as (clients, _),
        occupy_decode_worker(clients[2]),
    ):
        response_id = create_response(clients[0], service_tier="flex").id
        path = get_object_path(tmp_path, response_id, "pending")
        with pause_processes(find_node(tmp_path, "gateway-0")["pid"]):
            past = {"deadline_ms": int(time.time() - 30) * 1000}
            replacement = tmp_path / "pending"
            replacement.write_text(json.dumps(json.loads(path.read_text()) | past))
            replacement.replace(path)
            with suppress(openai.InternalServerError):
                assert clients[1].retrieve(response_id).status == "failed"


@pytest.mark.parametrize("is_committed", [True, False])
def test_a_stream_that_is_closed_during_its_commit_is_billed_by_its_outcome(
    tmp_path: Path, is_committed: bool
) -> None:
    usage_directory, is_sent, is_closed = tmp_path / "usage", Event(), Event()
    flags = (STORE_FLAG, f"--set=gateway.usage_log={usage_directory}")
    with serve_bucket() as bucket, start_cluster(tmp_path, *flags) as cluster:

        def delay_commit(write: Write) -> int:
            if not (write.key.endswith(".response") and write.content):
                return bucket.apply_write(write)
            if is_committed:
                bucket.apply_write(write)
            is_sent.set()
            is_closed.wait(60)
            return 503

        bucket.handle_write = delay_commit
        with create_stream(cluster.client):
            assert is_sent.wait(60)
        wait_until(lambda: not bucket.find_objects(ENTRY_PATTERN))
        is_closed.set()
    records = read_usage(usage_directory, "--records")
    outcomes = [record["outcome"] for record in records if record["output_tokens"]]
    assert outcomes == ["completed" if is_committed else "cancelled"]


def test_the_replay_of_an_upload_does_not_name_a_version_that_it_has_left(
    tmp_path: Path,
) -> None:
    flags = ("--set=model.version=v1", "--set=hardware.prefill_tokens_per_second=500")
    with start_cluster(tmp_path, *flags) as cluster, ExitStack() as stack:
        client = cluster.client.with_options(max_retries=20).responses
        response_id = create_response(client, 0).id
        for role in ("prefill", "decode"):
            os.kill(cluster.process_ids[f"{role}-0"], signal.SIGKILL)
            worker = stack.enter_context(start_new_version(cluster, role, tmp_path))
            stack.callback(worker.kill)
        assert wait_for_outcome(client, response_id).error is None
        with client.with_streaming_response.retrieve(
            response_id, stream=True
        ) as replay:
            assert replay.headers.get("x-model-version") != "v1"
