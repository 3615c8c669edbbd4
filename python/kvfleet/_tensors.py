"""Identifies the contents of tensors."""

import hashlib
from concurrent.futures import Executor

import torch

_CHUNK_BYTES = 8 << 20


def hash_tensor(tensor: torch.Tensor, executor: Executor) -> str:
    """Cover the data type, the shape and the elements, on any device and with any strides."""
    # A pickled checkpoint may hold other values.
    if not isinstance(tensor, torch.Tensor):
        return type(tensor).__name__
    # A quantized tensor of TorchAO wraps several plain ones.
    if hasattr(tensor, "__tensor_flatten__"):
        names, _ = tensor.__tensor_flatten__()
        return "".join(hash_tensor(getattr(tensor, name), executor) for name in names)
    # Unlike `flatten`, this also gives a single element the stride that `view` requires.
    elements = tensor.detach().cpu().contiguous().as_strided([tensor.numel()], [1])
    content = elements.view(torch.uint8).numpy()

    def hash_chunk(offset: int) -> bytes:
        return hashlib.sha256(content[offset : offset + _CHUNK_BYTES]).digest()

    chunk_hashes = executor.map(hash_chunk, range(0, len(content), _CHUNK_BYTES))
    header = f"{tensor.dtype}{list(tensor.shape)}".encode()
    return hashlib.sha256(header + b"".join(chunk_hashes)).hexdigest()
