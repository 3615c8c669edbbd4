"""Checks in each rank that a request's LoRA adapter has the weights that its keys name.

Keys come from the files at a request's `lora_path`. vLLM runs the request on whatever it last loaded
under the `lora_int_id`, which may be from other files or another path, and tells no connector.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any
from weakref import WeakSet

from vllm.lora.request import LoRARequest

from kvfleet._files import read_versions
from kvfleet._patches import Patch
from kvfleet.vllm.connector import logger


@dataclass(frozen=True)
class AdapterSource:
    """What a load of an adapter would have read at one time."""

    path: str
    is_3d: bool
    # The inode number and status change time, in nanoseconds, of each local file.
    versions: tuple[tuple[int, int], ...]


# A request's `lora_int_id`, and the source from which its keys are derived.
AdapterUse = tuple[int, AdapterSource]


def read_source(lora: LoRARequest) -> AdapterSource:
    return AdapterSource(
        lora.lora_path, lora.is_3d_lora_weight, read_versions(lora.lora_path)
    )


class AdapterGuard:
    """Observes the loads of its process. Create it before the first one."""

    def __init__(self) -> None:
        # Blocks of these paths are neither loaded nor saved. A path stays here, because vLLM's own
        # prefix cache knows an adapter by its path, and may keep blocks of any of its weights.
        self.invalid_paths: set[str] = set()
        # For each `lora_int_id`, the last load of each LoRA manager, by the manager's `id`. A guard
        # does not know which manager is its engine's. None stands for weights that cannot be identified.
        self._sources_by_id: dict[int, dict[int, AdapterSource | None]] = {}
        self._first_sources: dict[str, AdapterSource] = {}
        self._loaded_paths: set[str] = set()
        _GUARDS.add(self)
        Patch.VLLM_LORA_LOADS.install(_observe_load)

    def record_load(
        self, manager: object, lora_request: LoRARequest, source: AdapterSource
    ) -> None:
        """Call this after the load, with the `source` from before it."""
        is_identified = source == read_source(lora_request) and (
            source.versions or source.path not in self._loaded_paths
        )
        self._loaded_paths.add(source.path)
        sources = self._sources_by_id.setdefault(lora_request.lora_int_id, {})
        sources[id(manager)] = source if is_identified else None

    def check_uses(self, uses: Iterable[AdapterUse]) -> None:
        """Call this before a step's loads, and again between its forward pass and its saves."""
        for adapter_id, source in uses:
            sources = {
                source,
                *self._sources_by_id.get(adapter_id, {}).values(),
                self._first_sources.setdefault(source.path, source),
            }
            if len(sources) > 1 and source.path not in self.invalid_paths:
                self.invalid_paths.add(source.path)
                logger.warning(
                    "The weights of the LoRA adapter %s may have changed, so this engine neither "
                    "loads nor saves its blocks until it restarts. Load new weights from a new path",
                    source.path,
                )


# A process has a guard for each engine's connector, but a patch has only one hook.
_GUARDS = WeakSet[AdapterGuard]()


def _observe_load(load_adapter: Any, manager: Any, lora_request: LoRARequest) -> Any:
    source = read_source(lora_request)
    weights = load_adapter(manager, lora_request)
    for guard in _GUARDS:
        guard.record_load(manager, lora_request, source)
    return weights
