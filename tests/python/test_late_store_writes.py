"""Writes that a bucket applies after it has answered them with an error."""

from pathlib import Path
from threading import Event

import openai
import pytest
from known_issues import check_promise, expect_failure
from mock_bucket import STORE_FLAG, Write, serve_bucket
from tenant_clients import wait_until
from test_background_responses import create_response
from test_openai import start_cluster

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


@expect_failure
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
        check_promise(not any(objects.values()), "the request stays in the store")
