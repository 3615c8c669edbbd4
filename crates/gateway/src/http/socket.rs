//! Measures how long requests wait in socket buffers, which a busy gateway cannot see from its own
//! clock. See `journal/gateway-overload.md`.

use std::io::{self, IoSlice};
use std::net::TcpListener;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use kvfleet_transport::ReceiveClock;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::monitoring::GuardCount;

/// The most that a connection buffers in each direction. It keeps its read buffer for life. See
/// `journal/gateway-cpu-and-memory.md`.
pub(super) const BUFFER_BYTES: usize = 32 << 10;
/// What an HTTP/2 connection reads before its requests' tasks run. Reading a whole backlog first would
/// take fresh memory, whose page faults lengthen the backlog. See `journal/late-refusals.md`.
const HTTP2_TURN_BYTES: usize = 256 << 10;

/// What the tasks of one connection can learn from its socket.
#[derive(Default)]
pub(super) struct SocketActivity {
    wait_microseconds: AtomicU64,
    read_at: Mutex<Option<Instant>>,
    has_read: AtomicBool,
    has_written: AtomicBool,
    written_bytes: AtomicUsize,
    is_write_blocked: AtomicBool,
    has_http1_response: AtomicBool,
    is_http2: AtomicBool,
    /// The bytes read since `start_http2_turn`.
    turn_bytes: AtomicUsize,
    /// The bodies that wait for their tenant's turn, or have not yet decompressed their last frame.
    pub decoding_bodies: GuardCount,
}

impl SocketActivity {
    /// Returns how far the last read was behind the client.
    fn get_read_wait(&self) -> Duration {
        Duration::from_micros(self.wait_microseconds.load(Ordering::Relaxed))
    }

    /// Returns how long before `now` the bytes that a request's task has just taken arrived.
    pub fn get_wait(&self, now: Instant) -> Duration {
        // One turn of an HTTP/2 connection reads many requests, whose tasks then run one by one. A
        // pipelined HTTP/1.1 request waits for the previous response instead, which is no overload.
        let read_at = (*self.read_at.lock()).filter(|_| self.is_http2.load(Ordering::Relaxed));
        self.get_read_wait() + read_at.map_or(Duration::ZERO, |read_at| now - read_at)
    }

    /// Returns when the bytes of the last read arrived.
    pub fn get_arrival_time(&self) -> Instant {
        self.read_at.lock().unwrap_or_else(Instant::now) - self.get_read_wait()
    }

    /// Records how far a read was behind the client.
    pub fn set_read_wait(&self, wait: Duration) {
        (self.wait_microseconds).store(wait.as_micros() as u64, Ordering::Relaxed);
    }

    /// Call it at each poll of an HTTP/2 connection's task. A turn starts only once the input of the last
    /// one is consumed: in `h2`'s buffers, input would take uncharged memory, and hide its wait.
    pub fn start_http2_turn(&self) {
        self.is_http2.store(true, Ordering::Relaxed);
        if self.decoding_bodies.get_count() == 0 {
            self.turn_bytes.store(0, Ordering::Relaxed);
        }
    }

    fn is_turn_over(&self) -> bool {
        self.is_http2.load(Ordering::Relaxed)
            && self.turn_bytes.load(Ordering::Relaxed) >= HTTP2_TURN_BYTES
    }

    /// Returns whether a read has completed since the last call.
    pub fn take_has_read(&self) -> bool {
        self.has_read.swap(false, Ordering::Relaxed)
    }

    /// Returns whether anything was written since the last call.
    pub fn take_has_written(&self) -> bool {
        self.has_written.swap(false, Ordering::Relaxed)
    }

    pub fn get_written_bytes(&self) -> usize {
        self.written_bytes.load(Ordering::Relaxed)
    }

    /// Returns whether output waits for space in the socket's buffer.
    pub fn is_write_blocked(&self) -> bool {
        self.is_write_blocked.load(Ordering::Relaxed)
    }

    /// From now on a write is part of a response, and no longer of the TLS handshake.
    pub fn start_http1_response(&self) {
        self.has_http1_response.store(true, Ordering::Relaxed);
        self.wait_microseconds.store(0, Ordering::Relaxed);
    }
}

/// Returns the wait after a new `sample`. An `earlier` wait of the same upload fades instead of
/// being replaced: reading opens the receive window, so bytes that the client wrote long ago can
/// arrive just now.
fn combine_waits(sample: Duration, earlier: Duration, since_earlier: Duration) -> Duration {
    sample.max(earlier.saturating_sub(since_earlier))
}

/// A socket that measures the wait at each read. Its listener must enable receive timestamps.
pub(super) struct MeasuredStream {
    stream: TcpStream,
    clock: ReceiveClock,
    activity: Arc<SocketActivity>,
    /// The time of the last sample. A write, which ends an upload, clears it.
    sampled_at: Option<Instant>,
    /// The last write of an HTTP/1.1 response, before which no pipelined request could be served.
    responded_at: Option<Instant>,
}

impl MeasuredStream {
    pub fn new(stream: TcpStream, activity: Arc<SocketActivity>) -> Self {
        Self {
            stream,
            clock: ReceiveClock::default(),
            activity,
            sampled_at: None,
            responded_at: None,
        }
    }

    fn record_wait(&mut self, sample: Duration) {
        let now = Instant::now();
        let sample = self.responded_at.map_or(sample, |at| sample.min(now - at));
        let since_earlier = self
            .sampled_at
            .replace(now)
            .map_or(Duration::MAX, |at| now - at);
        let wait = combine_waits(sample, self.activity.get_read_wait(), since_earlier);
        *self.activity.read_at.lock() = Some(now);
        self.activity.set_read_wait(wait);
    }

    fn record_write(
        &mut self,
        write: impl FnOnce(Pin<&mut TcpStream>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        self.sampled_at = None;
        let activity = &self.activity;
        if activity.has_http1_response.load(Ordering::Relaxed) {
            self.responded_at = Some(Instant::now());
        }
        let result = write(Pin::new(&mut self.stream));
        (activity.is_write_blocked).store(result.is_pending(), Ordering::Relaxed);
        if let Poll::Ready(Ok(byte_count)) = result {
            activity
                .written_bytes
                .fetch_add(byte_count, Ordering::Relaxed);
            activity.has_written.store(true, Ordering::Relaxed);
        }
        result
    }
}

impl AsyncRead for MeasuredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.activity.is_turn_over() {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let earlier_bytes = buffer.filled().len();
        let Self { stream, clock, .. } = &mut *self;
        let age = ready!(clock.poll_read_with_age(stream, context, buffer))?;
        let byte_count = buffer.filled().len() - earlier_bytes;
        (self.activity.turn_bytes).fetch_add(byte_count, Ordering::Relaxed);
        self.record_wait(age);
        self.activity.has_read.store(true, Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeasuredStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.record_write(|stream| stream.poll_write(context, data))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.record_write(|stream| stream.poll_write_vectored(context, slices))
    }

    /// With `true`, the `h2` crate would flush after every frame of 256 bytes or more.
    fn is_write_vectored(&self) -> bool {
        false
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// Makes the connections of `listener` start with a receive buffer that holds a typical body. With
/// the default of 128 KiB, the rest waits in the client's socket, where `MeasuredStream` cannot see it.
///
/// Raising `SO_RCVLOWAT` grows the buffer, and lowering it again does not shrink it. `SO_RCVBUF`
/// would turn off autotuning, and is capped by `net.core.rmem_max`, typically at 208 KiB.
#[cfg(target_os = "linux")]
pub(crate) fn grow_receive_buffer(listener: &TcpListener) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    const INITIAL_RECEIVE_BYTES: libc::c_int = 2 << 20;
    for byte_count in [INITIAL_RECEIVE_BYTES, 1] {
        // SAFETY: the descriptor is open, and the pointer and length describe `byte_count`.
        let status = unsafe {
            libc::setsockopt(
                listener.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_RCVLOWAT,
                (&raw const byte_count).cast(),
                size_of_val(&byte_count) as libc::socklen_t,
            )
        };
        if status != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn grow_receive_buffer(_listener: &TcpListener) -> io::Result<()> {
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn accepted_socket_has_a_large_buffer_and_is_readable_after_one_byte() {
        use std::io::{Read, Write};
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        grow_receive_buffer(&listener).unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        assert!(socket2::SockRef::from(&server).recv_buffer_size().unwrap() >= 1 << 20);
        let timeout = Duration::from_secs(20);
        server.set_read_timeout(Some(timeout)).unwrap();
        client.write_all(b"a").unwrap();
        let started_at = Instant::now();
        assert_eq!(server.read(&mut [0; 8]).unwrap(), 1);
        assert!(started_at.elapsed() < timeout / 2);
    }

    async fn connect_stream() -> (TcpStream, MeasuredStream, Arc<SocketActivity>) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await;
        let (server, activity) = (listener.accept().await.unwrap().0, Arc::default());
        let stream = MeasuredStream::new(server, Arc::clone(&activity));
        (client.unwrap(), stream, activity)
    }

    #[tokio::test]
    async fn only_an_http2_request_counts_the_time_since_its_read_as_waiting() {
        let (_client, mut stream, activity) = connect_stream().await;
        let [socket_wait, task_wait] = [9, 20].map(Duration::from_millis);
        stream.record_wait(socket_wait);
        let now = activity.read_at.lock().unwrap() + task_wait;
        assert_eq!(activity.get_wait(now), socket_wait);
        activity.start_http2_turn();
        assert_eq!(activity.get_wait(now), socket_wait + task_wait);
    }

    #[tokio::test]
    async fn an_http2_connection_stops_reading_until_its_next_turn() {
        let (mut client, mut stream, activity) = connect_stream().await;
        tokio::spawn(async move { client.write_all(&vec![0; 2 * HTTP2_TURN_BYTES]).await });
        let mut buffer = vec![0; HTTP2_TURN_BYTES];
        for _ in 0..2 {
            activity.start_http2_turn();
            stream.read_exact(&mut buffer).await.unwrap();
            stream.stream.readable().await.unwrap();
            assert!(stream.read(&mut buffer).now_or_never().is_none());
        }
    }

    /// Known issue: the input behind a body that waits for its tenant's turn can be another tenant's.
    #[tokio::test]
    #[should_panic(expected = "a waiting body blocks the connection's input")]
    async fn an_http2_connection_reads_other_requests_while_a_body_waits() {
        let (mut client, mut stream, activity) = connect_stream().await;
        tokio::spawn(async move { client.write_all(&vec![0; 2 * HTTP2_TURN_BYTES]).await });
        let mut buffer = vec![0; HTTP2_TURN_BYTES];
        activity.start_http2_turn();
        stream.read_exact(&mut buffer).await.unwrap();
        let _waiting_body = activity.decoding_bodies.create_guard();
        activity.start_http2_turn();
        assert!(
            !activity.is_turn_over(),
            "a waiting body blocks the connection's input"
        );
        stream.read_exact(&mut buffer).await.unwrap();
    }

    #[test]
    fn an_earlier_wait_fades() {
        for (milliseconds, expected) in [([30, 0, 0], 30), ([0, 30, 10], 20), ([0, 30, 99], 0)] {
            let [sample, earlier, since_earlier] = milliseconds.map(Duration::from_millis);
            assert_eq!(
                combine_waits(sample, earlier, since_earlier).as_millis(),
                expected
            );
        }
    }
}
