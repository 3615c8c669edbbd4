"""One conversation has one prompt through the chat, Responses and Messages APIs.

The simulated model's answer is a function of its whole prompt, so equal answers show equal prompts.
"""

import json
import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import anthropic
import openai
import pytest
from test_openai import BLOCK_TOKENS, MODEL, start_cluster

Json = dict[str, Any]

SEED_COUNT = 100
TEXTS = ["Who pays?", " The buyer. ", "é 日本\n", "<|endoftext|>", "A clause. " * 60]
SCHEMA = {"type": "object", "properties": {"topic": {"type": "string"}}}
# Both print all that a template receives. The loop makes a gateway pass `content` as parts.
PRINT_VARIABLES = (
    "{{ tools | tojson }}{{ messages | tojson }}{{ add_generation_prompt }}"
)
TEMPLATES = {
    "strings": PRINT_VARIABLES,
    "parts": "{% for m in messages %}{% for p in m.content %}{% endfor %}{% endfor %}"
    + PRINT_VARIABLES,
}
# `tojson` would hide the end of a continued text.
PRINT_LAST_TEXT = (
    "{% set last = messages[-1].content %}"
    "{{ last if last is string else last | map(attribute='text') | join('|') }}"
)
STRICT_TEMPLATE = (
    "{% for message in messages %}{% if not loop.first and "
    "message.role in ['system', messages[loop.index0 - 1].role] %}"
    "{{ raise_exception('roles must alternate') }}{% endif %}"
    "{% if message.role == 'assistant' and not message.content %}"
    "{{ raise_exception('an answer is empty') }}{% endif %}"
    "[{{ message.role }}]{{ message.content }}{% endfor %}[assistant]"
)
# Like Llama 3.1's, it prints only the first part of a system message, and with tools a user's too.
# Like Qwen3-VL's, it skips a later system message.
TRUNCATING_TEMPLATE = (
    "{% for message in messages if message.role != 'system' or message == messages[0] %}"
    "{% if message.role == 'assistant' %}{{ raise_exception('no eos_token') }}{% endif %}"
    "[{{ message.role }}]"
    "{% if message.role == 'system' or (tools and message.role == 'user') %}"
    "{{ message.content[0].text }}{% else %}"
    "{% for part in message.content %}{{ part.text }}|{% endfor %}"
    "{% endif %}{% endfor %}[assistant]"
)
# Like Mistral NeMo's, it prints the system message only within a final user's message.
FINAL_USER_TEMPLATE = (
    "{% set has_system = messages[0].role == 'system' %}"
    "{% for message in (messages[1:] if has_system else messages) %}"
    "{% if message.role == 'system' %}{{ raise_exception('a late system') }}{% endif %}"
    "[{{ message.role }}]"
    "{% if has_system and loop.last and message.role == 'user' %}"
    "{{ messages[0].content + '\\n\\n' }}{% endif %}"
    "{{ message.content }}{% endfor %}[assistant]"
)
QUESTION = {"role": "user", "content": "Who pays?"}


def start_client(
    factory: pytest.TempPathFactory, template: str
) -> Iterator[openai.OpenAI]:
    setting = f"api.chat_template={json.dumps(template)}"
    with start_cluster(factory.mktemp("cluster"), "--set", setting) as cluster:
        # A refusal by a busy test machine says nothing about the prompt.
        yield cluster.client.with_options(max_retries=10)


@pytest.fixture(scope="module", params=TEMPLATES)
def client(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[openai.OpenAI]:
    yield from start_client(
        tmp_path_factory, TEMPLATES[request.param] + PRINT_LAST_TEXT
    )


@pytest.fixture(scope="module")
def strict_client(tmp_path_factory: pytest.TempPathFactory) -> Iterator[openai.OpenAI]:
    yield from start_client(tmp_path_factory, STRICT_TEMPLATE)


@pytest.fixture(scope="module")
def truncating_client(
    tmp_path_factory: pytest.TempPathFactory,
) -> Iterator[openai.OpenAI]:
    yield from start_client(tmp_path_factory, TRUNCATING_TEMPLATE)


@pytest.fixture(scope="module")
def final_user_client(
    tmp_path_factory: pytest.TempPathFactory,
) -> Iterator[openai.OpenAI]:
    yield from start_client(tmp_path_factory, FINAL_USER_TEMPLATE)


def request_answer(client: openai.OpenAI, path: str, body: Json) -> tuple[str, int]:
    """Returns the answer's text and the prompt's token count."""
    body = body | {"max_tokens": 4, "ignore_eos": True}
    answer = client.post(path, body=body, cast_to=object)
    usage = answer["usage"]
    match path:
        case "/chat/completions":
            return answer["choices"][0]["message"]["content"], usage["prompt_tokens"]
        case "/responses":
            return answer["output"][0]["content"][0]["text"], usage["input_tokens"]
    cached_count = usage["cache_read_input_tokens"]
    return answer["content"][0]["text"], usage["input_tokens"] + cached_count


def build_parts(texts: list[str], part_type: str = "text") -> list[Json]:
    return [{"type": part_type, "text": text} for text in texts]


@dataclass
class Conversation:
    """A random conversation in each API, which spells each turn in a random way."""

    generator: random.Random
    chat: list[Json] = field(default_factory=list)
    items: list[Json] = field(default_factory=list)
    messages: list[Json] = field(default_factory=list)

    def draw_boolean(self) -> bool:
        return self.generator.random() < 0.5

    def draw_texts(self) -> list[str]:
        """Only the first text is never empty."""
        count = self.generator.randrange(3)
        return [
            self.generator.choice(TEXTS),
            *self.generator.choices([*TEXTS, ""], k=count),
        ]

    def add_blocks(self, role: str, blocks: list[Json], can_split: bool) -> None:
        index = self.generator.randrange(len(blocks)) if can_split else 0
        for content in filter(None, [blocks[:index], blocks[index:]]):
            self.messages.append({"role": role, "content": content})
            if role == "user" and self.draw_boolean():
                reminder = {"content": "Be brief.", "clear_at": "next_user_message"}
                self.messages.insert(-1, {"role": "system", **reminder})

    def add_text(self, role: str) -> None:
        texts = self.draw_texts()
        self.chat.append({"role": role, "content": build_parts(texts)})
        self.items.append({"role": role, "content": build_parts(texts, "input_text")})
        self.add_blocks(role, build_parts(texts), can_split=role == "user")

    def add_answer(self, call_ids: list[str], is_continued: bool = False) -> None:
        text = self.generator.choice(TEXTS)
        message: Json = {"role": "assistant", "content": text}
        blocks: list[Json] = []
        for reasoning in self.generator.choices(TEXTS, k=self.generator.randrange(3)):
            message["reasoning"] = message.get("reasoning", "") + reasoning
            content = build_parts([reasoning], "reasoning_text")
            self.items.append({"type": "reasoning", "content": content})
            blocks.append({"type": "thinking", "thinking": reasoning, "signature": ""})
        if self.draw_boolean():
            start, text = text[:3], text[3:]
            item = {"role": "assistant", "content": start, "status": "incomplete"}
            self.items.append(item)
            self.add_blocks("assistant", blocks + build_parts([start]), can_split=True)
            blocks = []
        status = "incomplete" if is_continued else "completed"
        self.items.append({"role": "assistant", "content": text, "status": status})
        blocks += build_parts([text])
        for call_id in call_ids:
            arguments = {"topic": self.generator.choice(TEXTS)}
            function = {"name": "find", "arguments": json.dumps(arguments)}
            call = {"id": call_id, "type": "function", "function": function}
            message.setdefault("tool_calls", []).append(call)
            self.items.append({"type": "function_call", "call_id": call_id, **function})
            blocks.append(
                {"type": "tool_use", "id": call_id, "name": "find", "input": arguments}
            )
        self.chat.append(message)
        self.add_blocks("assistant", blocks, can_split=True)

    def add_tool_result(self, call_id: str) -> None:
        texts, is_error = self.draw_texts(), self.draw_boolean()
        content = build_parts(texts)
        if self.draw_boolean():
            source = {"type": "text", "media_type": "text/plain", "data": texts[0]}
            content[0] = {"type": "document", "source": source}
        block = {"type": "tool_result", "tool_use_id": call_id, "content": content}
        if self.draw_boolean():
            block["is_error"] = is_error
        else:
            block["status"] = "failed" if is_error else "completed"
        self.add_blocks("user", [block], can_split=False)
        parts = build_parts(["Error:"] * is_error + texts)
        self.chat.append({"role": "tool", "tool_call_id": call_id, "content": parts})
        item = {"type": "function_call_output", "call_id": call_id, "output": parts}
        self.items.append(item)


def generate_bodies(seed: int) -> dict[str, Json]:
    """Returns the body for each path."""
    generator = random.Random(seed)
    conversation = Conversation(generator)
    chat: Json = {"messages": conversation.chat}
    response: Json = {"input": conversation.items, "store": False}
    message: Json = {"messages": conversation.messages}
    if conversation.draw_boolean():
        conversation.add_text("system")
        message["system"] = conversation.messages.pop()["content"]
    conversation.add_text("user")
    for _ in range(generator.randrange(4)):
        if generator.random() < 0.2:
            conversation.add_text("system")
        call_ids = [f"call_{index}" for index in range(generator.randrange(3))]
        conversation.add_answer(call_ids)
        for call_id in call_ids:
            conversation.add_tool_result(call_id)
        if not call_ids or conversation.draw_boolean():
            conversation.add_text("user")
    if conversation.draw_boolean():
        conversation.add_answer([], is_continued=True)
        chat["continue_final_message"] = True
    elif conversation.draw_boolean():
        empty = {"role": "assistant", "content": generator.choice([[], ""])}
        conversation.messages.append(empty)
        conversation.items.append(empty | {"status": "in_progress"})
    functions = [{"name": "find", "parameters": SCHEMA}] * generator.randrange(2)
    chat["tools"] = [{"type": "function", "function": tool} for tool in functions]
    response["tools"] = [{"type": "function", **tool} for tool in functions]
    message["tools"] = [{"name": "find", "input_schema": SCHEMA} for _ in functions]
    return {"/chat/completions": chat, "/responses": response, "/messages": message}


def test_random_conversations_have_one_prompt(client: openai.OpenAI) -> None:
    def compare_answers(seed: int) -> None:
        bodies = generate_bodies(seed)
        answers = {path: request_answer(client, path, bodies[path]) for path in bodies}
        assert len(set(answers.values())) == 1, (seed, answers)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(compare_answers, range(SEED_COUNT)))


def test_reasoning_belongs_to_the_next_answer(client: openai.OpenAI) -> None:
    first, second = ({"role": "assistant", "content": text} for text in TEXTS[:2])
    reasoning = {"type": "reasoning", "content": build_parts(["So"], "reasoning_text")}
    items = [QUESTION, first, reasoning, second, QUESTION]
    messages = [QUESTION, first, second | {"reasoning": "So"}, QUESTION]
    expected = request_answer(client, "/chat/completions", {"messages": messages})
    assert request_answer(client, "/responses", {"input": items}) == expected


def test_a_system_message_is_shown_until_it_is_cleared(client: openai.OpenAI) -> None:
    system = {"role": "system", "content": "Be brief."}
    body = {"messages": [QUESTION, system]}
    expected = request_answer(client, "/chat/completions", body)
    body = {"messages": [QUESTION, system | {"clear_at": "next_user_message"}]}
    assert request_answer(client, "/messages", body) == expected


def test_messages_are_merged_for_a_strict_template(
    strict_client: openai.OpenAI,
) -> None:
    def build_messages(*pairs: tuple[str, str]) -> list[Json]:
        return [{"role": role, "content": text} for role, text in pairs]

    messages = build_messages(
        ("system", "A"), ("user", "B"), ("system", "C"), ("user", "D")
    )
    merged = build_messages(("system", "A\n\nC"), ("user", "B\nD"))
    expected = request_answer(strict_client, "/chat/completions", {"messages": merged})
    for path, key in [("/messages", "messages"), ("/responses", "input")]:
        assert request_answer(strict_client, path, {key: messages}) == expected
    with pytest.raises(openai.BadRequestError, match="roles must alternate"):
        request_answer(strict_client, "/chat/completions", {"messages": messages})


def test_an_empty_answer_is_omitted_for_a_strict_template(
    strict_client: openai.OpenAI,
) -> None:
    chat = {"messages": [{"role": "user", "content": "A\nB"}]}
    expected = request_answer(strict_client, "/chat/completions", chat)
    pairs = [("user", "A"), ("assistant", ""), ("user", "B")]
    items = [{"role": role, "content": text} for role, text in pairs]
    assert request_answer(strict_client, "/responses", {"input": items}) == expected


@pytest.mark.parametrize("follow_up", [{"input": "Who pays?"}, {"input": []}, {}])
def test_an_upload_can_be_continued(
    strict_client: openai.OpenAI, follow_up: Json
) -> None:
    responses, document = strict_client.responses, "A clause. " * 1000
    upload = responses.create(model=MODEL, input=document, max_output_tokens=0)
    body = follow_up | {"previous_response_id": upload.id}
    content = "\n".join(filter(None, [document, follow_up.get("input")]))
    chat = {"messages": [{"role": "user", "content": content}]}
    expected = request_answer(strict_client, "/chat/completions", chat)
    assert request_answer(strict_client, "/responses", body) == expected
    assert responses.input_tokens.count(**body).input_tokens == expected[1]
    assert expected[1] > BLOCK_TOKENS
    answer = responses.create(model=MODEL, max_output_tokens=4, **body)
    body = {"previous_response_id": answer.id, "input": "Why?"}
    assert request_answer(strict_client, "/responses", body)[1] > expected[1]


@pytest.mark.parametrize("second_text", ["", "No."])
def test_reasoning_after_a_text_is_merged_for_a_strict_template(
    strict_client: openai.OpenAI, second_text: str
) -> None:
    texts = list(filter(None, ["Yes.", second_text]))
    first, *rest = ({"role": "assistant", "content": text} for text in texts)
    reasoning = {"type": "reasoning", "content": build_parts(["So"], "reasoning_text")}
    merged = {"role": "assistant", "content": "\n".join(texts), "reasoning": "So"}
    chat = {"messages": [QUESTION, merged, QUESTION]}
    expected = request_answer(strict_client, "/chat/completions", chat)
    body = {"input": [QUESTION, first, reasoning, *rest, QUESTION]}
    assert request_answer(strict_client, "/responses", body) == expected


@pytest.mark.parametrize("has_tools", [False, True])
def test_no_part_is_lost_to_a_template_that_prints_only_the_first(
    truncating_client: openai.OpenAI, has_tools: bool
) -> None:
    parts = build_parts(["Be brief.", "Allow no refund."])
    joined_parts = build_parts(["Be brief.\nAllow no refund."])
    functions = [{"name": "find", "parameters": SCHEMA}] * has_tools
    user = {"role": "user", "content": parts}
    chat = {
        "messages": [
            {"role": "system", "content": joined_parts},
            user | {"content": joined_parts} if has_tools else user,
        ],
        "tools": [{"type": "function", "function": tool} for tool in functions],
    }
    expected = request_answer(truncating_client, "/chat/completions", chat)
    tools = [{"name": "find", "input_schema": SCHEMA}] * has_tools
    body = {"system": parts, "messages": [user], "tools": tools}
    assert request_answer(truncating_client, "/messages", body) == expected
    tools = [{"type": "function", **tool} for tool in functions]
    body = {"input": [{"role": "system", "content": parts}, user], "tools": tools}
    assert request_answer(truncating_client, "/responses", body) == expected


@pytest.mark.parametrize("role", ["system", "developer"])
def test_no_instruction_is_lost_to_a_template_that_prints_only_the_first(
    truncating_client: openai.OpenAI, role: str
) -> None:
    merged = {"role": "system", "content": "Be brief.\n\nAllow no refund."}
    chat = {"messages": [merged, QUESTION]}
    expected = request_answer(truncating_client, "/chat/completions", chat)
    messages = [QUESTION, {"role": role, "content": "Allow no refund."}]
    body = {"system": "Be brief.", "messages": messages}
    assert request_answer(truncating_client, "/messages", body) == expected
    body = {"instructions": "Be brief.", "input": messages}
    assert request_answer(truncating_client, "/responses", body) == expected


@pytest.mark.parametrize("texts", [["Be brief."], ["Be brief.", "Cite."]])
def test_instructions_are_kept_after_a_tool_result(
    final_user_client: openai.OpenAI, texts: list[str]
) -> None:
    function = {"name": "find", "arguments": "{}"}
    tool_call = {"id": "call", "type": "function", "function": function}
    earlier = [QUESTION, {"role": "assistant", "content": "The buyer."}]
    later = [
        {"role": "assistant", "tool_calls": [tool_call]},
        {"role": "tool", "tool_call_id": "call", "content": "7"},
    ]
    user = QUESTION | {"content": "\n\n".join([*texts, QUESTION["content"]])}
    chat = {"messages": [*earlier, user, *later]}
    expected = request_answer(final_user_client, "/chat/completions", chat)
    instructions = [{"role": "system", "content": text} for text in texts]
    items = [
        {"type": "function_call", "call_id": "call", **function},
        {"type": "function_call_output", "call_id": "call", "output": "7"},
    ]
    for messages in [[*instructions, *earlier], [*earlier, *instructions]]:
        body = {"input": [*messages, QUESTION, *items]}
        assert request_answer(final_user_client, "/responses", body) == expected


def test_instructions_are_kept_before_a_prefill(
    final_user_client: openai.OpenAI,
) -> None:
    def request_chat(*messages: Json) -> tuple[str, int]:
        options = {"continue_final_message": True, "add_generation_prompt": False}
        body = options | {"messages": [*messages, prefill]}
        return request_answer(final_user_client, "/chat/completions", body)

    prefill = {"role": "assistant", "content": "The"}
    expected = request_chat(QUESTION | {"content": "Be brief.\n\nWho pays?"})
    body = {"system": "Be brief.", "messages": [QUESTION, prefill]}
    assert request_answer(final_user_client, "/messages", body) == expected
    # A chat has vLLM's prompt.
    system = {"role": "system", "content": "Be brief."}
    assert request_chat(system, QUESTION) == request_chat(QUESTION)


def test_instructions_are_kept_without_a_user_message(
    final_user_client: openai.OpenAI,
) -> None:
    chat = {"messages": [QUESTION]}
    expected = request_answer(final_user_client, "/chat/completions", chat)
    body = {"input": [QUESTION | {"role": "system"}]}
    assert request_answer(final_user_client, "/responses", body) == expected


def test_instructions_are_kept_for_a_template_that_ignores_system_messages(
    tmp_path: Path,
) -> None:
    template = (
        "{% for message in messages if message.role != 'system' %}"
        "[{{ message.role }}]{{ message.content }}{% endfor %}[assistant]"
    )
    setting = f"api.chat_template={json.dumps(template)}"
    with start_cluster(tmp_path, "--set", setting) as cluster:
        client = cluster.client.with_options(max_retries=10)

        def request_chat(*messages: Json) -> tuple[str, int]:
            return request_answer(client, "/chat/completions", {"messages": messages})

        expected = request_chat(QUESTION | {"content": "Be brief.\n\nWho pays?"})
        body = {"instructions": "Be brief.", "input": [QUESTION]}
        assert request_answer(client, "/responses", body) == expected
        body = {"system": "Be brief.", "messages": [QUESTION]}
        assert request_answer(client, "/messages", body) == expected
        # A chat has vLLM's prompt.
        system = {"role": "system", "content": "Be brief."}
        assert request_chat(system, QUESTION) == request_chat(QUESTION)


def test_a_later_developer_message_keeps_its_position(client: openai.OpenAI) -> None:
    later = {"role": "developer", "content": "Cite."}
    chat = {"messages": [QUESTION, later | {"role": "system"}, QUESTION]}
    expected = request_answer(client, "/chat/completions", chat)
    messages = [QUESTION, later, QUESTION]
    assert request_answer(client, "/responses", {"input": messages}) == expected
    assert request_answer(client, "/messages", {"messages": messages}) == expected
    # Those at the start are merged, as in a chat.
    messages = [later, later, QUESTION]
    expected = request_answer(client, "/chat/completions", {"messages": messages})
    assert request_answer(client, "/responses", {"input": messages}) == expected


def test_a_later_developer_message_is_merged_for_a_strict_template(
    strict_client: openai.OpenAI,
) -> None:
    messages = [QUESTION, {"role": "developer", "content": "Cite."}]
    chat = request_answer(strict_client, "/chat/completions", {"messages": messages})
    assert request_answer(strict_client, "/responses", {"input": messages}) == chat


def test_a_developer_message_is_merged_for_a_template_that_allows_it_only_first(
    tmp_path: Path,
) -> None:
    template = STRICT_TEMPLATE.replace("['system', ", "['system', 'developer', ")
    setting = f"api.chat_template={json.dumps(template)}"
    with start_cluster(tmp_path, "--set", setting) as cluster:
        client = cluster.client.with_options(max_retries=10)
        merged = {"role": "system", "content": "Be brief.\n\nCite."}
        chat = {"messages": [merged, QUESTION]}
        expected = request_answer(client, "/chat/completions", chat)
        messages = [QUESTION, {"role": "developer", "content": "Cite."}]
        body = {"instructions": "Be brief.", "input": messages}
        assert request_answer(client, "/responses", body) == expected
        body = {"system": "Be brief.", "messages": messages}
        assert request_answer(client, "/messages", body) == expected


def test_the_tool_runner_works_at_its_defaults(strict_client: openai.OpenAI) -> None:
    base_url = str(strict_client.base_url.join("/"))
    client = anthropic.Anthropic(base_url=base_url, api_key="unused", max_retries=10)
    runner = client.beta.messages.tool_runner(
        model=MODEL,
        max_tokens=4,
        tools=[],
        messages=[QUESTION],
        thinking={"type": "between_tools"},
    )
    assert runner.until_done().content[0].text


def build_block_body(role: str, block: Json) -> Json:
    return {"messages": [{"role": role, "content": [block]}]}


CHAT = {"messages": [QUESTION]}
TOOL = {"name": "find", "input_schema": SCHEMA}
CALL = {"type": "tool_use", "id": "1", "name": "find", "input": {}}
RESULT = {"type": "tool_result", "tool_use_id": "1"}
EFFORT = {"role": "system", "content": "a", "output_config": {"effort": "low"}}
REFUSAL = {"role": "assistant", "refusal": "No."}


@pytest.mark.parametrize(
    ("path", "body", "name"),
    [
        ("/chat/completions", CHAT | {"text": {"verbosity": "low"}}, "`text`"),
        ("/chat/completions", CHAT | {"output_format": {}}, "`output_format`"),
        ("/chat/completions", CHAT | {"prompt": {"id": "1"}}, "`prompt`"),
        ("/chat/completions", CHAT | {"mcp_servers": [{}]}, "`mcp_servers`"),
        ("/chat/completions", {"messages": [REFUSAL, QUESTION]}, "refusal`"),
        ("/completions", CHAT | {"prompt": "a"}, "`messages`"),
        ("/completions", {"prompt": "a", "tools": [{}]}, "`tools`"),
        ("/messages", {"messages": [QUESTION, EFFORT]}, "output_config`"),
        ("/messages", CHAT | {"tools": [TOOL | {"allowed_callers": []}]}, "callers`"),
        (
            "/messages",
            build_block_body("assistant", CALL | {"toolset_name": "a"}),
            "toolset_name`",
        ),
        (
            "/messages",
            build_block_body("user", RESULT | {"status": "running"}),
            "running",
        ),
        ("/responses", {"input": [QUESTION | {"tool_calls": [{}]}]}, "tool_calls`"),
    ],
)
def test_a_field_without_an_effect_gets_a_400(
    strict_client: openai.OpenAI, path: str, body: Json, name: str
) -> None:
    with pytest.raises(openai.BadRequestError, match=name):
        strict_client.post(path, body=body | {"max_tokens": 1}, cast_to=object)
