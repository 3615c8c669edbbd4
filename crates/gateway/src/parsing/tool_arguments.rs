//! Parses the JSON inside the `arguments` strings of one request, within the limits of a body.

use kvfleet_model::ModelConfig;
use serde::de::IgnoredAny;
use serde_json::{Map, Value};

use super::scanner::BodyScanner;
use crate::error::ApiError;
use crate::json::{get_number_literal, parse_with_literals};
use crate::tokenizer::Message;

/// Templates expect `arguments` as an object. A model can write invalid JSON, which must not end the
/// conversation, so that becomes an empty object.
pub(super) fn parse_tool_arguments(
    messages: &mut [Message],
    model: &ModelConfig,
) -> Result<(), ApiError> {
    let all_arguments = (messages.iter_mut())
        .filter(|message| message.get("role").is_some_and(|role| role == "assistant"))
        .filter_map(|message| message.get_mut("tool_calls")?.as_array_mut())
        .flatten()
        .filter_map(|call| call.get_mut("function")?.get_mut("arguments"));
    let mut scanner = BodyScanner::new(model, 0);
    for arguments in all_arguments {
        if let Value::String(json) = arguments {
            let json = json.as_bytes();
            *arguments = match scanner.count_embedded_json(json) {
                Ok(()) => parse_with_literals(json).unwrap_or_default(),
                Err(_) if serde_json::from_slice::<IgnoredAny>(json).is_err() => Value::Null,
                Err(error) => {
                    let message = format!("in the `arguments` of `tool_calls`, {}", error.message);
                    return Err(ApiError::reject_json(message));
                }
            };
        }
        if !arguments.is_object() || get_number_literal(arguments).is_some() {
            *arguments = Map::new().into();
        }
    }
    Ok(())
}
