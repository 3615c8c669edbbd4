//! The fleet as it will be once the pending switches have ended, and the workers that may leave a pool.

use std::cmp::Ordering;

use kvfleet_protocol::{NodeId, Role, RoleStatus};

use super::areas::AreaCounts;
use super::decode_memory::count_removable_workers;
use super::estimate::{POOLS, PerPool};
use crate::planner::control::DecodeOccupancy;
use crate::topology::LocationIndex;

/// A worker that is active and does not drain.
pub struct PoolMember<'a> {
    pub id: NodeId,
    pub location: LocationIndex,
    pub status: &'a RoleStatus,
    /// Grows with the work that it would have to finish or migrate.
    pub load: f64,
    pub is_healthy: bool,
    pub occupancy: DecodeOccupancy,
}

impl PoolMember<'_> {
    /// Returns whether its switch has passed the point at which it could be shortened or cancelled.
    pub(super) fn is_switching_engine(&self) -> bool {
        (self.status.switch.as_ref()).is_some_and(|switch| switch.is_empty)
    }
}

/// A worker is identified by its index in `members`.
pub struct FleetView<'a> {
    pub members: &'a [PoolMember<'a>],
    /// Each worker's role after its pending switch.
    pub roles: Vec<Role>,
    /// Whether each worker has a proposal that it has not answered.
    pub has_proposal: Vec<bool>,
}

impl<'a> FleetView<'a> {
    pub fn count_serving_workers(&self) -> PerPool<usize> {
        POOLS.map(|role| {
            (self.members.iter())
                .filter(|member| member.status.role == role && member.status.can_take_work())
                .count()
        })
    }

    pub fn iter_pool(&self, pool: usize) -> impl Iterator<Item = usize> {
        (0..self.members.len()).filter(move |&index| self.roles[index] == POOLS[pool])
    }

    pub fn count_workers(&self) -> PerPool<usize> {
        [0, 1].map(|pool| self.iter_pool(pool).count())
    }

    pub fn count_by_area(&self) -> AreaCounts {
        let mut counts = AreaCounts::default();
        for pool in 0..2 {
            for index in self.iter_pool(pool) {
                counts.add_worker(self.members[index].location, pool);
            }
        }
        counts
    }

    /// Returns the decode workers that are emptying for a switch, the least loaded first.
    pub fn list_leaving_decode_workers(&self) -> Vec<usize> {
        let mut indices = Vec::from_iter(self.iter_pool(0).filter(|&index| {
            let member = &self.members[index];
            member.status.role == Role::Decode && !member.is_switching_engine()
        }));
        self.sort_by_cost(&mut indices);
        indices
    }

    /// Returns the decode workers that stay in their pool if `leaving` do not.
    pub fn list_receivers(&self, leaving: &[usize]) -> Vec<&'a PoolMember<'a>> {
        let mut is_staying = vec![true; self.members.len()];
        leaving.iter().for_each(|&index| is_staying[index] = false);
        (self.iter_pool(1).filter(|&index| is_staying[index]))
            .map(|index| &self.members[index])
            .filter(|member| member.status.role == Role::Decode)
            .collect()
    }

    /// Returns how many of the first of `leaving` can move their sequences to the other decode
    /// workers, which keep the share `margin` of their memory free.
    pub fn count_movable_workers(&self, leaving: &[usize], margin: f64) -> usize {
        let mut workers = Vec::from_iter(leaving.iter().map(|&index| &self.members[index]));
        workers.extend(self.list_receivers(leaving));
        count_removable_workers(&workers, leaving.len(), margin)
    }

    /// A worker that is still emptying goes first, since it only cancels its switch.
    fn sort_by_cost(&self, indices: &mut [usize]) {
        let get_cost = |&index: &usize| {
            let member = &self.members[index];
            (member.status.switch.is_none(), member.load)
        };
        indices.sort_by(|first, second| {
            (get_cost(first).partial_cmp(&get_cost(second))).unwrap_or(Ordering::Equal)
        });
    }

    /// Returns the workers that `pool` can give up, the best first. It keeps one that serves, and
    /// one in each zone unless the other pool is empty, which `is_urgent` says.
    ///
    /// A degraded worker has the least load, but would add no capacity to the other pool. So it is
    /// only the last resort for an empty one.
    pub fn list_donors(&self, pool: usize, is_urgent: bool) -> Vec<usize> {
        let donors = self.list_donors_among(pool, is_urgent, |member| {
            member.is_healthy || member.status.switch.is_some()
        });
        match donors.is_empty() && is_urgent {
            true => self.list_donors_among(pool, is_urgent, |_| true),
            false => donors,
        }
    }

    fn list_donors_among(
        &self,
        pool: usize,
        is_urgent: bool,
        is_candidate: impl Fn(&PoolMember) -> bool,
    ) -> Vec<usize> {
        let mut donors = Vec::from_iter(self.iter_pool(pool));
        donors.retain(|&index| is_candidate(&self.members[index]));
        // No request starts before an empty pool is refilled, and an earlier switch ends before that.
        let serving_count = (donors.iter().map(|&index| &self.members[index]))
            .filter(|member| {
                member.status.role == POOLS[pool] || is_urgent && member.is_switching_engine()
            })
            .count();
        donors.retain(|&index| {
            let member = &self.members[index];
            member.status.is_elastic
                && (member.status.accepts_after.is_zero() || is_urgent)
                && !member.is_switching_engine()
                && !self.has_proposal[index]
        });
        self.sort_by_cost(&mut donors);
        let emptying_count =
            donors.partition_point(|&index| self.members[index].status.switch.is_some());
        let get_location = |index: usize| self.members[index].location;
        (self.count_by_area()).sort_donors(&mut donors[emptying_count..], pool, get_location);
        if !is_urgent {
            let mut counts = self.count_by_area();
            donors.retain(|&index| counts.take_zone_spare(get_location(index), pool));
        }
        let emptying_count =
            donors.partition_point(|&index| self.members[index].status.switch.is_some());
        donors.truncate((emptying_count + serving_count).saturating_sub(1));
        donors
    }
}
