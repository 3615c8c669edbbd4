"""What the connectors accept, and what their keys cover, with vLLM's own configuration objects."""

import copy
import shutil
import threading
import time
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import Mock

import pytest
import torch
from gpu_copy import LAYOUTS, MemoryStore
from harness import download_model, find_free_port, wait_until
from kvfleet._paged_cache import BlockView, HostCache
from kvfleet._patches import _ORIGINALS
from kvfleet.vllm import KvfleetPoolConnector, KvfleetWorkerConnector
from kvfleet.vllm import connector as connector_module
from kvfleet.vllm.adapters import AdapterGuard, read_source
from kvfleet.vllm.connector import StepTransfers, Transfer
from kvfleet.vllm.fingerprint import compute_fingerprint
from kvfleet.vllm.geometry import BlockGeometry
from kvfleet.vllm.namespace import KeyNamespaces
from transformers import Llama4TextConfig
from vllm.config import KVTransferConfig, ModelConfig, VllmConfig, WeightTransferConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.lora.request import LoRARequest
from vllm.lora.worker_manager import WorkerLoRAManager
from vllm.v1 import kv_cache_interface as specs
from vllm.v1.kv_cache_layout import KVCacheLayout

LAYER_NAMES = ["first", "second", "third"]
BLOCK_COUNT = 5
GEOMETRY = {"block_size": 16, "num_kv_heads": 2, "head_size": 8, "dtype": torch.int16}
FULL_ATTENTION = specs.FullAttentionSpec(**GEOMETRY)


@pytest.fixture(scope="module")
def base_config() -> VllmConfig:
    config = VllmConfig(ModelConfig(str(download_model()), enforce_eager=True))
    config.kv_transfer_config = KVTransferConfig(
        kv_load_failure_policy="recompute",
        kv_connector_extra_config={"schedulers": f"127.0.0.1:{find_free_port()}"},
    )
    return config


@pytest.fixture
def config(base_config: VllmConfig, tmp_path: Path) -> VllmConfig:
    config = copy.deepcopy(base_config)
    config.model_config.model = str(tmp_path)
    config.model_config.kvfleet_weights_digest = "digest"
    config.model_config.kvfleet_settings_digest = "settings"
    config.model_config.kvfleet_settings_hashes = None
    (tmp_path / "model.safetensors").write_text("weights")
    return config


def change_setting(config: VllmConfig, path: str, value: object) -> None:
    *parents, name = path.split(".")
    for parent in parents:
        config = getattr(config, parent)
    assert hasattr(config, name)
    setattr(config, name, value)


def build_cache_config(
    spec: specs.KVCacheSpec = FULL_ATTENTION, layout: str = "LBHNC", **options: Any
) -> specs.KVCacheConfig:
    strides = specs.compute_layout_strides(
        spec, BLOCK_COUNT, len(LAYER_NAMES), KVCacheLayout[layout]
    )
    size = spec.page_size_bytes * BLOCK_COUNT * len(LAYER_NAMES)
    return specs.KVCacheConfig(
        BLOCK_COUNT,
        [specs.KVCacheTensor(size, LAYER_NAMES, *strides[:2])],
        [specs.KVCacheGroupSpec(LAYER_NAMES, spec)],
        kv_cache_layout=layout,
        **options,
    )


@pytest.mark.parametrize("layout", KVCacheLayout)
def test_a_layout_is_refused_or_copied_exactly(
    config: VllmConfig, layout: KVCacheLayout
) -> None:
    cache_config = build_cache_config(layout=layout.name)
    if layout.name not in LAYOUTS:
        with pytest.raises(ValueError, match=f"layout {layout.name}"):
            KvfleetWorkerConnector(config, KVConnectorRole.WORKER, cache_config)
        return
    KvfleetWorkerConnector(config, KVConnectorRole.WORKER, cache_config)
    (placement,) = cache_config.kv_cache_tensors
    memory = torch.empty(placement.size, dtype=torch.int8).random_()
    layers = specs.create_kv_cache_views(
        memory, FULL_ATTENTION, BLOCK_COUNT, layout, placement
    )
    expected = torch.stack(layers)
    expected[:, [4, 0]] = expected[:, [1, 2]]
    cache = HostCache(
        BlockGeometry(cache_config).view_cache(
            dict(zip(LAYER_NAMES, layers, strict=True))
        )
    )
    store = MemoryStore({})
    cache.save_blocks([1, 2], None, store.store_blocks)
    cache.load_blocks([4, 0], None, store.fill_blocks)
    assert torch.equal(torch.stack(layers), expected)


@pytest.mark.parametrize(
    ("cache_config", "message"),
    [
        (build_cache_config(specs.RSWASpec(**GEOMETRY, rswa_window=32)), "RSWASpec"),
        (build_cache_config(specs.SinkFullAttentionSpec(**GEOMETRY)), "SinkFull"),
        (build_cache_config(specs.HiddenStateCacheSpec(**GEOMETRY)), "HiddenState"),
        (
            build_cache_config(specs.FullAttentionSpec(**GEOMETRY, non_causal=True)),
            "non-causal",
        ),
        (
            build_cache_config(specs.MLAAttentionSpec(**GEOMETRY, tokens_per_state=4)),
            "tokens_per_state=4",
        ),
        (
            build_cache_config(
                specs.ChunkedLocalAttentionSpec(**GEOMETRY, attention_chunk_size=32)
            ),
            "ChunkedLocalAttentionSpec",
        ),
        (
            build_cache_config(
                specs.SlidingWindowMLASpec(**GEOMETRY, sliding_window=32)
            ),
            "SlidingWindowMLASpec",
        ),
        (
            specs.KVCacheConfig(
                BLOCK_COUNT,
                [],
                [
                    specs.KVCacheGroupSpec(["first"], FULL_ATTENTION),
                    specs.KVCacheGroupSpec(
                        ["second"],
                        specs.MambaSpec(
                            block_size=16, shapes=((4,),), dtypes=(torch.float32,)
                        ),
                    ),
                ],
            ),
            "MambaSpec",
        ),
        (build_cache_config(hash_block_size=8), "--prefix-match-unit 8"),
    ],
)
def test_other_caches_are_refused(
    config: VllmConfig, cache_config: specs.KVCacheConfig, message: str
) -> None:
    with pytest.raises(ValueError, match=message):
        KvfleetPoolConnector(config, KVConnectorRole.SCHEDULER, cache_config)


@pytest.mark.parametrize(
    ("path", "value", "message"),
    [
        ("load_config.load_format", "tensorizer", "--load-format tensorizer"),
        ("weight_transfer_config", WeightTransferConfig(), "--weight-transfer-config"),
        ("attention_config.use_non_causal", True, "use_non_causal"),
        ("device_config.device_type", "tpu", "device type tpu"),
        ("model_config.model_arch_config.is_deepseek_mla", True, "MLA"),
        ("parallel_config.world_size", 2, "pipeline"),
    ],
)
def test_other_engines_are_refused(
    config: VllmConfig, path: str, value: object, message: str
) -> None:
    change_setting(config, path, value)
    with pytest.raises(ValueError, match=message):
        KvfleetPoolConnector(config, KVConnectorRole.SCHEDULER, build_cache_config())


def get_fingerprint(config: VllmConfig) -> str:
    return compute_fingerprint(config, "LBHNC", ["rank"])


@pytest.mark.parametrize(
    ("path", "value", "is_covered"),
    [
        ("model_config.quantization_config", {"linear": "fp8_per_block"}, True),
        ("model_config.disable_sliding_window", True, True),
        ("model_config.model_impl", "transformers", True),
        ("model_config.code_revision", "other", True),
        ("model_config.hf_config.rms_norm_eps", 0.5, True),
        ("load_config.load_format", "dummy", True),
        ("cache_config.kv_cache_dtype_skip_layers", ["0"], True),
        ("model_config.max_model_len", 512, False),
        ("model_config.served_model_name", "other", False),
        ("model_config.hf_config._name_or_path", "other", False),
    ],
)
def test_the_fingerprint_covers_the_settings_that_shape_blocks(
    config: VllmConfig, path: str, value: object, is_covered: bool
) -> None:
    original = get_fingerprint(config)
    change_setting(config, path, value)
    assert (get_fingerprint(config) != original) == is_covered


def identify_engine(config: VllmConfig) -> tuple[str, str | None]:
    """Return the fingerprint and the weights' digest after a handshake."""
    scheduler = KvfleetWorkerConnector(
        config, KVConnectorRole.SCHEDULER, build_cache_config()
    )
    rank = SimpleNamespace(_layout="layout", cache=SimpleNamespace(block_bytes=8))
    scheduler.set_xfer_handshake_metadata(
        {0: KvfleetWorkerConnector.get_handshake_metadata(rank)}
    )
    return scheduler.fingerprint, scheduler.weights_digest


def test_only_the_digest_covers_the_attention_temperature_of_llama_4(
    config: VllmConfig,
) -> None:
    model, identities = config.model_config, []
    model.hf_config = Llama4TextConfig()
    model.hf_config.save_pretrained(model.model)
    for limit, overrides in [
        (32768, {}),
        (40000, {}),
        (50000, {}),
        (32768, {"attn_temperature_tuning": True}),
    ]:
        model.max_model_len, model.override_generation_config = limit, overrides
        identities.append(identify_engine(config))
    assert identities[0] != identities[1] == identities[2] == identities[3]
    assert len({fingerprint for fingerprint, _ in identities}) == 1


def test_only_the_digest_covers_the_variants_of_rocm(
    config: VllmConfig, monkeypatch: pytest.MonkeyPatch
) -> None:
    identities = {identify_engine(config)}
    monkeypatch.setattr("kvfleet.vllm.fingerprint.current_platform", platform := Mock())
    for shuffle, dtype in [
        ("0", torch.float8_e4m3fn),
        ("1", torch.float8_e4m3fn),
        ("1", torch.float8_e4m3fnuz),
    ]:
        monkeypatch.setenv("VLLM_ROCM_SHUFFLE_KV_CACHE_LAYOUT", shuffle)
        platform.fp8_dtype.return_value = dtype
        identities.add(identify_engine(config))
    assert len(identities) == 4
    assert len({fingerprint for fingerprint, _ in identities}) == 1


def test_the_fingerprint_covers_the_context_limit_with_longrope(
    config: VllmConfig,
) -> None:
    config.model_config.hf_config.rope_parameters["rope_type"] = "longrope"
    original = get_fingerprint(config)
    config.model_config.max_model_len = 512
    assert get_fingerprint(config) != original


@pytest.mark.parametrize(
    ("name", "is_covered"),
    [
        ("model.safetensors", True),
        ("shards/model.safetensors", True),
        ("linked/model.safetensors", True),
        ("consolidated.00.pth", True),
        ("modeling.py", True),
        ("README.md", False),
        (".cache/download.metadata", False),
    ],
)
def test_the_fingerprint_covers_the_files_of_a_local_model(
    config: VllmConfig,
    tmp_path: Path,
    tmp_path_factory: pytest.TempPathFactory,
    name: str,
    is_covered: bool,
) -> None:
    (tmp_path / "linked").symlink_to(tmp_path_factory.mktemp("target"))
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_text("old")
    original = get_fingerprint(config)
    (tmp_path / name).write_text("new")
    changed = get_fingerprint(config)
    assert (changed != original) == is_covered
    config.model_config.model = str(
        shutil.copytree(tmp_path, tmp_path_factory.mktemp("copy") / "model")
    )
    assert get_fingerprint(config) == changed


def test_a_branch_name_does_not_identify_weights(config: VllmConfig) -> None:
    config.model_config.model, config.model_config.revision = "owner/model", "main"
    with pytest.raises(ValueError, match="owner/model at revision main"):
        get_fingerprint(config)


def write_adapter(directory: Path, weights: str) -> None:
    """File times come from a clock with ticks of up to 10 ms."""
    time.sleep(0.02)
    (directory / "adapter_model.safetensors").write_text(weights)


def test_engines_share_only_adapters_with_equal_contents(
    config: VllmConfig, tmp_path: Path
) -> None:
    lora = LoRARequest("adapter", 1, str(tmp_path))
    write_adapter(tmp_path, "old")
    active, twin, idle = (KeyNamespaces(config) for _ in range(3))
    original = active.get_namespace(read_source(lora))
    assert (
        original == twin.get_namespace(read_source(lora)) != active.get_namespace(None)
    )
    write_adapter(tmp_path, "new")
    # An engine that was already running may have loaded either version.
    engines = [active, twin, idle, KeyNamespaces(config)]
    assert (
        len(
            {original, *(engine.get_namespace(read_source(lora)) for engine in engines)}
        )
        == 5
    )
    hub_lora = LoRARequest("hub", 2, "owner/adapter")
    assert active.get_namespace(read_source(hub_lora)) != twin.get_namespace(
        read_source(hub_lora)
    )


@pytest.mark.parametrize("has_second_load", [False, True])
def test_a_second_engine_does_not_disable_the_first_adapter_guard(
    monkeypatch: pytest.MonkeyPatch, has_second_load: bool
) -> None:
    target = (WorkerLoRAManager, "_load_adapter")
    monkeypatch.setattr(*target, lambda *_: None)
    monkeypatch.setitem(_ORIGINALS, target, lambda *_: None)
    first_guard, second_guard = AdapterGuard(), AdapterGuard()
    first_manager, second_manager = object(), object()
    loaded, requested = (LoRARequest(name, 1, f"owner/{name}") for name in "ab")
    WorkerLoRAManager._load_adapter(first_manager, loaded)
    if has_second_load:
        WorkerLoRAManager._load_adapter(second_manager, requested)
    for guard in [first_guard, second_guard]:
        guard.check_uses([(1, read_source(requested))])
        assert guard.invalid_paths == {requested.lora_path}


def test_the_worker_connector_refuses_a_reset(config: VllmConfig) -> None:
    connector = KvfleetWorkerConnector(
        config, KVConnectorRole.SCHEDULER, build_cache_config()
    )
    assert connector.reset_cache() is False


@pytest.mark.parametrize("has_store_failed", [False, True])
def test_queued_saves_are_skipped_only_after_a_failure(
    config: VllmConfig, monkeypatch: pytest.MonkeyPatch, has_store_failed: bool
) -> None:
    is_queued, attempted_indices, warnings = threading.Event(), [], []

    def save_blocks(transfer: Transfer, views: list[BlockView]) -> int:
        is_queued.wait()
        attempted_indices.append(transfer.first_index)
        if has_store_failed:
            raise TimeoutError
        return len(views)

    monkeypatch.setattr(connector_module, "_SAVE_QUEUE_TIMEOUT_SECONDS", 0)
    connector = KvfleetWorkerConnector(
        config, KVConnectorRole.WORKER, build_cache_config()
    )
    monkeypatch.setattr(
        connector_module.logger, "warning", lambda *fields: warnings.append(fields)
    )
    connector.cache = HostCache([torch.zeros(1, 1, 8, dtype=torch.uint8)])
    connector.save_blocks = save_blocks
    saves = [Transfer("request", None, index, [0]) for index in range(200)]
    connector.bind_connector_metadata(StepTransfers(saves=saves))
    connector.wait_for_save()
    assert connector.get_finished({"request"})[0] == set()
    is_queued.set()
    wait_until("the saves end", lambda: connector.get_finished(set())[0] == {"request"})
    if has_store_failed:
        assert (len(attempted_indices) <= 4, len(warnings)) == (True, 200)
    else:
        assert (sorted(attempted_indices), warnings) == (list(range(200)), [])
