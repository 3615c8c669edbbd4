"""The L2 adapter under LMCache's own benchmark, which verifies the bytes."""

import json
import select
import subprocess
import sys

import pytest
from harness import Cluster, pause_processes, wait_until
from kvfleet.lmcache import MODEL_NAME_PREFIX, Completion, KvfleetL2Adapter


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


def build_keys(
    chunk_hashes: str, model: str = f"{MODEL_NAME_PREFIX}llama"
) -> list[str]:
    return [f"{model}@00000000@0@{chunk_hash}" for chunk_hash in chunk_hashes]


@pytest.mark.parametrize("model", ["llama", "bench-model"])
def test_keys_of_other_connectors_need_fixed_weights(
    pool: Cluster, caplog: pytest.LogCaptureFixture, model: str
) -> None:
    strict, permissive = (
        KvfleetL2Adapter("stock", schedulers=pool.get_schedulers(), **options)
        for options in [{}, {"assume_fixed_weights": True}]
    )
    # A request chooses the salt, which is a key's last field.
    keys = [f"{key}@{MODEL_NAME_PREFIX}" for key in build_keys("a", model)]
    for adapter, is_accepted in [(permissive, True), (strict, False)]:
        buffer = memoryview(bytearray(4))
        for submit, arguments in [
            (adapter.submit_batch_set, [keys, [memoryview(b"four")]]),
            (adapter.submit_batch_exists, [keys]),
            (adapter.submit_batch_get, [keys, [buffer]]),
        ]:
            assert wait_for_completion(adapter, submit(*arguments))[3] == [is_accepted]
        assert (buffer == b"four") == is_accepted
        adapter.close()
    for name in [repr(model), "KvfleetLMCacheConnector", "assume_fixed_weights"]:
        assert name in caplog.text


def test_a_string_does_not_enable_assume_fixed_weights(pool: Cluster) -> None:
    with pytest.raises(TypeError, match="assume_fixed_weights must be true or false"):
        KvfleetL2Adapter(
            "stock", assume_fixed_weights="false", schedulers=pool.get_schedulers()
        )


def test_other_sizes_and_namespaces_are_misses(pool: Cluster) -> None:
    writer, other = (
        KvfleetL2Adapter(name, schedulers=pool.get_schedulers()) for name in "ab"
    )
    values = [memoryview(b"four")] * 3
    assert wait_for_completion(
        writer, writer.submit_batch_set(build_keys("xyz"), values)
    )[1]
    buffers = [memoryview(bytearray(size)) for size in (4, 5, 3, 4)]
    results = wait_for_completion(
        writer, writer.submit_batch_get(build_keys("xyzw"), buffers)
    )[3]
    assert (results, buffers[0]) == ([True, False, False, False], b"four")
    assert wait_for_completion(writer, writer.submit_batch_exists(build_keys("xw")))[
        3
    ] == [
        True,
        False,
    ]
    assert wait_for_completion(other, other.submit_batch_exists(build_keys("x")))[
        3
    ] == [False]
    writer.close()
    other.close()


def test_the_adapter_starts_while_the_pool_is_down(pool: Cluster) -> None:
    def store_value() -> bool:
        return wait_for_completion(
            adapter, adapter.submit_batch_set(build_keys("x"), [memoryview(b"x")])
        )[1]

    with pause_processes([node["pid"] for node in pool.get_nodes("scheduler")]):
        adapter = KvfleetL2Adapter(
            "down", schedulers=pool.get_schedulers(), timeout=0.2
        )
        assert not store_value()
    wait_until("the adapter connects", store_value)
    adapter.close()
