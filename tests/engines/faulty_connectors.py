"""Variants of the pool connector, which vLLM loads in its own processes.

The environment variable FAILING_LOADS names a file. While it exists, the last block of each load
is lost between the lookup and the read.
"""

import os
import time
from concurrent import futures

from kvfleet import _paged_cache
from kvfleet.vllm import KvfleetPoolConnector
from mock_cuda import MOCK_CUDA


class LossyConnector(KvfleetPoolConnector):
    def load_blocks(self, transfer, views):
        if os.path.exists(os.environ["FAILING_LOADS"]):
            transfer.locator.keys[-1] = b"evicted"
        return super().load_blocks(transfer, views)


class SlowSavingConnector(LossyConnector):
    """Reads each block after the engine has had time for further steps."""

    def save_blocks(self, transfer, views):
        time.sleep(0.3)
        return super().save_blocks(transfer, views)


class StagedConnector(LossyConnector):
    """Copies blocks one by one through staging buffers, as for a GPU."""

    def register_kv_caches(self, kv_caches):
        super().register_kv_caches(kv_caches)
        _paged_cache.cuda = MOCK_CUDA
        tensors = self.geometry.view_cache(kv_caches)
        self.cache = _paged_cache.GpuCache(tensors, self.cache.block_bytes)


class UnguardedConnector(LossyConnector):
    """Loads in the step that uses the blocks, and saves what that step computes."""

    def get_num_new_matched_tokens(self, request, num_computed_tokens):
        return super().get_num_new_matched_tokens(request, num_computed_tokens)[
            0
        ], False

    def start_load_kv(self, forward_context, **_):
        super().start_load_kv(forward_context)
        futures.wait([load.loaded_count for load in self._loads.values()])

    def get_finished(self, finished_req_ids):
        return super().get_finished(finished_req_ids)[0], set()

    def _take_blocks_to_save(self, state, scheduled_token_count):
        indices = super()._take_blocks_to_save(state, scheduled_token_count)
        return range(0) if state.has_saved else indices
