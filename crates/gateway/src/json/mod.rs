//! Appends values to JSON output, and keeps the numbers that `serde_json` would change.

mod numbers;

use serde::Serialize;

pub(crate) use self::numbers::{
    get_number_literal, parse_with_literals, serialize_with_literals, wrap_number_literals,
};

pub(crate) fn write_value(value: impl Serialize, output: &mut Vec<u8>) {
    serde_json::to_writer(output, &value).expect("a Vec accepts every write");
}

/// Appends to an open object that has a field already.
pub(crate) fn write_field(key: &str, value: impl Serialize, output: &mut Vec<u8>) {
    output.push(b',');
    write_value(key, output);
    output.push(b':');
    write_value(value, output);
}

pub(crate) fn write_integer(value: u32, output: &mut Vec<u8>) {
    output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}

pub(crate) fn write_token_ids(ids: impl Iterator<Item = u32>, output: &mut Vec<u8>) {
    output.push(b'[');
    for (index, id) in ids.enumerate() {
        if index > 0 {
            output.push(b',');
        }
        write_integer(id, output);
    }
    output.push(b']');
}
