"""A real SGLang server whose command line does not name the back end."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
from answers import delete_salt, wait_for_saves
from harness import (
    Cluster,
    find_free_port,
    is_healthy,
    pause_processes,
    start_process,
)
from small_engines import create_model
from test_sglang_end_to_end import (
    PAGE_COUNT,
    SERVER_FLAGS,
    build_extra_config,
    generate_answer,
    send_admin_request,
    wait_for_deletion,
)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="Known issue: the API server has no patch that sends a request's arrival",
)
def test_a_deletion_covers_a_request_that_only_an_unpatched_api_server_has(
    pool: Cluster, tmp_path: Path
) -> None:
    port, index = find_free_port(), SERVER_FLAGS.index("--hicache-storage-backend")
    url = f"http://127.0.0.1:{port}"
    command = [
        *(sys.executable, Path(__file__).with_name("sglang_cpu_server.py")),
        *("--model-path", create_model(tmp_path), "--port", port),
        *SERVER_FLAGS[:index],
        *SERVER_FLAGS[index + 2 :],
    ]
    environment = {"SGLANG_HOST_IP": "127.0.0.1", "OMP_NUM_THREADS": "1"}
    attachment = {
        "hicache_storage_backend": "dynamic",
        "hicache_storage_backend_extra_config_json": build_extra_config(pool, "test"),
        "hicache_storage_prefetch_policy": "wait_complete",
    }
    with start_process(command, tmp_path / "sglang.log", environment) as process:
        process.wait_until_ready(lambda: is_healthy(url))
        send_admin_request("PUT", f"{url}/hicache/storage-backend", attachment)
        with wait_for_saves(pool, PAGE_COUNT):
            generate_answer(url, "attached")
        delete_salt(pool, "attached")
        wait_for_deletion(pool)
        (server,) = (
            child
            for child in psutil.Process().children()
            if str(port) in child.cmdline()
        )
        with ThreadPoolExecutor() as executor:
            with pause_processes([child.pid for child in server.children()]):
                answer = executor.submit(generate_answer, url, "received")
                # A request that arrives later has the same result today.
                time.sleep(3)
                delete_salt(pool, "received")
                wait_for_deletion(pool)
            answer.result()
        with wait_for_saves(pool, PAGE_COUNT):
            generate_answer(url, "later")
        # Nothing signals that a store was omitted.
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            if pool.count_blocks() > PAGE_COUNT:
                pytest.fail("the pool has the pages of the deleted request")
            time.sleep(0.1)
