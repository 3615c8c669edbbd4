//! Constants of one worker, derived from the config.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_model::mix;
use kvfleet_protocol::{NodeId, Role, WorkerProfile};

use crate::limiter::BURST;

/// The resolution of failure detection and expiry.
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(50);
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(2);
/// The most bytes of one reply on a fetch stream, unless one block is larger.
const MAX_SLICE_BYTES: u64 = 4 << 20;
/// The most bytes of one engine job or SSD job, unless one block is larger.
const MAX_JOB_BYTES: u64 = 16 << 20;
/// What is assumed of a link without a limiter.
const MAX_LINK_SPEEDUP: u64 = 8;

/// A longer chain of waiting workers is taken for a cycle. A decode worker breaks it by answering
/// `Missing`, and a prefill worker by dropping its own source. Decode workers go first, so that
/// they keep their last source.
const MAX_DECODE_HOP_COUNT: u32 = 32;
const MAX_PREFILL_HOP_COUNT: u32 = 64;
/// A random part of the limit, so that one worker of a cycle reaches its limit before the others.
const HOP_COUNT_SPREAD: u64 = 32;

/// The settings that differ from worker to worker.
#[derive(Clone, Copy, Debug)]
pub struct WorkerOptions {
    pub id: NodeId,
    pub role: Role,
    /// For tests: compute runs at this multiple of the profile's speed.
    pub speed_factor: f64,
    /// Seeds the jitter and the phase of reports.
    pub seed: u64,
}

pub(crate) struct Settings {
    pub id: NodeId,
    pub role: Role,
    pub block_tokens: u32,
    pub block_bytes: u64,
    pub slice_bytes: u64,
    /// A fetch of at most this size goes before larger ones.
    pub small_fetch_bytes: u64,
    /// The link sends this many blocks in the time that prefill computes one, or fewer.
    pub link_speedup: u32,
    pub max_hop_count: u32,
    pub chunk_blocks: u32,
    pub job_blocks: u32,
    pub ssd_read_blocks: u32,
    pub ssd_write_blocks: u32,
    pub report_interval: Duration,
    /// Divides `report_interval`.
    pub tick_interval: Duration,
    pub ticks_per_report: u64,
    /// Zero if `stream_interval` is shorter than a tick, so that steps send the tokens.
    pub ticks_per_flush: u64,
    pub heartbeat_interval: Duration,

    pub drain_timeout: Duration,
    pub first_token_target: Duration,
    pub token_interval_target: Duration,
    pub profile: WorkerProfile,
}

impl Settings {
    pub fn new(config: &Config, options: &WorkerOptions) -> Self {
        let profile = config.hardware.scale_to(&config.model);
        let block_bytes = config.model.get_block_bytes();
        let get_bytes_in = |rate: Option<f64>, time: Duration| {
            rate.map_or(u64::MAX, |rate| (rate * time.as_secs_f64()) as u64)
        };
        let count_job_blocks = |bytes: u64| (bytes.min(MAX_JOB_BYTES) / block_bytes).max(1) as u32;
        let get_slice_bytes =
            |time| get_bytes_in(profile.link_bytes_per_second, time).min(MAX_SLICE_BYTES);
        let block_compute_time = Duration::from_secs_f64(
            f64::from(config.model.block_tokens) / profile.prefill_tokens_per_second,
        );
        let worker = &config.worker;
        let max_tick_interval =
            MAX_TICK_INTERVAL.min(worker.heartbeat_interval.max(MIN_HEARTBEAT_INTERVAL) / 2);
        let ticks_per_report = worker
            .report_interval
            .as_nanos()
            .div_ceil(max_tick_interval.as_nanos()) as u32;
        let tick_interval = worker.report_interval / ticks_per_report;
        Self {
            id: options.id,
            role: options.role,
            block_tokens: config.model.block_tokens,
            block_bytes,
            slice_bytes: get_slice_bytes(worker.transfer_quantum),
            small_fetch_bytes: get_slice_bytes(BURST).max(block_bytes),
            link_speedup: (get_bytes_in(profile.link_bytes_per_second, block_compute_time)
                / block_bytes)
                .min(MAX_LINK_SPEEDUP) as u32,
            chunk_blocks: (worker.prefill_chunk_tokens / config.model.block_tokens).max(1),
            job_blocks: count_job_blocks(u64::MAX),
            max_hop_count: (mix(!options.seed) % HOP_COUNT_SPREAD) as u32
                + if options.role == Role::Decode {
                    MAX_DECODE_HOP_COUNT
                } else {
                    MAX_PREFILL_HOP_COUNT
                },
            // A read fills one slice of the link, or one job where no limiter applies.
            ssd_read_blocks: count_job_blocks(get_bytes_in(
                profile.link_bytes_per_second,
                worker.transfer_quantum,
            )),
            ssd_write_blocks: count_job_blocks(profile.dram_bytes / 32)
                .min(config.pool.stripe_blocks),
            report_interval: worker.report_interval,
            tick_interval,
            ticks_per_report: ticks_per_report.into(),
            ticks_per_flush: (worker.stream_interval.as_nanos() / tick_interval.as_nanos()) as u64,
            heartbeat_interval: worker.heartbeat_interval,

            drain_timeout: worker.drain_timeout,
            first_token_target: config.requests.first_token_target,
            token_interval_target: config.requests.token_interval_target,
            profile,
        }
    }

    /// Publishing waits for a full slice, as long as the link can catch up before the last block.
    pub fn is_publishing_due(&self, charged_blocks: u32, uncharged_blocks: u32) -> bool {
        let next_blocks = charged_blocks + self.chunk_blocks;
        self.get_byte_count(next_blocks) > self.slice_bytes
            || next_blocks > uncharged_blocks.saturating_mul(self.link_speedup) / 2
    }

    pub fn get_byte_count(&self, block_count: u32) -> u64 {
        u64::from(block_count) * self.block_bytes
    }
}
