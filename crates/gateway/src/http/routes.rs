//! Routing, the checks of a request's headers, and the headers that every response has.

mod stored;

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use http::request::Parts;
use http::{HeaderMap, HeaderValue, Method, Request, StatusCode, Version, header};
use http_body_util::Either;
use hyper::body::Body;
use kvfleet_config::{Config, KeyAccess, Reloader};
use kvfleet_protocol::{RequestId, TenantId};
use kvfleet_transport::{QuotaCharge, TenantQuota};
use percent_encoding::percent_decode_str;
use serde_json::{Value, json};

use super::backlog::should_shed_request;
use super::body::{EncodedBody, RequestBody, discard_body};
use super::completion::{CompletionHandler, RequestHead, Response, check_body_size};
use super::connection_state::ConnectionState;
use super::deletion::{answer_cache_request, read_deletion_body};
use super::descriptor_limit::DescriptorLimit;
use super::record::{RecordSinks, RequestRecord};
use super::response::{JsonResponse, build_error_response, build_json_response};
use super::resumption::{Reattachment, ResumedVersion, parse_resumption};
use super::socket::BUFFER_BYTES;
use super::thread_share::{ReadShare, is_light_tenant};
use crate::api::{Api, Operation};
use crate::clock::LocalTime;
use crate::clock::get_unix_time;
use crate::credentials::CurrentCredentials;
use crate::error::ApiError;
use crate::monitoring::GatewayStatus;

/// The OpenAI and Anthropic SDKs send it. It is only a hint, so a value that is no count is ignored.
const RETRY_COUNT_HEADER: &str = "x-stainless-retry-count";
const TIMEOUT_HEADER: &str = "x-request-timeout-ms";
pub(crate) const MAX_TIMEOUT_MS: u64 = 7 * 24 * 3_600_000;

pub(crate) struct Router {
    config: Arc<Config>,
    credentials: CurrentCredentials,
    pub(super) status: Arc<GatewayStatus>,
    completions: Arc<CompletionHandler>,
    sinks: Arc<RecordSinks>,
    pub(super) descriptor_limit: DescriptorLimit,
    connection_quota: TenantQuota,
    request_quota: TenantQuota,
    next_request_id: AtomicU64,
    started_at: u64,
}

enum Route<'a> {
    Prompt(Api, Operation),
    StoredResponse(&'a str),
    Cancellation(&'a str),
    Cache,
    Health,
    ModelList,
    Model(Cow<'a, str>),
}

impl Router {
    pub fn new(
        config: Arc<Config>,
        credentials: CurrentCredentials,
        status: Arc<GatewayStatus>,
        completions: Arc<CompletionHandler>,
        sinks: Arc<RecordSinks>,
    ) -> Self {
        let (limit, api_keys) = (config.gateway.max_connections, &config.security.api_keys);
        let descriptor_limit = DescriptorLimit::new(limit);
        Self {
            connection_quota: TenantQuota::new(
                descriptor_limit.count_permits(0),
                api_keys,
                descriptor_limit.permit_count.clone(),
            ),
            descriptor_limit,
            request_quota: TenantQuota::new(limit, api_keys, Arc::default()),
            config,
            credentials,
            status,
            completions,
            sinks,
            next_request_id: AtomicU64::new(rand::random()),
            started_at: get_unix_time(),
        }
    }

    /// Makes the tenants' shares and limits follow each reloaded configuration.
    pub fn add_reload_hooks(&self, reloader: &Reloader) -> anyhow::Result<()> {
        self.connection_quota.add_reload_hook(reloader)?;
        self.request_quota.add_reload_hook(reloader)?;
        self.completions.submitter.add_reload_hook(reloader)?;
        self.completions.body_memory.add_reload_hooks(reloader)
    }

    pub(super) fn create_request_id(&self) -> RequestId {
        RequestId(self.next_request_id.fetch_add(1, Ordering::Relaxed))
    }

    /// Without API keys, the tenant of a connection is known before its first request.
    pub(super) fn charge_new_connection(&self, connection: &ConnectionState) {
        if let Some((tenant, _)) = self.credentials.borrow().api_keys.authenticate_key(None) {
            let _ = connection.acquire_permit(&self.connection_quota, tenant);
        }
    }

    pub(super) async fn handle_request(
        self: &Arc<Self>,
        request: Request<EncodedBody>,
        connection: &Arc<ConnectionState>,
    ) -> Response {
        let _counted = connection.count_request();
        connection.close_if_tenant_removed();
        let id = self.create_request_id();
        let (head, incoming) = request.into_parts();
        let incoming = RequestBody::new(incoming, connection.clone());
        let route = find_route(head.uri.path());
        let api = match route {
            Some(Route::Prompt(api, _)) => api,
            _ => Api::default(),
        };
        let respond = |result: Result<JsonResponse, ApiError>| {
            result
                .unwrap_or_else(|error| build_error_response(api, &error))
                .map(Either::Left)
        };
        let mut response = match check_method(&head.method, route) {
            _ if head.version == Version::HTTP_2 && count_header_bytes(&head) > BUFFER_BYTES => {
                drop(head);
                discard_body(incoming, &self.config.gateway).await;
                let status = StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE;
                let message = format!("the headers exceed the limit of {BUFFER_BYTES} bytes");
                respond(Err(ApiError::reject(status, "headers_too_large", message)))
            }
            Ok(Route::Prompt(_, Operation::Generate)) => {
                self.serve_completion(id, api, extract_headers(head), incoming, connection)
                    .await
            }
            Ok(Route::Prompt(_, operation)) => {
                let serving = self.serve_tokenizer_request(
                    (api, operation),
                    extract_headers(head),
                    incoming,
                    connection,
                );
                // Boxed, so that it does not enlarge the future of every request.
                respond(Box::pin(serving).await)
            }
            Ok(Route::Cache) => {
                respond(self.serve_cache_request(&head, incoming, connection).await)
            }
            route => {
                discard_body(incoming, &self.config.gateway).await;
                match route {
                    Ok(Route::StoredResponse(id) | Route::Cancellation(id)) => {
                        let serving = Box::pin(self.serve_stored_response(id, &head, connection));
                        serving.await.unwrap_or_else(|error| respond(Err(error)))
                    }
                    Ok(route) => respond(self.answer_query(route, &head)),
                    Err(error) => error.build_response(api, &head).map(Either::Left),
                }
            }
        };
        if let Either::Right(stream) = response.body_mut() {
            stream.count_relay(|| connection.count_request());
        }
        let is_last = connection.closing.is_cancelled()
            || self.status.is_draining()
            || self.status.is_withdrawn()
            || matches!(
                response.status(),
                StatusCode::REQUEST_TIMEOUT | StatusCode::PAYLOAD_TOO_LARGE
            );
        let headers = response.headers_mut();
        let mut id = HeaderValue::try_from(id.to_string()).expect("the id is hexadecimal");
        // This keeps it out of the HPACK table, where it would only lengthen every search.
        id.set_sensitive(true);
        if api == Api::Messages {
            headers.insert("request-id", id.clone());
        }
        headers.insert("x-request-id", id);
        if is_last {
            headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }

    async fn serve_completion(
        &self,
        id: RequestId,
        api: Api,
        headers: HeaderMap,
        mut incoming: RequestBody,
        connection: &ConnectionState,
    ) -> Response {
        let mut record = RequestRecord::new(
            (id, api),
            Some(&headers),
            self.sinks.clone(),
            (
                self.status.active_requests.create_guard(),
                Some(connection.count_request()),
            ),
        );
        let socket = &connection.socket;
        let head = self.authenticate_tenant(&headers).and_then(|(tenant, _)| {
            record.tenant = Some(tenant.as_str().into());
            let (route, permit) = ((api, Operation::Generate), &mut record.permit);
            self.check_head(route, tenant, headers, &mut incoming, connection, permit)
        });
        match head {
            Ok(head) => {
                (self
                    .completions
                    .serve_request(head, incoming, socket, record))
                .await
            }
            Err(error) => {
                discard_body(incoming, &self.config.gateway).await;
                let now = Instant::now();
                record.arrived_at = now - socket.get_wait(now);
                record.respond_with_error(api, &error).map(Either::Left)
            }
        }
    }

    async fn serve_tokenizer_request(
        &self,
        route: (Api, Operation),
        headers: HeaderMap,
        mut incoming: RequestBody,
        connection: &ConnectionState,
    ) -> Result<JsonResponse, ApiError> {
        let (_counted, mut permit) = (self.status.active_requests.create_guard(), None);
        let head = self.authenticate_tenant(&headers).and_then(|(tenant, _)| {
            self.check_head(
                route,
                tenant,
                headers,
                &mut incoming,
                connection,
                &mut permit,
            )
        });
        match head {
            Ok(head) => {
                self.completions
                    .serve_tokenizer_request(head, incoming, &connection.socket)
                    .await
            }
            Err(error) => {
                discard_body(incoming, &self.config.gateway).await;
                Err(error)
            }
        }
    }

    /// Takes `headers` by value, since they refer to the connection's read buffer.
    fn check_head(
        &self,
        (api, operation): (Api, Operation),
        tenant: String,
        headers: HeaderMap,
        incoming: &mut RequestBody,
        connection: &ConnectionState,
        permit: &mut Option<QuotaCharge>,
    ) -> Result<RequestHead, ApiError> {
        let has_several_tenants = self.completions.body_memory.has_several_tenants();
        let tenant_id = has_several_tenants.then(|| TenantId::from_name(&tenant));
        incoming.share = tenant_id.map(ReadShare::new);
        let timeout = headers.get(TIMEOUT_HEADER).map(parse_timeout).transpose()?;
        let resumption = parse_resumption(&headers)?;
        let reattachment = Reattachment::parse(&headers)?;
        incoming.select_decoder(&headers, self.config.gateway.max_body_size.as_u64())?;
        *permit = Some(self.acquire_request_permit(connection, &tenant)?);
        // This precedes the refusal for CPU time, which asks the client to send the body again.
        check_body_size(&self.config.gateway, incoming.size_hint().lower())?;
        let now = Instant::now();
        let has_credit = self.status.get_manager_status().has_credit;
        let is_exempt = || tenant_id.is_some_and(|tenant| is_light_tenant(now, tenant));
        if should_shed_request(now, connection.socket.get_wait(now), has_credit, is_exempt) {
            return Err(ApiError::refuse_for_cpu());
        }
        Ok(RequestHead {
            api,
            operation,
            tenant,
            timeout,
            resumption,
            resumed_version: ResumedVersion::parse(&headers),
            retry_count: (headers.get(RETRY_COUNT_HEADER))
                .and_then(|value| value.to_str().ok()?.parse().ok()),
            deletion_batch_count: match resumption.is_some() || reattachment.is_some() {
                true => 0,
                false => self
                    .completions
                    .submitter
                    .tokenizers
                    .count_deletion_batches(),
            },
            template_time: match &reattachment {
                Some(reattachment) => reattachment.last_event_id.get_template_time(),
                None => LocalTime::get_current(),
            },
            reattachment,
        })
    }

    fn acquire_request_permit(
        &self,
        connection: &ConnectionState,
        tenant: &str,
    ) -> Result<QuotaCharge, ApiError> {
        (connection.acquire_permit(&self.connection_quota, tenant))
            .inspect_err(|_| connection.closing.cancel())
            .and_then(|()| self.request_quota.acquire_unit(tenant))
            .map_err(|error| ApiError::refuse_for_quota(error, "gateway.max_connections"))
    }

    async fn serve_cache_request(
        &self,
        head: &Parts,
        mut incoming: RequestBody,
        connection: &ConnectionState,
    ) -> Result<JsonResponse, ApiError> {
        let _counted = self.status.active_requests.create_guard();
        let (timeout, memory) = (
            self.config.gateway.client_timeout,
            &self.completions.body_memory,
        );
        let request = async {
            let (tenant, access) = self.authenticate_tenant(&head.headers)?;
            require_full_access(access, "use /v1/cache")?;
            let permit = self.acquire_request_permit(connection, &tenant)?;
            let mut charge = memory.create_charge(&tenant);
            let body =
                read_deletion_body(head, &mut incoming, timeout, memory, &mut charge).await?;
            Ok::<_, ApiError>((tenant, body, [permit, charge]))
        };
        let request = request.await;
        discard_body(incoming, &self.config.gateway).await;
        let (tenant, body, _charges) = request?;
        answer_cache_request(&self.completions.submitter, &tenant, head, &body).await
    }

    fn answer_query(&self, route: Route<'_>, head: &Parts) -> Result<JsonResponse, ApiError> {
        let respond = |value: Value| Ok(build_json_response(value.to_string().into()));
        if let Route::Health = route {
            self.status.check_health()?;
            return respond(json!({"status": "ok"}));
        }
        self.authenticate_tenant(&head.headers)?;
        let catalog = self.completions.get_catalog();
        let describe_model = |name: &str| {
            let versions = catalog.resolve_name(Some(name))?;
            let limits = (versions.iter()).map(|model| self.completions.get_context_limit(model));
            let sections = Vec::from_iter(versions.iter().map(|model| &model.config.model));
            Ok::<_, ApiError>(json!({
                "id": name,
                "object": "model",
                "created": self.started_at,
                "owned_by": "kvfleet",
                "parent": versions[0].parent,
                "max_model_len": limits.min(),
                "kvfleet": sections[0],
                "kvfleet_versions": sections,
            }))
        };
        if let Route::Model(name) = &route {
            return respond(describe_model(name)?);
        }
        let models = catalog.list_names().into_iter().map(describe_model);
        respond(json!({"object": "list", "data": models.collect::<Result<Vec<_>, _>>()?}))
    }

    fn authenticate_tenant(&self, headers: &HeaderMap) -> Result<(String, KeyAccess), ApiError> {
        let key = headers
            .get(header::AUTHORIZATION)
            .and_then(|value| value.to_str().ok()?.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .map(|(_, key)| key.trim_start());
        let anthropic_key = headers
            .get("x-api-key")
            .and_then(|value| value.to_str().ok());
        let credentials = self.credentials.borrow();
        [key, anthropic_key]
            .into_iter()
            .find_map(|key| credentials.api_keys.authenticate_key(key))
            .map(|(tenant, access)| (tenant.to_owned(), access))
            .ok_or_else(|| {
                let message = "a valid API key must follow `Authorization: Bearer` or `x-api-key:`";
                ApiError::reject(StatusCode::UNAUTHORIZED, "invalid_api_key", message)
            })
    }
}

/// Drops the URI, which would keep a read buffer allocated for as long as the request is open.
fn extract_headers(head: Parts) -> HeaderMap {
    head.headers
}

fn require_full_access(access: KeyAccess, action: &str) -> Result<(), ApiError> {
    match access {
        KeyAccess::Full => Ok(()),
        KeyAccess::Inference => Err(ApiError::reject(
            StatusCode::FORBIDDEN,
            "permission_denied",
            format!("the API key is limited to inference, so it cannot {action}"),
        )),
    }
}

enum RouteError {
    UnknownPath,
    WrongMethod { allowed_methods: &'static str },
}

impl RouteError {
    fn build_response(self, api: Api, head: &Parts) -> JsonResponse {
        let (method, path) = (&head.method, head.uri.path());
        match self {
            Self::UnknownPath => build_error_response(
                api,
                &ApiError::reject(
                    StatusCode::NOT_FOUND,
                    "route_not_found",
                    format!("the path {path:?} does not exist"),
                ),
            ),
            Self::WrongMethod { allowed_methods } => {
                let mut response = build_error_response(
                    api,
                    &ApiError::reject(
                        StatusCode::METHOD_NOT_ALLOWED,
                        "method_not_allowed",
                        format!("the path {path:?} takes {allowed_methods}, not {method}"),
                    ),
                );
                let allowed_methods = HeaderValue::from_static(allowed_methods);
                (response.headers_mut()).insert(header::ALLOW, allowed_methods);
                response
            }
        }
    }
}

fn find_route(path: &str) -> Option<Route<'_>> {
    Some(match path {
        "/v1/completions" => Route::Prompt(Api::Completions, Operation::Generate),
        "/v1/chat/completions" => Route::Prompt(Api::Chat, Operation::Generate),
        "/v1/responses" => Route::Prompt(Api::Responses, Operation::Generate),
        "/v1/responses/input_tokens" => Route::Prompt(Api::Responses, Operation::CountTokens),
        "/v1/messages" => Route::Prompt(Api::Messages, Operation::Generate),
        "/v1/messages/count_tokens" => Route::Prompt(Api::Messages, Operation::CountTokens),
        "/tokenize" => Route::Prompt(Api::Completions, Operation::Tokenize),
        "/detokenize" => Route::Prompt(Api::Completions, Operation::Detokenize),
        "/v1/cache" => Route::Cache,
        "/health" => Route::Health,
        "/v1/models" => Route::ModelList,
        _ if let Some(id) = path.strip_prefix("/v1/responses/")
            && let Some(id) = id.strip_suffix("/cancel") =>
        {
            Route::Cancellation(id)
        }
        _ if let Some(id) = path.strip_prefix("/v1/responses/")
            && !id.contains('/') =>
        {
            Route::StoredResponse(id)
        }
        _ => {
            Route::Model(percent_decode_str(path.strip_prefix("/v1/models/")?).decode_utf8_lossy())
        }
    })
}

fn check_method<'a>(method: &Method, route: Option<Route<'a>>) -> Result<Route<'a>, RouteError> {
    let route = route.ok_or(RouteError::UnknownPath)?;
    let (is_allowed, allowed_methods) = match route {
        Route::Prompt(..) | Route::Cancellation(_) => (method == Method::POST, "POST"),
        Route::Cache | Route::StoredResponse(_) => (
            method == Method::DELETE || method == Method::GET,
            "DELETE, GET",
        ),
        _ => (method == Method::GET || method == Method::HEAD, "GET, HEAD"),
    };
    (is_allowed.then_some(route)).ok_or(RouteError::WrongMethod { allowed_methods })
}

fn count_header_bytes(head: &Parts) -> usize {
    /// From RFC 9113, section 6.5.2.
    const FIELD_OVERHEAD_BYTES: usize = 32;
    let field_bytes = (head.headers.iter())
        .map(|(name, value)| name.as_str().len() + value.len() + FIELD_OVERHEAD_BYTES);
    field_bytes.sum::<usize>()
        + head.uri.authority().map_or(0, |host| host.as_str().len())
        + head
            .uri
            .path_and_query()
            .map_or(0, |path| path.as_str().len())
}

fn parse_timeout(value: &HeaderValue) -> Result<Duration, ApiError> {
    let milliseconds = value.to_str().ok().and_then(|text| text.parse().ok());
    match milliseconds {
        Some(milliseconds @ 1..=MAX_TIMEOUT_MS) => Ok(Duration::from_millis(milliseconds)),
        _ => Err(ApiError::reject_value(format!(
            "`{TIMEOUT_HEADER}` is {value:?}, but must be an integer from 1 to {MAX_TIMEOUT_MS}"
        ))),
    }
}
