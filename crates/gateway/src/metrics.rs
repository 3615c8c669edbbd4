//! The Prometheus metrics of a gateway.

use std::sync::atomic::Ordering;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::{Metric, Registry, Unit};

use crate::monitoring::TenantMetrics;
use crate::requests::RequestManager;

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
    pub prompt_tokens: Counter,
    pub cached_tokens: Counter,
    pub output_tokens: Counter,
    pub estimated_requests: Counter,
    pub connections: Gauge,
    pub active_requests: Gauge,
    pub body_bytes: Gauge,
    pub open_requests: Gauge,
    pub connected_workers: Gauge,
    pub ready: Gauge,
    /// 0 until a scheduler has reported it.
    pub max_context_tokens: Gauge,
    pub tenants: TenantMetrics,
    pub has_credit: Gauge,
    credited_requests: Counter,
    pub withdrawn: Gauge,
    hedges: Counter,
    failed_reservations: Counter,
    migrations: Counter,
    worker_failures: Counter,
}

impl Metrics {
    pub fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("kvfleet_gateway");
        let mut add_histogram = |name, help, buckets: &[f64]| {
            let histogram = Histogram::new(buckets.iter().copied());
            registry.register_with_unit(name, help, Unit::Seconds, histogram.clone());
            histogram
        };
        Self {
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
                "Time from arrival to the first token",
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
            connections: add_metric(registry, "connections", "Open client connections"),
            active_requests: add_metric(
                registry,
                "active_requests",
                "Completion requests between their headers and the end of their response",
            ),
            body_bytes: add_metric(
                registry,
                "body_bytes",
                "Memory charged to gateway.body_memory_limit",
            ),
            open_requests: add_metric(
                registry,
                "open_requests",
                "Submitted requests without an outcome",
            ),
            connected_workers: add_metric(
                registry,
                "connected_workers",
                "Workers with a control connection",
            ),
            tenants: TenantMetrics::new(registry),
            max_context_tokens: add_metric(
                registry,
                "max_context_tokens",
                "The most tokens of one request that the workers can hold",
            ),
            ready: add_metric(
                registry,
                "ready",
                "1 if a scheduler and the workers are reachable",
            ),
            has_credit: add_metric(
                registry,
                "has_credit",
                "1 if a request can be admitted before its plan arrives",
            ),
            credited_requests: add_metric(
                registry,
                "credited_requests",
                "Requests admitted on credit",
            ),
            withdrawn: add_metric(
                registry,
                "withdrawn",
                "1 while /health fails because this gateway cannot keep up",
            ),
            hedges: add_metric(
                registry,
                "hedges",
                "Plan requests repeated to another scheduler",
            ),
            failed_reservations: add_metric(
                registry,
                "failed_reservations",
                "Reservations that a worker rejected or did not answer",
            ),
            migrations: add_metric(
                registry,
                "migrations",
                "Started requests that moved to other workers",
            ),
            worker_failures: add_metric(
                registry,
                "worker_failures",
                "Workers lost while they had requests",
            ),
        }
    }

    pub fn record_outcome(&self, outcome: &'static str, reason: &'static str) {
        self.requests
            .get_or_create(&[("outcome", outcome), ("reason", reason)])
            .inc();
    }

    pub fn record_manager_state<C>(
        &self,
        now: kvfleet_protocol::Timestamp,
        manager: &RequestManager<C>,
    ) {
        let counters = manager.get_counters();
        for (counter, total) in [
            (&self.credited_requests, counters.credited_count),
            (&self.hedges, counters.hedge_count),
            (&self.failed_reservations, counters.failed_reservation_count),
            (&self.migrations, counters.migration_count),
            (&self.worker_failures, counters.worker_failure_count),
        ] {
            counter.inner().store(total, Ordering::Relaxed);
        }
        let state = manager.get_state();
        self.open_requests.set(state.open_request_count as i64);
        self.connected_workers
            .set(state.connected_worker_count as i64);
        if let Some(token_count) = manager.get_max_context_tokens() {
            self.max_context_tokens.set(token_count.into());
        }
        self.ready.set(manager.is_ready().into());
        self.has_credit.set(manager.has_credit(now).into());
    }
}

pub(crate) fn add_metric<M: Metric + Clone + Default>(
    registry: &mut Registry,
    name: &str,
    help: &str,
) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

/// Adds 1 to a gauge until it is dropped.
pub(crate) struct GaugeGuard {
    gauge: Gauge,
    /// The gauge's value just after the addition.
    pub count: usize,
}

impl GaugeGuard {
    pub fn new(gauge: &Gauge) -> Self {
        Self {
            count: gauge.inc() as usize + 1,
            gauge: gauge.clone(),
        }
    }
}

impl Drop for GaugeGuard {
    fn drop(&mut self) {
        self.gauge.dec();
    }
}
