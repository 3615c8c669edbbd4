"""The connector for an engine behind any router: the pool is its shared prefix cache."""

import threading
from concurrent import futures
from typing import Any

from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.request import Request

from kvfleet import PoolClient, PoolError, UnavailableError
from kvfleet.vllm.connector import BlockConnector, Transfer, create_executor, logger
from kvfleet.vllm.paged_cache import BlockView

# A lookup that takes longer continues in the background, while vLLM serves other requests.
_LOOKUP_WAIT_SECONDS = 0.002


class KvfleetPoolConnector(BlockConnector):
    """`kv_connector_extra_config` holds the arguments of `PoolClient`."""

    def __init__(
        self,
        vllm_config: VllmConfig,
        role: KVConnectorRole,
        kv_cache_config: KVCacheConfig,
    ) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._client: PoolClient | None = None
        self._client_lock = threading.Lock()
        self._lookup_executor = create_executor("kvfleet-lookup")
        self._lookups: dict[str, futures.Future[int]] = {}
        try:
            self._lookup_executor.submit(self._get_client).result()
        except UnavailableError as error:
            logger.warning("Serving without the pool until it is available: %s", error)

    def _get_client(self) -> PoolClient:
        with self._client_lock:
            options = self._kv_transfer_config.kv_connector_extra_config
            self._client = self._client or PoolClient(**options)
            return self._client

    def count_stored_blocks(self, request: Request) -> int | None:
        lookup = self._lookups.get(request.request_id)
        if lookup is None:
            keys = self.build_locator(request, len(request.block_hashes))
            lookup = self._lookup_executor.submit(self._look_up_ranks, keys)
            self._lookups[request.request_id] = lookup
            futures.wait([lookup], _LOOKUP_WAIT_SECONDS)
        return self._lookups.pop(request.request_id).result() if lookup.done() else None

    def _look_up_ranks(self, keys: list[bytes]) -> int:
        ranks = range(len(self.rank_layouts))
        try:
            return min(
                self._get_client().lookup(_build_chain(keys, rank)) for rank in ranks
            )
        except PoolError as error:
            logger.warning("A lookup counts as a miss: %s", error)
            return 0

    def get_savable_blocks(self, request: Request) -> range:
        return range(
            len(request.block_hashes) if self._kv_transfer_config.is_kv_producer else 0
        )

    def build_locator(self, request: Request, block_count: int) -> list[bytes]:
        """vLLM's hashes cover the tokens, the cache salt, the LoRA adapter and multimodal inputs."""
        hashes = request.block_hashes[:block_count]
        return [self.fingerprint.encode() + first for first in hashes[:1]] + list(
            hashes[1:]
        )

    def request_finished(
        self, request: Request, block_ids: list[int]
    ) -> tuple[bool, dict[str, Any] | None]:
        self._lookups.pop(request.request_id, None)
        return super().request_finished(request, block_ids)

    def load_blocks(self, transfer: Transfer, views: list[BlockView]) -> int:
        chain = _build_chain(transfer.locator, self.rank)
        lengths = self._get_client().get(chain, transfer.first_index, views)
        return [*(length == self.cache.block_bytes for length in lengths), False].index(
            False
        )

    def save_blocks(self, transfer: Transfer, views: list[BlockView]) -> None:
        chain = _build_chain(transfer.locator, self.rank)
        self._get_client().put(chain, transfer.first_index, views)


def _build_chain(keys: list[bytes], rank: int) -> list[bytes]:
    return [b"vllm:%d:%b" % (rank, first) for first in keys[:1]] + keys[1:]
