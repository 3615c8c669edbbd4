"""Identifies everything except the tokens that shapes the bytes of a block."""

import hashlib
import json
import platform
import re
from pathlib import Path
from typing import Any

import torch
import vllm
from vllm import envs
from vllm.config import ModelConfig, VllmConfig
from vllm.config.utils import get_hash_factors
from vllm.distributed.kv_transfer.kv_connector.utils import get_current_attn_backends
from vllm.logger import init_logger
from vllm.platforms import current_platform

from kvfleet._files import INSTALLATION_KEYS, hash_files
from kvfleet.vllm.weights import get_hub_commit, get_weights_source, hash_settings_files

logger = init_logger("vllm.kvfleet")

# Every other setting of the model, its loader and its multimodal inputs is in the fingerprint, so an
# unknown one can cause a miss, but no wrong hit.
_IGNORED_SETTINGS = {
    # Locations and sources, whose contents are covered instead.
    *("model", "model_weights", "revision", "served_model_name", "download_dir"),
    *("hf_config", "hf_text_config", "hf_config_path", "hf_overrides", "hf_token"),
    *("config_format", "multimodal_config"),
    # What precedes the token ids.
    *("tokenizer", "tokenizer_mode", "tokenizer_revision", "skip_tokenizer_init"),
    *("allowed_local_media_path", "allowed_media_domains", "renderer_num_workers"),
    # What follows the last layer.
    *("seed", "generation_config", "override_generation_config", "logits_processors"),
    *("max_logprobs", "logprobs_mode", "return_sampling_mask", "use_fp64_gumbel"),
    # Limits and speed.
    *("max_model_len", "spec_target_max_model_len", "limit_per_prompt"),
    *("enforce_eager", "disable_cascade_attn", "use_tqdm_on_load"),
    *("enable_sleep_mode", "enable_cumem_allocator", "safetensors_load_strategy"),
    *("mm_processor_cache_gb", "mm_processor_cache_type", "skip_mm_profiling"),
}
# These pass the context limit to RoPE, whose dynamic variant derives its frequencies from it.
_MODELS_WITH_RESIZED_ROPE = re.compile(
    "'model_type': '(cohere_compass|minimax_m2|muse_spark|plamo3|step5)"
)


def describe_layout(config: VllmConfig, layers: dict[str, torch.Tensor]) -> str:
    """Return how this rank arranges a block. It does not depend on the size of the cache."""
    layer = next(iter(layers.values()))
    attention = describe_attention(config, layer.device.type)
    return repr((*attention, layer.dtype, layer.shape[1:]))


def describe_attention(config: VllmConfig, device_type: str) -> tuple[object, ...]:
    """Return what selects the arrangement of the bytes within a page on this rank."""
    backends = [backend.get_name() for backend in get_current_attn_backends(config)]
    # The CPU back end packs K and V for the matrix instructions that the processor has.
    instruction_set = device_type == "cpu" and (
        platform.machine(),
        torch.cpu._is_amx_tile_supported(),
    )
    return backends, instruction_set, device_type


def describe_rank(config: VllmConfig) -> str:
    """Like `describe_layout` and `describe_platform`, before the rank has its cache."""
    attention = describe_attention(config, current_platform.device_type)
    return repr((attention, describe_platform()))


def describe_platform() -> str:
    """PyTorch calls a ROCm device `cuda` too, but it may arrange pages and encode fp8 differently."""
    if not current_platform.is_rocm():
        return ""
    return repr(
        ("rocm", envs.VLLM_ROCM_SHUFFLE_KV_CACHE_LAYOUT, current_platform.fp8_dtype())
    )


def extend_weights_digest(
    digest: str | None, model: ModelConfig, platforms: list[str]
) -> str | None:
    """Add the factors of few models and platforms, so that the keys of all others' stored blocks stay valid."""
    factors = [describe_derived_settings(model), *platforms]
    return hash_factors([digest, *factors]) if any(factors) else digest


def compute_fingerprint(
    config: VllmConfig, cache_layout: str | None, ranks: list[str]
) -> str:
    """`ranks` holds each rank's `describe_layout`."""
    return hash_factors(
        [
            vllm.__version__,
            identify_weights(config),
            *_describe_settings(config),
            config.cache_config.block_size,
            cache_layout,
            config.parallel_config.tensor_parallel_size,
            ranks,
        ]
    )


def _describe_settings(config: VllmConfig) -> list[object]:
    model = config.model_config
    settings = [model, model.multimodal_config, config.load_config]
    return [
        _describe_architecture(model),
        [get_hash_factors(part, _IGNORED_SETTINGS) for part in settings if part],
        config.cache_config.cache_dtype,
        config.cache_config.kv_cache_dtype_skip_layers,
    ]


def distribute_settings_digest(executor: Any, cache_layout: str | None) -> None:
    """A rank cannot compute the scheduler's digest, because it adjusts its settings as it loads."""
    config = executor.vllm_config
    # A back end can pack each block, so even LMCache's chunks depend on the block size.
    pages = config.cache_config.block_size, cache_layout
    ranks = executor.collective_rpc("describe_kvfleet_rank")
    digest = hash_factors([*_describe_settings(config), pages, ranks])
    executor.collective_rpc("set_kvfleet_settings_digest", args=(digest,))
    config.model_config.kvfleet_settings_digest = digest


def hash_factors(factors: list[object]) -> str:
    return hashlib.sha256(
        json.dumps(factors, sort_keys=True, default=str).encode()
    ).hexdigest()


def _describe_architecture(model: ModelConfig) -> object:
    architecture = {
        key: value
        for key, value in model.hf_config.to_dict().items()
        if key not in INSTALLATION_KEYS
    }
    # LongRoPE selects its rotation frequencies by the engine's context limit.
    return architecture, "longrope" in str(architecture) and model.max_model_len


def describe_derived_settings(model: ModelConfig) -> object:
    """Return what vLLM's code for this model derives from `_IGNORED_SETTINGS`, or False."""
    configuration = str(model.hf_config.to_dict())
    if re.search("'model_type': 'llama4", configuration):
        generation = (
            model.try_get_generation_config() | model.override_generation_config
        )
        return [generation.get("attn_temperature_tuning", model.max_model_len > 32768)]
    # The context limit selects LongRoPE's frequencies, and the video frames of dots3.
    uses_context_limit = re.search("longrope|'model_type': 'dots3", configuration) or (
        "'rope_type': 'dynamic'" in configuration
        and _MODELS_WITH_RESIZED_ROPE.search(configuration)
    )
    return model.max_model_len if uses_context_limit else False


def identify_weights(config: VllmConfig) -> object:
    """Return a hub model's commit, or the hashes of a local model's current files.

    Those may differ from the loaded ones, so keys need `get_weights_digest` too.
    """
    model = get_weights_source(config)
    if Path(model).exists():
        file_hashes = hash_files(Path(model))
        initial_hashes = getattr(config.model_config, "kvfleet_settings_hashes", None)
        current_hashes = hash_settings_files(Path(config.model_config.model))
        if initial_hashes in (None, current_hashes):
            return file_hashes
        logger.warning(
            "The code or settings in %s changed while the engine started, so it shares no blocks "
            "until it restarts",
            model,
        )
        return config.instance_id, file_hashes
    if not (commit := get_hub_commit(config)):
        raise ValueError(
            f"cannot identify the weights of {model} at revision {config.model_config.revision}; give "
            "--revision a full commit hash, or serve a local directory"
        )
    return model, commit
