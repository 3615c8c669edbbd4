"""Identifies the weights that the fingerprint cannot: LoRA adapters, and those after a reset."""

import threading
import time
import uuid
from contextlib import suppress
from dataclasses import dataclass

from vllm.config import VllmConfig

from kvfleet._files import expand_path, hash_files, read_versions
from kvfleet.vllm.adapters import AdapterSource
from kvfleet.vllm.connector import logger
from kvfleet.vllm.fingerprint import hash_factors


@dataclass
class _Adapter:
    source: AdapterSource
    # None unless these are the files of `source`.
    file_hashes: dict[str, str] | None


class KeyNamespaces:
    """Blocks of weights that cannot be identified get keys that no other engine has."""

    def __init__(self, config: VllmConfig) -> None:
        self._lora_settings = config.lora_config and config.lora_config.compute_hash()
        self._start_time = time.time_ns()
        self._engine_id = uuid.uuid4().hex
        self._reset_id = ""
        self._adapters: dict[str, _Adapter] = {}
        self._hashing_lock = threading.Lock()

    def abandon_blocks(self) -> None:
        """Change every namespace. A counter would repeat in an engine with other new weights."""
        self._reset_id = uuid.uuid4().hex
        logger.warning(
            "The weights may have changed, so this engine shares no blocks until it restarts"
        )

    def get_namespace(self, source: AdapterSource | None) -> str:
        """The first call for an adapter reads its files. It may run on any thread.

        `AdapterGuard` checks that vLLM has loaded the adapter from `source`.
        """
        if source is None:
            return self._reset_id
        adapter = self._adapters.get(source.path) or self._add_adapter(source)
        weights: list[object] = [self._engine_id, source.path, source.versions]
        if adapter.file_hashes and source == adapter.source:
            weights = [adapter.file_hashes, self._lora_settings]
        return hash_factors([self._reset_id, source.is_3d, weights])

    def _add_adapter(self, source: AdapterSource) -> _Adapter:
        """Only files that are older than the engine are hashed."""
        path = source.path
        with self._hashing_lock:
            if path not in self._adapters:
                file_hashes = None
                if all(
                    change_time < self._start_time for _, change_time in source.versions
                ):
                    with suppress(OSError):
                        file_hashes = hash_files(expand_path(path))
                if read_versions(path) != source.versions:
                    file_hashes = None
                if not file_hashes:
                    logger.warning(
                        "Blocks of the LoRA adapter %s are not shared with other engines, because "
                        "it is not a local directory that is unchanged since this engine started",
                        path,
                    )
                self._adapters[path] = _Adapter(source, file_hashes)
            return self._adapters[path]
