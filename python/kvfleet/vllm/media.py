"""Tells the engine which multimodal items have a hash of their contents.

A client's `uuid` takes the place of that hash, and can have the same form. vLLM also hashes it
together with processor options. Only the front end knows the difference.
"""

from typing import Any

from vllm.v1.request import Request

from kvfleet._patches import Patch
from kvfleet._scopes import RecentValues

# In a request's `trace_headers`: the offset of its first item without a hash of its contents.
_OFFSET_HEADER = "kvfleet-unidentified-offset"

# An item that is in neither, because its record was evicted or another server has rendered it, is
# unidentified. vLLM caches the items of both kinds together, so a name also spoils an equal hash.
_content_hashes, _client_names = RecentValues[bool](), RecentValues[bool]()


def observe_media() -> None:
    """Call it in each front end."""
    Patch.VLLM_MEDIA_HASHES.install(_record_hashes)


def _record_hashes(
    original: Any,
    renderer: Any,
    prompt: Any,
    mm_data: Any,
    mm_uuids: Any,
    *args: Any,
    **kwargs: Any,
) -> Any:
    result = original(renderer, prompt, mm_data, mm_uuids, *args, **kwargs)
    # A processor may regroup the items, so one `uuid` counts for all of them.
    has_names = any(
        isinstance(names, str) or any(name is not None for name in names or ())
        for names in (mm_uuids or {}).values()
    )
    for hashes in result["mm_hashes"].values():
        (_client_names if has_names else _content_hashes).record_value(hashes, True)
    return result


def build_media_headers(features: list[Any] | None) -> dict[str, str]:
    offsets = [
        feature.mm_position.offset
        for feature in features or ()
        if _client_names.find_value([feature.mm_hash])
        or not _content_hashes.find_value([feature.mm_hash])
    ]
    return {_OFFSET_HEADER: str(min(offsets))} if offsets else {}


def get_unidentified_offset(request: Request) -> int:
    """Return the token count if the front end has identified every item."""
    return int((request.trace_headers or {}).get(_OFFSET_HEADER, request.num_tokens))
