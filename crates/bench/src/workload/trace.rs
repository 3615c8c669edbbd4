//! The reader of Mooncake JSONL traces.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use itertools::Itertools;
use kvfleet_model::{ModelConfig, mix};
use kvfleet_protocol::OutputLimits;
use rustc_hash::FxHashMap;
use serde::Deserialize;

use super::{Arrival, ContentKind, RequestClass, WorkloadOptions, create_segment};
use crate::PromptContent;
use crate::jsonl::read_jsonl;

/// The tokens for each entry of `hash_ids`, whatever the model's block size.
const TRACE_BLOCK_TOKENS: u32 = 512;

#[derive(Deserialize)]
struct TraceRow {
    /// In milliseconds.
    timestamp: f64,
    input_length: u32,
    output_length: u32,
    hash_ids: Vec<u64>,
}

impl TraceRow {
    fn validate(&self, model: &ModelConfig) -> anyhow::Result<()> {
        let Self {
            timestamp,
            input_length,
            output_length,
            ..
        } = *self;
        ensure!(
            (0.0..1e13).contains(&timestamp),
            "timestamp is {timestamp}, but must be from 0 to 10^13 milliseconds"
        );
        ensure!(input_length > 0, "input_length is 0, but must be positive");
        ensure!(
            output_length > 0,
            "output_length is 0, but must be positive"
        );
        let limit = model.context_limit;
        ensure!(
            input_length.saturating_add(output_length) <= limit,
            "input_length {input_length} plus output_length {output_length} exceeds the context limit of {limit}"
        );
        let id_count = self.hash_ids.len();
        let expected_count = input_length.div_ceil(TRACE_BLOCK_TOKENS) as usize;
        ensure!(
            id_count == expected_count,
            "hash_ids has {id_count} entries, but input_length {input_length} needs {expected_count}, one for each {TRACE_BLOCK_TOKENS} tokens"
        );
        Ok(())
    }

    fn create_prompt(&self, seed: u64) -> PromptContent {
        let mut prefix_id = 0;
        (self
            .hash_ids
            .iter()
            .zip((0..).step_by(TRACE_BLOCK_TOKENS as usize)))
        .map(|(&hash_id, start)| {
            prefix_id = mix(prefix_id ^ hash_id);
            let token_count = (self.input_length - start).min(TRACE_BLOCK_TOKENS);
            create_segment(seed, ContentKind::Trace, prefix_id, token_count)
        })
        .collect()
    }
}

/// Returns `pass_count` passes over `arrivals` that share no block, and the last arrival's time.
pub(super) fn repeat_arrivals(
    arrivals: Vec<Arrival>,
    pass_count: u32,
) -> (impl Iterator<Item = Arrival>, Duration) {
    let span = arrivals.last().map_or(Duration::ZERO, |last| last.at);
    // The mean gap separates two passes.
    let period = span + span.div_f64(arrivals.len().saturating_sub(1).max(1) as f64);
    let passes = (0..pass_count).cartesian_product(0..arrivals.len());
    let repeated = passes.map(move |(pass, index)| {
        let mut arrival = arrivals[index].clone();
        arrival.at += period * pass;
        for segment in &mut arrival.prompt.segments {
            segment.content_id ^= mix(pass.into()) ^ mix(0);
        }
        arrival
    });
    (
        repeated,
        period.saturating_mul(pass_count - 1).saturating_add(span),
    )
}

/// Returns the arrivals in time order, the first at time 0. All belong to the first tenant.
pub(super) fn read_trace(
    path: &Path,
    options: &WorkloadOptions,
    model: &ModelConfig,
) -> anyhow::Result<Vec<Arrival>> {
    let mut rows = Vec::new();
    read_jsonl(path, |row: TraceRow| {
        row.validate(model)?;
        rows.push(row);
        Ok(())
    })?;
    rows.sort_by(|first, second| first.timestamp.total_cmp(&second.timestamp));
    let first_row = rows
        .first()
        .with_context(|| format!("{} has no requests", path.display()))?;
    let mut sent_token_counts = FxHashMap::default();
    let arrivals = rows.iter().map(|row| {
        let prompt = row.create_prompt(options.seed);
        let mut shared_tokens = 0;
        for segment in &prompt.segments {
            let sent_tokens = sent_token_counts.entry(segment.content_id).or_insert(0);
            shared_tokens += segment.token_count.min(*sent_tokens);
            *sent_tokens = segment.token_count.max(*sent_tokens);
        }
        let at =
            Duration::from_secs_f64((row.timestamp - first_row.timestamp) / 1e3 / options.speed);
        let limits = OutputLimits {
            max_tokens: row.output_length,
            min_tokens: 0,
            ignore_eos: true,
        };
        Arrival::new(at, RequestClass::Trace, 0, prompt, limits, shared_tokens)
    });
    Ok(arrivals.collect())
}
