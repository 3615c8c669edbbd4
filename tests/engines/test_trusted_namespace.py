"""An SGLang back end that starts with an unchanged `namespace` after its model's weights were replaced."""

from contextlib import suppress
from pathlib import Path

import pytest
import torch
from harness import Cluster, wait_until
from safetensors.torch import save_file
from test_sglang import get_token_indices
from test_sglang_server import MockScheduler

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
