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
_SHORT_COMMIT_LENGTH = 7


class LocalModel:
    def __init__(self, name: str, namespace: str) -> None:
        """A `name` that is neither a path nor in the hub's cache counts as a model without files."""
        self._name, self._namespace = name, namespace
        self._versions = read_versions(name)
        self._commits = self._list_commits()[:1]
        self._change_id = ""
        self._wait_deadline = time.monotonic() + _HASH_WAIT_SECONDS
        executor = ThreadPoolExecutor(1, "kvfleet-hash")
        self._file_hashes = executor.submit(hash_files, expand_path(name))
        executor.shutdown(wait=False)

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
                "%s has changed, so this server shares none of its blocks until it restarts",
                self._name,
            )
        if (commits := self._list_commits()) != self._commits:
            self._change_id = uuid.uuid4().hex
            self._commits = commits
            logger.warning(
                "The hub's cache has the commits %s of %s, and its engines may run any that it has "
                "had. This server shares none of its blocks unless namespace contains their commit",
                commits,
                self._name,
            )
        content = f"{file_hashes}{commits}{self._change_id}"
        return hashlib.sha256(content.encode()).hexdigest()

    def _list_commits(self) -> list[str]:
        """Return those in this machine's hub cache, unless `namespace` already identifies one."""
        repository = "--".join(["models", *self._name.split("/")])
        directory = Path(hub_constants.HF_HUB_CACHE, repository, "snapshots")
        commits = sorted(glob.glob("*", root_dir=directory))
        is_identified = any(
            commit[:_SHORT_COMMIT_LENGTH] in self._namespace for commit in commits
        )
        return [] if is_identified else commits
