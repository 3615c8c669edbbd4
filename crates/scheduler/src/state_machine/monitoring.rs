//! Connects the scheduler's events to its telemetry, and runs request lookups.

use std::net::SocketAddr;

use kvfleet_config::Config;
use kvfleet_protocol::{
    LookupBody, LookupFinding, LookupMessage, Message, NetworkCommand, NetworkEvent, NodeId, Plan,
    PlanRequest, RefusalReason, RequestId, Role, Timestamp, WorkerReport,
};

use super::Outputs;
use super::tracker::FleetTracker;
use crate::roles::SwitchLog;
use crate::status::Totals;
use crate::telemetry::{
    DecisionLog, Departures, Explanation, GatewayMonitor, LookupTarget, Lookups, PlanState,
    PrefixSampler, TrafficHistory,
};

pub(super) struct Telemetry {
    pub started_at: Timestamp,
    pub totals: Totals,
    pub decisions: DecisionLog,
    pub prefix_sampler: PrefixSampler,
    pub traffic: TrafficHistory,
    pub gateway_monitor: GatewayMonitor,
    pub departures: Departures,
    pub switch_log: SwitchLog,
    pub lookups: Lookups,
}

impl Telemetry {
    pub fn new(config: &Config, now: Timestamp) -> Self {
        Self {
            started_at: now,
            totals: Totals::default(),
            decisions: DecisionLog::new(config.scheduler.decision_history, now),
            prefix_sampler: PrefixSampler::default(),
            traffic: TrafficHistory::new(now),
            gateway_monitor: GatewayMonitor::default(),
            departures: Departures::default(),
            switch_log: SwitchLog::default(),
            lookups: Lookups::default(),
        }
    }

    pub fn record_report(&mut self, report: &WorkerReport, ssd_hit_tokens: u64) {
        self.totals.report_count += 1;
        self.totals.event_count += report.events.len() as u64;
        self.traffic.current.ssd_hit_tokens += ssd_hit_tokens;
    }

    pub fn record_decision(
        &mut self,
        now: Timestamp,
        request: &PlanRequest,
        plan: Result<&Plan, RefusalReason>,
        explanation: Option<Explanation>,
    ) {
        tracing::debug!(request_id = %request.attempt.request, attempt = request.attempt.number, ?plan, ?explanation, "decided");
        self.decisions
            .record_decision(now, request, plan, explanation);
        self.record_request(now, request, plan.is_ok());
    }

    fn record_request(&mut self, now: Timestamp, request: &PlanRequest, is_planned: bool) {
        self.traffic.current.planned_tokens +=
            u64::from(is_planned) * u64::from(request.prompt_tokens);
        self.prefix_sampler
            .record_chain(now, &request.chain, request.deployment);
    }

    pub fn observe_connection(&mut self, now: Timestamp, event: &NetworkEvent) {
        match event {
            NetworkEvent::Connected { peer, .. } if peer.role == Role::Gateway => {
                self.gateway_monitor.record_connection(now, peer)
            }
            NetworkEvent::Disconnected(peer) => {
                if let Some(request_count) = self.gateway_monitor.record_disconnection(*peer) {
                    self.traffic.record_lost_requests(request_count);
                }
            }
            _ => {}
        }
    }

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
            Message::GatewayReport(report) => {
                if let Some(previous) =
                    (self.gateway_monitor).record_report(now, gateway, report, outputs)
                {
                    self.traffic.record_outcomes(&previous, &report.outcomes);
                }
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
