//! HTTP/1.1 and HTTP/2 connections to a gateway.

use std::convert::Infallible;

use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{self, Poll};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use bytes::{Buf, Bytes};
use http::{HeaderValue, Method, Request, Response, Uri, header};
use hyper::body::{Frame, Incoming};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;
use tokio_util::task::AbortOnDropHandle;

use super::timed_stream::{ExchangeTimer, TimedStream};

/// Detects a half-open connection to a gateway that has since restarted and answers probes.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(5))
    .with_interval(Duration::from_secs(1))
    .with_retries(3);
/// Makes the last write wait for the gateway to read the rest, so that its time is close to the
/// request's arrival. The kernel adds up to one segment to this.
const MAX_UNSENT_BYTES: u32 = 16 << 10;
/// Half of a gateway's limit.
const MAX_HTTP2_STREAMS: usize = 2048;
/// For reads, and for the unsent body of each request.
const HTTP2_BUFFER_BYTES: usize = 64 << 10;

struct Body {
    pieces: std::vec::IntoIter<Bytes>,
    /// HTTP/2 requests share a socket, so each counts its own bytes.
    timer: Option<ExchangeTimer>,
}

/// Counts its bytes as sent when the connection consumes them. A body's last piece is short, so that
/// happens just before its write. Until then, it can wait behind other uploads.
struct BodyChunk {
    bytes: Bytes,
    timer: Option<ExchangeTimer>,
}

impl Buf for BodyChunk {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, byte_count: usize) {
        self.bytes.advance(byte_count);
        if let Some(timer) = self.timer.as_ref().filter(|_| byte_count > 0) {
            timer.add_sent_bytes(Instant::now(), byte_count);
        }
    }
}

impl hyper::body::Body for Body {
    type Data = BodyChunk;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut task::Context<'_>,
    ) -> Poll<Option<Result<Frame<BodyChunk>, Infallible>>> {
        let timer = self.timer.clone();
        let piece = self.pieces.next().map(|bytes| BodyChunk { bytes, timer });
        Poll::Ready(piece.map(|piece| Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.pieces.len() == 0
    }
}

pub(super) fn create_tls_connector(ca_file: &Path, is_http2: bool) -> anyhow::Result<TlsConnector> {
    let verifier = kvfleet_transport::AuthorityFileVerifier::load(ca_file)?;
    let mut config =
        rustls::ClientConfig::builder_with_provider(kvfleet_transport::create_provider())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_no_client_auth();
    if is_http2 {
        config.alpn_protocols = vec![b"h2".into()];
    }
    Ok(Arc::new(config).into())
}

/// Where one gateway listens.
pub(super) struct Endpoint {
    host: String,
    port: u16,
    /// HTTP/2 has the host in its URI instead.
    host_header: Option<HeaderValue>,
    uri_prefix: String,
    pub is_http2: bool,
    tls: Option<TlsConnector>,
}

impl Endpoint {
    pub fn new(url: &str, tls: Option<&TlsConnector>, is_http2: bool) -> anyhow::Result<Self> {
        let uri: Uri = url.parse()?;
        let (tls, default_port) = match uri.scheme_str() {
            Some("http") => (None, 80),
            Some("https") => (Some(tls.context("https needs a CA file")?.clone()), 443),
            _ => bail!("expected a URL that starts with http:// or https://"),
        };
        let authority = uri.authority().context("expected a host")?;
        let scheme = if tls.is_some() { "https" } else { "http" };
        // OpenAI clients take a base URL that ends in /v1.
        let path = uri.path().trim_end_matches('/').trim_end_matches("/v1");
        Ok(Self {
            host: authority.host().trim_matches(['[', ']']).to_owned(),
            port: authority.port_u16().unwrap_or(default_port),
            host_header: (!is_http2)
                .then(|| authority.as_str().parse())
                .transpose()?,
            uri_prefix: if is_http2 {
                format!("{scheme}://{authority}{path}")
            } else {
                path.to_owned()
            },
            is_http2,
            tls,
        })
    }

    pub fn start_request(&self, method: Method, path: &str) -> http::request::Builder {
        let builder = Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.uri_prefix));
        match &self.host_header {
            Some(host) => builder.header(header::HOST, host),
            None => builder,
        }
    }

    pub async fn open_connection(&self) -> anyhow::Result<Connection> {
        let stream = (TcpStream::connect((&*self.host, self.port)).await)
            .with_context(|| format!("cannot connect to {}:{}", self.host, self.port))?;
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
        SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        let stream = TimedStream::new(stream)?;
        let socket_timer = stream.timer.clone();
        let stream = match &self.tls {
            Some(tls) => {
                let server_name = ServerName::try_from(self.host.clone())?;
                Either::Left(Box::new(tls.connect(server_name, stream).await?))
            }
            None => Either::Right(stream),
        };
        let (sender, driver, timer) = if self.is_http2 {
            // It times every read.
            socket_timer.start_exchange(usize::MAX);
            let (sender, driver) = http2::Builder::new(TokioExecutor::new())
                .max_send_buf_size(HTTP2_BUFFER_BYTES)
                .initial_max_send_streams(MAX_HTTP2_STREAMS)
                .handshake(TokioIo::new(BufReader::with_capacity(
                    HTTP2_BUFFER_BYTES,
                    stream,
                )))
                .await?;
            (
                Sender::Http2 {
                    sender,
                    socket_timer,
                },
                tokio::spawn(driver),
                ExchangeTimer::default(),
            )
        } else {
            let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
            (Sender::Http1(sender), tokio::spawn(driver), socket_timer)
        };
        Ok(Connection {
            sender,
            timer,
            driver: Arc::new(AbortOnDropHandle::new(driver)),
        })
    }
}

enum Sender {
    Http1(http1::SendRequest<Body>),
    Http2 {
        sender: http2::SendRequest<Body>,
        socket_timer: ExchangeTimer,
    },
}

/// Carries one request at a time. Dropping it with the response cancels the request.
pub(super) struct Connection {
    sender: Sender,
    pub timer: ExchangeTimer,
    driver: Arc<AbortOnDropHandle<hyper::Result<()>>>,
}

impl Connection {
    /// Returns whether the connection is open and can take a request.
    pub fn is_ready(&self) -> bool {
        match &self.sender {
            Sender::Http1(sender) => sender.is_ready(),
            Sender::Http2 { sender, .. } => {
                sender.is_ready() && Arc::strong_count(&self.driver) <= MAX_HTTP2_STREAMS
            }
        }
    }

    pub fn is_closed(&self) -> bool {
        self.driver.is_finished()
    }

    /// Returns another handle on an HTTP/2 connection's socket.
    pub fn share_socket(&self) -> Option<Self> {
        let Sender::Http2 {
            sender,
            socket_timer,
        } = &self.sender
        else {
            return None;
        };
        Some(Self {
            sender: Sender::Http2 {
                sender: sender.clone(),
                socket_timer: socket_timer.clone(),
            },
            timer: ExchangeTimer::default(),
            driver: self.driver.clone(),
        })
    }

    /// Returns the response and the time at which its head reached this machine. With HTTP/2, that
    /// is the time of the socket's latest read, which may be later.
    pub async fn send_request(
        &mut self,
        builder: http::request::Builder,
        pieces: Vec<Bytes>,
    ) -> anyhow::Result<(Response<Incoming>, Instant)> {
        let body_bytes = pieces.iter().map(Bytes::len).sum();
        self.timer.start_exchange(body_bytes);
        let builder = builder.header(header::CONTENT_LENGTH, body_bytes);
        let create_request = |timer| {
            builder.body(Body {
                pieces: pieces.into_iter(),
                timer,
            })
        };
        match &mut self.sender {
            Sender::Http1(sender) => {
                sender.ready().await?;
                let response = sender.send_request(create_request(None)?).await?;
                self.timer.finish_exchange();
                Ok((response, self.timer.get_received_time()))
            }
            Sender::Http2 {
                sender,
                socket_timer,
            } => {
                let response = sender
                    .send_request(create_request(Some(self.timer.clone()))?)
                    .await?;
                Ok((response, socket_timer.get_received_time()))
            }
        }
    }
}
