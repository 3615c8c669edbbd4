"""LoRA reloads and embeddings in real vLLM servers, with the pool's connector and with LMCache's."""

import base64
import io
import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch
from answers import complete, delete_salt, wait_for_saves
from harness import (
    Cluster,
    Engine,
    build_pool_connector_config,
    get_text,
    open_request,
    post_json,
    start_engines,
    wait_until,
)
from small_engines import (
    CORE_SETS,
    FLAGS,
    HIDDEN_SIZE,
    PROMPT,
    create_model,
    start_lmcache_server,
    wait_for_hit,
    write_adapter,
)

CONNECTORS = ["pool", "lmcache"]


@pytest.fixture(scope="module")
def engines(
    pool: Cluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[dict[str, Engine]]:
    directory = tmp_path_factory.mktemp("engines")
    with start_lmcache_server(pool, directory / "lmcache.log") as lmcache_config:
        lmcache_config["kv_connector"] = "KvfleetLMCacheConnector"
        lmcache_config["kv_connector_module_path"] = "kvfleet.vllm.lmcache"
        flags = ["--enable-lora", "--enable-prompt-embeds", "--max-num-seqs", 1]
        with start_engines(
            directory,
            [build_pool_connector_config(pool), lmcache_config],
            CORE_SETS,
            12,
            [*FLAGS, *flags],
            {"VLLM_ALLOW_RUNTIME_LORA_UPDATING": "1"},
            model=create_model(directory),
        ) as started:
            yield dict(zip(CONNECTORS, started, strict=True))


@pytest.fixture(params=CONNECTORS)
def engine(engines: dict[str, Engine], request: pytest.FixtureRequest) -> Engine:
    return engines[request.param]


def load_adapter(engine: Engine, path: Path) -> None:
    body = {"lora_name": "adapter", "lora_path": str(path), "load_inplace": True}
    open_request(f"{engine.url}/v1/load_lora_adapter", body).close()


def test_a_deletion_covers_the_blocks_of_an_adapter(
    pool: Cluster, engine: Engine, tmp_path: Path
) -> None:
    """This test comes first, because it needs an empty pool."""
    write_adapter(tmp_path, 1)
    load_adapter(engine, tmp_path)
    with wait_for_saves(pool, 1):
        complete(engine, PROMPT, "deleted", model="adapter")
    delete_salt(pool, "deleted")
    wait_until("the pool is empty", lambda: pool.count_blocks() == 0)


def test_a_request_before_a_reload_does_not_poison_the_new_weights(
    engine: Engine, tmp_path: Path
) -> None:
    write_adapter(tmp_path, 1)
    load_adapter(engine, tmp_path)
    write_adapter(tmp_path, 2)
    old_answer = complete(engine, PROMPT, "reload", model="adapter")
    # Saves start in order, so this waits for the adapter's too.
    wait_for_hit(engine, "reload")
    load_adapter(engine, tmp_path)
    expected = complete(engine, PROMPT, "uncached", model="adapter")
    assert expected.token_ids != old_answer.token_ids
    complete(engine, PROMPT, "reload", model="adapter").assert_matches(expected)


def count_requests(engine: Engine) -> int:
    """Return how many requests the engine's scheduler has received, from one scrape."""
    names = "num_requests_waiting|num_requests_running|request_success_total"
    samples = re.findall(
        rf"^vllm:(?:{names}){{.*}} (\S+)$",
        get_text(f"{engine.url}/metrics"),
        re.MULTILINE,
    )
    return round(sum(map(float, samples)))


def test_a_queued_request_does_not_poison_the_old_path(
    engine: Engine, tmp_path: Path
) -> None:
    old_path, new_path = tmp_path / "old", tmp_path / "new"
    write_adapter(old_path, 1)
    write_adapter(new_path, 2)
    load_adapter(engine, old_path)
    expected = wait_for_hit(engine, "reference", model="adapter")
    # These answers occupy the engine's only slot until their connection closes.
    body = {
        "prompt": [[7]] * 200,
        "max_tokens": 1000,
        "ignore_eos": True,
        "stream": True,
    }
    request_count = count_requests(engine) + 200
    with ThreadPoolExecutor() as executor:
        with open_request(f"{engine.url}/v1/completions", body):
            wait_until(
                "the slot is taken", lambda: count_requests(engine) >= request_count
            )
            queued = executor.submit(
                complete, engine, PROMPT, "queued", model="adapter"
            )
            wait_until(
                "the request is queued", lambda: count_requests(engine) > request_count
            )
            load_adapter(engine, new_path)
        assert queued.result().token_ids != expected.token_ids
    wait_for_hit(engine, "queued", model="adapter").assert_matches(queued.result())
    load_adapter(engine, old_path)
    # The pool has blocks for the second salt, whose load now fails.
    for salt in ["queued", "reference"]:
        complete(engine, PROMPT, salt, model="adapter").assert_matches(expected)


def test_embeddings_do_not_hit_the_blocks_of_others(engine: Engine) -> None:
    def complete_embeddings(seed: int, salt: str) -> str:
        torch.manual_seed(seed)
        encoded = io.BytesIO()
        torch.save(torch.randn(len(PROMPT), HIDDEN_SIZE) / 10, encoded)
        body = {"temperature": 0, "cache_salt": salt, "ignore_eos": True}
        body["prompt_embeds"] = base64.b64encode(encoded.getvalue()).decode()
        return post_json(f"{engine.url}/v1/completions", body)["choices"][0]["text"]

    complete_embeddings(1, "embeddings")
    wait_for_hit(engine, "embeddings")
    assert complete_embeddings(2, "embeddings") == complete_embeddings(2, "other")
