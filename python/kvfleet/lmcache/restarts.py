"""Lets the ranks of running engines continue after a restart of their LMCache server.

A rank registers again only after a failed ping, but LMCache confirms the pings of unknown ranks.
It also sends no reply to a CPU rank's transfer if the rank is unknown or the handler raises an
exception, which blocks that rank's engine.
"""

import logging
from collections.abc import Callable
from typing import Any

from kvfleet._patches import Patch

logger = logging.getLogger(__name__)

# The attributes in which LMCache's transfer modules keep their CPU and GPU ranks.
_REGISTRY_NAMES = ["_engine_driven_contexts", "_cache_contexts"]


def reject_unknown_ranks() -> None:
    """A server creates its L2 adapters before it collects the handlers of its modules."""
    _guard_pings()
    _guard_transfers()


def _guard_pings() -> None:
    notified_ids: set[int | None] = set()

    def handle_ping(
        ping: Callable[..., bool], module: Any, instance_id: int | None
    ) -> bool:
        # A scheduler's ping has no `instance_id`.
        if instance_id is None or any(
            instance_id in getattr(target, name, ())
            for target in module._liveness_targets
            for name in _REGISTRY_NAMES
        ):
            notified_ids.discard(instance_id)
        elif instance_id not in notified_ids:
            # Only one ping fails, because the rank registers after its next successful one.
            notified_ids.add(instance_id)
            return False
        return ping(module, instance_id)

    Patch.LMCACHE_PINGS.install(handle_ping)


def _guard_transfers() -> None:
    from lmcache.v1.multiprocess.modules import engine_driven_transfer as transfers

    failure_responses = {
        "prepare_store": transfers.PrepareStoreResponse({"slots": []}),
        "commit_store": False,
        "prepare_retrieve": transfers.PrepareRetrieveResponse(success=False),
        "commit_retrieve": False,
    }

    def handle_transfer(
        handler: Any,
        module: Any,
        key: object,
        instance_id: int,
        *args: object,
        **kwargs: object,
    ) -> object:
        if instance_id in module._engine_driven_contexts:
            try:
                return handler(module, key, instance_id, *args, **kwargs)
            except Exception:
                logger.exception("%s failed for rank %d", handler.__name__, instance_id)
        return failure_responses[handler.__name__]

    Patch.LMCACHE_TRANSFERS.install(handle_transfer)
