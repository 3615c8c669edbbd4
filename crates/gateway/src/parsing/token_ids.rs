//! Parses a JSON array of token ids, the bulk of most bodies. See `journal/token-id-parsing.md`.

use wide::u8x16;

const WINDOW_BYTES: usize = 64;
/// The digits of one id that the fast path converts at once.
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
    let (windows, _) = elements.as_chunks::<WINDOW_BYTES>();
    for (window_index, window) in windows.iter().enumerate() {
        // Locating all commas first removes the dependency of each element on the previous one.
        let mut commas = find_commas(window);
        while commas != 0 {
            let end = window_index * WINDOW_BYTES + commas.trailing_zeros() as usize;
            commas &= commas - 1;
            let id = parse_short_element(elements, start, end)
                .or_else(|| parse_element(&elements[start..end]));
            ids.push(id.ok_or(TokenIdError::InvalidElement(ids.len()))?);
            start = end + 1;
        }
        if ids.len() > max_count {
            return Err(TokenIdError::TooMany);
        }
    }
    for element in elements[start..].split(|&byte| byte == b',') {
        ids.push(parse_element(element).ok_or(TokenIdError::InvalidElement(ids.len()))?);
    }
    match ids.len() > max_count {
        true => Err(TokenIdError::TooMany),
        false => Ok(ids),
    }
}

fn find_commas(window: &[u8; WINDOW_BYTES]) -> u64 {
    let (vectors, _) = window.as_chunks::<16>();
    vectors.iter().rev().fold(0, |mask, &vector| {
        mask << 16
            | u64::from(
                u8x16::from_array(vector)
                    .simd_eq(u8x16::splat(b','))
                    .to_bitmask(),
            )
    })
}

/// Converts `elements[start..end]` if it is an optional space and 1 to 7 digits. Returns `None`
/// for anything else, valid or not.
#[inline(always)]
fn parse_short_element(elements: &[u8], start: usize, end: usize) -> Option<u32> {
    const EACH_BYTE: u64 = 0x0101_0101_0101_0101;
    let word = u64::from_le_bytes(*elements.get(start..)?.first_chunk::<WORD_BYTES>()?);
    let has_space = word as u8 == b' ';
    let digit_count = (end - start).wrapping_sub(usize::from(has_space));
    if !(1..WORD_BYTES).contains(&digit_count) {
        return None;
    }
    let word = (word >> (8 * u32::from(has_space))) ^ (EACH_BYTE * u64::from(b'0'));
    // The shift drops the bytes after the element and pads it with leading zeros.
    let digits = word << (8 * (WORD_BYTES - digit_count));
    let has_non_digit = (digits.wrapping_add(EACH_BYTE * 0x76) | digits) & (EACH_BYTE * 0x80) != 0;
    let has_leading_zero = (word as u8 == 0) & (digit_count > 1);
    if has_non_digit | has_leading_zero {
        return None;
    }
    let pairs = (digits.wrapping_mul(10 << 8 | 1) >> 8) & 0x00FF_00FF_00FF_00FF;
    let quads = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_FFFF_0000_FFFF;
    Some((quads.wrapping_mul(10_000 << 32 | 1) >> 32) as u32)
}

#[inline(never)]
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
