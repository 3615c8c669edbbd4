//! One worker's stream of reports: sequence numbers, resync, and the age of a report.

use std::time::Duration;

use kvfleet_protocol::{AttemptUpdate, Message, RoleAuthority, Timestamp, WorkerReport};

/// The time between measurements of a stream's report age.
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// A report older than this may only look old because the ping was delayed, so it is measured
/// again at this interval.
const SLOW_PING_INTERVAL: Duration = Duration::from_millis(200);
/// The time after which a `Resync` that started no stream is sent again.
const RESYNC_TIMEOUT: Duration = Duration::from_secs(2);
/// From this many workers, reports take a noticeable part of a core, so they are requested less often.
/// See `journal/request-cpu-time.md`.
const MIN_LARGE_FLEET_WORKERS: usize = 64;
/// The report interval that a scheduler then asks for while it plans.
const ACTIVE_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// In a larger fleet, the interval grows to keep this rate, up to a standby's interval.
const MAX_REPORTS_PER_SECOND: u32 = 50_000;
/// A replica that has planned nothing for this long counts as a standby.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(1);

/// What a scheduler tells each worker with its pings.
#[derive(Clone, Copy, Default)]
pub(super) struct StreamSettings {
    pub report_interval: Duration,
    pub active_worker_count: u32,
    pub gateway_count: usize,
    pub authority: RoleAuthority,
    pub min_drain_timeout: Duration,
    pub awaits_other_role: bool,
    pub defers_drain: bool,
    pub expected_role_counts: Option<[u32; 2]>,
    /// The total of [`Message::FleetDemand`] since the start.
    pub demand_bytes: u64,
}

/// Returns the shortest useful time between one worker's reports. A standby needs them only often
/// enough not to suspend the worker (journal/thousand-processes.md).
pub(super) fn select_report_interval(
    worker_count: usize,
    worker_timeout: Duration,
    time_since_decision: Duration,
) -> Duration {
    let active_interval = (worker_timeout / 4).min(ACTIVE_REPORT_INTERVAL);
    if worker_count < MIN_LARGE_FLEET_WORKERS {
        Duration::ZERO
    } else if time_since_decision < STANDBY_TIMEOUT {
        (Duration::from_secs(worker_count as u64) / MAX_REPORTS_PER_SECOND)
            .clamp(active_interval, 2 * active_interval)
    } else {
        2 * active_interval
    }
}

#[derive(Default)]
pub(super) struct ReportStream {
    /// `None` until a stream starts, and after a gap.
    next_sequence_number: Option<u64>,
    resync_sent_at: Option<Timestamp>,
    ping_sent_at: Option<Timestamp>,
    /// The last `ReportInterval` that was sent on this stream.
    requested_interval: Duration,
    sent_authority: RoleAuthority,
    has_deferred_drain: bool,
    sent_demand_bytes: Option<u64>,
    report_age: Duration,
    is_snapshot_received: bool,
    is_indexed: bool,
    /// Those of the previous report, if the planner has not got that one.
    skipped_updates: Option<Vec<AttemptUpdate>>,
}

impl ReportStream {
    /// Expects the first report of a stream.
    pub fn restart(&mut self) {
        *self = Self {
            next_sequence_number: Some(0),
            ping_sent_at: self.ping_sent_at,
            sent_authority: self.sent_authority,
            report_age: self.report_age,
            ..Self::default()
        };
    }

    pub fn is_next(&self, report: &WorkerReport) -> bool {
        self.next_sequence_number == Some(report.sequence_number)
    }

    /// Returns whether the stream's snapshot has been received and applied.
    pub fn is_indexed(&self) -> bool {
        self.is_indexed
    }

    /// Returns an upper bound of the last report's age on arrival.
    pub fn get_report_age(&self) -> Duration {
        self.report_age
    }

    pub fn accept_report(&mut self, now: Timestamp, report: &WorkerReport, is_backlog_empty: bool) {
        self.next_sequence_number = Some(report.sequence_number + 1);
        // Live events bypass the backlog, so they start only once it holds nothing of this stream.
        self.is_indexed |= is_backlog_empty
            && (self.is_snapshot_received
                || report.is_snapshot_complete && report.events.is_empty());
        self.is_snapshot_received = report.is_snapshot_complete;
        if let Some(echo) = report.echo {
            // This includes the ping's own delay.
            self.report_age = now - (Timestamp(echo.value) + echo.held_for);
        }
    }

    /// Passes a due ping to `send`, after `settings`.
    pub fn send_due_ping(
        &mut self,
        now: Timestamp,
        settings: StreamSettings,
        mut send: impl FnMut(Message),
    ) {
        let interval = match self.report_age > SLOW_PING_INTERVAL {
            true => SLOW_PING_INTERVAL,
            false => PING_INTERVAL,
        };
        // Workers must know of a lost pool before the proposal that refills it arrives.
        let has_authority_changed =
            std::mem::replace(&mut self.sent_authority, settings.authority) != settings.authority;
        // A worker may be told to exit at any time.
        let has_deferral_begun =
            !std::mem::replace(&mut self.has_deferred_drain, settings.defers_drain)
                && settings.defers_drain;
        if has_authority_changed
            || has_deferral_begun
            || (self.ping_sent_at).is_none_or(|sent_at| now - sent_at >= interval)
        {
            self.ping_sent_at = Some(now);
            let StreamSettings {
                report_interval,
                active_worker_count: worker_count,
                gateway_count,
                authority,
                min_drain_timeout,
                awaits_other_role,
                defers_drain,
                expected_role_counts,
                demand_bytes,
            } = settings;
            let sent_bytes = self
                .sent_demand_bytes
                .replace(demand_bytes)
                .unwrap_or(demand_bytes);
            if demand_bytes > sent_bytes {
                send(Message::FleetDemand(demand_bytes - sent_bytes));
            }
            if std::mem::replace(&mut self.requested_interval, report_interval) != report_interval {
                send(Message::ReportInterval(report_interval));
            }
            if awaits_other_role {
                send(Message::AwaitOtherRole);
            }
            if defers_drain {
                send(Message::DeferDrain);
            }
            send(Message::FleetSize {
                worker_count,
                gateway_count,
                authority,
                min_drain_timeout,
                expected_role_counts,
            });
            send(Message::Ping(now.0));
        }
    }

    /// Returns whether the planner gets `report`, which then also has the updates of a skipped one.
    /// With `can_skip`, it gets every second report, and the later load replaces the earlier.
    pub fn coalesce_report(&mut self, report: &mut WorkerReport, can_skip: bool) -> bool {
        if let Some(mut updates) = self.skipped_updates.take() {
            updates.append(&mut report.updates);
            report.updates = updates;
        } else if can_skip && report.profile.is_none() && report.path_deliveries.is_empty() {
            self.skipped_updates = Some(std::mem::take(&mut report.updates));
        }
        self.skipped_updates.is_none()
    }

    /// Ends the stream after a gap. Returns whether a `Resync` is due.
    pub fn abandon(&mut self, now: Timestamp) -> bool {
        self.next_sequence_number = None;
        let is_due = (self.resync_sent_at).is_none_or(|sent_at| now - sent_at >= RESYNC_TIMEOUT);
        if is_due {
            self.resync_sent_at = Some(now);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_skips_every_second_report_and_keeps_all_updates_in_order() {
        let (mut stream, mut batches) = (ReportStream::default(), Vec::new());
        let create_update = |number| AttemptUpdate::PrefillFinished {
            attempt: (kvfleet_protocol::RequestId(1), number).into(),
        };
        for (number, can_skip) in (0..).zip([false, true, true, true, false, false]) {
            let mut report = WorkerReport {
                updates: vec![create_update(number)],
                ..WorkerReport::default()
            };
            if stream.coalesce_report(&mut report, can_skip) {
                batches.push(report.updates);
            }
        }
        let expected =
            [0..1, 1..3, 3..5, 5..6].map(|numbers| Vec::from_iter(numbers.map(create_update)));
        assert_eq!(batches, expected);
    }
}
