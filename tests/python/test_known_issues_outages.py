"""Open bugs in which a node exits or refuses ordinary use.

A test that depends on a race repeats its trigger, so that a busy host cannot make it pass.
"""

import time
from contextlib import suppress
from pathlib import Path

import openai
from event_streams import pause_processes
from known_issues import FAST_SHUTDOWN, check_promise, expect_failure
from test_background_responses import wait_for_outcome
from test_openai import MODEL, start_cluster
from test_openai import pytestmark as deprecation_filter

pytestmark = [expect_failure, deprecation_filter]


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
                check_promise(outcome.status != "failed", str(outcome.error))
