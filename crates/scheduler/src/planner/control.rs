//! What admission credit and role changes read from the planner.

use std::time::Duration;

use kvfleet_protocol::{TenantId, Timestamp};

use super::Planner;
use crate::WorkerIndex;

/// The share of the first-token target for which unplanned work may fill a prefill queue. The rest
/// covers the stall that delays its plan, and its handoff.
const HEADROOM_TARGET_SHARE: f64 = 0.5;

/// What could be admitted now, without a plan, and still meet its targets.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Headroom {
    /// Uncached tokens.
    pub prefill_tokens: u64,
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

impl Planner {
    pub fn predict_decode_occupancy(
        &self,
        now: Timestamp,
        worker: WorkerIndex,
        max_deferral: Duration,
    ) -> DecodeOccupancy {
        let occupancy = self.fleet.get_worker(worker).map(|view| DecodeOccupancy {
            capacity_tokens: view.decode.get_capacity_tokens(),
            available_tokens: view.decode.predict_available_tokens(now.as_secs_f64()),
            sequence_count: view.decode.get_sequence_count(),
            max_sequence_tokens: view.decode.find_max_sequence_tokens(),
            remaining_work_seconds: view.decode.predict_remaining_work_seconds(),
            deadline_slack_seconds: view.decode.predict_deadline_slack_seconds(0.0),
            deferred_slack_seconds: (view.decode)
                .predict_deadline_slack_seconds(max_deferral.as_secs_f64()),
        });
        occupancy.unwrap_or_default()
    }

    pub fn get_headroom(&self, now: Timestamp) -> Headroom {
        let (now, fleet) = (now.as_secs_f64(), &self.fleet);
        let seconds = self.first_token_target * HEADROOM_TARGET_SHARE;
        Headroom {
            prefill_tokens: fleet.predict_idle_prefill_tokens(now, seconds) as u64,
            decode_tokens: fleet.totals.decode_headroom_tokens as u64,
            shed_tenants: self.policy.list_shed_tenants(now, fleet),
        }
    }

    /// Only the `kvfleet` policy tracks demand.
    pub fn get_demand_totals(&self) -> DemandTotals {
        self.policy.get_demand_totals()
    }
}
