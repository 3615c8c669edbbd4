"""The L2 adapter under LMCache's own benchmark, which verifies the bytes."""

import select
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import pytest
from answers import delete_salt
from harness import (
    Cluster,
    build_adapter_config,
    pause_processes,
    start_pool,
    wait_until,
)
from kvfleet import PoolClient, UnavailableError
from kvfleet._scopes import RollbackDetector
from kvfleet.lmcache import KvfleetL2Adapter
from kvfleet.lmcache.adapter import Completion
from kvfleet.lmcache.keys import MODEL_NAME_PREFIX, KeySalt
from kvfleet.lmcache.scopes import SERVER_ROLLBACK_FIELD
from lmcache.v1.distributed.api import ObjectKey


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
    # Unlike `select.select`, this accepts descriptors above 1,023.
    poller = select.poll()
    poller.register(adapter.event_fd(), select.POLLIN)
    assert poller.poll(60_000)
    (completion,) = adapter.drain_completions()
    assert completion[0] == operation_id
    return completion


def build_salt(
    pool: Cluster, cache_salt: str = "", adapter_path: str = "", **client_options
) -> str:
    """Return the salt that the connector gives a request that starts now."""

    def open_scope() -> list[str]:
        # A scheduler is not ready for a while after an earlier test's pause.
        with suppress(UnavailableError):
            client = PoolClient(pool.get_schedulers(), timeout=60, **client_options)
            scopes.append(
                detector.open_scope(lambda: client.open_scope(cache_salt or None))
            )
        return scopes

    scopes, detector = [], RollbackDetector(SERVER_ROLLBACK_FIELD)
    wait_until("a scheduler answers", open_scope)
    return KeySalt.from_request(cache_salt, "", adapter_path, scopes[0]).encode()


def build_keys(
    chunk_hashes: str, salt: str, model: str = f"{MODEL_NAME_PREFIX}llama"
) -> list[str]:
    return [f"{model}@00000000@0@{chunk_hash}@{salt}" for chunk_hash in chunk_hashes]


@pytest.mark.parametrize(
    "model", ["llama", "bench-model", "kvfleet:llama", f"{MODEL_NAME_PREFIX}llama"]
)
def test_keys_of_other_connectors_are_refused(
    pool: Cluster, caplog: pytest.LogCaptureFixture, model: str
) -> None:
    adapter = KvfleetL2Adapter("stock", schedulers=pool.get_schedulers())
    # A request chooses the salt. The connector of release 0.4.0 has the prefix, but no generation.
    salt = "plain" if model.startswith(MODEL_NAME_PREFIX) else build_salt(pool)
    keys = build_keys("a", salt, model)
    assert store_values(adapter, keys) == [False]
    assert wait_for_completion(adapter, adapter.submit_batch_exists(keys))[3] == [False]
    assert read_values(adapter, keys) == [None]
    adapter.close()
    for name in [repr(model), "KvfleetLMCacheConnector"]:
        assert caplog.text.count(name) == 3


def test_assume_fixed_weights_is_refused_with_the_upgrade_step(pool: Cluster) -> None:
    with pytest.raises(ValueError, match="was removed.*KvfleetLMCacheConnector"):
        KvfleetL2Adapter(
            "stock", assume_fixed_weights=True, schedulers=pool.get_schedulers()
        )


def test_other_sizes_and_namespaces_are_misses(pool: Cluster) -> None:
    writer, other = (
        KvfleetL2Adapter(name, schedulers=pool.get_schedulers()) for name in "ab"
    )
    values, salt = [memoryview(b"four")] * 3, build_salt(pool)
    assert wait_for_completion(
        writer, writer.submit_batch_set(build_keys("xyz", salt), values)
    )[1]
    buffers = [memoryview(bytearray(size)) for size in (4, 5, 3, 4)]
    results = wait_for_completion(
        writer, writer.submit_batch_get(build_keys("xyzw", salt), buffers)
    )[3]
    assert (results, buffers[0]) == ([True, False, False, False], b"four")
    assert wait_for_completion(
        writer, writer.submit_batch_exists(build_keys("xw", salt))
    )[3] == [
        True,
        False,
    ]
    assert wait_for_completion(other, other.submit_batch_exists(build_keys("x", salt)))[
        3
    ] == [False]
    writer.close()
    other.close()


def store_values(adapter: KvfleetL2Adapter, keys: list[str]) -> list[bool]:
    operation_id = adapter.submit_batch_set(keys, [memoryview(b"four")] * len(keys))
    return wait_for_completion(adapter, operation_id)[3]


def read_values(adapter: KvfleetL2Adapter, keys: list[str]) -> list[bytes | None]:
    buffers = [memoryview(bytearray(4)) for _ in keys]
    results = wait_for_completion(adapter, adapter.submit_batch_get(keys, buffers))[3]
    return [
        bytes(buffer) if is_hit else None
        for buffer, is_hit in zip(buffers, results, strict=True)
    ]


def test_a_deletion_covers_the_objects_and_earlier_lookups_of_its_salt(
    pool: Cluster,
) -> None:
    adapter = KvfleetL2Adapter("salts", schedulers=pool.get_schedulers(), timeout=60)
    salts = [build_salt(pool, salt) for salt in ["x", "y", ""]]
    prompts, answers = ([build_keys(name, salt)[0] for salt in salts] for name in "ab")
    wait_for_completion(adapter, adapter.submit_batch_exists(prompts))
    assert store_values(adapter, prompts) == [True] * 3
    delete_salt(pool, "x")
    assert store_values(adapter, answers) == [False, True, True]
    assert read_values(adapter, prompts + answers) == [None, b"four", b"four"] * 2
    # A request that follows a deletion by less than a scheduler's delay may count as covered.
    time.sleep(0.5)
    prompts[:1] = build_keys("a", build_salt(pool, "x"))
    wait_for_completion(adapter, adapter.submit_batch_exists(prompts))
    assert store_values(adapter, prompts) == [True] * 3
    adapter.close()


def test_a_deletion_covers_a_running_request_beside_a_later_one(pool: Cluster) -> None:
    adapter = KvfleetL2Adapter("overlap", schedulers=pool.get_schedulers(), timeout=60)
    prompt, answer = ([key] for key in build_keys("ab", build_salt(pool, "z")))
    wait_for_completion(adapter, adapter.submit_batch_exists(prompt))
    delete_salt(pool, "z")
    time.sleep(0.5)
    later_prompt = build_keys("c", build_salt(pool, "z"))
    wait_for_completion(adapter, adapter.submit_batch_exists(later_prompt))
    assert store_values(adapter, answer) == [False]
    assert store_values(adapter, later_prompt) == [True]


@pytest.mark.parametrize(
    "flags",
    [
        ["--l1-read-ttl-seconds", "4", "--l1-write-ttl-seconds=4"],
        ["--l1-manager", '{"read_ttl_seconds": 4}', "--l1-manager", "{}"],
        ['--l1-manager={"write_ttl_seconds": 4}'],
    ],
)
def test_memory_is_not_used_after_its_lock_has_expired(
    pool: Cluster, monkeypatch: pytest.MonkeyPatch, flags: list[str]
) -> None:
    monkeypatch.setattr(sys, "argv", ["lmcache", "server", *flags])
    writer, reader = (
        KvfleetL2Adapter("locks", schedulers=pool.get_schedulers(), timeout=60)
        for _ in range(2)
    )
    stored_key, queued_key = ([key] for key in build_keys("ab", build_salt(pool)))
    wait_until("the value is stored", lambda: store_values(reader, stored_key)[0])
    source, destination = (memoryview(bytearray(b"four")) for _ in range(2))
    with pause_processes([node["pid"] for node in pool.get_nodes("prefill", "decode")]):
        # The first calls occupy every thread, so the last one stays in the queue.
        store_id = writer.submit_batch_set(queued_key * 17, [source] * 17)
        load_id = reader.submit_batch_get(stored_key, [destination])
        time.sleep(4)
        source[:] = destination[:] = b"next"
    wait_for_completion(reader, load_id)
    is_stored = wait_for_completion(writer, store_id)[3][-1]
    assert (bytes(destination), is_stored) == (b"next", False)
    assert read_values(writer, queued_key) != [b"next"]
    reader.close()
    writer.close()


def test_lookups_do_not_queue_behind_failed_ones(
    pool: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    adapter = KvfleetL2Adapter(
        "backlog", schedulers=pool.get_schedulers(), thread_count=16
    )
    get_client, salt = Mock(wraps=adapter._pool.get_client), build_salt(pool)
    monkeypatch.setattr(adapter._pool, "get_client", get_client)
    with pause_processes([node["pid"] for node in pool.get_nodes("scheduler")]):
        for _ in range(100):
            adapter.submit_batch_exists(build_keys("a", salt))
        adapter.close()
    assert get_client.call_count < 100


def test_the_adapter_starts_while_the_pool_is_down(pool: Cluster) -> None:
    def store_value() -> bool:
        return wait_for_completion(
            adapter, adapter.submit_batch_set(build_keys("x", salt), [memoryview(b"x")])
        )[1]

    salt = build_salt(pool)
    with pause_processes([node["pid"] for node in pool.get_nodes("scheduler")]):
        adapter = KvfleetL2Adapter(
            "down", schedulers=pool.get_schedulers(), timeout=0.2
        )
        assert not store_value()
    wait_until("the adapter connects", store_value)
    adapter.close()


def test_the_api_key_may_come_from_the_environment(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("KVFLEET_API_KEY", "key")
    setting = 'security.api_keys=[{key = "key", tenant = "a"}]'
    with start_pool(tmp_path, "64MiB", "--set", setting) as pool:
        adapter = KvfleetL2Adapter("key", schedulers=pool.get_schedulers(), timeout=60)
        salt = build_salt(pool, api_key="key")
        assert store_values(adapter, build_keys("a", salt)) == [True]
        adapter.close()


@pytest.mark.parametrize("cache_salt", ["", "plain"])
def test_objects_that_release_0_4_0_stored_are_found(
    pool: Cluster, cache_salt: str
) -> None:
    adapter = KvfleetL2Adapter("old", schedulers=pool.get_schedulers(), timeout=60)
    client = adapter._pool.get_client()
    key = f"lmcache:3:oldkvfleet2:epoch:llama@00000000@0@a@{cache_salt}".removesuffix(
        "@"
    )
    client.with_scope(client.open_scope(cache_salt or None)).put([key], 0, [b"four"])
    assert read_values(adapter, build_keys("a", build_salt(pool, cache_salt))) == [
        b"four"
    ]


def test_lmcache_accepts_and_separates_the_encoding_of_any_salt(pool: Cluster) -> None:
    cache_salts = [
        "",
        "a-b\n",
        "a" * 64,
        "a" * 65,
        "a" * 1024,
        "a@b",
        "a/b",
        "a\\b",
        "a\0b",
    ]
    cache_salts.append(KeySalt.decode(build_salt(pool, "a@b")).pool_salt)
    keys = [
        ObjectKey(b"a", "model", 0, cache_salt=build_salt(pool, salt))
        for salt in cache_salts
    ]
    assert len({KeySalt.decode(key.cache_salt).pool_salt for key in keys}) == len(keys)
