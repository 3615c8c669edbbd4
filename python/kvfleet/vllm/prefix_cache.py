"""No deletion can erase vLLM's prefix cache, but it can make the blocks there unreachable."""

import secrets

from vllm.v1.request import Request

from kvfleet._scopes import parse_epoch
from kvfleet.vllm.fingerprint import hash_factors


class EpochBinder:
    def __init__(self) -> None:
        # Consecutive requests without a scope share this, so that the cache works without the pool.
        self._outage_epoch = 0

    def bind_request(self, request: Request, scope: str | None) -> int:
        """Return the request's epoch. Unless that is 0, vLLM must search its cache again."""
        if scope:
            epoch, self._outage_epoch = parse_epoch(scope), 0
        else:
            epoch = self._outage_epoch = self._outage_epoch or secrets.randbits(64)
        if epoch:
            request.cache_salt = hash_factors([request.cache_salt, epoch])
            request.block_hashes.clear()
            request.update_block_hashes()
        return epoch
