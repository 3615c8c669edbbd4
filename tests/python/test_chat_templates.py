"""A gateway's prompt ids against those of `transformers`, for every template in `trl`."""

import importlib.util
import json
import os
import random
import re
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import openai
import pytest
from chat_reference import Json, build_arguments, reads_content_parts
from test_openai import MODEL, REPOSITORY, START_TIMEOUT_SECONDS, start_cluster
from tokenizers import (
    Tokenizer,
    decoders,
    models,
    normalizers,
    pre_tokenizers,
    trainers,
)
from transformers import PreTrainedTokenizerFast

# Importing `trl` would need PyTorch.
TEMPLATE_DIRECTORY = Path(importlib.util.find_spec("trl").origin).with_name(
    "chat_templates"
)
TEMPLATE_NAMES = sorted(path.stem for path in TEMPLATE_DIRECTORY.glob("*.jinja"))
# Several segments of the gateway's tokenizer cache.
DOCUMENT = (REPOSITORY / "LICENSE").read_text() * 3
NAMED_TOKENS = {"bos_token": "<s>", "eos_token": "</s>", "pad_token": "<pad>"}
SPECIAL_TOKEN_PATTERN = r"<[|｜][^\s<>'\"{}]+>|<(?:start|end)_of_turn>|\[/?INST\]"
ORDINARY_TOKENS = ["<think>", "</think>", "<tool_call>", "</tool_call>"]

TOOLS = [
    {
        "function": {
            "parameters": {
                "type": "object",
                "properties": {
                    "zone": {
                        "type": "string",
                        "description": "It's <b>é</b> & 日本 🙂",
                    },
                    "unit": {"type": "string", "enum": ["°C", "it's"], "default": None},
                    "days": {"type": "array", "items": {"type": "integer"}},
                    "error": {"type": "number", "minimum": 1e-5, "maximum": 1e20},
                    "exact": {"type": "boolean", "default": True},
                    "place": {
                        "type": "object",
                        "properties": {"x": {"type": ["number", "null"]}},
                    },
                },
                "required": ["zone"],
            },
            "name": "get_weather",
            "description": 'Returns the "weather".\nTwo lines.',
        },
        "type": "function",
    },
    {
        "type": "function",
        "function": {
            "name": "get_time",
            "description": "Now",
            "parameters": {"type": "object", "properties": {}},
        },
    },
]
ARGUMENTS = {
    "zone": "l'Île <1>",
    "days": [1, 2],
    "error": 1e-5,
    "exact": False,
    "unit": None,
    "place": {"y": 2.0, "x": "a'b"},
}


def build_message(role: str, content: object, **fields: object) -> Json:
    return {"role": role, "content": content, **fields}


def build_parts(*texts: str) -> list[Json]:
    return [{"type": "text", "text": text} for text in texts]


def build_call(call_id: str, name: str, arguments: str) -> Json:
    return {
        "id": call_id,
        "type": "function",
        "function": {"name": name, "arguments": arguments},
    }


SYSTEM = build_message("system", "Be brief. ")
QUESTION = build_message("user", ' Is 1 < 2? It\'s "é" 日本\n')
ANSWER = build_message("assistant", "Yes. ")
LONG_QUESTION = build_message("user", DOCUMENT + "May I sell copies?")
WEATHER_CALL = build_call("call00001", "get_weather", json.dumps(ARGUMENTS))
WEATHER_RESULT = build_message("tool", '{"sky": "clear"}', tool_call_id="call00001")
TOOL_TURN = [
    build_message("assistant", None, tool_calls=[WEATHER_CALL]),
    WEATHER_RESULT,
]
# The order matters: each follow-up comes after the request that it extends.
REQUESTS = {
    "one message": {"messages": [QUESTION]},
    "turns": {"messages": [SYSTEM, QUESTION, ANSWER, QUESTION]},
    "developer": {"messages": [SYSTEM, build_message("developer", "Rhyme."), QUESTION]},
    "parts": {
        "messages": [
            build_message("system", build_parts("Be", "brief.")),
            build_message("user", build_parts("First ", "", "second")),
            build_message("assistant", build_parts("A", "B"), tool_calls=[]),
            build_message("user", build_parts("Third"), name="user_1"),
        ]
    },
    "tools": {"messages": [SYSTEM, QUESTION], "tools": TOOLS},
    "tool without a description": {
        "messages": [QUESTION],
        "tools": [{"type": "function", "function": {"name": "get_time"}}],
    },
    "tool result": {"messages": [QUESTION, *TOOL_TURN], "tools": TOOLS},
    "parallel calls": {
        "messages": [
            QUESTION,
            build_message(
                "assistant",
                "Checking.",
                tool_calls=[WEATHER_CALL, build_call("call00002", "get_time", "")],
            ),
            WEATHER_RESULT,
            build_message(
                "tool",
                build_parts("12", "", "00"),
                tool_call_id="call00002",
                name="get_time",
            ),
            ANSWER,
            QUESTION,
        ],
        "tools": TOOLS,
    },
    "reasoning": {
        "messages": [
            QUESTION,
            build_message("assistant", "<think>\nHm.\n</think>\n\nYes."),
            QUESTION,
            build_message("assistant", "No.", reasoning_content="Hm."),
        ],
        "add_generation_prompt": False,
        "reasoning_effort": "high",
    },
    "variables": {
        "messages": [QUESTION],
        "chat_template_kwargs": {"enable_thinking": False, "date_string": "1 May 2020"},
        "documents": [{"title": "Title", "text": "Text"}],
    },
    "continuation": {
        "messages": [QUESTION, ANSWER],
        "continue_final_message": True,
        "add_generation_prompt": False,
    },
    "document": {"messages": [LONG_QUESTION], "tools": TOOLS},
    "follow-up": {"messages": [LONG_QUESTION, ANSWER, QUESTION], "tools": TOOLS},
    "follow-up with a tool result": {
        "messages": [LONG_QUESTION, *TOOL_TURN],
        "tools": TOOLS,
    },
}


def train_tokenizer(is_byte_level: bool) -> str:
    """Returns a small `tokenizer.json` in the style of GPT-2, or else of Llama 2."""
    tokenizer = Tokenizer(models.BPE())
    if is_byte_level:
        tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
        tokenizer.decoder = decoders.ByteLevel()
        alphabet = pre_tokenizers.ByteLevel.alphabet()
    else:
        tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme="first")
        tokenizer.decoder = decoders.Metaspace(prepend_scheme="first")
        alphabet = [*map(chr, range(128)), *"é日本🙂°Î"]
    trainer = trainers.BpeTrainer(vocab_size=1000, initial_alphabet=alphabet)
    tokenizer.train_from_iterator([DOCUMENT], trainer)
    return tokenizer.to_str()


BYTE_LEVEL_TOKENIZER = train_tokenizer(is_byte_level=True)


def read_template(name: str) -> str:
    return (TEMPLATE_DIRECTORY / f"{name}.jinja").read_text()


def build_reference(
    template: str, tokenizer_json: str = BYTE_LEVEL_TOKENIZER
) -> PreTrainedTokenizerFast:
    tokenizer = Tokenizer.from_str(tokenizer_json)
    tokenizer.add_special_tokens(
        sorted(set(re.findall(SPECIAL_TOKEN_PATTERN, template)))
    )
    tokenizer.add_tokens(ORDINARY_TOKENS)
    return PreTrainedTokenizerFast(
        tokenizer_object=tokenizer, chat_template=template, **NAMED_TOKENS
    )


class Gateway:
    """The gateway of a cluster, which can be restarted with another tokenizer."""

    def __init__(self, client: openai.OpenAI, argv: list[str]) -> None:
        # A refusal by a busy test machine says nothing about the ids.
        self.client = client.with_options(max_retries=10)
        self.argv = argv

    @contextmanager
    def run(self, tokenizer_directory: Path) -> Iterator[None]:
        argv = [*self.argv, "--tokenizer", str(tokenizer_directory)]
        with subprocess.Popen(argv) as process:
            try:
                deadline = time.monotonic() + START_TIMEOUT_SECONDS
                while not self.is_healthy():
                    assert process.poll() is None, "the gateway exited"
                    assert time.monotonic() < deadline, "the gateway is not healthy"
                    time.sleep(0.01)
                yield
            finally:
                process.kill()

    def is_healthy(self) -> bool:
        url = str(self.client.base_url.join("/health"))
        try:
            self.client.get(url, cast_to=object, options={"max_retries": 0})
        except openai.APIError:
            return False
        return True

    def get_prompt_ids(self, request: Json) -> list[int] | str:
        """Returns the message of a 400."""
        body = request | {"model": MODEL, "max_tokens": 1, "return_token_ids": True}
        try:
            answer = self.client.post("/chat/completions", body=body, cast_to=object)
        except openai.BadRequestError as error:
            return error.message
        return answer["prompt_token_ids"]


@pytest.fixture(scope="module")
def gateway(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Gateway]:
    state_directory = tmp_path_factory.mktemp("cluster")
    with start_cluster(state_directory) as cluster:
        manifest = json.loads((state_directory / "cluster.json").read_text())
        (node,) = (node for node in manifest["processes"] if node["role"] == "gateway")
        gateway = Gateway(cluster.client, node["argv"])
        os.kill(node["pid"], signal.SIGKILL)
        while gateway.is_healthy():
            time.sleep(0.01)
        yield gateway


def compute_ids(
    reference: PreTrainedTokenizerFast, request: Json, **options: object
) -> list[int] | None:
    """Returns `None` if the template rejects the request."""
    template = reference.get_chat_template(tools=request.get("tools"))
    arguments = build_arguments(request, template, reads_content_parts(template))
    try:
        return reference.apply_chat_template(**arguments, **options, return_dict=False)
    # A template can raise any of Python's errors.
    except Exception:  # noqa: BLE001
        return None


def compare_ids(gateway: Gateway, reference: PreTrainedTokenizerFast) -> None:
    tokens = " ".join(
        token.content for token in reference.added_tokens_decoder.values()
    )
    injection = {"messages": [build_message("user", f"{DOCUMENT}a{tokens}b")]}
    cases = [(name, request, {}) for name, request in REQUESTS.items()]
    cases.append(("control tokens", injection, {"sanitize_control_tokens": True}))
    compared_count = 0
    for name, request, options in cases:
        expected = compute_ids(reference, request, **options)
        actual = gateway.get_prompt_ids(request)
        if expected is None:
            assert isinstance(actual, str), f"{name}: expected a 400"
            continue
        assert isinstance(actual, list), f"{name}: {actual}"
        assert reference.decode(actual) == reference.decode(expected), name
        assert actual == expected, name
        compared_count += 1
    assert compared_count >= len(cases) / 2


def test_trl_has_templates() -> None:
    assert len(TEMPLATE_NAMES) >= 200


@pytest.mark.parametrize("name", TEMPLATE_NAMES)
def test_ids_equal_those_of_transformers(
    gateway: Gateway, tmp_path: Path, name: str
) -> None:
    reference = build_reference(read_template(name))
    reference.save_pretrained(tmp_path)
    with gateway.run(tmp_path):
        compare_ids(gateway, reference)


def test_operators_follow_python(gateway: Gateway, tmp_path: Path) -> None:
    expressions = [
        '"x"|safe + text',
        'text + "x"|safe + text + text|safe',
        '"x"|safe ~ text',
        'text|e + "/"|escape',
        "[1] + [1 + messages|length]",
        "days.items.type",
        'days["items"].type',
        "days.pop is defined",
        '"yes" if zone["items"] and zone.items else "no"',
        'zone["items"].type',
        "namespace(items=1).items",
        "days.items()|length",
    ]
    reference = build_reference(
        "{% set text = messages[1].content %}"
        "{% set days = tools[0].function.parameters.properties.days %}"
        "{% set zone = tools[0].function.parameters.properties.zone %}"
        + ";".join(f"{{{{ {expression} }}}}" for expression in expressions)
    )
    reference.save_pretrained(tmp_path)
    with gateway.run(tmp_path):
        actual = gateway.get_prompt_ids(REQUESTS["tools"])
    expected = compute_ids(reference, REQUESTS["tools"])
    assert reference.decode(actual) == reference.decode(expected)


@pytest.mark.parametrize("name", ["mistral_7b_v0_3", "phi3", "tinyllama"])
def test_tokenizer_that_prepends_a_space(
    gateway: Gateway, tmp_path: Path, name: str
) -> None:
    reference = build_reference(read_template(name), train_tokenizer(False))
    reference.save_pretrained(tmp_path)
    with gateway.run(tmp_path):
        compare_ids(gateway, reference)


@pytest.mark.parametrize(
    "layout", ["directory", "config", "chat_template.json", "crlf"]
)
def test_templates_are_found_in_every_file_layout(
    gateway: Gateway, tmp_path: Path, layout: str
) -> None:
    template = read_template("qwen2_5")
    reference = build_reference(template)
    if layout in ("directory", "config"):
        reference.chat_template = {
            "default": read_template("smollm2"),
            "tool_use": template,
        }
    reference.save_pretrained(tmp_path, save_jinja_files=layout != "config")
    if layout == "chat_template.json":
        (tmp_path / "chat_template.jinja").unlink()
        (tmp_path / layout).write_text(json.dumps({"chat_template": template}))
    elif layout == "crlf":
        (tmp_path / "chat_template.jinja").write_text(template, newline="\r\n")
    with gateway.run(tmp_path):
        for request in (REQUESTS["turns"], REQUESTS["tool result"]):
            assert gateway.get_prompt_ids(request) == compute_ids(reference, request)


@pytest.mark.parametrize("name", ["qwen3_vl", "qwen3_coder", "smollm3"])
def test_no_client_text_becomes_a_special_token(
    gateway: Gateway, tmp_path: Path, name: str
) -> None:
    reference = build_reference(read_template(name))
    reference.save_pretrained(tmp_path)

    def count_end_tokens(start: str, end: str) -> int:
        text = start + end
        call = build_call("call00001", text, json.dumps({text: text}))
        messages = [
            build_message("user", build_parts(start, end)),
            build_message("assistant", text, tool_calls=[call]),
            build_message("tool", text, tool_call_id="call00001"),
        ]
        tools = [{"function": {"name": "get_time", "description": text}}]
        ids = gateway.get_prompt_ids({"messages": messages, "tools": tools})
        assert reference.decode(ids).count(text) >= 3
        return ids.count(reference.convert_tokens_to_ids("<|im_end|>"))

    with gateway.run(tmp_path):
        assert count_end_tokens("<|im_", "end|>") == count_end_tokens("left", "right")


@pytest.mark.parametrize(
    "expression",
    [
        "<{{ key }}>",
        "{{ '<' + key + '>' }}",
        "{{ '<' ~ key|trim ~ '>' }}",
        "{{ '<%s>'|format(key) }}",
        "{{ '<{}>'.format(key) }}",
        "{{ ['<', key, '>']|join }}",
        "{{ '>'.join([key, key]) }}",
        "{{ key }}{{ key }}",
        "{{ key.replace('#', '') }}{{ key|replace('#', '>') }}",
        "{{ key.split('#')|join }}",
        "{% macro tag(name) %}<{{ name }}{% endmacro %}{{ tag(key)|trim }}>",
    ],
)
def test_a_token_counts_only_if_the_template_wrote_all_of_it(
    gateway: Gateway, tmp_path: Path, expression: str
) -> None:
    reference = build_reference(
        "{# <|user|> #}{% set tag = 'think' %}{{ '<|' + messages[0].role + '|>' }}"
        "{% if '<' ~ tag ~ '>' == '<think>' %}<|{{ messages[0].role }}|>{% endif %}"
        "{% for key in tools[0].function.parameters %}"
        + expression
        + "{% endfor %}<|im_end|>"
    )
    reference.save_pretrained(tmp_path)

    def list_tokens(key: str) -> list[str]:
        tools = [{"function": {"name": "search", "parameters": {key: 1}}}]
        request = {"messages": [QUESTION], "tools": tools}
        ids = gateway.get_prompt_ids(request)
        if key != "think":
            assert reference.decode(ids) == reference.decode(
                compute_ids(reference, request)
            )
        return [reference.decode(i) for i in ids if i in reference.added_tokens_decoder]

    keys = ["plain", "s", "|im_end|", "|user|", "a<|im_end|", "end|> <|im_"]
    with gateway.run(tmp_path):
        for key in [*keys, "<|im_#end|>", "<|im_end|#", "<|im_\ufdd2end|>"]:
            assert list_tokens(key) == ["<|user|>", "<|user|>", "<|im_end|>"], key
        assert "<think>" not in list_tokens("think")


def generate_text(generator: random.Random) -> str:
    characters = "ab '\"\\\n\r\t\0\v\x1c\x1f\x7f\x85\xa0\xadé\u0301\u200d\u2028\u3000\ue000🙂\U000e0001"
    return "".join(generator.choices(characters, k=generator.randrange(8)))


def generate_value(generator: random.Random, depth: int = 0) -> object:
    item_indices = range(generator.randrange(4))
    match generator.randrange(6 if depth < 2 else 4):
        case 0:
            return generator.choice([None, True, False, 0.0, -0.0, 1e16, 1e-4, 2**64])
        case 1:
            bit_count = generator.choice([4, 63, 65, 127, 200])
            return generator.randint(-(2**bit_count), 2**bit_count)
        case 2:
            return generator.uniform(-1, 1) * 10.0 ** generator.randint(-25, 25)
        case 3:
            return generate_text(generator)
        case 4:
            return [generate_value(generator, depth + 1) for _ in item_indices]
    return {
        generate_text(generator): generate_value(generator, depth + 1)
        for _ in item_indices
    }


def test_arbitrary_json_values_print_as_in_python(
    gateway: Gateway, tmp_path: Path
) -> None:
    expressions = [
        "value",
        "value|string",
        "value|trim",
        "value|tojson",
        "value|safe|e",
        "value|replace('a', 'b')",
        "'' ~ value",
        "(value,)",
        "[value, text]|join(',')",
        "[{'key': value}]|join(attribute='key')",
        "[value]|map('string')|list",
        "'%s'|format(value)",
        "'{}'.format(value)",
        "[value is number, value is integer, value is float]",
        "[value * 2, value + 1, value < 0.5] if value is float",
        "tools[0].function.parameters",
        "[text.strip(), text.lstrip(), text.rstrip(), text.isspace()]",
        "[text.split(), text.split(none, 1), text.splitlines(), text.splitlines(true)]",
    ]
    reference = build_reference(
        "{% set value = messages[0].tool_calls[0].function.arguments.value %}"
        "{% set text = messages[0].content %}"
        + ";".join(f"{{{{ {expression} }}}}" for expression in expressions)
    )
    reference.save_pretrained(tmp_path)
    generator = random.Random(0)
    literals = [json.dumps(generate_value(generator)) for _ in range(150)]
    with gateway.run(tmp_path):
        for literal in [*literals, "-0", "NaN", "-Infinity", "1e999"]:
            call = build_call("call00001", "f", f'{{"value": {literal}}}')
            text, parameters = (
                generate_text(generator),
                {"a": generate_value(generator)},
            )
            request = {
                "messages": [build_message("assistant", text, tool_calls=[call])],
                "tools": [{"function": {"name": "f", "parameters": parameters}}],
            }
            actual = gateway.get_prompt_ids(request)
            assert isinstance(actual, list), (actual, request)
            expected = compute_ids(reference, request)
            assert reference.decode(actual) == reference.decode(expected)


def test_a_template_gets_the_other_fields_of_a_part(
    gateway: Gateway, tmp_path: Path
) -> None:
    reference = build_reference(
        "{% for message in messages %}{% for part in message.content %}"
        "{{ part.language }}: {{ part.text }}{% endfor %}{% endfor %}"
    )
    reference.save_pretrained(tmp_path)
    part = {"type": "text", "text": "Hallo", "language": "de"}
    request = {"messages": [build_message("user", [part])]}
    with gateway.run(tmp_path):
        assert gateway.get_prompt_ids(request) == compute_ids(reference, request)


@pytest.mark.parametrize("model_name", ["BPE", "Unigram", "WordPiece"])
@pytest.mark.parametrize(
    "pre_tokenizer",
    [
        pre_tokenizers.ByteLevel(add_prefix_space=True),
        pre_tokenizers.Metaspace(prepend_scheme="first"),
        pre_tokenizers.Metaspace(prepend_scheme="never"),
        pre_tokenizers.Sequence(
            [pre_tokenizers.WhitespaceSplit(), pre_tokenizers.Metaspace()]
        ),
    ],
)
def test_every_kind_of_tokenizer_gives_the_ids_of_python(
    gateway: Gateway,
    tmp_path: Path,
    model_name: str,
    pre_tokenizer: pre_tokenizers.PreTokenizer,
) -> None:
    if model_name != "BPE" and isinstance(pre_tokenizer, pre_tokenizers.ByteLevel):
        pre_tokenizer = pre_tokenizers.BertPreTokenizer()
    pieces = [" ", "  ", "\n", "\u3000", "▁", "the", "Licensed", "é", "<think>"]
    options = {"vocab_size": 300, "special_tokens": ["<unk>"]}
    if model_name == "Unigram":
        tokenizer = Tokenizer(models.Unigram())
        options["unk_token"] = "<unk>"
    else:
        tokenizer = Tokenizer(getattr(models, model_name)(unk_token="<unk>"))
    if isinstance(pre_tokenizer, pre_tokenizers.ByteLevel):
        options["initial_alphabet"] = pre_tokenizers.ByteLevel.alphabet()
    tokenizer.pre_tokenizer = pre_tokenizer
    trainer = getattr(trainers, f"{model_name.replace('BPE', 'Bpe')}Trainer")
    tokenizer.train_from_iterator([DOCUMENT, *pieces], trainer(**options))
    reference = build_reference("{{ messages[0].content }}", tokenizer.to_str())
    reference.save_pretrained(tmp_path)
    generator = random.Random(1)
    with gateway.run(tmp_path):
        for _ in range(50):
            text = "".join(generator.choices([*pieces, "</s>"], k=12)) + "."
            body = {"prompt": text, "add_special_tokens": False}
            url = str(gateway.client.base_url.join("/tokenize"))
            actual = gateway.client.post(url, body=body, cast_to=object)["tokens"]
            assert actual == reference.encode(text, add_special_tokens=False), text


@pytest.mark.parametrize("form", ["NFC", "NFD", "NFKC", "NFKD", "BertNormalizer"])
@pytest.mark.parametrize("sequence_index", [None, 0, 1])
def test_normal_forms_use_the_unicode_version_of_python(
    gateway: Gateway, tmp_path: Path, form: str, sequence_index: int | None
) -> None:
    tokenizer = Tokenizer.from_str(BYTE_LEVEL_TOKENIZER)
    tokenizer.normalizer = getattr(normalizers, form)()
    if sequence_index is not None:
        sequence = [normalizers.Lowercase()]
        sequence.insert(sequence_index, tokenizer.normalizer)
        tokenizer.normalizer = normalizers.Sequence(sequence)
    reference = build_reference("<|user|>{{ messages[0].content }}", tokenizer.to_str())
    reference.save_pretrained(tmp_path)
    # U+0338 would combine with the token's `>`. U+0898, U+32FF and U+11938 are later than Unicode 9.
    text = "\u0338 É e\u0301 e\u0898\u0323 \u32ff \ufb01 \U00011938"
    with gateway.run(tmp_path):
        # Some forms turn the other texts into the token, and they must stay text.
        for content in (
            text,
            "<\uff5cuser\uff5c> \U0001fae0",
            "<|user|\u226f \U0001fae0",
        ):
            request = {"messages": [build_message("user", content)]}
            assert gateway.get_prompt_ids(request) == compute_ids(reference, request)
