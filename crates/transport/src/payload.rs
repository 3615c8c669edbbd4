//! The bytes of blocks on a connection: the reader's limit on them, and the way that they take.

use std::io::{self, IoSlice};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::watch;

use crate::buffer::MIN_SLOT_BYTES;
use crate::connection::Connection;
use crate::priority::yield_cpu_if_due;
use crate::splice::splice_slices;
use crate::stream::Stream;

#[derive(Clone, Copy)]
pub(crate) enum PayloadKind {
    /// Goes through TLS, if the connection uses it.
    Plaintext,
    /// Bypasses TLS.
    Ciphertext,
}

pub(crate) struct SendLimit {
    allowed_bytes: watch::Receiver<u64>,
    sent_bytes: u64,
}

impl Connection {
    /// From now on, sends no more than `allowed_bytes` of payload in total, and pauses within a
    /// block if necessary. The limit ends when its sender is dropped.
    pub fn set_send_limit(&mut self, allowed_bytes: watch::Receiver<u64>) {
        self.send_limit = Some(SendLimit {
            allowed_bytes,
            sent_bytes: 0,
        });
    }

    /// Waits until the limit allows a byte, and then takes up to `byte_count` from it.
    async fn take_allowance(&mut self, byte_count: usize) -> io::Result<usize> {
        while let Some(limit) = &mut self.send_limit {
            let allowance = (limit.allowed_bytes.borrow_and_update())
                .saturating_sub(limit.sent_bytes)
                .min(byte_count as u64);
            if allowance > 0 {
                limit.sent_bytes += allowance;
                return Ok(allowance as usize);
            }
            self.flush().await?;
            if let Some(limit) = &mut self.send_limit
                && limit.allowed_bytes.changed().await.is_err()
            {
                self.send_limit = None;
            }
        }
        Ok(byte_count)
    }

    /// Allows sends that reference the sender's memory. TLS records are always copied.
    pub fn set_zero_copy(&mut self, is_enabled: bool) {
        self.is_zero_copy = is_enabled;
    }

    /// Only pooled buffers qualify, because only their pages can be retired after an abort.
    pub(crate) fn can_splice_plaintext(&self, mut lengths: impl Iterator<Item = usize>) -> bool {
        self.is_zero_copy
            && matches!(self.stream, Stream::Plain(_))
            && lengths.all(|length| length >= MIN_SLOT_BYTES)
    }

    /// Writes what is queued and then `slices`. More bytes must follow plaintext. After a
    /// zero-copy send, the kernel reads `slices` until the peer has.
    pub(crate) async fn write_payload(
        &mut self,
        slices: &[&[u8]],
        kind: PayloadKind,
    ) -> io::Result<()> {
        let lengths = slices.iter().map(|slice| slice.len());
        let is_spliced = self.can_splice_plaintext(lengths.clone());
        let mut unsent_bytes: usize = lengths.sum();
        let mut slices: Vec<_> = slices.iter().map(|slice| IoSlice::new(slice)).collect();
        let mut unsent = &mut slices[..];
        while unsent_bytes > 0 {
            let byte_count = self.take_allowance(unsent_bytes).await?;
            unsent_bytes -= byte_count;
            let mut part = take_prefix(unsent, byte_count);
            let mut part = &mut part[..];
            match kind {
                PayloadKind::Ciphertext => self.write_ciphertext(part).await?,
                PayloadKind::Plaintext => {
                    if is_spliced {
                        self.flush_corked().await?;
                        splice_slices(self.get_socket(), &mut part, unsent_bytes == 0).await?;
                    }
                    self.write_slices(part).await?;
                }
            }
            IoSlice::advance_slices(&mut unsent, byte_count);
        }
        Ok(())
    }

    async fn write_ciphertext(&mut self, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        self.flush_corked().await?;
        let socket = self.stream.get_socket_mut();
        if self.is_zero_copy {
            splice_slices(socket, &mut slices, false).await?;
        }
        while !slices.is_empty() {
            yield_cpu_if_due();
            let byte_count = socket.write_vectored(slices).await?;
            IoSlice::advance_slices(&mut slices, byte_count);
        }
        Ok(())
    }

    /// Fills `destination`, and passes the size of each read to `on_progress`.
    pub(crate) async fn read_payload(
        &mut self,
        mut destination: &mut [u8],
        kind: PayloadKind,
        on_progress: &mut impl FnMut(usize),
    ) -> io::Result<()> {
        yield_cpu_if_due();
        while !destination.is_empty() {
            let byte_count = match kind {
                PayloadKind::Plaintext => self.read_bytes(destination).await?,
                PayloadKind::Ciphertext => self.stream.get_socket_mut().read(destination).await?,
            };
            if byte_count == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            destination = &mut destination[byte_count..];
            on_progress(byte_count);
        }
        Ok(())
    }

    pub(crate) async fn read_exact(&mut self, destination: &mut [u8]) -> io::Result<()> {
        (self.read_payload(destination, PayloadKind::Plaintext, &mut |_| {})).await
    }
}

fn take_prefix<'a>(slices: &'a [IoSlice<'_>], mut byte_count: usize) -> Vec<IoSlice<'a>> {
    let parts = slices.iter().map_while(|slice| {
        let part = (byte_count > 0).then(|| &slice[..slice.len().min(byte_count)])?;
        byte_count -= part.len();
        Some(IoSlice::new(part))
    });
    parts.collect()
}
