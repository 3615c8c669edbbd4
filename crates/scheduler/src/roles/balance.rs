//! Decides how large each pool should be, and which workers would have to switch for that.
//!
//! These functions keep no state, so a decision depends on the present fleet and not on its history.

use super::decode_memory::START_MARGIN;
use super::estimate::{DemandEstimate, POOLS, PerPool, add_margin};
use super::view::FleetView;

/// A pool grows to at most this multiple of its need, or of its size if it has its need. The other pool
/// keeps the remaining spare workers, which saves switches and limits the harm of a wrong estimate.
const MAX_GROWTH_FACTOR: f64 = 1.15;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// The pool with this index is too small.
    Pool(usize),
    /// A zone has no worker of one role, so all of its handoffs cross its link.
    MissingZoneRole,
    ZoneSurplus,
}

pub struct Imbalance {
    pub cause: Cause,
    /// The workers that are to change their pool.
    pub donors: Vec<usize>,
    /// For operators.
    pub reason: String,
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

pub fn describe_outage(pool: usize) -> String {
    format!("no {} worker is reachable", POOLS[pool].as_str())
}

/// Returns the switches that give the empty `pool` its demand. Its own workers may return, so it gets
/// no spare ones.
pub fn size_empty_pool(
    view: &FleetView,
    pool: usize,
    estimate: Option<DemandEstimate>,
    target: usize,
) -> Imbalance {
    let count = estimate.map_or(target.div_ceil(2), |estimate| {
        target.min(estimate.busy_workers[pool].ceil() as usize)
    });
    let mut donors = view.list_donors(1 - pool, true);
    donors.truncate(count.saturating_sub(view.count_workers()[pool]));
    Imbalance {
        cause: Cause::Pool(pool),
        donors,
        reason: describe_outage(pool),
    }
}

/// However idle the other is, a pool grows only if it lacks its need, if requests are refused, or if it
/// has no spare worker and the other has more than `min_donor_pool_size`.
pub fn find_pool_shortage(
    view: &FleetView,
    estimate: DemandEstimate,
    is_refusing: bool,
    min_donor_pool_size: usize,
) -> Option<Imbalance> {
    let (counts, needed) = (view.count_workers(), estimate.compute_needed_workers());
    let targets = divide_workers(view.members.len(), estimate.compute_prefill_share());
    let pool = (0..2).find(|&pool| counts[pool] < targets[pool])?;
    let (count, other_count) = (counts[pool], counts[1 - pool]);
    let min_share = needed[pool] / (needed[0] + needed[1]) - estimate.share_tolerance;
    let is_short = (is_refusing || needed[pool] > count as f64)
        && is_move_useful(min_share, count, other_count);
    let lacks_spare = count == 1 && other_count > min_donor_pool_size;
    (is_short || lacks_spare).then(|| {
        let mut max_workers = needed[pool].max(count as f64) * MAX_GROWTH_FACTOR;
        if !is_refusing && !lacks_spare {
            // The donor's demand may return, so spare workers come only from those that it has not needed.
            let surplus = other_count as f64 - add_margin(estimate.peak_workers[1 - pool]);
            max_workers = max_workers.min(needed[pool].max(count as f64 + surplus));
        }
        let max_count = max_workers.ceil() as usize;
        let mut donors = view.list_donors(1 - pool, false);
        donors.truncate(targets[pool].min(max_count) - count);
        let [name, other_name] = [pool, 1 - pool].map(|pool| POOLS[pool].as_str());
        Imbalance {
            cause: Cause::Pool(pool),
            donors,
            reason: format!(
                "{name} needs {:.1} workers and has {count}; {other_name} needs {:.1} and has {other_count}",
                needed[pool], needed[1 - pool]
            ),
        }
    })
}

/// Returns a switch in a zone that has several workers of one role and none of the other.
pub fn find_missing_zone_role(view: &FleetView) -> Option<Imbalance> {
    let counts = view.count_by_area();
    (0..2).find_map(|pool| {
        let lacks_role = |&index: &usize| counts.get_zone(view.members[index].location)[pool] == 0;
        // Most fleets have no such zone, and need no sorted donors.
        view.iter_pool(1 - pool).find(lacks_role)?;
        Some(Imbalance {
            cause: Cause::MissingZoneRole,
            donors: vec![(view.list_donors(1 - pool, false).into_iter()).find(lacks_role)?],
            reason: format!("its zone has no {} worker", POOLS[pool].as_str()),
        })
    })
}

/// Returns an exchange of roles between two zones with opposite surpluses. The pools keep their sizes.
pub fn find_zone_surpluses(view: &FleetView) -> Option<Imbalance> {
    let counts = view.count_by_area();
    let find_donor = |pool| {
        let has_surplus =
            |&index: &usize| counts.has_zone_surplus(view.members[index].location, pool);
        view.iter_pool(pool).find(has_surplus)?;
        view.list_donors(pool, false).into_iter().find(has_surplus)
    };
    Some(Imbalance {
        cause: Cause::ZoneSurplus,
        // The decode worker is first, so that neither switches if its sequences cannot move.
        donors: vec![find_donor(1)?, find_donor(0)?],
        reason: "its zone has too many workers of its role".to_owned(),
    })
}

impl Imbalance {
    /// Ends `donors` before the first decode worker whose sequences would have no destination, and
    /// returns `None` if none is left. The demand estimate says nothing of the answers that already run.
    pub fn limit_to_decode_memory(mut self, view: &FleetView) -> Option<Self> {
        let mut leaving = view.list_leaving_decode_workers();
        let earlier_count = leaving.len();
        leaving.extend((self.donors.iter()).filter(|&&index| {
            view.members[index].status.role == POOLS[1] && view.roles[index] == POOLS[1]
        }));
        let count = view.count_movable_workers(&leaving, START_MARGIN);
        let immovable = leaving.get(count.max(earlier_count));
        let length = (self.donors.iter()).position(|index| Some(index) == immovable);
        self.donors.truncate(length.unwrap_or(usize::MAX));
        (!self.donors.is_empty()).then_some(self)
    }
}
