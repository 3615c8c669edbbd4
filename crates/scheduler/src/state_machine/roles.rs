//! Connects the role manager to the workers' table, the planner and the network.

use std::time::Duration;

use kvfleet_protocol::{Message, Role, Timestamp};

use super::Scheduler;
use crate::roles::{Observation, PoolMember};

/// A scheduler that has planned nothing for this long is a standby, or its fleet is idle.
const PLANNING_TIMEOUT: Duration = Duration::from_secs(5);

impl Scheduler {
    pub(super) fn check_roles(&mut self, now: Timestamp) {
        let Some(elapsed) = self.roles.poll_observation(now) else {
            return;
        };
        let mut observation = Observation::default();
        let target_tokens = self.config.hardware.prefill_tokens_per_second
            * self.config.requests.first_token_target.as_secs_f64();
        let mut members = Vec::new();
        for (_, worker) in self.workers.iter() {
            let Some(meter) =
                (worker.meter.as_ref()).filter(|_| worker.is_active && !worker.is_draining)
            else {
                continue;
            };
            let queued_workers = meter.usage.queued_prefill_tokens as f64 / target_tokens;
            let utilization = meter.estimate_utilization();
            observation.busy_workers[usize::from(worker.role == Role::Decode)] += utilization;
            observation.queued_workers += queued_workers;
            members.push(PoolMember {
                id: worker.id,
                status: &worker.role_status,
                load: utilization + queued_workers,
            });
        }
        let (totals, seconds) = (self.planner.get_demand_totals(), elapsed.as_secs_f64());
        observation.offered_workers =
            self.demand_meter
                .measure_demand(totals, seconds, members.len());
        let is_planning = now - self.last_planned_at < PLANNING_TIMEOUT;
        for (worker, proposal) in self
            .roles
            .propose_roles(now, observation, is_planning, &members)
        {
            tracing::debug!(%worker, role = proposal.role.as_str(), reason = proposal.reason, "proposing a role");
            self.send(worker, Message::ProposeRole(Box::new(proposal)));
        }
        if self.roles.is_refilling_pool() {
            self.send_to_gateways(Message::PoolRefilling);
        }
    }
}
