"""A small random model, and the servers that several test files start with it."""

import json
import shutil
import sys
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any

import torch
from answers import (
    Answer,
    complete,
)
from harness import (
    BLOCK_TOKENS,
    Cluster,
    Engine,
    build_adapter_config,
    build_pool_connector_config,
    divide_cores,
    download_model,
    find_free_port,
    start_engines,
    start_process,
    wait_until,
)
from peers import is_listening
from safetensors.torch import save_file
from transformers import (
    AutoModelForCausalLM,
    LlamaConfig,
)

# Without vLLM's own prefix cache, every hit comes from the pool.
FLAGS = ["--no-enable-prefix-caching", "--max-model-len", 1024]
# No request is refused or times out on a slow machine.
CLUSTER_FLAGS = [
    "--set=requests.first_token_target=120s",
    "--set=requests.base_timeout=600s",
    "--set=requests.token_interval_target=10s",
    "--set=worker.engine_timeout=120s",
]
PROMPT = list(range(1000, 1000 + 2 * BLOCK_TOKENS + 9))
HIDDEN_SIZE = 256
# The large weights make every answer depend strongly on the cached blocks.
MODEL_CONFIG = LlamaConfig(
    vocab_size=49152,
    hidden_size=HIDDEN_SIZE,
    intermediate_size=512,
    num_hidden_layers=3,
    num_attention_heads=4,
    num_key_value_heads=2,
    max_position_embeddings=1024,
    initializer_range=0.1,
)
# One thread is enough for this model.
CORE_SETS = [cores[:1] for cores in divide_cores(2)]


def create_model(directory: Path, seed: int = 1) -> Path:
    """Save random weights with the usual model's tokenizer."""
    torch.manual_seed(seed)
    path = directory / "model"
    AutoModelForCausalLM.from_config(MODEL_CONFIG).save_pretrained(path)
    for name in ["tokenizer.json", "tokenizer_config.json"]:
        shutil.copy(download_model() / name, path)
    return path


def write_adapter(directory: Path, seed: int) -> None:
    torch.manual_seed(seed)
    directory.mkdir(exist_ok=True)
    config = {"r": 8, "lora_alpha": 8, "target_modules": ["v_proj"]}
    (directory / "adapter_config.json").write_text(json.dumps(config))
    module = "base_model.model.model.layers.0.self_attn.v_proj"
    weights = {
        f"{module}.lora_A.weight": torch.randn(8, HIDDEN_SIZE) / 5,
        f"{module}.lora_B.weight": torch.randn(HIDDEN_SIZE // 2, 8) / 5,
    }
    save_file(weights, directory / "adapter_model.safetensors")


def wait_for_hit(engine: Engine, salt: str, **options: Any) -> Answer:
    wait_until(
        "the prompt is cached",
        lambda: (
            complete(engine, PROMPT, salt, **options).cached_tokens == 2 * BLOCK_TOKENS
        ),
    )
    return complete(engine, PROMPT, salt, **options)


def build_writer_and_reader_configs(pool: Cluster) -> list[dict[str, Any]]:
    config = build_pool_connector_config(pool)
    return [config, config | {"kv_role": "kv_consumer"}]


def start_lora_engines(
    directory: Path, configs: list[dict[str, Any]]
) -> AbstractContextManager[list[Engine]]:
    path = directory / "adapter"
    write_adapter(path, 1)
    return start_engines(
        directory,
        configs,
        CORE_SETS,
        12,
        [*FLAGS, "--enable-lora", "--lora-modules", f"adapter={path}"],
        {"VLLM_SERVER_DEV_MODE": "1", "VLLM_ALLOW_RUNTIME_LORA_UPDATING": "1"},
        model=create_model(directory),
    )


@contextmanager
def start_lmcache_server(
    pool: Cluster,
    log_path: Path,
    port: int | None = None,
    memory_flags=("--l1-size-gb", 1),
) -> Iterator[dict[str, Any]]:
    """Yield the configuration of LMCache's own connector for a server whose L2 tier is `pool`."""
    port = port or find_free_port()
    command = [
        *(
            sys.executable,
            "-m",
            "lmcache.cli.main",
            "server",
            "--host",
            "127.0.0.1",
            "--port",
            port,
        ),
        *("--http-host", "127.0.0.1", "--http-port", find_free_port()),
        *("--eviction-policy", "LRU"),
        *("--disable-metrics", "--l2-adapter", build_adapter_config(pool)),
        *memory_flags,
    ]
    with start_process(command, log_path) as server:
        server.wait_until_ready(lambda: is_listening(port))
        yield {
            "kv_connector": "LMCacheMPConnector",
            "kv_connector_module_path": "lmcache.integration.vllm.lmcache_mp_connector",
            "kv_role": "kv_both",
            "kv_connector_extra_config": {
                "lmcache.mp.host": "tcp://127.0.0.1",
                "lmcache.mp.port": port,
            },
        }
