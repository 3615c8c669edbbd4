"""The connector for an engine beside `kvfleet worker --engine vllm`.

The worker names a job in each request's `kv_transfer_params`. A transfer connects to the worker's
Unix socket, passes it shared memory for one block, and exchanges one message for each block. The
other side is `crates/worker/src/driver/vllm/exchange.rs`.
"""

import ctypes
import enum
import mmap
import os
import queue
import socket
import struct
from collections.abc import Iterator
from concurrent import futures
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any
from weakref import WeakValueDictionary

import numpy as np
from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.sampling_params import SamplingParams
from vllm.v1.core.kv_cache_manager import KVCacheBlocks, KVCacheManager
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.request import Request, RequestStatus

from kvfleet._paged_cache import BlockView
from kvfleet._patches import Patch
from kvfleet.vllm.connector import BlockConnector, Transfer, create_executor, logger
from kvfleet.vllm.continuation import extend_model_runner, restore_answer
from kvfleet.vllm.crashes import allow_top_k_without_drafts, observe_crashes
from kvfleet.vllm.grammar import GrammarResumer, allow_several_backends
from kvfleet.vllm.reloads import RELOAD_LISTENERS
from kvfleet.vllm.speculation import correct_draft_parameters, exclude_seeded_requests
from kvfleet.vllm.thinking import replace_thinking_budgets

_LIBC = ctypes.CDLL(None, use_errno=True)
_MFD_CLOEXEC = 1
_PROTOCOL_VERSION = 3
# The job's secret, the operation, the rank and the block's index.
_MESSAGE = struct.Struct("<16sIII")
_NO_INDEX = 2**32 - 1
_SUCCESS = b"\1"
_TIMEOUT_SECONDS = 2.0
# The connections among which one load is divided.
_LOAD_STRIPES = 4


class _Operation(enum.IntEnum):
    LOAD = 0
    SAVE = 1
    REPORT_CRASH = 2


@dataclass(frozen=True)
class _Job:
    socket: str
    secret: str
    stored_blocks: int
    saved_blocks: int


def _get_parameters(request: Request) -> Any:
    return (request.kv_transfer_params or {}).get("kvfleet")


def _get_job(request: Request) -> _Job | None:
    return _parse_job(_get_parameters(request))


def _parse_job(parameters: Any) -> _Job | None:
    """An exception in vLLM's scheduler would stop the engine, so other values count as no job."""
    match parameters:
        case {
            "socket": str(name),
            "secret": str(secret),
            "stored_blocks": int(stored_count),
            "saved_blocks": int(saved_count),
        }:
            return _Job(name, secret, stored_count, saved_count)
    return None


class _SharedBlock:
    def __init__(self, byte_count: int) -> None:
        # conda-forge's Python has no `os.memfd_create`.
        descriptor = _LIBC.memfd_create(b"kvfleet-block", _MFD_CLOEXEC)
        if descriptor < 0:
            raise OSError(ctypes.get_errno(), "memfd_create failed")
        self.file = os.fdopen(descriptor, "r+b")
        self.file.truncate(byte_count)
        self._bytes = np.frombuffer(mmap.mmap(self.file.fileno(), byte_count), np.uint8)

    def split_like(self, view: BlockView) -> BlockView:
        parts = np.split(
            self._bytes, np.cumsum([array.size for array in view[:-1]], dtype=int)
        )
        return [
            part.reshape(array.shape) for part, array in zip(parts, view, strict=True)
        ]


class KvfleetWorkerConnector(BlockConnector):
    """Needs no settings. A request without a job is served as by a plain engine."""

    def __init__(
        self,
        vllm_config: VllmConfig,
        role: KVConnectorRole,
        kv_cache_config: KVCacheConfig,
    ) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._stripe_executor = create_executor("stripe", _LOAD_STRIPES)
        self._idle_memory: queue.SimpleQueue[_SharedBlock] = queue.SimpleQueue()
        self._grammar_resumer = GrammarResumer(vllm_config)
        # vLLM frees the blocks that leave a sliding window, and a later reader loads its own.
        self._shares_prefixes: bool = (
            vllm_config.cache_config.enable_prefix_caching
            and not self.geometry.has_windows
        )
        # By the hash of the first block of their latest load.
        self._loading_requests = WeakValueDictionary[bytes, Request]()
        if role == KVConnectorRole.WORKER:
            extend_model_runner(vllm_config)
            observe_crashes(self._report_crash)
            allow_top_k_without_drafts()
            correct_draft_parameters()
            replace_thinking_budgets(vllm_config)
        else:
            RELOAD_LISTENERS.add(self)
            allow_several_backends(vllm_config)
            if vllm_config.speculative_config:
                exclude_seeded_requests()

    def bind_kv_cache_manager(self, kv_cache_manager: KVCacheManager) -> None:
        super().bind_kv_cache_manager(kv_cache_manager)
        if self.geometry.has_windows:
            Patch.VLLM_LOCAL_HITS.install_on(kv_cache_manager, self._limit_local_hit)

    def _limit_local_hit(
        self, original: Any, request: Request, token_limit: int | None = None
    ) -> Any:
        """The worker waits for every savable block, and a hit has only those of its last window."""
        if savable := self.get_savable_blocks(request):
            token_limit = min(
                savable.start * self.block_tokens,
                request.num_tokens - 1 if token_limit is None else token_limit,
            )
        return original(request, token_limit)

    def on_new_request(self, request: Request) -> None:
        restore_answer(request, self._vllm_config)
        super().on_new_request(request)

    def get_num_new_matched_tokens(
        self, request: Request, num_computed_tokens: int
    ) -> tuple[int | None, bool]:
        self._grammar_resumer.resume_grammar(request)
        # vLLM caches a block only once its load has ended. A second reader that started before then
        # would keep a copy of its own, for which the worker has booked no memory.
        key = self._get_shared_hash(request, num_computed_tokens // self.block_tokens)
        loader = key and self._loading_requests.get(key)
        if loader and loader.status == RequestStatus.WAITING_FOR_REMOTE_KVS:
            return self._delayer.delay_request(request)
        return super().get_num_new_matched_tokens(request, num_computed_tokens)

    def update_state_after_alloc(
        self, request: Request, blocks: KVCacheBlocks, num_external_tokens: int
    ) -> None:
        super().update_state_after_alloc(request, blocks, num_external_tokens)
        if num_external_tokens > 0:
            index = self._states[request.request_id].first_load_index
            if key := self._get_shared_hash(request, index):
                self._loading_requests[key] = request

    def _get_shared_hash(self, request: Request, index: int) -> bytes | None:
        """Return None if vLLM's own cache cannot serve block `index`, like that of the last token."""
        if (
            self._shares_prefixes
            and index < (request.num_tokens - 1) // self.block_tokens
        ):
            return bytes(request.block_hashes[index])
        return None

    def reset_cache(self) -> bool:
        logger.error(
            "One engine cannot reset the cluster's cache. Use `kvfleet delete-cache`, or restart "
            "the cluster to change the weights"
        )
        return False

    def prepare_weight_reload(self) -> None:
        raise RuntimeError(
            "all engines of a cluster need equal weights; restart the cluster to change them"
        )

    def count_stored_blocks(self, request: Request) -> int:
        job = _get_job(request)
        return (
            min(job.stored_blocks, request.num_tokens // self.block_tokens)
            if job
            else 0
        )

    def get_savable_blocks(self, request: Request) -> range:
        job = _get_job(request)
        return (
            range(job.stored_blocks, job.stored_blocks + job.saved_blocks)
            if job
            else range(0)
        )

    def build_locator(self, request: Request, block_count: int) -> _Job | None:
        return _get_job(request)

    def request_finished(
        self, request: Request, block_ids: list[int]
    ) -> tuple[bool, dict[str, Any] | None]:
        has_saves, _ = super().request_finished(request, block_ids)
        return has_saves, self._describe_engine() if _get_parameters(
            request
        ) == "describe" else None

    def _describe_engine(self) -> dict[str, Any]:
        model = self._vllm_config.model_config
        return {
            "protocol_version": _PROTOCOL_VERSION,
            "fingerprint": self.fingerprint,
            "weights_digest": self.weights_digest,
            "block_tokens": self.block_tokens,
            "rank_count": len(self.rank_layouts),
            "rank_block_bytes": self.rank_layouts[0].block_bytes,
            "block_count": self.geometry.count_resident_blocks(self._vllm_config),
            "vocab_size": model.get_vocab_size(),
            "context_limit": model.max_model_len,
            "tokenizer": model.tokenizer,
            "shares_prefixes": self._shares_prefixes,
        }

    def load_blocks(self, transfer: Transfer, views: list[BlockView]) -> int:
        def load_stripe(offsets: range) -> int:
            """Return the first offset that failed, or the number of blocks."""
            with self._connect(transfer.locator) as (connection, memory):
                for offset in offsets:
                    if not self._send_message(
                        connection,
                        transfer.locator,
                        _Operation.LOAD,
                        transfer.first_index + offset,
                    ):
                        return offset
                    _copy_block(memory.split_like(views[offset]), views[offset])
            return len(views)

        stripes = [
            self._stripe_executor.submit(
                load_stripe, range(first, len(views), _LOAD_STRIPES)
            )
            for first in range(min(len(views), _LOAD_STRIPES))
        ]
        # No stripe may write to the blocks after this call, even if another one raises.
        futures.wait(stripes)
        return min(stripe.result() for stripe in stripes)

    def save_blocks(self, transfer: Transfer, views: list[BlockView]) -> int:
        with self._connect(transfer.locator) as (connection, memory):
            for offset, view in enumerate(views):
                _copy_block(view, memory.split_like(view))
                if not self._send_message(
                    connection,
                    transfer.locator,
                    _Operation.SAVE,
                    transfer.first_index + offset,
                ):
                    return offset
        return len(views)

    def _report_crash(self, parameters: SamplingParams) -> None:
        transfer_parameters = (parameters.extra_args or {}).get("kv_transfer_params")
        if job := _parse_job((transfer_parameters or {}).get("kvfleet")):
            with self._connect(job) as (connection, _):
                self._send_message(connection, job, _Operation.REPORT_CRASH, _NO_INDEX)

    @contextmanager
    def _connect(self, job: _Job) -> Iterator[tuple[socket.socket, _SharedBlock]]:
        try:
            memory = self._idle_memory.get_nowait()
        except queue.Empty:
            memory = _SharedBlock(self.cache.block_bytes)
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(_TIMEOUT_SECONDS)
            connection.connect(f"\0kvfleet-{job.socket}")
            socket.send_fds(connection, [b"\0"], [memory.file.fileno()])
            yield connection, memory
        # After an exception the memory is dropped, because a paused worker may still write to it.
        self._idle_memory.put(memory)

    def _send_message(
        self, connection: socket.socket, job: _Job, operation: _Operation, index: int
    ) -> bool:
        secret = bytes.fromhex(job.secret)
        connection.sendall(_MESSAGE.pack(secret, operation, self.rank, index))
        return connection.recv(1) == _SUCCESS


def _copy_block(source: BlockView, destination: BlockView) -> None:
    for source_array, destination_array in zip(source, destination, strict=True):
        np.copyto(destination_array, source_array)
