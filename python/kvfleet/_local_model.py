"""Identifies a model by its files, in a process that cannot see what its engines have loaded."""

import glob
import hashlib
import logging
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from huggingface_hub import constants as hub_constants

from kvfleet._files import expand_path, hash_files, read_versions

logger = logging.getLogger(__name__)

# After this, calls fail at once until the files are hashed, so that they delay no request.
_HASH_WAIT_SECONDS = 4.0


class LocalModel:
    def __init__(self, name: str) -> None:
        self._name = name
        self._versions = read_versions(name)
        self._commits = self._list_commits()[:1]
        self._change_id = ""
        self._wait_deadline = time.monotonic() + _HASH_WAIT_SECONDS
        executor = ThreadPoolExecutor(1, "kvfleet-hash")
        self._file_hashes = executor.submit(hash_files, expand_path(name))
        executor.shutdown(wait=False)
        self.register_engine()
        if self._change_id:
            logger.warning(
                "%s is neither a readable path nor in the hub's cache, so this server cannot "
                "identify its weights and shares none of its blocks. Give the server access to "
                "the engine's model files, or start vLLM with KvfleetLMCacheConnector",
                name,
            )

    def register_engine(self) -> None:
        """Each new engine of a model without files or a unique commit may have other weights."""
        if not self._versions and len(self._commits) != 1:
            self._change_id = uuid.uuid4().hex

    def compute_digest(self) -> str:
        """After a change, engines may run either version, so the result is unique to this process."""
        try:
            file_hashes = self._file_hashes.result(
                self._wait_deadline - time.monotonic()
            )
        except TimeoutError:
            raise TimeoutError(f"{self._name} is still being hashed") from None
        if (versions := read_versions(self._name)) != self._versions:
            self._change_id = uuid.uuid4().hex
            self._versions = versions
            logger.warning(
                "%s has changed, so this server shares none of its blocks until it and its engines "
                "restart",
                self._name,
            )
        if (commits := self._list_commits()) != self._commits:
            self._change_id = uuid.uuid4().hex
            self._commits = commits
            logger.warning(
                "The hub's cache has the commits %s of %s, and its engines may run any that it has "
                "had. This server shares none of its blocks. Remove the unused revisions and "
                "restart it and its engines, or start vLLM with KvfleetLMCacheConnector",
                commits,
                self._name,
            )
        content = f"{file_hashes}{commits}{self._change_id}"
        return hashlib.sha256(content.encode()).hexdigest()

    def _list_commits(self) -> list[str]:
        """Return those in this machine's hub cache."""
        repository = "--".join(["models", *self._name.split("/")])
        directory = Path(hub_constants.HF_HUB_CACHE, repository, "snapshots")
        return sorted(glob.glob("*", root_dir=directory))
