//! Connects the scheduler's events to its telemetry.

use kvfleet_config::Config;
use kvfleet_protocol::{
    NetworkEvent, Plan, PlanRequest, RefusalReason, Role, Timestamp, WorkerReport,
};

use crate::roles::SwitchLog;
use crate::status::Totals;
use crate::telemetry::{
    DecisionLog, Departures, EarlierNodes, Explanation, GatewayMonitor, Lookups, PrefixSampler,
    TrafficHistory,
};

pub(super) struct Telemetry {
    pub started_at: Timestamp,
    pub totals: Totals,
    pub decisions: DecisionLog,
    pub prefix_sampler: PrefixSampler,
    pub traffic: TrafficHistory,
    pub gateway_monitor: GatewayMonitor,
    pub departures: Departures,
    pub earlier_nodes: EarlierNodes,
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
            earlier_nodes: EarlierNodes::default(),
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

    pub fn record_request(&mut self, now: Timestamp, request: &PlanRequest, is_planned: bool) {
        self.traffic.current.planned_tokens +=
            u64::from(is_planned) * u64::from(request.prompt_tokens);
        self.prefix_sampler
            .record_chain(now, &request.chain, request.deployment);
    }

    pub fn handle_tick(&mut self, now: Timestamp) {
        while let Some(request_count) = self.gateway_monitor.poll_lost_requests(now) {
            self.traffic.record_lost_requests(request_count);
        }
        self.traffic.handle_tick(now);
    }

    pub fn observe_connection(
        &mut self,
        now: Timestamp,
        event: &NetworkEvent,
        retained_labels: &[String],
    ) {
        match event {
            NetworkEvent::Connected { peer, .. } => {
                self.earlier_nodes.record_connection(peer, retained_labels);
                if peer.role == Role::Gateway {
                    self.gateway_monitor.record_connection(now, peer)
                }
            }
            NetworkEvent::Disconnected(peer) => {
                self.gateway_monitor.record_disconnection(now, *peer)
            }
            _ => {}
        }
    }
}
