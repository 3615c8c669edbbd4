//! What admission credit, health measurement and role changes read from and set in the planner.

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
/// of compute and of the incoming link. Decode workers count with full batches.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct DemandTotals {
    /// Refused requests included.
    pub offered: [[f64; 2]; 2],
    pub admitted: [[f64; 2]; 2],
}

/// A worker's real rates, in scaled bytes per second. `None` leaves a rate as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct MeasuredRates {
    pub egress: Option<f64>,
    pub ingress: Option<f64>,
    pub ssd_read: Option<f64>,
}

impl Planner {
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

    /// Later plans predict and price the worker's transfers at these rates.
    pub fn set_measured_rates(&mut self, worker: WorkerIndex, rates: MeasuredRates) {
        let block_bytes = self.fleet.block_bytes as f64;
        let view = &mut self.fleet[worker];
        for (device, rate) in [
            (&mut view.egress, rates.egress),
            (&mut view.ingress, rates.ingress),
            (&mut view.ssd, rates.ssd_read),
        ] {
            if let Some(rate) = rate.filter(|rate| rate.is_finite()) {
                device.seconds_per_block = block_bytes / rate.max(1.0);
            }
        }
    }
}
