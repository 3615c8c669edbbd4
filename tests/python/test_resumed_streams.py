"""A stream that is resumed with `Last-Event-ID` is its first request, with one outcome and one bill."""

import base64
import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import httpx
import pytest
from delaying_proxy import DelayingProxy
from event_streams import EventStream, list_gateway_urls, pause_processes
from tenant_clients import wait_until
from test_background_recovery import read_metric
from test_openai import start_cluster
from test_usage_records import read_usage

DONE = "[DONE]"
FAULT_ROUND_COUNT = 14
NO_REGENERATION = {"x-regenerate": "false"}
TIMED_TEMPLATE = "{{ strftime_now('%H:%M:%S.%f') }} {{ messages[0].content }}"


def get_admin_page(node: dict[str, Any], path: str) -> str | None:
    try:
        reply = httpx.get(node["admin_url"] + path, trust_env=False)
    except httpx.TransportError:
        return None
    return reply.text if reply.is_success else None


def remove_extension(event_id: str) -> str:
    """Returns the id as 0.5.0 writes it: without the last array, of 5 values, in its first part."""
    origin, positions = event_id.split(".", 1)
    data = base64.urlsafe_b64decode(origin + "==")
    data = data[: data.rindex(b"\x95\xc2")]
    return f"{base64.urlsafe_b64encode(data).decode().rstrip('=')}.{positions}"


def list_bills(directory: Path) -> list[tuple[str, int, int, int]]:
    names = ("tier", "prompt_tokens", "cached_tokens", "output_tokens")
    records = read_usage(directory / "usage", "--records")
    served = (record for record in records if record["prompt_tokens"])
    return sorted(tuple(record[name] for name in names) for record in served)


@pytest.fixture(scope="module")
def url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    flag = f"--set=api.chat_template={json.dumps(TIMED_TEMPLATE)}"
    with start_cluster(tmp_path_factory.mktemp("cluster"), flag) as cluster:
        yield cluster.url


def test_a_template_reads_the_time_of_the_first_request(url: str) -> None:
    stream = EventStream(messages=[{"role": "user", "content": "a"}], max_tokens=20)
    resumed = stream.connect(url).read_chunks(1).fork_stream()
    stream.read_chunks()
    assert resumed.connect(url, NO_REGENERATION).read_chunks().outcome == DONE
    assert resumed.list_answers() == stream.list_answers()


def test_an_end_without_tokens_is_not_repeated(url: str) -> None:
    stream = EventStream(prompt="a", max_tokens=0, n=2).connect(url).read_chunks(1)
    for _ in range(2):
        assert stream.disconnect().regenerate_answer(url).read_chunks().outcome == DONE
    assert sorted(choice["index"] for choice in stream.list_choices()) == [0, 1]


def test_a_stream_without_tokens_is_resumed_without_regeneration(url: str) -> None:
    stream = EventStream(prompt="a", max_tokens=0, n=2).connect(url).read_chunks(1)
    stream.disconnect().connect(url, NO_REGENERATION).read_chunks()
    assert stream.outcome == DONE
    assert sorted(choice["index"] for choice in stream.list_choices()) == [0, 1]


def test_the_prompts_token_ids_are_not_repeated(url: str) -> None:
    stream = EventStream(prompt="a", max_tokens=3, n=2).connect(url).read_chunks()
    # The client's first chunk was that of choice 1.
    origin, _, position = stream.last_id.split(".")
    stream.last_id, stream.chunks = f"{origin}.{'A' * 16}.{position}", []
    choices = stream.connect(url).read_chunks().list_choices()
    assert choices and not any("prompt_token_ids" in choice for choice in choices)


def test_the_running_usage_counts_every_token_of_the_client(url: str) -> None:
    options = {"include_usage": True, "continuous_usage_stats": True}
    stream = EventStream(prompt="a", max_tokens=8, n=4, stream_options=options)
    stream.connect(url).read_chunks()
    # The client lacks only choice 0, which is decoded again before the others.
    origin, _, *positions = stream.last_id.split(".")
    stream.last_id, stream.chunks = ".".join([origin, "A" * 16, *positions]), []
    token_count = 3 * 8
    for chunk in stream.regenerate_answer(url).read_chunks().chunks:
        token_count += sum(len(choice["token_ids"]) for choice in chunk["choices"])
        assert chunk["usage"]["completion_tokens"] == token_count
    assert token_count == 4 * 8


def test_a_position_with_another_hash_does_not_restart_its_choice(url: str) -> None:
    stream = EventStream(prompt="a", max_tokens=3, n=2).connect(url).read_chunks()
    origin, _, position = stream.last_id.split(".")
    stream.last_id = f"{origin}.{'A' * 15}C.{position}"
    assert stream.connect(url, NO_REGENERATION).outcome == "stream_lost"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a lost lease looks like a choice that has not started",
)
def test_an_early_position_does_not_restart_a_choice_that_has_lost_its_lease(
    tmp_path: Path,
) -> None:
    with start_cluster(tmp_path, "--decode=3") as cluster:
        stream = (
            EventStream(prompt="a", max_tokens=3, n=16)
            .connect(cluster.url)
            .read_chunks()
        )
        names = sorted(
            (f"decode-{index}" for index in range(3)),
            key=lambda name: read_metric(
                tmp_path, name, "kvfleet_generated_tokens_total"
            ),
        )
        os.kill(cluster.process_ids[names[1]], signal.SIGKILL)
        stream.last_id = stream.last_id.split(".")[0] + f".{'A' * 16}" * 16
        # A search for the leases can time out on a busy host.
        outcomes = [
            stream.connect(cluster.url, NO_REGENERATION).disconnect().outcome
            for _ in range(10)
        ]
        assert set(outcomes) == {"stream_lost"}


def test_a_changed_request_changes_no_bill(tmp_path: Path) -> None:
    with start_cluster(
        tmp_path, f"--set=gateway.usage_log={tmp_path}/usage"
    ) as cluster:
        stream = EventStream(prompt=[1] * 7, max_tokens=10, n=3)
        stream.connect(cluster.url).read_chunks()
        flex, single = stream.fork_stream(service_tier="flex"), stream.fork_stream(n=1)
        single.last_id = single.last_id.rsplit(".", 2)[0]
        for fork in (flex, single):
            assert fork.connect(cluster.url).outcome == "invalid_value"
        stream.last_id = remove_extension(stream.last_id)
        assert (
            stream.connect(cluster.url, NO_REGENERATION).read_chunks().outcome == DONE
        )
        # Without the extension, the gateway cannot tell. They get no lease, and bills of their own.
        for fork in (flex, single):
            fork.last_id = remove_extension(fork.last_id)
            assert fork.connect(cluster.url, NO_REGENERATION).outcome == "stream_lost"
        for fork in (flex, single):
            assert fork.regenerate_answer(cluster.url).read_chunks().outcome == DONE
    expected = [("default", 7, 0, 10), ("default", 7, 0, 30), ("flex", 7, 0, 30)]
    assert list_bills(tmp_path) == expected


def test_a_regenerated_prompt_is_billed_as_uncached_and_once(tmp_path: Path) -> None:
    flags = ["--gateways=2", f"--set=gateway.usage_log={tmp_path}/usage"]
    with start_cluster(tmp_path, *flags) as cluster:
        first_url, second_url = list_gateway_urls(tmp_path)
        stream = EventStream(prompt=[2] * 5000, max_tokens=60)
        stream.connect(first_url).read_chunks(1)
        os.kill(cluster.process_ids["gateway-0"], signal.SIGKILL)
        # No lease has these tokens, and the generated ones will differ from them.
        lost = stream.disconnect().fork_stream()
        lost.last_id = lost.last_id[:-8] + "A" * 8
        assert lost.connect(second_url, NO_REGENERATION).outcome == "stream_lost"
        assert lost.regenerate_answer(second_url).read_chunks().outcome == "stream_lost"
        assert stream.regenerate_answer(second_url).read_chunks().outcome == DONE
    assert list_bills(tmp_path) == [("default", 5000, 0, 60)]
    records = read_usage(tmp_path / "usage", "--records")
    assert "failed" not in [record["outcome"] for record in records]


def test_regenerated_choices_keep_their_deadline(tmp_path: Path) -> None:
    timeout_seconds, headers = 7, {"x-request-timeout-ms": "7000"}
    with start_cluster(tmp_path) as cluster:
        stream = EventStream(prompt=[3], max_tokens=100, n=2)
        stream.connect(cluster.url, headers).read_chunks(1).disconnect()
        started_at = time.monotonic()
        # An id with another secret finds no lease.
        stream.last_id = (
            stream.last_id[:4] + stream.last_id[4:10][::-1] + stream.last_id[10:]
        )
        time.sleep(3)
        wait_until(
            lambda: stream.connect(cluster.url, headers).outcome != "stream_lost"
        )
        with pause_processes(cluster.process_ids["decode-0"]):
            assert stream.read_chunks().outcome in ("deadline_exceeded", DONE)
        assert time.monotonic() - started_at < timeout_seconds + 2.5


def test_a_regeneration_supersedes_a_paused_gateway_and_worker(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--gateways=2", "--decode", "2") as cluster:
        first_url, second_url = list_gateway_urls(tmp_path)
        stream = (
            EventStream(prompt=[4], max_tokens=2000).connect(first_url).read_chunks(1)
        )
        (worker,) = wait_until(
            lambda: [
                node
                for node in cluster.processes
                if node["role"] == "decode"
                and '"reservation_count":1' in (get_admin_page(node, "/state") or "")
            ]
        )
        with pause_processes(cluster.process_ids["gateway-0"], worker["pid"]):
            # The second gateway closes its connection to the worker meanwhile.
            time.sleep(1)
            resumed = stream.fork_stream().regenerate_answer(second_url).read_chunks(1)
        assert stream.read_chunks().outcome == "stream_superseded"
        assert resumed.read_chunks(20).disconnect().outcome is None


def test_a_choice_without_a_token_needs_no_lease(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--decode", "2") as cluster:
        stream = EventStream(prompt=[5], max_tokens=8, n=16).connect(cluster.url)
        early = stream.read_chunks(1).fork_stream()
        expected, outcomes = stream.read_chunks().list_answers(), []
        for name in ("decode-0", "decode-1"):
            with pause_processes(cluster.process_ids[name]):
                resumed = early.fork_stream().connect(cluster.url, NO_REGENERATION)
                outcomes.append(resumed.read_chunks().outcome)
            assert resumed.outcome != DONE or resumed.list_answers() == expected
        # Only one of the workers has the choice of the first chunk.
        assert sorted(outcomes) == [DONE, "stream_lost"]


def restart_behind_proxy(
    node: dict[str, Any], stack: ExitStack
) -> tuple[int, DelayingProxy]:
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{node['pid']}").exists())
    proxy = DelayingProxy(node["address"])
    process = stack.enter_context(
        subprocess.Popen([*node["argv"], "--advertise", proxy.address])
    )
    stack.callback(process.kill)
    wait_until(lambda: get_admin_page(node, "/health") is not None)
    return process.pid, proxy


def test_no_choice_takes_a_late_token_of_an_earlier_attempt(tmp_path: Path) -> None:
    """In each round, stopped choices resume while one worker is paused and another's messages are late."""
    generator, completed_count = random.Random(1), 0
    with start_cluster(tmp_path, "--decode", "3") as cluster, ExitStack() as stack:
        pool = stack.enter_context(ThreadPoolExecutor(1))
        nodes = (node for node in cluster.processes if node["role"] == "decode")
        workers = [restart_behind_proxy(node, stack) for node in nodes]
        # Nothing is cached, so every attempt has a prefill of about 150 ms.
        fields: dict[str, Any] = {"prompt": [6] * 27_000, "max_tokens": 30}
        fields["prompt_cache_options"] = {"mode": "explicit"}
        plain = EventStream(**fields)
        while plain.connect(cluster.url).read_chunks().outcome != DONE:
            plain = EventStream(**fields)
        (expected,) = plain.list_answers()
        for round_index in range(FAULT_ROUND_COUNT):
            stream = EventStream(n=16, **fields).connect(cluster.url).read_chunks(1)
            time.sleep(0.15)
            stream.disconnect()
            time.sleep(0.05)
            (paused_id, _), (_, proxy) = generator.sample(workers, 2)
            with pause_processes(paused_id):
                time.sleep(generator.uniform(0.1, 0.2))
                connecting = pool.submit(stream.connect, cluster.url)
                # The delay spans the end of the lookup, which waits for the paused worker.
                time.sleep(generator.uniform(0.13, 0.2))
                with proxy.delay_lock:
                    time.sleep(generator.uniform(0.25, 0.29))
                is_complete = connecting.result().read_chunks().outcome == DONE
            completed_count += is_complete
            for answer in stream.list_answers():
                length = None if is_complete else len(answer)
                assert answer == expected[:length], f"round {round_index}"
            time.sleep(0.5)
    assert completed_count > 0
