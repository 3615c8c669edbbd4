//! A buffered TCP or TLS connection that holds no buffer while it is idle.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use kvfleet_protocol::{
    PREAMBLE_BYTES, decode_frame, decode_preamble, encode_frame, encode_preamble,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;
use tokio_util::either::Either;
use tokio_util::io::poll_read_buf;

const READ_BUFFER_BYTES: usize = 32 << 10;
/// An empty write buffer keeps at most this capacity.
const RETAINED_WRITE_BYTES: usize = 1 << 10;

pub(crate) type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

pub struct Connection {
    stream: Stream,
    read_buffer: BytesMut,
    write_buffer: Vec<u8>,
    /// The bytes of `write_buffer` that the stream has accepted.
    write_offset: usize,
}

impl Connection {
    /// Queues the preamble.
    pub(crate) fn new(stream: Stream) -> Self {
        let mut write_buffer = Vec::with_capacity(RETAINED_WRITE_BYTES);
        encode_preamble(&mut write_buffer);
        Self {
            stream,
            read_buffer: BytesMut::new(),
            write_buffer,
            write_offset: 0,
        }
    }

    pub(crate) fn get_socket(&self) -> &TcpStream {
        match &self.stream {
            Either::Left(socket) => socket,
            Either::Right(tls) => tls.get_ref().0,
        }
    }

    /// Reads at least one more byte into the buffer. The end of the stream is an error.
    pub(crate) fn poll_fill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.read_buffer.reserve(READ_BUFFER_BYTES);
        match poll_read_buf(Pin::new(&mut self.stream), context, &mut self.read_buffer)? {
            Poll::Ready(0) => Poll::Ready(Err(io::Error::new(
                io::ErrorKind::UnexpectedEof,
                "the peer closed the connection",
            ))),
            Poll::Ready(_) => Poll::Ready(Ok(())),
            Poll::Pending => {
                if self.read_buffer.is_empty() {
                    self.read_buffer = BytesMut::new();
                }
                Poll::Pending
            }
        }
    }

    pub(crate) async fn read_preamble(&mut self) -> io::Result<()> {
        while !decode_preamble(&self.read_buffer)? {
            poll_fn(|context| self.poll_fill(context)).await?;
        }
        self.read_buffer.advance(PREAMBLE_BYTES);
        Ok(())
    }

    /// Returns the next frame if all of it is buffered.
    pub(crate) fn take_frame<T: DeserializeOwned>(
        &mut self,
        max_bytes: usize,
    ) -> io::Result<Option<T>> {
        let frame = decode_frame(&self.read_buffer, max_bytes)?;
        Ok(frame.map(|(value, byte_count)| {
            self.read_buffer.advance(byte_count);
            value
        }))
    }

    /// Cancel safe.
    pub async fn read_frame<T: DeserializeOwned>(&mut self, max_bytes: usize) -> io::Result<T> {
        loop {
            if let Some(value) = self.take_frame(max_bytes)? {
                return Ok(value);
            }
            poll_fn(|context| self.poll_fill(context)).await?;
        }
    }

    /// Appends a frame to the write buffer, for the next flush.
    pub fn queue_frame<T: Serialize>(&mut self, value: &T) -> io::Result<()> {
        Ok(encode_frame(value, &mut self.write_buffer)?)
    }

    pub(crate) fn get_queued_byte_count(&self) -> usize {
        self.write_buffer.len() - self.write_offset
    }

    pub(crate) fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        // A peer that always lags must not make the buffer grow with the total sent.
        if self.write_offset > self.get_queued_byte_count() {
            self.write_buffer.drain(..self.write_offset);
            self.write_offset = 0;
        }
        while self.get_queued_byte_count() > 0 {
            let bytes = &self.write_buffer[self.write_offset..];
            self.write_offset += ready!(Pin::new(&mut self.stream).poll_write(context, bytes))?;
        }
        self.write_buffer.clear();
        self.write_buffer.shrink_to(RETAINED_WRITE_BYTES);
        self.write_offset = 0;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    /// Cancel safe.
    pub async fn flush(&mut self) -> io::Result<()> {
        poll_fn(|context| self.poll_flush(context)).await
    }

    /// Flushes, then discards input until the peer closes too. Closing a socket with unread input
    /// would reset the connection, which discards output that is still in flight.
    pub(crate) async fn close(&mut self) -> io::Result<()> {
        self.flush().await?;
        self.stream.shutdown().await?;
        while poll_fn(|context| self.poll_fill(context)).await.is_ok() {
            self.read_buffer.clear();
        }
        Ok(())
    }
}
