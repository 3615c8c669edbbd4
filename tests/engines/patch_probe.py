"""Finds the attributes of an engine that refer to kvfleet's code. It does not import kvfleet."""

import sys
from types import FunctionType


def is_kvfleet_function(value: object) -> bool:
    if type(value) in (staticmethod, classmethod):
        value = value.__func__
    return type(value) is FunctionType and value.__globals__.get(
        "__name__", ""
    ).startswith("kvfleet.")


def find_patched_attributes(package: str) -> set[tuple[object, str]]:
    """Return the module or class of each one, and its name."""
    modules = [
        module
        for name, module in sys.modules.copy().items()
        if name.partition(".")[0] == package
    ]
    classes = [
        value
        for module in modules
        for value in list(vars(module).values())
        if issubclass(type(value), type)
    ]
    return {
        (owner, name)
        for owner in modules + classes
        for name, value in list(vars(owner).items())
        if is_kvfleet_function(value)
    }


class PatchProbe:
    """A `worker_extension_cls` of vLLM."""

    def list_patched_names(self) -> list[str]:
        return sorted(name for _, name in find_patched_attributes("vllm"))
