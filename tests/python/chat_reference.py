"""What vLLM 0.33 does to a chat request before it calls `transformers`.

It is written out here because vLLM needs PyTorch. It reads Jinja's syntax tree, where the
gateway reads the template's source.
"""

import json
from functools import cache
from typing import Any

from jinja2 import nodes
from transformers.utils.chat_template_utils import _compile_jinja_template

Json = dict[str, Any]


def get_source_name(node: nodes.Node | None) -> str | None:
    """Returns a name such as `message.content`, ignoring filters, tests and slices."""
    while isinstance(node, nodes.Filter | nodes.Test) or (
        isinstance(node, nodes.Getitem) and isinstance(node.arg, nodes.Slice)
    ):
        node = node.node
    match node:
        case nodes.Name():
            return node.name
        case nodes.NSRef():
            return f"{node.name}.{node.attr}"
        case nodes.Getattr():
            return f"{get_source_name(node.node)}.{node.attr}"
        case nodes.Getitem(arg=nodes.Const()):
            return f"{get_source_name(node.node)}.{node.arg.value}"
    return None


def get_iterated_names(root: nodes.Node) -> list[str | None]:
    return [get_source_name(loop.iter) for loop in root.find_all(nodes.For)]


@cache
def reads_content_parts(template: str) -> bool:
    root = _compile_jinja_template(template).environment.parse(template)
    bindings = []
    for assignment in root.find_all(nodes.Assign):
        name, value = get_source_name(assignment.target), assignment.node
        bindings.append((name, get_source_name(value)))
        if isinstance(value, nodes.Call) and get_source_name(value.node) == "namespace":
            bindings += [
                (f"{name}.{field.key}", get_source_name(field.value))
                for field in value.kwargs
            ]
    message_lists = {"messages"}
    for _ in bindings:
        message_lists |= {
            name for name, value in bindings if name and value in message_lists
        }
    contents = {
        f"{get_source_name(loop.target)}.content"
        for loop in root.find_all(nodes.For)
        if get_source_name(loop.iter) in message_lists
    }
    iterated_names = get_iterated_names(root)
    top_level_count = iterated_names.count("content")
    for macro in root.find_all(nodes.Macro):
        top_level_count -= get_iterated_names(macro).count("content")
        for call in root.find_all(nodes.Call):
            arguments = [
                (name.name, value)
                for name, value in zip(macro.args, call.args, strict=False)
            ]
            arguments += [(keyword.key, keyword.value) for keyword in call.kwargs]
            if get_source_name(call.node) == macro.name and any(
                get_source_name(value) in contents and name in get_iterated_names(macro)
                for name, value in arguments
            ):
                return True
    return top_level_count > 0 or not contents.isdisjoint(iterated_names)


def join_parts(parts: list[Json] | str, keeps_empty_texts: bool) -> str:
    if isinstance(parts, str):
        return parts
    return "\n".join(
        part["text"] for part in parts if keeps_empty_texts or part["text"]
    )


def convert_tool_call(call: Json) -> Json:
    arguments = json.loads(call["function"]["arguments"] or "{}")
    function = {"arguments": arguments, "name": call["function"]["name"]}
    return {"id": call["id"], "function": function, "type": "function"}


def convert_message(source: Json, keeps_parts: bool) -> Json:
    role, parts = source["role"], source.get("content")
    if isinstance(parts, str):
        parts = [{"type": "text", "text": parts}]
    parts = parts or []
    if not keeps_parts or role == "tool":
        parts = join_parts(parts, keeps_empty_texts=keeps_parts)
    message = {"role": role, "content": parts}
    if calls := source.get("tool_calls"):
        message["tool_calls"] = [convert_tool_call(call) for call in calls]
    if reasoning := source.get("reasoning_content"):
        message |= {"reasoning": reasoning, "reasoning_content": reasoning}
    return message | {
        key: source[key] for key in ("tool_call_id", "name") if key in source
    }


def build_arguments(request: Json, template: str, keeps_parts: bool) -> Json:
    """Returns the arguments of `apply_chat_template` for the body `request`."""
    messages = [convert_message(source, keeps_parts) for source in request["messages"]]
    has_developer_role = "'developer'" in template or '"developer"' in template
    if not has_developer_role and any(m["role"] == "developer" for m in messages):
        for message in messages:
            message["role"] = message["role"].replace("developer", "system")
        if any(message["role"] == "system" for message in messages[1:]):
            texts = [
                join_parts(m["content"], True)
                for m in messages
                if m["role"] == "system"
            ]
            messages = [message for message in messages if message["role"] != "system"]
            messages.insert(0, {"role": "system", "content": "\n\n".join(texts)})
    arguments = {"conversation": messages, "add_generation_prompt": True}
    if "tools" in request:
        keys = ("name", "description", "parameters")
        arguments["tools"] = [
            {
                "type": "function",
                "function": {key: tool["function"].get(key) for key in keys},
            }
            for tool in request["tools"]
        ]
    if "reasoning_effort" in request:
        arguments["enable_thinking"] = request["reasoning_effort"] != "none"
    for key in (
        "add_generation_prompt",
        "continue_final_message",
        "documents",
        "reasoning_effort",
    ):
        if key in request:
            arguments[key] = request[key]
    return arguments | request.get("chat_template_kwargs", {})
