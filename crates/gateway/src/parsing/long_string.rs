//! Decodes the long JSON strings that hold documents. `serde_json` mispredicts a branch at every
//! escape, and prose has one on every line. See `journal/request-parsing.md`.

use smallvec::SmallVec;

use super::masks::{InstructionSet, WINDOW_BYTES, find_bytes};
use crate::error::ApiError;

/// The length of a surrogate pair.
const MAX_ESCAPE_BYTES: usize = 12;

/// The byte that each two-byte escape stands for, by its second byte. 0 marks the others.
pub(super) const ESCAPED_BYTES: [u8; 256] = {
    let (names, values) = (b"\"\\/bfnrt", b"\"\\/\x08\x0c\n\r\t");
    let (mut table, mut index) = ([0; 256], 0);
    while index < names.len() {
        table[names[index] as usize] = values[index];
        index += 1;
    }
    table
};

/// The value of each hexadecimal digit. Other bytes have all bits set.
const DIGIT_VALUES: [u32; 256] = {
    let (mut table, mut byte) = ([u32::MAX; 256], 0);
    while byte < table.len() {
        if let Some(value) = (byte as u8 as char).to_digit(16) {
            table[byte] = value;
        }
        byte += 1;
    }
    table
};

/// Decodes the text after the opening quote of a string. It does not validate UTF-8.
pub(super) struct StringDecoder {
    instruction_set: InstructionSet,
    /// The start of an escape at the end of the previous input.
    partial_escape: SmallVec<[u8; MAX_ESCAPE_BYTES]>,
}

impl StringDecoder {
    pub fn new(instruction_set: InstructionSet) -> Self {
        Self {
            instruction_set,
            partial_escape: SmallVec::new(),
        }
    }

    /// Appends to `output`, and returns the index of the closing quote if it is in `input`.
    pub fn decode(
        &mut self,
        input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Option<usize>, ApiError> {
        let mut index = 0;
        while !self.partial_escape.is_empty() && index < input.len() {
            self.partial_escape.push(input[index]);
            index += 1;
            if decode_escape(&self.partial_escape, output)?.is_some() {
                self.partial_escape.clear();
            }
        }
        while index < input.len() {
            index += match self.instruction_set {
                InstructionSet::Portable => decode_windows(&input[index..], output),
                #[cfg(target_arch = "x86_64")]
                InstructionSet::Avx512(avx512) => avx512.decode_string(&input[index..], output),
            };
            match input.get(index) {
                None => {}
                Some(b'"') => return Ok(Some(index)),
                Some(..0x20) => return Err(reject_string()),
                // Text in other scripts consists of runs of escapes.
                Some(b'\\') => {
                    while input.get(index) == Some(&b'\\') {
                        let Some(length) = decode_escape(&input[index..], output)? else {
                            self.partial_escape.extend_from_slice(&input[index..]);
                            return Ok(None);
                        };
                        index += length;
                    }
                }
                Some(&byte) => {
                    output.push(byte);
                    index += 1;
                }
            }
        }
        Ok(None)
    }
}

pub(super) fn reject_string() -> ApiError {
    ApiError::reject_json(
        "the body is not valid JSON: a string of the prompt has an invalid escape, a control \
         character or invalid UTF-8",
    )
}

/// Decodes the start of `input`, at most up to a quote, a control character or an escape of another
/// kind than [`ESCAPED_BYTES`]. Returns the number of bytes decoded.
fn decode_windows(input: &[u8], output: &mut Vec<u8>) -> usize {
    let mut window_start = 0;
    while let Some(window) = input[window_start..].first_chunk::<{ 2 * WINDOW_BYTES + 1 }>() {
        // A copy of fixed length needs no branch, and `truncate` drops the excess.
        let append_range = |output: &mut Vec<u8>, start: usize, end: usize| {
            let length = output.len() + end.saturating_sub(start);
            output.extend_from_slice(&window[start..start + WINDOW_BYTES]);
            output.truncate(length);
        };
        let mut specials = find_bytes(window, b'\\'..=b'\\')
            | find_bytes(window, b'"'..=b'"')
            | find_bytes(window, 0..=0x1f);
        let mut start = 0;
        while specials != 0 {
            let index = specials.trailing_zeros() as usize;
            append_range(output, start, index);
            match (window[index], ESCAPED_BYTES[usize::from(window[index + 1])]) {
                (b'\\', byte @ 1..) => output.push(byte),
                _ => return window_start + index,
            }
            specials &= !(0b11 << index);
            start = index + 2;
        }
        append_range(output, start, WINDOW_BYTES);
        window_start += start.max(WINDOW_BYTES);
    }
    window_start
}

/// Decodes the escape at the start of `input`. Returns its length, or `None` if it is incomplete.
#[inline(always)]
fn decode_escape(input: &[u8], output: &mut Vec<u8>) -> Result<Option<usize>, ApiError> {
    let (code_point, length) = match *input {
        [_, b'u', a, b, c, d, ref rest @ ..] => match (parse_hexadecimal([a, b, c, d]), rest) {
            (high @ 0xD800..0xDC00, &[b'\\', b'u', a, b, c, d, ..]) => {
                let low @ 0xDC00..0xE000 = parse_hexadecimal([a, b, c, d]) else {
                    return Err(reject_string());
                };
                let offset = (high - 0xD800) << 10 | (low - 0xDC00);
                (0x10000 + offset, MAX_ESCAPE_BYTES)
            }
            (0xD800..0xDC00, _) if input.len() < MAX_ESCAPE_BYTES => return Ok(None),
            (code_point, _) => (code_point, 6),
        },
        [_] | [_, b'u', ..] => return Ok(None),
        [_, name, ..] if ESCAPED_BYTES[usize::from(name)] != 0 => {
            (ESCAPED_BYTES[usize::from(name)].into(), 2)
        }
        _ => return Err(reject_string()),
    };
    let character = char::from_u32(code_point).ok_or_else(reject_string)?;
    let mut bytes = [0; 4];
    let output_length = output.len() + character.encode_utf8(&mut bytes).len();
    output.extend_from_slice(&bytes);
    output.truncate(output_length);
    Ok(Some(length))
}

/// An invalid digit gives a value above `char::MAX`.
#[inline(always)]
fn parse_hexadecimal(digits: [u8; 4]) -> u32 {
    (digits.iter()).fold(0, |value, &digit| {
        value << 4 | DIGIT_VALUES[usize::from(digit)]
    })
}
