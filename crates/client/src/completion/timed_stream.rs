//! A TCP stream that times a request's last byte and its response's arrival.
//!
//! The arrival is the kernel's receive timestamp, so a busy client does not count its own delay
//! against the gateway.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use kvfleet_transport::{ReceiveClock, enable_receive_timestamps};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

#[derive(Default)]
struct Times {
    /// Headers and TLS records count as body bytes, so this reaches 0 just before the end. Later
    /// writes still move `sent_at`.
    unsent_bytes: usize,
    sent_at: Option<Instant>,
    is_awaiting_response: bool,
    received_at: Option<Instant>,
}

/// The times of a stream's current exchange.
#[derive(Clone, Default)]
pub(super) struct ExchangeTimer(Arc<Mutex<Times>>);

impl ExchangeTimer {
    pub fn start_exchange(&self, body_bytes: usize) {
        *self.0.lock() = Times {
            unsent_bytes: body_bytes,
            is_awaiting_response: true,
            ..Times::default()
        };
    }

    /// Counts bytes that were written at `now`.
    pub fn add_sent_bytes(&self, now: Instant, byte_count: usize) {
        let mut times = self.0.lock();
        times.unsent_bytes = times.unsent_bytes.saturating_sub(byte_count);
        if times.unsent_bytes == 0 {
            times.sent_at = Some(now);
        }
    }

    /// Returns when the last byte was written, once.
    pub fn take_sent_time(&self) -> Option<Instant> {
        self.0.lock().sent_at.take()
    }

    /// Returns when the bytes that were read last reached this machine.
    pub fn get_received_time(&self) -> Instant {
        self.0.lock().received_at.unwrap_or_else(Instant::now)
    }

    /// Stops timing reads, because a plain read is cheaper.
    pub fn finish_exchange(&self) {
        self.0.lock().is_awaiting_response = false;
    }
}

pub(super) struct TimedStream {
    stream: TcpStream,
    clock: ReceiveClock,
    pub timer: ExchangeTimer,
}

impl TimedStream {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        enable_receive_timestamps(&stream)?;
        Ok(Self {
            stream,
            clock: ReceiveClock::default(),
            timer: ExchangeTimer::default(),
        })
    }
}

impl AsyncRead for TimedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.timer.0.lock().is_awaiting_response {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        let Self { stream, clock, .. } = &mut *self;
        let age = ready!(clock.poll_read_with_age(stream, context, buffer))?;
        let received_at = Instant::now().checked_sub(age);
        self.timer.0.lock().received_at = received_at;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TimedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        // Taken first, because the receiver's wake-up can preempt this thread inside the call.
        let now = Instant::now();
        let byte_count = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        self.timer.add_sent_bytes(now, byte_count);
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
