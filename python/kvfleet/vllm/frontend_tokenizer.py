"""Describes the server's tokenizer, so that gateways can build the same one from its files.

A tokenizer class of `transformers` replaces rules of `tokenizer.json`, and adds tokens to it. The other
side is `crates/gateway/src/tokenizer/files.rs`.
"""

import hashlib
import json
from pathlib import Path
from typing import Any

from tokenizers import Tokenizer
from vllm.renderers.hf import resolve_chat_template
from vllm.transformers_utils.repo_utils import try_get_local_file

Json = dict[str, Any]

# `transformers` sets these for each call, and gateways apply neither.
_CALL_OPTIONS = ("truncation", "padding")


def find_tokenizer_file(model: Any) -> Path | None:
    path = try_get_local_file(
        model.tokenizer, "tokenizer.json", model.tokenizer_revision
    )
    return path.absolute() if isinstance(path, Path) else None


def describe_tokenizer(tokenizer: Any, model: Any) -> Json:
    """Return the tokenizer's keys of the `[api]` section."""
    checksum, file_sections = None, {}
    if path := find_tokenizer_file(model):
        content = path.read_bytes()
        checksum = hashlib.sha256(content).hexdigest()
        file_sections = _list_sections(Tokenizer.from_buffer(content))
    sections = _list_sections(tokenizer.backend_tokenizer)
    overrides = _select_changes(sections, file_sections) | {
        "model": _select_changes(sections["model"], file_sections.get("model", {}))
    }
    config = tokenizer.special_tokens_map | {
        "chat_template": _list_templates(tokenizer, model)
    }
    return {
        "tokenizer_sha256": checksum,
        "tokenizer_overrides": json.dumps(overrides),
        "tokenizer_config": json.dumps(config, sort_keys=True),
    }


def _list_sections(tokenizer: Tokenizer) -> Json:
    sections: Json = json.loads(tokenizer.to_str())
    return {key: value for key, value in sections.items() if key not in _CALL_OPTIONS}


def _select_changes(actual: Json, original: Json) -> Json:
    return dict(item for item in actual.items() if item not in original.items())


def _list_templates(tokenizer: Any, model: Any) -> dict[str, str] | None:
    default, tool_use = (
        resolve_chat_template(tokenizer, None, tools, model_config=model)
        for tools in (None, [{"type": "function"}])
    )
    if default is None:
        return None
    return {"default": default} | (
        {} if tool_use == default else {"tool_use": tool_use}
    )
