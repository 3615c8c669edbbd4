//! Appends integers to JSON output.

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
