//! The numbers that Python's `json` reads otherwise than `serde_json`: integers beyond 64 bits, `-0`,
//! and those that are not finite. Each travels as an object that holds its literal.
//!
//! The feature `arbitrary_precision` would apply to the whole binary, where it breaks floats in
//! flattened and untagged types.

use std::sync::LazyLock;

use regex::bytes::{Captures, Regex};
use serde::de::DeserializeOwned;
use serde_json::Value;

/// The one key of such an object. Random, so that no client can write it.
static LITERAL_KEY: LazyLock<String> = LazyLock::new(|| format!("{:032x}", rand::random::<u128>()));

/// Returns `json` with an object in place of each such number, or `None` if it has none.
pub(crate) fn wrap_number_literals(json: &[u8]) -> Option<Vec<u8>> {
    static PATTERNS: LazyLock<[Regex; 3]> = LazyLock::new(|| {
        [
            r"(?-u)[\[:,]\s*-?(?:\d{19}|[\d.]+[eE]\+?\d{3}|NaN|Infinity)|-0[\s,\]}]",
            r#"(?s-u)"(?:[^"\\]|\\.)*"?|[-+.\w]+"#,
            r"(?-u)^-?(?:0|[1-9]\d*)(\.\d+)?([eE][-+]?\d+)?$",
        ]
        .map(|pattern| Regex::new(pattern).expect("the pattern is valid"))
    });
    let [candidate, string_or_word, number] = &*PATTERNS;
    if !candidate.is_match(json) {
        return None;
    }
    let needs_literal = |word: &str| match number.captures(word.as_bytes()) {
        None => matches!(word, "NaN" | "Infinity" | "-Infinity"),
        Some(parts) if parts.get(1).or(parts.get(2)).is_some() => {
            word.parse().is_ok_and(f64::is_infinite)
        }
        Some(_) => word == "-0" || (word.parse::<i64>().is_err() && word.parse::<u64>().is_err()),
    };
    let wrapped = string_or_word.replace_all(json, |word: &Captures| {
        // The scanner bounds the separators, and with them the growth of invalid JSON.
        let preceding_text = json[..word.get_match().start()].trim_ascii_end();
        let is_value = matches!(preceding_text.last(), Some(b'[' | b','))
            || preceding_text
                .strip_suffix(b":")
                .is_some_and(|key| key.trim_ascii_end().ends_with(b"\""));
        match str::from_utf8(&word[0])
            .ok()
            .filter(|word| is_value && needs_literal(word))
        {
            Some(literal) => format!(r#"{{"{}":"{literal}"}}"#, *LITERAL_KEY).into_bytes(),
            None => word[0].to_vec(),
        }
    });
    (wrapped.len() > json.len()).then(|| wrapped.into_owned())
}

pub(crate) fn parse_with_literals<T: DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    serde_json::from_slice(wrap_number_literals(json).as_deref().unwrap_or(json))
}

pub(crate) fn get_number_literal(value: &Value) -> Option<&str> {
    let map = value.as_object().filter(|map| map.len() == 1)?;
    map.get(&*LITERAL_KEY)?.as_str()
}

/// Returns the JSON of `value`, with each wrapped number as the client wrote it.
pub(crate) fn serialize_with_literals(value: &Value) -> String {
    static WRAPPED_NUMBER: LazyLock<regex::Regex> = LazyLock::new(|| {
        regex::Regex::new(&format!(r#"\{{"{}":"([^"]*)"\}}"#, *LITERAL_KEY))
            .expect("the pattern is valid")
    });
    WRAPPED_NUMBER.replace_all(&value.to_string(), "$1").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fails if any crate enables the feature `raw_value` or `arbitrary_precision` of `serde_json`.
    #[test]
    fn no_key_makes_the_parser_read_a_string_as_json() {
        for name in ["RawValue", "Number"] {
            let expected = serde_json::json!({format!("$serde_json::private::{name}"): "1"});
            let actual: Value = parse_with_literals(expected.to_string().as_bytes()).unwrap();
            assert_eq!(actual, expected);
        }
    }

    #[test]
    fn numbers_without_separators_are_not_wrapped() {
        let json = format!("[{}]", "-0 ".repeat(1000));
        assert!(wrap_number_literals(json.as_bytes()).unwrap().len() < 2 * json.len());
    }
}
