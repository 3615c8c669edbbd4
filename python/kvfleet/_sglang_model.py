"""Identifies the model of an SGLang server, which tells a storage back end only its name."""

import hashlib
import json
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from kvfleet._files import INSTALLATION_KEYS, hash_files
from kvfleet._tensors import hash_tensor


def hash_model(model_name: str | None, shares_rank_keys: bool) -> str:
    """With `shares_rank_keys`, all tensor-parallel ranks get one result, although their tensors differ."""
    factors: list[object] = [model_name and hash_files(Path(model_name))]
    if runner := _find_model_runner():
        factors += _describe_settings(runner)
        if not shares_rank_keys:
            factors.append(_hash_loaded_tensors(runner.model))
    content = json.dumps(factors, sort_keys=True, default=str)
    return hashlib.sha256(content.encode()).hexdigest()


def _find_model_runner() -> Any:
    """A server's scheduler is among the callers of a back end's constructor. No global refers to it."""
    for frame, _ in traceback.walk_stack(None):
        if worker := getattr(frame.f_locals.get("self"), "tp_worker", None):
            return worker.model_runner
    return None


def _describe_settings(runner: Any) -> list[object]:
    config = runner.model_config
    lora_manager = getattr(runner, "lora_manager", None)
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
        {
            adapter.lora_name: hash_files(Path(adapter.lora_path))
            for adapter in (lora_manager.lora_refs.values() if lora_manager else ())
        },
    ]


def _hash_loaded_tensors(model: Any) -> dict[str, str]:
    """Experts are omitted, because servers with equal pages distribute them differently."""
    with ThreadPoolExecutor() as executor:
        return {
            name: hash_tensor(tensor, executor)
            for name, tensor in model.named_parameters()
            if ".experts." not in name
            # SGLang marks the tensors whose contents are not reproducible.
            and not getattr(tensor, "_skip_weight_check", False)
        }
