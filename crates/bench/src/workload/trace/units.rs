//! Infers what a trace does not state: the unit of its times and the tokens in its blocks.

use anyhow::{bail, ensure};

use super::rows::{TimeUnit, TraceRow};

/// The block size of Mooncake's traces.
const DEFAULT_BLOCK_TOKENS: u32 = 512;

/// Returns the unit, or `None` if only the convention of milliseconds speaks for one. `rows` is
/// sorted by time and not empty.
pub(super) fn infer_time_unit(rows: &[TraceRow]) -> anyhow::Result<Option<TimeUnit>> {
    let (first, last) = (rows[0].timestamp, rows[rows.len() - 1].timestamp);
    let is_unix_time = |unit: &&TimeUnit| {
        let seconds = [first, last].map(|time| time / unit.get_count_per_second());
        seconds.iter().all(|time| (1e9..4e9).contains(time))
    };
    let unix_unit = <TimeUnit as clap::ValueEnum>::value_variants()
        .iter()
        .find(is_unix_time);
    if let Some(unit) = rows[0].time_unit.or(unix_unit.copied()) {
        return Ok(Some(unit));
    }
    // Seconds that are read as milliseconds give a brief trace at a very high rate.
    let seconds = (last - first) / 1e3;
    let rate = rows.len() as f64 / seconds;
    let has_fractions = rows.iter().any(|row| row.timestamp.fract() != 0.0);
    let is_implausible = match has_fractions {
        true => seconds < 10.0 || rate > 1000.0,
        false => rows.len() >= 20 && (seconds < 10.0 && rate > 100.0 || rate > 5000.0),
    };
    ensure!(
        !is_implausible || seconds == 0.0,
        "the unit of timestamp is ambiguous: {} requests span {:.3} s if it is milliseconds, and {:.1} s if it is seconds; pass --trace-time-unit ms or --trace-time-unit s",
        rows.len(),
        seconds,
        last - first
    );
    Ok(None)
}

/// Returns the least and the greatest block size that give the row its number of ids.
fn get_block_size_bounds(row: &TraceRow, has_partial_block: bool) -> (u32, u32) {
    let (tokens, count) = (row.input_length, row.hash_ids.len() as u32);
    match has_partial_block {
        true => (
            tokens.div_ceil(count),
            (tokens - 1).checked_div(count - 1).unwrap_or(u32::MAX),
        ),
        false => (tokens / (count + 1) + 1, tokens / count),
    }
}

/// Returns the tokens for each id, or `None` if no row has ids. Either every row has an id for its
/// partial last block, or none has.
pub(super) fn infer_block_tokens(
    rows: &[TraceRow],
    given_tokens: Option<u32>,
) -> anyhow::Result<Option<u32>> {
    let rows = rows.iter().filter(|row| !row.hash_ids.is_empty());
    if rows.clone().next().is_none() {
        return Ok(None);
    }
    let intersect_bounds = |has_partial_block| {
        let mut bounds = given_tokens.map_or((1, u32::MAX), |tokens| (tokens, tokens));
        for row in rows.clone() {
            let (low, high) = get_block_size_bounds(row, has_partial_block);
            if low.max(bounds.0) > high.min(bounds.1) {
                return Err((row, bounds));
            }
            bounds = (low.max(bounds.0), high.min(bounds.1));
        }
        Ok(bounds)
    };
    let results = [true, false].map(intersect_bounds);
    let ranges = results.iter().flatten().map(|&(low, high)| low..=high);
    let powers = (0..31).map(|exponent| 1 << exponent);
    let mut sizes = [DEFAULT_BLOCK_TOKENS].into_iter().chain(powers);
    match (
        sizes.find(|size| ranges.clone().any(|range| range.contains(size))),
        results,
    ) {
        (Some(size), _) => Ok(Some(size)),
        (_, [Ok((low, high)), _] | [_, Ok((low, high))]) if low == high => Ok(Some(low)),
        (_, [Ok((low, high)), _] | [_, Ok((low, high))]) => bail!(
            "the block size is ambiguous: hash_ids fits {low} to {high} tokens for each id; pass --trace-block-tokens"
        ),
        (_, [Err(first), Err(second)]) => {
            let (row, (low, high)) =
                std::cmp::max_by_key(second, first, |(row, _)| row.line_number);
            let source = given_tokens.map_or("the earlier lines", |_| "--trace-block-tokens");
            let sizes = if low == high {
                low.to_string()
            } else {
                format!("{low} to {high}")
            };
            bail!(
                "line {}: hash_ids has {} entries for input_length {}, which does not fit the {sizes} tokens for each id of {source}",
                row.line_number,
                row.hash_ids.len(),
                row.input_length
            )
        }
    }
}
