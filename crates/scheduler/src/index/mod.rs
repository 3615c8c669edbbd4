//! The block index: a mirror of every worker's extents.
//!
//! Extents with the same head share a [`run::Run`] of fingerprints. Where an extent's blocks
//! differ from the run's, it continues in a branch, which is another run. An extent is therefore
//! a path of runs, with one holder entry in each.
//!
//! Entries name an owner, not a worker. Removing a worker retires its owner, which hides the
//! entries at once; [`BlockIndex::collect_garbage`] frees them later.

mod lookup;
mod run;
mod shared;
mod slab;
mod update;

use ::slab::Slab;
use kvfleet_protocol::StoreDigest;
use serde::{Deserialize, Serialize};

use crate::WorkerIndex;
use crate::workers::WorkerMap;
pub use lookup::{ChainLookup, Holding, SAMPLED_HOLDERS_PER_CLASS};
use run::{MAX_OWNERS, OwnerId, RunId, RunTable};
pub(crate) use shared::{SharedIndex, StreamEvents};

#[derive(Default)]
struct Owner {
    digest: StoreDigest,
    holder_count: u64,
    stream_number: u64,
}

/// What lookups and the garbage collector read of an owner.
#[derive(Clone, Copy, PartialEq, Eq)]
enum OwnerState {
    Active(WorkerIndex),
    Suspended,
    Retired,
}

/// Sizes of the index's structures. All are zero once no worker holds a block and the garbage
/// is collected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSize {
    /// Each copy of a block counts.
    pub block_count: u64,
    pub run_count: u64,
    pub root_count: u64,
    /// Entries of removed workers that are not freed yet.
    pub garbage_count: u64,
}

/// The period with which a root's mask records the positions of heads.
#[derive(Clone, Copy)]
struct HeadPeriod(u32);

impl Default for HeadPeriod {
    fn default() -> Self {
        Self(u64::BITS)
    }
}

#[derive(Default)]
pub struct BlockIndex {
    head_period: HeadPeriod,
    table: RunTable,
    owners: Slab<Owner>,
    owner_states: Vec<OwnerState>,
    worker_owners: WorkerMap<OwnerId>,
    /// The sum over the workers' digests.
    block_count: u64,
    garbage_count: u64,
    sweep_cursor: RunId,
    stream_count: u64,
}

impl BlockIndex {
    /// Most extents start at a multiple of `stripe_blocks`. With a period that is a multiple or a
    /// divisor of it, those heads share a few bits of the mask, and lookups probe few other blocks.
    pub fn new(stripe_blocks: u32) -> Self {
        let is_aligned = |period: &u32| {
            period.is_multiple_of(stripe_blocks) || stripe_blocks.is_multiple_of(*period)
        };
        let period = (u64::BITS / 2..=u64::BITS).rfind(is_aligned);
        Self {
            head_period: period.map_or_else(HeadPeriod::default, HeadPeriod),
            ..Self::default()
        }
    }

    /// Starts `worker` with no extents, and discards any that it had. Returns a unique number for
    /// the new stream of events.
    pub fn add_worker(&mut self, worker: WorkerIndex) -> u64 {
        self.remove_worker(worker);
        // Holder entries can hold MAX_OWNERS owners, including the retired ones.
        if self.owners.len() == MAX_OWNERS {
            self.collect_garbage(u32::MAX);
        }
        self.stream_count += 1;
        let owner = self.owners.insert(Owner {
            stream_number: self.stream_count,
            ..Owner::default()
        });
        (self.owner_states).resize(self.owners.capacity(), OwnerState::Retired);
        self.owner_states[owner] = OwnerState::Active(worker);
        self.worker_owners.insert(worker, owner as OwnerId);
        self.stream_count
    }

    /// Takes constant time.
    pub fn remove_worker(&mut self, worker: WorkerIndex) {
        let Some(owner) = self.worker_owners.remove(worker) else {
            return;
        };
        let digest = self.owners[owner as usize].digest;
        self.block_count -= digest.dram.block_count + digest.ssd.block_count;
        self.owner_states[owner as usize] = OwnerState::Retired;
        match self.owners[owner as usize].holder_count {
            0 => _ = self.owners.remove(owner as usize),
            holder_count => self.garbage_count += holder_count,
        }
    }

    /// Lookups omit a suspended worker, but its extents are kept and its events apply.
    pub fn set_suspended(&mut self, worker: WorkerIndex, is_suspended: bool) {
        if let Some(owner) = self.get_owner(worker) {
            self.owner_states[owner as usize] = match is_suspended {
                true => OwnerState::Suspended,
                false => OwnerState::Active(worker),
            };
        }
    }

    pub fn has_garbage(&self) -> bool {
        self.garbage_count > 0
    }

    /// Continues a circular sweep over the runs. Reading a holder entry costs 1 of `work_limit`.
    pub fn collect_garbage(&mut self, work_limit: u32) {
        /// Freeing a run misses the cache several times, while the sweep itself is sequential.
        const REMOVAL_WORK: usize = 64;
        let mut work = 0;
        while self.has_garbage() && work < work_limit as usize {
            if self.sweep_cursor >= self.table.runs.get_slot_count() {
                self.sweep_cursor = 0;
            }
            let id = self.sweep_cursor;
            self.sweep_cursor += 1;
            work += self.table.runs[id].holders.len().max(1);
            if self.remove_retired_holders(id) {
                self.table.trim_run(id);
                work += REMOVAL_WORK;
            }
        }
    }

    /// Returns whether there were any, in which case the caller must trim the run.
    #[inline]
    fn remove_retired_holders(&mut self, id: RunId) -> bool {
        let run = &mut self.table.runs[id];
        let is_retired = |owner| self.owner_states[owner as usize] == OwnerState::Retired;
        if !(run.holders.iter()).any(|holder| is_retired(holder.get_owner())) {
            return false;
        }
        run.holders.retain(|holder| {
            let owner = holder.get_owner();
            if !is_retired(owner) {
                return true;
            }
            self.garbage_count -= 1;
            self.owners[owner as usize].holder_count -= 1;
            if self.owners[owner as usize].holder_count == 0 {
                self.owners.remove(owner as usize);
            }
            false
        });
        true
    }

    pub fn get_digest(&self, worker: WorkerIndex) -> StoreDigest {
        self.get_owner(worker)
            .map(|owner| self.owners[owner as usize].digest)
            .unwrap_or_default()
    }

    pub fn get_size(&self) -> IndexSize {
        IndexSize {
            block_count: self.block_count,
            run_count: self.table.runs.get_occupied_count() as u64,
            root_count: self.table.count_roots() as u64,
            garbage_count: self.garbage_count,
        }
    }

    fn get_stream_number(&self, worker: WorkerIndex) -> Option<u64> {
        Some(self.owners[self.get_owner(worker)? as usize].stream_number)
    }

    #[inline]
    fn get_owner(&self, worker: WorkerIndex) -> Option<OwnerId> {
        self.worker_owners.get(worker).copied()
    }

    #[inline]
    fn get_active_worker(&self, owner: OwnerId) -> Option<WorkerIndex> {
        match self.owner_states[owner as usize] {
            OwnerState::Active(worker) => Some(worker),
            _ => None,
        }
    }
}
