//! Measures each fetch for the schedulers.

use std::time::Duration;

use kvfleet_protocol::{FetchSample, NodeId, Timestamp};
use slotmap::SlotMap;

use super::command::FetchId;
use crate::link::LinkSettings;

/// A stream with this network delay is reported at this interval, without waiting for its end.
const SLOW_STREAM_INTERVAL: Duration = Duration::from_millis(200);
/// A delay counts towards the mean up to this plus twice the mean, so that one pause moves it little.
const MIN_COUNTED_DELAY_LIMIT: Duration = Duration::from_millis(50);
/// The inverse of one fetch's weight in the mean delay.
const DELAY_SMOOTHING_DIVISOR: u32 = 16;

struct FetchMeter {
    source: NodeId,
    opened_at: Timestamp,
    // Since the stream's previous sample, if any.
    started_at: Timestamp,
    last_received_at: Timestamp,
    byte_count: u64,
    network_delay: Duration,
}

impl FetchMeter {
    fn take_sample(&mut self, is_failed: bool) -> FetchSample {
        let started_at = std::mem::replace(&mut self.started_at, self.last_received_at);
        FetchSample::new(
            self.source,
            std::mem::take(&mut self.byte_count),
            self.last_received_at - started_at,
            std::mem::take(&mut self.network_delay),
            is_failed,
        )
    }
}

pub(super) struct FetchMeters {
    meters: SlotMap<FetchId, FetchMeter>,
    samples: Vec<FetchSample>,
    /// Of the network delays of recent fetches that brought bytes.
    mean_delay: Duration,
    /// The wait behind units that take longer than a quantum at the configured rate, which is no fault.
    expected_delay: Duration,
}

impl FetchMeters {
    pub fn new(link: LinkSettings) -> Self {
        let unit_per_quantum = link.unit_bytes as f64 / link.quantum.as_secs_f64();
        Self {
            meters: SlotMap::default(),
            samples: Vec::new(),
            mean_delay: Duration::ZERO,
            expected_delay: (link.compute_queue_time(link.initial_bytes_per_second))
                .saturating_sub(link.compute_queue_time(unit_per_quantum)),
        }
    }

    pub fn open_meter(&mut self, now: Timestamp, source: NodeId) -> FetchId {
        self.meters.insert(FetchMeter {
            source,
            opened_at: now,
            started_at: now,
            last_received_at: now,
            byte_count: 0,
            network_delay: Duration::ZERO,
        })
    }

    /// The source sent the bytes `source_elapsed` after it received the request.
    pub fn record_bytes(
        &mut self,
        now: Timestamp,
        id: FetchId,
        byte_count: u64,
        source_elapsed: Duration,
    ) {
        let Some(meter) = self.meters.get_mut(id) else {
            return;
        };
        let delay = (now - meter.opened_at)
            .saturating_sub(source_elapsed.saturating_add(self.expected_delay));
        meter.network_delay = meter.network_delay.max(delay);
        meter.byte_count += byte_count;
        meter.last_received_at = now;
        if delay >= SLOW_STREAM_INTERVAL && now - meter.started_at >= SLOW_STREAM_INTERVAL {
            self.samples.push(meter.take_sample(false));
        }
    }

    /// A stream that brought no bytes and did not fail says nothing about the network.
    pub fn close_meter(&mut self, id: FetchId, is_failed: bool) {
        if let Some(mut meter) = self.meters.remove(id)
            && (is_failed || meter.byte_count > 0)
        {
            self.samples.push(meter.take_sample(is_failed));
        }
    }

    pub fn take_samples(&mut self) -> Vec<FetchSample> {
        // One stall delays all concurrent fetches, so those of one report count as one.
        let answered = self.samples.iter().filter(|sample| sample.byte_count > 0);
        if let Some(delay) = answered.map(FetchSample::get_network_delay).min() {
            let delay = delay.min(MIN_COUNTED_DELAY_LIMIT + 2 * self.mean_delay);
            self.mean_delay =
                (self.mean_delay * (DELAY_SMOOTHING_DIVISOR - 1) + delay) / DELAY_SMOOTHING_DIVISOR;
        }
        std::mem::take(&mut self.samples)
    }

    pub fn get_mean_delay(&self) -> Duration {
        self.mean_delay
    }
}
