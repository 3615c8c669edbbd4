//! A buffered TCP or TLS connection that holds no buffer while it is idle.
//!
//! Its buffers keep no byte that has been read or sent, because no deletion would reach it.

use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use kvfleet_protocol::{
    FrameError, FrameValidator, PREAMBLE_BYTES, decode_frame, decode_preamble, encode_frame,
    encode_preamble, encode_version_refusal,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::io::poll_read_buf;

use crate::credentials::PoolGrant;
use crate::payload::SendLimit;
use crate::priority::yield_cpu_if_due;
use crate::stream::Stream;

/// The unit of hashing and of socket calls for large blocks: it stays in the L2 cache.
pub(crate) const CHUNK_BYTES: usize = 512 << 10;
/// Smaller slices are copied through the connection's buffers, which saves system calls.
const MIN_DIRECT_BYTES: usize = 16 << 10;
/// The time for which a node keeps a pool connection that sends no request.
pub(crate) const POOL_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// The time for which a worker keeps an idle fetch connection. In a fleet of 1,000, one worker
/// fetches from a given peer about once a minute.
pub(crate) const FETCH_REQUEST_TIMEOUT: Duration = Duration::from_secs(1800);
const READ_BUFFER_BYTES: usize = 32 << 10;
/// A larger write buffer is freed once it is empty.
const MAX_SPARE_WRITE_BYTES: usize = 128 << 10;

thread_local! {
    /// The read buffer that this thread's connections pass on to each other.
    static SPARE_READ_BUFFER: Cell<BytesMut> = Cell::default();
    /// The same for writes. Growing a buffer for each write would copy and wipe it several times.
    static SPARE_WRITE_BUFFER: Cell<Vec<u8>> = Cell::default();
}

pub struct Connection {
    /// On a pool client's side, the tenant that the node named in the handshake.
    pub tenant: Option<String>,
    /// A worker has dialed it for dedicated fetches from another domain.
    pub(crate) is_remote: bool,
    pub(crate) stream: Stream,
    read_buffer: BytesMut,
    frame_validator: FrameValidator,
    write_buffer: Vec<u8>,
    /// The bytes of `write_buffer` that the stream has accepted.
    write_offset: usize,
    pub(crate) is_zero_copy: bool,
    pub(crate) send_limit: Option<SendLimit>,
    pub(crate) pool_grant: Option<Box<PoolGrant>>,
}

fn create_closed_error() -> io::Error {
    io::Error::new(
        io::ErrorKind::UnexpectedEof,
        "the peer closed the connection",
    )
}

impl Connection {
    /// Queues the preamble.
    pub(crate) fn new(stream: Stream) -> Self {
        let mut write_buffer = Vec::new();
        encode_preamble(&mut write_buffer);
        Self {
            stream,
            read_buffer: BytesMut::new(),
            frame_validator: FrameValidator::default(),
            write_buffer,
            write_offset: 0,
            is_zero_copy: false,
            send_limit: None,
            tenant: None,
            is_remote: false,
            pool_grant: None,
        }
    }

    pub(crate) fn get_socket(&self) -> &TcpStream {
        self.stream.get_socket()
    }

    /// Makes the current runtime poll the socket, instead of the one that accepted it.
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        let socket = self.stream.get_socket_mut();
        *socket = TcpStream::from_std(SockRef::from(&*socket).try_clone()?.into())?;
        Ok(())
    }

    /// Drops the connection together with the bytes that the kernel has not sent.
    pub fn abort(self) {
        let _ = self.get_socket().set_zero_linger();
    }

    /// Reads at least one more byte into the buffer. The end of the stream is an error.
    pub(crate) fn poll_fill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.reserve_read_buffer();
        match poll_read_buf(Pin::new(&mut self.stream), context, &mut self.read_buffer)? {
            Poll::Ready(0) => Poll::Ready(Err(create_closed_error())),
            Poll::Ready(_) => Poll::Ready(Ok(())),
            Poll::Pending => {
                self.release_read_buffer();
                Poll::Pending
            }
        }
    }

    /// Reads what a plain socket already holds, without waiting for the event loop to report it.
    pub(crate) fn read_available(&mut self) -> io::Result<()> {
        self.reserve_read_buffer();
        if let Stream::Plain(socket) = &self.stream {
            match SockRef::from(socket).recv(self.read_buffer.spare_capacity_mut()) {
                // SAFETY: `recv` has initialized this many bytes of the spare capacity.
                Ok(byte_count) => unsafe { self.read_buffer.advance_mut(byte_count) },
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn reserve_read_buffer(&mut self) {
        if self.read_buffer.capacity() == 0 {
            self.read_buffer = SPARE_READ_BUFFER.take();
        }
        if self.read_buffer.capacity() - self.read_buffer.len() < MIN_DIRECT_BYTES {
            // `reserve` would leave a copy of the unread bytes that it moves.
            let unread = self.read_buffer.to_vec();
            self.consume_input(unread.len());
            self.read_buffer
                .reserve(READ_BUFFER_BYTES.max(2 * unread.len()));
            self.read_buffer.extend_from_slice(&unread);
        }
    }

    fn consume_input(&mut self, byte_count: usize) {
        self.read_buffer[..byte_count].fill(0);
        self.read_buffer.advance(byte_count);
    }

    /// rustls keeps the plaintext of its last records until its next read, which this starts.
    pub(crate) fn wipe_tls_input(&mut self) -> io::Result<()> {
        if matches!(self.stream, Stream::Tls(_)) {
            _ = self.poll_fill(&mut Context::from_waker(Waker::noop()))?;
        }
        Ok(())
    }

    pub(crate) fn release_read_buffer(&mut self) {
        if self.read_buffer.is_empty() {
            let mut buffer = std::mem::take(&mut self.read_buffer);
            if buffer.try_reclaim(READ_BUFFER_BYTES) && !buffer.try_reclaim(4 * READ_BUFFER_BYTES) {
                SPARE_READ_BUFFER.set(buffer);
            }
        }
    }

    /// Like `read`. A large read goes from the stream straight into `destination`.
    pub(crate) async fn read_bytes(&mut self, destination: &mut [u8]) -> io::Result<usize> {
        if self.read_buffer.is_empty() {
            if destination.len() >= MIN_DIRECT_BYTES {
                return self.stream.read(destination).await;
            }
            poll_fn(|context| self.poll_fill(context)).await?;
        }
        let byte_count = self.read_buffer.len().min(destination.len());
        destination[..byte_count].copy_from_slice(&self.read_buffer[..byte_count]);
        self.consume_input(byte_count);
        Ok(byte_count)
    }

    /// Waits until the peer has sent a byte, which stays unread. Cancel safe.
    pub async fn wait_for_input(&mut self) -> io::Result<()> {
        match self.read_buffer.is_empty() {
            true => poll_fn(|context| self.poll_fill(context)).await,
            false => Ok(()),
        }
    }

    /// Reads and drops `byte_count` bytes.
    pub(crate) async fn discard(&mut self, mut byte_count: usize) -> io::Result<()> {
        while byte_count > self.read_buffer.len() {
            byte_count -= self.read_buffer.len();
            self.consume_input(self.read_buffer.len());
            poll_fn(|context| self.poll_fill(context)).await?;
        }
        self.consume_input(byte_count);
        Ok(())
    }

    /// Flushes the last answer and reads the next request of a data connection, with a timeout.
    /// An unknown request is an error, because its sender waits for an answer.
    pub async fn read_request<T: DeserializeOwned>(&mut self, max_bytes: usize) -> io::Result<T> {
        // A first request arrives with the handshake, and the handshake response then leaves with its answer.
        let request = match self.take_required_frame(max_bytes)? {
            Some(request) => request,
            None => {
                let timeout = match self.pool_grant {
                    Some(_) => POOL_REQUEST_TIMEOUT,
                    None => FETCH_REQUEST_TIMEOUT,
                };
                let request = async {
                    self.flush().await?;
                    self.read_required_frame(max_bytes).await
                };
                tokio::time::timeout(timeout, request).await??
            }
        };
        match self
            .pool_grant
            .as_mut()
            .is_some_and(|grant| grant.is_revoked())
        {
            true => Err(io::Error::new(
                io::ErrorKind::PermissionDenied,
                "the API key was revoked",
            )),
            false => Ok(request),
        }
    }

    pub(crate) async fn read_preamble(&mut self) -> io::Result<()> {
        while !decode_preamble(&self.read_buffer)? {
            poll_fn(|context| self.poll_fill(context)).await?;
        }
        self.consume_input(PREAMBLE_BYTES);
        Ok(())
    }

    /// Like [`Self::read_preamble`], and tells a dialer with another version why it is refused.
    pub(crate) async fn accept_preamble(&mut self) -> io::Result<()> {
        let result = self.read_preamble().await;
        if result.is_err()
            && let Err(FrameError::VersionMismatch(version)) = decode_preamble(&self.read_buffer)
        {
            self.write_buffer.clear();
            encode_version_refusal(version, &mut self.write_buffer)?;
            self.close().await?;
        }
        result
    }

    /// Returns the next frame if all of it is buffered. Skips the messages of later versions.
    pub(crate) fn take_frame<T: DeserializeOwned>(
        &mut self,
        max_bytes: usize,
    ) -> io::Result<Option<T>> {
        loop {
            match self.take_required_frame(max_bytes) {
                Err(FrameError::UnknownVariant {
                    message,
                    byte_count,
                }) => {
                    tracing::debug!(message, "skipped a frame");
                    self.consume_input(byte_count);
                }
                result => return Ok(result?),
            }
        }
    }

    fn take_required_frame<T: DeserializeOwned>(
        &mut self,
        max_bytes: usize,
    ) -> Result<Option<T>, FrameError> {
        self.frame_validator.validate_frame(&self.read_buffer)?;
        let frame = decode_frame(&self.read_buffer, max_bytes)?;
        Ok(frame.map(|(value, byte_count)| {
            self.consume_input(byte_count);
            value
        }))
    }

    /// Like [`Self::read_frame`], but a message of a later version is an error.
    pub(crate) async fn read_required_frame<T: DeserializeOwned>(
        &mut self,
        max_bytes: usize,
    ) -> io::Result<T> {
        loop {
            if let Some(value) = self.take_required_frame(max_bytes)? {
                return Ok(value);
            }
            poll_fn(|context| self.poll_fill(context)).await?;
        }
    }

    /// Returns the next frame that this build knows. Cancel safe.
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
        Ok(encode_frame(value, self.acquire_write_buffer())?)
    }

    fn acquire_write_buffer(&mut self) -> &mut Vec<u8> {
        if self.write_buffer.capacity() == 0 {
            self.write_buffer = SPARE_WRITE_BUFFER.take();
        }
        &mut self.write_buffer
    }

    /// The buffer must be empty and wiped. The thread keeps the larger of it and its spare one.
    fn release_write_buffer(&mut self) {
        let buffer = std::mem::take(&mut self.write_buffer);
        if (1..=MAX_SPARE_WRITE_BYTES).contains(&buffer.capacity()) {
            let spare = SPARE_WRITE_BUFFER.take();
            SPARE_WRITE_BUFFER.set(std::cmp::max_by_key(buffer, spare, Vec::capacity));
        }
    }

    pub(crate) fn queue_bytes(&mut self, bytes: &[u8]) {
        self.acquire_write_buffer().extend_from_slice(bytes);
    }

    /// Like [`Self::flush`], but the kernel holds the last packet for the bytes that must follow.
    pub(crate) async fn flush_corked(&mut self) -> io::Result<()> {
        let Stream::Plain(socket) = &self.stream else {
            self.stream.set_corked(true);
            let result = self.flush().await;
            self.stream.set_corked(false);
            return result;
        };
        while self.get_queued_byte_count() > 0 {
            let bytes = &self.write_buffer[self.write_offset..];
            let flags = libc::MSG_MORE | libc::MSG_NOSIGNAL;
            let send = || SockRef::from(socket).send_with_flags(bytes, flags);
            self.write_offset += socket.async_io(tokio::io::Interest::WRITABLE, send).await?;
        }
        Ok(())
    }

    /// Writes what is queued and then `slices`. Small slices are only queued.
    pub(crate) async fn write_slices(&mut self, slices: &[IoSlice<'_>]) -> io::Result<()> {
        if slices.iter().all(|slice| slice.len() < MIN_DIRECT_BYTES) {
            self.acquire_write_buffer()
                .reserve(slices.iter().map(|slice| slice.len() + 8).sum());
            slices.iter().for_each(|slice| self.queue_bytes(slice));
            if self.get_queued_byte_count() > CHUNK_BYTES {
                self.flush().await?;
            }
            return Ok(());
        }
        let queued = IoSlice::new(&self.write_buffer[self.write_offset..]);
        let mut parts = [&[queued], slices].concat();
        let mut remaining = &mut parts[..];
        while !remaining.is_empty() {
            yield_cpu_if_due();
            let byte_count =
                poll_fn(|context| self.stream.poll_write_vectored(context, remaining)).await?;
            IoSlice::advance_slices(&mut remaining, byte_count);
        }
        self.write_offset = self.write_buffer.len();
        self.remove_sent_bytes();
        Ok(())
    }

    fn remove_sent_bytes(&mut self) {
        let queued_bytes = self.get_queued_byte_count();
        self.write_buffer.copy_within(self.write_offset.., 0);
        self.write_buffer[queued_bytes..].fill(0);
        self.write_buffer.truncate(queued_bytes);
        self.write_offset = 0;
    }

    pub(crate) fn get_queued_byte_count(&self) -> usize {
        self.write_buffer.len() - self.write_offset
    }

    pub(crate) fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        // A peer that always lags must not make the buffer grow with the total sent.
        if self.write_offset > self.get_queued_byte_count() {
            self.remove_sent_bytes();
        }
        while self.get_queued_byte_count() > 0 {
            let bytes = &self.write_buffer[self.write_offset..];
            // A new socket is writable before the event loop has reported it.
            if let Stream::Plain(socket) = &self.stream {
                match SockRef::from(socket).send_with_flags(bytes, libc::MSG_NOSIGNAL) {
                    Ok(byte_count) => {
                        self.write_offset += byte_count;
                        continue;
                    }
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                    Err(error) => return Poll::Ready(Err(error)),
                }
            }
            self.write_offset += ready!(
                self.stream
                    .poll_write_vectored(context, &[IoSlice::new(bytes)])
            )?;
        }
        self.remove_sent_bytes();
        self.release_write_buffer();
        Pin::new(self.stream.as_writer()).poll_flush(context)
    }

    /// Cancel safe.
    pub async fn flush(&mut self) -> io::Result<()> {
        poll_fn(|context| self.poll_flush(context)).await
    }

    /// Flushes, then discards input until the peer closes too. Closing a socket with unread input
    /// would reset the connection, which discards output that is still in flight.
    pub(crate) async fn close(&mut self) -> io::Result<()> {
        self.flush().await?;
        self.stream.as_writer().shutdown().await?;
        while poll_fn(|context| self.poll_fill(context)).await.is_ok() {
            self.consume_input(self.read_buffer.len());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn open_connection() -> Connection {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await;
        Connection::new(Stream::Plain(socket.unwrap()))
    }

    fn receive_tokens(connection: &mut Connection, bytes: &[u8]) -> io::Result<Option<Vec<u32>>> {
        connection.read_buffer.extend_from_slice(bytes);
        connection.take_frame(usize::MAX)
    }

    fn encode_tokens(tokens: &[u32]) -> Vec<u8> {
        let mut frame = Vec::new();
        encode_frame(&tokens, &mut frame).unwrap();
        frame
    }

    #[tokio::test]
    async fn a_flipped_bit_is_an_error_in_the_first_frame_and_in_a_later_one() {
        let frame = encode_tokens(&[7, 40_000, 1 << 20]);
        for earlier_frame_count in 0..2 {
            for bit_index in 0..8 * frame.len() {
                let connection = &mut open_connection().await;
                for _ in 0..earlier_frame_count {
                    let tokens = receive_tokens(connection, &frame).unwrap();
                    assert_eq!(tokens, Some(vec![7, 40_000, 1 << 20]));
                }
                let mut damaged = frame.clone();
                damaged[bit_index / 8] ^= 1 << (bit_index % 8);
                let result = receive_tokens(connection, &damaged);
                assert!(result.is_err(), "bit {bit_index}: {result:?}");
            }
        }
    }

    #[tokio::test]
    async fn connections_take_turns_with_one_wiped_write_buffer() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut addresses = Vec::new();
        for _ in 0..3 {
            let socket = TcpStream::connect(listener.local_addr().unwrap()).await;
            let mut connection = Connection::new(Stream::Plain(socket.unwrap()));
            connection.flush().await.unwrap();
            connection.queue_frame(&vec![7; 5000]).unwrap();
            let (address, byte_count) = (
                connection.write_buffer.as_ptr(),
                connection.write_buffer.len(),
            );
            addresses.push(address);
            connection.flush().await.unwrap();
            assert_eq!(connection.write_buffer.capacity(), 0);
            let spare = SPARE_WRITE_BUFFER.take();
            assert_eq!(spare.as_ptr(), address);
            // SAFETY: the frame has initialized these bytes of the allocation.
            let bytes = unsafe { std::slice::from_raw_parts(spare.as_ptr(), byte_count) };
            assert!(bytes.iter().all(|&byte| byte == 0));
            SPARE_WRITE_BUFFER.set(spare);
        }
        assert_eq!(addresses, [addresses[0]; 3]);
    }

    #[tokio::test]
    async fn a_frame_without_a_checksum_is_an_error() {
        let connection = &mut open_connection().await;
        assert!(receive_tokens(connection, &[3, 0, 0, 0, 0x92, 7, 8]).is_err());
    }

    #[tokio::test]
    async fn a_frame_that_arrives_byte_by_byte_fails_only_if_its_length_is_wrong() {
        let tokens: Vec<u32> = (0..300).collect();
        let mut frame = encode_tokens(&tokens);
        let connection = &mut open_connection().await;
        let mut receive_bytewise = |bytes: &[u8]| {
            (bytes.iter()).find_map(|&byte| receive_tokens(connection, &[byte]).transpose())
        };
        assert_eq!(receive_bytewise(&frame).unwrap().unwrap(), tokens);
        frame[2] ^= 0x80;
        assert!(matches!(receive_bytewise(&frame), Some(Err(_))));
    }
}
