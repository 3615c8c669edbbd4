"""Observes the loads of weights, which precede the creation of a storage back end, and their updates."""

import os
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import torch

from kvfleet._files import read_versions
from kvfleet._patches import Patch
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


def observe_weights() -> None:
    Patch.SGLANG_WEIGHT_UPDATES.install(_record_weight_update)
    Patch.SGLANG_MODEL_LOADS.install(_record_file_versions)
    Patch.SGLANG_TENSOR_READER.install(_record_tensor_hashes)


def _record_weight_update(original: Any, *args: Any, **kwargs: Any) -> Any:
    WEIGHT_UPDATES.last_time = time.monotonic()
    for callback in WEIGHT_UPDATES.callbacks:
        callback()
    return original(*args, **kwargs)


def _record_file_versions(load_model: Any, runner: Any) -> Any:
    runner.kvfleet_file_versions = read_versions(runner.model_config.model_path)
    return load_model(runner)


def _record_tensor_hashes(
    original: Any, loader: Any, source: Any, **options: Any
) -> _NamedTensors:
    tensors: _NamedTensors = original(loader, source, **options)
    path = source.model_or_path
    return _hash_tensors(tensors, path) if os.path.exists(path) else tensors


def _hash_tensors(tensors: _NamedTensors, path: str) -> _NamedTensors:
    with ThreadPoolExecutor() as executor:
        for name, tensor in tensors:
            LOADED_TENSOR_HASHES[path].add((name, hash_tensor(tensor, executor)))
            yield name, tensor
