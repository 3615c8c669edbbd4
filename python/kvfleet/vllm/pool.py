"""The connector for an engine behind any router: the pool is its shared prefix cache."""

import copy
import time
from collections.abc import Callable
from concurrent import futures
from dataclasses import dataclass, field
from typing import Any, TypeVar

from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.request import Request

from kvfleet import MAX_KEYS, PoolClient, PoolError
from kvfleet._lazy_client import LazyClient
from kvfleet._paged_cache import BlockView
from kvfleet._threads import count_leading_successes
from kvfleet.vllm.adapters import AdapterGuard, AdapterSource, AdapterUse, read_source
from kvfleet.vllm.connector import (
    BlockConnector,
    StepTransfers,
    Transfer,
    create_executor,
    logger,
)
from kvfleet.vllm.inputs import count_identified_tokens
from kvfleet.vllm.namespace import KeyNamespaces
from kvfleet.vllm.prefix_cache import EpochBinder
from kvfleet.vllm.reloads import CUSTOM_CALL_LISTENERS, RELOAD_LISTENERS
from kvfleet.vllm.steps import get_start_time

# A lookup that takes longer continues in the background, while vLLM serves other requests.
_LOOKUP_WAIT_SECONDS = 0.002
# A call to the schedulers that has not ended this long after it was queued counts as failed.
_LOOKUP_TIMEOUT_SECONDS = 4.0

_Result = TypeVar("_Result")


@dataclass
class _Locator:
    keys: list[bytes]
    scope: str
    adapter: AdapterSource | None


@dataclass
class _PoolStep(StepTransfers):
    adapter_uses: set[AdapterUse] = field(default_factory=set)


@dataclass
class _PoolRequest:
    """Lasts from a request's arrival until it finishes."""

    # It is opened once, so that a deletion also covers the blocks that the request computes later.
    scope: futures.Future[str | None]
    adapter: AdapterSource | None
    adapter_id: int
    # Has the request's tokens and its original salt, from which the pool's keys are derived.
    key_source: Request
    is_prefix_cache_scoped: bool = False
    lookup: futures.Future[int | None] | None = None
    lookup_deadline: float = 0.0
    has_lookup_succeeded: bool = False


class KvfleetPoolConnector(BlockConnector):
    """`kv_connector_extra_config` holds the arguments of `PoolClient`."""

    def __init__(
        self,
        vllm_config: VllmConfig,
        role: KVConnectorRole,
        kv_cache_config: KVCacheConfig,
    ) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._namespaces = KeyNamespaces(vllm_config)
        self._lookup_executor = create_executor("lookup")
        self._requests: dict[str, _PoolRequest] = {}
        self._epoch_binder = EpochBinder()
        # vLLM hashes the smallest blocks of its groups. Each hash covers all earlier tokens.
        hash_tokens: int = kv_cache_config.hash_block_size or self.block_tokens
        self._hashes_per_block = self.block_tokens // hash_tokens
        if role == KVConnectorRole.WORKER:
            self._adapter_guard = AdapterGuard()
        else:
            RELOAD_LISTENERS.add(self)
            CUSTOM_CALL_LISTENERS.add(self)
        options = self._kv_transfer_config.kv_connector_extra_config
        # The client's threads inherit the cores of the thread that creates it.
        self._pool = self._lookup_executor.submit(LazyClient, options, logger).result()

    def reset_cache(self) -> bool:
        # While a block is allocated, vLLM calls this but keeps its own cache and its requests.
        if self._kv_cache_manager.usage:
            self.prepare_weight_reload()
        else:
            self._namespaces.abandon_blocks()
        return True

    def prepare_weight_reload(self) -> None:
        self._namespaces.abandon_blocks()
        self._epoch_binder.reload_count += 1
        # A request that holds blocks has no further lookup until a preemption frees them.
        for state in self._requests.values():
            state.lookup = None
            state.has_lookup_succeeded = state.is_prefix_cache_scoped = False

    def on_new_request(self, request: Request) -> None:
        lora, salt = request.lora_request, request.cache_salt or None
        start_time = get_start_time(request)
        key_source = copy.copy(request)
        key_source.block_hashes = list(request.block_hashes)
        self._requests[request.request_id] = _PoolRequest(
            submit_lookup(
                self._lookup_executor,
                self._pool,
                lambda client: self._epoch_binder.open_scope(
                    lambda: client.open_scope(salt, start_time=start_time)
                ),
            ),
            lora and read_source(lora),
            lora.lora_int_id if lora else 0,
            key_source,
        )

    def count_stored_blocks(self, request: Request) -> int | None:
        state = self._requests[request.request_id]
        if state.lookup is None:
            state.key_source.update_block_hashes()
            state.lookup_deadline = time.monotonic() + _LOOKUP_TIMEOUT_SECONDS
            state.lookup = submit_lookup(
                self._lookup_executor,
                self._pool,
                lambda client: self._look_up_ranks(client, state),
            )
            futures.wait([state.lookup], _LOOKUP_WAIT_SECONDS)
        if state.lookup.done():
            count = state.lookup.result()
        elif time.monotonic() < state.lookup_deadline:
            return None
        else:
            logger.warning(
                "A lookup counts as a miss after %g s", _LOOKUP_TIMEOUT_SECONDS
            )
            count = None
        if not state.is_prefix_cache_scoped:
            state.is_prefix_cache_scoped = True
            scope = state.scope.result() if state.scope.done() else None
            request.cache_salt = state.key_source.cache_salt
            if self._epoch_binder.bind_request(request, scope):
                return None
        state.lookup, state.has_lookup_succeeded = None, count is not None
        return count or 0

    def _look_up_ranks(self, client: PoolClient, state: _PoolRequest) -> int | None:
        # The executor starts calls in order, so this waits for none that is still queued.
        locator = self._locate_blocks(state, self._count_keyed_blocks(state.key_source))
        if locator is None:
            return None
        return min(
            client.with_scope(locator.scope).lookup(_build_chain(locator.keys, rank))
            for rank in range(len(self.rank_layouts))
        )

    def _count_keyed_blocks(self, request: Request) -> int:
        token_count = count_identified_tokens(self._vllm_config, request)
        hashed_count = len(request.block_hashes) // self._hashes_per_block
        return min(token_count // self.block_tokens, hashed_count, MAX_KEYS)

    def get_savable_blocks(self, request: Request) -> range:
        state = self._requests[request.request_id]
        is_saving = (
            self._kv_transfer_config.is_kv_producer and state.has_lookup_succeeded
        )
        return range(self._count_keyed_blocks(request) if is_saving else 0)

    def build_locator(self, request: Request, block_count: int) -> _Locator | None:
        state = self._requests[request.request_id]
        state.key_source.update_block_hashes()
        return self._locate_blocks(state, block_count)

    def _locate_blocks(self, state: _PoolRequest, block_count: int) -> _Locator | None:
        """vLLM's hashes cover the tokens, the cache salt and multimodal inputs."""
        scope = state.scope.result()
        if scope is None:
            return None
        prefix = self.fingerprint + (self.weights_digest or "")
        prefix += self._namespaces.get_namespace(state.adapter)
        step = self._hashes_per_block
        hashes: list[bytes] = state.key_source.block_hashes[
            step - 1 : block_count * step : step
        ]
        keys = [f"{prefix}:".encode() + first for first in hashes[:1]] + hashes[1:]
        return _Locator(keys, scope, state.adapter)

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> StepTransfers:
        step = _PoolStep(**vars(super().build_connector_meta(scheduler_output)))
        loading_ids = [load.request_id for load in step.loads]
        for request_id in [*scheduler_output.num_scheduled_tokens, *loading_ids]:
            state = self._requests[request_id]
            if state.adapter:
                step.adapter_uses.add((state.adapter_id, state.adapter))
        return step

    def request_finished(
        self, request: Request, block_ids: list[int]
    ) -> tuple[bool, dict[str, Any] | None]:
        self._requests.pop(request.request_id, None)
        return super().request_finished(request, block_ids)

    def start_load_kv(self, forward_context: object, **_: object) -> None:
        self._adapter_guard.check_uses(self._get_connector_metadata().adapter_uses)
        super().start_load_kv(forward_context)

    def wait_for_save(self) -> None:
        self._adapter_guard.check_uses(self._get_connector_metadata().adapter_uses)
        super().wait_for_save()

    def load_blocks(self, transfer: Transfer, views: list[BlockView]) -> int:
        if not (client := self._select_client(transfer.locator)):
            return 0
        chain = _build_chain(transfer.locator.keys, self.rank)
        lengths = client.get(chain, transfer.first_index, views)
        return count_leading_successes(
            [length == self.cache.block_bytes for length in lengths]
        )

    def save_blocks(self, transfer: Transfer, views: list[BlockView]) -> int:
        if not (client := self._select_client(transfer.locator)):
            return 0
        chain = _build_chain(transfer.locator.keys, self.rank)
        client.put(
            chain, transfer.first_index, views, cancellation=transfer.cancellation
        )
        return len(views)

    def _select_client(self, locator: _Locator) -> PoolClient | None:
        """Return None if the keys may name other weights than this rank has."""
        if (
            locator.adapter
            and locator.adapter.path in self._adapter_guard.invalid_paths
        ):
            return None
        return self._pool.get_client().with_scope(locator.scope)


def submit_lookup(
    executor: futures.Executor,
    pool: LazyClient,
    call: Callable[[PoolClient], _Result | None],
) -> futures.Future[_Result | None]:
    """The result is None if the call fails, or does not start before its timeout."""
    deadline = time.monotonic() + _LOOKUP_TIMEOUT_SECONDS

    def run_call() -> _Result | None:
        try:
            return call(pool.get_client()) if time.monotonic() < deadline else None
        except (PoolError, TypeError, ValueError) as error:
            logger.warning("A lookup counts as a miss: %s", error)
            return None

    return executor.submit(run_call)


def _build_chain(keys: list[bytes], rank: int) -> list[bytes]:
    return [b"vllm:%d:%b" % (rank, first) for first in keys[:1]] + keys[1:]
