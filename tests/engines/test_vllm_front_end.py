"""What the pool connector must learn from outside its engine's scheduler, on real servers."""

import base64
import io
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
import torch
from answers import complete, delete_salt
from harness import (
    Cluster,
    Engine,
    build_connector_config,
    download_model,
    pause_processes,
    post_json,
    start_engines,
    wait_until,
)
from PIL import Image
from safetensors.torch import load_file, save_file
from small_engines import CORE_SETS, FLAGS, MODEL_CONFIG, PROMPT, wait_for_hit
from transformers import (
    AutoTokenizer,
    CLIPImageProcessor,
    CLIPVisionConfig,
    LlavaConfig,
    LlavaForConditionalGeneration,
    LlavaProcessor,
)

API_KEY = "key-of-the-engines"
IMAGE_TOKEN = "<repo_name>"
IMAGE_SIZE, PATCH_SIZE = 32, 8


def create_image_model(directory: Path) -> Path:
    tokenizer = AutoTokenizer.from_pretrained(download_model())
    vision = CLIPVisionConfig(
        hidden_size=64,
        intermediate_size=64,
        num_hidden_layers=2,
        num_attention_heads=1,
        image_size=IMAGE_SIZE,
        patch_size=PATCH_SIZE,
    )
    config = LlavaConfig(
        vision_config=vision,
        text_config=MODEL_CONFIG,
        image_token_index=tokenizer.convert_tokens_to_ids(IMAGE_TOKEN),
    )
    torch.manual_seed(1)
    LlavaForConditionalGeneration(config).save_pretrained(path := directory / "model")
    # vLLM expects the names of an earlier version of `transformers`.
    weights = load_file(path / "model.safetensors")
    save_file(
        {
            name.replace("tower.", "tower.vision_model."): tensor.clone()
            for name, tensor in weights.items()
        },
        path / "model.safetensors",
    )
    LlavaProcessor(
        CLIPImageProcessor(size={"shortest_edge": IMAGE_SIZE}, crop_size=IMAGE_SIZE),
        tokenizer,
        patch_size=PATCH_SIZE,
        vision_feature_select_strategy="default",
        num_additional_image_tokens=1,
        image_token=IMAGE_TOKEN,
        chat_template="{{ messages[0].content | replace('<image>', '<repo_name>') }}",
    ).save_pretrained(path)
    return path


@pytest.fixture(scope="module")
def engines(
    pool: Cluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[list[Engine]]:
    directory = tmp_path_factory.mktemp("engines")
    config = build_connector_config(
        "KvfleetPoolConnector", schedulers=pool.get_schedulers(), api_key=API_KEY
    )
    flags = [
        *FLAGS,
        "--trust-request-mm-kwargs",
        "--middleware=foreign_code.FastClock",
        "--worker-extension-cls=foreign_code.MemoryAccess",
    ]
    # vLLM imports this module with the model. It needs torchvision, of which conda-forge has no build.
    (directory / "sitecustomize.py").write_text(
        "import sys, unittest.mock\n"
        "sys.modules['transformers.models.pixtral.image_processing_pixtral'] = unittest.mock.Mock()"
    )
    paths = directory, Path(__file__).parent, os.environ.get("PYTHONPATH", "")
    environment = {
        "PYTHONPATH": os.pathsep.join(map(str, paths)),
        "VLLM_SERVER_DEV_MODE": "1",
    }
    model = create_image_model(directory)
    with start_engines(
        directory, [config] * 2, CORE_SETS, 12, flags, environment, model
    ) as started:
        yield started


def describe_image(
    engine: Engine, color: str, uuid: str | None, **fields
) -> tuple[int, list[float]]:
    """Return the number of cached tokens, and the answer's log probabilities."""
    Image.new("RGB", (IMAGE_SIZE,) * 2, color).save(file := io.BytesIO(), "PNG")
    url = f"data:image/png;base64,{base64.b64encode(file.getvalue()).decode()}"
    content = [
        {"type": "image_url", "image_url": {"url": url}, "uuid": uuid},
        {"type": "text", "text": "word " * 250},
    ]
    body = {
        "messages": [{"role": "user", "content": content}],
        "max_tokens": 2,
        "temperature": 0,
        "logprobs": True,
    }
    answer = post_json(f"{engine.url}/v1/chat/completions", body | fields)
    entries = answer["choices"][0]["logprobs"]["content"]
    cached_tokens = answer["usage"]["prompt_tokens_details"]["cached_tokens"]
    return cached_tokens, [entry["logprob"] for entry in entries]


@pytest.mark.parametrize(
    ("uuid", "fields"),
    [("a" * 64, {}), ("name", {"media_io_kwargs": {"image": {"image_mode": "RGB"}}})],
    ids=["like a hash", "with options"],
)
def test_images_with_one_uuid_share_no_blocks(
    engines: list[Engine], uuid: str, fields: dict
) -> None:
    writer, reader = engines
    describe_image(writer, "red", uuid, **fields)
    # An image without a `uuid` is shared, and its blocks are saved after the previous request's.
    _, expected = describe_image(writer, "blue", None, **fields)
    wait_until(
        "the image hits", lambda: describe_image(reader, "blue", None, **fields)[0]
    )
    assert describe_image(reader, "blue", uuid, **fields) == (
        0,
        pytest.approx(expected, abs=1e-4),
    )


def test_a_deletion_covers_a_request_from_a_fast_clock(
    pool: Cluster, engines: list[Engine]
) -> None:
    writer, reader = engines
    complete(writer, PROMPT[:1], "earlier")
    children = psutil.Process(writer.process.child.pid).children()
    with ThreadPoolExecutor() as executor:
        with pause_processes([child.pid for child in children]):
            answer = executor.submit(complete, writer, PROMPT, "deleted")
            time.sleep(3)
            delete_salt(pool, "deleted")
            time.sleep(1)
        answer.result()
    complete(writer, PROMPT, "later")
    wait_for_hit(reader, "later")
    assert complete(reader, PROMPT, "deleted").cached_tokens == 0


def test_the_log_has_no_api_key(engines: list[Engine]) -> None:
    log = engines[0].process.log_path.read_text()
    assert "kv_connector_extra_config" in log and API_KEY not in log


def test_weights_that_an_extension_has_changed_share_no_blocks(
    engines: list[Engine],
) -> None:
    """`engines[0]` has other weights afterwards."""
    changed, unchanged = engines
    expected = wait_for_hit(unchanged, "shared")
    post_json(f"{changed.url}/collective_rpc", {"method": "negate_embeddings"})
    answer = complete(changed, PROMPT, "shared")
    assert answer.cached_tokens == 0 and answer.token_ids != expected.token_ids


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")
def test_a_deletion_erases_the_memory_of_an_engine(
    pool: Cluster, engines: list[Engine]
) -> None:
    url = f"{engines[1].url}/collective_rpc"
    post_json(url, {"method": "copy_cache"})
    complete(engines[1], PROMPT[::-1], "erased")
    delete_salt(pool, "erased")
    assert post_json(url, {"method": "count_new_cache_values"})["results"] in (
        [0],
        ["0"],
    )
