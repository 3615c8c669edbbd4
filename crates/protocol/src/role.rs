//! A worker's role, and how an elastic worker changes it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Role;

/// A worker's own account of its role.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoleStatus {
    /// `Auto` until a new elastic worker is assigned a role. During a switch it is the old role.
    pub role: Role,
    /// The worker accepts proposals.
    pub is_elastic: bool,
    /// The number of proposals that this process has accepted.
    pub epoch: u64,
    /// What is left of the minimum time in the role.
    pub accepts_after: Duration,
    pub switch: Option<RoleSwitch>,
}

impl RoleStatus {
    /// Returns the status of a worker that keeps `role`.
    pub fn from_fixed_role(role: Role) -> Self {
        Self {
            role,
            is_elastic: false,
            epoch: 0,
            accepts_after: Duration::ZERO,
            switch: None,
        }
    }

    pub fn can_take_work(&self) -> bool {
        self.role != Role::Auto && self.switch.is_none()
    }
}

/// A switch in progress. The worker takes no work, and serves and keeps its blocks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoleSwitch {
    pub target: Role,
    /// Its requests have ended, and the engine is changing its role.
    pub is_empty: bool,
    /// That of the proposal.
    pub reason: String,
}

/// A scheduler's claim to decide on roles, the strongest first. Rank decides between equal claims.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RoleAuthority {
    /// It plans most requests, so it knows the demand.
    Planning,
    #[default]
    Standby,
    /// It is starting, or reaches no worker of one role.
    #[serde(other)]
    Unready,
}

/// A worker accepts a proposal only from the reachable scheduler with the first [`RoleAuthority`], for its current
/// epoch and after the minimum time in its role. While it still empties itself for a switch, a proposal of
/// its present role cancels the switch, and one with `is_pool_empty` shortens it. Its reports are the only reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoleProposal {
    /// As last reported.
    pub epoch: u64,
    /// `Prefill` or `Decode`.
    pub role: Role,
    /// A decode worker lets its sequences finish for this long, then moves the rest to other workers.
    pub migrate_after: Duration,
    /// The pool of `role` has no worker, so the minimum time in a role does not apply, and the worker
    /// returns all its requests to their gateways at once.
    pub is_pool_empty: bool,
    /// For operators.
    pub reason: String,
}
