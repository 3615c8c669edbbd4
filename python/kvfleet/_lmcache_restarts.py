"""Lets the ranks of running engines continue after a restart of their LMCache server.

A rank registers again only after a failed ping, but LMCache confirms the pings of unknown ranks.
It also sends no reply to the transfers of an unknown CPU rank, which block that rank's engine.
"""

import functools
import logging
from collections import defaultdict
from collections.abc import Callable
from typing import Any

from kvfleet._lmcache_l1 import clear_l1_tiers

logger = logging.getLogger(__name__)

# The attributes in which LMCache's transfer modules keep their CPU and GPU ranks.
_REGISTRY_NAMES = ["_engine_driven_contexts", "_cache_contexts"]
# The ranks that have sent a ping while unregistered. A new rank registers before its first ping.
_reconnected_ids: set[int] = set()


@functools.cache
def reject_unknown_ranks() -> None:
    """A server creates its L2 adapters before it collects the handlers of its modules."""
    from lmcache.v1.multiprocess.modules import engine_driven_transfer as transfers
    from lmcache.v1.multiprocess.modules.management import ManagementModule

    ManagementModule.ping = _guard_ping(ManagementModule.ping)
    failure_responses = {
        "prepare_store": transfers.PrepareStoreResponse({"slots": []}),
        "commit_store": False,
        "prepare_retrieve": transfers.PrepareRetrieveResponse(success=False),
        "commit_retrieve": False,
    }
    module_class = transfers.EngineDrivenTransferModule
    for name, response in failure_responses.items():
        handler = _guard_transfer(getattr(module_class, name), response)
        setattr(module_class, name, handler)


def _guard_ping(ping: Callable[..., bool]) -> Callable[..., bool]:
    notified_ids: set[int | None] = set()

    @functools.wraps(ping)
    def handle_ping(module: Any, instance_id: int | None) -> bool:
        # A scheduler's ping has no `instance_id`.
        if instance_id is None or any(
            instance_id in getattr(target, name, ())
            for target in module._liveness_targets
            for name in _REGISTRY_NAMES
        ):
            notified_ids.discard(instance_id)
        elif instance_id not in notified_ids:
            # Only one ping fails, because the rank registers after its next successful one.
            notified_ids.add(instance_id)
            _reconnected_ids.add(instance_id)
            return False
        return ping(module, instance_id)

    return handle_ping


def _guard_transfer(
    handler: Callable[..., object], failure_response: object
) -> Callable[..., object]:
    @functools.wraps(handler)
    def handle_transfer(
        module: Any, key: object, instance_id: int, *args: object, **kwargs: object
    ) -> object:
        if instance_id not in module._engine_driven_contexts:
            return failure_response
        return handler(module, key, instance_id, *args, **kwargs)

    return handle_transfer


class RestartGuard:
    """Finds the models that must bypass the pool because an engine is older than this server.

    Such an engine may have loaded other files than the server sees, and its requests may precede
    any deletion. The model's other engines load its objects from the L1 tier, so they bypass it too.
    The keys of models with `exempt_prefix` cover the weights and the deletions.
    """

    def __init__(self, exempt_prefix: str) -> None:
        self.bypassed_models: set[str] = set()
        self._exempt_prefix = exempt_prefix
        # These ranks may register again, as they do after the server has timed them out.
        self._trusted_ids_by_model: dict[str, set[int]] = defaultdict(set)

    def observe_registrations(self) -> None:
        """LMCache runs both handlers on one thread."""
        from lmcache.v1.multiprocess.modules import (
            engine_driven_transfer,
            lmcache_driven_transfer,
        )

        cpu_class = engine_driven_transfer.EngineDrivenTransferModule
        gpu_class = lmcache_driven_transfer.LMCacheDrivenTransferModule
        cpu_handler = cpu_class.register_kv_cache_engine_driven_context
        gpu_handler = gpu_class.register_kv_cache

        @functools.wraps(cpu_handler)
        def register_cpu_rank(module: Any, payload: Any) -> object:
            self._record_rank(module._ctx, payload.instance_id, payload.model_name)
            return cpu_handler(module, payload)

        @functools.wraps(gpu_handler)
        def register_gpu_rank(
            module: Any,
            instance_id: int,
            kv_caches: object,
            model_name: str,
            *args: object,
            **kwargs: object,
        ) -> object:
            self._record_rank(module._ctx, instance_id, model_name)
            return gpu_handler(
                module, instance_id, kv_caches, model_name, *args, **kwargs
            )

        cpu_class.register_kv_cache_engine_driven_context = register_cpu_rank
        gpu_class.register_kv_cache = register_gpu_rank

    def _record_rank(self, context: Any, instance_id: int, model_name: str) -> None:
        trusted_ids = self._trusted_ids_by_model[model_name]
        if model_name.startswith(self._exempt_prefix) or instance_id in trusted_ids:
            return
        if instance_id in _reconnected_ids:
            self.bypassed_models.add(model_name)
            trusted_ids.clear()
        elif model_name in self.bypassed_models and not _has_ranks(context, model_name):
            clear_l1_tiers(context.storage_manager)
            self.bypassed_models.remove(model_name)
        if model_name not in self.bypassed_models:
            trusted_ids.add(instance_id)
            return
        logger.warning(
            "The blocks of %s bypass the pool, because one of its engines started before this "
            "server, which can identify neither that engine's weights nor the age of its requests. "
            "Stop all of this server's engines of that model, and start them once they are "
            "unregistered or the server has restarted. KvfleetLMCacheConnector needs no restart",
            model_name,
        )


def _has_ranks(context: Any, model_name: str) -> bool:
    registry = context.layout_desc_registry
    with registry._lock:
        return any(name == model_name for name, _ in registry._registry)
