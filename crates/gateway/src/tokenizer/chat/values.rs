//! Converts JSON into template values that print as Python's do.

use std::fmt;
use std::sync::Arc;

use minijinja::Value;
use minijinja::value::{Object, ObjectRepr};
use serde_json::Value as Json;

/// A number that Python prints in scientific notation, as in `1e-05`, where MiniJinja does not.
/// Templates only print the numbers of a client, so it has no arithmetic.
#[derive(Debug)]
pub(super) struct ScientificFloat(String);

impl Object for ScientificFloat {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Plain
    }

    fn render(self: &Arc<Self>, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

pub(super) fn is_scientific_float(value: &Value) -> bool {
    value.downcast_object_ref::<ScientificFloat>().is_some()
}

pub(super) fn convert_json(json: Json) -> Value {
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
            None => convert_float(number.as_f64().unwrap_or_default()),
        },
    }
}

/// Rust's `Debug` changes to scientific notation where Python does, but writes `1e-5` for `1e-05`.
fn convert_float(number: f64) -> Value {
    let text = format!("{number:?}");
    match text
        .split_once('e')
        .map(|(mantissa, exponent)| (mantissa, exponent.parse::<i32>()))
    {
        Some((mantissa, Ok(exponent))) => {
            Value::from_object(ScientificFloat(format!("{mantissa}e{exponent:+03}")))
        }
        _ => number.into(),
    }
}
