//! Maps a key to a worker, in proportion to the workers' capacities.
//!
//! Equal shares of capacity give equal retention ages and write rates without any feedback from
//! delayed reports. The mapping is consistent: a change to one worker moves only that worker's
//! share of the keys, so repeated decisions about one stripe agree.

use kvfleet_model::mix;
use kvfleet_protocol::{NodeId, WorkerLoad, WorkerProfile};

use crate::WorkerIndex;

/// With this fraction of DRAM waiting for demotion, a worker's SSD is not keeping up.
const BACKLOGGED_DIRTY_SHARE: f64 = 0.92;
const MAX_DRAWS: u32 = 64;

struct Member {
    id: NodeId,
    is_active: bool,
    dram_bytes: u64,
    /// The bytes of home copies that the worker should hold.
    weight: u64,
}

#[derive(Default)]
pub(super) struct Placement {
    members: Vec<Option<Member>>,
    max_weight: u64,
}

impl Placement {
    pub fn add_worker(&mut self, worker: WorkerIndex, id: NodeId, profile: &WorkerProfile) {
        if self.members.len() <= worker as usize {
            self.members.resize_with(worker as usize + 1, || None);
        }
        let weight = profile.dram_bytes.saturating_add(profile.ssd_bytes);
        self.max_weight = self.max_weight.max(weight);
        self.members[worker as usize] = Some(Member {
            id,
            is_active: true,
            dram_bytes: profile.dram_bytes,
            weight,
        });
    }

    pub fn set_active(&mut self, worker: WorkerIndex, is_active: bool) {
        if let Some(Some(member)) = self.members.get_mut(worker as usize) {
            member.is_active = is_active;
        }
    }

    pub fn update_load(&mut self, worker: WorkerIndex, load: &WorkerLoad, usability: f64) {
        let Some(Some(member)) = self.members.get_mut(worker as usize) else {
            return;
        };
        let capacity = member.dram_bytes.saturating_add(load.ssd_usable_bytes);
        let capacity = (capacity as f64 * usability) as u64;
        let is_backlogged = load.ssd_usable_bytes > 0
            && load.dram_dirty_bytes as f64 > member.dram_bytes as f64 * BACKLOGGED_DIRTY_SHARE;
        member.weight = match (load.is_draining, is_backlogged) {
            (true, _) => 0,
            (false, true) => capacity / 2,
            (false, false) => capacity,
        };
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
