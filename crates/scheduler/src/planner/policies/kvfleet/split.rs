//! Splits a prompt into segments that several prefill workers compute at the same time.
//!
//! Segment `k` fetches all earlier blocks from segment `k - 1`, and can send its own only once it
//! has those. So each segment may finish later than the one before by its own transfer time, and
//! later segments are longer. See journal/split-prefill.md.

use kvfleet_model::SPLIT_OVERHEAD;
use kvfleet_protocol::MAX_PREFILL_SEGMENTS;
use smallvec::{SmallVec, smallvec};

use super::fetch::Route;
use super::prefill::{PrefillWork, Segment, Segments, compute_due_time};
use crate::WorkerIndex;
use crate::planner::context::PlanContext;
use crate::planner::load::PrefillJob;

/// A shorter segment is not worth another participant.
const MIN_SEGMENT_BLOCKS: f64 = 4.0;
/// The delay that each further segment adds by forwarding.
const HOP_SECONDS: f64 = 0.005;

/// A segment of a resumed request, whose stream has stalled, overtakes a queue shorter than this.
const MAX_OVERTAKEN_SECONDS: f64 = 0.8;

/// Returns the jobs of `worker` that come before a segment, and those that come after it.
fn split_queue<'a>(
    context: &PlanContext<'a>,
    worker: WorkerIndex,
) -> (&'a [PrefillJob], &'a [PrefillJob]) {
    let queue = &context.fleet[worker].prefill;
    let jobs = queue.get_unfinished_jobs(context.now);
    let is_overtaking = context.request.is_resumed
        && queue.get_free_time(context.now) - context.now < MAX_OVERTAKEN_SECONDS;
    jobs.split_at(if is_overtaking { 0 } else { jobs.len() })
}

/// One worker in the pipeline of a split prompt, with its speeds.
#[derive(Clone, Copy)]
struct Stage {
    start_time: f64,
    compute_seconds_per_block: f64,
    link_seconds_per_block: f64,
}

type Stages = SmallVec<[Stage; MAX_PREFILL_SEGMENTS]>;

impl Stage {
    fn new(context: &PlanContext, worker: WorkerIndex) -> Self {
        let view = &context.fleet[worker];
        Self {
            start_time: split_queue(context, worker)
                .0
                .last()
                .map_or(context.now, |job| job.finish_time),
            compute_seconds_per_block: view.prefill.get_seconds_per_token()
                * f64::from(context.block_tokens)
                * SPLIT_OVERHEAD,
            link_seconds_per_block: view.egress.seconds_per_block,
        }
    }
}

/// Each stage's block count, and when it has passed its last block on.
type Schedule = SmallVec<[(f64, f64); MAX_PREFILL_SEGMENTS]>;

/// Returns the schedule in which the first stage ends at `first_end` and no stage waits.
fn fill_stages(stages: &[Stage], first_end: f64) -> Schedule {
    let mut end_time = first_end;
    let fill_stage = |(position, stage): (usize, &Stage)| {
        let link_seconds = if position == 0 {
            0.0
        } else {
            stage.link_seconds_per_block
        };
        // Computing goes on while the first blocks are sent, unless the link is the slower one.
        let net_seconds = (stage.compute_seconds_per_block - link_seconds)
            .max(stage.compute_seconds_per_block / 2.0);
        let block_count = (end_time - stage.start_time) / net_seconds;
        end_time += block_count * link_seconds + HOP_SECONDS;
        (block_count, end_time)
    };
    stages.iter().enumerate().map(fill_stage).collect()
}

/// Returns the fastest schedule for `block_count` blocks that uses every stage, if there is one.
fn solve_schedule(stages: &[Stage], block_count: f64) -> Option<Schedule> {
    // The total is linear in the first stage's end time.
    let origin = stages[0].start_time;
    let count_blocks = |first_end| {
        fill_stages(stages, first_end)
            .iter()
            .map(|(blocks, _)| blocks)
            .sum::<f64>()
    };
    let blocks_at_origin = count_blocks(origin);
    let blocks_per_second = count_blocks(origin + 1.0) - blocks_at_origin;
    let schedule = fill_stages(
        stages,
        origin + (block_count - blocks_at_origin) / blocks_per_second,
    );
    schedule
        .iter()
        .all(|&(blocks, _)| blocks >= MIN_SEGMENT_BLOCKS)
        .then_some(schedule)
}

/// Returns how long a split over `worker_count` idle workers like `worker` takes.
pub fn predict_idle_seconds(
    context: &PlanContext,
    worker: WorkerIndex,
    worker_count: usize,
    computed_tokens: f64,
) -> Option<f64> {
    let stages: Stages =
        smallvec![Stage { start_time: 0.0, ..Stage::new(context, worker) }; worker_count];
    let schedule = solve_schedule(&stages, computed_tokens / f64::from(context.block_tokens))?;
    Some(schedule[worker_count - 1].1)
}

/// Returns the index after the `count`th block that no route covers.
fn find_block_after_missing(routes: &[Route], count: u32) -> u32 {
    routes.iter().fold(count, |end, route| {
        if route.blocks.start < end {
            end + route.blocks.len() as u32
        } else {
            end
        }
    })
}

/// Returns the split over the fewest of `workers` that ends by `target_time`, or else the fastest.
pub fn split_prompt(
    context: &PlanContext,
    work: &PrefillWork,
    workers: &[WorkerIndex],
    target_time: f64,
) -> Option<Segments> {
    let stages: Stages = workers
        .iter()
        .map(|&worker| Stage::new(context, worker))
        .collect();
    let computed_blocks = work.computed_tokens / f64::from(context.block_tokens);
    let mut best: Option<(f64, Schedule)> = None;
    for stage_count in 2..=stages.len() {
        let Some(schedule) = solve_schedule(&stages[..stage_count], computed_blocks) else {
            break;
        };
        let end_time = schedule[stage_count - 1].1;
        if best
            .as_ref()
            .is_some_and(|(best_time, _)| *best_time <= end_time)
        {
            break;
        }
        best = Some((end_time, schedule));
        if end_time <= target_time {
            break;
        }
    }

    let (now, schedule) = (context.now, best?.1);
    let mut summed_blocks = 0.0;
    let create_segment = |(position, &(blocks, end_time)): (usize, &(f64, f64))| {
        summed_blocks += blocks;
        let is_last = position + 1 == schedule.len();
        let block_count = if is_last {
            context.get_block_count()
        } else {
            find_block_after_missing(work.routes, summed_blocks as u32)
        };
        let link_time = now + f64::from(block_count) * stages[position].link_seconds_per_block;
        let finish_time = end_time.max(link_time).max(work.fetch_time);
        let (earlier_jobs, later_jobs) = split_queue(context, workers[position]);
        Segment {
            worker: workers[position],
            block_count,
            finish_time,
            due_time: compute_due_time(
                context,
                finish_time,
                earlier_jobs.last(),
                later_jobs.first(),
            ),
        }
    };
    Some(schedule.iter().enumerate().map(create_segment).collect())
}
