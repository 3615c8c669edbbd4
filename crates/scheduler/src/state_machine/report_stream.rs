//! One worker's stream of reports: sequence numbers, resync, and the age of a report.

use std::time::Duration;

use kvfleet_protocol::{Message, Timestamp, WorkerReport};

/// The time between measurements of a stream's report age.
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// A report older than this may only look old because the ping was delayed, so it is measured
/// again at this interval.
const SLOW_PING_INTERVAL: Duration = Duration::from_millis(200);
/// The time after which a `Resync` that started no stream is sent again.
const RESYNC_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct ReportStream {
    /// `None` until a stream starts, and after a gap.
    next_sequence_number: Option<u64>,
    resync_sent_at: Option<Timestamp>,
    ping_sent_at: Option<Timestamp>,
    /// The last `ReportInterval` that was sent on this stream.
    requested_interval: Duration,
    report_age: Duration,
    /// The index's number for this stream.
    number: u64,
    is_snapshot_received: bool,
    is_indexed: bool,
}

impl ReportStream {
    /// Expects the first report of the stream that the index knows as `number`.
    pub fn restart(&mut self, number: u64) {
        *self = Self {
            next_sequence_number: Some(0),
            ping_sent_at: self.ping_sent_at,
            report_age: self.report_age,
            number,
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

    /// Returns the stream's number once its events may bypass the backlog.
    pub fn get_live_number(&self) -> Option<u64> {
        self.is_indexed.then_some(self.number)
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

    /// Passes a due ping to `send`, after `report_interval` if the worker does not have it yet.
    pub fn send_due_ping(
        &mut self,
        now: Timestamp,
        report_interval: Duration,
        mut send: impl FnMut(Message),
    ) {
        let interval = match self.report_age > SLOW_PING_INTERVAL {
            true => SLOW_PING_INTERVAL,
            false => PING_INTERVAL,
        };
        if (self.ping_sent_at).is_none_or(|sent_at| now - sent_at >= interval) {
            self.ping_sent_at = Some(now);
            if std::mem::replace(&mut self.requested_interval, report_interval) != report_interval {
                send(Message::ReportInterval(report_interval));
            }
            send(Message::Ping(now.0));
        }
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
