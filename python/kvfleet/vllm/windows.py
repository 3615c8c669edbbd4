"""Makes vLLM's allocation for sliding windows safe for background transfers (journal/hybrid-attention.md)."""

import itertools
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorWorkerMetadata
from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.request import Request, RequestStatus

from kvfleet._patches import Patch

# A preempted request saves the same indices again, so those cannot identify a save.
_SAVE_IDS = itertools.count()


@dataclass
class EndedSaves(KVConnectorWorkerMetadata):  # type: ignore[misc]
    """The number of ranks on which each pair of a request's id and a save's id has ended."""

    rank_counts: Counter[tuple[str, int]]

    def aggregate(self, other: "EndedSaves") -> "EndedSaves":
        return EndedSaves(self.rank_counts + other.rank_counts)


@dataclass
class _PendingSave:
    first_index: int
    rank_count: int


@dataclass
class SaveProgress:
    """The saves of one request since its last preemption."""

    # No later save starts before this block.
    complete_count: int = 0
    # Whether the window has passed a block that a pending save keeps allocated.
    is_delaying_free: bool = False
    _pending: dict[int, _PendingSave] = field(default_factory=dict)

    def start_save(self, first_index: int, rank_count: int) -> int:
        save_id = next(_SAVE_IDS)
        self._pending[save_id] = _PendingSave(first_index, rank_count)
        return save_id

    def end_save(self, save_id: int, rank_count: int) -> None:
        if save := self._pending.get(save_id):
            save.rank_count -= rank_count
            if save.rank_count == 0:
                del self._pending[save_id]
                self.is_delaying_free = False

    def limit_free(self, token_count: int, block_tokens: int) -> int:
        """Return how many of a window's first `token_count` tokens vLLM may free."""
        token_count = min(token_count, self.complete_count * block_tokens)
        for save in self._pending.values():
            if save.first_index * block_tokens < token_count:
                token_count = save.first_index * block_tokens
                self.is_delaying_free = True
        return token_count


def retain_unsaved_blocks(
    manager: KVCacheManager,
    block_tokens: int,
    get_progress: Callable[[str], SaveProgress | None],
) -> None:
    """vLLM frees a block as soon as its request's window has passed it.

    A save that read it later would store another request's bytes under a valid key and checksum.
    """

    def free_blocks(
        group_tokens: int, original: Any, request_id: str, start: int, stop: int
    ) -> None:
        if progress := get_progress(request_id):
            stop = progress.limit_free(stop * group_tokens, block_tokens)
            stop //= group_tokens
        original(request_id, start, stop)

    for group in manager.coordinator.single_type_managers:
        Patch.VLLM_WINDOW_FREES.install_on(
            group, partial(free_blocks, group.block_size)
        )


def prevent_load_deadlocks(manager: KVCacheManager) -> None:
    """vLLM cannot preempt a request that has loaded blocks, and resumes such requests in order.

    They deadlock if the first one needs more blocks than vLLM has reserved for it.
    """
    Patch.VLLM_FAILED_LOADS.install(_requeue_failed_load)
    for group in manager.coordinator.single_type_managers:
        if group.max_admission_blocks_per_request is not None:
            Patch.VLLM_WINDOW_RESERVATIONS.install_on(
                group, partial(_count_required_blocks, group)
            )


def _requeue_failed_load(original: Any, scheduler: Any, request: Request) -> bool:
    was_loading = request.status == RequestStatus.WAITING_FOR_REMOTE_KVS
    is_ready: bool = original(scheduler, request)
    if is_ready and was_loading and request.num_computed_tokens == 0:
        # vLLM moves a skipped request that has no blocks to its ordinary queue.
        scheduler._inflight_prefills.discard(request)
        return False
    return is_ready


def _count_required_blocks(
    group: Any,
    original: Any,
    request_id: str,
    *args: Any,
    apply_admission_cap: bool = False,
    **kwargs: Any,
) -> int:
    count: int = original(request_id, *args, **kwargs)
    if not apply_admission_cap:
        return count
    blocks = reversed(group.req_to_blocks.get(request_id, []))
    held_count = len([*itertools.takewhile(lambda block: not block.is_null, blocks)])
    limit: int = group.max_admission_blocks_per_request
    return min(count, max(0, limit - held_count))
