//! Returns the pages of an unused HTTP/1.1 read buffer to the kernel. hyper grows that buffer to 48 KiB,
//! keeps it for the connection's life, and has no call that shrinks it.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// hyper's initial size. Such a buffer has too few whole pages to be worth a system call.
const INITIAL_BUFFER_BYTES: usize = 8 << 10;

/// Releases the buffer of a read that has to wait, if `should_release` returns true.
pub(super) struct BufferReleaser<S, F> {
    stream: S,
    should_release: F,
    /// No read has completed since the last release.
    is_released: bool,
}

impl<S, F: Fn() -> bool> BufferReleaser<S, F> {
    pub fn new(stream: S, should_release: F) -> Self {
        Self {
            stream,
            should_release,
            is_released: false,
        }
    }
}

fn get_page_bytes() -> usize {
    // SAFETY: `sysconf` has no preconditions.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

/// The whole pages inside `buffer` take no memory until they are written again, and may read as zeros.
fn release_pages(buffer: &mut [MaybeUninit<u8>]) {
    let page_bytes = get_page_bytes();
    let offset = buffer.as_ptr().align_offset(page_bytes).min(buffer.len());
    let pages = &mut buffer[offset..];
    let byte_count = pages.len() - pages.len() % page_bytes;
    // SAFETY: the range is inside `buffer`, which is borrowed exclusively. After an error it stays resident.
    unsafe { libc::madvise(pages.as_mut_ptr().cast(), byte_count, libc::MADV_DONTNEED) };
}

impl<S: AsyncRead + Unpin, F: Fn() -> bool + Unpin> AsyncRead for BufferReleaser<S, F> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        if result.is_ready() {
            self.is_released = false;
        } else if !self.is_released
            && buffer.remaining() > INITIAL_BUFFER_BYTES
            && (self.should_release)()
        {
            // SAFETY: a released byte is initialized.
            release_pages(unsafe { buffer.unfilled_mut() });
            self.is_released = true;
        }
        result
    }
}

impl<S: AsyncWrite + Unpin, F: Unpin> AsyncWrite for BufferReleaser<S, F> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, data)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::task::Waker;

    use futures::FutureExt;
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[test]
    fn a_waiting_read_releases_only_the_unfilled_pages_and_only_once() {
        let page_bytes = get_page_bytes();
        let (mut client, server) = tokio::io::duplex(page_bytes * 2);
        let mut reader = BufferReleaser::new(server, || true);
        let (mut memory, input) = (vec![1; page_bytes * 9], vec![2; page_bytes + 1]);
        let mut poll_read = |memory: &mut [u8], filled_bytes| {
            let mut buffer = ReadBuf::new(&mut memory[..page_bytes * 8]);
            buffer.set_filled(filled_bytes);
            Pin::new(&mut reader).poll_read(&mut Context::from_waker(Waker::noop()), &mut buffer)
        };
        let count_zeros = |memory: &[u8]| memory.iter().filter(|&&byte| byte == 0).count();
        for _ in 0..2 {
            client.write_all(&input).now_or_never().unwrap().unwrap();
            assert!(poll_read(&mut memory, 0).is_ready());
            assert!(poll_read(&mut memory, input.len()).is_pending());
            assert!(memory.starts_with(&input) && memory.ends_with(&vec![1; page_bytes]));
            assert!(count_zeros(&memory) >= page_bytes * 5);
            memory.fill(1);
            assert!(poll_read(&mut memory, 0).is_pending());
            assert_eq!(count_zeros(&memory), 0);
        }
    }
}
