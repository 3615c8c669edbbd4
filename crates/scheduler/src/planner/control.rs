//! What admission credit, role changes and the choice of a version read from the planner.
//! A caller on another thread can name a deployment that the planner has not added yet.

use std::time::Duration;

use kvfleet_protocol::{BlockKey, Role, TenantId, Timestamp};

use super::Planner;
use crate::health::SharedLinkEstimate;
use crate::{DeploymentIndex, WorkerIndex};

/// The share of the first-token target for which unplanned work may fill a prefill queue. The rest
/// covers the stall that delays its plan, and its handoff.
const HEADROOM_TARGET_SHARE: f64 = 0.5;

/// What could be admitted now, without a plan, and still meet its targets.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Headroom {
    /// Uncached tokens, each with the time of a prompt's first.
    pub prefill_tokens: u64,
    /// The context at which a token takes twice that time, or 0 if none does.
    pub prefill_context_tokens: u32,
    /// The mean rate of a prefill worker at the start of a prompt.
    pub worker_tokens_per_second: u64,
    /// Context tokens.
    pub decode_tokens: u64,
    /// The tenants that are over their share of an overloaded resource, and have no headroom.
    pub shed_tenants: Vec<TenantId>,
}

/// The worker-seconds that requests have needed since the start, for prefill and for decode, each
/// of compute and of the incoming link. Decode workers count with full batches. A total can fall when
/// a prompt replaces its estimate.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct DemandTotals {
    /// Refused requests included.
    pub offered: [[f64; 2]; 2],
    pub admitted: [[f64; 2]; 2],
}

/// A decode worker's forecast memory.
#[derive(Clone, Copy, Debug, Default)]
pub struct DecodeOccupancy {
    pub capacity_tokens: f64,
    /// What is free at the peak of its sequences. It is negative if they exceed the capacity.
    pub available_tokens: f64,
    /// Running and booked.
    pub sequence_count: usize,
    pub max_sequence_tokens: u32,
    /// The worker-seconds that its sequences still need, in full batches.
    pub remaining_work_seconds: f64,
    /// The longest pause after which every running sequence still meets its deadline.
    pub deadline_slack_seconds: f64,
    /// The same, without the sequences that end within the longest deferral of a refill.
    pub deferred_slack_seconds: f64,
}

/// The capacity of one deployment's available workers, and its use.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeploymentUsage {
    /// Prefill tokens per second, and decode token steps per second.
    pub capacities: [f64; 2],
    /// The booked share of the prefill time within the first-token target.
    pub prefill_queue_share: f64,
    /// The share of the decode memory that a new sequence cannot have.
    pub decode_memory_share: f64,
}

impl Planner {
    /// Returns `None` unless `deployment` has an available worker of each role.
    pub fn get_usage(
        &self,
        now: Timestamp,
        deployment: DeploymentIndex,
    ) -> Option<DeploymentUsage> {
        let fleet = self.fleet.deployments.get(deployment as usize)?;
        let (totals, seconds) = (&fleet.totals, fleet.targets.first_token_seconds);
        let is_ready = fleet.count_workers(Role::Prefill) * fleet.count_workers(Role::Decode) > 0.0;
        is_ready.then(|| DeploymentUsage {
            capacities: [
                totals.prefill_tokens_per_second,
                totals.decode_token_steps_per_second,
            ],
            prefill_queue_share: 1.0
                - fleet.predict_idle_prefill_tokens(now.as_secs_f64(), seconds)
                    / (totals.prefill_tokens_per_second * seconds),
            decode_memory_share: 1.0
                - totals.decode_available_tokens / totals.decode_capacity_tokens,
        })
    }

    /// Returns the longest prefix of `chain` that a booked plan brings to its workers.
    pub fn count_booked_blocks(&self, chain: &[BlockKey]) -> u32 {
        let mut max_count = 0;
        (self.bookings).visit_overlapping(chain, |_, count| max_count = max_count.max(count));
        max_count
    }

    pub fn predict_decode_occupancy(
        &self,
        now: Timestamp,
        worker: WorkerIndex,
        max_deferral: Duration,
    ) -> DecodeOccupancy {
        let occupancy = self.fleet.get_worker(worker).map(|view| DecodeOccupancy {
            capacity_tokens: view.decode.get_capacity_tokens(),
            available_tokens: view.decode.predict_available_tokens(now.as_secs_f64())[0],
            sequence_count: view.decode.get_sequence_count(),
            max_sequence_tokens: view.decode.find_max_sequence_tokens(),
            remaining_work_seconds: view.decode.predict_remaining_work_seconds(),
            deadline_slack_seconds: view.decode.predict_deadline_slack_seconds(0.0),
            deferred_slack_seconds: (view.decode)
                .predict_deadline_slack_seconds(max_deferral.as_secs_f64()),
        });
        occupancy.unwrap_or_default()
    }

    pub fn get_headroom(&self, now: Timestamp, deployment: DeploymentIndex) -> Headroom {
        let Some(planner) = self.deployments.get(deployment as usize) else {
            return Headroom::default();
        };
        let (now, fleet) = (now.as_secs_f64(), self.fleet.get_view(deployment));
        let seconds = fleet.targets.first_token_seconds * HEADROOM_TARGET_SHARE;
        Headroom {
            prefill_tokens: fleet.predict_idle_prefill_tokens(now, seconds) as u64,
            prefill_context_tokens: fleet.get_prefill_context_tokens(),
            worker_tokens_per_second: (fleet.totals.prefill_tokens_per_second
                / fleet.count_workers(Role::Prefill).max(1.0))
                as u64,
            decode_tokens: fleet.totals.decode_credit_tokens as u64,
            shed_tenants: planner.policy.list_shed_tenants(now, fleet),
        }
    }

    pub(crate) fn list_slow_links(&self) -> Vec<SharedLinkEstimate> {
        self.links.iter_slow_links().collect()
    }

    /// Only the `kvfleet` policy tracks demand.
    pub fn get_demand_totals(&self, deployment: DeploymentIndex) -> DemandTotals {
        self.deployments
            .get(deployment as usize)
            .map_or_else(DemandTotals::default, |planner| {
                planner.policy.get_demand_totals()
            })
    }
}
