//! Serves HTTP/2 with the `h2` crate itself. hyper would need a turn of each stream's task for each
//! chunk, and cannot time out a stream that flow control blocks.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::SystemTime;

use bytes::Bytes;
use h2::RecvStream;
use h2::server::{Builder, SendResponse};
use http::{HeaderValue, Method, Request, header};
use http_body_util::{BodyExt, Either};
use hyper::body::{Body, Frame, SizeHint};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::Service;
use super::connections::{BUFFER_BYTES, ConnectionState};
use super::http2_streams::{Payload, StreamTable, poll_capacity};

const MAX_STREAM_COUNT: u32 = 4096;
const MAX_FRAME_BYTES: u32 = 64 << 10;
/// Bodies are read as they arrive, so the windows bound bytes in flight, not memory.
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;

pub(super) struct Http2Body {
    stream: RecvStream,
    declared_bytes: u64,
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

/// Serves `socket` until it closes. After `close_signal`, it takes no new request.
pub(super) async fn serve_http2(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    service: &Arc<Service>,
    state: &Arc<ConnectionState>,
    close_signal: impl Future<Output = ()>,
) -> Result<(), h2::Error> {
    let mut connection = Builder::new()
        .max_concurrent_streams(MAX_STREAM_COUNT)
        // With the default of 20, a proxy's burst of cancellations closes the connection under its
        // other streams. Such a stream ends before any work, and each turn accepts all of them.
        .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
        .max_frame_size(MAX_FRAME_BYTES)
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_header_list_size(BUFFER_BYTES as u32)
        .max_send_buffer_size(BUFFER_BYTES)
        .handshake(socket)
        .await?;
    let streams = Arc::new(StreamTable::default());
    let writer = streams.clone().write_batches(service.clone());
    let _writer = AbortOnDropHandle::new(tokio::spawn(writer));
    let (mut close_signal, mut is_closing) = (pin!(close_signal), false);
    loop {
        let (request, responder) = tokio::select! {
            biased;
            result = connection.accept() => match result {
                Some(result) => result?,
                None => return Ok(()),
            },
            () = &mut close_signal, if !is_closing => {
                is_closing = true;
                connection.graceful_shutdown();
                continue;
            }
        };
        let (service, state, streams) = (service.clone(), state.clone(), streams.clone());
        tokio::spawn(async move {
            // An early end drops `responder`, which resets the stream.
            let _ = serve_stream(request, responder, &service, &state, &streams).await;
        });
    }
}

async fn serve_stream(
    request: Request<RecvStream>,
    mut responder: SendResponse<Payload>,
    service: &Arc<Service>,
    state: &ConnectionState,
    streams: &StreamTable,
) -> anyhow::Result<()> {
    let is_head = request.method() == Method::HEAD;
    let declared_bytes = (request.headers().get(header::CONTENT_LENGTH))
        .and_then(|value| value.to_str().ok()?.parse().ok());
    let request = request.map(|stream| {
        Either::Right(Http2Body {
            stream,
            declared_bytes: declared_bytes.unwrap_or(0),
        })
    });
    let response = tokio::select! {
        biased;
        _ = poll_fn(|context| responder.poll_reset(context)) => return Ok(()),
        response = service.handle_request(request, state) => response,
    };
    let (mut head, body) = response.into_parts();
    head.headers.remove(header::CONNECTION);
    let date = HeaderValue::try_from(httpdate::fmt_http_date(SystemTime::now()))?;
    head.headers.insert(header::DATE, date);
    if let Some(byte_count) = body.size_hint().exact() {
        (head.headers).insert(header::CONTENT_LENGTH, byte_count.into());
    }
    let mut sender = responder.send_response(http::Response::from_parts(head, ()), is_head)?;
    match body {
        _ if is_head => Ok(()),
        Either::Left(body) => {
            let data = body.collect().await?.to_bytes();
            let capacity = poll_fn(|context| poll_capacity(&mut sender, context));
            timeout(service.config.gateway.client_timeout, capacity).await??;
            Ok(sender.send_data(Payload::Shared(data), true)?)
        }
        Either::Right(events) => streams.send_events(sender, events).await,
    }
}
