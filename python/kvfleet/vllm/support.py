"""Refuses at start the engines whose blocks the connectors are not known to move correctly."""

import math
from collections.abc import Iterator

from vllm.config import VllmConfig
from vllm.v1.kv_cache_interface import (
    FullAttentionSpec,
    KVCacheConfig,
    MLAAttentionSpec,
    SlidingWindowSpec,
)

from kvfleet.vllm.geometry import get_layer_specs

# In these, one layer's part of a block is contiguous. LHBNC and BHLNC divide it by head.
_LAYOUTS = ("LBHNC", "LBNHC", "BLHNC", "BLNHC")
_DEVICE_TYPES = ("cpu", "cuda")
# These read no weights but those at the model's path, which the fingerprint covers.
LOAD_FORMATS = (
    "auto",
    "dummy",
    "fastsafetensors",
    "hf",
    "instanttensor",
    "mistral",
    "pt",
    "runai_streamer",
    "runai_streamer_sharded",
    "safetensors",
    "sharded_state",
)


def require_supported(config: VllmConfig, cache: KVCacheConfig) -> None:
    if config.kv_transfer_config.kv_load_failure_policy != "recompute":
        raise ValueError(
            'the KV transfer config needs "kv_load_failure_policy": "recompute", because a block '
            "may be evicted between its lookup and its load"
        )
    features = [*_list_cache_conflicts(cache), *_list_engine_conflicts(config)]
    if features:
        raise ValueError(f"kvfleet does not support {'; '.join(features)}")


def _list_cache_conflicts(cache: KVCacheConfig) -> Iterator[str]:
    if cache.kv_cache_layout not in _LAYOUTS:
        yield (
            f"the KV cache layout {cache.kv_cache_layout} (set VLLM_KV_CACHE_LAYOUT to one of "
            f"{', '.join(_LAYOUTS)})"
        )
    specs = get_layer_specs(cache).values()
    # Subclasses differ in what a block holds, and in which blocks a request needs.
    types = {type(spec) for spec in specs}
    is_latent = types == {MLAAttentionSpec} and len(cache.kv_cache_tensors) == 1
    if not (is_latent or types and types <= {FullAttentionSpec, SlidingWindowSpec}):
        yield (
            f"the KV cache kinds {sorted(kind.__name__ for kind in types)} (it needs "
            "FullAttentionSpec and SlidingWindowSpec, or equal layers of MLAAttentionSpec)"
        )
        return
    if any(getattr(spec, "non_causal", False) for spec in specs):
        yield "non-causal attention, where a block depends on later tokens"
    for token_count in {spec.tokens_per_state for spec in specs} - {1}:
        yield f"a KV cache with tokens_per_state={token_count}"
    if any(
        group.host_resident or not group.enable_kv_transfer
        for group in cache.kv_cache_groups
    ):
        yield "a KV cache group in host memory, or one that vLLM excludes from transfers"
    block_tokens = math.gcd(*(spec.block_size for spec in specs))
    if cache.hash_block_size not in (None, block_tokens):
        yield (
            f"--prefix-match-unit {cache.hash_block_size} with blocks of "
            f"{block_tokens} tokens"
        )


def _list_engine_conflicts(config: VllmConfig) -> Iterator[str]:
    parallel, speculation = config.parallel_config, config.speculative_config
    if config.device_config.device_type not in _DEVICE_TYPES:
        yield f"the device type {config.device_config.device_type}"
    if config.model_config.use_mla and config.device_config.device_type == "cpu":
        yield "latent attention (MLA) on a CPU, where vLLM's answer changes after a cached prefix"
    if not config.model_config.is_prefix_caching_supported:
        yield "a model for which vLLM has no prefix caching"
    if (
        parallel.world_size != parallel.tensor_parallel_size
        or parallel.decode_context_parallel_size > 1
    ):
        yield "pipeline or context parallelism"
    if speculation and speculation.uses_draft_kv_cache():
        yield f"the speculative method {speculation.method}, whose draft model has a KV cache"
    if config.diffusion_config or config.attention_config.use_non_causal:
        yield "diffusion or use_non_causal, where a block depends on later tokens"
    if config.weight_transfer_config:
        yield "--weight-transfer-config, which changes the weights of a running engine"
    if config.load_config.load_format not in LOAD_FORMATS:
        yield f"--load-format {config.load_config.load_format}, whose weights it cannot identify"
