//! The body of a streamed answer: server-sent events.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderValue, header};
use http_body_util::Either;
use hyper::body::{Body, Frame};

use super::Service;
use super::body::MIN_BYTES_PER_SECOND;
use super::record::RequestRecord;
use super::response::{AnswerWriter, Response, format_error_event};
use super::stall::{OutputState, report_output_state};
use crate::driver::OpenRequest;

/// Ends only after `[DONE]` or the error event. hyper drops it when the client disconnects, which
/// cancels the request, and does not poll it while the client is not reading.
pub(super) struct EventStream {
    service: Arc<Service>,
    request: OpenRequest,
    writer: AnswerWriter,
    record: RequestRecord,
    /// Swapped with the driver's buffer, so that neither side allocates for each chunk.
    tokens: Vec<u32>,
    max_chunk_bytes: usize,
    is_finished: bool,
}

pub(super) fn build_stream_response(
    service: Arc<Service>,
    request: OpenRequest,
    writer: AnswerWriter,
    record: RequestRecord,
) -> Response {
    let stream = EventStream {
        service,
        request,
        writer,
        record,
        tokens: Vec::new(),
        max_chunk_bytes: 0,
        is_finished: false,
    };
    let mut response = Response::new(Either::Right(stream));
    let headers = response.headers_mut();
    headers.insert(
        header::CONTENT_TYPE,
        HeaderValue::from_static("text/event-stream"),
    );
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    response
}

impl Body for EventStream {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let stream = self.get_mut();
        if stream.is_finished {
            return Poll::Ready(None);
        }
        report_output_state(OutputState::Waiting);
        stream.tokens.clear();
        let outcome = ready!(stream.request.poll_progress(context, |progress| {
            std::mem::swap(&mut stream.tokens, &mut progress.tokens);
            // Tokens that precede a failure are delivered first, for a client that resumes.
            progress
                .outcome
                .take_if(|outcome| outcome.is_ok() || stream.tokens.is_empty())
        }));
        stream.is_finished = outcome.is_some();
        let data = match outcome.transpose() {
            Ok(completion) => {
                let decoder = &stream.service.tokenizer.decoder;
                let events = stream
                    .writer
                    .write_events(decoder, &stream.tokens, completion);
                if let Some(completion) = completion {
                    stream
                        .record
                        .record_completion(completion, stream.writer.usage);
                }
                events
            }
            Err(error) => {
                stream.record.record_error(&error);
                format_error_event(&error).into()
            }
        };
        // hyper shows no progress within a chunk, so the client gets time to read an earlier one.
        let reading_time =
            Duration::from_secs_f64(stream.max_chunk_bytes as f64 / MIN_BYTES_PER_SECOND);
        let timeout = stream.service.config.gateway.client_timeout + reading_time;
        report_output_state(OutputState::Sending { timeout });
        stream.max_chunk_bytes = stream.max_chunk_bytes.max(data.len());
        Poll::Ready(Some(Ok(Frame::data(data))))
    }

    fn is_end_stream(&self) -> bool {
        self.is_finished
    }
}
