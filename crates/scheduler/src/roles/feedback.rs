//! Estimates demand from the pools' utilization, queues and refusals, without a cost model.

use std::time::Duration;

use super::controller::{DemandEstimate, Observation, PerPool, RoleController};

/// The averages cover this many switch times, so that a switch shows before the next is decided.
const WINDOW_SWITCH_TIMES: f64 = 2.0;
const MIN_WINDOW_SECONDS: f64 = 4.0;
/// A fleet that refuses more than this share of the requests counts as refusing this share.
const MAX_REFUSED_SHARE: f64 = 0.5;
/// The possible error of a pool's size, as a multiple of the square root of the busy workers.
const TOLERANCE_FACTOR: f64 = 0.15;
/// Below this many busy workers the fleet is idle.
const MIN_BUSY_WORKERS: f64 = 0.01;

pub struct FeedbackController {
    window_seconds: f64,
    sample_count: f64,
    busy_workers: PerPool,
}

impl FeedbackController {
    pub fn new(switch_time: Duration) -> Self {
        Self {
            window_seconds: (switch_time.as_secs_f64() * WINDOW_SWITCH_TIMES)
                .max(MIN_WINDOW_SECONDS),
            sample_count: 0.0,
            busy_workers: [0.0; 2],
        }
    }
}

impl RoleController for FeedbackController {
    fn estimate_demand(&mut self, observation: &Observation) -> Option<DemandEstimate> {
        // A refused request would have needed both pools.
        let refused_share = observation.refusal_count / observation.request_count.max(1.0);
        let admitted_share = 1.0 - refused_share.min(MAX_REFUSED_SHARE);
        let mut samples = observation.busy_workers.map(|busy| busy / admitted_share);
        // The queue is to be computed within one window.
        samples[0] += observation.queued_workers / self.window_seconds;
        self.sample_count += 1.0;
        for (average, sample) in self.busy_workers.iter_mut().zip(samples) {
            *average += (sample - *average) / self.sample_count.min(self.window_seconds);
        }
        let total: f64 = self.busy_workers.iter().sum();
        if total < MIN_BUSY_WORKERS {
            self.sample_count = 0.0;
        }
        (self.sample_count >= self.window_seconds).then(|| DemandEstimate {
            busy_workers: self.busy_workers,
            is_drifting: false,
            share_tolerance: TOLERANCE_FACTOR / total.sqrt(),
        })
    }
}
