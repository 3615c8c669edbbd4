//! The `tojson` filter of `transformers`, which is Python's `json.dumps`.

use std::fmt::Write;

use minijinja::value::{Kwargs, ValueKind};
use minijinja::{Error, Value};

use super::python_repr::format_value;
use super::values::{create_error, is_large_integer};
use crate::tokenizer::control_tokens::is_marker;

struct JsonWriter {
    output: String,
    escapes_non_ascii: bool,
    indent: Option<String>,
    item_separator: String,
    key_separator: String,
    sorts_keys: bool,
}

pub(super) fn format_json(
    value: &Value,
    ensure_ascii: Option<Value>,
    options: Kwargs,
) -> Result<String, Error> {
    let is_set = |name| {
        Ok::<_, Error>(
            options
                .get::<Option<Value>>(name)?
                .is_some_and(|value| value.is_true()),
        )
    };
    let indent = options
        .get::<Option<Value>>("indent")?
        .map(|indent| match indent.as_usize() {
            Some(width) => " ".repeat(width),
            None => indent.to_string(),
        });
    let [item_separator, key_separator] = match options.get::<Option<Value>>("separators")? {
        Some(pair) => {
            [pair.get_item_by_index(0)?, pair.get_item_by_index(1)?].map(|text| text.to_string())
        }
        None => [if indent.is_some() { "," } else { ", " }, ": "].map(String::from),
    };
    let mut writer = JsonWriter {
        output: String::new(),
        escapes_non_ascii: is_set("ensure_ascii")?
            || ensure_ascii.is_some_and(|value| value.is_true()),
        indent,
        item_separator,
        key_separator,
        sorts_keys: is_set("sort_keys")?,
    };
    options.assert_all_used()?;
    writer.write_value(value, 0)?;
    Ok(writer.output)
}

impl JsonWriter {
    fn write_value(&mut self, value: &Value, depth: usize) -> Result<(), Error> {
        match value.kind() {
            ValueKind::None => self.output += "null",
            ValueKind::Bool => self.output += if value.is_true() { "true" } else { "false" },
            ValueKind::Number => {
                self.output += &format_value(value)
                    .replace("inf", "Infinity")
                    .replace("nan", "NaN")
            }
            ValueKind::Plain if is_large_integer(value) => self.output += &value.to_string(),
            ValueKind::String => self.write_string(value.as_str().unwrap_or_default()),
            ValueKind::Seq | ValueKind::Iterable | ValueKind::Map => {
                self.write_container(value, depth)?
            }
            kind => {
                return Err(create_error(format!(
                    "tojson cannot serialize a value of type {kind}"
                )));
            }
        }
        Ok(())
    }

    fn write_container(&mut self, container: &Value, depth: usize) -> Result<(), Error> {
        let is_map = container.kind() == ValueKind::Map;
        let mut items: Vec<_> = container.try_iter()?.collect();
        if is_map && self.sorts_keys {
            items.sort();
        }
        self.output.push(if is_map { '{' } else { '[' });
        for (index, item) in items.iter().enumerate() {
            if index > 0 {
                self.output += &self.item_separator;
            }
            self.start_line(depth + 1);
            if is_map {
                self.write_string(&item.to_string());
                self.output += &self.key_separator;
                self.write_value(&container.get_item(item)?, depth + 1)?;
            } else {
                self.write_value(item, depth + 1)?;
            }
        }
        if !items.is_empty() {
            self.start_line(depth);
        }
        self.output.push(if is_map { '}' } else { ']' });
        Ok(())
    }

    fn start_line(&mut self, depth: usize) {
        if let Some(indent) = &self.indent {
            self.output.push('\n');
            self.output += &indent.repeat(depth);
        }
    }

    fn write_string(&mut self, text: &str) {
        let literal = serde_json::to_string(text).expect("a string serializes");
        if !self.escapes_non_ascii {
            return self.output.push_str(&literal);
        }
        for character in literal.chars() {
            if character <= '~' || is_marker(character) {
                self.output.push(character);
            } else {
                for unit in character.encode_utf16(&mut [0; 2]) {
                    write!(self.output, "\\u{unit:04x}").expect("a String accepts every write");
                }
            }
        }
    }
}
