//! Takes the bulk out of a body, its token ids and its documents, so that `serde_json` parses only
//! the small rest.

use std::borrow::Cow;

use serde_json::Value;

use super::long_string::decode_string;
use super::structure::{BulkRange, scan_structure};
use super::token_ids::{TokenIdError, parse_token_ids};
use crate::error::ApiError;

const TYPICAL_TEXT_BYTES_PER_TOKEN: usize = 4;
const ID_SAMPLE_BYTES: usize = 1024;

/// The bulk, not yet decoded.
pub(super) struct Bulk<'a> {
    /// The content of the first array in `prompt`, which is left empty.
    token_ids: Option<&'a [u8]>,
    /// Each is replaced by `marker` and its index.
    strings: Vec<&'a [u8]>,
    /// Random, so that no client can write it.
    marker: String,
    byte_count: usize,
}

impl<'a> Bulk<'a> {
    /// Returns the bulk of `body`, and the JSON that remains.
    pub fn extract(body: &'a [u8]) -> Result<(Self, Cow<'a, [u8]>), ApiError> {
        let mut bulk = Self {
            token_ids: None,
            strings: Vec::new(),
            marker: String::new(),
            byte_count: body.len(),
        };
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
                    bulk.token_ids = Some(&body[range.clone()]);
                    (range, String::new())
                }
                BulkRange::String(range) => {
                    bulk.strings.push(&body[range.clone()]);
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

    pub fn estimate_token_count(&self) -> usize {
        match self.token_ids {
            Some(elements) => {
                let sample = &elements[..elements.len().min(ID_SAMPLE_BYTES)];
                (memchr::memchr_iter(b',', sample).count() + 1) * elements.len() / sample.len()
            }
            None => self.byte_count / TYPICAL_TEXT_BYTES_PER_TOKEN,
        }
    }

    pub fn decode_token_ids(&self, context_limit: u32) -> Result<Option<Vec<u32>>, ApiError> {
        let ids = self
            .token_ids
            .map(|elements| parse_token_ids(elements, context_limit as usize));
        ids.transpose()
            .map_err(|error| describe_error(error, context_limit))
    }

    /// Decodes the strings that were taken out of `value`, and puts them back.
    pub fn restore_strings(&self, value: &mut Value) -> Result<(), ApiError> {
        match value {
            Value::String(text) if !self.strings.is_empty() => {
                let index = text
                    .strip_prefix(&self.marker)
                    .and_then(|index| index.parse::<usize>().ok());
                if let Some(index) = index {
                    *text = decode_string(self.strings[index]).ok_or_else(|| {
                        ApiError::reject_json(
                            "the body is not valid JSON: a string of the prompt has an invalid \
                             escape, a control character or invalid UTF-8",
                        )
                    })?;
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
