"""Open bugs of follow-ups that are admitted before their histories are read."""

import os
import shutil
from pathlib import Path

import openai
import pytest
from known_issues import check_promise, expect_failure
from test_background_recovery import get_object_path
from test_openai import MODEL, start_cluster
from test_stored_responses import ask_question

pytestmark = expect_failure

INSTRUCTIONS = "Answer briefly. " * 200
DOCUMENT = "A clause of the contract. " * 4000


def test_a_follow_up_with_only_its_instructions_cached_is_priced_as_uncached(
    tmp_path: Path,
) -> None:
    with start_cluster(tmp_path) as cluster:
        client = cluster.client.with_options(max_retries=20).responses
        parent = ask_question(client, DOCUMENT, instructions=INSTRUCTIONS)
    for name in ("scheduler-0", "prefill-0", "decode-0"):
        shutil.rmtree(tmp_path / name)
    # The read of the history blocks on this pipe.
    (path := get_object_path(tmp_path, parent.id, "turn")).unlink()
    os.mkfifo(path)
    setting = "--set=hardware.prefill_tokens_per_second=2000"
    with start_cluster(tmp_path, setting) as cluster:
        client = cluster.client.with_options(max_retries=20).responses
        ask_question(client, "Hello", instructions=INSTRUCTIONS)
        # The document's prefill takes over 10 s. A busy host can refuse some attempts for other reasons.
        for _ in range(20):
            with pytest.raises(openai.APIStatusError) as error:
                cluster.client.with_options(max_retries=1).responses.create(
                    model=MODEL,
                    input="Why?",
                    instructions=INSTRUCTIONS,
                    previous_response_id=parent.id,
                    max_output_tokens=1,
                    extra_headers={"x-request-timeout-ms": "5000"},
                )
            check_promise(error.value.type == "request_refused", "it was admitted")
