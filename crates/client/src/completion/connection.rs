//! HTTP/1.1 connections to a gateway.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use bytes::Bytes;
use http::{HeaderValue, Method, Request, Response, Uri, header};
use http_body_util::StreamBody;
use hyper::body::{Frame, Incoming};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use socket2::{SockRef, TcpKeepalive};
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

type Body = StreamBody<futures::stream::Iter<std::vec::IntoIter<Result<Frame<Bytes>, Infallible>>>>;

pub(super) fn create_tls_connector(ca_file: &Path) -> anyhow::Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(ca_file)? {
        roots.add(certificate?)?;
    }
    anyhow::ensure!(!roots.is_empty(), "the file has no PEM certificate");
    let config = rustls::ClientConfig::builder_with_provider(kvfleet_transport::create_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}

/// Where one gateway listens.
pub(super) struct Endpoint {
    host: String,
    port: u16,
    host_header: HeaderValue,
    base_path: String,
    tls: Option<TlsConnector>,
}

impl Endpoint {
    pub fn new(url: &str, tls: Option<&TlsConnector>) -> anyhow::Result<Self> {
        let uri: Uri = url.parse()?;
        let (tls, default_port) = match uri.scheme_str() {
            Some("http") => (None, 80),
            Some("https") => (Some(tls.context("https needs a CA file")?.clone()), 443),
            _ => bail!("expected a URL that starts with http:// or https://"),
        };
        let authority = uri.authority().context("expected a host")?;
        Ok(Self {
            host: authority.host().trim_matches(['[', ']']).to_owned(),
            port: authority.port_u16().unwrap_or(default_port),
            host_header: authority.as_str().parse()?,
            // OpenAI clients take a base URL that ends in /v1.
            base_path: uri
                .path()
                .trim_end_matches('/')
                .trim_end_matches("/v1")
                .to_owned(),
            tls,
        })
    }

    pub fn start_request(&self, method: Method, path: &str) -> http::request::Builder {
        Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.base_path))
            .header(header::HOST, &self.host_header)
    }

    pub async fn open_connection(&self) -> anyhow::Result<Connection> {
        let stream = (TcpStream::connect((&*self.host, self.port)).await)
            .with_context(|| format!("cannot connect to {}:{}", self.host, self.port))?;
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
        SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        let stream = TimedStream::new(stream)?;
        let timer = stream.timer.clone();
        let stream = match &self.tls {
            Some(tls) => {
                let server_name = ServerName::try_from(self.host.clone())?;
                Either::Left(Box::new(tls.connect(server_name, stream).await?))
            }
            None => Either::Right(stream),
        };
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        Ok(Connection {
            sender,
            timer,
            _driver: AbortOnDropHandle::new(tokio::spawn(driver)),
        })
    }
}

/// Dropping it closes the socket, which cancels its request.
pub(super) struct Connection {
    sender: http1::SendRequest<Body>,
    pub timer: ExchangeTimer,
    _driver: AbortOnDropHandle<hyper::Result<()>>,
}

impl Connection {
    /// Returns whether the connection is open and idle.
    pub fn is_ready(&self) -> bool {
        self.sender.is_ready()
    }

    pub fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    pub async fn send_request(
        &mut self,
        builder: http::request::Builder,
        pieces: Vec<Bytes>,
    ) -> anyhow::Result<Response<Incoming>> {
        let body_bytes = pieces.iter().map(Bytes::len).sum();
        self.timer.start_exchange(body_bytes);
        let frames: Vec<_> = pieces
            .into_iter()
            .map(|piece| Ok(Frame::data(piece)))
            .collect();
        let request = (builder.header(header::CONTENT_LENGTH, body_bytes))
            .body(StreamBody::new(futures::stream::iter(frames)))?;
        self.sender.ready().await?;
        Ok(self.sender.send_request(request).await?)
    }
}
