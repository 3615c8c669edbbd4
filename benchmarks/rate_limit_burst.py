#!/usr/bin/env python3
"""Sends four times a tenant's limit of requests at once, and prints how many are served."""

import argparse
import json
import socket
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from urllib.parse import urlsplit

LIMIT, GATEWAY_COUNT, TENANT_COUNT = 100, 4, 10
BODY = '{"prompt":[1,2,3],"max_tokens":2}'


def send_burst(urls: list[str], tenant: str) -> Counter[str]:
    """Returns the number of responses with each status."""
    addresses = [("127.0.0.1", urlsplit(url).port) for url in urls]
    connections = [
        socket.create_connection(addresses[index % len(urls)])
        for index in range(4 * LIMIT)
    ]
    request = (
        f"POST /v1/completions HTTP/1.1\r\nhost: test\r\nauthorization: Bearer key-{tenant}\r\n"
        f"content-length: {len(BODY)}\r\n\r\n{BODY}"
    ).encode()
    time.sleep(0.5)
    for connection in connections:
        connection.sendall(request)
    return Counter(
        connection.recv(4096).split()[1].decode() for connection in connections
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    tenants = [f"tenant-{index}" for index in range(2 * TENANT_COUNT)]
    keys = ",".join(f'{{key="key-{name}",tenant="{name}"}}' for name in tenants)
    with tempfile.TemporaryDirectory() as directory:
        argv = [
            *(parser.parse_args().binary, "up", "--prefill=4", "--port=0"),
            *(f"--gateways={GATEWAY_COUNT}", f"--state-dir={directory}"),
            f"--set=security.api_keys=[{keys}]",
            *(f"--set=tenants.{name}.requests_per_minute={LIMIT}" for name in tenants),
        ]
        with subprocess.Popen(argv, stdout=subprocess.DEVNULL) as up:
            try:
                while not (path := Path(directory, "cluster.json")).exists():
                    assert up.poll() is None, "`up` has exited"
                    time.sleep(0.1)
                urls = json.loads(path.read_text())["gateway_urls"]
                for count in (GATEWAY_COUNT, 1):
                    bursts = [
                        send_burst(urls[:count], tenants.pop())
                        for _ in range(TENANT_COUNT)
                    ]
                    served = sorted(burst["200"] for burst in bursts)
                    print(
                        f"{count} gateways: {served} of {LIMIT}; {dict(sum(bursts, Counter()))}"
                    )
            finally:
                up.terminate()


if __name__ == "__main__":
    main()
