"""Open bugs of rate limits and usage records."""

import json
import subprocess
from pathlib import Path

from known_issues import check_promise, expect_failure
from tenant_clients import wait_until
from test_openai import BINARY, MODEL, start_cluster
from test_openai import pytestmark as deprecation_filter
from test_usage_records import read_usage

pytestmark = [expect_failure, deprecation_filter]


def test_the_memory_of_usage_totals_does_not_grow_with_the_answers(
    tmp_path: Path,
) -> None:
    directory = tmp_path / "usage"
    with start_cluster(tmp_path, f"--set=gateway.usage_log={directory}") as cluster:
        client = cluster.client.with_options(max_retries=20)
        client.completions.create(model=MODEL, prompt="Hello", max_tokens=1)
        record = wait_until(lambda: read_usage(directory, "--records"))[0]
    line, peak_kib = json.dumps(record) + "\n", []
    argv = [BINARY, "usage", "/dev/stdin"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(argv, text=True, **pipes) as process:
        for indices in (range(50_000), range(50_000, 100_000)):
            process.stdin.writelines(
                line.replace(record["request_id"], f"{index:016x}") for index in indices
            )
            status = Path(f"/proc/{process.pid}/status").read_text()
            peak_kib.append(int(status.split("VmHWM:")[1].split()[0]))
        assert json.loads(process.communicate()[0])["requests"] == 100_000
    answer_bytes = (peak_kib[1] - peak_kib[0]) * 1024 / 50_000
    check_promise(answer_bytes < 100, f"each answer took {answer_bytes} bytes")
