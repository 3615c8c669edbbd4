//! The store and its SSD jobs, with reads and writes paced at the device's rates.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{BlockKey, Payload, Timestamp, WorkerCounters};
use kvfleet_store::{SsdErasure, SsdWrite, Store};

use super::command::{BlockCommand, SsdReadJob, SsdReader};
use super::limiter::Limiter;
use crate::priority::Priority;
use crate::range_set::RangeSet;

/// Outstanding SSD writes. The second keeps the device busy while the first completes.
const MAX_OUTSTANDING_WRITES: u32 = 2;
/// Outstanding SSD reads of one reader.
pub(super) const MAX_OUTSTANDING_READS: u32 = 3;
/// The most bytes of one SSD job, unless one block is larger.
const MAX_JOB_BYTES: u64 = 16 << 20;

/// The SSD reads of one reader.
#[derive(Default)]
pub(super) struct SsdReads {
    /// Blocks for which no read has begun.
    pub pending: RangeSet,
    pub outstanding_count: u32,
}

impl SsdReads {
    pub fn is_finished(&self) -> bool {
        self.pending.is_empty() && self.outstanding_count == 0
    }
}

/// The time for which the real disk has had a read outstanding.
#[derive(Default)]
struct DiskMeter {
    outstanding_count: u32,
    measured_until: Timestamp,
    busy_time: Duration,
}

impl DiskMeter {
    /// Each tick calls it too, so that a read that hangs counts before it ends.
    pub fn advance(&mut self, now: Timestamp) {
        let elapsed = now - std::mem::replace(&mut self.measured_until, now);
        if self.outstanding_count > 0 {
            self.busy_time += elapsed;
        }
    }
}

pub(super) struct Storage<P: Payload> {
    pub store: Store<P>,
    disk_meter: DiskMeter,
    reads: Limiter<SsdReadJob>,
    writes: Limiter<SsdWrite<P>>,
    outstanding_write_count: u32,
    read_blocks: u32,
    write_blocks: u32,
    read_bytes: u64,
    written_bytes: u64,
    checksum_failures: u64,
    commands: VecDeque<BlockCommand<P>>,
    /// It takes no new copies or puts.
    is_closed: bool,
    /// It writes every home copy to SSD.
    is_draining: bool,
}

impl<P: Payload> Storage<P> {
    pub fn new(config: &Config, block_bytes: u64, store: Store<P>) -> Self {
        let profile = config.hardware.scale_to(&config.model);
        let count_job_blocks = |bytes: u64| (bytes.min(MAX_JOB_BYTES) / block_bytes).max(1) as u32;
        Self {
            store,
            disk_meter: DiskMeter::default(),
            reads: Limiter::new(profile.ssd_read_bytes_per_second),
            writes: Limiter::new(profile.ssd_write_bytes_per_second),
            outstanding_write_count: 0,
            // A read fills one slice of the link, or one job where no limiter applies.
            read_blocks: count_job_blocks(config.get_link_bytes(config.worker.transfer_quantum)),
            write_blocks: count_job_blocks(profile.dram_bytes / 32).min(config.pool.stripe_blocks),
            read_bytes: 0,
            written_bytes: 0,
            checksum_failures: 0,
            commands: VecDeque::new(),
            is_closed: false,
            is_draining: false,
        }
    }

    /// Returns the most blocks of one read.
    pub fn get_read_blocks(&self) -> u32 {
        self.read_blocks
    }

    pub fn get_outstanding_write_count(&self) -> u32 {
        self.outstanding_write_count
    }

    pub fn get_read_backlog_bytes(&self) -> u64 {
        self.reads.get_foreground_bytes()
    }

    pub fn fill_counters(&self, counters: &mut WorkerCounters) {
        let store_counters = self.store.get_counters();
        counters.evicted_dram_blocks = store_counters.evicted_dram_blocks;
        counters.evicted_ssd_blocks = store_counters.evicted_ssd_blocks;
        counters.unwritten_evicted_bytes = store_counters.unwritten_evicted_bytes;
        counters.marginal_hit_bytes = store_counters.marginal_hit_bytes;
        counters.ssd_read_bytes = self.read_bytes;
        counters.disk_read_time = self.disk_meter.busy_time;
        counters.ssd_written_bytes = self.written_bytes;
        counters.checksum_failures += self.checksum_failures;
    }

    /// Begins the reader's next reads. Returns the pending blocks that have left the SSD tier.
    pub fn queue_reads(
        &mut self,
        now: Timestamp,
        reader: SsdReader,
        chain: &[BlockKey],
        priority: Priority,
        reads: &mut SsdReads,
    ) -> RangeSet {
        let mut unreadable = RangeSet::default();
        while reads.outstanding_count < MAX_OUTSTANDING_READS
            && let Some(range) = reads.pending.get_front(self.read_blocks)
        {
            if let Some(read) = self.store.begin_ssd_read(now, chain, range.clone()) {
                reads.pending.remove(read.get_blocks());
                reads.outstanding_count += 1;
                let byte_count = read.get_byte_count();
                (self.reads).push(now, priority, byte_count, SsdReadJob { read, reader });
            } else {
                unreadable.insert_all(&reads.pending.take_range(range.start..range.start + 1));
            }
        }
        unreadable
    }

    /// Cancels the reader's reads that the driver has not received.
    pub fn cancel_reads(&mut self, now: Timestamp, reader: SsdReader, reads: &SsdReads) {
        if reads.outstanding_count > 0 {
            for job in self.reads.cancel(now, |job| job.reader == reader) {
                self.store.cancel_ssd_read(job.read);
            }
        }
    }

    /// Ends a read whose first `verified_count` blocks passed their checksums, and returns the others.
    pub fn finish_read(
        &mut self,
        now: Timestamp,
        job: SsdReadJob,
        verified_count: u32,
    ) -> RangeSet {
        self.disk_meter.advance(now);
        self.disk_meter.outstanding_count -= 1;
        let range = job.read.get_blocks();
        let failed = RangeSet::from(range.start + verified_count..range.end);
        self.read_bytes += job.read.get_byte_count();
        self.checksum_failures += u64::from(!failed.is_empty());
        self.store.finish_ssd_read(job.read, verified_count);
        failed
    }

    fn queue_demotions(&mut self, now: Timestamp) {
        while self.outstanding_write_count < MAX_OUTSTANDING_WRITES
            && let Some(job) = (self.store).begin_demotion(now, self.write_blocks, self.is_draining)
        {
            self.outstanding_write_count += 1;
            (self.writes).push(now, Priority::new(now, None), job.get_byte_count(), job);
        }
    }

    pub fn finish_write(&mut self, now: Timestamp, job: SsdWrite<P>, is_written: bool) {
        if is_written {
            self.written_bytes += job.get_byte_count();
        }
        self.store.finish_demotion(now, job, is_written);
        self.outstanding_write_count -= 1;
        self.queue_demotions(now);
    }

    pub fn finish_erasure(&mut self, now: Timestamp, job: SsdErasure, is_executed: bool) {
        self.store.finish_erasure(now, job, is_executed);
        self.queue_demotions(now);
    }

    /// Removes covered and idle blocks, and begins the erasure and the demotions that are due.
    pub fn run_tick(&mut self, now: Timestamp) {
        self.disk_meter.advance(now);
        self.store.apply_deletions();
        self.store.expire_blocks(now);
        let erasure = self.store.begin_erasure(now).map(Box::new);
        self.commands.extend(erasure.map(BlockCommand::EraseSsd));
        self.queue_demotions(now);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn close(&mut self) {
        self.is_closed = true;
    }

    pub fn start_drain(&mut self, now: Timestamp) {
        (self.is_closed, self.is_draining) = (true, true);
        self.queue_demotions(now);
    }

    /// Returns whether no write and no erasure would be lost by an exit.
    pub fn is_idle(&self) -> bool {
        self.outstanding_write_count == 0 && !self.store.is_erasure_pending()
    }

    #[inline]
    pub fn poll_timeout(&self) -> Timestamp {
        self.reads
            .get_ready_time()
            .min(self.writes.get_ready_time())
    }

    #[inline]
    pub fn run_limiters(&mut self, now: Timestamp) {
        while let Some(command) = self.pop_ready_job(now) {
            self.commands.push_back(command);
        }
    }

    #[inline]
    pub fn poll_command(&mut self) -> Option<BlockCommand<P>> {
        self.commands.pop_front()
    }

    #[inline]
    fn pop_ready_job(&mut self, now: Timestamp) -> Option<BlockCommand<P>> {
        let read = self.reads.pop_ready(now);
        if read.is_some() {
            self.disk_meter.advance(now);
            self.disk_meter.outstanding_count += 1;
        }
        (read.map(BlockCommand::ReadSsd))
            .or_else(|| self.writes.pop_ready(now).map(BlockCommand::WriteSsd))
    }
}
