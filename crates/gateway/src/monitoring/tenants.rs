//! Counters for the largest tenants, and their sums for the others.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfleet_config::{MAX_TENANT_LABELS, OTHER_TENANTS_LABEL};
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

/// A tenant's size is its tokens and requests, which count half after this time.
const SIZE_HALF_LIFE: Duration = Duration::from_hours(1);
/// A tenant takes a label from another if it is this many times as large, so that similar ones do not alternate.
const HYSTERESIS_FACTOR: f64 = 1.25;

const COUNTERS: [(&str, &str); 6] = [
    ("tenant_requests", "Requests with any outcome."),
    ("tenant_refusals", "Refused requests."),
    ("tenant_failures", "Admitted requests that failed."),
    (
        "tenant_prompt_tokens",
        "Prompt tokens of completed requests.",
    ),
    ("tenant_cached_tokens", "Those that were not computed."),
    (
        "tenant_output_tokens",
        "Output tokens of completed requests.",
    ),
];

type Counts = [u64; COUNTERS.len()];

#[derive(Debug, Default)]
struct Tenant {
    size: f64,
    /// Present while it has a label. They start at 0 then, so that no request counts under two labels.
    counts: Option<Counts>,
}

#[derive(Debug, Default)]
struct State {
    /// API keys bound their number.
    tenants: HashMap<String, Tenant>,
    other_counts: Counts,
    label_count: usize,
    scraped_at: Option<Instant>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct TenantMetrics(Arc<Mutex<State>>);

impl TenantMetrics {
    /// `token_counts` are the prompt, cached and output tokens of a completed request.
    pub fn record_request(&self, name: &str, outcome: &str, token_counts: [u32; 3]) {
        let state = &mut *self.0.lock();
        if !state.tenants.contains_key(name) {
            let has_label = state.label_count < MAX_TENANT_LABELS && name != OTHER_TENANTS_LABEL;
            state.label_count += usize::from(has_label);
            let counts = has_label.then(Counts::default);
            (state.tenants).insert(name.to_owned(), Tenant { size: 0.0, counts });
        }
        let tenant = state.tenants.get_mut(name).expect("it was just inserted");
        let [prompt, cached, output] = token_counts.map(u64::from);
        let [refusals, failures] = ["refused", "failed"].map(|name| u64::from(outcome == name));
        tenant.size += (1 + prompt + output) as f64;
        let counts = tenant.counts.as_mut().unwrap_or(&mut state.other_counts);
        (counts
            .iter_mut()
            .zip([1, refusals, failures, prompt, cached, output]))
        .for_each(|(count, increment)| *count += increment);
    }

    /// Returns the counts by label, and then gives the labels to the largest tenants.
    fn take_samples(&self, now: Instant) -> Vec<(String, Counts)> {
        let state = &mut *self.0.lock();
        let labelled = (state.tenants.iter())
            .filter_map(|(name, tenant)| Some((name.clone(), tenant.counts?)));
        let mut samples = Vec::from_iter(labelled);
        let elapsed = now - state.scraped_at.replace(now).unwrap_or(now);
        let decay = (-elapsed.div_duration_f64(SIZE_HALF_LIFE)).exp2();
        if state.tenants.len() > state.label_count {
            samples.push((OTHER_TENANTS_LABEL.to_owned(), state.other_counts));
        }
        let named = (state.tenants.iter_mut()).filter(|(name, _)| *name != OTHER_TENANTS_LABEL);
        let mut ranking = Vec::from_iter(named.map(|(name, tenant)| {
            tenant.size *= decay;
            let factor = tenant.counts.map_or(1.0, |_| HYSTERESIS_FACTOR);
            (tenant.size * factor, name, tenant)
        }));
        ranking.sort_unstable_by(|first, second| second.0.total_cmp(&first.0));
        for (rank, (_, name, tenant)) in ranking.into_iter().enumerate() {
            if rank >= MAX_TENANT_LABELS {
                tenant.counts = None;
            } else if tenant.counts.is_none() {
                // Prometheus's `rate` misses the first increments of a series that does not start at 0.
                samples.push((name.clone(), *tenant.counts.insert(Counts::default())));
            }
        }
        samples.sort_unstable();
        samples
    }
}

impl Collector for TenantMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let samples = self.take_samples(Instant::now());
        for (index, (name, help)) in COUNTERS.into_iter().enumerate() {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            for (label, counts) in &samples {
                (family.encode_family(&[("tenant", label.as_str())])?)
                    .encode_counter::<NoLabelSet, _, u64>(&counts[index], None)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use prometheus_client::registry::Registry;

    use super::*;

    #[test]
    fn labels_are_bounded_and_escaped_and_go_to_the_largest_tenants() {
        let (mut registry, metrics) = (Registry::default(), TenantMetrics::default());
        registry.register_collector(Box::new(metrics.clone()));
        let scrape = || {
            let mut text = String::new();
            prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
            text
        };
        for index in 0..3 * MAX_TENANT_LABELS {
            metrics.record_request(&format!("\"{index}\n"), "refused", [0; 3]);
        }
        let text = scrape();
        assert_eq!(
            text.matches("tenant_refusals_total{").count(),
            MAX_TENANT_LABELS + 1
        );
        assert!(text.contains(r#"tenant_refusals_total{tenant="\"0\n"} 1"#));
        assert!(text.contains(r#"tenant_refusals_total{tenant="other"} 200"#));

        metrics.record_request("large", "completed", [1000, 0, 7]);
        assert!(scrape().contains(r#"tenant_output_tokens_total{tenant="large"} 0"#));
        metrics.record_request("large", "completed", [1000, 0, 9]);
        let text = scrape();
        assert_eq!(
            text.matches("tenant_requests_total{").count(),
            MAX_TENANT_LABELS + 1
        );
        assert!(text.contains(r#"tenant_output_tokens_total{tenant="large"} 9"#));
        assert!(text.contains(r#"tenant_output_tokens_total{tenant="other"} 7"#));
    }
}
