"""Local caches after the log has dropped or lost a deletion's record, which restores an earlier epoch."""

import copy
import json
import time
from collections.abc import Iterator
from unittest.mock import MagicMock, Mock

import pytest
import torch
from answers import delete_salt
from harness import Cluster, start_pool, wait_until
from kvfleet import PoolClient
from kvfleet._lazy_client import LazyClient
from kvfleet._scopes import EpochSelector, parse_epoch
from kvfleet.lmcache import LOCAL_SALT_PREFIX, KvfleetL2Adapter
from kvfleet.vllm.lmcache_stores import StoreGuard
from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from lmcache.v1.distributed.api import MemoryLayoutDesc, ObjectKey
from lmcache.v1.distributed.config import L1ManagerConfig, L1MemoryManagerConfig
from lmcache.v1.distributed.error import L1Error
from lmcache.v1.distributed.l1_manager.dram import DramL1Manager
from lmcache.v1.multiprocess.modules.management import ManagementModule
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


@pytest.fixture
def l1_manager(monkeypatch: pytest.MonkeyPatch) -> Iterator[DramL1Manager]:
    memory_config = L1MemoryManagerConfig(1 << 20, use_lazy=False, shm_name="")
    manager = DramL1Manager(L1ManagerConfig(memory_config))
    context = Mock(storage_manager=Mock(_l1_managers=[manager]))
    monkeypatch.setattr(ManagementModule, "_ctx", context, raising=False)
    yield manager
    manager.close()


def reserve_writes(manager: DramL1Manager, keys: list[ObjectKey]) -> None:
    layout = MemoryLayoutDesc([torch.Size([4])], [torch.uint8])
    manager.reserve_write(keys, [False] * len(keys), layout)


def find_objects(manager: DramL1Manager, keys: list[ObjectKey]) -> list[ObjectKey]:
    results = manager.reserve_read(keys)
    found_keys = [key for key in keys if results[key][0] == L1Error.SUCCESS]
    manager.finish_read(found_keys)
    return found_keys


def test_deleted_blocks_stay_unreachable_in_local_caches(
    pool: Cluster,
    lmcache_scheduler,  # noqa: F811
    l1_manager: DramL1Manager,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def get_first_hash(salt: str | None) -> bytes:
        request = build_request(cache_salt=salt)
        lmcache_scheduler.on_new_request(request)
        assert wait_for_tracker(lmcache_scheduler, request).cache_salt == (salt or "")
        return request.block_hashes[0]

    keys = [
        ObjectKey(bytes([index]), "model", 0, cache_salt="dropped")
        for index in range(3)
    ]
    unlocked_key, read_key, write_key = keys
    reserve_writes(l1_manager, keys)
    l1_manager.finish_write([unlocked_key, read_key])
    l1_manager.reserve_read([read_key])
    monkeypatch.setattr(l1_manager, "clear", clear_l1 := Mock(wraps=l1_manager.clear))
    deleted_hash, unsalted_hash = get_first_hash("dropped"), get_first_hash(None)
    clear_l1.assert_not_called()
    delete_salt(pool, "dropped")
    client = PoolClient(pool.get_schedulers(), timeout=60)
    wait_until(
        "the record is dropped", lambda: parse_epoch(client.open_scope("dropped")) == 0
    )
    assert deleted_hash != get_first_hash("dropped") == get_first_hash("dropped")
    assert get_first_hash(None) == unsalted_hash
    get_first_hash("dropped")
    clear_l1.assert_called_once()

    l1_manager.finish_write([write_key])
    assert find_objects(l1_manager, keys) == []
    assert l1_manager.unsafe_read([read_key])[read_key][0] == L1Error.SUCCESS
    l1_manager.finish_read([read_key])
    assert find_objects(l1_manager, keys) == []
    reserve_writes(l1_manager, keys)
    l1_manager.finish_write(keys)
    assert find_objects(l1_manager, keys) == keys


@pytest.mark.parametrize("has_cluster_id", [False, True])
def test_a_scheduler_without_the_deletion_restores_no_local_blocks(
    pool: Cluster,
    pool_config,  # noqa: F811
    lmcache_scheduler,  # noqa: F811
    l1_manager: DramL1Manager,
    monkeypatch: pytest.MonkeyPatch,
    has_cluster_id: bool,
) -> None:
    def get_first_hashes() -> set[bytes]:
        requests = [build_request(cache_salt="stale") for _ in range(2)]
        engine.start_request(requests[0])
        lmcache_scheduler.on_new_request(requests[1])
        wait_for_tracker(lmcache_scheduler, requests[1])
        return {request.block_hashes[0] for request in requests}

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
    deleted_hashes, keys = (
        get_first_hashes(),
        [ObjectKey(b"a", "model", 0, cache_salt="stale")],
    )
    reserve_writes(l1_manager, keys)
    l1_manager.finish_write(keys)
    scope = current_scope
    get_first_hashes()
    assert find_objects(l1_manager, keys) == keys
    scope = stale_scope
    if not has_cluster_id:
        scope["position"]["cluster"] = None
    hashes = get_first_hashes()
    assert hashes.isdisjoint(deleted_hashes)
    assert find_objects(l1_manager, keys) == []
    assert get_first_hashes() == hashes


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


def build_store_salts(
    scheduler, requests: list[Request], monkeypatch: pytest.MonkeyPatch
) -> list[str]:
    """Return the salts with which the ranks store a chunk of each request."""
    stores = [
        Mock(
            request_id=request.request_id,
            direction="STORE",
            cache_salt=scheduler.request_trackers[request.request_id].cache_salt,
        )
        for request in requests
    ]
    monkeypatch.setattr(
        LMCacheMPConnector, "build_connector_meta", lambda *_: Mock(requests=stores)
    )
    step = scheduler.build_connector_meta(MagicMock())
    return [store.cache_salt for store in step.requests]


def test_a_request_that_outlives_its_deletion_record_stores_no_shared_object(
    pool: Cluster,
    lmcache_scheduler,  # noqa: F811
    l1_manager: DramL1Manager,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def start_request(salt: str | None) -> Request:
        lmcache_scheduler.on_new_request(request := build_request(cache_salt=salt))
        wait_for_tracker(lmcache_scheduler, request)
        return request

    requests = [start_request("outlived"), start_request(None)]
    delete_salt(pool, "outlived")
    client = PoolClient(pool.get_schedulers(), timeout=60)
    wait_until(
        "the record is dropped", lambda: parse_epoch(client.open_scope("outlived")) == 0
    )
    # The engine must learn of the truncation without a new request.
    salts = build_store_salts(lmcache_scheduler, requests, monkeypatch)
    assert salts[0].startswith(LOCAL_SALT_PREFIX) and salts[1] == ""
    monkeypatch.setattr("kvfleet.vllm.lmcache_stores._SCOPE_LIFETIME_SECONDS", 0)
    monkeypatch.setattr("kvfleet.vllm.lmcache_stores._CHECK_TIMEOUT_SECONDS", 60)
    requests.append(start_request("outlived"))
    salts = build_store_salts(lmcache_scheduler, requests, monkeypatch)
    assert salts[0].startswith(LOCAL_SALT_PREFIX) and salts[1:] == ["", "outlived"]


def test_a_failed_store_check_is_repeated_only_after_a_new_scope(pool: Cluster) -> None:
    selector, client = EpochSelector(), PoolClient(pool.get_schedulers(), timeout=60)
    scope = selector.open_scope(lambda: client.open_scope("outage"))
    open_scope = Mock(side_effect=[None, scope])
    guard, start_time = StoreGuard(selector, open_scope), time.monotonic() - 60
    guard.record_scope("old", "outage", scope, start_time)
    for _ in range(2):
        assert guard.find_outdated_requests({"old"}) == {"old"}
    open_scope.assert_called_once()
    guard.record_scope("new", "outage", scope, start_time)
    assert guard.find_outdated_requests({"old", "unknown"}) == {"unknown"}


@pytest.mark.parametrize("start_steps", [search_beams, call_tools])
def test_steps_that_start_after_their_deletion_record_is_dropped_store_nothing(
    pool: Cluster,
    pool_config,  # noqa: F811
    lmcache_scheduler,  # noqa: F811
    l1_manager: DramL1Manager,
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
        if not request.trace_headers:
            delete_salt(pool, salt)
            wait_until(
                "the record is dropped",
                lambda: parse_epoch(client.open_scope(salt)) == 0,
            )
        return result

    salt, client = start_steps.__name__, PoolClient(pool.get_schedulers(), timeout=60)
    adapter = KvfleetL2Adapter("late", schedulers=pool.get_schedulers(), timeout=60)
    first_step, *later_steps = run_client_request(
        start_steps, handle_step, cache_salt=salt
    )
    assert first_step == (3, [True])
    assert later_steps == [(0, [False])] * (STEP_COUNT - 1)
    assert store_step(build_request(cache_salt=salt)) == (3, [True])


def test_store_checks_resume_without_a_new_request(
    pool: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    selector, client = EpochSelector(), PoolClient(pool.get_schedulers(), timeout=60)
    scope = selector.open_scope(lambda: client.open_scope("batch"))
    check_times, now = [], 0

    def open_scope(*_) -> str | None:
        check_times.append(now)
        return scope if now >= 100 else None

    monkeypatch.setattr("kvfleet.vllm.lmcache_stores.time", Mock(monotonic=lambda: now))
    guard = StoreGuard(selector, open_scope)
    guard.record_scope("queued", "batch", scope, -60)
    for now in range(128):
        assert bool(guard.find_outdated_requests({"queued"})) == (now < 126)
    assert check_times == [0, 2, 6, 14, 30, 62, 94, 126]
