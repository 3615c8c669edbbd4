"""Requests whose LMCache hit vLLM computes again."""

from functools import partial
from unittest.mock import MagicMock, Mock

import pytest
from kvfleet._vllm_plugin import register_hooks
from kvfleet.vllm.lmcache import KvfleetLMCacheConnector, LMCacheMPConnector
from test_vllm_configuration import base_config, config  # noqa: F401
from test_vllm_requests import BLOCK_TOKENS, build_request, pool_config  # noqa: F401
from test_vllm_steps import lmcache_scheduler, wait_for_tracker  # noqa: F401
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1
from vllm.distributed.kv_transfer.kv_connector.v1.lmcache_mp_connector import (
    LMCacheMPConnectorUpstream,
)
from vllm.v1.core.sched.output import SchedulerOutput


def run_prefill_steps(
    scheduler,
    build_metadata,
    request,
    first_computed_count: int,
    monkeypatch: pytest.MonkeyPatch,
) -> list[list[int]]:
    """Return the end of each step's stores, in chunks. The lookup of `request` has hit one chunk."""
    monkeypatch.setattr(LMCacheMPConnector, "_report_block_allocation_deltas", Mock())
    vars(scheduler).update(
        _can_store=True,
        _save_decode_cache=False,
        _group_tokens_per_block=[BLOCK_TOKENS],
        _mamba_relocation_window=0,
    )
    scheduler.scheduler_adapter.lmcache_tokens_per_chunk = BLOCK_TOKENS
    tracker = scheduler._get_or_create_request_tracker(request)
    request_id = request.request_id
    if isinstance(scheduler, LMCacheMPConnectorUpstream):
        tracker.num_stored_blocks = tracker.num_lmcache_hit_blocks = 1
        tracker.allocated_block_ids = [0, 1, 2, 3, 4]
    else:
        tracker.num_stored_tokens = tracker.num_lmcache_hit_tokens = BLOCK_TOKENS
        tracker.allocated_block_ids = {0: [0, 1, 2, 3, 4]}
    # Each step ends inside a block.
    step_tokens, stored_ends = BLOCK_TOKENS + 1, []
    for step_index in range(3):
        computed_count = first_computed_count + step_index * step_tokens
        output = SchedulerOutput.make_empty()
        output.num_scheduled_tokens = {request_id: step_tokens}
        if step_index == 0:
            output.scheduled_new_reqs = [
                Mock(req_id=request_id, num_computed_tokens=computed_count)
            ]
        else:
            cached = output.scheduled_cached_reqs
            cached.req_ids, cached.new_block_ids = [request_id], [None]
            cached.num_computed_tokens = [computed_count]
        stores = build_metadata(output).requests
        stored_ends.append([store.op.end // BLOCK_TOKENS for store in stores])
    return stored_ends


@pytest.mark.parametrize(
    ("connector_class", "first_computed_count", "expected_ends"),
    [
        pytest.param(KvfleetLMCacheConnector, 0, [[], [2], [3]], id="discarded hit"),
        pytest.param(
            KvfleetLMCacheConnector, BLOCK_TOKENS, [[2], [3], [4]], id="loaded hit"
        ),
        pytest.param(
            LMCacheMPConnector,
            0,
            [[], [2], [3]],
            id="stock connector without the plugin",
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="Known issue: without the plugin, LMCache's own connector counts a discarded hit as computed",
            ),
        ),
    ],
)
def test_a_chunk_is_stored_in_the_step_that_completes_it(
    lmcache_scheduler,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
    connector_class: type,
    first_computed_count: int,
    expected_ends: list[list[int]],
) -> None:
    scheduler = lmcache_scheduler
    scheduler.on_new_request(request := build_request(5))
    wait_for_tracker(scheduler, request)
    build_metadata = partial(connector_class.build_connector_meta, scheduler)
    stored_ends = run_prefill_steps(
        scheduler, build_metadata, request, first_computed_count, monkeypatch
    )
    assert stored_ends == expected_ends


def apply_plugin(connector, monkeypatch: pytest.MonkeyPatch) -> Mock:
    """Pass `connector` through vLLM's factory, and return the mock of `observe_preemptions`."""
    connector_class = Mock(__name__="Connector", return_value=connector)
    monkeypatch.setattr(
        KVConnectorFactory, "get_connector_class", lambda _: connector_class
    )
    monkeypatch.setattr(
        "kvfleet._vllm_preemptions.observe_preemptions", observe := Mock()
    )
    register_hooks()
    KVConnectorFactory.create_connector(Mock(), Mock(), None)
    return observe


def build_stock_scheduler(connector_class: type = LMCacheMPConnector):
    scheduler = object.__new__(connector_class)
    vars(scheduler).update(
        request_trackers={},
        lazy_offload=False,
        vllm_block_size=BLOCK_TOKENS,
        _vllm_config=Mock(),
        # No server tells it whether the pool is used.
        scheduler_adapter=Mock(req_clients={}, num_blocks_per_chunk=lambda: 1),
    )
    return scheduler


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize(
    "connector_class", [LMCacheMPConnector, LMCacheMPConnectorUpstream]
)
@pytest.mark.parametrize(
    ("first_computed_count", "expected_ends"),
    [(0, [[], [2], [3]]), (BLOCK_TOKENS, [[2], [3], [4]])],
)
def test_the_plugin_corrects_every_stock_connector(
    monkeypatch: pytest.MonkeyPatch,
    first_computed_count: int,
    expected_ends: list[list[int]],
    connector_class: type,
    is_nested: bool,
) -> None:
    # vLLM's copy passes the fields of an older release of LMCache.
    monkeypatch.setattr(
        f"{LMCacheMPConnectorUpstream.__module__}.LoadStoreOp", MagicMock
    )
    scheduler = build_stock_scheduler(connector_class)
    connector = Mock(sub_connectors=[scheduler]) if is_nested else scheduler
    observe_preemptions = apply_plugin(connector, monkeypatch)
    stored_ends = run_prefill_steps(
        scheduler,
        scheduler.build_connector_meta,
        build_request(5),
        first_computed_count,
        monkeypatch,
    )
    assert stored_ends == expected_ends
    observe_preemptions.assert_called()
    assert type(scheduler).__name__ == connector_class.__name__


def test_the_plugin_changes_no_other_connector(monkeypatch: pytest.MonkeyPatch) -> None:
    methods = dict.fromkeys(KVConnectorBase_V1.__abstractmethods__)
    connector_class = type("OtherConnector", (KVConnectorBase_V1,), methods)
    connector = build_stock_scheduler(connector_class)
    apply_plugin(connector, monkeypatch).assert_not_called()
    assert type(connector) is connector_class


@pytest.mark.parametrize("attributes", [{}, {"request_trackers": {"id": object()}}])
def test_the_plugin_accepts_an_unknown_release_of_lmcache(
    monkeypatch: pytest.MonkeyPatch, attributes: dict[str, object]
) -> None:
    metadata = object()
    methods = dict.fromkeys(KVConnectorBase_V1.__abstractmethods__, lambda *_: metadata)
    connector = object.__new__(
        type("LMCacheMPConnector", (KVConnectorBase_V1,), methods | attributes)
    )
    apply_plugin(connector, monkeypatch)
    output = SchedulerOutput.make_empty()
    output.scheduled_new_reqs = [Mock(req_id="id", num_computed_tokens=0)]
    assert connector.build_connector_meta(output) is metadata


def test_a_request_that_reads_no_cache_waits_for_its_lookup(
    lmcache_scheduler,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    lmcache_scheduler.on_new_request(request := build_request())
    wait_for_tracker(lmcache_scheduler, request)
    request.skip_reading_prefix_cache = True
    monkeypatch.setattr(LMCacheMPConnector, "build_connector_meta", MagicMock())
    monkeypatch.setattr(
        LMCacheMPConnector, "get_num_new_matched_tokens", lambda *_: (None, True)
    )
    assert lmcache_scheduler.get_num_new_matched_tokens(request, 0)[0] is None
    assert not request.skip_reading_prefix_cache
    lmcache_scheduler.build_connector_meta(MagicMock())
    assert request.skip_reading_prefix_cache
