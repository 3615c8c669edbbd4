"""The page's refusals equal the gateways' metrics, for every reason.

A gateway exports each reason from its start, so a new one fails these tests until it
has a scenario here, a cause on the page and a row in docs/api.md.
"""

import json
import re
import select
import signal
import socket
import socketserver
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from pathlib import Path

import pytest
from local_cluster import TOKEN, send_request, wait_until
from page_queries import expect_verdict, find_row, save_screenshot
from playwright.sync_api import expect
from xxhash import xxh3_64_intdigest

REFUSAL_SAMPLE = r'requests_total\{outcome="refused",reason="(\w+)"\} (\d+)'
MANY_CONNECTIONS = "--set=gateway.max_connections=100"
CLIENT_COUNT = 8
PREAMBLE_SIZE = 8
CHECKSUM_SIZE = 8


def read_metrics(node):
    headers = {"authorization": f"Bearer {TOKEN}"}
    return send_request(node["admin_url"] + "/metrics", None, headers)[2]


def count_refusals(cluster):
    counts = Counter()
    for node in cluster.list_nodes("gateway"):
        for reason, value in re.findall(REFUSAL_SAMPLE, read_metrics(node)):
            counts[reason] += int(value)
    return counts


def send_until_refused(reason, send_prompt, client_count=1):
    """Calls `send_prompt` in `client_count` loops until a response has `reason`."""
    codes = set()

    def record_response():
        codes.add(json.loads(send_prompt()[2]).get("error", {}).get("code"))
        return reason in codes

    with ThreadPoolExecutor(client_count) as clients:
        list(clients.map(lambda _: wait_until(record_response, 0), range(client_count)))


def exhaust_connections(start_cluster, reason):
    cluster = start_cluster("--gateways=2")
    with cluster.occupy_connections(0), cluster.occupy_connections(1):
        send_until_refused(reason, cluster.send_prompt)
        send_until_refused(reason, lambda: cluster.send_prompt(gateway_index=1))
    return cluster


def send_short_deadline(start_cluster, reason):
    cluster, headers = start_cluster(), {"x-request-timeout-ms": "1"}
    send_until_refused(reason, lambda: cluster.send_prompt(headers=headers))
    return cluster


def kill_prefill_worker(start_cluster, reason):
    cluster = start_cluster("--prefill=1")
    cluster.send_signal("prefill-0", signal.SIGKILL)
    # With this deadline, the gateway admits no request on credit.
    headers = {"x-request-timeout-ms": "500"}
    send_until_refused(reason, lambda: cluster.send_prompt(headers=headers))
    return cluster


def fill_prefill_queue(start_cluster, reason):
    speed = "--set=hardware.prefill_tokens_per_second=2000"
    cluster, tokens = start_cluster("--prefill=1", speed, MANY_CONNECTIONS), count()
    send_until_refused(
        reason, lambda: cluster.send_prompt([next(tokens)] * 2200), CLIENT_COUNT
    )
    return cluster


def fill_decode_memory(start_cluster, reason):
    cluster = start_cluster("--decode=1", "--set=hardware.decode_memory_tokens=30000")
    cluster.start_long_answer(range(20_000), 9_000)
    send_until_refused(reason, lambda: cluster.send_prompt(range(20_000)))
    return cluster


def exceed_tenant_memory(start_cluster, reason):
    keys = ",".join(f'{{key="key-of-{name}",tenant="{name}"}}' for name in "ab")
    cluster = start_cluster(
        f"--set=security.api_keys=[{keys}]",
        "--set=gateway.max_body_size=10000",
        "--set=gateway.body_memory_limit=20000",
    )
    unfinished_upload = cluster.stack.enter_context(cluster.open_connection(0))
    unfinished_upload.sendall(
        b"POST /v1/completions HTTP/1.1\r\nhost: test\r\ncontent-length: 10000\r\n"
        b"authorization: Bearer key-of-a\r\n\r\n" + b" " * 9999
    )
    # If a prompt were charged first, the upload itself would be refused.
    gateway = cluster.nodes["gateway-0"]
    wait_until(lambda: re.search(r"gateway_body_bytes [1-9]", read_metrics(gateway)))
    headers = {"authorization": "Bearer key-of-a"}
    send_until_refused(reason, lambda: cluster.send_prompt(headers=headers))
    return cluster


def exceed_rate_limit(start_cluster, reason):
    cluster = start_cluster("--set=tenants.default.requests_per_minute=1")
    send_until_refused(reason, cluster.send_prompt)
    return cluster


def fill_flex_queue(start_cluster, reason):
    memory = "--set=hardware.decode_memory_tokens=30000"
    cluster = start_cluster("--decode=1", memory, MANY_CONNECTIONS)
    cluster.start_long_answer(range(20_000), 9_000)
    options = {"headers": {"x-request-timeout-ms": "400"}, "service_tier": "flex"}
    send_until_refused(
        reason, lambda: cluster.send_prompt(range(20_000), **options), CLIENT_COUNT
    )
    return cluster


def tighten_worker_target(start_cluster, reason):
    """Busy decode workers reject a gateway's four plans, by a target of their own."""
    cluster = start_cluster("--decode=4", MANY_CONNECTIONS)
    names = [node["name"] for node in cluster.list_nodes("decode")]
    for name in names:
        cluster.send_signal(name, signal.SIGKILL)
    for name in names:
        cluster.restart_node(name, "--set=requests.token_interval_target=1ms")

    def is_refused():
        response = cluster.open_stream()
        return response.status != 200 and reason in response.read().decode()

    wait_until(is_refused)
    return cluster


def receive_exactly(source, size):
    data = source.recv(size, socket.MSG_WAITALL)
    if len(data) < size:
        raise ConnectionResetError
    return data


def rewrite_next_frame(source, old, new):
    """Returns the next frame with `new` in place of `old`, and a valid checksum."""
    header = receive_exactly(source, 4)
    payload = receive_exactly(source, int.from_bytes(header, "little"))
    value = payload[:-CHECKSUM_SIZE].replace(old, new)
    return header + value + xxh3_64_intdigest(value).to_bytes(CHECKSUM_SIZE, "little")


def rewrite_scheduler_refusals(start_cluster, reason):
    """Saturating a scheduler takes more load than two cores can send, so a proxy
    replaces another reason in its replies. The two names have the same length."""
    cluster = start_cluster("--schedulers=1")
    target = tuple(cluster.nodes["scheduler-0"]["address"].split(":"))
    names = (b"deadline_too_short", reason.encode())

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self):
            with suppress(OSError), socket.create_connection(target) as scheduler:
                peers = {self.request: scheduler, scheduler: self.request}
                for peer in peers:
                    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                unstarted = set(peers)
                while True:
                    for source in select.select(peers, [], [])[0]:
                        if source in unstarted:
                            unstarted.remove(source)
                            data = receive_exactly(source, PREAMBLE_SIZE)
                        else:
                            data = rewrite_next_frame(source, *names)
                        peers[source].sendall(data)

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Proxy)
    cluster.stack.enter_context(server)
    threading.Thread(target=server.serve_forever, args=[0.05]).start()
    cluster.stack.callback(server.shutdown)
    cluster.send_signal("gateway-0", signal.SIGKILL)
    address = f"127.0.0.1:{server.server_address[1]}"
    cluster.restart_node("gateway-0", f'--set=scheduler.addresses=["{address}"]')

    def is_gateway_ready():
        with suppress(OSError):
            return cluster.get_health(0) == 200

    wait_until(is_gateway_ready)
    # Only the scheduler can tell that this deadline is too short.
    headers = {"x-request-timeout-ms": "1000"}
    options = {"headers": headers, "max_tokens": 1000, "ignore_eos": True}
    send_until_refused(reason, lambda: cluster.send_prompt(**options))
    return cluster


SCENARIOS = {
    "gateway_overload": exhaust_connections,
    "deadline_too_short": send_short_deadline,
    "unavailable": kill_prefill_worker,
    "prefill_overload": fill_prefill_queue,
    "decode_overload": fill_decode_memory,
    "over_fair_share": exceed_tenant_memory,
    "rate_limit_exceeded": exceed_rate_limit,
    "no_spare_capacity": fill_flex_queue,
    "workers_busy": tighten_worker_target,
    "scheduler_overload": rewrite_scheduler_refusals,
}


def test_every_reason_has_a_scenario_and_is_documented(start_cluster):
    reasons = set(count_refusals(start_cluster()))
    assert reasons == set(SCENARIOS)
    manual = (Path(__file__).parents[3] / "docs/api.md").read_text()
    assert [reason for reason in reasons if f"`{reason}`" not in manual] == []


def expect_refusals_in_metrics(page, cluster, reasons):
    """Every scheduler's page must equal the metrics, which must count `reasons`."""
    expected = +count_refusals(cluster)
    assert reasons <= set(expected)
    for scheduler in cluster.list_nodes("scheduler"):
        page.goto(scheduler["admin_url"])
        expect(page.locator("#refusals tr:has(td)")).to_have_count(len(expected))
        for name, total in expected.items():
            cells = find_row(page, "refusals", name).locator("td")
            expect(cells.last).to_have_text(f"{total:,}")
            assert cells.nth(1).inner_text(), f"the page gives no cause for {name}"


@pytest.mark.parametrize("reason", SCENARIOS)
def test_the_page_shows_the_refusals_in_the_metrics(start_cluster, page, reason):
    expect_refusals_in_metrics(page, SCENARIOS[reason](start_cluster, reason), {reason})


def test_refusals_miss_the_target_and_each_reason_has_a_row(start_cluster, page):
    cluster = start_cluster()
    cluster.complete_prompt()
    with cluster.occupy_connections(0):
        for _ in range(100):
            cluster.send_prompt()
    page.goto(cluster.get_page_url())
    expect_verdict(page, "critical", "Missing the target")
    expect_verdict(page, "critical", "refusal code is `gateway_overload`")
    expect(page.locator("#headline b").first).to_have_text(re.compile(r"^[01]\.\d%$"))
    save_screenshot(page, "refusals")
    headers = {"x-request-timeout-ms": "1"}
    send_until_refused(
        "deadline_too_short", lambda: cluster.send_prompt(headers=headers)
    )
    reasons = {"gateway_overload", "deadline_too_short"}
    expect_refusals_in_metrics(page, cluster, reasons)
