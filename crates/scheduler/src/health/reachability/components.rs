//! The connected components of the graph of working handoffs, in a fleet whose network is split.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use kvfleet_model::mix;
use kvfleet_protocol::{NodeId, PlanRequest, Role};
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::health::evidence::{MAX_SLOT_COUNT, Slot};
use crate::workers::WorkerTable;
use crate::{DeploymentIndex, WorkerIndex};

#[derive(Default)]
pub struct HandoffGraph {
    /// The slot of the last fetch between a prefill and a decode worker, and whether it succeeded.
    edges: BTreeMap<[WorkerIndex; 2], (Slot, bool)>,
    /// Each worker that has an edge, with its component (`None` if all of its edges failed), role and deployment.
    components: Vec<(NodeId, Option<usize>, Role, DeploymentIndex)>,
}

/// The find operation of a disjoint-set forest, with path halving.
fn find_root(parents: &mut [usize], mut index: usize) -> usize {
    while parents[index] != index {
        parents[index] = parents[parents[index]];
        index = parents[index];
    }
    index
}

impl HandoffGraph {
    pub fn record_fetch(&mut self, slot: Slot, ends: [WorkerIndex; 2], is_success: bool) {
        self.edges.insert(ends, (slot, is_success));
    }

    /// Removes expired edges, and those of workers that no plan can use.
    pub fn remove_obsolete_edges(&mut self, slot: Slot, workers: &WorkerTable) {
        let is_usable = |worker, role| {
            (workers.get(worker))
                .is_some_and(|state| state.role == role && state.can_take_attempts())
        };
        self.edges.retain(|&[source, reader], edge| {
            edge.0 + MAX_SLOT_COUNT > slot
                && is_usable(source, Role::Prefill)
                && is_usable(reader, Role::Decode)
        });
    }

    /// Call it after [`Self::remove_obsolete_edges`].
    pub fn update_components(&mut self, workers: &WorkerTable) {
        let limit = (self.edges.keys().flatten().max()).map_or(0, |&last| last as usize + 1);
        let mut parents = Vec::from_iter(0..limit);
        let mut has_success = vec![None; limit];
        for (ends, &(_, is_success)) in &self.edges {
            let ends = ends.map(|worker| worker as usize);
            for end in ends {
                *has_success[end].get_or_insert(false) |= is_success;
            }
            if is_success {
                let [first, second] = ends.map(|end| find_root(&mut parents, end));
                parents[first] = second;
            }
        }
        self.components = Vec::from_iter((0..limit).filter_map(|index| {
            let component = has_success[index]?.then(|| find_root(&mut parents, index));
            let state = &workers[index as WorkerIndex];
            Some((state.id, component, state.role, state.deployment))
        }));
    }

    /// Returns the components that have a prefill and a decode worker that pass `is_usable`.
    fn find_usable_components(
        &self,
        deployment: DeploymentIndex,
        is_usable: impl Fn(NodeId) -> bool,
    ) -> FxHashSet<usize> {
        let [prefill, decode] = [Role::Prefill, Role::Decode].map(|role| {
            (self.components.iter())
                .filter(|entry| entry.2 == role && entry.3 == deployment && is_usable(entry.0))
                .filter_map(|entry| entry.1)
                .collect::<FxHashSet<_>>()
        });
        &prefill & &decode
    }

    /// Selects a component for `request`, in proportion to its size, and returns the workers that are
    /// known to lie outside it. Requests about one document get the same component, which has its
    /// blocks. A retry draws again, because that component may be full.
    ///
    /// The gateway must reach both roles in the component. Without such a component, the graph knows
    /// no pair for this gateway, so it excludes nothing.
    pub fn list_excluded_workers(
        &self,
        request: &PlanRequest,
        deployment: DeploymentIndex,
    ) -> Vec<NodeId> {
        // A block past any short common prefix, whose index seldom changes as the prompt grows.
        let key = request.chain[request.chain.len().next_power_of_two() / 4];
        let seed = key.to_head_fingerprint() ^ mix(request.attempt.number.into());
        let compute_hash = |id| mix(seed ^ FxBuildHasher.hash_one(id));
        // Gateways send `excluded_workers` sorted.
        let is_reachable = |id| request.excluded_workers.binary_search(&id).is_err();
        let mut usable = self.find_usable_components(deployment, |id| {
            is_reachable(id) && !request.busy_workers.contains(&id)
        });
        if usable.is_empty() {
            usable = self.find_usable_components(deployment, is_reachable);
        }
        let candidates = (self.components.iter())
            .filter(|entry| entry.1.is_some_and(|component| usable.contains(&component)));
        let Some(selected) = candidates.max_by_key(|entry| compute_hash(entry.0)) else {
            return Vec::new();
        };
        let excluded = self.components.iter().filter(|entry| entry.1 != selected.1);
        excluded.map(|entry| entry.0).collect()
    }
}
