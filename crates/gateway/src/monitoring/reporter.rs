//! Reports a gateway's state to the schedulers, and answers or relays their request lookups.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    DeploymentId, GatewayReport, ListedScheduler, LookupBody, LookupMessage, Message,
    NetworkCommand, NetworkEvent, NodeId, SchedulerContact, Timestamp,
};
use kvfleet_transport::Endpoint;

use super::overload::OverloadDetector;
use super::request_log::RequestLog;
use super::status::GatewayStatus;

pub(crate) const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// A scheduler that has sent no heartbeat for this long is reported as absent.
const SCHEDULER_TIMEOUT: Duration = Duration::from_secs(2);

struct SchedulerView {
    contact: SchedulerContact,
    last_heartbeat_at: Timestamp,
    permits_withdrawal: bool,
}

pub(crate) struct Reporter {
    status: Arc<GatewayStatus>,
    log: Arc<RequestLog>,
    overload: OverloadDetector,
    schedulers: BTreeMap<NodeId, SchedulerView>,
    /// The value of [`GatewayReport::refused_counts_by_deployment`].
    pub refused_counts: BTreeMap<DeploymentId, u64>,
}

impl Reporter {
    pub fn new(status: Arc<GatewayStatus>, log: Arc<RequestLog>) -> Self {
        Self {
            status,
            log,
            overload: OverloadDetector::default(),
            schedulers: BTreeMap::new(),
            refused_counts: BTreeMap::new(),
        }
    }

    pub fn observe_event(&mut self, now: Timestamp, event: &NetworkEvent, endpoint: &mut Endpoint) {
        match event {
            NetworkEvent::Connected {
                peer,
                scheduler_rank: Some(_),
            } => {
                let contact = SchedulerContact {
                    id: peer.id,
                    name: peer.name.clone(),
                    heartbeat: Default::default(),
                };
                let view = SchedulerView {
                    contact,
                    last_heartbeat_at: now,
                    permits_withdrawal: false,
                };
                self.schedulers.insert(peer.id, view);
                self.send_reports(now, endpoint);
            }
            NetworkEvent::Disconnected(peer) => {
                self.schedulers.remove(peer);
            }
            NetworkEvent::Received(peer, Message::SchedulerHeartbeat(heartbeat)) => {
                if let Some(view) = self.schedulers.get_mut(peer) {
                    (view.contact.heartbeat, view.last_heartbeat_at) = (*heartbeat, now);
                }
            }
            NetworkEvent::Received(peer, Message::WithdrawalPermit { is_granted }) => {
                if let Some(view) = self.schedulers.get_mut(peer) {
                    view.permits_withdrawal = *is_granted;
                    self.update_withdrawal(now);
                }
            }
            NetworkEvent::Received(peer, Message::Lookup(lookup)) => {
                if let Some((destination, message)) = self.handle_lookup(*peer, lookup) {
                    endpoint.execute(NetworkCommand::Send(
                        destination,
                        Message::Lookup(message.into()),
                    ));
                }
            }
            _ => {}
        }
    }

    /// Call it each [`REPORT_INTERVAL`], and before the endpoint closes.
    pub fn end_interval(
        &mut self,
        now: Timestamp,
        unreachable_count: u64,
        endpoint: &mut Endpoint,
    ) {
        self.overload
            .end_interval(now, &self.log.get_totals(), unreachable_count);
        self.update_withdrawal(now);
        self.send_reports(now, endpoint);
    }

    fn iter_responsive(&self, now: Timestamp) -> impl Iterator<Item = &SchedulerView> {
        (self.schedulers.values())
            .filter(move |view| now - view.last_heartbeat_at < SCHEDULER_TIMEOUT)
    }

    /// Every responsive scheduler must agree, since each may see other gateways.
    fn update_withdrawal(&self, now: Timestamp) {
        let is_permitted = self
            .iter_responsive(now)
            .map(|view| view.permits_withdrawal)
            .min();
        let is_withdrawn = self.overload.is_overloaded(now) && is_permitted == Some(true);
        self.status.set_withdrawn(is_withdrawn);
    }

    fn send_reports(&self, now: Timestamp, endpoint: &mut Endpoint) {
        let manager = self.status.get_manager_status();
        let listed = endpoint.list_schedulers();
        for &receiver in self.schedulers.keys() {
            let others = listed.iter().filter(|(_, id)| *id != Some(receiver));
            let describe_scheduler = |(address, id): &(String, Option<NodeId>)| ListedScheduler {
                address: address.clone(),
                contact: (self.iter_responsive(now).map(|view| &view.contact))
                    .find(|contact| Some(contact.id) == *id)
                    .cloned(),
            };
            let report = GatewayReport {
                is_ready: manager.is_ready,
                is_draining: self.status.is_draining(),
                is_overloaded: self.overload.is_overloaded(now),
                is_withdrawn: self.status.is_withdrawn(),
                active_request_count: self.status.active_requests.get_count() as u64,
                connected_worker_count: manager.state.connected_worker_count,
                outcomes: self.log.get_totals(),
                refused_counts_by_deployment: self.refused_counts.clone(),
                resumed_count: self.log.get_resumed_count(),
                other_schedulers: others.map(describe_scheduler).collect(),
            };
            endpoint.execute(NetworkCommand::Send(
                receiver,
                Message::GatewayReport(report.into()),
            ));
        }
    }

    /// Returns the message to send, and its destination.
    fn handle_lookup(
        &self,
        sender: NodeId,
        lookup: &LookupMessage,
    ) -> Option<(NodeId, LookupMessage)> {
        let (destination, relay_peer, body) = match (lookup.relay_peer, &lookup.body) {
            (Some(destination), body) => (destination, Some(sender), body.clone()),
            (None, LookupBody::FindRequests { id }) => (
                sender,
                None,
                LookupBody::Answer {
                    findings: self.log.find_requests(id),
                },
            ),
            (None, _) => return None,
        };
        let message = LookupMessage {
            number: lookup.number,
            relay_peer,
            body,
        };
        [sender, destination]
            .iter()
            .all(|peer| self.schedulers.contains_key(peer))
            .then_some((destination, message))
    }
}
