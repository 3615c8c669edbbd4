//! Predicts and prices a prompt's way through one or several prefill workers, and picks the cheapest.

use kvfleet_model::SPLIT_OVERHEAD;
use kvfleet_protocol::{MAX_PREFILL_SEGMENTS, Role};
use smallvec::SmallVec;

use super::candidate::{
    Candidate, CandidateList, MAX_SCANNED_WORKERS, Search, extend_candidates, find_holders,
};
use super::cost::{Device, Prices, price_path, price_pins};
use super::paths::{Destination, select_destination};
use super::pipeline::{Pipeline, QueuePosition, Segment};
use super::reception::{Reception, predict_reception};
use super::routes::{Route, count_leading_blocks, count_routed_blocks};
use super::split::divide_blocks;
use crate::WorkerIndex;
use crate::planner::context::PlanContext;
use crate::topology::LocationIndex;

/// A worker below this share of the mean speed is a straggler.
const STRAGGLER_SPEED_SHARE: f64 = 0.75;
/// The most queued jobs that a new one is considered to overtake.
const MAX_OVERTAKEN_JOBS: usize = 16;
/// Due times that are closer than this may be swapped by message delays.
const DUE_TIME_RESOLUTION: f64 = 0.002;

/// The prefill workers that hold the most of the prompt, are free first, or were drawn at random.
pub struct Candidates {
    pub list: CandidateList,
    /// The one that holds the most of the prompt.
    pub holder: Option<WorkerIndex>,
    /// The first free worker that is no straggler, unless all are.
    pub earliest: WorkerIndex,
    /// The same near the blocks.
    pub earliest_near: WorkerIndex,
    /// A worker whose link takes longer to send a block is a straggler.
    slow_link_seconds: f64,
}

/// Returns the first prefill workers of a ranking. Stragglers are left out, because they are idle
/// more often and would fill any list.
fn skip_stragglers(
    context: &PlanContext,
    ranked: impl Iterator<Item = WorkerIndex>,
    slow_link_seconds: f64,
) -> impl Iterator<Item = WorkerIndex> {
    let fleet = context.fleet;
    let mean_speed = fleet.totals.prefill_tokens_per_second / fleet.count_workers(Role::Prefill);
    ranked.take(MAX_SCANNED_WORKERS).filter(move |&worker| {
        let seconds = fleet[worker].prefill.speed.get_seconds_per_token(0.0);
        seconds * mean_speed * STRAGGLER_SPEED_SHARE <= 1.0
            && fleet[worker].egress.convert_to_seconds(context.block_bytes) <= slow_link_seconds
    })
}

/// Returns [`Candidates::earliest`] without a search.
pub fn find_earliest_worker(context: &PlanContext, slow_link_seconds: f64) -> Option<WorkerIndex> {
    let iter_ranked = || context.iter_least_loaded(Role::Prefill);
    (skip_stragglers(context, iter_ranked(), slow_link_seconds).next())
        .or_else(|| iter_ranked().next())
}

/// Returns the domain that should get a prompt without cached blocks, if a zone is preferred.
pub fn find_preferred_domain(
    context: &PlanContext,
    slow_link_seconds: f64,
) -> Option<LocationIndex> {
    let ranked = context.iter_least_loaded_in(Role::Prefill, context.preferred_zone?);
    let worker = skip_stragglers(context, ranked, slow_link_seconds).next()?;
    Some(context.get_location(worker))
}

/// Returns `count` workers that are free first in the domain of `location`, and half as many in its zone.
fn iter_near_workers(
    context: &PlanContext,
    location: LocationIndex,
    count: usize,
    slow_link_seconds: f64,
) -> impl Iterator<Item = WorkerIndex> {
    (context
        .list_near_areas(Role::Prefill, location, count)
        .into_iter())
    .flat_map(move |(area, count)| {
        let ranked = context.iter_least_loaded_in(Role::Prefill, area);
        skip_stragglers(context, ranked, slow_link_seconds).take(count)
    })
}

impl Candidates {
    /// `home` is the domain that holds the most of the prompt, or that should get it.
    pub fn find(
        context: &PlanContext,
        search: Search,
        home: Option<LocationIndex>,
        slow_link_seconds: f64,
    ) -> Option<Self> {
        let first = context.iter_least_loaded(Role::Prefill).next()?;
        let ranked = context.iter_least_loaded(Role::Prefill);
        let ranked =
            context.select_one_per_domain(skip_stragglers(context, ranked, slow_link_seconds));
        let mut earliest_workers = ranked.take(search.get_ranked_count()).peekable();
        let earliest = earliest_workers.peek().copied().unwrap_or(first);
        let mut list = CandidateList::new();
        let holders = find_holders(context, Role::Prefill).take(search.get_ranked_count());
        extend_candidates(&mut list, context, holders);
        let holder = list.first().map(|candidate| candidate.worker);
        let sampled = context
            .iter_sampled(Role::Prefill)
            .take(search.get_sampled_count());
        extend_candidates(
            &mut list,
            context,
            earliest_workers.chain(sampled).chain([first]),
        );
        let mut earliest_near = earliest;
        if let Some(home) = home {
            let near =
                iter_near_workers(context, home, search.get_ranked_count(), slow_link_seconds);
            let mut near = near.peekable();
            earliest_near = near.peek().copied().unwrap_or(earliest);
            extend_candidates(&mut list, context, near);
        }
        Some(Self {
            list,
            holder,
            earliest,
            earliest_near,
            slow_link_seconds,
        })
    }

    /// Returns how long a job at the end of the shortest queue waits.
    pub fn get_wait_seconds(&self, context: &PlanContext) -> f64 {
        context.fleet[self.earliest]
            .prefill
            .get_free_time(context.now)
            - context.now
    }
}

/// Places one prompt, given the sources of its cached blocks.
pub struct PrefillPlacer<'a> {
    pub context: &'a PlanContext<'a>,
    pub prices: &'a Prices,
    pub routes: &'a [Route],
    /// No decode worker's link can have the prompt earlier.
    pub decode_link_time: f64,
    /// The blocks from SSDs that the last prefill worker is likely to pass on to the decode worker.
    pub relayed_blocks: u32,
    /// The decode candidates, each with the cost of the sequence there. Empty in a flat fleet, where
    /// they do not affect the choice of prefill workers.
    pub destinations: SmallVec<[(Destination, f64); 8]>,
    /// The search is `Search::Urgent`.
    pub is_urgent: bool,
    /// The part of a queued job's spare time that is kept for a better priority or a smaller tenant.
    pub reserved_seconds: f64,
}

impl PrefillPlacer<'_> {
    /// Returns the cheapest pipeline with one segment.
    pub fn place_unsplit(&self, candidates: &Candidates) -> Pipeline {
        let block_count = self.context.get_block_count();
        (candidates.list.iter())
            .map(|candidate| self.evaluate_pipeline(&[candidate], &[block_count]))
            .min_by(|first, second| first.cost.total_cmp(&second.cost))
            .expect("the earliest worker is a candidate")
    }

    /// Returns the cheapest of `unsplit` and the pipelines with more segments.
    pub fn place_split(&self, candidates: &Candidates, unsplit: Pipeline) -> Pipeline {
        let (context, single) = (self.context, *unsplit.get_last_segment());
        let compute_seconds =
            context.predict_compute_seconds(single.worker, count_routed_blocks(self.routes));
        // No split ends before its first segment has the cached blocks and has computed its part.
        let start_time = context.get_start_time() + compute_seconds / MAX_PREFILL_SEGMENTS as f64;
        let earliest_time = single.receive_time.max(start_time) + 2.0 * context.delays.hop_seconds;
        let max_gain = unsplit.latency_cost - self.price_latency(earliest_time);
        // A second segment fetches at least the leading cached blocks and a part of the new ones.
        let forwarded_blocks = count_leading_blocks(self.routes) + single.computed_blocks / 4;
        let holder_blocks = candidates
            .list
            .get(1)
            .map_or(0, |second| single.block_count - second.missing_blocks);
        let least_cost = compute_seconds * (SPLIT_OVERHEAD - 1.0) * self.prices.compute
            + self.prices.price_idle_forwarding(
                &context.fleet[single.worker],
                forwarded_blocks.saturating_sub(holder_blocks),
            );
        if single.computed_blocks < 2 || least_cost >= max_gain + single.position.delay_cost {
            return unsplit;
        }
        let mut list = candidates.list.clone();
        let (location, slow_link_seconds) = (
            context.get_location(single.worker),
            candidates.slow_link_seconds,
        );
        let near = iter_near_workers(context, location, MAX_PREFILL_SEGMENTS, slow_link_seconds);
        let ranked = context.iter_least_loaded(Role::Prefill);
        let earliest =
            skip_stragglers(context, ranked, slow_link_seconds).take(MAX_PREFILL_SEGMENTS);
        // A planner that is behind its requests compares only the nearest of these.
        let max_count = match context.is_backlogged && !self.is_urgent {
            true => MAX_PREFILL_SEGMENTS,
            false => usize::MAX,
        };
        extend_candidates(&mut list, context, near.chain(earliest).take(max_count));
        for candidate in &list[candidates.list.len()..] {
            context.fleet.prefetch_candidate_arrays(candidate.worker);
        }
        let share = 1.0 / list.len().min(MAX_PREFILL_SEGMENTS) as f64;
        let ranked = list.iter().map(|candidate| {
            let view = &context.fleet[candidate.worker];
            let seconds = share
                * context.predict_compute_seconds(
                    candidate.worker,
                    context.get_block_count() - single.computed_blocks,
                );
            let start_time = self
                .find_position(candidate.worker, seconds, 0.0)
                .start_time;
            let block_count = candidate.missing_blocks;
            let links = [&view.ingress, &view.egress];
            let link_times = links.map(|link| {
                link.predict_finish_time(context.now, context.count_bytes(block_count))
            });
            let finish_time = link_times.into_iter().fold(start_time + seconds, f64::max);
            (
                finish_time
                    + self
                        .prices
                        .price_transfer(view, Device::Ingress, block_count)
                    + price_path(context, [location, view.state.location], single.block_count),
                start_time,
                candidate,
            )
        });
        let mut ranked = SmallVec::<[_; 16]>::from_iter(ranked);
        ranked.sort_unstable_by(|first, second| first.0.total_cmp(&second.0));
        let (mut best, mut previous_cost) = (unsplit, f64::INFINITY);
        for segment_count in 2..=ranked.len().min(MAX_PREFILL_SEGMENTS) {
            let ranked = &ranked[..segment_count];
            let starts = ranked.iter().map(|entry| (entry.2.worker, entry.1));
            let Some(block_counts) = divide_blocks(context, self.routes, starts) else {
                break;
            };
            let members = SmallVec::<[_; 8]>::from_iter(ranked.iter().map(|entry| entry.2));
            let pipeline = self.evaluate_pipeline(&members, &block_counts);
            if pipeline.cost >= std::mem::replace(&mut previous_cost, pipeline.cost) {
                break;
            } else if pipeline.cost < best.cost {
                best = pipeline;
            }
        }
        best
    }

    /// Returns the cost of the latency if the last prefill worker has sent its blocks at `time`.
    pub fn price_latency(&self, time: f64) -> f64 {
        self.prices.price_handoff(time.max(self.decode_link_time))
    }

    /// `block_counts` are the ends of the members' segments.
    fn evaluate_pipeline(&self, members: &[&Candidate], block_counts: &[u32]) -> Pipeline {
        let mut pipeline = Pipeline::default();
        pipeline.segments.reserve(members.len());
        for (index, (member, &block_count)) in members.iter().zip(block_counts).enumerate() {
            self.append_segment(
                &mut pipeline,
                member,
                block_count,
                [index + 1, members.len()],
            );
        }
        let (context, last) = (self.context, pipeline.get_last_segment());
        // The decode worker takes the stored DRAM blocks from their holders.
        let (view, sent_blocks) = (
            &context.fleet[last.worker],
            last.new_blocks + self.relayed_blocks,
        );
        let (destination_cost, destination) =
            select_destination(context, self.prices, &self.destinations, last).unzip();
        let path_time = destination.map_or(0.0, |reader| {
            last.predict_path_handoff(context, reader, last.new_blocks)
        });
        let handoff_time = path_time.max(last.predict_handoff(context, &view.egress, sent_blocks));
        pipeline.latency_cost = self.price_latency(handoff_time);
        pipeline.is_late = self.prices.is_too_late(handoff_time);
        pipeline.cost = pipeline.resource_cost
            + self
                .prices
                .price_transfer(view, Device::Egress, sent_blocks)
            + pipeline.latency_cost
            + destination_cost.unwrap_or(0.0);
        pipeline.destination = destination;
        pipeline
    }

    /// Appends segment `number` of `segment_count`, which fetches all earlier blocks from the one
    /// before it and its own cached blocks from their sources.
    fn append_segment(
        &self,
        pipeline: &mut Pipeline,
        candidate: &Candidate,
        block_count: u32,
        [number, segment_count]: [usize; 2],
    ) {
        let (context, prices) = (self.context, self.prices);
        let (view, previous) = (&context.fleet[candidate.worker], pipeline.segments.last());
        let first_block = previous.map_or(0, |previous| previous.block_count);
        let Reception {
            time: mut receive_time,
            mut cost,
            mut received_blocks,
            computed_blocks,
            bypasses_ssd,
        } = predict_reception(context, candidate, self.routes, first_block..block_count);
        if let Some(previous) = previous {
            let (sender, missing_blocks) = (
                &context.fleet[previous.worker],
                candidate.count_absent_from_dram(0..first_block),
            );
            for link in [&sender.egress, &view.ingress] {
                receive_time =
                    receive_time.max(previous.predict_handoff(context, link, missing_blocks));
            }
            let ends = [sender.state.location, view.state.location];
            receive_time =
                receive_time.max(previous.predict_path_handoff(context, ends[1], missing_blocks));
            received_blocks += missing_blocks;
            cost += prices.price_transfer(sender, Device::Egress, missing_blocks)
                + price_path(context, ends, missing_blocks);
        }
        if received_blocks > 0 {
            let link_time = (view.ingress).predict_finish_time(
                context.get_fetch_time(),
                context.count_bytes(received_blocks),
            );
            receive_time = receive_time.max(link_time + context.delays.hop_seconds);
        }

        let end_tokens = match number == segment_count {
            true => f64::from(context.request.prompt_tokens),
            false => f64::from(block_count) * f64::from(context.block_tokens),
        };
        let uncomputed_tokens =
            f64::from(block_count - computed_blocks) * f64::from(context.block_tokens);
        let overhead = if segment_count > 1 {
            SPLIT_OVERHEAD
        } else {
            1.0
        };
        let tokens = match view.decode.engine.decodes_tail {
            true => f64::from(computed_blocks) * f64::from(context.block_tokens),
            false => (end_tokens - uncomputed_tokens).max(1.0),
        };
        let compute_seconds = view.prefill.speed.predict_seconds(tokens, end_tokens) * overhead;
        let position = self.find_position(candidate.worker, compute_seconds, receive_time);
        pipeline.resource_cost += cost
            + position.delay_cost
            + compute_seconds * self.prices.compute
            + prices.price_transfer(view, Device::Ingress, received_blocks)
            + price_pins(
                context,
                candidate.worker,
                candidate.count_absent_from_dram(0..block_count),
            );
        pipeline.segments.push(Segment {
            worker: candidate.worker,
            block_count,
            position,
            received_blocks,
            computed_blocks,
            new_blocks: computed_blocks + previous.map_or(0, |previous| previous.new_blocks),
            bypasses_ssd,
            first_compute_time: previous.map_or(
                position.start_time + view.predict_first_block_seconds(tokens),
                |previous| previous.first_compute_time,
            ),
            receive_time,
            ready_time: receive_time.max(position.start_time + compute_seconds),
        });
    }

    /// Returns the cheapest position for a job that gains nothing by ending before `receive_time`.
    /// It delays no job beyond its promise, or, for a stalled or urgent request or a better priority
    /// of the same tenant, beyond its budget.
    fn find_position(
        &self,
        worker: WorkerIndex,
        compute_seconds: f64,
        receive_time: f64,
    ) -> QueuePosition {
        let (context, start_time) = (self.context, self.context.get_start_time());
        let view = &context.fleet[worker];
        let jobs = match compute_seconds > 0.0 {
            true => view.prefill.get_unfinished_jobs(start_time),
            false => &[],
        };
        let evaluate_position = |index: usize, delay_cost: f64| {
            let previous = jobs[..index].last();
            let position = QueuePosition {
                start_time: previous.map_or_else(
                    || view.predict_preemption_time(start_time, jobs.first()),
                    |job| job.finish_time,
                ),
                due_range: (
                    previous.map_or(start_time, |job| job.due_time),
                    jobs.get(index)
                        .map_or(f64::INFINITY, |job| job.due_time - DUE_TIME_RESOLUTION),
                ),
                delay_cost,
            };
            let ready_time = receive_time.max(position.start_time + compute_seconds);
            (position, self.price_latency(ready_time) + delay_cost)
        };
        let (mut best, mut delay_cost) = (evaluate_position(jobs.len(), 0.0), 0.0);
        for (index, job) in jobs.iter().enumerate().rev().take(MAX_OVERTAKEN_JOBS) {
            let finish_time = job.finish_time + compute_seconds;
            let outranks_job = (job.rank).is_some_and(|(tenant, priority)| {
                tenant == context.request.tenant && context.request.priority < priority
            });
            let latest_time = match context.is_stalled() {
                true => job.latest_finish_time,
                false => {
                    job.promised_time
                        + f64::from(self.is_urgent || outranks_job)
                            * (job.preemptible_slack_seconds - self.reserved_seconds).max(0.0)
                }
            };
            if finish_time > latest_time || job.due_time < start_time + DUE_TIME_RESOLUTION {
                break;
            }
            if !context.is_stalled() && !outranks_job {
                // One due time orders compute and transfers, so these would overtake booked ones.
                if job.due_time < receive_time {
                    break;
                }
                let delay_seconds = (finish_time - job.finish_time.max(job.ready_time)).max(0.0);
                delay_cost += self.prices.price_delay(job.latency_seconds, delay_seconds);
            }
            let (position, cost) = evaluate_position(index, delay_cost);
            // One segment's cost does not show whether the whole plan is late.
            let is_needed = self.is_urgent && best.0.start_time + compute_seconds > receive_time;
            if (cost <= best.1 || is_needed) && position.due_range.0 <= position.due_range.1 {
                best = (position, cost);
            }
        }
        best.0
    }
}
