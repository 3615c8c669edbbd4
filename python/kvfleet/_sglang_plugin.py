"""Observes what happens before SGLang creates a storage back end.

Every SGLang process of the environment loads this plugin, because a server may attach the back end later.
"""

import os
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import torch
from sglang.srt.plugins.hook_registry import HookRegistry, HookType
from sglang.srt.runtime_context import get_memory

from kvfleet._files import read_versions
from kvfleet._tensors import hash_tensor

_NamedTensors = Iterator[tuple[str, torch.Tensor]]

# The names and hashes of the unsharded tensors that this process has read from each local path.
LOADED_TENSOR_HASHES: dict[str, set[tuple[str, str]]] = defaultdict(set)


@dataclass
class _WeightUpdates:
    # The `time.monotonic` of the latest update's start, or 0.
    last_time: float = 0.0
    callbacks: set[Callable[[], None]] = field(default_factory=set)


WEIGHT_UPDATES = _WeightUpdates()


def register_hooks() -> None:
    # Every kind of update calls the first, except a direct write to memory within a session.
    for method in [
        "managers.scheduler_components.weight_updater.SchedulerWeightUpdaterManager._observe_weight_load",
        "model_executor.model_runner_components.weight_updater.WeightUpdater.begin_weight_update",
    ]:
        HookRegistry.register(
            f"sglang.srt.{method}", _record_weight_update, HookType.BEFORE
        )
    HookRegistry.register(
        "sglang.srt.model_executor.model_runner.ModelRunner.load_model",
        _record_file_versions,
        HookType.BEFORE,
    )
    HookRegistry.register(
        "sglang.srt.model_loader.loader.DefaultModelLoader._get_weights_iterator",
        _record_tensor_hashes,
        HookType.AFTER,
    )


def _record_weight_update(*_: object) -> None:
    WEIGHT_UPDATES.last_time = time.monotonic()
    for callback in WEIGHT_UPDATES.callbacks:
        callback()


def _record_file_versions(runner: Any) -> None:
    runner.kvfleet_file_versions = read_versions(runner.model_config.model_path)


def _record_tensor_hashes(
    tensors: _NamedTensors, _loader: Any, source: Any, **_options: Any
) -> _NamedTensors:
    memory, path = get_memory(), source.model_or_path
    can_attach = memory.enable_hierarchical_cache or memory.hicache_storage_backend
    if not (can_attach and os.path.exists(path)):
        yield from tensors
        return
    with ThreadPoolExecutor() as executor:
        for name, tensor in tensors:
            LOADED_TENSOR_HASHES[path].add((name, hash_tensor(tensor, executor)))
            yield name, tensor
