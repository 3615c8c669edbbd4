//! Counts and logs the one outcome of each completion request.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfleet_protocol::RequestId;
use kvfleet_transport::QuotaCharge;

use super::response::{JsonResponse, build_error_response, insert_duration_header};
use crate::answer::{Usage, get_finish_reason_name};
use crate::api::Api;
use crate::error::{ApiError, ErrorKind};
use crate::metrics::Metrics;
use crate::monitoring::{CountGuard, RequestEnd, RequestLog, TenantCounters};
use crate::requests::Failure;

/// A request that is dropped without another outcome counts as cancelled.
pub(super) struct RequestRecord {
    pub id: RequestId,
    /// The time of the last byte, or of the headers until then.
    pub arrived_at: Instant,
    pub admitted_after: Option<Duration>,
    /// That of the model that answers.
    pub bytes_per_token: u32,
    /// Counts the request against `gateway.max_connections`.
    pub permit: Option<QuotaCharge>,
    /// They count the request as open, in the gateway and in its connection.
    active_guards: (CountGuard, Option<CountGuard>),
    metrics: Arc<Metrics>,
    log: Arc<RequestLog>,
    log_index: usize,
    tenant_counters: Option<TenantCounters>,
    outcome: &'static str,
    reason: &'static str,
    message: Option<Box<str>>,
    token_counts: Option<[u32; 3]>,
}

impl RequestRecord {
    pub fn new(
        id: RequestId,
        caller_ids: &[&str],
        log: Arc<RequestLog>,
        metrics: Arc<Metrics>,
        active_guards: (CountGuard, Option<CountGuard>),
    ) -> Self {
        for caller_id in caller_ids {
            tracing::debug!(request_id = %id, ?caller_id, "request started");
        }
        Self {
            id,
            arrived_at: Instant::now(),
            admitted_after: None,
            bytes_per_token: 0,
            permit: None,
            active_guards,
            metrics,
            log_index: log.record_start(id, caller_ids),
            log,
            outcome: "cancelled",
            reason: "disconnect",
            message: None,
            tenant_counters: None,
            token_counts: None,
        }
    }

    /// The request outlives its connection.
    pub fn release_connection(&mut self) {
        self.active_guards.1 = None;
    }

    pub fn set_tenant(&mut self, tenant: &str) {
        self.tenant_counters = Some(self.metrics.tenants.get_counters(tenant));
    }

    pub fn record_completion(&mut self, usage: Usage) {
        if let Some(counters) = &self.tenant_counters {
            counters.prompt_tokens.inc_by(usage.prompt_tokens.into());
            counters.cached_tokens.inc_by(usage.cached_tokens.into());
        }
        (self.outcome, self.reason) = ("completed", get_finish_reason_name(usage.finish_reason));
        self.token_counts = Some([
            usage.prompt_tokens,
            usage.cached_tokens,
            usage.completion_tokens,
        ]);
        self.metrics
            .record_prompt(usage.prompt_tokens, self.bytes_per_token);
        self.metrics
            .cached_tokens
            .inc_by(usage.cached_tokens.into());
        self.metrics
            .output_tokens
            .inc_by(usage.completion_tokens.into());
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
                if let Some(counters) = &self.tenant_counters {
                    counters.refusals.inc();
                }
                self.metrics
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
        self.metrics.record_outcome(self.outcome, self.reason);
        let end = RequestEnd {
            outcome: self.outcome,
            reason: self.reason,
            message: self.message.take(),
            admitted_after: self.admitted_after,
            duration: self.arrived_at.elapsed(),
            token_counts: self.token_counts,
        };
        self.log.record_end(self.log_index, end);
        if let Some(admitted_after) = self.admitted_after {
            self.metrics
                .admission_seconds
                .observe(admitted_after.as_secs_f64());
        }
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
