"""The recovery of an engine that was slow."""

import json
import os
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from harness import Cluster, start_vllm_cluster, wait_until
from slow_steps import SLOW_STEP_SECONDS, SLOW_TOKEN
from small_engines import create_model


def is_admitted(
    cluster: Cluster, token: int, token_count: int, timeout_seconds: float
) -> bool:
    body = {"prompt": [token], "max_tokens": token_count, "ignore_eos": True}
    request = urllib.request.Request(
        f"{cluster.get_url()}/v1/completions",
        json.dumps(body).encode(),
        {"x-request-timeout-ms": str(int(1000 * timeout_seconds))},
    )
    try:
        urllib.request.urlopen(request).close()
    except urllib.error.HTTPError as error:
        return error.code not in (429, 503)
    return True


def test_a_probe_finds_that_a_slow_engine_has_recovered(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)
    with start_vllm_cluster(
        tmp_path,
        "--schedulers=1",
        # A scheduler weights each step by this time. With a measured one under 3 ms, 30 slow steps
        # would not raise its prediction above the deadline.
        "--set=hardware.decode_step_base=10ms",
        "--set=worker.engine_timeout=120s",
        "--set=requests.token_interval_target=10s",
        "--set=requests.worker_timeout=3s",
        "--set=scheduler.worker_timeout=3s",
        cache_blocks=8,
        engine_flags=["--scheduler-cls", "slow_steps.SlowStepScheduler"],
        model=create_model(tmp_path),
    ) as cluster:
        wait_until(
            "a slow request runs", lambda: is_admitted(cluster, SLOW_TOKEN, 30, 600)
        )
        timeout_seconds = 100 * SLOW_STEP_SECONDS / 2
        assert not is_admitted(cluster, 1, 100, timeout_seconds)
        # A refused request gives the engine no work, so only a probe can change the estimate.
        wait_until(
            "the deadline is admitted",
            lambda: is_admitted(cluster, 1, 100, timeout_seconds),
        )
