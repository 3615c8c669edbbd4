//! The deployments that have workers.

use std::ops::Index;

use kvfleet_protocol::{Deployment, DeploymentId};
use slab::Slab;

use crate::DeploymentIndex;

pub struct DeploymentEntry {
    pub deployment: Deployment,
    pub id: DeploymentId,
    /// `name@version`.
    pub label: String,
    /// Suspended workers count.
    pub worker_count: u32,
    /// The lowest `worker_count` since it last rose by two. One worker may only have restarted.
    min_worker_count: u32,
    /// It has gained two workers, and lost none since.
    is_growing: bool,
    /// The two latest starts of its workers' processes, in ascending order. Seconds on the scheduler's
    /// clock, and negative before its start.
    latest_starts: [f64; 2],
    /// The earlier of `latest_starts`, when it was last growing. To a restarted scheduler every deployment
    /// is growing, so only the workers' ages show the direction of a rollout.
    pub grown_at: f64,
}

/// Index 0 is the deployment of the scheduler's own config, which stays even without workers.
pub struct DeploymentTable {
    entries: Slab<DeploymentEntry>,
}

impl Index<DeploymentIndex> for DeploymentTable {
    type Output = DeploymentEntry;

    fn index(&self, index: DeploymentIndex) -> &DeploymentEntry {
        &self.entries[index as usize]
    }
}

impl DeploymentTable {
    pub fn new(own_deployment: &Deployment) -> Self {
        let mut table = Self {
            entries: Slab::new(),
        };
        table.insert(own_deployment);
        table
    }

    pub fn insert(&mut self, deployment: &Deployment) -> DeploymentIndex {
        self.entries.insert(DeploymentEntry {
            deployment: deployment.clone(),
            id: deployment.get_id(),
            label: deployment.to_string(),
            worker_count: 0,
            min_worker_count: 0,
            is_growing: false,
            latest_starts: [f64::MIN; 2],
            grown_at: f64::MIN,
        }) as DeploymentIndex
    }

    pub fn add_worker(&mut self, index: DeploymentIndex) {
        let entry = &mut self.entries[index as usize];
        entry.worker_count += 1;
        if entry.worker_count > entry.min_worker_count + 1 {
            (entry.is_growing, entry.min_worker_count) = (true, entry.worker_count);
        }
    }

    /// Call it once for each worker, after [`Self::add_worker`].
    pub fn record_worker_start(&mut self, index: DeploymentIndex, start_seconds: f64) {
        let entry = &mut self.entries[index as usize];
        let [earlier, later] = entry.latest_starts;
        entry.latest_starts = [
            start_seconds.clamp(earlier, later),
            later.max(start_seconds),
        ];
        if entry.is_growing {
            entry.grown_at = entry.latest_starts[0];
        }
    }

    /// `deployment` has the id of the entry. Returns whether its targets have changed.
    pub fn replace_settings(&mut self, index: DeploymentIndex, deployment: &Deployment) -> bool {
        let current = &mut self.entries[index as usize].deployment;
        std::mem::replace(current, deployment.clone()).targets != deployment.targets
    }

    pub fn remove_worker(&mut self, index: DeploymentIndex) {
        let entry = &mut self.entries[index as usize];
        entry.worker_count -= 1;
        entry.is_growing = false;
        entry.min_worker_count = entry.min_worker_count.min(entry.worker_count);
        if entry.worker_count == 0 && index != 0 {
            self.entries.remove(index as usize);
        }
    }

    pub fn find_index(&self, id: DeploymentId) -> Option<DeploymentIndex> {
        self.iter()
            .find(|entry| entry.1.id == id)
            .map(|entry| entry.0)
    }

    pub fn find_deployment(&self, id: DeploymentId) -> Option<&Deployment> {
        Some(&self[self.find_index(id)?].deployment)
    }

    /// Assumes the size of index 0 for a deployment that has left.
    pub fn get_block_tokens(&self, id: Option<DeploymentId>) -> u32 {
        self[id.and_then(|id| self.find_index(id)).unwrap_or(0)]
            .deployment
            .block_tokens
    }

    pub fn iter(&self) -> impl Iterator<Item = (DeploymentIndex, &DeploymentEntry)> {
        self.entries
            .iter()
            .map(|(index, entry)| (index as DeploymentIndex, entry))
    }
}
