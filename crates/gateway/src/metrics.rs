//! The Prometheus metrics of a gateway.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::{Metric, Registry, Unit};

use crate::monitoring::{GatewayStatus, TenantMetrics};
use crate::requests::{ManagerStatus, Refusal, RequestCounters};

const ADMISSION_BUCKETS: [f64; 10] = [
    0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.03, 0.04, 0.05, 0.1,
];
const FIRST_TOKEN_BUCKETS: [f64; 13] = [
    0.025, 0.05, 0.1, 0.2, 0.3, 0.5, 0.7, 1.0, 1.5, 2.0, 3.0, 5.0, 10.0,
];

/// The labels `outcome` and `reason`.
type OutcomeLabels = [(&'static str, &'static str); 2];

pub(crate) struct Metrics {
    requests: Family<OutcomeLabels, Counter>,
    pub admission_seconds: Histogram,
    pub refusal_seconds: Histogram,
    pub first_token_seconds: Histogram,
    prompt_tokens: Counter,
    prompt_kv_bytes: Counter,
    pub cached_tokens: Counter,
    pub output_tokens: Counter,
    pub estimated_requests: Counter,
    pub dropped_usage_records: Counter,
    pub tenants: TenantMetrics,
}

impl Metrics {
    pub fn new(registry: &mut Registry, status: Arc<GatewayStatus>) -> Self {
        let registry = registry.sub_registry_with_prefix("kvfleet_gateway");
        registry.register_collector(Box::new(StatusCollector(status)));
        let mut add_histogram = |name, help, buckets: &[f64]| {
            let histogram = Histogram::new(buckets.iter().copied());
            registry.register_with_unit(name, help, Unit::Seconds, histogram.clone());
            histogram
        };
        let metrics = Self {
            admission_seconds: add_histogram(
                "admission",
                "Time from arrival to admission",
                &ADMISSION_BUCKETS,
            ),
            refusal_seconds: add_histogram(
                "refusal",
                "Time from arrival to refusal",
                &ADMISSION_BUCKETS,
            ),
            first_token_seconds: add_histogram(
                "first_token",
                "Time from arrival to the first token, without flex requests",
                &FIRST_TOKEN_BUCKETS,
            ),
            requests: add_metric(
                registry,
                "requests",
                "Completion requests by outcome and reason",
            ),
            prompt_tokens: add_metric(
                registry,
                "prompt_tokens",
                "Prompt tokens of completed requests",
            ),
            prompt_kv_bytes: add_metric(
                registry,
                "prompt_kv_bytes",
                "KV bytes of the prompts of completed requests",
            ),
            cached_tokens: add_metric(
                registry,
                "cached_tokens",
                "Prompt tokens of completed requests that were not computed",
            ),
            output_tokens: add_metric(
                registry,
                "output_tokens",
                "Output tokens of completed requests",
            ),
            estimated_requests: add_metric(
                registry,
                "estimated_requests",
                "Requests submitted on an estimate of their length",
            ),
            dropped_usage_records: add_metric(
                registry,
                "dropped_usage_records",
                "Usage records that gateway.usage_log did not take in time",
            ),
            tenants: TenantMetrics::default(),
        };
        registry.register_collector(Box::new(metrics.tenants.clone()));
        // Prometheus's `rate` misses the first increments of a series that does not start at 0.
        for code in Refusal::iter_codes() {
            drop((metrics.requests).get_or_create(&[("outcome", "refused"), ("reason", code)]));
        }
        metrics
    }

    pub fn record_prompt(&self, token_count: u32, bytes_per_token: u32) {
        self.prompt_tokens.inc_by(token_count.into());
        (self.prompt_kv_bytes).inc_by(u64::from(token_count) * u64::from(bytes_per_token));
    }

    pub fn record_outcome(&self, outcome: &'static str, reason: &'static str) {
        self.requests
            .get_or_create(&[("outcome", outcome), ("reason", reason)])
            .inc();
    }
}

/// A metric's name, its help text, and how to read it.
type StatusMetric<T> = (&'static str, &'static str, fn(&T) -> u64);

#[rustfmt::skip]
const HTTP_GAUGES: [StatusMetric<GatewayStatus>; 4] = [
    ("connections", "Open client connections.", |status| status.connections.get_count() as u64),
    ("active_requests", "Completion and cache requests between their headers and the end of their response.",
        |status| status.active_requests.get_count() as u64),
    ("body_bytes", "Memory charged to gateway.body_memory_limit.",
        |status| status.body_bytes.load(Ordering::Relaxed) as u64),
    ("withdrawn", "1 while /health fails because this gateway cannot keep up.",
        |status| status.is_withdrawn().into()),
];

#[rustfmt::skip]
const MANAGER_GAUGES: [StatusMetric<ManagerStatus>; 6] = [
    ("waiting_flex_requests", "Admitted flex requests that wait for spare capacity.",
        |manager| manager.waiting_flex_count as u64),
    ("open_requests", "Submitted requests without an outcome.",
        |manager| manager.state.open_request_count),
    ("connected_workers", "Workers with a control connection.",
        |manager| manager.state.connected_worker_count),
    ("max_context_tokens", "The most tokens of one request that the workers can hold.",
        |manager| manager.max_context_tokens.into()),
    ("ready", "1 if a scheduler and the workers are reachable.", |manager| manager.is_ready.into()),
    ("has_credit", "1 if a request can be admitted before its plan arrives.",
        |manager| manager.has_credit.into()),
];

#[rustfmt::skip]
const REQUEST_COUNTERS: [StatusMetric<RequestCounters>; 8] = [
    ("credited_requests", "Requests admitted on credit.", |counters| counters.credited_count),
    ("hedges", "Plan requests repeated to another scheduler.", |counters| counters.hedge_count),
    ("failed_reservations", "Reservations that a worker rejected or did not answer.",
        |counters| counters.failed_reservation_count),
    ("migrations", "Started requests that moved to other workers.",
        |counters| counters.migration_count),
    ("flex_preemptions", "Migrations of flex requests that yielded their memory.",
        |counters| counters.preemption_count),
    ("resumed_prefill_tokens", "Tokens that were planned to be computed again, for answers that had begun.",
        |counters| counters.resumed_prefill_tokens),
    ("attachments", "Requests that attached to the lease of an earlier one's answer.",
        |counters| counters.attachment_count),
    ("worker_failures", "Workers lost while they had requests.",
        |counters| counters.worker_failure_count),
];

/// Reads the status at each scrape.
#[derive(Debug)]
struct StatusCollector(Arc<GatewayStatus>);

impl Collector for StatusCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let manager = self.0.get_manager_status();
        let http_gauges = HTTP_GAUGES.map(|(name, help, read)| (name, help, read(&self.0)));
        let manager_gauges = MANAGER_GAUGES.map(|(name, help, read)| (name, help, read(&manager)));
        for (name, help, value) in http_gauges.into_iter().chain(manager_gauges) {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(value as i64).encode(metric)?;
        }
        for (name, help, read) in REQUEST_COUNTERS {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            ConstCounter::new(read(&manager.counters)).encode(metric)?;
        }
        Ok(())
    }
}

fn add_metric<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}
