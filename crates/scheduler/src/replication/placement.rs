//! Maps a key to a worker, in proportion to the workers' capacities.
//!
//! Equal shares of capacity give equal retention ages and write rates without any feedback from
//! delayed reports. The mapping is consistent: a change to one worker moves only that worker's
//! share of the keys, so repeated decisions about one stripe agree.

use kvfleet_model::mix;
use kvfleet_protocol::{WorkerProfile, WorkerReport};

use super::storage::StorageLoad;
use crate::WorkerIndex;
use crate::workers::{WorkerMap, WorkerState};

const MAX_DRAWS: u32 = 64;

pub(super) struct Placement {
    /// The bytes of home copies that each worker should hold.
    weights: WorkerMap<u64>,
    max_weight: u64,
    pub storage: StorageLoad,
}

impl Placement {
    pub fn new(block_bytes: u64) -> Self {
        Self {
            weights: WorkerMap::default(),
            max_weight: 0,
            storage: StorageLoad::new(block_bytes),
        }
    }

    pub fn add_worker(&mut self, worker: WorkerIndex, profile: &WorkerProfile) {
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

    /// Draws workers from a sequence that depends only on `key`, and accepts each eligible one with
    /// a probability in proportion to its weight.
    pub fn select_worker(
        &self,
        key: u64,
        is_eligible: impl Fn(WorkerIndex) -> bool,
    ) -> Option<WorkerIndex> {
        let mut fallback = None;
        for (worker, state) in self.iter_draws(key) {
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
            (0..self.weights.get_index_limit())
                .find(|&worker| self.accepts_copies(worker) && is_eligible(worker))
        })
    }

    /// Returns workers, each with 64 random bits.
    fn iter_draws(&self, key: u64) -> impl Iterator<Item = (WorkerIndex, u64)> {
        // A mask, unlike a remainder, keeps the earlier draws when workers are added.
        let mask = u64::from(self.weights.get_index_limit().next_power_of_two()) - 1;
        (0..MAX_DRAWS).scan(key, move |state, _| {
            *state = mix(*state);
            Some(((*state & mask) as WorkerIndex, *state))
        })
    }
}
