//! Frames as a released version wrote them. Never change a release's files.

use kvfleet_protocol::{MAX_FRAME_BYTES, decode_frame};
use serde::de::DeserializeOwned;

/// Decodes every frame of the file `name`. Panics unless this build can read all of them.
pub fn read_frames<T: DeserializeOwned>(name: &str) -> Vec<T> {
    let directory = env!("CARGO_MANIFEST_DIR");
    let bytes = std::fs::read(format!("{directory}/tests/samples/0.2.0/{name}.frames")).unwrap();
    let mut input = &bytes[..];
    let mut values = Vec::new();
    while !input.is_empty() {
        let (value, byte_count) = decode_frame(input, MAX_FRAME_BYTES)
            .unwrap_or_else(|error| {
                let index = values.len();
                panic!("frame {index} of {name}: {error}; see CONTRIBUTING.md, Changing a message")
            })
            .expect("the file holds whole frames");
        values.push(value);
        input = &input[byte_count..];
    }
    values
}
