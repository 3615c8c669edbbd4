"""The entry points that every vLLM and SGLang process of the environment calls at its start.

Importing `kvfleet.vllm` or `kvfleet.sglang` installs patches that must precede the model's load, but an
engine imports its connector afterwards. These functions only import the configured modules early, which
may define subclasses of kvfleet's connectors. They patch nothing, and work with any version of an engine.

A plugin gets no arguments, so they read the configuration from their callers and the command line.
"""

import importlib
import inspect
import itertools
import re
import sys
import traceback
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path


def import_vllm_connectors() -> None:
    # `vllm serve` loads its plugins before it parses its flags.
    texts = [" ".join(sys.argv)]
    texts += (
        _read_config_file(path)
        for flag, path in itertools.pairwise(sys.argv)
        if flag == "--config"
    )
    # In a front end, `self` is its `EngineArgs`.
    texts += _find_caller_settings(["vllm_config", "self"], "kv_transfer_config")
    for text in texts:
        _import_modules("kv_connector_module_path", text)


def import_sglang_backend() -> None:
    for text in _find_caller_settings(
        ["server_args"], "hicache_storage_backend_extra_config"
    ):
        _import_modules(
            "module_path", _read_config_file(text[1:]) if text.startswith("@") else text
        )


def _find_caller_settings(variable_names: list[str], attribute: str) -> Iterator[str]:
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        for name in variable_names:
            # The `__getattr__` of a caller that is still being initialized may raise.
            if setting := inspect.getattr_static(
                frame.f_locals.get(name), attribute, None
            ):
                yield str(setting)


def _read_config_file(path: str) -> str:
    """Return its text without comments. The engine reports an unreadable file, and must read a pipe itself."""
    with suppress(OSError, ValueError):
        if Path(path).is_file():
            return re.sub(r"(?m)(^|\s)#.*", "", Path(path).read_text())
    return ""


def _import_modules(key: str, text: str) -> None:
    """`text` may be JSON, YAML, TOML, flags or a `repr`. The engine reports a missing module itself."""
    for module_path in re.findall(rf"\b{key}\W+(?!None\b)(\w[\w.]*)", text):
        with suppress(ModuleNotFoundError):
            importlib.import_module(module_path)
