//! The blocks that one request or copy order needs in DRAM, and where each comes from.

use kvfleet_protocol::{
    AbortReason, BlockOwner, BlockRange, Chain, FetchStep, NodeId, Payload, RequestId, Retention,
    Timestamp,
};
use kvfleet_store::{Insertion, Pin, ReservedBytes, Store, StoreFull};
use smallvec::SmallVec;

use super::adoption::Adoption;
use super::command::FetchId;
use super::root_index::find_shared_blocks;
use super::storage::SsdReads;
use crate::priority::Priority;
use crate::range_set::RangeSet;

/// What happens to a block that no planned source and no local tier delivers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fallback {
    /// The owner computes it.
    Compute,
    /// It comes from the worker that computes the end of the prompt, or the acquisition fails.
    Handoff(Option<NodeId>),
    /// It is no longer needed.
    Abandon,
}

pub(crate) struct AcquisitionOptions {
    /// `None` for a copy order.
    pub request: Option<RequestId>,
    pub chain: Chain,
    pub blocks: BlockRange,
    pub steps: Vec<FetchStep>,
    pub fallback: Fallback,
    pub priority: Priority,
    pub retention: Retention,
    /// Unknown only for an adoption of blocks of SSD format 1.
    pub owner: Option<BlockOwner>,
    /// When a request last used the blocks of a copy, which keep their age.
    pub used_at: Option<Timestamp>,
    /// Present if the blocks come from a worker that leaves.
    pub adoption: Option<Box<Adoption>>,
}

impl AcquisitionOptions {
    /// Returns the time of the use that this acquisition makes of its blocks.
    pub(super) fn get_use_time(&self, now: Timestamp) -> Timestamp {
        self.used_at.unwrap_or(now)
    }
}

/// What the owner of an acquisition sees of it.
pub(crate) struct AcquisitionStatus<'a> {
    /// The blocks that are not yet pinned in DRAM.
    pub missing: &'a RangeSet,
    /// The part of `missing` that the owner must compute.
    pub to_compute: &'a RangeSet,
    /// The earliest of its own priority and those of the acquisitions that wait for its blocks.
    pub priority: Priority,
    pub is_priority_inherited: bool,
}

pub(super) struct Acquisition {
    /// `priority` is the current one, which may be inherited.
    pub options: AcquisitionOptions,
    /// No work happens before the start.
    pub is_started: bool,
    /// Its handoff source is still computing.
    pub awaits_prefill: bool,
    pub is_update_queued: bool,
    pub failure: Option<AbortReason>,
    pub own_priority: Priority,
    pub missing: RangeSet,
    /// The part of `missing` that this acquisition fetches, reads or computes itself. Once it has
    /// started, every other missing block is left to another.
    pub claimed: RangeSet,
    pub to_compute: RangeSet,
    /// Some missing blocks may have no claim.
    pub needs_sources: bool,
    pub failed_sources: Vec<(NodeId, BlockRange)>,
    pub fetches: SmallVec<[FetchId; 2]>,
    pub ssd_reads: SsdReads,
    pub pin: Pin,
    pub reserved_bytes: ReservedBytes,
}

impl Acquisition {
    pub fn new(options: AcquisitionOptions) -> Self {
        Self {
            is_started: false,
            awaits_prefill: matches!(options.fallback, Fallback::Handoff(_)),
            is_update_queued: false,
            failure: None,
            own_priority: options.priority,
            missing: options.blocks.clone().into(),
            claimed: RangeSet::default(),
            to_compute: RangeSet::default(),
            needs_sources: true,
            failed_sources: Vec::new(),
            fetches: SmallVec::new(),
            ssd_reads: SsdReads::default(),
            pin: Pin::default(),
            reserved_bytes: ReservedBytes::default(),
            options,
        }
    }

    pub fn get_status(&self) -> AcquisitionStatus<'_> {
        AcquisitionStatus {
            missing: &self.missing,
            to_compute: &self.to_compute,
            priority: self.options.priority,
            is_priority_inherited: self.options.priority < self.own_priority,
        }
    }

    /// Stores `blocks` from the reserved DRAM. They are not yet pinned.
    pub fn insert_blocks<P: Payload>(
        &mut self,
        now: Timestamp,
        store: &mut Store<P>,
        first_index: u32,
        blocks: &[P],
    ) -> Result<(), StoreFull> {
        let options = &self.options;
        let completed_chain =
            (options.adoption.as_ref()).map(|adoption| store.complete_chain(&adoption.run));
        let insertion = Insertion {
            chain: completed_chain.as_deref().unwrap_or(&options.chain),
            first_index,
            payloads: blocks,
            owner: options.owner,
            retention: options.retention,
        };
        store.insert(
            options.get_use_time(now),
            insertion,
            &mut self.reserved_bytes,
        )
    }

    pub fn apply_retention<P: Payload>(
        &self,
        now: Timestamp,
        store: &mut Store<P>,
        home_ranges: &[BlockRange],
    ) {
        let options = &self.options;
        let (used_at, chain) = (options.get_use_time(now), &options.chain);
        store.retain(used_at, chain, options.blocks.clone(), options.retention);
        for range in home_ranges {
            store.retain(used_at, chain, range.clone(), Retention::Home);
        }
    }

    /// Returns the missing blocks that `chain` has too.
    pub fn find_shared_missing(&self, chain: &Chain) -> RangeSet {
        (self.missing).intersect_range(find_shared_blocks(chain, &self.options.chain))
    }

    /// Removes `blocks`, which are now pinned or no longer needed.
    pub fn remove_missing(&mut self, blocks: BlockRange) {
        self.claimed.remove(blocks.clone());
        self.ssd_reads.pending.remove(blocks.clone());
        self.to_compute.remove(blocks.clone());
        self.missing.remove(blocks);
    }

    /// Releases the claim on `blocks`, so that they get a source again.
    pub fn release_claim(&mut self, blocks: &RangeSet) {
        self.claimed.remove_all(blocks);
        self.needs_sources = true;
    }

    pub fn record_failure(&mut self, source: NodeId, blocks: &RangeSet) {
        self.failed_sources
            .extend(blocks.iter().map(|range| (source, range)));
        self.release_claim(blocks);
    }

    /// Returns the part of `blocks` for which `source` has not failed.
    pub fn exclude_failures(&self, source: NodeId, blocks: &RangeSet) -> RangeSet {
        let mut candidates = blocks.clone();
        for (_, range) in (self.failed_sources.iter()).filter(|failure| failure.0 == source) {
            candidates.remove(range.clone());
        }
        candidates
    }
}
