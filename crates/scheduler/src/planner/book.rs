//! Books the prefill time, link time, SSD time, DRAM and decode memory that a plan uses.
//!
//! Everything is derived from the plan, so a standby books a shared plan as its author did.

use kvfleet_model::SPLIT_OVERHEAD;
use kvfleet_protocol::{Assignment, Plan, PlanRequest, Tier};
use smallvec::SmallVec;

use super::Planner;
use super::bookings::{Booking, Participant};
use super::load::{PrefillJob, predict_final_tokens};
use crate::WorkerIndex;
use crate::index::BlockIndex;

/// The part of the first-token budget that must remain when a prefill job ends.
const HANDOFF_SECONDS: f64 = 0.15;
/// An admitted booking that no report ends expires this long after twice its predicted time.
const EXPIRY_SLACK_SECONDS: f64 = 2.0;

/// What the earlier assignments of a plan have booked.
#[derive(Default)]
struct PlanProgress {
    participants: SmallVec<[Participant; 2]>,
    computed_blocks: u32,
    /// A participant's own read also serves the others.
    ssd_sources: SmallVec<[WorkerIndex; 8]>,
}

impl Planner {
    /// `self.sources` must describe the request's chain.
    pub(super) fn book_plan(
        &mut self,
        now: f64,
        request: &PlanRequest,
        plan: &Plan,
        index: &BlockIndex,
        is_admitted: bool,
    ) {
        let mut progress = PlanProgress::default();
        for (position, assignment) in plan.prefill.iter().chain([&plan.decode]).enumerate() {
            let Some(worker) = self.fleet.find_worker(assignment.worker) else {
                continue;
            };
            let missing_blocks = self.book_fetches(now, worker, assignment, index, &mut progress);
            self.book_pins(
                now,
                now + plan.predicted_first_token_after.as_secs_f64(),
                worker,
                assignment,
            );
            let due_time = now + assignment.due_after.as_secs_f64();
            let attempt = request.attempt;
            if position == plan.prefill.len() {
                self.fleet.update_worker(now, worker, |view, lengths| {
                    let final_tokens =
                        predict_final_tokens(request.prompt_tokens, request.limits, lengths);
                    view.decode.book_sequence(now, attempt, final_tokens);
                });
            } else {
                progress.computed_blocks += missing_blocks;
                let is_last = position + 1 == plan.prefill.len();
                let tail_tokens = if is_last {
                    request.prompt_tokens % self.block_tokens
                } else {
                    0
                };
                let overhead = if plan.prefill.len() > 1 {
                    SPLIT_OVERHEAD
                } else {
                    1.0
                };
                let tokens = f64::from(missing_blocks) * f64::from(self.block_tokens)
                    + f64::from(tail_tokens);
                let budget_end = now + request.first_token_budget.as_secs_f64();
                self.fleet.update_worker(now, worker, |view, _| {
                    let job = PrefillJob {
                        attempt,
                        compute_seconds: tokens * overhead * view.prefill.get_seconds_per_token(),
                        due_time,
                        latest_finish_time: due_time.max(budget_end - HANDOFF_SECONDS),
                        finish_time: now,
                    };
                    view.prefill.book_job(now, job);
                });
            }
            progress.participants.push(Participant {
                worker,
                generation: self.fleet[worker].generation,
                block_count: assignment.block_count,
                ready_time: due_time,
                is_finished: false,
            });
        }
        let booking = Booking {
            attempt: request.attempt,
            chain: request.chain.clone(),
            participants: progress.participants,
            is_admitted,
            expiry_time: now
                + 2.0 * plan.predicted_first_token_after.as_secs_f64()
                + EXPIRY_SLACK_SECONDS,
        };
        self.bookings.insert(now, booking);
    }

    /// Books the first source of each step. Returns the number of blocks that are left to compute.
    fn book_fetches(
        &mut self,
        now: f64,
        worker: WorkerIndex,
        assignment: &Assignment,
        index: &BlockIndex,
        progress: &mut PlanProgress,
    ) -> u32 {
        let local = self.sources.get_local_blocks(index, worker);
        let end_time = now + assignment.due_after.as_secs_f64();
        let all_blocks = 0..assignment.block_count;
        let held_blocks = local.count_blocks(&all_blocks, None);
        let mut local_ssd_blocks = held_blocks - local.count_blocks(&all_blocks, Some(Tier::Dram));
        let mut missing_blocks = assignment.block_count - held_blocks;
        let (mut received_blocks, mut received_queued_blocks) = (0, 0);
        for step in &assignment.fetches {
            let source = step
                .sources
                .first()
                .and_then(|&id| self.fleet.find_worker(id));
            let Some(source) = source.filter(|&source| source != worker) else {
                continue;
            };
            let step_blocks = step.blocks.len() as u32;
            let block_count = step_blocks - local.count_blocks(&step.blocks, Some(Tier::Dram));
            let unheld_blocks = step_blocks - local.count_blocks(&step.blocks, None);
            missing_blocks = missing_blocks.saturating_sub(unheld_blocks);
            local_ssd_blocks = local_ssd_blocks.saturating_sub(block_count - unheld_blocks);
            if block_count == 0 {
                continue;
            }

            let (mut queued_blocks, mut ssd_blocks) = (block_count, 0);
            if progress
                .participants
                .iter()
                .any(|participant| participant.worker == source)
            {
                queued_blocks = block_count.saturating_sub(progress.computed_blocks);
            } else {
                let held = self.sources.get_local_blocks(index, source);
                ssd_blocks = held.count_blocks(&step.blocks, None)
                    - held.count_blocks(&step.blocks, Some(Tier::Dram));
            }
            if ssd_blocks > 0 {
                progress.ssd_sources.push(source);
                self.book_ssd_read(now, source, ssd_blocks);
            }
            if let Some(view) = self.fleet.get_worker_mut(source) {
                view.egress
                    .book_transfer(now, end_time, block_count, queued_blocks);
                if self
                    .sources
                    .get_in_flight_sources()
                    .iter()
                    .any(|in_flight| in_flight.worker == source)
                {
                    view.forward_free_time = view.forward_free_time.max(end_time);
                }
            }
            received_blocks += block_count;
            received_queued_blocks += queued_blocks;
        }
        if let Some(view) = self.fleet.get_worker_mut(worker) {
            view.ingress
                .book_transfer(now, end_time, received_blocks, received_queued_blocks);
        }
        if local_ssd_blocks > 0 && !progress.ssd_sources.contains(&worker) {
            self.book_ssd_read(now, worker, local_ssd_blocks);
        }
        missing_blocks
    }

    /// Blocks that are in flight to the worker are pinned already.
    fn book_pins(&mut self, now: f64, end_time: f64, worker: WorkerIndex, assignment: &Assignment) {
        let in_flight = self
            .sources
            .get_in_flight_sources()
            .iter()
            .filter(|source| source.worker == worker);
        let shared_blocks = in_flight.map(|source| source.blocks.end).max().unwrap_or(0);
        if let Some(view) = self.fleet.get_worker_mut(worker) {
            view.pins.book_blocks(
                now,
                end_time,
                assignment.block_count.saturating_sub(shared_blocks),
            );
        }
    }

    fn book_ssd_read(&mut self, now: f64, worker: WorkerIndex, block_count: u32) {
        if let Some(view) = self.fleet.get_worker_mut(worker) {
            view.ssd.book_transfer(now, now, block_count, block_count);
        }
    }
}
