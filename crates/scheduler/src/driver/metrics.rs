//! The scheduler's Prometheus metrics.

use std::time::Duration;

use kvfleet_protocol::RefusalReason;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use tokio::sync::watch;

use crate::planner::PlannerTask;
use crate::state_machine::Disposition;
use crate::status::{Overview, PredictionErrors};

const DURATION_BUCKETS: [f64; 16] = [
    5e-6, 1e-5, 1.5e-5, 2e-5, 3e-5, 4e-5, 5e-5, 6e-5, 8e-5, 1e-4, 2e-4, 5e-4, 1e-3, 2e-3, 5e-3,
    2e-2,
];
const WAIT_BUCKETS: [f64; 10] = [1e-3, 5e-3, 0.02, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0];

/// What the decision thread updates for each plan request.
pub(super) struct DecisionMetrics {
    decisions: Family<[(&'static str, &'static str); 1], Counter>,
    /// A series of `decisions`, which would take a lock and a hash to find.
    placements: Counter,
    expirations: Counter,
    durations: Histogram,
    background_durations: Histogram,
    report_waits: Histogram,
}

impl DecisionMetrics {
    /// Also registers the metrics that are read from `overview`.
    pub fn register(registry: &mut Registry, overview: watch::Receiver<Overview>) -> Self {
        let decisions = Family::<_, Counter>::default();
        let metrics = Self {
            placements: decisions.get_or_create_owned(&[("result", "placed")]),
            decisions,
            expirations: Counter::default(),
            durations: Histogram::new(DURATION_BUCKETS),
            background_durations: Histogram::new(DURATION_BUCKETS),
            report_waits: Histogram::new(WAIT_BUCKETS),
        };
        let registry = registry.sub_registry_with_prefix("kvfleet_scheduler");
        registry.register(
            "decisions",
            "Plan requests by result",
            metrics.decisions.clone(),
        );
        registry.register(
            "expired_requests",
            "Plan requests that were cancelled or timed out before their decision",
            metrics.expirations.clone(),
        );
        registry.register(
            "decision_duration_seconds",
            "Time that the planner spent on one plan request",
            metrics.durations.clone(),
        );
        registry.register(
            "background_duration_seconds",
            "Time that the decision thread spent on one slice of periodic work",
            metrics.background_durations.clone(),
        );
        registry.register(
            "report_wait_duration_seconds",
            "Time that a worker's message waited for the decision thread",
            metrics.report_waits.clone(),
        );
        registry.register_collector(Box::new(OverviewCollector(overview)));
        metrics
    }

    pub fn record_background_duration(&self, duration: Duration) {
        self.background_durations.observe(duration.as_secs_f64());
    }

    pub fn record_report_wait(&self, duration: Duration) {
        self.report_waits.observe(duration.as_secs_f64());
    }

    pub fn record_disposition(&self, disposition: Disposition) {
        match disposition {
            Disposition::Decide => {}
            Disposition::Refuse(reason) => self.record_refusal(reason),
            Disposition::Expire => _ = self.expirations.inc(),
        }
    }

    pub fn record_decisions(&self, executed_tasks: &[PlannerTask]) {
        for task in executed_tasks {
            if let PlannerTask::Decide(_, decision) = task {
                self.durations.observe(decision.duration.as_secs_f64());
                match decision.result {
                    Ok(_) => _ = self.placements.inc(),
                    Err(reason) => self.record_refusal(reason),
                }
            }
        }
    }

    fn record_refusal(&self, reason: RefusalReason) {
        (self.decisions.get_or_create(&[("result", reason.as_str())])).inc();
    }
}

#[derive(Debug)]
struct OverviewCollector(watch::Receiver<Overview>);

impl Collector for OverviewCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let overview = *self.0.borrow();
        let (index, totals, roles) = (overview.index, overview.totals, overview.roles);
        let gauges = [
            (
                "ready",
                "1 if the scheduler can decide.",
                overview.is_ready.into(),
            ),
            (
                "index_complete",
                "1 if the index has caught up.",
                overview.is_index_complete.into(),
            ),
            (
                "gateways",
                "Connected gateways.",
                overview.gateway_count.into(),
            ),
            (
                "degraded_workers",
                "Workers that their peers cannot use, or whose SSD is slow.",
                overview.degraded_worker_count.into(),
            ),
            (
                "needed_workers",
                "Workers that the offered demand needs, for an autoscaler.",
                (roles.needed_prefill_workers + roles.needed_decode_workers).into(),
            ),
            (
                "recommended_prefill_workers",
                "Prefill workers in the best division of the present workers.",
                roles.recommended_prefill_workers.into(),
            ),
            (
                "recommended_decode_workers",
                "Decode workers in the best division of the present workers.",
                roles.recommended_decode_workers.into(),
            ),
            (
                "switching_workers",
                "Workers that are changing their role.",
                roles.switching_worker_count.into(),
            ),
            (
                "bookings",
                "Plans whose capacity is booked.",
                overview.booking_count,
            ),
            (
                "queued_events",
                "Extent events not applied yet.",
                overview.queued_event_count,
            ),
            (
                "index_blocks",
                "Block copies in the index.",
                index.block_count,
            ),
            (
                "index_runs",
                "Runs of fingerprints in the index.",
                index.run_count,
            ),
            (
                "index_garbage_entries",
                "Unfreed entries of removed workers.",
                index.garbage_count,
            ),
        ];
        for (name, help, value) in gauges {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(value).encode(metric)?;
        }
        let counters = [
            (
                "good_requests",
                "Requests that met their latency targets, on all gateways.",
                totals.good_request_count,
            ),
            (
                "role_switches",
                "Role switches that workers started.",
                overview.role_switch_count,
            ),
            (
                "role_switch_seconds",
                "Worker time spent in role switches.",
                roles.switching_seconds,
            ),
            ("reports", "Worker reports applied.", totals.report_count),
            ("events", "Extent events received.", totals.event_count),
            (
                "resyncs",
                "Report streams requested again after a gap.",
                totals.resync_count,
            ),
            (
                "suspensions",
                "Times that a worker was suspended.",
                totals.suspension_count,
            ),
            (
                "pool_orders",
                "Copy and drop orders sent to workers.",
                totals.pool_order_count,
            ),
            (
                "pool_queries",
                "Queries of pool clients answered.",
                totals.pool_query_count,
            ),
            (
                "cross_domain_bytes",
                "Block bytes that workers fetched from other domains or zones.",
                totals.cross_domain_bytes,
            ),
            (
                "cross_zone_bytes",
                "Block bytes that workers fetched from other zones.",
                totals.cross_zone_bytes,
            ),
        ];
        for (name, help, value) in counters {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            ConstCounter::new(value).encode(metric)?;
        }
        let errors = overview.prediction_errors;
        let bounds = PredictionErrors::UPPER_BOUNDS.into_iter().chain([f64::MAX]);
        let buckets = Vec::from_iter(bounds.zip(errors.counts));
        let help = "Time of the first token less its prediction, for requests planned here.";
        encoder
            .encode_descriptor(
                "first_token_error_seconds",
                help,
                None,
                MetricType::Histogram,
            )?
            .encode_histogram::<NoLabelSet>(
                errors.sum_seconds,
                errors.counts.iter().sum(),
                &buckets,
                None,
            )?;
        let help = "Known workers by role and state.";
        let mut family = encoder.encode_descriptor("workers", help, None, MetricType::Gauge)?;
        for (role, counts) in [
            ("prefill", overview.prefill_workers),
            ("decode", overview.decode_workers),
        ] {
            for (state, count) in [("active", counts.active), ("suspended", counts.suspended)] {
                let labels = [("role", role), ("state", state)];
                ConstGauge::new(count).encode(family.encode_family(&labels)?)?;
            }
        }
        Ok(())
    }
}
