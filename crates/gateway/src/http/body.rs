//! The body of a request, from either HTTP version.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use h2::RecvStream;
use http::{HeaderMap, header};
use http_body_util::{BodyExt, Either};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use tokio::time::timeout;

/// How long a request's own task discards its body before a background task takes over.
const INLINE_DISCARD_TIME: Duration = Duration::from_millis(2);

pub(super) type RequestBody = Either<Incoming, Http2Body>;

pub(super) struct Http2Body {
    stream: RecvStream,
    declared_bytes: u64,
}

impl Http2Body {
    pub fn new(stream: RecvStream, headers: &HeaderMap) -> Self {
        let declared_bytes = (headers.get(header::CONTENT_LENGTH))
            .and_then(|value| value.to_str().ok()?.parse().ok());
        Self {
            stream,
            declared_bytes: declared_bytes.unwrap_or(0),
        }
    }
}

impl Body for Http2Body {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let data = ready!(self.stream.poll_data(context));
        if let Some(Ok(data)) = &data {
            self.declared_bytes = self.declared_bytes.saturating_sub(data.len() as u64);
            self.stream.flow_control().release_capacity(data.len())?;
        }
        Poll::Ready(data.map(|result| result.map(Frame::data)))
    }

    fn is_end_stream(&self) -> bool {
        self.stream.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let mut hint = SizeHint::new();
        hint.set_lower(self.declared_bytes);
        hint
    }
}

/// Reads and drops the rest of a body. Most clients read the response only after their upload, and
/// would otherwise get a connection reset in place of the error. What has already arrived is read
/// here, which costs less than from another task, and the rest in the background.
pub(super) async fn discard_body(mut incoming: RequestBody, client_timeout: Duration) {
    if incoming.is_end_stream() {
        return;
    }
    let mut discard = Box::pin(async move { while let Some(Ok(_)) = incoming.frame().await {} });
    if timeout(INLINE_DISCARD_TIME, &mut discard).await.is_err() {
        tokio::spawn(timeout(client_timeout, discard));
    }
}
