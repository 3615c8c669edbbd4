//! Placement and admission: turns a request into a plan or a refusal.
//!
//! The [`Planner`] keeps the load view and the bookings, which all policies share. A policy only
//! reads them, and compares short lists of candidates.

mod accuracy;
mod book;
mod bookings;
mod context;
pub mod control;
mod load;
mod policies;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::{Config, PolicyName};
use kvfleet_protocol::{
    AttemptId, AttemptUpdate, NodeId, Plan, PlanRequest, RefusalReason, Role, TenantId, Timestamp,
    WorkerProfile, WorkerReport,
};
use rand::{Rng, SeedableRng};
use serde::Serialize;
use smallvec::SmallVec;

use crate::WorkerIndex;
use crate::index::BlockIndex;
use crate::prefetch::PrefetchStage;
use crate::prices::PriceForecast;
use crate::replication::Pool;
use crate::workers::{WorkerState, WorkerTable};
pub use accuracy::PredictionErrors;
use accuracy::{Accuracy, Prediction};
use bookings::Bookings;
use context::{ChainSources, Delays, PlanContext, SAMPLED_WORKERS_PER_ROLE};
use control::DemandTotals;
pub use control::Headroom;
use load::Fleet;
pub(crate) use load::{DecayingRate, RecentSamples};
use policies::{CacheAwarePolicy, KvfleetPolicy, LeastLoadedPolicy};

type PlannerRng = rand_xoshiro::Xoshiro256PlusPlus;

trait Policy: Send {
    fn plan(
        &mut self,
        context: &PlanContext,
        rng: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<Plan, RefusalReason>;

    /// Returns `None` under a policy that has no prices, and so leaves homes to its plans.
    fn forecast_prices(&self) -> Option<PriceForecast> {
        None
    }

    /// Returns nothing under a policy that does not track demand.
    fn get_demand_totals(&self) -> DemandTotals {
        DemandTotals::default()
    }

    /// Returns the tenants whose demand exceeds their share of an overloaded resource.
    fn list_shed_tenants(&self, _now: f64, _fleet: &Fleet) -> Vec<TenantId> {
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
}

#[derive(Clone, Debug)]
pub struct Decision {
    pub result: Result<Arc<Plan>, RefusalReason>,
    pub explanation: Explanation,
}

pub struct Planner {
    policy: Box<dyn Policy>,
    /// Only under the `kvfleet` policy do plans use the pool. It places puts under all.
    is_pool_managed: bool,
    block_tokens: u32,
    first_token_target: f64,
    /// The link time of one slice of a transfer.
    forwarding_seconds: f64,
    accuracy: Accuracy,
    fleet: Fleet,
    bookings: Bookings,
    sources: ChainSources,
    rng: PlannerRng,
}

fn convert_to_duration(seconds: f64) -> Duration {
    Duration::from_nanos((seconds * 1e9) as u64)
}

/// Returns the attempts whose booked part has ended on the worker that sent `report`.
fn iter_finished_attempts(report: &WorkerReport) -> impl Iterator<Item = AttemptId> {
    (report.updates.iter())
        .filter(|update| !matches!(update, AttemptUpdate::Reserved { .. }))
        .map(AttemptUpdate::get_attempt)
}

impl Planner {
    pub fn new(config: &Config, seed: u64) -> Self {
        let mut rng = PlannerRng::seed_from_u64(seed);
        let policy: Box<dyn Policy> = match config.policy.name {
            PolicyName::Kvfleet => Box::new(KvfleetPolicy::new(config)),
            PolicyName::Mooncake => Box::new(CacheAwarePolicy {
                balancing_threshold: config.policy.balancing_threshold,
                deduplicate_ssd_writes: config.policy.deduplicate_ssd_writes,
            }),
            PolicyName::LocalCache => Box::new(CacheAwarePolicy {
                balancing_threshold: f64::INFINITY,
                deduplicate_ssd_writes: false,
            }),
            PolicyName::LeastLoaded => Box::new(LeastLoadedPolicy),
        };
        Self {
            policy,
            is_pool_managed: config.policy.name == PolicyName::Kvfleet,
            block_tokens: config.model.block_tokens,
            first_token_target: config.requests.first_token_target.as_secs_f64(),
            forwarding_seconds: config.worker.transfer_quantum.as_secs_f64(),
            accuracy: Accuracy::new(config.requests.first_token_target.as_secs_f64()),
            fleet: Fleet::new(config, rng.random()),
            bookings: Bookings::default(),
            sources: ChainSources::default(),
            rng,
        }
    }

    /// Replaces all that was known under the worker's index. Plans use it after `apply_state`.
    pub fn add_worker(
        &mut self,
        now: Timestamp,
        worker: WorkerIndex,
        id: NodeId,
        role: Role,
        profile: &WorkerProfile,
    ) {
        self.fleet
            .add_worker(now.as_secs_f64(), worker, id, role, profile);
    }

    /// Call it after the index has removed the worker.
    pub fn remove_worker(&mut self, worker: WorkerIndex) {
        self.fleet.remove_worker(worker);
    }

    /// Ranks the worker in the pool of its role, if it can take attempts.
    pub fn apply_state(&mut self, now: Timestamp, worker: WorkerIndex, state: &WorkerState) {
        self.fleet.apply_state(now.as_secs_f64(), worker, state);
    }

    pub fn prefetch_report(
        &self,
        stage: PrefetchStage,
        worker: WorkerIndex,
        report: &WorkerReport,
    ) {
        match stage {
            PrefetchStage::First => self.fleet.prefetch_worker(worker),
            PrefetchStage::Second => self
                .fleet
                .get_worker(worker)
                .into_iter()
                .for_each(|view| view.prefetch_arrays()),
            PrefetchStage::Third => iter_finished_attempts(report)
                .for_each(|attempt| self.bookings.prefetch_booking(attempt)),
        }
    }

    /// Applies the load, counters and updates of a report that was written `age` ago.
    pub fn handle_report(
        &mut self,
        now: Timestamp,
        worker: WorkerIndex,
        age: Duration,
        report: &WorkerReport,
    ) {
        self.fleet
            .reconcile_report(now.as_secs_f64(), worker, (now - age).as_secs_f64(), report);
        for update in &report.updates {
            if let AttemptUpdate::DecodeStarted { attempt, at_step } = *update
                && let Some(view) = self.fleet.get_worker(worker)
                && let Some(booking) = self.bookings.get_mut(attempt)
                && let Some(prediction) = booking.prediction.take()
            {
                let time = view.decode.estimate_step_end_time(at_step);
                self.accuracy.record_first_token(prediction, time);
            }
        }
        for attempt in iter_finished_attempts(report) {
            self.bookings.finish_participant(attempt, worker);
        }
    }

    /// Decides on `request` and books the plan, in place of any earlier one for its attempt. `pool`
    /// decides which of the plan's blocks stay on which worker.
    pub fn plan(
        &mut self,
        now: Timestamp,
        request: &PlanRequest,
        index: &BlockIndex,
        workers: &mut WorkerTable,
        pool: &mut Pool,
    ) -> Decision {
        let mut explanation = Explanation::default();
        let sampled_workers = self.sample_workers();
        self.prepare_attempt(now, request, index, workers);
        (sampled_workers.iter().step_by(SAMPLED_WORKERS_PER_ROLE))
            .for_each(|&worker| self.fleet[worker].prefetch_arrays());
        let Some(min_weight) = self.select_min_weight(now, workers) else {
            return Decision {
                result: Err(RefusalReason::Unavailable),
                explanation,
            };
        };
        let delays = Delays::new(request, self.forwarding_seconds);
        let context = PlanContext {
            now: now.as_secs_f64(),
            request,
            block_tokens: self.block_tokens,
            first_token_target: self.first_token_target,
            delays,
            margin_seconds: self.accuracy.get_margin_seconds(),
            booking_count: self.bookings.get_count(),
            fleet: &self.fleet,
            index,
            sources: &self.sources,
            sampled_workers: &sampled_workers,
            workers,
            min_weight,
        };
        let result = self
            .policy
            .plan(&context, &mut self.rng, &mut explanation)
            .map(|mut plan| {
                if let Some(prices) = self.policy.forecast_prices() {
                    pool.prepare_plan(
                        now,
                        request,
                        &self.sources.lookup,
                        &prices,
                        workers,
                        &mut plan,
                    );
                }
                self.book_plan(now.as_secs_f64(), request, &plan, index, workers, false);
                if let Some(booking) = self.bookings.get_mut(request.attempt) {
                    let (now, budget_seconds) =
                        (now.as_secs_f64(), explanation.first_token_budget_seconds);
                    booking.prediction = (!request.is_admitted).then(|| Prediction {
                        first_token_time: now + plan.predicted_first_token_after.as_secs_f64(),
                        latest_time: now + f64::from(budget_seconds),
                    });
                }
                Arc::new(plan)
            });
        Decision {
            result,
            explanation,
        }
    }

    pub fn handle_admitted(&mut self, attempt: AttemptId) {
        if let Some(booking) = self.bookings.get_mut(attempt) {
            booking.is_admitted = true;
        }
    }

    /// Books an admitted plan of another scheduler, in place of any own one for its attempt.
    pub fn handle_shared(
        &mut self,
        now: Timestamp,
        request: &PlanRequest,
        plan: &Plan,
        index: &BlockIndex,
        workers: &mut WorkerTable,
        pool: &mut Pool,
    ) {
        self.prepare_attempt(now, request, index, workers);
        self.book_plan(now.as_secs_f64(), request, plan, index, workers, true);
        if self.is_pool_managed {
            pool.handle_shared(now, request, &self.sources.lookup);
        }
    }

    pub fn release_booking(&mut self, now: Timestamp, attempt: AttemptId) {
        let now = now.as_secs_f64();
        for participant in self
            .bookings
            .remove(attempt)
            .into_iter()
            .flat_map(|booking| booking.participants)
        {
            self.fleet
                .update_worker(now, participant.worker, |view, lengths| {
                    view.prefill.cancel_job(now, attempt);
                    view.decode.cancel_sequence(attempt, lengths);
                });
        }
    }

    /// Call it on every tick.
    pub fn remove_expired_bookings(&mut self, now: Timestamp) {
        self.bookings.remove_expired(now.as_secs_f64());
    }

    pub fn get_prediction_errors(&self) -> PredictionErrors {
        self.accuracy.errors
    }

    pub fn get_booking_count(&self) -> u64 {
        self.bookings.get_count() as u64
    }

    fn sample_workers(&mut self) -> SmallVec<[WorkerIndex; 2 * SAMPLED_WORKERS_PER_ROLE]> {
        let mut workers = SmallVec::new();
        for role in [Role::Prefill, Role::Decode] {
            for position in 0..SAMPLED_WORKERS_PER_ROLE {
                if let Some(worker) = self.fleet.get_ranking(role).sample_worker(&mut self.rng) {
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
    /// a worker. Returns `None` if a role has no worker at all.
    fn select_min_weight(&mut self, now: Timestamp, workers: &WorkerTable) -> Option<f64> {
        [self.rng.random(), 0.0].into_iter().find(|&min_weight| {
            let is_usable = |worker| {
                workers.is_source(worker)
                    && workers[worker].get_weight(now.as_secs_f64()) > min_weight
            };
            self.fleet.prefill_ranking.iter().any(is_usable)
                && self.fleet.decode_ranking.iter().any(is_usable)
        })
    }

    fn prepare_attempt(
        &mut self,
        now: Timestamp,
        request: &PlanRequest,
        index: &BlockIndex,
        workers: &mut WorkerTable,
    ) {
        workers.set_exclusions(now, &request.excluded_workers);
        self.release_booking(now, request.attempt);
        // The baselines do not know of blocks in flight.
        let bookings = self.is_pool_managed.then_some(&self.bookings);
        self.sources.find_sources(
            request,
            &self.fleet,
            workers,
            index,
            bookings,
            self.rng.random(),
        );
    }
}
