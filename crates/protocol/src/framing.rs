//! Bytes on a connection: one preamble in each direction, then frames.
//!
//! A frame is a little-endian `u32` length followed by that many bytes of postcard.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Nodes connect only if their versions are equal. Increment it whenever a message changes.
pub const PROTOCOL_VERSION: u32 = 2;
pub const PREAMBLE_BYTES: usize = 8;
/// The largest frame payload after the handshake.
pub const MAX_FRAME_BYTES: usize = 32 << 20;

const MAGIC: [u8; 4] = *b"KVFL";
const LENGTH_BYTES: usize = 4;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("the peer uses TLS, but no certificate directory is configured on this side")]
    UnexpectedTls,
    #[error("the peer is not a kvfleet node: it sent the bytes {0:02x?}")]
    UnknownProtocol([u8; 4]),
    #[error("the peer has protocol version {0}, but this build has {PROTOCOL_VERSION}")]
    VersionMismatch(u32),
    #[error("a frame of {byte_count} bytes exceeds the limit of {max_bytes}")]
    TooLarge { byte_count: usize, max_bytes: usize },
    #[error("malformed frame: {0}")]
    Malformed(String),
}

impl From<FrameError> for std::io::Error {
    fn from(error: FrameError) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

pub fn encode_preamble(output: &mut Vec<u8>) {
    output.extend_from_slice(&MAGIC);
    output.extend_from_slice(&PROTOCOL_VERSION.to_le_bytes());
}

/// Returns whether `input` starts with a whole preamble; `false` means that more bytes are needed.
pub fn decode_preamble(input: &[u8]) -> Result<bool, FrameError> {
    match input.split_first_chunk::<4>() {
        None => Ok(false),
        Some((&MAGIC, rest)) => match rest.first_chunk().copied().map(u32::from_le_bytes) {
            None => Ok(false),
            Some(PROTOCOL_VERSION) => Ok(true),
            Some(version) => Err(FrameError::VersionMismatch(version)),
        },
        // The header of a TLS alert or handshake record.
        Some(([21 | 22, 3, ..], _)) => Err(FrameError::UnexpectedTls),
        Some((bytes, _)) => Err(FrameError::UnknownProtocol(*bytes)),
    }
}

/// Appends one frame to `output`, or nothing on an error.
pub fn encode_frame<T: Serialize>(value: &T, output: &mut Vec<u8>) -> Result<(), FrameError> {
    let start = output.len();
    output.extend_from_slice(&[0; LENGTH_BYTES]);
    let result = postcard::to_extend(value, output)
        .map_err(|error| FrameError::Malformed(error.to_string()))
        .and_then(|()| check_length(output.len() - start - LENGTH_BYTES, MAX_FRAME_BYTES));
    match result {
        Ok(length) => {
            output[start..start + LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
            Ok(())
        }
        Err(error) => {
            output.truncate(start);
            Err(error)
        }
    }
}

/// Returns the first frame of `input` and the number of bytes that it occupies, or `None` if it
/// is incomplete. A length above `max_bytes` is an error before its payload arrives.
pub fn decode_frame<T: DeserializeOwned>(
    input: &[u8],
    max_bytes: usize,
) -> Result<Option<(T, usize)>, FrameError> {
    let Some((length, rest)) = input.split_first_chunk() else {
        return Ok(None);
    };
    let length = check_length(u32::from_le_bytes(*length) as usize, max_bytes)?;
    let Some(payload) = rest.get(..length) else {
        return Ok(None);
    };
    match postcard::from_bytes_exact(payload) {
        Ok(value) => Ok(Some((value, LENGTH_BYTES + length))),
        Err(error) => Err(FrameError::Malformed(error.to_string())),
    }
}

fn check_length(byte_count: usize, max_bytes: usize) -> Result<usize, FrameError> {
    if byte_count > max_bytes {
        return Err(FrameError::TooLarge {
            byte_count,
            max_bytes,
        });
    }
    Ok(byte_count)
}
