"""Writes that a bucket applies after it has answered them with an error."""

import os
import signal
from contextlib import ExitStack
from pathlib import Path
from threading import Event

import openai
import pytest
from mock_bucket import STORE_FLAG, Write, serve_bucket
from tenant_clients import wait_until
from test_background_recovery import get_object_path
from test_background_responses import (
    create_response,
    start_gateways,
    wait_for_outcome,
)
from test_flex import start_new_version
from test_openai import start_cluster
from test_stored_responses import ask_question
from test_usage_records import read_usage

ENTRY_PATTERN = "^owners/.*resp_"


@pytest.mark.parametrize("token_count", [1, 20_000])
def test_a_late_write_does_not_undo_a_deletion(
    tmp_path: Path, token_count: int
) -> None:
    with serve_bucket() as bucket, start_cluster(tmp_path, STORE_FLAG) as cluster:
        late_writes: dict[str, Write] = {}

        def defer_first_write(write: Write) -> int:
            has_request = write.key.endswith((".input", ".prompt", ".pending"))
            if has_request and late_writes.setdefault(write.key, write) is write:
                return 503
            return bucket.apply_write(write)

        bucket.handle_write = defer_first_write
        client = cluster.client.with_options(max_retries=20).responses
        response_id = create_response(client, token_count).id
        client.delete(response_id)
        wait_until(lambda: not bucket.find_objects(f"^owners/.*{response_id}"))
        for write in list(late_writes.values()):
            bucket.apply_write(write)
        objects = bucket.find_objects(rf"{response_id}\.(input|prompt|pending)")
        assert len(objects) == 3
        assert [key for key, content in objects.items() if content] == []


def test_a_late_write_of_a_failed_creation_leaves_no_text(tmp_path: Path) -> None:
    with serve_bucket() as bucket, start_cluster(tmp_path, STORE_FLAG) as cluster:
        late_writes: dict[str, Write] = {}
        has_failed, is_recovered = Event(), Event()

        def defer_save_and_fence(write: Write) -> int:
            if write.key.endswith((".input", ".prompt", ".pending")) and write.content:
                late_writes[write.key] = write
                wait_until(
                    lambda: bucket.find_objects(ENTRY_PATTERN) or has_failed.is_set()
                )
                return 403
            is_fence = write.key.endswith(".response")
            if is_fence and late_writes.setdefault(write.key, write) is write:
                is_recovered.wait(60)
            return bucket.apply_write(write)

        def fails_creation() -> bool:
            with pytest.raises(openai.APIStatusError) as error:
                create_response(cluster.client.with_options(max_retries=0).responses, 1)
            return error.value.code == "store_failed"

        bucket.handle_write = defer_save_and_fence
        wait_until(fails_creation)
        has_failed.set()
        # The recovery of the response's entry precedes its fence and its save.
        wait_until(lambda: not bucket.find_objects(ENTRY_PATTERN))
        is_recovered.set()
        for write in list(late_writes.values()):
            bucket.apply_write(write)
        objects = bucket.find_objects(r"\.(input|prompt|pending)$")
        assert not any(objects.values()), "the request stays in the store"


@pytest.mark.parametrize("fault", ["first write", "cleanup", "restart", "no If-Match"])
def test_a_prompt_does_not_outlive_the_deletion_of_an_earlier_turn(
    tmp_path: Path, fault: str
) -> None:
    flags = (STORE_FLAG, "--set=model.version=v1")
    with (
        serve_bucket() as bucket,
        start_cluster(tmp_path, *flags) as cluster,
        ExitStack() as stack,
    ):
        late_writes: dict[str, Write] = {}

        def defer_one_write(write: Write) -> int:
            if fault == "no If-Match":
                return 412 if write.expected_etag else bucket.apply_write(write)
            is_affected = {
                "first write": write.is_exclusive,
                "cleanup": not write.content,
                "restart": write.content and not write.is_exclusive,
            }[fault] and write.key.endswith(".prompt")
            if is_affected and late_writes.setdefault(write.key, write) is write:
                # The S3 client does not repeat a write after 403.
                return 503 if write.content else 403
            return bucket.apply_write(write)

        bucket.handle_write = defer_one_write
        client = cluster.client.with_options(max_retries=20).responses
        parent = ask_question(client, "Hello")
        is_restarted = fault in ("restart", "no If-Match")
        token_count = 150 if is_restarted else 1
        response = create_response(client, token_count, previous_response_id=parent.id)
        if is_restarted:
            for role in ("prefill", "decode"):
                os.kill(cluster.process_ids[f"{role}-0"], signal.SIGKILL)
                worker = stack.enter_context(start_new_version(cluster, role, tmp_path))
                stack.callback(worker.kill)
        assert wait_for_outcome(client, response.id).status == "incomplete"
        wait_until(lambda: not bucket.find_objects(ENTRY_PATTERN))
        client.delete(parent.id)
        assert late_writes or fault == "no If-Match"
        for write in late_writes.values():
            if write.content:
                bucket.apply_write(write)
        assert not any(bucket.find_objects(rf"{response.id}\.prompt").values())


def test_a_gateway_that_is_lost_during_a_first_save_leaves_no_text(
    tmp_path: Path,
) -> None:
    with start_gateways(tmp_path) as (clients, signal_node):
        response_id = create_response(clients[0], 5000).id
        # The save has written the input, and has not renamed the other two files.
        paths = [get_object_path(tmp_path, response_id, "input")]
        for kind in ("pending", "prompt"):
            path = get_object_path(tmp_path, response_id, kind)
            paths.append(path.rename(f"{path}#1"))
        for name in ("decode-0", "gateway-0"):
            signal_node(name, signal.SIGKILL)
        wait_until(lambda: not list(tmp_path.glob("responses/owners/*/resp_*")))
        assert [path for path in paths if path.exists()] == []


@pytest.mark.parametrize("is_committed", [True, False])
def test_a_response_that_is_deleted_during_its_commit_is_billed_by_its_outcome(
    tmp_path: Path, is_committed: bool
) -> None:
    usage_directory, is_sent, is_deleted = tmp_path / "usage", Event(), Event()
    flags = (STORE_FLAG, f"--set=gateway.usage_log={usage_directory}")
    with serve_bucket() as bucket, start_cluster(tmp_path, *flags) as cluster:

        def lose_commit_reply(write: Write) -> int:
            if is_deleted.is_set() or not (
                write.key.endswith(".response") and write.content
            ):
                return bucket.apply_write(write)
            if is_committed:
                bucket.apply_write(write)
            is_sent.set()
            is_deleted.wait(60)
            return 503

        bucket.handle_write = lose_commit_reply
        client = cluster.client.with_options(max_retries=20).responses
        response_id = create_response(client, 1).id
        assert is_sent.wait(60)
        expected_status = "incomplete" if is_committed else "in_progress"
        assert client.retrieve(response_id).status == expected_status
        client.delete(response_id)
        is_deleted.set()
        wait_until(lambda: not bucket.find_objects(f"^owners/.*{response_id}"))
        assert not any(bucket.find_objects(response_id).values())
    records = read_usage(usage_directory, "--records")
    outcomes = [record["outcome"] for record in records if record["output_tokens"]]
    assert outcomes == ["completed" if is_committed else "cancelled"]
    assert any(record["reason"] == "length" for record in records) == is_committed
