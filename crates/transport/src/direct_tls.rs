//! TLS 1.3 application records (RFC 8446, section 5.2) without intermediate copies.
//!
//! rustls does the handshake and then hands over its traffic keys, as it would to kernel TLS. Its
//! own record layer copies each byte twice in each direction, and reads 4 KiB at a time. This one
//! encrypts from the caller's memory, decrypts into it, and moves many records in each system call.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use rustls::ConnectionTrafficSecrets;
use rustls::crypto::cipher::Iv;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::record_socket::{RECORD_HEADER_BYTES, RecordSocket, parse_body_length};
use crate::scratch::{SCRATCH_BYTES, ScratchBuffer};

const HANDSHAKE_TYPE: u8 = 22;
const APPLICATION_DATA_TYPE: u8 = 23;
const MAX_CONTENT_BYTES: usize = 16 << 10;
/// The encrypted content type and the tag.
const TRAILER_BYTES: usize = 1 + MAX_TAG_LEN;
const MAX_RECORD_BYTES: usize = RECORD_HEADER_BYTES + MAX_CONTENT_BYTES + TRAILER_BYTES;
/// The records that one AES-GCM key may protect (RFC 8446, section 5.5).
const MAX_RECORD_COUNT: u64 = 1 << 24;

/// It ends one connection, and says nothing about the peer's settings.
#[derive(Debug)]
pub(crate) struct RecordError(String);

impl std::fmt::Display for RecordError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "a TLS record {}", self.0)
    }
}

impl std::error::Error for RecordError {}

fn create_record_error(reason: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, RecordError(reason.to_owned()))
}

/// The key and the buffered records of one direction.
struct Direction {
    key: LessSafeKey,
    iv: Iv,
    sequence_number: u64,
    /// `None` while the direction is idle.
    buffer: Option<ScratchBuffer>,
    /// The records in `buffer` that have not been sent, or not been decrypted.
    records: Range<usize>,
}

impl Direction {
    fn new((sequence_number, secrets): (u64, ConnectionTrafficSecrets)) -> io::Result<Self> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(io::Error::other("the peer did not select AES-128-GCM"));
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).map_err(io::Error::other)?;
        Ok(Self {
            key: LessSafeKey::new(key),
            iv,
            sequence_number,
            buffer: None,
            records: 0..0,
        })
    }

    fn take_nonce(&mut self) -> io::Result<Nonce> {
        if self.sequence_number >= MAX_RECORD_COUNT {
            return Err(create_record_error("exceeds the limit of its key"));
        }
        let nonce = rustls::crypto::cipher::Nonce::new(&self.iv, self.sequence_number);
        self.sequence_number += 1;
        Ok(Nonce::assume_unique_for_key(nonce.0))
    }

    fn append_record(&mut self, content: &[u8]) -> io::Result<()> {
        let nonce = self.take_nonce()?;
        let [high, low] = ((content.len() + TRAILER_BYTES) as u16).to_be_bytes();
        let header = [APPLICATION_DATA_TYPE, 3, 3, high, low];
        let end = self.records.end + RECORD_HEADER_BYTES + content.len() + TRAILER_BYTES;
        let output =
            &mut self.buffer.get_or_insert_default().get_prefix_mut(end)[self.records.end..];
        output[..RECORD_HEADER_BYTES].copy_from_slice(&header);
        let (ciphertext, rest) = output[RECORD_HEADER_BYTES..].split_at_mut(content.len());
        let result = self.key.seal_out_of_place_scatter(
            nonce,
            Aad::from(header),
            content,
            ciphertext,
            &[APPLICATION_DATA_TYPE],
            &mut rest[..TRAILER_BYTES],
        );
        result.map_err(io::Error::other)?;
        self.records.end = end;
        Ok(())
    }

    /// Returns the header of the next record, if all of the record is buffered.
    fn peek_header(&self) -> Option<[u8; RECORD_HEADER_BYTES]> {
        let (header, rest) = self.buffer.as_ref()?[self.records.clone()].split_first_chunk()?;
        (rest.len() >= parse_body_length(header)).then_some(*header)
    }

    /// Decrypts the next record into `destination` if it fits. Otherwise decrypts it in `buffer`,
    /// and returns the position of its content.
    fn decrypt_record(
        &mut self,
        header: [u8; RECORD_HEADER_BYTES],
        destination: &mut ReadBuf<'_>,
    ) -> io::Result<Range<usize>> {
        let (nonce, associated_data) = (self.take_nonce()?, Aad::from(header));
        let start = self.records.start + RECORD_HEADER_BYTES;
        self.records.start = start + parse_body_length(&header);
        let buffer = self.buffer.get_or_insert_default();
        let body = &mut buffer.get_prefix_mut(self.records.start)[start..];
        let content_bytes = (body.len().checked_sub(TRAILER_BYTES))
            .ok_or_else(|| create_record_error("is too short"))?;
        let (ciphertext, tag) = body.split_at_mut(content_bytes + 1);
        let is_direct = ciphertext.len() <= destination.remaining();
        let plaintext = if is_direct {
            let output = destination.initialize_unfilled_to(ciphertext.len());
            (self.key)
                .open_separate_gather(nonce, associated_data, ciphertext, tag, output)
                .map(|()| output)
        } else {
            (self.key).open_in_place_separate_tag(nonce, associated_data, tag, ciphertext)
        };
        let plaintext = plaintext.map_err(|_| create_record_error("failed authentication"))?;
        // Neither this module nor rustls pads a record, so its last byte is the content type.
        match plaintext[content_bytes] {
            APPLICATION_DATA_TYPE if is_direct => destination.advance(content_bytes),
            APPLICATION_DATA_TYPE => return Ok(start..start + content_bytes),
            // A session ticket, which rustls sends at the end of the handshake.
            HANDSHAKE_TYPE => {}
            other => return Err(create_record_error(&format!("has content type {other}"))),
        }
        Ok(0..0)
    }

    fn release_empty_buffer(&mut self) {
        if self.records.is_empty() {
            (self.buffer, self.records) = (None, 0..0);
        }
    }
}

/// It sends no closure alert, because frames and runs state their own lengths.
pub(crate) struct DirectTlsStream {
    pub socket: TcpStream,
    input: Direction,
    output: Direction,
    /// The decrypted bytes in the input buffer that have not been read.
    plaintext: Range<usize>,
}

impl DirectTlsStream {
    pub fn new(tls: TlsStream<RecordSocket>) -> io::Result<Self> {
        let (socket, secrets) = match tls {
            TlsStream::Client(tls) => {
                let (socket, session) = tls.into_inner();
                (socket, session.dangerous_extract_secrets())
            }
            TlsStream::Server(tls) => {
                let (socket, session) = tls.into_inner();
                (socket, session.dangerous_extract_secrets())
            }
        };
        let secrets = secrets.map_err(io::Error::other)?;
        Ok(Self {
            socket: socket.socket,
            input: Direction::new(secrets.rx)?,
            output: Direction::new(secrets.tx)?,
            plaintext: 0..0,
        })
    }

    /// Returns whether half of a key's records are used. The rest are enough for 137 GB.
    pub fn is_near_key_limit(&self) -> bool {
        self.input.sequence_number.max(self.output.sequence_number) > MAX_RECORD_COUNT / 2
    }
}

impl AsyncRead for DirectTlsStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        destination: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self {
            socket,
            input,
            plaintext,
            ..
        } = self.get_mut();
        let initial_bytes = destination.filled().len();
        while destination.remaining() > 0 {
            if plaintext.start < plaintext.end {
                let byte_count = plaintext.len().min(destination.remaining());
                let buffer = input.buffer.get_or_insert_default();
                destination.put_slice(&buffer[plaintext.start..][..byte_count]);
                plaintext.start += byte_count;
            } else if let Some(header) = input.peek_header() {
                *plaintext = input.decrypt_record(header, destination)?;
            } else if destination.filled().len() > initial_bytes {
                break;
            } else {
                let buffer = input.buffer.get_or_insert_default();
                (buffer.get_prefix_mut(input.records.end)).copy_within(input.records.clone(), 0);
                let (status, byte_count) = buffer.read_at(input.records.len(), |free_space| {
                    Pin::new(&mut *socket).poll_read(context, free_space)
                });
                input.records = 0..input.records.len() + byte_count;
                if byte_count == 0 {
                    input.release_empty_buffer();
                    return status;
                }
            }
        }
        if plaintext.start == plaintext.end {
            input.release_empty_buffer();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for DirectTlsStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    /// The next write or flush sends the records.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        let mut byte_count = 0;
        for content in slices
            .iter()
            .flat_map(|slice| slice.chunks(MAX_CONTENT_BYTES))
        {
            if self.output.records.end + MAX_RECORD_BYTES > SCRATCH_BYTES {
                break;
            }
            self.output.append_record(content)?;
            byte_count += content.len();
        }
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { socket, output, .. } = self.get_mut();
        while let Some(buffer) = &output.buffer {
            let unsent = &buffer[output.records.clone()];
            output.records.start += ready!(Pin::new(&mut *socket).poll_write(context, unsent))?;
            output.release_empty_buffer();
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
