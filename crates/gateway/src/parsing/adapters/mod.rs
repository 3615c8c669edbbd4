//! Converts requests of the Responses and Messages APIs into the [`Fields`] of a chat, with the same
//! prompt as on vLLM's routes. A field that an adapter does not know is read as in a chat.
//!
//! Options are converted at once. The conversation follows when its long strings are decoded.

pub(super) mod messages;
pub(super) mod responses;
#[cfg(test)]
mod tests;

use std::fmt::Display;
use std::mem::take;

use serde::de::DeserializeOwned;
use serde_json::{Map, Value, json};

use super::describe_syntax_error;
use super::fields::{FieldTable, Fields};
use super::stored_turn::TurnStorage;
use crate::error::ApiError;
use crate::json::parse_with_literals;
use crate::tokenizer::Message;

/// The fields of a chat whose results these APIs cannot represent.
const CHAT_ONLY_FIELDS: FieldTable = &[
    ("logprobs", &["false"]),
    ("n", &["1"]),
    ("return_token_ids", &["false"]),
    ("top_logprobs", &["0"]),
];

/// A conversation in the form of its API.
pub(super) enum SourceConversation {
    Responses {
        instructions: Value,
        /// An array of items.
        input: Value,
    },
    Messages {
        system: Value,
        messages: Value,
    },
}

pub(super) struct AdaptedRequest {
    pub fields: Fields,
    /// `None` if `fields` has the prompt.
    pub conversation: Option<SourceConversation>,
    /// An object with the request's fields that its response repeats.
    pub echoed_fields: Option<Value>,
    pub storage: TurnStorage,
}

impl From<Fields> for AdaptedRequest {
    fn from(fields: Fields) -> Self {
        Self {
            fields,
            conversation: None,
            echoed_fields: None,
            storage: TurnStorage::default(),
        }
    }
}

fn parse_object(structure: &[u8]) -> Result<Map<String, Value>, ApiError> {
    let body = parse_with_literals(structure)
        .map_err(|error| ApiError::reject_json(describe_syntax_error(&error)))?;
    super::fields::reject_fields(
        &body,
        CHAT_ONLY_FIELDS,
        "other values need /v1/chat/completions",
    )?;
    Ok(body)
}

/// The parameter schema of each tool. [`deserialize_value`] rebuilds all that it reads, and a request
/// is refused if its options take too long, so the schemas bypass it.
struct ToolSchemas(Vec<Option<Map<String, Value>>>);

impl ToolSchemas {
    /// Leaves an empty object at `key` of each tool that has an object there.
    fn take_from_body(body: &mut Map<String, Value>, key: &str) -> Self {
        let tools = body.get_mut("tools").and_then(Value::as_array_mut);
        let take_schema = |tool: &mut Value| tool.get_mut(key)?.as_object_mut().map(take);
        Self(tools.into_iter().flatten().map(take_schema).collect())
    }

    /// `fields` must have the same tools, in the form of a chat.
    fn move_into_fields(self, fields: &mut Fields) {
        for (tool, schema) in fields.tools.iter_mut().flatten().zip(self.0) {
            if let Some(schema) = schema {
                tool["function"]["parameters"] = schema.into();
            }
        }
    }
}

/// An error names the field, starting with `parent_path` unless that is empty.
fn deserialize_value<T: DeserializeOwned>(
    parent_path: impl Display,
    value: impl Into<Value>,
) -> Result<T, ApiError> {
    serde_path_to_error::deserialize(value.into()).map_err(|error| {
        let path = format!("{parent_path}.{}", error.path());
        ApiError::reject_value(format!("`{}`: {}", path.trim_matches('.'), error.inner()))
    })
}

/// Reads an array, in which a string stands for one element that `wrap_text` builds.
fn deserialize_list<T: DeserializeOwned>(
    path: impl Display,
    value: Value,
    wrap_text: impl FnOnce(String) -> T,
) -> Result<Vec<T>, ApiError> {
    match value {
        Value::Null => Ok(Vec::new()),
        Value::String(text) => Ok(vec![wrap_text(text)]),
        Value::Array(elements) => (elements.into_iter().enumerate())
            .map(|(index, element)| deserialize_value(format_args!("{path}[{index}]"), element))
            .collect(),
        _ => Err(ApiError::reject_value(format!(
            "`{path}` must be a string or an array"
        ))),
    }
}

/// A chat's message under construction.
#[derive(Default)]
struct Turn {
    role: &'static str,
    parts: Vec<Value>,
    reasoning: Option<String>,
    tool_calls: Vec<Value>,
    tool_call_id: Option<String>,
    /// Its last message has a `status` other than `completed`.
    is_unfinished: bool,
}

#[derive(Clone, Copy, PartialEq, serde::Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
enum Role {
    System,
    Developer,
    User,
    Assistant,
}

impl Turn {
    fn new(role: Role, parts: Vec<Value>) -> Self {
        Self {
            role: role.into(),
            parts,
            ..Self::default()
        }
    }

    fn from_tool_result(call_id: String, parts: Vec<Value>) -> Self {
        Self {
            role: "tool",
            parts,
            tool_call_id: Some(call_id),
            ..Self::default()
        }
    }

    fn is_assistant(&self) -> bool {
        self.role == <&str>::from(Role::Assistant)
    }

    /// Returns whether an answer could continue its text.
    fn is_continuable(&self) -> bool {
        self.is_assistant() && !self.parts.is_empty() && self.tool_calls.is_empty()
    }

    fn add_tool_call(&mut self, id: String, name: String, arguments: Value) {
        let function = json!({"name": name, "arguments": arguments});
        self.tool_calls
            .push(json!({"id": id, "type": "function", "function": function}));
    }

    fn into_message(self) -> Message {
        let entries: [(_, Value); _] = [
            ("role", self.role.into()),
            ("content", self.parts.into()),
            ("reasoning", self.reasoning.into()),
            ("tool_calls", self.tool_calls.into()),
            ("tool_call_id", self.tool_call_id.into()),
        ];
        Message::from_iter(entries.map(|(key, value)| (key.to_owned(), value)))
    }
}

/// Returns a chat's tool, or its `tool_choice`, for `function`.
fn wrap_function(function: Value) -> Value {
    Value::from_iter([("type", "function".into()), ("function", function)])
}
