//! The order of one drive's reads, and the rate that it achieves for them.
//!
//! A disk serves its queue in any order, so it gets only enough reads to stay busy.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::Timestamp;
use kvfleet_store::MAX_JOB_BYTES;

use super::command::{SsdReadJob, SsdReader};
use crate::priority::Priority;

/// The disk time of one read, and of all outstanding ones, in `worker.transfer_quantum`.
const READ_QUANTA: f64 = 3.0;
const OUTSTANDING_QUANTA: f64 = 4.0;
/// The second read keeps the disk busy while the first completes. Each takes a thread.
const OUTSTANDING_READS: std::ops::Range<u32> = 2..16;
/// The rate is a mean over this much busy time, or this much time in all.
const RATE_HORIZON_SECONDS: f64 = 0.3;
const IDLE_HORIZON_SECONDS: f64 = 2.0;
/// Plans avoid a slow disk, so only probes find that it has recovered. They start after this much
/// idle time, which doubles up to the end of the range while no other read comes.
const PROBE_INTERVALS: std::ops::Range<Duration> = Duration::from_secs(1)..Duration::from_secs(8);
/// A disk is slow below this share of its highest estimate.
const MAX_PROBED_SHARE: f64 = 0.5;
/// Ticks are more frequent, so a longer time without one is a pause of the process, not of the disk.
const MAX_BUSY_INTERVAL: Duration = Duration::from_millis(100);
/// Requests stop waiting for a disk that has finished no read for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the blocks of an SSD job of about `byte_count` bytes.
pub(super) fn count_job_blocks(byte_count: u64, block_bytes: u64) -> u32 {
    (byte_count.min(MAX_JOB_BYTES) / block_bytes).max(1) as u32
}

pub(super) struct ReadQueue {
    /// By priority.
    waiting: VecDeque<(Priority, SsdReadJob)>,
    /// The unfinished probes, started or not.
    probe_count: u32,
    outstanding_count: u32,
    outstanding_bytes: u64,
    block_bytes: u64,
    quantum_seconds: f64,
    /// The time for which a read was outstanding, up to `measured_until`.
    busy_time: Duration,
    measured_until: Timestamp,
    /// `busy_time` at the end of the last read.
    finished_busy_time: Duration,
    /// Decaying sums over the finished reads.
    recent_bytes: f64,
    recent_seconds: f64,
    /// `None` before the first read.
    last_finished_at: Option<Timestamp>,
    highest_rate: f64,
    probe_interval: Duration,
}

impl ReadQueue {
    pub fn new(config: &Config) -> Self {
        let (hardware, model) = (&config.hardware, &config.model);
        let initial_rate = hardware.ssd_read_rate.as_u64() as f64 * hardware.get_scale(model);
        // The first read outweighs the initial rate.
        let recent_seconds = RATE_HORIZON_SECONDS / 1000.0;
        Self {
            waiting: VecDeque::new(),
            probe_count: 0,
            outstanding_count: 0,
            outstanding_bytes: 0,
            block_bytes: model.get_block_bytes(),
            quantum_seconds: config.worker.transfer_quantum.as_secs_f64(),
            busy_time: Duration::ZERO,
            measured_until: Timestamp::ZERO,
            finished_busy_time: Duration::ZERO,
            recent_bytes: initial_rate * recent_seconds,
            recent_seconds,
            last_finished_at: None,
            highest_rate: initial_rate,
            probe_interval: PROBE_INTERVALS.start,
        }
    }

    /// Returns bytes per second. A read that is overdue lowers it before it ends.
    pub fn get_rate(&self) -> f64 {
        let unfinished_seconds = (self.busy_time - self.finished_busy_time).as_secs_f64();
        let upper_bound = (self.recent_bytes + self.outstanding_bytes as f64)
            / (self.recent_seconds + unfinished_seconds);
        (self.recent_bytes / self.recent_seconds).min(upper_bound)
    }

    pub fn get_probe_count(&self) -> u32 {
        self.probe_count
    }

    pub fn is_busy(&self) -> bool {
        self.outstanding_count > 0
    }

    pub fn is_stalled(&self) -> bool {
        self.busy_time - self.finished_busy_time >= STALL_TIMEOUT
    }

    pub fn get_busy_time(&self) -> Duration {
        self.busy_time
    }

    /// Returns the most blocks of one read.
    pub fn get_read_blocks(&self) -> u32 {
        count_job_blocks(self.convert_to_bytes(READ_QUANTA), self.block_bytes)
    }

    pub fn count_foreground_bytes(&self) -> u64 {
        let foreground = (self.waiting.iter()).take_while(|(priority, _)| !priority.is_background);
        foreground.map(|(_, job)| job.read.get_byte_count()).sum()
    }

    pub fn push(&mut self, priority: Priority, job: SsdReadJob) {
        self.probe_count += u32::from(job.reader == SsdReader::Probe);
        let index = self.waiting.partition_point(|entry| entry.0 <= priority);
        self.waiting.insert(index, (priority, job));
    }

    /// Removes and returns the reads of `reader` that have not started.
    pub fn cancel_reads(&mut self, reader: SsdReader) -> impl Iterator<Item = SsdReadJob> + use<> {
        let cancelled: VecDeque<_>;
        (cancelled, self.waiting) =
            (self.waiting.drain(..)).partition(|(_, job)| job.reader == reader);
        cancelled.into_iter().map(|(_, job)| job)
    }

    /// The reads of a drive that `is_lost` fail at once, and must not wait for those that hang.
    #[inline]
    pub fn start_next_read(&mut self, now: Timestamp, is_lost: bool) -> Option<SsdReadJob> {
        if self.waiting.is_empty() || !(is_lost || self.has_capacity()) {
            return None;
        }
        let (_, job) = self.waiting.pop_front()?;
        self.record_busy_time(now);
        self.outstanding_count += 1;
        self.outstanding_bytes += job.read.get_byte_count();
        Some(job)
    }

    pub fn finish_read(&mut self, now: Timestamp, job: &SsdReadJob) {
        let byte_count = job.read.get_byte_count();
        self.record_busy_time(now);
        self.outstanding_count -= 1;
        self.probe_count -= u32::from(job.reader == SsdReader::Probe);
        self.outstanding_bytes -= byte_count;
        let elapsed =
            self.busy_time - std::mem::replace(&mut self.finished_busy_time, self.busy_time);
        let seconds = elapsed.max(Duration::from_micros(1)).as_secs_f64();
        // Earlier reads lose weight in idle time too, so that a few probes outweigh them.
        let idle_seconds = (now - self.last_finished_at.unwrap_or(now)).as_secs_f64();
        let expected_seconds = byte_count as f64 * self.recent_seconds / self.recent_bytes;
        let decay = (-seconds.max(expected_seconds) / RATE_HORIZON_SECONDS
            - idle_seconds / IDLE_HORIZON_SECONDS)
            .exp();
        self.recent_bytes = decay * self.recent_bytes + byte_count as f64;
        self.recent_seconds = decay * self.recent_seconds + seconds;
        self.highest_rate = self.highest_rate.max(self.get_rate());
        self.last_finished_at = Some(now);
        if job.reader != SsdReader::Probe || seconds < MAX_PROBED_SHARE * expected_seconds {
            self.probe_interval = PROBE_INTERVALS.start;
        } else if self.outstanding_count == 0 {
            self.probe_interval = (2 * self.probe_interval).min(PROBE_INTERVALS.end);
        }
    }

    /// Returns whether the disk is idle, and unmeasured or slow.
    pub fn is_probe_due(&self, now: Timestamp) -> bool {
        self.outstanding_count == 0
            && self.last_finished_at.is_none_or(|time| {
                now >= time + self.probe_interval
                    && self.get_rate() < MAX_PROBED_SHARE * self.highest_rate
            })
    }

    /// Each tick calls it too.
    pub fn record_busy_time(&mut self, now: Timestamp) {
        let elapsed = now - std::mem::replace(&mut self.measured_until, now);
        if self.outstanding_count > 0 {
            self.busy_time += elapsed.min(MAX_BUSY_INTERVAL);
        }
    }

    fn has_capacity(&self) -> bool {
        self.outstanding_count < OUTSTANDING_READS.start
            || (self.outstanding_count < OUTSTANDING_READS.end
                && self.outstanding_bytes < self.convert_to_bytes(OUTSTANDING_QUANTA))
    }

    fn convert_to_bytes(&self, quantum_count: f64) -> u64 {
        (quantum_count * self.quantum_seconds * self.get_rate()) as u64
    }
}
