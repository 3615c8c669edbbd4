//! Parses a JSON array of token ids, the bulk of most bodies. See `journal/request-parsing.md`.

use super::masks::{WINDOW_BYTES, find_bytes};

/// The longest element that the fast path converts.
const WORD_BYTES: usize = 8;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum TokenIdError {
    /// The element at this index is not a JSON integer that fits a `u32`.
    InvalidElement(usize),
    TooMany,
}

/// Parses `elements`, the text between the brackets of a non-empty array.
pub(super) fn parse_token_ids(elements: &[u8], max_count: usize) -> Result<Vec<u32>, TokenIdError> {
    let mut ids = Vec::with_capacity((elements.len() / 4).min(max_count));
    let mut start = 0;
    while ids.len() <= max_count && start <= elements.len() {
        let rest = &elements[start..];
        start += match rest
            .first_chunk()
            .and_then(|window| parse_window(window, &mut ids))
        {
            Some(byte_count) => byte_count,
            None => parse_general_elements(rest, &mut ids)?,
        };
    }
    match ids.len() > max_count {
        true => Err(TokenIdError::TooMany),
        false => Ok(ids),
    }
}

/// Appends the elements up to the last comma in the first `WINDOW_BYTES` of `window`, and returns
/// their length. Returns `None` unless each is an optional space and digits, in `WORD_BYTES`.
#[inline(always)]
fn parse_window(window: &[u8; WINDOW_BYTES + WORD_BYTES], ids: &mut Vec<u32>) -> Option<usize> {
    let mut commas = find_bytes(window, b','..=b',');
    let digits = find_bytes(window, b'0'..=b'9');
    let leading_spaces = find_bytes(window, b' '..=b' ') & (commas << 1 | 1);
    let leading_zeros = find_bytes(window, b'0'..=b'0') & !(digits << 1) & digits >> 1;
    let long_runs = [1, 2, 4, 1]
        .iter()
        .fold(!commas, |runs, shift| runs & runs >> shift);
    let violations = !(commas & digits << 1 | digits | leading_spaces) | leading_zeros | long_runs;
    let last_comma = commas.checked_ilog2()?;
    if violations.trailing_zeros() <= last_comma {
        return None;
    }
    let mut start = 0;
    ids.extend((0..commas.count_ones()).map(|_| {
        let end = commas.trailing_zeros() as usize;
        commas &= commas - 1;
        let word = window[start % WINDOW_BYTES..]
            .first_chunk()
            .expect("a word follows the window");
        // The shift drops the bytes after the element and pads it with zeros.
        let word = u64::from_le_bytes(*word) << (8 * (WORD_BYTES + start - end));
        start = end + 1;
        convert_digits(word)
    }));
    Some(last_comma as usize + 1)
}

/// Converts 8 ASCII digits, the first in the lowest byte. A space counts as a zero.
#[inline(always)]
fn convert_digits(word: u64) -> u32 {
    let digits = word & 0x0F0F_0F0F_0F0F_0F0F;
    let pairs = (digits.wrapping_mul(10 << 8 | 1) >> 8) & 0x00FF_00FF_00FF_00FF;
    let quads = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_FFFF_0000_FFFF;
    (quads.wrapping_mul(10_000 << 32 | 1) >> 32) as u32
}

/// Appends the elements that start within a window, and returns their length with a comma each.
#[inline(never)]
fn parse_general_elements(text: &[u8], ids: &mut Vec<u32>) -> Result<usize, TokenIdError> {
    let mut byte_count = 0;
    for element in text.split(|&byte| byte == b',') {
        ids.push(parse_element(element).ok_or(TokenIdError::InvalidElement(ids.len()))?);
        byte_count += element.len() + 1;
        if byte_count >= WINDOW_BYTES {
            break;
        }
    }
    Ok(byte_count)
}

fn parse_element(element: &[u8]) -> Option<u32> {
    let start = element.iter().position(|&byte| !is_json_whitespace(byte))?;
    let end = element
        .iter()
        .rposition(|&byte| !is_json_whitespace(byte))?;
    match &element[start..=end] {
        [b'0', _, ..] => None,
        digits => digits.iter().try_fold(0u32, |id, &digit| {
            id.checked_mul(10)?
                .checked_add(char::from(digit).to_digit(10)?)
        }),
    }
}

pub(super) fn is_json_whitespace(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t' | b'\n' | b'\r')
}
