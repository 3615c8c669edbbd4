//! What the role controller observes and estimates.

use kvfleet_protocol::Role;

/// One value for each of `POOLS`.
pub type PerPool<T = f64> = [T; 2];

pub const POOLS: PerPool<Role> = [Role::Prefill, Role::Decode];

/// The weight of one observation in an average over the last few seconds.
pub const RECENT_WEIGHT: f64 = 0.25;
/// A pool's spare workers, as a share of its busy ones.
const PROPORTIONAL_MARGIN: f64 = 0.03;
/// A pool's further spare workers, as a multiple of the square root of its busy ones. Random
/// arrivals make the demand vary in proportion to that root.
const SQUARE_ROOT_MARGIN: f64 = 0.4;

/// The fleet during one second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    /// The workers that the offered requests would keep busy, refused requests included.
    pub offered_workers: PerPool,
    /// The sum of the workers' utilizations.
    pub busy_workers: PerPool,
    /// Prefill workers that would compute the queued tokens within the first-token target.
    pub queued_workers: f64,
    /// No request showed which workers the gateways reach.
    pub is_idle: bool,
    /// Another version gets the new sessions while it is less loaded, so the mix follows the roles.
    pub is_routed_by_load: bool,
    /// Another version serves the model, and no admitted answer waits for this one.
    pub has_fallback: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DemandEstimate {
    /// The workers that the demand will keep busy.
    pub busy_workers: PerPool,
    /// The possible error of the prefill pool's share of them.
    pub share_tolerance: f64,
    /// Each pool's highest mean demand over any window, which outlasts a lull.
    pub peak_workers: PerPool,
}

/// Returns the workers that serve the demand of `busy_workers` within the latency targets.
pub fn add_margin(busy_workers: f64) -> f64 {
    busy_workers * (1.0 + PROPORTIONAL_MARGIN) + SQUARE_ROOT_MARGIN * busy_workers.sqrt()
}

impl DemandEstimate {
    pub fn compute_needed_workers(&self) -> PerPool {
        self.busy_workers.map(add_margin)
    }

    /// Returns the share of the fleet that should do prefill.
    pub fn compute_prefill_share(&self) -> f64 {
        let [prefill, decode] = self.compute_needed_workers();
        prefill / (prefill + decode)
    }
}
