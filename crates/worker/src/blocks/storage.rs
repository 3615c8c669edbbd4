//! The store and its SSD jobs.

use std::collections::VecDeque;

use kvfleet_config::Config;
use kvfleet_protocol::{BlockKey, Payload, Timestamp, WorkerCounters};
use kvfleet_store::{SsdErasure, SsdRead, SsdWrite, Store};

use super::command::{BlockCommand, SsdReadJob, SsdReader};
use super::ssd_reads::{ReadQueue, count_job_blocks};
use crate::priority::Priority;
use crate::range_set::RangeSet;

/// Outstanding SSD writes. The second keeps the device busy while the first completes.
const MAX_OUTSTANDING_WRITES: u32 = 2;
/// Outstanding SSD reads of one reader.
pub(super) const MAX_OUTSTANDING_READS: u32 = 3;

/// The SSD reads of one reader.
#[derive(Default)]
pub(super) struct SsdReads {
    /// Blocks for which no read has begun.
    pub pending: RangeSet,
    pub outstanding_count: u32,
    /// The most blocks of one read, if they are not model blocks.
    pub max_read_blocks: Option<u32>,
    /// The reader has DRAM for only one read at a time.
    pub is_serial: bool,
}

impl SsdReads {
    pub fn is_finished(&self) -> bool {
        self.pending.is_empty() && self.outstanding_count == 0
    }
}

pub(super) struct Storage<P: Payload> {
    pub store: Store<P>,
    reads: ReadQueue,
    outstanding_write_count: u32,
    outstanding_probe_count: u32,
    write_blocks: u32,
    read_bytes: u64,
    written_bytes: u64,
    checksum_failures: u64,
    commands: VecDeque<BlockCommand<P>>,
    /// It takes no new copies or puts.
    is_closed: bool,
    /// It writes every home copy to SSD.
    is_draining: bool,
    /// It begins no demotion, because a request waits for the DRAM that SSD writes pin.
    pub is_demotion_paused: bool,
}

impl<P: Payload> Storage<P> {
    pub fn new(config: &Config, block_bytes: u64, store: Store<P>) -> Self {
        let profile = config.hardware.scale_to(&config.model);
        Self {
            store,
            reads: ReadQueue::new(config),
            outstanding_write_count: 0,
            outstanding_probe_count: 0,
            write_blocks: count_job_blocks(profile.dram_bytes / 32, block_bytes)
                .min(config.pool.stripe_blocks),
            read_bytes: 0,
            written_bytes: 0,
            checksum_failures: 0,
            commands: VecDeque::new(),
            is_closed: false,
            is_draining: false,
            is_demotion_paused: false,
        }
    }

    /// Returns the most blocks of one read.
    pub fn get_read_blocks(&self) -> u32 {
        self.reads.get_read_blocks()
    }

    pub fn get_read_rate(&self) -> f64 {
        self.reads.get_rate()
    }

    pub fn has_outstanding_reads(&self) -> bool {
        self.reads.is_busy()
    }

    pub fn has_outstanding_writes(&self) -> bool {
        self.outstanding_write_count > 0
    }

    /// Returns the unfinished writes and probes, each of which holds a pin.
    pub fn count_own_jobs(&self) -> u32 {
        self.outstanding_write_count + self.outstanding_probe_count
    }

    pub fn get_read_backlog_bytes(&self) -> u64 {
        self.reads.count_foreground_bytes()
    }

    pub fn fill_counters(&self, counters: &mut WorkerCounters) {
        let store_counters = self.store.get_counters();
        counters.evicted_dram_blocks = store_counters.evicted_dram_blocks;
        counters.evicted_ssd_blocks = store_counters.evicted_ssd_blocks;
        counters.unwritten_evicted_bytes = store_counters.unwritten_evicted_bytes;
        counters.marginal_hit_bytes = store_counters.marginal_hit_bytes;
        counters.ssd_read_bytes = self.read_bytes;
        counters.disk_read_time = self.reads.get_busy_time();
        counters.ssd_written_bytes = self.written_bytes;
        counters.checksum_failures += self.checksum_failures;
    }

    /// Begins the reader's next reads. Returns the pending blocks that have left the SSD tier.
    pub fn queue_reads(
        &mut self,
        used_at: Timestamp,
        reader: SsdReader,
        chain: &[BlockKey],
        priority: Priority,
        reads: &mut SsdReads,
    ) -> RangeSet {
        let mut unreadable = RangeSet::default();
        let read_blocks = reads.max_read_blocks.unwrap_or(self.get_read_blocks());
        let max_count = if reads.is_serial {
            1
        } else {
            MAX_OUTSTANDING_READS
        };
        while reads.outstanding_count < max_count
            && let Some(range) = reads.pending.get_front(read_blocks)
        {
            if let Some(read) = self.store.begin_ssd_read(used_at, chain, range.clone()) {
                reads.pending.remove(read.get_blocks());
                reads.outstanding_count += 1;
                self.reads.push(priority, SsdReadJob { read, reader });
            } else {
                unreadable.insert_all(&reads.pending.take_range(range.start..range.start + 1));
            }
        }
        unreadable
    }

    /// Changes the priority of the reader's reads that the driver has not received.
    pub fn set_read_priority(&mut self, reader: SsdReader, priority: Priority) {
        for job in self.reads.cancel_reads(reader) {
            self.reads.push(priority, job);
        }
    }

    /// Cancels the reader's reads that the driver has not received.
    pub fn cancel_reads(&mut self, reader: SsdReader, reads: &SsdReads) {
        if reads.outstanding_count > 0 {
            for job in self.reads.cancel_reads(reader) {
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
        self.reads.finish_read(now, &job);
        let range = job.read.get_blocks();
        let failed = RangeSet::from(range.start + verified_count..range.end);
        match job.reader {
            SsdReader::Probe => self.outstanding_probe_count -= 1,
            _ => self.read_bytes += job.read.get_byte_count(),
        }
        self.checksum_failures += u64::from(!failed.is_empty());
        self.store.finish_ssd_read(job.read, verified_count);
        self.queue_own_reads(now, Store::begin_scrub_read);
        failed
    }

    fn queue_demotions(&mut self, now: Timestamp) {
        while !self.is_demotion_paused
            && self.outstanding_write_count < MAX_OUTSTANDING_WRITES
            && let Some(job) = (self.store).begin_demotion(now, self.write_blocks, self.is_draining)
        {
            self.outstanding_write_count += 1;
            self.commands.push_back(BlockCommand::WriteSsd(job));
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
        self.reads.record_busy_time(now);
        self.store.apply_deletions();
        self.store.expire_blocks(now);
        self.store.update_ranks(now);
        let erasure = self.store.begin_erasure(now).map(Box::new);
        self.commands.extend(erasure.map(BlockCommand::EraseSsd));
        self.queue_demotions(now);
        self.queue_own_reads(now, Store::begin_scrub_read);
        if self.reads.is_probe_due(now) && !self.is_closed {
            self.queue_own_reads(now, |store, _, count| store.begin_probe_read(count));
        }
    }

    /// Queues background reads whose blocks nobody waits for. A scrub read counts as a probe.
    fn queue_own_reads(
        &mut self,
        now: Timestamp,
        begin_read: fn(&mut Store<P>, Timestamp, u32) -> Option<SsdRead>,
    ) {
        while self.outstanding_probe_count < MAX_OUTSTANDING_READS
            && let Some(read) = begin_read(&mut self.store, now, self.reads.get_read_blocks())
        {
            self.outstanding_probe_count += 1;
            let reader = SsdReader::Probe;
            self.reads
                .push(Priority::new(now, None), SsdReadJob { read, reader });
        }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn close(&mut self) {
        self.is_closed = true;
    }

    pub fn start_drain(&mut self, now: Timestamp) {
        (self.is_closed, self.is_draining) = (true, true);
        self.store.request_final_revision();
        self.queue_demotions(now);
    }

    /// Returns whether no write and no erasure would be lost by an exit.
    pub fn is_idle(&self) -> bool {
        self.outstanding_write_count == 0 && !self.store.is_erasure_pending()
    }

    #[inline]
    pub fn start_reads(&mut self, now: Timestamp) {
        while let Some(job) = self.reads.start_next_read(now) {
            self.commands.push_back(BlockCommand::ReadSsd(job));
        }
    }

    #[inline]
    pub fn poll_command(&mut self) -> Option<BlockCommand<P>> {
        self.commands.pop_front()
    }
}
