//! Decides how large each pool should be, and whether that justifies a switch.

use super::controller::{DemandEstimate, POOLS, PerPool};

/// A pool grows to at most this multiple of its need. The other pool keeps the remaining spare
/// workers, which saves switches and limits the harm of a wrong estimate.
const MAX_NEED_MULTIPLE: f64 = 1.15;
/// A pool that has its need and still refuses requests grows by this factor at a time.
const REFUSAL_GROWTH_FACTOR: f64 = 1.1;

pub struct Shortage {
    pub pool: usize,
    /// The workers to move to it.
    pub worker_count: usize,
    /// The pool's demand over its size.
    pub demand_ratio: f64,
    /// For operators.
    pub reason: String,
}

impl Shortage {
    pub fn from_empty_pool(pool: usize, worker_count: usize) -> Self {
        Self {
            pool,
            worker_count,
            demand_ratio: f64::INFINITY,
            reason: format!("no {} worker is reachable", POOLS[pool].as_str()),
        }
    }
}

/// Returns whether one more worker for a pool with `share` of the demand and `count` workers lowers
/// the higher of the two pools' utilizations.
fn is_move_useful(share: f64, count: usize, other_count: usize) -> bool {
    other_count > 1 && share * (other_count - 1) as f64 > (1.0 - share) * count as f64
}

/// Returns the pools' sizes that minimize the higher utilization, with a worker in each if there are two.
pub fn divide_workers(worker_count: usize, prefill_share: f64) -> PerPool<usize> {
    let count = ((worker_count as f64 * prefill_share) as usize)
        .min(worker_count.saturating_sub(1))
        .max(worker_count.min(1));
    let count = count + usize::from(is_move_useful(prefill_share, count, worker_count - count));
    [count, worker_count - count]
}

/// However idle the other is, a pool grows only if it has no spare worker, if requests are refused, if its
/// demand exceeds it, or if a drift has reached its margin.
pub fn find_shortage(
    estimate: Option<DemandEstimate>,
    is_refusing: bool,
    empty_pool: Option<usize>,
    refilled_pool: Option<usize>,
    counts: PerPool<usize>,
    targets: PerPool<usize>,
) -> Option<Shortage> {
    let pool = (0..2).find(|&pool| counts[pool] < targets[pool])?;
    let (count, other_count) = (counts[pool], counts[1 - pool]);
    let [name, other_name] = [pool, 1 - pool].map(|pool| POOLS[pool].as_str());
    if count == 0 || empty_pool == Some(pool) {
        // Its workers may return, so it gets no spare ones.
        let worker_count = estimate.map_or(targets[pool].div_ceil(2), |estimate| {
            (estimate.busy_workers[pool].ceil() as usize).clamp(1, targets[pool])
        });
        return Some(Shortage::from_empty_pool(
            pool,
            worker_count.saturating_sub(count),
        ));
    }
    let estimate = estimate?;
    let needed = estimate.compute_needed_workers();
    let min_count = match estimate.is_drifting {
        true => needed[pool],
        false => estimate.busy_workers[pool],
    };
    let min_share = needed[pool] / (needed[0] + needed[1]) - estimate.share_tolerance;
    let is_short = is_refusing || min_count > count as f64;
    let max_count = (needed[pool] * MAX_NEED_MULTIPLE).max(count as f64 * REFUSAL_GROWTH_FACTOR);
    let lacks_spare = count == 1 && (other_count > 2 || refilled_pool == Some(1 - pool));
    (lacks_spare || is_short && is_move_useful(min_share, count, other_count)).then(|| Shortage {
        pool,
        worker_count: targets[pool].min(max_count.ceil() as usize) - count,
        demand_ratio: estimate.busy_workers[pool] / count as f64,
        reason: format!(
            "{name} needs {:.1} workers and has {count}; {other_name} needs {:.1} and has {other_count}",
            needed[pool], needed[1 - pool]
        ),
    })
}
