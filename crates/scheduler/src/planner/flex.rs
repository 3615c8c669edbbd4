//! The capacity that is spare for flex requests, and the booking of their plans. See journal/flex-tier.md.

use kvfleet_protocol::{AttemptId, FLEX_DRAM_SHARE, Plan, Role};

use super::bookings::{Booking, Participant};
use super::context::PlanContext;
use super::links::iter_path;
use super::load::{FlexBooking, Transfer};
use super::{LocatedRequest, Planner};
use crate::WorkerIndex;

/// A prefill worker takes flex work while its queue is shorter than this share of the first-token
/// target. That keeps it busy until a report shows the progress.
pub(super) const MAX_QUEUE_SHARE: f64 = 0.5;

impl PlanContext<'_> {
    /// Returns the decode memory that a new sequence can have without preempting a flex sequence.
    pub fn get_spare_decode_tokens(&self, worker: WorkerIndex) -> f64 {
        let view = &self.fleet[worker];
        view.flex.spare_tokens - view.decode.unreported_tokens as f64
    }

    /// Returns [`kvfleet_protocol::FlexHints::max_prompt_tokens`].
    pub(super) fn predict_max_flex_tokens(&self) -> Option<u32> {
        let mut max_tokens = 0.0_f64;
        for worker in self.fleet.decode_ranking.iter() {
            let view = &self.fleet[worker];
            if !self.sources.is_usable(&view.state) || !view.can_hold_request(self.request) {
                continue;
            }
            let spare_tokens =
                self.get_spare_decode_tokens(worker) - view.decode.memory_tokens * FLEX_DRAM_SHARE;
            let load = view.flex.load;
            let has_only_flex = view.decode.get_sequence_count() == 0;
            if spare_tokens >= self.request.prompt_tokens.into() || has_only_flex && load.is_empty()
            {
                return None;
            }
            // A worker counts half of a sequence that does not run yet.
            max_tokens = max_tokens.max(match has_only_flex {
                true => f64::INFINITY,
                false => {
                    spare_tokens + load.running_tokens as f64 + load.pinned_tokens as f64 / 2.0
                }
            });
        }
        Some(max_tokens as u32)
    }

    /// Returns whether `worker` can take the flex request.
    pub(super) fn has_spare_capacity(&self, worker: WorkerIndex) -> bool {
        let (fleet, view) = (self.fleet, &self.fleet[worker]);
        let (load, max_seconds) = (view.flex.load, self.first_token_target * MAX_QUEUE_SHARE);
        // A tenant over its share needs twice the room, which exists only if the others do not take it.
        let room_factor = 1.0 + f64::from(self.is_over_flex_share);
        // Waiting requests pin their blocks. In a small DRAM tier, the share would not hold one worker's queue.
        let queue_tokens = max_seconds * fleet.totals.prefill_tokens_per_second
            / fleet.count_workers(Role::Prefill);
        let share_tokens =
            view.pins.get_capacity_blocks() * f64::from(self.block_tokens) * FLEX_DRAM_SHARE;
        let has_blocks =
            || 2 * self.get_local_blocks(worker).get_prefix_length() > self.get_block_count();
        if room_factor * load.pinned_tokens as f64 > share_tokens.max(queue_tokens) && !has_blocks()
        {
            return false;
        } else if view.state.role == Role::Prefill {
            let flex_seconds = load.prefill_tokens as f64
                * (view.prefill.speed).get_seconds_per_token(self.request.prompt_tokens.into());
            return view.prefill.get_free_time(self.now) - self.now + room_factor * flex_seconds
                < max_seconds;
        }
        // New sequences take the free part, and so seldom preempt a flex sequence.
        let needed_tokens = f64::from(self.request.prompt_tokens)
            + room_factor * view.decode.memory_tokens * FLEX_DRAM_SHARE;
        needed_tokens <= self.get_spare_decode_tokens(worker)
            || load.is_empty() && view.decode.get_sequence_count() == 0
    }
}

impl Planner {
    /// Workers serve a flex plan at background priority, so of the links only the shared ones are booked.
    pub(super) fn book_flex_plan(
        &mut self,
        now: f64,
        located: &LocatedRequest,
        plan: &Plan,
        is_admitted: bool,
    ) {
        let request = &*located.request;
        let load = self.fleet.get_view(located.deployment);
        let (block_bytes, prompt_tokens) =
            (load.block_bytes as f64, u64::from(request.prompt_tokens));
        let cached_tokens = u64::from(plan.cached_blocks) * u64::from(load.block_tokens);
        let output_tokens = load.output_lengths.predict_mean_tokens(request.limits) as u64;
        let mut booking = Booking {
            attempt: request.attempt,
            deployment: located.deployment,
            chain: request.chain.clone(),
            estimate_chain: request.estimate_chain.clone(),
            participants: Default::default(),
            senders: Default::default(),
            shared_links: Default::default(),
            is_admitted,
            is_prewarm: request.cache_hints.is_prewarm,
            expiry_time: now
                + 2.0
                    * (plan.predicted_first_token_after.as_secs_f64()
                        + load.targets.first_token_seconds),
            prediction: None,
        };
        for assignment in plan.prefill.iter().chain([&plan.decode]) {
            let Some(worker) = self.fleet.find_index(assignment.worker) else {
                continue;
            };
            let view = &mut self.fleet[worker];
            let (location, is_prefill) = (view.state.location, view.state.role == Role::Prefill);
            view.flex.book_attempt(FlexBooking {
                attempt: request.attempt,
                time: now,
                prefill_tokens: u64::from(is_prefill) * prompt_tokens.saturating_sub(cached_tokens),
                prompt_tokens,
                final_tokens: prompt_tokens + output_tokens,
            });
            let ready_time = now + assignment.ready_after.as_secs_f64();
            booking.participants.push(Participant {
                worker,
                generation: view.generation,
                location,
                block_count: assignment.block_count,
                ready_time,
            });
            for step in &assignment.fetches {
                let source = step
                    .sources
                    .first()
                    .and_then(|&id| self.fleet.find_index(id));
                let transfer = Transfer {
                    attempt: request.attempt,
                    byte_count: step.blocks.len() as f64 * block_bytes,
                    release_time: now,
                    supply_time: now,
                    latest_end: booking.expiry_time,
                };
                for link in source
                    .into_iter()
                    .flat_map(|source| iter_path(self.fleet[source].state.location, location))
                {
                    self.links[link].calendar.book_transfer(now, transfer);
                    booking.shared_links.push(link);
                }
            }
        }
        self.flex_bookings.insert(now, booking);
    }

    pub(super) fn release_flex_booking(&mut self, attempt: AttemptId) {
        if let Some(booking) = self.flex_bookings.remove(attempt) {
            self.cancel_transfers(&booking);
            for participant in &booking.participants {
                self.fleet[participant.worker].flex.cancel_attempt(attempt);
            }
        }
    }
}
