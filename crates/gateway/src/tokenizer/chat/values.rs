//! The template values that Python's `json` gives, and the errors of operations on them.

use std::fmt;
use std::sync::Arc;

use minijinja::value::{Object, ObjectRepr};
use minijinja::{Error, ErrorKind, Value};
use serde_json::Value as Json;

use crate::json::get_number_literal;

/// The digits of an integer beyond 128 bits. A template can print it; arithmetic is an error.
#[derive(Debug)]
struct LargeInteger(String);

impl Object for LargeInteger {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Plain
    }

    fn render(self: &Arc<Self>, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

pub(super) fn is_large_integer(value: &Value) -> bool {
    value.downcast_object_ref::<LargeInteger>().is_some()
}

pub(super) fn create_error(message: impl ToString) -> Error {
    Error::new(ErrorKind::InvalidOperation, message.to_string())
}

/// A namespace and a loop are maps too, but have no such methods.
pub(super) fn is_dictionary(value: &Value) -> bool {
    let get_type_name = |value: &Value| Some(value.as_object()?.type_name());
    get_type_name(value) == get_type_name(&Value::from_pairs([("", ()); 0]))
}

pub(super) fn convert_json(json: Json) -> Value {
    if let Some(literal) = get_number_literal(&json) {
        return convert_number_literal(literal);
    }
    match json {
        Json::Null => Value::from(()),
        Json::Bool(value) => value.into(),
        Json::String(text) => text.into(),
        Json::Array(items) => items
            .into_iter()
            .map(convert_json)
            .collect::<Vec<_>>()
            .into(),
        Json::Object(map) => Value::from_pairs(
            map.into_iter()
                .map(|(key, value)| (key, convert_json(value))),
        ),
        Json::Number(number) => match number.as_i128() {
            Some(integer) => integer.into(),
            None => number.as_f64().unwrap_or_default().into(),
        },
    }
}

fn convert_number_literal(literal: &str) -> Value {
    let is_integer = (literal.bytes()).all(|byte| byte == b'-' || byte.is_ascii_digit());
    match literal.parse::<i128>() {
        Ok(integer) => integer.into(),
        Err(_) if is_integer => Value::from_object(LargeInteger(literal.into())),
        Err(_) => literal.parse().unwrap_or(f64::NAN).into(),
    }
}
