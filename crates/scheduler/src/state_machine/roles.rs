//! Gives the role manager its observations of the fleet, and sends its proposals.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{Message, NetworkCommand, Role, RoleAuthority, Timestamp};
use parking_lot::Mutex;

use super::gateways::GatewayTable;
use super::tracker::FleetTracker;
use super::{Outputs, TICK_INTERVAL};
use crate::planner::Planner;
use crate::planner::control::DecodeOccupancy;
use crate::roles::{DecodeUsage, DemandMeter, Observation, PoolMember, RoleManager};
use crate::workers::WorkerTable;
use crate::{DeploymentIndex, WorkerIndex};

/// A scheduler that has planned nothing for this long is a standby, or its fleet is idle.
const PLANNING_TIMEOUT: Duration = Duration::from_secs(5);
/// An occupancy visits each of a worker's sequences, and decisions wait meanwhile. This many take about a millisecond.
const WORKERS_PER_TICK: WorkerIndex = 256;

pub(super) struct RoleObserver {
    pub deployment: DeploymentIndex,
    pub manager: RoleManager,
    /// See [`Observation::is_routed_by_load`].
    pub is_routed_by_load: bool,
    /// See [`Observation::has_fallback`].
    pub has_fallback: bool,
    demand_meter: DemandMeter,
    /// What a prefill worker computes within the first-token target.
    target_tokens: f64,
    /// For the next observation, by [`WorkerIndex`], as far as they have been read.
    occupancies: Vec<DecodeOccupancy>,
}

impl RoleObserver {
    pub fn new(config: &Config, deployment: DeploymentIndex, now: Timestamp) -> Self {
        Self {
            deployment,
            manager: RoleManager::new(config, now),
            is_routed_by_load: false,
            has_fallback: false,
            demand_meter: DemandMeter::default(),
            target_tokens: config.hardware.prefill_tokens_per_second
                * config.requests.first_token_target.as_secs_f64(),
            occupancies: Vec::new(),
        }
    }

    /// Reads the workers' occupancies in the last ticks before an observation is due, and returns whether it has all.
    fn read_occupancies(
        &mut self,
        now: Timestamp,
        planner: &Mutex<Planner>,
        workers: &WorkerTable,
    ) -> bool {
        let (start, end) = (
            self.occupancies.len() as WorkerIndex,
            workers.get_index_limit(),
        );
        let further_tick_count = end.saturating_sub(start + 1) / WORKERS_PER_TICK;
        if self
            .manager
            .poll_observation(now + further_tick_count * TICK_INTERVAL)
            .is_none()
        {
            return false;
        }
        let (planner, max_deferral) = (planner.lock(), self.manager.get_max_deferral());
        let occupancies = (start..end.min(start + WORKERS_PER_TICK)).map(|worker| {
            match workers
                .get(worker)
                .is_some_and(|state| state.deployment == self.deployment)
            {
                true => planner.predict_decode_occupancy(now, worker, max_deferral),
                false => DecodeOccupancy::default(),
            }
        });
        self.occupancies.extend(occupancies);
        further_tick_count == 0
    }

    /// A pool that no gateway reaches serves nothing, although this scheduler hears it. Without its
    /// workers, the role manager refills it from those that gateways do reach.
    fn remove_unreachable_pool(
        members: &mut Vec<PoolMember>,
        is_reachable: impl Fn(&PoolMember) -> bool,
    ) {
        let [has_prefill, has_decode] = [Role::Prefill, Role::Decode].map(|role| {
            (members.iter()).any(|member| member.status.role == role && is_reachable(member))
        });
        if has_prefill != has_decode {
            members.retain(is_reachable);
        }
    }

    pub fn get_authority(
        &self,
        now: Timestamp,
        last_planned_at: Timestamp,
        is_ready: bool,
    ) -> RoleAuthority {
        if !is_ready {
            RoleAuthority::Unready
        } else if now - last_planned_at < PLANNING_TIMEOUT && self.manager.has_plan_majority() {
            RoleAuthority::Planning
        } else {
            RoleAuthority::Standby
        }
    }

    /// Visits every worker when an observation is due, which is once a second.
    pub fn handle_tick(
        &mut self,
        now: Timestamp,
        last_planned_at: Timestamp,
        planner: &Mutex<Planner>,
        fleet: &FleetTracker,
        gateways: &GatewayTable,
        outputs: &mut Outputs,
    ) {
        let is_complete = self.read_occupancies(now, planner, fleet.get_workers());
        let Some(elapsed) = self.manager.poll_observation(now).filter(|_| is_complete) else {
            return;
        };
        let occupancies = std::mem::take(&mut self.occupancies);
        let exclusions = fleet.get_gateway_exclusions();
        let mut observation = Observation {
            is_idle: !exclusions.has_requests(now - elapsed),
            is_routed_by_load: self.is_routed_by_load,
            has_fallback: self.has_fallback,
            ..Observation::default()
        };
        let mut members = Vec::with_capacity(fleet.get_workers().get_count());
        for (worker, state) in fleet.get_workers().iter() {
            let session = fleet.get_session(worker);
            let is_member =
                state.is_active() && !state.is_draining && state.deployment == self.deployment;
            let Some(meter) = session.meter.as_ref().filter(|_| is_member) else {
                continue;
            };
            let queued_workers = meter.usage.queued_prefill_tokens as f64 / self.target_tokens;
            let utilization = meter.estimate_utilization();
            observation.busy_workers[usize::from(state.role == Role::Decode)] += utilization;
            observation.queued_workers += queued_workers;
            members.push(PoolMember {
                id: state.id,
                location: state.location,
                status: &session.role_status,
                load: utilization + queued_workers,
                is_healthy: state.is_healthy(),
                occupancy: occupancies[worker as usize],
            });
        }
        let totals = planner.lock().get_demand_totals(self.deployment);
        let decode_usage = DecodeUsage {
            busy_workers: observation.busy_workers[1],
            remaining_work_seconds: (members.iter())
                .map(|member| member.occupancy.remaining_work_seconds)
                .sum(),
        };
        Self::remove_unreachable_pool(&mut members, |member| {
            !exclusions.is_excluded_by_all(now - elapsed, member.id)
        });
        observation.offered_workers = (self.demand_meter).measure_demand(
            totals,
            decode_usage,
            elapsed.as_secs_f64(),
            members.len(),
        );
        let is_planning = now - last_planned_at < PLANNING_TIMEOUT;
        for (worker, proposal) in
            (self.manager).propose_roles(now, observation, is_planning, &members)
        {
            tracing::debug!(%worker, role = proposal.role.as_str(), reason = proposal.reason, "proposing a role");
            let message = Message::ProposeRole(Box::new(proposal));
            outputs.push_back(NetworkCommand::Send(worker, message));
        }
        if self.manager.is_refilling_pool() {
            outputs.extend(gateways.broadcast_message(Message::PoolRefilling));
        }
    }
}
