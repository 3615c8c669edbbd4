"""Each request field that a gateway accepts, in one batch with other requests on a real engine."""

import json
import os
import random
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
import torch
from harness import (
    BLOCK_TOKENS,
    Cluster,
    get_text,
    post_json,
    read_metric,
    start_vllm_cluster,
    wait_until,
)
from safetensors.torch import load_file, save_file
from slow_grammar import BLOCKED_PATTERN, BLOCKER_VARIABLE
from small_engines import CLUSTER_FLAGS, create_model, write_adapter
from test_vllm_cluster import create_reasoning_tokenizer
from test_vllm_sidecar import get_role_engine, request_answer
from tool_calls import WEATHER_TOOL

# The model prefers these, so that an earlier n-gram gives a draft for most steps.
LIKELY_TOKENS = range(2000, 2012)
EOS_TOKEN = 2
CHAT_TEMPLATE = (
    "Effort: {{ 'low' if reasoning_effort == 'low' else 'the very highest' }}\n"
    "{% for message in messages %}<|im_start|>{{ message.role }}\n{{ message.content }}"
    "<|im_end|>\n{% endfor %}<|im_start|>assistant\n"
    "{{ '<think>' if enable_thinking and not reasoning_effort }}"
)
REASONING = {"reasoning_start_str": "<think>", "reasoning_end_str": "I stop.</think>"}
SPECULATION = {"method": "ngram", "num_speculative_tokens": 3, "prompt_lookup_min": 1}
ENGINE_SETTINGS = {
    "default": [],
    "speculative": [
        f"--speculative-config={json.dumps(SPECULATION)}",
        "--anthropic-disabled-thinking-effort=low",
        "--logprobs-mode=processed_logprobs",
        "--max-num-batched-tokens=32",
        "--max-num-seqs=8",
    ],
}

THINKING = {"chat_template_kwargs": {"enable_thinking": True}}
SAMPLING = {"temperature": 0.7, "seed": 1}
SCHEMA = {"type": "object", "properties": {"a": {"enum": [1, 2]}}, "required": ["a"]}
# Each gives the same tokens whenever it is sent.
REPEATABLE_FIELDS = [
    SAMPLING,
    SAMPLING | {"temperature": 1e-4},
    SAMPLING | {"temperature": 2, "seed": -(2**63)},
    SAMPLING | {"top_k": 3},
    SAMPLING | {"top_k": 10**9},
    SAMPLING | {"top_p": 0.6},
    SAMPLING | {"n": 3},
    SAMPLING | {"allowed_token_ids": [5, 6, 7]},
    # These leave one candidate, and have drafts because they have no seed.
    {"temperature": 0.7, "top_k": 1},
    {"temperature": 0.7, "top_p": 1e-30},
    {"presence_penalty": 2},
    {"frequency_penalty": -2},
    {"repetition_penalty": 1.5},
    {"repetition_penalty": 1e30},
    {"allowed_token_ids": [5, 6, 7]},
    {"allowed_token_ids": [EOS_TOKEN, 6], "ignore_eos": True},
    {"stop_token_ids": list(LIKELY_TOKENS), "min_tokens": 9},
    {"stop": ["e", "a"], "include_stop_str_in_output": True},
    {"logprobs": True, "top_logprobs": 5, "return_tokens_as_token_ids": True},
    {"skip_special_tokens": False, "spaces_between_special_tokens": False},
    {"model": "adapter"},
    {"cache_salt": "other"},
    {"structured_outputs": {"regex": "[a-c]{30}"}},
    {"structured_outputs": {"choice": ["yes", "no"]}},
    {"structured_outputs": {"grammar": 'root ::= "a" | "b" root'}},
    {"response_format": {"type": "json_object"}},
    {
        "response_format": {
            "type": "json_schema",
            "json_schema": {"name": "answer", "schema": SCHEMA},
        }
    },
    {"tools": [WEATHER_TOOL], "tool_choice": "required", "parallel_tool_calls": False},
    {"tools": [WEATHER_TOOL], "tool_choice": None},
    {"reasoning_effort": "low"},
    THINKING | {"thinking_token_budget": 0},
    THINKING | {"thinking_token_budget": 7},
    THINKING | {"thinking_token_budget": 7} | SAMPLING,
    THINKING | {"thinking_token_budget": 5, "structured_outputs": {"regex": "a{9}"}},
    # These end during their reasoning, and during its forced end.
    THINKING | {"thinking_token_budget": 22},
    THINKING | {"thinking_token_budget": 19},
]
# An engine with speculation rejects these.
DRAFTLESS_FIELDS = [SAMPLING | {"min_p": 0.3}, {"logit_bias": {"9": 100, "2000": -100}}]
# Their own answers are random, hidden, or undefined because no token has a finite logit.
OTHER_FIELDS = [
    {"temperature": 1},
    {"temperature": 2, "top_k": 20, "top_p": 0.9},
    {"temperature": 1, "repetition_penalty": 1.2e-38},
    {"temperature": 1, "repetition_penalty": 1.2e-38, "top_p": 0.5, "logprobs": True},
    {"allowed_token_ids": [EOS_TOKEN], "min_tokens": 5},
    {"allowed_token_ids": [EOS_TOKEN], "min_tokens": 5, "temperature": 1},
    {"allowed_token_ids": [5], "structured_outputs": {"regex": "a+"}},
    {"allowed_token_ids": [5], "structured_outputs": {"regex": "a+"}, "temperature": 1},
    THINKING | {"include_reasoning": False, "thinking_token_budget": 3},
    THINKING | {"thinking_token_budget": 2**63 - 1},
    {"priority": 5},
]


def create_repetitive_model(directory: Path) -> Path:
    path = create_model(directory)
    weights = load_file(path / "model.safetensors")
    scales = torch.full((len(weights["lm_head.weight"]), 1), 0.01)
    scales[LIKELY_TOKENS] = 5
    weights["lm_head.weight"] = weights["lm_head.weight"] * scales
    save_file(
        {name: t.clone() for name, t in weights.items()}, path / "model.safetensors"
    )
    return path


@pytest.fixture(scope="module", params=ENGINE_SETTINGS)
def settings_name(request: pytest.FixtureRequest) -> str:
    return request.param


@pytest.fixture(scope="module")
def cluster(
    settings_name: str, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp(settings_name)
    write_adapter(directory / "adapter", 1)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)
        patch.setenv(BLOCKER_VARIABLE, str(directory / "blocker"))
        with start_vllm_cluster(
            directory,
            *CLUSTER_FLAGS,
            *("--schedulers", 1, "--dram-capacity", "400MB"),
            "--set=requests.worker_timeout=30s",
            "--set=scheduler.worker_timeout=30s",
            cache_blocks=16,
            engine_flags=[
                "--scheduler-cls=slow_grammar.BlockedGrammarScheduler",
                f"--tokenizer={create_reasoning_tokenizer(directory)}",
                f"--chat-template={CHAT_TEMPLATE}",
                '--default-chat-template-kwargs={"enable_thinking": false}',
                "--reasoning-parser=qwen3",
                f"--reasoning-config={json.dumps(REASONING)}",
                *("--enable-auto-tool-choice", "--tool-call-parser=hermes"),
                *("--enable-lora", "--lora-modules", f"adapter={directory}/adapter"),
                *ENGINE_SETTINGS[settings_name],
            ],
            model=create_repetitive_model(directory),
        ) as cluster:
            yield cluster


def build_chat(fields: dict[str, Any], text: str = "Hello") -> dict[str, Any]:
    return {"messages": [{"role": "user", "content": text}], "max_tokens": 20} | fields


def request_tokens(url: str, body: dict[str, Any]) -> list[list[int]]:
    return [choice["token_ids"] for choice in request_answer(url, body)["choices"]]


def test_no_field_changes_another_answer_of_its_batch(
    cluster: Cluster, settings_name: str
) -> None:
    is_speculative = settings_name == "speculative"
    plain_body = {"prompt": list(LIKELY_TOKENS), "max_tokens": 32}
    fields = REPEATABLE_FIELDS + ([] if is_speculative else DRAFTLESS_FIELDS)
    bodies = [plain_body, *map(build_chat, fields)]
    idle_url = get_role_engine(cluster, "prefill")["url"]
    cases = [(body, request_tokens(idle_url, body)) for body in bodies]
    plain_case = cases.pop(0)
    cases += [(build_chat(fields), None) for fields in OTHER_FIELDS]
    random.Random(1).shuffle(cases)

    def check_answer(case: tuple[dict[str, Any], list[list[int]] | None]) -> None:
        body, expected = case
        if expected is not None:
            assert request_tokens(cluster.get_url(), body) == expected, body
            return
        try:
            request_answer(cluster.get_url(), body)
        except urllib.error.HTTPError as error:
            # vLLM fails a request whose grammar rejects its sampled token.
            assert "structured_outputs" in body, error.__notes__

    # A plain request follows each other one, and takes its row in the batch when that has ended.
    with ThreadPoolExecutor(6) as executor:
        list(
            executor.map(
                check_answer, (c for case in cases for c in (case, plain_case))
            )
        )
    decode_url = get_role_engine(cluster, "decode")["url"]
    # An engine that has crashed gives no metrics.
    draft_count = read_metric(decode_url, "vllm:spec_decode_num_draft_tokens_total")
    assert (draft_count > 0) == is_speculative


@pytest.mark.parametrize("budget", [0, 3])
def test_a_continued_answer_has_the_forced_end_of_its_reasoning_once(
    cluster: Cluster, budget: int
) -> None:
    """A moved answer reaches its engine in this form."""
    url, token_count = get_role_engine(cluster, "decode")["url"], 16
    budget_field = {"thinking_token_budget": budget}
    answer = request_answer(
        url, build_chat(THINKING | budget_field | {"max_tokens": token_count})
    )
    expected = answer["token_ids"]
    assert answer["message"]["reasoning"].endswith("I stop.")
    digest = json.loads(get_text(f"{url}/v1/kvfleet/settings"))["digest"]
    for length in range(token_count):
        body = {
            "token_ids": answer["prompt_token_ids"] + expected[:length],
            "answer_length": length,
            "answer_format": json.dumps(budget_field),
            "cache_salt": "continuation",
            "fields": {"max_tokens": token_count - length, "temperature": 0},
        }
        request = urllib.request.Request(
            f"{url}/v1/kvfleet/generate/{digest}", json.dumps(body).encode()
        )
        with urllib.request.urlopen(request) as lines:
            tokens = [token for line in lines for token in json.loads(line)["tokens"]]
        assert tokens == expected[length:], length


def test_a_compiling_grammar_blocks_no_reader_of_its_prefix(cluster: Cluster) -> None:
    text, blocker = "word " * 2 * BLOCK_TOKENS, cluster.directory.parent / "blocker"
    constraint = {"structured_outputs": {"regex": BLOCKED_PATTERN}}
    with ThreadPoolExecutor() as executor:
        try:
            blocked = executor.submit(
                request_answer, cluster.get_url(), build_chat(constraint, text)
            )
            wait_until("the compilation starts", blocker.exists)
            plain = executor.submit(
                request_answer, cluster.get_url(), build_chat({}, text)
            )
            assert plain.result(60)["finish_reason"] == "length"
        finally:
            blocker.unlink(missing_ok=True)
        assert blocked.result()["finish_reason"] == "stop"


def test_disabled_thinking_has_the_effort_of_the_engine(cluster: Cluster) -> None:
    """One engine has the flag. The other one detects that its template treats `none` as the maximum."""
    body = build_chat({"thinking": {"type": "disabled"}, "max_tokens": 1})
    actual, expected = (
        post_json(f"{url}/v1/messages", body)["usage"]["input_tokens"]
        for url in (cluster.get_url(), get_role_engine(cluster, "prefill")["url"])
    )
    assert actual == expected


def test_the_seed_minus_one_seeds_no_choice(cluster: Cluster) -> None:
    body = build_chat({"temperature": 2, "seed": -1, "n": 3, "ignore_eos": True})
    first, second = (request_tokens(cluster.get_url(), body) for _ in range(2))
    assert all(left != right for left, right in zip(first, second, strict=True))


def test_a_worker_refuses_an_engine_with_another_sampler(
    cluster: Cluster, settings_name: str
) -> None:
    argv = cluster.get_nodes("decode")[0]["argv"]
    other_mode = "raw_logits" if settings_name == "default" else "raw_logprobs"
    result = subprocess.run(
        [*argv, f'--set=api.engine_settings={{logprobs_mode = "{other_mode}"}}'],
        capture_output=True,
        text=True,
        timeout=120,
        check=False,
    )
    config_part, _, engine_part = result.stderr.partition("but the engine has")
    assert "api.engine_settings" in config_part and "I stop." in engine_part, (
        result.stderr
    )
    assert ("processed_logprobs" in engine_part) == (settings_name == "speculative")
