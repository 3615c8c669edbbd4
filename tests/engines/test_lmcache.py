"""The L2 adapter under LMCache's own benchmark, which verifies the bytes."""

import json
import select
import subprocess
import sys

from harness import Cluster, pause_processes, wait_until
from kvfleet.lmcache import Completion, KvfleetL2Adapter


def build_adapter_config(pool: Cluster) -> str:
    adapter = {
        "type": "native_plugin",
        "module_path": "kvfleet.lmcache",
        "class_name": "KvfleetL2Adapter",
        "adapter_params": {"schedulers": pool.get_schedulers(), "namespace": "bench"},
    }
    return json.dumps(adapter)


def test_lmcache_verifies_a_round_trip(pool: Cluster) -> None:
    command = [
        sys.executable,
        "-m",
        "lmcache.cli.main",
        "bench",
        "l2",
        "--no-skip-verify",
    ]
    flags = [
        "--l2-adapter",
        build_adapter_config(pool),
        "--in-flight",
        "2",
        "--data-size-kb",
        "1024",
    ]
    result = subprocess.run(
        [*command, *flags], capture_output=True, text=True, check=False
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert "All 64 keys" in result.stdout, result.stdout


def wait_for_completion(adapter: KvfleetL2Adapter, operation_id: int) -> Completion:
    assert select.select([adapter.event_fd()], [], [], 60)[0]
    (completion,) = adapter.drain_completions()
    assert completion[0] == operation_id
    return completion


def test_other_sizes_and_namespaces_are_misses(pool: Cluster) -> None:
    writer, other = (
        KvfleetL2Adapter(name, schedulers=pool.get_schedulers()) for name in "ab"
    )
    values = [memoryview(b"four")] * 3
    assert wait_for_completion(writer, writer.submit_batch_set("xyz", values))[1]
    buffers = [memoryview(bytearray(size)) for size in (4, 5, 3, 4)]
    results = wait_for_completion(writer, writer.submit_batch_get("xyzw", buffers))[3]
    assert (results, buffers[0]) == ([True, False, False, False], b"four")
    assert wait_for_completion(writer, writer.submit_batch_exists("xw"))[3] == [
        True,
        False,
    ]
    assert wait_for_completion(other, other.submit_batch_exists("x"))[3] == [False]
    writer.close()
    other.close()


def test_the_adapter_starts_while_the_pool_is_down(pool: Cluster) -> None:
    def store_value() -> bool:
        return wait_for_completion(
            adapter, adapter.submit_batch_set("x", [memoryview(b"x")])
        )[1]

    with pause_processes([node["pid"] for node in pool.get_nodes("scheduler")]):
        adapter = KvfleetL2Adapter(
            "down", schedulers=pool.get_schedulers(), timeout=0.2
        )
        assert not store_value()
    wait_until("the adapter connects", store_value)
    adapter.close()
