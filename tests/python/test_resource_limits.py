"""Nodes that cannot open a file descriptor or start a thread."""

import os
import resource
import shlex
import signal
import subprocess
import time
from pathlib import Path

import httpx
import pytest
import test_openai
from known_issues import FAST_SHUTDOWN
from node_restarts import has_exited
from tenant_clients import wait_until
from test_openai import BINARY, Cluster, start_cluster

LARGE_BLOCKS = ("--bytes-per-token=1024", "--dram-capacity=1GB", "--ssd-capacity=1GB")
# Tokio's idle blocking threads exit after this time.
THREAD_KEEP_ALIVE_SECONDS = 10


def post_completion(cluster: Cluster, timeout_ms: int) -> int:
    return httpx.post(
        f"{cluster.url}/v1/completions",
        json={"prompt": list(range(5000)), "max_tokens": 5},
        headers={"x-request-timeout-ms": str(timeout_ms)},
        timeout=60,
    ).status_code


def check_nodes(cluster: Cluster, directory: Path) -> None:
    for node in cluster.processes:
        log = (directory / f"logs/{node['name']}.log").read_text()
        assert "panicked" not in log and not has_exited(node), log


@pytest.mark.parametrize("name", ["prefill-0", "decode-0"])
def test_a_worker_without_a_free_descriptor_survives_its_first_transfer(
    tmp_path: Path, name: str
) -> None:
    with start_cluster(tmp_path, *FAST_SHUTDOWN, *LARGE_BLOCKS) as cluster:
        process_id = cluster.process_ids[name]
        limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        # The prefill worker must accept the transfer's connection.
        limit = len(os.listdir(f"/proc/{process_id}/fd")) + (name == "prefill-0")
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (limit, limits[1]))
        for _ in range(2):
            post_completion(cluster, 3000)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
        check_nodes(cluster, tmp_path)
        wait_until(lambda: post_completion(cluster, 30_000) == 200)


def test_nodes_that_cannot_start_a_thread_serve_delete_and_reload(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # RLIMIT_NPROC does not apply to root. The capability keeps the test's files accessible.
    user_argv = []
    if os.geteuid() == 0:
        user_argv = ["setpriv", "--reuid=65534"]
        user_argv += ["--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    wrapper, directory = tmp_path / "kvfleet", tmp_path / "state"
    wrapper.write_text(f'#!/bin/sh\nexec {shlex.join([*user_argv, str(BINARY)])} "$@"')
    wrapper.chmod(0o755)
    monkeypatch.setattr(test_openai, "BINARY", wrapper)
    with start_cluster(directory, *FAST_SHUTDOWN, *LARGE_BLOCKS) as cluster:
        for process_id in cluster.process_ids.values():
            subprocess.check_call(
                [*user_argv, "prlimit", f"--pid={process_id}", "--nproc=1"]
            )
        time.sleep(THREAD_KEEP_ALIVE_SECONDS + 1)
        for process_id in cluster.process_ids.values():
            os.kill(process_id, signal.SIGHUP)

        def is_reloaded(name: str) -> bool:
            check_nodes(cluster, directory)
            log = (directory / f"logs/{name}.log").read_text()
            return "reloaded the configuration" in log

        wait_until(lambda: all(map(is_reloaded, cluster.process_ids)))
        wait_until(lambda: post_completion(cluster, 30_000) == 200)
        body = {"input": "Hello", "max_output_tokens": 16}
        httpx.post(f"{cluster.url}/v1/responses", json=body, timeout=60)
        wait_until(
            lambda: httpx.delete(f"{cluster.url}/v1/cache", timeout=60).is_success
        )
        check_nodes(cluster, directory)
