"""Keeps LMCache's connector for vLLM from storing a chunk before it is computed.

The L2 adapter cannot tell such a chunk from a valid one, so only the engine can keep it out of the
pool. An engine's configuration does not show whether its LMCache server uses the pool.
"""

from typing import Any

_METHOD_NAME = "kvfleet.admits_stock_connector"


def correct_token_counts(connector: Any, scheduler_output: Any) -> None:
    """LMCache stores up to its hit plus the scheduled tokens, so that must be vLLM's own count.

    vLLM computes a hit again if it discards it, as for `prompt_logprobs`, or if its load fails.
    """
    cached = scheduler_output.scheduled_cached_reqs
    counts = dict(zip(cached.req_ids, cached.num_computed_tokens, strict=True))
    for request in scheduler_output.scheduled_new_reqs:
        counts[request.req_id] = request.num_computed_tokens
    for request_id, computed_count in counts.items():
        tracker = connector.request_trackers[request_id]
        hit_count = max(tracker.num_vllm_hit_tokens, tracker.num_lmcache_hit_tokens)
        tracker.num_scheduled_tokens = computed_count - hit_count


def register_probe_handler() -> None:
    """Call it in an LMCache server that gives the pool the chunks of LMCache's own connector."""
    from lmcache.v1.multiprocess.ext_server_module import server_module_handler
    from lmcache.v1.multiprocess.modules.management import ManagementModule

    ManagementModule.answer_kvfleet_probe = server_module_handler(_METHOD_NAME)(
        lambda module, payload: b""
    )


def guard_stock_connector(connector: Any) -> None:
    """Correct the steps of a scheduler's `LMCacheMPConnector` once a server has answered the probe.

    Nothing waits for the answer, because a server without any extension never sends one.
    """
    from kvfleet._vllm_preemptions import observe_preemptions

    try:
        from lmcache.v1.multiprocess.protocols.server_module import (
            ServerModuleCallRequest,
        )
    except ImportError:
        # The L2 adapter does not run in such a release of LMCache.
        return

    build_metadata = connector.build_connector_meta

    def build_corrected_metadata(scheduler_output: Any) -> Any:
        correct_token_counts(connector, scheduler_output)
        return build_metadata(scheduler_output)

    def handle_answer(probe: Any) -> None:
        if not probe.exception_ and probe.result().success:
            observe_preemptions()
            connector.build_connector_meta = build_corrected_metadata

    def send_probe(server: Any) -> None:
        probe = server.server_module_call(ServerModuleCallRequest(_METHOD_NAME, b""))
        probe.add_done_callback(handle_answer)

    adapter = connector.scheduler_adapter
    for server in adapter.req_clients.values():
        send_probe(server)
    # A server may have gained the L2 adapter in its restart.
    if recover_server := getattr(adapter, "_recover_server_chunk_size", None):

        def probe_recovered_server(url: str, server: Any) -> Any:
            send_probe(server)
            return recover_server(url, server)

        adapter._recover_server_chunk_size = probe_recovered_server
