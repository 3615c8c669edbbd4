"""Requests that are queued, running or preempted during a weight reload."""

from unittest.mock import Mock

import pytest
from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from lmcache.integration.vllm.lmcache_mp_metadata import (
    LMCacheMPRequestMetadata,
    LMCacheMPRequestState,
)
from test_vllm_configuration import base_config, config  # noqa: F401
from test_vllm_requests import (  # noqa: F401
    BLOCK_TOKENS,
    MockEngine,
    build_request,
    pool_config,
)
from test_vllm_steps import lmcache_scheduler, wait_for_tracker  # noqa: F401
from vllm.v1.request import Request, RequestStatus


@pytest.fixture
def engine(pool_config) -> MockEngine:  # noqa: F811
    return MockEngine(pool_config)


@pytest.fixture
def scheduler(lmcache_scheduler):  # noqa: F811
    return lmcache_scheduler


def test_a_running_request_saves_nothing_after_a_reload(engine: MockEngine) -> None:
    engine.start_request(request := build_request())
    engine.scheduler.prepare_weight_reload()
    engine.finish_request(request)
    assert engine.rank._get_connector_metadata().saves == []
    assert engine.count_loadable_blocks(later_request := build_request()) == 0
    assert request.block_hashes[0] != later_request.block_hashes[0]


@pytest.mark.parametrize("preemption_count", [0, 1])
def test_a_request_without_blocks_gets_the_new_keys(
    engine: MockEngine, preemption_count: int
) -> None:
    engine.start_request(request := build_request())
    for _ in range(2):
        old_hash = request.block_hashes[0]
        engine.scheduler.prepare_weight_reload()
        request.num_preemptions += preemption_count
        assert engine.wait_for_lookup(request) == 0
        assert request.block_hashes[0] != old_hash
    engine.finish_request(request)
    assert engine.count_loadable_blocks(later_request := build_request()) == 3
    assert request.block_hashes == later_request.block_hashes


def test_a_reset_that_keeps_vllms_cache_saves_no_old_block(engine: MockEngine) -> None:
    engine.start_request(request := build_request())
    engine.scheduler._kv_cache_manager.usage = 0.5
    engine.scheduler.reset_cache()
    engine.finish_request(request)
    assert engine.count_loadable_blocks(later_request := build_request()) == 0
    assert request.block_hashes[0] != later_request.block_hashes[0]


def test_a_reset_of_an_idle_engine_keeps_the_block_hashes(engine: MockEngine) -> None:
    engine.start_request(request := build_request())
    engine.finish_request(request)
    engine.scheduler._kv_cache_manager.usage = 0.0
    engine.scheduler.reset_cache()
    assert engine.count_loadable_blocks(later_request := build_request()) == 0
    assert request.block_hashes == later_request.block_hashes


def start_request(scheduler) -> Request:
    scheduler.on_new_request(request := build_request())
    wait_for_tracker(scheduler, request)
    return request


def is_storing(tracker) -> bool:
    tracker.allocated_block_ids = {0: [0, 1, 2]}
    tracker.num_scheduled_tokens = 3 * BLOCK_TOKENS
    build_store = LMCacheMPRequestMetadata.GetStoreMetadata
    return build_store(tracker, BLOCK_TOKENS, [BLOCK_TOKENS]) is not None


def test_a_running_lmcache_request_shares_nothing_after_a_reload(scheduler) -> None:
    request = start_request(scheduler)
    scheduler.prepare_weight_reload()
    later_request = start_request(scheduler)
    assert list(map(is_storing, scheduler.request_trackers.values())) == [False, True]
    assert request.block_hashes[0] != later_request.block_hashes[0]


def test_a_running_lmcache_request_stores_nothing_after_a_reset(scheduler) -> None:
    request = start_request(scheduler)
    assert scheduler.reset_cache()
    later_request = start_request(scheduler)
    assert list(map(is_storing, scheduler.request_trackers.values())) == [False, True]
    assert request.block_hashes[0] != later_request.block_hashes[0]


@pytest.mark.parametrize("usage", [0.0, 0.5])
def test_an_lmcache_reset_changes_the_block_hashes_if_vllm_keeps_its_cache(
    scheduler, usage: float
) -> None:
    old_hash = start_request(scheduler).block_hashes[0]
    scheduler.request_trackers.clear()
    scheduler._kv_cache_manager = Mock(usage=usage)
    assert scheduler.reset_cache()
    assert (start_request(scheduler).block_hashes[0] != old_hash) == (usage > 0)


def test_an_lmcache_reset_invalidates_the_hashes_of_deferred_stores(scheduler) -> None:
    old_hash = start_request(scheduler).block_hashes[0]
    scheduler.request_trackers.clear()
    scheduler._kv_cache_manager, scheduler.lazy_offload = Mock(usage=0.0), True
    assert scheduler.reset_cache()
    scheduler.lazy_offload = False
    assert start_request(scheduler).block_hashes[0] != old_hash


@pytest.mark.parametrize("method_name", ["prepare_weight_reload", "reset_cache"])
def test_a_preempted_lmcache_request_gets_the_new_keys(
    scheduler, method_name: str
) -> None:
    request = start_request(scheduler)
    tracker = wait_for_tracker(scheduler, request)
    for _ in range(2):
        old_hash, old_salt = request.block_hashes[0], tracker.cache_salt
        tracker.state = LMCacheMPRequestState.READY
        assert getattr(scheduler, method_name)() is not False
        request.status = RequestStatus.PREEMPTED
        tracker = wait_for_tracker(scheduler, request)
        assert tracker.cache_salt != old_salt and is_storing(tracker)
        assert request.block_hashes[0] != old_hash
        assert request.block_hashes == start_request(scheduler).block_hashes


def test_a_queued_lmcache_request_loads_no_old_objects(
    scheduler, monkeypatch: pytest.MonkeyPatch
) -> None:
    request = start_request(scheduler)
    scheduler.prepare_weight_reload()
    wait_for_tracker(scheduler, request)
    later_request, hit = start_request(scheduler), (BLOCK_TOKENS, True)
    monkeypatch.setattr(
        LMCacheMPConnector, "get_num_new_matched_tokens", lambda *_: hit
    )
    assert scheduler.get_num_new_matched_tokens(request, 0) == (0, False)
    assert scheduler.get_num_new_matched_tokens(later_request, 0) == hit
