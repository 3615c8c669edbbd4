"""Tells a scheduler's connectors of the calls that replace vLLM's weights, which reset no cache."""

import functools
import pkgutil
import weakref
from typing import Any, Protocol

from kvfleet._patches import Patch


class _ReloadListener(Protocol):
    def prepare_weight_reload(self) -> None:
        """An exception prevents the reload."""


RELOAD_LISTENERS: weakref.WeakSet[_ReloadListener] = weakref.WeakSet()
# These are also notified before the ranks run the operator's own code, which may change the weights.
CUSTOM_CALL_LISTENERS: weakref.WeakSet[_ReloadListener] = weakref.WeakSet()


def _is_custom_call(executor: Any, method: object) -> bool:
    """A function, or a method that only a `--worker-extension-cls` or a `--worker-cls` has."""
    if not isinstance(method, str) or method == "apply_model":
        return True
    return method in _list_custom_methods(
        executor.vllm_config.parallel_config.worker_cls,
        executor.vllm_config.parallel_config.worker_extension_cls,
    )


@functools.cache
def _list_custom_methods(*class_names: str) -> set[str]:
    names_by_origin: dict[bool, set[str]] = {False: set(), True: set()}
    for name in class_names:
        if name not in ("", "auto") and not name.startswith("vllm."):
            for base in pkgutil.resolve_name(name).__mro__:
                names_by_origin[base.__module__.startswith("vllm.")] |= vars(
                    base
                ).keys()
    return names_by_origin[False] - names_by_origin[True]


def observe_reloads(executor: Any) -> None:
    def notify_listeners(
        call_ranks: Any, method: object, *args: Any, **kwargs: Any
    ) -> Any:
        if method in ("reload_weights", "update_weights"):
            for listener in RELOAD_LISTENERS:
                listener.prepare_weight_reload()
        elif _is_custom_call(executor, method):
            for listener in CUSTOM_CALL_LISTENERS:
                listener.prepare_weight_reload()
        return call_ranks(method, *args, **kwargs)

    Patch.VLLM_RANK_CALLS.install_on(executor, notify_listeners)
