"""Open bugs of a rollback to release 0.5.0."""

import os
import signal
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import httpx
import pytest
from known_issues import FAST_SHUTDOWN, check_promise, expect_failure
from mock_bucket import STORE_FLAG, Write, serve_bucket
from node_restarts import has_exited, is_healthy
from tenant_clients import wait_until
from test_background_recovery import find_node
from test_background_responses import create_response
from test_interrupted_saves import ENTRY_PATTERN
from test_openai import start_cluster

pytestmark = [
    expect_failure,
    pytest.mark.filterwarnings("ignore:^deprecated$:DeprecationWarning"),
]


def is_draining(node: Any) -> bool:
    with suppress(httpx.TransportError):
        return "draining" in httpx.get(f"{node['admin_url']}/health").text
    return False


def test_the_last_upgraded_gateway_takes_the_responses_of_a_handover_before_it_exits(
    tmp_path: Path,
) -> None:
    flags = (STORE_FLAG, "--gateways=2", *FAST_SHUTDOWN)
    with (
        serve_bucket() as bucket,
        start_cluster(tmp_path, *flags) as cluster,
        ExitStack() as stack,
    ):

        def reject_probes(write: Write) -> int:
            return 403 if write.key.endswith(".probe") else bucket.apply_write(write)

        # An idle gateway that cannot write its probe counts no other as lost, so no recovery precedes its drain.
        bucket.handle_write = reject_probes
        client = cluster.client.with_options(max_retries=20).responses
        create_response(client, token_count=5000)
        worker, first, second = (
            find_node(tmp_path, name) for name in ("decode-0", "gateway-0", "gateway-1")
        )
        os.kill(worker["pid"], signal.SIGKILL)
        entries = bucket.find_objects(ENTRY_PATTERN)
        assert entries

        def is_recovered() -> bool:
            return not any(key in bucket.objects for key in entries)

        os.kill(first["pid"], signal.SIGTERM)
        wait_until(lambda: has_exited(first) and has_exited(worker))
        # A gateway with another store reads no entries of the first, like one of 0.5.0.
        store_flag = f"--set=gateway.response_store={tmp_path}/other"
        for argv in (worker["argv"], [*first["argv"], store_flag]):
            stack.callback(stack.enter_context(subprocess.Popen(argv)).kill)
        wait_until(lambda: is_healthy(first))

        os.kill(second["pid"], signal.SIGTERM)
        wait_until(lambda: has_exited(second) or is_draining(second))
        bucket.handle_write = bucket.apply_write
        wait_until(lambda: has_exited(second) or is_recovered())
        check_promise(is_recovered(), "no remaining gateway can start the response")
