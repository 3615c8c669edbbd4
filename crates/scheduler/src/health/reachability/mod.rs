//! Which nodes reach each other, and so which workers one plan can combine.
//!
//! A partition affects so many workers that none of them is an outlier. One that follows the topology
//! shows at the boundary of a domain or zone, and the planner then avoids that link. Any other shows at
//! the boundary between a deployment's pools, and each request is then confined to workers that reach each other.

mod boundary;
pub(super) mod components;
mod fallback;
mod gateways;

use std::collections::BTreeMap;

use kvfleet_protocol::{NodeId, PlanRequest, Role};
use rand::Rng;
use rand::seq::IteratorRandom;
use rustc_hash::FxHashSet;

use super::evidence::{FetchEnd, FetchOutcome, Slot};
use super::{HealthAction, create_probe, draw_worker};
use crate::topology::{AreaIndex, LocationIndex};
use crate::workers::WorkerTable;
use crate::{DeploymentIndex, WorkerIndex};
use boundary::{Boundary, BoundaryState};
use components::HandoffGraph;
use fallback::FallbackWorkers;
use gateways::ExclusionTimes;
pub(crate) use gateways::GatewayExclusions;

/// The roles of a handoff's source and reader.
const HANDOFF_ROLES: [Role; 2] = [Role::Prefill, Role::Decode];

/// The workers that one request must not use.
#[derive(Default)]
pub struct ExcludedWorkers {
    by_gateway: Option<ExclusionTimes>,
    by_partition: FxHashSet<NodeId>,
}

impl ExcludedWorkers {
    pub fn contains(&self, worker: NodeId) -> bool {
        (self.by_gateway.as_ref()).is_some_and(|workers| workers.contains_key(&worker))
            || self.by_partition.contains(&worker)
    }
}

impl FromIterator<NodeId> for ExcludedWorkers {
    fn from_iter<T: IntoIterator<Item = NodeId>>(workers: T) -> Self {
        Self {
            by_gateway: None,
            by_partition: workers.into_iter().collect(),
        }
    }
}

/// The handoffs between the two pools of one deployment.
#[derive(Default)]
struct Handoffs {
    boundary: Boundary,
    /// Empty while `boundary` is open.
    graph: HandoffGraph,
}

impl Handoffs {
    fn record_fetch(&mut self, slot: Slot, ends: [WorkerIndex; 2], outcome: FetchOutcome) {
        self.boundary.record_fetch(slot, outcome);
        if self.boundary.state != BoundaryState::Open {
            (self.graph).record_fetch(slot, ends, outcome != FetchOutcome::Failed);
        }
    }

    /// Returns the probe that is due.
    fn evaluate_slot(
        &mut self,
        slot: Slot,
        deployment: DeploymentIndex,
        workers: &WorkerTable,
        random: &mut impl Rng,
    ) -> Option<HealthAction> {
        match (self.boundary.evaluate_slot(slot), self.boundary.state) {
            (true, BoundaryState::Cut) => tracing::warn!(
                "the decode workers cannot fetch from the prefill workers of their deployment, so its requests are refused"
            ),
            (true, _) => tracing::info!("the decode workers reach the prefill workers again"),
            (false, _) => {}
        }
        if self.boundary.state == BoundaryState::Open {
            self.graph = HandoffGraph::default();
        }
        self.graph.remove_obsolete_edges(slot, workers);
        if self.boundary.state >= BoundaryState::PartlyCut {
            self.graph.update_components(workers);
        } else if !self.boundary.is_failing {
            return None;
        }
        let ends = HANDOFF_ROLES.map(|role| {
            draw_worker(workers, random, |worker| {
                is_usable_in_role(workers, worker, role) && workers[worker].deployment == deployment
            })
        });
        let [Some(source), Some(reader)] = ends else {
            // The loss of a pool explains the failures.
            self.boundary = Boundary::default();
            return None;
        };
        Some(HealthAction::Probe { reader, source })
    }
}

#[derive(Default)]
pub(crate) struct Reachability {
    pub gateways: GatewayExclusions,
    handoffs: BTreeMap<DeploymentIndex, Handoffs>,
    /// Those that are not open.
    areas: BTreeMap<AreaIndex, Boundary>,
    fallback: FallbackWorkers,
    /// That of the last evaluation.
    slot: Slot,
}

fn is_active_in_role(workers: &WorkerTable, worker: WorkerIndex, role: Role) -> bool {
    (workers.get(worker)).is_some_and(|state| state.role == role && state.is_active())
}

fn is_usable_in_role(workers: &WorkerTable, worker: WorkerIndex, role: Role) -> bool {
    is_active_in_role(workers, worker, role) && workers[worker].can_serve_fetches()
}

/// Returns the areas that contain exactly one of `ends`.
fn iter_crossed_areas(
    ends: [WorkerIndex; 2],
    workers: &WorkerTable,
) -> impl Iterator<Item = AreaIndex> + use<> {
    let [first, second] = ends
        .map(|worker| workers[worker].location)
        .map(LocationIndex::get_areas);
    (first.into_iter().zip(second))
        .filter(|(first, second)| first != second)
        .flat_map(|(first, second)| [first, second])
}

/// Returns a probe across the boundary of `area`, in either direction.
fn select_area_probe(
    area: AreaIndex,
    workers: &WorkerTable,
    random: &mut impl Rng,
) -> Option<HealthAction> {
    let member = (workers
        .iter_area(area)
        .filter(|&worker| workers[worker].is_active()))
    .choose(random)?;
    let peer = draw_worker(workers, random, |worker| {
        workers.is_healthy(worker) && !workers[worker].location.get_areas().contains(&area)
    })?;
    let end = [FetchEnd::Source, FetchEnd::Reader][random.random_range(0..2)];
    Some(create_probe(member, end, peer))
}

impl Reachability {
    /// Call it when `worker` recovers or leaves the fleet.
    pub(super) fn remove_worker(&mut self, worker: WorkerIndex) {
        self.fallback.remove_worker(worker);
    }

    /// `ends` are the source and the reader.
    pub(super) fn record_fetch(
        &mut self,
        slot: Slot,
        ends: [WorkerIndex; 2],
        outcome: FetchOutcome,
        workers: &WorkerTable,
    ) {
        if (0..2).all(|end| {
            self.fallback
                .is_unrestricted(workers, ends[end], HANDOFF_ROLES[end])
        }) {
            let [deployment, reader_deployment] = ends.map(|worker| workers[worker].deployment);
            if deployment == reader_deployment {
                (self.handoffs.entry(deployment).or_default()).record_fetch(slot, ends, outcome);
            }
        } else {
            self.fallback.record_fetch(slot, ends, outcome, workers);
        }
        if ends.iter().all(|&worker| workers[worker].is_active()) {
            for area in iter_crossed_areas(ends, workers) {
                if outcome == FetchOutcome::Failed || self.areas.contains_key(&area) {
                    self.areas
                        .entry(area)
                        .or_default()
                        .record_fetch(slot, outcome);
                }
            }
        }
    }

    pub(super) fn start_slot(&mut self, slot: Slot, workers: &mut WorkerTable) {
        self.slot = slot;
        self.fallback.remove_expired(slot, workers);
    }

    /// Updates the verdicts. Probes of random pairs tell a partition from a few broken pairs, and show
    /// its end while no request crosses it.
    pub(super) fn evaluate_boundaries(
        &mut self,
        workers: &WorkerTable,
        random: &mut impl Rng,
        actions: &mut Vec<HealthAction>,
    ) {
        for (&deployment, handoffs) in &mut self.handoffs {
            actions.extend(handoffs.evaluate_slot(self.slot, deployment, workers, random));
        }
        self.areas.retain(|&area, boundary| {
            if boundary.evaluate_slot(self.slot) {
                let is_cut = boundary.state == BoundaryState::Cut;
                actions.push(HealthAction::SetAreaCut { area, is_cut });
            }
            if boundary.is_failing || boundary.state == BoundaryState::Cut {
                actions.extend(select_area_probe(area, workers, random));
            }
            boundary.state != BoundaryState::Open
        });
    }

    /// Looks for a handoff that still works for a degraded `worker` whose fetches fail, or confirms the
    /// known one. Its side of a partition is most likely to hold the other degraded workers.
    pub(super) fn select_fallback_probe(
        &self,
        worker: WorkerIndex,
        workers: &WorkerTable,
        random: &mut impl Rng,
    ) -> Option<HealthAction> {
        let end = (0..2).find(|&end| is_active_in_role(workers, worker, HANDOFF_ROLES[end]))?;
        let [source, reader] = self.fallback.find_working_pair(worker).or_else(|| {
            let mut ends = [worker; 2];
            ends[1 - end] = (workers.iter_degraded().map(|entry| entry.0))
                .filter(|&other| is_active_in_role(workers, other, HANDOFF_ROLES[1 - end]))
                .choose(random)?;
            Some(ends)
        })?;
        Some(HealthAction::Probe { reader, source })
    }

    /// Returns whether the unusable `worker` serves a gateway that reaches no other.
    pub(super) fn is_fallback(&self, worker: WorkerIndex) -> bool {
        self.fallback.is_enabled(worker)
    }

    /// Returns whether nearly all fetches fail on some link between `ends`.
    pub(super) fn has_failing_link(&self, ends: [WorkerIndex; 2], workers: &WorkerTable) -> bool {
        iter_crossed_areas(ends, workers).any(|area| {
            self.areas
                .get(&area)
                .is_some_and(|boundary| boundary.is_failing)
        })
    }

    /// Returns whether nearly all fetches of the decode workers of `deployment` from its prefill workers fail.
    pub fn is_deployment_partitioned(&self, deployment: DeploymentIndex) -> bool {
        (self.handoffs.get(&deployment))
            .is_some_and(|handoffs| handoffs.boundary.state == BoundaryState::Cut)
    }

    /// Returns whether that holds for any deployment.
    pub fn are_pools_partitioned(&self) -> bool {
        (self.handoffs.keys()).any(|&deployment| self.is_deployment_partitioned(deployment))
    }

    /// Returns the workers that the plan for `request` from `gateway` must not use. If that gateway
    /// reaches only unusable workers, this enables them for it.
    pub fn exclude_workers(
        &mut self,
        gateway: NodeId,
        request: &PlanRequest,
        deployment: DeploymentIndex,
        workers: &mut WorkerTable,
    ) -> ExcludedWorkers {
        let mut excluded = ExcludedWorkers::from_iter(
            self.fallback
                .select_workers(self.slot, request, deployment, workers),
        );
        if let Some(handoffs) = self.handoffs.get(&deployment)
            && handoffs.boundary.state >= BoundaryState::PartlyCut
            && !request.chain.is_empty()
        {
            excluded
                .by_partition
                .extend(handoffs.graph.list_excluded_workers(request, deployment));
        }
        excluded.by_gateway = self.gateways.get_exclusion_times(gateway);
        excluded
    }
}
