//! Validates a chat and gives its messages and tools the form that vLLM passes to a template.

use serde_json::{Map, Value, json};

use super::cache_options::{BREAKPOINT_KEY, validate_breakpoint};
use super::reject_empty;
use crate::error::ApiError;
use crate::tokenizer::{Conversation, MergePolicy, Message, PartIndex};

/// A line with this prefix changes with every request of some clients, and would defeat the cache.
const BILLING_HEADER_PREFIX: &str = "x-anthropic-billing-header";

/// The fields of a request that shape a chat's prompt, with their long strings restored.
pub(super) struct ChatFields {
    pub messages: Vec<Message>,
    pub tools: Option<Vec<Value>>,
    pub documents: Option<Vec<Value>>,
    pub template_variables: Map<String, Value>,
    pub reasoning_effort: Option<String>,
    pub has_explicit_caching: bool,
    pub adds_generation_prompt: Option<bool>,
    pub continues_final_message: bool,
    pub merge_policy: MergePolicy,
}

pub(super) fn build_conversation(fields: ChatFields) -> Result<Conversation, ApiError> {
    if fields.messages.is_empty() {
        return Err(reject_empty("messages"));
    }
    if fields.continues_final_message && fields.adds_generation_prompt == Some(true) {
        return Err(ApiError::reject_value(
            "`continue_final_message` and `add_generation_prompt` cannot both be true",
        ));
    }
    let mut variables = fields.template_variables;
    for name in ["chat_template", "tokenize", "messages"] {
        if variables.contains_key(name) {
            return Err(ApiError::reject_unsupported(format!(
                "`chat_template_kwargs.{name}` is not supported"
            )));
        }
    }
    variables.retain(|_, value| !value.is_null() && *value != "auto");
    let adds_generation_prompt = fields
        .adds_generation_prompt
        .unwrap_or(!fields.continues_final_message);
    variables.insert(
        "add_generation_prompt".into(),
        adds_generation_prompt.into(),
    );
    if let Some(effort) = fields.reasoning_effort {
        variables
            .entry("enable_thinking")
            .or_insert((effort != "none").into());
        variables.insert("reasoning_effort".into(), effort.into());
    }
    if let Some(documents) = fields.documents {
        variables.insert("documents".into(), documents.into());
    }
    variables.entry("documents").or_insert(Value::Null);
    let tools = fields
        .tools
        .map(|tools| convert_items(tools, "tools", convert_tool));
    variables
        .entry("tools")
        .or_insert(tools.transpose()?.into());
    let mut messages = convert_items(fields.messages, "messages", convert_message)?;
    Ok(Conversation {
        cache_breakpoint: remove_breakpoints(&mut messages)?
            .filter(|_| fields.has_explicit_caching),
        messages,
        variables,
        continues_final_message: fields.continues_final_message,
        merge_policy: fields.merge_policy,
    })
}

/// Validates and removes the breakpoints, and returns the index of the last.
fn remove_breakpoints(messages: &mut [Message]) -> Result<Option<PartIndex>, ApiError> {
    let mut last_index = None;
    for (message_index, message) in messages.iter_mut().enumerate() {
        let parts = message["content"].as_array_mut();
        for (part_index, part) in parts.into_iter().flatten().enumerate() {
            if let Some(breakpoint) = part
                .as_object_mut()
                .and_then(|part| part.shift_remove(BREAKPOINT_KEY))
            {
                validate_breakpoint(
                    format_args!("messages[{message_index}].content[{part_index}]"),
                    &breakpoint,
                )?;
                last_index = Some((message_index, part_index));
            }
        }
    }
    Ok(last_index)
}

/// The path of a field within an item, and what its value must be.
struct FieldError(String, &'static str);

fn reject_field(path: &str, requirement: &'static str) -> FieldError {
    FieldError(path.into(), requirement)
}

fn convert_items<T>(
    items: Vec<T>,
    field: &str,
    convert_item: fn(T) -> Result<T, FieldError>,
) -> Result<Vec<T>, ApiError> {
    let results = items.into_iter().enumerate().map(|(index, item)| {
        convert_item(item).map_err(|FieldError(path, requirement)| {
            ApiError::reject_value(format!("`{field}[{index}].{path}` must be {requirement}"))
        })
    });
    results.collect()
}

fn take_field(map: &mut Map<String, Value>, key: &str) -> Option<Value> {
    map.get_mut(key)
        .map(Value::take)
        .filter(|value| !value.is_null())
}

/// Keeps the known keys of a tool, in a fixed order.
fn convert_tool(mut tool: Value) -> Result<Value, FieldError> {
    if !tool["type"].is_null() && tool["type"] != "function" {
        return Err(reject_field("type", "\"function\""));
    }
    if !tool["function"]["name"].is_string() {
        return Err(reject_field("function.name", "a string"));
    }
    let (mut source, defers_loading) = (tool["function"].take(), tool["defer_loading"].take());
    if source["defer_loading"].is_null() {
        source["defer_loading"] = defers_loading.clone();
    }
    let mut function = Map::new();
    for key in [
        "name",
        "description",
        "parameters",
        "strict",
        "defer_loading",
    ] {
        if !source[key].is_null() || matches!(key, "description" | "parameters") {
            function.insert(key.into(), source[key].take());
        }
    }
    let mut tool = json!({"type": "function", "function": function});
    if !defers_loading.is_null() {
        tool["defer_loading"] = defers_loading;
    }
    Ok(tool)
}

fn convert_message(mut source: Message) -> Result<Message, FieldError> {
    let Some(Value::String(role)) = take_field(&mut source, "role") else {
        return Err(reject_field("role", "a string"));
    };
    for key in ["function_call", "audio"] {
        if take_field(&mut source, key).is_some() {
            return Err(reject_field(key, "omitted: it is not supported"));
        }
    }
    // vLLM ignores the field, and reads the part.
    if take_field(&mut source, "refusal").is_some_and(|refusal| refusal != "") {
        let requirement = "omitted: send it in `content`, as a part of type \"refusal\"";
        return Err(reject_field("refusal", requirement));
    }
    let mut parts = convert_content(take_field(&mut source, "content"))
        .ok_or_else(|| reject_field("content", "a string or an array of parts of type \"text\""))?;
    if role == "system" {
        strip_billing_header(&mut parts);
    }
    let mut message = Message::new();
    message.insert("role".into(), role.as_str().into());
    message.insert("content".into(), parts.into());
    let mut copied_keys = vec!["name", "task"];
    match role.as_str() {
        "assistant" => {
            let tool_calls = take_field(&mut source, "tool_calls").map(convert_tool_calls);
            if let Some(tool_calls) = tool_calls.transpose()?.filter(|calls| !calls.is_empty()) {
                message.insert("tool_calls".into(), tool_calls.into());
            }
            let reasoning = take_field(&mut source, "reasoning")
                .or(take_field(&mut source, "reasoning_content"));
            if let Some(reasoning) = reasoning {
                // Each template reads one of these names.
                message.shift_insert(0, "thinking".into(), reasoning.clone());
                message.insert("reasoning".into(), reasoning.clone());
                message.insert("reasoning_content".into(), reasoning);
            }
        }
        "tool" => copied_keys.insert(0, "tool_call_id"),
        "developer" => copied_keys.push("tools"),
        _ => {}
    }
    for key in copied_keys {
        message.extend(take_field(&mut source, key).map(|value| (key.to_owned(), value)));
    }
    Ok(message)
}

/// Returns `None` if a part is not text.
fn convert_content(content: Option<Value>) -> Option<Vec<Value>> {
    let parts = match content {
        None => Vec::new(),
        Some(Value::Array(parts)) => parts,
        Some(text @ Value::String(_)) => vec![text],
        Some(_) => return None,
    };
    let convert_part = |mut part: Value| {
        let text = match part["type"].as_str() {
            None if part.is_string() => part.take(),
            Some("text" | "input_text" | "output_text") => part["text"].take(),
            Some("refusal") => part["refusal"].take(),
            Some("thinking") => part["thinking"].take(),
            _ => return None,
        };
        // `json!` would copy the text.
        let entries = [
            ("type", "text".into()),
            ("text", text.is_string().then_some(text)?),
        ];
        // Like vLLM, this gives a template the part's other fields.
        let other_fields = part.as_object_mut().map(std::mem::take).unwrap_or_default();
        let other_fields = (other_fields.into_iter())
            .filter(|(key, value)| key != "type" && key != "text" && !value.is_null());
        let entries = entries.map(|(key, value)| (key.to_owned(), value));
        Some(entries.into_iter().chain(other_fields).collect())
    };
    parts.into_iter().map(convert_part).collect()
}

/// Removes a part that has only that line.
pub(super) fn strip_billing_header(parts: &mut Vec<Value>) {
    parts.retain_mut(|part| match &mut part["text"] {
        Value::String(text) if text.starts_with(BILLING_HEADER_PREFIX) => {
            text.drain(..text.find('\n').map_or(text.len(), |index| index + 1));
            !text.is_empty()
        }
        _ => true,
    });
}

/// Some templates print a call as JSON, so its keys get a fixed order.
fn convert_tool_calls(tool_calls: Value) -> Result<Vec<Value>, FieldError> {
    let Value::Array(mut tool_calls) = tool_calls else {
        return Err(reject_field("tool_calls", "an array"));
    };
    for (index, call) in tool_calls.iter_mut().enumerate() {
        if !call["function"].is_object() || !(call["type"].is_null() || call["type"] == "function")
        {
            return Err(reject_field(
                &format!("tool_calls[{index}]"),
                "a call of type \"function\"",
            ));
        }
        let function = ["arguments", "name"].map(|key| (key, call["function"][key].take()));
        let mut function = Value::from_iter(function);
        if function["arguments"].is_null() {
            function["arguments"] = Map::new().into();
        }
        let entries = [
            ("id", call["id"].take()),
            ("function", function),
            ("type", call["type"].take()),
        ];
        *call = entries
            .into_iter()
            .filter(|(_, value)| !value.is_null())
            .collect();
    }
    Ok(tool_calls)
}
