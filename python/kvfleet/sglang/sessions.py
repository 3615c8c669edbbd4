"""A streaming session keeps its pages between its turns, outside of the radix cache."""

from typing import Any

from sglang.srt.session.streaming_session import is_virtual_node

from kvfleet._patches import Patch


def observe_sessions() -> None:
    Patch.SGLANG_SESSIONS.install(_match_session)
    Patch.SGLANG_SESSION_NODES.install(_query_node)


def _match_session(match_prefix: Any, sessions: Any, params: Any) -> Any:
    """A turn with another salt than the previous one, as after a deletion, computes its own pages."""
    request = params.req
    if request and request.session and request.to_finish is None:
        session, salt = request.session, request._user_cache_salt
        if getattr(session, "kvfleet_salt", ...) != salt:
            session.kvfleet_salt = salt
            sessions.release_session(session.session_id)
    return match_prefix(sessions, params)


def _query_node(original: Any, cache: Any, node_id: Any) -> Any:
    """No prefetch starts at the node that stands for a session's pages."""
    return None if is_virtual_node(node_id) else original(cache, node_id)
