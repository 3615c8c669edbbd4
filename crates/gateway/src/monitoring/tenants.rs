//! Counters for each tenant, under a bounded number of labels.

use std::collections::HashMap;

use kvfleet_config::{MAX_TENANT_LABELS, OTHER_TENANTS_LABEL};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

use crate::metrics::add_metric;

type TenantFamily = Family<[(&'static str, String); 1], Counter>;

#[derive(Clone)]
pub(crate) struct TenantCounters {
    pub prompt_tokens: Counter,
    pub cached_tokens: Counter,
    pub refusals: Counter,
}

pub(crate) struct TenantMetrics {
    prompt_tokens: TenantFamily,
    cached_tokens: TenantFamily,
    refusals: TenantFamily,
    counters_by_label: Mutex<HashMap<String, TenantCounters>>,
}

impl TenantMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("tenant");
        Self {
            prompt_tokens: add_metric(
                registry,
                "prompt_tokens",
                "Prompt tokens of completed requests",
            ),
            cached_tokens: add_metric(registry, "cached_tokens", "Those that were not computed"),
            refusals: add_metric(registry, "refusals", "Refused requests"),
            counters_by_label: Mutex::default(),
        }
    }

    /// The first tenants to send a request get their own label.
    pub fn get_counters(&self, tenant: &str) -> TenantCounters {
        let mut counters_by_label = self.counters_by_label.lock();
        if let Some(counters) = counters_by_label.get(tenant) {
            return counters.clone();
        }
        let label = match counters_by_label.len() < MAX_TENANT_LABELS {
            true => tenant,
            false => OTHER_TENANTS_LABEL,
        };
        let labels = [("tenant", label.to_owned())];
        let counters = counters_by_label.entry(label.to_owned());
        let counters = counters.or_insert_with(|| TenantCounters {
            prompt_tokens: self.prompt_tokens.get_or_create(&labels).clone(),
            cached_tokens: self.cached_tokens.get_or_create(&labels).clone(),
            refusals: self.refusals.get_or_create(&labels).clone(),
        });
        counters.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_are_bounded_and_escaped() {
        let mut registry = Registry::default();
        let metrics = TenantMetrics::new(&mut registry);
        for index in 0..3 * MAX_TENANT_LABELS {
            metrics.get_counters(&format!("\"{index}\n")).refusals.inc();
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        assert_eq!(
            text.matches("tenant_refusals_total{").count(),
            MAX_TENANT_LABELS + 1
        );
        assert!(text.contains(r#"tenant_refusals_total{tenant="\"0\n"} 1"#));
        assert!(text.contains(r#"tenant_refusals_total{tenant="other"} 200"#));
    }
}
