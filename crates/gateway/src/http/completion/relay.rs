//! Passes the events of a background response to a client. The response never waits for that client, and the
//! events of a slow one are written only as it reads them.

use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use memchr::memmem::find_iter;
use tokio::sync::{mpsc, watch};

use crate::answer::{
    AnswerTemplate, BackgroundWriter, Completion, START_EVENT_COUNT, check_generation,
    write_final_event, write_numbered_error,
};
use crate::error::ApiError;
use crate::storage::ResponseStatus;

pub(super) const EVENT_END: &[u8] = b"\n\n";
/// Ends the stored events of a generation above 0. Release 0.5.0 skips a client's events by counting
/// [`EVENT_END`], so it sends a resuming client none of these, instead of a part of another answer.
pub(super) const RESTARTED_EVENT_END: &[u8] = b"\n\r\n";
const MAX_CHUNK_TOKENS: usize = 32;

/// A background response as far as this gateway has it.
pub(super) struct AnswerLog {
    /// It no longer changes once `tokens`, `completion` or `failure` is set.
    pub template: Arc<AnswerTemplate>,
    pub tokens: Vec<u32>,
    pub completion: Option<Completion>,
    /// The error that ends the answer.
    pub failure: Option<ApiError>,
    /// `failure` is the stored outcome, so no other event can have its number.
    pub is_failure_stored: bool,
    /// The stored response with its status, or why this gateway's reader does not get it.
    pub end: Option<Result<(Bytes, ResponseStatus), ApiError>>,
}

pub(super) struct EventSender {
    /// Each chunk with whether it is the last.
    chunks: mpsc::Sender<(Bytes, bool)>,
    /// The client has the events below this sequence number.
    pub first_number: u64,
}

pub(crate) struct EventReceiver {
    chunks: mpsc::Receiver<(Bytes, bool)>,
    pub has_ended: bool,
}

/// The receiver gets the events from the sequence number `first_number` on.
pub(super) fn create_relay(first_number: u64) -> (EventSender, EventReceiver) {
    let (sender, receiver) = mpsc::channel(1);
    (
        EventSender {
            chunks: sender,
            first_number,
        },
        EventReceiver {
            chunks: receiver,
            has_ended: false,
        },
    )
}

/// No event contains either end.
pub(super) fn replace_event_ends(events: Bytes, old_end: &[u8], new_end: &[u8]) -> Bytes {
    let (mut output, mut start) = (Vec::new(), 0);
    for end in find_iter(&events, old_end) {
        output.extend_from_slice(&events[start..end]);
        output.extend_from_slice(new_end);
        start = end + old_end.len();
    }
    if start == 0 {
        return events;
    }
    output.extend_from_slice(&events[start..]);
    output.into()
}

impl EventSender {
    /// Returns those of `events`, whose numbers count from `number`, that the client lacks.
    pub fn skip_received_events<'a>(&self, events: &'a [u8], number: u64) -> &'a [u8] {
        let skipped_count = self.first_number.saturating_sub(number) as usize;
        let last_end = find_iter(events, EVENT_END).take(skipped_count).last();
        &events[last_end.map_or(0, |end| end + EVENT_END.len())..]
    }

    /// Returns `None` if the client has gone.
    pub async fn send_chunk(&self, chunk: Bytes, is_last: bool) -> Option<()> {
        match is_last || !chunk.is_empty() {
            true => self.chunks.send((chunk, is_last)).await.ok(),
            false => Some(()),
        }
    }

    async fn send_events(&self, events: &[u8], number: u64, is_last: bool) -> Option<()> {
        let chunk = Bytes::copy_from_slice(self.skip_received_events(events, number));
        self.send_chunk(chunk, is_last).await
    }

    /// Appends an `error` that is no event of the response. It repeats the client's last number, since
    /// `next_number` belongs to the next event.
    fn write_open_error(&self, error: &ApiError, next_number: u64, output: &mut Vec<u8>) {
        write_numbered_error(error, next_number.max(self.first_number) - 1, output);
    }

    /// Ends the stream with such an error.
    async fn send_open_error(&self, error: &ApiError, next_number: u64) -> Option<()> {
        let mut event = Vec::new();
        self.write_open_error(error, next_number, &mut event);
        self.send_chunk(event.into(), true).await
    }

    async fn wait_for_log(
        &self,
        log: &mut watch::Receiver<AnswerLog>,
        is_ready: impl Fn(&AnswerLog) -> bool,
    ) -> Option<()> {
        tokio::select! {
            biased;
            result = log.wait_for(|log| log.end.is_some() || is_ready(log)) => result.ok().map(drop),
            () = self.chunks.closed() => None,
        }
    }

    /// Runs until the answer has ended or the client has gone.
    pub async fn relay_answer(self, mut log: watch::Receiver<AnswerLog>) -> Option<()> {
        let create_writer = |log: &watch::Receiver<AnswerLog>| {
            let mut events = Vec::new();
            (log.borrow().template.create_writer(&mut events), events)
        };
        let (writer, start_events) = create_writer(&log);
        self.send_events(&start_events, 0, false).await?;
        drop(start_events);
        let has_next_event = |writer: &BackgroundWriter, log: &AnswerLog| {
            writer.is_behind(&log.tokens, log.completion) || log.failure.is_some()
        };
        (self.wait_for_log(&mut log, |log| has_next_event(&writer, log))).await?;
        let mut next_number = START_EVENT_COUNT;
        let early_end = {
            let log = log.borrow();
            log.end.clone().filter(|_| !has_next_event(&writer, &log))
        };
        if let Some(Err(error)) = early_end {
            return self.send_open_error(&error, next_number).await;
        }
        let (mut writer, _) = create_writer(&log);
        if has_next_event(&writer, &log.borrow())
            && let Err(error) = check_generation(self.first_number, writer.get_next_number())
        {
            return self.send_open_error(&error, 0).await;
        }
        let mut has_failed = false;
        loop {
            (self.wait_for_log(&mut log, |log| !has_failed && has_next_event(&writer, log)))
                .await?;
            let (mut events, number) = (Vec::new(), writer.get_next_number());
            let end = {
                let log = log.borrow();
                if writer.is_behind(&log.tokens, log.completion) {
                    let (tokens, completion) = (&log.tokens, log.completion);
                    writer.write_next_tokens(tokens, completion, MAX_CHUNK_TOKENS, &mut events);
                    None
                } else if let Some(error) = log
                    .failure
                    .as_ref()
                    .filter(|_| number < self.first_number && !has_failed)
                {
                    // A restarted answer has failed before it reached the client's position.
                    Some(Err(error.clone()))
                } else if let Some(error) = log.failure.as_ref().filter(|_| !has_failed) {
                    writer.write_failure(error, &mut events);
                    // Until the failure is stored, another gateway may give `number` to a token.
                    if !log.is_failure_stored {
                        events.clear();
                        self.write_open_error(error, next_number, &mut events);
                    }
                    has_failed = true;
                    None
                } else {
                    log.end.clone()
                }
            };
            match end {
                None => self.send_events(&events, number, false).await?,
                Some(Ok((response, status))) => {
                    write_final_event(&response, status, number, &mut events);
                    return self.send_events(&events, number, true).await;
                }
                Some(Err(_)) if has_failed => return self.send_chunk(Bytes::new(), true).await,
                Some(Err(error)) => {
                    return self.send_open_error(&error, next_number).await;
                }
            }
            if !events.is_empty() {
                next_number = writer.get_next_number();
            }
        }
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
