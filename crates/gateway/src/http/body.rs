//! The body of a request, from either HTTP version, without its content coding.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use h2::RecvStream;
use http::{HeaderMap, StatusCode, header};
use http_body_util::{BodyExt, Either};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use kvfleet_config::GatewayConfig;
use tokio::time::timeout;

use super::connection_state::ConnectionState;
use super::gzip::{DECODER_BYTES, GzipDecoder};
use super::pace::discard_input;
use super::thread_share::ReadShare;
use crate::error::ApiError;
use crate::monitoring::CountGuard;

/// How long a request's own task discards its body before a background task takes over.
const INLINE_DISCARD_TIME: Duration = Duration::from_millis(2);
/// Enough for the input and output of a typical body. With shorter turns, all bodies of a burst would
/// start before any had waited, and end late together.
const MAX_GZIP_TURN_BYTES: usize = 640 << 10;

pub(super) type EncodedBody = Either<Incoming, Http2Body>;

/// Its frames are decompressed, so a reader's size limit bounds the decompressed size.
pub(super) struct RequestBody {
    encoded: EncodedBody,
    connection: Arc<ConnectionState>,
    /// Counts the body in its connection's `open_bodies`.
    _open_guard: CountGuard,
    /// Present until a gzip body ends.
    gzip: Option<Box<GzipDecoder>>,
    /// The further compressed bytes that the client may send. They can decompress to nothing.
    remaining_gzip_bytes: u64,
    /// The decoder's input and output since this body last returned `Pending`.
    turn_bytes: usize,
    /// Counts the body in its socket's `decoding_bodies`.
    decoding_guard: Option<CountGuard>,
    /// Present if the body belongs to one of several tenants.
    pub share: Option<ReadShare>,
    /// When the input of the last frame arrived.
    pub arrived_at: Instant,
}

impl RequestBody {
    pub fn new(encoded: EncodedBody, connection: Arc<ConnectionState>) -> Self {
        let now = Instant::now();
        Self {
            arrived_at: now - connection.socket.get_wait(now),
            encoded,
            _open_guard: connection.open_bodies.create_guard(),
            connection,
            gzip: None,
            remaining_gzip_bytes: 0,
            turn_bytes: 0,
            decoding_guard: None,
            share: None,
        }
    }

    /// Applies the `Content-Encoding` of `headers`, with `max_bytes` as the limit before decoding.
    pub fn select_decoder(&mut self, headers: &HeaderMap, max_bytes: u64) -> Result<(), ApiError> {
        for value in headers.get_all(header::CONTENT_ENCODING) {
            match value.as_bytes().to_ascii_lowercase().as_slice() {
                b"" | b"identity" => {}
                b"gzip" | b"x-gzip" if self.gzip.is_none() => {
                    self.gzip = Some(Box::new(GzipDecoder::new()));
                    self.remaining_gzip_bytes = max_bytes;
                }
                _ => {
                    return Err(ApiError::reject(
                        StatusCode::UNSUPPORTED_MEDIA_TYPE,
                        "unsupported_content_encoding",
                        format!("`Content-Encoding` is {value:?}, but must be gzip or identity"),
                    ));
                }
            }
        }
        Ok(())
    }

    pub fn get_decoder_bytes(&self) -> usize {
        self.gzip.as_ref().map_or(0, |_| DECODER_BYTES)
    }

    /// Call it after a frame of `byte_count`. See [`ReadShare::wait_for_turn`].
    pub async fn wait_for_turn(&mut self, byte_count: usize) -> Duration {
        let is_end_stream = self.is_end_stream();
        let Some(share) = self.share.as_mut().filter(|_| !is_end_stream) else {
            return Duration::ZERO;
        };
        let _counted = self.connection.socket.decoding_bodies.create_guard();
        share.wait_for_turn(byte_count).await
    }

    fn poll_data(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Bytes>, ApiError>> {
        // One compressed frame can hold megabytes, so other tasks run between its steps.
        let mut turn_bytes = std::mem::take(&mut self.turn_bytes);
        if turn_bytes >= MAX_GZIP_TURN_BYTES {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if !self.gzip.as_ref().is_some_and(|gzip| gzip.has_input()) {
            self.decoding_guard = None;
            let is_complete = self.encoded.is_end_stream();
            let frame = ready!(Pin::new(&mut self.encoded).poll_frame(context));
            if !is_complete {
                // A pipelined request can be read long before it may start.
                self.arrived_at = (self.arrived_at).max(self.connection.socket.get_arrival_time());
            }
            let frame = frame.transpose().map_err(reject_incomplete_body)?;
            let Some(data) = frame.map(|frame| frame.into_data().unwrap_or_default()) else {
                let output = self.gzip.take().map(|gzip| gzip.finish());
                return Poll::Ready(output.transpose().map_err(reject_gzip));
            };
            let Some(gzip) = &mut self.gzip else {
                return Poll::Ready(Ok(Some(data)));
            };
            self.remaining_gzip_bytes = (self.remaining_gzip_bytes.checked_sub(data.len() as u64))
                .ok_or_else(reject_gzip_size)?;
            turn_bytes += data.len();
            gzip.set_input(data);
            self.decoding_guard = Some(self.connection.socket.decoding_bodies.create_guard());
        }
        let output = self.gzip.as_mut().map(|gzip| gzip.decode_step());
        let output = output.transpose().map_err(reject_gzip)?;
        self.turn_bytes = turn_bytes + output.as_ref().map_or(0, Bytes::len);
        Poll::Ready(Ok(output))
    }
}

fn reject_incomplete_body(error: impl std::fmt::Display) -> ApiError {
    let message = format!("the body is incomplete: {error}");
    ApiError::reject(StatusCode::BAD_REQUEST, "incomplete_body", message)
}

fn reject_gzip(error: std::io::Error) -> ApiError {
    let message = format!("`Content-Encoding` is gzip, but the body is not valid gzip: {error}");
    ApiError::reject(StatusCode::BAD_REQUEST, "invalid_gzip", message)
}

fn reject_gzip_size() -> ApiError {
    let message = "the compressed body is larger than gateway.max_body_size";
    ApiError::reject_size(message)
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = ApiError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, ApiError>>> {
        Poll::Ready(ready!(self.poll_data(context))?.map(|data| Ok(Frame::data(data))))
    }

    fn is_end_stream(&self) -> bool {
        self.gzip.is_none() && self.encoded.is_end_stream()
    }

    /// For a compressed body, this is the size before decoding.
    fn size_hint(&self) -> SizeHint {
        self.encoded.size_hint()
    }
}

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
pub(super) async fn discard_body(mut body: RequestBody, config: &GatewayConfig) {
    if body.encoded.is_end_stream() {
        return;
    }
    let is_http2 = matches!(body.encoded, Either::Right(_));
    let connection = body.connection.clone();
    (body.gzip, body.decoding_guard) = (None, None);
    let byte_counts = futures::stream::unfold(body, |mut body| async move {
        let frame = body.encoded.frame().await?.ok()?;
        let byte_count = frame.into_data().map_or(0, |data| data.len());
        body.wait_for_turn(byte_count).await;
        Some((byte_count, body))
    });
    let mut discard = Box::pin(discard_input(byte_counts, config));
    if timeout(INLINE_DISCARD_TIME, &mut discard).await.is_ok() {
        return;
    }
    // Without a permit, the stream is reset after its response, as RFC 9113, section 8.1 allows.
    let permit = match is_http2.then(|| connection.acquire_linger_permit()) {
        Some(None) => return,
        permit => permit,
    };
    let counted = connection.discarded_bodies.create_guard();
    tokio::spawn(async move {
        discard.await;
        drop((permit, counted));
    });
}
