"""No deletion can erase vLLM's prefix cache, but it can make the blocks there unreachable."""

from vllm.v1.request import Request

from kvfleet._scopes import EpochSelector, hash_salt_factors


class EpochBinder(EpochSelector):
    # vLLM's cache keeps the blocks of earlier weights, which must not be saved under the new keys.
    reload_count = 0

    def bind_request(self, request: Request, scope: str | None) -> bool:
        """Return whether the request's hashes have changed, so that vLLM must search its cache again."""
        salt = self.derive_salt(request.cache_salt, scope)
        if self.reload_count:
            factors: list[object] = ["reload", self.reload_count]
            salt = hash_salt_factors(salt or request.cache_salt, factors)
        if salt:
            request.cache_salt = salt
            request.block_hashes.clear()
            request.update_block_hashes()
        return salt is not None
