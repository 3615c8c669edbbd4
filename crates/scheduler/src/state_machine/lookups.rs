//! Passes the gateways' messages to the telemetry, and runs request lookups.

use std::net::SocketAddr;

use kvfleet_protocol::{
    LookupBody, LookupFinding, LookupMessage, Message, NetworkCommand, NodeId, RequestId, Timestamp,
};

use super::Outputs;
use super::monitoring::Telemetry;
use super::tracker::FleetTracker;
use crate::telemetry::{LookupTarget, PlanState};

impl Telemetry {
    pub fn handle_gateway_message(
        &mut self,
        now: Timestamp,
        gateway: NodeId,
        message: &Message,
        fleet: &FleetTracker,
        outputs: &mut Outputs,
    ) {
        match message {
            Message::PlanAdmitted(attempt) => self
                .decisions
                .record_plan_state(*attempt, PlanState::Admitted),
            Message::PlanCancelled(attempt) => self
                .decisions
                .record_plan_state(*attempt, PlanState::Cancelled),
            Message::PlanShared(request, _) => self.record_request(now, request, true),
            Message::TrafficSummary(summary) => {
                let good_count = &mut self.totals.good_request_count;
                *good_count = good_count.wrapping_add(summary.good_count);
                self.traffic.current.summary.add_summary(summary);
            }
            Message::Lookup(lookup) => self.handle_lookup(gateway, lookup, fleet, outputs),
            _ => {}
        }
    }

    fn handle_lookup(
        &mut self,
        gateway: NodeId,
        lookup: &LookupMessage,
        fleet: &FleetTracker,
        outputs: &mut Outputs,
    ) {
        match &lookup.body {
            LookupBody::Answer { findings } => {
                let node = lookup.relay_peer.unwrap_or(gateway);
                self.lookups.record_answer(lookup.number, node, findings);
            }
            LookupBody::FindDecisions { requests } => {
                let findings = self.describe_decisions(requests, fleet);
                let answer = LookupMessage {
                    body: LookupBody::Answer { findings },
                    ..*lookup
                };
                outputs.push_back(NetworkCommand::Send(
                    gateway,
                    Message::Lookup(answer.into()),
                ));
            }
            LookupBody::FindRequests { .. } => {}
        }
    }

    /// Sends a question about requests to every gateway, or one about decisions to every other
    /// scheduler that a gateway reaches. Returns the lookup's number.
    pub fn start_lookup(
        &mut self,
        now: Timestamp,
        question: &LookupBody,
        outputs: &mut Outputs,
    ) -> u64 {
        if let LookupBody::FindDecisions { .. } = question {
            let routes = self.gateway_monitor.find_scheduler_routes(now);
            let targets = routes.into_values().map(|(gateway, contact)| LookupTarget {
                gateway,
                scheduler: Some(contact.id),
                name: contact.name.clone(),
            });
            return self.lookups.start_lookup(question, targets, outputs);
        }
        let targets = (self.gateway_monitor.iter_connected()).map(|(gateway, name)| LookupTarget {
            gateway,
            scheduler: None,
            name: name.to_owned(),
        });
        self.lookups.start_lookup(question, targets, outputs)
    }

    pub fn describe_decisions(
        &self,
        requests: &[RequestId],
        fleet: &FleetTracker,
    ) -> Vec<LookupFinding> {
        let get_worker_name =
            |address: SocketAddr| match fleet.get_workers().find_index(address.into()) {
                Some(index) => fleet.get_session(index).name.to_string(),
                None => address.to_string(),
            };
        let mut findings = Vec::new();
        for &request in requests {
            for record in self.decisions.find_decisions(request) {
                let text = record.describe_decision(
                    fleet
                        .get_deployments()
                        .get_block_tokens(Some(record.deployment)),
                    get_worker_name,
                );
                findings.push(LookupFinding { request, text });
            }
        }
        findings
    }
}
