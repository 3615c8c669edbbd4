"""Two models with different tokenizers and block sizes, and a LoRA adapter, behind one gateway."""

import gzip
import json
import os
import shutil
import subprocess
import time
import urllib.error
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from unittest.mock import MagicMock

import pytest
import torch
from conversations import get_engine
from harness import (
    BINARY,
    BLOCK_TOKENS,
    MODEL,
    REPOSITORY,
    build_connector_config,
    get_text,
    post_json,
    start_engines,
    start_process,
    start_vllm_cluster,
    wait_until,
)
from kvfleet.vllm import frontend_adapters
from small_engines import (
    CLUSTER_FLAGS,
    CORE_SETS,
    FLAGS,
    MODEL_CONFIG,
    create_model,
    write_adapter,
)
from transformers import AutoModelForCausalLM, LlamaConfig
from vllm.lora.request import LoRARequest

ADAPTER, SECOND_MODEL, SECOND_ALIAS = "adapter", "second", "second-alias"
CHAT = {
    "messages": [{"role": "user", "content": "The tenant pays 2048 a month. " * 40}],
    "temperature": 0,
    "max_tokens": 8,
    "ignore_eos": True,
    "return_token_ids": True,
}


@dataclass
class Fleet:
    gateway_url: str
    # For each name, a server that has it.
    engine_urls: dict[str, str]


def create_second_model(directory: Path) -> Path:
    """Save random weights with fewer layers, GPT-2's tokenizer and a template of their own."""
    torch.manual_seed(2)
    changes = {"vocab_size": 50257, "num_hidden_layers": 2}
    config = LlamaConfig(**MODEL_CONFIG.to_dict() | changes)
    AutoModelForCausalLM.from_config(config).save_pretrained(directory)
    asset = REPOSITORY / "crates/gateway/assets/gpt2-tokenizer.json.gz"
    (directory / "tokenizer.json").write_bytes(gzip.decompress(asset.read_bytes()))
    tokenizer_config = {
        "tokenizer_class": "PreTrainedTokenizerFast",
        "eos_token": "<|endoftext|>",
        "chat_template": "{% for m in messages %}Q: {{ m.content }}\n{% endfor %}A:",
    }
    (directory / "tokenizer_config.json").write_text(json.dumps(tokenizer_config))
    return directory


def can_answer(url: str, model: str) -> bool:
    with suppress(urllib.error.HTTPError):
        return bool(post_json(f"{url}/v1/completions", {"model": model, "prompt": "a"}))
    return False


@pytest.fixture(scope="module")
def fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    directory = tmp_path_factory.mktemp("models")
    adapter_path = directory / "adapter"
    write_adapter(adapter_path, 1)
    second_model = create_second_model(directory / "second")
    first_cluster = start_vllm_cluster(
        directory,
        *CLUSTER_FLAGS,
        *("--schedulers", 1, "--dram-capacity", "100MB"),
        cache_blocks=12,
        engine_flags=[
            *FLAGS,
            *("--enable-lora", "--lora-modules", f"{ADAPTER}={adapter_path}"),
        ],
        model=create_model(directory),
    )
    second_engines = start_engines(
        directory,
        [build_connector_config("KvfleetWorkerConnector")] * 2,
        CORE_SETS,
        12,
        [
            *FLAGS,
            "--middleware=kvfleet.vllm.frontend.Frontend",
            *("--served-model-name", SECOND_MODEL, SECOND_ALIAS),
        ],
        model=second_model,
    )
    with ExitStack() as stack:
        with ThreadPoolExecutor() as executor:
            cluster, engines = executor.map(
                stack.enter_context, [first_cluster, second_engines]
            )
        config_path = directory / "second.toml"
        command = [BINARY, "describe-engine", "--engine-url", engines[0].url]
        config_path.write_bytes(
            subprocess.check_output([*command, "--dram-capacity=100MB", *CLUSTER_FLAGS])
        )
        workers = [
            stack.enter_context(
                start_process(
                    [
                        *(BINARY, "worker", "--role", role, "--config", config_path),
                        *("--engine-url", engine.url, "--name", f"second-{role}"),
                        *("--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0"),
                        *("--schedulers", *cluster.get_schedulers()),
                    ],
                    directory / f"second-{role}.log",
                )
            )
            for role, engine in zip(["prefill", "decode"], engines, strict=True)
        ]
        for worker in workers:
            worker.wait_until_ready(lambda: can_answer(cluster.get_url(), SECOND_MODEL))
        # The engines must keep the weights that the keys name.
        shutil.rmtree(adapter_path)
        first_url = get_engine(cluster, *cluster.get_nodes("prefill"))["url"]
        yield Fleet(
            cluster.get_url(),
            dict.fromkeys([MODEL, ADAPTER], first_url)
            | dict.fromkeys([SECOND_MODEL, SECOND_ALIAS], engines[0].url),
        )


def request_chat(url: str, model: str, salt: str, **options: Any) -> tuple[Any, int]:
    """Return the ids and the text of the answer, and its cached tokens."""
    body = CHAT | {"model": model, "cache_salt": salt} | options
    response = post_json(f"{url}/v1/chat/completions", body)
    (choice,) = response["choices"]
    answer = [response["prompt_token_ids"], choice["token_ids"]]
    details = response["usage"]["prompt_tokens_details"] or {}
    return [*answer, choice["message"]["content"]], details.get("cached_tokens", 0)


def test_every_name_is_listed(fleet: Fleet) -> None:
    models = json.loads(get_text(f"{fleet.gateway_url}/v1/models"))["data"]
    parents = {model["id"]: model["parent"] for model in models}
    assert parents == dict.fromkeys(fleet.engine_urls) | {ADAPTER: MODEL}
    assert len({model["kvfleet"]["bytes_per_token"] for model in models}) == 2


def test_each_name_equals_its_own_engine_and_shares_no_block(fleet: Fleet) -> None:
    url, salt, answers = fleet.gateway_url, os.urandom(8).hex(), {}
    for model in [MODEL, ADAPTER, SECOND_MODEL]:
        answers[model], _ = request_chat(fleet.engine_urls[model], model, salt)
        assert request_chat(url, model, salt) == (answers[model], 0)
        wait_until(
            "the prompt is cached",
            lambda model=model: request_chat(url, model, salt)[1] >= 2 * BLOCK_TOKENS,
        )
        assert request_chat(url, model, salt)[0] == answers[model]
    assert answers[MODEL][0] == answers[ADAPTER][0] != answers[SECOND_MODEL][0]
    assert answers[MODEL][1] != answers[ADAPTER][1]
    answer, cached_tokens = request_chat(url, SECOND_ALIAS, salt)
    assert answer == answers[SECOND_MODEL] and cached_tokens >= 2 * BLOCK_TOKENS


def test_an_adapter_applies_to_structured_output(fleet: Fleet) -> None:
    options = {"structured_outputs": {"regex": "[a-z ]{200}"}}
    engine_url = fleet.engine_urls[ADAPTER]
    actual, expected, base = (
        request_chat(url, model, "grammar", **options)[0]
        for url, model in [
            (fleet.gateway_url, ADAPTER),
            (engine_url, ADAPTER),
            (engine_url, MODEL),
        ]
    )
    assert actual == expected != base


def test_an_adapter_is_identified_by_contents_that_cannot_change(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    state = MagicMock()
    config = state.vllm_config.lora_config
    config.compute_hash.return_value, config.max_cpu_loras = "", 3
    state.openai_serving_models.lora_requests = adapters = {}
    for name, seed in [("first", 1), ("copy", 1), ("other", 2)]:
        write_adapter(tmp_path / name, seed)
        adapters[name] = LoRARequest(name, 1, str(tmp_path / name))
    with pytest.raises(ValueError, match="unchanged since the engine started"):
        frontend_adapters.describe_adapters(state)
    monkeypatch.setattr(frontend_adapters, "_IMPORT_TIME", time.time_ns())
    digests = frontend_adapters.describe_adapters(state)
    assert digests["first"] == digests["copy"] != digests["other"]
    config.max_cpu_loras = 2
    with pytest.raises(ValueError, match="--max-cpu-loras is 2"):
        frontend_adapters.describe_adapters(state)
    monkeypatch.setenv("VLLM_ALLOW_RUNTIME_LORA_UPDATING", "1")
    with pytest.raises(ValueError, match="VLLM_ALLOW_RUNTIME_LORA_UPDATING"):
        frontend_adapters.describe_adapters(state)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="Known issue: neither workers nor schedulers know how many adapters fit in a batch",
)
def test_an_engine_whose_batch_cannot_hold_its_adapters_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Plans assume that a request can join any batch, but vLLM queues it behind the other adapter's."""
    state = MagicMock()
    config = state.vllm_config.lora_config
    config.compute_hash.return_value, config.max_cpu_loras, config.max_loras = "", 2, 1
    write_adapter(tmp_path / "adapter", 1)
    state.openai_serving_models.lora_requests = {
        name: LoRARequest(name, index, str(tmp_path / "adapter"))
        for index, name in enumerate(["first", "second"], 1)
    }
    monkeypatch.setattr(frontend_adapters, "_IMPORT_TIME", time.time_ns())
    with pytest.raises(ValueError, match="--max-loras"):
        frontend_adapters.describe_adapters(state)
