//! The socket beneath rustls. It can keep rustls from reading past the end of a TLS record, so that
//! the bytes after the record can have another reader.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

/// A content type, a version and a length (RFC 8446, section 5.1).
pub(crate) const RECORD_HEADER_BYTES: usize = 5;

pub(crate) fn parse_body_length(header: &[u8; RECORD_HEADER_BYTES]) -> usize {
    u16::from_be_bytes([header[3], header[4]]).into()
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadMode {
    /// Like `Aligned`, and yields after each record, so a handshake ends with no later byte read.
    Handshake,
    /// No read crosses the end of a record. rustls does not read while it holds plaintext.
    Aligned,
    Unrestricted,
}

pub(crate) struct RecordSocket {
    pub socket: TcpStream,
    pub read_mode: ReadMode,
    /// Makes writes wait in the kernel for the bytes that follow them.
    pub is_corked: bool,
    header: [u8; RECORD_HEADER_BYTES],
    /// The bytes of the current record that have been read.
    record_offset: usize,
    is_yield_due: bool,
}

impl RecordSocket {
    pub fn new(socket: TcpStream) -> Self {
        Self {
            socket,
            read_mode: ReadMode::Handshake,
            is_corked: false,
            header: [0; RECORD_HEADER_BYTES],
            record_offset: 0,
            is_yield_due: false,
        }
    }

    /// Returns the length of the current record, as far as it is known.
    fn get_record_length(&self) -> usize {
        match self.record_offset < RECORD_HEADER_BYTES {
            true => RECORD_HEADER_BYTES,
            false => RECORD_HEADER_BYTES + parse_body_length(&self.header),
        }
    }
}

impl AsyncRead for RecordSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.record_offset == 0 {
            // rustls has decrypted the earlier records in this buffer, where no deletion reaches them.
            buffer.initialize_unfilled().fill(0);
        }
        if this.read_mode == ReadMode::Unrestricted {
            return Pin::new(&mut this.socket).poll_read(context, buffer);
        }
        if std::mem::take(&mut this.is_yield_due) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let max_bytes = (this.get_record_length() - this.record_offset).min(buffer.remaining());
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(max_bytes));
        ready!(Pin::new(&mut this.socket).poll_read(context, &mut part))?;
        let byte_count = part.filled().len();
        if this.record_offset < RECORD_HEADER_BYTES {
            this.header[this.record_offset..][..byte_count].copy_from_slice(part.filled());
        }
        buffer.advance(byte_count);
        this.record_offset += byte_count;
        if this.record_offset == this.get_record_length() {
            this.record_offset = 0;
            this.is_yield_due = this.read_mode == ReadMode::Handshake;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for RecordSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let flags = libc::MSG_NOSIGNAL | if self.is_corked { libc::MSG_MORE } else { 0 };
        loop {
            ready!(self.socket.poll_write_ready(context))?;
            let send = || SockRef::from(&self.socket).send_vectored_with_flags(slices, flags);
            match self.socket.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
