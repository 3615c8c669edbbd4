"""Requests that are aborted between their LMCache lookup and the end of their load."""

from unittest.mock import MagicMock, Mock

import pytest
from kvfleet.vllm.lmcache import LMCacheMPConnector
from lmcache.integration.vllm.vllm_multi_process_adapter import LMCacheMPWorkerAdapter
from test_vllm_configuration import base_config, config  # noqa: F401
from test_vllm_requests import BLOCK_TOKENS, build_request, pool_config  # noqa: F401
from test_vllm_steps import lmcache_scheduler, wait_for_tracker  # noqa: F401


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Known issue: an aborted request's objects stay locked, so they miss after a dropped record",
)
def test_an_aborted_request_releases_its_read_locks(
    lmcache_scheduler,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(LMCacheMPConnector, "_can_store", True, raising=False)
    lmcache_scheduler.on_new_request(request := build_request())
    wait_for_tracker(lmcache_scheduler, request).num_lmcache_hit_tokens = BLOCK_TOKENS
    lmcache_scheduler.request_finished(request, [])
    lmcache_scheduler.scheduler_adapter.free_lookup_locks.assert_called_once()


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Known issue: a disconnect during a load crashes vLLM with LMCache's own connector",
)
def test_the_stock_connector_reports_an_aborted_load_once(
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
    rank = Mock(lazy_offload=False, worker_adapter=adapter)
    sent_ids, received_ids = LMCacheMPConnector.get_finished(rank, {"aborted"})
    assert [*sent_ids, *received_ids] == ["aborted"]
