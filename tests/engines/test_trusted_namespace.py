"""Adapters that start with an unchanged `namespace` after their model's weights were replaced."""

from contextlib import closing, suppress
from pathlib import Path
from unittest.mock import Mock

import pytest
import torch
from harness import Cluster, wait_until
from kvfleet.lmcache import KvfleetL2Adapter
from lmcache.integration.vllm.lmcache_mp_connector import get_dcp_decorated_model_name
from lmcache.v1.multiprocess.engine_context import LayoutDescRegistry
from safetensors.torch import save_file
from test_lmcache import build_keys, read_values, store_values
from test_sglang import get_token_indices
from test_sglang_server import MockScheduler
from test_vllm_configuration import base_config, build_cache_config, config  # noqa: F401
from vllm.config import VllmConfig

# Engines name a model by its path.
MODEL_PATH = Path("model")
INDEX_TIMEOUT_SECONDS = 20


@pytest.fixture(autouse=True)
def model_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    MODEL_PATH.mkdir()
    write_weights(1.0)


def write_weights(value: float) -> None:
    save_file({"weight": torch.full([4], value)}, MODEL_PATH / "model.safetensors")


def test_sglang_misses_the_pages_of_other_weights(pool: Cluster) -> None:
    writer = MockScheduler(MODEL_PATH.parent).attach_backend(pool)
    writer.batch_set_v1(["a"], get_token_indices(0))
    wait_until("the page is stored", lambda: writer.batch_exists(["a"]))
    write_weights(2.0)
    reader = MockScheduler(MODEL_PATH.parent).attach_backend(pool)
    # Unlike the writer, a reader finds a value only after the scheduler has indexed it.
    with suppress(TimeoutError):
        wait_until(
            "the reader finds the page",
            lambda: reader.batch_exists(["a"]),
            INDEX_TIMEOUT_SECONDS,
        )
    assert reader.batch_get_v1(["a"], get_token_indices(0)) == [False]


def test_lmcache_misses_the_objects_of_other_weights(pool: Cluster) -> None:
    options = {
        "schedulers": pool.get_schedulers(),
        "assume_fixed_weights": True,
        "timeout": 60,
    }
    keys = build_keys("a", str(MODEL_PATH))
    with closing(KvfleetL2Adapter("fixed", **options)) as writer:
        wait_until("the object is stored", lambda: store_values(writer, keys)[0])
    write_weights(2.0)
    with closing(KvfleetL2Adapter("fixed", **options)) as reader:
        with suppress(TimeoutError):
            wait_until(
                "the reader finds the object",
                lambda: read_values(reader, keys)[0],
                INDEX_TIMEOUT_SECONDS,
            )
        assert read_values(reader, keys) == [None]


def test_lmcache_misses_its_own_objects_after_a_change(pool: Cluster) -> None:
    keys = build_keys("a", str(MODEL_PATH))
    adapter = KvfleetL2Adapter(
        "own", True, schedulers=pool.get_schedulers(), timeout=60
    )
    assert store_values(adapter, keys) == [True]
    assert read_values(adapter, keys) == [b"four"]
    (MODEL_PATH / "model.safetensors").unlink()
    assert read_values(adapter, keys) == [None]
    adapter.close()


def test_lmcache_identifies_a_model_when_its_engine_registers(pool: Cluster) -> None:
    def start_adapter() -> KvfleetL2Adapter:
        adapter = KvfleetL2Adapter("start", True, schedulers=pool.get_schedulers())
        LayoutDescRegistry().register(str(MODEL_PATH), 1, Mock())
        return adapter

    adapters = [start_adapter()]
    write_weights(2.0)
    adapters += [start_adapter(), start_adapter()]
    old, new, equal = (
        adapter._get_model(str(MODEL_PATH)).compute_digest() for adapter in adapters
    )
    assert old != new == equal


def test_lmcache_keys_cover_the_revision(
    pool: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def compute_digest(commit_digits: str, namespace: str = "name") -> str:
        hub_cache = tmp_path / f"hub-{commit_digits}"
        for digit in commit_digits:
            snapshot = hub_cache / "models--owner--model/snapshots" / (digit * 40)
            snapshot.mkdir(parents=True, exist_ok=True)
        monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(hub_cache))
        with closing(
            KvfleetL2Adapter(namespace, True, schedulers=pool.get_schedulers())
        ) as adapter:
            return adapter._get_model("owner/model").compute_digest()

    assert compute_digest("a") == compute_digest("a")
    assert len(set(map(compute_digest, ["a", "b", "ab", "ab"]))) == 4
    # An engine without a pinned revision downloads the next commit, whatever `namespace` names.
    assert len({compute_digest(digits, "m@aaaaaaa") for digits in ["", "a", "ab"]}) == 3


@pytest.mark.parametrize("name", ["owner/model", "/absent/model"])
def test_lmcache_keys_cover_the_revision_without_a_hub_cache(
    pool: Cluster,
    config: VllmConfig,  # noqa: F811
    caplog: pytest.LogCaptureFixture,
    name: str,
) -> None:
    def register_engine(adapter: KvfleetL2Adapter, revision: str) -> list[str]:
        config.model_config.model, config.model_config.revision = name, revision
        model_name = get_dcp_decorated_model_name(config, build_cache_config())
        LayoutDescRegistry().register(model_name, 1, Mock())
        # A client finds its own puts before the schedulers' index has them.
        adapter._pool = writer._pool
        return build_keys("a", model_name)

    writer, reader = (
        KvfleetL2Adapter(
            "unreadable", True, schedulers=pool.get_schedulers(), timeout=60
        )
        for _ in range(2)
    )
    keys = register_engine(writer, "a" * 40)
    assert store_values(writer, keys) == [True]
    assert read_values(writer, keys) == [b"four"]
    for adapter in [reader, writer]:
        assert read_values(adapter, register_engine(adapter, "b" * 40)) == [None]
    assert "KvfleetLMCacheConnector" in caplog.text
