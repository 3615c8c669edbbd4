"""The connectors under vLLM's own scheduler, with random delays, failures and preemptions.

A mock model writes a hash of the prefix for each token and layer, and checks every value that it
attends to. The mock store checks every block that it gets.
"""

import copy
import os
import random
from collections import Counter, deque
from concurrent.futures import Future
from dataclasses import dataclass
from itertools import accumulate

import numpy as np
import pytest
import torch
from kvfleet import _paged_cache
from kvfleet._paged_cache import GpuCache, HostCache
from kvfleet.vllm import KvfleetWorkerConnector
from kvfleet.vllm.connector import RankLayout
from kvfleet.vllm.geometry import BlockGeometry
from kvfleet.vllm.preemptions import observe_preemptions
from mock_cuda import MOCK_CUDA
from test_vllm_configuration import base_config, config  # noqa: F401
from vllm import SamplingParams
from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.utils import KVOutputAggregator
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.utils.hashing import sha256
from vllm.v1.core.kv_cache_planning import get_kv_cache_config_from_groups
from vllm.v1.core.kv_cache_utils import (
    get_request_block_hasher,
    init_none_hash,
    resolve_kv_cache_block_sizes,
)
from vllm.v1.core.sched.async_scheduler import AsyncScheduler
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.kv_cache_interface import (
    FullAttentionSpec,
    KVCacheConfig,
    KVCacheGroupSpec,
    SlidingWindowSpec,
)
from vllm.v1.outputs import KVConnectorOutput, ModelRunnerOutput
from vllm.v1.request import Request, RequestStatus
from vllm.v1.structured_output import StructuredOutputManager

CONTEXT_TOKENS, PAGE_BYTES, RANK_COUNT = 96, 64, 2
# Seeds 9 and 11 deadlock without `prevent_load_deadlocks`. WINDOW_SEEDS adds that many others.
SEEDS = [0, 1, 2, 4, 9, 11, *range(100, 100 + int(os.environ.get("WINDOW_SEEDS", "0")))]
# The window, or None for full attention, and the block size of each group.
GEOMETRIES = {
    "window at a block's edge": [(None, 4), (8, 4), (8, 4)],
    "window after a block's edge": [(9, 4), (None, 4)],
    "window inside a block": [(None, 8), (3, 8)],
    "two windows": [(5, 4), (None, 4), (19, 4)],
    "window smaller than the pool's block": [(3, 2), (None, 8)],
    "larger window blocks": [(None, 2), (17, 8)],
    "only a window": [(13, 4)],
    "no window": [(None, 4)],
}


def build_cache_config(
    vllm_config: VllmConfig, geometry: list[tuple[int | None, int]], block_count: int
) -> KVCacheConfig:
    groups = []
    for index, (window, block_size) in enumerate(geometry):
        shape = {"block_size": block_size, "num_kv_heads": 1, "dtype": torch.int32}
        shape["head_size"] = PAGE_BYTES // 8 // block_size
        spec = (
            SlidingWindowSpec(**shape, sliding_window=window)
            if window
            else FullAttentionSpec(**shape)
        )
        groups.append(KVCacheGroupSpec([f"layer-{index}"], spec))
    vllm_config.cache_config.block_size = min(size for _, size in geometry)
    vllm_config.cache_config.num_gpu_blocks = block_count
    vllm_config.cache_config.kv_cache_layout = "LBHNC"
    cache_config = get_kv_cache_config_from_groups(
        vllm_config, groups, block_count * PAGE_BYTES
    )
    _, cache_config.hash_block_size = resolve_kv_cache_block_sizes(
        cache_config, vllm_config
    )
    cache_config.kv_cache_layout = "LBHNC"
    return cache_config


class DelayingExecutor:
    def __init__(self) -> None:
        self.calls = []

    def submit(self, function, *arguments) -> Future:
        self.calls.append((Future(), function, arguments))
        return self.calls[-1][0]

    def run_random_calls(self, generator: random.Random) -> None:
        for call in [call for call in self.calls if generator.random() < 0.2]:
            self.calls.remove(call)
            future, function, arguments = call
            if future.set_running_or_notify_cancel():
                future.set_result(function(*arguments))


@dataclass
class Sequence:
    request: Request
    # Of the prompt and of the answer.
    tokens: list[int]
    hashes: np.ndarray
    saved_parts: set[tuple[int, int]]


class MockEngine:
    def __init__(
        self, vllm_config: VllmConfig, geometry, seed: int, is_worker: bool
    ) -> None:
        self.generator, self.geometry = random.Random(seed), geometry
        self.seed = seed
        self.is_async, is_staged = seed % 2 == 1, seed % 4 == 2
        self.sequences: dict[str, Sequence] = {}
        self.store, self.errors, self.counts = {}, [], Counter()
        options = vllm_config.scheduler_config
        options.async_scheduling, options.max_num_seqs = self.is_async, 4
        options.max_num_batched_tokens = self.generator.choice([7, 16, 40])
        options.max_num_scheduled_tokens = options.max_num_batched_tokens
        vllm_config.model_config.max_model_len = CONTEXT_TOKENS
        vllm_config.kv_transfer_config.kv_connector = "KvfleetWorkerConnector"
        vllm_config.kv_transfer_config.kv_connector_module_path = "kvfleet.vllm"
        vllm_config.kv_transfer_config.kv_role = "kv_both"
        vllm_config.cache_config.prefix_cache_retention_interval = (
            self.generator.choice([0, None])
        )
        block_count = 2 + sum(CONTEXT_TOKENS // size for _, size in geometry)
        cache_config = build_cache_config(vllm_config, geometry, block_count)
        if seed % 3 == 0:
            # The smallest cache with which vLLM starts, besides its null block.
            block_count = 1 + sum(
                group.kv_cache_spec.max_memory_usage_bytes(vllm_config) // PAGE_BYTES
                for group in cache_config.kv_cache_groups
            )
            cache_config = build_cache_config(vllm_config, geometry, block_count)
        self.block_tokens, self.hash_tokens = resolve_kv_cache_block_sizes(
            cache_config, vllm_config
        )
        self.scheduler = (AsyncScheduler if self.is_async else Scheduler)(
            vllm_config,
            cache_config,
            StructuredOutputManager(vllm_config),
            self.block_tokens,
            self.hash_tokens,
        )
        if not is_worker:
            # The pool connector accepts every local hit.
            vars(self.scheduler.kv_cache_manager).pop("get_computed_blocks", None)
        self.scheduler.connector.set_xfer_handshake_metadata(
            dict.fromkeys(range(RANK_COUNT), RankLayout("rank", 8))
        )
        self.aggregator = KVOutputAggregator(RANK_COUNT)
        self.memories = torch.zeros(RANK_COUNT, block_count, PAGE_BYTES // 8).long()
        self.ranks = []
        for index, memory in enumerate(self.memories):
            rank = KvfleetWorkerConnector(
                vllm_config, KVConnectorRole.WORKER, cache_config
            )
            # The groups share one memory.
            tensors = rank.geometry.view_cache(
                {f"layer-{group}": memory for group in range(len(geometry))}
            )
            rank.cache = GpuCache(tensors, 500) if is_staged else HostCache(tensors)
            rank._load_executor = rank._save_executor = DelayingExecutor()
            rank.load_blocks = lambda *call, index=index: self.load_blocks(index, *call)
            rank.save_blocks = lambda *call, index=index: self.save_blocks(index, *call)
            self.ranks.append(rank)
        self.steps = deque()

    def get_key(self, sequence_hashes: np.ndarray, rank: int, index: int):
        return rank, sequence_hashes[(index + 1) * self.block_tokens - 1]

    def load_blocks(self, rank: int, transfer, views) -> int:
        hashes = self.sequences[transfer.request_id].hashes
        for offset, view in enumerate(views):
            block = self.store.get(
                self.get_key(hashes, rank, transfer.first_index + offset)
            )
            if (
                block is None
                or hash((int(transfer.request_id), rank, offset)) % 53 == 0
            ):
                self.counts["failed loads"] += 1
                return offset
            for destination, source in zip(view, block, strict=True):
                destination[:] = source
            self.counts["loaded blocks"] += 1
        return len(views)

    def save_blocks(self, rank: int, transfer, views) -> int:
        sequence = self.sequences[transfer.request_id]
        for index, view in enumerate(views, transfer.first_index):
            hashes = sequence.hashes[index * self.block_tokens :][: self.block_tokens]
            expected = {
                value + group for value in hashes for group in range(len(self.geometry))
            }
            if set(np.concatenate(view, axis=None).view(np.int64)) != expected:
                self.errors.append(f"{transfer.request_id} saved a wrong block {index}")
            key = self.get_key(sequence.hashes, rank, index)
            self.store[key] = copy.deepcopy(view)
            sequence.saved_parts.add((rank, index))
        return len(views)

    def add_request(self, request_id: str) -> None:
        generator = self.generator
        # Requests share the prefixes of two documents, and prefer lengths at block edges.
        length = generator.randrange(8, 72, generator.choice([1, 8]))
        shared_length = generator.choice([length, generator.randrange(length)])
        tokens = [generator.randrange(2)] * shared_length
        answer_length = generator.choice([1, generator.randrange(1, 24)])
        tokens += generator.choices(range(99), k=length + answer_length - shared_length)
        hashes = np.array(
            [*accumulate(tokens, lambda *pair: hash(pair) >> 4, initial=0)][1:]
        )
        stored_count = 0
        while stored_count < length // self.block_tokens and all(
            self.get_key(hashes, rank, stored_count) in self.store
            for rank in range(RANK_COUNT)
        ):
            stored_count += 1
        if generator.random() < 0.3:
            # The pool has evicted blocks that the engine may still have.
            stored_count = generator.randint(0, stored_count)
        job = {"socket": "", "secret": "", "stored_blocks": stored_count}
        # An asynchronous scheduler learns the last step's input only after that step.
        known_length = max(length, len(tokens) - 1 - self.is_async)
        job["saved_blocks"] = known_length // self.block_tokens - stored_count
        parameters = SamplingParams(
            max_tokens=answer_length,
            extra_args={"kv_transfer_params": {"kvfleet": job}},
        )
        request = Request(
            request_id,
            tokens[:length],
            parameters,
            None,
            block_hasher=get_request_block_hasher(self.hash_tokens, sha256),
        )
        self.sequences[request_id] = Sequence(request, tokens, hashes, set())
        self.scheduler.add_request(request)

    def run_model(self, request_id: str, token_count: int) -> list[int]:
        sequence = self.sequences[request_id]
        end = sequence.request.num_computed_tokens
        tables = self.scheduler.kv_cache_manager.get_block_ids(request_id)
        for group, ((window, size), table) in enumerate(zip(self.geometry, tables)):
            start = end - token_count
            positions = np.arange(max(0, start - window + 1) if window else 0, end)
            slots = np.array(table)[positions // size], positions % size
            expected = sequence.hashes[positions, None] + group
            for memory in self.memories.numpy():
                cells = memory.reshape(len(memory), size, -1)
                cells[slots[0][-token_count:], slots[1][-token_count:]] = expected[
                    -token_count:
                ]
                assert (cells[slots] == expected).all(), f"{request_id} at {start}"
        return [] if sequence.request.is_prefill_chunk else [sequence.tokens[end]]

    def run_step(self) -> None:
        step = self.scheduler.schedule()
        for rank in self.ranks:
            rank.handle_preemptions(step.kv_connector_metadata)
        self.counts["preemptions"] += len(step.preempted_req_ids or ())
        scheduled = step.num_scheduled_tokens
        tokens = [self.run_model(*item) for item in scheduled.items()]
        outputs = []
        for rank in self.ranks:
            rank.bind_connector_metadata(step.kv_connector_metadata)
            rank.start_load_kv(None)
            rank.wait_for_save()
            rank._save_executor.run_random_calls(self.generator)
            results = rank.get_transfer_results(step.finished_req_ids)
            connector_output = KVConnectorOutput(
                **vars(results),
                invalid_block_ids=rank.get_block_ids_with_load_errors(),
                kv_connector_worker_meta=rank.build_connector_worker_meta(),
            )
            indices = {key: index for index, key in enumerate(scheduled)}
            outputs.append(
                ModelRunnerOutput(
                    [*scheduled], indices, tokens, kv_connector_output=connector_output
                )
            )
        self.steps.append((step, self.aggregator.aggregate(outputs)))
        if len(self.steps) > self.is_async:
            self.scheduler.update_from_output(*self.steps.popleft())

    def run_requests(self, request_count: int, concurrency: int = 5) -> None:
        for _ in range(400 * request_count):
            if len(self.sequences) < request_count:
                if len(self.scheduler.requests) < concurrency:
                    self.add_request(str(len(self.sequences)))
            elif not self.scheduler.requests:
                return
            if self.generator.random() < 0.01:
                victim = self.generator.choice([*self.sequences][-5:])
                self.scheduler.finish_requests(victim, RequestStatus.FINISHED_ABORTED)
            self.run_step()
        raise TimeoutError(
            f"the requests {[*self.scheduler.requests]} are stuck at seed {self.seed}"
        )


@pytest.fixture(autouse=True)
def prepare_engine_process(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_paged_cache, "cuda", MOCK_CUDA)
    init_none_hash(sha256)
    observe_preemptions()


@pytest.mark.parametrize("is_worker", [False, True])
@pytest.mark.parametrize("name", GEOMETRIES)
def test_every_block_is_exact(
    config: VllmConfig,  # noqa: F811
    name: str,
    is_worker: bool,
) -> None:
    counts = Counter()
    for seed in SEEDS:
        engine = MockEngine(config, GEOMETRIES[name], seed, is_worker)
        engine.run_requests(40)
        assert engine.errors == []
        assert engine.scheduler.kv_cache_manager.usage == 0
        counts += engine.counts
        for sequence in engine.sequences.values():
            if is_worker and sequence.request.status != RequestStatus.FINISHED_ABORTED:
                indices = engine.ranks[0].get_savable_blocks(sequence.request)
                assert sequence.saved_parts == {
                    (rank, index) for rank in range(RANK_COUNT) for index in indices
                }
    assert set(counts) == {"failed loads", "loaded blocks", "preemptions"}


@pytest.mark.parametrize(
    "name",
    [
        "no window",
        pytest.param(
            "window at a block's edge",
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="Known issue: a local hit lacks the blocks before its windows",
            ),
        ),
    ],
)
def test_an_evicted_prefix_is_stored_again_after_an_unlimited_local_hit(
    config: VllmConfig,  # noqa: F811
    name: str,
) -> None:
    engine = MockEngine(config, GEOMETRIES[name], 4, is_worker=False)
    engine.run_requests(40, concurrency=1)
    incomplete_ids = [
        request_id
        for request_id, sequence in engine.sequences.items()
        if sequence.request.status != RequestStatus.FINISHED_ABORTED
        and len(sequence.saved_parts)
        < RANK_COUNT * len(engine.ranks[0].get_savable_blocks(sequence.request))
    ]
    assert incomplete_ids == []


def test_a_full_cache_waits_for_saves_instead_of_preempting(
    config: VllmConfig,  # noqa: F811
) -> None:
    engine = MockEngine(config, GEOMETRIES["only a window"], 0, is_worker=True)
    engine.run_requests(40, concurrency=1)
    assert engine.counts["preemptions"] == 0


@pytest.mark.parametrize(
    ("geometry", "block_count", "expected_count"),
    [
        ([(None, 4)], 1001, 1000),
        # Each of 4 requests has 3 blocks of each window, and a step has 4 more.
        ([(None, 4), (8, 4), (8, 4)], 1001, 1000 - 2 * (4 * 3 + 4)),
        ([(None, 4), (2000, 4)], 1001, 500),
        ([(None, 4), (8, 4), (8, 4)], 41, CONTEXT_TOKENS // 4),
        ([(8, 4)], 41, 4 * CONTEXT_TOKENS // 4),
    ],
)
def test_the_reported_memory_omits_what_windows_free(
    config: VllmConfig,  # noqa: F811
    geometry,
    block_count: int,
    expected_count: int,
) -> None:
    options = config.scheduler_config
    options.max_num_seqs, options.max_num_batched_tokens = 4, 16
    options.async_scheduling = False
    config.model_config.max_model_len = CONTEXT_TOKENS
    cache_config = build_cache_config(config, geometry, block_count)
    assert BlockGeometry(cache_config).count_resident_blocks(config) == expected_count
