"""Requests whose LMCache hit vLLM computes again."""

import threading
from functools import partial
from unittest.mock import MagicMock, Mock

import pytest
from harness import Cluster
from kvfleet._lmcache_counts import guard_stock_connector
from kvfleet._vllm_plugin import register_hooks
from kvfleet.lmcache import KvfleetL2Adapter
from kvfleet.vllm.lmcache import KvfleetLMCacheConnector, LMCacheMPConnector
from lmcache.integration.vllm.vllm_multi_process_adapter import HeartbeatThread
from lmcache.v1.multiprocess.engine_context import LayoutDescRegistry
from lmcache.v1.multiprocess.ext_server_module import build_server_module_router
from lmcache.v1.multiprocess.futures import MessagingFuture
from lmcache.v1.multiprocess.modules.management import ManagementModule
from test_vllm_configuration import base_config, config  # noqa: F401
from test_vllm_requests import BLOCK_TOKENS, build_request, pool_config  # noqa: F401
from test_vllm_steps import lmcache_scheduler, wait_for_tracker  # noqa: F401
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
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


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize(
    ("assume_fixed_weights", "does_server_answer"),
    [(True, True), (False, True), (False, False)],
)
def test_the_plugin_corrects_the_stock_connector_only_if_it_stores_in_the_pool(
    pool: Cluster,
    monkeypatch: pytest.MonkeyPatch,
    assume_fixed_weights: bool,
    does_server_answer: bool,
    is_nested: bool,
    is_restarted: bool,
) -> None:
    def call_server(request) -> MessagingFuture:
        future = MessagingFuture()
        if does_server_answer and not is_restarted:
            future.set_result(router.server_module_call(request))
        return future

    # The adapter replaces these for the whole process.
    monkeypatch.setattr(ManagementModule, "answer_kvfleet_probe", None, raising=False)
    monkeypatch.setattr(LayoutDescRegistry, "register", LayoutDescRegistry.register)
    KvfleetL2Adapter("stock", assume_fixed_weights, schedulers=pool.get_schedulers())
    router = build_server_module_router(None, [object.__new__(ManagementModule)])
    scheduler = object.__new__(LMCacheMPConnector)
    scheduler.request_trackers, scheduler.lazy_offload = {}, False
    scheduler._vllm_config = Mock()
    servers = {"url": Mock(server_module_call=call_server)}
    scheduler.scheduler_adapter = Mock(req_clients=servers)
    connector = Mock(sub_connectors=[scheduler]) if is_nested else scheduler
    connector_class = Mock(__name__="Connector", return_value=connector)
    monkeypatch.setattr(
        KVConnectorFactory, "get_connector_class", lambda _: connector_class
    )
    monkeypatch.setattr(
        "kvfleet._vllm_preemptions.observe_preemptions", observe := Mock()
    )
    register_hooks()
    KVConnectorFactory.create_connector(Mock(), KVConnectorRole.SCHEDULER, None)
    if is_restarted:
        observe.assert_not_called()
        is_restarted = False
        assert scheduler.scheduler_adapter._recover_server_chunk_size(
            "url", servers["url"]
        )
    assert observe.called == assume_fixed_weights
    if assume_fixed_weights:
        assert run_prefill_steps(
            scheduler, scheduler.build_connector_meta, build_request(5), 0, monkeypatch
        ) == [[], [2], [3]]
    else:
        assert "build_connector_meta" not in vars(scheduler)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Known issue: no probe follows a restart that the scheduler's heartbeat misses",
)
def test_the_plugin_corrects_the_stock_connector_after_an_unnoticed_restart(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    scheduler = object.__new__(LMCacheMPConnector)
    scheduler.request_trackers, scheduler.lazy_offload = {}, False
    scheduler._vllm_config = Mock()
    server = Mock(server_module_call=lambda _: MessagingFuture())
    scheduler.scheduler_adapter = Mock(req_clients={"url": server})
    monkeypatch.setattr("kvfleet._vllm_preemptions.observe_preemptions", Mock())
    guard_stock_connector(scheduler)
    # The restarted server has the adapter, and would confirm a probe.
    (confirmation := MessagingFuture()).set_result(Mock(success=True))
    server.server_module_call = lambda _: confirmation
    assert run_prefill_steps(
        scheduler, scheduler.build_connector_meta, build_request(5), 0, monkeypatch
    ) == [[], [2], [3]]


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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Known issue: LMCache's heartbeat misses a restart of the server between two pings",
)
def test_a_rank_registers_again_with_a_server_that_does_not_know_it(
    pool: Cluster,
) -> None:
    KvfleetL2Adapter("restart", schedulers=pool.get_schedulers())
    server = object.__new__(ManagementModule)
    server._liveness_targets = []
    client = Mock(ping=lambda rank_id: Mock(result=lambda **_: server.ping(rank_id)))
    (health_event := threading.Event()).set()
    heartbeat = HeartbeatThread(client, health_event, instance_id=1)
    heartbeat.register_recover_callback(register_rank := Mock())
    for _ in range(2):
        heartbeat._execute()
    register_rank.assert_called()
