//! The planner's inputs. It shares no other state with the rest of the scheduler than the index, so
//! a driver can execute them on a thread of their own. See `journal/scheduler-pipeline.md`.

use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    AttemptId, AttemptUpdate, Deployment, DeploymentId, NodeId, Plan, PlanRequest, RefusalReason,
    RequestId, Timestamp, WorkerProfile, WorkerReport,
};

use super::bookings::Bookings;
use super::{Explanation, Planner, versions};
use crate::health::ExcludedWorkers;
use crate::index::{BlockIndex, ChainLookup, SharedIndex};
use crate::prefetch::{PrefetchStage, prefetch_value};
use crate::prices::PriceForecast;
use crate::table::hash_identifier;
use crate::topology::AreaIndex;
use crate::workers::WorkerState;
use crate::{DeploymentIndex, WorkerIndex};

pub enum PlannerTask {
    /// The index is the next one, or that of a deployment without workers, which it replaces.
    AddDeployment(DeploymentIndex, Box<Deployment>),
    /// The deployment's workers declare other latency targets.
    SetTargets(DeploymentIndex, Box<Deployment>),
    AddWorker(WorkerIndex, WorkerState, Box<WorkerProfile>),
    RemoveWorker(WorkerIndex),
    ApplyState(WorkerIndex, WorkerState),
    /// With whether fetches to and from the area fail.
    SetAreaCut(AreaIndex, bool),
    /// With the time at which the report was written.
    ApplyReport(WorkerIndex, Timestamp, Box<WorkerReport>),
    /// With the gateway that asks.
    Decide(NodeId, Box<Decision>),
    BookShared(Box<LocatedRequest>, Arc<Plan>),
    Admit(AttemptId),
    Cancel(AttemptId),
    WithdrawDemand(RequestId),
}

/// A request, and where its blocks are.
pub struct LocatedRequest {
    pub request: Arc<PlanRequest>,
    pub deployment: DeploymentIndex,
    pub received_at: Timestamp,
    pub excluded: ExcludedWorkers,
    pub lookup: ChainLookup,
    pub gateway_zone: Option<AreaIndex>,
}

/// The planner sets the fields from `result` on.
pub struct Decision {
    pub located: LocatedRequest,
    /// The same request for the other versions of its model. The planner swaps the chosen one with `located`.
    pub other_versions: Vec<LocatedRequest>,
    pub result: Result<Plan, RefusalReason>,
    /// If every version refuses, the one that gave the reason. `located` is the last one that was tried.
    pub refused_version: Option<DeploymentId>,
    pub explanation: Explanation,
    /// `None` under a policy that has no prices, and so leaves homes to its plans.
    pub prices: Option<PriceForecast>,
    pub duration: Duration,
}

impl LocatedRequest {
    pub fn new(
        request: Arc<PlanRequest>,
        deployment: DeploymentIndex,
        received_at: Timestamp,
        excluded: ExcludedWorkers,
        index: &BlockIndex,
    ) -> Self {
        let mut lookup = ChainLookup::default();
        index.find_holdings(
            &request.chain,
            hash_identifier(request.attempt),
            &mut lookup,
        );
        Self {
            request,
            deployment,
            received_at,
            excluded,
            lookup,
            gateway_zone: None,
        }
    }
}

impl Decision {
    pub fn new(located: LocatedRequest) -> Self {
        Self {
            located,
            other_versions: Vec::new(),
            result: Err(RefusalReason::Unavailable),
            refused_version: None,
            explanation: Explanation::default(),
            prices: None,
            duration: Duration::ZERO,
        }
    }
}

impl Planner {
    /// Executes `tasks` in order.
    pub fn execute_tasks(
        &mut self,
        tasks: &mut [PlannerTask],
        index: &SharedIndex,
        get_time: &dyn Fn() -> Timestamp,
    ) {
        // Each stage runs one task ahead of the next, so that its loads overlap a task's computation.
        for position in 0..tasks.len() + PrefetchStage::ALL.len() {
            for (lag, stage) in PrefetchStage::ALL.into_iter().enumerate() {
                if let Some(task) = tasks.get(position.wrapping_sub(lag)) {
                    self.prefetch_task(stage, task);
                }
            }
            let Some(task) = tasks.get_mut(position.wrapping_sub(PrefetchStage::ALL.len())) else {
                continue;
            };
            let now = get_time();
            let seconds = now.as_secs_f64();
            match task {
                PlannerTask::AddDeployment(index, deployment) => {
                    self.add_deployment(*index, deployment)
                }
                PlannerTask::SetTargets(index, deployment) => self.set_targets(*index, deployment),
                PlannerTask::AddWorker(worker, state, profile) => {
                    self.add_worker(seconds, *worker, *state, profile)
                }
                PlannerTask::RemoveWorker(worker) => self.remove_worker(*worker),
                PlannerTask::ApplyState(worker, state) => {
                    self.fleet.apply_state(seconds, *worker, *state)
                }
                PlannerTask::SetAreaCut(area, is_cut) => self.links.set_cut(*area, *is_cut),
                PlannerTask::ApplyReport(worker, written_at, report) => {
                    self.handle_report(now, *worker, *written_at, report)
                }
                PlannerTask::Decide(_, decision) => {
                    match decision.other_versions.is_empty() {
                        true => self.decide(now, decision, index),
                        false => versions::decide_among_versions(self, now, decision, index),
                    }
                    decision.duration = get_time() - now;
                }
                PlannerTask::BookShared(located, plan) => {
                    self.handle_shared(now, located, index, plan)
                }
                PlannerTask::Admit(attempt) => {
                    self.bookings.admit(*attempt);
                    self.flex_bookings.admit(*attempt);
                }
                PlannerTask::Cancel(attempt) => self.release_booking(now, *attempt),
                PlannerTask::WithdrawDemand(request) => (self.deployments.iter_mut())
                    .for_each(|deployment| deployment.policy.withdraw_demand(*request)),
            }
        }
    }

    /// Decides on `decision.located` alone.
    pub fn decide(&mut self, now: Timestamp, decision: &mut Decision, index: &SharedIndex) {
        let deployment = decision.located.deployment;
        decision.result = self.plan(now, &decision.located, index, &mut decision.explanation);
        decision.prices = self.deployments[deployment as usize]
            .policy
            .forecast_prices();
    }

    /// Starts loading what `task` reads. In a large fleet, none of it is in the cache.
    fn prefetch_task(&self, stage: PrefetchStage, task: &PlannerTask) {
        match (task, stage) {
            (PlannerTask::ApplyReport(worker, _, report), PrefetchStage::First) => {
                prefetch_value(&**report);
                self.fleet.prefetch_worker(*worker);
            }
            (PlannerTask::ApplyReport(_, _, report), PrefetchStage::Second) => {
                prefetch_value(&report.updates[..]);
                prefetch_value(&report.load.prefill_queue[..]);
            }
            (PlannerTask::ApplyReport(worker, _, report), PrefetchStage::Third) => {
                self.fleet.prefetch_report_arrays(*worker, report);
                (report.updates.iter())
                    .for_each(|update| self.bookings.prefetch_key(update.get_attempt()));
            }
            (PlannerTask::ApplyReport(_, _, report), PrefetchStage::Fourth) => {
                for update in &report.updates {
                    if let AttemptUpdate::DecodeStarted { attempt, .. } = *update {
                        self.bookings.prefetch_booking(attempt);
                    }
                }
            }
            (PlannerTask::Decide(_, decision), PrefetchStage::First) => prefetch_value(&**decision),
            (PlannerTask::Decide(_, decision), PrefetchStage::Second) => {
                prefetch_value(&*decision.located.request);
                for holding in decision.located.lookup.get_holdings() {
                    self.fleet.prefetch_source(holding);
                }
            }
            (PlannerTask::Decide(_, decision), PrefetchStage::Third) => {
                let LocatedRequest {
                    request, lookup, ..
                } = &decision.located;
                self.bookings.prefetch_key(request.attempt);
                Bookings::prefetch_chain(&request.chain);
                for holding in lookup.get_holdings() {
                    self.fleet.prefetch_source_arrays(holding);
                }
                (self.iter_neighbors(lookup)).for_each(|worker| self.fleet.prefetch_worker(worker));
            }
            (PlannerTask::Decide(_, decision), PrefetchStage::Fourth) => {
                let LocatedRequest {
                    request, lookup, ..
                } = &decision.located;
                self.bookings.prefetch_buckets(&request.chain);
                for worker in self.iter_neighbors(lookup) {
                    self.fleet.prefetch_candidate_arrays(worker);
                }
            }
            (PlannerTask::Admit(attempt), PrefetchStage::First) => {
                self.bookings.prefetch_key(*attempt)
            }
            _ => {}
        }
    }

    /// Returns the least loaded workers in the domain of the first holder.
    fn iter_neighbors(&self, lookup: &ChainLookup) -> impl Iterator<Item = WorkerIndex> {
        (lookup.get_holdings().first().into_iter())
            .flat_map(|holding| self.fleet.iter_neighbors(holding.worker))
    }
}
