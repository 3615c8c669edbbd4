//! Carries the output of many streams from the driver to one HTTP/2 connection in two flat buffers.
//! Waking each stream's task instead moves several cache lines between cores for every chunk. See
//! `journal/gateway-cpu-and-memory.md`.

use std::mem::swap;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use kvfleet_protocol::RequestId;
use parking_lot::Mutex;

use crate::answer::Completion;
use crate::error::ApiError;

pub(crate) type Outcome = Result<Completion, ApiError>;

/// The next tokens of one request, or its last ones and its outcome.
pub(crate) struct Update {
    pub slot: usize,
    /// Tells the request from a later one in the same slot.
    pub id: RequestId,
    pub token_count: usize,
    pub outcome: Option<Box<Outcome>>,
}

#[derive(Default)]
pub(crate) struct UpdateBatch {
    pub updates: Vec<Update>,
    /// The tokens of all updates, in order.
    pub tokens: Vec<u32>,
}

/// Unbounded, since its reader never waits for a client.
#[derive(Default)]
pub(crate) struct Mailbox(Mutex<(UpdateBatch, Option<Waker>)>);

impl Mailbox {
    /// Once there are updates, replaces the content of `batch` with them.
    pub fn poll_batch(&self, context: &mut Context<'_>, batch: &mut UpdateBatch) -> Poll<()> {
        let (pending, waker) = &mut *self.0.lock();
        if pending.updates.is_empty() {
            *waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        batch.updates.clear();
        batch.tokens.clear();
        swap(pending, batch);
        Poll::Ready(())
    }
}

/// Where the updates of one request go.
pub(crate) struct MailboxAddress {
    pub mailbox: Arc<Mailbox>,
    pub slot: usize,
}

impl MailboxAddress {
    pub fn send_update(&self, id: RequestId, tokens: &[u32], outcome: Option<Outcome>) {
        let mut state = self.mailbox.0.lock();
        state.0.tokens.extend_from_slice(tokens);
        state.0.updates.push(Update {
            slot: self.slot,
            id,
            token_count: tokens.len(),
            outcome: outcome.map(Box::new),
        });
        let waker = state.1.take();
        drop(state);
        if let Some(waker) = waker {
            waker.wake();
        }
    }
}
