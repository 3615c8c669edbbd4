"""Identifies the weights that the fingerprint cannot: LoRA adapters, and those after a reset."""

import os
import threading
import time
import uuid
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from vllm.config import VllmConfig
from vllm.lora.request import LoRARequest

from kvfleet.vllm.connector import logger
from kvfleet.vllm.files import hash_files, list_files
from kvfleet.vllm.fingerprint import hash_factors

# The inode number and status change time, in nanoseconds, of each file, directory and link.
_Versions = list[tuple[int, int]]


@dataclass
class _Adapter:
    versions: _Versions
    # None unless the files are known to be those that vLLM loaded.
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

    def get_namespace(self, lora: LoRARequest | None) -> str:
        """The first call for an adapter reads its files. It may run on any thread."""
        if lora is None:
            return self._reset_id
        versions = _read_versions(lora.lora_path)
        adapter = self._adapters.get(lora.lora_path) or self._add_adapter(
            lora.lora_path, versions
        )
        if adapter.file_hashes and versions == adapter.versions:
            weights = [adapter.file_hashes, self._lora_settings]
        else:
            weights = [self._engine_id, lora.lora_int_id, versions]
        return hash_factors([self._reset_id, lora.is_3d_lora_weight, weights])

    def _add_adapter(self, path: str, versions: _Versions) -> _Adapter:
        """vLLM does not report when it reads an adapter, so only files older than the engine count."""
        with self._hashing_lock:
            if path not in self._adapters:
                file_hashes = None
                if all(change_time < self._start_time for _, change_time in versions):
                    with suppress(OSError):
                        file_hashes = hash_files(_expand_path(path))
                if not file_hashes:
                    logger.warning(
                        "Blocks of the LoRA adapter %s are not shared with other engines, because "
                        "it is not a local directory that is unchanged since this engine started",
                        path,
                    )
                self._adapters[path] = _Adapter(versions, file_hashes)
            return self._adapters[path]


def _expand_path(path: str) -> Path:
    return Path(os.path.expanduser(path)).absolute()


def _read_versions(path: str) -> _Versions:
    root = _expand_path(path)
    try:
        files = [root, *list_files(root)]
        links = filter(Path.is_symlink, [*root.parents, *files])
        statuses = [*map(Path.stat, files), *map(Path.lstat, links)]
    except OSError:
        return []
    return [(status.st_ino, status.st_ctime_ns) for status in statuses]
