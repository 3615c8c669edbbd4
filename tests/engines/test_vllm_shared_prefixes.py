"""Readers of one document share its blocks in the memory of a real decode engine."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conversations import compare_answer, get_engine, stream_answer
from harness import BLOCK_TOKENS, read_documents, read_metric, start_vllm_cluster

CACHE_BLOCKS = 24
READER_COUNT = 8
OPTIONS = {"max_tokens": 48, "min_tokens": 48}


def test_more_readers_run_than_unshared_memory_holds(tmp_path: Path) -> None:
    with start_vllm_cluster(
        tmp_path,
        *("--prefill", 1, "--decode", 1, "--schedulers", 1),
        *("--dram-capacity", "400MB"),
        *("--set", "requests.first_token_target=120s"),
        *("--set", "requests.token_interval_target=10s"),
        *("--set", "requests.base_timeout=5m"),
        cache_blocks=CACHE_BLOCKS,
        engine_flags=["--max-model-len", 1024],
    ) as cluster:
        prefill_url, decode_url = (
            get_engine(cluster, cluster.get_nodes(role)[0])["url"]
            for role in ("prefill", "decode")
        )
        document = read_documents()[0][:2600]
        running_counts = []
        barrier = threading.Barrier(READER_COUNT)

        def ask_question(index: int):
            def sample_running_count() -> None:
                if index == 0:
                    count = read_metric(decode_url, "vllm:num_requests_running")
                    running_counts.append(count)

            content = f"{document}\n\nName {index + 2} facts of this text."
            barrier.wait()
            return stream_answer(
                cluster.get_url(),
                [{"role": "user", "content": content}],
                sample_running_count,
                # Only a deadline beyond the latency targets permits admission on credit.
                deadline_seconds=1000,
                **OPTIONS,
            )

        with ThreadPoolExecutor(READER_COUNT) as executor:
            answers = list(executor.map(ask_question, range(READER_COUNT)))

        prompt_blocks = -(-len(answers[0].prompt_token_ids) // BLOCK_TOKENS)
        unshared_count = CACHE_BLOCKS // prompt_blocks
        print(f"{max(running_counts)} ran at once; {unshared_count} fit unshared")
        assert max(running_counts) > unshared_count
        assert read_metric(decode_url, "vllm:num_preemptions_total") == 0
        salt = os.urandom(8).hex()
        for answer in answers:
            verdict = compare_answer(prefill_url, answer, cache_salt=salt, **OPTIONS)
            assert verdict in ("equal", "near tie")
