//! Accepts client connections, bounds what each can hold, and drains them at shutdown.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use http::Request;
use http_body_util::Either;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use prometheus_client::metrics::gauge::Gauge;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use super::Service;
use super::backlog::{MeasuredStream, SocketActivity};
use super::http2::serve_http2;
use crate::metrics::GaugeGuard;

/// Longer than the idle timeouts of common clients, so that the client closes first and never
/// sends a request into a closing connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The most that is buffered in each direction, and so the limit on a request's headers. A
/// connection keeps its read buffer for life. See `journal/gateway-cpu-and-memory.md`.
pub(super) const BUFFER_BYTES: usize = 32 << 10;
const MAX_READS_PER_TURN: usize = 32;
/// Enough for a typical body. A new connection waits for a turn of each upload at several steps.
const MAX_TURN_TIME: Duration = Duration::from_millis(1);
/// The start of the HTTP/2 preface, which no HTTP/1.1 request has.
const HTTP2_PREFIX: &[u8] = b"PRI ";
const PEEK_RETRY_DELAY: Duration = Duration::from_millis(10);
/// The time that a connection beyond `gateway.max_connections` has to collect its refusal.
const EXCESS_CONNECTION_LIFETIME: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);
const DRAIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Serves until shutdown. Then `/health` fails and every response closes its connection, which
/// moves clients elsewhere during `gateway.drain_delay`. After it, the listener and the idle
/// connections close, and the open requests finish.
pub(crate) async fn serve_connections(
    listener: std::net::TcpListener,
    tls_acceptor: Option<TlsAcceptor>,
    service: Arc<Service>,
    threads: Vec<Handle>,
) -> io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    let config = &service.config.gateway;
    let closing = CancellationToken::new();
    let mut tasks = JoinSet::new();
    let mut threads = threads.iter().cycle();
    let mut spawn_connection = |tasks: &mut JoinSet<()>, stream: TcpStream| {
        let counted = GaugeGuard::new(&service.metrics.connections);
        let connection = Connection {
            state: Arc::new(ConnectionState {
                is_excess: counted.count > config.max_connections,
                ..ConnectionState::default()
            }),
            service: service.clone(),
            closing: closing.child_token(),
            _counted: counted,
        };
        let thread = threads.next().expect("there is an HTTP thread");
        tasks.spawn_on(
            connection.run(stream.into_std(), tls_acceptor.clone()),
            thread,
        );
    };
    let mut drain_delay = pin!(async {
        service.health.shutdown.cancelled().await;
        tracing::info!(
            open_requests = service.metrics.open_requests.get(),
            "draining"
        );
        sleep(config.drain_delay).await;
    });
    let mut is_accept_failing = false;
    loop {
        tokio::select! {
            result = listener.accept() => match result {
                Ok((stream, _)) => {
                    is_accept_failing = false;
                    spawn_connection(&mut tasks, stream);
                }
                Err(error) => {
                    if !std::mem::replace(&mut is_accept_failing, true) {
                        tracing::warn!(%error, "cannot accept a client connection");
                    }
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
            Some(_) = tasks.join_next() => {}
            () = &mut drain_delay => break,
        }
    }
    // Closing the listener would reset the connections in its backlog.
    while let Some(Ok((stream, _))) = tokio::task::unconstrained(listener.accept()).now_or_never() {
        spawn_connection(&mut tasks, stream);
    }
    drop(listener);
    closing.cancel();

    // Deadlines bound the open requests. Uploads and readers get `client_timeout` after the last.
    let mut last_busy_at = Instant::now();
    while !tasks.is_empty() && last_busy_at.elapsed() < config.client_timeout {
        let _ = timeout(DRAIN_CHECK_INTERVAL, tasks.join_next()).await;
        if service.metrics.open_requests.get() > 0 {
            last_busy_at = Instant::now();
        }
    }
    tasks.shutdown().await;
    Ok(())
}

/// What a request needs to know about its connection.
#[derive(Default)]
pub(super) struct ConnectionState {
    /// The connection is beyond `gateway.max_connections`.
    pub is_excess: bool,
    pub socket: Arc<SocketActivity>,
    has_request: AtomicBool,
    /// Requests that wait for their status line.
    unanswered_requests: Gauge,
}

impl ConnectionState {
    /// The request counts as unanswered until the result is dropped.
    pub fn count_request(&self) -> GaugeGuard {
        self.has_request.store(true, Ordering::Relaxed);
        GaugeGuard::new(&self.unanswered_requests)
    }
}

struct Connection {
    service: Arc<Service>,
    closing: CancellationToken,
    state: Arc<ConnectionState>,
    _counted: GaugeGuard,
}

impl Connection {
    async fn run(self, stream: io::Result<std::net::TcpStream>, tls_acceptor: Option<TlsAcceptor>) {
        let result = tokio::select! {
            result = self.serve_socket(stream, tls_acceptor) => result,
            () = sleep(EXCESS_CONNECTION_LIFETIME), if self.state.is_excess => Ok(()),
        };
        if let Err(error) = result {
            tracing::debug!(%error, "a client connection failed");
        }
    }

    async fn serve_socket(
        &self,
        stream: io::Result<std::net::TcpStream>,
        tls_acceptor: Option<TlsAcceptor>,
    ) -> io::Result<()> {
        let client_timeout = self.service.config.gateway.client_timeout;
        let stream = TcpStream::from_std(stream?)?;
        configure_socket(&stream, client_timeout)?;
        // A pool may connect long before its first request.
        tokio::select! {
            result = timeout(IDLE_TIMEOUT, stream.readable()) => result??,
            () = self.wait_for_close() => return Ok(()),
        }
        let header_deadline = Instant::now() + client_timeout;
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
        self.closing.cancelled().await;
        sleep(DRAIN_CHECK_INTERVAL).await;
    }

    /// Completes if the first request is late, or if a connection stays without requests and output.
    async fn wait_for_timeout(&self, header_deadline: Instant) {
        let state = &self.state;
        sleep_until(header_deadline).await;
        let mut is_active = state.has_request.load(Ordering::Relaxed);
        while is_active {
            sleep(IDLE_TIMEOUT).await;
            is_active = state.socket.take_has_written() || state.unanswered_requests.get() > 0;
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
                return self.serve_http1(stream).await.map_err(io::Error::other);
            }
            let serve = serve_http2(stream, &self.service, &self.state, self.wait_for_close());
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

    async fn serve_http1(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> hyper::Result<()> {
        let handler = service_fn(|request: Request<Incoming>| async {
            let response = self
                .service
                .handle_request(request.map(Either::Left), &self.state);
            Ok::<_, Infallible>(response.await)
        });
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(IDLE_TIMEOUT)
                .writev(true)
                .max_buf_size(BUFFER_BYTES)
                .serve_connection(TokioIo::new(stream), handler)
        );
        let take_has_read = || self.state.socket.take_has_read();
        tokio::select! {
            biased;
            result = poll_while_reading(connection.as_mut(), take_has_read) => return result,
            () = self.wait_for_close() => connection.as_mut().graceful_shutdown(),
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
    use std::sync::atomic::AtomicUsize;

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
