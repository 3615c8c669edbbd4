//! Takes the bulk out of a body, its token ids and its documents, so that `serde_json` parses only
//! the small rest.

use std::borrow::Cow;

use serde_json::Value;

use super::long_string::decode_string;
use super::structure::{BulkRange, scan_structure};
use super::token_ids::{TokenIdError, parse_token_ids};
use crate::error::ApiError;

#[derive(Default)]
pub(super) struct Bulk {
    /// The content of the first array in `prompt`, which is left empty.
    pub token_ids: Option<Vec<u32>>,
    /// Each is replaced by `marker` and its index.
    strings: Vec<String>,
    /// Random, so that no client can write it.
    marker: String,
}

impl Bulk {
    /// Returns the bulk of `body`, and the JSON that remains.
    pub fn extract(body: &[u8], context_limit: u32) -> Result<(Self, Cow<'_, [u8]>), ApiError> {
        let mut bulk = Self::default();
        let ranges = scan_structure(body)?;
        if ranges.is_empty() {
            return Ok((bulk, body.into()));
        }
        bulk.marker = format!("{:032x}", rand::random::<u128>());
        let mut rest = Vec::new();
        let mut copied_bytes = 0;
        for range in ranges {
            let (range, replacement) = match range {
                BulkRange::TokenIds(range) => {
                    let ids = parse_token_ids(&body[range.clone()], context_limit as usize);
                    bulk.token_ids =
                        Some(ids.map_err(|error| describe_error(error, context_limit))?);
                    (range, String::new())
                }
                BulkRange::String(range) => {
                    // An invalid string stays, for `serde_json` to describe.
                    let Some(text) = decode_string(&body[range.clone()]) else {
                        continue;
                    };
                    bulk.strings.push(text);
                    (range, format!("{}{}", bulk.marker, bulk.strings.len() - 1))
                }
            };
            rest.extend_from_slice(&body[copied_bytes..range.start]);
            rest.extend_from_slice(replacement.as_bytes());
            copied_bytes = range.end;
        }
        rest.extend_from_slice(&body[copied_bytes..]);
        Ok((bulk, rest.into()))
    }

    /// Puts the extracted strings back into `value`.
    pub fn restore_strings(&mut self, value: &mut Value) {
        match value {
            Value::String(text) if !self.strings.is_empty() => {
                let index = text
                    .strip_prefix(&self.marker)
                    .and_then(|index| index.parse::<usize>().ok());
                if let Some(index) = index {
                    *text = std::mem::take(&mut self.strings[index]);
                }
            }
            Value::Array(values) => values
                .iter_mut()
                .for_each(|value| self.restore_strings(value)),
            Value::Object(map) => map
                .values_mut()
                .for_each(|value| self.restore_strings(value)),
            _ => {}
        }
    }
}

fn describe_error(error: TokenIdError, context_limit: u32) -> ApiError {
    match error {
        TokenIdError::InvalidElement(index) => ApiError::reject_value(format!(
            "`prompt[{index}]` must be a token id, an integer from 0 to {}",
            u32::MAX
        )),
        TokenIdError::TooMany => ApiError::reject_length(format!(
            "`prompt` has more tokens than the context limit of {context_limit}"
        )),
    }
}
