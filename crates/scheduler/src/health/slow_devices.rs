//! Orders probes of the engines and links that their workers have measured as slow.
//!
//! Only work measures a device, and plans avoid a slow one. So its estimate would outlive a recovery.
//! See `journal/recovery-probes.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfleet_protocol::{Timestamp, WorkerLoad};

use super::SLOW_FACTOR;
use super::evidence::FetchEnd;
use crate::WorkerIndex;

/// A slow device is probed after this time without a measurement, if a request was refused since.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Without a refusal, the estimate costs little, and is checked only this often.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Device {
    Engine,
    Link(FetchEnd),
}

struct Estimate {
    slowdown: f64,
    /// When `slowdown` last changed, or a probe was ordered.
    measured_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct SlowDevices {
    estimates: BTreeMap<(WorkerIndex, Device), Estimate>,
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
            (Device::Engine, load.engine_slowdown.into()),
            (Device::Link(FetchEnd::Source), egress),
            (Device::Link(FetchEnd::Reader), ingress),
        ] {
            let key = (worker, device);
            if slowdown <= SLOW_FACTOR {
                self.estimates.remove(&key);
            } else if (self.estimates.get(&key))
                .is_none_or(|estimate| estimate.slowdown != slowdown)
            {
                self.estimates.insert(
                    key,
                    Estimate {
                        slowdown,
                        measured_at: now,
                    },
                );
            }
        }
    }

    pub(super) fn remove_worker(&mut self, worker: WorkerIndex) {
        self.estimates.retain(|key, _| key.0 != worker);
    }

    /// Returns the device with the oldest estimate if its probe is due. One probe for each call bounds
    /// their traffic in a fleet whose links are all slow.
    pub(super) fn take_due_probe(&mut self, now: Timestamp) -> Option<(WorkerIndex, Device)> {
        let (&key, estimate) =
            (self.estimates.iter_mut()).min_by_key(|entry| entry.1.measured_at)?;
        let interval = match self.last_refused_at > estimate.measured_at {
            true => MIN_PROBE_INTERVAL,
            false => MAX_PROBE_INTERVAL,
        };
        (now - estimate.measured_at >= interval).then(|| {
            estimate.measured_at = now;
            key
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
