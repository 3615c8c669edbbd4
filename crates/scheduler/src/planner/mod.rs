//! Placement and admission: turns a request into a plan or a refusal.
//!
//! The [`Planner`] keeps the load view and the bookings, which all policies share. A policy only
//! reads them, and compares short lists of candidates.

mod baseline;
mod book;
mod bookings;
mod context;
mod kvfleet;
mod load;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::{Config, PolicyName};
use kvfleet_protocol::{
    AttemptId, AttemptUpdate, BlockKey, NodeId, Plan, PlanRequest, PoolOrder, RefusalReason, Role,
    Timestamp, WorkerProfile, WorkerReport,
};
use rand::{Rng, SeedableRng};
use serde::Serialize;

use crate::WorkerIndex;
use crate::index::BlockIndex;
use crate::pool::Pool;
use baseline::{CacheAwarePolicy, LeastLoadedPolicy};
use bookings::Bookings;
use context::{ChainSources, PlanContext};
use kvfleet::KvfleetPolicy;
use load::Fleet;

type PlannerRng = rand_xoshiro::Xoshiro256PlusPlus;

/// Expired bookings are collected in batches, at most this much later than they expire.
const EXPIRY_BATCH_SECONDS: f64 = 0.02;

trait Policy: Send {
    fn plan(
        &mut self,
        context: &PlanContext,
        rng: &mut PlannerRng,
        explanation: &mut Explanation,
    ) -> Result<Plan, RefusalReason>;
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
    /// The backlog of each pool: shedding starts above 0, and at 1 spares only the tenants that
    /// are within their fair share.
    pub prefill_pressure: f32,
    pub decode_pressure: f32,
    /// The demand that outranks this request, as a share of the capacity of the shedding pool.
    pub demand_rank: f32,
    /// The highest `demand_rank` that is admitted.
    pub admitted_rank: f32,
}

#[derive(Clone, Debug)]
pub struct Decision {
    pub result: Result<Arc<Plan>, RefusalReason>,
    pub explanation: Explanation,
}

pub struct Planner {
    policy: Box<dyn Policy>,
    /// Only the `kvfleet` policy has one.
    pool: Option<Pool>,
    block_tokens: u32,
    first_token_target: f64,
    fleet: Fleet,
    bookings: Bookings,
    sources: ChainSources,
    last_report_time: Timestamp,
    rng: PlannerRng,
}

fn convert_to_duration(seconds: f64) -> Duration {
    Duration::from_nanos((seconds * 1e9) as u64)
}

impl Planner {
    pub fn new(config: &Config, seed: u64) -> Self {
        let mut rng = PlannerRng::seed_from_u64(seed);
        let policy: Box<dyn Policy> = match config.policy.name {
            PolicyName::Kvfleet => Box::new(KvfleetPolicy::new(&config.policy)),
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
            pool: (config.policy.name == PolicyName::Kvfleet)
                .then(|| Pool::new(config, rng.random())),
            block_tokens: config.model.block_tokens,
            first_token_target: config.requests.first_token_target.as_secs_f64(),
            fleet: Fleet::new(config, rng.random()),
            bookings: Bookings::default(),
            sources: ChainSources::default(),
            last_report_time: Timestamp::ZERO,
            rng,
        }
    }

    /// Starts a worker's report stream, and replaces all that was known under its index.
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
        if let Some(pool) = &mut self.pool {
            pool.add_worker(now, worker, id, profile);
        }
    }

    /// Call it after the index has removed the worker.
    pub fn remove_worker(&mut self, worker: WorkerIndex) {
        self.fleet.remove_worker(worker);
        if let Some(pool) = &mut self.pool {
            pool.remove_worker(self.last_report_time, worker);
        }
    }

    /// A suspended worker is neither a participant nor a source.
    pub fn set_suspended(&mut self, now: Timestamp, worker: WorkerIndex, is_suspended: bool) {
        self.fleet
            .set_suspended(now.as_secs_f64(), worker, is_suspended);
        if let Some(pool) = &mut self.pool {
            pool.set_suspended(now, worker, is_suspended);
        }
    }

    /// Starts loading what `handle_report` reads of `worker`.
    pub fn prefetch_worker(&self, worker: WorkerIndex) {
        self.fleet.prefetch_candidate(worker);
    }

    /// Applies the load, counters and updates of a report that was written `age` ago.
    pub fn handle_report(
        &mut self,
        now: Timestamp,
        worker: WorkerIndex,
        age: Duration,
        report: &WorkerReport,
    ) {
        self.last_report_time = now;
        self.fleet
            .reconcile_report(now.as_secs_f64(), worker, (now - age).as_secs_f64(), report);
        if let Some(pool) = &mut self.pool {
            pool.handle_load(worker, &report.load);
        }
        for update in &report.updates {
            if let AttemptUpdate::PrefillFinished { attempt }
            | AttemptUpdate::DecodeStarted { attempt, .. }
            | AttemptUpdate::Ended { attempt, .. } = *update
            {
                self.bookings.finish_participant(attempt, worker);
            }
        }
    }

    /// Decides on `request` and books the plan, in place of any earlier one for its attempt.
    pub fn plan(&mut self, now: Timestamp, request: &PlanRequest, index: &BlockIndex) -> Decision {
        let mut explanation = Explanation::default();
        if !self.fleet.has_both_roles(&request.excluded_workers) {
            return Decision {
                result: Err(RefusalReason::Unavailable),
                explanation,
            };
        }
        self.fleet.prefetch_least_loaded();
        self.prepare_attempt(now, request, index);
        let context = PlanContext {
            now: now.as_secs_f64(),
            request,
            block_tokens: self.block_tokens,
            first_token_target: self.first_token_target,
            fleet: &self.fleet,
            index,
            sources: &self.sources,
        };
        let result = self
            .policy
            .plan(&context, &mut self.rng, &mut explanation)
            .map(|mut plan| {
                if let Some(pool) = &mut self.pool {
                    pool.prepare_plan(now, request, &self.sources.lookup, &mut plan);
                }
                self.book_plan(now.as_secs_f64(), request, &plan, index, false);
                Arc::new(plan)
            });
        Decision {
            result,
            explanation,
        }
    }

    pub fn handle_admitted(&mut self, now: Timestamp, attempt: AttemptId) {
        if let Some(pool) = &mut self.pool {
            pool.handle_admitted(now, attempt);
        }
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
    ) {
        self.prepare_attempt(now, request, index);
        self.book_plan(now.as_secs_f64(), request, plan, index, true);
        if let Some(pool) = &mut self.pool {
            pool.handle_shared(now, request, &self.sources.lookup);
        }
    }

    pub fn handle_cancelled(&mut self, now: Timestamp, attempt: AttemptId) {
        self.release_booking(now, attempt);
        if let Some(pool) = &mut self.pool {
            pool.handle_cancelled(attempt);
        }
    }

    fn release_booking(&mut self, now: Timestamp, attempt: AttemptId) {
        let now = now.as_secs_f64();
        for participant in self
            .bookings
            .remove(attempt)
            .into_iter()
            .flat_map(|booking| booking.participants)
        {
            self.fleet
                .update_worker(now, participant.worker, |view, _| {
                    view.prefill.cancel_job(now, attempt);
                    view.decode.cancel_sequence(attempt);
                });
        }
    }

    pub fn handle_timeout(&mut self, now: Timestamp, index: &BlockIndex) {
        if let Some(pool) = &mut self.pool {
            pool.handle_timeout(now, index);
        }
        self.bookings.remove_expired(now.as_secs_f64());
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let check_time = self.bookings.get_next_check_time();
        let check_time = check_time
            .map(|time| Timestamp::ZERO + convert_to_duration(time + EXPIRY_BATCH_SECONDS));
        check_time
            .into_iter()
            .chain(self.pool.as_ref().and_then(Pool::poll_timeout))
            .min()
    }

    pub fn poll_order(&mut self) -> Option<(WorkerIndex, PoolOrder)> {
        self.pool.as_mut()?.poll_order()
    }

    /// Returns the DRAM copies that the pool aims for, if the prefix that ends at `key` is hot.
    pub fn get_target_copy_count(&self, now: Timestamp, key: BlockKey) -> Option<u32> {
        self.pool.as_ref()?.get_target_copy_count(now, key)
    }

    pub fn get_booking_count(&self) -> u64 {
        self.bookings.get_count() as u64
    }

    fn prepare_attempt(&mut self, now: Timestamp, request: &PlanRequest, index: &BlockIndex) {
        self.release_booking(now, request.attempt);
        // The baselines do not know of blocks in flight.
        let bookings = self.pool.is_some().then_some(&self.bookings);
        self.sources
            .find_sources(request, &self.fleet, index, bookings, self.rng.random());
    }
}
