"""Identifies a model by its files, in a process that cannot see what its engines have loaded."""

import hashlib
import logging
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from kvfleet._files import expand_path, hash_files, read_versions

logger = logging.getLogger(__name__)

# After this, calls fail at once until the files are hashed, so that they delay no request.
_HASH_WAIT_SECONDS = 4.0


class LocalModel:
    def __init__(self, name: str) -> None:
        """A `name` that is no path counts as a model without files."""
        self._name = name
        self._versions = read_versions(name)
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
        return hashlib.sha256(f"{file_hashes}{self._change_id}".encode()).hexdigest()
