"""Local caches after the log has dropped or lost a deletion's record, which restores an earlier epoch."""

import copy
import json
from collections.abc import Iterator
from functools import partial
from unittest.mock import Mock

import pytest
from answers import delete_salt
from harness import Cluster, start_pool, wait_until
from kvfleet import PoolClient
from kvfleet._lazy_client import LazyClient
from kvfleet._scopes import EpochSelector, parse_epoch
from kvfleet.lmcache import KvfleetL2Adapter
from kvfleet.lmcache.adapter import _parse_key
from test_lmcache import build_keys, read_values, store_values, wait_for_completion
from test_vllm_configuration import base_config, config  # noqa: F401
from test_vllm_requests import MockEngine, build_request, pool_config  # noqa: F401
from test_vllm_steps import (  # noqa: F401
    STEP_COUNT,
    call_tools,
    lmcache_scheduler,
    run_client_request,
    search_beams,
    start_front_end,
    store_chunk,
    wait_for_tracker,
)
from vllm.v1.request import Request


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("pool")
    with start_pool(directory, "1GiB", "--set=pool.max_idle_age=10s") as cluster:
        yield cluster


def delete_salt_and_drop_record(pool: Cluster, salt: str) -> None:
    delete_salt(pool, salt)
    client = PoolClient(pool.get_schedulers(), timeout=60)
    wait_until(
        "the record is dropped", lambda: parse_epoch(client.open_scope(salt)) == 0
    )


def get_local_keys(scheduler, salt: str | None) -> tuple[bytes, str]:
    """Return a new request's first hash in vLLM's prefix cache, and its salt in LMCache's L1 tier."""
    scheduler.on_new_request(request := build_request(cache_salt=salt))
    tracker = wait_for_tracker(scheduler, request)
    return request.block_hashes[0], tracker.cache_salt


def test_deleted_blocks_stay_unreachable_in_local_caches(
    pool: Cluster,
    lmcache_scheduler,  # noqa: F811
) -> None:
    get_keys = partial(get_local_keys, lmcache_scheduler)
    deleted_keys, unsalted_keys = get_keys("dropped"), get_keys(None)
    delete_salt_and_drop_record(pool, "dropped")
    keys = get_keys("dropped")
    assert set(keys).isdisjoint(deleted_keys)
    assert (get_keys("dropped"), get_keys(None)) == (keys, unsalted_keys)


@pytest.mark.parametrize("has_cluster_id", [False, True])
def test_a_scheduler_without_the_deletion_restores_no_local_blocks(
    pool: Cluster,
    pool_config,  # noqa: F811
    lmcache_scheduler,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
    has_cluster_id: bool,
) -> None:
    def get_keys() -> set[bytes | str]:
        engine.start_request(request := build_request(cache_salt="stale"))
        return {request.block_hashes[0], *get_local_keys(lmcache_scheduler, "stale")}

    client = PoolClient(pool.get_schedulers(), timeout=60)
    stale_scope = json.loads(client.open_scope("stale"))
    delete_salt(pool, "stale")
    current_scope = json.loads(client.open_scope("stale"))
    # A truncation between the two would change the keys by itself.
    current_scope["position"]["bounds"]["start"] = stale_scope["position"]["bounds"][
        "start"
    ]
    scope, engine = stale_scope, MockEngine(pool_config)
    mock_client = Mock(wraps=client, open_scope=lambda *_, **__: json.dumps(scope))
    monkeypatch.setattr(LazyClient, "get_client", lambda _: mock_client)
    deleted_keys = get_keys()
    scope = current_scope
    get_keys()
    scope = stale_scope
    if not has_cluster_id:
        scope["position"]["cluster"] = None
    keys = get_keys()
    assert keys.isdisjoint(deleted_keys)
    assert get_keys() == keys


def test_answers_to_concurrent_queries_are_no_rollback(pool: Cluster) -> None:
    def open_delayed_scope() -> str:
        scope = client.open_scope(None)
        delete_salt(pool, "unrelated")
        selector.open_scope(lambda: client.open_scope(None))
        return scope

    client, selector = PoolClient(pool.get_schedulers(), timeout=60), EpochSelector()
    assert selector.derive_salt(None, selector.open_scope(open_delayed_scope)) is None


def test_another_tenant_restores_no_local_blocks(tmp_path) -> None:
    def derive_salt(api_key: str) -> str | None:
        client = PoolClient(pool.get_schedulers(), api_key=api_key, timeout=60)
        return selector.derive_salt(
            None, selector.open_scope(lambda: client.open_scope(None))
        )

    selector = EpochSelector()
    setting = 'security.api_keys=[{key = "a", tenant = "first"}, {key = "b", tenant = "second"}]'
    with start_pool(tmp_path, "64MiB", "--set", setting) as pool:
        salts = list(map(derive_salt, "aabba"))
    assert salts[:2] == [None, None] and salts[2] == salts[3]
    assert len(set(salts)) == 3


def test_a_store_that_is_delayed_past_the_retention_revives_nothing(
    pool: Cluster,
    lmcache_scheduler,  # noqa: F811
) -> None:
    def start_requests(chunk_name: str) -> list[str]:
        return [
            build_keys(chunk_name, get_local_keys(lmcache_scheduler, salt)[1])[0]
            for salt in ["outlived", "retained"]
        ]

    adapter = KvfleetL2Adapter("delay", schedulers=pool.get_schedulers(), timeout=60)
    prompt_keys, answer_keys = map(start_requests, "ab")
    wait_for_completion(adapter, adapter.submit_batch_exists(prompt_keys))
    delete_salt_and_drop_record(pool, "outlived")
    for keys in [prompt_keys, answer_keys]:
        # The other salt may be stored, because the deletion does not cover it.
        assert not store_values(adapter, keys)[0]
    later_keys = start_requests("a") + start_requests("b")
    assert read_values(adapter, later_keys)[::2] == [None] * 2
    wait_until("later requests store", lambda: all(store_values(adapter, later_keys)))
    # Only the keys of the L1 tier have changed.
    for earlier_key, later_key in zip(
        prompt_keys + answer_keys, later_keys, strict=True
    ):
        assert earlier_key != later_key
        assert _parse_key(earlier_key).key == _parse_key(later_key).key


@pytest.mark.parametrize("start_steps", [search_beams, call_tools])
def test_steps_that_start_after_their_deletion_record_is_dropped_store_nothing(
    pool: Cluster,
    pool_config,  # noqa: F811
    lmcache_scheduler,  # noqa: F811
    start_steps,
) -> None:
    def store_step(request: Request) -> tuple[int, list[bool]]:
        lmcache_request, engine = copy.copy(request), MockEngine(pool_config)
        lmcache_request.block_hashes = list(request.block_hashes)
        engine.start_request(request)
        engine.finish_request(request)
        lmcache_scheduler.on_new_request(lmcache_request)
        return (
            engine.count_loadable_blocks(build_request(cache_salt=salt)),
            store_chunk(adapter, lmcache_scheduler, lmcache_request, "a"),
        )

    def handle_step(request: Request) -> tuple[int, list[bool]]:
        result = store_step(request)
        if next(step_indices) == 0:
            delete_salt_and_drop_record(pool, salt)
        return result

    salt, step_indices = start_steps.__name__, iter(range(STEP_COUNT))
    adapter = KvfleetL2Adapter("late", schedulers=pool.get_schedulers(), timeout=60)
    first_step, *later_steps = run_client_request(
        start_steps, handle_step, cache_salt=salt
    )
    assert first_step == (3, [True])
    assert later_steps == [(0, [False])] * (STEP_COUNT - 1)
    assert store_step(build_request(cache_salt=salt)) == (3, [True])
