//! Books the prefill time, link time, SSD time, DRAM and decode memory that a plan uses.
//!
//! Everything is derived from the plan, so a standby books a shared plan as its author did.

use kvfleet_model::SPLIT_OVERHEAD;
use kvfleet_protocol::{Assignment, FetchStep, Plan, PlanRequest, Tier};
use smallvec::SmallVec;

use super::bookings::{Booking, Participant};
use super::context::{ChainSources, Delays};
use super::links::{LinkIndex, iter_path};
use super::load::{BookedSequence, PrefillJob, Transfer};
use super::{LocatedRequest, Planner};
use crate::WorkerIndex;

/// The share of a request's spare time that others may use. The rest covers its handoff, whose link
/// time stays booked at the predicted time.
const PREEMPTIBLE_SLACK_SHARE: f64 = 0.8;

#[derive(Clone, Copy)]
pub(super) enum PlanOrigin {
    /// This scheduler made the plan for a first token within `budget_seconds`.
    Own { budget_seconds: f64 },
    /// Another scheduler made it, and it has already started.
    Shared,
}

struct SsdRead {
    worker: WorkerIndex,
    block_count: u32,
    end_time: f64,
}

/// One plan while it is being booked.
struct PlanBooking<'a> {
    now: f64,
    request: &'a PlanRequest,
    plan: &'a Plan,
    block_tokens: u32,
    block_bytes: f64,
    margin_seconds: f64,
    sources: &'a ChainSources<'a>,
    /// When the workers receive their reservations, from which the plan's times count.
    origin_time: f64,
    /// When the workers begin.
    start_time: f64,
    /// The delay that the first token can bear for the sake of a request that would be refused.
    preemptible_slack_seconds: f64,
    /// The assignments that are booked so far.
    participants: SmallVec<[Participant; 4]>,
    senders: SmallVec<[WorkerIndex; 4]>,
    shared_links: SmallVec<[LinkIndex; 4]>,
    /// The blocks that the participants compute, and the part of the last one.
    computed_blocks: u32,
    last_computed_blocks: u32,
    /// A participant's own read also serves the others.
    ssd_reads: SmallVec<[SsdRead; 8]>,
}

impl PlanBooking<'_> {
    fn get_ready_time(&self, assignment: &Assignment) -> f64 {
        self.origin_time + assignment.ready_after.as_secs_f64()
    }

    fn iter_ssd_reads(&self, worker: WorkerIndex) -> impl Iterator<Item = &SsdRead> {
        (self.ssd_reads.iter()).filter(move |read| read.worker == worker)
    }

    /// Returns the time up to which later plans may delay `assignment`.
    fn get_promised_time(&self, assignment: &Assignment) -> f64 {
        let decode = &self.plan.decode;
        self.get_ready_time(assignment)
            + decode
                .due_after
                .saturating_sub(decode.ready_after)
                .as_secs_f64()
    }

    /// Returns a transfer of `block_count` stored blocks for `assignment`.
    fn create_transfer(&self, assignment: &Assignment, block_count: u32) -> Transfer {
        Transfer {
            attempt: self.request.attempt,
            byte_count: f64::from(block_count) * self.block_bytes,
            release_time: self.start_time,
            supply_time: self.start_time,
            latest_end: self
                .get_promised_time(assignment)
                .min(self.origin_time + assignment.due_after.as_secs_f64()),
        }
    }
}

impl Planner {
    /// Returns the booking to insert.
    pub(super) fn book_plan(
        &mut self,
        now: f64,
        located: &LocatedRequest,
        plan: &Plan,
        sources: &ChainSources,
        origin: PlanOrigin,
    ) -> Booking {
        let (request, deployment) = (&*located.request, located.deployment);
        let margin_seconds = self.deployments[deployment as usize]
            .accuracy
            .get_margin_seconds();
        let load = self.fleet.get_view(deployment);
        let first_token_target = load.targets.first_token_seconds;
        let predicted_seconds = plan.predicted_first_token_after.as_secs_f64();
        let (is_admitted, preemptible_slack_seconds) = match origin {
            PlanOrigin::Shared => (true, 0.0),
            PlanOrigin::Own { .. } if request.is_resumed() => (false, 0.0),
            PlanOrigin::Own { mut budget_seconds } => {
                // Workers see an extended budget only in a prediction beyond the target.
                if predicted_seconds <= load.targets.first_token_seconds {
                    budget_seconds = budget_seconds.min(load.targets.first_token_seconds);
                }
                let spare_seconds = budget_seconds.min(plan.first_token_limit.as_secs_f64())
                    - margin_seconds
                    - predicted_seconds;
                (false, spare_seconds * PREEMPTIBLE_SLACK_SHARE)
            }
        };
        let delays = Delays::new(request, self.forwarding_seconds);
        let decision_time = now - f64::from(is_admitted) * delays.get_start_seconds();
        let mut booking = PlanBooking {
            now,
            request,
            plan,
            block_tokens: load.block_tokens,
            block_bytes: load.block_bytes as f64,
            margin_seconds,
            sources,
            origin_time: decision_time + delays.get_reservation_seconds(),
            start_time: decision_time + delays.get_start_seconds(),
            preemptible_slack_seconds,
            participants: SmallVec::new(),
            senders: SmallVec::new(),
            shared_links: SmallVec::new(),
            computed_blocks: 0,
            last_computed_blocks: 0,
            ssd_reads: SmallVec::new(),
        };
        for (position, assignment) in plan.prefill.iter().chain([&plan.decode]).enumerate() {
            let Some(worker) = self.fleet.find_index(assignment.worker) else {
                continue;
            };
            let missing_blocks = self.book_fetches(&mut booking, worker, assignment);
            self.book_pins(&booking, now + predicted_seconds, worker, assignment);
            let ready_time = booking.get_ready_time(assignment);
            if position < plan.prefill.len() {
                booking.computed_blocks += missing_blocks;
                booking.last_computed_blocks = missing_blocks;
                self.book_compute(&booking, worker, position, missing_blocks);
            } else {
                self.fleet.update_worker(now, worker, |view, lengths| {
                    let sequence = BookedSequence {
                        required_tokens: lengths.predict_required_tokens(request),
                        tenant: request.tenant,
                        prompt_tokens: request.prompt_tokens,
                        limits: request.limits,
                        start_time: ready_time,
                        deadline_time: decision_time + request.deadline_after.as_secs_f64(),
                    };
                    // A report can overtake a shared plan.
                    if is_admitted && view.decode.is_reported(request.attempt) {
                        (view.decode).confirm_sequence(
                            request.attempt,
                            &sequence,
                            &request.chain,
                            lengths,
                        );
                    } else {
                        (view.decode).book_sequence(
                            now,
                            request.attempt,
                            sequence,
                            &request.chain,
                            lengths,
                        );
                    }
                });
            }
            booking.participants.push(Participant {
                worker,
                generation: self.fleet[worker].generation,
                location: self.fleet[worker].state.location,
                block_count: assignment.block_count,
                ready_time,
            });
        }
        Booking {
            attempt: request.attempt,
            deployment,
            chain: request.chain.clone(),
            estimate_chain: request.estimate_chain.clone(),
            participants: booking.participants,
            senders: booking.senders,
            shared_links: booking.shared_links,
            is_admitted,
            is_prewarm: request.cache_hints.is_prewarm,
            // For an admitted booking that no report ends.
            expiry_time: now + 2.0 * predicted_seconds + first_token_target,
            prediction: None,
        }
    }

    /// Books the compute of the segment at `position`.
    fn book_compute(
        &mut self,
        booking: &PlanBooking,
        worker: WorkerIndex,
        position: usize,
        block_count: u32,
    ) {
        let (request, plan) = (booking.request, booking.plan);
        let assignment = &plan.prefill[position];
        let is_last = position + 1 == plan.prefill.len();
        let has_tail = is_last && !self.fleet[worker].decode.engine.decodes_tail;
        let tail_tokens =
            f64::from(u32::from(has_tail) * (request.prompt_tokens % booking.block_tokens));
        let count_tokens =
            |blocks| f64::from(blocks) * f64::from(booking.block_tokens) + tail_tokens;
        let overhead = if plan.prefill.len() > 1 {
            SPLIT_OVERHEAD
        } else {
            1.0
        };
        let end_tokens = count_tokens(assignment.block_count);
        let speed = &self.fleet[worker].prefill.speed;
        let compute_seconds =
            speed.predict_seconds(count_tokens(block_count), end_tokens) * overhead;
        let latency_seconds = plan.predicted_first_token_after.as_secs_f64();
        let spare_seconds =
            request.first_token_budget.as_secs_f64() - latency_seconds - booking.margin_seconds;
        let ready_time = booking.get_ready_time(assignment);
        let promised_time = booking.get_promised_time(assignment);
        let job = PrefillJob {
            attempt: request.attempt,
            rank: Some((request.tenant, request.priority)),
            compute_seconds,
            end_tokens,
            due_time: booking.origin_time + assignment.due_after.as_secs_f64(),
            ready_time,
            promised_time,
            preemptible_slack_seconds: (ready_time + booking.preemptible_slack_seconds
                - promised_time)
                .max(0.0),
            latest_finish_time: promised_time.max(ready_time + spare_seconds),
            latency_seconds,
            finish_time: booking.start_time,
        };
        let deployment = self.fleet[worker].state.deployment;
        (self.fleet.deployments[deployment as usize].prefill_usage)
            .add_amount(booking.now, compute_seconds);
        self.fleet.update_worker(booking.now, worker, |view, _| {
            view.prefill.book_job(booking.start_time, job);
        });
    }

    /// Books the first source of each step. Returns the number of blocks that are left to compute.
    fn book_fetches(
        &mut self,
        booking: &mut PlanBooking,
        worker: WorkerIndex,
        assignment: &Assignment,
    ) -> u32 {
        let local = booking.sources.get_local_blocks(worker);
        let all_blocks = 0..assignment.block_count;
        let held_blocks = local.count_blocks(&all_blocks, None);
        let mut local_ssd_blocks = held_blocks - local.count_blocks(&all_blocks, Some(Tier::Dram));
        let mut missing_blocks = assignment.block_count - held_blocks;
        let mut received = booking.create_transfer(assignment, 0);
        for step in &assignment.fetches {
            if step.sources.is_empty() {
                let recomputed_blocks = local.count_blocks(&step.blocks, None)
                    - local.count_blocks(&step.blocks, Some(Tier::Dram));
                missing_blocks += recomputed_blocks;
                local_ssd_blocks = local_ssd_blocks.saturating_sub(recomputed_blocks);
            }
            let source =
                (step.sources.first()).and_then(|&id| booking.sources.find_worker(&self.fleet, id));
            let Some(source) = source.filter(|&source| source != worker) else {
                continue;
            };
            let step_blocks = step.blocks.len() as u32;
            let block_count = step_blocks - local.count_blocks(&step.blocks, Some(Tier::Dram));
            let unheld_blocks = step_blocks - local.count_blocks(&step.blocks, None);
            missing_blocks = missing_blocks.saturating_sub(unheld_blocks);
            local_ssd_blocks = local_ssd_blocks.saturating_sub(block_count - unheld_blocks);
            if block_count > 0 {
                let end_time =
                    self.book_source(booking, assignment, step, [source, worker], block_count);
                received.byte_count += f64::from(block_count) * booking.block_bytes;
                received.supply_time = received.supply_time.max(end_time);
            }
        }
        let read_blocks = booking.iter_ssd_reads(worker).map(|read| read.block_count);
        let unread_blocks = local_ssd_blocks.saturating_sub(read_blocks.sum());
        self.book_ssd_read(booking, assignment, worker, unread_blocks);
        (self.fleet[worker].ingress).book_transfer(booking.now, received);
        missing_blocks
    }

    /// Books `block_count` blocks for `reader` on the SSD of `worker`. Returns when they are read.
    fn book_ssd_read(
        &mut self,
        booking: &mut PlanBooking,
        reader: &Assignment,
        worker: WorkerIndex,
        block_count: u32,
    ) -> f64 {
        let transfer = booking.create_transfer(reader, block_count);
        let end_time = self.fleet[worker].ssd.book_transfer(booking.now, transfer);
        if block_count > 0 {
            booking.ssd_reads.push(SsdRead {
                worker,
                block_count,
                end_time,
            });
        }
        end_time
    }

    /// Books `block_count` blocks of `step` on the SSD of `source` and on their path. Returns when they
    /// can reach the reader's link.
    fn book_source(
        &mut self,
        booking: &mut PlanBooking,
        reader: &Assignment,
        step: &FetchStep,
        ends @ [source, _]: [WorkerIndex; 2],
        block_count: u32,
    ) -> f64 {
        if !booking.senders.contains(&source) {
            booking.senders.push(source);
        }
        let mut transfer = booking.create_transfer(reader, block_count);
        let block_seconds = self.fleet[source]
            .egress
            .convert_to_seconds(booking.block_bytes);
        let mut in_flight = booking.sources.get_in_flight_sources().iter();
        let in_flight =
            in_flight.find(|other| other.worker == source && other.blocks.end >= step.blocks.end);
        let held = booking.sources.get_stored_blocks(source);
        let held_blocks = held.count_blocks(&step.blocks, None);
        let arrival_time = (in_flight.and_then(|in_flight| in_flight.ready_time))
            .filter(|_| held_blocks < step.blocks.len() as u32);
        if let Some(&participant) = booking
            .participants
            .iter()
            .find(|other| other.worker == source)
        {
            // The computed blocks are the last ones, and leave as they are finished.
            let first_computed = participant
                .block_count
                .saturating_sub(booking.computed_blocks);
            let computed_blocks = step
                .blocks
                .end
                .saturating_sub(first_computed)
                .min(block_count);
            let mut stored = booking.create_transfer(reader, block_count - computed_blocks);
            let read_times = booking.iter_ssd_reads(source).map(|read| read.end_time);
            stored.supply_time =
                (read_times.chain(arrival_time)).fold(stored.supply_time, f64::max);
            let stored_end = self.book_path(booking, ends, stored);
            let burst_seconds = f64::from(booking.last_computed_blocks) * block_seconds;
            transfer.byte_count = f64::from(computed_blocks) * booking.block_bytes;
            transfer.supply_time =
                (participant.ready_time + burst_seconds).min(booking.get_ready_time(reader));
            return self.book_path(booking, ends, transfer).max(stored_end);
        }
        if let Some(ready_time) = arrival_time {
            let release_time = ready_time - f64::from(block_count) * block_seconds;
            transfer.release_time = transfer.release_time.max(release_time);
        }
        let ssd_blocks = held_blocks - held.count_blocks(&step.blocks, Some(Tier::Dram));
        transfer.supply_time = self.book_ssd_read(booking, reader, source, ssd_blocks);
        self.book_path(booking, ends, transfer)
    }

    /// Books `transfer` on every link before that of `reader`. Returns when it has passed them.
    fn book_path(
        &mut self,
        booking: &mut PlanBooking,
        [source, reader]: [WorkerIndex; 2],
        transfer: Transfer,
    ) -> f64 {
        let mut end_time = self.fleet[source]
            .egress
            .book_transfer(booking.now, transfer);
        let [source, reader] = [source, reader].map(|worker| self.fleet[worker].state.location);
        for link in iter_path(source, reader) {
            if !booking.shared_links.contains(&link) {
                booking.shared_links.push(link);
            }
            end_time = end_time.max(
                self.links[link]
                    .calendar
                    .book_transfer(booking.now, transfer),
            );
        }
        end_time
    }

    /// Blocks that are in flight to the worker are pinned already.
    fn book_pins(
        &mut self,
        booking: &PlanBooking,
        end_time: f64,
        worker: WorkerIndex,
        assignment: &Assignment,
    ) {
        let in_flight = booking.sources.get_in_flight_sources().iter();
        let in_flight = in_flight.filter(|source| source.worker == worker);
        let shared_blocks = in_flight.map(|source| source.blocks.end).max().unwrap_or(0);
        let block_count = assignment.block_count.saturating_sub(shared_blocks);
        self.fleet[worker]
            .pins
            .book_blocks(booking.now, end_time, block_count);
    }
}
