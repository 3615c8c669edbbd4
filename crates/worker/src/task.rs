//! A task acquires the blocks that a prefill attempt, a decode attempt or a copy order needs in DRAM.

use std::sync::Arc;

use kvfleet_protocol::{
    Assignment, AttemptId, BlockRange, Chain, FetchStep, NodeId, OutputLimits, Plan, Prompt,
    Retention, Timestamp,
};
use kvfleet_store::{Pin, ReservedBytes};
use smallvec::SmallVec;

use crate::FetchId;
use crate::decode::DecodeWork;
use crate::gateways::GatewayId;
use crate::limiter::Priority;
use crate::prefill::PrefillWork;
use crate::range_set::RangeSet;
use crate::ssd::SsdReads;

slotmap::new_key_type! {
    pub(crate) struct TaskId;
}

pub(crate) struct Task {
    pub chain: Chain,
    pub priority: Priority,
    /// `None` until the request is admitted.
    pub started_at: Option<Timestamp>,
    pub expires_at: Timestamp,
    pub is_update_queued: bool,
    /// The blocks that are not yet pinned in DRAM.
    pub missing: RangeSet,
    /// The part of `missing` that this task fetches, reads or computes itself. Once the task has
    /// started, every other missing block is left to another task.
    pub claimed: RangeSet,
    /// Some missing blocks may have no claim.
    pub needs_sources: bool,
    pub failed_sources: Vec<(NodeId, BlockRange)>,
    pub fetches: SmallVec<[FetchId; 2]>,
    pub ssd_reads: SsdReads,
    pub pin: Pin,
    pub reserved_bytes: ReservedBytes,
    pub retention: Retention,
    pub purpose: Purpose,
}

pub(crate) enum Purpose {
    Prefill(Attempt, PrefillWork),
    Decode(Attempt, DecodeWork),
    Copy(FetchStep),
}

/// The request parameters of a prefill or decode task.
pub(crate) struct Attempt {
    pub id: AttemptId,
    /// `None` once the attempt has ended and its prefill continues for other workers' requests.
    pub gateway: Option<GatewayId>,
    pub prompt: Arc<Prompt>,
    pub prompt_tokens: u32,
    pub limits: OutputLimits,
    pub plan: Arc<Plan>,
    /// The index in `plan.prefill`, or `None` on the decode worker.
    pub segment_index: Option<usize>,
    /// Admission keeps the attempt's work from ending after this time.
    pub late_at: Timestamp,
    /// The attempt is aborted if its first token cannot be produced by this time.
    pub first_token_limit_at: Timestamp,
    pub deadline_at: Timestamp,
}

impl Attempt {
    pub fn get_assignment(&self) -> &Assignment {
        self.segment_index
            .map_or(&self.plan.decode, |index| &self.plan.prefill[index])
    }
}

impl Task {
    pub fn new(
        chain: Chain,
        blocks: BlockRange,
        priority: Priority,
        expires_at: Timestamp,
        retention: Retention,
        purpose: Purpose,
    ) -> Self {
        Self {
            chain,
            priority,
            started_at: None,
            expires_at,
            is_update_queued: false,
            missing: blocks.into(),
            claimed: RangeSet::default(),
            needs_sources: true,
            failed_sources: Vec::new(),
            fetches: SmallVec::new(),
            ssd_reads: SsdReads::default(),
            pin: Pin::default(),
            reserved_bytes: ReservedBytes::default(),
            retention,
            purpose,
        }
    }

    pub fn get_attempt(&self) -> Option<&Attempt> {
        match &self.purpose {
            Purpose::Prefill(attempt, _) | Purpose::Decode(attempt, _) => Some(attempt),
            Purpose::Copy(_) => None,
        }
    }

    /// Returns whether this is a decode task that has no source left after `source`.
    pub fn is_last_source(&self, source: NodeId) -> bool {
        matches!(&self.purpose, Purpose::Decode(attempt, _)
            if attempt.plan.prefill.last().is_some_and(|last| last.worker == source))
    }

    pub fn get_fetch_steps(&self) -> &[FetchStep] {
        match &self.purpose {
            Purpose::Prefill(attempt, _) | Purpose::Decode(attempt, _) => {
                &attempt.get_assignment().fetches
            }
            Purpose::Copy(step) => std::slice::from_ref(step),
        }
    }

    /// Removes `blocks`, which are now pinned or no longer needed.
    pub fn remove_missing(&mut self, blocks: BlockRange) {
        self.claimed.remove(blocks.clone());
        self.ssd_reads.pending.remove(blocks.clone());
        if let Purpose::Prefill(_, work) = &mut self.purpose {
            work.remove_blocks(blocks.clone());
        }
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
}
