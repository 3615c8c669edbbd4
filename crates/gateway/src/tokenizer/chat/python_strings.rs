//! The filters and methods that make text. They convert values and find whitespace as Python does,
//! and mark where they join pieces. MiniJinja's own do the rest of the work.

use std::sync::{Arc, LazyLock};

use minijinja::value::{Kwargs, Rest, ValueKind, ValueOrKwargs, from_args};
use minijinja::{Environment, Error, State, Value};
use minijinja_contrib::pycompat::unknown_method_callback;
use regex::Regex;

use super::python_repr::{convert_to_string, format_value};
use super::token_boundaries::TokenBoundaries;

/// The characters for which `str.isspace` is true: Unicode's whitespace, and U+001C to U+001F.
static WHITESPACE: LazyLock<String> = LazyLock::new(|| {
    ('\0'..='\u{3000}')
        .filter(|&character| is_whitespace(character))
        .collect()
});

pub(super) fn is_whitespace(character: char) -> bool {
    character.is_whitespace() || matches!(character, '\x1c'..='\x1f')
}

pub(super) fn add_filters(environment: &mut Environment, boundaries: &Arc<TokenBoundaries>) {
    for name in [
        "capitalize",
        "format",
        "indent",
        "join",
        "lower",
        "replace",
        "safe",
        "string",
        "title",
        "trim",
        "upper",
    ] {
        let boundaries = boundaries.clone();
        environment.add_filter(
            name,
            move |value: &Value, arguments: Rest<ValueOrKwargs>| {
                apply_filter(&boundaries, name, value, arguments.into_values())
            },
        );
    }
    let method_boundaries = boundaries.clone();
    environment.set_unknown_method_callback(move |state, value, name, arguments| {
        call_method(&method_boundaries, state, value, name, arguments)
    });
    let boundaries = boundaries.clone();
    environment.set_formatter(move |output, _, value| {
        Ok(output.write_str(&boundaries.mark_end(format_value(value)))?)
    });
}

fn apply_filter(
    boundaries: &TokenBoundaries,
    name: &str,
    value: &Value,
    mut arguments: Vec<Value>,
) -> Result<Value, Error> {
    static BUILT_IN: LazyLock<Environment> = LazyLock::new(Environment::new);
    let input = match name {
        "join" => {
            let (separator, attribute, options): (Option<Value>, Option<Value>, Kwargs) =
                from_args(&arguments)?;
            let items = match attribute.or(options.get("attribute")?) {
                Some(attribute) => {
                    let options = Kwargs::from_iter([("attribute", attribute)]).into();
                    (BUILT_IN.empty_state()).apply_filter("map", &[value.clone(), options])?
                }
                None => value.clone(),
            };
            arguments = Vec::from_iter(separator.or(options.get("d")?));
            mark_items(boundaries, &items)?
        }
        "format" => {
            convert_format_arguments(boundaries, value, &mut arguments);
            mark_before(boundaries, value, "%")
        }
        "replace" => {
            let pattern = arguments.first().map(format_value).unwrap_or_default();
            mark_before(boundaries, value, &pattern)
        }
        _ => convert_to_string(value),
    };
    if name == "trim" && arguments.iter().all(Value::is_none) {
        arguments = vec![WHITESPACE.as_str().into()];
    }
    arguments.insert(0, input);
    BUILT_IN.empty_state().apply_filter(name, &arguments)
}

fn call_method(
    boundaries: &TokenBoundaries,
    state: &mut State,
    value: &Value,
    name: &str,
    arguments: &[Value],
) -> Result<Value, Error> {
    let Some(text) = value.as_str() else {
        return unknown_method_callback(state, value, name, arguments);
    };
    let (mut input, mut arguments) = (value.clone(), arguments.to_vec());
    let has_default_separator = arguments.first().is_none_or(Value::is_none);
    match (name, &mut arguments[..]) {
        ("strip" | "lstrip" | "rstrip", _) if has_default_separator => {
            arguments = vec![WHITESPACE.as_str().into()]
        }
        ("isspace", []) => return Ok((!text.is_empty() && text.chars().all(is_whitespace)).into()),
        ("split", _) if has_default_separator => {
            let (_, max_splits): (Option<Value>, Option<i64>) = from_args(&arguments)?;
            return Ok(split_words(text, max_splits.unwrap_or(-1)));
        }
        ("splitlines", _) => {
            let (keeps_ends,): (Option<bool>,) = from_args(&arguments)?;
            return Ok(split_lines(text, keeps_ends.unwrap_or(false)));
        }
        ("join", [items]) => *items = mark_items(boundaries, items)?,
        ("replace", [pattern, ..]) => {
            input = mark_before(boundaries, value, &format_value(pattern))
        }
        ("format", arguments) => {
            convert_format_arguments(boundaries, value, arguments);
            input = mark_before(boundaries, value, "{");
        }
        _ => {}
    }
    unknown_method_callback(state, &input, name, &arguments)
}

/// Returns the text of each item.
fn mark_items(boundaries: &TokenBoundaries, items: &Value) -> Result<Value, Error> {
    let mark_item = |item| Value::from(&*boundaries.mark_end(format_value(&item)));
    Ok(items.try_iter()?.map(mark_item).collect())
}

fn mark_before(boundaries: &TokenBoundaries, value: &Value, pattern: &str) -> Value {
    let text = format_value(value);
    let pieces = text
        .split(pattern)
        .map(|piece| boundaries.mark_end(piece.into()));
    match pieces.reduce(|joined, piece| joined + pattern + piece) {
        Some(marked) if marked.len() > text.len() => Value::from(&*marked),
        _ => convert_to_string(value),
    }
}

/// Values keep their types if `format` has a conversion that needs one, such as `%d` or `{:.2f}`.
fn convert_format_arguments(boundaries: &TokenBoundaries, format: &Value, arguments: &mut [Value]) {
    static TYPED_CONVERSION: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"%[^s%]|\{\w*[:.\[!]").expect("the pattern is valid"));
    let keeps_types = TYPED_CONVERSION.is_match(&format_value(format));
    for argument in arguments
        .iter_mut()
        .filter(|argument| !argument.is_kwargs())
    {
        if !keeps_types || argument.kind() == ValueKind::String {
            *argument = Value::from(&*boundaries.mark_end(format_value(argument)));
        }
    }
}

/// A negative `max_splits` is no limit.
fn split_words(mut text: &str, max_splits: i64) -> Value {
    let words = (0..).map_while(|index| {
        text = text.trim_start_matches(is_whitespace);
        let end = text.find(is_whitespace).filter(|_| index != max_splits);
        let word;
        (word, text) = text.split_at(end.unwrap_or(text.len()));
        Some(word).filter(|word| !word.is_empty())
    });
    words.collect()
}

fn split_lines(text: &str, keeps_ends: bool) -> Value {
    static LINE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?s)(.*?)(?:\r\n|[\n-\r\x1c-\x1e\x85\u2028\u2029]|$)")
            .expect("the pattern is valid")
    });
    (LINE.captures_iter(text))
        .filter(|line| !line[0].is_empty())
        .map(|line| Value::from(&line[usize::from(!keeps_ends)]))
        .collect()
}
