//! Waiting for many bytes with one wake-up, however many packets bring them.

use std::io;

use tokio::io::Interest;
use tokio::net::TcpStream;

use crate::connection::Connection;
use crate::socket::set_option;

/// Raises a socket's low-water mark until it is dropped.
pub struct DeferredRead<'a>(&'a TcpStream);

impl Connection {
    /// Keeps the socket from waking this process until it holds `byte_count` bytes or is closed.
    /// Returns `None` if input may be waiting above the socket.
    pub fn defer_reads(&self, byte_count: u64) -> io::Result<Option<DeferredRead<'_>>> {
        if self.has_buffered_input() || self.is_encrypted() {
            return Ok(None);
        }
        let read = DeferredRead(self.get_socket());
        read.set_low_water_mark(byte_count.try_into().unwrap_or(i32::MAX))?;
        Ok(Some(read))
    }
}

impl DeferredRead<'_> {
    /// May also return early. Cancel safe.
    pub async fn wait_until_readable(&self) -> io::Result<()> {
        self.0.ready(Interest::READABLE).await.map(drop)
    }

    pub fn count_unread_bytes(&self) -> io::Result<u64> {
        Ok(rustix::io::ioctl_fionread(self.0)?)
    }

    fn set_low_water_mark(&self, byte_count: i32) -> io::Result<()> {
        set_option(self.0, libc::SOL_SOCKET, libc::SO_RCVLOWAT, byte_count)
    }
}

impl Drop for DeferredRead<'_> {
    /// The kernel then reports the bytes that the socket already holds.
    fn drop(&mut self) {
        // The same call has succeeded on this socket before.
        let _ = self.set_low_water_mark(1);
    }
}
