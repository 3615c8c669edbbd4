"""No deletion can erase vLLM's prefix cache, but it can make the blocks there unreachable."""

from vllm.v1.request import Request

from kvfleet._scopes import EpochSelector


class EpochBinder(EpochSelector):
    def bind_request(self, request: Request, scope: str | None) -> bool:
        """Return whether the request's hashes have changed, so that vLLM must search its cache again."""
        if salt := self.derive_salt(request.cache_salt, scope):
            request.cache_salt = salt
            request.block_hashes.clear()
            request.update_block_hashes()
        return salt is not None
