"""Observes what happens before vLLM creates a connector, or in a process that has none."""

import functools
from pathlib import Path
from typing import Any

from vllm.config import KVTransferConfig, VllmConfig
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory

from kvfleet._patches import Patch
from kvfleet.vllm.fingerprint import describe_rank, distribute_settings_digest
from kvfleet.vllm.preemptions import observe_preemptions
from kvfleet.vllm.reloads import observe_reloads
from kvfleet.vllm.steps import observe_steps
from kvfleet.vllm.weights import (
    distribute_weights_digest,
    hash_settings_files,
    is_startup_observed,
    observe_loads,
)

# LMCache has copies of its connector in several modules. The second name is that of vLLM's copy.
_LMCACHE_CLASS_NAMES = {"LMCacheMPConnector", "LMCacheMPConnectorUpstream"}
_KVFLEET_CLASS_NAMES = {
    "KvfleetLMCacheConnector",
    "KvfleetPoolConnector",
    "KvfleetWorkerConnector",
}


def observe_startup() -> None:
    """The hooks ignore any engine of this process that has none of kvfleet's connectors."""
    Patch.VLLM_CONFIG.install(_create_config)
    Patch.VLLM_RANK.install(_initialize_rank)
    Patch.VLLM_EXECUTOR.install(_initialize_caches)


def _create_config(original: Any, arguments: Any, *args: Any, **kwargs: Any) -> Any:
    classes = _list_connector_classes(arguments.kv_transfer_config)
    if not _select_classes(classes, _KVFLEET_CLASS_NAMES):
        return original(arguments, *args, **kwargs)
    _require_single_cache(classes)
    observe_steps()
    file_hashes = hash_settings_files(Path(arguments.model))
    config = original(arguments, *args, **kwargs)
    # The configuration travels to the engine's other processes.
    config.model_config.kvfleet_settings_hashes = (
        file_hashes if config.model_config.model == arguments.model else None
    )
    # The connectors have no groups for chunked attention or for windows of latent attention.
    # With this setting, vLLM gives those layers the blocks of full attention.
    if (
        arguments.disable_hybrid_kv_cache_manager is None
        and _select_classes(classes, {"BlockConnector"})
        and (config.model_config.attention_chunk_size or config.model_config.use_mla)
    ):
        config.scheduler_config.disable_hybrid_kv_cache_manager = True
    # vLLM ignores the policies of a `MultiConnector`'s parts.
    if "connectors" in config.kv_transfer_config.kv_connector_extra_config:
        config.kv_transfer_config.kv_load_failure_policy = "recompute"
    return config


def _initialize_rank(
    original: Any, rank: Any, /, vllm_config: VllmConfig, *args: Any, **kwargs: Any
) -> None:
    original(rank, vllm_config, *args, **kwargs)
    if is_startup_observed(vllm_config):
        observe_loads(rank)
        rank.describe_kvfleet_rank = functools.partial(describe_rank, vllm_config)
        rank.set_kvfleet_settings_digest = functools.partial(
            setattr, vllm_config.model_config, "kvfleet_settings_digest"
        )


def _initialize_caches(
    original: Any, executor: Any, kv_cache_configs: list[Any]
) -> Any:
    if is_startup_observed(executor.vllm_config):
        distribute_weights_digest(executor)
        distribute_settings_digest(executor, kv_cache_configs[0].kv_cache_layout)
        observe_reloads(executor)
        observe_preemptions()
    return original(executor, kv_cache_configs)


def _list_connector_classes(
    transfer: KVTransferConfig | dict[str, Any] | None,
) -> list[type]:
    """Include the parts of a `MultiConnector` at any depth."""
    config = KVTransferConfig(**transfer) if isinstance(transfer, dict) else transfer
    if config is None or config.kv_connector is None:
        return []
    classes = [KVConnectorFactory.get_connector_class(config)]
    for part in config.kv_connector_extra_config.get("connectors", []):
        classes += _list_connector_classes(part)
    return classes


def _select_classes(classes: list[type], base_names: set[str]) -> list[type]:
    return [
        candidate
        for candidate in classes
        if any(base.__name__ in base_names for base in candidate.__mro__)
    ]


def _require_single_cache(classes: list[type]) -> None:
    """A second connector of kvfleet would take the first one's derived salt for the request's.

    LMCache's own connector can load wrong blocks, from which the engine would compute the pool's.
    """
    caches = _select_classes(classes, _KVFLEET_CLASS_NAMES | _LMCACHE_CLASS_NAMES)
    if len(caches) > 1:
        names = " and ".join(cache.__name__ for cache in caches)
        raise ValueError(
            f"kvfleet does not support a MultiConnector with {names}, because the deletion of a "
            "cache_salt would miss blocks. Keep only one of them"
        )
