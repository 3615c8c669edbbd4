//! What gateways and schedulers exchange for operators and load balancers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{DeploymentId, NodeId, RequestId, SchedulerHeartbeat};

/// A gateway's state, sent to every scheduler twice a second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct GatewayReport {
    pub is_ready: bool,
    pub is_draining: bool,
    /// It has recently refused requests for causes of its own, and asks to leave its load balancer.
    pub is_overloaded: bool,
    /// Its `/health` fails because of that.
    pub is_withdrawn: bool,
    pub active_request_count: u64,
    pub connected_worker_count: u64,
    pub outcomes: OutcomeTotals,
    /// Since its start: the refusals that miss a target, by the version that should have served the request.
    pub refused_counts_by_deployment: BTreeMap<DeploymentId, u64>,
    /// Since its start: the requests that continue one whose connection was lost.
    pub resumed_count: u64,
    /// Its list of schedulers, without the receiver.
    pub other_schedulers: Vec<ListedScheduler>,
}

/// The requests that a gateway has answered since its start, whichever layer answered them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct OutcomeTotals {
    pub completed_count: u64,
    pub failed_count: u64,
    /// By `error.code`.
    pub refused_counts: BTreeMap<String, u64>,
}

impl OutcomeTotals {
    pub fn get_refused_count(&self) -> u64 {
        (self.refused_counts.values()).fold(0, |sum, &count| sum.saturating_add(count))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ListedScheduler {
    pub address: String,
    /// Absent while it is disconnected or silent.
    pub contact: Option<SchedulerContact>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SchedulerContact {
    pub id: NodeId,
    pub name: String,
    pub heartbeat: SchedulerHeartbeat,
}

/// A step of a scheduler's search for a request. Schedulers have no connections to each other, so
/// a gateway relays between them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LookupMessage {
    /// Chosen by the scheduler that searches.
    pub number: u64,
    /// Towards the gateway, the scheduler to relay to. From the gateway, the one that sent it.
    pub relay_peer: Option<NodeId>,
    pub body: LookupBody,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LookupBody {
    /// For a gateway: its own id of a request, or the caller's.
    FindRequests {
        id: String,
    },
    /// For a scheduler.
    FindDecisions {
        requests: Vec<RequestId>,
    },
    Answer {
        findings: Vec<LookupFinding>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookupFinding {
    pub request: RequestId,
    /// Sentences that continue the name of the node that sends them.
    pub text: String,
}
