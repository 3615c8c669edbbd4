//! One prefill request, and how much of its compute is left.

use std::time::Duration;

use kvfleet_protocol::{BlockRange, Timestamp};

use super::attempt::Attempt;
use super::gateways::GatewayId;
use crate::blocks::{AcquisitionId, Shortfall};
use crate::engine::{ComputeCost, PrefillWork};
use crate::priority::Priority;
use crate::range_set::RangeSet;

pub(super) struct PrefillRequest {
    pub attempt: Attempt,
    /// `None` once the attempt has ended, and the compute continues for other workers' requests.
    pub gateway: Option<GatewayId>,
    /// The gateway that counts the rest of the segment as computed, until it learns where the compute has stopped.
    pub former_gateway: Option<GatewayId>,
    pub acquisition: AcquisitionId,
    /// In the queue. It is later than `target_priority` while the request is deferred.
    pub priority: Priority,
    /// That of the acquisition.
    pub target_priority: Priority,
    /// The engine has the request. Until then, `pending` is the plan's estimate.
    pub is_submitted: bool,
    /// Blocks whose compute time is not spent.
    pub pending: RangeSet,
    pub pending_tail_tokens: u32,
    pub computed: RangeSet,
    pub computed_tokens: u32,
    /// The blocks and the start time of its chunk, while one runs.
    pub running: Option<(BlockRange, Timestamp)>,
    pub has_started_chunk: bool,
    /// When it last got compute to do.
    pub queued_at: Timestamp,
    /// The engine needs no other block to finish it.
    pub has_all_inputs: bool,
    pub is_finished: bool,
}

impl PrefillRequest {
    pub fn new(
        attempt: Attempt,
        gateway: GatewayId,
        acquisition: AcquisitionId,
        priority: Priority,
        shortfall: Shortfall,
    ) -> Self {
        let (mut pending, mut read_from_ssd) = (shortfall.unexpected, shortfall.on_ssd);
        for step in &attempt.get_assignment().fetches {
            match step.sources.is_empty() {
                true => read_from_ssd.remove(step.blocks.clone()),
                false => pending.remove(step.blocks.clone()),
            }
        }
        pending.remove_all(&read_from_ssd);
        Self {
            gateway: Some(gateway),
            former_gateway: None,
            acquisition,
            priority,
            target_priority: priority,
            is_submitted: false,
            pending,
            pending_tail_tokens: match attempt.is_last_segment() {
                true => attempt.reservation.prompt.tail.len() as u32,
                false => 0,
            },
            computed: RangeSet::default(),
            computed_tokens: 0,
            running: None,
            has_started_chunk: false,
            queued_at: Timestamp::MAX,
            has_all_inputs: false,
            is_finished: false,
            attempt,
        }
    }

    pub fn is_runnable(&self) -> bool {
        self.is_submitted && (self.pending_tail_tokens > 0 || !self.pending.is_empty())
    }

    /// Returns the work of `blocks` and `tail_tokens` of this prompt, with the split overhead.
    pub fn measure_work(
        &self,
        blocks: &RangeSet,
        tail_tokens: u32,
        block_tokens: u32,
    ) -> PrefillWork {
        let mut work = PrefillWork::default();
        blocks
            .iter()
            .for_each(|range| work.add_blocks(range, block_tokens));
        work.add_tokens(
            self.attempt.prompt_tokens.saturating_sub(tail_tokens),
            tail_tokens,
        );
        work.add_split_overhead(self.attempt.reservation.plan.prefill.len())
    }

    /// Returns the work that is left, where a running chunk counts in proportion to its time left.
    pub fn estimate_remaining_work(
        &self,
        now: Timestamp,
        cost: &ComputeCost,
        block_tokens: u32,
    ) -> PrefillWork {
        let mut work = self.measure_work(&self.pending, self.pending_tail_tokens, block_tokens);
        if let Some((blocks, started_at)) = &self.running {
            let chunk = self.measure_work(
                &self.pending.intersect_range(blocks.clone()),
                0,
                block_tokens,
            );
            let chunk_time = cost.get_prefill_time(chunk).max(Duration::from_nanos(1));
            let share = (now - *started_at).div_duration_f64(chunk_time).min(1.0);
            work.tokens = work
                .tokens
                .saturating_sub((chunk.tokens as f64 * share) as u64);
            work.context_products = (work.context_products)
                .saturating_sub((chunk.context_products as f64 * share) as u64);
        }
        work
    }

    /// Returns the computed blocks among `missing` that no other missing block precedes.
    pub fn find_finished_blocks(&self, missing: &RangeSet) -> RangeSet {
        let mut unfinished = missing.clone();
        unfinished.remove_all(&self.computed);
        missing.intersect_range(0..unfinished.get_start().unwrap_or(u32::MAX))
    }
}
