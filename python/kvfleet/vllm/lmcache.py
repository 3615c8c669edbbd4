"""LMCache's connector for vLLM, with keys that are safe to keep in the pool.

LMCache's own keys omit the LoRA adapter, and its reset leaves the L2 tier as it is. An L2 adapter
sees neither, so this connector adds both to each request's salt. It also prefixes the model's name,
so that the L2 adapter recognizes its keys, and no tier serves it the blocks of another connector.
"""

from typing import Any

from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.request import Request

from kvfleet.lmcache import MODEL_NAME_PREFIX
from kvfleet.vllm.fingerprint import hash_factors
from kvfleet.vllm.namespace import KeyNamespaces

_DERIVED_SALT_PREFIX = "kvfleet-"


class KvfleetLMCacheConnector(LMCacheMPConnector):  # type: ignore[misc]
    def __init__(
        self,
        vllm_config: VllmConfig,
        role: KVConnectorRole,
        kv_cache_config: KVCacheConfig,
    ) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._namespaces = KeyNamespaces(vllm_config)
        if role == KVConnectorRole.SCHEDULER:
            adapter = self.scheduler_adapter
            adapter.model_name = MODEL_NAME_PREFIX + adapter.model_name

    def create_lmcache_mp_worker_adapter(self, model_name: str, **options: Any) -> Any:
        return super().create_lmcache_mp_worker_adapter(
            model_name=MODEL_NAME_PREFIX + model_name, **options
        )

    def reset_cache(self) -> bool:
        self._namespaces.abandon_blocks()
        # A request that has a tracker keeps its salt, because LMCache holds locks under it.
        return not self.request_trackers

    def _get_or_create_request_tracker(self, request: Request) -> Any:
        previous_tracker = self.request_trackers.get(request.request_id)
        tracker = super()._get_or_create_request_tracker(request)
        if tracker is not previous_tracker:
            namespace = self._namespaces.get_namespace(request.lora_request)
            # LMCache's quotas are by salt, so a request keeps its own unless it resembles a derived one.
            if namespace or tracker.cache_salt.startswith(_DERIVED_SALT_PREFIX):
                digest = hash_factors([namespace, tracker.cache_salt])
                tracker.cache_salt = _DERIVED_SALT_PREFIX + digest
        return tracker
