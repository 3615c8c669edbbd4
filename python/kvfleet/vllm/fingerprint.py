"""Identifies everything except the tokens that shapes the bytes of a block."""

import hashlib
import json
import platform
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
import vllm
from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.utils import get_current_attn_backends

_WEIGHT_SUFFIXES = {".safetensors", ".bin", ".pt", ".gguf"}
# These keys of a model's configuration differ between installations of one model.
_INSTALLATION_KEYS = {"_name_or_path", "transformers_version"}


def describe_layout(config: VllmConfig, layers: dict[str, torch.Tensor]) -> str:
    """Return how this rank arranges a block. It does not depend on the size of the cache."""
    layer = next(iter(layers.values()))
    backends = [backend.get_name() for backend in get_current_attn_backends(config)]
    # The CPU back end packs K and V for the matrix instructions that the processor has.
    instruction_set = layer.is_cpu and (
        platform.machine(),
        torch.cpu._is_amx_tile_supported(),
    )
    return repr(
        (backends, instruction_set, layer.device.type, layer.dtype, layer.shape[1:])
    )


def compute_fingerprint(
    config: VllmConfig, cache_layout: str | None, ranks: list[str]
) -> str:
    """`ranks` holds each rank's `describe_layout`."""
    model, parallel = config.model_config, config.parallel_config
    architecture = model.hf_config.to_dict()
    factors = [
        vllm.__version__,
        _identify_weights(model.model_weights or model.model, model.revision),
        config.load_config.load_format == "dummy",
        {
            key: value
            for key, value in architecture.items()
            if key not in _INSTALLATION_KEYS
        },
        model.dtype,
        model.quantization,
        config.cache_config.cache_dtype,
        config.cache_config.block_size,
        cache_layout,
        parallel.tensor_parallel_size,
        ranks,
    ]
    return hashlib.sha256(
        json.dumps(factors, sort_keys=True, default=str).encode()
    ).hexdigest()


def _identify_weights(model: str, revision: str | None) -> object:
    """Return a hub model's commit, or the hashes of a local model's files."""
    path = Path(model)
    if not path.exists():
        commit = getattr(revision, "resolved", revision)
        if commit is None:
            raise ValueError(
                f"cannot resolve the commit of {model}; name it with --revision"
            )
        return model, commit
    files = [path] if path.is_file() else sorted(path.iterdir())
    with ThreadPoolExecutor() as executor:
        return list(
            executor.map(_hash_file, [f for f in files if f.suffix in _WEIGHT_SUFFIXES])
        )


def _hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
