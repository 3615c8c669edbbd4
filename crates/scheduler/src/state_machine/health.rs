//! Connects the health monitor to reports, the planner and the network.

use kvfleet_protocol::{Message, Timestamp, WorkerReport};

use super::Scheduler;
use crate::WorkerIndex;
use crate::health::HealthAction;

impl Scheduler {
    pub(super) fn record_health(
        &mut self,
        now: Timestamp,
        reader: WorkerIndex,
        report: &WorkerReport,
    ) {
        (self.health).record_report(reader, self.workers[reader].role, &report.counters);
        for sample in &report.fetches {
            if let Some(source) = self.workers.find_index(sample.source) {
                self.health.record_fetch(now, reader, source, sample);
            }
        }
        self.apply_health_actions(now);
    }

    pub(super) fn check_health(&mut self, now: Timestamp) {
        self.health.handle_tick(now);
        self.apply_health_actions(now);
    }

    pub(super) fn apply_health_actions(&mut self, now: Timestamp) {
        while let Some(action) = self.health.poll_action() {
            match action {
                HealthAction::SetUsability(index, weight) => {
                    let worker = &self.workers[index].name;
                    match self.health.describe_degradation(index) {
                        Some(evidence) if weight < 1.0 => {
                            tracing::warn!(?worker, evidence, "a worker is degraded");
                        }
                        _ => tracing::info!(?worker, "a degraded worker has recovered"),
                    }
                    self.planner.set_usability(now, index, weight);
                }
                HealthAction::SetRates(index, rates) => {
                    self.planner.set_measured_rates(index, rates);
                }
                HealthAction::Probe { reader, source } => {
                    let source = self.workers[source].id;
                    self.send(self.workers[reader].id, Message::Probe { source });
                }
            }
        }
    }
}
