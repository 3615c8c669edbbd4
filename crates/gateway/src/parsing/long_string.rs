//! Decodes the long JSON strings that hold documents. `serde_json` mispredicts a branch at every
//! escape, and prose has one on every line. See `journal/request-parsing.md`.

use super::masks::{WINDOW_BYTES, find_bytes};

/// Decodes `content`, the text between the quotes of a string. Returns `None` if it is invalid.
pub(super) fn decode_string(content: &[u8]) -> Option<String> {
    let mut output = Vec::with_capacity(content.len() + WINDOW_BYTES);
    let mut rest = content;
    while !rest.is_empty() {
        let byte_count = match rest
            .first_chunk()
            .and_then(|window| decode_window(window, &mut output))
        {
            Some(byte_count) => byte_count,
            None => decode_general_run(rest, &mut output)?,
        };
        rest = &rest[byte_count..];
    }
    simdutf8::basic::from_utf8(&output).ok()?;
    // SAFETY: validated in the line above.
    Some(unsafe { String::from_utf8_unchecked(output) })
}

/// The byte that each two-byte escape stands for, by its second byte. 0 marks the others.
const ESCAPED_BYTES: [u8; 256] = {
    let (names, values) = (b"\"\\/bfnrt", b"\"\\/\x08\x0c\n\r\t");
    let (mut table, mut index) = ([0; 256], 0);
    while index < names.len() {
        table[names[index] as usize] = values[index];
        index += 1;
    }
    table
};

/// Decodes the first `WINDOW_BYTES` of `window`, up to the first escape of another kind than
/// [`ESCAPED_BYTES`]. Returns the number of bytes decoded, or `None` for none.
#[inline(always)]
fn decode_window(window: &[u8; 2 * WINDOW_BYTES + 1], output: &mut Vec<u8>) -> Option<usize> {
    if find_bytes(window, 0..=0x1f) != 0 {
        return None;
    }
    // A copy of fixed length needs no branch, and `truncate` drops the excess.
    let append_range = |output: &mut Vec<u8>, start: usize, end: usize| {
        let length = output.len() + end.saturating_sub(start);
        output.extend_from_slice(&window[start..start + WINDOW_BYTES]);
        output.truncate(length);
    };
    let mut backslashes = find_bytes(window, b'\\'..=b'\\');
    let mut start = 0;
    while backslashes != 0 {
        let index = backslashes.trailing_zeros() as usize;
        append_range(output, start, index);
        match ESCAPED_BYTES[usize::from(window[index + 1])] {
            0 => return Some(index).filter(|&index| index > 0),
            byte => output.push(byte),
        }
        backslashes &= !(0b11 << index);
        start = index + 2;
    }
    append_range(output, start, WINDOW_BYTES);
    Some(start.max(WINDOW_BYTES))
}

/// Decodes one byte or escape, or the run of `\uXXXX` escapes, at the start of `text`. Returns the
/// number of bytes decoded.
fn decode_general_run(text: &[u8], output: &mut Vec<u8>) -> Option<usize> {
    match *text {
        [b'\\', b'u', ..] => {
            let code_units = text
                .as_chunks::<6>()
                .0
                .iter()
                .map_while(|escape| match escape {
                    [b'\\', b'u', digits @ ..] => parse_hexadecimal(digits),
                    _ => None,
                });
            let mut byte_count = 0;
            for character in char::decode_utf16(code_units) {
                let character = character.ok()?;
                output.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
                byte_count += 6 * character.len_utf16();
            }
            Some(byte_count).filter(|&byte_count| byte_count > 0)
        }
        [b'\\', name, ..] if ESCAPED_BYTES[usize::from(name)] != 0 => {
            output.push(ESCAPED_BYTES[usize::from(name)]);
            Some(2)
        }
        [byte @ 0x20..=0xff, ..] if byte != b'\\' => {
            output.push(byte);
            Some(1)
        }
        _ => None,
    }
}

fn parse_hexadecimal(digits: &[u8; 4]) -> Option<u16> {
    digits.iter().try_fold(0, |value, &digit| {
        Some(value << 4 | char::from(digit).to_digit(16)? as u16)
    })
}
