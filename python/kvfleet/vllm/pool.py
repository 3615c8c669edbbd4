"""The connector for an engine behind any router: the pool is its shared prefix cache."""

from concurrent import futures
from typing import Any

from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.request import Request

from kvfleet import PoolError
from kvfleet._lazy_client import LazyClient
from kvfleet._paged_cache import BlockView
from kvfleet._threads import count_leading_successes
from kvfleet.vllm.connector import BlockConnector, Transfer, create_executor, logger
from kvfleet.vllm.namespace import KeyNamespaces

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
        self._namespaces = KeyNamespaces(vllm_config)
        self._lookup_executor = create_executor("lookup")
        self._lookups: dict[str, futures.Future[int]] = {}
        options = self._kv_transfer_config.kv_connector_extra_config
        # The client's threads inherit the cores of the thread that creates it.
        self._pool = self._lookup_executor.submit(LazyClient, options, logger).result()

    def reset_cache(self) -> bool:
        self._namespaces.abandon_blocks()
        return True

    def count_stored_blocks(self, request: Request) -> int | None:
        lookup = self._lookups.get(request.request_id)
        if lookup is None:
            lookup = self._lookup_executor.submit(self._look_up_ranks, request)
            self._lookups[request.request_id] = lookup
            futures.wait([lookup], _LOOKUP_WAIT_SECONDS)
        return self._lookups.pop(request.request_id).result() if lookup.done() else None

    def _look_up_ranks(self, request: Request) -> int:
        keys = self.build_locator(request, _count_keyed_blocks(request))
        ranks = range(len(self.rank_layouts))
        try:
            return min(
                self._pool.get_client().lookup(_build_chain(keys, rank))
                for rank in ranks
            )
        except PoolError as error:
            logger.warning("A lookup counts as a miss: %s", error)
            return 0

    def get_savable_blocks(self, request: Request) -> range:
        return range(
            _count_keyed_blocks(request)
            if self._kv_transfer_config.is_kv_producer
            else 0
        )

    def build_locator(self, request: Request, block_count: int) -> list[bytes]:
        """vLLM's hashes cover the tokens, the cache salt and multimodal inputs."""
        prefix = self.fingerprint + self._namespaces.get_namespace(request.lora_request)
        hashes: list[bytes] = request.block_hashes[:block_count]
        return [f"{prefix}:".encode() + first for first in hashes[:1]] + hashes[1:]

    def request_finished(
        self, request: Request, block_ids: list[int]
    ) -> tuple[bool, dict[str, Any] | None]:
        self._lookups.pop(request.request_id, None)
        return super().request_finished(request, block_ids)

    def load_blocks(self, transfer: Transfer, views: list[BlockView]) -> int:
        chain = _build_chain(transfer.locator, self.rank)
        lengths = self._pool.get_client().get(chain, transfer.first_index, views)
        return count_leading_successes(
            [length == self.cache.block_bytes for length in lengths]
        )

    def save_blocks(self, transfer: Transfer, views: list[BlockView]) -> int:
        chain = _build_chain(transfer.locator, self.rank)
        self._pool.get_client().put(chain, transfer.first_index, views)
        return len(views)


def _count_keyed_blocks(request: Request) -> int:
    """A request with streaming input discards tokens that its hashes may still cover."""
    return 0 if request.resumable else len(request.block_hashes)


def _build_chain(keys: list[bytes], rank: int) -> list[bytes]:
    return [b"vllm:%d:%b" % (rank, first) for first in keys[:1]] + keys[1:]
