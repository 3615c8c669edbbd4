"""LMCache's connector for vLLM, with keys that are safe to keep in the pool.

LMCache's own keys omit the LoRA adapter, and its reset leaves the L2 tier as it is. An L2 adapter
sees neither, so this connector adds both to each request's salt. It also prefixes the model's name,
so that the L2 adapter recognizes its keys, and no tier serves it the blocks of another connector.
"""

import uuid
from contextlib import suppress
from typing import Any

from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.request import Request

from kvfleet import hash_salt
from kvfleet.lmcache import DERIVED_SALT_PREFIX, LOCAL_SALT_PREFIX, MODEL_NAME_PREFIX
from kvfleet.vllm.adapters import AdapterGuard, AdapterUse, read_source
from kvfleet.vllm.fingerprint import (
    describe_derived_settings,
    hash_factors,
    identify_weights,
)
from kvfleet.vllm.inputs import count_identified_tokens
from kvfleet.vllm.namespace import KeyNamespaces
from kvfleet.vllm.steps import StepValues, is_beam_step


class KvfleetLMCacheConnector(LMCacheMPConnector):  # type: ignore[misc]
    def __init__(
        self,
        vllm_config: VllmConfig,
        role: KVConnectorRole,
        kv_cache_config: KVCacheConfig,
    ) -> None:
        self._model_prefix = f"{MODEL_NAME_PREFIX}{_hash_model(vllm_config)}:"
        # A load that `_reject_invalid_adapters` fails must not fail its request.
        vllm_config.kv_transfer_config.kv_load_failure_policy = "recompute"
        super().__init__(vllm_config, role, kv_cache_config)
        self._adapter_uses: dict[str, AdapterUse] = {}
        self._first_step_ids = StepValues[str]()
        self._namespaces = KeyNamespaces(vllm_config)
        if role == KVConnectorRole.SCHEDULER:
            adapter = self.scheduler_adapter
            adapter.model_name = self._model_prefix + adapter.model_name
        else:
            self._adapter_guard = AdapterGuard()

    def create_lmcache_mp_worker_adapter(self, model_name: str, **options: Any) -> Any:
        return super().create_lmcache_mp_worker_adapter(
            model_name=self._model_prefix + model_name, **options
        )

    def reset_cache(self) -> bool:
        self._namespaces.abandon_blocks()
        # A request that has a tracker keeps its salt, because LMCache holds locks under it.
        return not self.request_trackers

    def _get_or_create_request_tracker(self, request: Request) -> Any:
        previous_tracker = self.request_trackers.get(request.request_id)
        tracker = super()._get_or_create_request_tracker(request)
        if tracker is previous_tracker:
            return tracker
        source = None
        if lora := request.lora_request:
            source = read_source(lora)
            self._adapter_uses[request.request_id] = (lora.lora_int_id, source)
        namespace = self._namespaces.get_namespace(source)
        # LMCache sees token 0 in place of each embedding.
        if (
            request.prompt_embeds is not None
            or count_identified_tokens(self._vllm_config, request) < request.num_tokens
        ):
            namespace, tracker.max_offload_tokens = uuid.uuid4().hex, 0
        # Each step's lookup opens a new scope, in which it would store a deleted prompt again.
        if is_beam_step(request):
            first_id = self._first_step_ids.get_or_create_value(
                request, lambda: request.request_id
            )
            if first_id != request.request_id:
                tracker.max_offload_tokens = 0
        # LMCache's quotas are by salt, so a request keeps its own unless it resembles a derived one.
        if namespace or tracker.cache_salt.startswith(DERIVED_SALT_PREFIX):
            prefix = _build_salt_prefix(source.path if source else "")
            digest = hash_factors([namespace, tracker.cache_salt])
            tracker.cache_salt = (
                f"{prefix}{digest}-{hash_salt(tracker.cache_salt or None):016x}"
            )
        return tracker

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> Any:
        step = super().build_connector_meta(scheduler_output)
        request_ids = {
            *scheduler_output.num_scheduled_tokens,
            *(transfer.request_id for transfer in step.requests),
        }
        step.adapter_uses = set(filter(None, map(self._adapter_uses.get, request_ids)))
        return step

    def _cleanup_request_tracker(self, request_id: str) -> None:
        self._adapter_uses.pop(request_id, None)
        super()._cleanup_request_tracker(request_id)

    def start_load_kv(self, forward_context: object, **options: object) -> None:
        self._reject_invalid_adapters()
        super().start_load_kv(forward_context, **options)

    def wait_for_save(self) -> None:
        self._reject_invalid_adapters()
        super().wait_for_save()

    def _reject_invalid_adapters(self) -> None:
        """Give their transfers salts that no request has, since LMCache awaits every transfer."""
        step = self._get_connector_metadata()
        self._adapter_guard.check_uses(step.adapter_uses)
        if not step.requests:
            return
        for prefix in map(_build_salt_prefix, self._adapter_guard.invalid_paths):
            for transfer in step.requests:
                if transfer.cache_salt.startswith(prefix):
                    suffix = transfer.cache_salt.removeprefix(prefix)
                    transfer.cache_salt = (
                        f"{LOCAL_SALT_PREFIX}{uuid.uuid4().hex}-{suffix}"
                    )


def _build_salt_prefix(adapter_path: str) -> str:
    return f"{DERIVED_SALT_PREFIX}{hash_factors([adapter_path])[:32]}-"


def _hash_model(config: VllmConfig) -> str:
    """The scheduler and all ranks must agree on this, so it omits what a rank adjusts as it loads."""
    model, weights = config.model_config, None
    # Only the L2 adapter's `namespace` identifies weights from elsewhere, such as an object store.
    with suppress(ValueError):
        weights = identify_weights(config)
    return hash_factors(
        [weights, model.dtype, model.quantization, describe_derived_settings(model)]
    )[:32]
