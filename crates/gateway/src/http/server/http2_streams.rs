//! The streamed answers of one HTTP/2 connection.
//!
//! One task writes the ordinary chunks of all streams, in batches. A stream's own task runs only
//! for its first chunk, its last one, and a check of flow control after each `CREDIT_BYTES`.
//!
//! Invariant: a stream has credit only while its request holds no unwritten tokens, so chunks stay
//! in order.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anyhow::Context as _;
use bytes::Bytes;
use h2::SendStream;
use parking_lot::Mutex;
use slab::Slab;
use tokio::task::consume_budget;
use tokio::time::{sleep, timeout};

use crate::driver::mailbox::{Mailbox, MailboxAddress, UpdateBatch};
use crate::http::completion::EventStream;
use crate::http::pace::get_transfer_time;
use crate::http::socket::{BUFFER_BYTES, SocketActivity};

/// The output of a stream between two checks of flow control. `h2` buffers it for a stalled reader.
const CREDIT_BYTES: usize = 4 << 10;
/// Chunks that workers have coalesced wait for at most this fraction of `worker.stream_interval`
/// more, so that they share a write.
const BATCH_INTERVAL_DIVISOR: u32 = 20;
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(5);

struct Stream {
    credit_bytes: usize,
    sender: SendStream<Bytes>,
    events: EventStream,
}

/// Only the connection's thread takes the lock.
pub(super) struct StreamTable {
    streams: Mutex<Slab<Stream>>,
    mailbox: Arc<Mailbox>,
    socket: Arc<SocketActivity>,
}

/// Dropping it removes the stream, which cancels an unfinished request.
struct StreamGuard<'a> {
    table: &'a StreamTable,
    slot: usize,
}

impl StreamGuard<'_> {
    fn access_stream<T>(&self, access: impl FnOnce(&mut Stream) -> T) -> T {
        access(&mut self.table.streams.lock()[self.slot])
    }
}

impl Drop for StreamGuard<'_> {
    fn drop(&mut self) {
        self.table.streams.lock().remove(self.slot);
    }
}

/// Completes once the client has granted flow-control credit for all earlier output and a part of `byte_count`.
fn poll_capacity(
    sender: &mut SendStream<Bytes>,
    byte_count: usize,
    context: &mut Context<'_>,
) -> Poll<anyhow::Result<()>> {
    sender.reserve_capacity(byte_count.clamp(1, BUFFER_BYTES));
    while sender.capacity() == 0 {
        ready!(sender.poll_capacity(context)).context("the stream is closed")??;
    }
    Poll::Ready(Ok(()))
}

/// Ends the stream with `data`. It queues only what the client has granted flow-control credit for, because no timer
/// applies to a stream whose end is queued.
fn poll_last_data(
    sender: &mut SendStream<Bytes>,
    data: &mut Bytes,
    context: &mut Context<'_>,
) -> Poll<anyhow::Result<()>> {
    loop {
        ready!(poll_capacity(sender, data.len(), context))?;
        let piece = data.split_to(sender.capacity().min(data.len()));
        sender.send_data(piece, data.is_empty())?;
        if data.is_empty() {
            return Poll::Ready(Ok(()));
        }
    }
}

/// Sends the body of a response that is not streamed.
pub(super) async fn send_last_data(
    mut sender: SendStream<Bytes>,
    mut data: Bytes,
    streams: &StreamTable,
    client_timeout: Duration,
) -> anyhow::Result<()> {
    let read_timeout = client_timeout + get_transfer_time(data.len());
    let send = poll_fn(|context| poll_last_data(&mut sender, &mut data, context));
    streams.wait_for_reader(read_timeout, send).await
}

impl Stream {
    /// Returns the next chunk that the batch writer leaves to the stream's task.
    fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<anyhow::Result<Bytes>> {
        if let Poll::Ready(reason) = self.sender.poll_reset(context)? {
            return Poll::Ready(Err(h2::Error::from(reason).into()));
        }
        let chunk = self.events.poll_chunk(context);
        if chunk.is_ready() {
            self.credit_bytes = 0;
        }
        chunk.map(Ok)
    }
}

impl StreamTable {
    pub fn new(socket: Arc<SocketActivity>) -> Self {
        Self {
            streams: Mutex::default(),
            mailbox: Arc::default(),
            socket,
        }
    }

    /// Streams share the connection's rate, so what the client reads meanwhile extends `read_timeout`.
    async fn wait_for_reader(
        &self,
        mut read_timeout: Duration,
        send: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let (mut send, initial_timeout) = (pin!(send), read_timeout);
        loop {
            let earlier_bytes = self.socket.get_written_bytes();
            if let Ok(result) = timeout(read_timeout, &mut send).await {
                return result;
            }
            let byte_count = self.socket.get_written_bytes() - earlier_bytes;
            anyhow::ensure!(byte_count > 0, "the client has stopped reading");
            read_timeout = get_transfer_time(byte_count).min(initial_timeout);
        }
    }

    /// Sends `events` to their end. Fails if the client resets the stream or stops reading it.
    pub async fn send_events(
        &self,
        sender: SendStream<Bytes>,
        events: EventStream,
    ) -> anyhow::Result<()> {
        let slot = self.streams.lock().insert(Stream {
            credit_bytes: 0,
            sender,
            events,
        });
        let guard = StreamGuard { table: self, slot };
        let mailbox = self.mailbox.clone();
        let address = MailboxAddress { mailbox, slot };
        guard.access_stream(|stream| {
            if let Some(request) = stream.events.get_sole_request() {
                request.redirect_updates(address);
            }
        });
        loop {
            let read_timeout = guard.access_stream(|stream| {
                // The poll below revokes it at once if tokens are waiting.
                stream.credit_bytes = CREDIT_BYTES;
                stream.events.get_read_timeout()
            });
            let chunk = poll_fn(|context| guard.access_stream(|stream| stream.poll_chunk(context)));
            let mut chunk = chunk.await?;
            if guard.access_stream(|stream| stream.events.is_finished()) {
                let read_timeout = read_timeout + get_transfer_time(chunk.len());
                let send = poll_fn(|context| {
                    guard.access_stream(|stream| {
                        poll_last_data(&mut stream.sender, &mut chunk, context)
                    })
                });
                return self.wait_for_reader(read_timeout, send).await;
            }
            let capacity = poll_fn(|context| {
                guard.access_stream(|stream| poll_capacity(&mut stream.sender, 1, context))
            });
            self.wait_for_reader(read_timeout, capacity).await?;
            guard.access_stream(|stream| stream.sender.send_data(chunk, false))?;
        }
    }

    /// Runs until it is aborted.
    pub async fn write_batches(self: Arc<Self>, stream_interval: Duration) {
        let interval = stream_interval / BATCH_INTERVAL_DIVISOR;
        let mut batch = UpdateBatch::default();
        loop {
            poll_fn(|context| self.mailbox.poll_batch(context, &mut batch)).await;
            self.write_batch(&mut batch);
            match interval.is_zero() {
                true => consume_budget().await,
                false => sleep(interval.min(MAX_BATCH_INTERVAL)).await,
            }
        }
    }

    fn write_batch(&self, batch: &mut UpdateBatch) {
        let mut streams = self.streams.lock();
        let mut chunk = Vec::new();
        let mut remaining_tokens = batch.tokens.as_slice();
        for update in &mut batch.updates {
            let tokens;
            (tokens, remaining_tokens) = remaining_tokens.split_at(update.token_count);
            let Some(stream) = streams.get_mut(update.slot) else {
                continue;
            };
            let Some(request) =
                (stream.events.get_sole_request()).filter(|request| request.id == update.id)
            else {
                continue;
            };
            if stream.credit_bytes == 0 || update.outcome.is_some() {
                stream.credit_bytes = 0;
                let outcome = update.outcome.take().map(|outcome| *outcome);
                request.append_update(tokens, outcome);
            } else {
                chunk.clear();
                stream.events.write_chunk(tokens, &mut chunk);
                stream.credit_bytes = stream.credit_bytes.saturating_sub(chunk.len());
                // After a reset, the stream's task removes it.
                let _ = stream
                    .sender
                    .send_data(Bytes::copy_from_slice(&chunk), false);
            }
        }
    }
}
