//! One client connection: TLS, the choice of HTTP version, timeouts and HTTP/1.1.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use http::Request;
use http_body_util::Either;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use kvfleet_config::Config;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_rustls::TlsAcceptor;

use super::head_errors::{HeadErrorFilter, format_head_error};
use super::http2::serve_http2;
use super::read_buffer::BufferReleaser;
use crate::http::connection_state::ConnectionState;
use crate::http::pace::discard_input;
use crate::http::routes::Router;
use crate::http::socket::{BUFFER_BYTES, MeasuredStream};

/// Longer than the idle timeouts of common clients, so that the client closes first and never
/// sends a request into a closing connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The checks for activity within one timeout.
const IDLE_CHECK_COUNT: u32 = 24;
const MAX_READS_PER_TURN: usize = 32;
/// Enough for a typical body. A new connection waits for a turn of each upload at several steps.
const MAX_TURN_TIME: Duration = Duration::from_millis(1);
/// The start of the HTTP/2 preface, which no HTTP/1.1 request has.
const HTTP2_PREFIX: &[u8] = b"PRI ";
const PEEK_RETRY_DELAY: Duration = Duration::from_millis(10);
/// The time that a connection accepted at the end of a drain has to send its request.
const CLOSE_DELAY: Duration = Duration::from_millis(100);
/// Up to `gateway.max_connections` divided by this, read buffers stay resident, which spares their page faults.
const RESIDENT_BUFFER_DIVISOR: usize = 4;

pub(super) struct Connection {
    pub router: Arc<Router>,
    pub config: Arc<Config>,
    pub state: Arc<ConnectionState>,
}

impl Connection {
    pub async fn serve_socket(
        &self,
        stream: io::Result<std::net::TcpStream>,
        tls_acceptor: Option<TlsAcceptor>,
    ) -> io::Result<()> {
        let client_timeout = self.config.gateway.client_timeout;
        let stream = TcpStream::from_std(stream?)?;
        configure_socket(&stream, client_timeout)?;
        let header_deadline = Instant::now() + client_timeout;
        tokio::select! {
            result = timeout_at(header_deadline, stream.readable()) => result??,
            () = self.wait_for_close() => return Ok(()),
        }
        // A pool may start its first request just before the deadline.
        let header_deadline = header_deadline.max(Instant::now() + client_timeout / 4);
        let measure = |stream| MeasuredStream::new(stream, self.state.socket.clone());
        match tls_acceptor {
            None => {
                let is_http2 = timeout_at(header_deadline, detect_http2(&stream)).await??;
                self.serve_http(measure(stream), is_http2, header_deadline)
                    .await
            }
            // Boxed, or the TLS state would enlarge the task of every plain connection.
            Some(acceptor) => {
                Box::pin(async {
                    let stream =
                        timeout_at(header_deadline, acceptor.accept(measure(stream))).await??;
                    let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
                    self.serve_http(stream, is_http2, header_deadline).await
                })
                .await
            }
        }
    }

    /// Completes when a connection without a request must close. One that was accepted at the last
    /// moment gets a short time to send its request.
    async fn wait_for_close(&self) {
        self.state.closing.cancelled().await;
        sleep(CLOSE_DELAY).await;
    }

    /// Completes if the first request is late, or if a connection that must close stays unused. An
    /// idle connection is first asked to close, so that a request on its way is not lost.
    async fn wait_for_timeout(&self, header_deadline: Instant) {
        let closing = &self.state.closing;
        let is_first_request_late =
            sleep_until(header_deadline).map(|()| !self.state.has_request());
        let close_when_idle = async {
            closing
                .run_until_cancelled(self.wait_until_idle(IDLE_TIMEOUT))
                .await;
            closing.cancel();
            self.wait_until_idle(self.config.gateway.client_timeout)
                .await;
        };
        tokio::select! {
            true = is_first_request_late => {}
            () = close_when_idle => {}
        }
    }

    async fn wait_until_idle(&self, idle_time: Duration) {
        let mut idle_count = 0;
        while idle_count <= IDLE_CHECK_COUNT {
            sleep(idle_time / IDLE_CHECK_COUNT).await;
            idle_count = if self.state.take_activity() {
                0
            } else {
                idle_count + 1
            };
        }
    }

    async fn serve_http(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        is_http2: bool,
        header_deadline: Instant,
    ) -> io::Result<()> {
        let serve = async {
            if !is_http2 {
                return self.serve_http1(stream).await;
            }
            let serve = serve_http2(
                stream,
                &self.router,
                &self.config,
                &self.state,
                self.wait_for_close(),
            );
            let mut serve = Box::pin(serve);
            let turns = poll_fn(|context| {
                self.state.socket.start_http2_turn();
                serve.as_mut().poll(context)
            });
            turns.await.map_err(io::Error::other)
        };
        tokio::select! {
            biased;
            result = serve => result,
            () = self.wait_for_timeout(header_deadline) => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    async fn serve_http1(&self, stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        let mut filter = HeadErrorFilter {
            stream,
            status: None,
        };
        let result = self.serve_http1_requests(&mut filter).await;
        let stream = &mut filter.stream;
        if let Some(status) = filter.status {
            let response = format_head_error(status, self.router.create_request_id());
            stream.write_all(response.as_bytes()).await?;
            stream.shutdown().await?;
        } else {
            result.map_err(io::Error::other)?;
            if !matches!(stream.read_u8().now_or_never(), Some(Ok(_))) {
                return Ok(());
            }
        }
        // Closing a socket with unread input resets it, and the client can then lose the response.
        let _counted = self.state.count_request();
        let reader = (stream, vec![0; BUFFER_BYTES]);
        let byte_counts = futures::stream::unfold(reader, |(stream, mut buffer)| async move {
            let byte_count = stream.read(&mut buffer).await.ok()?;
            (byte_count > 0).then_some((byte_count, (stream, buffer)))
        });
        discard_input(byte_counts, &self.config.gateway).await;
        Ok(())
    }

    async fn serve_http1_requests(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> hyper::Result<()> {
        let stream = BufferReleaser::new(stream, || {
            self.state.open_bodies.get_count() == 0
                && self.router.status.connections.get_count()
                    > self.config.gateway.max_connections / RESIDENT_BUFFER_DIVISOR
        });
        // Boxed, since hyper keeps the memory of this future for the connection's life.
        let handler = service_fn(|request: Request<Incoming>| {
            Box::pin(async {
                let response = self
                    .router
                    .handle_request(request.map(Either::Left), &self.state)
                    .await;
                self.state.socket.start_http1_response();
                Ok::<_, Infallible>(response)
            })
        });
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(IDLE_TIMEOUT)
                .writev(true)
                .max_buf_size(BUFFER_BYTES)
                .max_header_size(BUFFER_BYTES)
                .serve_connection(TokioIo::new(stream), handler)
        );
        let take_has_read = || self.state.socket.take_has_read();
        // After a last response, hyper's shutdown would not wait for the rest of its request.
        let close_signal = async {
            self.wait_for_close().await;
            while self.state.discarded_bodies.get_count() > 0 {
                sleep(CLOSE_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            result = poll_while_reading(connection.as_mut(), take_has_read) => return result,
            () = close_signal => connection.as_mut().graceful_shutdown(),
        }
        poll_while_reading(connection, take_has_read).await
    }
}

/// Returns whether the client starts with the HTTP/2 preface, without consuming a byte.
async fn detect_http2(stream: &TcpStream) -> io::Result<bool> {
    let mut buffer = [0; HTTP2_PREFIX.len()];
    loop {
        let byte_count = stream.peek(&mut buffer).await?;
        let prefix = &buffer[..byte_count];
        if prefix.is_empty() || prefix == HTTP2_PREFIX || !HTTP2_PREFIX.starts_with(prefix) {
            return Ok(prefix == HTTP2_PREFIX);
        }
        // The socket stays readable, so nothing signals the next byte.
        sleep(PEEK_RETRY_DELAY).await;
    }
}

/// hyper yields after each buffer of a body. All uploads would then advance together and end late
/// together. This serves them in order, and only a large one takes several turns.
async fn poll_while_reading<F: Future>(
    mut connection: Pin<&mut F>,
    take_has_read: impl Fn() -> bool,
) -> F::Output {
    loop {
        let turn = poll_fn(|context| {
            let mut first_read_at = None;
            for _ in 0..MAX_READS_PER_TURN {
                let result = connection.as_mut().poll(context);
                if result.is_ready() || !take_has_read() {
                    return result.map(Some);
                }
                if first_read_at.get_or_insert_with(Instant::now).elapsed() > MAX_TURN_TIME {
                    break;
                }
            }
            Poll::Ready(None)
        });
        if let Some(output) = turn.await {
            return output;
        }
        // The runtime checks sockets and timers only when no task is runnable, or after several polls.
        // hyper has woken this task, which ends the first yield at once.
        yield_now().await;
        yield_now().await;
    }
}

fn configure_socket(stream: &TcpStream, client_timeout: Duration) -> io::Result<()> {
    // The kernel then queues little for a client that stops reading, and disconnects it.
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(stream);
        socket.set_tcp_notsent_lowat(BUFFER_BYTES as u32)?;
        socket.set_tcp_user_timeout(Some(client_timeout))?;
    }
    stream.set_nodelay(true)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn the_protocol_is_detected_when_the_first_byte_arrives_alone() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (rest, expected) in [("RI * HTTP/2.0", true), ("OST /", false)] {
            let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (server, _) = listener.accept().await.unwrap();
            client.write_all(b"P").unwrap();
            server.readable().await.unwrap();
            let mut detection = pin!(detect_http2(&server));
            assert!(detection.as_mut().now_or_never().is_none());
            client.write_all(rest.as_bytes()).unwrap();
            assert_eq!(detection.await.unwrap(), expected);
        }
    }

    #[tokio::test]
    async fn a_long_upload_lets_other_sockets_be_served_between_its_turns() {
        let (mut client, server) = std::os::unix::net::UnixStream::pair().unwrap();
        server.set_nonblocking(true).unwrap();
        let server = tokio::net::UnixStream::from_std(server).unwrap();
        let read_count = Arc::new(AtomicUsize::new(0));
        let counter = read_count.clone();
        tokio::spawn(async move {
            let upload = poll_fn(|context| {
                if counter.fetch_add(1, Ordering::Relaxed) == 0 {
                    client.write_all(b"a").unwrap();
                }
                context.waker().wake_by_ref();
                Poll::<()>::Pending
            });
            poll_while_reading(pin!(upload), || true).await
        });
        let reader = tokio::spawn(async move {
            server.readable().await.unwrap();
            read_count.load(Ordering::Relaxed)
        });
        assert!(reader.await.unwrap() <= 2 * MAX_READS_PER_TURN);
    }
}
