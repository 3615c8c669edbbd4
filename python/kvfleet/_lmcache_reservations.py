"""Keeps LMCache from committing the shared memory that a reaped or unregistered rank has reserved."""

import copy
import functools
from typing import Any


@functools.cache
def discard_abandoned_writes() -> None:
    """The reservations stay invisible to readers, and expire with the L1 tier's write TTL.

    They are not freed earlier, because a reaped rank may be paused and write to them later.
    """
    from lmcache.v1.multiprocess.modules import engine_driven_transfer as transfers

    module_class = transfers.EngineDrivenTransferModule
    release_entry = module_class._release_entry

    @functools.wraps(release_entry)
    def release_rank(module: Any, instance_id: int, entry: object) -> None:
        with module._pending_shm_lock:
            writes = module._pending_shm_writes
            for key in [key for key in writes if key[0] == instance_id]:
                del writes[key]
        # `release_entry` must also not see a write that a concurrent `prepare_store` adds.
        module_view = copy.copy(module)
        module_view._pending_shm_writes = {}
        release_entry(module_view, instance_id, entry)

    module_class._release_entry = release_rank
