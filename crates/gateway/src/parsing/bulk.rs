//! The long strings that were taken out of a body, and their return into the parsed JSON.

use std::ops::Range;

use serde_json::Value;

use super::long_string::reject_string;
use crate::error::ApiError;

#[derive(Default)]
pub(super) struct BulkStrings {
    /// The decoded strings, one after another. Not yet validated as UTF-8.
    pub text: Vec<u8>,
    ranges: Vec<Range<usize>>,
    /// With an index in `ranges`, it stands for a string. Random, so that no client can write it.
    marker: String,
}

impl BulkStrings {
    /// Ends the string at the end of `text`, and appends its placeholder to `structure`.
    pub fn finish_string(&mut self, structure: &mut Vec<u8>) {
        if self.ranges.is_empty() {
            self.marker = format!("{:032x}", rand::random::<u128>());
        }
        structure.extend_from_slice(format!("{}{}", self.marker, self.ranges.len()).as_bytes());
        let start = self.ranges.last().map_or(0, |range| range.end);
        self.ranges.push(start..self.text.len());
    }

    /// Replaces the placeholders in `value` with their strings.
    pub fn restore_strings(&mut self, value: &mut Value) -> Result<(), ApiError> {
        match value {
            Value::String(text) if !self.ranges.is_empty() => {
                let index = text
                    .strip_prefix(&self.marker)
                    .and_then(|index| index.parse::<usize>().ok());
                if let Some(index) = index {
                    *text = self.take_string(index)?;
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

    fn take_string(&mut self, index: usize) -> Result<String, ApiError> {
        let bytes = match self.ranges.len() {
            1 => std::mem::take(&mut self.text),
            _ => self.text[self.ranges[index].clone()].to_vec(),
        };
        simdutf8::basic::from_utf8(&bytes).map_err(|_| reject_string())?;
        // SAFETY: validated in the line above.
        Ok(unsafe { String::from_utf8_unchecked(bytes) })
    }
}
