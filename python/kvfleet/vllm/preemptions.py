"""Keeps blocks that were never computed out of vLLM's prefix cache, from which connectors would save them.

vLLM caches a step's blocks when it schedules them, and its priority policy can then preempt their
request before that step runs.
"""

from typing import Any

from vllm.v1.request import Request

from kvfleet._patches import Patch


def observe_preemptions() -> None:
    Patch.VLLM_PREEMPTIONS.install(_evict_uncomputed_blocks)


def _evict_uncomputed_blocks(
    original: Any, scheduler: Any, request: Request, *args: Any, **kwargs: Any
) -> Any:
    manager = scheduler.kv_cache_manager
    for group, block_ids in zip(
        manager.coordinator.single_type_managers,
        manager.get_block_ids(request.request_id),
        strict=True,
    ):
        computed_count = request.num_computed_tokens // group.block_size
        manager.evict_blocks(set(block_ids[computed_count:]))
    return original(scheduler, request, *args, **kwargs)
