"""LoRA adapters with the pool connector and with LMCache."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from answers import (
    complete,
    delete_salt,
    reload_weights,
    reset_caches,
    wait_for_saves,
)
from harness import (
    BLOCK_TOKENS,
    Cluster,
    Engine,
    open_request,
    wait_until,
)
from small_engines import (
    PROMPT,
    build_writer_and_reader_configs,
    create_model,
    start_lmcache_server,
    start_lora_engines,
    wait_for_hit,
    write_adapter,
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
