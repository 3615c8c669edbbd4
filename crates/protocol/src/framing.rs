//! Bytes on a connection: one preamble in each direction, then frames.
//!
//! A frame is a little-endian `u32` length followed by that many bytes: a MessagePack value and
//! its checksum. Fields and enum variants are named, so a reader skips the fields that it does not
//! know. CONTRIBUTING.md lists the changes that are compatible within one protocol version.

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

/// Nodes connect only if their versions are equal. An increment rules out a rolling upgrade, so
/// messages change in compatible ways instead.
pub const PROTOCOL_VERSION: u32 = 4;
pub const PREAMBLE_BYTES: usize = 8;
/// The largest frame payload after the handshake.
pub const MAX_FRAME_BYTES: usize = 32 << 20;

const UPGRADE_STEP: &str = "upgrade every node and pool client of the cluster to the newer release, \
                            as its CHANGELOG.md describes under Upgrading";
const MAGIC: [u8; 4] = *b"KVFL";
const LENGTH_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 8;
/// A longer incomplete frame is parsed again only when it has doubled, which keeps the work linear.
const MAX_RECHECKED_BYTES: usize = 16 << 10;
/// Bounds the decoder's recursion in unknown fields. Messages nest about 10 deep.
const MAX_NESTING_DEPTH: usize = 32;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("the peer uses TLS, but no certificate directory is configured on this side")]
    UnexpectedTls,
    #[error("the peer is not a kvfleet node: it sent the bytes {0:02x?}")]
    UnknownProtocol([u8; 4]),
    #[error(
        "the peer has protocol version {0}, but this build has {PROTOCOL_VERSION}; {UPGRADE_STEP}"
    )]
    VersionMismatch(u32),
    #[error("a frame of {byte_count} bytes exceeds the limit of {max_bytes}")]
    TooLarge { byte_count: usize, max_bytes: usize },
    #[error("a frame failed its checksum")]
    ChecksumMismatch,
    #[error("a frame has the length {length}, but its value ends after {value_length} bytes")]
    LengthMismatch { length: usize, value_length: usize },
    #[error("malformed frame: {0}")]
    Malformed(String),
    /// The frame, of `byte_count` bytes, names an enum variant that has no fallback in this build.
    #[error("the peer uses a feature that this build does not have: {message}")]
    UnknownVariant { message: String, byte_count: usize },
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

/// Appends a listener's whole answer to a dialer with another protocol version. It has the dialer's
/// version, or the dialer would not read the reason. Every version must be able to decode it.
pub fn encode_version_refusal(dialer_version: u32, output: &mut Vec<u8>) -> Result<(), FrameError> {
    output.extend_from_slice(&MAGIC);
    output.extend_from_slice(&dialer_version.to_le_bytes());
    let reason = format!(
        "it runs kvfleet {} with protocol version {PROTOCOL_VERSION}, but this side has version \
         {dialer_version}; {UPGRADE_STEP}",
        env!("CARGO_PKG_VERSION")
    );
    encode_frame(&Err::<(), _>(reason), output)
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
    let result = rmp_serde::encode::write_named(output, value)
        .map_err(|error| FrameError::Malformed(error.to_string()))
        .map(|()| output.extend(compute_checksum(&output[start + LENGTH_BYTES..])))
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

fn compute_checksum(value_bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    twox_hash::XxHash3_64::oneshot(value_bytes).to_le_bytes()
}

/// Returns the length of the MessagePack value at the start of `input`, if it is complete.
fn measure_value_length(input: &[u8]) -> Option<usize> {
    let mut rest = input;
    let mut deserializer = rmp_serde::Deserializer::new(&mut rest);
    deserializer.set_max_depth(MAX_NESTING_DEPTH);
    IgnoredAny::deserialize(&mut deserializer).ok()?;
    Some(input.len() - rest.len())
}

/// Detects corrupt frames in one direction of a connection.
#[derive(Default)]
pub struct FrameValidator {
    /// The bytes of the incomplete frame at its last check.
    checked_byte_count: usize,
}

impl FrameValidator {
    /// Checks the first frame of `input`, which may be incomplete.
    pub fn validate_frame(&mut self, input: &[u8]) -> Result<(), FrameError> {
        let Some((length, rest)) = input.split_first_chunk() else {
            return Ok(());
        };
        let length = u32::from_le_bytes(*length) as usize;
        let Some(payload) = rest.get(..length) else {
            return self.validate_length(length, rest);
        };
        self.checked_byte_count = 0;
        match payload.split_last_chunk() {
            Some((value_bytes, checksum)) if compute_checksum(value_bytes) == *checksum => Ok(()),
            _ => Err(FrameError::ChecksumMismatch),
        }
    }

    /// A corrupt `length` can exceed all that the peer will send, so the checksum would never be
    /// reached. The value delimits itself.
    fn validate_length(&mut self, length: usize, received: &[u8]) -> Result<(), FrameError> {
        if (MAX_RECHECKED_BYTES..2 * self.checked_byte_count).contains(&received.len()) {
            return Ok(());
        }
        self.checked_byte_count = received.len();
        match measure_value_length(received) {
            Some(value_length) if value_length + CHECKSUM_BYTES != length => {
                Err(FrameError::LengthMismatch {
                    length,
                    value_length,
                })
            }
            _ => Ok(()),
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
    let byte_count = LENGTH_BYTES + length;
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(payload);
    deserializer.set_max_depth(MAX_NESTING_DEPTH);
    match T::deserialize(&mut deserializer) {
        Ok(value) => Ok(Some((value, byte_count))),
        // The text of `serde::de::Error::unknown_variant` is the only mark of this case.
        Err(rmp_serde::decode::Error::Syntax(message))
            if message.starts_with("unknown variant") =>
        {
            Err(FrameError::UnknownVariant {
                message,
                byte_count,
            })
        }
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
