//! The real speeds of a worker's link and SSD, where they are below the nominal ones.

use std::time::Duration;

use kvfleet_protocol::{WorkerCounters, WorkerProfile};

use super::evidence::FetchEnd;
use crate::planner::control::MeasuredRates;

/// A learned rate doubles in this time without a measurement. Plans avoid a slow device, so only
/// such optimism finds that it has recovered.
const DOUBLING_TIME: Duration = Duration::from_secs(2);
/// An SSD's speed is measured over this much of its busy time, which averages out single reads.
const MIN_SSD_BUSY_TIME: Duration = Duration::from_millis(300);
/// The least learned rate as a share of the nominal one. It bounds the time to recover.
const MIN_NOMINAL_SHARE: f64 = 1.0 / 64.0;
/// Stands for the rate of a device without a limiter, in bytes per second.
const UNLIMITED_RATE: f64 = 1e12;

/// Bytes per second.
#[derive(Clone, Copy)]
struct LearnedRate {
    nominal: f64,
    current: f64,
}

impl LearnedRate {
    fn new(nominal: Option<f64>) -> Self {
        let nominal = nominal.unwrap_or(UNLIMITED_RATE);
        Self {
            nominal,
            current: nominal,
        }
    }

    fn set_rate(&mut self, rate: f64) {
        let min_rate = match self.nominal < UNLIMITED_RATE {
            true => self.nominal * MIN_NOMINAL_SHARE,
            false => 1e6,
        };
        self.current = rate.max(min_rate).min(self.nominal);
    }
}

pub(super) struct DeviceRates {
    /// By [`FetchEnd`].
    link: [LearnedRate; 2],
    ssd: LearnedRate,
    /// The worker's busy time and bytes of SSD reads at the start of the current measurement.
    ssd_start: (Duration, u64),
    /// The last measurement, while `ssd` is below nominal.
    measured_ssd_share: Option<f64>,
    is_changed: bool,
}

impl DeviceRates {
    pub fn new(profile: &WorkerProfile, counters: &WorkerCounters) -> Self {
        Self {
            link: [LearnedRate::new(profile.link_bytes_per_second); 2],
            ssd: LearnedRate::new(profile.ssd_read_bytes_per_second),
            ssd_start: (counters.disk_read_time, counters.ssd_read_bytes),
            measured_ssd_share: None,
            is_changed: false,
        }
    }

    /// The link was saturated while it carried `rate` for the fetches of `end`.
    pub fn record_saturated_link(&mut self, end: FetchEnd, rate: f64) {
        self.link[end as usize].set_rate(rate);
        self.is_changed = true;
    }

    /// One fetch had `rate`, so the link has at least that.
    pub fn record_fetch_rate(&mut self, end: FetchEnd, rate: f64) {
        let link = &mut self.link[end as usize];
        if link.current < rate.min(link.nominal) {
            link.set_rate(rate);
            self.is_changed = true;
        }
    }

    pub fn record_counters(&mut self, counters: &WorkerCounters) {
        let busy_time = counters.disk_read_time.saturating_sub(self.ssd_start.0);
        if busy_time >= MIN_SSD_BUSY_TIME {
            let byte_count = counters.ssd_read_bytes.saturating_sub(self.ssd_start.1);
            let previous_rate = self.ssd.current;
            (self.ssd).set_rate(byte_count as f64 / busy_time.as_secs_f64());
            self.is_changed |= self.ssd.current != previous_rate;
            self.measured_ssd_share =
                (self.ssd.nominal < UNLIMITED_RATE).then_some(self.ssd.current / self.ssd.nominal);
            self.ssd_start = (counters.disk_read_time, counters.ssd_read_bytes);
        }
    }

    /// Raises the learned rates for `elapsed` time in which the worker was in use.
    pub fn relax_rates(&mut self, elapsed: Duration) {
        for rate in self.link.iter_mut().chain([&mut self.ssd]) {
            if rate.current < rate.nominal {
                rate.set_rate(rate.current * elapsed.div_duration_f64(DOUBLING_TIME).exp2());
                self.is_changed = true;
            }
        }
        if self.ssd.current >= self.ssd.nominal {
            self.measured_ssd_share = None;
        }
    }

    /// Returns the SSD's last measured rate as a share of the nominal one, if it may still be lower.
    pub fn get_ssd_share(&self) -> Option<f64> {
        self.measured_ssd_share
    }

    pub fn get_rates(&self) -> MeasuredRates {
        MeasuredRates {
            egress: Some(self.link[FetchEnd::Source as usize].current),
            ingress: Some(self.link[FetchEnd::Reader as usize].current),
            ssd_read: Some(self.ssd.current),
        }
    }

    /// Returns the rates if they have changed since the last call.
    pub fn take_changed_rates(&mut self) -> Option<MeasuredRates> {
        std::mem::take(&mut self.is_changed).then(|| self.get_rates())
    }
}
