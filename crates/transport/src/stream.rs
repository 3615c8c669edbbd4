//! The byte stream of a connection, whose form the TLS handshake negotiates by ALPN.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use kvfleet_config::Encryption;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::direct_tls::DirectTlsStream;
use crate::record_socket::{ReadMode, RecordSocket};
use crate::stack::call_and_wipe_stack;

/// Large blocks travel as their stored ciphertext, between the TLS records.
const PER_BLOCK_PROTOCOL: &[u8] = b"kvfleet-per-block/1";
/// Everything travels in TLS records, and neither side updates its keys.
const DIRECT_TLS_PROTOCOL: &[u8] = b"kvfleet-direct-tls/1";

/// Returns the ALPN protocols for connections that carry large blocks, best first. With a peer
/// that knows none, rustls carries everything.
pub(crate) fn list_protocols(encryption: Encryption) -> Vec<Vec<u8>> {
    match encryption {
        Encryption::PerBlock => vec![PER_BLOCK_PROTOCOL.into(), DIRECT_TLS_PROTOCOL.into()],
        Encryption::Tls => vec![DIRECT_TLS_PROTOCOL.into()],
    }
}

pub(crate) enum Stream {
    Plain(TcpStream),
    Tls(Box<TlsStream<RecordSocket>>),
    DirectTls(Box<DirectTlsStream>),
}

impl Stream {
    /// `tls` has just completed its handshake.
    pub fn from_tls(mut tls: TlsStream<RecordSocket>) -> io::Result<Self> {
        let (socket, session) = tls.get_mut();
        socket.read_mode = match session.alpn_protocol() {
            Some(DIRECT_TLS_PROTOCOL) => {
                return Ok(Self::DirectTls(Box::new(DirectTlsStream::new(tls)?)));
            }
            Some(PER_BLOCK_PROTOCOL) => ReadMode::Aligned,
            _ => ReadMode::Unrestricted,
        };
        Ok(Self::Tls(Box::new(tls)))
    }

    pub fn as_writer(&mut self) -> &mut (dyn AsyncWrite + Unpin + Send) {
        match self {
            Self::Plain(socket) => socket,
            Self::Tls(tls) => &mut **tls,
            Self::DirectTls(tls) => &mut **tls,
        }
    }

    /// Like the method of [`Self::as_writer`], but leaves no plaintext on the stack.
    pub fn poll_write_vectored(
        &mut self,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match (self, slices) {
            (Self::Plain(socket), [bytes]) => Pin::new(socket).poll_write(context, bytes),
            (Self::Plain(socket), _) => Pin::new(socket).poll_write_vectored(context, slices),
            (tls, _) => call_and_wipe_stack(|| {
                Pin::new(tls.as_writer()).poll_write_vectored(context, slices)
            }),
        }
    }

    pub fn get_socket(&self) -> &TcpStream {
        match self {
            Self::Plain(socket) => socket,
            Self::Tls(tls) => &tls.get_ref().0.socket,
            Self::DirectTls(tls) => &tls.socket,
        }
    }

    pub fn get_socket_mut(&mut self) -> &mut TcpStream {
        match self {
            Self::Plain(socket) => socket,
            Self::Tls(tls) => &mut tls.get_mut().0.socket,
            Self::DirectTls(tls) => &mut tls.socket,
        }
    }

    /// Returns whether large blocks travel as their own ciphertext.
    pub fn carries_ciphertext(&self) -> bool {
        matches!(self, Self::Tls(tls) if tls.get_ref().0.read_mode == ReadMode::Aligned)
    }

    /// Returns whether the connection must not start another request.
    pub fn is_near_key_limit(&self) -> bool {
        matches!(self, Self::DirectTls(tls) if tls.is_near_key_limit())
    }

    /// Makes TLS records share a packet with the ciphertext that follows them.
    pub fn set_corked(&mut self, is_corked: bool) {
        if let Self::Tls(tls) = self {
            tls.get_mut().0.is_corked = is_corked;
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let carries_ciphertext = self.carries_ciphertext();
        match self.get_mut() {
            Self::Plain(socket) => Pin::new(socket).poll_read(context, buffer),
            // `poll_read` would continue to the next record, where ciphertext may be instead.
            Self::Tls(tls) if carries_ciphertext => call_and_wipe_stack(|| {
                let record = ready!(Pin::new(&mut *tls).poll_fill_buf(context))?;
                let byte_count = record.len().min(buffer.remaining());
                buffer.put_slice(&record[..byte_count]);
                Pin::new(tls).consume(byte_count);
                Poll::Ready(Ok(()))
            }),
            Self::Tls(tls) => call_and_wipe_stack(|| Pin::new(tls).poll_read(context, buffer)),
            Self::DirectTls(tls) => {
                call_and_wipe_stack(|| Pin::new(tls).poll_read(context, buffer))
            }
        }
    }
}
