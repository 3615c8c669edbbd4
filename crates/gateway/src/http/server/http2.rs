//! Serves HTTP/2 with the `h2` crate itself. hyper would need a turn of each stream's task for each
//! chunk, and cannot time out a stream that flow control blocks.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use bytes::Bytes;
use h2::RecvStream;
use h2::server::{Builder, SendResponse};
use http::{HeaderValue, Method, Request, Response, header};
use http_body_util::{BodyExt, Either};
use hyper::body::Body;
use kvfleet_config::Config;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::task::AbortOnDropHandle;

use super::http2_streams::{StreamTable, send_last_data};
use crate::http::body::Http2Body;
use crate::http::connection_state::ConnectionState;
use crate::http::response::ADMITTED_AFTER_HEADER;
use crate::http::routes::Router;
use crate::http::socket::BUFFER_BYTES;

const MAX_STREAM_COUNT: u32 = 4096;
const MAX_FRAME_BYTES: u32 = 64 << 10;
/// Above the router's limit, because the 431 of `h2` has neither a body nor a request id. A client
/// without an API key can make each connection hold this much.
const MAX_DECODED_HEADER_BYTES: u32 = 2 * BUFFER_BYTES as u32;
/// Bodies are read as they arrive, so the windows bound bytes in flight, not memory.
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;

/// Serves `socket` until it closes. After `close_signal`, it takes no new request.
pub(super) async fn serve_http2(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    router: &Arc<Router>,
    config: &Config,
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
        .max_header_list_size(MAX_DECODED_HEADER_BYTES)
        .max_send_buffer_size(BUFFER_BYTES)
        .handshake(socket)
        .await?;
    let streams = Arc::new(StreamTable::new(state.socket.clone()));
    let writer = streams.clone().write_batches(config.worker.stream_interval);
    let client_timeout = config.gateway.client_timeout;
    let _writer = AbortOnDropHandle::new(tokio::spawn(writer));
    let (mut close_signal, mut closing_since) = (pin!(close_signal), None);
    loop {
        let (request, mut responder) = tokio::select! {
            biased;
            result = connection.accept() => match result {
                Some(result) => result?,
                None => return Ok(()),
            },
            () = &mut close_signal, if closing_since.is_none() => {
                closing_since = Some(Instant::now());
                connection.graceful_shutdown();
                continue;
            }
        };
        // `h2` takes requests until the client acknowledges the shutdown, which it may never do.
        if closing_since.is_some_and(|since| since.elapsed() > client_timeout) {
            responder.send_reset(h2::Reason::REFUSED_STREAM);
            continue;
        }
        let counted = state.count_request();
        let (router, state, streams) = (router.clone(), state.clone(), streams.clone());
        tokio::spawn(async move {
            let _counted = counted;
            // An early end drops `responder`, which resets the stream.
            let _ = serve_stream(
                request,
                responder,
                &router,
                &state,
                &streams,
                client_timeout,
            )
            .await;
        });
    }
}

async fn serve_stream(
    request: Request<RecvStream>,
    mut responder: SendResponse<Bytes>,
    router: &Arc<Router>,
    state: &Arc<ConnectionState>,
    streams: &StreamTable,
    client_timeout: Duration,
) -> anyhow::Result<()> {
    let is_head = request.method() == Method::HEAD;
    let (head, stream) = request.into_parts();
    let expectation = head.headers.get(header::EXPECT);
    if expectation.is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"100-continue")) {
        responder.send_informational(Response::builder().status(100).body(())?)?;
    }
    let body = Either::Right(Http2Body::new(stream, &head.headers));
    let request = Request::from_parts(head, body);
    let response = tokio::select! {
        biased;
        _ = poll_fn(|context| responder.poll_reset(context)) => return Ok(()),
        response = router.handle_request(request, state) => response,
    };
    let (mut head, body) = response.into_parts();
    head.headers.remove(header::CONNECTION);
    let date = HeaderValue::try_from(httpdate::fmt_http_date(SystemTime::now()))?;
    head.headers.insert(header::DATE, date);
    if let Some(byte_count) = body.size_hint().exact() {
        (head.headers).insert(header::CONTENT_LENGTH, byte_count.into());
    }
    let is_admitted = head.headers.contains_key(ADMITTED_AFTER_HEADER);
    let sender = responder.send_response(Response::from_parts(head, ()), is_head)?;
    match body {
        _ if is_head => Ok(()),
        Either::Left(body) => {
            let data = body.collect().await?.to_bytes();
            let mut send = pin!(send_last_data(sender, data, streams, client_timeout));
            if let Poll::Ready(result) = futures::poll!(&mut send) {
                return result;
            }
            let _permit = (!is_admitted)
                .then(|| {
                    state
                        .acquire_linger_permit()
                        .context("too many streams wait for their clients")
                })
                .transpose()?;
            send.await
        }
        Either::Right(events) => streams.send_events(sender, events).await,
    }
}
