//! Trace files as arrivals.

mod rows;
mod units;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use itertools::Itertools;
use kvfleet_model::{ModelConfig, mix};
use kvfleet_protocol::OutputLimits;
use rustc_hash::FxHashMap;

use super::{
    ContentKind, RequestClass, ScheduledRequest, WorkloadOptions, create_segment, get_value_name,
};
use crate::PromptContent;
pub use rows::TimeUnit;
use rows::{TraceRow, read_rows};
use units::{infer_block_tokens, infer_time_unit};

/// Each id gives one segment. The tokens that no id covers are the row's own.
fn create_prompt(row: &TraceRow, row_index: u64, block_tokens: u32, seed: u64) -> PromptContent {
    let (mut prefix_id, mut remaining_tokens) = (0, row.input_length);
    let mut prompt: PromptContent = (row.hash_ids.iter())
        .map(|&hash_id| {
            // Some traces number a block by its own content, and not by its whole prefix.
            prefix_id = mix(prefix_id ^ hash_id);
            let token_count = remaining_tokens.min(block_tokens);
            remaining_tokens -= token_count;
            create_segment(seed, ContentKind::Trace, prefix_id, token_count)
        })
        .collect();
    if remaining_tokens > 0 {
        let segment = create_segment(seed, ContentKind::Session, row_index, remaining_tokens);
        prompt.segments.push(segment);
    }
    prompt
}

/// Returns `pass_count` passes over `arrivals` that share no block, and the last arrival's time.
pub(super) fn repeat_arrivals(
    arrivals: Vec<ScheduledRequest>,
    pass_count: u32,
) -> (impl Iterator<Item = ScheduledRequest>, Duration) {
    let span = arrivals.last().map_or(Duration::ZERO, |last| last.at);
    // The mean gap separates two passes.
    let period = span + span.div_f64(arrivals.len().saturating_sub(1).max(1) as f64);
    let passes = (0..pass_count).cartesian_product(0..arrivals.len());
    let repeated = passes.map(move |(pass, index)| {
        let mut arrival = arrivals[index].clone();
        arrival.at = arrival.at.saturating_add(period.saturating_mul(pass));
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

/// Returns the arrivals in time order, the first at time 0, and notes on how the file was read.
/// All arrivals belong to the first tenant.
pub(super) fn read_trace(
    path: &Path,
    options: &WorkloadOptions,
    model: &ModelConfig,
) -> anyhow::Result<(Vec<ScheduledRequest>, Vec<String>)> {
    let mut rows = read_rows(path)?;
    let row_count = rows.len();
    rows.retain(|row| row.input_length > 0);
    ensure!(!rows.is_empty(), "{} has no requests", path.display());
    let add_path = |error| anyhow!("{}, {error}", path.display());
    rows.iter()
        .try_for_each(|row| validate_row(row, &rows[0], model))
        .map_err(add_path)?;
    let block_tokens = infer_block_tokens(&rows, options.trace_block_tokens).map_err(add_path)?;
    rows.sort_by(|first, second| first.timestamp.total_cmp(&second.timestamp));
    let known_unit = match options.trace_time_unit {
        // The unit of a date is the reader's own.
        Some(unit) if rows[0].time_unit != Some(TimeUnit::Microseconds) => Some(unit),
        _ => infer_time_unit(&rows).map_err(add_path)?,
    };
    let unit = known_unit.unwrap_or(TimeUnit::Milliseconds);
    let get_seconds =
        |row: &TraceRow| (row.timestamp - rows[0].timestamp) / unit.get_count_per_second();
    let mut sent_token_counts = FxHashMap::default();
    let arrivals = rows.iter().zip(0..).map(|(row, row_index)| {
        let prompt = create_prompt(row, row_index, block_tokens.unwrap_or(0), options.seed);
        let mut shared_tokens = 0;
        for segment in prompt.segments.iter().take(row.hash_ids.len()) {
            let sent_tokens = sent_token_counts.entry(segment.content_id).or_insert(0);
            shared_tokens += segment.token_count.min(*sent_tokens);
            *sent_tokens = segment.token_count.max(*sent_tokens);
        }
        let at = (Duration::try_from_secs_f64(get_seconds(row) / options.speed).ok())
            .filter(|at| *at <= super::MAX_RUN_DURATION)
            .with_context(|| {
                format!(
                    "{}, line {}: timestamp {} is over a year after the first; check --trace-time-unit and --speed",
                    path.display(),
                    row.line_number,
                    row.timestamp
                )
            })?;
        let limits = OutputLimits {
            max_tokens: row.output_length.max(1),
            min_tokens: 0,
            ignore_eos: true,
        };
        Ok(ScheduledRequest::new(at, RequestClass::Trace, 0, prompt, limits, shared_tokens))
    });
    let arrivals = arrivals.collect::<anyhow::Result<_>>()?;
    let mut notes = vec![format!(
        "{} requests in {:.1} s, replayed at speed {}",
        rows.len(),
        get_seconds(&rows[rows.len() - 1]),
        crate::report::format_number(options.speed)
    )];
    if known_unit.is_none() {
        notes.push(format!(
            "timestamps were read as {}; --trace-time-unit changes that",
            get_value_name(&unit)
        ));
    }
    notes.extend(
        block_tokens.map(|tokens| format!("each entry of hash_ids stands for {tokens} tokens")),
    );
    let count_rows = |is_counted: fn(&&TraceRow) -> bool| rows.iter().filter(is_counted).count();
    let counts = [
        (
            count_rows(|row| row.hash_ids.is_empty()),
            "without hash_ids, which share no prefix",
        ),
        (
            count_rows(|row| row.output_length == 0),
            "without output, which generate one token",
        ),
        (row_count - rows.len(), "without input, which were skipped"),
    ];
    let counts = counts.into_iter().filter(|&(count, _)| count > 0);
    notes.extend(counts.map(|(count, text)| format!("rows {text}: {count}")));
    Ok((arrivals, notes))
}

fn validate_row(row: &TraceRow, first_row: &TraceRow, model: &ModelConfig) -> anyhow::Result<()> {
    let TraceRow {
        line_number,
        input_length,
        output_length,
        ..
    } = *row;
    let limit = model.context_limit;
    ensure!(
        input_length.saturating_add(output_length.max(1)) <= limit,
        "line {line_number}: input_length {input_length} plus output_length {output_length} exceeds the context limit of {limit}"
    );
    ensure!(
        row.time_unit == first_row.time_unit,
        "line {line_number}: timestamp has another form than on line {}",
        first_row.line_number
    );
    Ok(())
}
