#!/usr/bin/env python3
"""Archives the state directory of a released cluster with blocks, pool values and a pending deletion.

    pip install RELEASE_CHECKOUT/python
    tests/http_api/upgrade/create_fixture.py RELEASE_BINARY tests/http_api/upgrade/VERSION.tar.xz

The constants must equal those of mod.rs. Never change the archive of a release.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import kvfleet

API_KEYS = 'security.api_keys=[{key="a",tenant="a"},{key="b",tenant="b"}]'
# Tenants and salts. The first is deleted.
SCOPES = [("a", "x"), ("a", "y"), ("a", None), ("b", "x")]
DOCUMENT_TOKENS = 40 * 512 + 1
VALUE_COUNT = 16


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the cluster did not start or stop within 60 s")
        time.sleep(0.05)


def send_request(method: str, url: str, tenant: str, body: object) -> Any:
    headers = {"authorization": f"Bearer {tenant}"}
    data = json.dumps(body).encode()
    request = urllib.request.Request(url, data, headers, method=method)
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def fill_cluster(manifest: dict[str, Any]) -> None:
    url, processes = manifest["gateway_urls"][0], manifest["processes"]
    schedulers = [p["address"] for p in processes if p["role"] == "scheduler"]
    for tenant, salt in SCOPES:
        # All documents have the same bytes, which keeps the archive small.
        prompt = list(range(DOCUMENT_TOKENS))
        body = {"prompt": prompt, "max_tokens": 2, "cache_salt": salt}
        send_request("POST", f"{url}/v1/completions", tenant, body)
        client = kvfleet.PoolClient(schedulers, api_key=tenant, timeout=30)
        if salt is not None:
            client = client.with_scope(client.open_scope(salt))
        for index in range(VALUE_COUNT):
            value = f"value of {tenant}/{salt or ''}/{index}".encode()
            client.put([str(index)], 0, [value])

    # Only the first worker receives the deletion.
    pids = [p["pid"] for p in processes if p["role"] in ("prefill", "decode")][1:]
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not any(Path(f"/proc/{pid}").exists() for pid in pids))
    tenant, salt = SCOPES[0]
    answer = send_request("DELETE", f"{url}/v1/cache", tenant, {"cache_salt": salt})
    if len(answer["unconfirmed_workers"]) != len(pids):
        raise RuntimeError(f"expected {len(pids)} unconfirmed workers: {answer}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("archive", type=Path)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        command = [args.binary, "up", "--state-dir", directory, "--set", API_KEYS]
        command += ["--port", "0", "--prefill", "2", "--decode", "2"]
        with subprocess.Popen(command) as up:
            try:
                manifest_path = Path(directory, "cluster.json")
                wait_until(manifest_path.exists)
                fill_cluster(json.loads(manifest_path.read_text()))
            finally:
                up.terminate()
        flags = ["--sparse", "--exclude=logs", "--exclude=cluster.json.old"]
        command = ["tar", "-cJf", args.archive.resolve(), *flags, "."]
        subprocess.run(command, cwd=directory, check=True)


if __name__ == "__main__":
    main()
