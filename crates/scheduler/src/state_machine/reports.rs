//! Passes a worker's report to its stream, the index and the planner.

use std::time::Duration;

use kvfleet_protocol::{
    INITIAL_SNAPSHOT_BLOCKS, Message, NetworkCommand, Role, RoleStatus, Timestamp, WorkerReport,
};

use super::Scheduler;
use crate::WorkerIndex;
use crate::telemetry::{USAGE_WINDOW, UsageMeter};

/// From this many workers, reports cost more CPU than decisions, so they are requested less often.
const MIN_LARGE_FLEET_WORKERS: usize = 128;
/// The longest report interval that a scheduler asks for while it plans.
const MAX_ACTIVE_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A replica that has planned nothing for this long counts as a standby.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(1);
/// Beyond this backlog of one worker, a resync is cheaper than catching up.
const MAX_QUEUED_EVENTS: usize = 200_000;
/// The snapshot credit of all workers together. Without a limit, a fleet's snapshots arrive faster
/// than they apply, and the backlog outgrows the index.
const FLEET_SNAPSHOT_CREDIT_BLOCKS: u32 = 4 << 20;
/// The most snapshot blocks that one report of one worker carries.
const MAX_SNAPSHOT_CREDIT_BLOCKS: u32 = 16_384;

impl Scheduler {
    pub(super) fn handle_report(
        &mut self,
        now: Timestamp,
        index: WorkerIndex,
        report: &mut WorkerReport,
    ) {
        if !self.workers[index].is_connected {
            return;
        }
        self.workers[index].last_seen_at = self.silence_clock.get_time();
        self.start_new_stream(now, index, report);
        let queued_event_count = self.index_feed.get_backlog().get_worker_event_count(index);
        if !self.workers[index].stream.is_next(report) || queued_event_count > MAX_QUEUED_EVENTS {
            return self.request_resync(now, index);
        }
        self.record_usage(now, index, report);

        let report_interval = self.select_report_interval(now);
        let worker_count = self.readiness.heartbeat.active_worker_count;
        let worker = &mut self.workers[index];
        worker.is_draining = report.load.is_draining;
        let (id, stream) = (worker.id, &mut worker.stream);
        stream.accept_report(now, report, queued_event_count == 0);
        let events = std::mem::take(&mut report.events);
        self.index_feed
            .submit_events(index, stream.get_live_number(), events);
        stream.send_due_ping(now, report_interval, |message| {
            if matches!(message, Message::Ping(_)) {
                (self.outputs).push_back(NetworkCommand::Send(
                    id,
                    Message::FleetSize { worker_count },
                ));
            }
            self.outputs.push_back(NetworkCommand::Send(id, message))
        });
        let age = stream.get_report_age();
        if !report.is_snapshot_complete && queued_event_count == 0 {
            let share = FLEET_SNAPSHOT_CREDIT_BLOCKS / self.workers.get_count() as u32;
            let block_count = share.clamp(INITIAL_SNAPSHOT_BLOCKS, MAX_SNAPSHOT_CREDIT_BLOCKS);
            self.send(id, Message::SnapshotCredit(block_count));
        }
        let is_unreachable = self.reachability.is_unreachable(now, id);
        // A new stream has reset the planner's and the index's record of a suspension.
        if report.sequence_number == 0 || !is_unreachable && !self.workers[index].is_active {
            self.activate_worker(now, index);
        }
        if is_unreachable {
            self.suspend_worker(now, index, "no gateway reaches it");
        }
        self.planner.handle_report(now, index, age, report);
        if let Some(status) = report.role.take() {
            self.record_role(now, index, *status, report.sequence_number == 0);
        }
        self.record_health(now, index, report);
    }

    /// If `report` is the first of a stream, replaces all that was known of the worker.
    fn start_new_stream(&mut self, now: Timestamp, index: WorkerIndex, report: &WorkerReport) {
        let (0, Some(profile)) = (report.sequence_number, &report.profile) else {
            return;
        };
        let worker = &mut self.workers[index];
        if let Some(status) = &report.role {
            worker.role = status.role;
        }
        let model = &self.config.model;
        let block_count = profile.dram_bytes / model.get_block_bytes();
        // The tokens after the last full block take no DRAM.
        let dram_tokens = (block_count + 1).saturating_mul(model.block_tokens.into()) - 1;
        worker.max_context_tokens = [dram_tokens, dram_tokens.min(profile.decode_memory_tokens)]
            .map(|token_count| u32::try_from(token_count).unwrap_or(u32::MAX));
        let meter = UsageMeter::new(worker.role, profile, report);
        worker.metered_at = now;
        if worker.meter.replace(meter).is_none() {
            self.readiness.record_join(now);
        }
        worker.is_active = false;
        worker.stream.restart(self.index_feed.start_stream(index));
        self.planner
            .add_worker(now, index, worker.id, worker.role, profile);
        (self.health).add_worker(index, worker.role, profile, &report.counters);
        self.apply_health_actions(now);
    }

    /// `is_first` says that the planner has a new record of the worker.
    fn record_role(
        &mut self,
        now: Timestamp,
        index: WorkerIndex,
        status: RoleStatus,
        is_first: bool,
    ) {
        let worker = &mut self.workers[index];
        if worker.role != status.role {
            worker.role = status.role;
            self.planner.set_role(now, index, status.role);
            if let Some(meter) = &mut worker.meter {
                meter.role = status.role;
            }
        }
        if is_first || worker.role_status.can_take_work() != status.can_take_work() {
            self.planner
                .set_switching(now, index, !status.can_take_work());
        }
        self.switch_log
            .record_status(now, &worker.name, &worker.role_status, &status);
        worker.role_status = status;
    }

    fn record_usage(&mut self, now: Timestamp, index: WorkerIndex, report: &WorkerReport) {
        self.totals.report_count += 1;
        self.totals.event_count += report.events.len() as u64;
        let worker = &mut self.workers[index];
        let elapsed = now - worker.metered_at;
        if elapsed >= USAGE_WINDOW
            && let Some(meter) = &mut worker.meter
        {
            worker.metered_at = now;
            let ssd_hit_blocks = meter.end_window(elapsed, report);
            if worker.role == Role::Prefill {
                let block_tokens = u64::from(self.config.model.block_tokens);
                self.traffic.current.ssd_hit_tokens += u64::from(ssd_hit_blocks) * block_tokens;
            }
        }
    }

    /// Returns the shortest useful time between one worker's reports. A standby needs them only
    /// often enough not to suspend the worker (journal/thousand-processes.md).
    fn select_report_interval(&self, now: Timestamp) -> Duration {
        let timeout = self.config.scheduler.worker_timeout;
        if self.workers.get_count() < MIN_LARGE_FLEET_WORKERS {
            Duration::ZERO
        } else if now - self.last_planned_at < STANDBY_TIMEOUT {
            (timeout / 4).min(MAX_ACTIVE_REPORT_INTERVAL)
        } else {
            (timeout / 2).min(2 * MAX_ACTIVE_REPORT_INTERVAL)
        }
    }

    /// Attempt updates are missing as well as events, so the worker gets no work meanwhile.
    fn request_resync(&mut self, now: Timestamp, index: WorkerIndex) {
        self.suspend_worker(now, index, "sequence gap");
        if self.workers[index].stream.abandon(now) {
            self.totals.resync_count += 1;
            self.send(self.workers[index].id, Message::Resync);
        }
    }
}
