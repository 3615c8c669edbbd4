"""Requests whose LMCache hit vLLM computes again."""

from unittest.mock import MagicMock, Mock

import pytest
from kvfleet.vllm.lmcache import KvfleetLMCacheConnector
from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from lmcache.integration.vllm.lmcache_mp_metadata import (
    LMCacheMPRequestMetadata,
    LMCacheMPRequestState,
)
from test_vllm_configuration import GEOMETRY, base_config, build_cache_config, config  # noqa: F401
from test_vllm_requests import BLOCK_TOKENS, build_request, pool_config  # noqa: F401
from test_vllm_steps import lmcache_scheduler, wait_for_tracker  # noqa: F401
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.core.kv_cache_manager import KVCacheBlocks
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import SlidingWindowSpec


def run_prefill_steps(
    scheduler,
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
        stores = scheduler.build_connector_meta(output).requests
        stored_ends.append([store.op.end // BLOCK_TOKENS for store in stores])
    return stored_ends


@pytest.mark.parametrize(
    ("first_computed_count", "expected_ends"),
    [
        pytest.param(0, [[], [2], [3]], id="discarded hit"),
        pytest.param(BLOCK_TOKENS, [[2], [3], [4]], id="loaded hit"),
    ],
)
def test_a_chunk_is_stored_in_the_step_that_completes_it(
    lmcache_scheduler,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
    first_computed_count: int,
    expected_ends: list[list[int]],
) -> None:
    scheduler = lmcache_scheduler
    scheduler.on_new_request(request := build_request(5))
    wait_for_tracker(scheduler, request)
    stored_ends = run_prefill_steps(
        scheduler, request, first_computed_count, monkeypatch
    )
    assert stored_ends == expected_ends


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


@pytest.mark.parametrize(
    ("window_blocks", "block_ids", "first_chunk"),
    [
        (3, [1, 2, 3, 4, 5, 6, 7, 8], 0),
        (3, [0, 0, 0, 4, 5, 6, 7, 8], 2),
        (3, [0, 0, 3, 4, 5, 6, 7, 8], 1),
        # No hit reads the first block of a chunk.
        (1, [0, 0, 0, 4, 5, 6, 7, 8], 1),
    ],
)
def test_no_chunk_is_stored_without_its_window_after_a_failed_load(
    lmcache_scheduler,  # noqa: F811
    window_blocks: int,
    block_ids: list[int],
    first_chunk: int,
) -> None:
    spec = SlidingWindowSpec(**GEOMETRY, sliding_window=window_blocks * BLOCK_TOKENS)
    scheduler = KvfleetLMCacheConnector(
        lmcache_scheduler._vllm_config,
        KVConnectorRole.SCHEDULER,
        build_cache_config(spec),
    )
    chunk_tokens = 2 * BLOCK_TOKENS
    scheduler.scheduler_adapter.lmcache_tokens_per_chunk = chunk_tokens
    scheduler._mamba_relocation_window = 0
    scheduler.on_new_request(request := build_request(8))
    tracker = wait_for_tracker(scheduler, request)
    tracker.state = LMCacheMPRequestState.BYPASS_LMCACHE
    blocks = KVCacheBlocks(([Mock(block_id=block_id) for block_id in block_ids],))
    scheduler.update_state_after_alloc(request, blocks, 0)
    tracker.num_engine_computed_tokens = request.num_tokens
    store = LMCacheMPRequestMetadata.GetStoreMetadata(
        tracker, chunk_tokens, [BLOCK_TOKENS]
    )
    assert store.op.start == first_chunk * chunk_tokens
    # The same connector in a rank fails the whole request, although it has one group.
    scheduler.worker_adapter = Mock(get_block_ids_with_load_errors=lambda: {4})
    assert scheduler.get_block_ids_with_load_errors() == set()
