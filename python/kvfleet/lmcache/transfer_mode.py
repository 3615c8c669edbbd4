"""Makes a rank copy its own blocks within a step, on every device (journal/engine-keys.md).

After a failed heartbeat, LMCache reports pending transfers as finished, and vLLM reuses their blocks.
A later copy would then read or overwrite another request's blocks. The server makes such copies in the
mode `lmcache_driven`, and so does the thread that runs a GPU rank's stores in the mode `engine_driven`.
"""

from typing import Any

from kvfleet._patches import Patch


def require_synchronous_transfers() -> None:
    """This covers each of the rank's registrations."""
    from lmcache.v1.multiprocess.transfer_context import worker_transfer as transfers

    def create_context(
        _original: object,
        _kv_caches: object,
        *,
        instance_id: int,
        req_client: object,
        mode: str | None,
    ) -> Any:
        if transfers._resolve_mode(mode) is transfers.MPTransferMode.LMCACHE_DRIVEN:
            raise ValueError(
                "kvfleet does not support LMCache's transfer mode lmcache_driven, in which a paused "
                "LMCache server can read or overwrite other requests' blocks. Start vLLM without "
                "lmcache.mp.mp_transfer_mode in kv_connector_extra_config, and without "
                "LMCACHE_MP_TRANSFER_MODE in its environment"
            )
        return transfers.EngineDrivenTransferContext(instance_id, req_client)

    Patch.LMCACHE_RANK_TRANSFER_MODE.install(create_context)


def enable_engine_driven_transfers() -> None:
    """Override `--supported-transfer-mode`. A server creates its L2 adapters before its modules."""

    def create_module(_original: object, module_class: Any, build_ctx: Any) -> Any:
        return module_class(build_ctx.engine_context)

    Patch.LMCACHE_SERVER_TRANSFER_MODE.install(create_module)
