//! The bytes in flight in one direction of a link, and when more may follow.
//!
//! Mostly it paces them just below the estimated rate, which leaves the link's queue empty. That
//! reveals nothing about the rate, so it periodically measures instead: it keeps a short queue, and
//! lets each delivery release the next bytes.

use std::ops::Range;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{FlowId, NodeId, Timestamp};
use smallvec::SmallVec;

use super::latency::{LatencyEstimator, ROUND_TRIP_INTERVAL};
use super::rate::{BacklogEvidence, Delivery, RateEstimator};

/// Larger blocks are sent in parts, which are multiples of this size.
const MAX_UNIT_BYTES: u64 = 64 << 10;
/// A connection is no faster than one core, so a fast link's window is spread over this many flows.
/// Each gets its share, within the bounds below.
const PARALLEL_FLOW_COUNT: usize = 8;
const MIN_FLOW_WINDOW_BYTES: u64 = 2 << 20;
const MAX_FLOW_WINDOW_BYTES: u64 = 12 << 20;
/// A connection reaches this rate even on a busy machine, unless its link is slower.
const MIN_CONNECTION_BYTES_PER_SECOND: f64 = 5e8;
/// The sizes of a slice, and of the window beyond one round trip, in quanta.
const PACED_QUANTA: (f64, f64) = (1.0, 3.0);
pub(super) const MEASURING_QUANTA: (f64, f64) = (0.5, 1.2);
/// What a flow may send without waiting for a grant, in quanta. It is at least half
/// a round trip.
const ADVANCE_QUANTA: f64 = 0.5;
/// A flow that delivers nothing for this many window times has stalled, and leaves the window.
pub(super) const STALL_WINDOW_COUNT: u32 = 2;
/// A timer that is at most this many quanta late costs no throughput.
const MAX_LATE_QUANTA: f64 = 0.4;
/// A quantum is `worker.transfer_quantum`, or this multiple of the timers' mean lateness if that is
/// longer. A machine that is short of CPU then sends fewer messages and waits for fewer.
const LATENESS_FACTOR: f64 = 10.0;
const MAX_ADAPTED_QUANTUM: Duration = Duration::from_millis(50);
/// Bytes that take this many quanta longer than earlier ones have waited behind them.
const MIN_QUEUE_QUANTA: f64 = 1.0;
/// A backlog that lasts less than this share of the window time is not measured.
const MIN_BACKLOG_SHARE: f64 = 0.7;
/// The share of its link time that a slice adds to a round trip: all on a wire, and none behind a
/// full token bucket.
const SERIALIZATION_SHARE: f64 = 0.75;
/// Between measurements, bytes are issued at this share of the estimate, so that no queue forms.
const PACING_SHARE: f64 = 0.96;
/// The time from a measurement that confirms the estimate to the next.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// A sample within this share of the estimate confirms it.
const MAX_CONFIRMATION_ERROR: f64 = 0.15;
/// Stalled bytes are forgotten after this time.
const STALLED_RETENTION: Duration = Duration::from_secs(2);
/// A message and its reply may each wait behind a window of three units, and then a unit must arrive.
const MAX_QUEUED_UNITS: u64 = 7;

#[derive(Clone, Copy)]
pub(crate) struct LinkSettings {
    /// The estimate before any measurement.
    pub initial_bytes_per_second: f64,
    /// Windows and slices are multiples of this size.
    pub unit_bytes: u64,
    pub quantum: Duration,
}

impl LinkSettings {
    pub fn new(config: &Config) -> Self {
        let (hardware, model) = (&config.hardware, &config.model);
        Self {
            initial_bytes_per_second: hardware.link_rate.as_u64() as f64
                * hardware.get_scale(model),
            unit_bytes: model.get_block_bytes().min(MAX_UNIT_BYTES),
            quantum: config.worker.transfer_quantum,
        }
    }

    /// Returns the most that indivisible units add to a round trip at `bytes_per_second`.
    pub fn compute_queue_time(&self, bytes_per_second: f64) -> Duration {
        let byte_count = MAX_QUEUED_UNITS * self.unit_bytes;
        Duration::from_nanos((1e9 * byte_count as f64 / bytes_per_second) as u64)
    }
}

/// Bytes of one flow that were sent or granted together, and are not delivered.
struct Segment {
    flow: FlowId,
    peer: NodeId,
    /// Offsets in the flow.
    start: u64,
    end: u64,
    issued_at: Timestamp,
    stalls_at: Timestamp,
    /// Nothing was in flight before it.
    measures_round_trip: bool,
}

pub(super) struct Window {
    settings: LinkSettings,
    /// Oldest first.
    segments: Vec<Segment>,
    rate: RateEstimator,
    latency: LatencyEstimator,
    /// A measuring window drains `ROUND_TRIP_INTERVAL` after this, to time a round trip without its own queue.
    round_trip_started_at: Timestamp,
    last_delivered_at: Timestamp,
    /// The time for which the link delivered nothing before that, although it had bytes.
    last_silence: Duration,
    /// The shortest time from issue to delivery since the window was last empty.
    least_latency: Duration,
    /// From this time on, only the window limits the link.
    measures_from: Timestamp,
    is_measuring: bool,
    /// The bytes issued so far take the link until this time.
    busy_until: Timestamp,
    // Derived from the measurements.
    quantum: Duration,
    duration: Duration,
    byte_count: u64,
    slice_bytes: u64,
    advance_bytes: u64,
}

impl Window {
    pub fn new(settings: LinkSettings) -> Self {
        let mut window = Self {
            settings,
            segments: Vec::new(),
            rate: RateEstimator::new(settings.initial_bytes_per_second),
            latency: LatencyEstimator::default(),
            round_trip_started_at: Timestamp::ZERO,
            last_delivered_at: Timestamp::ZERO,
            last_silence: Duration::ZERO,
            least_latency: Duration::ZERO,
            measures_from: Timestamp::ZERO,
            is_measuring: true,
            busy_until: Timestamp::ZERO,
            quantum: settings.quantum,
            duration: Duration::ZERO,
            byte_count: 0,
            slice_bytes: 0,
            advance_bytes: 0,
        };
        window.update_sizes();
        window
    }

    pub fn get_rate(&self) -> f64 {
        self.rate.get_rate()
    }

    pub fn compute_queue_time(&self) -> Duration {
        self.settings.compute_queue_time(self.get_rate())
    }

    pub fn get_quantum(&self) -> Duration {
        self.quantum
    }

    /// Returns the bytes in flight, each with their peer and the time at which their flow stalls.
    pub fn iter_bytes_in_flight(&self) -> impl Iterator<Item = (NodeId, u64, Timestamp)> {
        (self.segments.iter())
            .map(|segment| (segment.peer, segment.end - segment.start, segment.stalls_at))
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Returns the most bytes of one flow that may be in flight.
    pub fn get_flow_bytes(&self) -> u64 {
        self.byte_count.min(self.get_max_flow_bytes())
    }

    fn get_max_flow_bytes(&self) -> u64 {
        (self.byte_count / PARALLEL_FLOW_COUNT as u64)
            .clamp(MIN_FLOW_WINDOW_BYTES, MAX_FLOW_WINDOW_BYTES)
    }

    /// Returns the bytes that are sent or granted at a time.
    pub fn get_slice_bytes(&self) -> u64 {
        self.slice_bytes
    }

    /// Returns what a flow may send without waiting for a grant.
    pub fn get_advance_bytes(&self) -> u64 {
        self.advance_bytes
    }

    pub fn get_unit_bytes(&self) -> u64 {
        self.settings.unit_bytes
    }

    fn sum_bytes(&self, is_included: impl Fn(&Segment) -> bool) -> u64 {
        let included = self.segments.iter().filter(|segment| is_included(segment));
        included.map(|segment| segment.end - segment.start).sum()
    }

    /// Returns the bytes that may be issued now: none, or at least half a slice.
    pub fn count_free_bytes(&self, now: Timestamp) -> u64 {
        if !self.is_measuring && now < self.busy_until {
            return 0;
        }
        let used_bytes = self.sum_bytes(|segment| now < segment.stalls_at);
        let free_bytes = self.byte_count.saturating_sub(used_bytes);
        let is_draining = self.is_measuring
            && used_bytes > 0
            && now > self.round_trip_started_at + ROUND_TRIP_INTERVAL;
        match is_draining || 2 * free_bytes < self.slice_bytes {
            true => 0,
            false if self.is_measuring => free_bytes,
            false => self.slice_bytes,
        }
    }

    /// Returns when bytes may next become free without a delivery.
    pub fn find_next_release(&self, now: Timestamp) -> Timestamp {
        if !self.is_measuring && now < self.busy_until {
            return self.busy_until;
        }
        let times = self.segments.iter().map(|segment| segment.stalls_at);
        (times.filter(|&time| now < time).min()).unwrap_or(Timestamp::MAX)
    }

    /// The bytes of `flow` at `offsets` are now in flight. With `starts_round_trip`, they are so
    /// because of a message that this worker sends now.
    pub fn issue_bytes(
        &mut self,
        now: Timestamp,
        (flow, peer): (FlowId, NodeId),
        offsets: Range<u64>,
        starts_round_trip: bool,
    ) {
        let measures_round_trip = starts_round_trip
            && self
                .segments
                .iter()
                .all(|segment| segment.stalls_at <= now && segment.flow != flow);
        if measures_round_trip {
            self.round_trip_started_at = now;
        }
        self.busy_until = self
            .busy_until
            .max(now - self.quantum.mul_f64(MAX_LATE_QUANTA))
            + self.compute_paced_time(offsets.end - offsets.start);
        self.segments.push(Segment {
            flow,
            peer,
            start: offsets.start,
            end: offsets.end,
            issued_at: now,
            stalls_at: now + STALL_WINDOW_COUNT * self.duration,
            measures_round_trip,
        });
    }

    /// The bytes of `flow` from `offset` on will not be delivered.
    pub fn cancel_bytes(&mut self, flow: FlowId, offset: u64) {
        let mut byte_count = 0;
        self.segments.retain_mut(|segment| {
            if segment.flow == flow {
                let end = offset.clamp(segment.start, segment.end);
                byte_count += std::mem::replace(&mut segment.end, end) - end;
            }
            segment.start < segment.end
        });
        self.busy_until = self.busy_until - self.compute_paced_time(byte_count);
    }

    pub fn compute_paced_time(&self, byte_count: u64) -> Duration {
        Duration::from_nanos((1e9 * byte_count as f64 / (PACING_SHARE * self.get_rate())) as u64)
    }

    /// Every byte of `flow` before `offset` has been delivered. Returns those that were in flight.
    pub fn deliver_bytes(&mut self, now: Timestamp, flow: FlowId, offset: u64) -> Option<Delivery> {
        let is_delivered = |segment: &Segment| segment.flow == flow && segment.start < offset;
        let &Segment {
            peer,
            issued_at,
            measures_round_trip,
            ..
        } = self.segments.iter().find(|segment| is_delivered(segment))?;
        let evidence = self.check_backlog(now, issued_at);
        let stalls_at = now + STALL_WINDOW_COUNT * self.duration;
        let mut byte_count = 0;
        self.segments.retain_mut(|segment| {
            if segment.flow == flow {
                let start = offset.clamp(segment.start, segment.end);
                byte_count += start - std::mem::replace(&mut segment.start, start);
                (segment.stalls_at, segment.measures_round_trip) = (stalls_at, false);
            }
            segment.start < segment.end
        });
        if measures_round_trip {
            let link_time = self.compute_paced_time(byte_count);
            self.latency.record_round_trip(
                now,
                (now - issued_at).saturating_sub(link_time.mul_f64(SERIALIZATION_SHARE)),
                self.duration,
            );
        }
        let delivery = Delivery {
            peer,
            byte_count,
            issued_at,
            delivered_at: now,
            window_time: self.duration,
        };
        self.rate.record_delivery(&delivery);
        if self.is_measuring {
            self.measure_delivery(delivery, evidence);
        } else if evidence.is_some() {
            // A queue in spite of pacing may mean that the rate has fallen.
            self.measures_from = now;
        }
        self.is_measuring = now >= self.measures_from;
        self.update_sizes();
        Some(delivery)
    }

    /// `lateness` is how late the tick's timer was.
    pub fn run_tick(&mut self, now: Timestamp, lateness: Duration) {
        self.latency.record_lateness(lateness);
        self.quantum =
            Duration::from_secs_f64(LATENESS_FACTOR * self.latency.get_lateness_seconds())
                .min(MAX_ADAPTED_QUANTUM)
                .max(self.settings.quantum);
        (self.segments).retain(|segment| now < segment.stalls_at + STALLED_RETENTION);
    }

    /// Returns what shows that the link was busy from its previous delivery until `now`, when it delivers
    /// bytes that were issued at `issued_at`.
    fn check_backlog(&mut self, now: Timestamp, issued_at: Timestamp) -> Option<BacklogEvidence> {
        let previous_at = std::mem::replace(&mut self.last_delivered_at, now);
        let silence = now - previous_at.max(issued_at);
        self.least_latency = match issued_at < previous_at {
            true => self.least_latency.min(now - issued_at),
            false => now - issued_at,
        };
        // One long silence is a retransmission or a pause. On a slow link, all are long.
        let previous_silence = std::mem::replace(&mut self.last_silence, silence);
        if silence > STALL_WINDOW_COUNT * self.duration.max(previous_silence) {
            return None;
        }
        let used_bytes =
            self.sum_bytes(|segment| (segment.issued_at..segment.stalls_at).contains(&previous_at));
        // A window that is far too large never fills, but its bytes arrive later and later.
        let queued_latency = match self.is_measuring {
            true => self
                .duration
                .min(self.least_latency + self.quantum.mul_f64(MIN_QUEUE_QUANTA)),
            false => self.duration,
        };
        // The flows of one fetch may be too few to fill the window of a very high estimate.
        let full_bytes = (self.byte_count).min(PARALLEL_FLOW_COUNT as u64 * MAX_FLOW_WINDOW_BYTES);
        if used_bytes + self.slice_bytes.max(full_bytes / 8) > full_bytes {
            return Some(BacklogEvidence::FullWindow);
        }
        (issued_at + queued_latency + self.compute_connection_latency() <= previous_at)
            .then_some(BacklogEvidence::Latency)
    }

    /// Returns the latency that connections explain by themselves, if too few are in use to fill
    /// the window. Their rate is that of their cores, and says nothing about the link.
    fn compute_connection_latency(&self) -> Duration {
        let flow_bytes = self.get_max_flow_bytes();
        let mut flows = SmallVec::<[FlowId; PARALLEL_FLOW_COUNT]>::new();
        let can_fill_window = self.byte_count <= flow_bytes
            || self.segments.iter().any(|segment| {
                if !flows.contains(&segment.flow) {
                    flows.push(segment.flow);
                }
                flows.len() == PARALLEL_FLOW_COUNT
            });
        match can_fill_window {
            true => Duration::ZERO,
            false => Duration::from_secs_f64(flow_bytes as f64 / MIN_CONNECTION_BYTES_PER_SECOND),
        }
    }

    fn measure_delivery(&mut self, delivery: Delivery, evidence: Option<BacklogEvidence>) {
        let now = delivery.delivered_at;
        let was_queued = 2.0 * (now - delivery.issued_at).as_secs_f64()
            >= self.duration.as_secs_f64() + self.latency.get_round_trip_seconds();
        let sample = match evidence {
            Some(evidence) => self.rate.extend_backlog(delivery, evidence, was_queued),
            None => self
                .rate
                .restart_backlog(delivery, self.duration.mul_f64(MIN_BACKLOG_SHARE)),
        };
        if sample
            .is_some_and(|sample| (sample / self.get_rate() - 1.0).abs() <= MAX_CONFIRMATION_ERROR)
        {
            self.rate.discard_backlog();
            self.measures_from = now + MEASUREMENT_INTERVAL;
            let used_bytes = self.sum_bytes(|segment| now < segment.stalls_at);
            self.busy_until = now + self.compute_paced_time(used_bytes).min(self.quantum);
        }
    }

    fn update_sizes(&mut self) {
        let unit_bytes = self.settings.unit_bytes;
        let units_per_second = self.get_rate() / unit_bytes as f64;
        let to_bytes =
            |seconds: f64| ((seconds * units_per_second + 0.5) as u64).max(1) * unit_bytes;
        let (slice_quanta, window_quanta) = match self.is_measuring {
            true => MEASURING_QUANTA,
            false => PACED_QUANTA,
        };
        let quantum_seconds = self.quantum.as_secs_f64();
        let slice_seconds = (slice_quanta * quantum_seconds).max(1.0 / units_per_second);
        let seconds = slice_seconds * window_quanta / slice_quanta
            + self.latency.get_covered_seconds(quantum_seconds);
        self.duration = Duration::from_nanos((1e9 * seconds) as u64);
        self.byte_count = to_bytes(seconds);
        let max_slice_bytes = (self.get_max_flow_bytes() / 3).next_multiple_of(unit_bytes);
        self.slice_bytes = to_bytes(slice_seconds).min(max_slice_bytes);
        let advance_seconds =
            (ADVANCE_QUANTA * quantum_seconds).max(self.latency.get_round_trip_seconds() / 2.0);
        self.advance_bytes = to_bytes(advance_seconds).min(self.get_max_flow_bytes());
    }
}
