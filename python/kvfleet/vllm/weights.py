"""Identifies what an engine has loaded from a local model, whose files may change at any time.

Tensors are hashed on their way from the loader to the model. Afterwards, kernels keep some of them
in opaque memory, and parameters may have uninitialized padding.
"""

import functools
import hashlib
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.logger import init_logger

from kvfleet._files import hash_files
from kvfleet._tensors import hash_tensor
from kvfleet._threads import reset_affinity

logger = init_logger("vllm.kvfleet")

_NamedTensors = Iterator[tuple[str, torch.Tensor]]
_Reader = Callable[..., _NamedTensors]


def get_weights_source(config: VllmConfig) -> str:
    return str(config.model_config.model_weights or config.model_config.model)


def hash_settings_files(root: Path) -> dict[str, str]:
    """Cover a model's code and settings, which libraries read without the loader."""
    return hash_files(root, (".json", ".py"))


def get_weights_digest(config: VllmConfig) -> str | None:
    """Return the digest of the tensors of all ranks, or None unless the model is local."""
    digest: str | None = getattr(config.model_config, "kvfleet_weights_digest", None)
    has_plugin = "kvfleet._vllm_plugin" in sys.modules
    if digest is None and (_is_local(config) or not has_plugin):
        raise RuntimeError(
            "keys and deletions need vLLM's plugin `kvfleet`; install the "
            "package with pip, and add `kvfleet` to VLLM_PLUGINS if that is set"
        )
    return digest


def distribute_weights_digest(executor: Any) -> None:
    """Call it between the loading and the creation of connectors.

    The connectors' handshake is no substitute: a `MultiConnector` gives it to only one of its parts.
    """
    if _is_local(executor.vllm_config):
        rank_digests = executor.collective_rpc("compute_kvfleet_weights_digest")
        digest = hashlib.sha256("".join(rank_digests).encode()).hexdigest()
        executor.collective_rpc("set_kvfleet_weights_digest", args=(digest,))
        _set_weights_digest(executor.vllm_config, digest)
        logger.info("The digest of this engine's loaded tensors is %s", digest)


def _set_weights_digest(config: VllmConfig, digest: str) -> None:
    config.model_config.kvfleet_weights_digest = digest


def _is_local(config: VllmConfig) -> bool:
    return Path(get_weights_source(config)).exists()


def observe_loads(rank: Any) -> None:
    """Call it before `rank` loads its model."""
    if _is_local(rank.vllm_config):
        hashes_by_name = _patch_loaders()
        hashes_by_name.clear()
        rank.compute_kvfleet_weights_digest = lambda: hashlib.sha256(
            repr(sorted(hashes_by_name.items())).encode()
        ).hexdigest()
        rank.set_kvfleet_weights_digest = functools.partial(
            _set_weights_digest, rank.vllm_config
        )


@functools.cache
def _patch_loaders() -> dict[str, list[str]]:
    """Return the record of this process's loads. A model with several checkpoints may repeat a name."""
    # Only ranks need this slow import.
    from vllm.model_executor import model_loader

    hashes_by_name: dict[str, list[str]] = defaultdict(list)

    def wrap_reader(read_tensors: _Reader) -> _Reader:
        def hash_tensors(*args: Any, **kwargs: Any) -> _NamedTensors:
            with ThreadPoolExecutor(initializer=reset_affinity) as executor:
                for name, tensor in read_tensors(*args, **kwargs):
                    hashes_by_name[name].append(hash_tensor(tensor, executor))
                    yield name, tensor

        return hash_tensors

    for loader, method in [
        (model_loader.DefaultModelLoader, "get_all_weights"),
        (model_loader.RunaiModelStreamerLoader, "get_all_weights"),
        (model_loader.ShardedStateLoader, "iterate_over_files"),
    ]:
        setattr(loader, method, wrap_reader(getattr(loader, method)))
    return hashes_by_name
