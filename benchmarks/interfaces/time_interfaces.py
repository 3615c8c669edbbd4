#!/usr/bin/env python3
"""Times each feature through each interface, on small and large inputs.

    cargo build --release
    benchmarks/interfaces/time_interfaces.py target/release/kvfleet [SUITE ...]

It sends one request at a time to engines that take almost no time, so the figures are kvfleet's own
costs. Compare a row with its siblings, and with itself at another size. Answers are not verified.
"""

import argparse
import json
import random
import re
import sysconfig
import threading
import time
from collections.abc import Callable
from functools import cache, partial
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

from timed_cluster import SAMPLE_COUNT, Cluster, encode_json, start_cluster

Body = dict[str, Any]
COMPLETIONS, CHAT = "/v1/completions", "/v1/chat/completions"
RESPONSES, MESSAGES = "/v1/responses", "/v1/messages"
CONVERSATION_PATHS = [CHAT, RESPONSES, MESSAGES]
COUNT_PATHS = ["/tokenize", f"{RESPONSES}/input_tokens", f"{MESSAGES}/count_tokens"]
PROMPT_TOKEN_COUNTS = [30, 3_000, 90_000, 900_000]
RANDOM = random.Random()


@cache
def load_words() -> list[str]:
    """Return the words of the Python documentation that comes with the interpreter."""
    path = Path(sysconfig.get_path("stdlib"), "pydoc_data/topics.py")
    return re.findall(r"\b[a-z]{1,7}\b", path.read_text())


def generate_text(token_count: int) -> str:
    """Return about `token_count` tokens that share no prefix with an earlier text."""
    return " ".join(RANDOM.choices(load_words(), k=token_count))


def build_body(path: str, messages: list[Body], **fields: Any) -> Body:
    body: Body = {"model": "kvfleet-sim"}
    if path == COMPLETIONS:
        body["prompt"] = "".join(message["content"] for message in messages)
    elif path.startswith(RESPONSES):
        body |= {"input": messages, "store": False}
    else:
        body["messages"] = messages
    if path not in COUNT_PATHS:
        limit_name = "max_output_tokens" if path == RESPONSES else "max_tokens"
        body |= {limit_name: fields.pop("max_tokens", 1), "ignore_eos": True}
    return body | fields


def build_text_body(path: str, token_count: int, **fields: Any) -> Body:
    message = {"role": "user", "content": generate_text(token_count)}
    return build_body(path, [message], **fields)


def time_posts(
    cluster: Cluster, label: str, path: str, build: Callable[[], Body]
) -> None:
    """Time new bodies, and then the last of them again."""
    calls = [
        partial(cluster.send_request, "POST", path, encode_json(build()))
        for _ in range(SAMPLE_COUNT)
    ]
    cluster.time_calls(f"{label}, {path}, new", calls)
    cluster.time_call(f"{label}, {path}, repeated", calls[-1])


def time_prompts(binary: Path) -> None:
    options: list[tuple[str, str, Body]] = [
        *(("plain", path, {}) for path in [COMPLETIONS, *CONVERSATION_PATHS]),
        *(("count", path, {}) for path in COUNT_PATHS),
        ("stored", RESPONSES, {"store": True}),
        ("background", RESPONSES, {"store": True, "background": True, "stream": True}),
        ("n=16", CHAT, {"n": 16}),
        ("flex", CHAT, {"service_tier": "flex"}),
        ("lifetime", CHAT, {"prompt_cache_options": {"ttl": "30m"}}),
        ("lifetime", MESSAGES, {"cache_control": {"type": "ephemeral"}}),
        ("prewarm", CHAT, {"max_tokens": 0}),
    ]
    with start_cluster(binary) as cluster:
        for count in PROMPT_TOKEN_COUNTS:

            def build_ids(count: int = count) -> list[int]:
                return RANDOM.choices(range(50_000), k=count)

            time_rust_client(cluster, count)
            label = f"{count} tokens, ids"
            time_posts(
                cluster,
                label,
                COMPLETIONS,
                lambda: {"prompt": build_ids(), "max_tokens": 1},
            )
            time_posts(cluster, label, "/detokenize", lambda: {"tokens": build_ids()})
            for name, path, fields in options:
                build = partial(build_text_body, path, count, **fields)
                time_posts(cluster, f"{count} tokens, {name}", path, build)


def build_turns_body(path: str, count: int) -> Body:
    messages = [
        {"role": "assistant" if index % 2 else "user", "content": generate_text(30)}
        for index in range(count | 1)
    ]
    return build_body(path, messages)


def build_tools_body(path: str, count: int) -> Body:
    tools = []
    for index in range(count):
        schema = {"type": "object", "properties": {"query": {"type": "string"}}}
        tool = {"name": f"tool_{index}", "description": generate_text(30)}
        function = tool | {"parameters": schema}
        tools.append(
            {
                CHAT: {"type": "function", "function": function},
                RESPONSES: {"type": "function"} | function,
                MESSAGES: tool | {"input_schema": schema},
            }[path]
        )
    return build_text_body(path, 30, tools=tools)


def build_tool_calls_body(path: str, count: int) -> Body:
    messages: list[Body] = [{"role": "user", "content": generate_text(30)}]
    for index in range(count):
        call_id, result = f"call_{index}", generate_text(200)
        arguments = {"query": generate_text(10)}
        function = {"name": "search", "arguments": json.dumps(arguments)}
        if path == CHAT:
            call: Body = {"id": call_id, "type": "function", "function": function}
            messages += [
                {"role": "assistant", "content": "", "tool_calls": [call]},
                {"role": "tool", "tool_call_id": call_id, "content": result},
            ]
        elif path == RESPONSES:
            messages += [
                {"type": "function_call", "call_id": call_id} | function,
                {"type": "function_call_output", "call_id": call_id, "output": result},
            ]
        else:
            call = {"type": "tool_use", "id": call_id, "name": "search"}
            output = {"type": "tool_result", "tool_use_id": call_id, "content": result}
            messages += [
                {"role": "assistant", "content": [call | {"input": arguments}]},
                {"role": "user", "content": [output]},
            ]
    return build_body(path, messages)


def time_conversations(binary: Path) -> None:
    builders = {
        "messages": (build_turns_body, [10, 1_000, 10_000]),
        "tools": (build_tools_body, [3, 300, 3_000]),
        "tool calls": (build_tool_calls_body, [3, 200, 2_000]),
    }
    with start_cluster(binary) as cluster:
        for name, (build, counts) in builders.items():
            for count in counts:
                for path in CONVERSATION_PATHS:
                    label = f"{count} {name}"
                    time_posts(cluster, label, path, partial(build, path, count))


def time_answers(binary: Path) -> None:
    background = {"store": True, "background": True, "stream": True}
    options: list[tuple[str, str, Body]] = [
        *(("whole", path, {}) for path in [COMPLETIONS, *CONVERSATION_PATHS]),
        *(("stream", p, {"stream": True}) for p in [COMPLETIONS, *CONVERSATION_PATHS]),
        ("n=16", CHAT, {"n": 16, "stream": True}),
        ("flex", CHAT, {"service_tier": "flex"}),
        ("32 stops", CHAT, {"stop": [f"<stop {index}>" for index in range(32)]}),
        ("stored", RESPONSES, {"store": True}),
        ("background", RESPONSES, background),
    ]
    with start_cluster(binary) as cluster:
        send, other_url = cluster.send_request, cluster.gateway_urls[1]
        for count in [30, 3_000, 30_000]:
            label = f"{count} output tokens"
            for name, path, fields in options:
                body = build_text_body(path, 30, max_tokens=count, **fields)
                call = partial(send, "POST", path, encode_json(body))
                cluster.time_calls(f"{label}, {name}, {path}", [call] * 3)
            body = build_text_body(RESPONSES, 30, max_tokens=count, **background)
            events = send("POST", RESPONSES, encode_json(body)).decode()
            path = RESPONSES + "/" + re.findall(r'resp_[^"]+', events)[0]
            for query in ["", "?stream=true", f"?stream=true&starting_after={count}"]:
                call = partial(send, "GET", path + query, url=other_url)
                cluster.time_call(f"{label}, GET response{query}", call)
            for prompt_count in [30, 900_000]:
                body = build_text_body(
                    CHAT, prompt_count, max_tokens=count, stream=True
                )
                data = encode_json(body)
                ids = re.findall(
                    r"^id: (.+)", send("POST", CHAT, data).decode(), re.MULTILINE
                )
                for name, event_id in [
                    ("start", ids[0]),
                    ("end", ids[max(len(ids) - 2, 0)]),
                ]:
                    headers = {"last-event-id": event_id}
                    cluster.time_call(
                        f"{label}, {prompt_count} in the prompt, resumed at the {name}",
                        partial(send, "POST", CHAT, data, other_url, headers),
                    )


def time_chains(binary: Path, store_url: str | None) -> None:
    flags = [f"--set=gateway.response_store={store_url}"] if store_url else []
    with start_cluster(binary, flags) as cluster:
        send, other_url = cluster.send_request, cluster.gateway_urls[1]
        for first_count, turn_counts in [(30, [1, 30, 300, 900]), (600_000, [1, 30])]:
            previous_id = None
            items: list[Body] = []
            for turn in range(1, turn_counts[-1] + 1):
                body = build_text_body(RESPONSES, 30 if items else first_count)
                stored = body | {"store": True, "previous_response_id": previous_id}
                response = cluster.post_json(RESPONSES, stored)
                previous_id = response["id"]
                items += body["input"] + response["output"]
                if turn not in turn_counts:
                    continue
                label = f"{first_count} tokens and {turn} turns"
                body = build_text_body(RESPONSES, 30)
                bodies = {
                    "resent": body | {"input": items + body["input"]},
                    "by id": body | {"previous_response_id": previous_id},
                    "by id, stored": body
                    | {"previous_response_id": previous_id, "store": True},
                }
                call = partial(send, "POST", RESPONSES, encode_json(bodies["by id"]))
                cluster.time_calls(
                    f"{label}, first at another gateway", [partial(call, other_url)]
                )
                for name, body in bodies.items():
                    call = partial(send, "POST", RESPONSES, encode_json(body))
                    cluster.time_call(f"{label}, {name}", call)
                path = f"{RESPONSES}/{previous_id}"
                cluster.time_call(f"{label}, GET", partial(send, "GET", path))
            cluster.time_calls(f"{label}, DELETE", [partial(send, "DELETE", path)])


def send_batch(cluster: Cluster, tenant_count: int, request_count: int) -> None:
    body = encode_json(build_text_body(CHAT, 600))
    for _ in range(request_count):
        headers = {"x-api-key": f"benchmark-key-{RANDOM.randrange(tenant_count):08}"}
        cluster.send_request("POST", CHAT, body, headers=headers)


def time_administration(cluster: Cluster, label: str) -> None:
    scheduler, gateway, worker = (
        cluster.list_nodes(role)[0]["admin_url"]
        for role in ("scheduler", "gateway", "decode")
    )
    send = cluster.send_request
    for name, url, path in [
        ("scheduler", scheduler, "/"),
        ("scheduler", scheduler, "/status"),
        ("scheduler", scheduler, "/metrics"),
        ("gateway", gateway, "/metrics"),
        ("worker", worker, "/metrics"),
        ("gateway", None, "/v1/models"),
        ("gateway", None, "/v1/cache"),
    ]:
        cluster.time_call(
            f"{label}, {name} {path}", partial(send, "GET", path, url=url)
        )
    for path in ["/v1/cache?cache_salt=unused", "/v1/cache"]:
        cluster.time_call(f"{label}, DELETE {path}", partial(send, "DELETE", path))
    for command in [["status"], ["traffic", "kvfleet-sim", "--follow-capacity"]]:
        call = partial(
            cluster.run_command, *command, f"--state-dir={cluster.directory}"
        )
        cluster.time_call(f"{label}, kvfleet {command[0]}", call)


class TraceSink(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["content-length"]))
        self.send_response_only(200)
        self.end_headers()


def time_tenants(binary: Path) -> None:
    collector = HTTPServer(("127.0.0.1", 0), TraceSink)
    threading.Thread(target=collector.serve_forever, daemon=True).start()
    endpoint = f"http://127.0.0.1:{collector.server_port}"
    limits = "requests_per_minute = 100000000\noutput_tokens_per_minute = 100000000"
    for count in [2, 10_000]:
        keys = "".join(
            f'[[security.api_keys]]\nkey = "benchmark-key-{index:08}"\ntenant = "t{index}"\n'
            for index in range(count)
        )
        settings = {
            "plain": "",
            "weights": "".join(f"[tenants.t{i}]\nweight = 2\n" for i in range(count)),
            "limits": "".join(f"[tenants.t{i}]\n{limits}\n" for i in range(count)),
            "usage": '[gateway]\nusage_log = "usage"\n',
            "traces": f'[gateway]\ntrace_endpoint = "{endpoint}"\ntrace_sample_ratio = 1.0\n',
        }
        for name, setting in settings.items():
            with start_cluster(binary, config=keys + setting) as cluster:
                label = f"{count} tenants, {name}"
                # This gives most tenants a block and a counter.
                send_batch(cluster, count, count)
                call = partial(send_batch, cluster, count, 1_000)
                cluster.time_calls(f"{label}, 1000 chats", [call] * 3)
                cluster.time_calls(f"{label}, idle for 1 s", [partial(time.sleep, 1)])
                cluster.headers["x-api-key"] = f"benchmark-key-{0:08}"
                if name == "limits":
                    time_administration(cluster, label)
                if name == "usage":
                    directory = str(cluster.directory / "usage")
                    call = partial(cluster.run_command, "usage", directory)
                    cluster.time_call(f"{label}, kvfleet usage", call)


def time_rust_client(cluster: Cluster, token_count: int) -> None:
    """`kvfleet bench` sends its requests through the completion client."""
    report_path = cluster.directory / "report.json"
    flags = ["--load=0", "--duration=1s", "--burst=1", "--burst-output-tokens=1"]
    cluster.run_command(
        "bench",
        f"--attach={cluster.directory}",
        f"--burst-tokens={token_count}",
        f"--seed={token_count}",
        f"--json={report_path}",
        *flags,
    )
    seconds = json.loads(report_path.read_text())["total"]["ttft"]["p50"]
    print(f"{f'{token_count} tokens, Rust client, new':<64}{1000 * seconds:10.2f}")


def time_fleets(binary: Path) -> None:
    for count in [2, 40]:
        with start_cluster(binary, [f"--prefill={count}"]) as cluster:
            time_administration(cluster, f"{count} prefill workers")
            for token_count in [3_000, 900_000]:
                for index in range(SAMPLE_COUNT):
                    body = build_text_body(CHAT, token_count, cache_salt=str(index))
                    cluster.post_json(CHAT, body)
                cluster.time_calls(
                    f"{count} prefill workers, deletion of {token_count} tokens",
                    [
                        partial(
                            cluster.send_request, "DELETE", f"/v1/cache?cache_salt={i}"
                        )
                        for i in range(SAMPLE_COUNT)
                    ],
                )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("suites", nargs="*", help="default: all")
    parser.add_argument("--response-store", help="an s3:// URL for the suite `chains`")
    arguments = parser.parse_args()
    suites: dict[str, Callable[[Path], None]] = {
        "prompts": time_prompts,
        "conversations": time_conversations,
        "answers": time_answers,
        "chains": partial(time_chains, store_url=arguments.response_store),
        "tenants": time_tenants,
        "fleets": time_fleets,
    }
    if unknown := set(arguments.suites) - set(suites):
        parser.error(f"the suites are {list(suites)}, not {sorted(unknown)}")
    print(f"{'median milliseconds':<64}{'wall':>10}{'gateways':>10}{'others':>10}")
    for name in arguments.suites or suites:
        suites[name](arguments.binary.resolve())


if __name__ == "__main__":
    main()
