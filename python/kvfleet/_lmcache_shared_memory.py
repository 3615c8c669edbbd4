"""Refuses LMCache's shared-memory mode, in which a rank reads and writes the server's L1 tier.

The server reuses that memory when a lock expires, and does not tell the rank. A paused rank would then
load other requests' chunks. Both checks use LMCache's own result instead of its flags and settings.
"""

import functools
from typing import Any


def _require_no_shared_memory(shm_name: str) -> None:
    if shm_name:
        raise ValueError(
            f"kvfleet does not support LMCache's shared-memory mode (shm_name={shm_name!r}), in which "
            "a paused engine can load other requests' chunks. Start the LMCache server without "
            '--shm-name, and without "shm_name" in --l1-manager'
        )


@functools.cache
def guard_server() -> None:
    """A server creates its L2 adapters before its modules."""
    from lmcache.v1.multiprocess.modules.management import ManagementModule

    initialize = ManagementModule.__init__

    def check_context(module: Any, ctx: Any, *args: Any, **kwargs: Any) -> None:
        _require_no_shared_memory(ctx.shm_pool_info["shm_name"])
        initialize(module, ctx, *args, **kwargs)

    ManagementModule.__init__ = check_context


@functools.cache
def guard_rank() -> None:
    """This covers a server without the L2 adapter, at each of the rank's registrations."""
    from lmcache.v1.multiprocess.transfer_context import worker_transfer

    create_context = worker_transfer.create_engine_driven_context

    def check_registration(*args: Any, shm_name: str, **kwargs: Any) -> Any:
        _require_no_shared_memory(shm_name)
        return create_context(*args, shm_name=shm_name, **kwargs)

    worker_transfer.create_engine_driven_context = check_registration
