//! Maps a key to a worker, in proportion to the workers' capacities.
//!
//! Equal shares of capacity give equal retention ages and write rates without any feedback from
//! delayed reports. The mapping is consistent: a change to one worker moves only that worker's
//! share of the keys, so repeated decisions about one stripe agree.

use kvfleet_model::mix;
use kvfleet_protocol::{NodeId, WorkerProfile, WorkerReport};

use super::storage::StorageLoad;
use crate::WorkerIndex;

const MAX_DRAWS: u32 = 64;

struct Member {
    id: NodeId,
    is_active: bool,
    /// The bytes of home copies that the worker should hold.
    weight: u64,
}

pub(super) struct Placement {
    members: Vec<Option<Member>>,
    max_weight: u64,
    pub storage: StorageLoad,
}

impl Placement {
    pub fn new(block_bytes: u64) -> Self {
        Self {
            members: Vec::new(),
            max_weight: 0,
            storage: StorageLoad::new(block_bytes),
        }
    }

    pub fn add_worker(&mut self, worker: WorkerIndex, id: NodeId, profile: &WorkerProfile) {
        if self.members.len() <= worker as usize {
            self.members.resize_with(worker as usize + 1, || None);
        }
        let weight = profile.dram_bytes.saturating_add(profile.ssd_bytes);
        self.max_weight = self.max_weight.max(weight);
        self.members[worker as usize] = Some(Member {
            id,
            is_active: true,
            weight,
        });
        self.storage.add_worker(worker, profile);
    }

    pub fn set_active(&mut self, worker: WorkerIndex, is_active: bool) {
        if let Some(Some(member)) = self.members.get_mut(worker as usize) {
            member.is_active = is_active;
        }
    }

    pub fn handle_report(
        &mut self,
        now: f64,
        worker: WorkerIndex,
        report: &WorkerReport,
        usability: f64,
    ) {
        if let Some(Some(member)) = self.members.get_mut(worker as usize) {
            let capacity_bytes = self.storage.handle_report(now, worker, report);
            member.weight =
                (capacity_bytes * usability * f64::from(!report.load.is_draining)) as u64;
        }
    }

    pub fn get_active_id(&self, worker: WorkerIndex) -> Option<NodeId> {
        self.get_active_member(worker).map(|member| member.id)
    }

    /// Returns whether `worker` is active and not draining.
    pub fn accepts_copies(&self, worker: WorkerIndex) -> bool {
        (self.get_active_member(worker)).is_some_and(|member| member.weight > 0)
    }

    /// Draws workers from a sequence that depends only on `key`, and accepts each eligible one with
    /// a probability in proportion to its weight.
    pub fn select_worker(
        &self,
        key: u64,
        is_eligible: impl Fn(NodeId) -> bool,
    ) -> Option<WorkerIndex> {
        let mut fallback = None;
        for (worker, state) in self.iter_draws(key) {
            if let Some(member) = self.get_active_member(worker)
                && member.weight > 0
                && is_eligible(member.id)
            {
                if ((u128::from(state) * u128::from(self.max_weight)) >> 64) < member.weight.into()
                {
                    return Some(worker);
                }
                fallback = Some(worker);
            }
        }
        // The draws can miss the few eligible workers of a fleet that has mostly failed.
        fallback.or_else(|| {
            (0..self.members.len() as WorkerIndex).find(|&worker| {
                self.accepts_copies(worker) && self.get_active_id(worker).is_some_and(&is_eligible)
            })
        })
    }

    /// Returns workers, each with 64 random bits.
    fn iter_draws(&self, key: u64) -> impl Iterator<Item = (WorkerIndex, u64)> {
        // A mask, unlike a remainder, keeps the earlier draws when workers are added.
        let mask = self.members.len().next_power_of_two() as u64 - 1;
        (0..MAX_DRAWS).scan(key, move |state, _| {
            *state = mix(*state);
            Some(((*state & mask) as WorkerIndex, *state))
        })
    }

    fn get_active_member(&self, worker: WorkerIndex) -> Option<&Member> {
        let member = self.members.get(worker as usize)?.as_ref()?;
        member.is_active.then_some(member)
    }
}
