"""The live page of a healthy cluster."""

import json
import random
import re

from local_cluster import send_request, wait_until
from page_queries import find_row, save_screenshot
from playwright.sync_api import expect

MARKUP = "<img src=x onerror=alert(1)>"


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
    cluster.add_worker(MARKUP)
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


def test_responses_and_messages_are_found_by_their_ids(start_cluster, page):
    cluster = start_cluster()
    page.goto(cluster.get_page_url())
    messages = [{"role": "user", "content": "Hello"}]
    for path, fields in [
        ("responses", {"input": messages, "max_output_tokens": 2}),
        ("responses", {"input": messages, "max_output_tokens": 2, "store": False}),
        ("messages", {"messages": messages, "max_tokens": 2}),
    ]:
        url, body = f"{cluster.gateway_urls[0]}/v1/{path}", json.dumps(fields).encode()

        def get_answer(url=url, body=body):
            status, headers, text = send_request(url, body)
            return status == 200 and (headers["x-request-id"], json.loads(text)["id"])

        request_id, answer_id = wait_until(get_answer)
        assert f"Request {request_id}" in look_up_request(page, answer_id)
        result = cluster.run_command("status", "--request", answer_id)
        assert f"Request {request_id}" in result.stdout, result
    for text in [".", "..", "a&b #+"]:
        assert f'No request has the id "{text}"' in look_up_request(page, text)


def test_a_role_switch_reveals_its_section_and_its_reason_is_text(start_cluster, page):
    url = start_cluster().get_page_url()
    page.goto(url)
    expect(page.locator("#workers tr:has(td)")).to_have_count(5)
    expect(page.locator("#switch-section")).to_be_hidden()
    status = page.request.get(url + "/status").json()
    status["overview"]["roles"].update(
        needed_prefill_workers=7, needed_decode_workers=4
    )
    switch = {"worker": "decode-0", "role": "prefill", "reason": MARKUP}
    status["role_switches"] = [{**switch, "age_seconds": 2, "duration_seconds": None}]
    page.route("**/status", lambda route: route.fulfill(json=status))
    expect(page.locator("#split")).to_contain_text("needs 7 prefill and 4 decode")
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


def test_workers_are_grouped_by_zone_and_domain(start_cluster, page):
    cluster = start_cluster("--prefill=4", "--decode=4", "--zones=2", "--domain-size=2")
    page.goto(cluster.get_page_url())
    expect(page.locator("#areas td:first-child")).to_have_text(
        ["zone-0", "domain-0", "domain-2", "zone-1", "domain-1", "domain-3"]
    )
    expect(find_row(page, "areas", "zone-1").locator("td").nth(1)).to_have_text(
        "2 of 2"
    )
    expect(find_row(page, "areas", "domain-2")).to_contain_text("B/s, assumed")
    save_screenshot(page, "zones")
    page.fill("#filter", "domain-3")
    expect(page.locator("#worker-caption")).to_have_text("Showing 2 of 8")
