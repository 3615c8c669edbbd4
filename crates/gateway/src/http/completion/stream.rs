//! The body of a streamed answer: server-sent events.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use http::{HeaderValue, Response, header};
use hyper::body::{Body, Frame};

use super::Answer;
use super::choices::Choices;
use super::stored::UnsavedResponse;
use crate::answer::AnswerWriter;
use crate::driver::OpenRequest;
use crate::error::ApiError;
use crate::http::pace::get_transfer_time;
use crate::http::record::RequestRecord;

/// Ends only after the last event of its API or an error. It is dropped when the client disconnects, which
/// cancels the request, and is not polled while the client is not reading.
pub(crate) struct EventStream {
    client_timeout: Duration,
    choices: Choices,
    writer: AnswerWriter,
    record: RequestRecord,
    /// Swapped with the driver's buffer, so that neither side allocates for each chunk.
    tokens: Vec<u32>,
    max_chunk_bytes: usize,
    unsaved: Option<Box<UnsavedResponse>>,
    /// Replaces `unsaved` after the last token.
    saving: Option<BoxFuture<'static, Result<(), ApiError>>>,
}

pub(super) fn build_stream_response(
    client_timeout: Duration,
    choices: Choices,
    Answer { writer, unsaved }: Answer,
    record: RequestRecord,
) -> Response<EventStream> {
    let stream = EventStream {
        client_timeout,
        choices,
        writer,
        record,
        tokens: Vec::new(),
        max_chunk_bytes: 0,
        unsaved,
        saving: None,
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
    /// Returns `None` for a stream of several choices.
    pub fn get_sole_request(&self) -> Option<&OpenRequest> {
        match &self.choices.requests[..] {
            [request] => Some(request),
            _ => None,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.writer.has_ended
    }

    /// Appends the chunk of `tokens` that bypass the sole request's buffer. It must not be the first.
    pub fn write_chunk(&mut self, tokens: &[u32], output: &mut Vec<u8>) {
        self.writer.write_tokens(0, tokens, None, output);
    }

    /// Returns the time that the client has to make room for the next chunk. Progress within an
    /// earlier chunk is not visible, so it includes the time to read one.
    pub fn get_read_timeout(&self) -> Duration {
        self.client_timeout + get_transfer_time(self.max_chunk_bytes)
    }

    /// Must not be called once `is_finished`.
    pub fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<Bytes> {
        let mut output = Vec::new();
        if let Err(error) = self.write_ready_events(context, &mut output) {
            self.record.record_error(&error);
            self.writer.write_error(&error, &mut output);
        }
        if output.is_empty() {
            return Poll::Pending;
        }
        let data = self.writer.finish_output(output);
        self.max_chunk_bytes = self.max_chunk_bytes.max(data.len());
        Poll::Ready(data)
    }

    fn write_ready_events(
        &mut self,
        context: &mut Context<'_>,
        output: &mut Vec<u8>,
    ) -> Result<(), ApiError> {
        for (index, request) in self.choices.requests.iter().enumerate() {
            self.tokens.clear();
            let poll = request.poll_progress(context, |progress| {
                std::mem::swap(&mut self.tokens, &mut progress.tokens);
                // Tokens that precede a failure are delivered first, for a client that resumes.
                progress
                    .outcome
                    .take_if(|outcome| outcome.is_ok() || self.tokens.is_empty())
                    .transpose()
            })?;
            if let Poll::Ready(completion) = poll {
                self.writer
                    .write_tokens(index, &self.tokens, completion, output);
            }
        }
        if !self.writer.usage.is_final() {
            return Ok(());
        }
        if let Some(unsaved) = self.unsaved.take() {
            self.saving = Some(unsaved.save(&self.writer));
        }
        if let Some(saving) = &mut self.saving
            && saving.as_mut().poll(context)?.is_pending()
        {
            return Ok(());
        }
        self.writer.write_end(output);
        self.record.record_completion(self.writer.usage);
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
        if self.writer.has_ended {
            return Poll::Ready(None);
        }
        (self.poll_chunk(context)).map(|data| Some(Ok(Frame::data(data))))
    }

    fn is_end_stream(&self) -> bool {
        self.writer.has_ended
    }
}
