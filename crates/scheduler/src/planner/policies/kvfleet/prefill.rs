//! Chooses one prefill worker for a prompt, and the prompt's position in that worker's queue.

use kvfleet_config::{PolicyConfig, PrefillScoring, QueueOrder};
use kvfleet_protocol::{MAX_PREFILL_SEGMENTS, Role, Tier};
use smallvec::SmallVec;

use super::fetch::{Route, price_link_time, price_pins};
use crate::WorkerIndex;
use crate::planner::context::PlanContext;
use crate::planner::load::PrefillJob;

/// A worker below this share of the mean speed is a straggler.
const STRAGGLER_SPEED_SHARE: f64 = 0.75;
/// The most entries of the ranking that are examined, stragglers included.
const MAX_SCANNED_WORKERS: usize = 48;
const EARLIEST_CANDIDATES: usize = 3;
/// A job's due time is later than its predicted finish by this, and by a share of its wait, so
/// that short jobs can overtake it without making it late.
const SLACK_SECONDS: f64 = 0.01;
const SLACK_SHARE: f64 = 0.08;
/// What a second of another job's lateness costs, in seconds of this job's latency.
const LATENESS_WEIGHT: f64 = 20.0;
/// A resumed request has a stalled stream, so it overtakes any job that stays within its target.
const RESUMED_LATENESS_WEIGHT: f64 = 0.1;
/// It is due at this share of its predicted time, so that it also overtakes on links and SSDs.
const RESUMED_DUE_SHARE: f64 = 0.3;
/// A job is never due before the one ahead of it, and a later due time delays its transfers. This
/// is what a second of that costs a resumed request, in seconds of latency.
const RESUMED_DUE_DELAY_WEIGHT: f64 = 0.5;
/// Due times that are closer than this may be swapped by message delays.
const DUE_TIME_RESOLUTION: f64 = 0.002;

/// The prefill workers that are free first.
pub struct EarliestWorkers {
    /// In order of free time, without stragglers unless there are only stragglers.
    pub workers: SmallVec<[WorkerIndex; MAX_PREFILL_SEGMENTS]>,
    straggler: Option<WorkerIndex>,
}

impl EarliestWorkers {
    pub fn find(context: &PlanContext) -> Option<Self> {
        let fleet = context.fleet;
        let mean_speed = fleet.totals.prefill_tokens_per_second
            / fleet.prefill_ranking.get_worker_count() as f64;
        let mut found = Self {
            workers: SmallVec::new(),
            straggler: None,
        };
        for worker in context
            .iter_least_loaded(Role::Prefill)
            .take(MAX_SCANNED_WORKERS)
        {
            if fleet[worker].prefill.get_seconds_per_token() * mean_speed * STRAGGLER_SPEED_SHARE
                > 1.0
            {
                found.straggler.get_or_insert(worker);
                continue;
            }
            found.workers.push(worker);
            if found.workers.len() == MAX_PREFILL_SEGMENTS {
                break;
            }
        }
        if found.workers.is_empty() {
            found.workers.push(found.straggler.take()?);
        }
        Some(found)
    }

    pub fn are_all_idle(&self, context: &PlanContext) -> bool {
        self.workers
            .iter()
            .all(|&worker| context.fleet[worker].prefill.get_free_time(context.now) <= context.now)
    }

    /// Returns how long a job at the end of the shortest queue waits.
    pub fn get_wait_seconds(&self, context: &PlanContext) -> f64 {
        context.fleet[self.workers[0]]
            .prefill
            .get_free_time(context.now)
            - context.now
    }
}

/// What a request needs from the prefill pool.
pub struct PrefillWork<'a> {
    pub routes: &'a [Route],
    /// The candidates that hold the most blocks.
    pub holders: &'a [WorkerIndex],
    pub fetched_blocks: u32,
    /// When the last route ends.
    pub fetch_time: f64,
    pub computed_tokens: f64,
    /// A later finish misses the first-token budget.
    pub latest_finish_time: f64,
}

/// One worker's part of a prompt.
#[derive(Clone, Copy, Debug)]
pub struct Segment {
    pub worker: WorkerIndex,
    pub block_count: u32,
    /// When the worker has all of its blocks.
    pub finish_time: f64,
    pub due_time: f64,
}

pub type Segments = SmallVec<[Segment; MAX_PREFILL_SEGMENTS]>;

/// Returns a due time that puts a job between `previous` and `next`.
pub fn compute_due_time(
    context: &PlanContext,
    finish_time: f64,
    previous: Option<&PrefillJob>,
    next: Option<&PrefillJob>,
) -> f64 {
    let seconds = finish_time - context.now;
    let due_time = context.now
        + SLACK_SECONDS
        + seconds
            * if context.request.is_resumed {
                RESUMED_DUE_SHARE
            } else {
                1.0 + SLACK_SHARE
            };
    let due_time = next.map_or(due_time, |next| {
        due_time.min(next.due_time - DUE_TIME_RESOLUTION)
    });
    previous.map_or(due_time, |previous| due_time.max(previous.due_time))
}

/// Returns when `worker` has the routed blocks, and how many of them it receives.
fn predict_fetch(context: &PlanContext, work: &PrefillWork, worker: WorkerIndex) -> (f64, u32) {
    let local = context.get_local_blocks(worker);
    let (mut fetch_time, mut received_blocks) = (work.fetch_time, work.fetched_blocks);
    if !local.is_empty() {
        (fetch_time, received_blocks) = (context.now, 0);
        for route in work.routes {
            let missing_blocks =
                route.blocks.len() as u32 - local.count_blocks(&route.blocks, Some(Tier::Dram));
            received_blocks += missing_blocks;
            if missing_blocks > 0 || route.is_in_flight {
                fetch_time = fetch_time.max(route.finish_time);
            }
        }
    }
    if received_blocks > 0 {
        let ingress = &context.fleet[worker].ingress;
        fetch_time = fetch_time.max(
            ingress.get_free_time(context.now)
                + f64::from(received_blocks) * ingress.seconds_per_block,
        );
    }
    (fetch_time, received_blocks)
}

/// Returns the best queue position on `worker`, and its cost in seconds of latency.
fn evaluate_worker(
    context: &PlanContext,
    config: &PolicyConfig,
    work: &PrefillWork,
    worker: WorkerIndex,
) -> (Segment, f64) {
    let (now, view) = (context.now, &context.fleet[worker]);
    let (fetch_time, received_blocks) = predict_fetch(context, work, worker);
    let compute_seconds = work.computed_tokens * view.prefill.get_seconds_per_token();
    let jobs = view.prefill.get_unfinished_jobs(now);
    let predict_finish = |position: usize| {
        (jobs[..position].last().map_or(now, |job| job.finish_time) + compute_seconds)
            .max(fetch_time)
    };
    let lateness_weight = if context.request.is_resumed {
        RESUMED_LATENESS_WEIGHT
    } else {
        LATENESS_WEIGHT
    };
    let compute_cost = |position: usize, lateness: f64| {
        let finish_time = predict_finish(position);
        let miss_cost = if finish_time > work.latest_finish_time {
            context.first_token_target * LATENESS_WEIGHT
        } else {
            0.0
        };
        let due_delay = match jobs[..position].last() {
            Some(previous) if context.request.is_resumed => {
                (previous.due_time - now - (finish_time - now) * RESUMED_DUE_SHARE).max(0.0)
            }
            _ => 0.0,
        };
        finish_time - now
            + lateness * lateness_weight
            + due_delay * RESUMED_DUE_DELAY_WEIGHT
            + miss_cost
    };
    let (mut best_position, mut best_cost) = (jobs.len(), compute_cost(jobs.len(), 0.0));
    let mut lateness = 0.0;
    for (position, job) in jobs.iter().enumerate().rev() {
        let delayed_finish = job.finish_time + compute_seconds;
        if config.queue_order == QueueOrder::Fifo
            || delayed_finish > job.latest_finish_time
            || job.due_time < now + DUE_TIME_RESOLUTION
        {
            break;
        }
        lateness += (delayed_finish - job.due_time.max(job.finish_time)).max(0.0);
        let cost = compute_cost(position, lateness);
        if cost < best_cost {
            (best_position, best_cost) = (position, cost);
        }
    }

    let finish_time = predict_finish(best_position);
    let block_count = context.get_block_count();
    let segment = Segment {
        worker,
        block_count,
        finish_time,
        due_time: compute_due_time(
            context,
            finish_time,
            jobs[..best_position].last(),
            jobs.get(best_position),
        ),
    };
    let cost = match config.prefill_scoring {
        PrefillScoring::Cost => {
            best_cost
                + price_pins(
                    context,
                    worker,
                    received_blocks + block_count - work.fetched_blocks,
                )
                + price_link_time(&view.ingress, now, received_blocks)
                + price_link_time(&view.egress, now, block_count - work.fetched_blocks)
        }
        PrefillScoring::Lmetric => {
            let queued_tokens =
                (view.prefill.get_free_time(now) - now) / view.prefill.get_seconds_per_token();
            let new_tokens =
                work.computed_tokens + f64::from(received_blocks) * f64::from(context.block_tokens);
            (queued_tokens + new_tokens) * (jobs.len() + 1) as f64
        }
    };
    (segment, cost)
}

/// Compares the workers that are free first, those that hold the most, and a random sample.
pub fn select_worker(
    context: &PlanContext,
    config: &PolicyConfig,
    work: &PrefillWork,
    earliest: &EarliestWorkers,
) -> Segment {
    let mut candidates = SmallVec::<[_; 16]>::from_slice(work.holders);
    let others = earliest
        .workers
        .iter()
        .copied()
        .take(EARLIEST_CANDIDATES)
        .chain(earliest.straggler);
    for worker in others.chain(context.iter_sampled(Role::Prefill)) {
        if !candidates.contains(&worker) {
            candidates.push(worker);
        }
    }
    let evaluated = candidates
        .into_iter()
        .map(|worker| evaluate_worker(context, config, work, worker));
    evaluated
        .min_by(|first, second| first.1.total_cmp(&second.1))
        .expect("`earliest` is not empty")
        .0
}
