"""The pool as a `native_plugin` L2 adapter of LMCache."""

import itertools
import logging
import os
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from kvfleet._lazy_client import LazyClient

logger = logging.getLogger(__name__)

# The operation's id, whether it succeeded, an error message, and a result for each key.
Completion = tuple[int, bool, str, list[bool]]

_CONCURRENT_BATCHES = 8
_CONCURRENT_CALLS = 16


class KvfleetL2Adapter:
    """Stores each object as a chain of one key, since LMCache's keys already cover the prefix.

    Those keys omit the model's revision, the data type and the memory layout, so `namespace` must
    identify them. They also omit the LoRA adapter, which `kvfleet.vllm.lmcache` adds in the engine.
    The other arguments are those of `PoolClient`.
    """

    def __init__(self, namespace: str, **client_options: Any) -> None:
        self._key_prefix = f"lmcache:{len(namespace)}:{namespace}"
        self._pool = LazyClient(client_options, logger)
        self._batch_executor = ThreadPoolExecutor(_CONCURRENT_BATCHES, "kvfleet-batch")
        self._call_executor = ThreadPoolExecutor(_CONCURRENT_CALLS, "kvfleet-call")
        self._operation_ids = itertools.count()
        self._completions: deque[Completion] = deque()
        self._event_fd = os.eventfd(
            0, os.EFD_CLOEXEC | os.EFD_NONBLOCK | os.EFD_SEMAPHORE
        )

    def event_fd(self) -> int:
        return self._event_fd

    def submit_batch_set(
        self, keys: Sequence[str], values: Sequence[memoryview]
    ) -> int:
        def put_value(chain: list[str], index: int) -> bool:
            self._pool.get_client().put(chain, 0, [values[index]])
            return True

        return self._submit_batch(keys, put_value)

    def submit_batch_get(
        self, keys: Sequence[str], buffers: Sequence[memoryview]
    ) -> int:
        def get_value(chain: list[str], index: int) -> bool:
            return self._pool.get_client().get(chain, 0, [buffers[index]]) == [
                buffers[index].nbytes
            ]

        return self._submit_batch(keys, get_value)

    def submit_batch_exists(self, keys: Sequence[str]) -> int:
        return self._submit_batch(
            keys, lambda chain, _: self._pool.get_client().lookup(chain) == 1
        )

    def drain_completions(self) -> list[Completion]:
        completions = []
        try:
            while os.eventfd_read(self._event_fd):
                completions.append(self._completions.popleft())
        except BlockingIOError:
            pass
        return completions

    def close(self) -> None:
        self._batch_executor.shutdown()
        self._call_executor.shutdown()
        os.close(self._event_fd)

    def _submit_batch(
        self, keys: Sequence[str], call: Callable[[list[str], int], bool]
    ) -> int:
        operation_id = next(self._operation_ids)
        futures = [
            self._call_executor.submit(call, [self._key_prefix + key], index)
            for index, key in enumerate(keys)
        ]

        def complete_batch() -> None:
            # LMCache reuses the buffers after the completion, so every call must have ended.
            errors = [str(error) for future in futures if (error := future.exception())]
            if errors:
                logger.warning(
                    "%d of %d pool calls failed: %s", len(errors), len(keys), errors[0]
                )
            results = [not future.exception() and future.result() for future in futures]
            self._completions.append(
                (operation_id, not errors, "".join(errors[:1]), results)
            )
            os.eventfd_write(self._event_fd, 1)

        self._batch_executor.submit(complete_batch)
        return operation_id
