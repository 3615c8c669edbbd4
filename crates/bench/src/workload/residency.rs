//! The decode memory that requests would share, if all readers of a prefix ran on one worker.

use kvfleet_model::{HardwareProfile, ModelConfig, mix};
use rustc_hash::FxHashMap;

use super::ScheduledRequest;
use crate::device_time::compute_step_seconds;
use crate::report::predict_output_steps;

/// A segment in decode memory.
#[derive(Clone, Copy, Default)]
struct ResidentSegment {
    block_count: u32,
    /// When its last reader ends, in seconds.
    end_time: f64,
}

/// Every answer is taken to start on arrival, and to run for its expected number of steps.
pub(super) struct Residency {
    model: ModelConfig,
    /// `None` if the engines share no block.
    step_seconds: Option<f64>,
    segments: FxHashMap<u64, ResidentSegment>,
    /// Ended segments are removed once `segments` is longer than this.
    max_segment_count: usize,
}

impl Residency {
    pub fn new(model: &ModelConfig, hardware: &HardwareProfile) -> Self {
        Self {
            model: model.clone(),
            step_seconds: (hardware.decode_prefix_sharing)
                .then(|| compute_step_seconds(hardware, hardware.decode_memory_tokens as f64)),
            segments: FxHashMap::default(),
            max_segment_count: 0,
        }
    }

    /// Returns the prompt tokens that earlier requests keep resident, as a mean over the steps of `arrival`.
    pub fn record_arrival(&mut self, namespace_index: u16, arrival: &ScheduledRequest) -> u32 {
        let Some(step_seconds) = self.step_seconds else {
            return 0;
        };
        let (now, block_tokens) = (arrival.at.as_secs_f64(), self.model.block_tokens);
        if self.segments.len() > self.max_segment_count {
            self.segments.retain(|_, segment| segment.end_time > now);
            self.max_segment_count = 2 * self.segments.len();
        }
        let run_seconds = predict_output_steps(arrival.limits, &self.model).0 * step_seconds;
        let (mut start, mut shared_blocks) = (0, 0.0);
        for segment in &arrival.prompt.segments {
            let end = start + segment.token_count;
            let block_count = end / block_tokens - start / block_tokens;
            start = end;
            let key = segment.content_id ^ mix(namespace_index.into());
            let resident = self.segments.entry(key).or_default();
            if resident.end_time > now {
                shared_blocks += f64::from(resident.block_count.min(block_count))
                    * ((resident.end_time - now) / run_seconds).min(1.0);
            }
            resident.block_count = block_count;
            resident.end_time = resident.end_time.max(now + run_seconds);
        }
        (shared_blocks * f64::from(block_tokens)) as u32
    }
}
