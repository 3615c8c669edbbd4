"""Open bugs that lose or expose data."""

import os
import signal
import subprocess
from pathlib import Path

import httpx
import litellm
import openai
import pytest
from event_streams import EventStream
from known_issues import FAST_SHUTDOWN, check_promise, expect_failure
from tenant_clients import connect_clients, create_key_setting, wait_until
from test_background_recovery import get_object_path
from test_openai import BINARY, MODEL, start_cluster
from test_openai import pytestmark as deprecation_filter
from test_stored_responses import DOCUMENT, ask_question, count_document_copies
from test_usage_records import read_usage

pytestmark = [expect_failure, deprecation_filter]


@pytest.mark.parametrize("function_name", ["completion", "responses"])
def test_a_deletion_by_salt_covers_the_requests_of_litellm(
    tmp_path: Path, function_name: str
) -> None:
    with start_cluster(tmp_path, *FAST_SHUTDOWN) as cluster:
        options = {"api_base": f"{cluster.url}/v1", "api_key": "unused"}

        def count_cached_tokens() -> int | None:
            try:
                if function_name == "responses":
                    return litellm.responses(
                        model=f"openai/{MODEL}",
                        input=DOCUMENT,
                        max_output_tokens=1,
                        cache_salt="a",
                        **options,
                    ).usage.input_tokens_details.cached_tokens
                return litellm.completion(
                    model=f"openai/responses/{MODEL}",
                    messages=[{"role": "user", "content": DOCUMENT}],
                    max_tokens=16,
                    extra_body={"cache_salt": "a"},
                    **options,
                ).usage.prompt_tokens_details.cached_tokens
            except (litellm.RateLimitError, litellm.ServiceUnavailableError):
                return None

        wait_until(count_cached_tokens)
        url = f"{cluster.url}/v1/cache?cache_salt=a"
        # A busy host can cause a refusal or a miss.
        for _ in range(20):
            wait_until(lambda: httpx.delete(url, timeout=60).status_code == 200)
            token_count = count_cached_tokens()
            check_promise(not token_count, f"{token_count} deleted tokens were cached")


def test_the_open_answer_of_a_killed_gateway_has_a_usage_record(tmp_path: Path) -> None:
    directory = tmp_path / "usage"
    with start_cluster(
        tmp_path, *FAST_SHUTDOWN, f"--set=gateway.usage_log={directory}"
    ) as cluster:
        EventStream(prompt="a", max_tokens=1).connect(cluster.url).read_chunks()
        wait_until(lambda: any(row["output_tokens"] for row in read_usage(directory)))
        stream = EventStream(prompt="b", max_tokens=10_000)
        stream.connect(cluster.url).read_chunks(5)
        os.kill(cluster.process_ids["gateway-0"], signal.SIGKILL)
        stream.disconnect()
    token_count = sum(row["output_tokens"] for row in read_usage(directory))
    check_promise(token_count > 1, "the delivered tokens have no record")


def test_a_stored_response_is_encrypted(tmp_path: Path) -> None:
    with start_cluster(tmp_path, *FAST_SHUTDOWN) as cluster:
        client = cluster.client.with_options(max_retries=20).responses
        assert ask_question(client, DOCUMENT).store
        check_promise(count_document_copies(tmp_path) == 0, "a file has the input")


def test_the_admin_token_of_a_cluster_with_certificates_needs_tls(
    tmp_path: Path,
) -> None:
    certificates, token = tmp_path / "certificates", "the-admin-token-of-the-test"
    subprocess.check_call([BINARY, "certs", certificates])
    flags = [f"--set=security.certificate_directory={certificates}"]
    flags.append(f"--set=security.admin_token={token}")
    with start_cluster(tmp_path / "cluster", *FAST_SHUTDOWN, *flags) as cluster:
        url = f"{cluster.processes[0]['admin_url']}/metrics"
        check_promise(url.startswith("https:"), f"the token is sent to {url}")


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a tmpfs")
def test_one_tenant_cannot_fill_the_response_store(tmp_path: Path) -> None:
    (volume := tmp_path / "volume").mkdir()
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=512k", "tmpfs", volume])
    flags = [f"--set=gateway.response_store={volume}", create_key_setting("a", "b")]

    def is_stored(tenant: str, text: str = DOCUMENT) -> bool:
        (client,) = connect_clients(tmp_path, tenant)

        def get_outcome() -> str | None:
            try:
                return ask_question(client.responses, text).status
            except openai.APIStatusError as error:
                return None if error.status_code in (429, 503) else error.code

        outcome = wait_until(get_outcome)
        return outcome != "store_failed"

    try:
        with start_cluster(tmp_path, *FAST_SHUTDOWN, *flags):
            assert is_stored("b") and is_stored("a")
            wait_until(lambda: not is_stored("a"))
            # A shorter text could fit into the space that the failed write has released.
            is_kept = is_stored("b", 3 * DOCUMENT)
            check_promise(is_kept, "the other tenant gets store_failed")
    finally:
        subprocess.call(["umount", "--lazy", volume])


def test_a_read_during_a_restore_leaves_the_response_restorable(tmp_path: Path) -> None:
    with start_cluster(tmp_path, *FAST_SHUTDOWN) as cluster:
        client = cluster.client.with_options(max_retries=5).responses
        response_id = ask_question(client, "Hello").id
        path = get_object_path(tmp_path, response_id, "response")
        backup_path = path.rename(tmp_path / "backup")
        url = f"{cluster.url}/v1/responses/{response_id}"
        wait_until(lambda: httpx.get(url, timeout=60).status_code == 404)
        # A restore that overwrote files would undo the deletions since its backup.
        if not path.exists():
            backup_path.rename(path)
        check_promise(httpx.get(url, timeout=60).is_success, "the response is lost")
