//! The admin HTTP server.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use anyhow::{Context, ensure};
use axum::Router;
use axum::extract::{Request, State};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::serve::Listener;
use base64::prelude::{BASE64_STANDARD, Engine};
use http::{HeaderMap, StatusCode, header};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use kvfleet_config::{Reloader, SecurityConfig};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::registry::Registry;
use subtle::ConstantTimeEq;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// A further connection closes the oldest one, so idle connections can neither exhaust the node's
/// file descriptors nor block a health probe.
const MAX_CONNECTIONS: usize = 128;
const MAX_BUFFER_BYTES: usize = 64 << 10;

type CurrentToken = watch::Receiver<Option<String>>;

/// An extension of each request that is no `GET`, with which its handler can tell how long it has waited.
#[derive(Clone)]
pub struct ClientSocket(pub Arc<OwnedFd>);

pub struct AdminServer {
    listener: TcpListener,
    token: CurrentToken,
    reloader: Reloader,
}

impl AdminServer {
    /// Fails if `address` is beyond loopback and `security` has no admin token.
    pub async fn bind(
        address: SocketAddr,
        security: &SecurityConfig,
        reloader: &Reloader,
    ) -> anyhow::Result<Self> {
        ensure!(
            address.ip().to_canonical().is_loopback() || security.admin_token.is_some(),
            "--admin-listen {address} is beyond loopback, which requires security.admin_token"
        );
        let listener = TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen on --admin-listen {address}"))?;
        let (sender, token) = watch::channel(security.admin_token.clone());
        reloader.add_hook(move |config| {
            let (token, sender) = (config.security.admin_token.clone(), sender.clone());
            Ok(Box::new(move || drop(sender.send_replace(token))))
        })?;
        Ok(Self {
            listener,
            token,
            reloader: reloader.clone(),
        })
    }

    pub fn get_address(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves until the future is dropped. `routes` holds `/state` and anything else that the
    /// node adds. Only `/health` is open without the admin token, for probes.
    pub async fn serve(
        self,
        is_healthy: impl Fn() -> bool + Clone + Send + Sync + 'static,
        mut registry: Registry,
        routes: Router,
    ) {
        registry.register_collector(Box::new(ReloadCollector(self.reloader)));
        let registry = Arc::new(registry);
        let router = routes
            .route("/metrics", get(async move || encode_metrics(&registry)))
            .layer(middleware::from_fn_with_state(self.token, require_token));
        let get_health = async move || match is_healthy() {
            true => (StatusCode::OK, "ok\n"),
            false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
        };
        let router = router.route("/health", get(get_health));
        serve_connections(self.listener, router).await;
    }
}

async fn serve_connections(mut listener: TcpListener, router: Router) {
    let mut tasks = VecDeque::<AbortOnDropHandle<_>>::new();
    loop {
        // This `accept` logs an error and retries.
        let (socket, _) = Listener::accept(&mut listener).await;
        tasks.retain(|task| !task.is_finished());
        if tasks.len() == MAX_CONNECTIONS {
            tasks.pop_front();
        }
        let (descriptor, service) = (socket.as_raw_fd(), TowerToHyperService::new(router.clone()));
        let service = service_fn(move |mut request: Request<hyper::body::Incoming>| {
            // SAFETY: only the connection, which owns `socket`, calls this function.
            let socket = unsafe { BorrowedFd::borrow_raw(descriptor) };
            if request.method() != http::Method::GET
                && let Ok(socket) = socket.try_clone_to_owned()
            {
                request.extensions_mut().insert(ClientSocket(socket.into()));
            }
            service.call(request)
        });
        let connection = http1::Builder::new()
            .max_buf_size(MAX_BUFFER_BYTES)
            .serve_connection(TokioIo::new(socket), service);
        tasks.push_back(AbortOnDropHandle::new(tokio::spawn(connection)));
    }
}

#[derive(Debug)]
struct ReloadCollector(Reloader);

impl Collector for ReloadCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let (name, help) = ("kvfleet_config_reloads", "Reloads on SIGHUP by result.");
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
        let counts = self.0.get_counts();
        for (result, count) in [
            ("applied", counts.applied_count),
            ("rejected", counts.rejected_count),
        ] {
            ConstCounter::new(count).encode(family.encode_family(&[("result", result)])?)?;
        }
        Ok(())
    }
}

fn encode_metrics(registry: &Registry) -> Response {
    let mut text = String::new();
    match prometheus_client::encoding::text::encode(&mut text, registry) {
        Ok(()) => ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

/// Returns a bearer token, or the password of basic authentication, which browsers prompt for.
fn get_credential(headers: &HeaderMap) -> Option<Vec<u8>> {
    let (scheme, value) = headers
        .get(header::AUTHORIZATION)?
        .to_str()
        .ok()?
        .split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        return Some(value.into());
    }
    let decoded = BASE64_STANDARD.decode(value).ok()?;
    decoded
        .splitn(2, |&byte| byte == b':')
        .nth(1)
        .map(Vec::from)
}

async fn require_token(
    State(token): State<CurrentToken>,
    request: Request,
    next: Next,
) -> Response {
    let credential = get_credential(request.headers());
    let is_allowed = token.borrow().as_ref().is_none_or(|token| {
        credential.is_some_and(|credential| credential.ct_eq(token.as_bytes()).into())
    });
    if is_allowed {
        return next.run(request).await;
    }
    let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"kvfleet\"")];
    let message = "send security.admin_token as a bearer token or as the password\n";
    (StatusCode::UNAUTHORIZED, challenge, message).into_response()
}
