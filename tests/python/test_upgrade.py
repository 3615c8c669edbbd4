"""Starts this build on the state directory of a stopped cluster of release 0.5.0.

`KVFLEET_BINARY=RELEASE_BINARY python test_upgrade.py` wrote the archive. Never change that of a release.
"""

import json
import subprocess
import tempfile
import time
from pathlib import Path

import conftest  # noqa: F401 (it keeps libraries offline when this file runs as a script)
import httpx
import openai
import pytest
from event_streams import EventStream
from tenant_clients import wait_until
from test_openai import BINARY, BLOCK_TOKENS, start_cluster
from test_usage_records import read_usage

pytestmark = pytest.mark.filterwarnings("ignore:^deprecated$:DeprecationWarning")

ARCHIVE = Path(__file__).parent / "upgrade" / "0.5.0.tar.xz"
FLAGS = [
    *("--prefill", "2", "--decode", "2", "--models", "m@v1:50,m@v2:50"),
    "--set=hardware.ssd_count=2",
    # With a slower SSD, the planner may prefer to recompute a part of a stored document.
    "--set=hardware.ssd_read_rate=1TB",
    "--set=gateway.response_retention=3650days",
]
DOCUMENT_BLOCKS = 40
DELETED_TEXT = "A clause that its owner has deleted."


def complete_document(client, salt):
    """Returns the version that answers, and the number of cached blocks."""
    response = client.completions.with_raw_response.create(
        model="m",
        prompt=list(range(DOCUMENT_BLOCKS * BLOCK_TOKENS + 1)),
        max_tokens=2,
        extra_body={"cache_salt": salt},
    )
    cached_tokens = response.parse().usage.prompt_tokens_details.cached_tokens
    return response.headers["x-model-version"], cached_tokens // BLOCK_TOKENS


def ask_question(client, text, previous_id=None, **options):
    return client.responses.create(
        model="m",
        input=text,
        previous_response_id=previous_id,
        max_output_tokens=8,
        **options,
    )


def list_events(client, response_id):
    events = client.responses.retrieve(response_id, stream=True)
    return [event.to_dict() for event in events]


def fill_cluster(cluster, directory):
    """Returns what the release answers."""
    client = cluster.client
    rollback = [BINARY, "traffic", "m@v2", "--roll-back", "--state-dir", directory]
    subprocess.check_call(rollback)
    time.sleep(1)
    for salt in ("kept", "deleted"):
        complete_document(client, salt)
    deletion = httpx.delete(f"{cluster.url}/v1/cache?cache_salt=deleted", timeout=30)
    assert deletion.status_code == 200
    first = ask_question(client, "A clause of the contract. " * 50)
    second = ask_question(client, "Why?", first.id, background=True)
    events = list_events(client, second.id)
    deleted = ask_question(client, DELETED_TEXT, second.id)
    client.responses.delete(deleted.id)
    return {
        "responses": [
            client.responses.retrieve(r.id).to_dict() for r in (first, second)
        ],
        "events": events,
        "deleted_id": deleted.id,
        "follow_up": ask_question(client, "How?", second.id, store=False).output_text,
    }


def create_archive():
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        flags = [*FLAGS, f"--set=gateway.usage_log={directory / 'usage'}"]
        with start_cluster(directory, *flags, scheduler_count=3) as cluster:
            expected = fill_cluster(cluster, directory)
        expected["usage"] = read_usage(directory / "usage")
        (directory / "expected.json").write_text(json.dumps(expected))
        excluded = [f"--exclude={name}" for name in ("logs", "cluster.json*", "*.toml")]
        command = ["tar", "--sparse", "-cJf", ARCHIVE.resolve(), *excluded, "."]
        subprocess.check_call(command, cwd=directory)


def count_indexed_blocks(cluster):
    scheduler = next(p for p in cluster.processes if p["role"] == "scheduler")
    status = httpx.get(f"{scheduler['admin_url']}/status", trust_env=False).json()
    is_verified = status["deletions"]["unverified_worker_count"] == 0
    return is_verified * status["overview"]["index"]["block_count"]


def test_everything_that_release_0_5_0_has_stored_opens(tmp_path):
    subprocess.check_call(["tar", "--no-same-owner", "-xf", ARCHIVE], cwd=tmp_path)
    # Dates the stop to now, or the blocks would have exceeded `pool.max_idle_age`.
    for path in tmp_path.rglob("clock"):
        path.write_text(f"{path.read_text().split()[0]} {time.time_ns()}")
    expected = json.loads((tmp_path / "expected.json").read_text())
    assert read_usage(tmp_path / "usage") == expected["usage"]

    with start_cluster(tmp_path, *FLAGS, scheduler_count=3) as cluster:
        client = cluster.client.with_options(max_retries=20)
        wait_until(lambda: count_indexed_blocks(cluster) >= DOCUMENT_BLOCKS)
        assert complete_document(client, "kept") == ("v1", DOCUMENT_BLOCKS)
        for salt in ("deleted", *"abcdefghijkl"):
            assert complete_document(client, salt) == ("v1", 0)

        for response in expected["responses"]:
            assert client.responses.retrieve(response["id"]).to_dict() == response
        last_id = expected["responses"][-1]["id"]
        assert list_events(client, last_id) == expected["events"]
        follow_up = ask_question(client, "How?", last_id)
        assert follow_up.output_text == expected["follow_up"]
        assert ask_question(client, "Who?", follow_up.id).store
        with pytest.raises(openai.NotFoundError):
            client.responses.retrieve(expected["deleted_id"])
        with pytest.raises(openai.BadRequestError, match="was deleted"):
            ask_question(client, "How?", expected["deleted_id"])


def test_a_cache_epoch_of_0_4_0_continues_on_a_named_model(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--set=model.name=llama") as cluster:
        stream = EventStream(prompt=[1], max_tokens=1).connect(cluster.url)
        # 0.4.0 sent this header without the deployment.
        epoch = stream.response.getheader("x-cache-epoch").partition("@")[0]
        token_ids = stream.read_chunks().list_answers()[0]
        body = {"prompt": [1, *token_ids], "continued_tokens": 1, "max_tokens": 1}
        url, headers = f"{cluster.url}/v1/completions", {"x-cache-epoch": epoch}
        wait_until(
            lambda: httpx.post(url, json=body, headers=headers, timeout=60).is_success
        )


if __name__ == "__main__":
    create_archive()
