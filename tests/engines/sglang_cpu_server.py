"""Starts an SGLang server on CPUs, with PyTorch in place of the kernels that need a GPU build.

Each process of the server imports this file.
"""

import sys
from unittest.mock import MagicMock

import torch
import transformers  # noqa: F401 (it must find no torchvision before the mock exists)

for name in [
    "sglang.srt.entrypoints.openai.serving_transcription",
    "torchvision",
    "torchvision.io",
    "torchvision.transforms",
    "torchvision.transforms.functional",
    "torchvision.transforms.v2",
    "torchvision.transforms.v2.functional",
    "sglang.srt.multimodal.exact_gpu_image_preprocess",
]:
    sys.modules[name] = MagicMock()

from sglang.srt.layers.rotary_embedding import base as rotary_embedding
from sglang.srt.mem_cache.pool_host import common, mha, mla


def copy_tokens(src_layers, dst_layers, src_indices, dst_indices, page_size) -> None:
    for source, destination in zip(src_layers, dst_layers, strict=True):
        destination[dst_indices] = source[src_indices]


mha.transfer_kv_direct = mla.transfer_kv_direct = copy_tokens
rotary_embedding._is_cpu = True
common.ALLOC_MEMORY_FUNCS["cpu"] = lambda dims, dtype, **_: torch.empty(
    dims, dtype=dtype
)

if __name__ == "__main__":
    from sglang.launch_server import run_server
    from sglang.srt.plugins import load_plugins
    from sglang.srt.server_args import prepare_server_args

    load_plugins()
    run_server(prepare_server_args(sys.argv[1:]))
