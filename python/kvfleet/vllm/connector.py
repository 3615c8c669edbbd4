"""What both connectors share: which blocks to load and save, and when vLLM may use them.

A forward pass over a block that failed to load computes wrong blocks, which no checksum detects.
Every load is therefore asynchronous: vLLM neither runs the request nor shares its blocks until it
has the load's result, and then recomputes from the first block that failed. With sliding windows it
recomputes the whole load, because an earlier position has another window.
"""

import threading
import time
from abc import abstractmethod
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent import futures
from dataclasses import dataclass, field, replace
from itertools import takewhile
from typing import Any, cast

import torch
from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
    KVConnectorRole,
    KVConnectorTransferResults,
    SupportsHMA,
)
from vllm.logger import init_logger
from vllm.v1.core.kv_cache_manager import KVCacheBlocks, KVCacheManager
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.outputs import KVConnectorOutput
from vllm.v1.request import Request

from kvfleet import PoolError
from kvfleet._paged_cache import (
    BlockId,
    BlockView,
    GpuCache,
    HostCache,
    MoveBlocks,
    is_complete,
)
from kvfleet._threads import TransferExecutor, reset_affinity
from kvfleet.vllm.delay import RequestDelayer
from kvfleet.vllm.fingerprint import (
    compute_fingerprint,
    describe_layout,
    describe_platform,
    extend_weights_digest,
)
from kvfleet.vllm.geometry import BlockGeometry
from kvfleet.vllm.support import require_supported
from kvfleet.vllm.weights import get_weights_digest
from kvfleet.vllm.windows import (
    EndedSaves,
    SaveProgress,
    prevent_load_deadlocks,
    retain_unsaved_blocks,
)

# vLLM configures only the loggers below its own.
logger = init_logger("vllm.kvfleet")

_CONCURRENT_TRANSFERS = 4
# A queued save keeps its blocks allocated. While saves fail, one that has waited this long fails too,
# so that a stalled store does not stall the engine.
_SAVE_QUEUE_TIMEOUT_SECONDS = 2.0
# The same for a queued load, which delays its request.
_LOAD_QUEUE_TIMEOUT_SECONDS = 2.0


@dataclass
class Transfer:
    request_id: str
    # Names the request's blocks in the store.
    locator: Any
    first_index: int
    block_ids: Sequence[BlockId]
    # A rank reports the end of a save that has an id.
    save_id: int | None = None
    # A rank sets this when a step needs the blocks of a running save.
    cancellation: threading.Event | None = None

    def bind_call(
        self, call: "Callable[[Transfer, list[BlockView]], int]"
    ) -> MoveBlocks:
        """Return a function that passes `call` the part of this transfer that its views cover."""

        def move_blocks(offset: int, views: list[BlockView]) -> int:
            block_ids = self.block_ids[offset : offset + len(views)]
            part = replace(
                self, first_index=self.first_index + offset, block_ids=block_ids
            )
            return call(part, views)

        return move_blocks


@dataclass
class StepTransfers(KVConnectorMetadata):  # type: ignore[misc]
    loads: list[Transfer] = field(default_factory=list)
    saves: list[Transfer] = field(default_factory=list)
    preempted_request_ids: set[str] = field(default_factory=set)


@dataclass
class RankLayout(KVConnectorHandshakeMetadata):  # type: ignore[misc]
    description: str
    block_bytes: int
    platform: str = ""


@dataclass
class _RequestState:
    """Lasts until the request finishes or is preempted."""

    request: Request
    preemption_count: int
    first_load_index: int
    next_save_index: int
    has_loaded: bool = False
    has_saved: bool = False
    saves: SaveProgress = field(default_factory=SaveProgress)


@dataclass
class _Load:
    block_ids: Sequence[BlockId]
    loaded_count: futures.Future[int]


def create_executor(
    name: str, thread_count: int = _CONCURRENT_TRANSFERS
) -> TransferExecutor:
    return TransferExecutor(name, thread_count, reset_affinity)


class BlockConnector(KVConnectorBase_V1, SupportsHMA):  # type: ignore[misc]
    """vLLM creates one instance in its scheduler and one in each rank."""

    def __init__(
        self,
        vllm_config: VllmConfig,
        role: KVConnectorRole,
        kv_cache_config: KVCacheConfig,
    ) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        require_supported(vllm_config, kv_cache_config)
        self.geometry = BlockGeometry(kv_cache_config)
        self.block_tokens = self.geometry.block_tokens
        self.fingerprint = ""
        self.weights_digest = get_weights_digest(vllm_config)
        self._states: dict[str, _RequestState] = {}
        self._next_step = StepTransfers()
        self._delayer = RequestDelayer()
        self._load_executor = create_executor("load")
        self._save_executor = create_executor("save")
        self._loads: dict[str, _Load] = {}
        self._saves: dict[str, list[futures.Future[None]]] = {}
        self._unreported_saves: dict[tuple[str, int], futures.Future[None]] = {}
        self._finished_saver_ids: set[str] = set()
        self._has_last_save_failed = False
        self._has_last_load_failed = False
        self._save_cancellations: dict[str, threading.Event] = {}

    @abstractmethod
    def count_stored_blocks(self, request: Request) -> int | None:
        """Return how many leading blocks the store has, or None to be asked again."""

    @abstractmethod
    def get_savable_blocks(self, request: Request) -> range:
        """Return the indices of the blocks that the store accepts."""

    @abstractmethod
    def build_locator(self, request: Request, block_count: int) -> Any:
        """Return the `Transfer.locator` of the first `block_count` blocks."""

    @abstractmethod
    def load_blocks(self, transfer: Transfer, views: list[BlockView]) -> int:
        """Fill `views`, and return how many leading ones are valid. It runs on any thread."""

    @abstractmethod
    def save_blocks(self, transfer: Transfer, views: list[BlockView]) -> int:
        """Store `views`, and return how many leading ones the store took. It runs on any thread."""

    # The scheduler's instance.

    @property
    def requires_kv_delivery(self) -> bool:
        return False

    def bind_kv_cache_manager(self, kv_cache_manager: KVCacheManager) -> None:
        super().bind_kv_cache_manager(kv_cache_manager)
        if self.geometry.has_windows:
            prevent_load_deadlocks(kv_cache_manager)
            retain_unsaved_blocks(
                kv_cache_manager, self.block_tokens, self._get_save_progress
            )

    def set_xfer_handshake_metadata(self, metadata: dict[int, RankLayout]) -> None:
        # vLLM calls this again after sleep mode, when the files may differ from the loaded weights.
        if self.fingerprint:
            return
        self.rank_layouts = [metadata[rank] for rank in sorted(metadata)]
        self.fingerprint = compute_fingerprint(
            self._vllm_config,
            self._kv_cache_config.kv_cache_layout,
            [layout.description for layout in self.rank_layouts],
        )
        self.weights_digest = extend_weights_digest(
            self.weights_digest,
            self._vllm_config.model_config,
            [layout.platform for layout in self.rank_layouts],
        )
        logger.info("The fingerprint of this engine's blocks is %s", self.fingerprint)

    def get_num_new_matched_tokens(
        self, request: Request, num_computed_tokens: int
    ) -> tuple[int | None, bool]:
        state = self._get_state(request.request_id)
        if state and state.has_loaded:
            return 0, False
        stored_count = self.count_stored_blocks(request)
        if stored_count is None:
            return self._delayer.delay_request(request)
        local_count = num_computed_tokens // self.block_tokens
        self._states[request.request_id] = _RequestState(
            request, request.num_preemptions, local_count, stored_count
        )
        end_index = self.geometry.count_loadable_blocks(
            stored_count, request.num_tokens
        )
        token_count = max(0, end_index - local_count) * self.block_tokens
        return token_count, token_count > 0

    def update_state_after_alloc(
        self, request: Request, blocks: KVCacheBlocks, num_external_tokens: int
    ) -> None:
        if num_external_tokens > 0:
            state = self._states[request.request_id]
            state.has_loaded = True
            start = state.first_load_index
            indices = range(start, start + num_external_tokens // self.block_tokens)
            self._next_step.loads.append(self._build_transfer(request, indices))

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> StepTransfers:
        self._delayer.restore_flags()
        step, self._next_step = self._next_step, StepTransfers()
        step.preempted_request_ids = set(scheduler_output.preempted_req_ids or ())
        for request_id, token_count in scheduler_output.num_scheduled_tokens.items():
            if state := self._get_state(request_id):
                indices = self._take_blocks_to_save(state, token_count)
                if indices and (save := self._build_save(state, indices)):
                    state.has_saved = True
                    step.saves.append(save)
        return step

    def update_connector_output(self, connector_output: KVConnectorOutput) -> None:
        if report := connector_output.kv_connector_worker_meta:
            for (request_id, save_id), rank_count in report.rank_counts.items():
                if progress := self._get_save_progress(request_id):
                    progress.end_save(save_id, rank_count)

    def has_pending_block_frees(self) -> bool:
        """While this is true, a request that lacks memory waits instead of causing a preemption."""
        states = filter(None, map(self._get_state, self._states))
        return any(state.saves.is_delaying_free for state in states)

    def request_finished(
        self, request: Request, block_ids: list[int]
    ) -> tuple[bool, dict[str, Any] | None]:
        """Keep the blocks of a request with saves until `get_finished` returns it."""
        state = self._get_state(request.request_id)
        self._states.pop(request.request_id, None)
        return state is not None and state.has_saved, None

    def request_finished_all_groups(
        self, request: Request, block_ids: tuple[list[int], ...]
    ) -> tuple[bool, dict[str, Any] | None]:
        return self.request_finished(request, block_ids[0])

    def _get_save_progress(self, request_id: str) -> SaveProgress | None:
        state = self._get_state(request_id)
        return state.saves if state else None

    def _get_state(self, request_id: str) -> _RequestState | None:
        """A reset of the cache preempts a request and resumes it within one step."""
        state = self._states.get(request_id)
        if state and state.preemption_count == state.request.num_preemptions:
            return state
        return None

    def _take_blocks_to_save(
        self, state: _RequestState, scheduled_token_count: int
    ) -> range:
        request = state.request
        savable = self.get_savable_blocks(request)
        # Blocks that failed to load are recomputed and saved again. A prompt that was loaded whole
        # repeats only its last token.
        valid_count = (request.num_computed_tokens + 1) // self.block_tokens
        start = min(state.next_save_index, valid_count)
        # Tokens after `num_tokens` are speculative.
        token_count = min(
            request.num_computed_tokens + scheduled_token_count, request.num_tokens
        )
        state.saves.complete_count = token_count // self.block_tokens
        indices = range(
            max(start, savable.start), min(state.saves.complete_count, savable.stop)
        )
        state.next_save_index = max(start, indices.stop)
        return indices

    def _build_save(self, state: _RequestState, indices: range) -> Transfer | None:
        save = self._build_transfer(state.request, indices)
        if not self.geometry.has_windows:
            return save
        # A hit in vLLM's own cache has only the blocks of its last window.
        save.block_ids = [*takewhile(is_complete, reversed(save.block_ids))][::-1]
        if not save.block_ids:
            return None
        save.first_index = indices.stop - len(save.block_ids)
        save.save_id = state.saves.start_save(save.first_index, len(self.rank_layouts))
        return save

    def _build_transfer(self, request: Request, indices: range) -> Transfer:
        tables = self._kv_cache_manager.get_block_ids(request.request_id)
        return Transfer(
            request.request_id,
            self.build_locator(request, indices.stop),
            indices.start,
            self.geometry.select_blocks(tables, indices),
        )

    # A rank's instance.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        tensors = self.geometry.view_cache(kv_caches)
        self.cache = HostCache(tensors) if tensors[0].is_cpu else GpuCache(tensors)
        self.rank: int = self._vllm_config.parallel_config.rank
        self._layout = describe_layout(self._vllm_config, kv_caches)
        self._layout += self.geometry.describe_groups()

    def get_handshake_metadata(self) -> RankLayout:
        return RankLayout(self._layout, self.cache.block_bytes, describe_platform())

    def handle_preemptions(self, kv_connector_metadata: StepTransfers) -> None:
        """End the saves that read blocks which this step may overwrite."""
        for request_id in kv_connector_metadata.preempted_request_ids:
            if cancellation := self._save_cancellations.pop(request_id, None):
                cancellation.set()
        for request_id in kv_connector_metadata.preempted_request_ids:
            futures.wait(
                [save for save in self._saves.pop(request_id, ()) if not save.cancel()]
            )

    def start_load_kv(self, forward_context: object, **_: object) -> None:
        transfers = self._get_connector_metadata().loads
        # Kernels that are already launched may still use the blocks for their previous owners.
        event = self.cache.record_event() if transfers else None
        deadline = time.monotonic() + _LOAD_QUEUE_TIMEOUT_SECONDS
        for transfer in transfers:
            loaded_count = self._load_executor.submit(
                self._run_load, transfer, event, deadline
            )
            self._loads[transfer.request_id] = _Load(transfer.block_ids, loaded_count)

    def wait_for_layer_load(self, layer_name: str) -> None:
        """No forward pass reads a block that is being loaded."""

    def save_kv_layer(self, *_: object, **__: object) -> None:
        """A block is saved whole, after the last layer."""

    def wait_for_save(self) -> None:
        transfers = self._get_connector_metadata().saves
        event = self.cache.record_event() if transfers else None
        deadline = time.monotonic() + _SAVE_QUEUE_TIMEOUT_SECONDS
        for transfer in transfers:
            transfer.cancellation = self._save_cancellations.setdefault(
                transfer.request_id, threading.Event()
            )
            save = self._save_executor.submit(self._run_save, transfer, event, deadline)
            self._saves.setdefault(transfer.request_id, []).append(save)
            if transfer.save_id is not None:
                self._unreported_saves[transfer.request_id, transfer.save_id] = save

    def build_connector_worker_meta(self) -> EndedSaves | None:
        keys = [key for key, save in self._unreported_saves.items() if save.done()]
        for key in keys:
            del self._unreported_saves[key]
        return EndedSaves(Counter(keys)) if keys else None

    def get_transfer_results(
        self, finished_req_ids: set[str]
    ) -> KVConnectorTransferResults:
        results = super().get_transfer_results(finished_req_ids)
        results.failed_recving = self._failed_load_ids
        return results

    def get_finished(self, finished_req_ids: set[str]) -> tuple[set[str], set[str]]:
        self._finished_saver_ids |= finished_req_ids & self._saves.keys()
        saved_ids = {
            request_id
            for request_id in self._finished_saver_ids
            if all(save.done() for save in self._saves[request_id])
        }
        self._finished_saver_ids -= saved_ids
        for request_id in saved_ids:
            del self._saves[request_id], self._save_cancellations[request_id]
        loaded_ids = {
            key for key, load in self._loads.items() if load.loaded_count.done()
        }
        self._invalid_block_ids: set[int] = set()
        self._failed_load_ids: set[str] = set()
        for request_id in loaded_ids:
            load = self._loads.pop(request_id)
            invalid_ids = load.block_ids[load.loaded_count.result() :]
            if self.geometry.has_one_dense_table:
                self._invalid_block_ids.update(cast(list[int], invalid_ids))
            elif invalid_ids:
                self._failed_load_ids.add(request_id)
        return saved_ids, loaded_ids

    def get_block_ids_with_load_errors(self) -> set[int]:
        """vLLM calls this after each `get_finished`."""
        return self._invalid_block_ids

    def _run_load(self, transfer: Transfer, event: Any, deadline: float) -> int:
        start_time = time.perf_counter()
        try:
            if self._has_last_load_failed and time.monotonic() > deadline:
                raise TimeoutError("the load was queued behind loads that failed")
            count = self.cache.load_blocks(
                transfer.block_ids, event, transfer.bind_call(self.load_blocks)
            )
        except (PoolError, OSError, ValueError) as error:
            logger.warning("Cannot load blocks for %s: %r", transfer.request_id, error)
            self._has_last_load_failed = True
            return 0
        self._has_last_load_failed = count < len(transfer.block_ids)
        milliseconds = (time.perf_counter() - start_time) * 1e3
        logger.info(
            "Loaded %d of %d blocks in %.1f ms",
            count,
            len(transfer.block_ids),
            milliseconds,
        )
        return count

    def _run_save(self, transfer: Transfer, event: Any, deadline: float) -> None:
        try:
            if self._has_last_save_failed and time.monotonic() > deadline:
                raise TimeoutError("the save was queued behind saves that failed")
            count = self.cache.save_blocks(
                transfer.block_ids, event, transfer.bind_call(self.save_blocks)
            )
            self._has_last_save_failed = False
            if count < len(transfer.block_ids):
                logger.info(
                    "The store took %d of %d blocks of %s",
                    count,
                    len(transfer.block_ids),
                    transfer.request_id,
                )
        except (PoolError, OSError, ValueError) as error:
            self._has_last_save_failed = True
            logger.warning("Cannot save blocks of %s: %r", transfer.request_id, error)
        except Exception:
            # Nothing reads the future's result.
            logger.exception("Cannot save blocks of %s", transfer.request_id)

    def shutdown(self) -> None:
        for executor in (self._load_executor, self._save_executor):
            executor.shutdown(cancel_futures=True)
