"""Decides which of a request's tokens have blocks that vLLM's hashes identify in every engine."""

import inspect
import re

from vllm.config import VllmConfig
from vllm.v1.request import Request

from kvfleet.vllm.media import get_unidentified_offset

_KNOWN_ARGUMENTS = {
    # These shape blocks, and are in the keys or checked below.
    *("prompt_token_ids", "cache_salt", "lora_request", "mm_features", "resumable"),
    *("prompt_embeds", "prompt_is_token_ids", "pooling_params"),
    # What follows the last layer.
    *("sampling_params", "reasoning_ended", "reasoning_parser_kwargs"),
    # Scheduling and tracing.
    *("request_id", "client_index", "arrival_time", "priority", "trace_headers"),
    *("block_hasher", "session_id", "abort_immediately", "kv_hints"),
}
# The default of each input that another version of vLLM adds. Any other value may shape blocks.
_UNKNOWN_ARGUMENTS = {
    name: parameter.default
    for name, parameter in inspect.signature(Request).parameters.items()
    if name not in _KNOWN_ARGUMENTS
}
# Any other identifier is a client's name for an item, or has the name of an encoder's LoRA adapter,
# whose outputs vLLM keeps across a reload.
_CONTENT_HASH = re.compile("([0-9a-f]{64}){1,2}")


def count_identified_tokens(config: VllmConfig, request: Request) -> int:
    """Return the number of leading tokens whose blocks may be loaded and saved."""
    embeddings, pooling = request.prompt_embeds, request.pooling_params
    if (
        any(
            getattr(request, name, ...) is not default
            for name, default in _UNKNOWN_ARGUMENTS.items()
        )
        # Streaming input discards tokens that the hashes may still cover.
        or request.resumable
        # The hashes have the bytes of embeddings, but not their type or the positions that use them.
        or request.prompt_is_token_ids is not None
        or (embeddings is not None and embeddings.dtype != config.model_config.dtype)
        # These hold token type ids.
        or (pooling and pooling.extra_kwargs)
    ):
        return 0
    multimodal = config.model_config.multimodal_config
    # Without a cache of its own, vLLM names items by a counter of its process, which it may hash.
    has_content_hashes = config.cache_config.enable_prefix_caching or (
        multimodal and multimodal.mm_processor_cache_gb > 0
    )
    offsets: list[int] = [
        feature.mm_position.offset
        for feature in request.mm_features
        if not (has_content_hashes and _CONTENT_HASH.fullmatch(feature.identifier))
    ]
    return min([*offsets, get_unidentified_offset(request)])
