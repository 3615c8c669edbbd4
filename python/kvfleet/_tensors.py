"""Identifies the contents of tensors."""

import hashlib
from collections import Counter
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
    content = _view_bytes(tensor.cpu()).numpy()

    def hash_chunk(offset: int) -> bytes:
        return hashlib.sha256(content[offset : offset + _CHUNK_BYTES]).digest()

    chunk_hashes = executor.map(hash_chunk, range(0, len(content), _CHUNK_BYTES))
    header = f"{tensor.dtype}{list(tensor.shape)}".encode()
    return hashlib.sha256(header + b"".join(chunk_hashes)).hexdigest()


def count_byte_values(tensor: torch.Tensor) -> Counter[int]:
    """Zeros are omitted, because a shard may be padded with them."""
    if hasattr(tensor, "__tensor_flatten__"):
        names, _ = tensor.__tensor_flatten__()
        return sum(
            (count_byte_values(getattr(tensor, name)) for name in names), Counter()
        )
    chunks = _view_bytes(tensor).split(_CHUNK_BYTES)
    counts = torch.stack([chunk.bincount(minlength=256) for chunk in chunks]).sum(0)
    return Counter(dict(enumerate(counts.tolist()[1:], 1)))


def _view_bytes(tensor: torch.Tensor) -> torch.Tensor:
    # Unlike `flatten`, this also gives a single element the stride that `view` requires.
    elements = tensor.detach().contiguous().as_strided([tensor.numel()], [1])
    return elements.view(torch.uint8)
