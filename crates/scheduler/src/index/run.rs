//! Runs: fingerprints that are stored once, with the set of extents that hold a prefix of them.

use std::ops::Range;

use kvfleet_protocol::{BlockKey, Tier, find_partition_point};
use smallvec::SmallVec;

use super::slab::ChunkedSlab;
use crate::prefetch::prefetch_value;
use crate::table::{ShardedTable, mix_bits};

pub(super) type RunId = u32;
/// One stream of reports of one worker. A worker gets a new one when its entries are discarded.
pub(super) type OwnerId = u32;

pub(super) const NO_RUN: RunId = RunId::MAX;

/// At 12 million entries, a shard rehashes 12,000 of them.
const SHARD_BITS: u32 = 10;
const LENGTH_BITS: u32 = 10;
const OWNER_SHIFT: u32 = LENGTH_BITS + 1;
const CLASS_SHIFT: u32 = 30;
/// A longer extent continues in a branch.
pub(super) const MAX_RUN_BLOCKS: usize = (1 << LENGTH_BITS) - 1;
/// Optional checks of all holders are skipped for a run with more.
pub(super) const MAX_SCANNED_HOLDERS: usize = 3;
pub(super) const MAX_OWNERS: usize = 1 << (CLASS_SHIFT - OWNER_SHIFT);

/// Loads as many as a long document has, and leaves the rest to the hardware prefetcher.
#[inline]
pub(super) fn prefetch_fingerprints(fingerprints: &[u32]) {
    prefetch_value(&fingerprints[..fingerprints.len().min(192)]);
}

/// A copy's tier and retention. A run's holders are sorted by class first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CopyClass {
    SurplusDram,
    HomeDram,
    Ssd,
}

impl CopyClass {
    pub const ALL: [Self; 3] = [Self::SurplusDram, Self::HomeDram, Self::Ssd];

    pub fn new(tier: Tier, is_home: bool) -> Self {
        match (tier, is_home) {
            (Tier::Ssd, _) => Self::Ssd,
            (Tier::Dram, true) => Self::HomeDram,
            (Tier::Dram, false) => Self::SurplusDram,
        }
    }

    pub fn get_tier(self) -> Tier {
        match self {
            Self::Ssd => Tier::Ssd,
            _ => Tier::Dram,
        }
    }

    pub fn is_home(self) -> bool {
        self != Self::SurplusDram
    }
}

/// What an event can change for all blocks of an extent.
#[derive(Clone, Copy)]
pub(super) struct CopyState {
    pub class: CopyClass,
    pub has_lifetime: bool,
}

/// One extent's part of one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Holder {
    /// From the high bits down: class, owner, `has_lifetime`, and the number of the run's blocks that are held.
    bits: u32,
    /// The branch in which the extent continues, or `NO_RUN`.
    pub next_run: RunId,
}

impl Holder {
    #[inline]
    pub fn new(state: CopyState, owner: OwnerId, block_count: usize, next_run: RunId) -> Self {
        Self {
            bits: (state.class as u32) << CLASS_SHIFT
                | owner << OWNER_SHIFT
                | u32::from(state.has_lifetime) << LENGTH_BITS
                | block_count as u32,
            next_run,
        }
    }

    #[inline]
    pub fn get_class(self) -> CopyClass {
        match self.bits >> CLASS_SHIFT {
            0 => CopyClass::SurplusDram,
            1 => CopyClass::HomeDram,
            _ => CopyClass::Ssd,
        }
    }

    #[inline]
    pub fn get_state(self) -> CopyState {
        CopyState {
            class: self.get_class(),
            has_lifetime: self.bits & 1 << LENGTH_BITS != 0,
        }
    }

    #[inline]
    pub fn get_owner(self) -> OwnerId {
        (self.bits >> OWNER_SHIFT) % MAX_OWNERS as u32
    }

    #[inline]
    pub fn get_block_count(self) -> usize {
        self.bits as usize & MAX_RUN_BLOCKS
    }

    #[inline]
    fn get_sort_key(self) -> u32 {
        self.bits >> OWNER_SHIFT
    }
}

/// Consecutive blocks of one chain.
///
/// Invariant: between events, a run has a holder and is as long as its longest holder.
#[derive(Default)]
pub(super) struct Run {
    /// The head fingerprint of the extents that start here, or a branch key.
    pub key: u64,
    /// The fingerprint of the chain's block 0.
    pub root: u32,
    /// Saves reading `fingerprints` when a chain matches the whole run.
    last_fingerprint: u32,
    pub fingerprints: Box<[u32]>,
    /// Sorted by class and owner.
    pub holders: SmallVec<[Holder; 2]>,
}

// With 22 blocks in a run, 8 bytes here are 0.36 of the 10 that a block may take.
const _: () = assert!(size_of::<Run>() <= 56);

impl Run {
    /// Returns the key of the branch that leaves this run after `offset` blocks.
    #[inline]
    pub fn get_branch_key(&self, offset: usize, fingerprint: u32) -> u64 {
        mix_bits(self.key) ^ ((offset as u64) << 32 | u64::from(fingerprint))
    }

    /// A false result is exact, and saves probing the table for a branch.
    #[inline]
    pub fn may_have_branch(&self) -> bool {
        let holders = &self.holders;
        holders.len() > MAX_SCANNED_HOLDERS
            || holders.iter().any(|holder| holder.next_run != NO_RUN)
    }

    /// Returns how many leading `keys` match. A key commits to its predecessors, so the matching
    /// keys form a prefix and a binary search finds its end.
    #[inline]
    pub fn count_matching_blocks(&self, keys: &[BlockKey]) -> usize {
        let fingerprints = &self.fingerprints;
        let length = fingerprints.len();
        if keys.get(length - 1).map(|key| key.to_fingerprint()) == Some(self.last_fingerprint) {
            return length;
        }
        prefetch_fingerprints(fingerprints);
        find_partition_point(length.min(keys.len()), |index| {
            fingerprints[index] == keys[index].to_fingerprint()
        })
    }

    pub fn append_fingerprints(&mut self, fingerprints: &[u32]) {
        self.replace_fingerprints(self.fingerprints.len(), fingerprints);
    }

    fn replace_fingerprints(&mut self, kept_count: usize, appended: &[u32]) {
        self.set_fingerprints([&self.fingerprints[..kept_count], appended].concat());
    }

    pub fn set_fingerprints(&mut self, fingerprints: Vec<u32>) {
        self.fingerprints = fingerprints.into();
        self.last_fingerprint = self.fingerprints.last().copied().unwrap_or_default();
    }

    /// Returns the holder's position, or the position at which it belongs.
    #[inline]
    pub fn search_holder(&self, class: CopyClass, owner: OwnerId) -> Result<usize, usize> {
        let sort_key = (class as u32) << (CLASS_SHIFT - OWNER_SHIFT) | owner;
        self.holders
            .binary_search_by_key(&sort_key, |holder| holder.get_sort_key())
    }

    #[inline]
    pub fn find_holder(&self, tier: Tier, owner: OwnerId) -> Option<usize> {
        match tier {
            Tier::Ssd => self.search_holder(CopyClass::Ssd, owner).ok(),
            Tier::Dram => self
                .search_holder(CopyClass::SurplusDram, owner)
                .or_else(|_| self.search_holder(CopyClass::HomeDram, owner))
                .ok(),
        }
    }

    /// Inserts or replaces `holder`, and returns whether it is new.
    pub fn set_holder(&mut self, holder: Holder) -> bool {
        let position = self.search_holder(holder.get_class(), holder.get_owner());
        match position {
            Ok(position) => self.holders[position] = holder,
            Err(position) => self.holders.insert(position, holder),
        }
        position.is_err()
    }

    pub fn get_class_range(&self, class: CopyClass) -> Range<usize> {
        let count_below = |limit: u32| {
            self.holders
                .partition_point(|holder| (holder.get_class() as u32) < limit)
        };
        count_below(class as u32)..count_below(class as u32 + 1)
    }

    /// Drops the fingerprints that no holder covers, and returns unused memory.
    fn trim(&mut self) {
        if self.holders.len() <= self.holders.capacity() / 4 + 1 {
            self.holders.shrink_to_fit();
        }
        let mut longest = 0;
        for holder in &self.holders {
            longest = longest.max(holder.get_block_count());
            if longest == self.fingerprints.len() {
                return;
            }
        }
        self.replace_fingerprints(longest, &[]);
    }
}

/// The runs of all chains that share block 0.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct RootEntry {
    run_count: u32,
    /// Bit `i % head_period` is set if an extent may start at block `i`. Bits are never cleared: a stale
    /// one costs a probe.
    head_mask: u64,
}

/// All runs, by identifier and by key.
#[derive(Default)]
pub(super) struct RunTable {
    pub runs: ChunkedSlab<Run>,
    run_ids: ShardedTable<RunId, SHARD_BITS>,
    /// Keyed by hash alone: roots that collide share an entry, which costs probes only.
    roots: ShardedTable<RootEntry, SHARD_BITS>,
}

impl RunTable {
    #[inline]
    pub fn find_run(&self, key: u64) -> Option<RunId> {
        self.run_ids
            .find(key, |&id| self.runs[id].key == key)
            .copied()
    }

    /// The first of two steps that bring a run into the cache ahead of `find_run`.
    #[inline]
    pub fn prefetch_slot(&self, key: u64) {
        self.run_ids.prefetch(key);
    }

    /// The second step. Returns the run that probably has `key`, without reading it.
    #[inline]
    pub fn prefetch_run(&self, key: u64) -> Option<&Run> {
        let run = &self.runs[*self.run_ids.find(key, |_| true)?];
        prefetch_value(run);
        Some(run)
    }

    #[inline]
    pub fn prefetch_root(&self, root: u32) {
        self.roots.prefetch(root.into());
    }

    #[inline]
    pub fn get_head_mask(&self, root: u32) -> u64 {
        self.roots
            .find(root.into(), |_| true)
            .map_or(0, |entry| entry.head_mask)
    }

    /// Creates an empty run, to which the caller adds fingerprints and a holder. `head_mask` is
    /// zero for a branch.
    pub fn create_run(&mut self, key: u64, root: u32, head_mask: u64) -> RunId {
        if let Some(entry) = self.roots.find_mut(root.into(), |_| true) {
            entry.run_count += 1;
            entry.head_mask |= head_mask;
        } else {
            let entry = RootEntry {
                run_count: 1,
                head_mask,
            };
            self.roots.insert(root.into(), entry);
        }
        let id = self.runs.insert(Run {
            key,
            root,
            ..Run::default()
        });
        self.run_ids.insert(key, id);
        id
    }

    /// Restores the run's invariant after a holder was shortened or removed.
    pub fn trim_run(&mut self, id: RunId) {
        if !self.runs[id].holders.is_empty() {
            return self.runs[id].trim();
        }
        let run = self.runs.remove(id);
        self.run_ids.remove(run.key, |&other| other == id);
        if let Some(entry) = self.roots.find_mut(run.root.into(), |_| true) {
            entry.run_count -= 1;
            if entry.run_count == 0 {
                self.roots.remove(run.root.into(), |_| true);
            }
        }
    }

    pub fn count_roots(&self) -> usize {
        self.roots.count_entries()
    }
}
