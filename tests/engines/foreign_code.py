"""What an operator may add to a vLLM server."""

import time

CLOCK_OFFSET_SECONDS = 600


class FastClock:
    """A `--middleware` that advances the clock of the API server, as on another machine."""

    def __init__(self, app) -> None:
        self._app, read_time = app, time.time
        time.time = lambda: read_time() + CLOCK_OFFSET_SECONDS

    async def __call__(self, scope, receive, send) -> None:
        await self._app(scope, receive, send)


class MemoryAccess:
    """A `--worker-extension-cls`."""

    def negate_embeddings(self) -> None:
        for name, parameter in self.get_model().named_parameters():
            if "embed_tokens" in name:
                parameter.data.mul_(-1)

    def copy_cache(self) -> None:
        self._cache_copy = [layer.clone() for layer in self.model_runner.kv_caches]

    def count_new_cache_values(self) -> int:
        layers = zip(self.model_runner.kv_caches, self._cache_copy, strict=True)
        return sum(int(((new != old) & (new != 0)).sum()) for new, old in layers)
