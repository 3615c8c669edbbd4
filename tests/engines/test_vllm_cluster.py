"""`kvfleet up --engine vllm`: the gateway, the scheduler, the pool and real engines."""

import os
import signal
from collections.abc import Iterator
from contextlib import ExitStack

import openai
import pytest
from conversations import (
    compare_answer,
    get_engine,
    list_engine_processes,
    read_state,
    stream_answer,
)
from harness import (
    BLOCK_TOKENS,
    Cluster,
    is_healthy,
    pause_processes,
    read_documents,
    read_metric,
    start_vllm_cluster,
    wait_until,
)

MATCHES = ("equal", "near tie")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    flags = [
        "--prefill",
        1,
        "--decode",
        2,
        "--schedulers",
        1,
        "--dram-capacity",
        "400MB",
    ]
    with start_vllm_cluster(
        tmp_path_factory.mktemp("vllm"),
        *flags,
        *("--set", "requests.first_token_target=60s"),
        cache_blocks=32,
        engine_flags=["--max-model-len", 1024],
    ) as started:
        yield started


def build_messages(document_index: int) -> list[dict[str, str]]:
    document = read_documents()[document_index][:1000]
    return [{"role": "user", "content": f"{document}\n\nSummarize this."}]


def compare_with_plain_request(cluster: Cluster, answer, **options) -> str:
    """A request with its own salt and no job shares no block with the cluster."""
    engine = get_engine(cluster, cluster.get_nodes("prefill")[0])
    return compare_answer(
        engine["url"], answer, cache_salt=os.urandom(8).hex(), **options
    )


def find_decoding_worker(cluster: Cluster):
    workers = cluster.get_nodes("decode")
    (worker,) = (
        worker for worker in workers if read_state(worker)["reservation_count"]
    )
    return worker


def test_a_conversation_reuses_its_prompts_and_answers(cluster: Cluster) -> None:
    messages = build_messages(0)
    options = {"max_tokens": BLOCK_TOKENS + 1, "min_tokens": BLOCK_TOKENS + 1}
    first = stream_answer(cluster.get_url(), messages, **options)
    assert first.cached_tokens == 0
    assert compare_with_plain_request(cluster, first, **options) in MATCHES
    prompt_blocks = first.prompt_tokens // BLOCK_TOKENS
    wait_until(
        "the answer's block is indexed",
        lambda: cluster.count_blocks() > 2 * prompt_blocks,
    )
    messages += [
        {"role": "assistant", "content": first.text},
        {"role": "user", "content": "Why?"},
    ]
    second = stream_answer(cluster.get_url(), messages, max_tokens=8)
    assert second.cached_tokens >= prompt_blocks * BLOCK_TOKENS > 0
    assert compare_with_plain_request(cluster, second, max_tokens=8) in MATCHES
    logs = [
        (cluster.directory / f"logs/decode-{index}-engine.log").read_text()
        for index in (0, 1)
    ]
    assert f"Loaded {prompt_blocks} of {prompt_blocks} blocks" in "".join(logs)


@pytest.mark.parametrize(
    "options",
    [
        {"temperature": 1.5, "top_k": 20, "top_p": 0.9, "seed": 7},
        {"logit_bias": {"2": 100}},
        {"frequency_penalty": 1.5, "repetition_penalty": 1.5, "stop": ["."]},
    ],
)
def test_sampling_parameters_reach_the_engine(cluster: Cluster, options) -> None:
    messages = [{"role": "user", "content": "Tell a story."}]
    greedy = stream_answer(cluster.get_url(), messages, max_tokens=12)
    answer = stream_answer(cluster.get_url(), messages, max_tokens=12, **options)
    assert answer.token_ids != greedy.token_ids
    assert (
        compare_with_plain_request(cluster, answer, max_tokens=12, **options) in MATCHES
    )


def test_a_disconnection_cancels_the_engines_request(cluster: Cluster) -> None:
    def disconnect() -> None:
        raise InterruptedError

    urls = [engine["url"] for engine in cluster.read_manifest()["engines"]]

    def read_total(name: str) -> float:
        return sum(read_metric(url, f"vllm:{name}") for url in urls)

    initial_count = read_total("generation_tokens_total")
    with pytest.raises(InterruptedError):
        stream_answer(
            cluster.get_url(),
            build_messages(0),
            disconnect,
            deadline_seconds=1000,
            max_tokens=500,
            ignore_eos=True,
        )
    wait_until("the engines are idle", lambda: read_total("num_requests_running") == 0)
    assert read_total("generation_tokens_total") - initial_count < 400


def test_a_prompt_beyond_the_engines_context_is_invalid(cluster: Cluster) -> None:
    with pytest.raises(openai.BadRequestError, match="1024"):
        stream_answer(cluster.get_url(), [{"role": "user", "content": "word " * 2000}])


@pytest.mark.parametrize("fault", ["hang", "kill"])
def test_a_stream_survives_its_engine(cluster: Cluster, fault: str) -> None:
    gateway_url = cluster.get_nodes("gateway")[0]["admin_url"]
    migration_count = read_metric(gateway_url, "kvfleet_gateway_migrations_total")
    victims = []
    with ExitStack() as stack:

        def inject_fault() -> None:
            if not victims:
                victims.append(find_decoding_worker(cluster))
                processes = list_engine_processes(get_engine(cluster, victims[0]))
                if fault == "hang":
                    stack.enter_context(pause_processes(processes[-1:]))
                else:
                    os.kill(processes[0], signal.SIGKILL)

        answer = stream_answer(
            cluster.get_url(), build_messages(1), inject_fault, min_tokens=48
        )
        wait_until(
            "the worker is unhealthy", lambda: not is_healthy(victims[0]["admin_url"])
        )
    assert compare_with_plain_request(cluster, answer, min_tokens=48) in MATCHES
    assert (
        read_metric(gateway_url, "kvfleet_gateway_migrations_total") > migration_count
    )
    if fault == "hang":
        wait_until("the worker is back", lambda: is_healthy(victims[0]["admin_url"]))
