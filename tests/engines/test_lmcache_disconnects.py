"""Requests that are aborted between their LMCache lookup and the end of their load."""

from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest
from harness import wait_until
from kvfleet.vllm.lmcache import KvfleetLMCacheConnector
from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from lmcache.integration.vllm.vllm_multi_process_adapter import LMCacheMPWorkerAdapter
from test_vllm_configuration import base_config, config  # noqa: F401
from test_vllm_requests import BLOCK_TOKENS, build_request, pool_config  # noqa: F401
from test_vllm_steps import lmcache_scheduler, wait_for_tracker  # noqa: F401
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole

# `lmcache_scheduler` replaces this method.
LOOK_UP_TOKENS = LMCacheMPConnector.get_num_new_matched_tokens


def test_an_aborted_request_releases_its_read_locks(
    lmcache_scheduler,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(LMCacheMPConnector, "_can_store", True, raising=False)
    lmcache_scheduler.on_new_request(request := build_request())
    wait_for_tracker(lmcache_scheduler, request).num_lmcache_hit_tokens = BLOCK_TOKENS
    lmcache_scheduler.request_finished(request, [])
    lmcache_scheduler.scheduler_adapter.free_lookup_locks.assert_called_once()


def test_a_request_that_is_aborted_during_its_lookup_releases_its_locks_afterwards(
    lmcache_scheduler,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    scheduler, adapter = lmcache_scheduler, lmcache_scheduler.scheduler_adapter
    scheduler.on_new_request(request := build_request())
    wait_for_tracker(scheduler, request)
    monkeypatch.setattr(
        LMCacheMPConnector, "get_num_new_matched_tokens", LOOK_UP_TOKENS
    )
    monkeypatch.setattr(LMCacheMPConnector, "build_connector_meta", MagicMock())
    vars(scheduler).update(
        _can_store=True,
        _role=KVConnectorRole.SCHEDULER,
        _hit_alignment_tokens=BLOCK_TOKENS,
        _reserve_last_token_for_lookup=False,
        _connector_stats=Mock(),
    )
    adapter.lmcache_tokens_per_chunk = BLOCK_TOKENS
    adapter.check_lookup_result.return_value = None
    assert scheduler.get_num_new_matched_tokens(request, 0)[0] is None
    assert scheduler.request_finished(request, [])[0]
    scheduler.build_connector_meta(MagicMock())
    assert scheduler.has_pending_push_work()
    adapter.free_lookup_locks.assert_not_called()
    adapter.end_session.assert_not_called()

    adapter.check_lookup_result.return_value = 2 * BLOCK_TOKENS
    for _ in range(2):
        scheduler.build_connector_meta(MagicMock())
    adapter.free_lookup_locks.assert_called_once()
    assert adapter.free_lookup_locks.call_args.kwargs["end"] == 2 * BLOCK_TOKENS
    adapter.end_session.assert_called_once()
    assert not scheduler.has_pending_push_work() and not scheduler.request_trackers

    adapter.check_lookup_result.return_value = None
    scheduler.on_new_request(request := build_request())
    wait_until(
        "the lookup starts",
        lambda: scheduler.get_num_new_matched_tokens(request, 0) == (None, True),
    )
    scheduler.request_finished(request, [])
    scheduler.on_new_request(build_request(request_id=request.request_id))
    assert not scheduler.has_pending_push_work() and not scheduler.request_trackers


def test_an_aborted_load_is_reported_once(
    lmcache_scheduler,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """vLLM frees the request at the first report, and fails an assertion at the second."""
    monkeypatch.setattr(LMCacheMPWorkerAdapter, "is_healthy", True)
    adapter = object.__new__(LMCacheMPWorkerAdapter)
    vars(adapter).update(
        dispatcher=None,
        store_futures={},
        retrieve_futures={"aborted": (Mock(), [0])},
        retrieve_events={},
        _dropped_retrieves=set(),
        finished_stores=set(),
        previously_finished=set(),
        _returned_finished=set(),
        request_telemetry=Mock(),
        model_name="model",
        parallel_strategy=MagicMock(),
    )
    scheduler, rank = lmcache_scheduler, object.__new__(KvfleetLMCacheConnector)
    rank.lazy_offload, rank.worker_adapter = False, adapter
    for connector in [scheduler, rank]:
        connector._can_store = True
    load = Mock(request_id="aborted", direction="RETRIEVE")
    steps = [SimpleNamespace(requests=[load]), SimpleNamespace(requests=[])]
    monkeypatch.setattr(
        LMCacheMPConnector, "build_connector_meta", Mock(side_effect=steps)
    )
    scheduler.build_connector_meta(MagicMock())
    scheduler.request_finished(build_request(request_id="aborted"), [])
    rank.bind_connector_metadata(scheduler.build_connector_meta(MagicMock()))
    sent_ids, received_ids = rank.get_finished({"aborted"})
    assert [*sent_ids, *received_ids] == ["aborted"]
