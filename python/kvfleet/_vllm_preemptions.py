"""Keeps blocks that were never computed out of vLLM's prefix cache, from which connectors would save them.

vLLM caches a step's blocks when it schedules them, and its priority policy can then preempt their
request before that step runs.
"""

import functools
from typing import Any

from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.request import Request


@functools.cache
def observe_preemptions() -> None:
    preempt_request = Scheduler._preempt_request

    @functools.wraps(preempt_request)
    def evict_uncomputed_blocks(
        scheduler: Scheduler, request: Request, *args: Any, **kwargs: Any
    ) -> Any:
        manager = scheduler.kv_cache_manager
        for group, block_ids in zip(
            manager.coordinator.single_type_managers,
            manager.get_block_ids(request.request_id),
            strict=True,
        ):
            computed_count = request.num_computed_tokens // group.block_size
            manager.evict_blocks(set(block_ids[computed_count:]))
        return preempt_request(scheduler, request, *args, **kwargs)

    Scheduler._preempt_request = evict_uncomputed_blocks
