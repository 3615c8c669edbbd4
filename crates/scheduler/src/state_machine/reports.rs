//! A worker's stream of reports: sequence numbers, resync, and the age of a report.

use std::time::Duration;

use kvfleet_protocol::{
    INITIAL_SNAPSHOT_BLOCKS, Message, NetworkEvent, PingEcho, Role, Timestamp, WorkerReport,
};
use smallvec::SmallVec;

use super::Scheduler;
use crate::WorkerIndex;
use crate::index::LiveEvents;
use crate::prefetch::{PrefetchStage, prefetch_value};
use crate::table::hash_identifier;
use crate::telemetry::{USAGE_WINDOW, UsageMeter};

const PING_INTERVAL: Duration = Duration::from_secs(1);
/// A report older than this may only look old because the ping was delayed, so it is measured
/// again at this interval.
const SLOW_PING_INTERVAL: Duration = Duration::from_millis(200);
/// From this many workers, reports cost more CPU than decisions, so they are requested less often.
const MIN_LARGE_FLEET_WORKERS: usize = 128;
const MAX_ACTIVE_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A replica that has planned nothing for this long counts as a standby.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(1);
/// The time after which a `Resync` that started no stream is sent again.
const RESYNC_TIMEOUT: Duration = Duration::from_secs(2);
/// Beyond this backlog of one worker, a resync is cheaper than catching up.
const MAX_QUEUED_EVENTS: usize = 200_000;
/// The snapshot credit of all workers together. Without a limit, a fleet's snapshots arrive faster
/// than they apply, and the backlog outgrows the index.
const FLEET_SNAPSHOT_CREDIT_BLOCKS: u32 = 4 << 20;
const MAX_SNAPSHOT_CREDIT_BLOCKS: u32 = 16_384;

#[derive(Default)]
pub(super) struct ReportStream {
    /// `None` until a stream starts, and after a gap.
    next_sequence_number: Option<u64>,
    resync_sent_at: Option<Timestamp>,
    ping_sent_at: Option<Timestamp>,
    /// The last `ReportInterval` that was sent on this stream.
    requested_interval: Duration,
    /// The age of the last report on arrival.
    pub report_age: Duration,
    /// The index's number for this stream.
    number: u64,
    is_snapshot_received: bool,
    /// The stream's snapshot has been received and applied.
    pub is_indexed: bool,
}

impl ReportStream {
    /// The worker wrote the report `held_for` after it received the ping, so this is an upper
    /// bound that includes the ping's own delay.
    fn update_age(&mut self, now: Timestamp, echo: PingEcho) {
        self.report_age = now - (Timestamp(echo.value) + echo.held_for);
    }

    fn is_ping_due(&self, now: Timestamp) -> bool {
        let interval = match self.report_age > SLOW_PING_INTERVAL {
            true => SLOW_PING_INTERVAL,
            false => PING_INTERVAL,
        };
        self.ping_sent_at
            .is_none_or(|sent_at| now - sent_at >= interval)
    }
}

impl Scheduler {
    /// Starts the loads that handling the reports among `events` needs. Each concerns another
    /// worker, so one by one nearly every load would be a serial miss.
    pub(super) fn prefetch_reports(&self, now: Timestamp, events: &[NetworkEvent]) {
        let reports = events.iter().filter_map(|event| match event {
            NetworkEvent::Received(peer, Message::Report(report)) => Some((*peer, &**report)),
            _ => None,
        });
        for (peer, report) in reports.clone() {
            prefetch_value(report);
            self.worker_indices.prefetch(hash_identifier(peer));
        }
        let mut senders = SmallVec::<[(WorkerIndex, &WorkerReport); 32]>::new();
        for (peer, report) in reports {
            prefetch_value(report.load.prefill_queue.as_slice());
            prefetch_value(report.updates.as_slice());
            if let Some(&index) = self.worker_indices.find(hash_identifier(peer), |_| true) {
                senders.push((index, report));
            }
        }
        for &(index, _) in &senders {
            // A slab reads an entry's tag for its address. In a loop this short, the misses overlap.
            prefetch_value(&self.workers[index as usize]);
        }
        for stage in PrefetchStage::ALL {
            for &(index, report) in &senders {
                self.planner.prefetch_report(stage, index, report);
                if stage == PrefetchStage::Second {
                    self.workers[index as usize].prefetch_meter(now);
                }
            }
        }
    }

    pub(super) fn handle_report(
        &mut self,
        now: Timestamp,
        index: WorkerIndex,
        report: &mut WorkerReport,
    ) {
        let interval = self.select_report_interval(now);
        let worker = &mut self.workers[index as usize];
        if !worker.is_connected {
            return;
        }
        worker.last_seen_at = self.running_time;
        if let (0, Some(profile)) = (report.sequence_number, &report.profile) {
            let meter = Box::new(UsageMeter::new(worker.role, profile, report));
            worker.metered_at = now;
            if worker.meter.replace(meter).is_none() {
                self.readiness.record_join(now);
            }
            worker.stream.next_sequence_number = Some(0);
            worker.stream.resync_sent_at = None;
            worker.stream.requested_interval = Duration::ZERO;
            worker.stream.is_snapshot_received = false;
            worker.stream.is_indexed = false;
            worker.is_active = false;
            self.backlog.discard(index);
            worker.stream.number = self.index.write().add_worker(index);
            self.has_garbage = true;
            self.planner
                .add_worker(now, index, worker.id, worker.role, profile);
        }
        if worker.stream.next_sequence_number != Some(report.sequence_number)
            || self.backlog.get_worker_event_count(index) > MAX_QUEUED_EVENTS
        {
            return self.request_resync(now, index);
        }

        self.totals.report_count += 1;
        self.totals.event_count += report.events.len() as u64;
        worker.is_draining = report.load.is_draining;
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

        let is_backlog_empty = self.backlog.get_worker_event_count(index) == 0;
        let (id, stream) = (worker.id, &mut worker.stream);
        stream.next_sequence_number = Some(report.sequence_number + 1);
        // Live events bypass the backlog, so they start only once it holds nothing of this stream.
        let events = std::mem::take(&mut report.events);
        stream.is_indexed |= is_backlog_empty
            && (stream.is_snapshot_received || report.is_snapshot_complete && events.is_empty());
        stream.is_snapshot_received = report.is_snapshot_complete;
        if !stream.is_indexed {
            self.backlog.submit(index, events);
        } else if !events.is_empty() {
            self.live_events.push(LiveEvents {
                worker: index,
                stream_number: stream.number,
                events,
            });
        }
        if let Some(echo) = report.echo {
            stream.update_age(now, echo);
        }
        let age = stream.report_age;
        if stream.is_ping_due(now) {
            stream.ping_sent_at = Some(now);
            if std::mem::replace(&mut stream.requested_interval, interval) != interval {
                self.send(id, Message::ReportInterval(interval));
            }
            self.send(id, Message::Ping(now.0));
        }
        if !report.is_snapshot_complete && is_backlog_empty {
            let share = FLEET_SNAPSHOT_CREDIT_BLOCKS / self.workers.len() as u32;
            let block_count = share.clamp(INITIAL_SNAPSHOT_BLOCKS, MAX_SNAPSHOT_CREDIT_BLOCKS);
            self.send(id, Message::SnapshotCredit(block_count));
        }
        if !self.workers[index as usize].is_active {
            self.activate_worker(now, index);
        }
        self.planner.handle_report(now, index, age, report);
    }

    /// Returns the shortest useful time between one worker's reports. A standby needs them only
    /// often enough not to suspend the worker (journal/thousand-processes.md).
    fn select_report_interval(&self, now: Timestamp) -> Duration {
        let timeout = self.config.scheduler.worker_timeout;
        if self.workers.len() < MIN_LARGE_FLEET_WORKERS {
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
        let worker = &mut self.workers[index as usize];
        worker.stream.next_sequence_number = None;
        if (worker.stream.resync_sent_at).is_none_or(|sent_at| now - sent_at >= RESYNC_TIMEOUT) {
            worker.stream.resync_sent_at = Some(now);
            let id = worker.id;
            self.totals.resync_count += 1;
            self.send(id, Message::Resync);
        }
    }
}
