"""LMCache's connector for vLLM, with keys that are safe to keep in the pool.

LMCache's own keys omit the LoRA adapter, and its reset leaves the L2 tier as it is. An L2 adapter
sees neither, so this connector adds both to each request's salt. It also prefixes the model's name,
so that the L2 adapter recognizes its keys, and no tier serves it the blocks of another connector.
"""

import time
import uuid
from collections import deque
from concurrent import futures
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import vllm
from lmcache.integration.vllm.lmcache_mp_metadata import LMCacheMPRequestState
from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.core.kv_cache_manager import KVCacheBlocks
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.request import Request

from kvfleet import hash_salt
from kvfleet._patches import Patch
from kvfleet.lmcache.disconnections import observe_disconnections, track_server_health
from kvfleet.lmcache.keys import MODEL_NAME_PREFIX, KeySalt, hash_adapter_path
from kvfleet.lmcache.scopes import SCOPE_TIMEOUT_SECONDS, request_scope
from kvfleet.lmcache.shared_memory import guard_rank
from kvfleet.lmcache.transfer_mode import require_synchronous_transfers
from kvfleet.vllm.adapters import AdapterGuard, AdapterUse, read_source
from kvfleet.vllm.connector import create_executor, logger
from kvfleet.vllm.delay import RequestDelayer
from kvfleet.vllm.fingerprint import (
    describe_derived_settings,
    hash_factors,
    identify_weights,
)
from kvfleet.vllm.inputs import count_identified_tokens
from kvfleet.vllm.lmcache.corrections import CorrectedLMCacheConnector
from kvfleet.vllm.namespace import KeyNamespaces
from kvfleet.vllm.prefix_cache import EpochBinder
from kvfleet.vllm.reloads import CUSTOM_CALL_LISTENERS, RELOAD_LISTENERS
from kvfleet.vllm.steps import get_start_time
from kvfleet.vllm.support import LOAD_FORMATS
from kvfleet.vllm.weights import get_weights_digest, hash_settings_files


@dataclass
class _ScopedRequest:
    # As the client gave it.
    cache_salt: str
    scope_call: futures.Future[str | None]
    deadline: float
    is_bound: bool = False
    # The result of `scope_call` when the request's keys were bound.
    scope: str | None = None
    # Whether vLLM's block hashes were bound before the latest weight reload.
    has_outdated_hashes: bool = False
    # The request's tracker at that reload.
    outdated_tracker: object = None

    def is_pending(self) -> bool:
        return not self.scope_call.done() and time.monotonic() < self.deadline


class KvfleetLMCacheConnector(CorrectedLMCacheConnector):
    """Keys have the generation of a scope, which the LMCache server's L2 adapter gets from the pool.

    `Patch.LMCACHE_TRACKERS` lists the private methods that it overrides.
    """

    def __init__(
        self,
        vllm_config: VllmConfig,
        role: KVConnectorRole,
        kv_cache_config: KVCacheConfig,
    ) -> None:
        self._model_prefix = f"{MODEL_NAME_PREFIX}{_hash_model(vllm_config)}:"
        # A load that `_reject_invalid_adapters` fails must not fail its request.
        vllm_config.kv_transfer_config.kv_load_failure_policy = "recompute"
        observe_disconnections()
        super().__init__(vllm_config, role, kv_cache_config)
        self._adapter_uses: dict[str, AdapterUse] = {}
        self._namespaces = KeyNamespaces(vllm_config)
        self._scoped_requests: dict[str, _ScopedRequest] = {}
        self._epoch_binder = EpochBinder()
        self._scope_executor = create_executor("scope")
        # The requests whose eager prefetch has not been started, in the order of their arrival.
        self._new_requests: deque[Request] = deque()
        self._delayer = RequestDelayer()
        # The requests that were aborted during their lookups, until those end.
        self._aborted_lookups: dict[str, Request] = {}
        if role == KVConnectorRole.SCHEDULER:
            adapter = self.scheduler_adapter
            adapter.model_name = self._model_prefix + adapter.model_name
            track_server_health(adapter)
            RELOAD_LISTENERS.add(self)
            CUSTOM_CALL_LISTENERS.add(self)
        else:
            self._adapter_guard = AdapterGuard()
            guard_rank()
            require_synchronous_transfers()

    def create_lmcache_mp_worker_adapter(self, model_name: str, **options: Any) -> Any:
        return super().create_lmcache_mp_worker_adapter(
            model_name=self._model_prefix + model_name, **options
        )

    def reset_cache(self) -> bool:
        # While a block is allocated, vLLM calls this but keeps its own cache and its requests.
        # A tracker keeps its salt, because LMCache holds locks under it.
        # A deferred store checks only its blocks' hashes, which new weights must not reproduce.
        if self.request_trackers or self._kv_cache_manager.usage or self.lazy_offload:
            self.prepare_weight_reload()
        else:
            self._namespaces.abandon_blocks()
        return True

    def prepare_weight_reload(self) -> None:
        self._namespaces.abandon_blocks()
        self._epoch_binder.reload_count += 1
        for request_id, state in self._scoped_requests.items():
            state.has_outdated_hashes = state.is_bound
            state.outdated_tracker = self.request_trackers.get(request_id)
        # These keep the salts of the old weights.
        for tracker in self.request_trackers.values():
            tracker.max_offload_tokens = 0

    def on_new_request(self, request: Request) -> None:
        request_id, salt = request.request_id, request.cache_salt or ""
        # A request that reuses an id must not inherit the tracker and the lookup of other tokens.
        if aborted_request := self._aborted_lookups.pop(request_id, None):
            super().request_finished(aborted_request, [])
        start_time = get_start_time(request)
        deadline = time.monotonic() + SCOPE_TIMEOUT_SECONDS
        self._scoped_requests[request_id] = _ScopedRequest(
            salt,
            self._scope_executor.submit(self._open_scope, salt, start_time, deadline),
            deadline,
        )
        if self._eager_prefetch:
            self._new_requests.append(request)

    def _open_scope(self, salt: str, start_time: float, deadline: float) -> str | None:
        if not self.scheduler_adapter.is_healthy:
            return None
        server = next(iter(self.scheduler_adapter.req_clients.values()))
        salt_hash = hash_salt(salt or None)
        try:
            return self._epoch_binder.open_scope(
                lambda: request_scope(server, salt_hash, start_time, deadline)
            )
        except (OSError, RuntimeError, ValueError) as error:
            logger.warning(
                "A request runs without the pool, because the LMCache server's "
                "KvfleetL2Adapter opened no scope: %s",
                error,
            )
            return None

    def _bind_epoch(self, request: Request, state: _ScopedRequest) -> bool:
        state.is_bound = True
        state.scope = state.scope_call.result() if state.scope_call.done() else None
        return self._epoch_binder.bind_request(request, state.scope)

    def _start_prefetches(self) -> None:
        """LMCache would start each at its request's arrival, when the keys are not yet known."""
        while self._new_requests:
            request = self._new_requests[0]
            state = self._scoped_requests.get(request.request_id)
            if state and not state.is_bound:
                if state.is_pending():
                    return
                self._bind_epoch(request, state)
                super().on_new_request(request)
            self._new_requests.popleft()

    def get_num_new_matched_tokens(
        self, request: Request, num_computed_tokens: int
    ) -> Any:
        state = self._scoped_requests.get(request.request_id)
        has_new_hashes = False
        if state and not state.is_bound:
            if state.is_pending():
                return self._delayer.delay_request(request)
            has_new_hashes = self._bind_epoch(request, state)
        elif state and state.has_outdated_hashes:
            state.has_outdated_hashes, request.cache_salt = False, state.cache_salt
            has_new_hashes = self._epoch_binder.bind_request(request, state.scope)
        if has_new_hashes and not request.skip_reading_prefix_cache:
            return None, False
        result = super().get_num_new_matched_tokens(request, num_computed_tokens)
        if result[0] is None:
            # A request that is scheduled during its lookup would never release the lookup's locks.
            self._delayer.delay_request(request)
        tracker = self.request_trackers.get(request.request_id)
        if result[0] and state and tracker is state.outdated_tracker:
            # LMCache releases the lookup's locks when vLLM allocates no external tokens.
            return 0, False
        return result

    def request_finished(self, request: Request, block_ids: list[int]) -> Any:
        if request.request_id in self._scoped_requests:
            # LMCache may need the tracker of a request that was aborted while it waited for its scope.
            self._get_or_create_request_tracker(request)
            del self._scoped_requests[request.request_id]
        if not self._release_lookup_locks(request):
            self._aborted_lookups[request.request_id] = request
            # LMCache's ranks report the request as sent, as if it had finished there too.
            return self._can_store and not self.lazy_offload, None
        return super().request_finished(request, block_ids)

    def _release_lookup_locks(self, request: Request) -> bool:
        """Return False while the lookup runs, because the server would then ignore the release.

        LMCache releases the locks only at an allocation or a load, which an aborted request never gets.
        """
        tracker = self.request_trackers.get(request.request_id)
        if not tracker or tracker.state != LMCacheMPRequestState.PREFETCHING:
            return True
        if tracker.lookup_started_at is not None:
            # With this count, LMCache starts no second lookup.
            token_count = tracker.apc_covered_tokens
            if super().get_num_new_matched_tokens(request, token_count)[0] is None:
                return False
        super().update_state_after_alloc(request, KVCacheBlocks(()), 0)
        return True

    def _finish_aborted_lookups(self) -> None:
        for request in list(self._aborted_lookups.values()):
            if self._release_lookup_locks(request):
                del self._aborted_lookups[request.request_id]
                super().request_finished(request, [])

    def has_pending_push_work(self) -> bool:
        """vLLM runs steps while this is true, even without requests."""
        return bool(self._aborted_lookups or super().has_pending_push_work())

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
        state = self._scoped_requests.get(request.request_id)
        salt, scope = (state.cache_salt, state.scope) if state else ("", None)
        if scope is None:
            # No other request has its generation, so its objects would only evict useful ones.
            tracker.max_offload_tokens = 0
        adapter_path = source.path if source else ""
        tracker.cache_salt = KeySalt.from_request(
            salt, namespace, adapter_path, scope
        ).encode()
        return tracker

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> Any:
        step = super().build_connector_meta(scheduler_output)
        self._finish_aborted_lookups()
        self._start_prefetches()
        self._delayer.restore_flags()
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
        # LMCache starts the heartbeat at the first transfer. A consumer has none while a restarted
        # server does not know it, and registers again only through the heartbeat.
        self.worker_adapter._ensure_heartbeat_started()
        self._reject_invalid_adapters()
        super().start_load_kv(forward_context, **options)

    def wait_for_save(self) -> None:
        self._reject_invalid_adapters()
        super().wait_for_save()

    def _reject_invalid_adapters(self) -> None:
        """Give their transfers salts that no request has, since LMCache awaits every transfer."""
        step = self._get_connector_metadata()
        self._adapter_guard.check_uses(step.adapter_uses)
        invalid_hashes = set(map(hash_adapter_path, self._adapter_guard.invalid_paths))
        for transfer in step.requests:
            salt = KeySalt.decode(transfer.cache_salt)
            if salt.adapter_hash in invalid_hashes:
                transfer.cache_salt = salt.with_unique_generation().encode()


def _describe_weights(config: VllmConfig) -> object:
    digest, load_format = get_weights_digest(config), config.load_config.load_format
    if load_format not in LOAD_FORMATS:
        logger.warning(
            "This engine shares no blocks, because kvfleet cannot identify the weights of "
            "--load-format %s",
            load_format,
        )
        return config.instance_id
    try:
        return identify_weights(config), digest
    except ValueError:
        # vLLM copies the code and settings of a model in an object store to this directory.
        return hash_settings_files(Path(config.model_config.model)), digest


def _hash_model(config: VllmConfig) -> str:
    """The scheduler and all ranks must agree on this, so it omits what a rank adjusts as it loads."""
    model = config.model_config
    return hash_factors(
        [
            _describe_weights(config),
            model.kvfleet_settings_digest,
            model.dtype,
            model.quantization,
            describe_derived_settings(model),
            # Keys without a version are those of 0.33.0.
            *({vllm.__version__.partition("+")[0]} - {"0.33.0"}),
        ]
    )[:32]


def register_statistics() -> None:
    """A registration in vLLM would also accept a configuration without the module path."""

    def get_connector_class(original: Any, factory: type, connector_name: str) -> Any:
        if connector_name == KvfleetLMCacheConnector.__name__:
            return KvfleetLMCacheConnector
        return original(factory, connector_name)

    Patch.VLLM_CONNECTOR_NAMES.install(get_connector_class)
