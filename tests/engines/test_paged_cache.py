"""The copies through staging buffers, on a GPU if there is one."""

import threading

import pytest
import torch
from gpu_copy import LAYOUTS, MemoryStore, create_cache
from kvfleet import _paged_cache
from kvfleet._paged_cache import BlockView, GpuCache
from mock_cuda import MOCK_CUDA

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
SIZES = {"L": 3, "B": 200, "H": 3, "N": 5, "C": 16}
BUFFER_BLOCKS = 3
SOURCE_IDS, DESTINATION_IDS = list(range(1, 200, 4)), list(range(198, 0, -4))


@pytest.fixture(autouse=True)
def mock_missing_gpu(monkeypatch: pytest.MonkeyPatch) -> None:
    if DEVICE == "cpu":
        monkeypatch.setattr(_paged_cache, "cuda", MOCK_CUDA)


def create_gpu_cache(
    layout: str = "LBHNC", **sizes: int
) -> tuple[torch.Tensor, GpuCache]:
    layers, pages = create_cache(layout, SIZES | sizes, DEVICE)
    with torch.inference_mode():
        return layers, GpuCache(
            [pages[:, :1], pages[:, 1:]], BUFFER_BLOCKS * pages[0].numel()
        )


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("content_bytes", [7, 16])
@pytest.mark.parametrize("valid_count", [0, 19, 21, 50])
def test_a_load_restores_the_blocks_before_the_first_miss(
    layout: str, content_bytes: int, valid_count: int
) -> None:
    layers, cache = create_gpu_cache(layout, C=content_bytes)
    expected, store = layers.clone(), MemoryStore({})
    expected[:, DESTINATION_IDS] = layers[:, SOURCE_IDS]
    assert cache.save_blocks(SOURCE_IDS, cache.record_event(), store.store_blocks) == 50
    store.blocks.pop(valid_count, None)
    assert (
        cache.load_blocks(DESTINATION_IDS, cache.record_event(), store.fill_blocks)
        == valid_count
    )
    invalid_ids = DESTINATION_IDS[valid_count:]
    expected[:, invalid_ids] = layers[:, invalid_ids]
    assert torch.equal(layers, expected)


def test_staging_memory_does_not_grow_with_the_transfer() -> None:
    _, cache = create_gpu_cache()
    arrays = []

    def keep_views(_: int, views: list[BlockView]) -> int:
        arrays.extend(view[0] for view in views)
        return len(views)

    assert cache.save_blocks(list(range(200)), cache.record_event(), keep_views) == 200
    assert len({array.ctypes.data for array in arrays}) <= 4 * BUFFER_BLOCKS


def test_a_failed_load_raises_only_after_its_other_batches_end() -> None:
    _, cache = create_gpu_cache()
    has_raised, late_offsets = threading.Event(), []

    def fail_first_batch(offset: int, views: list[BlockView]) -> int:
        if offset == 0:
            raise OSError("the store failed")
        late_offsets.append(offset if has_raised.wait(0.1) else None)
        return len(views)

    with pytest.raises(OSError, match="the store failed"):
        cache.load_blocks(
            SOURCE_IDS[: 2 * BUFFER_BLOCKS], cache.record_event(), fail_first_batch
        )
    has_raised.set()
    assert late_offsets == [None]


@pytest.mark.skipif(DEVICE == "cpu", reason="kernels are asynchronous only on a GPU")
def test_copies_wait_for_the_kernels_before_their_event() -> None:
    layers, cache = create_gpu_cache()
    store = MemoryStore({})

    def fill_cache_late(value: int) -> torch.cuda.Event:
        torch.cuda._sleep(500_000_000)
        layers.fill_(value)
        return cache.record_event()

    # The first launch of a kernel waits for the GPU, which would hide a missing dependency.
    for value in (1, 2):
        cache.save_blocks(SOURCE_IDS, fill_cache_late(value), store.store_blocks)
        cache.load_blocks(DESTINATION_IDS, fill_cache_late(0), store.fill_blocks)
        assert (layers[:, DESTINATION_IDS] == value).all()
