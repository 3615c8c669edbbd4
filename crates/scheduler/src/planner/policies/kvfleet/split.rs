//! Divides a prompt into segments that several prefill workers compute at the same time.
//!
//! Segment `k` fetches all earlier blocks from segment `k - 1`, and can send its own only once it
//! has those. So each segment may finish later than the one before by its own transfer time, and
//! later segments are longer. See journal/split-prefill.md.

use kvfleet_model::SPLIT_OVERHEAD;
use kvfleet_protocol::MAX_PREFILL_SEGMENTS;
use smallvec::SmallVec;

use super::routes::{Route, count_routed_blocks};
use crate::WorkerIndex;
use crate::planner::context::PlanContext;

type PerSegment<T> = SmallVec<[T; MAX_PREFILL_SEGMENTS]>;

/// One worker in the pipeline of a split prompt.
#[derive(Clone, Copy)]
struct Stage {
    worker: WorkerIndex,
    start_time: f64,
    compute_seconds_per_block: f64,
    link_seconds_per_block: f64,
}

/// Returns each stage's block count if the first stage ends at `first_end` and no stage waits.
fn fill_stages(stages: &[Stage], first_end: f64, hop_seconds: f64) -> PerSegment<f64> {
    let mut end_time = first_end;
    let fill_stage = |(position, stage): (usize, &Stage)| {
        let link_seconds = f64::from(position > 0) * stage.link_seconds_per_block;
        // Computing goes on while the first blocks are sent, unless the link is the slower one.
        let net_seconds = (stage.compute_seconds_per_block - link_seconds)
            .max(stage.compute_seconds_per_block / 2.0);
        let block_count = (end_time - stage.start_time) / net_seconds;
        end_time += block_count * link_seconds + hop_seconds;
        block_count
    };
    stages.iter().enumerate().map(fill_stage).collect()
}

/// Returns the fastest division of `block_count` blocks. A stage that starts too late gets a
/// negative count.
fn solve_stages(stages: &[Stage], block_count: f64, hop_seconds: f64) -> PerSegment<f64> {
    // The total is linear in the first stage's end time.
    let origin = stages[0].start_time;
    let count_blocks = |first_end| {
        fill_stages(stages, first_end, hop_seconds)
            .iter()
            .sum::<f64>()
    };
    let blocks_at_origin = count_blocks(origin);
    let blocks_per_second = count_blocks(origin + 1.0) - blocks_at_origin;
    fill_stages(
        stages,
        origin + (block_count - blocks_at_origin) / blocks_per_second,
        hop_seconds,
    )
}

/// Returns the index after the `count`th block that no route covers.
fn find_block_after_missing(routes: &[Route], count: u32) -> u32 {
    routes
        .iter()
        .fold(count, |end, route| match route.blocks.start < end {
            true => end + route.blocks.len() as u32,
            false => end,
        })
}

/// Returns where each segment ends, given each worker and when it can start. Fails if one of them
/// would compute no block.
pub fn divide_blocks(
    context: &PlanContext,
    routes: &[Route],
    starts: impl Iterator<Item = (WorkerIndex, f64)>,
) -> Option<PerSegment<u32>> {
    let (fleet, block_tokens) = (context.fleet, f64::from(context.block_tokens));
    let cached_blocks = count_routed_blocks(routes);
    let computed_blocks = context.count_uncached_tokens(cached_blocks) / block_tokens;
    let mut stages = PerSegment::from_iter(starts.map(|(worker, start_time)| Stage {
        worker,
        start_time,
        compute_seconds_per_block: 0.0,
        link_seconds_per_block: fleet[worker].egress.convert_to_seconds(context.block_bytes),
    }));
    // A block's time depends on its position, and so on the division: a few rounds settle both.
    let mut counts = PerSegment::from_elem(computed_blocks / stages.len() as f64, stages.len());
    for _ in 0..3 {
        let (mut first_block, mut is_changed) = (f64::from(cached_blocks), false);
        for (stage, count) in stages.iter_mut().zip(&counts) {
            let context_tokens = (first_block + count / 2.0) * block_tokens;
            let speed = &fleet[stage.worker].prefill.speed;
            let seconds =
                speed.get_seconds_per_token(context_tokens) * block_tokens * SPLIT_OVERHEAD;
            is_changed |=
                std::mem::replace(&mut stage.compute_seconds_per_block, seconds) != seconds;
            first_block += count;
        }
        if !is_changed {
            break;
        }
        counts = solve_stages(&stages, computed_blocks, context.delays.hop_seconds);
        if !counts.iter().all(|&count| count >= 1.0) {
            return None;
        }
    }
    let mut summed_blocks = 0.0;
    let mut ends = PerSegment::from_iter(counts.iter().map(|count| {
        summed_blocks += count;
        find_block_after_missing(routes, summed_blocks as u32)
    }));
    *ends.last_mut()? = context.get_block_count();
    ends.is_sorted_by(|first, second| first < second)
        .then_some(ends)
}
