//! What `transformers` and Python give a template, beyond what MiniJinja has.

use minijinja::syntax::SyntaxConfig;
use minijinja::value::ValueKind;
use minijinja::{Environment, Error, Value, tests};
use regex::Regex;

use super::python_json::format_json;
use super::values::{create_error, is_large_integer};
use crate::clock::LocalTime;

pub(super) fn build_environment() -> Result<Environment<'static>, Error> {
    let mut environment = Environment::new();
    environment.set_syntax(
        SyntaxConfig::builder()
            .trim_blocks(true)
            .lstrip_blocks(true)
            .build()?,
    );
    environment.add_filter("tojson", format_json);
    environment.add_test("iterable", |value: &Value| {
        !value.is_none() && tests::is_iterable(value)
    });
    environment.add_test("sequence", |value: &Value| {
        tests::is_sequence(value) || matches!(value.kind(), ValueKind::String | ValueKind::Map)
    });
    environment.add_test("number", |value: &Value| {
        tests::is_number(value) || is_large_integer(value)
    });
    environment.add_test("integer", |value: &Value| {
        tests::is_integer(value) || is_large_integer(value)
    });
    environment.add_function("raise_exception", |message: String| {
        Err::<String, _>(create_error(message))
    });
    Ok(environment)
}

/// Returns the name and the value of the function with which a template reads `time`.
pub(super) fn create_time_function(time: LocalTime) -> (String, Value) {
    let format_time = move |format: &str| time.format_time(format).map_err(create_error);
    ("strftime_now".into(), Value::from_function(format_time))
}

/// Jinja reads CRLF as LF. A `generation` block marks text for training; in rendering it is only a
/// scope, like `with`.
pub(super) fn adapt_source(source: &str) -> String {
    let pattern =
        Regex::new(r"(\{%[-+]?\s*(?:end)?)generation(\s*[-+]?%\})").expect("the pattern is valid");
    pattern
        .replace_all(source, "${1}with${2}")
        .replace("\r\n", "\n")
}

pub(crate) fn remove_comments(source: &str) -> String {
    let pattern = Regex::new(r"(?s)\{#.*?#\}").expect("the pattern is valid");
    pattern.replace_all(source, "").into_owned()
}
