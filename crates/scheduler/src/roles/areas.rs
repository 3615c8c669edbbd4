//! Keeps each zone and each domain near the fleet's division of roles, so that a request finds both
//! of its workers beside its blocks.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use super::estimate::PerPool;
use crate::topology::{AreaIndex, LocationIndex};

/// The workers of each pool in each area.
#[derive(Default)]
pub(super) struct AreaCounts {
    fleet: PerPool<usize>,
    areas: FxHashMap<AreaIndex, PerPool<usize>>,
}

/// Returns the workers that `pool` has beyond its share of `targets`, times the sum of `targets`.
fn compute_surplus(counts: PerPool<usize>, pool: usize, targets: PerPool<usize>) -> i64 {
    (counts[pool] * targets[1 - pool]) as i64 - (counts[1 - pool] * targets[pool]) as i64
}

impl AreaCounts {
    pub fn add_worker(&mut self, location: LocationIndex, pool: usize) {
        self.fleet[pool] += 1;
        for area in location.get_areas() {
            self.areas.entry(area).or_default()[pool] += 1;
        }
    }

    /// Returns the pool for a new worker: one without a spare worker, or else the one that is further
    /// below its share of `targets` in the fleet and at `location`.
    pub fn select_pool(&self, location: LocationIndex, targets: PerPool<usize>) -> usize {
        let has_spare = self.fleet.map(|count| count > 1);
        if has_spare[0] != has_spare[1] {
            return has_spare[0].into();
        }
        let areas = location.get_areas().map(|area| self.areas.get(&area));
        let counts = areas.into_iter().flatten().chain([&self.fleet]);
        (counts
            .map(|&counts| compute_surplus(counts, 0, targets))
            .sum::<i64>()
            > 0)
        .into()
    }

    pub fn get_zone(&self, location: LocationIndex) -> PerPool<usize> {
        self.areas[&location.zone]
    }

    /// Subtracts a worker of `pool` from the zone of `location`, and returns whether another is left.
    pub fn take_zone_spare(&mut self, location: LocationIndex, pool: usize) -> bool {
        let count = &mut self.areas.entry(location.zone).or_default()[pool];
        *count -= 1;
        *count > 0
    }

    /// Returns whether the zone of `location` has a whole worker of `pool` beyond the fleet's share.
    pub fn has_zone_surplus(&self, location: LocationIndex, pool: usize) -> bool {
        compute_surplus(self.get_zone(location), pool, self.fleet)
            >= (self.fleet[0] + self.fleet[1]) as i64
    }

    /// Reorders workers of `pool`, so that each comes from the zone, and there from the domain, with the
    /// largest surplus once the earlier ones have switched. Their order within a domain stays.
    pub fn sort_donors(
        mut self,
        donors: &mut [usize],
        pool: usize,
        get_location: impl Fn(usize) -> LocationIndex,
    ) {
        for level in 0..2 {
            let mut ranked = Vec::from_iter(donors.iter().map(|&index| {
                let counts = self
                    .areas
                    .entry(get_location(index).get_areas()[level])
                    .or_default();
                let surplus = compute_surplus(*counts, pool, self.fleet);
                (counts[pool], counts[1 - pool]) = (counts[pool] - 1, counts[1 - pool] + 1);
                (surplus, index)
            }));
            ranked.sort_by_key(|entry| Reverse(entry.0));
            (donors.iter_mut().zip(ranked)).for_each(|(donor, entry)| *donor = entry.1);
        }
    }
}
