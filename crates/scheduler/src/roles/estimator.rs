//! Turns each observation into one sample of demand for the forecast.

use kvfleet_config::{Config, PolicyName, RoleControllerName};

use super::estimate::{DemandEstimate, Observation, PerPool, RECENT_WEIGHT};
use super::forecast::Forecast;

/// Even if only interrupted answers are planned, the prefill pool must keep workers for them.
const MAX_RESUMED_SHARE: f64 = 0.75;

/// Since the last observation.
#[derive(Default)]
pub struct RequestCounts {
    pub decided: f64,
    pub refused: f64,
    /// Of `refused`, those whose reason names a pool.
    pub refused_by_pool: PerPool,
    /// The plans for interrupted answers, which `decided` excludes.
    pub resumed: f64,
    /// The plans of other schedulers.
    pub shared: f64,
}

pub struct DemandEstimator {
    forecast: Forecast,
    /// Only the `kvfleet` policy predicts the cost of requests.
    uses_predicted_costs: bool,
    pub counts: RequestCounts,
    /// This scheduler's recent decisions less the other schedulers' recent plans, per observation.
    own_plan_margin: f64,
    /// The share of interrupted answers among the recent plans. It decays, because the work follows the plans.
    resumed_share: f64,
}

impl DemandEstimator {
    pub fn new(config: &Config) -> Self {
        Self {
            forecast: Forecast::new(config.hardware.role_switch_time),
            uses_predicted_costs: config.roles.controller == RoleControllerName::Forecast
                && config.policy.name == PolicyName::Kvfleet,
            counts: RequestCounts::default(),
            own_plan_margin: 0.0,
            resumed_share: 0.0,
        }
    }

    /// Returns whether other schedulers plan most requests. A standby still plans a few hedged ones.
    pub fn is_standby(&self) -> bool {
        self.own_plan_margin < 0.0
    }

    pub fn has_plan_majority(&self) -> bool {
        self.own_plan_margin > 0.0
    }

    /// Resets `counts`. A standby records measured demand, so it has a history when it takes over.
    pub fn estimate_demand(
        &mut self,
        observation: Observation,
        pool_sizes: PerPool<usize>,
    ) -> Option<DemandEstimate> {
        let counts = std::mem::take(&mut self.counts);
        self.own_plan_margin +=
            (counts.decided - counts.shared - self.own_plan_margin) * RECENT_WEIGHT;
        let is_predicted = self.uses_predicted_costs && !self.is_standby();
        let request_count = counts.decided.max(1.0);
        let shed_count = counts.refused - counts.refused_by_pool.iter().sum::<f64>();
        let plan_count = counts.resumed + counts.decided - counts.refused + counts.shared;
        self.resumed_share =
            (self.resumed_share * (1.0 - RECENT_WEIGHT)).max(counts.resumed / plan_count.max(1.0));
        // Interrupted answers repeat their prefill once, and leave the decode pool idle meanwhile. A switch
        // for that demand would interrupt more answers.
        let recurring_shares = [1.0 - self.resumed_share.min(MAX_RESUMED_SHARE), 1.0];
        let queues = [
            observation.queued_workers / self.forecast.min_window as f64,
            0.0,
        ];
        let sample = [0, 1].map(|pool| {
            if is_predicted {
                // The planner predicts only the requests that it decides on.
                return observation.offered_workers[pool] * (1.0 + counts.shared / request_count);
            }
            let used_workers =
                observation.busy_workers[pool] * (1.0 + shed_count / request_count) + queues[pool];
            // A pool that refuses requests lacks workers, even if deadlines keep its utilization low.
            let missing_workers =
                pool_sizes[pool] as f64 * counts.refused_by_pool[pool] / request_count;
            // A backlog causes refusals too. But if it kept the smaller pool small, it would prolong itself.
            match pool_sizes[pool] < pool_sizes[1 - pool] {
                true => used_workers * recurring_shares[pool] + missing_workers,
                false => (used_workers + missing_workers) * recurring_shares[pool],
            }
        });
        self.forecast.add_sample(
            sample,
            pool_sizes.iter().sum(),
            observation.is_routed_by_load,
        )
    }
}
