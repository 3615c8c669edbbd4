"""Observes what happens before vLLM creates a connector, or in a process that has none.

Every vLLM process of the environment loads this plugin, also for engines that do not use kvfleet.
"""

import functools
import importlib
import sys
from pathlib import Path
from typing import Any

from vllm.config import KVTransferConfig, VllmConfig
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.engine.arg_utils import EngineArgs
from vllm.v1.executor import Executor
from vllm.v1.worker.worker_base import WorkerBase

# LMCache has copies of its connector in several modules. The second name is that of vLLM's copy.
_LMCACHE_CLASS_NAMES = {"LMCacheMPConnector", "LMCacheMPConnectorUpstream"}
_KVFLEET_CLASS_NAMES = {
    "KvfleetLMCacheConnector",
    "KvfleetPoolConnector",
    "KvfleetWorkerConnector",
}


@functools.cache
def register_hooks() -> None:
    create_config = EngineArgs.create_engine_config
    initialize_rank = WorkerBase.__init__
    initialize_caches = Executor.initialize_from_config
    create_connector = KVConnectorFactory.create_connector.__func__
    get_registered_class = KVConnectorFactory.get_connector_class_by_name

    @functools.wraps(create_config)
    def observe_front_end(arguments: EngineArgs, *args: Any, **kwargs: Any) -> Any:
        if not _uses_kvfleet(arguments.kv_transfer_config):
            return create_config(arguments, *args, **kwargs)
        from kvfleet.vllm.steps import observe_steps
        from kvfleet.vllm.weights import hash_settings_files

        observe_steps()
        file_hashes = hash_settings_files(Path(arguments.model))
        config = create_config(arguments, *args, **kwargs)
        if config.model_config.model == arguments.model:
            # The configuration travels to the engine's other processes.
            config.model_config.kvfleet_settings_hashes = file_hashes
        return config

    @functools.wraps(initialize_rank)
    def observe_rank(
        rank: WorkerBase, /, vllm_config: VllmConfig, *args: Any, **kwargs: Any
    ) -> None:
        initialize_rank(rank, vllm_config, *args, **kwargs)
        if _uses_kvfleet(vllm_config.kv_transfer_config):
            from kvfleet.vllm.weights import observe_loads

            observe_loads(rank)
            rank.set_kvfleet_settings_digest = functools.partial(
                setattr, vllm_config.model_config, "kvfleet_settings_digest"
            )

    @functools.wraps(initialize_caches)
    def observe_executor(executor: Executor, kv_cache_configs: list[Any]) -> Any:
        if _uses_kvfleet(executor.vllm_config.kv_transfer_config):
            from kvfleet._vllm_preemptions import observe_preemptions
            from kvfleet.vllm.fingerprint import distribute_settings_digest
            from kvfleet.vllm.reloads import observe_reloads
            from kvfleet.vllm.weights import distribute_weights_digest

            distribute_weights_digest(executor)
            observe_reloads(executor)
            observe_preemptions()
            # The other connectors have the fingerprint instead.
            if "kvfleet.vllm.lmcache" in sys.modules:
                distribute_settings_digest(
                    executor, kv_cache_configs[0].kv_cache_layout
                )
        return initialize_caches(executor, kv_cache_configs)

    @functools.wraps(create_connector)
    def observe_connector(*args: Any, **kwargs: Any) -> Any:
        connector = create_connector(*args, **kwargs)
        _require_single_pool_writer(_list_parts(connector))
        return connector

    @functools.wraps(get_registered_class)
    def get_connector_class(connector_name: str) -> Any:
        # `MultiConnector` decodes a part's statistics by its class name. The other connectors have none.
        # A registration would also accept a configuration without the module path that `_uses_kvfleet` needs.
        if connector_name != "KvfleetLMCacheConnector":
            return get_registered_class(connector_name)
        from kvfleet.vllm.lmcache import KvfleetLMCacheConnector

        return KvfleetLMCacheConnector

    KVConnectorFactory.get_connector_class_by_name = staticmethod(get_connector_class)
    KVConnectorFactory.create_connector = classmethod(observe_connector)
    Executor.initialize_from_config = observe_executor
    EngineArgs.create_engine_config = observe_front_end
    WorkerBase.__init__ = observe_rank


def _list_parts(connector: Any) -> list[Any]:
    """Return the parts of a `MultiConnector` at any depth, or else `connector` itself."""
    children = getattr(connector, "sub_connectors", [])
    return [part for child in children for part in _list_parts(child)] or [connector]


def _select_instances(parts: list[Any], class_names: set[str]) -> list[Any]:
    return [
        part
        for part in parts
        if any(base.__name__ in class_names for base in type(part).__mro__)
    ]


def _require_single_pool_writer(parts: list[Any]) -> None:
    """With kvfleet's connectors, the `cache_salt` that other parts read may be a derived one.

    An engine cannot tell whether an LMCache server uses the pool, so each counts as a writer.
    """
    writers = _select_instances(parts, _KVFLEET_CLASS_NAMES | _LMCACHE_CLASS_NAMES)
    if len(writers) > 1 and _select_instances(writers, _KVFLEET_CLASS_NAMES):
        names = " and ".join(type(writer).__name__ for writer in writers)
        raise ValueError(
            f"kvfleet does not support a MultiConnector with {names}: each may write to the pool, "
            "and the deletion of a cache_salt would miss blocks. Keep only one of them"
        )


def _uses_kvfleet(transfer: KVTransferConfig | dict[str, Any] | None) -> bool:
    """The connector may be a subclass in another module, or a part of a `MultiConnector`."""
    if transfer is None:
        return False
    # `EngineArgs` also accepts a dict.
    fields = transfer if isinstance(transfer, dict) else vars(transfer)
    extra_config = fields.get("kv_connector_extra_config") or {}
    if module_path := fields.get("kv_connector_module_path"):
        importlib.import_module(module_path)
    for options in extra_config.get("connectors", []):
        # This imports the modules of the parts at any depth.
        _uses_kvfleet(options)
    return "kvfleet.vllm" in sys.modules
