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
from contextlib import suppress
from pathlib import Path
from typing import Any


def import_vllm_connectors() -> None:
    # An engine core or a rank follows its front end. A CPU rank fails if it imports LMCache this early.
    if configs := _list_caller_variables("vllm_config"):
        if hasattr(configs[0].model_config, "kvfleet_settings_hashes"):
            importlib.import_module("kvfleet.vllm")
        return
    # `vllm serve` loads its plugins before it parses its flags.
    texts = [" ".join(sys.argv), *_read_config_flags()]
    # Other front ends call it from their `EngineArgs`. A half-built caller's `__getattr__` may raise.
    texts += (
        str(inspect.getattr_static(caller, "kv_transfer_config", ""))
        for caller in _list_caller_variables("self")
    )
    for text in texts:
        _import_modules("kv_connector_module_path", text)


def import_sglang_backend() -> None:
    name = "hicache_storage_backend_extra_config"
    # The API server loads its plugins before it parses its flags or the arguments of its `Engine`.
    texts: list[Any] = [
        flag.rpartition("=")[2] if "=@" in flag else flag for flag in sys.argv
    ]
    texts += _read_config_flags()
    for arguments in _list_caller_variables("kwargs"):
        if isinstance(arguments, dict):
            texts += [
                arguments.get(name),
                getattr(arguments.get("server_args"), name, None),
            ]
    texts += (
        getattr(value, name, None) for value in _list_caller_variables("server_args")
    )
    for text in filter(None, texts):
        _import_modules(
            "module_path", _read_config_file(text[1:]) if text.startswith("@") else text
        )


def _read_config_flags() -> list[str]:
    pairs = itertools.pairwise(sys.argv)
    return [_read_config_file(path) for flag, path in pairs if flag == "--config"]


def _list_caller_variables(name: str) -> list[Any]:
    values = (
        frame.f_locals.get(name)
        for frame, _ in traceback.walk_stack(inspect.currentframe())
    )
    return [value for value in values if value is not None]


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
