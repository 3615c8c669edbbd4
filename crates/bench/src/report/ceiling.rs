//! The highest rate at which a fleet could serve a mix of requests, from the cost model alone.

use kvfleet_model::{HardwareProfile, ModelConfig};
use kvfleet_protocol::OutputLimits;
use serde::{Deserialize, Serialize};

use crate::device_time::{PromptTokens, compute_step_seconds, get_token_rate};
use crate::record::MAX_GOOD_TOKEN_INTERVAL_SECONDS;
use crate::{FleetSize, RequestRecord};

/// Rate limits with no split overhead, no queueing and full decode batches. No policy affects them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Ceiling {
    /// The lowest of the next four limits, which assume the ideal split for an elastic fleet.
    pub requests_per_second: f64,
    /// With an unlimited cache.
    pub prefill_requests_per_second: f64,
    /// The prefill limit with one perfect LRU cache in each tier, at the SSDs' rates.
    pub storage_requests_per_second: f64,
    pub decode_requests_per_second: f64,
    /// Each uncached token crosses the links of one prefill and one decode worker. Absent if the
    /// rate limiters are off.
    pub link_requests_per_second: Option<f64>,
    /// At `requests_per_second`.
    pub input_tokens_per_second: f64,
    /// The limit if the workers were divided between the roles at `ideal_prefill_share`.
    pub fleet_requests_per_second: f64,
    pub ideal_prefill_share: f64,
}

/// The work that the offered requests need, whether they were served or not.
#[derive(Clone, Debug, Default)]
pub struct Demand {
    request_count: f64,
    input_tokens: f64,
    /// The tokens that an unlimited cache misses.
    new_tokens: PromptTokens,
    /// The tokens that the reference cache misses in both tiers.
    missed_tokens: PromptTokens,
    /// The tokens that the reference cache reads from SSD.
    ssd_tokens: PromptTokens,
    /// The expected number of decode steps.
    output_tokens: f64,
    /// The expected sum of the context length over a request's decode steps.
    context_token_steps: f64,
    /// The part of it that other requests keep in decode memory.
    shared_token_steps: f64,
}

/// Returns the expected number of an answer's steps, and the expected sum of its length over them.
pub(crate) fn predict_output_steps(limits: OutputLimits, model: &ModelConfig) -> (f64, f64) {
    let certain_steps = f64::from(match limits.ignore_eos {
        true => limits.max_tokens,
        false => limits.min_tokens.clamp(1, limits.max_tokens.max(1)) - 1,
    });
    // The further steps follow a geometric distribution that `max_tokens` truncates.
    let max_further_steps = f64::from(limits.max_tokens) - certain_steps;
    let mean = f64::from(model.mean_output_tokens);
    let truncated_share = (1.0 - 1.0 / mean).powf(max_further_steps);
    let further_steps = mean * (1.0 - truncated_share);
    let output_token_steps = certain_steps * (certain_steps - 1.0) / 2.0
        + (certain_steps + mean - 1.0) * further_steps
        - mean * max_further_steps * truncated_share;
    (certain_steps + further_steps, output_token_steps)
}

impl Demand {
    pub fn add_record(&mut self, record: &RequestRecord, model: &ModelConfig) {
        let limits = OutputLimits {
            max_tokens: record.max_tokens,
            min_tokens: record.min_tokens,
            ignore_eos: record.ignore_eos,
        };
        let (step_count, output_token_steps) = predict_output_steps(limits, model);
        let (prompt_tokens, cached_tokens) = (record.prompt_tokens, record.reference_cached_tokens);
        self.request_count += 1.0;
        self.input_tokens += f64::from(record.prompt_tokens);
        self.new_tokens
            .add_range(record.reusable_tokens, prompt_tokens);
        self.missed_tokens.add_range(cached_tokens, prompt_tokens);
        self.ssd_tokens.add_range(
            cached_tokens.saturating_sub(record.reference_ssd_tokens),
            cached_tokens,
        );
        self.output_tokens += step_count;
        self.shared_token_steps += f64::from(record.resident_tokens) * step_count;
        self.context_token_steps +=
            f64::from(record.prompt_tokens) * step_count + output_token_steps;
    }

    pub fn get_request_count(&self) -> f64 {
        self.request_count
    }

    /// Returns the mean prompt and output length.
    pub(crate) fn get_mean_tokens(&self) -> (f64, f64) {
        let count = self.request_count.max(1.0);
        (self.input_tokens / count, self.output_tokens / count)
    }

    /// Returns one decode worker's context token steps in a second, with full batches of this mix.
    fn compute_decode_capacity(&self, hardware: &HardwareProfile) -> f64 {
        compute_decode_capacity(
            hardware,
            self.shared_token_steps / self.context_token_steps.max(1.0),
        )
    }

    pub fn compute_ceiling(&self, hardware: &HardwareProfile, fleet: FleetSize) -> Ceiling {
        self.compute_limits(
            hardware,
            fleet,
            [self.missed_tokens.count; 2],
            self.compute_decode_capacity(hardware),
        )
    }

    /// Returns the ceiling if every prompt crosses a decode worker's link whole, cached or not, and
    /// has decode memory of its own. It defines the loads of `random`, and is no bound.
    pub fn compute_whole_prompt_ceiling(
        &self,
        hardware: &HardwareProfile,
        fleet: FleetSize,
    ) -> Ceiling {
        self.compute_limits(
            hardware,
            fleet,
            [0.0, self.input_tokens],
            compute_decode_capacity(hardware, 0.0),
        )
    }

    /// `link_tokens` are the tokens that cross the links of the prefill and of the decode workers.
    fn compute_limits(
        &self,
        hardware: &HardwareProfile,
        fleet: FleetSize,
        link_tokens: [f64; 2],
        decode_capacity: f64,
    ) -> Ceiling {
        if self.request_count == 0.0 {
            return Ceiling::default();
        }
        let worker_count = f64::from(fleet.get_worker_count());
        let decode_seconds = self.context_token_steps / self.request_count / decode_capacity;
        let [prefill_link_seconds, decode_link_seconds] = link_tokens.map(|tokens| {
            f64::from(hardware.rate_limiters) * tokens
                / self.request_count
                / get_token_rate(hardware, hardware.link_rate)
        });
        let count_computing_workers =
            |rate| self.count_prefill_workers(rate, hardware, worker_count);
        let count_prefill_workers =
            |rate: f64| count_computing_workers(rate).max(rate * prefill_link_seconds);
        let decode_worker_seconds = decode_seconds.max(decode_link_seconds);
        let fleet_limit = find_rate(worker_count, |rate| {
            count_prefill_workers(rate) + rate * decode_worker_seconds
        });
        let prefill_workers = match fleet.is_elastic {
            true => count_prefill_workers(fleet_limit),
            false => fleet.prefill_workers.into(),
        };
        let decode_workers = worker_count - prefill_workers;
        let prefill_limit =
            prefill_workers * self.request_count / self.new_tokens.compute_seconds(hardware);
        let storage_limit = find_rate(prefill_workers, count_computing_workers);
        let decode_limit = decode_workers / decode_seconds;
        let link_limit =
            (prefill_workers / prefill_link_seconds).min(decode_workers / decode_link_seconds);
        let limit = (prefill_limit.min(storage_limit)).min(decode_limit.min(link_limit));
        Ceiling {
            requests_per_second: limit,
            prefill_requests_per_second: prefill_limit,
            storage_requests_per_second: storage_limit,
            decode_requests_per_second: decode_limit,
            link_requests_per_second: Some(link_limit).filter(|limit| limit.is_finite()),
            input_tokens_per_second: limit * self.input_tokens / self.request_count,
            fleet_requests_per_second: fleet_limit,
            ideal_prefill_share: count_prefill_workers(fleet_limit) / worker_count,
        }
    }

    /// Returns the busy prefill workers at `rate` requests/s. They also compute the SSD hits that
    /// the SSDs of `worker_count` workers had no time to write or have no time to read.
    fn count_prefill_workers(
        &self,
        rate: f64,
        hardware: &HardwareProfile,
        worker_count: f64,
    ) -> f64 {
        let scale = rate / self.request_count;
        let read_share = if hardware.rate_limiters {
            let ssd_count = worker_count * hardware.ssd_count as f64;
            let write_limit = ssd_count * get_token_rate(hardware, hardware.ssd_write_rate);
            let read_limit = ssd_count * get_token_rate(hardware, hardware.ssd_read_rate);
            let written_share = write_limit / (scale * self.missed_tokens.count);
            (written_share.min(read_limit / (scale * self.ssd_tokens.count))).min(1.0)
        } else {
            1.0
        };
        let recompute_seconds = (1.0 - read_share) * self.ssd_tokens.compute_seconds(hardware);
        scale * (self.missed_tokens.compute_seconds(hardware) + recompute_seconds)
    }
}

/// Returns the request rate at which the increasing function `count_workers` is `worker_count`.
fn find_rate(worker_count: f64, count_workers: impl Fn(f64) -> f64) -> f64 {
    let (mut low, mut high) = (1e-9_f64, 1e12_f64);
    for _ in 0..48 {
        let middle = (low * high).sqrt();
        if count_workers(middle) <= worker_count {
            low = middle;
        } else {
            high = middle;
        }
    }
    low
}

/// Returns one decode worker's context token steps in a second, with full batches of which
/// `shared_share` needs no memory. Sharing grows a batch only while its answers stay good.
pub(super) fn compute_decode_capacity(hardware: &HardwareProfile, shared_share: f64) -> f64 {
    let memory_tokens = hardware.decode_memory_tokens as f64;
    let max_tokens = (MAX_GOOD_TOKEN_INTERVAL_SECONDS - hardware.decode_step_base.as_secs_f64())
        / (hardware.decode_step_nanoseconds_per_token * 1e-9);
    let batch_tokens = (memory_tokens / (1.0 - shared_share)).min(max_tokens.max(memory_tokens));
    batch_tokens / compute_step_seconds(hardware, batch_tokens)
}
