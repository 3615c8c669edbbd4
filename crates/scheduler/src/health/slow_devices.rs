//! Orders probes of the engines and links that were measured as slow.
//!
//! Only work measures a device, and plans avoid a slow one. So its estimate would outlive a recovery.
//! See `journal/recovery-probes.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfleet_protocol::{Timestamp, WorkerLoad};

use super::SLOW_FACTOR;
use super::evidence::FetchEnd;
use crate::WorkerIndex;
use crate::topology::AreaIndex;

/// A slow device is probed after this time without a measurement, if a request was refused since.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Without a refusal, the estimate costs little, and is checked only this often.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Device {
    Engine(WorkerIndex),
    Link(WorkerIndex, FetchEnd),
    SharedLink(AreaIndex, FetchEnd),
}

/// The link of `area`, in the direction of the fetches that have their `end` in it.
pub(crate) struct SharedLinkEstimate {
    pub area: AreaIndex,
    pub end: FetchEnd,
    pub bytes_per_second: f64,
}

struct Estimate {
    /// The slowdown of a worker's device, or the bytes per second of a shared link.
    value: f64,
    /// When `value` last changed, or a probe was ordered.
    measured_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct SlowDevices {
    estimates: BTreeMap<Device, Estimate>,
    last_refused_at: Timestamp,
}

impl SlowDevices {
    pub fn record_refusal(&mut self, now: Timestamp) {
        self.last_refused_at = now;
    }

    /// `link_rate` is the nominal one, in bytes per second.
    pub fn record_load(
        &mut self,
        now: Timestamp,
        worker: WorkerIndex,
        load: &WorkerLoad,
        link_rate: Option<f64>,
    ) {
        let [egress, ingress] = (link_rate.zip(load.rates)).map_or([1.0; 2], |(nominal, rates)| {
            [rates.egress, rates.ingress].map(|rate| nominal / rate as f64)
        });
        for (device, slowdown) in [
            (Device::Engine(worker), load.engine_slowdown.into()),
            (Device::Link(worker, FetchEnd::Source), egress),
            (Device::Link(worker, FetchEnd::Reader), ingress),
        ] {
            if slowdown <= SLOW_FACTOR {
                self.estimates.remove(&device);
            } else {
                self.record_estimate(now, device, slowdown);
            }
        }
    }

    /// `links` are all shared links that are slow, in order of their areas and ends.
    pub fn record_shared_links(&mut self, now: Timestamp, links: &[SharedLinkEstimate]) {
        let get_device = |link: &SharedLinkEstimate| Device::SharedLink(link.area, link.end);
        self.estimates.retain(|device, _| {
            !matches!(device, Device::SharedLink(..))
                || links.binary_search_by_key(device, get_device).is_ok()
        });
        for link in links {
            self.record_estimate(now, get_device(link), link.bytes_per_second);
        }
    }

    fn record_estimate(&mut self, measured_at: Timestamp, device: Device, value: f64) {
        if (self.estimates.get(&device)).is_none_or(|estimate| estimate.value != value) {
            self.estimates
                .insert(device, Estimate { value, measured_at });
        }
    }

    pub(super) fn remove_worker(&mut self, worker: WorkerIndex) {
        self.estimates.retain(|&device, _| {
            !matches!(device, Device::Engine(owner) | Device::Link(owner, _) if owner == worker)
        });
    }

    /// Returns the device with the oldest estimate, and that estimate's value, if its probe is due. One probe
    /// for each call bounds their traffic in a fleet whose links are all slow.
    pub(super) fn take_due_probe(&mut self, now: Timestamp) -> Option<(Device, f64)> {
        let (&device, estimate) =
            (self.estimates.iter_mut()).min_by_key(|entry| entry.1.measured_at)?;
        let interval = match self.last_refused_at > estimate.measured_at {
            true => MIN_PROBE_INTERVAL,
            false => MAX_PROBE_INTERVAL,
        };
        (now - estimate.measured_at >= interval).then(|| {
            estimate.measured_at = now;
            (device, estimate.value)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds of the probes, of 70, for an engine that reports `get_slowdown` in each.
    fn list_probe_seconds(refusal_seconds: &[u64], get_slowdown: impl Fn(u64) -> f32) -> Vec<u64> {
        let mut devices = SlowDevices::default();
        Vec::from_iter((0..70).filter(|&second| {
            let now = Timestamp::ZERO + Duration::from_secs(second);
            let load = WorkerLoad {
                engine_slowdown: get_slowdown(second),
                ..WorkerLoad::default()
            };
            devices.record_load(now, 0, &load, None);
            if refusal_seconds.contains(&second) {
                devices.record_refusal(now);
            }
            devices.take_due_probe(now).is_some()
        }))
    }

    #[test]
    fn only_a_slow_device_without_measurements_is_probed_and_sooner_after_a_refusal() {
        assert_eq!(list_probe_seconds(&[], |_| 10.0), [30, 60]);
        assert_eq!(list_probe_seconds(&[5, 6], |_| 10.0), [5, 7, 37, 67]);
        assert!(list_probe_seconds(&[5], |_| 1.5).is_empty());
        assert!(list_probe_seconds(&[5], |second| 10.0 + second as f32).is_empty());
    }
}
