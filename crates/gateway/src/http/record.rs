//! Counts, logs and traces the one outcome of each completion request.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use http::HeaderMap;
use kvfleet_protocol::{Clock, RequestId, UsageRecord};
use kvfleet_transport::QuotaCharge;
use opentelemetry::KeyValue;
use opentelemetry::trace::{Span as _, Status};
use opentelemetry_sdk::trace::Span;

use super::meter::{MeterReading, RequestMeter};
use super::response::{JsonResponse, build_error_response, insert_duration_header};
use crate::answer::{Usage, get_finish_reason_name};
use crate::api::Api;
use crate::clock::to_unix_milliseconds;
use crate::error::{ApiError, ErrorKind};
use crate::metrics::Metrics;
use crate::monitoring::{CountGuard, RequestEnd, RequestLog, Tracer, UsageLog};
use crate::requests::Failure;
use crate::storage::ResponseId;

/// The headers in which a caller gives its own id of a request. OpenAI documents the second.
const CALLER_ID_HEADERS: [&str; 2] = ["x-request-id", "x-client-request-id"];
/// A longer id of a caller is not recorded.
const MAX_CALLER_ID_BYTES: usize = 512;

/// Where the outcomes of requests go.
pub(crate) struct RecordSinks {
    /// That of the state machine.
    pub clock: Clock,
    pub metrics: Arc<Metrics>,
    pub log: Arc<RequestLog>,
    pub usage_log: Option<UsageLog>,
    pub tracer: Option<Tracer>,
}

/// Names an answer across the requests that resume it.
#[derive(Clone, Copy)]
pub(super) struct AnswerId {
    pub first_request: RequestId,
    /// Present if a client can name `first_request`. It keeps different answers from sharing an id.
    pub request_digest: Option<u64>,
}

/// A request that is dropped without another outcome counts as cancelled.
pub(super) struct RequestRecord {
    pub id: RequestId,
    /// Absent while a gateway looks for a background response, which is no usage.
    pub answer_id: Option<AnswerId>,
    /// Present once the request is authenticated.
    pub tenant: Option<Box<str>>,
    /// The time of the last byte, or of the headers until then.
    pub arrived_at: Instant,
    pub admitted_after: Option<Duration>,
    pub prompt_tokens: u32,
    pub choice_count: Option<u32>,
    /// The tokens that a stream has written. They replace the meter's count.
    pub streamed_tokens: Option<u32>,
    pub meter: Arc<RequestMeter>,
    /// Counts the request against `gateway.max_connections`.
    pub permit: Option<QuotaCharge>,
    /// For [`crate::parsing::RequestOptions::count_list_bytes`].
    pub options_charge: Option<QuotaCharge>,
    /// They count the request as open, in the gateway and in its connection.
    active_guards: (CountGuard, Option<CountGuard>),
    api: Api,
    sinks: Arc<RecordSinks>,
    log_index: usize,
    span: Option<Box<Span>>,
    outcome: &'static str,
    reason: &'static str,
    message: Option<Box<str>>,
    /// Of a completed request: prompt, cached and output tokens.
    token_counts: Option<[u32; 3]>,
    has_usage_record: bool,
}

impl RequestRecord {
    /// Only a request with `headers` is traced.
    pub fn new(
        (id, api): (RequestId, Api),
        headers: Option<&HeaderMap>,
        sinks: Arc<RecordSinks>,
        active_guards: (CountGuard, Option<CountGuard>),
    ) -> Self {
        let caller_ids = headers.map(list_caller_ids).unwrap_or_default();
        for caller_id in &caller_ids {
            tracing::debug!(request_id = %id, ?caller_id, "request started");
        }
        let (span, span_parent) = (sinks.tracer.as_ref().zip(headers))
            .and_then(|(tracer, headers)| tracer.start_request(api.get_path(), headers))
            .unzip();
        Self {
            id,
            answer_id: headers.map(|_| AnswerId {
                first_request: id,
                request_digest: None,
            }),
            tenant: None,
            arrived_at: Instant::now(),
            admitted_after: None,
            prompt_tokens: 0,
            choice_count: None,
            streamed_tokens: None,
            meter: RequestMeter::new(span_parent),
            permit: None,
            options_charge: None,
            active_guards,
            api,
            log_index: sinks.log.record_start(id, &caller_ids),
            sinks,
            span: span.map(Box::new),
            outcome: "cancelled",
            reason: "disconnect",
            message: None,
            token_counts: None,
            has_usage_record: false,
        }
    }

    /// The request outlives its connection.
    pub fn release_connection(&mut self) {
        self.active_guards.1 = None;
    }

    /// Lets an operator look the request up by the id of its stored response.
    pub fn record_response_id(&self, id: ResponseId) {
        (self.sinks.log).record_response_id(self.log_index, &id.to_string());
    }

    /// Tells the schedulers that an interrupted request gets its outcome from this one.
    pub fn record_resumption(&self) {
        self.sinks.log.record_resumption();
    }

    pub fn has_usage_log(&self) -> bool {
        self.sinks.usage_log.is_some()
    }

    /// The answer's last byte must wait for the future, so that no kill loses its usage record.
    pub fn record_completion(&mut self, usage: Usage) -> impl Future<Output = ()> + use<> {
        (self.outcome, self.reason) = ("completed", get_finish_reason_name(usage.finish_reason));
        self.token_counts = Some([
            usage.prompt_tokens,
            usage.cached_tokens,
            usage.completion_tokens,
        ]);
        self.has_usage_record = true;
        self.write_usage_record()
    }

    /// Precedes the save of a response whose id the client has, since any gateway can serve it from then on. The
    /// record stands only if the gateway is killed before it has written the outcome.
    pub fn record_unsaved_answer(&mut self) -> impl Future<Output = ()> + use<> {
        let reason = std::mem::replace(&mut self.reason, UsageRecord::UNSAVED_REASON);
        let writing = self.write_usage_record();
        self.reason = reason;
        writing
    }

    fn write_usage_record(&self) -> impl Future<Output = ()> + use<> {
        let writing = (self.sinks.usage_log.as_ref()).and_then(|log| {
            let reading = self.meter.get_reading();
            Some(log.append_record(self.create_usage_record(&reading)?))
        });
        async { _ = OptionFuture::from(writing).await }
    }

    /// A request that has ended before its first token has used no tokens.
    fn create_usage_record(&self, reading: &MeterReading) -> Option<UsageRecord> {
        let AnswerId {
            first_request,
            request_digest,
        } = self.answer_id?;
        let output_tokens = self.streamed_tokens.unwrap_or(reading.output_tokens);
        let partial_counts = (reading.cached_tokens).map(|cached| {
            [
                self.prompt_tokens,
                cached.min(self.prompt_tokens),
                output_tokens,
            ]
        });
        let [prompt_tokens, cached_tokens, output_tokens] =
            self.token_counts.or(partial_counts).unwrap_or_default();
        let model = reading.model.as_ref().map(|(model, _)| &model.config.model);
        let admitted_after = self.admitted_after.or(reading.admitted_after);
        let to_milliseconds = |duration: Duration| duration.as_micros().div_ceil(1000) as u64;
        Some(UsageRecord {
            answer_id: match request_digest {
                Some(digest) => format!("{first_request}-{digest:016x}"),
                None => first_request.to_string(),
            },
            request_id: self.id.to_string(),
            gateway: (self.sinks.usage_log.as_ref())
                .map_or_else(String::new, |log| log.gateway_name.clone()),
            tenant: self.tenant.as_deref()?.into(),
            api: self.api.get_path().into(),
            model: model.map(|model| model.name.clone()),
            version: model
                .filter(|_| admitted_after.is_some())
                .and_then(|model| model.version.clone()),
            tier: reading.model.as_ref().map(|(_, tier)| tier.as_str().into()),
            choice_count: self.choice_count,
            outcome: self.outcome.into(),
            reason: self.reason.into(),
            prompt_tokens,
            cached_tokens,
            output_tokens,
            arrived_at_ms: to_unix_milliseconds(self.arrived_at),
            admitted_after_ms: admitted_after.map(to_milliseconds),
            first_token_after_ms: (reading.first_token_at)
                .map(|at| to_milliseconds(self.sinks.clock.to_instant(at) - self.arrived_at)),
            duration_ms: to_milliseconds(self.arrived_at.elapsed()),
        })
    }

    fn count_outcome(&self, reading: &MeterReading) {
        let metrics = &self.sinks.metrics;
        metrics.record_outcome(self.outcome, self.reason);
        if let Some(admitted_after) = self.admitted_after {
            (metrics.admission_seconds).observe(admitted_after.as_secs_f64());
        }
        if let Some(([prompt, cached, output], (model, _))) =
            self.token_counts.zip(reading.model.as_ref())
        {
            metrics.record_prompt(prompt, model.config.model.bytes_per_token);
            metrics.cached_tokens.inc_by(cached.into());
            metrics.output_tokens.inc_by(output.into());
        }
        if let Some(tenant) = self.tenant.as_ref().filter(|_| self.answer_id.is_some()) {
            (metrics.tenants).record_request(
                tenant,
                self.outcome,
                self.token_counts.unwrap_or_default(),
            );
        }
    }

    pub fn respond_with_error(&mut self, api: Api, error: &ApiError) -> JsonResponse {
        self.record_error(error);
        let mut response = build_error_response(api, error);
        if matches!(error.kind, ErrorKind::Refused(_)) {
            let refused_after = self.arrived_at.elapsed();
            insert_duration_header(response.headers_mut(), "x-refused-after-ms", refused_after);
        }
        response
    }

    pub fn record_error(&mut self, error: &ApiError) {
        self.reason = error.code;
        // The message of an invalid request may quote it.
        self.message = (error.kind != ErrorKind::Invalid).then(|| error.message.as_str().into());
        self.outcome = match error.kind {
            _ if error.is_failure(Failure::Superseded) || error.is_failure(Failure::Revoked) => {
                "cancelled"
            }
            ErrorKind::Invalid => "invalid",
            ErrorKind::Refused(_) => {
                self.sinks
                    .metrics
                    .refusal_seconds
                    .observe(self.arrived_at.elapsed().as_secs_f64());
                "refused"
            }
            ErrorKind::Failed => {
                tracing::warn!(request_id = %self.id, reason = error.code, "an admitted request failed");
                "failed"
            }
        };
    }
}

impl Drop for RequestRecord {
    fn drop(&mut self) {
        let reading = self.meter.take_reading();
        self.admitted_after = self.admitted_after.or(reading.admitted_after);
        self.count_outcome(&reading);
        let is_needed = self.span.is_some() || self.has_usage_log() && !self.has_usage_record;
        let usage = is_needed
            .then(|| self.create_usage_record(&reading))
            .flatten();
        if let Some(mut span) = self.span.take() {
            span.set_attribute(KeyValue::new("kvfleet.request_id", self.id.to_string()));
            span.set_attribute(KeyValue::new("kvfleet.outcome", self.outcome));
            span.set_attribute(KeyValue::new("kvfleet.reason", self.reason));
            span.set_attributes(usage.iter().flat_map(list_span_attributes));
            if matches!(self.outcome, "failed" | "refused") {
                span.set_status(Status::error(self.reason));
            }
        }
        if let Some((log, usage)) = self.sinks.usage_log.as_ref().zip(usage)
            && !self.has_usage_record
        {
            drop(log.append_record(usage));
        }
        let end = RequestEnd {
            outcome: self.outcome,
            reason: self.reason,
            message: self.message.take(),
            admitted_after: self.admitted_after,
            duration: self.arrived_at.elapsed(),
            token_counts: self.token_counts,
        };
        self.sinks.log.record_end(self.log_index, end);
        tracing::debug!(
            request_id = %self.id,
            outcome = self.outcome,
            reason = self.reason,
            admitted_after = ?self.admitted_after,
            duration = ?self.arrived_at.elapsed(),
            "request ended"
        );
    }
}

fn list_caller_ids(headers: &HeaderMap) -> Vec<&str> {
    (CALLER_ID_HEADERS.iter())
        .filter_map(|&name| str::from_utf8(headers.get(name)?.as_bytes()).ok())
        .filter(|id| id.len() <= MAX_CALLER_ID_BYTES)
        .collect()
}

/// The `gen_ai` names are those of OpenTelemetry's semantic conventions.
fn list_span_attributes(usage: &UsageRecord) -> impl Iterator<Item = KeyValue> {
    let model = (usage.model.clone()).map(|name| KeyValue::new("gen_ai.response.model", name));
    model.into_iter().chain([
        KeyValue::new("kvfleet.tenant", usage.tenant.clone()),
        KeyValue::new("kvfleet.cached_tokens", i64::from(usage.cached_tokens)),
        KeyValue::new("gen_ai.usage.input_tokens", i64::from(usage.prompt_tokens)),
        KeyValue::new("gen_ai.usage.output_tokens", i64::from(usage.output_tokens)),
    ])
}
