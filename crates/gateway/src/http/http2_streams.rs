//! The streamed answers of one HTTP/2 connection.
//!
//! One task writes the ordinary chunks of all streams, in batches. A stream's own task runs only
//! for its first chunk, its last one, and a check of flow control after each `CREDIT_BYTES`.
//!
//! Invariant: a stream has credit only while its request holds no unwritten tokens, so chunks stay
//! in order.

use std::future::poll_fn;
use std::hint::black_box;
use std::io::Cursor;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anyhow::Context as _;
use arrayvec::ArrayVec;
use bytes::{Buf, Bytes};
use h2::SendStream;
use kvfleet_protocol::prefetch_value;
use parking_lot::Mutex;
use slab::Slab;
use tokio::task::consume_budget;
use tokio::time::{sleep, timeout};

use super::Service;
use super::stream::EventStream;
use crate::mailbox::{Mailbox, MailboxAddress, UpdateBatch};
use crate::tokenizer::Decoder;

/// The output of a stream between two checks of flow control. `h2` buffers it for a stalled reader.
const CREDIT_BYTES: usize = 4 << 10;
/// Chunks that workers have coalesced wait for at most this fraction of `worker.stream_interval`
/// more, so that they share a write.
const BATCH_INTERVAL_DIVISOR: u32 = 20;
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(5);
/// The streams whose state is loaded together. It fits in the L1 cache.
const PREFETCH_COUNT: usize = 16;
const INLINE_BYTES: usize = 272;

/// The data of a frame. A typical chunk is inline, where it fits in the space that `h2` has for any
/// frame, and so costs no allocation.
#[expect(clippy::large_enum_variant)]
pub(super) enum Payload {
    Inline(Cursor<ArrayVec<u8, INLINE_BYTES>>),
    Shared(Bytes),
}

impl Payload {
    fn copy_from_slice(bytes: &[u8]) -> Self {
        match bytes.try_into() {
            Ok(inline) => Self::Inline(Cursor::new(inline)),
            Err(_) => Self::Shared(Bytes::copy_from_slice(bytes)),
        }
    }
}

impl Buf for Payload {
    fn remaining(&self) -> usize {
        self.chunk().len()
    }

    fn chunk(&self) -> &[u8] {
        match self {
            Self::Inline(bytes) => bytes.chunk(),
            Self::Shared(bytes) => bytes,
        }
    }

    fn advance(&mut self, byte_count: usize) {
        match self {
            Self::Inline(bytes) => bytes.advance(byte_count),
            Self::Shared(bytes) => bytes.advance(byte_count),
        }
    }
}

struct Stream {
    credit_bytes: usize,
    sender: SendStream<Payload>,
    events: EventStream,
}

/// Only the connection's thread takes the lock.
#[derive(Default)]
pub(super) struct StreamTable {
    streams: Mutex<Slab<Stream>>,
    mailbox: Arc<Mailbox>,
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

/// Completes once the client has made room for all earlier output and one more byte.
pub(super) fn poll_capacity(
    sender: &mut SendStream<Payload>,
    context: &mut Context<'_>,
) -> Poll<anyhow::Result<()>> {
    sender.reserve_capacity(1);
    while sender.capacity() == 0 {
        ready!(sender.poll_capacity(context)).context("the stream is closed")??;
    }
    Poll::Ready(Ok(()))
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
    /// Sends `events` to their end. Fails if the client resets the stream or stops reading it.
    pub async fn send_events(
        &self,
        sender: SendStream<Payload>,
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
        guard.access_stream(|stream| stream.events.request.redirect_updates(address));
        loop {
            let read_timeout = guard.access_stream(|stream| {
                // The poll below revokes it at once if tokens are waiting.
                stream.credit_bytes = CREDIT_BYTES;
                stream.events.get_read_timeout()
            });
            let chunk = poll_fn(|context| guard.access_stream(|stream| stream.poll_chunk(context)));
            let chunk = Payload::Shared(chunk.await?);
            let capacity = poll_fn(|context| {
                guard.access_stream(|stream| poll_capacity(&mut stream.sender, context))
            });
            timeout(read_timeout, capacity).await??;
            let is_finished = guard.access_stream(|stream| stream.events.is_finished);
            guard.access_stream(|stream| stream.sender.send_data(chunk, is_finished))?;
            if is_finished {
                return Ok(());
            }
        }
    }

    /// Runs until it is aborted.
    pub async fn write_batches(self: Arc<Self>, service: Arc<Service>) {
        let interval = service.config.worker.stream_interval / BATCH_INTERVAL_DIVISOR;
        let mut batch = UpdateBatch::default();
        loop {
            poll_fn(|context| self.mailbox.poll_batch(context, &mut batch)).await;
            self.write_batch(&mut batch, &service.tokenizer.decoder);
            match interval.is_zero() {
                true => consume_budget().await,
                false => sleep(interval.min(MAX_BATCH_INTERVAL)).await,
            }
        }
    }

    fn write_batch(&self, batch: &mut UpdateBatch, decoder: &Decoder) {
        let mut streams = self.streams.lock();
        let mut chunk = Vec::with_capacity(2 * INLINE_BYTES);
        let mut remaining_tokens = batch.tokens.as_slice();
        for updates in batch.updates.chunks_mut(PREFETCH_COUNT) {
            let find_streams = || updates.iter().filter_map(|update| streams.get(update.slot));
            let token_count = updates.iter().map(|update| update.token_count).sum();
            decoder.prefetch_texts(&remaining_tokens[..token_count]);
            find_streams().for_each(prefetch_value);
            // This loads the stream's state inside `h2`.
            find_streams().for_each(|stream| _ = black_box(stream.sender.capacity()));
            for update in updates {
                let tokens;
                (tokens, remaining_tokens) = remaining_tokens.split_at(update.token_count);
                let Some(stream) = (streams.get_mut(update.slot))
                    .filter(|stream| stream.events.request.id == update.id)
                else {
                    continue;
                };
                if stream.credit_bytes == 0 || update.outcome.is_some() {
                    stream.credit_bytes = 0;
                    let outcome = update.outcome.take().map(|outcome| *outcome);
                    stream.events.request.append_update(tokens, outcome);
                } else {
                    chunk.clear();
                    stream.events.write_chunk(tokens, &mut chunk);
                    stream.credit_bytes = stream.credit_bytes.saturating_sub(chunk.len());
                    // After a reset, the stream's task removes it.
                    let _ = stream
                        .sender
                        .send_data(Payload::copy_from_slice(&chunk), false);
                }
            }
        }
    }
}
