"""Identifies the LoRA adapters of `--lora-modules` by their contents.

vLLM reads an adapter once at its start, and again whenever the adapter has left its cache or is replaced
at run time. Settings that allow a second read are refused, so the first one defines the weights.
"""

import time

from starlette.datastructures import State
from vllm import envs
from vllm.lora.request import LoRARequest

from kvfleet._files import expand_path, hash_files, read_versions
from kvfleet.vllm.fingerprint import hash_factors

# vLLM imports its middleware before it loads the adapters.
_IMPORT_TIME = time.time_ns()


def describe_adapters(state: State) -> dict[str, str]:
    """Return the digest of each adapter, by its name. It reads their files."""
    adapters = get_adapters(state)
    if not adapters:
        return {}
    config = state.vllm_config.lora_config
    if envs.VLLM_ALLOW_RUNTIME_LORA_UPDATING:
        raise ValueError(
            "kvfleet does not support --lora-modules with VLLM_ALLOW_RUNTIME_LORA_UPDATING"
        )
    if len(adapters) > config.max_cpu_loras:
        raise ValueError(
            f"--max-cpu-loras is {config.max_cpu_loras}, but kvfleet needs at least "
            f"{len(adapters)}, the number of --lora-modules"
        )
    return {
        name: hash_factors(
            [_hash_adapter(adapter), adapter.is_3d_lora_weight, config.compute_hash()]
        )
        for name, adapter in adapters.items()
    }


def get_adapters(state: State) -> dict[str, LoRARequest]:
    adapters: dict[str, LoRARequest] = state.openai_serving_models.lora_requests
    return adapters


def _hash_adapter(adapter: LoRARequest) -> dict[str, str]:
    file_hashes = hash_files(expand_path(adapter.lora_path))
    versions = read_versions(adapter.lora_path)
    if not versions or any(changed_at >= _IMPORT_TIME for _, changed_at in versions):
        raise ValueError(
            f"the LoRA adapter {adapter.lora_name} is at {adapter.lora_path}, but kvfleet needs a "
            "local directory that is unchanged since the engine started"
        )
    return file_hashes
