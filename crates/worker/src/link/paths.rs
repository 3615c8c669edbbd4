//! Limits and measures the bytes in flight from other domains (journal/shared-links.md).
//!
//! The links between domains can be far slower than the worker's own, and control messages wait in
//! their queues too. So the flows from one distance share a second window, which holds a round trip
//! and about a quantum at the rate that the scheduler has estimated. If that estimate is too low, the
//! window still delivers more than it, and so raises it.

use std::time::Duration;

use kvfleet_protocol::{Distance, NodeId, PathDelivery, RemoteSource, Timestamp};
use rustc_hash::FxHashMap;

use super::latency::LatencyEstimator;
use super::rate::Delivery;
use super::window::{MEASURING_QUANTA, STALL_WINDOW_COUNT, Window};

/// A source that no plan has named and that has sent nothing for this long is forgotten.
const SOURCE_LIFETIME: Duration = Duration::from_secs(30);
/// A longer latency shows a queue of other readers' windows, and all of them then shrink.
const MAX_LATENCY_WINDOWS: f64 = 2.0;
/// A window starts at this share of the estimate, which may be only a guess, and doubles in each round trip.
const MIN_RATE_SHARE: f64 = 1.0 / 16.0;
/// The weight of one window's deliveries in the mean latency.
const LATENCY_WEIGHT: f64 = 0.25;

/// The part of a flow's limits that its path sets.
#[derive(Clone, Copy)]
pub(super) struct PathLimit {
    /// Of the flows that share the window.
    distance: Distance,
    window_seconds: f64,
    /// A longer latency shrinks the window. It does not grow with the time of a unit, or the readers of a
    /// link that carries few units a second would delay its control messages until workers count as failed.
    max_latency_seconds: f64,
    pub window_bytes: u64,
    pub slice_bytes: u64,
}

struct PathState {
    latency: LatencyEstimator,
    /// A flow waits only for this window.
    is_limiting: bool,
    last_delivered_at: Timestamp,
    /// How much longer than in the worker's own window a silent flow stays in this one. A queue on a
    /// shared link would otherwise look like a stall, and each flow would add a window to that queue.
    stall_delay: Duration,
    /// The share of the scheduler's estimate for which the window is sized.
    rate_share: f64,
    /// From a grant to the arrival of its bytes.
    mean_latency_seconds: f64,
}

impl Default for PathState {
    fn default() -> Self {
        Self {
            latency: LatencyEstimator::default(),
            is_limiting: false,
            last_delivered_at: Timestamp::ZERO,
            stall_delay: Duration::ZERO,
            rate_share: MIN_RATE_SHARE,
            mean_latency_seconds: 0.0,
        }
    }
}

#[derive(Default)]
pub(crate) struct RemotePaths {
    /// Each with the time of its last use.
    sources: FxHashMap<NodeId, (RemoteSource, Timestamp)>,
    /// The source of the last probe, until a plan names it. The probe shows only that the path is at least
    /// that fast, since a scheduler could blame a limit on the wrong one of its links.
    probed_source: Option<NodeId>,
    /// By `get_path_index`.
    paths: [PathState; 2],
    deliveries: Vec<PathDelivery<Timestamp>>,
}

fn get_path_index(distance: Distance) -> usize {
    usize::from(distance == Distance::OtherZone)
}

impl RemotePaths {
    /// Call it before the fetches of an assignment open.
    pub fn add_sources(&mut self, now: Timestamp, sources: &[RemoteSource]) {
        (self.sources).retain(|_, (_, used_at)| now < *used_at + SOURCE_LIFETIME);
        (self.sources).extend(sources.iter().map(|source| (source.worker, (*source, now))));
        (self.probed_source).take_if(|&mut id| sources.iter().any(|source| source.worker == id));
    }

    /// Call it before a probe of the path from `source` opens.
    pub fn add_probed_source(&mut self, now: Timestamp, source: RemoteSource) {
        self.add_sources(now, &[source]);
        self.probed_source = Some(source.worker);
    }

    pub fn take_deliveries(&mut self) -> Vec<PathDelivery<Timestamp>> {
        std::mem::take(&mut self.deliveries)
    }

    /// Returns the distance of `holder` and the rate of its path, which ends with the link of `window`.
    fn find_path(&self, holder: NodeId, window: &Window) -> Option<(Distance, f64)> {
        let (source, _) = self.sources.get(&holder)?;
        let rate = (source.bytes_per_second.max(1) as f64).min(window.get_rate());
        Some((
            source.distance,
            rate * self.paths[get_path_index(source.distance)].rate_share,
        ))
    }

    /// Returns this worker's part of the rate of the path from `holder`, which other readers may share.
    /// Returns `None` for a `holder` in its domain.
    pub(super) fn estimate_throughput(&self, holder: NodeId, window: &Window) -> Option<f64> {
        let (distance, rate) = self.find_path(holder, window)?;
        let path = &self.paths[get_path_index(distance)];
        let window_bytes = self.compute_limit(holder, window)?.window_bytes;
        Some((rate / path.rate_share).min(window_bytes as f64 / path.mean_latency_seconds))
    }

    /// Returns `None` for a `holder` in this worker's domain.
    pub(super) fn compute_limit(&self, holder: NodeId, window: &Window) -> Option<PathLimit> {
        let (distance, rate) = self.find_path(holder, window)?;
        let (unit_bytes, quantum_seconds) =
            (window.get_unit_bytes(), window.get_quantum().as_secs_f64());
        let (slice_quanta, window_quanta) = MEASURING_QUANTA;
        let unit_seconds = unit_bytes as f64 / rate;
        // A slice is at least one unit at the full rate. A smaller share can reduce the whole window to one unit.
        let path = &self.paths[get_path_index(distance)];
        let slice_seconds = (slice_quanta * quantum_seconds).max(unit_seconds * path.rate_share);
        let round_trip_seconds = path.latency.get_covered_seconds(quantum_seconds);
        let window_seconds = slice_seconds * window_quanta / slice_quanta + round_trip_seconds;
        let to_bytes = |seconds: f64| (seconds / unit_seconds).round().max(1.0) as u64 * unit_bytes;
        Some(PathLimit {
            distance,
            window_seconds,
            max_latency_seconds: MAX_LATENCY_WINDOWS
                * (window_quanta * quantum_seconds + round_trip_seconds),
            window_bytes: to_bytes(window_seconds),
            slice_bytes: to_bytes(slice_seconds),
        })
    }

    /// Call it before each round of `try_issue`.
    pub(super) fn start_round(&mut self) {
        (self.paths.iter_mut()).for_each(|path| path.is_limiting = false);
    }

    /// Returns the distance, the link time and the stall time of each part of the paths' windows.
    fn iter_used_times(
        &self,
        now: Timestamp,
        window: &Window,
    ) -> impl Iterator<Item = (Distance, f64, Timestamp)> {
        (window.iter_bytes_in_flight()).filter_map(move |(holder, byte_count, stalls_at)| {
            let (distance, rate) = self.find_path(holder, window)?;
            let stalls_at = stalls_at + self.paths[get_path_index(distance)].stall_delay;
            (now < stalls_at).then(|| (distance, byte_count as f64 / rate, stalls_at))
        })
    }

    /// Returns when a window may next have room without a delivery.
    pub(super) fn find_next_release(&self, now: Timestamp, window: &Window) -> Timestamp {
        let stall_times = self.iter_used_times(now, window).map(|entry| entry.2);
        stall_times.min().unwrap_or(Timestamp::MAX)
    }

    /// Returns whether a flow with `flow_bytes` in flight may issue a slice for which both workers' links have room.
    pub(super) fn try_issue(
        &mut self,
        now: Timestamp,
        limit: PathLimit,
        flow_bytes: u64,
        window: &Window,
    ) -> bool {
        let used_seconds: f64 = (self.iter_used_times(now, window))
            .filter_map(|(distance, seconds, _)| (distance == limit.distance).then_some(seconds))
            .sum();
        let is_full = flow_bytes >= limit.window_bytes || used_seconds >= limit.window_seconds;
        self.paths[get_path_index(limit.distance)].is_limiting |= is_full;
        !is_full
    }

    pub(super) fn record_delivery(&mut self, delivery: Delivery, window: &Window) {
        let Delivery {
            peer,
            byte_count,
            issued_at,
            delivered_at: now,
            window_time,
        } = delivery;
        let Some((distance, rate)) = self.find_path(peer, window) else {
            return;
        };
        let limit = self
            .compute_limit(peer, window)
            .expect("the peer has a path");
        let entry = self.sources.get_mut(&peer).expect("the peer has a path");
        let used_at = std::mem::replace(&mut entry.1, now);
        let path = &mut self.paths[get_path_index(distance)];
        let latency = now - issued_at;
        path.stall_delay = STALL_WINDOW_COUNT * latency;
        // Each delivery is a part of the window, and applies that part of the correction.
        let correction =
            (limit.max_latency_seconds / latency.as_secs_f64()).min(MAX_LATENCY_WINDOWS);
        let weight = (byte_count as f64 / limit.window_bytes as f64).min(1.0);
        path.rate_share = (path.rate_share * correction.powf(weight)).clamp(MIN_RATE_SHARE, 1.0);
        path.mean_latency_seconds +=
            weight * LATENCY_WEIGHT * (latency.as_secs_f64() - path.mean_latency_seconds);
        // No bytes of this worker were ahead of these.
        if std::mem::replace(&mut path.last_delivered_at, now) <= issued_at {
            let link_time = Duration::from_secs_f64(byte_count as f64 / rate);
            (path.latency).record_round_trip(now, latency.saturating_sub(link_time), window_time);
        }
        let is_growing = path.rate_share < 1.0 && correction == MAX_LATENCY_WINDOWS;
        let is_limited = path.is_limiting && !is_growing && self.probed_source != Some(peer);
        let limited_byte_count = u64::from(is_limited) * byte_count;
        let previous = self
            .deliveries
            .iter_mut()
            .rfind(|other| other.source == peer);
        match previous.filter(|previous| issued_at <= previous.end) {
            Some(previous) => {
                previous.byte_count += byte_count;
                previous.limited_byte_count += limited_byte_count;
                previous.duration += now - std::mem::replace(&mut previous.end, now);
            }
            None => self.deliveries.push(PathDelivery {
                source: peer,
                byte_count,
                limited_byte_count,
                // Bytes of an advance grant can be issued as late as their arrival.
                duration: (now - issued_at.max(used_at)).max(window.compute_paced_time(byte_count)),
                end: now,
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::window::LinkSettings;
    use super::*;

    const UNIT_BYTES: u64 = 1000;
    const UNIT_TIME: Duration = Duration::from_millis(45);

    /// Returns the units in the window of a path after 50 deliveries with `latency`.
    fn count_window_units(latency: Duration) -> u64 {
        let window = Window::new(LinkSettings {
            initial_bytes_per_second: 1e9,
            unit_bytes: UNIT_BYTES,
            quantum: Duration::from_millis(5),
        });
        let source = RemoteSource {
            worker: NodeId::from((0, 0, 1)),
            distance: Distance::OtherZone,
            bytes_per_second: (UNIT_BYTES as f64 / UNIT_TIME.as_secs_f64()) as u64,
        };
        let mut paths = RemotePaths::default();
        paths.add_sources(Timestamp::ZERO, &[source]);
        for index in 0..50 {
            let issued_at = Timestamp::ZERO + index * latency;
            let delivery = Delivery {
                peer: source.worker,
                byte_count: UNIT_BYTES,
                issued_at,
                delivered_at: issued_at + latency,
                window_time: window.get_quantum(),
            };
            paths.record_delivery(delivery, &window);
        }
        paths
            .compute_limit(source.worker, &window)
            .unwrap()
            .window_bytes
            / UNIT_BYTES
    }

    #[test]
    fn a_queue_of_slow_units_shrinks_the_window_to_one_unit() {
        assert_eq!(count_window_units(2 * UNIT_TIME), 1);
        assert_eq!(count_window_units(Duration::from_millis(1)), 2);
    }
}
