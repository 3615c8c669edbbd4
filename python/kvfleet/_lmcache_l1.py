"""Empties an L1 tier of LMCache, whose own `clear` retains the objects that transfers have locked."""

import functools
import threading
from typing import Any


class _OutdatedObjectFilter:
    """Hides the retained objects from lookups. A transfer that holds a lock still reads its object."""

    def __init__(self, manager: Any) -> None:
        self._manager = manager
        self._outdated_keys: set[object] = set()
        self._lock = threading.Lock()
        self._reserve_read = manager.reserve_read
        manager.reserve_read = self._reserve_current_objects

    def clear_objects(self) -> None:
        with self._lock:
            self._manager.clear()
            with self._manager._lock:
                self._outdated_keys = {*self._manager._objects, *self._manager._staging}

    def _reserve_current_objects(
        self, keys: list[object], read_locks: int = 1
    ) -> dict[object, Any]:
        from lmcache.v1.distributed.error import L1Error

        with self._lock:
            if outdated_keys := self._outdated_keys.intersection(keys):
                for key, error in self._manager.delete(list(outdated_keys)).items():
                    if error != L1Error.KEY_IS_LOCKED:
                        self._outdated_keys.remove(key)
            current_keys = [key for key in keys if key not in self._outdated_keys]
            results = self._reserve_read(current_keys, read_locks)
        return {key: results.get(key, (L1Error.KEY_NOT_EXIST, None)) for key in keys}


_get_filter = functools.cache(_OutdatedObjectFilter)


def clear_l1_tiers(storage_manager: Any) -> None:
    for manager in storage_manager._l1_managers:
        _get_filter(manager).clear_objects()
