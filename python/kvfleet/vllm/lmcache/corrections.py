"""Corrects `LMCacheMPConnector`: stores of uncomputed chunks, a crash after an aborted load, and failed loads."""

import math
from typing import Any

from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from vllm.v1.kv_cache_interface import SlidingWindowSpec
from vllm.v1.request import RequestStatus

from kvfleet.vllm.geometry import NULL_BLOCK_ID, get_layer_specs
from kvfleet.vllm.windows import prevent_load_deadlocks


class CorrectedLMCacheConnector(LMCacheMPConnector):  # type: ignore[misc]
    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._window_specs: dict[int, SlidingWindowSpec] = {}
        if kv_cache_config:
            specs = get_layer_specs(kv_cache_config)
            self._window_specs = {
                index: spec
                for index, group in enumerate(kv_cache_config.kv_cache_groups)
                for name in group.layer_names[:1]
                if isinstance(spec := specs[name], SlidingWindowSpec)
            }
        # LMCache's failed blocks include those of its first chunk that vLLM's own cache had, and vLLM
        # rewinds every request that shares one. It would also resume at a block whose window it lacks.
        self._report_request_errors = True
        self._loading_ids: set[str] = set()
        # The requests that were aborted during their loads since the last step.
        self._aborted_load_ids: set[str] = set()
        # The requests that vLLM has admitted since the last step without a load from LMCache.
        self._allocated_requests: list[Any] = []

    def bind_kv_cache_manager(self, kv_cache_manager: Any) -> None:
        super().bind_kv_cache_manager(kv_cache_manager)
        if self._window_specs:
            prevent_load_deadlocks(kv_cache_manager)

    def update_state_after_alloc(
        self, request: Any, blocks: Any, num_external_tokens: int
    ) -> None:
        super().update_state_after_alloc(request, blocks, num_external_tokens)
        if not num_external_tokens:
            self._allocated_requests.append(request)
            self._record_external_loads([request])
            self._skip_chunks_before_windows(request)

    def _skip_chunks_before_windows(self, request: Any) -> None:
        """A hit in vLLM's own cache has only its last window.

        After a failed load, LMCache stores from the start, and skips only a chunk without any block.
        """
        for index, spec in self._window_specs.items():
            tracker = self.request_trackers[request.request_id]
            chunk_tokens = self.scheduler_adapter.lmcache_tokens_per_chunk
            null_count = tracker.allocated_block_ids.get(index, []).count(NULL_BLOCK_ID)
            # A hit ends with a chunk, so it reads at most a window of each.
            unread_tokens = max(0, chunk_tokens - spec.sliding_window)
            missing_tokens = null_count * spec.block_size - unread_tokens
            tracker.num_stored_tokens = max(
                tracker.num_stored_tokens,
                math.ceil(missing_tokens / chunk_tokens) * chunk_tokens,
            )

    def _record_external_loads(self, requests: list[Any]) -> None:
        """Record the loads of a `MultiConnector`'s other parts.

        vLLM sets the status after `update_state_after_alloc`, except for a deferred load.
        That starts between two steps, so its abort may precede the next `build_connector_meta`.
        """
        self._loading_ids.update(
            request.request_id
            for request in requests
            if request.status == RequestStatus.WAITING_FOR_REMOTE_KVS
        )

    def build_connector_meta(self, scheduler_output: Any) -> Any:
        self._limit_token_counts(scheduler_output)
        step = super().build_connector_meta(scheduler_output)
        if self._aborted_load_ids:
            step.aborted_load_ids = self._aborted_load_ids
            self._aborted_load_ids = set()
        self._loading_ids.update(
            transfer.request_id
            for transfer in step.requests
            if transfer.direction == "RETRIEVE"
        )
        self._record_external_loads(self._allocated_requests)
        self._allocated_requests.clear()
        return step

    def _limit_token_counts(self, scheduler_output: Any) -> None:
        """LMCache stores up to its hit plus the scheduled tokens, so that must not exceed vLLM's count.

        vLLM computes a hit again if it discards it, as for `prompt_logprobs`, or if its load fails.
        """
        cached = scheduler_output.scheduled_cached_reqs
        counts = dict(zip(cached.req_ids, cached.num_computed_tokens, strict=True))
        for request in scheduler_output.scheduled_new_reqs:
            counts[request.req_id] = request.num_computed_tokens
        for request_id, computed_count in counts.items():
            if tracker := self.request_trackers.get(request_id):
                hit_count = max(
                    tracker.num_vllm_hit_tokens, tracker.num_lmcache_hit_tokens
                )
                tracker.num_scheduled_tokens = min(
                    tracker.num_scheduled_tokens, computed_count - hit_count
                )

    def request_finished(self, request: Any, block_ids: list[int]) -> Any:
        awaits_stores, parameters = super().request_finished(request, block_ids)
        if request.request_id not in self._loading_ids:
            return awaits_stores, parameters
        self._aborted_load_ids.add(request.request_id)
        return False, parameters

    def update_connector_output(self, connector_output: Any) -> None:
        self._loading_ids.difference_update(connector_output.finished_recving or ())
        super().update_connector_output(connector_output)

    def get_finished(self, finished_req_ids: set[str]) -> Any:
        """vLLM frees an aborted request at its first report, so that must be the end of its load.

        LMCache would also report each of `finished_req_ids` as sent.
        """
        aborted_ids = getattr(self._connector_metadata, "aborted_load_ids", ())
        return super().get_finished(finished_req_ids.difference(aborted_ids))
