"""The pool as a `native_plugin` L2 adapter of LMCache."""

import itertools
import logging
import os
import re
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

# `KvfleetLMCacheConnector` puts this before the model's name, which is the first field of a key.
# Unlike the salt, that field cannot be set by a request.
MODEL_NAME_PREFIX = "kvfleet:"
# `lmcache bench l2` tests a configuration with numbered keys, which hold no engine's blocks.
_TEST_KEY = re.compile("bench-model@[0-9a-f]+@0@0{16}")


class KvfleetL2Adapter:
    """Stores each object as a chain of one key, since LMCache's keys already cover the prefix.

    Those keys omit the model's revision, the data type and the memory layout, so `namespace` must
    identify them. They cover LoRA adapters and weight updates only if `KvfleetLMCacheConnector`
    built them. Other keys are refused, unless `assume_fixed_weights` states that no engine has
    either. The other arguments are those of `PoolClient`.
    """

    def __init__(
        self,
        namespace: str,
        # Admits LMCache's own connectors. It is off because one LoRA request through them causes
        # wrong answers (journal/engine-keys.md).
        assume_fixed_weights: bool = False,
        **client_options: Any,
    ) -> None:
        if not isinstance(assume_fixed_weights, bool):
            raise TypeError(
                f"assume_fixed_weights must be true or false, not {assume_fixed_weights!r}"
            )
        self._assume_fixed_weights = assume_fixed_weights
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

    def _require_safe_key(self, key: str) -> None:
        if not (
            self._assume_fixed_weights
            or key.startswith(MODEL_NAME_PREFIX)
            or _TEST_KEY.match(key)
        ):
            raise ValueError(
                f"kvfleet neither stores nor serves blocks of the model {key.partition('@')[0]!r}, "
                "because its engine's connector gives all LoRA adapters the same keys. Start vLLM "
                'with "kv_connector": "KvfleetLMCacheConnector" and "kv_connector_module_path": '
                '"kvfleet.vllm.lmcache". If no engine uses LoRA or updates its weights, you can '
                'instead add "assume_fixed_weights": true to adapter_params'
            )

    def _submit_batch(
        self, keys: Sequence[str], call: Callable[[list[str], int], bool]
    ) -> int:
        def run_call(key: str, index: int) -> bool:
            self._require_safe_key(key)
            return call([self._key_prefix + key], index)

        operation_id = next(self._operation_ids)
        futures = [
            self._call_executor.submit(run_call, key, index)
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
