//! Every gateway's state, the other schedulers as gateways see them, and the permits with which
//! overloaded gateways leave their load balancer. See `journal/gateway-withdrawal.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kvfleet_protocol::{
    GatewayReport, Location, Message, NetworkCommand, NodeId, NodeInfo, SchedulerContact, Timestamp,
};

use super::departures::{DEPARTURE_RETENTION, can_be_successor};
use super::open_requests::OpenRequests;
use crate::status::{GatewayCondition, GatewayStatus, PeerSchedulerStatus, SchedulerCondition};

/// A gateway that has sent no report for this long is silent.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// At most one in this many gateways, rounded up, may be out of the load balancer for overload.
const WITHDRAWAL_DIVISOR: usize = 3;
/// Beyond this number, the gateway that left first is forgotten.
const MAX_GATEWAY_COUNT: usize = 1000;
/// The open requests of a lost gateway count as failed unless other gateways resume them within this time.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(5);

struct Gateway {
    name: String,
    location: Location,
    incarnation: u64,
    is_connected: bool,
    /// The first connection from its address.
    first_seen_at: Timestamp,
    last_seen_at: Timestamp,
    /// The latest one of the latest connection.
    report: Option<GatewayReport>,
    has_permit: bool,
    open_requests: OpenRequests,
    /// Those that have counted as failed since it disconnected.
    lost_request_count: u64,
}

/// The open requests of a gateway that has disconnected, while other gateways can resume them.
struct Interruption {
    gateway: NodeId,
    incarnation: u64,
    open_requests: OpenRequests,
    ends_at: Timestamp,
}

impl Gateway {
    fn get_current_report(&self, now: Timestamp) -> Option<&GatewayReport> {
        let is_current = self.is_connected && now - self.last_seen_at < REPORT_TIMEOUT;
        self.report.as_ref().filter(|_| is_current)
    }

    fn get_condition(&self, now: Timestamp) -> GatewayCondition {
        match (self.get_current_report(now), &self.report) {
            (None, _) if self.is_connected => GatewayCondition::Silent,
            (None, Some(last)) if last.is_draining => GatewayCondition::Stopped,
            (None, _) => GatewayCondition::Lost,
            (Some(report), _) if report.is_draining => GatewayCondition::Draining,
            (Some(report), _) if !report.is_ready => GatewayCondition::Unready,
            (Some(report), _) if report.is_withdrawn => GatewayCondition::Withdrawn,
            (Some(report), _) if report.is_overloaded => GatewayCondition::Overloaded,
            (Some(_), _) => GatewayCondition::Active,
        }
    }
}

#[derive(Default)]
pub(crate) struct GatewayMonitor {
    gateways: BTreeMap<NodeId, Gateway>,
    /// The oldest first.
    interruptions: VecDeque<Interruption>,
    /// By the address in the gateways' lists: each scheduler's name and when it was last reached.
    scheduler_contacts: BTreeMap<String, (String, Timestamp)>,
}

impl GatewayMonitor {
    pub fn record_connection(&mut self, now: Timestamp, peer: &NodeInfo) {
        // The same process reports the outcomes of its requests itself.
        (self.interruptions)
            .retain(|entry| (entry.gateway, entry.incarnation) != (peer.id, peer.incarnation));
        // A gateway at its previous address replaces only that entry, because names need not be unique.
        let first_seen_at = (self.gateways.get(&peer.id))
            .filter(|known| known.name == peer.name && !self.has_successor(peer.id))
            .map(|known| known.first_seen_at);
        self.gateways.retain(|_, gateway| {
            let is_replaced = first_seen_at.is_none() && gateway.name == peer.name;
            gateway.is_connected || !is_replaced && now - gateway.last_seen_at < DEPARTURE_RETENTION
        });
        let departed = self
            .gateways
            .iter()
            .filter(|(_, gateway)| !gateway.is_connected);
        if let Some((&id, _)) = departed.min_by_key(|(_, gateway)| gateway.last_seen_at)
            && self.gateways.len() >= MAX_GATEWAY_COUNT
        {
            self.gateways.remove(&id);
        }
        let gateway = Gateway {
            name: peer.name.clone(),
            location: peer.location.clone(),
            incarnation: peer.incarnation,
            is_connected: true,
            first_seen_at: first_seen_at.unwrap_or(now),
            last_seen_at: now,
            report: None,
            has_permit: false,
            open_requests: OpenRequests::default(),
            lost_request_count: 0,
        };
        self.gateways.insert(peer.id, gateway);
    }

    pub fn record_disconnection(&mut self, now: Timestamp, peer: NodeId) {
        let Some(gateway) = (self.gateways.get_mut(&peer)).filter(|gateway| gateway.is_connected)
        else {
            return;
        };
        gateway.is_connected = false;
        let open_requests = std::mem::take(&mut gateway.open_requests);
        if open_requests.count > 0 {
            self.interruptions.push_back(Interruption {
                gateway: peer,
                incarnation: gateway.incarnation,
                open_requests,
                ends_at: now + RESUMPTION_TIMEOUT,
            });
        }
        // The gateway may have returned at another address before this connection timed out.
        if self.has_successor(peer) {
            self.gateways.remove(&peer);
        }
    }

    /// A client can give up on a silent gateway before its connection to this scheduler closes.
    fn record_resumptions(&mut self, now: Timestamp, mut resumed_count: u64) {
        let silent = (self.gateways.values_mut())
            .filter(|gateway| gateway.get_current_report(now).is_none())
            .map(|gateway| &mut gateway.open_requests);
        let lost = (self.interruptions.iter_mut()).map(|entry| &mut entry.open_requests);
        for requests in lost.chain(silent) {
            resumed_count -= requests.match_resumptions(resumed_count);
        }
    }

    /// Returns the number of requests of one lost gateway whose [`RESUMPTION_TIMEOUT`] has passed.
    pub fn poll_lost_requests(&mut self, now: Timestamp) -> Option<u64> {
        let entry = self
            .interruptions
            .pop_front_if(|entry| entry.ends_at <= now)?;
        let lost_count = entry.open_requests.estimate_lost_count();
        if let Some(gateway) = self.gateways.get_mut(&entry.gateway)
            && gateway.incarnation == entry.incarnation
        {
            gateway.lost_request_count = lost_count;
        }
        Some(lost_count)
    }

    /// Returns whether a connected gateway can be the known gateway `peer` at another address.
    fn has_successor(&self, peer: NodeId) -> bool {
        let absent = &self.gateways[&peer];
        self.gateways.iter().any(|(&id, other)| {
            id != peer
                && other.is_connected
                && other.name == absent.name
                && can_be_successor(other.first_seen_at, absent.last_seen_at)
        })
    }

    pub fn has_current_report(&self, now: Timestamp) -> bool {
        (self.gateways.values()).any(|gateway| gateway.get_current_report(now).is_some())
    }

    /// Returns the previous report on this connection.
    pub fn record_report(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        report: &GatewayReport,
        outputs: &mut VecDeque<NetworkCommand>,
    ) -> Option<GatewayReport> {
        let gateway = self.gateways.get_mut(&peer)?;
        gateway.last_seen_at = now;
        (gateway.open_requests).record_report(gateway.report.as_ref(), report);
        let previous = gateway.report.replace(report.clone());
        if let Some(previous) = &previous
            && report.resumed_count > previous.resumed_count
        {
            self.record_resumptions(now, report.resumed_count - previous.resumed_count);
        }
        for listed in &report.other_schedulers {
            if let Some(contact) = &listed.contact {
                self.scheduler_contacts
                    .insert(listed.address.clone(), (contact.name.clone(), now));
            }
        }
        self.scheduler_contacts
            .retain(|_, (_, seen_at)| now - *seen_at < DEPARTURE_RETENTION);
        self.update_permits(now, outputs);
        previous
    }

    /// Overloaded gateways may leave only while they are a small minority. Otherwise the load is
    /// too high for all of them, and leaving would raise it further for the rest.
    fn update_permits(&mut self, now: Timestamp, outputs: &mut VecDeque<NetworkCommand>) {
        let (mut total_count, mut impaired_count) = (0_usize, 0);
        for gateway in self.gateways.values() {
            if let Some(report) = gateway
                .get_current_report(now)
                .filter(|report| !report.is_draining)
            {
                total_count += 1;
                impaired_count += usize::from(report.is_overloaded || !report.is_ready);
            }
        }
        let is_minority = impaired_count < total_count
            && impaired_count <= total_count.div_ceil(WITHDRAWAL_DIVISOR);
        for (&id, gateway) in &mut self.gateways {
            let is_granted = is_minority
                && gateway
                    .get_current_report(now)
                    .is_some_and(|report| report.is_overloaded);
            if std::mem::replace(&mut gateway.has_permit, is_granted) != is_granted {
                outputs.push_back(NetworkCommand::Send(
                    id,
                    Message::WithdrawalPermit { is_granted },
                ));
            }
        }
    }

    pub fn iter_connected(&self) -> impl Iterator<Item = (NodeId, &str)> {
        let connected = self
            .gateways
            .iter()
            .filter(|(_, gateway)| gateway.is_connected);
        connected.map(|(&id, gateway)| (id, gateway.name.as_str()))
    }

    /// Returns, by address, each other scheduler that a gateway reaches, with that gateway.
    pub fn find_scheduler_routes(
        &self,
        now: Timestamp,
    ) -> BTreeMap<&str, (NodeId, &SchedulerContact)> {
        let mut routes = BTreeMap::new();
        for (&id, gateway) in &self.gateways {
            for listed in gateway
                .get_current_report(now)
                .into_iter()
                .flat_map(|report| &report.other_schedulers)
            {
                routes.extend(
                    listed
                        .contact
                        .as_ref()
                        .map(|contact| (listed.address.as_str(), (id, contact))),
                );
            }
        }
        routes
    }

    pub fn list_gateways(&self, now: Timestamp) -> Vec<GatewayStatus> {
        let describe_gateway = |(id, gateway): (&NodeId, &Gateway)| {
            let current = gateway.get_current_report(now);
            let mut outcomes = (gateway.report.as_ref())
                .map(|report| report.outcomes.clone())
                .unwrap_or_default();
            outcomes.failed_count =
                (outcomes.failed_count).saturating_add(gateway.lost_request_count);
            GatewayStatus {
                name: gateway.name.clone(),
                location: gateway.location.clone(),
                address: id.to_address(),
                condition: gateway.get_condition(now),
                absent_seconds: current
                    .is_none()
                    .then(|| (now - gateway.last_seen_at).as_secs_f64()),
                active_request_count: current.map(|report| report.active_request_count),
                connected_worker_count: current.map(|report| report.connected_worker_count),
                outcomes,
            }
        };
        self.gateways.iter().map(describe_gateway).collect()
    }

    pub fn list_schedulers(&self, now: Timestamp) -> Vec<PeerSchedulerStatus> {
        let gateways = || self.gateways.values();
        let mut reports: Vec<_> = gateways()
            .filter_map(|gateway| gateway.get_current_report(now))
            .collect();
        let has_observer = !reports.is_empty();
        if !has_observer {
            let latest = gateways().max_by_key(|gateway| gateway.last_seen_at);
            reports.extend(latest.and_then(|gateway| gateway.report.as_ref()));
        }
        let routes = self.find_scheduler_routes(now);
        let mut statuses = Vec::<PeerSchedulerStatus>::new();
        for listed in reports.iter().flat_map(|report| &report.other_schedulers) {
            let address = &listed.address;
            if statuses.iter().any(|status| status.address == *address) {
                continue;
            }
            let heartbeat = routes
                .get(address.as_str())
                .map(|(_, contact)| contact.heartbeat);
            let last_contact = self.scheduler_contacts.get(address);
            statuses.push(PeerSchedulerStatus {
                name: last_contact.map_or(address, |(name, _)| name).clone(),
                address: address.clone(),
                condition: match heartbeat {
                    Some(heartbeat) => SchedulerCondition::from_flags(
                        heartbeat.is_ready,
                        heartbeat.is_index_complete,
                    ),
                    None if has_observer => SchedulerCondition::Lost,
                    None => SchedulerCondition::Unknown,
                },
                absent_seconds: last_contact
                    .filter(|_| heartbeat.is_none())
                    .map(|&(_, seen_at)| (now - seen_at).as_secs_f64()),
                active_worker_count: heartbeat.map(|heartbeat| heartbeat.active_worker_count),
            });
        }
        statuses
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use kvfleet_protocol::Role;

    use super::*;

    #[test]
    fn overloaded_gateways_have_permits_only_while_they_are_a_small_minority() {
        for (gateway_count, expected_limit) in [(1, 0), (2, 1), (3, 1), (4, 2), (8, 3)] {
            let (mut monitor, mut outputs) = (GatewayMonitor::default(), VecDeque::new());
            let ids: Vec<NodeId> = (0..gateway_count)
                .map(|port| SocketAddr::from(([127, 0, 0, 1], port)).into())
                .collect();
            let mut report = GatewayReport {
                is_ready: true,
                ..GatewayReport::default()
            };
            for &id in &ids {
                let peer = NodeInfo {
                    id,
                    role: Role::Gateway,
                    name: id.to_string(),
                    incarnation: 0,
                    location: Default::default(),
                    deployment: Default::default(),
                };
                monitor.record_connection(Timestamp::ZERO, &peer);
                monitor.record_report(Timestamp::ZERO, id, &report, &mut outputs);
            }
            report.is_overloaded = true;
            let mut permits = BTreeMap::new();
            for (overloaded_count, &id) in (1..).zip(&ids) {
                monitor.record_report(Timestamp::ZERO, id, &report, &mut outputs);
                for command in outputs.drain(..) {
                    if let NetworkCommand::Send(id, Message::WithdrawalPermit { is_granted }) =
                        command
                    {
                        permits.insert(id, is_granted);
                    }
                }
                let permit_count = permits.values().filter(|&&is_granted| is_granted).count();
                let expected = if overloaded_count <= expected_limit {
                    overloaded_count
                } else {
                    0
                };
                assert_eq!(
                    permit_count, expected,
                    "{overloaded_count} of {gateway_count}"
                );
            }
        }
    }
}
