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
