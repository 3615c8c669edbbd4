//! One pass over a body before `serde_json` sees it. It locates the bulk of the body, and bounds
//! the nesting, value count and size of the rest, and with them the memory and time of parsing it.
//! It validates nothing else.

use std::ops::Range;

use http::StatusCode;

use super::token_ids::is_json_whitespace;
use crate::error::ApiError;

pub(super) const MAX_DEPTH: usize = 64;
/// Token ids in `prompt` do not count.
pub(super) const MAX_VALUE_COUNT: usize = 100_000;
/// The limit on a body without its bulk. This part is parsed before the prompt's length can be
/// estimated, so a larger one would miss the admission window even on an idle gateway.
pub(super) const MAX_STRUCTURE_BYTES: usize = 8 << 20;
pub(super) const MIN_LONG_STRING_BYTES: usize = 512;

pub(super) enum BulkRange {
    /// The numbers in the top-level `prompt`, or in its first element.
    TokenIds(Range<usize>),
    /// The content of a long string that follows the key `prompt`, `content` or `text`.
    String(Range<usize>),
}

pub(super) fn scan_structure(body: &[u8]) -> Result<Vec<BulkRange>, ApiError> {
    let mut ranges = Vec::new();
    let mut has_token_ids = false;
    let mut previous_string: &[u8] = b"";
    let mut depth = 0;
    let mut value_count = 0;
    let mut index = 0;
    let mut bulk_bytes = 0;
    loop {
        let end = body.len().min(MAX_STRUCTURE_BYTES + bulk_bytes);
        let is_symbol = |byte: &u8| matches!(byte, b'"' | b'{' | b'[' | b'}' | b']' | b',');
        let rest = body.get(index..end).unwrap_or_default();
        let Some(offset) = rest.iter().position(is_symbol) else {
            break;
        };
        index += offset + 1;
        match rest[offset] {
            b'"' => {
                let start = index;
                let Some(end) = find_string_end(body, start) else {
                    return Ok(ranges);
                };
                index = end + 1;
                value_count += 1;
                let string = &body[start..end];
                let key = std::mem::replace(&mut previous_string, string);
                if string.len() >= MIN_LONG_STRING_BYTES
                    && matches!(key, b"prompt" | b"content" | b"text")
                    && !body[index..].trim_ascii_start().starts_with(b":")
                {
                    bulk_bytes += string.len();
                    ranges.push(BulkRange::String(start..end));
                } else if depth == 1
                    && !has_token_ids
                    && string == b"prompt"
                    && let Some((range, bracket_count)) = find_token_ids(body, index)
                {
                    depth += bracket_count;
                    index = range.end;
                    has_token_ids = true;
                    bulk_bytes += range.len();
                    ranges.push(BulkRange::TokenIds(range));
                }
            }
            b'{' | b'[' => {
                depth += 1;
                value_count += 1;
            }
            b'}' | b']' => depth = depth.saturating_sub(1),
            _ => value_count += 1,
        }
        if depth > MAX_DEPTH {
            let message = format!("the body is nested deeper than the limit of {MAX_DEPTH} levels");
            return Err(ApiError::reject_json(message));
        }
        if value_count > MAX_VALUE_COUNT {
            return Err(ApiError::reject_json(format!(
                "the body has more than the limit of {MAX_VALUE_COUNT} strings, objects, arrays and \
                 commas outside the token ids of `prompt`"
            )));
        }
    }
    if body.len() - bulk_bytes > MAX_STRUCTURE_BYTES {
        let message = format!(
            "the body has more than the limit of {MAX_STRUCTURE_BYTES} bytes outside the token ids \
             and the long strings of `prompt`, `content` and `text`"
        );
        return Err(ApiError::reject(
            StatusCode::PAYLOAD_TOO_LARGE,
            "body_too_large",
            message,
        ));
    }
    Ok(ranges)
}

/// Returns the index of the quote that ends the string whose content starts at `start`.
pub(super) fn find_string_end(body: &[u8], start: usize) -> Option<usize> {
    memchr::memchr_iter(b'"', &body[start..])
        .map(|offset| start + offset)
        .find(|&end| {
            let backslashes = body[start..end]
                .iter()
                .rev()
                .take_while(|&&byte| byte == b'\\');
            backslashes.count() % 2 == 0
        })
}

/// Matches `:[` or `:[[` and a number at `start`. Returns the range up to the next `]`, and the
/// number of brackets that were opened.
fn find_token_ids(body: &[u8], start: usize) -> Option<(Range<usize>, usize)> {
    let mut symbols = (start..body.len()).filter(|&index| !is_json_whitespace(body[index]));
    symbols.next().filter(|&index| body[index] == b':')?;
    for (bracket_count, index) in symbols.take(3).enumerate() {
        match body[index] {
            b'[' => {}
            b'0'..=b'9' | b'-' if bracket_count > 0 => {
                let length = memchr::memchr(b']', &body[index..]).unwrap_or(body.len() - index);
                return Some((index..index + length, bracket_count));
            }
            _ => break,
        }
    }
    None
}
