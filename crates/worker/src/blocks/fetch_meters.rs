//! Measures each fetch for the schedulers.

use std::time::Duration;

use kvfleet_protocol::{FetchSample, NodeId, Timestamp};
use slotmap::SlotMap;

use super::command::FetchId;

/// A stream with this network delay is reported at this interval, without waiting for its end.
const SLOW_STREAM_INTERVAL: Duration = Duration::from_millis(200);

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

#[derive(Default)]
pub(super) struct FetchMeters {
    meters: SlotMap<FetchId, FetchMeter>,
    samples: Vec<FetchSample>,
}

impl FetchMeters {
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
        let delay = (now - meter.opened_at).saturating_sub(source_elapsed);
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
        std::mem::take(&mut self.samples)
    }
}
