//! The metrics with a `deployment` label.

use std::time::Duration;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::registry::Registry;
use tokio::sync::watch;

use super::inspector::Inspector;
use crate::status::DeploymentStatus;

type GetValue = fn(&DeploymentStatus) -> f64;

const METRICS: [(&str, MetricType, &str, GetValue); 9] = [
    (
        "share",
        Gauge,
        "Share of its model's new sessions.",
        |status| status.share.into(),
    ),
    (
        "workers",
        Gauge,
        "Active prefill and decode workers.",
        |status| (status.prefill_worker_count + status.decode_worker_count).into(),
    ),
    (
        "needed_workers",
        Gauge,
        "Workers that its offered demand needs.",
        |status| status.needed_worker_count.into(),
    ),
    (
        "first_token_p99_seconds",
        Gauge,
        "The p99 time to first token of the last 15 s.",
        |status| {
            status
                .recent_traffic
                .first_token_p99_seconds
                .map_or(f64::NAN, f64::from)
        },
    ),
    (
        "completed_requests",
        Counter,
        "Completed requests, on all gateways.",
        |status| status.totals.completed_count as f64,
    ),
    (
        "good_requests",
        Counter,
        "Requests that met their latency targets.",
        |status| status.totals.good_count as f64,
    ),
    (
        "failed_requests",
        Counter,
        "Admitted requests that did not complete.",
        |status| status.totals.failed_count as f64,
    ),
    (
        "prompt_tokens",
        Counter,
        "Prompt tokens of completed requests.",
        |status| status.totals.prompt_tokens as f64,
    ),
    (
        "cached_tokens",
        Counter,
        "Cached prompt tokens of completed requests.",
        |status| status.totals.cached_tokens as f64,
    ),
];

#[derive(Debug)]
struct DeploymentCollector(watch::Receiver<Vec<DeploymentStatus>>);

impl Collector for DeploymentCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        for (name, metric_type, help, get_value) in METRICS {
            let mut family = encoder.encode_descriptor(name, help, None, metric_type)?;
            for status in self.0.borrow().iter() {
                let labels = [("deployment", status.label.as_str())];
                let mut metric = family.encode_family(&labels)?;
                match metric_type {
                    Counter => {
                        metric.encode_counter::<NoLabelSet, _, f64>(&get_value(status), None)?
                    }
                    _ => metric.encode_gauge(&get_value(status))?,
                }
            }
        }
        Ok(())
    }
}

/// Registers the metrics, and samples them each second until the decision loop ends.
pub(super) fn register_deployment_metrics(registry: &mut Registry, inspector: Inspector) {
    let (sender, receiver) = watch::channel(Vec::new());
    registry
        .sub_registry_with_prefix("kvfleet_scheduler_deployment")
        .register_collector(Box::new(DeploymentCollector(receiver)));
    tokio::spawn(async move {
        while let Ok(statuses) = inspector
            .access_scheduler(|scheduler, _| scheduler.list_deployments())
            .await
        {
            sender.send_replace(statuses);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    });
}
