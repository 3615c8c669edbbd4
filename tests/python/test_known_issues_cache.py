"""Open bugs of cache hits."""

from pathlib import Path

from known_issues import check_promise, expect_failure
from tenant_clients import wait_until
from test_openai import MODEL, start_cluster
from test_openai import pytestmark as deprecation_filter

pytestmark = [expect_failure, deprecation_filter]

DOCUMENT = "A clause of the contract. " * 1000


def test_a_later_developer_message_keeps_the_cached_prefix(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster:
        completions = cluster.client.with_options(max_retries=20).chat.completions

        def count_cached_tokens(role: str) -> int:
            messages = [{"role": "user", "content": DOCUMENT}]
            messages.append({"role": role, "content": "Answer briefly."})
            answer = completions.create(model=MODEL, messages=messages, max_tokens=1)
            return answer.usage.prompt_tokens_details.cached_tokens

        wait_until(lambda: count_cached_tokens("system"))
        check_promise(count_cached_tokens("developer"), "no token was cached")
