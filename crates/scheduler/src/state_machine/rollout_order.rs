//! Keeps a rollout that replaces both roles at once from stopping the old version's last worker of one
//! role before the new version has both. An orchestrator waits for `/health`, so a new worker delays that.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfleet_protocol::{DeploymentId, Role, Timestamp};

use super::deployments::DeploymentControl;
use super::tracker::FleetTracker;
use crate::WorkerIndex;

/// The longest time from the start of a worker's drain until its replacement has loaded its engine.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(15 * 60);

pub(super) const ROLES: [Role; 2] = [Role::Prefill, Role::Decode];

/// The active workers of one role of a deployment, without those that drain.
#[derive(Clone, Copy, Default)]
pub(super) struct RoleDepartures {
    active_count: u32,
    /// The count before workers left that have not returned, and when the last one left.
    shortfall: Option<(u32, Timestamp)>,
}

impl RoleDepartures {
    pub fn record_counts(&mut self, now: Timestamp, active_count: u32, draining_count: u32) {
        if !self.is_replacement_expected(now) {
            self.shortfall = None;
        }
        let previous_count = std::mem::replace(&mut self.active_count, active_count);
        if active_count < previous_count {
            let full_count = self.shortfall.map_or(previous_count, |(count, _)| count);
            self.shortfall = Some((full_count, now));
        }
        self.shortfall
            .take_if(|(full_count, _)| active_count >= *full_count);
        // A scheduler that has started during a drain has seen no count fall.
        if draining_count > 0 {
            (self.shortfall).get_or_insert((active_count + draining_count, now));
        }
    }

    /// Returns the count before the departures whose replacements are expected, or 0 without any.
    pub fn get_expected_count(&self) -> u32 {
        self.shortfall.map_or(0, |(full_count, _)| full_count)
    }

    /// Takes a [`Self::get_expected_count`] that a worker has kept from an earlier stream.
    pub fn restore_expected_count(&mut self, now: Timestamp, full_count: u32) {
        if full_count > self.active_count {
            self.shortfall.get_or_insert((full_count, now));
        }
    }

    fn is_replacement_expected(&self, now: Timestamp) -> bool {
        (self.shortfall).is_some_and(|(_, left_at)| now - left_at < REPLACEMENT_TIMEOUT)
    }
}

/// Returns whether the worker's version lacks the other role, while another version of its model is losing
/// workers of that role and could lose all of the worker's: each new worker's `/health` can release one stop.
/// Without the first loss, the operator replaces one worker at a time, and would wait forever.
pub(super) fn awaits_other_role(
    now: Timestamp,
    fleet: &FleetTracker,
    controls: &BTreeMap<DeploymentId, DeploymentControl>,
    worker: WorkerIndex,
) -> bool {
    let (workers, deployments) = (fleet.get_workers(), fleet.get_deployments());
    let (deployment, role) = (workers[worker].deployment, workers[worker].role);
    let other_index = usize::from(role == ROLES[0]);
    let name = &deployments[deployment].deployment.name;
    let other_counts = workers.get_role_counts(deployment, ROLES[other_index]);
    // A worker is suspended until its first report has been applied.
    let new_counts = workers.get_role_counts(deployment, role);
    let new_count = new_counts.active + new_counts.suspended;
    other_counts.active == 0
        // Elastic workers of both roles are replaced in one sequence.
        && !fleet.get_session(worker).role_status.is_elastic
        && (deployments.iter())
            .filter(|(index, entry)| *index != deployment && entry.deployment.name == *name)
            .filter(|(index, _)| workers.has_both_roles(*index))
            .filter_map(|(_, entry)| controls.get(&entry.id))
            .map(|control| &control.role_departures)
            .any(|departures| {
                (1..=new_count).contains(&departures[1 - other_index].active_count)
                    && departures[other_index].is_replacement_expected(now)
            })
}
