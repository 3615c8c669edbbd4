"""One rank's KV cache as opaque blocks."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from vllm.v1.kv_cache_interface import KVCacheConfig

# The bytes of one block in host memory: arrays of shape (layer count, page bytes).
BlockView = list[np.ndarray[Any, np.dtype[np.uint8]]]


class PagedCache:
    """Views blocks in place if the cache is in host memory, and otherwise through host copies."""

    def __init__(self, config: KVCacheConfig, layers: dict[str, torch.Tensor]) -> None:
        page_bytes = config.kv_cache_groups[0].kv_cache_spec.page_size_bytes
        # Each has the shape (block count, layer count, page bytes).
        self._tensors = []
        for placement in config.kv_cache_tensors:
            first_layer = layers[placement.layers[0]]
            for index, name in enumerate(placement.layers):
                offset = layers[name].data_ptr() - first_layer.data_ptr()
                if offset != index * placement.layer_stride:
                    raise ValueError(
                        f"the KV cache of {name} is not where vLLM's config puts it"
                    )
            tensor = torch.empty(0, dtype=torch.uint8, device=first_layer.device).set_(
                first_layer.untyped_storage(),
                first_layer.storage_offset() * first_layer.element_size(),
                (config.num_blocks, len(placement.layers), page_bytes),
                (placement.block_stride, placement.layer_stride, 1),
            )
            self._tensors.append(tensor)
        self.block_bytes = sum(tensor[0].numel() for tensor in self._tensors)
        self.is_in_host_memory = all(tensor.is_cpu for tensor in self._tensors)

    def view_for_save(self, block_ids: Sequence[int]) -> list[BlockView]:
        """Call on the model's thread, after the forward pass that computes the blocks."""
        if self.is_in_host_memory:
            return _view_blocks(self._tensors, block_ids)
        copies = [tensor[list(block_ids)].cpu() for tensor in self._tensors]
        return _view_blocks(copies, range(len(block_ids)))

    def view_for_load(self, block_ids: Sequence[int]) -> list[BlockView]:
        """Return memory that any thread may fill before `commit_load`."""
        if self.is_in_host_memory:
            return _view_blocks(self._tensors, block_ids)
        shapes = [tensor.shape[1:] for tensor in self._tensors]
        return [[np.empty(shape, np.uint8) for shape in shapes] for _ in block_ids]

    def commit_load(self, block_ids: Sequence[int], views: Sequence[BlockView]) -> None:
        """Call on the model's thread."""
        if not self.is_in_host_memory:
            for block_id, view in zip(block_ids, views, strict=True):
                for tensor, array in zip(self._tensors, view, strict=True):
                    tensor[block_id].copy_(torch.from_numpy(array))


def _view_blocks(
    tensors: list[torch.Tensor], block_ids: Sequence[int]
) -> list[BlockView]:
    arrays = [tensor.numpy() for tensor in tensors]
    return [[array[block_id] for array in arrays] for block_id in block_ids]
