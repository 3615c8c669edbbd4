"""Identifies the model of an SGLang server, which tells a storage back end only its name."""

import hashlib
import inspect
import json
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import torch
from sglang.srt.runtime_context import get_parallel, is_control_broadcast_local

from kvfleet._files import INSTALLATION_KEYS, hash_files, read_versions
from kvfleet._tensors import count_byte_values, hash_tensor
from kvfleet.sglang.weights import LOADED_TENSOR_HASHES, WEIGHT_UPDATES


def hash_model(config: Any) -> str:
    """`config` is a `HiCacheStorageConfig`. All ranks must call this together, as they attach a back end."""
    factors: list[object] = []
    if worker := _find_scheduler_attribute("tp_worker"):
        runner = worker.model_runner
        factors = [
            # The config's `model_name` is the served name with the cache's format, not a path.
            _describe_checkpoint(runner.model_config.model_path),
            *_describe_settings(runner),
            _describe_parameters(runner, config),
        ]
    content = json.dumps(factors, sort_keys=True, default=str)
    return hashlib.sha256(content.encode()).hexdigest()


def is_server_running() -> bool:
    """A scheduler creates its `request_receiver` after its radix cache's first back end.

    The decode offload manager's back end comes later, and so gets the stricter rules of a late attachment.
    """
    return _find_scheduler_attribute("request_receiver") is not None


def _find_scheduler_attribute(name: str) -> Any:
    """A server's scheduler is among the callers of a back end's constructor. No global refers to it."""
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        if value := getattr(frame.f_locals.get("self"), name, None):
            return value
    return None


def _describe_checkpoint(path: str) -> object:
    """`path` may have referred to other files during the load than before and after it."""
    return hash_files(Path(path)), sorted(LOADED_TENSOR_HASHES.get(path, ()))


def _describe_adapter(adapter: Any, lora_manager: Any) -> object:
    """The files may have changed since SGLang has read these settings from them."""
    config = lora_manager.configs[adapter.lora_id]
    return (
        _describe_checkpoint(adapter.lora_path),
        config.hf_config,
        config.added_tokens_config,
    )


def _describe_settings(runner: Any) -> list[object]:
    config = runner.model_config
    lora_manager = getattr(runner, "lora_manager", None)
    adapters = lora_manager.lora_refs.values() if lora_manager else ()
    if adapters and not hasattr(runner, "kvfleet_file_versions"):
        raise ValueError(
            "kvfleet cannot identify the LoRA adapters that this server has loaded. Configure the "
            "back end at the server's start, and add `kvfleet` to SGLANG_PLUGINS if that is set"
        )
    return [
        {
            key: value
            for key, value in config.hf_config.to_dict().items()
            if key not in INSTALLATION_KEYS
        },
        getattr(config.hf_config, "_commit_hash", None),
        config.revision,
        config.quantization,
        config.dtype,
        # A host pool has the type uint8 for every 8-bit format.
        runner.kv_cache_dtype,
        # `--quantization-param-path` sets these attributes, which are no parameters.
        {
            f"{module_name}.{name}": scale
            for module_name, module in runner.model.named_modules()
            for name in ["k_scale", "v_scale"]
            if isinstance(scale := getattr(module, name, None), float)
        },
        {
            adapter.lora_name: _describe_adapter(adapter, lora_manager)
            for adapter in adapters
        },
    ]


def _describe_parameters(runner: Any, config: Any) -> object:
    path = runner.model_config.model_path
    versions = read_versions(path)
    # A server that started without the back end may also have updated its weights since.
    have_files_changed = versions != getattr(runner, "kvfleet_file_versions", None)
    # If the loader's tensors were not observed, a change that was reverted has left no trace.
    have_files_changed |= bool(versions) and path not in LOADED_TENSOR_HASHES
    have_files_changed |= WEIGHT_UPDATES.last_time > 0
    tensors = {
        name: tensor
        for name, tensor in runner.model.named_parameters()
        # Servers with equal pages distribute experts differently, so the files identify those.
        if (have_files_changed or ".experts." not in name)
        # SGLang marks the tensors whose contents are not reproducible.
        and not getattr(tensor, "_skip_weight_check", False)
    }
    with ThreadPoolExecutor() as executor:
        hashes = {
            name: hash_tensor(tensor, executor) for name, tensor in tensors.items()
        }
    if not torch.distributed.is_initialized():
        return hashes
    parallel = get_parallel()
    if not (config.is_rank_replicated or parallel.attn_dp_enabled):
        return hashes
    # Ranks with different shards have equal pages, so they need one description of the whole model.
    # With a local broadcast, only the ranks of one attention group attach at the same time.
    group = (
        parallel.attn_tp_group if is_control_broadcast_local() else parallel.tp_group
    )
    counts = {
        (name, hashes[name]): count_byte_values(tensors[name]) for name in tensors
    }
    ranks = group.all_gather_object((have_files_changed, counts))
    if any(has_changed for has_changed, _ in ranks):
        return [list(counts) for _, counts in ranks]
    # A shard that several ranks have counts once, so the sums are equal for any number of ranks.
    shards = {shard: value for _, counts in ranks for shard, value in counts.items()}
    totals = defaultdict[str, Counter[int]](Counter)
    for (name, _), value in shards.items():
        totals[name] += value
    return totals
