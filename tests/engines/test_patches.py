"""Which internals of vLLM, LMCache and SGLang are patched, in which engines and versions."""

import importlib
import json
import os
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import torch
from harness import BLOCK_BYTES, Cluster, build_connector_config
from kvfleet import _plugins
from kvfleet._patches import Patch, require_tested_version
from kvfleet.lmcache import KvfleetL2Adapter
from kvfleet.vllm import KvfleetWorkerConnector
from kvfleet.vllm.crashes import allow_top_k_without_drafts
from kvfleet.vllm.lmcache import KvfleetLMCacheConnector
from kvfleet.vllm.speculation import exclude_seeded_requests
from kvfleet.vllm.steps import observe_steps
from kvfleet.vllm.weights import observe_loads
from kvfleet.vllm.windows import prevent_load_deadlocks
from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from lmcache.v1.multiprocess import engine_context  # noqa: F401 (it marks an LMCache server)
from patch_probe import find_patched_attributes
from small_engines import CORE_SETS, create_model
from test_sglang import create_backend
from test_vllm_configuration import base_config, build_cache_config, config  # noqa: F401
from vllm.config import KVTransferConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.executor import Executor
from vllm.v1.sample.ops.topk_topp_sampler import apply_top_k_top_p_pytorch

CONNECTOR = build_connector_config("KvfleetWorkerConnector")
# These change single objects or a subclass, and not the engine's classes.
LOCAL_PATCHES = {
    Patch.VLLM_RANK_CALLS,
    Patch.VLLM_WINDOW_FREES,
    Patch.VLLM_WINDOW_RESERVATIONS,
    Patch.VLLM_LOCAL_HITS,
    Patch.VLLM_GRAMMAR_TOKENS,
    Patch.VLLM_DETOKENIZER,
    Patch.LMCACHE_TRACKERS,
}
VLLM_PROGRAM = """
import json, sys, vllm, patch_probe
engine = vllm.LLM(**json.loads(sys.argv[1]), worker_extension_cls="patch_probe.PatchProbe")
engine.generate("a", vllm.SamplingParams(max_tokens=1, temperature=0))
names = [patch_probe.PatchProbe().list_patched_names(), *engine.collective_rpc("list_patched_names")]
"""
SGLANG_PROGRAM = """
import json, sys, sglang_cpu_server, patch_probe
from sglang.srt.managers import scheduler
from sglang.srt.server_args import ServerArgs
server_args = ServerArgs(**json.loads(sys.argv[1]))
scheduler.load_plugins()
names = sorted(name for _, name in patch_probe.find_patched_attributes("sglang"))
"""


def run_program(program: str, options: dict, directory: Path) -> list:
    """Return the program's variable `names`."""
    path = directory / "names.json"
    program += "assert 'kvfleet._plugins' in sys.modules\n"
    program += "with open(sys.argv[2], 'w') as file: json.dump(names, file)"
    environment = os.environ | {
        "PYTHONPATH": os.pathsep.join(sys.path),
        "VLLM_CPU_OMP_THREADS_BIND": str(CORE_SETS[0][0]),
    }
    command = [sys.executable, "-c", program, json.dumps(options), path]
    subprocess.run(command, env=environment, check=True)
    return json.loads(path.read_text())


@pytest.mark.parametrize("connector", [None, CONNECTOR])
def test_only_a_vllm_engine_with_a_connector_is_patched(
    tmp_path: Path, connector: dict | None
) -> None:
    options = {
        "model": str(create_model(tmp_path)),
        "enforce_eager": True,
        "dtype": "float32",
        "kv_cache_memory_bytes": 4 * BLOCK_BYTES,
        "kv_transfer_config": connector,
    }
    front_end_names, rank_names = run_program(VLLM_PROGRAM, options, tmp_path)
    if connector:
        assert "beam_search" in front_end_names and "get_all_weights" in rank_names
    else:
        assert front_end_names == rank_names == []


@pytest.mark.parametrize("module_path", ["other_backend", "kvfleet.sglang"])
def test_only_an_sglang_server_with_the_back_end_is_patched(
    tmp_path: Path, module_path: str
) -> None:
    options = {
        "model_path": "dummy",
        "enable_hierarchical_cache": True,
        "hicache_storage_backend": "dynamic",
        "hicache_storage_backend_extra_config": json.dumps(
            {"module_path": module_path}
        ),
    }
    names = run_program(SGLANG_PROGRAM, options, tmp_path)
    assert "load_model" in names if module_path == "kvfleet.sglang" else names == []


def test_the_registry_lists_exactly_the_patched_attributes(
    pool: Cluster,
    config,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setenv("VLLM_USE_V2_MODEL_RUNNER", "0")
    monkeypatch.setattr(LMCacheMPConnector, "__init__", lambda *_: None)
    observe_steps()
    observe_loads(SimpleNamespace(vllm_config=config))
    exclude_seeded_requests()
    prevent_load_deadlocks(Mock(coordinator=Mock(single_type_managers=[])))
    executor = Mock(vllm_config=config, collective_rpc=Mock(return_value=[]))
    Executor.initialize_from_config(executor, [build_cache_config()])
    for role in KVConnectorRole:
        KvfleetWorkerConnector(config, role, build_cache_config())
    KvfleetLMCacheConnector(config, KVConnectorRole.WORKER, None)
    KvfleetL2Adapter("patches", schedulers=pool.get_schedulers())
    create_backend(pool)
    for package in ["vllm", "lmcache", "sglang"]:
        assert find_patched_attributes(package) == {
            target
            for patch in set(Patch) - LOCAL_PATCHES
            if patch.package == package
            for target in patch._resolve_targets()
        }
    for patch in LOCAL_PATCHES:
        assert all(hasattr(*target) for target in patch._resolve_targets())


@pytest.mark.parametrize(
    ("package", "module_path"),
    [
        ("vllm", "kvfleet.vllm"),
        ("lmcache", "kvfleet.vllm.lmcache"),
        ("lmcache", "kvfleet.lmcache"),
        ("sglang", "kvfleet.sglang"),
    ],
)
def test_an_untested_version_is_refused(
    monkeypatch: pytest.MonkeyPatch, package: str, module_path: str
) -> None:
    tested_version = sys.modules[package].__version__
    monkeypatch.setattr(f"{package}.__version__", f"{tested_version}+cu130")
    require_tested_version(package)
    monkeypatch.setattr(f"{package}.__version__", "99.0")
    monkeypatch.delitem(sys.modules, module_path, raising=False)
    with pytest.raises(
        RuntimeError, match=f"version 99.0. Install {package}=={tested_version}"
    ):
        importlib.import_module(module_path)


@pytest.fixture
def imported_paths(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> list[str]:
    paths = []
    monkeypatch.setattr(_plugins, "importlib", Mock(import_module=paths.append))
    monkeypatch.chdir(tmp_path)
    return paths


@pytest.mark.parametrize(
    "flags",
    [
        ["--kv-transfer-config", json.dumps(CONNECTOR)],
        ["--kv-transfer-config.kv_connector_module_path", "kvfleet.vllm"],
        ["--kv_transfer_config.kv_connector_module_path=kvfleet.vllm"],
        ["--config", "vllm.yaml"],
    ],
)
def test_the_vllm_plugin_finds_the_connector_in_the_flags(
    imported_paths: list[str], monkeypatch: pytest.MonkeyPatch, flags: list[str]
) -> None:
    Path("vllm.yaml").write_text(
        "kv-transfer-config:\r\n  # kv_connector_module_path: old\r\n  kv_connector_module_path: kvfleet.vllm"
    )
    monkeypatch.setattr(sys, "argv", ["vllm", "serve", "kvfleet.model", *flags])
    _plugins.import_vllm_connectors()
    assert imported_paths == ["kvfleet.vllm"]


def test_the_vllm_plugin_finds_a_nested_part_in_its_caller(
    imported_paths: list[str],
) -> None:
    def initialize_arguments(self) -> None:
        _plugins.import_vllm_connectors()

    parts = [{"kv_connector_extra_config": {"connectors": [CONNECTOR]}}]
    transfer = KVTransferConfig(kv_connector_extra_config={"connectors": parts})
    initialize_arguments(SimpleNamespace(kv_transfer_config=transfer))
    assert imported_paths == ["kvfleet.vllm"]


@pytest.mark.parametrize(
    ("attributes", "expected_paths"),
    [({}, []), ({"kvfleet_settings_hashes": None}, ["kvfleet.vllm"])],
)
def test_the_vllm_plugin_imports_no_other_connector_in_a_rank(
    imported_paths: list[str],
    monkeypatch: pytest.MonkeyPatch,
    attributes: dict,
    expected_paths: list[str],
) -> None:
    def start_rank(vllm_config) -> None:
        _plugins.import_vllm_connectors()

    monkeypatch.setattr(
        sys, "argv", ["vllm", "--kv-transfer-config.kv_connector_module_path=lmcache"]
    )
    start_rank(SimpleNamespace(model_config=SimpleNamespace(**attributes)))
    assert imported_paths == expected_paths


@pytest.mark.parametrize(
    "setting", ['{"module_path": "kvfleet.sglang"}', "@extra.toml"]
)
def test_the_sglang_plugin_finds_the_back_end(
    imported_paths: list[str], setting: str
) -> None:
    def start_scheduler(server_args) -> None:
        _plugins.import_sglang_backend()

    Path("extra.toml").write_text("module_path = 'kvfleet.sglang'")
    start_scheduler(SimpleNamespace(hicache_storage_backend_extra_config=setting))
    assert imported_paths == ["kvfleet.sglang"]


@pytest.mark.parametrize(
    "flags",
    [
        ["--hicache-storage-backend-extra-config=@extra.toml"],
        ["--config", "extra.toml"],
    ],
)
def test_the_sglang_plugin_finds_the_back_end_in_the_flags(
    imported_paths: list[str], monkeypatch: pytest.MonkeyPatch, flags: list[str]
) -> None:
    Path("extra.toml").write_text("module_path = 'kvfleet.sglang'")
    monkeypatch.setattr(sys, "argv", ["sglang", "serve", *flags])
    _plugins.import_sglang_backend()
    assert imported_paths == ["kvfleet.sglang"]


def test_top_k_applies_to_a_step_without_drafts() -> None:
    allow_top_k_without_drafts()
    for row_count in (0, 1):
        logits = torch.arange(4.0).repeat(row_count, 1)
        k = torch.full((row_count,), 2)
        result = apply_top_k_top_p_pytorch(logits, k, None, allow_cpu_sync=True)
        assert result.isfinite().sum() == 2 * row_count
