"""Identifies what an engine has loaded from files or objects that may change at any time.

Tensors are hashed on their way from the loader to the model. Afterwards, kernels keep some of them
in opaque memory, and parameters may have uninitialized padding.
"""

import functools
import hashlib
import re
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.logger import init_logger

from kvfleet._files import hash_files
from kvfleet._patches import Patch
from kvfleet._tensors import hash_tensor
from kvfleet._threads import reset_affinity

logger = init_logger("vllm.kvfleet")

_NamedTensors = Iterator[tuple[str, torch.Tensor]]


def get_weights_source(config: VllmConfig) -> str:
    return str(config.model_config.model_weights or config.model_config.model)


def hash_settings_files(root: Path) -> dict[str, str]:
    """Cover a model's code and settings, which libraries read without the loader."""
    return hash_files(root, (".json", ".py"))


def is_startup_observed(config: VllmConfig) -> bool:
    """Return whether the front end has found one of kvfleet's connectors in its arguments."""
    return hasattr(config.model_config, "kvfleet_settings_hashes")


def get_weights_digest(config: VllmConfig) -> str | None:
    """Return the digest of the tensors of all ranks, or None if a commit on the hub identifies them."""
    # It is set only if the front end, the executor and every rank have their hooks.
    if not hasattr(config.model_config, "kvfleet_settings_digest"):
        raise RuntimeError(
            "kvfleet has not observed this engine's start, which keys and deletions need. Install the "
            "package with pip, and add `kvfleet` to VLLM_PLUGINS if that is set. A program that sets "
            "kv_transfer_config itself must import kvfleet.vllm before it creates the engine"
        )
    digest: str | None = getattr(config.model_config, "kvfleet_weights_digest", None)
    return digest


def distribute_weights_digest(executor: Any) -> None:
    """Call it between the loading and the creation of connectors.

    The connectors' handshake is no substitute: a `MultiConnector` gives it to only one of its parts.
    """
    if not get_hub_commit(executor.vllm_config):
        rank_digests = executor.collective_rpc("compute_kvfleet_weights_digest")
        digest = hashlib.sha256("".join(rank_digests).encode()).hexdigest()
        executor.collective_rpc("set_kvfleet_weights_digest", args=(digest,))
        _set_weights_digest(executor.vllm_config, digest)
        logger.info("The digest of this engine's loaded tensors is %s", digest)


def _set_weights_digest(config: VllmConfig, digest: str) -> None:
    config.model_config.kvfleet_weights_digest = digest


def get_hub_commit(config: VllmConfig) -> str | None:
    """Return None for a local model, one in an object store, and an unresolved revision."""
    source, revision = get_weights_source(config), config.model_config.revision
    commit: str = getattr(revision, "resolved", revision) or ""
    is_on_hub = "://" not in source and not Path(source).exists()
    return commit if is_on_hub and re.fullmatch("[0-9a-f]{40}", commit) else None


def observe_loads(rank: Any) -> None:
    """Call it before `rank` loads its model."""
    if get_hub_commit(rank.vllm_config):
        return
    # A model with several checkpoints may repeat a name.
    hashes_by_name: dict[str, list[str]] = defaultdict(list)

    def hash_tensors(original: Any, *args: Any, **kwargs: Any) -> _NamedTensors:
        with ThreadPoolExecutor(initializer=reset_affinity) as executor:
            for name, tensor in original(*args, **kwargs):
                hashes_by_name[name].append(hash_tensor(tensor, executor))
                yield name, tensor

    Patch.VLLM_TENSOR_READERS.install(hash_tensors)
    rank.compute_kvfleet_weights_digest = lambda: hashlib.sha256(
        repr(sorted(hashes_by_name.items())).encode()
    ).hexdigest()
    rank.set_kvfleet_weights_digest = functools.partial(
        _set_weights_digest, rank.vllm_config
    )
