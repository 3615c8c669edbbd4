//! The long strings that were taken out of a body, and their return into the parsed JSON. Without
//! them, a request's options are parsed in the same short time whatever the length of its prompt.

use std::ops::Range;

use serde::de::IgnoredAny;
use serde_json::Value;

use crate::error::ApiError;

#[derive(Clone, Default)]
pub(super) struct BulkStrings {
    /// The JSON literals, with their quotes, one after another. Not yet validated.
    pub literals: Vec<u8>,
    /// Each with whether its string was restored.
    ranges: Vec<(Range<usize>, bool)>,
    /// With an index in `ranges`, it stands for a string. Random, so that no client can write it.
    marker: String,
}

impl BulkStrings {
    /// Ends the string at the end of `literals`, and appends its placeholder to `structure`.
    pub fn finish_string(&mut self, structure: &mut Vec<u8>) {
        if self.ranges.is_empty() {
            self.marker = format!("{:032x}", rand::random::<u128>());
        }
        structure.extend_from_slice(format!("\"{}{}\"", self.marker, self.ranges.len()).as_bytes());
        let start = self.ranges.last().map_or(0, |(range, _)| range.end);
        self.ranges.push((start..self.literals.len(), false));
    }

    /// Replaces the placeholders in `value` with their strings.
    pub fn restore_strings(&mut self, value: &mut Value) -> Result<(), ApiError> {
        match value {
            Value::String(text) if !self.ranges.is_empty() => {
                let index = text
                    .strip_prefix(&self.marker)
                    .and_then(|index| index.parse::<usize>().ok());
                if let Some(index) = index {
                    *text = self.decode_string(index)?;
                }
                Ok(())
            }
            Value::Array(values) => values
                .iter_mut()
                .try_for_each(|value| self.restore_strings(value)),
            Value::Object(map) => map
                .values_mut()
                .try_for_each(|value| self.restore_strings(value)),
            _ => Ok(()),
        }
    }

    /// Checks the syntax of the strings that were not restored, since their fields are not used.
    pub fn check_unused_strings(&self) -> Result<(), ApiError> {
        for (range, _) in self.ranges.iter().filter(|(_, is_restored)| !is_restored) {
            let literal = str::from_utf8(&self.literals[range.clone()]);
            if !literal.is_ok_and(|literal| serde_json::from_str::<IgnoredAny>(literal).is_ok()) {
                return Err(ApiError::reject_json(
                    "the body is not valid JSON: a string has an invalid escape, a control character or invalid UTF-8",
                ));
            }
        }
        Ok(())
    }

    fn decode_string(&mut self, index: usize) -> Result<String, ApiError> {
        let (range, is_restored) = &mut self.ranges[index];
        *is_restored = true;
        serde_json::from_slice(&self.literals[range.clone()]).map_err(|error| {
            ApiError::reject_json(format!(
                "{} of a string in the prompt",
                super::describe_syntax_error(&error)
            ))
        })
    }
}
