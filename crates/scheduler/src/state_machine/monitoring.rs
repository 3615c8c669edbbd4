//! Connects the scheduler's events to its telemetry, and runs request lookups.

use std::net::SocketAddr;

use kvfleet_protocol::{
    LookupBody, LookupFinding, LookupMessage, Message, NetworkEvent, NodeId, RequestId, Role,
    Timestamp,
};

use super::Scheduler;
use crate::telemetry::{LookupReply, LookupTarget};

impl Scheduler {
    /// Call it after `event` has been handled.
    pub(super) fn observe_event(&mut self, now: Timestamp, event: &NetworkEvent) {
        match event {
            NetworkEvent::Connected { peer, .. } if peer.role == Role::Gateway => {
                self.gateway_monitor.record_connection(now, peer)
            }
            NetworkEvent::Connected { peer, .. } => self.departures.record_connection(peer),
            NetworkEvent::Disconnected(peer) => {
                if let Some(request_count) = self.gateway_monitor.record_disconnection(*peer) {
                    self.traffic.record_lost_requests(request_count);
                }
            }
            NetworkEvent::Received(_, Message::Report(report)) => self
                .readiness
                .record_peer_worker_count(report.peer_worker_count),
            NetworkEvent::Received(peer, Message::GatewayReport(report)) => {
                let monitor = &mut self.gateway_monitor;
                if let Some(previous) = monitor.record_report(now, *peer, report, &mut self.outputs)
                {
                    self.traffic.record_outcomes(&previous, &report.outcomes);
                }
            }
            NetworkEvent::Received(peer, Message::Lookup(lookup)) => {
                self.handle_lookup(*peer, lookup)
            }
            _ => {}
        }
    }

    fn handle_lookup(&mut self, gateway: NodeId, lookup: &LookupMessage) {
        match &lookup.body {
            LookupBody::Answer { findings } => {
                let node = lookup.relay_peer.unwrap_or(gateway);
                self.lookups.record_answer(lookup.number, node, findings);
            }
            LookupBody::FindDecisions { requests } => {
                let findings = self.describe_decisions(requests);
                let answer = LookupMessage {
                    body: LookupBody::Answer { findings },
                    ..*lookup
                };
                self.send(gateway, Message::Lookup(answer.into()));
            }
            LookupBody::FindRequests { .. } => {}
        }
    }

    /// Asks every gateway about `id`. Returns the number for [`Self::get_lookup_replies`].
    pub(crate) fn ask_gateways(&mut self, id: String) -> u64 {
        let targets = (self.gateway_monitor.iter_connected()).map(|(gateway, name)| LookupTarget {
            gateway,
            scheduler: None,
            name: name.to_owned(),
        });
        (self.lookups).start_lookup(&LookupBody::FindRequests { id }, targets, &mut self.outputs)
    }

    /// Asks every other scheduler that a gateway reaches about `requests`.
    pub(crate) fn ask_schedulers(&mut self, now: Timestamp, requests: Vec<RequestId>) -> u64 {
        let routes = self
            .gateway_monitor
            .find_scheduler_routes(now)
            .into_values();
        let targets = routes.map(|(gateway, contact)| LookupTarget {
            gateway,
            scheduler: Some(contact.id),
            name: contact.name.clone(),
        });
        (self.lookups).start_lookup(
            &LookupBody::FindDecisions { requests },
            targets,
            &mut self.outputs,
        )
    }

    pub(crate) fn get_lookup_replies(&self, number: u64) -> Option<Vec<LookupReply>> {
        self.lookups.get_replies(number)
    }

    pub(crate) fn describe_decisions(&self, requests: &[RequestId]) -> Vec<LookupFinding> {
        let get_worker_name = |address: SocketAddr| match self.workers.find_index(address.into()) {
            Some(index) => self.workers[index].name.to_string(),
            None => address.to_string(),
        };
        let mut findings = Vec::new();
        for &request in requests {
            for record in self.find_decisions(request) {
                let text =
                    record.describe_decision(self.config.model.block_tokens, get_worker_name);
                findings.push(LookupFinding { request, text });
            }
        }
        findings
    }
}
