"""The pool as a `native_plugin` L2 adapter of LMCache."""

import argparse
import itertools
import json
import logging
import os
import re
import sys
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import numpy as np

from kvfleet import PoolClient, PoolError, hash_salt
from kvfleet._lazy_client import LazyClient
from kvfleet._scopes import RecentValues
from kvfleet.lmcache.keys import MODEL_NAME_PREFIX, KeySalt, hash_generation
from kvfleet.lmcache.restarts import reject_unknown_ranks
from kvfleet.lmcache.scopes import ScopeService
from kvfleet.lmcache.shared_memory import guard_server
from kvfleet.lmcache.transfer_mode import enable_engine_driven_transfers

logger = logging.getLogger(__name__)

# The operation's id, whether it succeeded, an error message, and a result for each key.
Completion = tuple[int, bool, str, list[bool]]

_CONCURRENT_BATCHES = 8
_CONCURRENT_CALLS = 16
# While calls fail, one that has waited this long fails too, so that requests wait for no backlog.
_QUEUE_TIMEOUT_SECONDS = 2.0

# `lmcache bench l2` tests a configuration with numbered keys, which hold no engine's blocks.
_TEST_KEY = re.compile("bench-model@[0-9a-f]+@0@0{16}")
_CONNECTOR_INSTRUCTION = (
    'Start vLLM with "kv_connector": "KvfleetLMCacheConnector" and "kv_connector_module_path": '
    '"kvfleet.vllm.lmcache" of this release'
)


@dataclass(frozen=True)
class _PoolObject:
    key: str
    salt_hash: int
    # None for the keys of `lmcache bench l2`.
    generation: str | None


def _parse_key(key: str) -> _PoolObject | None:
    """Return None for a key of another connector. The salt is a key's last field."""
    if _TEST_KEY.match(key):
        return _PoolObject(key, hash_salt(None), None)
    if not key.startswith(MODEL_NAME_PREFIX):
        return None
    unsalted_key, _, encoded_salt = key.rpartition("@")
    try:
        salt = KeySalt.decode(encoded_salt)
    except ValueError:
        return None
    pool_key = f"{unsalted_key}@{salt.pool_salt}".removesuffix("@")
    return _PoolObject(pool_key, salt.salt_hash, salt.generation)


def _read_lock_seconds() -> float:
    """Return how long after a batch's submission its memory is certainly still locked.

    LMCache reuses the memory once its lock has expired, and tells a plugin neither that nor the time
    to live. So this reads the server's own flags, and leaves half for the time before the submission.
    """
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("--l1-read-ttl-seconds", type=float, default=300)
    parser.add_argument("--l1-write-ttl-seconds", type=float, default=600)
    parser.add_argument("--l1-manager", type=json.loads, action="append")
    flags = vars(parser.parse_known_args()[0])
    return min(
        float(manager.get(name, flags[f"l1_{name}"])) / 2
        for manager in flags["l1_manager"] or [{}]
        for name in ["read_ttl_seconds", "write_ttl_seconds"]
    )


def _require_lock(deadline: float) -> None:
    if time.monotonic() >= deadline:
        raise TimeoutError("LMCache's lock on the object may have expired")


class KvfleetL2Adapter:
    """Stores each object as a chain of one key, since LMCache's keys already cover the prefix.

    It accepts only the keys of `KvfleetLMCacheConnector`. `namespace` must identify what those omit,
    such as weights from an object store. The other arguments are those of `PoolClient`.
    """

    def __init__(self, namespace: str, **client_options: Any) -> None:
        if "assume_fixed_weights" in client_options:
            raise ValueError(
                "assume_fixed_weights was removed in kvfleet 0.5.0. Delete it from adapter_params. "
                + _CONNECTOR_INSTRUCTION
            )
        self._key_prefix = f"lmcache:{len(namespace)}:{namespace}"
        self._pool = LazyClient(client_options, logger)
        self._scopes = RecentValues[str]()
        # Only a server has imported this, and only a server has engines.
        if "lmcache.v1.multiprocess.engine_context" in sys.modules:
            ScopeService(self._pool).register_handler()
            reject_unknown_ranks()
            guard_server()
            enable_engine_driven_transfers()
        self._lock_seconds = _read_lock_seconds()
        self._has_last_call_failed = False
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
        deadline = time.monotonic() + self._lock_seconds

        def put_value(client: PoolClient, chain: list[str], index: int) -> bool:
            # A call may outlast the lock, so it never uses LMCache's memory.
            value = np.frombuffer(values[index], np.uint8).copy()
            _require_lock(deadline)
            client.put(chain, 0, [value])
            return True

        return self._submit_batch(keys, put_value)

    def submit_batch_get(
        self, keys: Sequence[str], buffers: Sequence[memoryview]
    ) -> int:
        deadline = time.monotonic() + self._lock_seconds

        def get_value(client: PoolClient, chain: list[str], index: int) -> bool:
            value = np.empty(buffers[index].nbytes, np.uint8)
            if client.get(chain, 0, [value]) != [value.size]:
                return False
            _require_lock(deadline)
            np.copyto(np.frombuffer(buffers[index], np.uint8), value)
            return True

        return self._submit_batch(keys, get_value)

    def submit_batch_exists(self, keys: Sequence[str]) -> int:
        return self._submit_batch(
            keys, lambda client, chain, _: client.lookup(chain) == 1, is_lookup=True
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

    @contextmanager
    def _use_client(self, submission_time: float) -> Iterator[PoolClient]:
        if (
            self._has_last_call_failed
            and time.monotonic() > submission_time + _QUEUE_TIMEOUT_SECONDS
        ):
            raise TimeoutError("the call was queued behind calls that failed")
        try:
            yield self._pool.get_client()
        except PoolError:
            self._has_last_call_failed = True
            raise
        self._has_last_call_failed = False

    def _submit_batch(
        self,
        keys: Sequence[str],
        call: Callable[[PoolClient, list[str], int], bool],
        is_lookup: bool = False,
    ) -> int:
        submission_time = time.monotonic()

        def open_scope(salt: int) -> str:
            with self._use_client(submission_time) as client:
                return client.open_scope(salt)

        def run_call(key: str, index: int) -> bool:
            if not (pool_object := pool_objects[index]):
                raise ValueError(
                    f"kvfleet neither stores nor serves blocks of the model {key.partition('@')[0]!r}, "
                    f"because the keys of its engine's connector omit some inputs. {_CONNECTOR_INSTRUCTION}"
                )
            scope = scopes[index] or new_scopes[pool_object.salt_hash].result()
            if pool_object.generation not in (None, hash_generation(scope)):
                return False
            if is_lookup:
                self._scopes.record_value([key], scope)
            # Workers refuse a put in `scope` after any later deletion, even once its record is dropped.
            with self._use_client(submission_time) as client:
                chain = [self._key_prefix + pool_object.key]
                return call(client.with_scope(scope), chain, index)

        pool_objects = [_parse_key(key) for key in keys]
        scopes = [None if is_lookup else self._scopes.find_value([key]) for key in keys]
        unscoped_salts = {
            pool_object.salt_hash
            for pool_object, scope in zip(pool_objects, scopes, strict=True)
            if pool_object and not scope
        }
        # The executor starts calls in order, so `run_call` waits for none that is still queued.
        new_scopes = {
            salt: self._call_executor.submit(open_scope, salt)
            for salt in unscoped_salts
        }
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
