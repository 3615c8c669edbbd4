//! What an engine says about its size, its speed and its load.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_model::SPLIT_OVERHEAD;
use kvfleet_protocol::{BlockRange, EngineCapabilities, WorkerCounters, WorkerProfile};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct EngineProfile {
    pub block_tokens: u32,
    pub block_bytes: u64,
    /// The resident tokens that fit in device memory, outputs included.
    pub memory_tokens: u64,
    pub capabilities: EngineCapabilities,
    /// Nominal: the worker and the schedulers learn how far the real times differ.
    pub cost: ComputeCost,
}

impl EngineProfile {
    /// Returns the profile that `[model]` and `[hardware]` describe.
    pub fn from_config(config: &Config) -> Self {
        let hardware = &config.hardware;
        let prefill_seconds_per_token = 1.0 / hardware.prefill_tokens_per_second;
        Self {
            block_tokens: config.model.block_tokens,
            block_bytes: config.model.get_block_bytes(),
            memory_tokens: hardware.decode_memory_tokens,
            capabilities: hardware.get_capabilities(),
            cost: ComputeCost {
                prefill_seconds_per_token,
                prefill_seconds_per_context_product: match hardware.prefill_context_tokens {
                    0 => 0.0,
                    tokens => prefill_seconds_per_token / f64::from(tokens),
                },
                step_base_seconds: hardware.decode_step_base.as_secs_f64(),
                step_seconds_per_token: hardware.decode_step_nanoseconds_per_token * 1e-9,
            },
        }
    }

    /// Returns the capacities and link rates of `config` with the engine's memory and speeds.
    pub fn to_worker_profile(&self, config: &Config) -> WorkerProfile {
        WorkerProfile {
            decode_memory_tokens: self.memory_tokens,
            prefill_tokens_per_second: 1.0 / self.cost.prefill_seconds_per_token,
            prefill_context_tokens: match self.cost.prefill_seconds_per_context_product {
                0.0 => 0,
                seconds => (self.cost.prefill_seconds_per_token / seconds).round() as u32,
            },
            decode_step_base: Duration::from_secs_f64(self.cost.step_base_seconds),
            decode_step_seconds_per_token: self.cost.step_seconds_per_token,
            engine: self.capabilities,
            ..config.hardware.scale_to(&config.model)
        }
    }
}

/// The coefficients of compute time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ComputeCost {
    pub prefill_seconds_per_token: f64,
    /// Added to a prompt token for each token before it.
    pub prefill_seconds_per_context_product: f64,
    pub step_base_seconds: f64,
    /// Added to a decode step for each context token in the batch.
    pub step_seconds_per_token: f64,
}

impl ComputeCost {
    pub fn multiply_by(self, factor: f64) -> Self {
        Self {
            prefill_seconds_per_token: self.prefill_seconds_per_token * factor,
            prefill_seconds_per_context_product: self.prefill_seconds_per_context_product * factor,
            step_base_seconds: self.step_base_seconds * factor,
            step_seconds_per_token: self.step_seconds_per_token * factor,
        }
    }

    pub fn get_prefill_time(&self, work: PrefillWork) -> Duration {
        convert_to_duration(
            work.tokens as f64 * self.prefill_seconds_per_token
                + work.context_products as f64 * self.prefill_seconds_per_context_product,
        )
    }

    /// Returns the time of `step_count` steps whose batches sum to `context_tokens`.
    pub fn get_decode_time(&self, step_count: u64, context_tokens: u64) -> Duration {
        convert_to_duration(
            step_count as f64 * self.step_base_seconds
                + context_tokens as f64 * self.step_seconds_per_token,
        )
    }
}

fn convert_to_duration(seconds: f64) -> Duration {
    Duration::from_nanos((seconds * 1e9) as u64)
}

/// An amount of prefill compute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PrefillWork {
    pub tokens: u64,
    /// The sum, over the tokens, of the number of tokens before each.
    pub context_products: u64,
}

impl PrefillWork {
    /// Adds `token_count` consecutive tokens from the index `first_index` of a prompt.
    pub fn add_tokens(&mut self, first_index: u32, token_count: u32) {
        let token_count = u64::from(token_count);
        self.tokens += token_count;
        self.context_products += token_count * (u64::from(first_index) + token_count / 2);
    }

    pub fn add_blocks(&mut self, blocks: BlockRange, block_tokens: u32) {
        self.add_tokens(
            blocks.start * block_tokens,
            blocks.len() as u32 * block_tokens,
        );
    }

    /// As in a worker's counters, `context_products` wraps around.
    pub fn add_work(&mut self, work: Self) {
        self.tokens += work.tokens;
        self.context_products = self.context_products.wrapping_add(work.context_products);
    }

    /// Includes the overhead of a prompt that `segment_count` workers share.
    pub fn add_split_overhead(self, segment_count: usize) -> Self {
        let scale = |value: u64| (value as f64 * SPLIT_OVERHEAD).round() as u64;
        match segment_count {
            ..=1 => self,
            _ => Self {
                tokens: scale(self.tokens),
                context_products: scale(self.context_products),
            },
        }
    }
}

/// The current batch, and totals since the engine started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EngineLoad {
    pub running_sequences: u32,
    /// Prompt and output tokens of the running sequences.
    pub running_context_tokens: u64,
    /// The time spent in finished chunks and steps.
    pub busy_time: Duration,
    /// Without the split overhead.
    pub prefill_tokens: u64,
    /// With the split overhead.
    pub charged_prefill: PrefillWork,
    pub decode_steps: u64,
    /// The sum, over decode steps, of the context tokens in the batch.
    pub decode_context_token_steps: u64,
    pub output_tokens: u64,
}

impl EngineLoad {
    /// Sets the counters of compute.
    pub(crate) fn fill_counters(&self, counters: &mut WorkerCounters) {
        counters.prefill_tokens = self.prefill_tokens;
        counters.prefill_charged_tokens = self.charged_prefill.tokens;
        counters.prefill_context_token_products = self.charged_prefill.context_products;
        counters.busy_time = self.busy_time;
        counters.decode_steps = self.decode_steps;
        counters.decode_context_token_steps = self.decode_context_token_steps;
        counters.output_tokens = self.output_tokens;
    }
}
