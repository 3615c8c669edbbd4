"""The end of a gateway's drain."""

import os
import signal
import subprocess
import time
from pathlib import Path
from threading import Event

import pytest
from known_issues import FAST_SHUTDOWN
from mock_bucket import STORE_FLAG, BucketHandler, serve_bucket
from node_restarts import has_exited
from tenant_clients import wait_until
from test_background_recovery import find_node
from test_background_responses import create_response
from test_openai import start_cluster

pytestmark = pytest.mark.filterwarnings("ignore:^deprecated$:DeprecationWarning")


def test_a_drain_completes_a_response_that_starts_during_the_erasure_of_prompts(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    is_erasing = Event()

    def delay_erasure(handler: BucketHandler) -> None:
        # A gateway reads its own entries only for the erasure, which ends after 5 s.
        if handler.path.startswith("/bucket/owners/") and "resp_" in handler.path:
            is_erasing.set()
        if is_erasing.is_set():
            time.sleep(1.5)
        handler.handle_request()

    monkeypatch.setattr(BucketHandler, "do_GET", delay_erasure)
    with (
        serve_bucket() as bucket,
        start_cluster(tmp_path, STORE_FLAG, *FAST_SHUTDOWN) as cluster,
    ):
        gateway, worker = (
            find_node(tmp_path, name) for name in ("gateway-0", "decode-0")
        )
        # The answer takes over 15 s, so it cannot end during the erasure.
        client = cluster.client.with_options(max_retries=20).responses
        response_id = create_response(client, token_count=1500).id
        os.kill(worker["pid"], signal.SIGKILL)
        os.kill(gateway["pid"], signal.SIGTERM)
        wait_until(lambda: has_exited(worker))
        wait_until(lambda: is_erasing.is_set() or has_exited(gateway))
        with subprocess.Popen(worker["argv"]) as process:
            try:
                wait_until(lambda: has_exited(gateway))
            finally:
                process.kill()
        has_outcome = bucket.find_objects(rf"{response_id}\.response$")
        assert has_outcome, "the gateway has exited with a running response"
