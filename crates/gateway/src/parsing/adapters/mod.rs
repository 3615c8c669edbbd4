//! Converts requests of the Responses and Messages APIs into the [`Fields`] of a chat, the one that
//! their API's documentation implies. A field that an adapter does not know is read as in a chat.
//!
//! Options are converted at once. The conversation follows when its long strings are decoded.

pub(super) mod blocks;
pub(super) mod messages;
pub(super) mod responses;
#[cfg(test)]
mod tests;
mod turns;

use std::fmt::Display;
use std::mem::take;

use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use super::describe_syntax_error;
use super::fields::{FieldTable, Fields, UNSUPPORTED_CAUSE, reject_fields};
use super::stored_turn::TurnStorage;
use crate::error::ApiError;
use crate::json::parse_with_literals;

/// The fields of a chat whose results these APIs cannot represent.
const CHAT_ONLY_FIELDS: FieldTable = &[
    ("logprobs", &["false"]),
    ("n", &["1"]),
    ("return_token_ids", &["false"]),
    ("top_logprobs", &["0"]),
];

const UNSUPPORTED_TOOL_FIELDS: FieldTable = &[
    ("async", &["false"]),
    ("input_examples", &["[]"]),
    ("output_schema", &[]),
];
/// The fields of a message, an item or a block that a chat cannot represent, and a chat's `tool_calls`.
const UNSUPPORTED_ELEMENT_FIELDS: FieldTable = &[
    ("async", &["false"]),
    ("caller", &["{\"type\":\"direct\"}"]),
    ("namespace", &["\"\""]),
    ("output_config", &["{}"]),
    ("tool_calls", &["[]"]),
    ("toolset_name", &[]),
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
    reject_fields(
        &body,
        CHAT_ONLY_FIELDS,
        "other values need /v1/chat/completions",
    )?;
    reject_tool_fields(&body)?;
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

/// Checks the object at `path`, which an error names. Any other `value` passes.
fn reject_nested_fields(
    path: impl Display,
    value: &Value,
    table: FieldTable,
) -> Result<(), ApiError> {
    let check_object = |object| reject_fields(object, table, UNSUPPORTED_CAUSE);
    (value.as_object().map_or(Ok(()), check_object)).map_err(|error| {
        ApiError::reject_unsupported(error.message.replacen('`', &format!("`{path}."), 1))
    })
}

/// The same for each element of the array at `path`.
fn reject_element_fields(path: &str, array: &Value, table: FieldTable) -> Result<(), ApiError> {
    (array.as_array().into_iter().flatten().enumerate()).try_for_each(|(index, element)| {
        reject_nested_fields(format_args!("{path}[{index}]"), element, table)
    })
}

fn reject_tool_fields(body: &Map<String, Value>) -> Result<(), ApiError> {
    let tools = body.get("tools").unwrap_or(&Value::Null);
    reject_element_fields("tools", tools, UNSUPPORTED_TOOL_FIELDS)?;
    for (index, tool) in tools.as_array().into_iter().flatten().enumerate() {
        // The other callers are a provider's own tools, which no request can have.
        let callers = tool["allowed_callers"].as_array();
        if callers.is_some_and(|callers| !callers.iter().any(|caller| caller == "direct")) {
            return Err(ApiError::reject_unsupported(format!(
                "`tools[{index}].allowed_callers` must include \"direct\" or be omitted"
            )));
        }
    }
    Ok(())
}

/// Returns a chat's tool, or its `tool_choice`, for `function`.
fn wrap_function(function: Value) -> Value {
    Value::from_iter([("type", "function".into()), ("function", function)])
}
