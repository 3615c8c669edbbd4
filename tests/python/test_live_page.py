"""The scheduler's live page in headless Chromium, on clusters with an admin token.

Set SCREENSHOT_DIRECTORY to keep screenshots.
"""

import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from collections import Counter
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

BINARY = os.environ.get("KVFLEET_BINARY", "target/debug/kvfleet")
CHROMIUM = shutil.which("chromium")
TOKEN = "token-of-the-live-page-test"
MARKUP = "<img src=x onerror=alert(1)>"
MAX_CONNECTIONS = 4
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
REFUSAL_SAMPLE = r'requests_total\{outcome="refused",reason="(\w+)"\} (\d+)'

pytestmark = pytest.mark.skipif(CHROMIUM is None, reason="chromium is not on PATH")
expect.set_options(timeout=60_000)


def wait_until(get_value):
    deadline = time.monotonic() + 60
    while not (value := get_value()):
        assert time.monotonic() < deadline, "timeout"
        time.sleep(0.05)
    return value


def send_request(url, body=None, headers=None):
    """Returns the status, the headers and the text of any response."""
    try:
        response = HTTP.open(
            urllib.request.Request(url, body, headers or {}), timeout=60
        )
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.headers, response.read().decode()


class Cluster:
    def __init__(self, directory, stack, flags):
        self.stack = stack
        settings = [
            f"security.admin_token={TOKEN}",
            f"gateway.max_connections={MAX_CONNECTIONS}",
            "gateway.drain_delay=0s",
            "scheduler.worker_removal_timeout=3s",
        ]
        flags = [*flags, *(f"--set={setting}" for setting in settings)]
        up = self.start_process("up", "--port=0", "--state-dir", directory, *flags)
        path = directory / "cluster.json"
        wait_until(lambda: path.exists() or up.poll() is not None)
        manifest = json.loads(path.read_text())
        self.gateway_urls = manifest["gateway_urls"]
        self.nodes = {entry["name"]: entry for entry in manifest["processes"]}

    def start_process(self, *arguments):
        process = self.stack.enter_context(subprocess.Popen([BINARY, *arguments]))
        self.stack.callback(process.terminate)
        return process

    def add_worker(self, name, scheduler_names):
        addresses = ",".join(self.nodes[name]["address"] for name in scheduler_names)
        self.start_process(
            "worker", "--role=decode", "--name", name, "--schedulers", addresses
        )

    def send_signal(self, name, number):
        os.kill(self.nodes[name]["pid"], number)

    def get_page_url(self, name="scheduler-0"):
        return self.nodes[name]["admin_url"]

    def send_prompt(self, tokens=(1, 2, 3), gateway_index=0, headers=None):
        body = json.dumps({"prompt": list(tokens), "max_tokens": 2}).encode()
        url = self.gateway_urls[gateway_index] + "/v1/completions"
        return send_request(url, body, headers)

    def complete_prompt(self, tokens=(1, 2, 3), headers=None):
        """Repeats a refused request, since a busy test machine can cause refusals."""

        def get_answer():
            status, _, text = self.send_prompt(tokens, headers=headers)
            assert status in (200, 429, 503), text
            return status == 200 and json.loads(text)

        return wait_until(get_answer)

    def start_long_answer(self):
        fields = {"max_tokens": 100_000, "ignore_eos": True, "stream": True}
        body = json.dumps({"prompt": [1], **fields}).encode()
        url = self.gateway_urls[0] + "/v1/completions"
        self.stack.enter_context(HTTP.open(url, body, timeout=60))

    def get_health(self, gateway_index):
        return send_request(self.gateway_urls[gateway_index] + "/health")[0]

    def count_refusals(self):
        counts = Counter()
        for node in self.nodes.values():
            headers = {"authorization": f"Bearer {TOKEN}"}
            if node["role"] == "gateway":
                text = send_request(node["admin_url"] + "/metrics", None, headers)[2]
                for reason, count in re.findall(REFUSAL_SAMPLE, text):
                    counts[reason] += int(count)
        return counts

    @contextmanager
    def occupy_connections(self, gateway_index):
        url = urllib.parse.urlsplit(self.gateway_urls[gateway_index])
        with ExitStack() as stack:
            # Twice the limit, for any that earlier requests have yet to release.
            for _ in range(2 * MAX_CONNECTIONS):
                stack.enter_context(socket.create_connection((url.hostname, url.port)))
                time.sleep(0.02)
            yield

    @contextmanager
    def overload_gateway(self, gateway_index):
        stop = threading.Event()

        def send_prompts():
            while not stop.wait(0.05):
                self.send_prompt(gateway_index=gateway_index)

        with self.occupy_connections(gateway_index):
            thread = threading.Thread(target=send_prompts)
            thread.start()
            try:
                yield
            finally:
                stop.set()
                thread.join()


@pytest.fixture
def start_cluster(tmp_path):
    with ExitStack() as stack:
        yield lambda *flags: Cluster(tmp_path, stack, flags)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM)


@pytest.fixture
def page(browser):
    page = browser.new_page(
        http_credentials={"username": "operator", "password": TOKEN},
        viewport={"width": 1400, "height": 1100},
    )
    problems = []
    page.on("pageerror", problems.append)
    page.on("dialog", problems.append)
    page.on(
        "console", lambda line: "Security Policy" in line.text and problems.append(line)
    )
    page.on(
        "request",
        lambda sent: sent.url.startswith("http://127.0.0.1:") or problems.append(sent),
    )
    yield page
    page.close()
    assert problems == []


def save_screenshot(page, name):
    if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
        page.screenshot(path=Path(directory) / f"{name}.png", full_page=True)


def find_row(page, table, name):
    return page.locator(f"#{table} tr").filter(has=page.get_by_text(name, exact=True))


def expect_verdict(page, severity, text):
    expect(page.locator(f"#verdict.{severity}")).to_contain_text(text)


def look_up_request(page, request_id):
    page.fill("#request-id", request_id)
    page.click("#request-form button")
    expect(page.locator("#lookup")).not_to_contain_text("Asking")
    return page.inner_text("#lookup")


def test_the_page_needs_the_admin_token(start_cluster):
    url = start_cluster().get_page_url()
    for path in ["/", "/status", "/requests/1", "/lookup/1"]:
        assert send_request(url + path)[0] == 401


def test_a_healthy_cluster_shows_its_traffic_and_every_node(start_cluster, page):
    cluster = start_cluster()
    cluster.add_worker(MARKUP, [f"scheduler-{rank}" for rank in range(3)])
    page.goto(cluster.get_page_url())
    expect(page.locator("#verdict.idle #summary")).to_have_text("Idle")
    for question in range(30):
        cluster.complete_prompt([*range(10_240), question])

    expect(page.locator("#prefixes td").nth(1)).to_have_text("10,240")
    expect(page.locator("#prefixes td").nth(3)).not_to_have_text("0")
    expect(page.locator("#charts b").first).not_to_have_text("0.0")
    expect(page.locator("#headline")).not_to_contain_text("–")
    expect(find_row(page, "gateways", "gateway-0").locator("td").nth(4)).to_have_text(
        "30"
    )
    expect(page.locator("#schedulers td:nth-child(2)")).to_have_text(["ready"] * 3)
    expect(page.locator("#decode-cells .cell")).to_have_count(4)
    expect(page.locator("#workers td", has_text=MARKUP)).to_have_count(1)
    expect(page.locator("img")).to_have_count(0)
    wait_until(
        lambda: cluster.complete_prompt() and page.locator("#verdict.good").count()
    )
    save_screenshot(page, "healthy")


def test_refusals_miss_the_target_and_equal_the_metrics_for_every_reason(
    start_cluster, page
):
    cluster = start_cluster("--gateways=2", "--prefill=1")
    cluster.complete_prompt()
    for index in range(2):
        with cluster.occupy_connections(index):
            for _ in range(50):
                cluster.send_prompt(gateway_index=index)
    wait_until(
        lambda: (
            "deadline_too_short"
            in cluster.send_prompt(headers={"x-request-timeout-ms": "1"})[2]
        )
    )
    page.goto(cluster.get_page_url())
    expect_verdict(page, "critical", "Missing the target")
    expect(page.locator("#headline b").first).to_have_text(re.compile(r"^[01]\.\d%$"))
    save_screenshot(page, "refusals")

    cluster.send_signal("prefill-0", signal.SIGKILL)
    expect_verdict(page, "critical", "reaches no prefill worker")
    wait_until(lambda: cluster.send_prompt(gateway_index=1)[0] == 503)
    expected = cluster.count_refusals()
    assert {"gateway_overload", "deadline_too_short", "unavailable"} <= set(expected)
    for rank in range(3):
        page.goto(cluster.get_page_url(f"scheduler-{rank}"))
        expect(page.locator("#refusals tr:has(td)")).to_have_count(len(expected))
        for reason, count in expected.items():
            expect(find_row(page, "refusals", reason).locator("td").last).to_have_text(
                f"{count:,}"
            )


def test_a_paused_or_dead_gateway_is_an_outage(start_cluster, page):
    cluster = start_cluster()
    page.goto(cluster.get_page_url())
    row = find_row(page, "gateways", "gateway-0")
    expect(row).to_contain_text("active")
    good_share = page.locator("#headline b").first
    wait_until(lambda: cluster.complete_prompt() and "%" in good_share.inner_text())
    cluster.start_long_answer()
    expect(row.locator("td").nth(3)).to_have_text("1")
    for number, state in [(signal.SIGSTOP, "silent"), (signal.SIGKILL, "lost")]:
        cluster.send_signal("gateway-0", number)
        expect(row).to_contain_text(f"{state}, last seen")
        expect(row.locator("td").nth(2)).to_have_text("–")
        expect_verdict(page, "critical", "No gateway is serving")
        assert good_share.inner_text() == "–"
    failed_rate = page.locator("#charts .figures div", has_text="failed").locator("b")
    expect(failed_rate).not_to_have_text("0.0")
    expect(find_row(page, "schedulers", "scheduler-1")).to_contain_text("unknown")
    save_screenshot(page, "dead-gateway")


def test_an_overloaded_gateway_withdraws_unless_all_are_overloaded(start_cluster, page):
    cluster = start_cluster("--gateways=2")
    page.goto(cluster.get_page_url())
    states = page.locator("#gateways td:nth-child(2)")
    with cluster.overload_gateway(0):
        expect(states).to_have_text(["withdrawn", "active"])
        assert [cluster.get_health(index) for index in range(2)] == [503, 200]
        with cluster.overload_gateway(1):
            expect(states).to_have_text(["overloaded", "overloaded"])
            assert [cluster.get_health(index) for index in range(2)] == [200, 200]
    expect(states).to_have_text(["active", "active"])


def test_lost_workers_stay_listed_without_figures_until_they_return(
    start_cluster, page
):
    cluster = start_cluster("--prefill=1", "--decode=14")
    page.goto(cluster.get_page_url())
    expect(page.locator("#decode-title")).to_contain_text("14 of 14")
    cluster.send_signal("decode-12", signal.SIGTERM)
    for index in range(12):
        cluster.send_signal(f"decode-{index}", signal.SIGKILL)
    lost_rows = page.locator("#workers tr.critical", has_text="lost, last seen")
    expect(lost_rows).to_have_count(12)
    expect(lost_rows.first).not_to_contain_text("%")
    expect(find_row(page, "workers", "decode-12")).to_contain_text("stopped")
    expect(page.locator("#decode-title")).to_contain_text(
        "1 of 13 decode available · 1 stopped"
    )
    expect_verdict(page, "warning", "(lost)")
    assert cluster.get_health(0) == 200
    save_screenshot(page, "lost-workers")

    cluster.start_process(*cluster.nodes["decode-0"]["argv"][1:])
    expect(find_row(page, "workers", "decode-0")).to_contain_text("active")
    expect(lost_rows).to_have_count(11)


def test_a_partial_or_lost_scheduler_is_named(start_cluster, page):
    cluster = start_cluster()
    cluster.add_worker("extra", ["scheduler-0", "scheduler-2"])
    page.goto(cluster.get_page_url("scheduler-1"))
    expect_verdict(page, "warning", "reaches 5 workers and another reaches 6")
    page.goto(cluster.get_page_url())
    expect_verdict(page, "warning", "scheduler-1 (incomplete)")
    cluster.send_signal("scheduler-2", signal.SIGKILL)
    expect(find_row(page, "schedulers", "scheduler-2")).to_contain_text(
        "lost, last seen"
    )
    cluster.send_signal("scheduler-0", signal.SIGKILL)
    expect_verdict(page, "critical", "The figures below are from")
    expect(page.locator("#headline b")).to_have_count(0)


def test_any_scheduler_explains_a_request_by_any_of_its_ids(start_cluster, page):
    cluster = start_cluster()
    answer_id = cluster.complete_prompt(headers={"x-request-id": MARKUP})["id"]
    with cluster.occupy_connections(0):
        refusal_id = cluster.send_prompt()[1]["x-request-id"]
    for rank in range(3):
        page.goto(cluster.get_page_url(f"scheduler-{rank}"))
        expect(page.locator("#schedulers td:nth-child(2)")).to_have_text(["ready"] * 3)
        assert "gateway.max_connections" in look_up_request(page, refusal_id)
        assert "No request has the id" in look_up_request(page, "unknown/id")
        for request_id in [answer_id, answer_id.removeprefix("cmpl-"), MARKUP]:
            text = look_up_request(page, request_id)
            assert re.search(r"gateway-0 received it .* It completed", text), text
            assert re.search(r"scheduler-\d placed .* on prefill-\d", text), text
    expect(page.locator("img")).to_have_count(0)
    save_screenshot(page, "lookup")


def test_role_switches_and_the_needed_split_are_shown(start_cluster, page):
    url = start_cluster().get_page_url()
    page.goto(url)
    expect(page.locator("#workers tr:has(td)")).to_have_count(5)
    expect(page.locator("#switch-section")).to_be_hidden()
    status = page.request.get(url + "/status").json()
    worker = next(worker for worker in status["workers"] if worker["role"] == "decode")
    worker["next_role"] = "prefill"
    status["overview"]["roles"].update(
        needed_prefill_workers=7, needed_decode_workers=4
    )
    switch = {"worker": worker["name"], "role": "prefill", "reason": MARKUP}
    status["role_switches"] = [{**switch, "age_seconds": 2, "duration_seconds": None}]
    page.route("**/status", lambda route: route.fulfill(json=status))
    expect(page.locator("#split")).to_contain_text("needs 7 prefill and 4 decode")
    expect(find_row(page, "workers", worker["name"])).to_contain_text(
        "decode → prefill"
    )
    expect(find_row(page, "switches", MARKUP)).to_contain_text("in progress")
    expect(page.locator("#switch-section")).to_be_visible()


def test_1000_workers_fit_and_a_selection_survives_refreshes(start_cluster, page):
    url = start_cluster().get_page_url()
    status = page.request.get(url + "/status").json()
    template, generator = status["workers"][0], random.Random(1)
    status["workers"] = workers = [
        {
            **template,
            "name": f"{role}-{index}",
            "address": f"127.0.0.{count // 100}:{7000 + index}",
            "role": role,
            "usage": {**template["usage"], "load_ratio": generator.random()},
        }
        for role, count in [("prefill", 400), ("decode", 600)]
        for index in range(count)
    ]
    evidence = "31 of 33 fetches from it were slow or failed"
    workers[77].update(condition="degraded", degradation=evidence)
    page.route("**/status", lambda route: route.fulfill(json=status))
    page.goto(url)
    expect(page.locator(".cells .cell")).to_have_count(1000)
    expect(page.locator(".cells .cell").last).to_be_in_viewport()
    expect(page.locator("#workers tr:has(td)")).to_have_count(1000)
    expect(page.locator("#workers tr:has(td)").first).to_contain_text(evidence)
    save_screenshot(page, "1000-workers")

    # The selected row changes and moves to the top.
    find_row(page, "workers", "decode-5").locator("td").nth(1).select_text()
    workers[405].update(condition="lost", absent_seconds=200)
    expect(page.locator("#workers tr:has(td)").first).to_contain_text("3 min ago")
    assert page.evaluate("getSelection().toString()") == workers[405]["address"]

    page.locator("#decode-cells .cell").nth(123).click()
    expect(page.locator("#workers td:first-child")).to_have_text(["decode-123"])
    page.set_viewport_size({"width": 400, "height": 800})
    assert page.evaluate("document.documentElement.scrollWidth") <= 400
