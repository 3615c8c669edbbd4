//! The nodes of a simulated cluster, and their names and addresses.

use std::net::SocketAddr;
use std::ops::Range;

use kvfleet_bench::FleetSize;
use kvfleet_protocol::{Location, NodeId, Role};

use crate::LocationOptions;

/// Schedulers come first, then gateways, prefill workers and decode workers.
pub type NodeIndex = usize;

pub(crate) const ROLES: [Role; 4] = [Role::Scheduler, Role::Gateway, Role::Prefill, Role::Decode];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Topology {
    pub schedulers: u32,
    pub gateways: u32,
    pub prefill_workers: u32,
    pub decode_workers: u32,
    /// The workers that may change their role: the last prefill and the first decode workers.
    pub elastic_workers: u32,
    pub locations: LocationOptions,
}

impl Topology {
    /// Returns a cluster with fixed roles on a flat network.
    pub fn new(schedulers: u32, gateways: u32, prefill_workers: u32, decode_workers: u32) -> Self {
        Self {
            schedulers,
            gateways,
            prefill_workers,
            decode_workers,
            elastic_workers: 0,
            locations: LocationOptions::default(),
        }
    }

    pub fn set_fleet(&mut self, fleet: FleetSize) {
        (self.prefill_workers, self.decode_workers) = (fleet.prefill_workers, fleet.decode_workers);
        self.elastic_workers = u32::from(fleet.is_elastic) * fleet.get_worker_count();
    }

    pub fn get_fleet(&self) -> FleetSize {
        FleetSize {
            prefill_workers: self.prefill_workers,
            decode_workers: self.decode_workers,
            is_elastic: self.elastic_workers == self.prefill_workers + self.decode_workers,
        }
    }

    /// An elastic worker is among the nodes of `Role::Auto` and of its first role.
    pub fn get_nodes(&self, role: Role) -> Range<NodeIndex> {
        let gateway_start = self.schedulers as usize;
        let prefill_start = gateway_start + self.gateways as usize;
        let decode_start = prefill_start + self.prefill_workers as usize;
        match role {
            Role::Scheduler => 0..gateway_start,
            Role::Gateway => gateway_start..prefill_start,
            Role::Prefill => prefill_start..decode_start,
            Role::Decode => decode_start..decode_start + self.decode_workers as usize,
            Role::Auto => {
                let worker_count = (self.prefill_workers + self.decode_workers).max(1);
                let start = decode_start
                    - (self.elastic_workers * self.prefill_workers / worker_count) as usize;
                start..start + self.elastic_workers as usize
            }
        }
    }

    pub fn get_workers(&self) -> Range<NodeIndex> {
        self.get_nodes(Role::Prefill).start..self.get_node_count()
    }

    pub fn get_node_count(&self) -> usize {
        self.get_nodes(Role::Decode).end
    }

    pub fn is_elastic(&self, node: NodeIndex) -> bool {
        self.get_nodes(Role::Auto).contains(&node)
    }

    /// Returns the first role of an elastic worker.
    pub fn get_role(&self, node: NodeIndex) -> Role {
        let role = ROLES
            .into_iter()
            .find(|&role| self.get_nodes(role).contains(&node));
        role.expect("the node index is below the node count")
    }

    /// Returns the argument of [`crate::select_nodes`].
    pub(crate) fn describe_nodes(&self) -> Vec<(String, Role, Location)> {
        (0..self.get_node_count())
            .map(|node| {
                (
                    self.get_name(node),
                    self.get_role(node),
                    self.get_location(node),
                )
            })
            .collect()
    }

    /// Returns a name such as `prefill-0`, or `worker-0` for an elastic worker.
    pub fn get_name(&self, node: NodeIndex) -> String {
        if self.is_elastic(node) {
            return format!("worker-{}", node - self.get_nodes(Role::Auto).start);
        }
        let role = self.get_role(node);
        format!("{}-{}", role.as_str(), node - self.get_nodes(role).start)
    }
}

/// The port carries the index. No socket is ever opened for the address.
#[inline]
pub(crate) fn to_node_id(node: NodeIndex) -> NodeId {
    SocketAddr::from(([127, 0, 0, 1], node as u16)).into()
}

#[inline]
pub(crate) fn to_node_index(id: NodeId) -> NodeIndex {
    id.to_address().port().into()
}
