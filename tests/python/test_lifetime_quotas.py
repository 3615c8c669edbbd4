"""A tenant's quota of lifetimes, with second copies and after reconnections."""

import socket
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import openai
from delaying_proxy import DelayingProxy
from node_restarts import restart_node
from tenant_clients import wait_until
from test_background_recovery import find_node, read_metric
from test_cache_lifetimes import CAPACITY_FLAGS, complete, create_ids
from test_openai import BLOCK_TOKENS, start_cluster
from test_openai import pytestmark as deprecation_filter

pytestmark = deprecation_filter

LIFETIME_METRIC = "kvfleet_lifetime_bytes"


def request_lifetime(client: openai.OpenAI, prompt: list[int]) -> int:
    """Returns the number of granted tokens."""
    usage = complete(client, prompt, prompt_cache_options={"ttl": "30m"})
    return usage.cache_lifetime["tokens"]


def test_second_copies_stay_within_the_lifetime_quota(tmp_path: Path) -> None:
    # With slow links, both workers of a request keep some of its blocks.
    flags = ["--decode", "6", "--set=hardware.link_rate=5GB"]
    flags += ["--dram-capacity=20GB", "--ssd-capacity=20GB"]
    # A lone tenant gets 1/8 of a cache, whose size scales with 4 of 35,840 bytes a token.
    quota_bytes = 20e9 * 4 / 35_840 / 8
    with start_cluster(tmp_path, *flags) as cluster:
        client = cluster.client.with_options(max_retries=20)
        prompts = [create_ids(48) for _ in range(24)]
        for prompt in prompts:
            complete(client, prompt)
        for _ in range(3):
            time.sleep(1)
            assert sum(request_lifetime(client, prompt) for prompt in prompts) > 0
            held_bytes = read_metric(tmp_path, "prefill-0", LIFETIME_METRIC)
            assert held_bytes <= 1.1 * quota_bytes


class ClosingProxy(DelayingProxy):
    def __init__(self, target_address: str) -> None:
        self.clients: list[socket.socket] = []
        super().__init__(target_address)

    def serve_client(self, client: socket.socket) -> None:
        self.clients.append(client)
        super().serve_client(client)

    def close_connections(self) -> None:
        clients, self.clients = self.clients, []
        for client in clients:
            with suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)


def test_a_renewal_is_free_after_workers_reconnect(tmp_path: Path) -> None:
    flags = ["--set=pool.stripe_blocks=2", "--set=pool.placement=striped"]
    names = ("prefill-0", "decode-0")
    with (
        start_cluster(tmp_path, *CAPACITY_FLAGS, *flags) as cluster,
        ExitStack() as stack,
    ):
        proxy = ClosingProxy(find_node(tmp_path, "scheduler-0")["address"])
        for name in names:
            stack.enter_context(
                restart_node(tmp_path, name, scheduler_address=proxy.address)
            )
        client = cluster.client.with_options(max_retries=20)
        # It takes over half of the quota, so a renewal that is charged again does not fit.
        prompt = create_ids(30)
        for _ in range(2):
            wait_until(lambda: request_lifetime(client, prompt) == 30 * BLOCK_TOKENS)
            time.sleep(1)
        proxy.close_connections()
        wait_until(lambda: len(proxy.clients) >= len(names))
        time.sleep(2)
        assert sum(read_metric(tmp_path, name, LIFETIME_METRIC) for name in names)
        assert request_lifetime(client, prompt) == 30 * BLOCK_TOKENS
