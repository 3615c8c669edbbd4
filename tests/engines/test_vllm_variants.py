"""Engine configurations that each need their own servers."""

import itertools
import json
import os
import re
import shutil
import sys
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import openai
import pytest
import torch
from answers import (
    Answer,
    complete,
    delete_salt,
    reload_weights,
    reset_caches,
    wait_for_saves,
)
from crashing_worker import DEVICE_FAULT_TOKEN, FATAL_TOKEN
from harness import (
    BLOCK_TOKENS,
    MODEL,
    Cluster,
    Engine,
    build_adapter_config,
    build_pool_connector_config,
    divide_cores,
    download_model,
    find_free_port,
    is_healthy,
    open_request,
    post_json,
    start_engines,
    start_process,
    start_vllm_cluster,
    tokenize_documents,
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


@pytest.fixture
def even_head_model(tmp_path: Path) -> Path:
    """Two ranks cannot divide SmolLM2's 9 heads. TENSOR_PARALLEL_MODEL may name a real model's directory."""
    return Path(os.environ.get("TENSOR_PARALLEL_MODEL") or create_model(tmp_path))


def test_the_pool_connector_with_two_ranks(
    pool: Cluster, tmp_path: Path, even_head_model: Path
) -> None:
    with start_engines(
        tmp_path,
        build_writer_and_reader_configs(pool),
        CORE_SETS,
        32,
        [*FLAGS, "--tensor-parallel-size", 2],
        {"VLLM_CPU_OMP_THREADS_BIND": "|".join(str(core) for (core,) in CORE_SETS)},
        model=even_head_model,
    ) as (writer, reader):
        with wait_for_saves(pool, 4):
            expected = complete(writer, PROMPT, "ranks", 32)
        wait_for_hit(reader, "ranks", max_tokens=32).assert_matches(expected)


def test_a_cluster_with_two_ranks_answers_like_one_rank(
    tmp_path: Path, even_head_model: Path
) -> None:
    with (
        start_vllm_cluster(
            tmp_path,
            *CLUSTER_FLAGS,
            cache_blocks=32,
            engine_flags=["--max-model-len", 1024, "--tensor-parallel-size", 2],
            model=even_head_model,
        ) as cluster,
        start_engines(
            tmp_path, [None], CORE_SETS[:1], 32, FLAGS, model=even_head_model
        ) as (reference,),
    ):
        tokens = tokenize_documents(reference.url)
        for offset, length in itertools.product(range(0, 5000, 1000), [300, 600]):
            body = {
                "prompt": tokens[offset:][:length],
                "temperature": 0,
                "max_tokens": 16,
            }
            answer, expected = (
                post_json(f"{url}/v1/completions", body)
                for url in [cluster.get_url(), reference.url]
            )
            assert answer["choices"][0]["text"] == expected["choices"][0]["text"]
        log = (cluster.directory / "logs/decode-0-engine.log").read_text()
        for rank in range(2):
            assert len(re.findall(rf"TP{rank}.* Loaded 2 of 2 blocks", log)) == 10


@pytest.fixture(scope="module", params=["prefill", "decode"])
def crash_outcomes(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> dict[int, tuple[str, int, int]]:
    """Return each fatal token's error code, its crash count and the next answer's token count."""
    role, directory = request.param, tmp_path_factory.mktemp("crash")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)
        with start_vllm_cluster(
            directory,
            *(f"--{role}", 4, *CLUSTER_FLAGS),
            cache_blocks=4,
            engine_flags=["--worker-cls", "crashing_worker.CrashingWorker"],
            model=create_model(directory),
        ) as cluster:
            # The client keeps its default retries, which would crash further engines.
            client = openai.OpenAI(base_url=f"{cluster.get_url()}/v1", api_key="unused")
            engines, outcomes = cluster.read_manifest()["engines"], {}
            for token in (FATAL_TOKEN, DEVICE_FAULT_TOKEN):
                engines = [engine for engine in engines if is_healthy(engine["url"])]
                # Only the decode engine gets the tokens after the last full block.
                prompt = [token, *PROMPT] if role == "prefill" else [*PROMPT, token]
                with pytest.raises(openai.APIStatusError) as failure:
                    client.completions.create(model=MODEL, prompt=prompt)
                answer = client.completions.create(
                    model=MODEL, prompt=PROMPT, max_tokens=1
                )
                # The error can precede the end of the engine.
                wait_until("an engine has crashed", partial(count_crashes, engines))
                outcomes[token] = (
                    failure.value.code,
                    count_crashes(engines),
                    answer.usage.completion_tokens,
                )
            return outcomes


def count_crashes(engines: list[dict[str, Any]]) -> int:
    return sum(not is_healthy(engine["url"]) for engine in engines)


def test_a_request_stops_after_it_has_crashed_two_engines(crash_outcomes) -> None:
    assert crash_outcomes[DEVICE_FAULT_TOKEN] == ("engine_failed", 2, 1)


def test_a_request_that_raises_an_input_error_crashes_one_engine(
    crash_outcomes,
) -> None:
    assert crash_outcomes[FATAL_TOKEN] == ("engine_failed", 1, 1)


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


def test_a_lora_adapter_is_shared_until_its_files_change(
    pool: Cluster, tmp_path: Path
) -> None:
    path = tmp_path / "adapter"
    with start_lora_engines(tmp_path, build_writer_and_reader_configs(pool)) as (
        writer,
        reader,
    ):
        original = complete(writer, PROMPT, "lora", model="adapter")
        wait_for_hit(reader, "lora", model="adapter").assert_matches(original)
        write_adapter(path, 2)
        body = {"lora_name": "adapter", "lora_path": str(path), "load_inplace": True}
        open_request(f"{reader.url}/v1/load_lora_adapter", body).close()
        expected = complete(reader, PROMPT, "uncached", model="adapter")
        assert expected.token_ids != original.token_ids
        complete(reader, PROMPT, "lora", model="adapter").assert_matches(expected)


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


@contextmanager
def start_lmcache_engines(
    pool: Cluster, directory: Path, is_eager: bool = False, **overrides: str
) -> Iterator[list[Engine]]:
    """Each of the two engines has its own LMCache server, so they share only the pool."""
    with (
        start_lmcache_server(pool, directory / "lmcache-writer.log") as writer,
        start_lmcache_server(pool, directory / "lmcache-reader.log") as reader,
    ):
        configs = [writer | overrides, reader | overrides]
        for config in configs:
            config["kv_connector_extra_config"]["lmcache.mp.eager_prefetch"] = is_eager
        with start_lora_engines(directory, configs) as engines:
            yield engines


@pytest.mark.parametrize("is_eager", [False, True])
def test_lmcache_separates_adapters_and_resets(
    pool: Cluster, tmp_path: Path, is_eager: bool
) -> None:
    with start_lmcache_engines(
        pool,
        tmp_path,
        is_eager,
        kv_connector="KvfleetLMCacheConnector",
        kv_connector_module_path="kvfleet.vllm.lmcache",
    ) as (writer, reader):
        for options in [{}, {"model": "adapter"}]:
            with wait_for_saves(pool, 1):
                expected = complete(writer, PROMPT, "lmcache", **options)
            answer = complete(reader, PROMPT, "lmcache", **options)
            assert (expected.cached_tokens, answer.cached_tokens) == (
                0,
                2 * BLOCK_TOKENS,
            )
            answer.assert_matches(expected)
        reset_caches(reader)
        assert complete(reader, PROMPT, "lmcache").cached_tokens == 0
        delete_salt(pool, "lmcache")
        assert complete(writer, PROMPT, "lmcache").cached_tokens == 0
        wait_for_hit(writer, "lmcache")
        reload_weights(writer, create_model(tmp_path / "next", seed=2))
        assert complete(writer, PROMPT, "lmcache").cached_tokens == 0


def test_the_pool_does_not_mix_adapters_of_the_stock_lmcache_connector(
    pool: Cluster, tmp_path: Path
) -> None:
    with start_lmcache_engines(pool, tmp_path) as (writer, reader):
        block_count = pool.count_blocks()
        adapter_answer = complete(writer, PROMPT, "stock", model="adapter")
        log_path = tmp_path / "lmcache-writer.log"
        wait_until(
            "the block is stored, or its lookup and its store are refused",
            lambda: (
                pool.count_blocks() > block_count
                or log_path.read_text().count("KvfleetLMCacheConnector") >= 2
            ),
        )
        expected = complete(reader, PROMPT, "uncached")
        assert expected.token_ids != adapter_answer.token_ids
        complete(reader, PROMPT, "stock").assert_matches(expected)
        assert pool.count_blocks() == block_count
