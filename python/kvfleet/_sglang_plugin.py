"""Observes what happens before SGLang creates a storage back end.

Every SGLang process of the environment loads this plugin, because a server may attach the back end later.
"""

from typing import Any

from sglang.srt.plugins.hook_registry import HookRegistry, HookType

from kvfleet._files import read_versions


def register_hooks() -> None:
    HookRegistry.register(
        "sglang.srt.model_executor.model_runner.ModelRunner.load_model",
        _record_file_versions,
        HookType.BEFORE,
    )


def _record_file_versions(runner: Any) -> None:
    runner.kvfleet_file_versions = read_versions(runner.model_config.model_path)
