//! The worker's Prometheus metrics, read from the state machine at each scrape.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use super::engine::ProcessEngine;
use super::node::Node;

pub(super) fn register_metrics(node: &Arc<Node<impl ProcessEngine>>, registry: &mut Registry) {
    registry.register(
        "kvfleet_fetch_duration_seconds",
        "Time from opening a fetch stream to its last block",
        node.fetch_durations.clone(),
    );
    registry.register_collector(Box::new(WorkerCollector(node.clone())));
}

struct WorkerCollector<E: ProcessEngine>(Arc<Node<E>>);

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
        let (counters, load, state) = (self.0).inspect_worker(|worker, now| {
            (
                worker.get_counters(),
                worker.get_load(now),
                worker.get_state(),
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
        #[rustfmt::skip]
        let gauges = [
            ("prefill_queue_tokens", "Prompt tokens that wait for compute", queued_tokens),
            ("running_sequences", "Sequences in the decode batch", load.running_sequences.into()),
            ("running_context_tokens", "Context tokens in the decode batch", load.running_context_tokens),
            ("egress_backlog_bytes", "Block bytes that wait to be sent", load.egress_backlog_bytes),
            ("ingress_backlog_bytes", "Block bytes that wait to be received", load.ingress_backlog_bytes),
            ("dram_used_bytes", "Block bytes in DRAM", load.dram_used_bytes),
            ("dram_home_bytes", "Bytes of home copies in DRAM", load.dram_home_bytes),
            ("dram_pinned_bytes", "Pinned bytes in DRAM", load.dram_pinned_bytes),
            ("ssd_used_bytes", "Block bytes on the SSD", load.ssd_used_bytes),
            ("ssd_usable_bytes", "Bytes that the SSD tier can hold", load.ssd_usable_bytes),
            ("buffer_pool_bytes", "Memory mapped for large blocks", self.0.buffers.get_mapped_bytes() as u64),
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
        Ok(())
    }
}
