//! Routing, authentication and the headers that every response has.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use http::{HeaderMap, HeaderValue, Method, Request, StatusCode, header};
use kvfleet_config::Config;
use kvfleet_protocol::RequestId;
use prometheus_client::metrics::gauge::Gauge;
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;

use super::backlog::BacklogMonitor;
use super::body::{RequestBody, discard_body};
use super::connections::ConnectionState;
use super::response::{Response, build_error_response, build_json_response, get_unix_time};
use crate::cpu_pool::CpuPool;
use crate::driver::Submitter;
use crate::error::ApiError;
use crate::metrics::Metrics;
use crate::parsing::Api;
use crate::requests::Refusal;
use crate::tokenizer::Tokenizer;

#[derive(Clone)]
pub(crate) struct Health {
    ready: Gauge,
    pub shutdown: CancellationToken,
}

impl Health {
    pub fn is_healthy(&self) -> bool {
        self.ready.get() == 1 && !self.shutdown.is_cancelled()
    }
}

/// What all connections share.
pub(crate) struct Service {
    pub config: Config,
    pub health: Health,
    pub(super) tokenizer: Tokenizer,
    pub(super) cpu_pool: CpuPool,
    pub(super) submitter: Submitter,
    pub(super) metrics: Arc<Metrics>,
    pub(super) backlog: BacklogMonitor,
    next_request_id: AtomicU64,
    started_at: u64,
}

enum Route<'a> {
    Completion(Api),
    Health,
    ModelList,
    Model(&'a str),
}

impl Service {
    pub fn new(
        config: Config,
        tokenizer: Tokenizer,
        cpu_pool: CpuPool,
        submitter: Submitter,
        metrics: Arc<Metrics>,
        shutdown: CancellationToken,
    ) -> Self {
        Self {
            config,
            health: Health {
                ready: metrics.ready.clone(),
                shutdown,
            },
            tokenizer,
            cpu_pool,
            submitter,
            metrics,
            backlog: BacklogMonitor::default(),
            next_request_id: AtomicU64::new(rand::random()),
            started_at: get_unix_time(),
        }
    }

    pub(super) async fn handle_request(
        self: &Arc<Self>,
        request: Request<RequestBody>,
        connection: &ConnectionState,
    ) -> Response {
        let _counted = connection.count_request();
        let id = RequestId(self.next_request_id.fetch_add(1, Ordering::Relaxed));
        let (head, incoming) = request.into_parts();
        let mut response = match find_route(&head.method, head.uri.path()) {
            Ok(Route::Completion(api)) => {
                self.serve_completion(id, api, head.headers, incoming, connection)
                    .await
            }
            route => {
                discard_body(incoming, self.config.gateway.client_timeout).await;
                match route.map(|route| self.answer_query(route, &head.headers)) {
                    Ok(Ok(value)) => build_json_response(value.to_string().into()),
                    Ok(Err(error)) => build_error_response(&error),
                    Err(error) => error.build_response(&head.method, head.uri.path()),
                }
            }
        };
        let is_last = connection.is_excess
            || self.health.shutdown.is_cancelled()
            || matches!(
                response.status(),
                StatusCode::REQUEST_TIMEOUT | StatusCode::PAYLOAD_TOO_LARGE
            );
        let headers = response.headers_mut();
        let mut id = HeaderValue::try_from(id.to_string()).expect("the id is hexadecimal");
        // This keeps it out of the HPACK table, where it would only lengthen every search.
        id.set_sensitive(true);
        headers.insert("x-request-id", id);
        if is_last {
            headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }

    fn answer_query(&self, route: Route<'_>, headers: &HeaderMap) -> Result<Value, ApiError> {
        if let Route::Health = route {
            return match (
                self.health.is_healthy(),
                self.health.shutdown.is_cancelled(),
            ) {
                (true, _) => Ok(json!({"status": "ok"})),
                (false, true) => Err(Refusal::Draining.into()),
                (false, false) => Err(Refusal::Unavailable.into()),
            };
        }
        self.authenticate_tenant(headers)?;
        let model = &self.config.model;
        let description = json!({
            "id": model.name,
            "object": "model",
            "created": self.started_at,
            "owned_by": "kvfleet",
            "max_model_len": model.context_limit,
            "kvfleet": model,
        });
        match route {
            Route::Model(name) if name == model.name => Ok(description),
            Route::Model(name) => Err(ApiError::reject_model(name, &model.name)),
            _ => Ok(json!({"object": "list", "data": [description]})),
        }
    }

    pub(super) fn authenticate_tenant(&self, headers: &HeaderMap) -> Result<&str, ApiError> {
        let key = headers
            .get(header::AUTHORIZATION)
            .and_then(|value| value.to_str().ok()?.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .map(|(_, key)| key.trim_start());
        kvfleet_transport::find_tenant(&self.config.security.api_keys, key).ok_or_else(|| {
            let message = "the `Authorization` header must be `Bearer` and a valid API key";
            ApiError::reject(StatusCode::UNAUTHORIZED, "invalid_api_key", message)
        })
    }
}

enum RouteError {
    UnknownPath,
    WrongMethod { allowed_methods: &'static str },
}

impl RouteError {
    fn build_response(self, method: &Method, path: &str) -> Response {
        match self {
            Self::UnknownPath => build_error_response(&ApiError::reject(
                StatusCode::NOT_FOUND,
                "route_not_found",
                format!("the path {path:?} does not exist"),
            )),
            Self::WrongMethod { allowed_methods } => {
                let mut response = build_error_response(&ApiError::reject(
                    StatusCode::METHOD_NOT_ALLOWED,
                    "method_not_allowed",
                    format!("the path {path:?} takes {allowed_methods}, not {method}"),
                ));
                let allowed_methods = HeaderValue::from_static(allowed_methods);
                (response.headers_mut()).insert(header::ALLOW, allowed_methods);
                response
            }
        }
    }
}

fn find_route<'a>(method: &Method, path: &'a str) -> Result<Route<'a>, RouteError> {
    let route = match path {
        "/v1/completions" => Route::Completion(Api::Completions),
        "/v1/chat/completions" => Route::Completion(Api::Chat),
        "/health" => Route::Health,
        "/v1/models" => Route::ModelList,
        _ => Route::Model((path.strip_prefix("/v1/models/")).ok_or(RouteError::UnknownPath)?),
    };
    let (is_allowed, allowed_methods) = match route {
        Route::Completion(_) => (method == Method::POST, "POST"),
        _ => (method == Method::GET || method == Method::HEAD, "GET, HEAD"),
    };
    (is_allowed.then_some(route)).ok_or(RouteError::WrongMethod { allowed_methods })
}
