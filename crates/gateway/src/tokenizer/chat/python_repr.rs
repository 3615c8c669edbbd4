//! Python's `str` and `repr` of template values.

use std::borrow::Cow;
use std::sync::LazyLock;

use minijinja::Value;
use minijinja::value::ValueKind;
use regex::{Captures, Regex};

use super::values::is_dictionary;
use crate::tokenizer::control_tokens::is_marker;

/// Returns `str(value)`.
pub(super) fn format_value(value: &Value) -> Cow<'_, str> {
    match value.as_str() {
        Some(text) => text.into(),
        None => format_repr(value).into(),
    }
}

/// Returns `str(value)` as a value. A `safe` string stays one.
pub(super) fn convert_to_string(value: &Value) -> Value {
    match format_value(value) {
        Cow::Borrowed(_) => value.clone(),
        Cow::Owned(text) => text.into(),
    }
}

fn format_repr(value: &Value) -> String {
    let join_items = |format_item: &dyn Fn(&Value) -> String| {
        let items = value.try_iter().into_iter().flatten();
        Vec::from_iter(items.map(|item| format_item(&item))).join(", ")
    };
    match value.kind() {
        ValueKind::String => quote_string(value.as_str().unwrap_or_default()),
        ValueKind::Number if !value.is_integer() => {
            format_float(value.clone().try_into().unwrap_or(f64::NAN))
        }
        ValueKind::Map if is_dictionary(value) => {
            let format_entry = |key: &Value| {
                let item = value.get_item(key).unwrap_or_default();
                format!("{}: {}", format_repr(key), format_repr(&item))
            };
            format!("{{{}}}", join_items(&format_entry))
        }
        ValueKind::Seq | ValueKind::Iterable => match (value.is_tuple(), value.len()) {
            (true, Some(1)) => format!("({},)", join_items(&format_repr)),
            (true, _) => format!("({})", join_items(&format_repr)),
            (false, _) => format!("[{}]", join_items(&format_repr)),
        },
        _ => value.to_string(),
    }
}

/// Rust's `Debug` changes to scientific notation where Python does, but writes `1e-5` for `1e-05`.
fn format_float(number: f64) -> String {
    let text = format!("{number:?}").to_lowercase();
    match text
        .split_once('e')
        .map(|(mantissa, exponent)| (mantissa, exponent.parse::<i32>()))
    {
        Some((mantissa, Ok(exponent))) => format!("{mantissa}e{exponent:+03}"),
        _ => text,
    }
}

/// `str.isprintable` is false for the categories Other and Separator, except the space. Other includes
/// the characters that Unicode 15.0, the version of Python 3.12, does not assign.
fn quote_string(text: &str) -> String {
    static ESCAPED_CHARACTER: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"[\\'[\p{C}\p{Z}\P{Age=15.0}--\x20]]").expect("the pattern is valid")
    });
    let has_double_quotes = text.contains('\'') && !text.contains('"');
    let text = ESCAPED_CHARACTER.replace_all(text, |captures: &Captures| {
        let character = captures[0].chars().next().unwrap_or_default();
        match (character, u32::from(character)) {
            ('\'', _) if has_double_quotes => character.into(),
            _ if is_marker(character) => character.into(),
            ('\\' | '\'' | '\t' | '\n' | '\r', _) => character.escape_default().to_string(),
            (_, code @ ..=0xFF) => format!("\\x{code:02x}"),
            (_, code @ ..=0xFFFF) => format!("\\u{code:04x}"),
            (_, code) => format!("\\U{code:08x}"),
        }
    });
    let quote = if has_double_quotes { '"' } else { '\'' };
    format!("{quote}{text}{quote}")
}
