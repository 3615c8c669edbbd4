//! Decides when a decode worker that is leaving for the prefill pool stops waiting for its sequences.
//!
//! It serves neither pool while it waits. A migration costs at most one request its latency target, and
//! so does a refusal. So the wait ends once the refusals have cost as much as the migrations would.

use kvfleet_config::Config;

use super::view::FleetView;

/// A migrated sequence passes through the overloaded prefill pool. Its deadline must allow a pause of
/// this many first-token targets.
const MIN_SLACK_TARGETS: f64 = 5.0;

pub struct EarlyMigration {
    min_slack_seconds: f64,
    /// The refusals for lack of prefill since the imbalance that the present switches correct.
    refusal_count: usize,
    /// `refusal_count` at the last observation.
    previous_refusal_count: usize,
}

impl EarlyMigration {
    pub fn new(config: &Config) -> Self {
        Self {
            min_slack_seconds: MIN_SLACK_TARGETS * config.requests.first_token_target.as_secs_f64(),
            refusal_count: 0,
            previous_refusal_count: 0,
        }
    }

    pub fn record_refusal(&mut self) {
        self.refusal_count += 1;
    }

    pub fn clear_refusals(&mut self) {
        (self.refusal_count, self.previous_refusal_count) = (0, 0);
    }

    /// Returns the workers of `leaving` that should migrate their sequences now.
    pub fn select_workers(&mut self, view: &FleetView, mut leaving: Vec<usize>) -> Vec<usize> {
        // Earlier refusals justify nothing once the prefill pool keeps up.
        let previous_count =
            std::mem::replace(&mut self.previous_refusal_count, self.refusal_count);
        if self.refusal_count == previous_count {
            return Vec::new();
        }
        let get_occupancy = |&index: &usize| view.members[index].occupancy;
        leaving
            .retain(|index| get_occupancy(index).deadline_slack_seconds > self.min_slack_seconds);
        leaving.sort_by_key(|index| get_occupancy(index).sequence_count);
        let mut sequence_count = 0;
        leaving.retain(|index| {
            sequence_count += get_occupancy(index).sequence_count;
            sequence_count <= self.refusal_count
        });
        leaving
    }
}
