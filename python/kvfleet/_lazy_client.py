"""Lets an engine start while the pool is down."""

import logging
import math
import os
import threading
import time
from collections.abc import Mapping
from typing import Any

from kvfleet import PoolClient, UnavailableError

_RETRY_INTERVAL_SECONDS = 1.0


class LazyClient:
    """Connects a `PoolClient` once a scheduler answers. After that, the client reconnects itself."""

    def __init__(self, options: Mapping[str, Any], logger: logging.Logger) -> None:
        """Invalid `options` and a rejection raise, because a retry does not correct them."""
        # Other users can read a command line, so the key may come from the environment.
        self._options: dict[str, Any] = {
            "api_key": os.environ.get("KVFLEET_API_KEY"),
            **options,
        }
        self._client: PoolClient | None = None
        self._lock = threading.Lock()
        self._failure_message = ""
        self._retry_time = -math.inf
        try:
            self._client = PoolClient(**self._options)
        except UnavailableError as error:
            logger.warning("Serving without the pool until it is available: %s", error)

    def get_client(self) -> PoolClient:
        """Callers share one failed attempt, so that each does not wait for its own timeout."""
        with self._lock:
            if self._client is None and time.monotonic() >= self._retry_time:
                try:
                    self._client = PoolClient(**self._options)
                except UnavailableError as error:
                    self._failure_message = str(error)
                    self._retry_time = time.monotonic() + _RETRY_INTERVAL_SECONDS
            if self._client is None:
                raise UnavailableError(self._failure_message)
            return self._client
