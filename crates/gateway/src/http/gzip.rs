//! Decompresses a request body as it arrives, in steps of bounded size.

use std::io::{self, Write};

use bytes::{Buf, Bytes};
use flate2::write::MultiGzDecoder;

/// A step ends at this much output. Deflate expands up to 1,032 times.
const STEP_BYTES: usize = 32 << 10;

/// The window, tables and output buffer of one decoder.
pub(super) const DECODER_BYTES: usize = 96 << 10;

pub(super) struct GzipDecoder {
    decoder: MultiGzDecoder<Vec<u8>>,
    input: Bytes,
}

impl GzipDecoder {
    pub fn new() -> Self {
        Self {
            decoder: MultiGzDecoder::new(Vec::new()),
            input: Bytes::new(),
        }
    }

    pub fn has_input(&self) -> bool {
        !self.input.is_empty()
    }

    /// Requires that the earlier input is consumed.
    pub fn set_input(&mut self, input: Bytes) {
        self.input = input;
    }

    /// Consumes a part of the input, and returns the output, which may be empty.
    pub fn decode_step(&mut self) -> io::Result<Bytes> {
        while self.has_input() && self.decoder.get_ref().len() < STEP_BYTES {
            match self.decoder.write(&self.input)? {
                0 => return Err(io::ErrorKind::InvalidData.into()),
                byte_count => self.input.advance(byte_count),
            }
        }
        Ok(std::mem::take(self.decoder.get_mut()).into())
    }

    /// Verifies the checksum, and returns the last output.
    pub fn finish(self) -> io::Result<Bytes> {
        Ok(self.decoder.finish()?.into())
    }
}

#[cfg(test)]
mod tests {
    use flate2::write::GzEncoder;

    use super::*;

    fn compress_bytes(data: &[u8]) -> Vec<u8> {
        let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::best());
        encoder.write_all(data).unwrap();
        encoder.finish().unwrap()
    }

    fn decode_frames(input: &[u8], frame_bytes: usize) -> io::Result<Vec<Bytes>> {
        let (mut decoder, mut outputs) = (GzipDecoder::new(), Vec::new());
        for frame in input.chunks(frame_bytes) {
            decoder.set_input(Bytes::copy_from_slice(frame));
            while decoder.has_input() {
                outputs.push(decoder.decode_step()?);
            }
        }
        outputs.push(decoder.finish()?);
        Ok(outputs)
    }

    #[test]
    fn members_are_joined_and_each_step_is_bounded_for_any_frame_size() {
        let parts = [vec![b' '; 4 << 20], b"end".to_vec()];
        let input = parts.each_ref().map(|part| compress_bytes(part)).concat();
        for frame_bytes in [1, 7, 1000, input.len()] {
            let outputs = decode_frames(&input, frame_bytes).unwrap();
            assert!(outputs.concat() == parts.concat());
            assert!(outputs.iter().all(|output| output.len() <= 4 * STEP_BYTES));
        }
    }

    #[test]
    fn truncated_damaged_and_uncompressed_input_is_an_error() {
        let input = compress_bytes(br#"{"prompt": "a"}"#);
        for length in 0..input.len() {
            assert!(decode_frames(&input[..length], 5).is_err(), "{length}");
        }
        let mut damaged = input.clone();
        damaged[input.len() - 5] ^= 1;
        assert!(decode_frames(&damaged, 5).is_err());
        assert!(decode_frames(br#"{"prompt": "a"}"#, 5).is_err());
    }
}
