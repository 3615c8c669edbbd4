"""Clients of several tenants and gateways. A tenant's API key is `key-of-` and its name."""

import json
import time

import openai
from test_openai import START_TIMEOUT_SECONDS


def create_key_setting(*tenants):
    keys = ",".join(f'{{key="key-of-{name}",tenant="{name}"}}' for name in tenants)
    return f"--set=security.api_keys=[{keys}]"


def connect_clients(state_directory, tenant, max_retries=0):
    """Returns one client for each gateway."""
    urls = json.loads((state_directory / "cluster.json").read_text())["gateway_urls"]
    options = {"api_key": f"key-of-{tenant}", "max_retries": max_retries}
    return [openai.OpenAI(base_url=f"{url}/v1", **options) for url in urls]


def wait_until(get_value):
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not (value := get_value()):
        assert time.monotonic() < deadline, "timeout"
        time.sleep(0.05)
    return value
