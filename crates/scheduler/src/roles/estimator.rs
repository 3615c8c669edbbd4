//! Chooses the controller whose estimate counts, from the requests that this scheduler has seen.

use std::time::Duration;

use kvfleet_config::{Config, RoleControllerName};
use kvfleet_protocol::RefusalReason;

use super::CONTROL_INTERVAL;
use super::controller::{DemandEstimate, Observation, RoleController};
use super::feedback::FeedbackController;
use super::forecast::ForecastController;

/// Without demand for this long, the planner is taken not to track it.
const DEMAND_TIMEOUT: Duration = Duration::from_secs(60);
/// The weight of the counts of requests and refusals that each observation keeps.
const RETAINED_COUNT_WEIGHT: f64 = 0.98;
/// The weight of `own_plan_margin` that each observation keeps.
const RETAINED_MARGIN_WEIGHT: f64 = 0.7;
/// The fleet is short of workers while it refuses more than this share of the requests.
const MAX_REFUSED_SHARE: f64 = 0.002;

/// Since the last observation.
#[derive(Default)]
pub struct RequestCounts {
    pub decided: f64,
    pub refused: f64,
    /// The plans of other schedulers.
    pub shared: f64,
}

impl RequestCounts {
    pub fn record_decision(&mut self, refusal: Option<RefusalReason>) {
        use RefusalReason::{DecodeOverload, OverFairShare, PrefillOverload};
        self.decided += 1.0;
        self.refused += f64::from(matches!(
            refusal,
            Some(PrefillOverload | DecodeOverload | OverFairShare)
        ));
    }
}

pub struct DemandEstimator {
    /// `None` if `feedback` is configured.
    forecast: Option<ForecastController>,
    /// Also serves a standby, and a scheduler whose planner tracks no demand.
    feedback: FeedbackController,
    pub counts: RequestCounts,
    /// This scheduler's recent decisions less the other schedulers' recent plans.
    own_plan_margin: f64,
    recent_request_count: f64,
    recent_refusal_count: f64,
    /// The time since the planner last had demand.
    demand_age: Duration,
}

impl DemandEstimator {
    pub fn new(config: &Config) -> Self {
        let switch_time = config.hardware.role_switch_time;
        Self {
            forecast: (config.roles.controller == RoleControllerName::Forecast)
                .then(|| ForecastController::new(switch_time)),
            feedback: FeedbackController::new(switch_time),
            counts: RequestCounts::default(),
            own_plan_margin: 0.0,
            recent_request_count: 0.0,
            recent_refusal_count: 0.0,
            demand_age: Duration::MAX,
        }
    }

    /// Returns whether other schedulers plan most requests. A standby still plans a few hedged ones.
    pub fn is_standby(&self) -> bool {
        self.own_plan_margin < 0.0
    }

    pub fn has_plan_majority(&self) -> bool {
        self.own_plan_margin > 0.0
    }

    pub fn is_refusing(&self) -> bool {
        self.recent_refusal_count > self.recent_request_count * MAX_REFUSED_SHARE
    }

    pub fn clear_refusals(&mut self) {
        self.recent_refusal_count = 0.0;
    }

    /// Adds the counts of requests to `observation`, and starts new ones.
    pub fn estimate_demand(&mut self, observation: Observation) -> Option<DemandEstimate> {
        let RequestCounts {
            decided,
            refused,
            shared,
        } = std::mem::take(&mut self.counts);
        self.own_plan_margin = self.own_plan_margin * RETAINED_MARGIN_WEIGHT + decided - shared;
        self.recent_request_count = self.recent_request_count * RETAINED_COUNT_WEIGHT + decided;
        self.recent_refusal_count = self.recent_refusal_count * RETAINED_COUNT_WEIGHT + refused;
        // The planner measures only the requests that it decides on.
        let own_share = (decided + 1.0) / (decided + 1.0 + shared);
        let observation = Observation {
            offered_workers: observation.offered_workers.map(|count| count / own_share),
            request_count: decided,
            refusal_count: refused,
            ..observation
        };
        let feedback = self.feedback.estimate_demand(&observation);
        if self.is_standby() {
            return feedback;
        }
        let forecast = self
            .forecast
            .as_mut()
            .map(|forecast| forecast.estimate_demand(&observation));
        self.demand_age = match observation.offered_workers {
            [0.0, 0.0] => self.demand_age.saturating_add(CONTROL_INTERVAL),
            _ => Duration::ZERO,
        };
        forecast
            .filter(|_| self.demand_age < DEMAND_TIMEOUT)
            .unwrap_or(feedback)
    }
}
