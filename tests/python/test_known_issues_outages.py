"""Open bugs in which a node exits or refuses ordinary use.

A test that depends on a race repeats its trigger, so that a busy host cannot make it pass.
"""

import os
import resource
import shutil
import time
from contextlib import suppress
from pathlib import Path

import httpx
import openai
from event_streams import pause_processes
from known_issues import FAST_SHUTDOWN, check_promise, expect_failure
from tenant_clients import wait_until
from test_background_responses import wait_for_outcome
from test_openai import MODEL, start_cluster
from test_openai import pytestmark as deprecation_filter
from test_stored_responses import ask_question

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


def test_a_worker_without_a_free_descriptor_survives_its_first_transfer(
    tmp_path: Path,
) -> None:
    body = {"prompt": list(range(5000)), "max_tokens": 5}
    for index in range(10):
        directory = tmp_path / str(index)
        with start_cluster(
            directory,
            *FAST_SHUTDOWN,
            "--bytes-per-token=1024",
            "--dram-capacity=10GB",
            "--ssd-capacity=10GB",
        ) as cluster:
            process_id = cluster.process_ids["decode-0"]
            limit = len(os.listdir(f"/proc/{process_id}/fd"))
            resource.prlimit(process_id, resource.RLIMIT_NOFILE, (limit, limit))
            url, headers = (
                f"{cluster.url}/v1/completions",
                {"x-request-timeout-ms": "3000"},
            )
            for _ in range(2):
                httpx.post(url, json=body, headers=headers, timeout=60)
                log = (directory / "logs/decode-0.log").read_text()
                check_promise("cannot start a thread" not in log, log)


def test_up_starts_an_empty_store_without_its_generated_config(tmp_path: Path) -> None:
    store, rules = tmp_path / "responses", tmp_path / "scheduler-0/traffic-rules.json"
    with start_cluster(tmp_path, *FAST_SHUTDOWN) as cluster:
        ask_question(cluster.client.with_options(max_retries=10).responses, "Hello")
        wait_until(lambda: rules.exists() and str(store) in rules.read_text())
    shutil.rmtree(store)
    (tmp_path / "generated-config.toml").unlink()
    with start_cluster(tmp_path, *FAST_SHUTDOWN) as cluster:

        def post_response() -> httpx.Response | None:
            body = {"input": "Hello", "max_output_tokens": 16}
            response = httpx.post(f"{cluster.url}/v1/responses", json=body, timeout=60)
            return None if response.status_code in (429, 503) else response

        response = wait_until(post_response)
        check_promise(response.status_code == 200, response.text)
