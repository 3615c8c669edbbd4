//! Requests of OpenAI's Responses API.

use kvfleet_config::GatewayConfig;
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::turns::{Role, TurnList, build_text_part};
use super::{
    AdaptedRequest, SourceConversation, ToolSchemas, UNSUPPORTED_ELEMENT_FIELDS, deserialize_list,
    deserialize_value, parse_object, reject_element_fields, wrap_function,
};
use crate::error::ApiError;
use crate::parsing::cache_options::{BREAKPOINT_KEY, validate_breakpoint};
use crate::parsing::fields::{FieldTable, Fields, reject_fields};
use crate::parsing::reject_empty;
use crate::parsing::stored_turn::{TurnStorage, reject_previous_response};
use crate::storage::ResponseId;

const UNSUPPORTED_REASONING_FIELDS: FieldTable = &[
    ("context", &["\"auto\""]),
    ("experimental", &["{}"]),
    ("mode", &["\"standard\""]),
];
/// Every other value of `include` concerns an output that is never produced.
const LOGPROBS_INCLUDE: &str = "message.output_text.logprobs";

#[derive(Deserialize)]
struct Request {
    instructions: Option<String>,
    max_output_tokens: Option<u32>,
    previous_response_id: Option<String>,
    store: Option<bool>,
    background: Option<bool>,
    include: Option<Vec<String>>,
    reasoning: Option<Reasoning>,
    text: Option<TextConfig>,
    tools: Option<Vec<Tool>>,
    #[serde(flatten)]
    other_fields: Map<String, Value>,
}

#[derive(Deserialize)]
#[serde(expecting = "an object")]
struct Reasoning {
    effort: Option<String>,
    #[serde(flatten)]
    other_fields: Map<String, Value>,
}

#[derive(Deserialize)]
#[serde(expecting = "an object")]
struct TextConfig {
    format: Option<Map<String, Value>>,
    verbosity: Option<String>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", expecting = "an object")]
enum Tool {
    Function {
        name: String,
        #[serde(flatten)]
        other_fields: Map<String, Value>,
    },
}

impl Tool {
    fn into_chat_tool(self) -> Value {
        let Self::Function {
            name,
            mut other_fields,
        } = self;
        other_fields.insert("name".into(), name.into());
        wrap_function(other_fields.into())
    }
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", expecting = "an object")]
enum Item {
    Message {
        role: Role,
        content: Value,
        status: Option<String>,
    },
    Reasoning {
        content: Option<Vec<ReasoningPart>>,
        summary: Option<Vec<ReasoningPart>>,
        encrypted_content: Option<String>,
    },
    FunctionCall {
        call_id: String,
        name: String,
        arguments: String,
    },
    FunctionCallOutput {
        call_id: String,
        name: Option<String>,
        output: Value,
    },
}

#[derive(Deserialize)]
struct ReasoningPart {
    text: String,
}

#[derive(Deserialize)]
#[serde(tag = "type", expecting = "an object")]
enum Part {
    #[serde(
        rename = "input_text",
        alias = "output_text",
        alias = "text",
        alias = "refusal"
    )]
    Text {
        #[serde(alias = "refusal")]
        text: String,
        prompt_cache_breakpoint: Option<Value>,
    },
}

pub(in crate::parsing) fn adapt_request(
    structure: &[u8],
    config: &GatewayConfig,
) -> Result<AdaptedRequest, ApiError> {
    let mut body = parse_object(structure)?;
    let echoed_fields = Some(select_echoed_fields(&body));
    let input = body.shift_remove("input").unwrap_or_default();
    // Stored items are not checked again, so a conversation outlives a change of the table.
    reject_element_fields("input", &input, UNSUPPORTED_ELEMENT_FIELDS)?;
    let is_background = body.get("background").is_some_and(|value| value == true);
    let request_fields = is_background.then(|| body.clone().into());
    let tool_schemas = ToolSchemas::take_from_body(&mut body, "parameters");
    let request: Request = deserialize_value("", body)?;
    if (request.include.iter().flatten()).any(|name| name == LOGPROBS_INCLUDE) {
        return Err(ApiError::reject_unsupported(format!(
            "`include` has {LOGPROBS_INCLUDE:?}, but log probabilities need /v1/chat/completions"
        )));
    }
    let mut fields: Fields = deserialize_value("", request.other_fields)?;
    if fields.messages.is_some() {
        return Err(ApiError::reject_unsupported(
            "the conversation must be in `input`, not in the field \"messages\"",
        ));
    }
    fields.is_background = request.background == Some(true);
    fields.max_tokens = request.max_output_tokens.or(fields.max_tokens);
    fields.tools =
        (request.tools).map(|tools| tools.into_iter().map(Tool::into_chat_tool).collect());
    tool_schemas.move_into_fields(&mut fields);
    if let Some(choice @ Value::Object(_)) = fields.other_fields.get_mut("tool_choice") {
        *choice = deserialize_value::<Tool>("tool_choice", choice.take())?.into_chat_tool();
    }
    if let Some(reasoning) = request.reasoning {
        let cause = "`reasoning` supports no other value";
        reject_fields(&reasoning.other_fields, UNSUPPORTED_REASONING_FIELDS, cause)?;
        fields.reasoning_effort = reasoning.effort.or(fields.reasoning_effort);
    }
    if let Some(text) = request.text {
        fields.set_other_field("verbosity", text.verbosity);
        fields.set_other_field("response_format", text.format.map(convert_format));
    }
    let mut input = match input {
        text @ Value::String(_) => json!([{"role": "user", "content": text}]),
        Value::Array(items) if !items.is_empty() => items.into(),
        // `continue_final_message` needs an item to be stored in.
        Value::Array(_) | Value::Null
            if request.previous_response_id.is_some()
                && fields.continue_final_message.is_none() =>
        {
            json!([])
        }
        Value::Array(_) | Value::Null => return Err(reject_empty("input")),
        _ => {
            return Err(ApiError::reject_value(
                "`input` must be a string or an array",
            ));
        }
    };
    // Only the items are stored, so their status must tell a follow-up whether the answer continued them.
    if let Some(is_continued) = fields.continue_final_message
        && let Some(Value::Object(item)) = input.as_array_mut().and_then(|items| items.last_mut())
    {
        let status = if is_continued {
            "incomplete"
        } else {
            "completed"
        };
        item.insert("status".into(), status.into());
    }
    let previous_id = match request.previous_response_id {
        Some(_) if config.response_store.is_none() => {
            return Err(ApiError::reject_unsupported(
                "`previous_response_id` needs gateway.response_store; send the whole conversation as `input`",
            ));
        }
        Some(id) => Some(ResponseId::parse(&id).ok_or_else(reject_previous_response)?),
        None => None,
    };
    let instructions = request.instructions.filter(|text| !text.is_empty()).into();
    Ok(AdaptedRequest {
        fields,
        conversation: Some(SourceConversation::Responses {
            instructions,
            input,
        }),
        echoed_fields,
        storage: TurnStorage {
            is_stored: request.store,
            previous_id,
            history: None,
            request_fields,
        },
    })
}

fn select_echoed_fields(body: &Map<String, Value>) -> Value {
    let mut fields = json!({
        "instructions": null,
        "max_output_tokens": null,
        "metadata": {},
        "parallel_tool_calls": true,
        "previous_response_id": null,
        "prompt_cache_key": null,
        "prompt_cache_retention": null,
        "reasoning": null,
        "temperature": null,
        "text": {"format": {"type": "text"}},
        "tool_choice": "auto",
        "tools": [],
        "top_p": null,
        "truncation": "disabled",
    });
    for (key, field) in fields.as_object_mut().into_iter().flatten() {
        if let Some(value) = body.get(key).filter(|value| !value.is_null()) {
            field.clone_from(value);
        }
    }
    if body.get("service_tier").is_some_and(|tier| tier == "flex") {
        fields["service_tier"] = "flex".into();
    }
    fields
}

/// A chat nests the keys of a schema's format in an object.
fn convert_format(mut format: Map<String, Value>) -> Value {
    if format.get("type").is_none_or(|name| name != "json_schema") {
        return format.into();
    }
    format.shift_remove("type");
    json!({"type": "json_schema", "json_schema": format})
}

fn deserialize_items(path: &str, mut items: Value) -> Result<Vec<Item>, ApiError> {
    let deserialize_item = |(index, item): (usize, &mut Value)| {
        if let Value::Object(item) = item {
            item.entry("type").or_insert("message".into());
        }
        deserialize_value(format_args!("{path}[{index}]"), item.take())
    };
    items
        .as_array_mut()
        .into_iter()
        .flatten()
        .enumerate()
        .map(deserialize_item)
        .collect()
}

pub(in crate::parsing) fn convert_input(
    instructions: Value,
    earlier_items: Vec<Value>,
    input: Value,
    fields: &mut Fields,
) -> Result<(), ApiError> {
    let earlier_items = deserialize_items("previous_response_id", earlier_items.into())?;
    let items = deserialize_items("input", input)?;
    let mut turns = TurnList::default();
    if let Value::String(text) = instructions {
        turns.push_message(Role::System, vec![build_text_part(text)]);
    }
    for (index, item) in earlier_items
        .into_iter()
        .enumerate()
        .chain(items.into_iter().enumerate())
    {
        append_item(&mut turns, index, item)?;
    }
    turns.move_into_fields(fields);
    Ok(())
}

/// The reasoning, text and calls of one answer are separate items, but one message of a chat.
fn append_item(turns: &mut TurnList, index: usize, item: Item) -> Result<(), ApiError> {
    match item {
        Item::Message {
            role,
            content,
            status,
        } => {
            let parts = convert_parts(&format!("input[{index}].content"), content)?;
            match role {
                Role::Assistant => {
                    turns.append_answer(parts, status.is_some_and(|status| status != "completed"))
                }
                _ => turns.push_message(role, parts),
            }
        }
        Item::Reasoning {
            content,
            summary,
            encrypted_content,
        } => {
            if encrypted_content.is_some_and(|content| !content.is_empty()) {
                return Err(ApiError::reject_unsupported(format!(
                    "`input[{index}].encrypted_content` must be omitted: it comes from another server"
                )));
            }
            let parts = content.filter(|parts| !parts.is_empty()).or(summary);
            let texts = parts.into_iter().flatten().map(|part| part.text);
            turns.append_reasoning(&String::from_iter(texts));
        }
        Item::FunctionCall {
            call_id,
            name,
            arguments,
        } => turns.append_tool_call(call_id, name, arguments.into()),
        Item::FunctionCallOutput {
            call_id,
            name,
            output,
        } => {
            let parts = convert_parts(&format!("input[{index}].output"), output)?;
            turns.push_tool_result(call_id, name, parts);
        }
    }
    Ok(())
}

fn convert_parts(path: &str, content: Value) -> Result<Vec<Value>, ApiError> {
    let parts = deserialize_list(path, content, |text| Part::Text {
        text,
        prompt_cache_breakpoint: None,
    })?;
    let convert_part = |(index, part)| {
        let Part::Text {
            text,
            prompt_cache_breakpoint,
        } = part;
        let mut part = build_text_part(text);
        if let Some(breakpoint) = prompt_cache_breakpoint {
            validate_breakpoint(format_args!("{path}[{index}]"), &breakpoint)?;
            part[BREAKPOINT_KEY] = breakpoint;
        }
        Ok(part)
    };
    parts.into_iter().enumerate().map(convert_part).collect()
}
