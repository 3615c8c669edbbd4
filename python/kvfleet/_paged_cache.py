"""Presents an engine's paged KV cache as opaque blocks in host memory.

A page is one layer's part of a block. This module needs PyTorch, but no engine.
"""

import math
import queue
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from itertools import groupby, repeat
from typing import Any

import numpy as np
import torch
from torch import cuda

from kvfleet._threads import TransferExecutor, count_leading_successes, reset_affinity

# The bytes of one block in host memory: arrays of shape (layer count, page bytes).
BlockView = list[np.ndarray[Any, np.dtype[np.uint8]]]
# A block's index in all tensors of a cache, or in each of them.
BlockId = int | tuple[int, ...]
# A tensor has no memory for a block with this index, so a load discards that part.
ABSENT_ID = -1
# Stores or fills the views of a transfer's blocks from an offset, and returns how many leading ones
# succeeded. Calls for one transfer may run concurrently.
MoveBlocks = Callable[[int, list[BlockView]], int]

# Loads and saves each have this many staging buffers (journal/gpu-copies.md).
_BUFFER_COUNT = 4
_BUFFER_BYTES = 32 << 20


def view_pages(
    layers: Sequence[torch.Tensor],
    block_count: int,
    page_bytes: int,
    block_stride: int,
    layer_stride: int,
) -> torch.Tensor:
    """Return the bytes of `layers` in the shape (block count, layer count, page bytes)."""
    first_layer = layers[0]
    for index, layer in enumerate(layers):
        offset = layer.data_ptr() - first_layer.data_ptr()
        if offset != index * layer_stride:
            raise ValueError(
                f"the KV cache of layer {index} is at offset {offset}, not {index * layer_stride}"
            )
    return torch.empty(0, dtype=torch.uint8, device=first_layer.device).set_(
        first_layer.untyped_storage(),
        first_layer.storage_offset() * first_layer.element_size(),
        (block_count, len(layers), page_bytes),
        (block_stride, layer_stride, 1),
    )


def is_complete(block_id: BlockId) -> bool:
    return isinstance(block_id, int) or ABSENT_ID not in block_id


class HostCache:
    """A cache in host memory, whose blocks are viewed in place. `tensors` come from `view_pages`."""

    def __init__(self, tensors: list[torch.Tensor]) -> None:
        self.block_bytes = _count_block_bytes(tensors)
        self._tensors = tensors

    def record_event(self) -> None:
        """A forward pass on the CPU has ended when its call returns."""

    def save_blocks(
        self, block_ids: Sequence[BlockId], _: None, store: MoveBlocks
    ) -> int:
        return store(0, _view_blocks(self._tensors, block_ids))

    def load_blocks(
        self, block_ids: Sequence[BlockId], _: None, fill: MoveBlocks
    ) -> int:
        # Each absent part needs temporary memory.
        batch_size = max(1, _BUFFER_COUNT * _BUFFER_BYTES // self.block_bytes)
        if all(map(is_complete, block_ids)):
            batch_size = len(block_ids)
        valid_count = 0
        try:
            while ids := block_ids[valid_count : valid_count + batch_size]:
                count = fill(valid_count, _view_blocks(self._tensors, ids))
                valid_count += count
                if count < len(ids):
                    break
        finally:
            # Attention multiplies a block's unused positions by 0, so one NaN there spreads.
            for block_id in block_ids[valid_count:]:
                for array in _view_blocks(self._tensors, [block_id])[0]:
                    array.fill(0)
        return valid_count


class GpuCache:
    """A cache in GPU memory, whose blocks pass through a fixed set of pinned buffers.

    The model's thread calls only `record_event`. Other threads pass its result to `save_blocks` or
    `load_blocks`, which block until the copies have ended, and return how many leading blocks
    succeeded.
    """

    def __init__(
        self, tensors: list[torch.Tensor], buffer_bytes: int = _BUFFER_BYTES
    ) -> None:
        self.block_bytes = _count_block_bytes(tensors)
        buffer_blocks = max(1, buffer_bytes // self.block_bytes)
        # Separate buffers keep a stalled save from delaying a load.
        self._saves = _StagingBuffers("stage-save", tensors, buffer_blocks)
        self._loads = _StagingBuffers("stage-load", tensors, buffer_blocks)

    def record_event(self) -> cuda.Event:
        """Return an event that follows all kernels which the model's thread has launched."""
        event = cuda.Event()
        event.record()
        return event

    def save_blocks(
        self, block_ids: Sequence[BlockId], event: cuda.Event, store: MoveBlocks
    ) -> int:
        def save_batch(
            buffer: _StagingBuffer, offset: int, ids: Sequence[BlockId]
        ) -> int:
            buffer.gather_blocks(ids, event)
            return store(offset, buffer.views[: len(ids)])

        return self._saves.run_batches(block_ids, save_batch)

    def load_blocks(
        self, block_ids: Sequence[BlockId], event: cuda.Event, fill: MoveBlocks
    ) -> int:
        def load_batch(
            buffer: _StagingBuffer, offset: int, ids: Sequence[BlockId]
        ) -> int:
            valid_count = fill(offset, buffer.views[: len(ids)])
            buffer.scatter_blocks(ids[:valid_count], event)
            return valid_count

        return self._loads.run_batches(block_ids, load_batch)


class _StagingBuffer:
    """Pinned memory, GPU memory of the same size, and a stream.

    Pages are too small to cross the bus one by one, so a kernel packs them in GPU memory.
    """

    def __init__(self, tensors: list[torch.Tensor], block_count: int) -> None:
        device, is_pinned = tensors[0].device, tensors[0].is_cuda
        # With the default priority, each packing kernel would queue behind the model's kernels.
        self._stream = cuda.Stream(device, priority=-1)
        # A thread that waits for a blocking event sleeps instead of spinning.
        self._completion = cuda.Event(blocking=True)
        self._host_ids = torch.empty(
            (len(tensors), block_count),
            dtype=torch.int64,
            device="cpu",
            pin_memory=is_pinned,
        )
        self._device_ids = torch.empty_like(self._host_ids, device=device)
        # For each of `tensors`: the cache, its packed blocks on the GPU, and those in pinned memory.
        self._parts = []
        for cache in map(_widen_elements, tensors):
            packed = cache.new_empty((block_count, *cache.shape[1:]))
            pinned = torch.empty_like(packed, device="cpu", pin_memory=is_pinned)
            self._parts.append((cache, packed, pinned))
        self.views = _view_blocks(
            [pinned.view(torch.uint8) for *_, pinned in self._parts], range(block_count)
        )

    def gather_blocks(self, block_ids: Sequence[BlockId], event: cuda.Event) -> None:
        """Copy blocks of the cache to the first `views`."""
        count = len(block_ids)
        with self._use_stream(block_ids, event) as ids:
            for (cache, packed, pinned), part_ids in zip(self._parts, ids, strict=True):
                torch.index_select(cache, 0, part_ids, out=packed[:count])
                pinned[:count].copy_(packed[:count], non_blocking=True)

    def scatter_blocks(self, block_ids: Sequence[BlockId], event: cuda.Event) -> None:
        """Copy the first `views` to blocks of the cache."""
        count = len(block_ids)
        if count == 0:
            return
        with self._use_stream(block_ids, event) as ids:
            for index, (cache, packed, pinned) in enumerate(self._parts):
                for run in _list_present_runs(self._host_ids[index, :count].tolist()):
                    packed[run].copy_(pinned[run], non_blocking=True)
                    cache.index_copy_(0, ids[index, run], packed[run])

    @contextmanager
    def _use_stream(
        self, block_ids: Sequence[BlockId], event: cuda.Event
    ) -> Iterator[torch.Tensor]:
        """Yield each tensor's indices on the GPU. The body's work starts after `event`, and is awaited."""
        self._host_ids.numpy()[:, : len(block_ids)] = np.transpose(block_ids)
        # Tensors that an engine allocated in inference mode can be written only in that mode.
        with torch.inference_mode(), cuda.stream(self._stream):
            self._device_ids.copy_(self._host_ids, non_blocking=True)
            self._stream.wait_event(event)
            yield self._device_ids[:, : len(block_ids)]
            self._completion.record()
        self._completion.synchronize()


class _StagingBuffers:
    """One thread for each buffer, so that copies overlap with the store's calls."""

    def __init__(
        self, name: str, tensors: list[torch.Tensor], buffer_blocks: int
    ) -> None:
        def prepare_thread() -> None:
            reset_affinity()
            cuda.set_device(tensors[0].device)

        self._buffer_blocks = buffer_blocks
        self._executor = TransferExecutor(name, _BUFFER_COUNT, prepare_thread)
        self._idle_buffers: queue.SimpleQueue[_StagingBuffer] = queue.SimpleQueue()
        for _ in range(_BUFFER_COUNT):
            self._idle_buffers.put(_StagingBuffer(tensors, buffer_blocks))

    def run_batches(
        self,
        block_ids: Sequence[BlockId],
        move_batch: Callable[[_StagingBuffer, int, Sequence[BlockId]], int],
    ) -> int:
        """Divide `block_ids` into batches that fit a buffer, and count the leading successes."""
        offsets = range(0, len(block_ids), self._buffer_blocks)
        moved_counts = [0] * len(offsets)

        def run_batch(index: int) -> bool:
            offset = offsets[index]
            ids = block_ids[offset : offset + self._buffer_blocks]
            buffer = self._idle_buffers.get()
            try:
                moved_counts[index] = move_batch(buffer, offset, ids)
            finally:
                self._idle_buffers.put(buffer)
            return moved_counts[index] == len(ids)

        results = self._executor.run_until_failure(run_batch, len(offsets))
        return sum(moved_counts[: count_leading_successes(results) + 1])


def _list_present_runs(indices: list[int]) -> Iterator[slice]:
    start = 0
    for is_absent, run in groupby(indices, ABSENT_ID.__eq__):
        stop = start + len(list(run))
        if not is_absent:
            yield slice(start, stop)
        start = stop


def _count_block_bytes(tensors: list[torch.Tensor]) -> int:
    return sum(tensor[0].numel() for tensor in tensors)


def _widen_elements(tensor: torch.Tensor) -> torch.Tensor:
    """Indexing kernels copy one element in each GPU thread, so wide elements are faster."""
    width = math.gcd(8, tensor.storage_offset(), tensor.shape[2], *tensor.stride()[:2])
    return tensor.view(getattr(torch, f"int{8 * width}"))


def _view_blocks(
    tensors: list[torch.Tensor], block_ids: Sequence[BlockId]
) -> list[BlockView]:
    arrays = [tensor.numpy() for tensor in tensors]
    return [
        [
            np.empty(array.shape[1:], np.uint8) if index == ABSENT_ID else array[index]
            for array, index in zip(
                arrays,
                repeat(block_id) if isinstance(block_id, int) else block_id,
                strict=False,
            )
        ]
        for block_id in block_ids
    ]
