"""The pool as a `native_plugin` L2 adapter of LMCache."""

import argparse
import functools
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
from typing import Any

import numpy as np

from kvfleet import UNKNOWN_SALT, PoolClient, PoolError, hash_salt
from kvfleet._lazy_client import LazyClient
from kvfleet._lmcache_reservations import discard_abandoned_writes
from kvfleet._lmcache_restarts import RestartGuard, reject_unknown_ranks
from kvfleet._lmcache_scopes import ScopeService
from kvfleet._local_model import LocalModel
from kvfleet._scopes import RecentValues, parse_epoch

logger = logging.getLogger(__name__)

# The operation's id, whether it succeeded, an error message, and a result for each key.
Completion = tuple[int, bool, str, list[bool]]

_CONCURRENT_BATCHES = 8
_CONCURRENT_CALLS = 16
# While calls fail, one that has waited this long fails too, so that requests wait for no backlog.
_QUEUE_TIMEOUT_SECONDS = 2.0

# `KvfleetLMCacheConnector` puts this before the model's name, which is the first field of a key.
# Unlike the salt, that field cannot be set by a request.
# The number excludes the connector of release 0.3.0, whose keys omit some inputs.
MODEL_NAME_PREFIX = "kvfleet2:"
# Keys with this longer prefix have the epoch of their request's scope.
EPOCH_MODEL_NAME_PREFIX = MODEL_NAME_PREFIX + "epoch:"
# `lmcache bench l2` tests a configuration with numbered keys, which hold no engine's blocks.
_TEST_KEY = re.compile("bench-model@[0-9a-f]+@0@0{16}")
# `KvfleetLMCacheConnector` replaces a request's salt with this prefix, other factors of the key, the
# epoch, a hyphen, and the request's `hash_salt`. Both numbers have 16 hexadecimal digits.
DERIVED_SALT_PREFIX = "kvfleet-"
_DERIVED_SALT = re.compile(DERIVED_SALT_PREFIX + ".*([0-9a-f]{16})-([0-9a-f]{16})")
# A derived salt with this prefix marks an object that bypasses the pool.
LOCAL_SALT_PREFIX = DERIVED_SALT_PREFIX + "local"


def _extract_model_name(key: str) -> str:
    return key.partition("@")[0]


def _extract_salt(key: str) -> str:
    """A key's fifth field is LMCache's salt, if any."""
    return "".join(key.split("@", 4)[4:])


def _parse_salt(key: str) -> int:
    """Return the hash of the request's salt."""
    salt = _extract_salt(key)
    if key.startswith(MODEL_NAME_PREFIX) and (match := _DERIVED_SALT.fullmatch(salt)):
        return int(match[2], 16)
    # Release 0.3.0 derived salts from which the request's cannot be recovered.
    if salt.startswith(DERIVED_SALT_PREFIX):
        return UNKNOWN_SALT
    return hash_salt(salt or None)


def _parse_key_epoch(key: str) -> int | None:
    if not key.startswith(EPOCH_MODEL_NAME_PREFIX):
        return None
    match = _DERIVED_SALT.fullmatch(_extract_salt(key))
    return int(match[1], 16) if match else 0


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
        self._scopes = RecentValues[str]()
        self._start_time = time.monotonic()
        # For each salt, the scope of a request that started with this adapter.
        self._initial_scopes = RecentValues[str]()
        self._get_model = functools.cache(LocalModel)
        self._restart_guard = RestartGuard(MODEL_NAME_PREFIX)
        # Only a server has imported this, and only a server has engines.
        if module := sys.modules.get("lmcache.v1.multiprocess.engine_context"):
            ScopeService(self._pool).register_handler()
            reject_unknown_ranks()
            discard_abandoned_writes()
            if assume_fixed_weights:
                self._observe_engines(module.LayoutDescRegistry)
                self._restart_guard.observe_registrations()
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

        return self._submit_batch(keys, put_value, is_store=True)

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

    def _observe_engines(self, registry_class: Any) -> None:
        """Identify a model when its engine registers, which is soon after it has loaded the weights."""
        register_layout = registry_class.register

        def register_model(registry: Any, name: str, *args: Any, **kwargs: Any) -> Any:
            if not name.startswith(MODEL_NAME_PREFIX):
                self._get_model(name).register_engine()
            return register_layout(registry, name, *args, **kwargs)

        registry_class.register = register_model

    def _require_safe_key(self, key: str) -> None:
        if not (
            self._assume_fixed_weights
            or key.startswith(MODEL_NAME_PREFIX)
            or _TEST_KEY.match(key)
        ):
            raise ValueError(
                f"kvfleet neither stores nor serves blocks of the model {_extract_model_name(key)!r}, "
                "because the keys of its engine's connector omit some inputs. Start vLLM "
                'with "kv_connector": "KvfleetLMCacheConnector" and "kv_connector_module_path": '
                '"kvfleet.vllm.lmcache" of this release. If no engine updates its weights or takes '
                "LoRA adapters, embeddings or multimodal inputs, you can instead add "
                '"assume_fixed_weights": true to adapter_params'
            )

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

    def _get_initial_epoch(self, client: PoolClient, salt: int) -> int:
        """It is cached, because a restarted scheduler no longer knows the age of a deletion."""
        keys = [str(salt)]
        scope = self._initial_scopes.find_value(keys) or client.open_scope(
            salt, start_time=self._start_time
        )
        self._initial_scopes.record_value(keys, scope)
        return parse_epoch(scope)

    def _submit_batch(
        self,
        keys: Sequence[str],
        call: Callable[[PoolClient, list[str], int], bool],
        is_lookup: bool = False,
        is_store: bool = False,
    ) -> int:
        submission_time = time.monotonic()

        def open_scope(salt: int) -> str:
            with self._use_client(submission_time) as client:
                return client.open_scope(salt, start_time=submission_time)

        def run_call(key: str, index: int) -> bool:
            self._require_safe_key(key)
            if _extract_salt(key).startswith(LOCAL_SALT_PREFIX):
                return False
            if _extract_model_name(key) in bypassed_models:
                return False
            scope = scopes[index] or new_scopes[salts[index]].result()
            if is_lookup:
                self._scopes.record_value([key], scope)
            digest = model_digests.get(_extract_model_name(key))
            chain = [self._key_prefix + (digest.result() if digest else "") + key]
            with self._use_client(submission_time) as client:
                epoch = _parse_key_epoch(key)
                if epoch is None and is_store and not scopes[index]:
                    # A chunk without a lookup, as of an answer, may belong to a request of any age.
                    epoch = self._get_initial_epoch(client, salts[index])
                if epoch not in (None, parse_epoch(scope)):
                    return False
                return call(client.with_scope(scope), chain, index)

        # This is a copy, because a call may still be queued when its model's bypass ends.
        bypassed_models = self._restart_guard.bypassed_models.copy()
        salts = [_parse_salt(key) for key in keys]
        scopes = [None if is_lookup else self._scopes.find_value([key]) for key in keys]
        # The executor starts calls in order, so `run_call` waits for none that is still queued.
        new_scopes = {
            salt: self._call_executor.submit(open_scope, salt)
            for salt in {
                salt for salt, scope in zip(salts, scopes, strict=True) if not scope
            }
        }
        model_digests = {
            name: self._call_executor.submit(self._get_model(name).compute_digest)
            for name in set(map(_extract_model_name, keys))
            if self._assume_fixed_weights and not name.startswith(MODEL_NAME_PREFIX)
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
