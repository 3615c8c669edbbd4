"""Fixtures that open the scheduler's live page in headless Chromium."""

import shutil
from contextlib import ExitStack

import pytest
from local_cluster import TOKEN, Cluster
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=60_000)


@pytest.fixture
def start_cluster(tmp_path):
    with ExitStack() as stack:
        yield lambda *flags: Cluster(tmp_path, stack, flags)


@pytest.fixture(scope="module")
def browser():
    path = shutil.which("chromium") or pytest.skip("chromium is not on PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path)


@pytest.fixture
def page(browser):
    page = browser.new_page(
        http_credentials={"username": "operator", "password": TOKEN},
        viewport={"width": 1400, "height": 1100},
    )
    # The page polls four times as often, which shortens every wait.
    page.add_init_script(
        "const start = setTimeout; setTimeout = (run, delay) => start(run, delay / 4);"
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
