//! Frames as a released version wrote them. Never change a release's files.

use kvfleet_protocol::{FrameError, MAX_FRAME_BYTES, decode_frame};
use serde::de::DeserializeOwned;

/// The messages of the release's deletion protocol that a connection now skips.
const REMOVED_VARIANTS: [&str; 3] = ["RecordRequest", "ConfirmationRequest", "Confirmations"];

/// Decodes every frame of the file `name`. Panics unless this build can read all of them.
pub fn read_frames<T: DeserializeOwned>(name: &str) -> Vec<T> {
    let directory = env!("CARGO_MANIFEST_DIR");
    let bytes = std::fs::read(format!("{directory}/tests/samples/0.2.0/{name}.frames")).unwrap();
    let mut input = &bytes[..];
    let mut values = Vec::new();
    while !input.is_empty() {
        let result = decode_frame(input, MAX_FRAME_BYTES);
        if let Err(FrameError::UnknownVariant {
            message,
            byte_count,
        }) = &result
            && REMOVED_VARIANTS
                .iter()
                .any(|name| message.starts_with(&format!("unknown variant `{name}`")))
        {
            input = &input[*byte_count..];
            continue;
        }
        let (value, byte_count) = result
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
