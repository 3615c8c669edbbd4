"""What both connectors share: which blocks to load and save, and when vLLM may use them.

A forward pass over a block that failed to load computes wrong blocks, which no checksum detects.
Every load is therefore asynchronous: vLLM neither runs the request nor shares its blocks until it
has the load's result, and then recomputes from the first block that failed.
"""

import os
import time
from abc import abstractmethod
from concurrent import futures
from dataclasses import dataclass, field
from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
    KVConnectorRole,
)
from vllm.logger import init_logger
from vllm.v1.core.kv_cache_manager import KVCacheBlocks
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import FullAttentionSpec, KVCacheConfig
from vllm.v1.request import Request

from kvfleet import PoolError
from kvfleet.vllm.fingerprint import compute_fingerprint, describe_layout
from kvfleet.vllm.paged_cache import BlockView, PagedCache

# vLLM configures only the loggers below its own.
logger = init_logger("vllm.kvfleet")

_CONCURRENT_TRANSFERS = 4
# A queued save keeps its blocks allocated, so a stalled store must not queue them without bound.
_MAX_QUEUED_SAVES = 64


@dataclass
class Transfer:
    request_id: str
    # Names the request's blocks in the store.
    locator: Any
    first_index: int
    block_ids: list[int]


@dataclass
class StepTransfers(KVConnectorMetadata):  # type: ignore[misc]
    loads: list[Transfer] = field(default_factory=list)
    saves: list[Transfer] = field(default_factory=list)
    preempted_request_ids: set[str] = field(default_factory=set)


@dataclass
class RankLayout(KVConnectorHandshakeMetadata):  # type: ignore[misc]
    description: str
    block_bytes: int


@dataclass
class _RequestState:
    """Lasts until the request finishes or is preempted."""

    request: Request
    first_load_index: int
    next_save_index: int
    has_loaded: bool = False
    has_saved: bool = False


@dataclass
class _Load:
    block_ids: list[int]
    views: list[BlockView]
    loaded_count: futures.Future[int]


def create_executor(
    name: str, thread_count: int = _CONCURRENT_TRANSFERS
) -> futures.Executor:
    """Return threads that do not inherit the one core to which OpenMP binds the model's thread."""
    return futures.ThreadPoolExecutor(
        thread_count,
        name,
        lambda: os.sched_setaffinity(0, os.sched_getaffinity(os.getppid())),
    )


class BlockConnector(KVConnectorBase_V1):  # type: ignore[misc]
    """vLLM creates one instance in its scheduler and one in each rank."""

    def __init__(
        self,
        vllm_config: VllmConfig,
        role: KVConnectorRole,
        kv_cache_config: KVCacheConfig,
    ) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        _require_supported(vllm_config, kv_cache_config)
        self.block_tokens: int = kv_cache_config.kv_cache_groups[
            0
        ].kv_cache_spec.block_size
        self._states: dict[str, _RequestState] = {}
        self._next_step = StepTransfers()
        self._load_executor = create_executor("kvfleet-load")
        self._save_executor = create_executor("kvfleet-save")
        self._loads: dict[str, _Load] = {}
        self._saves: dict[str, list[futures.Future[None]]] = {}
        self._finished_saver_ids: set[str] = set()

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
    def save_blocks(self, transfer: Transfer, views: list[BlockView]) -> None:
        """Store `views`. It runs on any thread."""

    # The scheduler's instance.

    @property
    def requires_kv_delivery(self) -> bool:
        return False

    def set_xfer_handshake_metadata(self, metadata: dict[int, RankLayout]) -> None:
        self.rank_layouts = [metadata[rank] for rank in sorted(metadata)]
        self.fingerprint = compute_fingerprint(
            self._vllm_config,
            self._kv_cache_config.kv_cache_layout,
            [layout.description for layout in self.rank_layouts],
        )
        logger.info("The fingerprint of this engine's blocks is %s", self.fingerprint)

    def get_num_new_matched_tokens(
        self, request: Request, num_computed_tokens: int
    ) -> tuple[int | None, bool]:
        state = self._states.get(request.request_id)
        if state and state.has_loaded:
            return 0, False
        stored_count = self.count_stored_blocks(request)
        if stored_count is None:
            return None, False
        local_count = num_computed_tokens // self.block_tokens
        self._states[request.request_id] = _RequestState(
            request, local_count, stored_count
        )
        token_count = max(0, stored_count - local_count) * self.block_tokens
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
        step, self._next_step = self._next_step, StepTransfers()
        step.preempted_request_ids = set(scheduler_output.preempted_req_ids or ())
        for request_id in step.preempted_request_ids:
            self._states.pop(request_id, None)
        for request_id, token_count in scheduler_output.num_scheduled_tokens.items():
            if state := self._states.get(request_id):
                indices = self._take_blocks_to_save(state, token_count)
                if indices:
                    state.has_saved = True
                    step.saves.append(self._build_transfer(state.request, indices))
        return step

    def request_finished(
        self, request: Request, block_ids: list[int]
    ) -> tuple[bool, dict[str, Any] | None]:
        """Keep the blocks of a request with saves until `get_finished` returns it."""
        state = self._states.pop(request.request_id, None)
        return state is not None and state.has_saved, None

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
        indices = range(
            max(start, savable.start),
            min(token_count // self.block_tokens, savable.stop),
        )
        state.next_save_index = max(start, indices.stop)
        return indices

    def _build_transfer(self, request: Request, indices: range) -> Transfer:
        (block_ids,) = self._kv_cache_manager.get_block_ids(request.request_id)
        locator = self.build_locator(request, indices.stop)
        return Transfer(
            request.request_id,
            locator,
            indices.start,
            block_ids[indices.start : indices.stop],
        )

    # A rank's instance.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        self.cache = PagedCache(self._kv_cache_config, kv_caches)
        self.rank: int = self._vllm_config.parallel_config.rank
        self._layout = describe_layout(self._vllm_config, kv_caches)

    def get_handshake_metadata(self) -> RankLayout:
        return RankLayout(self._layout, self.cache.block_bytes)

    def handle_preemptions(self, kv_connector_metadata: StepTransfers) -> None:
        """End the saves that read blocks which this step may overwrite."""
        for request_id in kv_connector_metadata.preempted_request_ids:
            futures.wait(
                [save for save in self._saves.pop(request_id, ()) if not save.cancel()]
            )

    def start_load_kv(self, forward_context: object, **_: object) -> None:
        for transfer in self._get_connector_metadata().loads:
            views = self.cache.view_for_load(transfer.block_ids)
            loaded_count = self._load_executor.submit(self._run_load, transfer, views)
            self._loads[transfer.request_id] = _Load(
                transfer.block_ids, views, loaded_count
            )

    def wait_for_layer_load(self, layer_name: str) -> None:
        """No forward pass reads a block that is being loaded."""

    def save_kv_layer(self, *_: object, **__: object) -> None:
        """A block is saved whole, after the last layer."""

    def wait_for_save(self) -> None:
        for transfer in self._get_connector_metadata().saves:
            queued_count = sum(
                not save.done() for saves in self._saves.values() for save in saves
            )
            saves = self._saves.setdefault(transfer.request_id, [])
            if queued_count < _MAX_QUEUED_SAVES:
                views = self.cache.view_for_save(transfer.block_ids)
                saves.append(
                    self._save_executor.submit(self._run_save, transfer, views)
                )

    def get_finished(self, finished_req_ids: set[str]) -> tuple[set[str], set[str]]:
        self._finished_saver_ids |= finished_req_ids & self._saves.keys()
        saved_ids = {
            request_id
            for request_id in self._finished_saver_ids
            if all(save.done() for save in self._saves[request_id])
        }
        self._finished_saver_ids -= saved_ids
        for request_id in saved_ids:
            del self._saves[request_id]
        loaded_ids = {
            key for key, load in self._loads.items() if load.loaded_count.done()
        }
        self._invalid_block_ids: set[int] = set()
        for load in map(self._loads.pop, loaded_ids):
            count = load.loaded_count.result()
            self.cache.commit_load(load.block_ids[:count], load.views[:count])
            self._invalid_block_ids.update(load.block_ids[count:])
        return saved_ids, loaded_ids

    def get_block_ids_with_load_errors(self) -> set[int]:
        """vLLM calls this after each `get_finished`."""
        return self._invalid_block_ids

    def _run_load(self, transfer: Transfer, views: list[BlockView]) -> int:
        start_time = time.perf_counter()
        try:
            count = self.load_blocks(transfer, views)
        except (PoolError, OSError, ValueError) as error:
            logger.warning("Cannot load blocks for %s: %r", transfer.request_id, error)
            return 0
        milliseconds = (time.perf_counter() - start_time) * 1e3
        logger.info(
            "Loaded %d of %d blocks in %.1f ms", count, len(views), milliseconds
        )
        return count

    def _run_save(self, transfer: Transfer, views: list[BlockView]) -> None:
        try:
            self.save_blocks(transfer, views)
        except (PoolError, OSError, ValueError) as error:
            logger.warning("Cannot save blocks of %s: %r", transfer.request_id, error)
        except Exception:
            # Nothing reads the future's result.
            logger.exception("Cannot save blocks of %s", transfer.request_id)

    def shutdown(self) -> None:
        for executor in (self._load_executor, self._save_executor):
            executor.shutdown(cancel_futures=True)


def _require_supported(config: VllmConfig, cache: KVCacheConfig) -> None:
    if config.kv_transfer_config.kv_load_failure_policy != "recompute":
        raise ValueError(
            'the KV transfer config needs "kv_load_failure_policy": "recompute", because a block '
            "may be evicted between its lookup and its load"
        )
    specs = [group.kv_cache_spec for group in cache.kv_cache_groups]
    if len(specs) != 1 or not isinstance(specs[0], FullAttentionSpec):
        names = [type(spec).__name__ for spec in specs]
        raise ValueError(
            f"kvfleet needs one full-attention KV cache group, but there are {names}"
        )
    parallel = config.parallel_config
    if parallel.world_size != parallel.tensor_parallel_size or (
        parallel.decode_context_parallel_size > 1
    ):
        raise ValueError("kvfleet supports neither pipeline nor context parallelism")
