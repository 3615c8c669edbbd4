//! Decides when intact schedulers may ask for a confirmation of the roster.

use std::collections::BTreeSet;

use kvfleet_protocol::Role;

use super::Cluster;
use crate::NodeIndex;
use crate::node::Process;

#[derive(Default)]
pub(super) struct SchedulerRestarts {
    /// The processes that have accepted deletions at some time, as nodes and incarnations.
    recovered_processes: BTreeSet<(NodeIndex, u32)>,
    /// The schedulers that have started since all last had recovered with a confirmed roster.
    restarted_nodes: BTreeSet<NodeIndex>,
    max_unlisted_count: usize,
}

impl SchedulerRestarts {
    /// Returns whether the restarts of a majority have overlapped, and may be unconfirmed.
    pub fn check_majority(&mut self, cluster: &Cluster) -> bool {
        let schedulers = cluster.setup.scenario.topology.get_nodes(Role::Scheduler);
        let mut is_settled = true;
        for node in schedulers.clone() {
            let host = cluster.get_node(node);
            let Some(Process::Scheduler(scheduler)) = &host.process else {
                is_settled = false;
                continue;
            };
            let status = scheduler.get_deletions().get_status();
            if !self.recovered_processes.contains(&(node, host.incarnation)) {
                self.restarted_nodes.insert(node);
                is_settled = false;
            }
            if status.obstacle.is_none() {
                self.recovered_processes.insert((node, host.incarnation));
            }
            is_settled &= !status.is_roster_unconfirmed;
        }
        if is_settled {
            self.restarted_nodes.clear();
        }
        self.max_unlisted_count = (self.max_unlisted_count).max(cluster.unlisted_schedulers.len());
        2 * self.restarted_nodes.len() > schedulers.len() - self.max_unlisted_count
    }
}
