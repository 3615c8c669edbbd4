"""The live page of a real cluster in each bad state."""

import json
import re
import shutil
import signal
import socket
from itertools import count
from pathlib import Path

from local_cluster import repeat_in_background, wait_until
from page_queries import expect_verdict, find_row, save_screenshot
from playwright.sync_api import expect


def test_slow_and_failed_requests_miss_the_target(start_cluster, page):
    cluster = start_cluster("--set=requests.token_interval_target=1ms")
    page.goto(cluster.get_page_url())
    wait_until(lambda: cluster.send_prompt(max_tokens=20, ignore_eos=True)[0] == 200)
    # The scheduler cannot know that this prompt's answer outlasts the deadline.
    options = {"headers": {"x-request-timeout-ms": "300"}, "max_tokens": 1000}
    wait_until(lambda: cluster.send_prompt(**options)[0] == 504)
    shares = re.compile(r" [1-9][\d.]+% failed and [1-9][\d.]+% missed a latency")
    expect_verdict(page, "critical", shares)
    save_screenshot(page, "slow-and-failed")


def test_a_paused_or_dead_gateway_is_an_outage(start_cluster, page):
    cluster = start_cluster()
    page.goto(cluster.get_page_url())
    row = find_row(page, "gateways", "gateway-0")
    expect(row).to_contain_text("active")
    good_share = page.locator("#headline b").first
    wait_until(lambda: cluster.complete_prompt() and "%" in good_share.inner_text())
    # An older report may count one of those prompts, which would pass for the long answer.
    expect(row.locator("td").nth(3)).to_have_text("0")
    cluster.start_long_answer()
    expect(row.locator("td").nth(3)).to_have_text("1")
    for number, state in [(signal.SIGSTOP, "silent"), (signal.SIGKILL, "lost")]:
        cluster.send_signal("gateway-0", number)
        expect(row).to_contain_text(f"{state}, last seen")
        expect(row.locator("td").nth(2)).to_have_text("–")
        expect_verdict(page, "critical", "No gateway is serving")
        assert good_share.inner_text() == "–"
        assert set(page.locator("#charts b").all_inner_texts()) == {"–"}
    expect(find_row(page, "schedulers", "scheduler-1")).to_contain_text("unknown")
    save_screenshot(page, "dead-gateway")
    # The answer in progress counts as failed, so that line leaves the chart's bottom.
    failed_line = page.locator("#charts path[style*='--red']")
    expect(failed_line).to_have_attribute("d", re.compile(" 0"))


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

    cluster.restart_node("decode-0")
    expect(find_row(page, "workers", "decode-0")).to_contain_text("active")
    expect(lost_rows).to_have_count(11)


def test_an_unusable_worker_is_listed_first_with_its_cause(start_cluster, page):
    cluster = start_cluster("--set=scheduler.worker_removal_timeout=10m")
    # A socket that does not listen refuses every connection.
    closed_socket = cluster.stack.enter_context(socket.socket())
    closed_socket.bind(("127.0.0.1", 0))
    port = closed_socket.getsockname()[1]
    cluster.add_worker("wrong-address", f"--advertise=127.0.0.1:{port}")
    page.goto(cluster.get_page_url())
    first_state = page.locator("#workers td:nth-child(4)").first
    expect(first_state).to_contain_text(re.compile(r"degraded: \d+ of \d+ fetches"))
    title = page.locator("#decode-title")
    expect(title).to_contain_text("3 of 4 decode available · 1 degraded")
    expect_verdict(page, "warning", "wrong-address (degraded)")
    save_screenshot(page, "degraded-worker")
    with repeat_in_background(cluster.send_prompt, 0.05):
        expect(first_state).to_contain_text("suspended: no gateway reaches")
    cluster.send_signal("decode-1", signal.SIGSTOP)
    cluster.stack.callback(cluster.send_signal, "decode-1", signal.SIGCONT)
    expect(first_state).to_contain_text("suspended, last seen")


def test_a_role_whose_workers_all_drain_is_an_outage(start_cluster, page):
    cluster = start_cluster()
    assert cluster.run_command("decommission", "prefill-0").returncode == 0
    assert "--force" in cluster.run_command("decommission", "prefill-1").stderr
    assert cluster.run_command("decommission", "prefill-1", "--force").returncode == 0
    page.goto(cluster.get_page_url())
    expect_verdict(page, "critical", "No prefill worker takes requests")
    title = page.locator("#prefill-title")
    expect(title).to_contain_text("0 of 2 prefill available · 2 draining")
    save_screenshot(page, "draining")


def test_an_empty_role_is_an_outage_until_a_worker_has_switched(start_cluster, page):
    cluster = start_cluster("--workers=5", "--set=hardware.role_switch_time=3s")
    page.goto(cluster.get_page_url())
    tokens = count()
    with repeat_in_background(lambda: cluster.send_prompt([next(tokens)] * 4000), 0.05):
        expect(page.locator("#split")).to_contain_text("The demand needs 1 prefill")
        for name in ["worker-0", "worker-1"]:
            cluster.send_signal(name, signal.SIGKILL)
        expect_verdict(page, "critical", "reaches no prefill worker")
        expect(page.locator("#workers")).to_contain_text("decode → prefill")
        first_switch = page.locator("#switches tr").last
        expect(first_switch).to_contain_text("in progress")
        expect(page.locator("#decode-title")).to_contain_text("1 switching")
        save_screenshot(page, "role-switch")
        expect(first_switch).not_to_contain_text("in progress")
        expect(page.locator("#summary")).not_to_have_text("Not serving")


def test_a_partial_or_lost_scheduler_is_named(start_cluster, page):
    cluster = start_cluster()
    cluster.add_worker("extra", scheduler_ranks=[0, 2])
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


def test_a_pending_deletion_names_its_worker_until_that_returns(start_cluster, page):
    cluster = start_cluster()
    cluster.send_signal("decode-1", signal.SIGTERM)
    page.goto(cluster.get_page_url())
    expect(find_row(page, "workers", "decode-1")).to_contain_text("stopped")
    assert cluster.delete_cache() == 202
    expect_verdict(page, "warning", "Idle, with deletions blocked")
    expect_verdict(page, "warning", "Pending deletions (1) wait for: decode-1")
    save_screenshot(page, "pending-deletion")
    cluster.restart_node("decode-1")
    cluster.start_long_answer()
    expect(page.locator("#verdict.idle #summary")).to_have_text("Requests in progress")


def test_refused_deletions_and_a_lost_log_are_shown(start_cluster, page):
    cluster = start_cluster()
    assert cluster.delete_cache() == 200
    schedulers = cluster.list_nodes("scheduler")
    for node in schedulers:
        cluster.send_signal(node["name"], signal.SIGKILL)
    for node in schedulers:
        shutil.move(node["data_dir"], node["data_dir"] + ".lost")
    cluster.restart_node("scheduler-0")
    cluster.complete_prompt()
    page.goto(cluster.get_page_url())
    problems = page.locator("#problems")
    expect(problems).to_contain_text("Deletions are refused")
    save_screenshot(page, "deletions-refused")
    for node in schedulers[1:]:
        cluster.restart_node(node["name"])
    expect(problems).to_contain_text("A deletion log was lost")
    expect(problems).not_to_contain_text("Deletions are refused")
    save_screenshot(page, "lost-log")
    assert cluster.run_command("confirm-roster").returncode == 0
    expect(problems).not_to_contain_text("deletion", ignore_case=True)


def test_the_table_of_deployments_compares_a_canary(start_cluster, page):
    cluster = start_cluster("--prefill=2", "--decode=2", "--models=m@v1:1,m@v2:1")
    page.goto(cluster.get_page_url())
    assert cluster.run_command("traffic", "m@v2", "--share=25%").returncode == 0
    for label, shares in [("m@v1", ["75.0%", "–"]), ("m@v2", ["25.0%", "25.0%"])]:
        cells = find_row(page, "deployments", label).locator("td")
        for index, text in enumerate([label, "1+1", *shares]):
            expect(cells.nth(index)).to_have_text(text)
        tokens = count()
        with repeat_in_background(
            lambda tokens=tokens: cluster.send_prompt([next(tokens)], model="m"), 0.05
        ):
            expect(cells.nth(7)).to_contain_text("ms")
    save_screenshot(page, "deployments")


def test_a_dead_zone_stays_listed_after_a_schedulers_restart(start_cluster, page):
    cluster = start_cluster("--prefill=2", "--decode=2", "--zones=2", "--gateways=2")
    zone_names = ["prefill-1", "decode-1", "gateway-1"]
    path = Path(cluster.nodes["scheduler-0"]["data_dir"]) / "nodes.json"
    wait_until(lambda: path.exists() and all(n in path.read_text() for n in zone_names))
    for name in [*zone_names, "scheduler-0", "scheduler-2"]:
        cluster.send_signal(name, signal.SIGKILL)
    damaged = cluster.nodes["scheduler-2"]
    wait_until(lambda: not Path(f"/proc/{damaged['pid']}").exists())
    Path(damaged["data_dir"], "nodes.json").write_text("{")
    for name in ["scheduler-0", "scheduler-2"]:
        cluster.restart_node(name)
        wait_until(lambda name=name: cluster.is_listening(name))
    page.goto(cluster.get_page_url())
    expect_verdict(page, "warning", "Workers: decode-1 (lost), prefill-1 (lost).")
    expect(page.locator("#gateways tr.critical")).to_contain_text("gateway-1")
    expect(page.locator("#areas tr.zone.critical")).to_contain_text("zone-1")
    save_screenshot(page, "dead-zone-after-restart")
    page.goto(cluster.get_page_url("scheduler-2"))
    expect_verdict(page, "warning", "started: decode-1 (absent), prefill-1 (absent).")


def test_refusals_and_a_missing_role_are_shown_for_their_version(start_cluster, page):
    flags = ["--models=m@v1:1,m@v2:1", "--set=hardware.prefill_tokens_per_second=2000"]
    cluster = start_cluster("--prefill=2", "--decode=2", *flags)
    assert cluster.run_command("traffic", "m@v2", "--share=100%").returncode == 0
    # A standby decides on none of the requests.
    page.goto(cluster.get_page_url("scheduler-2"))
    old_row, new_row = (find_row(page, "deployments", f"m@v{n}") for n in (1, 2))
    expect(new_row.locator("td").nth(2)).to_have_text("100.0%")
    with repeat_in_background(
        lambda: cluster.send_prompt([1] * 20_000, model="m"), 0.1
    ):
        expect(new_row.locator("td").nth(6)).to_have_text("0.0%")
    expect(find_row(page, "workers", "decode-1")).to_contain_text("decode of m@v2")
    cluster.send_signal("decode-0", signal.SIGTERM)
    expect(page.locator("#problems")).to_contain_text("m@v1 (no decode worker)")
    expect(old_row).to_have_class("warning")
    save_screenshot(page, "refused-version")


def test_an_invalid_resumption_does_not_hide_a_broken_stream(start_cluster):
    cluster = start_cluster("--gateways=2")

    def get_killed_gateway():
        status = json.loads(cluster.run_command("status", "--json").stdout)
        return next(node for node in status["gateways"] if node["name"] == "gateway-0")

    stream = wait_until(
        lambda: (stream := cluster.open_stream()).status == 200 and stream
    )
    event_id = next(line for line in stream if line.startswith(b"id:"))[3:].strip()
    wait_until(lambda: get_killed_gateway()["active_request_count"])
    cluster.send_signal("gateway-0", signal.SIGKILL)
    wait_until(lambda: get_killed_gateway()["condition"] == "lost")
    options = {"headers": {"last-event-id": event_id}, "stream": True}
    wait_until(lambda: cluster.send_prompt([2], gateway_index=1, **options)[0] == 400)
    wait_until(lambda: get_killed_gateway()["outcomes"]["failed_count"], 0.5)
