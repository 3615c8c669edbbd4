"""Engines with two tensor-parallel ranks."""

import itertools
import os
import re
from pathlib import Path

import pytest
from answers import (
    complete,
    wait_for_saves,
)
from harness import (
    Cluster,
    post_json,
    start_engines,
    start_vllm_cluster,
    tokenize_documents,
)
from small_engines import (
    CLUSTER_FLAGS,
    CORE_SETS,
    FLAGS,
    PROMPT,
    build_writer_and_reader_configs,
    create_model,
    wait_for_hit,
)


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
