"""Real SGLang servers that share a pool."""

import json
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psutil
import pytest
from answers import delete_salt, wait_for_saves
from harness import (
    Cluster,
    find_free_port,
    is_healthy,
    open_request,
    pause_processes,
    post_json,
    start_process,
    wait_until,
)
from small_engines import create_model

PAGE_TOKENS = 64
PAGE_COUNT = 5
CACHED_TOKENS = PAGE_COUNT * PAGE_TOKENS
PROMPT = list(range(1000, 1009 + CACHED_TOKENS))
ADMIN_HEADERS = {"authorization": "Bearer test", "content-type": "application/json"}
SERVER_FLAGS = [
    *("--device", "cpu", "--attention-backend", "torch_native"),
    *("--dtype", "float32", "--disable-overlap-schedule"),
    *("--max-total-tokens", 4096, "--page-size", PAGE_TOKENS),
    *("--enable-hierarchical-cache", "--hicache-write-policy", "write_through"),
    *("--hicache-io-backend", "direct", "--hicache-mem-layout", "layer_first"),
    *("--hicache-storage-prefetch-policy", "wait_complete"),
    *("--hicache-storage-backend", "dynamic"),
    *("--admin-api-key", "test", "--enable-streaming-session"),
]


def build_extra_config(pool: Cluster, namespace: str) -> str:
    config = {
        "backend_name": "kvfleet",
        "module_path": "kvfleet.sglang",
        "class_name": "KvfleetHiCacheStorage",
        "interface_v1": 1,
        "hicache_storage_pass_prefix_keys": True,
        "kvfleet": {"schedulers": pool.get_schedulers(), "namespace": namespace},
    }
    return json.dumps(config)


@contextmanager
def start_servers(pool: Cluster, model: Path, *flag_lists: list) -> Iterator[list[str]]:
    config = build_extra_config(pool, "test")
    with ExitStack() as stack:
        processes = {}
        for flags in flag_lists:
            port = find_free_port()
            command = [
                *(sys.executable, Path(__file__).with_name("sglang_cpu_server.py")),
                *("--model-path", model, "--port", port, *SERVER_FLAGS, *flags),
                *("--hicache-storage-backend-extra-config", config),
            ]
            log_path = model.parent / f"sglang-{port}.log"
            processes[f"http://127.0.0.1:{port}"] = stack.enter_context(
                start_process(
                    command,
                    log_path,
                    {"SGLANG_HOST_IP": "127.0.0.1", "OMP_NUM_THREADS": "1"},
                )
            )
        for url, process in processes.items():
            process.wait_until_ready(lambda: is_healthy(url))  # noqa: B023
        yield list(processes)


@pytest.fixture(scope="module")
def servers(pool: Cluster, tmp_path_factory: pytest.TempPathFactory):
    model = create_model(tmp_path_factory.mktemp("sglang"))
    with start_servers(pool, model, [], [], ["--is-embedding"]) as urls:
        yield urls


def generate_answer(url: str, salt: str) -> tuple[int, list[int]]:
    """Return the number of cached tokens, and the answer."""
    parameters = {"temperature": 0, "max_new_tokens": 8}
    body = {"input_ids": PROMPT, "cache_salt": salt, "sampling_params": parameters}
    answer = post_json(f"{url}/generate", body)
    return answer["meta_info"]["cached_tokens"], answer["output_ids"]


def send_admin_request(method: str, url: str, body: dict) -> None:
    def is_accepted() -> bool:
        # SGLang refuses while a store is in progress.
        with suppress(urllib.error.HTTPError), urllib.request.urlopen(request):
            return True
        return False

    content = json.dumps(body).encode()
    request = urllib.request.Request(url, content, ADMIN_HEADERS, method=method)
    wait_until(f"{method} {url} succeeds", is_accepted)


def wait_for_deletion(pool: Cluster) -> None:
    wait_until("the index is empty", lambda: pool.count_blocks() == 0)
    # A request that follows a deletion by less than a scheduler's delay may count as covered.
    time.sleep(0.5)


def test_servers_share_pages_before_and_after_a_deletion(
    pool: Cluster, servers
) -> None:
    for writer, reader in [servers[:2], reversed(servers[:2])]:
        with wait_for_saves(pool, PAGE_COUNT):
            cached_tokens, expected = generate_answer(writer, "shared")
        assert cached_tokens == 0
        assert generate_answer(reader, "shared") == (CACHED_TOKENS, expected)
        delete_salt(pool, "shared")
        wait_for_deletion(pool)


def test_a_deletion_covers_the_radix_cache(pool: Cluster, servers) -> None:
    url = servers[0]
    _, expected = generate_answer(url, "deleted")
    generate_answer(url, "retained")
    assert generate_answer(url, "deleted") == (CACHED_TOKENS, expected)
    delete_salt(pool, "deleted")
    time.sleep(0.5)
    assert generate_answer(url, "deleted") == (0, expected)
    for salt in ["deleted", "retained"]:
        assert generate_answer(url, salt) == (CACHED_TOKENS, expected)


def test_a_deletion_covers_a_streaming_session(pool: Cluster, servers) -> None:
    def count_cached_tokens(tokens: list[int]) -> int:
        body = {
            "input_ids": tokens,
            "cache_salt": "session",
            "session_params": {"id": session_id},
            "sampling_params": {"temperature": 0, "max_new_tokens": 2},
        }
        return post_json(f"{servers[0]}/generate", body)["meta_info"]["cached_tokens"]

    session = {"capacity_of_str_len": 1000, "streaming": True}
    session_id = post_json(f"{servers[0]}/open_session", session)
    count_cached_tokens(PROMPT)
    assert count_cached_tokens([7]) >= len(PROMPT)
    delete_salt(pool, "session")
    time.sleep(0.5)
    assert count_cached_tokens([7]) == 0
    assert count_cached_tokens([7]) >= len(PROMPT)
    open_request(f"{servers[0]}/close_session", {"session_id": session_id}).close()


@pytest.mark.parametrize("sample_count", [1, 2])
def test_a_deletion_covers_a_request_that_only_the_api_server_has(
    pool: Cluster, servers, sample_count: int
) -> None:
    writer, reader = servers[:2]
    salt = f"received-{sample_count}"
    parameters = {"max_new_tokens": 8, "n": sample_count}
    body = {"input_ids": PROMPT, "cache_salt": salt, "sampling_params": parameters}
    port = writer.rpartition(":")[2]
    (server,) = (
        child for child in psutil.Process().children() if port in child.cmdline()
    )
    with ThreadPoolExecutor() as executor:
        with pause_processes([child.pid for child in server.children()]):
            answer = executor.submit(post_json, f"{writer}/generate", body)
            time.sleep(3)
            delete_salt(pool, salt)
            wait_for_deletion(pool)
        answer.result()
    with wait_for_saves(pool, PAGE_COUNT):
        generate_answer(writer, f"later-{sample_count}")
    assert generate_answer(reader, salt)[0] == 0


def test_a_deletion_covers_the_radix_cache_after_a_detachment(
    pool: Cluster, servers
) -> None:
    """It needs epoch 0, so it precedes any tenant deletion. `servers[1]` stays detached."""
    url = servers[1]
    _, expected = generate_answer(url, "detached")
    delete_salt(pool, "detached")
    send_admin_request("DELETE", f"{url}/hicache/storage-backend", {})
    assert generate_answer(url, "detached") == (0, expected)
    assert generate_answer(url, "detached") == (CACHED_TOKENS, expected)


def test_a_tenant_deletion_covers_the_radix_cache_of_embeddings(
    pool: Cluster, servers
) -> None:
    for _ in range(2):
        deletion = urllib.request.Request(f"{pool.get_url()}/v1/cache", method="DELETE")
        urllib.request.urlopen(deletion).close()
        wait_for_deletion(pool)
        # SGLang stores only the pages that its radix cache lacks.
        with wait_for_saves(pool, PAGE_COUNT):
            post_json(f"{servers[2]}/encode", {"input_ids": PROMPT})


def test_the_radix_cache_misses_only_during_an_outage(pool: Cluster, servers) -> None:
    _, expected = generate_answer(servers[0], "outage")
    with pause_processes([node["pid"] for node in pool.get_nodes("scheduler")]):
        for _ in range(2):
            assert generate_answer(servers[0], "outage") == (0, expected)
    wait_until(
        "the prompt hits",
        lambda: generate_answer(servers[0], "outage") == (CACHED_TOKENS, expected),
    )


def test_an_update_of_the_weights_changes_the_pool_keys(
    pool: Cluster, servers, tmp_path: Path
) -> None:
    """`servers[0]` shares no pages afterwards, until it attaches the back end again."""
    url = servers[0]
    with wait_for_saves(pool, PAGE_COUNT):
        _, old_answer = generate_answer(url, "update")
    # This waits for the end of the stores, which would prevent the update's own flush.
    urllib.request.urlopen(
        urllib.request.Request(f"{url}/flush_cache?timeout=60", headers=ADMIN_HEADERS)
    ).close()
    body = json.dumps({"model_path": str(create_model(tmp_path, seed=2))}).encode()
    urllib.request.urlopen(
        urllib.request.Request(f"{url}/update_weights_from_disk", body, ADMIN_HEADERS)
    ).close()
    _, expected = generate_answer(url, "uncached")
    assert expected != old_answer
    assert generate_answer(url, "update") == (0, expected)


def test_the_radix_cache_misses_after_an_update_and_after_an_attachment(
    pool: Cluster, servers, tmp_path: Path
) -> None:
    writer, reader = servers[:2]
    _, old_answer = generate_answer(writer, "attachment")
    update = {"model_path": str(create_model(tmp_path, seed=3)), "flush_cache": False}
    attachment = {
        "hicache_storage_backend": "dynamic",
        "hicache_storage_backend_extra_config_json": build_extra_config(pool, "new"),
        "hicache_storage_prefetch_policy": "wait_complete",
    }
    for url in [writer, reader]:
        send_admin_request("POST", f"{url}/update_weights_from_disk", update)
    cached_tokens, expected = generate_answer(writer, "attachment")
    assert cached_tokens == 0 and expected != old_answer
    for url in [writer, reader]:
        send_admin_request("DELETE", f"{url}/hicache/storage-backend", {})
        send_admin_request("PUT", f"{url}/hicache/storage-backend", attachment)
    with wait_for_saves(pool, PAGE_COUNT):
        assert generate_answer(reader, "reference") == (0, expected)
    with wait_for_saves(pool, PAGE_COUNT):
        assert generate_answer(writer, "attachment") == (0, expected)
    assert generate_answer(reader, "attachment") == (CACHED_TOKENS, expected)
