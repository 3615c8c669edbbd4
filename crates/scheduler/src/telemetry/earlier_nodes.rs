//! The workers and gateways that a scheduler knew before its restart. They stay listed until they return.

use std::net::SocketAddr;
use std::time::Duration;

use kvfleet_protocol::{Location, NodeInfo, Role};
use serde::{Deserialize, Serialize};

use super::departures::DEPARTURE_RETENTION;
use crate::status::{GatewayCondition, GatewayStatus, WorkerCondition, WorkerStatus};

/// A node that was present before the restart is listed as lost if it has not connected after this time.
pub(super) const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(3);

/// What a scheduler saves about a worker or gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    name: String,
    address: SocketAddr,
    location: Location,
    role: Role,
    /// Empty for a gateway.
    deployment: String,
    /// It has begun to drain, so its absence is no fault.
    is_stopping: bool,
    /// In seconds since the Unix epoch. `None` while the node is present.
    last_seen_at: Option<u64>,
}

fn compute_last_seen_time(unix_time: Duration, absent_seconds: Option<f64>) -> Option<u64> {
    // The rounding keeps the result constant while the node is absent.
    Some((unix_time.as_secs_f64() - absent_seconds?).round() as u64)
}

impl NodeRecord {
    pub(crate) fn from_worker(unix_time: Duration, status: &WorkerStatus) -> Self {
        Self {
            name: status.name.to_string(),
            address: status.address,
            location: status.location.clone(),
            role: status.role,
            deployment: status.deployment.clone(),
            is_stopping: matches!(
                status.condition,
                WorkerCondition::Draining | WorkerCondition::Stopped
            ),
            last_seen_at: compute_last_seen_time(unix_time, status.absent_seconds),
        }
    }

    pub(crate) fn from_gateway(unix_time: Duration, status: &GatewayStatus) -> Self {
        Self {
            name: status.name.clone(),
            address: status.address,
            location: status.location.clone(),
            role: Role::Gateway,
            deployment: String::new(),
            is_stopping: matches!(
                status.condition,
                GatewayCondition::Draining | GatewayCondition::Stopped
            ),
            last_seen_at: compute_last_seen_time(unix_time, status.absent_seconds),
        }
    }
}

#[derive(Default)]
pub(crate) struct EarlierNodes {
    /// Each with whether it has returned. Those stay, so that their reconnections replace no other record.
    records: Vec<(NodeRecord, bool)>,
    /// The Unix time of the scheduler's start.
    started_at: Duration,
}

impl EarlierNodes {
    pub fn new(started_at: Duration, records: Vec<NodeRecord>) -> Self {
        Self {
            records: records.into_iter().map(|record| (record, false)).collect(),
            started_at,
        }
    }

    /// A node can return under its name at another address, or the other way round. With both it
    /// replaces only that record, because names need not be unique. A worker whose label is among
    /// `retained_labels` returns only under its name.
    pub fn record_connection(&mut self, peer: &NodeInfo, retained_labels: &[String]) {
        let get_similarity = |record: &NodeRecord| {
            let has_same_kind =
                record.role == peer.role || record.role.is_worker() && peer.role.is_worker();
            let has_same_name = has_same_kind && record.name == peer.name;
            let can_match = has_same_name || !retained_labels.contains(&record.deployment);
            (
                has_same_name,
                has_same_kind && can_match && record.address == peer.id.to_address(),
            )
        };
        let best = (self.records.iter())
            .map(|(record, _)| get_similarity(record))
            .max();
        for (record, has_returned) in &mut self.records {
            *has_returned |= best != Some((false, false)) && Some(get_similarity(record)) == best;
        }
    }

    /// Returns whether a node that was present before the restart may still be about to connect.
    pub fn is_awaiting_nodes(&self, unix_time: Duration) -> bool {
        unix_time < self.started_at + RECONNECTION_TIMEOUT
            && (self.records.iter())
                .any(|(record, has_returned)| record.last_seen_at.is_none() && !has_returned)
    }

    /// Yields the nodes that have not returned, each with the seconds since it was seen. One that left
    /// while no process of this scheduler ran counts from the start.
    fn iter_absent(&self, unix_time: Duration) -> impl Iterator<Item = (&NodeRecord, f64)> {
        let is_awaiting_nodes = self.is_awaiting_nodes(unix_time);
        let absent = self
            .records
            .iter()
            .filter(|(_, has_returned)| !has_returned);
        absent.filter_map(move |(record, _)| {
            let last_seen_at = match record.last_seen_at {
                Some(seconds) => Duration::from_secs(seconds),
                None if is_awaiting_nodes => return None,
                None => self.started_at,
            };
            let absence = unix_time.saturating_sub(last_seen_at);
            (absence < DEPARTURE_RETENTION).then_some((record, absence.as_secs_f64()))
        })
    }

    pub fn iter_workers(&self, unix_time: Duration) -> impl Iterator<Item = WorkerStatus> {
        let workers = (self.iter_absent(unix_time)).filter(|(record, _)| record.role.is_worker());
        workers.map(|(record, absent_seconds)| WorkerStatus {
            name: record.name.as_str().into(),
            address: record.address,
            location: record.location.clone(),
            role: record.role,
            deployment: record.deployment.clone(),
            next_role: None,
            condition: match record.is_stopping {
                true => WorkerCondition::Stopped,
                false => WorkerCondition::Lost,
            },
            degradation: None,
            is_excluded: true,
            absent_seconds: Some(absent_seconds),
            report_age_seconds: 0.0,
            usage: Default::default(),
        })
    }

    /// Also counts a worker that may be about to connect.
    pub fn has_lost_worker_of(&self, unix_time: Duration, label: &str) -> bool {
        (self.records.iter()).any(|(record, has_returned)| {
            let last_seen_at = (record.last_seen_at).map_or(self.started_at, Duration::from_secs);
            record.deployment == label
                && !record.is_stopping
                && !has_returned
                && unix_time.saturating_sub(last_seen_at) < DEPARTURE_RETENTION
        })
    }

    fn has_lost_worker(&self, unix_time: Duration, location: &Location) -> bool {
        self.iter_absent(unix_time).any(|(record, _)| {
            record.role.is_worker() && !record.is_stopping && record.location.zone == location.zone
        })
    }

    /// A gateway that left while no process of this scheduler ran has probably been replaced under
    /// another name, as in an upgrade. It counts as lost only if a worker of its zone does.
    pub fn iter_gateways(&self, unix_time: Duration) -> impl Iterator<Item = GatewayStatus> {
        let gateways = self.iter_absent(unix_time).filter(move |(record, _)| {
            record.role == Role::Gateway
                && (record.last_seen_at.is_some()
                    || record.is_stopping
                    || self.has_lost_worker(unix_time, &record.location))
        });
        gateways.map(|(record, absent_seconds)| GatewayStatus {
            name: record.name.clone(),
            address: record.address,
            location: record.location.clone(),
            condition: match record.is_stopping {
                true => GatewayCondition::Stopped,
                false => GatewayCondition::Lost,
            },
            absent_seconds: Some(absent_seconds),
            active_request_count: None,
            connected_worker_count: None,
            outcomes: Default::default(),
        })
    }
}
