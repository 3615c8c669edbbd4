//! The checks of an idle cluster.

use std::collections::BTreeMap;

use kvfleet_protocol::{GatewayState, SchedulerState, WorkerState};
use serde::{Deserialize, Serialize};

use super::{ViolationKind, Violations};

/// Each live node's `/state`, by name, after the last request has ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FleetState {
    pub workers: BTreeMap<String, WorkerState>,
    pub schedulers: BTreeMap<String, SchedulerState>,
    pub gateways: BTreeMap<String, GatewayState>,
}

impl FleetState {
    /// Returns whether the state breaks no check. Background copies and reports take a moment to
    /// finish, so callers poll until this holds or a timeout passes.
    pub fn is_clean(&self) -> bool {
        let mut violations = Violations::default();
        self.check_state(&mut violations);
        violations.is_empty()
    }

    pub(super) fn check_state(&self, violations: &mut Violations) {
        let mut require_zero = |kind, node: &str, field: &str, count: u64| {
            if count > 0 {
                violations.add_violation(kind, || format!("{node} has {field} {count}"));
            }
        };
        for (name, worker) in &self.workers {
            require_zero(
                ViolationKind::PinViolation,
                name,
                "pin_violation_count",
                worker.pin_violation_count,
            );
            require_zero(
                ViolationKind::Leak,
                name,
                "reservation_count",
                worker.reservation_count,
            );
            require_zero(ViolationKind::Leak, name, "pin_count", worker.pin_count);
            require_zero(
                ViolationKind::Leak,
                name,
                "transfer_count",
                worker.transfer_count,
            );
        }
        for (name, gateway) in &self.gateways {
            require_zero(
                ViolationKind::Leak,
                name,
                "open_request_count",
                gateway.open_request_count,
            );
        }
        for (name, scheduler) in &self.schedulers {
            require_zero(
                ViolationKind::Leak,
                name,
                "booking_count",
                scheduler.booking_count,
            );
        }
        for (scheduler_name, scheduler) in &self.schedulers {
            let absent_workers = scheduler
                .index
                .keys()
                .filter(|name| !self.workers.contains_key(*name));
            for name in self.workers.keys().chain(absent_workers) {
                let indexed = scheduler.index.get(name).copied().unwrap_or_default();
                let stored = self
                    .workers
                    .get(name)
                    .map(|worker| worker.store)
                    .unwrap_or_default();
                if indexed != stored {
                    violations.add_violation(ViolationKind::IndexMismatch, || {
                        format!(
"{scheduler_name} indexes {}+{} DRAM+SSD blocks for {name}, which stores {}+{} with another digest",
indexed.dram.block_count, indexed.ssd.block_count, stored.dram.block_count, stored.ssd.block_count)
                    });
                }
            }
        }
    }
}
