//! The body of a streamed answer: server-sent events.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use http::{HeaderValue, Response, header};
use hyper::body::{Body, Frame};

use super::Answer;
use super::choices::Choices;
use super::relay::EventReceiver;
use super::stored::UnsavedResponse;
use crate::answer::AnswerWriter;
use crate::driver::OpenRequest;
use crate::error::ApiError;
use crate::http::pace::get_transfer_time;
use crate::http::record::RequestRecord;
use crate::monitoring::CountGuard;
use crate::requests::Failure;
use crate::storage::CommitGuard;

const RECORD_MESSAGE: &str = "a stream has its record until it is dropped";

/// Ends only after the last event of its API or an error. It is dropped when the client disconnects, and is
/// not polled while the client is not reading.
pub(crate) struct EventStream {
    client_timeout: Duration,
    max_chunk_bytes: usize,
    source: EventSource,
}

#[expect(
    clippy::large_enum_variant,
    reason = "the large variant is the usual one"
)]
enum EventSource {
    Answer(AnswerStream),
    /// The events of a background response, and the guard that counts them as a request of their connection.
    Relay(EventReceiver, Option<CountGuard>),
}

/// Dropping it cancels the request.
struct AnswerStream {
    choices: Choices,
    writer: AnswerWriter,
    /// Present until the stream is dropped.
    record: Option<RequestRecord>,
    /// Swapped with the driver's buffer, so that neither side allocates for each chunk.
    tokens: Vec<u32>,
    unsaved: Option<Box<UnsavedResponse>>,
    /// Replaces `unsaved` after the last token and the first `recording`.
    saving: Option<BoxFuture<'static, Result<Bytes, ApiError>>>,
    commit_guard: Option<Box<CommitGuard>>,
    /// A usage record precedes `saving`, and another the last event.
    recording: Option<BoxFuture<'static, ()>>,
    /// The last tokens, which wait for `recording`, since a client may stop reading after them.
    held_output: Vec<u8>,
    /// The writer has the cached tokens of the choices that had no token before the first chunk.
    has_cache_usage: bool,
}

pub(super) fn build_stream_response(
    client_timeout: Duration,
    choices: Choices,
    Answer {
        writer, unsaved, ..
    }: Answer,
    record: RequestRecord,
) -> Response<EventStream> {
    let stream = AnswerStream {
        choices,
        writer,
        record: Some(record),
        tokens: Vec::new(),
        commit_guard: (unsaved.as_ref()).map(|unsaved| {
            Box::new((unsaved.store).create_commit_guard(unsaved.tenant.clone(), unsaved.id))
        }),
        unsaved,
        saving: None,
        recording: None,
        held_output: Vec::new(),
        has_cache_usage: false,
    };
    build_event_response(client_timeout, EventSource::Answer(stream))
}

pub(super) fn build_relay_response(
    client_timeout: Duration,
    events: EventReceiver,
) -> Response<EventStream> {
    build_event_response(client_timeout, EventSource::Relay(events, None))
}

fn build_event_response(client_timeout: Duration, source: EventSource) -> Response<EventStream> {
    let stream = EventStream {
        client_timeout,
        max_chunk_bytes: 0,
        source,
    };
    let mut response = Response::new(stream);
    let headers = response.headers_mut();
    headers.insert(
        header::CONTENT_TYPE,
        HeaderValue::from_static("text/event-stream"),
    );
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    // nginx otherwise holds chunks back until its buffer is full.
    headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    response
}

impl EventStream {
    /// Returns `None` unless [`Self::write_chunk`] can take the tokens of the stream's only request.
    pub fn get_sole_request(&self) -> Option<&OpenRequest> {
        match &self.source {
            EventSource::Answer(stream)
                if let [request] = &stream.choices.requests[..]
                    && !stream.writer.is_resumed =>
            {
                Some(request)
            }
            _ => None,
        }
    }

    /// Keeps the connection of a relayed stream from counting as idle.
    pub fn count_relay(&mut self, create_guard: impl FnOnce() -> CountGuard) {
        if let EventSource::Relay(_, guard) = &mut self.source {
            *guard = Some(create_guard());
        }
    }

    pub fn is_finished(&self) -> bool {
        match &self.source {
            EventSource::Answer(stream) => stream.writer.has_ended,
            EventSource::Relay(events, _) => events.has_ended,
        }
    }

    /// Appends the chunk of `tokens` that bypass the sole request's buffer. It must not be the first.
    pub fn write_chunk(&mut self, tokens: &[u32], output: &mut Vec<u8>) {
        if let EventSource::Answer(stream) = &mut self.source {
            stream.writer.write_tokens(0, tokens, None, output);
        }
    }

    /// Returns the time that the client has to accept the next chunk. Progress within an
    /// earlier chunk is not visible, so it includes the time to read one.
    pub fn get_read_timeout(&self) -> Duration {
        self.client_timeout + get_transfer_time(self.max_chunk_bytes)
    }

    /// Must not be called once `is_finished`.
    pub fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<Bytes> {
        let data = ready!(match &mut self.source {
            EventSource::Answer(stream) => stream.poll_chunk(context),
            EventSource::Relay(events, _) => events.poll_chunk(context),
        });
        self.max_chunk_bytes = self.max_chunk_bytes.max(data.len());
        Poll::Ready(data)
    }
}

impl Drop for AnswerStream {
    fn drop(&mut self) {
        let (mut record, usage) = (self.record.take().expect(RECORD_MESSAGE), self.writer.usage);
        record.streamed_tokens = Some(usage.completion_tokens);
        // A commit that is in flight can still take effect, and a stored response is billed as completed.
        if let Some(guard) = &mut self.commit_guard
            && self.saving.is_some()
            && !(guard.is_committed || self.writer.has_ended)
        {
            record.release_connection();
            guard.on_fence = Some(Box::new(move |is_committed| {
                if is_committed {
                    drop(record.record_completion(usage));
                }
            }));
        }
    }
}

impl AnswerStream {
    fn get_record(&mut self) -> &mut RequestRecord {
        self.record.as_mut().expect(RECORD_MESSAGE)
    }

    fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<Bytes> {
        let mut output = std::mem::take(&mut self.held_output);
        if self.recording.is_none()
            && let Err(error) = self.write_ready_events(context, &mut output)
        {
            self.get_record().record_error(&error);
            self.writer.write_error(&error, &mut output);
        }
        if let Some(recording) = &mut self.recording {
            if recording.as_mut().poll(context).is_pending() {
                self.held_output = output;
                return Poll::Pending;
            }
            match self.unsaved.take() {
                Some(unsaved) => {
                    let saving = unsaved.save(&self.writer, self.commit_guard.as_deref_mut());
                    (self.recording, self.saving) = (None, Some(saving));
                    context.waker().wake_by_ref();
                }
                None => self.writer.write_end(&mut output),
            }
        }
        if output.is_empty() {
            return Poll::Pending;
        }
        Poll::Ready(self.writer.finish_output(output))
    }

    fn write_ready_events(
        &mut self,
        context: &mut Context<'_>,
        output: &mut Vec<u8>,
    ) -> Result<(), ApiError> {
        for (index, request) in self.choices.requests.iter().enumerate() {
            self.tokens.clear();
            let poll = request.poll_progress(context, |progress| {
                if let Some(cached_tokens) = progress.cached_tokens {
                    self.writer
                        .record_cache_usage(cached_tokens, progress.lifetime);
                }
                std::mem::swap(&mut self.tokens, &mut progress.tokens);
                // Tokens that precede a failure are delivered first, for a client that resumes.
                progress
                    .outcome
                    .take_if(|outcome| outcome.is_ok() || self.tokens.is_empty())
                    .transpose()
            })?;
            if let Poll::Ready(completion) = poll {
                // The choice that has computed the prompt may have no token yet.
                if !std::mem::replace(&mut self.has_cache_usage, true)
                    && self.choices.requests.len() > 1
                {
                    let counts = (self.choices.requests.iter()).filter_map(|other| {
                        other.read_progress(|progress| progress.find_cached_tokens())
                    });
                    if let Some(cached_tokens) = counts.min() {
                        self.writer.record_cache_usage(cached_tokens, None);
                    }
                }
                self.writer
                    .write_tokens(index, &self.tokens, completion, output);
            }
        }
        if self.writer.has_diverged() {
            return Err(Failure::StreamLost.into());
        }
        if !self.writer.usage.is_final() {
            return Ok(());
        }
        let usage = self.writer.usage;
        if self.unsaved.is_some() {
            self.get_record().streamed_tokens = Some(usage.completion_tokens);
            self.recording = Some(Box::pin(self.get_record().record_unsaved_answer()));
            return Ok(());
        }
        if let Some(saving) = &mut self.saving
            && saving.as_mut().poll(context)?.is_pending()
        {
            return Ok(());
        }
        if let Some(guard) = &mut self.commit_guard {
            guard.is_committed = true;
        }
        self.recording = Some(Box::pin(self.get_record().record_completion(usage)));
        Ok(())
    }
}

impl Body for EventStream {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if self.is_finished() {
            return Poll::Ready(None);
        }
        (self.poll_chunk(context)).map(|data| Some(Ok(Frame::data(data))))
    }

    fn is_end_stream(&self) -> bool {
        self.is_finished()
    }
}
