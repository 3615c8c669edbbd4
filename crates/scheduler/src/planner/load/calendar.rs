//! The booked time of one direction of a link, or of an SSD's reads.
//!
//! The device serves the earliest due time first, and can be preempted. Such an order meets every
//! due time if any order does, so the calendar only has to keep one feasible order.

use kvfleet_protocol::AttemptId;

use crate::average::DecayingRate;
use crate::prefetch::{prefetch_value, prefetch_vector};

/// A calendar with more intervals merges its two closest ones.
const MAX_INTERVALS: usize = 16;

/// A saturated device gives the other sixteenth of its time to background copies.
const FOREGROUND_SHARE: f64 = 15.0 / 16.0;

/// A busy time.
#[derive(Clone, Copy, Debug)]
struct Interval {
    start: f64,
    end: f64,
    /// The latest end that keeps its transfers on time.
    latest_end: f64,
    /// The delay that neither it nor a later interval is made late by.
    slack: f64,
    /// `None` for reported work, and for the merged transfers of several attempts.
    attempt: Option<AttemptId>,
}

/// A transfer to book.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    pub attempt: AttemptId,
    pub byte_count: f64,
    /// When its first block can move.
    pub release_time: f64,
    /// When its last block exists at the sender. It is booked to end no earlier.
    pub supply_time: f64,
    /// Later bookings may delay its end up to this time.
    pub latest_end: f64,
}

/// A device with a fixed rate. It counts bytes, because deployments differ in their block sizes.
#[derive(Clone, Debug)]
pub struct Calendar {
    pub seconds_per_byte: f64,
    /// Sorted and disjoint.
    intervals: Vec<Interval>,
    utilization: DecayingRate,
    /// The time, the length and the attempt of each booking since the last report was written.
    recent_bookings: Vec<(f64, f64, AttemptId)>,
}

impl Calendar {
    /// The utilization is an average over `window_seconds`.
    pub fn new(seconds_per_byte: f64, window_seconds: f64) -> Self {
        Self {
            seconds_per_byte,
            intervals: Vec::new(),
            recent_bookings: Vec::new(),
            utilization: DecayingRate::new(window_seconds),
        }
    }

    /// Starts loading what a prediction reads.
    pub fn prefetch_intervals(&self) {
        prefetch_value(&self.intervals[..]);
    }

    /// Starts loading what a report or a booking changes.
    pub fn prefetch_arrays(&self) {
        prefetch_vector(&self.intervals);
        prefetch_vector(&self.recent_bookings);
    }

    pub fn is_empty(&self) -> bool {
        self.intervals.is_empty() && self.recent_bookings.is_empty()
    }

    pub fn convert_to_seconds(&self, byte_count: f64) -> f64 {
        byte_count * self.seconds_per_byte
    }

    /// Returns the recently booked share of the device's time, with `byte_count` further bytes.
    pub fn predict_utilization(&self, now: f64, byte_count: f64) -> f64 {
        (self.utilization).predict_rate(now, self.convert_to_seconds(byte_count))
    }

    /// Returns the first idle moment from `now`.
    pub fn get_free_time(&self, now: f64) -> f64 {
        (self.intervals.iter()).fold(now, |time, interval| match interval.start <= time {
            true => time.max(interval.end),
            false => time,
        })
    }

    /// Returns the booked time after `now`.
    pub fn get_backlog_seconds(&self, now: f64) -> f64 {
        let intervals = self.intervals.iter();
        (intervals.map(|interval| (interval.end - interval.start.max(now)).max(0.0))).sum()
    }

    /// Returns when `byte_count` bytes that exist at `release_time` can have passed, without
    /// making a booked transfer late.
    pub fn predict_finish_time(&self, release_time: f64, byte_count: f64) -> f64 {
        let (mut time, mut seconds) = (
            release_time,
            self.convert_to_seconds(byte_count) / FOREGROUND_SHARE,
        );
        for interval in &self.intervals {
            if interval.end > time {
                let gap = (interval.start - time).max(0.0);
                if seconds <= gap + interval.slack {
                    break;
                }
                (time, seconds) = (interval.end, seconds - gap);
            }
        }
        time + seconds
    }

    /// Returns the end of the booked transfer.
    pub fn book_transfer(&mut self, now: f64, transfer: Transfer) -> f64 {
        if transfer.byte_count == 0.0 {
            return transfer.release_time;
        }
        let seconds = self.convert_to_seconds(transfer.byte_count) / FOREGROUND_SHARE;
        self.utilization.add_amount(now, seconds);
        self.recent_bookings.push((now, seconds, transfer.attempt));
        self.intervals.retain(|interval| interval.end > now);
        let release_time = self.find_latest_release(transfer.supply_time, seconds);
        let release_time = release_time.max(transfer.release_time);
        self.insert_work(
            release_time,
            seconds,
            transfer.latest_end,
            Some(transfer.attempt),
        )
    }

    pub fn cancel_transfers(&mut self, attempt: AttemptId) {
        self.recent_bookings.retain(|booking| booking.2 != attempt);
        (self.intervals).retain(|interval| interval.attempt != Some(attempt));
        self.update_slack();
    }

    /// Takes the place of [`Self::reconcile_backlog`] for a device whose backlog no report shows.
    pub fn remove_finished(&mut self, now: f64) {
        self.recent_bookings.clear();
        self.intervals.retain(|interval| interval.end > now);
    }

    /// Books the work that a report and the bookings since imply, and the calendar lacks. Forgets a queue that is over
    /// `tolerance_seconds` longer than the reported one, as after many cancelled attempts. The transfers of attempts that
    /// satisfy `is_booked` stay, because a report omits the blocks that their source does not have yet.
    pub fn reconcile_backlog(
        &mut self,
        now: f64,
        report_time: f64,
        backlog_bytes: f64,
        tolerance_seconds: f64,
        is_booked: impl Fn(AttemptId) -> bool,
    ) {
        if backlog_bytes == 0.0 && self.is_empty() {
            return;
        }
        (self.recent_bookings).retain(|booking| booking.0 > report_time);
        let recent_seconds: f64 = self.recent_bookings.iter().map(|booking| booking.1).sum();
        let reported_end =
            (report_time + backlog_bytes * self.seconds_per_byte + recent_seconds).max(now);
        self.intervals.retain(|interval| interval.end > now);
        let missing_seconds = reported_end - now - self.get_backlog_seconds(now);
        if missing_seconds > 0.0 {
            self.insert_work(now, missing_seconds, now, None);
        } else if self.get_free_time(now) > reported_end + tolerance_seconds {
            self.intervals.retain_mut(|interval| {
                if !interval.attempt.is_some_and(&is_booked) {
                    interval.end = interval.end.min(reported_end);
                }
                interval.start < interval.end
            });
        }
    }

    /// Returns the time from which the idle time up to `end` is `seconds`.
    fn find_latest_release(&self, end: f64, mut seconds: f64) -> f64 {
        let mut time = end;
        for interval in self.intervals.iter().rev() {
            if interval.start < time {
                let gap = (time - interval.end).max(0.0);
                if seconds <= gap {
                    break;
                }
                (time, seconds) = (interval.start, seconds - gap);
            }
        }
        time - seconds
    }

    /// Fills the gaps from `time`, until the rest fits before an interval that it may delay.
    fn insert_work(
        &mut self,
        mut time: f64,
        mut seconds: f64,
        latest_end: f64,
        attempt: Option<AttemptId>,
    ) -> f64 {
        let create_interval = |start, end| Interval {
            start,
            end,
            latest_end,
            slack: 0.0,
            attempt,
        };
        let mut index = (self.intervals).partition_point(|interval| interval.end <= time);
        while let Some(&next) = self.intervals.get(index) {
            let gap = (next.start - time).max(0.0);
            if seconds <= gap + next.slack {
                if next.start < time {
                    self.intervals[index].start = time;
                    self.intervals.insert(index, Interval { end: time, ..next });
                    index += 1;
                }
                break;
            }
            if gap > 0.0 {
                (self.intervals).insert(index, create_interval(time, next.start));
                index += 1;
            }
            (time, seconds, index) = (next.end, seconds - gap, index + 1);
        }
        let end = time + seconds;
        self.intervals.insert(index, create_interval(time, end));
        let mut previous_end = end;
        for later in &mut self.intervals[index + 1..] {
            if later.start < previous_end {
                (later.start, later.end) = (previous_end, previous_end + later.end - later.start);
            }
            previous_end = later.end;
        }
        while self.intervals.len() > MAX_INTERVALS {
            self.merge_closest_intervals();
        }
        self.update_slack();
        end
    }

    fn update_slack(&mut self) {
        let mut latest_end = f64::INFINITY;
        for interval in self.intervals.iter_mut().rev() {
            interval.slack = (interval.latest_end.min(latest_end) - interval.end).max(0.0);
            latest_end = interval.start + interval.slack;
        }
    }

    fn merge_closest_intervals(&mut self) {
        let get_span = |&index: &usize| self.intervals[index + 1].end - self.intervals[index].start;
        let index = (0..self.intervals.len() - 1)
            .min_by(|first, second| get_span(first).total_cmp(&get_span(second)))
            .expect("the calendar has more than MAX_INTERVALS intervals");
        let first = self.intervals.remove(index);
        let second = &mut self.intervals[index];
        second.latest_end = (second.latest_end).min(first.latest_end + second.end - second.start);
        second.start -= first.end - first.start;
        second.attempt = second
            .attempt
            .filter(|&attempt| first.attempt == Some(attempt));
    }
}
