"""benchmarks/whole_day.py, on a small fleet and a short day."""

import json
import subprocess
import sys

from test_openai import BINARY, REPOSITORY


def test_both_runs_of_the_day_have_every_event(tmp_path):
    command = [sys.executable, REPOSITORY / "benchmarks/whole_day.py", "run", tmp_path]
    command += [f"--binary={BINARY}", "--workers=15", "--day-seconds=96", "--load=0.3"]
    command += ["--warm-up-days=0"]
    table = subprocess.run(
        command, stdout=subprocess.PIPE, text=True, check=True
    ).stdout
    for name in ("kvfleet", "mooncake"):
        assert f"| lost zone | {name} |" in table
        report = json.loads((tmp_path / f"{name}.json").read_text())
        assert report["plan"]["hot_time"]["start"]["secs"] == 44
        assert report["figures"]["new_sessions_kvfleet-sim@next"] > 0
        assert report["recovery"]["affected"]["offered"] > 0
        assert 0 < report["drive_writes_per_day"] <= 3
        periods = report["by_period"]
        offered_count = sum(period["requests"]["offered"] for period in periods)
        assert offered_count == report["whole_day"]["offered"]
        flex_count = sum(period["flex"]["good"] for period in periods)
        assert (flex_count > 30) == (name == "kvfleet")
