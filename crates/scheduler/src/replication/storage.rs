//! What further home copies cost each worker's tiers.

use kvfleet_protocol::{MARGINAL_AGE_SHARE, WorkerProfile, WorkerReport};

use crate::WorkerIndex;
use crate::average::{DecayingRate, RecentSamples};
use crate::workers::WorkerMap;

/// One worker's rates are averages over this time, in which its DRAM absorbs a burst of writes.
const WORKER_WINDOW_SECONDS: f64 = 20.0;
/// The pool's rates are averages over this time. Marginal hits are rare.
const POOL_WINDOW_SECONDS: f64 = 120.0;
/// A block displaces at least this many hits, so that workers fill evenly before any evicts.
const MIN_DISPLACED_HITS: f64 = 0.02;
/// The probability of an overflow is this power of the SSD's write utilization, as in a queue with
/// capacity for this many documents.
const OVERFLOW_EXPONENT: i32 = 20;
/// An SSD that fails to write this share of its new home copies is saturated, whatever its nominal rate.
const SATURATED_LOSS_SHARE: f64 = 0.05;

#[derive(Clone)]
struct WorkerStorage {
    dram_bytes: f64,
    ssd_bytes: f64,
    /// 0 if the write rate is unknown.
    write_seconds_per_byte: f64,
    new_home_bytes: DecayingRate,
    unwritten_bytes: DecayingRate,
    /// The last report's `marginal_hit_bytes` and `unwritten_evicted_bytes`.
    counters: Option<[u64; 2]>,
}

/// What storing one more block on a worker makes the pool lose.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct StorageLoss {
    /// The later hits on the blocks that it displaces.
    pub displaced_hits: f64,
    /// The probability that a block leaves DRAM before the SSD has had time to write it.
    pub overflow_probability: f64,
}

pub(super) struct StorageLoad {
    workers: WorkerMap<WorkerStorage>,
    new_home_bytes: DecayingRate,
    marginal_hit_bytes: DecayingRate,
    /// The shares of their capacities that reporting workers fill in a second.
    turnover_rates: RecentSamples,
}

/// One worker's storage load at the time of a decision.
#[derive(Clone, Copy)]
pub(super) struct StorageQuote {
    displaced_hits: f64,
    write_utilization: f64,
    utilization_per_block: f64,
    saturation: f64,
}

impl StorageQuote {
    /// Returns the mean loss for each of `block_count` further blocks.
    pub fn predict_loss(&self, block_count: u32) -> StorageLoss {
        let utilization =
            self.write_utilization + self.utilization_per_block * f64::from(block_count) / 2.0;
        StorageLoss {
            displaced_hits: self.displaced_hits,
            overflow_probability: (utilization.powi(OVERFLOW_EXPONENT) + self.saturation).min(1.0),
        }
    }
}

impl WorkerStorage {
    /// Returns 0 if the SSD writes all of `home_rate`, and 1 or more if it is saturated.
    fn measure_saturation(&self, now: f64, home_rate: f64) -> f64 {
        self.unwritten_bytes.predict_rate(now, 0.0) / (home_rate * SATURATED_LOSS_SHARE).max(1.0)
    }
}

impl StorageLoad {
    pub fn new() -> Self {
        Self {
            workers: WorkerMap::default(),
            new_home_bytes: DecayingRate::new(POOL_WINDOW_SECONDS),
            marginal_hit_bytes: DecayingRate::new(POOL_WINDOW_SECONDS),
            turnover_rates: RecentSamples::default(),
        }
    }

    pub fn add_worker(&mut self, worker: WorkerIndex, profile: &WorkerProfile) {
        let storage = WorkerStorage {
            dram_bytes: profile.dram_bytes.max(1) as f64,
            ssd_bytes: profile.ssd_bytes as f64,
            write_seconds_per_byte: profile
                .ssd_write_bytes_per_second
                .map_or(0.0, |rate| 1.0 / rate.max(1.0)),
            new_home_bytes: DecayingRate::new(WORKER_WINDOW_SECONDS),
            unwritten_bytes: DecayingRate::new(WORKER_WINDOW_SECONDS),
            counters: None,
        };
        self.workers.insert(worker, storage);
    }

    /// Returns the bytes of home copies that the worker should hold: its capacity, or half of it
    /// while its SSD is saturated.
    pub fn handle_report(&mut self, now: f64, worker: WorkerIndex, report: &WorkerReport) -> f64 {
        let storage = &mut self.workers[worker];
        let counters = [
            report.counters.marginal_hit_bytes,
            report.counters.unwritten_evicted_bytes,
        ];
        let previous = storage.counters.replace(counters).unwrap_or(counters);
        let rates = [&mut self.marginal_hit_bytes, &mut storage.unwritten_bytes];
        for (index, rate) in rates.into_iter().enumerate() {
            if counters[index] > previous[index] {
                rate.add_amount(now, (counters[index] - previous[index]) as f64);
            }
        }
        storage.ssd_bytes = report.load.ssd_usable_bytes as f64;
        let capacity_bytes = storage.dram_bytes + storage.ssd_bytes;
        let home_rate = storage.new_home_bytes.predict_rate(now, 0.0);
        self.turnover_rates.add_sample(home_rate / capacity_bytes);
        match storage.measure_saturation(now, home_rate) >= 1.0 {
            true => capacity_bytes / 2.0,
            false => capacity_bytes,
        }
    }

    pub fn record_homes(&mut self, now: f64, worker: WorkerIndex, byte_count: f64) {
        self.new_home_bytes.add_amount(now, byte_count);
        (self.workers[worker].new_home_bytes).add_amount(now, byte_count);
    }

    pub fn quote_worker(&self, now: f64, worker: WorkerIndex, block_bytes: f64) -> StorageQuote {
        let storage = &self.workers[worker];
        let home_rate = storage.new_home_bytes.predict_rate(now, 0.0);
        // One percent more homes shorten retention by one percent, and lose the hits of those ages.
        let displaced_hits = self.marginal_hit_bytes.predict_rate(now, 0.0)
            / -MARGINAL_AGE_SHARE.ln()
            / self.new_home_bytes.predict_rate(now, block_bytes);
        let turnover_rate = home_rate / (storage.dram_bytes + storage.ssd_bytes);
        let mean_turnover_rate = self.turnover_rates.get_mean().filter(|&rate| rate > 0.0);
        let relative_turnover = mean_turnover_rate.map_or(1.0, |mean| turnover_rate / mean);
        let write_seconds = f64::from(storage.ssd_bytes > 0.0) * storage.write_seconds_per_byte;
        StorageQuote {
            // Younger blocks have more hits, so displacing them costs more.
            displaced_hits: displaced_hits.max(MIN_DISPLACED_HITS) * relative_turnover.powi(2),
            write_utilization: home_rate * write_seconds,
            utilization_per_block: block_bytes * write_seconds / WORKER_WINDOW_SECONDS,
            saturation: storage.measure_saturation(now, home_rate),
        }
    }
}
