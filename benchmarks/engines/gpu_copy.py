"""Measures the connector's copies between a paged cache on a GPU and host memory, without an engine.

The main thread acts as the model's: in each step it multiplies matrices on the default stream and
submits transfers. Speeds are medians and ranges, beside those of one contiguous pinned copy on an
idle GPU. Every layout's blocks are compared after a round trip under the same load.
"""

import argparse
import itertools
import math
import random
import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np
import torch
from kvfleet._paged_cache import BlockView, GpuCache, MoveBlocks, view_pages
from kvfleet._threads import TransferExecutor

LAYOUTS = ["LBHNC", "LBNHC", "BLHNC", "BLNHC"]
# Layers, blocks, heads, tokens of a block, and bytes of one head's state for one token.
MODEL_SIZES = {
    # Llama 3 8B in bfloat16. This cache has 32 GiB.
    "llama": {"L": 32, "B": 16384, "H": 8, "N": 16, "C": 512},
    # DeepSeek-V3's latent attention in bfloat16, and in vLLM's format `fp8_ds_mla`.
    "mla": {"L": 61, "B": 4096, "H": 1, "N": 64, "C": 1152},
    "mla-fp8": {"L": 61, "B": 4096, "H": 1, "N": 64, "C": 656},
}
MATRIX_SIZE = 8192
PRODUCTS_PER_STEP = 8

MoveCall = Callable[[list[int], torch.cuda.Event, MoveBlocks], int]


def create_cache(
    layout: str, sizes: dict[str, int], device: str
) -> tuple[torch.Tensor, torch.Tensor]:
    """Return random bytes stored in the order `layout`: with the axes LBHNC, and as pages."""
    memory = torch.empty(
        [sizes[axis] for axis in layout], dtype=torch.uint8, device=device
    )
    layers = memory.random_().permute([layout.index(axis) for axis in "LBHNC"])
    page_bytes = math.prod(sizes[axis] for axis in "HNC")
    return layers, view_pages(
        list(layers), sizes["B"], page_bytes, layers.stride(1), layers.stride(0)
    )


@dataclass
class MemoryStore:
    blocks: dict[int, BlockView]

    def store_blocks(self, offset: int, views: list[BlockView]) -> int:
        for index, view in enumerate(views, offset):
            self.blocks[index] = [array.copy() for array in view]
        return len(views)

    def fill_blocks(self, offset: int, views: list[BlockView]) -> int:
        for index, view in enumerate(views, offset):
            if index not in self.blocks:
                return index - offset
            for destination, source in zip(view, self.blocks[index], strict=True):
                np.copyto(destination, source)
        return len(views)


class Model:
    def __init__(self, cache: GpuCache) -> None:
        self.submission_milliseconds: list[float] = []
        self.step_milliseconds: list[float] = []
        self._cache = cache
        self._executor = TransferExecutor("transfer", 4)
        self._matrix = torch.randn(
            MATRIX_SIZE, MATRIX_SIZE, dtype=torch.bfloat16, device="cuda"
        )

    def run_step(self, submit_transfers: Callable[[], None] = lambda: None) -> None:
        start_time = time.perf_counter()
        for _ in range(PRODUCTS_PER_STEP):
            torch.mm(self._matrix, self._matrix)
        submit_transfers()
        torch.cuda.current_stream().synchronize()
        self.step_milliseconds.append((time.perf_counter() - start_time) * 1e3)

    def run_transfers(
        self, call: MoveCall, transfers: list[list[int]], move: MoveBlocks
    ) -> float:
        """Run steps until `transfers` end. Return the seconds since the step that submitted them."""
        end_times = []

        def run_transfer(block_ids: list[int], event: torch.cuda.Event) -> float:
            if call(block_ids, event, move) != len(block_ids):
                raise RuntimeError("a transfer is incomplete")
            return time.perf_counter()

        def submit_transfers() -> None:
            start_time = time.perf_counter()
            event = self._cache.record_event()
            for block_ids in transfers:
                end_times.append(self._executor.submit(run_transfer, block_ids, event))
            self.submission_milliseconds.append(
                (time.perf_counter() - start_time) * 1e3
            )

        self.run_step(submit_transfers)
        start_time = time.perf_counter()
        while not all(end_time.done() for end_time in end_times):
            self.run_step()
        return max(end_time.result() for end_time in end_times) - start_time


def measure_pinned_rates() -> dict[str, float]:
    """Return the best GB/s of five copies in each direction."""
    host = torch.empty(1 << 30, dtype=torch.uint8, pin_memory=True)
    device = host.cuda()

    def measure_rate(destination: torch.Tensor, source: torch.Tensor) -> float:
        start_time = time.perf_counter()
        destination.copy_(source)
        return len(host) / (time.perf_counter() - start_time) / 1e9

    return {
        "save": max(measure_rate(host, device) for _ in range(5)),
        "load": max(measure_rate(device, host) for _ in range(5)),
    }


def format_samples(values: list[float]) -> str:
    return f"{statistics.median(values):.2f} ({min(values):.2f}-{max(values):.2f})"


def measure_layout(model_name: str, layout: str, token_counts: list[int]) -> None:
    sizes, pinned_rates = MODEL_SIZES[model_name], measure_pinned_rates()
    layers, pages = create_cache(layout, sizes, "cuda")
    cache = GpuCache([pages])
    model = Model(cache)
    block_ids = random.sample(range(sizes["B"]), sizes["B"])
    sources, destinations = block_ids[:500], block_ids[500:1000]
    expected, store = layers.clone(), MemoryStore({})
    expected[:, destinations] = layers[:, sources]
    model.run_transfers(cache.save_blocks, [sources], store.store_blocks)
    model.run_transfers(cache.load_blocks, [destinations], store.fill_blocks)
    if not all(map(torch.equal, layers, expected)):
        raise RuntimeError(
            f"the cache of {model_name} in {layout} differs after a round trip"
        )
    model.step_milliseconds.clear()
    for _ in range(50):
        model.run_step()
    print(
        f"{model_name} {layout}: exact; step without transfers {format_samples(model.step_milliseconds)} ms"
    )
    # The store takes no time, so that only the copy code is measured.
    run_transfers = partial(model.run_transfers, move=lambda _, views: len(views))
    calls: dict[str, MoveCall] = {"save": cache.save_blocks, "load": cache.load_blocks}
    for (name, call), token_count in itertools.product(calls.items(), token_counts):
        ids = block_ids[: token_count // sizes["N"]]
        gigabytes = len(ids) * cache.block_bytes / 1e9
        model.step_milliseconds.clear()
        rates = [gigabytes / run_transfers(call, [ids]) for _ in range(7)]
        print(
            f"  {name} {token_count} tokens: {format_samples(rates)} GB/s, "
            f"{statistics.median(rates) / pinned_rates[name]:.0%} of {pinned_rates[name]:.1f}; "
            f"step {format_samples(model.step_milliseconds)} ms"
        )
    # A batch of 256 sequences completes 16 blocks in an average step.
    for _ in range(100):
        run_transfers(cache.save_blocks, [[block_id] for block_id in block_ids[:16]])
    print(f"  submission: {format_samples(model.submission_milliseconds)} ms a step")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tokens", type=int, nargs="+", default=[8192, 65536])
    parser.add_argument("--layouts", nargs="+", default=LAYOUTS, choices=LAYOUTS)
    parser.add_argument("--models", nargs="+", default=MODEL_SIZES, choices=MODEL_SIZES)
    arguments = parser.parse_args()
    print(torch.cuda.get_device_name())
    for model_name, layout in itertools.product(arguments.models, arguments.layouts):
        measure_layout(model_name, layout, arguments.tokens)


if __name__ == "__main__":
    main()
