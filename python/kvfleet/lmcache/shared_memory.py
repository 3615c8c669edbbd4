"""Refuses LMCache's shared-memory mode, in which a rank reads and writes the server's L1 tier.

The server reuses that memory when a lock expires, and does not tell the rank. A paused rank would then
load other requests' chunks. Both checks use LMCache's own result instead of its flags and settings.
"""

from typing import Any

from kvfleet._patches import Patch


def _require_no_shared_memory(shm_name: str) -> None:
    if shm_name:
        raise ValueError(
            f"kvfleet does not support LMCache's shared-memory mode (shm_name={shm_name!r}), in which "
            "a paused engine can load other requests' chunks. Start the LMCache server without "
            '--shm-name, and without "shm_name" in --l1-manager'
        )


def guard_server() -> None:
    """A server creates its L2 adapters before its modules."""

    def check_context(
        original: Any, module: Any, ctx: Any, *args: Any, **kwargs: Any
    ) -> None:
        _require_no_shared_memory(ctx.shm_pool_info["shm_name"])
        original(module, ctx, *args, **kwargs)

    Patch.LMCACHE_SERVER_MEMORY.install(check_context)


def guard_rank() -> None:
    """This covers a server without the L2 adapter, at each of the rank's registrations."""

    def check_registration(
        original: Any, *args: Any, shm_name: str, **kwargs: Any
    ) -> Any:
        _require_no_shared_memory(shm_name)
        return original(*args, shm_name=shm_name, **kwargs)

    Patch.LMCACHE_RANK_MEMORY.install(check_registration)
