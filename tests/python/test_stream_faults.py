"""The history checker of resumed streams and stored responses."""

import dataclasses
import json
import subprocess
import sys

from test_openai import BINARY, REPOSITORY

DIRECTORY = REPOSITORY / "benchmarks/streams"


def test_streams_and_stored_responses_survive_faults_under_load():
    command = [sys.executable, DIRECTORY / "stream_faults.py", f"--binary={BINARY}"]
    command += ["--up-flags=--prefill 2 --decode 2 --schedulers 1 --bytes-per-token 1"]
    command += ["--rate=5", "--processes=1", "--warm-up-seconds=3", "--seconds=10"]
    command += ["--output-tokens=150", "--faults", "kill", "pause"]
    report = json.loads(
        subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
    )
    assert report["violations"] == {}
    assert report["stored_responses"] > 0
    assert report["chats"]["reconnects"] + report["background"]["reconnects"] > 0


def test_a_mixed_history_under_faults_has_no_violation():
    command = [sys.executable, DIRECTORY / "stream_faults.py", f"--binary={BINARY}"]
    command += ["--up-flags=--prefill 3 --decode 3 --schedulers 1 --bytes-per-token 1"]
    command += ["--workload=mixed", "--rate=12", "--processes=1", "--output-tokens=60"]
    command += ["--warm-up-seconds=1", "--seconds=28", "--fault-gap-seconds=1"]
    command += ["--faults", "kill+kill-decode", "pause+pause-decode", "kill-node"]
    command += ["proxy-partition", "late-messages", "full-store", "full-store+kill"]
    report = json.loads(
        subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
    )
    assert report["violations"] == {}
    assert report["stored_without_background"]["references"] > 0
    assert report["checked_bills"] > 0
    for group in ("background", "several_choices", "flex"):
        assert report[group]["resumed_streams"] > 0, group


def test_the_checker_detects_each_violation(monkeypatch):
    monkeypatch.syspath_prepend(DIRECTORY)
    from stream_checker import check_stored_response, check_stream
    from stream_client import StreamRecord

    outcome = {"output": [{"content": [{"text": "ab"}]}], "usage": {"output_tokens": 2}}
    valid = StreamRecord(True, "ab", numbers=[0, 1], outcome=outcome)
    assert not [*check_stream(valid, 2), *check_stored_response(valid, outcome, 404)]
    assert list(check_stream(valid, 3))
    for change in (
        {"numbers": [0, 2]},
        {"numbers": [1, 1, 2], "is_background": False},
        {"text": "abb"},
        {"reference_text": "ac"},
    ):
        assert list(check_stream(dataclasses.replace(valid, **change), 2)), change
    for record, stored, foreign_status in (
        (valid, outcome, 200),
        (valid, None, 404),
        (valid, outcome | {"status": "failed"}, 404),
        (StreamRecord(True, "c"), outcome, 404),
    ):
        assert list(check_stored_response(record, stored, foreign_status))


def test_the_checker_detects_each_violation_of_choices_and_bills(monkeypatch):
    monkeypatch.syspath_prepend(DIRECTORY)
    from stream_checker import check_bills, check_stream
    from stream_client import StreamRecord

    details = {"prompt_tokens_details": {"cached_tokens": 3}}
    outcome = {"usage": {"prompt_tokens": 5, "completion_tokens": 4} | details}
    valid = StreamRecord(False, "ab", outcome=outcome, reference_text="ab")
    valid.choice_count, valid.finished_indices = 2, [1, 0]
    valid.other_texts = {1: "ab"}
    bill = {"tier": "default", "outcome": "completed", "prompt_tokens": 5}
    bill |= {"cached_tokens": 3, "output_tokens": 4}
    assert not [*check_stream(valid, 2), *check_bills(valid, [bill])]
    for change in (
        {"other_texts": {1: "a"}},
        {"other_texts": {1: "b"}, "outcome": None},
        {"finished_indices": [0, 0]},
        {"reported_tiers": {"flex"}},
    ):
        assert list(check_stream(dataclasses.replace(valid, **change), 2)), change
    single = StreamRecord(False, outcome=outcome, finished_indices=[0])
    assert not list(check_stream(single, 4))
    assert list(check_stream(dataclasses.replace(single, is_uncached=True), 4))
    assert list(check_bills(valid, [bill, bill]))
    for change in ({"tier": "flex"}, {"output_tokens": 2}, {"cached_tokens": 4}):
        assert list(check_bills(valid, [bill | change])), change


def test_the_checker_detects_each_violation_of_a_response(monkeypatch):
    monkeypatch.syspath_prepend(DIRECTORY)
    from stream_checker import check_replies
    from stream_client import Reply, StreamRecord

    def is_valid(*replies, is_background=False, reference_text="a", **fields):
        record = StreamRecord(is_background, reference_text=reference_text, **fields)
        record.replies = list(replies)
        return not list(check_replies(record))

    body = {"status": "completed", "output": [{"content": [{"text": "a"}]}]}
    body["usage"] = {"output_tokens": 1}
    found, absent = Reply("read", 200, body), Reply("read", 404)
    pending = Reply("read", 200, {"status": "in_progress"})
    cancelled = Reply("cancel", 200, {"status": "cancelled", "usage": None})
    assert is_valid(pending, Reply("read", 502), found, is_background=True)
    assert is_valid(Reply("delete", None), found, absent, outcome=body)
    assert is_valid(absent, has_failed=True)
    assert not is_valid(absent, found)
    assert not is_valid(found, absent)
    assert not is_valid(absent, outcome=body)
    assert not is_valid(absent, is_background=True)
    assert not is_valid(found, has_failed=True)
    assert not is_valid(found, reference_text="b")
    assert not is_valid(Reply("delete", 200), found)
    assert not is_valid(Reply("foreign read", 200), found)
    assert not is_valid(cancelled, found, is_background=True)
    assert not is_valid(pending, is_background=True)
    assert not is_valid(absent, error_codes=["response_cancelled"])
    assert not is_valid(found, error_codes=["response_not_found"])
