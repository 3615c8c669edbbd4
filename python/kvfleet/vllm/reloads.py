"""Tells a scheduler's connectors of the calls that replace vLLM's weights, which reset no cache."""

import weakref
from typing import Any, Protocol

from kvfleet._patches import Patch


class _ReloadListener(Protocol):
    def prepare_weight_reload(self) -> None:
        """An exception prevents the reload."""


RELOAD_LISTENERS: weakref.WeakSet[_ReloadListener] = weakref.WeakSet()


def observe_reloads(executor: Any) -> None:
    def notify_listeners(
        call_ranks: Any, method: object, *args: Any, **kwargs: Any
    ) -> Any:
        if method in ("reload_weights", "update_weights"):
            for listener in RELOAD_LISTENERS:
                listener.prepare_weight_reload()
        return call_ranks(method, *args, **kwargs)

    Patch.VLLM_RANK_CALLS.install_on(executor, notify_listeners)
