//! Measures how long requests wait in socket buffers, which a busy gateway cannot see from its own
//! clock. See `journal/gateway-overload.md`.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// The kernel counts in ticks, typically of 4 ms, so a shorter wait may be none at all.
const MIN_MEASURABLE_WAIT: Duration = Duration::from_millis(5);
/// The mean wait at which the HTTP threads count as overloaded.
const OVERLOAD_WAIT: Duration = Duration::from_millis(4);
/// The number of recent requests in that mean. A shorter burst is served whole.
const MEAN_REQUEST_COUNT: u64 = 64;

/// How far the reader of one connection is behind its client, and when that was measured.
#[derive(Default)]
pub(super) struct SocketWait(Mutex<Option<(Duration, Instant)>>);

impl SocketWait {
    pub fn get_duration(&self) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |(wait, _)| wait)
    }

    pub fn take_duration(&self) -> Duration {
        self.0
            .lock()
            .take()
            .map_or(Duration::ZERO, |(wait, _)| wait)
    }

    /// An earlier wait fades instead of being replaced: reading opens the receive window, so bytes
    /// that the client wrote long ago can arrive just now.
    fn add_sample(&self, sample: Duration, now: Instant) {
        let mut state = self.0.lock();
        let earlier = state.map_or(Duration::ZERO, |(wait, at)| wait.saturating_sub(now - at));
        *state = Some((earlier.max(sample), now)).filter(|&(wait, _)| wait >= MIN_MEASURABLE_WAIT);
    }
}

/// Sheds requests before their bodies are parsed while a standing queue exists.
#[derive(Default)]
pub(super) struct BacklogMonitor {
    mean_wait_nanoseconds: AtomicU64,
}

impl BacklogMonitor {
    /// Records the `wait` of a request's headers, and returns whether to refuse the request.
    pub fn record_and_check(&self, wait: Duration) -> bool {
        // A lost update only drops one sample.
        let previous = self.mean_wait_nanoseconds.load(Ordering::Relaxed);
        let sample = wait.min(16 * OVERLOAD_WAIT).as_nanos() as u64;
        let mean = (previous * (MEAN_REQUEST_COUNT - 1) + sample) / MEAN_REQUEST_COUNT;
        self.mean_wait_nanoseconds.store(mean, Ordering::Relaxed);
        !wait.is_zero() && Duration::from_nanos(mean) > OVERLOAD_WAIT
    }
}

/// A socket that updates `wait` each time that it becomes readable.
pub(super) struct MeasuredStream<'a> {
    stream: TcpStream,
    wait: &'a SocketWait,
    was_empty: bool,
}

impl<'a> MeasuredStream<'a> {
    pub fn new(stream: TcpStream, wait: &'a SocketWait) -> Self {
        Self {
            stream,
            wait,
            was_empty: true,
        }
    }
}

impl AsyncRead for MeasuredStream<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.was_empty {
            ready!(self.stream.poll_read_ready(context))?;
            // Readiness can be spurious. Without unread bytes, the time is that of earlier ones.
            if matches!(
                SockRef::from(&self.stream).peek(&mut [MaybeUninit::uninit()]),
                Ok(1)
            ) {
                self.wait
                    .add_sample(get_time_since_receipt(&self.stream), Instant::now());
            }
        }
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.was_empty = result.is_pending();
        result
    }
}

impl AsyncWrite for MeasuredStream<'_> {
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

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// Returns the time since the kernel last received data on `stream`.
#[cfg(target_os = "linux")]
pub fn get_time_since_receipt(stream: &TcpStream) -> Duration {
    use std::os::fd::AsRawFd;
    // SAFETY: `tcp_info` consists of integers, so zeros are valid, and they remain if the call
    // fails. The descriptor is open, and the pointer and `length` describe `info`.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let mut length = size_of_val(&info) as libc::socklen_t;
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        );
        info
    };
    Duration::from_millis(info.tcpi_last_data_recv.into())
}

#[cfg(not(target_os = "linux"))]
pub fn get_time_since_receipt(_stream: &TcpStream) -> Duration {
    Duration::ZERO
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_standing_queue_sheds_and_only_requests_that_waited() {
        let monitor = BacklogMonitor::default();
        assert!(!monitor.record_and_check(Duration::from_secs(10)));
        let decisions: Vec<_> = (0..100)
            .map(|_| monitor.record_and_check(2 * OVERLOAD_WAIT))
            .collect();
        assert!(!decisions[30] && decisions[99]);
        assert!(!monitor.record_and_check(Duration::ZERO));
    }

    #[test]
    fn an_earlier_wait_fades() {
        let (wait, start) = (SocketWait::default(), Instant::now());
        let durations = [(30, 0), (0, 10), (0, 1000), (4, 1001)].map(|(sample, offset)| {
            wait.add_sample(
                Duration::from_millis(sample),
                start + Duration::from_millis(offset),
            );
            wait.get_duration().as_millis()
        });
        assert_eq!(durations, [30, 20, 0, 0]);
    }
}
