"""Maps a block of the pool to the blocks of vLLM's cache groups (journal/hybrid-attention.md).

A group is a set of layers with one block table. The pool's block holds every layer for its tokens,
also those with a sliding window, so that a hit can end after any block.
"""

import math
from collections.abc import Iterator, Sequence

import torch
from vllm.config import VllmConfig
from vllm.v1.kv_cache_interface import (
    KVCacheConfig,
    KVCacheSpec,
    SlidingWindowSpec,
    UniformTypeKVCacheSpecs,
)

from kvfleet._paged_cache import ABSENT_ID, BlockId, view_pages

# A block table has this id where a sliding window has no block.
NULL_BLOCK_ID = 0


class BlockGeometry:
    def __init__(self, config: KVCacheConfig) -> None:
        self._config = config
        self._specs = [group.kv_cache_spec for group in config.kv_cache_groups]
        self.block_tokens: int = math.lcm(*(spec.block_size for spec in self._specs))
        self._window_specs = [
            spec for spec in self._specs if isinstance(spec, SlidingWindowSpec)
        ]
        self.has_windows = bool(self._window_specs)
        # Otherwise vLLM cannot keep the leading blocks of a load that failed.
        self.has_one_dense_table = len(self._specs) == 1 and not self.has_windows

    def view_cache(self, layers: dict[str, torch.Tensor]) -> list[torch.Tensor]:
        """Return one tensor for each element of a `BlockId`."""
        specs = get_layer_specs(self._config)
        return [
            view_pages(
                [layers[name] for name in placement.layers],
                self._config.num_blocks,
                specs[placement.layers[0]].page_size_bytes,
                placement.block_stride,
                placement.layer_stride,
            )
            for placement in self._config.kv_cache_tensors
            for _ in range(self._count_group_blocks(specs[placement.layers[0]]))
        ]

    def select_blocks(
        self, tables: Sequence[list[int]], indices: range
    ) -> Sequence[BlockId]:
        """Return the pool's blocks at `indices` of a request that has these block `tables`."""
        if self.has_one_dense_table:
            return tables[0][indices.start : indices.stop]
        columns = (
            [ABSENT_ID if id_ == NULL_BLOCK_ID else id_ for id_ in column]
            for column in self._list_columns(tables, indices)
        )
        return list(zip(*columns, strict=True))

    def _list_columns(
        self, tables: Sequence[list[int]], indices: range
    ) -> Iterator[list[int]]:
        groups = self._config.kv_cache_groups
        for placement in self._config.kv_cache_tensors:
            ((group, table),) = (
                (group, table)
                for group, table in zip(groups, tables, strict=True)
                if placement.layers[0] in group.layer_names
            )
            count = self._count_group_blocks(group.kv_cache_spec)
            for offset in range(count):
                yield table[
                    indices.start * count + offset : indices.stop * count : count
                ]

    def count_loadable_blocks(self, stored_count: int, token_count: int) -> int:
        """vLLM computes the last token of a prompt that it has loaded whole.

        It has then allocated the windows of the next token, which may lack a block that the last
        one attends to.
        """
        lacks_block = stored_count * self.block_tokens == token_count and any(
            token_count >= spec.sliding_window
            and (token_count - spec.sliding_window + 1) % spec.block_size == 0
            for spec in self._window_specs
        )
        return stored_count - lacks_block

    def count_resident_blocks(self, config: VllmConfig) -> int:
        """Return how many of the pool's blocks the running requests can have in all."""
        # vLLM reserves its null block.
        available_count: int = self._config.num_blocks - 1
        group_blocks = sum(map(self._count_group_blocks, self._specs))
        dense_count = available_count // group_blocks
        if not self.has_windows:
            return dense_count
        # A window starts inside a block, and keeps the pool's incomplete block.
        sequence_count = config.scheduler_config.max_num_seqs
        window_count = sum(
            sequence_count
            * math.ceil((spec.sliding_window + self.block_tokens) / spec.block_size)
            + math.ceil(config.max_in_flight_tokens / spec.block_size)
            for spec in self._window_specs
        )
        context_count: int = math.ceil(
            config.model_config.max_model_len / self.block_tokens
        )
        full_blocks = group_blocks - sum(
            map(self._count_group_blocks, self._window_specs)
        )
        if full_blocks:
            sparse_count = (available_count - window_count) // full_blocks
        else:
            has_capacity = window_count <= available_count
            sparse_count = has_capacity * sequence_count * context_count
        # vLLM starts only if one request of the longest context fits.
        return int(max(dense_count, sparse_count, context_count))

    def describe_groups(self) -> str:
        """Return what arranges a block besides its first layer. It is empty for equal layers."""
        if self.has_one_dense_table and len(self._config.kv_cache_tensors) == 1:
            return ""
        specs = get_layer_specs(self._config)
        return repr(
            [
                (placement.layers, specs[placement.layers[0]])
                for placement in self._config.kv_cache_tensors
            ]
        )

    def _count_group_blocks(self, spec: KVCacheSpec) -> int:
        return int(self.block_tokens // spec.block_size)


def get_layer_specs(config: KVCacheConfig) -> dict[str, KVCacheSpec]:
    """In the scheduler, a group of unequal layers has the spec of its first one."""
    specs: dict[str, KVCacheSpec] = {}
    for group in config.kv_cache_groups:
        if isinstance(group.kv_cache_spec, UniformTypeKVCacheSpecs):
            specs |= group.kv_cache_spec.kv_cache_specs
        else:
            specs |= dict.fromkeys(group.layer_names, group.kv_cache_spec)
    return specs
