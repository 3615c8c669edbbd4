"""Keys name the weights that an engine has loaded, whatever happens to their files."""

import json
import shutil
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import torch
from answers import complete, delete_salt, reload_weights, reset_caches, wait_for_saves
from harness import (
    BLOCK_TOKENS,
    Cluster,
    build_pool_connector_config,
    divide_cores,
    post_json,
    start_engines,
)
from kvfleet._tensors import hash_tensor
from kvfleet.vllm import KvfleetWorkerConnector
from kvfleet.vllm.fingerprint import identify_weights
from kvfleet.vllm.reloads import observe_reloads
from kvfleet.vllm.weights import get_weights_digest, observe_loads
from safetensors.torch import load_file, save_file
from small_engines import FLAGS, PROMPT, create_model
from test_vllm_configuration import base_config, build_cache_config, config  # noqa: F401
from vllm import EngineArgs
from vllm.config import KVTransferConfig, VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.model_executor.model_loader import DefaultModelLoader


def test_engines_share_blocks_by_their_loaded_weights(
    pool: Cluster, tmp_path: Path
) -> None:
    def start_replacing_engines(count: int):
        return start_engines(
            tmp_path,
            [build_pool_connector_config(pool)] * count,
            [cores[:1] for cores in divide_cores(count)],
            12,
            [*FLAGS[1:], "--worker-cls", "replacing_worker.ReplacingWorker"],
            {"VLLM_SERVER_DEV_MODE": "1"},
            model=model,
        )

    model = create_model(tmp_path / "latest")
    path = shutil.copytree(model, tmp_path / "next/model") / "model.safetensors"
    weights = {name: -tensor for name, tensor in load_file(path).items()}
    save_file(weights, path, {"format": "pt"})
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=":")
        with start_replacing_engines(1) as (old_engine,), wait_for_saves(pool, 2):
            complete(old_engine, PROMPT, "weights")
        with start_replacing_engines(2) as (writer, reader):
            with wait_for_saves(pool, 2):
                assert complete(writer, PROMPT, "weights").cached_tokens == 0
            assert complete(reader, PROMPT, "weights").cached_tokens == 2 * BLOCK_TOKENS
            reload_weights(reader, create_model(tmp_path / "reloaded", seed=2))
            assert complete(reader, PROMPT, "weights").cached_tokens == 0
            assert complete(reader, PROMPT, "weights").cached_tokens == 2 * BLOCK_TOKENS
            reload_weights(reader, model, should_reset=False)
            assert complete(reader, PROMPT, "weights").cached_tokens == 0
            # The writer has the prompt in its own prefix cache.
            delete_salt(pool, "weights")
            assert complete(writer, PROMPT, "weights").cached_tokens == 0


def test_a_request_that_spans_a_reload_saves_no_later_block(
    pool: Cluster, tmp_path: Path
) -> None:
    body = {
        "prompt": PROMPT,
        "cache_salt": "reload",
        "max_tokens": 3 * BLOCK_TOKENS + 2 - len(PROMPT),
        "ignore_eos": True,
        "return_token_ids": True,
        "stream": True,
    }
    new_model = create_model(tmp_path / "new", seed=2)
    with start_engines(
        tmp_path,
        [build_pool_connector_config(pool)],
        [cores[:1] for cores in divide_cores(1)],
        12,
        FLAGS[1:],
        {"VLLM_SERVER_DEV_MODE": "1"},
        model=create_model(tmp_path / "old"),
    ) as (engine,):
        request = urllib.request.Request(
            f"{engine.url}/v1/completions",
            json.dumps(body).encode(),
            {"content-type": "application/json"},
        )
        with urllib.request.urlopen(request) as stream:
            lines = [stream.readline()]
            post_json(f"{engine.url}/pause?mode=keep&clear_cache=false", {})
            reload_weights(engine, new_model, should_reset=False)
            post_json(f"{engine.url}/resume", {})
            lines += stream.readlines()
        chunks = [json.loads(line[5:]) for line in lines if line.startswith(b"data: {")]
        answer = [
            token for chunk in chunks for token in chunk["choices"][0]["token_ids"]
        ]
        assert len(answer) == body["max_tokens"]
        reset_caches(engine, reset_external=False)
        with wait_for_saves(pool, 2):
            complete(engine, PROMPT, "reload")
        reset_caches(engine, reset_external=False)
        follow_up = complete(engine, PROMPT + answer, "reload")
        assert follow_up.cached_tokens == 2 * BLOCK_TOKENS


@pytest.mark.parametrize(
    "change", ["link", "nested link", "parent", "file", "removal", "sibling"]
)
def test_weights_that_change_during_the_start_are_not_shared(
    config: VllmConfig,  # noqa: F811
    tmp_path: Path,
    change: str,
) -> None:
    def load_weights() -> str:
        observe_loads(rank := SimpleNamespace(vllm_config=config))
        loader = DefaultModelLoader(config.load_config)
        assert list(loader.get_all_weights(config.model_config, torch.nn.Module()))
        return rank.compute_kvfleet_weights_digest()

    for value, name in enumerate(["old", "new"], 1):
        (directory := tmp_path / name / "model").mkdir(parents=True)
        save_file({"weight": torch.full([4], value)}, directory / "model.safetensors")
        torch.save({"weight": torch.full([4], -value)}, directory / "pytorch_model.bin")
    for link, target in [("latest", "stable"), ("stable", "old"), ("next", "new")]:
        (tmp_path / link).symlink_to(target)
    model = tmp_path / "latest/model"
    config.model_config.model = str(model)
    first_digest = load_weights()
    match change:
        case "link":
            (tmp_path / "next").replace(tmp_path / "latest")
        case "nested link":
            (tmp_path / "next").replace(tmp_path / "stable")
        case "parent":
            shutil.rmtree(tmp_path / "old")
            (tmp_path / "new").rename(tmp_path / "old")
        case "file":
            shutil.copy(tmp_path / "new/model/model.safetensors", model)
        case "removal":
            (model / "model.safetensors").unlink()
        case "sibling":
            (tmp_path / "old/engine.log").touch()
    assert (load_weights() == first_digest) == (change == "sibling")


@pytest.mark.parametrize("name", ["modeling.py", "preprocessor_config.json"])
def test_settings_that_change_during_the_start_are_not_shared(
    tmp_path: Path, name: str
) -> None:
    def create_config() -> VllmConfig:
        transfer = KVTransferConfig(
            "KvfleetPoolConnector",
            kv_role="kv_both",
            kv_connector_module_path="kvfleet.vllm",
        )
        return EngineArgs(
            str(model), enforce_eager=True, kv_transfer_config=transfer
        ).create_engine_config()

    model = create_model(tmp_path)
    configs = [create_config()]
    (model / name).write_text("{}")
    configs += [create_config(), create_config()]
    earlier, later, last = map(identify_weights, configs)
    assert earlier != later == last


def test_a_local_model_needs_the_plugin(base_config: VllmConfig) -> None:  # noqa: F811
    with pytest.raises(RuntimeError, match="VLLM_PLUGINS"):
        KvfleetWorkerConnector(
            base_config, KVConnectorRole.WORKER, build_cache_config()
        )


def test_a_hub_model_needs_the_plugin(
    config: VllmConfig,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    config.model_config.model = "owner/model"
    config.model_config.kvfleet_weights_digest = None
    assert get_weights_digest(config) is None
    monkeypatch.delattr(config.model_config, "kvfleet_settings_digest")
    with pytest.raises(RuntimeError, match="VLLM_PLUGINS"):
        get_weights_digest(config)


def test_a_tensor_hash_covers_the_type_the_shape_and_every_element() -> None:
    zeros = torch.zeros(3 << 20, 2, dtype=torch.bfloat16)
    changed = zeros.clone()
    changed[-1, -1] = 1
    tensors = [
        zeros,
        changed,
        zeros.T,
        zeros.half(),
        zeros[0, 0],
        zeros[:0],
        zeros[:1, 0],
    ]
    with ThreadPoolExecutor() as executor:
        hashes = [hash_tensor(tensor, executor) for tensor in tensors]
        assert hash_tensor(changed.T.contiguous().T, executor) == hashes[1]
    assert len(set(hashes)) == len(tensors)


def test_an_engine_beside_a_worker_refuses_a_reload(config: VllmConfig) -> None:  # noqa: F811
    _scheduler = KvfleetWorkerConnector(
        config, KVConnectorRole.SCHEDULER, build_cache_config()
    )
    executor = SimpleNamespace(collective_rpc=(call_ranks := Mock()))
    observe_reloads(executor)
    with pytest.raises(RuntimeError, match="restart the cluster"):
        executor.collective_rpc("reload_weights")
    call_ranks.assert_not_called()


def test_the_transfer_config_may_be_a_dict(base_config: VllmConfig) -> None:  # noqa: F811
    transfer = {
        "kv_connector": "KvfleetPoolConnector",
        "kv_connector_module_path": "kvfleet.vllm",
        "kv_role": "kv_both",
    }
    arguments = EngineArgs(
        base_config.model_config.model, enforce_eager=True, kv_transfer_config=transfer
    )
    assert arguments.create_engine_config().model_config.kvfleet_settings_hashes
