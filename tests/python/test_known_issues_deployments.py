"""Open bugs of clusters with several models or versions."""

import subprocess
from pathlib import Path

from known_issues import check_promise, expect_failure
from test_openai import BINARY
from test_openai import pytestmark as deprecation_filter

pytestmark = [expect_failure, deprecation_filter]


def test_bench_verifies_two_versions_with_different_block_sizes(tmp_path: Path) -> None:
    argv = [BINARY, "bench", "--state-dir", tmp_path, "--prefill=2", "--decode=4"]
    argv += ["--models=m@v1:50:256,m@v2:50:512", "--workload=tight-deadlines"]
    argv += ["--load=0.3", "--duration=5s", "--set=hardware.decode_step_base=1ms"]
    output = subprocess.run(argv, capture_output=True, text=True, check=False).stdout
    assert "P1 answers" in output, output
    check_promise("wrong token" not in output, output)
