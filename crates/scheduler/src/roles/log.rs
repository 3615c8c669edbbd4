//! The recent switches, as the workers report them.

use std::collections::VecDeque;
use std::sync::Arc;

use kvfleet_protocol::{Role, RoleStatus, Timestamp};

use crate::status::RoleSwitchStatus;

/// Older switches are forgotten.
const MAX_SWITCH_COUNT: usize = 200;

struct SwitchRecord {
    worker: Arc<str>,
    role: Role,
    reason: String,
    started_at: Timestamp,
    ended_at: Option<Timestamp>,
}

#[derive(Default)]
pub struct SwitchLog {
    /// The newest first.
    records: VecDeque<SwitchRecord>,
    pub switch_count: u64,
}

impl SwitchLog {
    /// Takes two consecutive statuses of `worker`.
    pub fn record_status(
        &mut self,
        now: Timestamp,
        worker: &Arc<str>,
        previous: &RoleStatus,
        status: &RoleStatus,
    ) {
        if previous.switch.is_some() == status.switch.is_some() && previous.epoch == status.epoch {
            return;
        }
        if let Some(record) = self
            .records
            .iter_mut()
            .find(|record| record.worker == *worker)
        {
            record.ended_at.get_or_insert(now);
        }
        if let Some(switch) = &status.switch {
            self.switch_count += 1;
            self.records.truncate(MAX_SWITCH_COUNT - 1);
            self.records.push_front(SwitchRecord {
                worker: worker.clone(),
                role: switch.target,
                reason: switch.reason.clone(),
                started_at: now,
                ended_at: None,
            });
        }
    }

    /// Forgets the unfinished switch of a worker that was removed.
    pub fn remove_worker(&mut self, worker: &str) {
        self.records
            .retain(|record| record.ended_at.is_some() || *record.worker != *worker);
    }

    pub fn list_switches(&self, now: Timestamp) -> Vec<RoleSwitchStatus> {
        let get_status = |record: &SwitchRecord| RoleSwitchStatus {
            worker: record.worker.clone(),
            role: record.role,
            reason: record.reason.clone(),
            age_seconds: (now - record.started_at).as_secs_f64(),
            duration_seconds: record
                .ended_at
                .map(|at| (at - record.started_at).as_secs_f64()),
        };
        self.records.iter().map(get_status).collect()
    }
}
