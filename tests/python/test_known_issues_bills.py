"""Open bugs of usage records while a volume is absent or the response store fails."""

import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from threading import Event

import openai
import pytest
from event_streams import pause_processes
from known_issues import FAST_SHUTDOWN, check_promise, expect_failure
from mock_bucket import STORE_FLAG, Write, serve_bucket
from tenant_clients import wait_until
from test_background_recovery import read_metric
from test_background_responses import create_response
from test_interrupted_saves import ENTRY_PATTERN, create_stream
from test_openai import MODEL, start_cluster
from test_usage_records import (
    count_completed_requests,
    read_lines,
    read_usage,
    send_completions,
)

pytestmark = [
    expect_failure,
    pytest.mark.filterwarnings("ignore:^deprecated$:DeprecationWarning"),
]


def list_outcomes(directory: Path) -> set[tuple[str, str]]:
    records = read_usage(directory, "--records")
    return {(record["outcome"], record["reason"]) for record in records}


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a directory")
def test_the_usage_records_of_a_gateway_that_starts_before_the_mount_are_kept(
    tmp_path: Path,
) -> None:
    volume, mount_point = tmp_path / "volume", tmp_path / "mount"
    volume.mkdir()
    mount_point.mkdir()
    with start_cluster(tmp_path, f"--set=gateway.usage_log={mount_point}") as cluster:
        client = cluster.client.with_options(max_retries=20)
        client.completions.create(model=MODEL, prompt="a", max_tokens=1)
        wait_until(lambda: ("completed", "length") in list_outcomes(mount_point))
    try:
        subprocess.check_call(["mount", "--bind", volume, mount_point])
        check_promise(any(mount_point.iterdir()), "the mount hides the records")
    finally:
        subprocess.call(["umount", "--lazy", mount_point])


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a directory")
def test_a_mount_immediately_after_a_remount_hides_no_record(tmp_path: Path) -> None:
    first, second, mount_point = (tmp_path / name for name in ("a", "b", "mount"))
    for path in (first, second, mount_point):
        path.mkdir()
    setting = f"--set=gateway.usage_log={mount_point}"
    subprocess.check_call(["mount", "--bind", first, mount_point])
    try:
        with start_cluster(tmp_path, *FAST_SHUTDOWN, setting) as cluster:
            # The last record is repeated if its write overlaps the unmount.
            send_completions(cluster, 1)
            wait_until(lambda: count_completed_requests(first) == 1)
            send_completions(cluster, 1)
            wait_until(lambda: count_completed_requests(first) == 2)
            process_id = cluster.process_ids["gateway-0"]
            status_path = Path(f"/proc/{process_id}/status")
            with pause_processes(process_id):
                wait_until(lambda: "T (stopped)" in status_path.read_text())
                subprocess.check_call(["umount", "--lazy", mount_point])
                for volume in (first, second):
                    subprocess.check_call(["mount", "--bind", volume, mount_point])
        record_count = "".join(read_lines(second)).count('"completed"')
        check_promise(record_count >= 2, "the mount hides the records")
    finally:
        for _ in range(2):
            subprocess.call(["umount", "--lazy", "--quiet", mount_point])


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a directory")
def test_a_mount_does_not_repeat_records_that_were_collected_by_copying(
    tmp_path: Path,
) -> None:
    volume, directory = tmp_path / "volume", tmp_path / "usage"
    volume.mkdir()
    setting = f"--set=gateway.usage_log={directory}"
    try:
        with start_cluster(tmp_path, *FAST_SHUTDOWN, setting) as cluster:
            send_completions(cluster, 1)
            wait_until(lambda: count_completed_requests(directory) == 1)
            shutil.copytree(directory, tmp_path / "collected")
            subprocess.check_call(["mount", "--bind", volume, directory])
            send_completions(cluster, 1)
            wait_until(lambda: count_completed_requests(volume) > 0)
        check_promise(count_completed_requests(volume) == 1, "a record is repeated")
    finally:
        subprocess.call(["umount", "--lazy", "--quiet", directory])


def test_a_creation_that_fails_together_with_its_fence_is_not_billed(
    tmp_path: Path,
) -> None:
    usage_directory, is_adopted = tmp_path / "usage", Event()
    flags = (STORE_FLAG, f"--set=gateway.usage_log={usage_directory}", "--gateways=2")
    with (
        serve_bucket() as bucket,
        start_cluster(tmp_path, *flags) as cluster,
        ThreadPoolExecutor() as executor,
    ):

        def reject_prompt_and_fence(write: Write) -> int:
            is_fence = write.key.endswith(".response") and not write.content
            if write.key.endswith(".prompt") or is_fence:
                is_adopted.wait(60)
                return 403
            return bucket.apply_write(write)

        def create_admitted_response() -> openai.APIStatusError | None:
            client = cluster.client.with_options(max_retries=0).responses
            with pytest.raises(openai.APIStatusError) as error:
                create_response(client, 4)
            return error.value if error.value.status_code == 502 else None

        bucket.handle_write = reject_prompt_and_fence
        creation = executor.submit(wait_until, create_admitted_response)
        for pattern in (r"\.(input|response)$", r"\.(pending|response)$"):
            wait_until(partial(bucket.find_objects, pattern))
        metric = "kvfleet_generated_tokens_total"
        wait_until(lambda: read_metric(tmp_path, "decode-0", metric) > 0)
        with pause_processes(cluster.process_ids["gateway-0"]):
            wait_until(lambda: bucket.find_objects(r"\.response$"))
        is_adopted.set()
        assert creation.result().code == "store_failed"
        wait_until(lambda: not bucket.find_objects(r"\.pending$"))
    is_billed = ("completed", "length") in list_outcomes(usage_directory)
    check_promise(not is_billed, "a request that got 502 is billed as completed")


def test_a_response_whose_gateway_is_killed_after_its_commit_is_billed_as_completed(
    tmp_path: Path,
) -> None:
    usage_directory, is_created = tmp_path / "usage", Event()
    flags = (STORE_FLAG, f"--set=gateway.usage_log={usage_directory}", "--gateways=2")
    with serve_bucket() as bucket, start_cluster(tmp_path, *flags) as cluster:

        def kill_gateway_at_commit(write: Write) -> int:
            if write.key.endswith(".response") and write.content:
                is_created.wait(60)
                bucket.handle_write = bucket.apply_write
                bucket.apply_write(write)
                os.kill(cluster.process_ids["gateway-0"], signal.SIGKILL)
            return bucket.apply_write(write)

        bucket.handle_write = kill_gateway_at_commit
        # An upload has no lease, so no other gateway adopts and bills it.
        create_response(cluster.client.with_options(max_retries=20).responses, 0)
        is_created.set()
        wait_until(lambda: bucket.find_objects(r"\.response$"))
        wait_until(lambda: not bucket.find_objects("^owners/.*resp_"))
    outcomes = {outcome for outcome, _ in list_outcomes(usage_directory)}
    check_promise("completed" in outcomes, f"the outcomes are {outcomes}")


def test_a_stored_stream_whose_fence_fails_is_billed_as_completed(
    tmp_path: Path,
) -> None:
    usage_directory, is_committed, is_recovered = tmp_path / "usage", Event(), Event()
    flags = (STORE_FLAG, f"--set=gateway.usage_log={usage_directory}")
    with serve_bucket() as bucket, start_cluster(tmp_path, *flags) as cluster:

        def list_answer_outcomes() -> list[str]:
            records = read_usage(usage_directory, "--records")
            return [record["outcome"] for record in records if record["output_tokens"]]

        def fail_from_commit(write: Write) -> int:
            if not (write.key.endswith(".response") and write.content):
                return bucket.apply_write(write)
            bucket.handle_write = lambda _: 403
            bucket.apply_write(write)
            is_committed.set()
            is_recovered.wait(60)
            return 403

        bucket.handle_write = fail_from_commit
        with create_stream(cluster.client):
            assert is_committed.wait(60)
        wait_until(list_answer_outcomes)
        bucket.handle_write = bucket.apply_write
        wait_until(lambda: not bucket.find_objects(ENTRY_PATTERN))
        is_recovered.set()
        (key,) = bucket.find_objects(r"\.response$")
        assert cluster.client.responses.retrieve(Path(key).stem).output_text
    outcomes = list_answer_outcomes()
    check_promise(outcomes == ["completed"], f"the outcomes are {outcomes}")
