"""Usage records, against the usage that OpenAI's and Anthropic's clients receive."""

import gzip
import itertools
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

import anthropic
import httpx
import openai
import pytest
from known_issues import FAST_SHUTDOWN
from tenant_clients import connect_clients, create_key_setting, wait_until
from test_background_responses import create_response, read_first_token, start_gateways
from test_openai import BINARY, IGNORE_EOS, MODEL, start_cluster

pytestmark = pytest.mark.filterwarnings("ignore:^deprecated$:DeprecationWarning")

SECRET_TEXT = "A confidential clause. " * 300
MESSAGES = [{"role": "user", "content": SECRET_TEXT}]
TOKEN_FIELDS = ("prompt_tokens", "cached_tokens", "output_tokens")


def read_usage(directory, *flags):
    output = subprocess.check_output([BINARY, "usage", directory, *flags], text=True)
    return [json.loads(line) for line in output.splitlines()]


def list_counts(records):
    return sorted(
        (record["api"], record["tier"], *(record[name] for name in TOKEN_FIELDS))
        for record in records
    )


def test_each_request_of_each_api_has_one_record(tmp_path):
    directory = tmp_path / "usage"
    flags = [f"--set=gateway.usage_log={directory}", create_key_setting("a", "b")]
    # A limit of prompt tokens would not refuse a request that is admitted on credit after a stall.
    flags.append("--set=tenants.b.output_tokens_per_minute=1")
    with start_cluster(tmp_path, *flags) as cluster:
        (client,) = connect_clients(tmp_path, "a", max_retries=20)
        expected = []

        def add_usage(api, usage, tier="default"):
            cached = usage.prompt_tokens_details.cached_tokens
            counts = (usage.prompt_tokens, cached, usage.completion_tokens)
            expected.append((api, tier, *counts))

        answer = client.completions.create(model=MODEL, prompt=SECRET_TEXT, n=3)
        add_usage("/v1/completions", answer.usage)
        *_, last_chunk = client.chat.completions.create(
            model=MODEL,
            messages=MESSAGES,
            max_tokens=8,
            n=2,
            service_tier="flex",
            stream=True,
            stream_options={"include_usage": True},
        )
        add_usage("/v1/chat/completions", last_chunk.usage, "flex")
        usage = client.responses.create(
            model=MODEL, input=SECRET_TEXT, max_output_tokens=16
        ).usage
        cached = usage.input_tokens_details.cached_tokens
        assert cached > 0
        counts = (usage.input_tokens, cached, usage.output_tokens)
        expected.append(("/v1/responses", "default", *counts))
        options = {"base_url": cluster.url, "api_key": "key-of-a", "max_retries": 20}
        usage = (
            anthropic.Anthropic(**options)
            .messages.create(model=MODEL, messages=MESSAGES, max_tokens=4)
            .usage
        )
        cached = usage.cache_read_input_tokens
        counts = (usage.input_tokens + cached, cached, usage.output_tokens)
        expected.append(("/v1/messages", "default", *counts))

        with client.completions.create(
            model=MODEL,
            prompt=[1] * 7,
            max_tokens=9999,
            stream=True,
            extra_body=IGNORE_EOS,
        ) as stream:
            assert len(list(itertools.islice(stream, 3))) == 3
        with pytest.raises(openai.NotFoundError):
            client.completions.create(model=SECRET_TEXT, prompt="a")
        (limited,) = connect_clients(tmp_path, "b")
        with pytest.raises(openai.APIStatusError) as refusal:
            limited.completions.create(model=MODEL, prompt=SECRET_TEXT, n=2)

        (gateway,) = (p for p in cluster.processes if p["role"] == "gateway")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        metrics = opener.open(f"{gateway['admin_url']}/metrics").read().decode()
        output_tokens = sum(counts[-1] for counts in expected)
        assert f'tenant_output_tokens_total{{tenant="a"}} {output_tokens}\n' in metrics
        assert 'kvfleet_gateway_tenant_requests_total{tenant="b"} 1\n' in metrics

    text = "".join(path.read_text() for path in directory.iterdir())
    assert "confidential" not in text
    records = {}
    for line in text.splitlines():
        record = json.loads(line)
        records.setdefault((record["tenant"], record["outcome"]), []).append(record)
    assert list_counts(records["a", "completed"]) == sorted(expected)
    (cancelled,) = records["a", "cancelled"]
    assert cancelled["prompt_tokens"] == 7 and 3 <= cancelled["output_tokens"] < 9999
    times = ("admitted_after_ms", "first_token_after_ms", "duration_ms")
    assert [cancelled[name] for name in times] == sorted(cancelled[n] for n in times)
    (invalid,) = records["a", "invalid"]
    assert (invalid["model"], invalid["prompt_tokens"]) == (None, 0)
    (refused,) = records["b", "refused"]
    assert refused["request_id"] == refusal.value.request_id
    assert (refused["reason"], refused["prompt_tokens"]) == (refusal.value.code, 0)


def stream_event_ids(url, prompt, last_id=None, max_count=None):
    headers = {"authorization": "Bearer key-of-a"}
    headers |= {"last-event-id": last_id} if last_id else {}
    body = {"prompt": prompt, "max_tokens": 60, "stream": True, **IGNORE_EOS}
    options = {"json": body, "headers": headers, "trust_env": False, "timeout": 60}
    with httpx.stream("POST", f"{url}/v1/completions", **options) as response:
        lines = (line for line in response.iter_lines() if line.startswith("id:"))
        return [line[3:].strip() for line in itertools.islice(lines, max_count)]


def test_resumed_answers_count_once(tmp_path):
    directory = tmp_path / "usage"
    flags = [f"--set=gateway.usage_log={directory}", create_key_setting("a")]
    with start_cluster(tmp_path, "--gateways=3", *flags) as cluster:
        urls = json.loads((tmp_path / "cluster.json").read_text())["gateway_urls"]
        # The client disconnects, resumes, and resumes again after the end.
        last_id = wait_until(lambda: stream_event_ids(urls[0], [1] * 5, None, 2))[-1]
        for url in urls[1:]:
            wait_until(lambda url=url: stream_event_ids(url, [1] * 5, last_id))

        clients = [c.responses for c in connect_clients(tmp_path, "a", max_retries=20)]
        options = {"model": MODEL, "background": True, "extra_body": IGNORE_EOS}
        streams = [
            client.create(input="Hello", max_output_tokens=150, stream=True, **options)
            for client in clients[:2]
        ]
        adopted, moved = map(read_first_token, streams)
        os.kill(cluster.process_ids["gateway-0"], signal.SIGKILL)
        *_, last_event = clients[2].retrieve(moved.id, stream=True)
        wait_until(lambda: clients[1].retrieve(adopted.id).status != "in_progress")
        prompt_tokens = last_event.response.usage.input_tokens

    served = [r for r in read_usage(directory, "--records") if r["output_tokens"]]
    assert list_counts(served) == [
        ("/v1/completions", "default", 5, 0, 60),
        *[("/v1/responses", "default", prompt_tokens, 0, 150)] * 2,
    ]
    # A killed gateway can leave half a line.
    with next(directory.iterdir()).open("a") as file:
        file.write('{"answer_id":"12')
    (total,) = (row for row in read_usage(directory) if row["output_tokens"])
    assert (total["tenant"], total["requests"], total["output_tokens"]) == ("a", 3, 360)


def test_first_token_histogram_excludes_flex_requests(tmp_path):
    with start_cluster(tmp_path) as cluster:
        create = cluster.client.with_options(max_retries=20).chat.completions.create
        for tier in ("flex", "default", "flex"):
            create(model=MODEL, messages=MESSAGES, max_tokens=1, service_tier=tier)
        (gateway,) = (p for p in cluster.processes if p["role"] == "gateway")
        metrics = httpx.get(f"{gateway['admin_url']}/metrics", trust_env=False).text
        assert "kvfleet_gateway_first_token_seconds_count 1\n" in metrics


@pytest.mark.parametrize("stream", [False, True])
def test_an_answer_ends_after_its_record_is_written(tmp_path, stream):
    directory = tmp_path / "usage"
    with start_cluster(tmp_path, f"--set=gateway.usage_log={directory}") as cluster:
        create = cluster.client.with_options(max_retries=20).completions.create

        def complete_answer():
            answer = create(model=MODEL, prompt="a", max_tokens=1, stream=stream)
            return list(answer)

        complete_answer()
        # No file can be created below a file, so the record must wait. The answer does so for 200 ms.
        shutil.rmtree(directory)
        directory.touch()
        started_at = time.monotonic()
        complete_answer()
        assert time.monotonic() - started_at >= 0.2
        directory.unlink()
    assert any(row["outcome"] == "completed" for row in read_usage(directory))


@pytest.mark.parametrize("background", [True, False])
def test_a_streamed_response_has_a_record_before_it_is_stored(tmp_path, background):
    directory = tmp_path / "usage"
    with start_cluster(tmp_path, f"--set=gateway.usage_log={directory}") as cluster:
        client = cluster.client.with_options(max_retries=20).responses
        *_, end = client.create(
            model=MODEL,
            input="a",
            max_output_tokens=9,
            background=background,
            stream=True,
        )
    (path,) = directory.iterdir()
    first, last = map(json.loads, path.read_text().splitlines()[-2:])
    assert (first["reason"], last["outcome"]) == ("gateway_lost", "completed")
    assert first["output_tokens"] == end.response.usage.output_tokens
    assert read_usage(directory, "--records").count(last) == 1
    assert first not in read_usage(directory, "--records")


def test_the_record_of_an_adopted_response_has_its_choice_count(tmp_path):
    directory = tmp_path / "usage"
    setting = f"--set=gateway.usage_log={directory}"
    with start_gateways(tmp_path, setting, *FAST_SHUTDOWN) as (clients, signal_node):
        with create_response(clients[0], token_count=200, stream=True) as stream:
            read_first_token(stream)
        signal_node("gateway-0", signal.SIGKILL)
        (record,) = wait_until(
            lambda: [
                record
                for record in read_usage(directory, "--records")
                if record["outcome"] == "completed"
            ]
        )
    assert record["choice_count"] == 1


def test_usage_reads_a_file_that_a_power_loss_has_left(tmp_path):
    directory = tmp_path / "usage"
    with start_cluster(tmp_path, f"--set=gateway.usage_log={directory}") as cluster:
        for _ in range(5):
            cluster.client.completions.create(model=MODEL, prompt="a", max_tokens=1)
    (path,) = directory.iterdir()
    lines = path.read_bytes().splitlines(keepends=True)[-5:]
    hole = b"\0" * 4096
    path.write_bytes(
        b"".join([lines[0], lines[1][:9], hole, lines[2][9:], lines[3], lines[4][:-1]])
        + hole
    )
    expected = {json.loads(lines[index])["request_id"] for index in (0, 3, 4)}
    records = read_usage(directory, "--records")
    assert {record["request_id"] for record in records} == expected


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a tmpfs")
def test_a_gateway_starts_on_a_volume_without_a_free_inode(tmp_path):
    volume = tmp_path / "usage"
    volume.mkdir()
    subprocess.check_call(
        ["mount", "-t", "tmpfs", "-o", "nr_inodes=2", "tmpfs", volume]
    )
    try:
        (volume / "other").touch()
        with start_cluster(tmp_path, f"--set=gateway.usage_log={volume}") as cluster:
            cluster.client.completions.create(model=MODEL, prompt="a", max_tokens=1)
            (volume / "other").unlink()
        assert any(row["outcome"] == "completed" for row in read_usage(volume))
    finally:
        subprocess.call(["umount", "--lazy", volume])


def has_descriptor(process_id, path):
    for link in Path(f"/proc/{process_id}/fd").iterdir():
        with suppress(FileNotFoundError):
            if link.samefile(path):
                return True
    return False


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a directory")
def test_records_wait_while_their_volume_is_detached(tmp_path):
    volume, mount_point = tmp_path / "volume", tmp_path / "mount"
    volume.mkdir()
    mount_point.mkdir()
    mount_argv = ["mount", "--bind", volume, mount_point]
    subprocess.check_call(mount_argv)
    try:
        setting = f"--set=gateway.usage_log={mount_point}/usage"
        with start_cluster(tmp_path, setting) as cluster:
            client = cluster.client.with_options(max_retries=20)
            client.models.list()
            subprocess.check_call(["umount", "--lazy", mount_point])
            client.completions.create(model=MODEL, prompt="a", max_tokens=1)
            assert not any(mount_point.iterdir())
            process_id = cluster.process_ids["gateway-0"]
            wait_until(lambda: not has_descriptor(process_id, volume / "usage"))
            subprocess.check_call(mount_argv)
            wait_until(
                lambda: any(
                    row["outcome"] == "completed"
                    for row in read_usage(volume / "usage")
                )
            )
    finally:
        subprocess.call(["umount", "--lazy", mount_point])


def read_lines(directory):
    paths = directory.glob("*.jsonl")
    return sorted(line for path in paths for line in path.read_text().splitlines())


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a directory")
@pytest.mark.parametrize("subdirectory", [".", "usage"])
@pytest.mark.parametrize("next_event", ["none", "request", "exit"])
def test_the_records_that_a_mount_hides_are_copied_once(
    tmp_path, subdirectory, next_event
):
    volume, mount_point = tmp_path / "volume", tmp_path / "mount"
    volume.mkdir()
    directory = mount_point / subdirectory
    setting = f"--set=gateway.usage_log={directory}"
    try:
        with start_cluster(tmp_path, *FAST_SHUTDOWN, setting) as cluster:
            client = cluster.client.with_options(max_retries=20)
            client.completions.create(model=MODEL, prompt="a", max_tokens=1)
            wait_until(lambda: '"completed"' in "".join(read_lines(directory)))
            hidden_lines = read_lines(directory)
            subprocess.check_call(["mount", "--bind", volume, mount_point])
            if next_event == "request":
                client.completions.create(model=MODEL, prompt="a", max_tokens=1)
            if next_event != "exit":
                wait_until(lambda: set(hidden_lines) <= set(read_lines(directory)))
    finally:
        subprocess.call(["umount", "--lazy", mount_point])
    lines = read_lines(volume / subdirectory)
    assert [line for line in lines if line in hidden_lines] == hidden_lines
    completed_count = sum('"completed"' in line for line in lines)
    assert completed_count == (2 if next_event == "request" else 1)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a directory")
@pytest.mark.parametrize("operation", ["rename", "remove", "copy", "unmount"])
def test_collected_records_are_not_copied(tmp_path, operation):
    volume, directory = tmp_path / "volume", tmp_path / "usage"
    volume.mkdir()
    directory.mkdir()
    mount_argv = ["mount", "--bind", volume, directory]
    setting = f"--set=gateway.usage_log={directory}"
    try:
        if operation == "unmount":
            subprocess.check_call(mount_argv)
        with start_cluster(tmp_path, *FAST_SHUTDOWN, setting) as cluster:
            client = cluster.client.with_options(max_retries=20)
            client.completions.create(model=MODEL, prompt="a", max_tokens=1)
            wait_until(lambda: '"completed"' in "".join(read_lines(directory)))
            expected_lines = read_lines(directory) if operation == "copy" else []
            if operation == "rename":
                directory.rename(tmp_path / "collected")
                directory.mkdir()
            elif operation == "remove":
                shutil.rmtree(directory)
            elif operation == "copy":
                shutil.copytree(directory, volume, dirs_exist_ok=True)
                subprocess.check_call(mount_argv)
            else:
                subprocess.check_call(["umount", "--lazy", directory])
        assert read_lines(directory) == expected_lines
    finally:
        subprocess.call(["umount", "--lazy", "--quiet", directory])


def send_completions(cluster, request_count):
    client = cluster.client.with_options(max_retries=20)
    for _ in range(request_count):
        client.completions.create(model=MODEL, prompt="a", max_tokens=1)


def count_completed_requests(directory):
    rows = read_usage(directory)
    return sum(row["requests"] for row in rows if row["outcome"] == "completed")


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a tmpfs")
def test_records_go_to_a_new_volume_with_the_same_inode_numbers(tmp_path):
    volumes = mount_point, new_volume = tmp_path / "mount", tmp_path / "new"
    directory = mount_point / "usage"
    setting = f"--set=gateway.usage_log={directory}"
    try:
        # Each tmpfs numbers its inodes from 1.
        for volume in volumes:
            volume.mkdir()
            subprocess.check_call(["mount", "-t", "tmpfs", "tmpfs", volume])
        with start_cluster(tmp_path, *FAST_SHUTDOWN, setting) as cluster:
            send_completions(cluster, 1)
            wait_until(lambda: count_completed_requests(directory) == 1)
            shutil.copytree(directory, new_volume / "usage")
            subprocess.check_call(["umount", "--lazy", mount_point])
            subprocess.check_call(["mount", "--bind", new_volume, mount_point])
            send_completions(cluster, 2)
        assert count_completed_requests(directory) == 3
    finally:
        subprocess.call(["umount", "--lazy", *volumes])


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a directory")
@pytest.mark.parametrize("is_idle", [False, True])
def test_the_records_of_a_remounted_volume_are_copied(tmp_path, is_idle):
    first, second, mount_point = (tmp_path / name for name in ("a", "b", "mount"))
    for path in (first, second, mount_point):
        path.mkdir()
    directory = first / "usage"
    setting = f"--set=gateway.usage_log={mount_point}/usage"

    def send_recorded_completion(cluster):
        expected_count = count_completed_requests(directory) + 1
        send_completions(cluster, 1)
        wait_until(lambda: count_completed_requests(directory) == expected_count)

    subprocess.check_call(["mount", "--bind", first, mount_point])
    try:
        with start_cluster(tmp_path, *FAST_SHUTDOWN, setting) as cluster:
            process_id = cluster.process_ids["gateway-0"]
            send_recorded_completion(cluster)
            subprocess.check_call(["umount", "--lazy", mount_point])
            if is_idle:
                # A pending sync keeps its file open, and may open the directory.
                for path in [*directory.iterdir(), directory]:
                    wait_until(lambda path=path: not has_descriptor(process_id, path))
            subprocess.check_call(["mount", "--bind", first, mount_point])
            if is_idle:
                wait_until(lambda: has_descriptor(process_id, directory))
            else:
                # The writer checks its directory between two batches.
                send_recorded_completion(cluster)
                send_recorded_completion(cluster)
            subprocess.check_call(["mount", "--bind", second, mount_point])
        assert count_completed_requests(second / "usage") == (1 if is_idle else 3)
    finally:
        for _ in range(2):
            subprocess.call(["umount", "--lazy", "--quiet", mount_point])


def start_faulty_cluster(tmp_path, monkeypatch):
    """See usage_faults.c for the files in `tmp_path` that cause faults."""
    library, source = tmp_path / "faults.so", Path(__file__).with_name("usage_faults.c")
    subprocess.check_call(["cc", "-shared", "-fPIC", source, "-o", library])
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("USAGE_FAULT_DIRECTORY", str(tmp_path))
    setting = f"--set=gateway.usage_log={tmp_path}/usage"
    return start_cluster(tmp_path, *FAST_SHUTDOWN, setting)


def test_records_go_to_a_new_file_after_a_write_error(tmp_path, monkeypatch):
    directory = tmp_path / "usage"
    with start_faulty_cluster(tmp_path, monkeypatch) as cluster:
        send_completions(cluster, 1)
        wait_until(lambda: count_completed_requests(directory) == 1)
        for path in directory.iterdir():
            (tmp_path / path.name).touch()
        send_completions(cluster, 2)
        wait_until(lambda: count_completed_requests(directory) == 3)


@pytest.mark.parametrize("fault_name", ["discard", "keep"])
@pytest.mark.parametrize("next_event", ["none", "exit"])
def test_the_records_of_a_failed_sync_are_billed_once(
    tmp_path, monkeypatch, fault_name, next_event
):
    directory, fault_path = tmp_path / "usage", tmp_path / fault_name
    fault_path.touch()
    with start_faulty_cluster(tmp_path, monkeypatch) as cluster:
        send_completions(cluster, 5)
        # Two further syncs fail, without another request.
        failure_count = fault_path.stat().st_size + 2
        wait_until(lambda: fault_path.stat().st_size >= failure_count)
        fault_path.unlink()
        if next_event == "none":
            wait_until(lambda: count_completed_requests(directory) == 5)
    assert count_completed_requests(directory) == 5


def test_the_memory_of_usage_totals_does_not_grow_with_the_answers(tmp_path):
    directory = tmp_path / "usage"
    with start_cluster(tmp_path, f"--set=gateway.usage_log={directory}") as cluster:
        client = cluster.client.with_options(max_retries=20)
        client.completions.create(model=MODEL, prompt="Hello", max_tokens=1)
        record = wait_until(lambda: read_usage(directory, "--records"))[0]
    line, peak_kib = json.dumps(record) + "\n", []
    argv = [BINARY, "usage", "/dev/stdin"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(argv, text=True, **pipes) as process:
        for indices in (range(50_000), range(50_000, 100_000)):
            process.stdin.writelines(
                line.replace(record["request_id"], f"{index:016x}") for index in indices
            )
            status = Path(f"/proc/{process.pid}/status").read_text()
            peak_kib.append(int(status.split("VmHWM:")[1].split()[0]))
        assert json.loads(process.communicate()[0])["requests"] == 100_000
    answer_bytes = (peak_kib[1] - peak_kib[0]) * 1024 / 50_000
    assert answer_bytes < 100


def test_usage_fails_instead_of_omitting_a_file(tmp_path):
    def run_usage(*paths):
        argv = [BINARY, "usage", *paths]
        result = subprocess.run(argv, capture_output=True, text=True, check=False)
        return result.returncode, result.stderr

    nested, compressed = tmp_path / "gateway-0/a.jsonl", tmp_path / "b.jsonl.gz"
    nested.parent.mkdir()
    assert run_usage(tmp_path) == (0, "")
    nested.touch()
    exit_code, error = run_usage(tmp_path)
    assert exit_code == 1 and str(nested) in error
    assert run_usage(tmp_path, nested.parent) == run_usage(tmp_path, nested) == (0, "")
    compressed.write_bytes(gzip.compress(b"{}\n", mtime=0))
    for path in (tmp_path, compressed):
        exit_code, error = run_usage(path, nested)
        assert exit_code == 1 and str(compressed) in error and "decompress" in error


@pytest.mark.parametrize("name", ["2027-01-09.tar.gz", "a.tgz", "A.ZIP", "old/a.tar"])
def test_usage_fails_instead_of_omitting_an_archive(tmp_path, name):
    (tmp_path / "old").mkdir()
    (tmp_path / "a.jsonl").touch()
    (tmp_path / "notes.txt").touch()
    assert read_usage(tmp_path) == []
    (tmp_path / name).touch()
    argv = [BINARY, "usage", tmp_path]
    result = subprocess.run(argv, capture_output=True, text=True, check=False)
    assert result.returncode == 1 and str(tmp_path / name) in result.stderr
    assert read_usage(tmp_path / "a.jsonl") == []


def test_usage_detects_dated_files_and_ends_beside_link_cycles(tmp_path):
    def run_usage():
        argv = [BINARY, "usage", tmp_path / "usage"]
        result = subprocess.run(
            argv, capture_output=True, text=True, check=False, timeout=60
        )
        return result.returncode, result.stderr

    subdirectory = tmp_path / "usage/other"
    subdirectory.mkdir(parents=True)
    dated = tmp_path / "usage/a.jsonl-20270110"
    dated.touch()
    exit_code, error = run_usage()
    assert exit_code == 1 and str(dated) in error
    dated.unlink()
    (tmp_path / "archive").mkdir()
    (tmp_path / "archive/b.jsonl").touch()
    for name, target in [("current", "."), ("latest", "."), ("root", tmp_path)]:
        (subdirectory / name).symlink_to(target)
    assert run_usage() == (0, "")
    (subdirectory / "archive").symlink_to(tmp_path / "archive")
    exit_code, error = run_usage()
    assert exit_code == 1 and "b.jsonl" in error
