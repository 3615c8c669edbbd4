"""One prefill and one decode engine with a small model, SmolLM2's own tokenizer class and no parsers."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psutil
import pytest
from conversations import get_engine, list_engine_processes
from harness import (
    BLOCK_TOKENS,
    Cluster,
    get_text,
    is_healthy,
    open_request,
    pause_processes,
    post_json,
    read_metric,
    start_process,
    start_vllm_cluster,
    wait_until,
)
from safetensors.torch import load_file, save_file
from slow_grammar import ENGINE_TIMEOUT_SECONDS, SLOW_PATTERN
from small_engines import CLUSTER_FLAGS, PROMPT, create_model
from tool_calls import WEATHER_TOOL, is_equal
from transformers import AutoTokenizer

PRIMARY_EOS_TOKEN, SECOND_EOS_TOKEN = 2, 5
STEP_TOKENS = BLOCK_TOKENS // 2
# XGrammar lacks `multipleOf`, so vLLM selects guidance.
GUIDANCE_FORMAT = {
    "structured_outputs": {
        "json": {"type": "integer", "multipleOf": 5, "minimum": 1, "maximum": 9}
    }
}
NUMBERED_TEXT = "Clauses:\n\n1. Rent is  1234 a month.\n\n20."


@pytest.fixture(scope="module")
def model(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = create_model(tmp_path_factory.mktemp("model"))
    config = {"eos_token_id": [PRIMARY_EOS_TOKEN, SECOND_EOS_TOKEN]}
    (path / "generation_config.json").write_text(json.dumps(config))
    return path


@pytest.fixture(scope="module")
def cluster(model: Path) -> Iterator[Cluster]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)
        with start_vllm_cluster(
            model.parent,
            *CLUSTER_FLAGS,
            *("--schedulers", 1, "--dram-capacity", "400MB"),
            f"--set=worker.engine_timeout={ENGINE_TIMEOUT_SECONDS}s",
            "--set=requests.worker_timeout=3s",
            "--set=scheduler.worker_timeout=3s",
            cache_blocks=32,
            engine_flags=[
                *("--max-num-batched-tokens", STEP_TOKENS),
                *("--max-num-seqs", STEP_TOKENS),
                *("--stream-interval", 1000),
                *("--scheduler-cls", "slow_grammar.SlowGrammarScheduler"),
                f"--tool-parser-plugin={Path(__file__).parent}/slow_validation.py",
            ],
            model=model,
        ) as started:
            yield started


def get_role_engine(cluster: Cluster, role: str):
    return get_engine(cluster, *cluster.get_nodes(role))


def request_answer(url: str, body):
    """Return the response's fields together with those of its choice."""
    path = "chat/completions" if "messages" in body else "completions"
    defaults = {"temperature": 0, "max_tokens": 4, "return_token_ids": True}
    response = post_json(f"{url}/v1/{path}", defaults | body)
    return response | response["choices"][0]


def request_both_answers(cluster: Cluster, body):
    urls = [cluster.get_url(), get_role_engine(cluster, "prefill")["url"]]
    return [request_answer(url, body) for url in urls]


@pytest.mark.parametrize(
    "body",
    [
        {"prompt": NUMBERED_TEXT},
        {"messages": [{"role": "user", "content": NUMBERED_TEXT}]},
    ],
)
def test_a_text_gets_the_tokens_of_the_engines_tokenizer_class(
    cluster: Cluster, body
) -> None:
    actual, expected = request_both_answers(cluster, body)
    assert actual["prompt_token_ids"] == expected["prompt_token_ids"]


def test_a_gateway_with_another_vocabulary_does_not_start(
    cluster: Cluster, model: Path, tmp_path: Path
) -> None:
    text = (model / "tokenizer.json").read_text()
    (tmp_path / "tokenizer.json").write_text(text.replace("<repo_name>", "<other>"))
    argv = [*cluster.get_nodes("gateway")[0]["argv"], "--tokenizer", tmp_path]
    gateway = subprocess.run(argv, capture_output=True, timeout=60, check=False)
    assert b"but api.tokenizer_sha256 is" in gateway.stderr


@pytest.mark.parametrize("options", [{}, {"logprobs": True}])
def test_an_answer_without_a_generation_prompt_has_the_last_role(
    cluster: Cluster, options
) -> None:
    messages = [{"role": "user", "content": "Once upon"}]
    body = {"messages": messages, "add_generation_prompt": False, "max_tokens": 2}
    for answer in request_both_answers(cluster, body | options):
        assert answer["message"]["role"] == "user"
    url = f"{cluster.get_url()}/v1/chat/completions"
    with open_request(url, body | options | {"stream": True}) as stream:
        assert stream.readline().startswith(b"id: ")
        assert b'"delta":{"role":"user"' in stream.readline()


@pytest.mark.parametrize("token", [PRIMARY_EOS_TOKEN, SECOND_EOS_TOKEN])
def test_an_end_token_has_the_engines_stop_reason(cluster: Cluster, token: int) -> None:
    for stop_ids, ignores_eos in itertools.product([[], [token]], [False, True]):
        body = {"prompt": "a", "logit_bias": {token: 100}}
        body |= {"stop_token_ids": stop_ids, "ignore_eos": ignores_eos}
        actual, expected = request_both_answers(cluster, body)
        for field in ("text", "finish_reason", "stop_reason"):
            assert actual.get(field) == expected[field], body


@pytest.mark.parametrize(
    ("fields", "answer_format"),
    [
        ({"temperature": 1, "seed": 7}, None),
        ({"presence_penalty": 2, "allowed_token_ids": [50, 51, 52]}, None),
        ({"min_tokens": 8, "logit_bias": {PRIMARY_EOS_TOKEN: 100}}, None),
        ({"ignore_eos": True}, GUIDANCE_FORMAT),
        (
            {},
            {
                "earlier_call_count": 0,
                "stream": True,
                "logprobs": True,
                "top_logprobs": 1,
                "structured_outputs": {"regex": "(🙂語){3}"},
            },
        ),
    ],
)
def test_an_engine_continues_an_answer_after_any_token(
    cluster: Cluster, fields, answer_format
) -> None:
    url = get_role_engine(cluster, "decode")["url"] + "/v1/kvfleet"
    digest = json.loads(get_text(f"{url}/settings"))["digest"]

    def continue_answer(answer: list[int]):
        """The answer completes a block, so later calls hit the cache beyond the prompt."""
        body = {
            "token_ids": PROMPT[: BLOCK_TOKENS - 3] + answer,
            "answer_length": len(answer),
            "answer_format": answer_format and json.dumps(answer_format),
            "cache_salt": "continuation",
            "fields": {"temperature": 0, "kv_transfer_params": {}} | fields,
        }
        for name, limit in [
            ("max_tokens", 12),
            ("min_tokens", fields.get("min_tokens", 0)),
        ]:
            body["fields"][name] = max(0, limit - len(answer))
        with urllib.request.urlopen(
            f"{url}/generate/{digest}", json.dumps(body).encode(), 600
        ) as response:
            steps = [json.loads(line) for line in response]
        return (
            [token for step in steps for token in step["tokens"]],
            [json.loads(delta) for step in steps for delta in step.get("deltas", [])],
        )

    expected_tokens, expected_deltas = continue_answer([])
    assert len(expected_tokens) > 8
    for count in range(1, len(expected_tokens)):
        tokens, deltas = continue_answer(expected_tokens[:count])
        assert tokens == expected_tokens[count:]
        assert is_equal(deltas, expected_deltas[count:])


def test_an_engine_serves_the_grammars_of_two_backends(cluster: Cluster) -> None:
    for options in [GUIDANCE_FORMAT, {"structured_outputs": {"regex": "5"}}] * 2:
        assert (
            request_answer(cluster.get_url(), {"prompt": "a"} | options)["text"] == "5"
        )


def test_tools_need_no_parser_in_a_formatted_answer(cluster: Cluster) -> None:
    body = {"messages": [{"role": "user", "content": "Hi"}], "tools": [WEATHER_TOOL]}
    plain, formatted = (
        request_answer(cluster.get_url(), body | options)["message"]["content"]
        for options in [{}, {"logprobs": True, "tool_choice": "auto"}]
    )
    assert formatted == plain


def test_the_engines_stream_interval_delays_no_token(cluster: Cluster) -> None:
    (worker,) = cluster.get_nodes("decode")
    body = {"prompt": "a", "max_tokens": 400, "ignore_eos": True, "stream": True}
    with open_request(
        f"{get_engine(cluster, worker)['url']}/v1/completions", body
    ) as stream:
        assert sum(line.startswith(b"data: {") for line in stream) > 2


def test_a_client_can_continue_a_formatted_stream_after_any_chunk(
    cluster: Cluster,
) -> None:
    url, prompt = cluster.get_url(), PROMPT[:5]
    body = {"prompt": prompt, "max_tokens": 12, "temperature": 0, "logprobs": 0}
    body |= {"return_token_ids": True, "allowed_token_ids": list(range(1000, 2000))}
    texts = request_answer(url, body)["logprobs"]["tokens"]
    # The first matches only in part, from the first token on.
    body["stop"] = ["".join(texts[:2]) + "🙂", "".join(texts[5:9])]
    with open_request(f"{url}/v1/completions", body | {"stream": True}) as stream:
        lines = [line for line in stream if line.startswith(b"data: {")]
    text, token_ids, logprob_count = "", [], 0
    for line in lines:
        (choice,) = json.loads(line[6:])["choices"]
        text, token_ids = text + choice["text"], token_ids + choice["token_ids"]
        logprob_count += len(choice["logprobs"]["tokens"]) if choice["logprobs"] else 0
        assert logprob_count == len(token_ids)
        if not choice["finish_reason"]:
            rest = request_answer(url, body | {"prompt": prompt + token_ids})
            assert text + rest["text"] == "".join(texts[:5])
    assert (text, len(token_ids)) == ("".join(texts[:5]), 9)


@pytest.mark.parametrize(
    ("cause", "options"),
    [
        ("`type` must be", {"structured_outputs": {"json": {"type": "text"}}}),
        ("`response_format.type`", {"response_format": {"type": "yaml"}}),
        ("`logprobs` is 99", {"logprobs": 99}),
        ("regex` has an unclosed", {"structured_outputs": {"regex": "(a"}}),
        (
            "grammar` has an unclosed",
            {"structured_outputs": {"grammar": 'root ::= ("a"'}},
        ),
        ("engine_rejected", {"structured_outputs": {"regex": "[z-a]"}}),
    ],
)
def test_an_invalid_format_costs_no_prefill(
    cluster: Cluster, cause: str, options
) -> None:
    engine_url = get_role_engine(cluster, "prefill")["url"]
    initial_count = read_metric(engine_url, "vllm:prompt_tokens_total")
    with pytest.raises(urllib.error.HTTPError, match=cause) as failure:
        request_answer(
            cluster.get_url(), {"prompt": PROMPT, "cache_salt": cause} | options
        )
    is_admitted = "x-admitted-after-ms" in failure.value.headers
    assert (failure.value.code, is_admitted) == (400, cause == "engine_rejected")
    assert read_metric(engine_url, "vllm:prompt_tokens_total") == initial_count


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Known issue: only an engine compiles a regular expression or a grammar",
)
@pytest.mark.parametrize(
    "constraint", [{"regex": "[z-a]"}, {"grammar": "root ::= undefined"}]
)
def test_an_invalid_grammar_is_rejected_before_admission(
    cluster: Cluster, constraint
) -> None:
    body = {"prompt": "a", "structured_outputs": constraint}
    with pytest.raises(urllib.error.HTTPError, match="HTTP Error 400") as failure:
        request_answer(cluster.get_url(), body)
    assert "x-admitted-after-ms" not in failure.value.headers


def test_a_schema_that_the_engine_serves_is_accepted(cluster: Cluster) -> None:
    schema = {"properties": {"a": {"type": "integer"}}, "items": None}
    body = {"prompt": "a", "structured_outputs": {"json": schema}}
    request_answer(get_role_engine(cluster, "prefill")["url"], body)
    assert request_answer(cluster.get_url(), body)["text"].startswith("{")


def test_a_large_schema_integer_is_served(cluster: Cluster) -> None:
    schema = {"type": "integer", "default": 2**64, "enum": [7]}
    body = {"prompt": "a", "structured_outputs": {"json": schema}}
    assert request_answer(cluster.get_url(), body)["text"] == "7"


@pytest.mark.parametrize(
    ("prompt", "message"),
    [
        ([1, 2], "must be below the 2 tokens"),
        ("a b c", "needs a `prompt` of token ids"),
    ],
)
def test_invalid_continued_tokens_are_rejected(
    cluster: Cluster, prompt, message: str
) -> None:
    with pytest.raises(urllib.error.HTTPError, match=message):
        request_answer(cluster.get_url(), {"prompt": prompt, "continued_tokens": 2})


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"seed": 7, "temperature": 2},
        {"presence_penalty": -2},
        {"frequency_penalty": -2},
        {"seed": 7, "temperature": 2, "logprobs": 0},
        {
            "allowed_token_ids": None,
            "structured_outputs": {"regex": "[0-4]{8}[5-9]{20}"},
        },
    ],
)
def test_a_continuation_keeps_the_sampling_state(
    cluster: Cluster, model: Path, options
) -> None:
    url, prompt, token_count = cluster.get_url(), PROMPT[:5], 16
    # With few allowed tokens, the answer has repetitions for the penalties to act on.
    body = {"allowed_token_ids": list(range(2000, 2016))} | options

    def continue_answer(prefix: list[int]) -> list[int]:
        fields = {
            "prompt": prompt + prefix,
            "continued_tokens": len(prefix),
            "max_tokens": token_count - len(prefix),
        }
        answer = request_answer(url, body | fields)
        assert answer["text"] == tokenizer.decode(answer["token_ids"])
        return prefix + answer["token_ids"]

    tokenizer = AutoTokenizer.from_pretrained(model)
    expected = continue_answer([])
    if continue_answer([]) != expected:
        pytest.fail("the uninterrupted answer is not deterministic")
    for prefix_length in range(1, token_count):
        assert continue_answer(expected[:prefix_length]) == expected


@pytest.mark.parametrize("text, suffix", [("x", []), ("5", [PRIMARY_EOS_TOKEN])])
def test_a_continuation_must_match_its_grammar(
    cluster: Cluster, model: Path, text: str, suffix: list[int]
) -> None:
    tokens = AutoTokenizer.from_pretrained(model).encode(text) + suffix
    body = {"prompt": PROMPT[:5] + tokens, "continued_tokens": len(tokens)}
    with pytest.raises(
        urllib.error.HTTPError, match="continued_tokens do not"
    ) as failure:
        request_answer(cluster.get_url(), body | {"structured_outputs": {"regex": "5"}})
    assert failure.value.code == 400


def test_an_engine_that_compiles_a_grammar_is_not_hung(cluster: Cluster) -> None:
    body = {
        "prompt": "a",
        "max_tokens": 9,
        "structured_outputs": {"regex": SLOW_PATTERN},
    }
    assert request_answer(cluster.get_url(), body)["text"].startswith("slow ")
    log = (cluster.directory / "logs/decode-0.log").read_text()
    assert "the engine is unavailable" not in log


@contextmanager
def block_validations(cluster: Cluster, path: Path, prompts, validation_count: int):
    """Send `prompts`, and enter once `validation_count` validations of their grammar are blocked."""
    path.touch()
    body = {"max_tokens": 13, "structured_outputs": {"regex": f"validated {path}"}}
    with ThreadPoolExecutor(len(prompts) + 1) as executor:
        answers = [
            executor.submit(
                request_answer, cluster.get_url(), body | {"prompt": prompt}
            )
            for prompt in prompts
        ]
        try:
            wait_until(
                "the validations start", lambda: path.stat().st_size >= validation_count
            )
            yield executor
        finally:
            path.unlink()
    assert all(answer.result()["text"].startswith("validated ") for answer in answers)


def test_an_engine_that_validates_a_grammar_is_not_hung(
    cluster: Cluster, tmp_path: Path
) -> None:
    """The second validation is the decode engine's, so the prefill did not wait for the first."""
    prompts = [[99] * (BLOCK_TOKENS + 1)]
    with block_validations(cluster, tmp_path / "blocked", prompts, 2):
        time.sleep(1.5 * ENGINE_TIMEOUT_SECONDS)
    for role in ["prefill", "decode"]:
        log = (cluster.directory / f"logs/{role}-0.log").read_text()
        assert "the engine is unavailable" not in log


def test_a_slow_validation_blocks_no_other_grammar(
    cluster: Cluster, tmp_path: Path
) -> None:
    body = {"prompt": "a", "structured_outputs": {"choice": ["b"]}}
    with block_validations(cluster, tmp_path / "blocked", ["a"], 1) as executor:
        answer = executor.submit(request_answer, cluster.get_url(), body)
        assert answer.result(2 * ENGINE_TIMEOUT_SECONDS)["text"] == "b"


def can_serve(cluster: Cluster) -> bool:
    """A prompt without a full block does not reach the prefill engine."""
    try:
        request_answer(cluster.get_url(), {"prompt": "a"})
    except urllib.error.HTTPError:
        return False
    return True


def test_a_hung_prefill_engine_is_found_while_prompts_arrive(cluster: Cluster) -> None:
    wait_until("the cluster serves", lambda: can_serve(cluster))
    (worker,) = cluster.get_nodes("prefill")
    request_count = 4 * ENGINE_TIMEOUT_SECONDS
    with (
        ThreadPoolExecutor(request_count) as executor,
        pause_processes(list_engine_processes(get_engine(cluster, worker))[1:]),
    ):
        for index in range(request_count):
            body = {"prompt": [index] * (BLOCK_TOKENS + 1)}
            executor.submit(request_answer, cluster.get_url(), body)
            time.sleep(1)
            if not is_healthy(worker["admin_url"]):
                break
        assert not is_healthy(worker["admin_url"])


def test_a_seed_gives_one_answer_however_the_prompt_is_divided(
    cluster: Cluster,
) -> None:
    """The first request needs three steps. The second finds a block cached, and needs one."""
    wait_until("the cluster serves", lambda: can_serve(cluster))
    body = {
        "prompt": PROMPT[: BLOCK_TOKENS + 9],
        "temperature": 1,
        "seed": 3,
        "cache_salt": "seed",
    }
    url = get_role_engine(cluster, "prefill")["url"]
    divided, whole = (request_answer(url, body) for _ in range(2))
    assert divided["token_ids"] == whole["token_ids"]
    assert request_answer(cluster.get_url(), body)["token_ids"] == whole["token_ids"]


@pytest.fixture(scope="module")
def replaced_worker(cluster: Cluster, model: Path):
    """Replace the prefill engine's weights and chat template, unseen by its worker.

    The tests that use this come last.
    """
    other_model = shutil.copytree(model, model.with_name("other"))
    weights = load_file(model / "model.safetensors")
    weights = {name: -tensor for name, tensor in weights.items()}
    save_file(weights, other_model / "model.safetensors", {"format": "pt"})
    config_path = other_model / "tokenizer_config.json"
    config_path.write_text(config_path.read_text().replace("helpful", "terse"))
    (worker,) = cluster.get_nodes("prefill")
    engine = get_engine(cluster, worker)
    argv = [other_model if word == str(model) else word for word in engine["argv"]]
    with ExitStack() as stack:
        with pause_processes([worker["pid"]]):
            with suppress(ProcessLookupError):
                os.killpg(engine["pid"], signal.SIGKILL)
            wait_until(
                "the engine has exited", lambda: not psutil.pid_exists(engine["pid"])
            )
            process = stack.enter_context(
                start_process(argv, model.with_name("other.log"))
            )
            process.wait_until_ready(lambda: is_healthy(engine["url"]))
        yield worker


def test_a_replaced_engine_computes_nothing_for_its_worker(
    cluster: Cluster, replaced_worker
) -> None:
    wait_until(
        "the worker is back, or has found the change",
        lambda: (
            can_serve(cluster)
            or "the engine has changed"
            in (cluster.directory / "logs/prefill-0.log").read_text()
        ),
    )
    with pytest.raises(urllib.error.HTTPError, match='"retryable":true'):
        request_answer(cluster.get_url(), {"prompt": PROMPT, "cache_salt": "replaced"})
    assert not is_healthy(replaced_worker["admin_url"])


def test_a_worker_does_not_start_beside_another_tokenizer(
    cluster: Cluster, replaced_worker
) -> None:
    body = {"prompt": [0], "kv_transfer_params": {"kvfleet": "describe"}}
    answer = request_answer(get_engine(cluster, replaced_worker)["url"], body)
    argv = replaced_worker["argv"] + [
        f'--set=model.{key}="{answer["kv_transfer_params"][key]}"'
        for key in ["fingerprint", "weights_digest"]
    ]
    worker = subprocess.run(argv[:-1], capture_output=True, timeout=60, check=False)
    assert b"[model] is" in worker.stderr
    worker = subprocess.run(argv, capture_output=True, timeout=60, check=False)
    assert b"api.tokenizer_config is" in worker.stderr
