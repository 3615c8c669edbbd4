"""Open bugs of clusters with several models or versions."""

import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import httpx
from event_streams import EventStream
from known_issues import check_promise, expect_failure
from node_restarts import has_exited, restart_node
from tenant_clients import wait_until
from test_background_recovery import find_node, read_metric
from test_openai import BINARY, start_cluster
from test_openai import pytestmark as deprecation_filter

pytestmark = [expect_failure, deprecation_filter]

# `up` starts the first model's workers first, and makes it the other nodes' own `[model]`.
TWO_MODELS = ("--models=a:50,b:50", "--prefill", "2", "--decode", "2")


def test_a_canary_share_does_not_shorten_the_drain_of_the_old_version(
    tmp_path: Path,
) -> None:
    flags = ["--models=m@v1:50,m@v2:50", "--prefill", "2", "--decode", "4"]
    # A decode worker holds one of the two prompts.
    flags += ["--set=hardware.decode_memory_tokens=30000"]
    flags += ["--set=worker.drain_timeout=1s"]
    with start_cluster(tmp_path, *flags) as cluster:
        url = find_node(tmp_path, "scheduler-0")["admin_url"]
        argv = [BINARY, "traffic", "m@v2", "--share", "0.01%", "--url", url]
        subprocess.run(argv, check=True)
        streams = [
            EventStream(prompt=[index] * 20_000, max_tokens=5000) for index in range(2)
        ]
        for stream in streams:
            assert stream.connect(cluster.url).read_chunks(1).outcome is None
        worker = find_node(tmp_path, "decode-0")
        time.sleep(1)
        os.kill(worker["pid"], signal.SIGTERM)
        deadline = time.monotonic() + 15
        try:
            while time.monotonic() < deadline:
                check_promise(not has_exited(worker), "it exited with an open answer")
                time.sleep(0.1)
        finally:
            for stream in streams:
                stream.disconnect()


def test_an_idle_model_serves_a_prompt_that_another_has_refused(tmp_path: Path) -> None:
    flags = ["--set=hardware.decode_memory_tokens=4000", *TWO_MODELS]
    with start_cluster(tmp_path, *flags) as cluster:
        # `b` has one request at a time, so it stays idle.
        fallback_lock, outcomes = threading.Lock(), list[str | None]()
        deadline = time.monotonic() + 60

        def send_prompt(model: str, token_id: int, max_tokens: int) -> str | None:
            stream = EventStream(
                model=model, prompt=[token_id] * 300, max_tokens=max_tokens
            )
            stream.connect_once(cluster.url)
            return stream.read_chunks().outcome

        def send_prompts(token_ids: range) -> None:
            for token_id in token_ids:
                if "over_fair_share" in outcomes or time.monotonic() > deadline:
                    return
                is_refused = send_prompt("a", token_id, 100) != "[DONE]"
                if is_refused and fallback_lock.acquire(blocking=False):
                    outcomes.append(send_prompt("b", token_id, 1))
                    fallback_lock.release()

        with ThreadPoolExecutor(32) as threads:
            list(threads.map(send_prompts, (range(n, 1 << 30, 32) for n in range(32))))
    assert outcomes
    check_promise("over_fair_share" not in outcomes, f"`b` answered {set(outcomes)}")


def test_an_answer_of_a_slow_model_stays_on_its_worker(tmp_path: Path) -> None:
    flags = ["--set=hardware.decode_step_base=3s", *TWO_MODELS]
    flags += ["--set=requests.token_interval_target=6s"]
    flags += ["--set=requests.timeout_per_token=10s"]
    flags += ["--set=requests.first_token_target=10s"]
    gateway_flag = "--set=requests.token_interval_target=10ms"
    with (
        start_cluster(tmp_path, *flags) as cluster,
        restart_node(tmp_path, "gateway-0", gateway_flag),
    ):
        stream = EventStream(model="b", prompt=[1], max_tokens=2)
        stream.connect(cluster.url).read_chunks()
        metric = "kvfleet_gateway_migrations_total"
        migration_count = read_metric(tmp_path, "gateway-0", metric)
        check_promise(migration_count == 0, f"it moved {migration_count} times")


def test_a_rolling_restart_applies_a_new_first_token_target(tmp_path: Path) -> None:
    flags = ["--set=requests.first_token_target=3s", *TWO_MODELS]
    new_flag = "--set=requests.first_token_target=30s"
    with start_cluster(tmp_path, *flags) as cluster, ExitStack() as stack:
        stack.enter_context(restart_node(tmp_path, "scheduler-0", new_flag))
        request = {"model": "b", "prompt": [1], "max_tokens": 1}
        EventStream(**request).connect(cluster.url).read_chunks()
        for name in ("prefill-1", "decode-1", "gateway-0"):
            stack.enter_context(restart_node(tmp_path, name, new_flag))
        stream = EventStream(**request).connect(cluster.url).read_chunks()
        url = find_node(tmp_path, "scheduler-0")["admin_url"]
        url += f"/requests/{stream.response.getheader('x-request-id')}"
        wait_until(lambda: httpx.get(url).is_success)
        explanation = httpx.get(url).json()[0]["explanation"]
        budget_seconds = explanation["first_token_budget_seconds"]
        check_promise(budget_seconds > 10, f"the budget is {budget_seconds} s")


def test_a_cache_epoch_of_0_4_0_continues_on_a_named_model(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--set=model.name=llama") as cluster:
        stream = EventStream(prompt=[1], max_tokens=1).connect(cluster.url)
        # 0.4.0 sent this header without the deployment.
        epoch = stream.response.getheader("x-cache-epoch").partition("@")[0]
        token_ids = stream.read_chunks().list_answers()[0]
        body = {"prompt": [1, *token_ids], "continued_tokens": 1, "max_tokens": 1}
        url, headers = f"{cluster.url}/v1/completions", {"x-cache-epoch": epoch}
        text = httpx.post(url, json=body, headers=headers, timeout=60).text
        check_promise("another deployment" not in text, f"the gateway answered {text}")


def test_bench_verifies_two_versions_with_different_block_sizes(tmp_path: Path) -> None:
    argv = [BINARY, "bench", "--state-dir", tmp_path, "--prefill=2", "--decode=4"]
    argv += ["--models=m@v1:50:256,m@v2:50:512", "--workload=tight-deadlines"]
    argv += ["--load=0.3", "--duration=5s", "--set=hardware.decode_step_base=1ms"]
    output = subprocess.run(argv, capture_output=True, text=True, check=False).stdout
    assert "P1 answers" in output, output
    check_promise("wrong token" not in output, output)
