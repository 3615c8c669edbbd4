"""Reads the live page. Set SCREENSHOT_DIRECTORY to keep screenshots."""

import os
from pathlib import Path

from playwright.sync_api import expect


def save_screenshot(page, name):
    if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
        page.screenshot(path=Path(directory) / f"{name}.png", full_page=True)


def find_row(page, table, name):
    return page.locator(f"#{table} tr").filter(has=page.get_by_text(name, exact=True))


def expect_verdict(page, severity, text):
    expect(page.locator(f"#verdict.{severity}")).to_contain_text(text)
