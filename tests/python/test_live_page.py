"""The scheduler's live page in headless Chromium, on a cluster with an admin token.

Set SCREENSHOT_DIRECTORY to keep screenshots.
"""

import json
import os
import random
import shutil
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

BINARY = os.environ.get("KVFLEET_BINARY", "target/debug/kvfleet")
CHROMIUM = shutil.which("chromium")
TOKEN = "token-of-the-live-page-test"
MARKUP_NAME = "<img src=x onerror=alert(1)>"
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))

pytestmark = pytest.mark.skipif(CHROMIUM is None, reason="chromium is not on PATH")
expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    token_flags = ["--set", f"security.admin_token={TOKEN}"]
    processes = [
        subprocess.Popen(
            [BINARY, "up", "--port", "0", "--state-dir", directory, *token_flags]
        )
    ]
    try:
        while not (directory / "cluster.json").exists():
            assert processes[0].poll() is None, "`up` exited"
            time.sleep(0.05)
        manifest = json.loads((directory / "cluster.json").read_text())
        schedulers = ",".join(
            entry["address"]
            for entry in manifest["processes"]
            if entry["role"] == "scheduler"
        )
        worker_flags = [
            "--role",
            "decode",
            "--name",
            MARKUP_NAME,
            "--schedulers",
            schedulers,
        ]
        processes.append(subprocess.Popen([BINARY, "worker", *worker_flags]))
        yield manifest
    finally:
        for process in reversed(processes):
            process.terminate()
            process.wait()


@pytest.fixture
def page(cluster):
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=CHROMIUM)
        credentials = {"username": "operator", "password": TOKEN}
        page = browser.new_page(
            http_credentials=credentials, viewport={"width": 1400, "height": 1000}
        )
        problems = []
        page.on("pageerror", problems.append)
        page.on("dialog", problems.append)
        page.on(
            "request",
            lambda request: (
                request.url.startswith(get_page_url(cluster))
                or problems.append(request)
            ),
        )
        yield page
        assert problems == []


def get_page_url(cluster):
    return cluster["processes"][0]["admin_url"]


def send_prompt(cluster, tokens):
    body = json.dumps(
        {"model": cluster["model"]["name"], "prompt": tokens, "max_tokens": 2}
    ).encode()
    url = cluster["gateway_urls"][0] + "/v1/completions"
    request = urllib.request.Request(url, body, {"content-type": "application/json"})
    try:
        with HTTP.open(request, timeout=60) as response:
            return response.headers["x-request-id"]
    except urllib.error.HTTPError as error:
        # A busy test machine can miss the admission window.
        assert error.code in (429, 503)
        return None


def save_screenshot(page, name):
    if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
        page.screenshot(path=Path(directory) / f"{name}.png", full_page=True)


def test_the_page_needs_the_admin_token(cluster):
    for path in ["/", "/status", "/requests/1"]:
        with pytest.raises(urllib.error.HTTPError, match="401"):
            HTTP.open(get_page_url(cluster) + path, timeout=60)


def test_the_page_shows_traffic_workers_prefixes_and_decisions(cluster, page):
    page.goto(get_page_url(cluster))
    expect(page.locator("#condition")).to_have_text("ready")
    request_ids = [
        send_prompt(cluster, [*range(10_240), question]) for question in range(30)
    ]

    expect(page.locator("#prefixes td").nth(1)).to_have_text("10,240")
    expect(page.locator("#prefixes td").nth(3)).not_to_have_text("0")
    expect(page.locator("#charts b").first).not_to_have_text("0.0")
    expect(
        page.locator("#charts section", has_text="Time to first token")
    ).not_to_contain_text("–")
    expect(page.locator("#decode-cells .cell")).to_have_count(4)
    expect(page.locator("#workers td", has_text=MARKUP_NAME)).to_have_count(1)
    expect(page.locator("img")).to_have_count(0)

    page.fill("#request-id", next(filter(None, request_ids)))
    page.click("#request-form button")
    expect(page.locator("#decisions")).to_contain_text('"decision": "placed"')
    save_screenshot(page, "small-cluster")


def test_the_page_fits_1000_workers_and_shows_a_lost_scheduler(cluster, page):
    status = page.request.get(get_page_url(cluster) + "/status").json()
    template, generator = status["workers"][0], random.Random(1)
    status["workers"] = [
        {
            **template,
            "name": f"{role}-{index}",
            "address": f"10.0.0.{count // 100}:{7000 + index}",
            "role": role,
            "condition": "suspended" if index == 77 else "active",
            "usage": {**template["usage"], "load_ratio": generator.random()},
        }
        for role, count in [("prefill", 400), ("decode", 600)]
        for index in range(count)
    ]
    page.route("**/status", lambda route: route.fulfill(json=status))
    page.goto(get_page_url(cluster))
    expect(page.locator(".cells .cell")).to_have_count(1000)
    expect(page.locator(".cells .cell").last).to_be_in_viewport()
    expect(page.locator("#workers tr.unavailable")).to_have_count(2)
    save_screenshot(page, "1000-workers")

    page.locator("#decode-cells .cell").nth(123).click()
    expect(page.locator("#workers td:first-child")).to_have_text(["decode-123"])
    page.set_viewport_size({"width": 400, "height": 800})
    assert page.evaluate("document.documentElement.scrollWidth") <= 400

    page.route("**/status", lambda route: route.abort())
    expect(page.locator("#condition")).to_contain_text("no status from the scheduler")
