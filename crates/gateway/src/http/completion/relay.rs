//! Passes the events of a background response to a client, without waiting for that client.

use std::task::{Context, Poll, ready};

use bytes::Bytes;
use memchr::memmem::find_iter;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

const EVENT_END: &[u8] = b"\n\n";

pub(super) struct EventSender {
    /// Each chunk with whether it is the last.
    chunks: UnboundedSender<(Bytes, bool)>,
    /// The client has this many of the next events.
    skipped_count: u64,
}

pub(crate) struct EventReceiver {
    chunks: UnboundedReceiver<(Bytes, bool)>,
    pub has_ended: bool,
}

/// The receiver gets the events from the sequence number `first_number` on.
pub(super) fn create_relay(first_number: u64) -> (EventSender, EventReceiver) {
    let (sender, receiver) = unbounded_channel();
    (
        EventSender {
            chunks: sender,
            skipped_count: first_number,
        },
        EventReceiver {
            chunks: receiver,
            has_ended: false,
        },
    )
}

pub(super) fn count_events(events: &[u8]) -> u64 {
    find_iter(events, EVENT_END).count() as u64
}

impl EventSender {
    pub fn send_events(&mut self, events: Bytes, is_last: bool) {
        let mut start = 0;
        for end in find_iter(&events, EVENT_END).take(self.skipped_count as usize) {
            (start, self.skipped_count) = (end + EVENT_END.len(), self.skipped_count - 1);
        }
        if is_last || start < events.len() {
            // The response continues without its client.
            let _ = self.chunks.send((events.slice(start..), is_last));
        }
    }

    /// The client gets them whatever it has.
    pub fn send_error_events(&mut self, events: Bytes) {
        self.skipped_count = 0;
        self.send_events(events, true);
    }
}

impl EventReceiver {
    pub fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<Bytes> {
        let chunk;
        (chunk, self.has_ended) =
            ready!(self.chunks.poll_recv(context)).unwrap_or((Bytes::new(), true));
        Poll::Ready(chunk)
    }
}
