//! Maps a key to a worker, in proportion to the workers' capacities.
//!
//! Equal shares of capacity give equal retention ages and write rates without any feedback from
//! delayed reports. The mapping is consistent: a change to one worker moves only that worker's
//! share of the keys, so repeated decisions about one stripe agree.

use kvfleet_model::mix;
use kvfleet_protocol::{WorkerProfile, WorkerReport};

use super::storage::StorageLoad;
use crate::WorkerIndex;
use crate::topology::{AreaIndex, LocationIndex};
use crate::workers::{WorkerMap, WorkerState};

const MAX_DRAWS: u32 = 64;

pub(super) struct Placement {
    /// The bytes of home copies that each worker should hold.
    weights: WorkerMap<u64>,
    max_weight: u64,
    locations: WorkerMap<LocationIndex>,
    /// The workers of each area, keyed by [`AreaIndex`]. A worker stays until its index is reused.
    members: Vec<Vec<WorkerIndex>>,
    pub storage: StorageLoad,
}

impl Placement {
    pub fn new() -> Self {
        Self {
            weights: WorkerMap::default(),
            max_weight: 0,
            locations: WorkerMap::default(),
            members: Vec::new(),
            storage: StorageLoad::new(),
        }
    }

    pub fn add_worker(
        &mut self,
        worker: WorkerIndex,
        location: LocationIndex,
        profile: &WorkerProfile,
    ) {
        let previous = self.locations.insert(worker, location);
        if previous != Some(location) {
            for area in previous.into_iter().flat_map(LocationIndex::get_areas) {
                self.members[area as usize].retain(|&other| other != worker);
            }
            let area_count = self.members.len().max(location.domain as usize + 1);
            self.members.resize_with(area_count, Vec::new);
            for area in location.get_areas() {
                let members = &mut self.members[area as usize];
                members.insert(members.partition_point(|&other| other < worker), worker);
            }
        }
        let weight = profile.dram_bytes.saturating_add(profile.ssd_bytes);
        self.max_weight = self.max_weight.max(weight);
        self.weights.insert(worker, weight);
        self.storage.add_worker(worker, profile);
    }

    pub fn clear_weight(&mut self, worker: WorkerIndex) {
        self.weights.remove(worker);
    }

    pub fn handle_report(
        &mut self,
        now: f64,
        worker: WorkerIndex,
        report: &WorkerReport,
        state: &WorkerState,
    ) {
        let capacity_bytes = self.storage.handle_report(now, worker, report);
        let share = state.get_weight(now) * f64::from(state.can_take_copies());
        self.weights.insert(worker, (capacity_bytes * share) as u64);
    }

    pub fn accepts_copies(&self, worker: WorkerIndex) -> bool {
        self.weights.get(worker).is_some_and(|&weight| weight > 0)
    }

    pub fn get_domain(&self, worker: WorkerIndex) -> Option<AreaIndex> {
        Some(self.locations.get(worker)?.domain)
    }

    /// Draws workers of `area`, or with `None` of the fleet, from a sequence that depends only on `key`.
    /// Accepts each eligible one with a probability in proportion to its weight.
    pub fn select_worker(
        &self,
        key: u64,
        area: Option<AreaIndex>,
        is_eligible: impl Fn(WorkerIndex) -> bool,
    ) -> Option<WorkerIndex> {
        let members = match area {
            Some(area) => Some(self.members.get(area as usize)?),
            None => None,
        };
        let count = members.map_or(self.weights.get_index_limit() as usize, Vec::len);
        let get_worker =
            |index: usize| members.map_or(index as WorkerIndex, |members| members[index]);
        let mut fallback = None;
        for (index, state) in iter_draws(key, count) {
            let worker = get_worker(index);
            if self.accepts_copies(worker) && is_eligible(worker) {
                if ((u128::from(state) * u128::from(self.max_weight)) >> 64)
                    < self.weights[worker].into()
                {
                    return Some(worker);
                }
                fallback = Some(worker);
            }
        }
        // The draws can miss the few eligible workers of a fleet that has mostly failed.
        fallback.or_else(|| {
            (0..count)
                .map(get_worker)
                .find(|&worker| self.accepts_copies(worker) && is_eligible(worker))
        })
    }
}

/// Returns indices below `count`, each with 64 random bits.
fn iter_draws(key: u64, count: usize) -> impl Iterator<Item = (usize, u64)> {
    // A mask, unlike a remainder, keeps the earlier draws when workers are added.
    let mask = count.next_power_of_two() - 1;
    let draws = (0..MAX_DRAWS).scan(key, move |state, _| {
        *state = mix(*state);
        Some((*state as usize & mask, *state))
    });
    draws.filter(move |&(index, _)| index < count)
}
