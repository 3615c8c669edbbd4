//! Placement and admission: turns a request into a plan or a refusal.
//!
//! The [`Planner`] keeps the load view and the bookings, which all policies share. A policy only
//! reads them, and compares short lists of candidates.

mod accuracy;
mod book;
mod bookings;
mod context;
pub mod control;
mod flex;
mod flex_shares;
mod gateway_zones;
mod links;
mod load;
mod near_sources;
mod policies;
mod task;
#[cfg(test)]
mod tests;
pub mod versions;

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_config::{Config, PolicyName};
use kvfleet_protocol::{
    AttemptId, AttemptUpdate, Deployment, FlexHints, Plan, PlanRequest, Precedence, RefusalReason,
    RequestId, Role, TenantId, Timestamp, WorkerProfile, WorkerReport,
};
use rand::{Rng, SeedableRng};
use serde::Serialize;
use smallvec::SmallVec;

use crate::index::SharedIndex;
use crate::prices::PriceForecast;
use crate::status::{LinkUsage, PredictionErrors};
use crate::topology::AreaIndex;
use crate::workers::WorkerState;
use crate::{DeploymentIndex, WorkerIndex};
use accuracy::{Accuracy, Prediction};
use book::PlanOrigin;
use bookings::{Booking, Bookings};
use context::{ChainSources, Delays, PlanContext, SAMPLED_WORKERS_PER_ROLE};
use control::DemandTotals;
pub use control::Headroom;
use flex_shares::FlexShares;
use gateway_zones::GatewayZones;
use links::{LinkIndex, SharedLinks};
use load::{DeploymentLoad, Fleet, FleetView, Targets};
use policies::{CacheAwarePolicy, KvfleetPolicy, LeastLoadedPolicy};

pub use task::{Decision, LocatedRequest, PlannerTask};
use versions::VersionSelector;

/// A report's blocks reach the index on another thread, and requests that were looked up earlier may still be queued.
const INDEX_DELAY_SECONDS: f64 = 0.1;
/// A request that has waited longer for its decision shows a backlog.
const BACKLOGGED_WAIT: Duration = Duration::from_millis(1);
/// In a backlog, random workers serve mostly to measure their pools' devices, and this share of the decisions is enough.
const BACKLOGGED_SAMPLE_SHARE: f64 = 0.125;

type PlannerRng = rand_xoshiro::Xoshiro256PlusPlus;

trait Policy: Send {
    fn plan(
        &mut self,
        context: &PlanContext,
        rng: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<Plan, RefusalReason>;

    /// Counts another scheduler's plan against the limits that hold for the whole fleet, before it is booked.
    fn record_shared_plan(&mut self, _now: f64, _: FleetView, _: &PlanRequest, _: &Plan) {}

    fn forecast_prices(&self) -> Option<PriceForecast> {
        None
    }

    /// Returns nothing under a policy that does not track demand.
    fn get_demand_totals(&self) -> DemandTotals {
        DemandTotals::default()
    }

    /// Removes an admitted request from the demand totals.
    fn withdraw_demand(&mut self, _request: RequestId) {}

    /// Returns the tenants whose demand exceeds their share of an overloaded resource.
    fn list_shed_tenants(&self, _now: f64, _fleet: FleetView) -> Vec<TenantId> {
        Vec::new()
    }
}

/// The figures behind one decision. Those that the policy did not compute are zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Explanation {
    /// Blocks that the plan does not compute.
    pub cached_blocks: u32,
    /// Of `cached_blocks`, those that are read from an SSD.
    pub ssd_blocks: u32,
    /// Of `cached_blocks`, those that another request is still computing or fetching.
    pub in_flight_blocks: u32,
    pub predicted_first_token_seconds: f32,
    pub first_token_budget_seconds: f32,
    /// The latest first token that meets the deadline at the predicted step time.
    pub first_token_limit_seconds: Option<f32>,
    /// The fullest resource of each pool, against the level at which sustained overload holds it.
    /// It is 0 unless demand has exceeded that resource for longer than the first-token target absorbs.
    pub prefill_pressure: f32,
    pub decode_pressure: f32,
    /// The demand that outranks this request, as a share of the capacity of the shedding pool.
    pub demand_rank: f32,
    /// The highest `demand_rank` that is admitted.
    pub admitted_rank: f32,
    /// Set for an `over_fair_share` refusal.
    pub shed_cause: Option<ShedCause>,
    /// For a shed request, the forecast time until there is room for it.
    pub retry_after_seconds: f32,
    #[serde(skip)]
    pub flex_hints: FlexHints,
}

/// The demand that outranked a shed request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ShedCause {
    /// Its tenant's requests of a higher priority take all of that tenant's share.
    Priority,
    /// It would be admitted if no other tenant had demand.
    TenantShare,
    /// Its tenant's requests of the same priority and at most its cost fill the pool.
    Cost,
    /// Requests of an earlier precedence leave no spare capacity, as first attempts can for a retry.
    Precedence,
}

/// What one deployment's requests have taught the planner. Its load is in [`Fleet::deployments`].
struct DeploymentPlanner {
    policy: Box<dyn Policy>,
    accuracy: Accuracy,
    flex_shares: FlexShares,
}

pub struct Planner {
    config: Config,
    /// Keyed by [`DeploymentIndex`].
    deployments: Vec<DeploymentPlanner>,
    pub versions: VersionSelector,
    /// The baselines do not know of blocks in flight.
    uses_in_flight_blocks: bool,

    /// The link time of one slice of a transfer.
    forwarding_seconds: f64,
    prediction_errors: PredictionErrors,
    fleet: Fleet,
    links: SharedLinks,
    gateway_zones: GatewayZones,
    bookings: Bookings,
    /// Apart from `bookings`, so that only flex requests wait for these blocks in flight.
    flex_bookings: Bookings,
    /// The prewarms that their workers have reported, each with the time at which its booking ends.
    reported_prewarms: VecDeque<(f64, AttemptId)>,
    rng: PlannerRng,
}

fn convert_to_duration(seconds: f64) -> Duration {
    Duration::from_nanos((seconds * 1e9) as u64)
}

fn create_policy(config: &Config) -> Box<dyn Policy> {
    match config.policy.name {
        PolicyName::Kvfleet => Box::new(KvfleetPolicy::new(config)),
        PolicyName::Mooncake => Box::new(CacheAwarePolicy::new(
            config.policy.balancing_threshold,
            config.policy.deduplicate_ssd_writes,
        )),
        PolicyName::LocalCache => Box::new(CacheAwarePolicy::new(f64::INFINITY, false)),
        PolicyName::LeastLoaded => Box::new(LeastLoadedPolicy),
    }
}

impl Planner {
    /// The deployment of `config` gets index 0.
    pub fn new(config: &Config, seed: u64) -> Self {
        let mut rng = PlannerRng::seed_from_u64(seed);
        let mut planner = Self {
            config: config.clone(),
            deployments: Vec::new(),
            versions: VersionSelector::default(),
            uses_in_flight_blocks: config.policy.name == PolicyName::Kvfleet,
            forwarding_seconds: config.worker.transfer_quantum.as_secs_f64(),
            prediction_errors: PredictionErrors::default(),
            fleet: Fleet::new(config.policy.name == PolicyName::Kvfleet, rng.random()),
            links: SharedLinks::new(config.requests.first_token_target.as_secs_f64() / 2.0),
            gateway_zones: GatewayZones::default(),
            bookings: Bookings::default(),
            flex_bookings: Bookings::default(),
            reported_prewarms: VecDeque::new(),
            rng,
        };
        planner.add_deployment(0, &config.model.get_deployment());
        planner
    }

    fn create_deployment_planner(&self, deployment: &Deployment) -> (DeploymentPlanner, Targets) {
        let config = self.config.apply_targets(deployment);
        let targets = Targets {
            first_token_seconds: config.requests.first_token_target.as_secs_f64(),
            token_interval_seconds: config.requests.token_interval_target.as_secs_f64(),
        };
        let planner = DeploymentPlanner {
            policy: create_policy(&config),
            accuracy: Accuracy::new(targets.first_token_seconds),
            flex_shares: FlexShares::default(),
        };
        (planner, targets)
    }

    fn add_deployment(&mut self, index: DeploymentIndex, deployment: &Deployment) {
        let (planner, targets) = self.create_deployment_planner(deployment);
        let is_replacement = (index as usize) < self.deployments.len();
        self.deployments.push(planner);
        self.fleet
            .deployments
            .push(DeploymentLoad::new(deployment, targets));
        if is_replacement {
            self.deployments.swap_remove(index as usize);
            self.fleet.deployments.swap_remove(index as usize);
        }
    }

    /// The policy starts anew, because its windows are multiples of the targets. The bookings stay.
    fn set_targets(&mut self, index: DeploymentIndex, deployment: &Deployment) {
        let (planner, targets) = self.create_deployment_planner(deployment);
        self.deployments[index as usize] = planner;
        self.fleet.set_targets(index, targets);
    }

    fn add_worker(
        &mut self,
        now: f64,
        worker: WorkerIndex,
        state: WorkerState,
        profile: &WorkerProfile,
    ) {
        self.remove_worker(worker);
        self.fleet.add_worker(now, worker, state, profile);
        (self.links).add_worker(state.location, self.fleet.get_nominal_link_rate(worker));
    }

    fn remove_worker(&mut self, worker: WorkerIndex) {
        if let Some(view) = self.fleet.get_worker(worker) {
            (self.links).remove_worker(
                view.state.location,
                self.fleet.get_nominal_link_rate(worker),
            );
            self.fleet.remove_worker(worker);
        }
    }

    fn handle_report(
        &mut self,
        now: Timestamp,
        worker: WorkerIndex,
        written_at: Timestamp,
        report: &WorkerReport,
    ) {
        let (now, report_time) = (now.as_secs_f64(), written_at.as_secs_f64());
        let is_booked = |attempt| self.bookings.contains(attempt);
        (self.fleet).reconcile_report(now, worker, report_time, report, is_booked);
        let Some(view) = self.fleet.get_worker(worker) else {
            return;
        };
        for delivery in &report.path_deliveries {
            if let Some(source) = self.fleet.find_index(delivery.source) {
                let ends = [self.fleet[source].state.location, view.state.location];
                self.links.record_delivery(now, report_time, ends, delivery);
            }
        }
        if view.state.role != Role::Decode {
            return self.end_prewarm_bookings(now, worker, report);
        }
        // A booking ends once its decode worker has all blocks, which the index then lists.
        for update in &report.updates {
            if let AttemptUpdate::DecodeStarted { attempt, .. }
            | AttemptUpdate::Ended { attempt, .. } = *update
            {
                self.flex_bookings.remove(attempt);
            }
            if !matches!(update, AttemptUpdate::Reserved { .. })
                && self
                    .bookings
                    .find_prewarm_worker(update.get_attempt())
                    .is_none()
                && let Some(booking) = self.bookings.remove(update.get_attempt())
            {
                let AttemptUpdate::DecodeStarted { at_step, .. } = *update else {
                    self.cancel_transfers(&booking);
                    continue;
                };
                let time = self.fleet[worker].decode.estimate_step_end_time(at_step);
                if let Some(prediction) = booking.prediction {
                    self.deployments[booking.deployment as usize]
                        .accuracy
                        .record_first_token(prediction, time, &mut self.prediction_errors);
                }
                // Transfers that were booked at an obsolete rate have ended long before their bookings.
                let ready_time = booking.participants.last().map(|entry| entry.ready_time);
                let targets = self.fleet.get_view(booking.deployment).targets;
                if ready_time > Some(time + targets.first_token_seconds / 2.0) {
                    self.cancel_transfers(&booking);
                }
            }
        }
    }

    /// The index lists the blocks of a prewarm soon after its last prefill worker has reported them.
    fn end_prewarm_bookings(&mut self, now: f64, worker: WorkerIndex, report: &WorkerReport) {
        for update in &report.updates {
            if let AttemptUpdate::PrefillFinished { attempt } | AttemptUpdate::Ended { attempt, .. } =
                *update
                && self.bookings.find_prewarm_worker(attempt) == Some(worker)
            {
                (self.reported_prewarms).push_back((now + INDEX_DELAY_SECONDS, attempt));
            }
        }
    }

    /// Decides on a request and books the plan, in place of any earlier one for its attempt.
    fn plan(
        &mut self,
        now: Timestamp,
        located: &LocatedRequest,
        index: &SharedIndex,
        explanation: &mut Explanation,
    ) -> Result<Plan, RefusalReason> {
        let (request, deployment) = (&*located.request, located.deployment);
        let is_backlogged = now - located.received_at > BACKLOGGED_WAIT;
        let needs_sample =
            !is_backlogged || request.is_resumed() || self.rng.random_bool(BACKLOGGED_SAMPLE_SHARE);
        let sampled_workers = match needs_sample {
            true => self.sample_workers(deployment),
            false => SmallVec::new(),
        };
        let sources = self.prepare_attempt(now, located, index);
        let min_weight = self.select_min_weight(now, located, &sources);
        let delays = Delays::new(request, self.forwarding_seconds);
        let is_flex = self.is_flex(request);
        let fleet = self.fleet.get_view(deployment);
        let DeploymentPlanner {
            policy,
            accuracy,
            flex_shares,
        } = &mut self.deployments[deployment as usize];
        // A lead of up to the workers' flex queues lets all tenants refill those at once.
        let max_lead_tokens = fleet.totals.prefill_tokens_per_second
            * fleet.targets.first_token_seconds
            * flex::MAX_QUEUE_SHARE;
        let context = PlanContext {
            now: now.as_secs_f64(),
            request,
            block_tokens: fleet.block_tokens,
            block_bytes: fleet.block_bytes as f64,
            first_token_target: fleet.targets.first_token_seconds,
            delays,
            is_flex,
            is_over_flex_share: is_flex
                && flex_shares.measure_lead_tokens(now.as_secs_f64(), request) > max_lead_tokens,
            margin_seconds: accuracy.get_margin_seconds(),
            booking_count: self.bookings.get_deployment_count(deployment),
            is_backlogged,
            fleet,
            links: &self.links,
            preferred_zone: (located.gateway_zone)
                .filter(|&zone| self.gateway_zones.record_request(zone, &self.links)),
            sources: &sources,
            estimates: &self.versions.estimates,
            sampled_workers: &sampled_workers,
            min_weight: min_weight.ok_or(RefusalReason::Unavailable)?,
        };
        let result = policy.plan(&context, &mut self.rng, explanation);
        match result {
            Ok(_) if is_flex => flex_shares.record_plan(request, max_lead_tokens),
            Err(RefusalReason::NoSpareCapacity | RefusalReason::OverFairShare) if is_flex => {
                flex_shares.record_refusal(request, context.now + context.first_token_target)
            }
            _ => {}
        }
        let mut plan = result?;
        if !self.links.is_flat() {
            self.localize_plan(now.as_secs_f64(), &request.chain, &mut plan, &sources);
        }
        let now = now.as_secs_f64();
        if is_flex {
            self.book_flex_plan(now, located, &plan, false);
            return Ok(plan);
        }
        let budget_seconds = f64::from(explanation.first_token_budget_seconds);
        let limit_seconds = explanation
            .first_token_limit_seconds
            .map_or(budget_seconds, f64::from);
        let origin = PlanOrigin::Own {
            budget_seconds: budget_seconds.min(limit_seconds),
        };
        let mut booking = self.book_plan(now, located, &plan, &sources, origin);
        booking.prediction = (!request.is_admitted).then_some(Prediction {
            first_token_time: now + plan.predicted_first_token_after.as_secs_f64(),
            latest_time: now + budget_seconds,
        });
        self.bookings.insert(now, booking);
        Ok(plan)
    }

    /// Books an admitted plan of another scheduler, in place of any own one for its attempt.
    fn handle_shared(
        &mut self,
        now: Timestamp,
        located: &LocatedRequest,
        index: &SharedIndex,
        plan: &Plan,
    ) {
        let sources = self.prepare_attempt(now, located, index);
        let now = now.as_secs_f64();
        if plan.service_tier.is_flex() {
            return self.book_flex_plan(now, located, plan, true);
        }
        let policy = &mut self.deployments[located.deployment as usize].policy;
        let fleet = self.fleet.get_view(located.deployment);
        policy.record_shared_plan(now, fleet, &located.request, plan);
        let booking = self.book_plan(now, located, plan, &sources, PlanOrigin::Shared);
        self.bookings.insert(now, booking);
    }

    fn release_booking(&mut self, now: Timestamp, attempt: AttemptId) {
        let now = now.as_secs_f64();
        let Some(booking) = self.bookings.remove(attempt) else {
            return self.release_flex_booking(attempt);
        };
        self.cancel_transfers(&booking);
        for participant in booking.participants {
            self.fleet
                .update_worker(now, participant.worker, |view, lengths| {
                    view.prefill.cancel_job(now, attempt);
                    view.decode.cancel_sequence(attempt, lengths);
                });
        }
    }

    fn cancel_transfers(&mut self, booking: &Booking) {
        for &link in &booking.shared_links {
            self.links[link].calendar.cancel_transfers(booking.attempt);
        }
        let participants = booking.participants.iter().map(|entry| &entry.worker);
        for &worker in participants.chain(&booking.senders) {
            let view = &mut self.fleet[worker];
            for calendar in [&mut view.ingress, &mut view.egress, &mut view.ssd] {
                calendar.cancel_transfers(booking.attempt);
            }
        }
    }

    pub fn handle_tick(&mut self, now: Timestamp) {
        let is_due = |(time, _): &mut (f64, _)| *time <= now.as_secs_f64();
        while let Some((_, attempt)) = self.reported_prewarms.pop_front_if(is_due) {
            if let Some(booking) = self.bookings.remove(attempt) {
                self.cancel_transfers(&booking);
            }
        }
        // No report ends an attempt that its decode worker does not have, as after a restart. Its
        // expiry follows its prediction, which a slow link can put hours ahead.
        let is_lost = |booking: &Booking| {
            let decode = booking.participants.last();
            // The decode worker of a prewarm can report its end before the prefill worker does.
            let prefill = booking.find_prewarm_worker();
            (decode.and_then(|entry| self.fleet.get_worker(entry.worker)))
                .is_none_or(|view| !view.decode.has_sequence(booking.attempt))
                && (prefill.and_then(|worker| self.fleet.get_worker(worker)))
                    .is_none_or(|view| !view.prefill.has_job(booking.attempt))
        };
        for booking in self.bookings.remove_expired(now.as_secs_f64(), is_lost) {
            self.cancel_transfers(&booking);
        }
        self.flex_bookings
            .remove_expired(now.as_secs_f64(), |_| false);
        self.links.handle_tick(now.as_secs_f64());
    }

    /// Returns the outbound and the inbound direction of the link of `area`, if that has a worker.
    pub fn get_link_usage(&self, now: Timestamp, area: AreaIndex) -> Option<[LinkUsage; 2]> {
        let [outbound, inbound] = [LinkIndex::leaving(area), LinkIndex::entering(area)]
            .map(|link| self.links.get_usage(now.as_secs_f64(), link));
        Some([outbound?, inbound?])
    }

    pub fn get_prediction_errors(&self) -> PredictionErrors {
        self.prediction_errors
    }

    pub fn get_booking_count(&self) -> u64 {
        (self.bookings.get_count() + self.flex_bookings.get_count()) as u64
    }

    fn sample_workers(
        &mut self,
        deployment: DeploymentIndex,
    ) -> SmallVec<[WorkerIndex; 2 * SAMPLED_WORKERS_PER_ROLE]> {
        let mut workers = SmallVec::new();
        for role in [Role::Prefill, Role::Decode] {
            for position in 0..SAMPLED_WORKERS_PER_ROLE {
                if let Some(worker) = self
                    .fleet
                    .get_view(deployment)
                    .get_ranking(role)
                    .sample_worker(&mut self.rng)
                {
                    // Most decisions price only the first.
                    if position == 0 {
                        self.fleet.prefetch_worker(worker);
                    }
                    workers.push(worker);
                }
            }
        }
        workers
    }

    /// Returns a random weight that candidates must exceed, or 0 if that would leave a role without
    /// a worker. Returns `None` if a role has no worker that can hold `request`.
    fn select_min_weight(
        &mut self,
        now: Timestamp,
        located: &LocatedRequest,
        sources: &ChainSources,
    ) -> Option<f64> {
        let (request, fleet) = (&*located.request, self.fleet.get_view(located.deployment));
        [self.rng.random(), 0.0].into_iter().find(|&min_weight| {
            let is_usable = |worker| {
                let state = &self.fleet[worker].state;
                sources.is_usable(state)
                    && state.get_weight(now.as_secs_f64()) > min_weight
                    && self.fleet[worker].can_hold_request(request)
            };
            fleet.prefill_ranking.iter().any(is_usable)
                && fleet.decode_ranking.iter().any(is_usable)
        })
    }

    fn prepare_attempt<'a>(
        &mut self,
        now: Timestamp,
        located: &'a LocatedRequest,
        index: &'a SharedIndex,
    ) -> ChainSources<'a> {
        self.release_booking(now, located.request.attempt);
        let mut sources = ChainSources::new(located, &self.fleet, index);
        if self.uses_in_flight_blocks {
            sources.add_in_flight_blocks(&self.fleet, &self.bookings);
        }
        if self.is_flex(&located.request) {
            sources.add_in_flight_blocks(&self.fleet, &self.flex_bookings);
        }
        sources
    }

    /// The baselines have no tiers, and plan a flex request like any other.
    fn is_flex(&self, request: &PlanRequest) -> bool {
        request.precedence == Precedence::Flex && self.config.policy.name == PolicyName::Kvfleet
    }
}
