//! The worker's Prometheus metrics, read from the state machine at each scrape.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use kvfleet_config::{Config, MAX_TENANT_LABELS, OTHER_TENANTS_LABEL, Reloader};
use kvfleet_protocol::TenantId;
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use super::engine::ProcessEngine;
use super::node::Node;

pub(super) fn register_metrics(
    config: &Config,
    reloader: &Reloader,
    node: &Arc<Node<impl ProcessEngine>>,
    registry: &mut Registry,
) -> anyhow::Result<()> {
    registry.register(
        "kvfleet_fetch_duration_seconds",
        "Time from opening a fetch stream to its last block",
        node.fetch_durations.clone(),
    );
    let tenant_names = Arc::new(Mutex::new(collect_tenant_names(config)));
    registry.register_collector(Box::new(WorkerCollector {
        node: node.clone(),
        tenant_names: tenant_names.clone(),
    }));
    // A removed tenant keeps its name, because its blocks stay.
    reloader.add_hook(move |config| {
        let (tenant_names, added_names) = (tenant_names.clone(), collect_tenant_names(config));
        Ok(Box::new(move || tenant_names.lock().extend(added_names)))
    })
}

fn collect_tenant_names(config: &Config) -> BTreeMap<TenantId, String> {
    kvfleet_transport::list_tenants(&config.security.api_keys)
        .map(|name| (TenantId::from_name(name), name.to_owned()))
        .collect()
}

struct WorkerCollector<E: ProcessEngine> {
    node: Arc<Node<E>>,
    tenant_names: Arc<Mutex<BTreeMap<TenantId, String>>>,
}

impl<E: ProcessEngine> fmt::Debug for WorkerCollector<E> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("WorkerCollector")
    }
}

fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(
        &format!("kvfleet_{name}"),
        help,
        None,
        metric.metric_type(),
    )?)
}

impl<E: ProcessEngine> Collector for WorkerCollector<E> {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (counters, load, state, unscrubbed_bytes) =
            (self.node).inspect_worker(|worker, now| {
                (
                    worker.get_counters(),
                    worker.get_load(now),
                    worker.get_state(),
                    worker.get_store().get_unscrubbed_bytes(),
                )
            });
        let queued_tokens = load
            .prefill_queue
            .iter()
            .map(|entry| u64::from(entry.remaining_tokens))
            .sum();
        #[rustfmt::skip]
        let totals = [
            ("prefill_tokens", "Prompt tokens computed, without the split overhead", counters.prefill_tokens),
            ("decode_steps", "Decode steps", counters.decode_steps),
            ("decode_context_token_steps", "Context tokens in the batch, summed over decode steps", counters.decode_context_token_steps),
            ("generated_tokens", "Output tokens generated", counters.output_tokens),
            ("transfer_sent_bytes", "Block bytes sent", counters.sent_bytes),
            ("transfer_received_bytes", "Block bytes received", counters.received_bytes),
            ("ssd_read_bytes", "Block bytes read from the SSD", counters.ssd_read_bytes),
            ("ssd_written_bytes", "Block bytes written to the SSD", counters.ssd_written_bytes),
            ("evicted_blocks", "Blocks evicted from DRAM", counters.evicted_dram_blocks),
            ("ssd_evicted_blocks", "Blocks evicted from the SSD", counters.evicted_ssd_blocks),
            ("checksum_failures", "Blocks that failed their checksums", counters.checksum_failures),
            ("buffer_pool_faulted_bytes", "Memory for large blocks that was not resident when it was needed", self.node.memory.get_faulted_bytes()),
            ("failed_fetches", "Fetches that ended early or timed out", counters.failed_fetches),
        ];
        for (name, help, value) in totals {
            encode_metric(&mut encoder, name, help, ConstCounter::new(value))?;
        }
        let busy_seconds = ConstCounter::new(counters.busy_time.as_secs_f64());
        encode_metric(
            &mut encoder,
            "compute_busy_seconds",
            "Time in prefill chunks or decode steps",
            busy_seconds,
        )?;
        let wear = ConstGauge::new(f64::from(load.ssd_drive_writes_per_day));
        let help = "All writes to the most written SSD in the last day, over its capacity";
        encode_metric(&mut encoder, "ssd_drive_writes_per_day", help, wear)?;
        self.encode_drives(&mut encoder)?;
        let rates = load.rates.unwrap_or_default();
        #[rustfmt::skip]
        let gauges = [
            ("prefill_queue_tokens", "Prompt tokens that wait for compute", queued_tokens),
            ("lifetime_bytes", "Home copies with a granted lifetime", load.lifetimes.as_ref().map_or(0, |usage| usage.total_bytes)),
            ("running_sequences", "Sequences in the decode batch", load.running_sequences.into()),
            ("running_context_tokens", "Context tokens in the decode batch", load.running_context_tokens),
            ("flex_prefill_tokens", "Prompt tokens of flex requests that wait for compute", load.flex.prefill_tokens),
            ("flex_context_tokens", "Context tokens of flex requests in the decode batch", load.flex.running_tokens),
            ("flex_dram_bytes", "Bytes in DRAM that only flex requests have used", load.dram_flex_bytes),
            ("shared_context_tokens", "Context tokens of running and reserved sequences that share another's decode memory", load.shared_context_tokens),
            ("egress_backlog_bytes", "Block bytes that wait to be sent", load.egress_backlog_bytes),
            ("ingress_backlog_bytes", "Block bytes that wait to be received", load.ingress_backlog_bytes),
            ("estimated_egress_bytes_per_second", "The measured rate of the link, outwards", rates.egress),
            ("estimated_ingress_bytes_per_second", "The measured rate of the link, inwards", rates.ingress),
            ("estimated_ssd_read_bytes_per_second", "The measured read rate of the SSD", rates.ssd_read),
            ("dram_used_bytes", "Block bytes in DRAM", load.dram_used_bytes),
            ("dram_home_bytes", "Bytes of home copies in DRAM", load.dram_home_bytes),
            ("dram_pinned_bytes", "Pinned bytes in DRAM", load.dram_pinned_bytes),
            ("ssd_used_bytes", "Block bytes on the SSD", load.ssd_used_bytes),
            ("ssd_usable_bytes", "Bytes that the SSD tier can hold", load.ssd_usable_bytes),
            ("ssd_unscrubbed_bytes", "Block bytes that the scrub has not read yet", unscrubbed_bytes),
            ("buffer_pool_bytes", "Memory mapped for large blocks", self.node.memory.get_mapped_bytes() as u64),
            ("reservations", "Attempts that hold capacity", state.reservation_count),
            ("transfers", "Fetch streams, in both directions, in progress", state.transfer_count),
            ("draining", "1 while the worker drains", load.is_draining.into()),
        ];
        for (name, help, value) in gauges {
            encode_metric(&mut encoder, name, help, ConstGauge::new(value as i64))?;
        }
        let help = "Prompt blocks that were not computed, by where the worker found them";
        let mut family =
            encoder.encode_descriptor("kvfleet_hit_blocks", help, None, MetricType::Counter)?;
        for (source, value) in [
            ("local_dram", counters.dram_hit_blocks),
            ("local_ssd", counters.ssd_hit_blocks),
            ("remote_dram", counters.remote_dram_hit_blocks),
            ("remote_ssd", counters.remote_ssd_hit_blocks),
        ] {
            ConstCounter::new(value).encode(family.encode_family(&[("source", source)])?)?;
        }
        let help = "Bytes of home copies in DRAM and on SSD, by tenant";
        let name = "kvfleet_tenant_cache_bytes";
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (tenant, byte_count) in self.sum_tenant_bytes() {
            let labels = [("tenant", tenant)];
            ConstGauge::new(byte_count as i64).encode(family.encode_family(&labels)?)?;
        }
        Ok(())
    }
}

impl<E: ProcessEngine> WorkerCollector<E> {
    fn encode_drives(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let values: Vec<_> = self.node.inspect_worker(|worker, now| {
            (worker.get_store().iter_drive_statuses(now))
                .map(|status| [status.used_bytes as f64, status.drive_writes_per_day])
                .collect()
        });
        let gauges = [
            (
                "kvfleet_drive_up",
                "1 while the worker uses the data directory",
            ),
            (
                "kvfleet_drive_used_bytes",
                "Block bytes in the data directory",
            ),
            (
                "kvfleet_drive_writes_per_day",
                "All writes to the data directory in the last day, over its capacity",
            ),
        ];
        for (gauge_index, (name, help)) in gauges.into_iter().enumerate() {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (index, drive) in self.node.drives.iter().enumerate() {
                let [used_bytes, wear] = values.get(index).copied().unwrap_or_default();
                let value = [f64::from(drive.get_disk().is_some()), used_bytes, wear][gauge_index];
                ConstGauge::new(value).encode(family.encode_family(&[("drive", index)])?)?;
            }
        }
        Ok(())
    }

    /// The tenants that hold the most get their own label: the name, or its hash if no
    /// configuration of this process has listed it.
    fn sum_tenant_bytes(&self) -> BTreeMap<String, u64> {
        let mut tenants: Vec<_> = (self.node)
            .inspect_worker(|worker, _| worker.get_store().list_tenant_bytes().collect());
        tenants.sort_unstable_by_key(|&(_, byte_count)| Reverse(byte_count));
        let mut bytes_by_label = BTreeMap::new();
        for (rank, (tenant, byte_count)) in tenants.into_iter().enumerate() {
            let label = match tenant.filter(|_| rank < MAX_TENANT_LABELS) {
                Some(tenant) => (self.tenant_names.lock().get(&tenant).cloned())
                    .unwrap_or_else(|| format!("{:016x}", tenant.0)),
                None => OTHER_TENANTS_LABEL.to_owned(),
            };
            *bytes_by_label.entry(label).or_default() += byte_count;
        }
        bytes_by_label
    }
}
