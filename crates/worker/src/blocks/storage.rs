//! The store and its SSD jobs.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{BlockKey, BlockRange, Payload, Timestamp, WorkerCounters};
use kvfleet_store::{DriveIndex, MAX_JOB_BYTES, SsdErasure, SsdRead, SsdWrite, Store};
use smallvec::SmallVec;

use super::command::{BlockCommand, SsdReadJob, SsdReader};
use super::ssd_reads::{ReadQueue, count_job_blocks};
use crate::priority::Priority;
use crate::range_set::RangeSet;

/// Outstanding SSD reads of one reader, for each drive.
pub(super) const MAX_OUTSTANDING_READS: u32 = 3;

/// A drain sizes its writes to end within this time, because its exit waits for the last ones.
const MAX_DRAIN_WRITE_TIME: Duration = Duration::from_millis(500);

/// The SSD reads of one reader.
#[derive(Default)]
pub(super) struct SsdReads {
    /// Blocks for which no read has begun.
    pub pending: RangeSet,
    /// Blocks for which one has, since the last time that none was outstanding.
    pub begun: RangeSet,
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

/// The blocks of a finished SSD read.
pub(super) struct ReadResult<P> {
    /// The runs that passed their checksums, each with the index of its first block.
    pub verified: SmallVec<[(u32, Vec<P>); 1]>,
    pub failed: RangeSet,
}

impl<P> ReadResult<P> {
    fn new(range: BlockRange, blocks: Vec<Option<P>>) -> Self {
        let (mut verified, mut failed) = (SmallVec::new(), RangeSet::from(range.clone()));
        let (mut blocks, mut start) = (blocks.into_iter(), range.start);
        while blocks.len() > 0 {
            // This also consumes the failed block that ends the run.
            let run = Vec::from_iter(blocks.by_ref().map_while(|block| block));
            let end = start + run.len() as u32;
            if !run.is_empty() {
                failed.remove(start..end);
                verified.push((start, run));
            }
            start = end + 1;
        }
        Self { verified, failed }
    }
}

pub(super) struct Storage<P: Payload> {
    pub store: Store<P>,
    /// One for each drive.
    read_queues: Vec<ReadQueue>,
    /// Of the outstanding writes, the oldest first. They end in about that order.
    write_start_times: VecDeque<Timestamp>,
    write_blocks: u32,
    drain_write_blocks: u32,
    read_bytes: u64,
    written_bytes: u64,
    checksum_failures: u64,
    commands: VecDeque<BlockCommand<P>>,
    /// It takes no new copies or puts.
    is_closed: bool,
    /// It writes every home copy to SSD.
    is_draining: bool,
    has_aborted_writes: bool,
    /// It begins no demotion, because a request waits for the DRAM that SSD writes pin.
    pub is_demotion_paused: bool,
}

impl<P: Payload> Storage<P> {
    pub fn new(config: &Config, block_bytes: u64, store: Store<P>) -> Self {
        let profile = config.hardware.scale_to(&config.model);
        let mut write_bytes = profile.dram_bytes / 32;
        if store.get_options().drive_count > 1 {
            // A write is the unit of striping, and the outstanding reads of one reader must reach every drive.
            write_bytes = write_bytes
                .min((MAX_JOB_BYTES as f64 * config.hardware.get_scale(&config.model)) as u64);
        }
        let write_blocks = count_job_blocks(write_bytes, block_bytes)
            .min(config.pool.get_stripe_blocks(config.model.block_tokens));
        Self {
            read_queues: (0..store.get_options().drive_count)
                .map(|_| ReadQueue::new(config))
                .collect(),
            store,
            write_start_times: VecDeque::new(),
            write_blocks,
            drain_write_blocks: write_blocks,
            read_bytes: 0,
            written_bytes: 0,
            checksum_failures: 0,
            commands: VecDeque::new(),
            is_closed: false,
            is_draining: false,
            has_aborted_writes: false,
            is_demotion_paused: false,
        }
    }

    fn iter_working_queues(&self) -> impl Iterator<Item = (DriveIndex, &ReadQueue)> {
        (self.read_queues.iter().enumerate()).filter(|&(drive, _)| !self.store.is_drive_lost(drive))
    }

    /// Returns the most blocks of one read.
    pub fn get_read_blocks(&self) -> u32 {
        (self.iter_working_queues())
            .map(|(_, queue)| queue.get_read_blocks())
            .fold(u32::MAX, u32::min)
    }

    /// Returns the rate for blocks that are spread over the drives like all stored ones. The drive that
    /// takes longest for its share limits it.
    pub fn get_read_rate(&self) -> f64 {
        let get_bytes = |drive| self.store.get_drive_used_bytes(drive).max(1) as f64;
        let total_bytes: f64 = self
            .iter_working_queues()
            .map(|(drive, _)| get_bytes(drive))
            .sum();
        (self.iter_working_queues())
            .map(|(drive, queue)| queue.get_rate() * (total_bytes / get_bytes(drive)))
            .fold(f64::INFINITY, f64::min)
    }

    pub fn has_outstanding_reads(&self) -> bool {
        self.read_queues.iter().any(ReadQueue::is_busy)
    }

    pub fn has_stalled_drive(&self) -> bool {
        self.iter_working_queues()
            .any(|(_, queue)| queue.is_stalled())
    }

    pub fn has_outstanding_writes(&self) -> bool {
        !self.write_start_times.is_empty()
    }

    /// Returns the unfinished writes and probes, each of which holds a pin.
    pub fn count_own_jobs(&self) -> u32 {
        self.write_start_times.len() as u32
            + self
                .read_queues
                .iter()
                .map(ReadQueue::get_probe_count)
                .sum::<u32>()
    }

    pub fn get_read_backlog_bytes(&self) -> u64 {
        self.read_queues
            .iter()
            .map(ReadQueue::count_foreground_bytes)
            .sum()
    }

    pub fn fill_counters(&self, counters: &mut WorkerCounters) {
        let store_counters = self.store.get_counters();
        counters.evicted_dram_blocks = store_counters.evicted_dram_blocks;
        counters.evicted_ssd_blocks = store_counters.evicted_ssd_blocks;
        counters.unwritten_evicted_bytes = store_counters.unwritten_evicted_bytes;
        counters.marginal_hit_bytes = store_counters.marginal_hit_bytes;
        counters.ssd_read_bytes = self.read_bytes;
        counters.disk_read_time = self
            .read_queues
            .iter()
            .map(ReadQueue::get_busy_time)
            .sum::<Duration>()
            / self.read_queues.len() as u32;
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
        if reads.outstanding_count == 0 {
            reads.begun = RangeSet::default();
        }
        let read_blocks = reads.max_read_blocks.unwrap_or(self.get_read_blocks());
        let max_count = if reads.is_serial {
            1
        } else {
            MAX_OUTSTANDING_READS * self.store.count_working_drives()
        };
        while reads.outstanding_count < max_count
            && let Some(range) = reads.pending.get_front(read_blocks)
        {
            if let Some(read) = self.store.begin_ssd_read(used_at, chain, range.clone()) {
                reads.pending.remove(read.get_blocks());
                reads.begun.insert(read.get_blocks());
                reads.outstanding_count += 1;
                self.push_read(priority, SsdReadJob { read, reader });
            } else {
                unreadable.insert_all(&reads.pending.take_range(range.start..range.start + 1));
            }
        }
        unreadable
    }

    fn push_read(&mut self, priority: Priority, job: SsdReadJob) {
        self.read_queues[job.read.get_drive()].push(priority, job);
    }

    /// Changes the priority of the reader's reads that the driver has not received.
    pub fn set_read_priority(&mut self, reader: SsdReader, priority: Priority) {
        for queue in &mut self.read_queues {
            queue
                .cancel_reads(reader)
                .for_each(|job| queue.push(priority, job));
        }
    }

    /// Cancels the reader's reads that the driver has not received.
    pub fn cancel_reads(&mut self, reader: SsdReader, reads: &SsdReads) {
        if reads.outstanding_count > 0 {
            for job in self
                .read_queues
                .iter_mut()
                .flat_map(|queue| queue.cancel_reads(reader))
            {
                self.store.cancel_ssd_read(job.read);
            }
        }
    }

    /// Ends a read, whose `blocks` are `None` or omitted where they failed their checksums.
    pub fn finish_read(
        &mut self,
        now: Timestamp,
        job: SsdReadJob,
        blocks: Vec<Option<P>>,
    ) -> ReadResult<P> {
        let drive = job.read.get_drive();
        self.read_queues[drive].finish_read(now, &job);
        if job.reader != SsdReader::Probe {
            self.read_bytes += job.read.get_byte_count();
        }
        let (range, is_invalidated) = (
            job.read.get_blocks(),
            self.store.is_read_invalidated(&job.read),
        );
        (self.store).finish_ssd_read(job.read, blocks.iter().map(Option::is_some));
        self.queue_scrub_reads(now);
        let result = ReadResult::new(range, blocks);
        self.checksum_failures += u64::from(!result.failed.is_empty() && !is_invalidated);
        result
    }

    fn queue_demotions(&mut self, now: Timestamp) {
        let max_blocks = match self.is_draining {
            true => self.drain_write_blocks,
            false => self.write_blocks,
        };
        while !self.is_demotion_paused
            && let Some(job) = (self.store).begin_demotion(now, max_blocks, self.is_draining)
        {
            self.write_start_times.push_back(now);
            self.commands.push_back(BlockCommand::WriteSsd(job));
        }
    }

    pub fn finish_write(&mut self, now: Timestamp, job: SsdWrite<P>, is_written: bool) {
        if is_written {
            self.written_bytes += job.get_byte_count();
        }
        let duration = now - self.write_start_times.pop_front().unwrap_or(now);
        self.drain_write_blocks = match duration > MAX_DRAIN_WRITE_TIME {
            true => {
                let block_count = job.get_byte_count() / self.store.get_options().block_bytes;
                (block_count as f64 * MAX_DRAIN_WRITE_TIME.div_duration_f64(duration)) as u32
            }
            false => self.drain_write_blocks.saturating_add(1),
        }
        .clamp(1, self.write_blocks.max(1));
        self.store.finish_demotion(now, job, is_written);
        self.queue_demotions(now);
    }

    pub fn finish_erasure(&mut self, now: Timestamp, job: SsdErasure, is_executed: bool) {
        self.store.finish_erasure(now, job, is_executed);
        self.queue_demotions(now);
    }

    /// Removes covered and idle blocks, and begins the erasure and the demotions that are due.
    pub fn run_tick(&mut self, now: Timestamp) {
        self.read_queues
            .iter_mut()
            .for_each(|queue| queue.record_busy_time(now));
        self.store.apply_deletions();
        self.store.expire_blocks(now);
        self.store.update_ranks(now);
        while let Some(job) = self.store.begin_erasure(now) {
            self.commands.push_back(BlockCommand::EraseSsd(job.into()));
        }
        self.queue_demotions(now);
        self.queue_scrub_reads(now);
        for drive in 0..self.read_queues.len() {
            if self.read_queues[drive].is_probe_due(now)
                && !self.is_closed
                && !self.store.is_drive_lost(drive)
            {
                while self.read_queues[drive].get_probe_count() < MAX_OUTSTANDING_READS
                    && let Some(read) = self.store.begin_probe_read(drive, self.get_read_blocks())
                {
                    self.push_probe(now, read);
                }
            }
        }
    }

    fn queue_scrub_reads(&mut self, now: Timestamp) {
        while self.store.get_unscrubbed_bytes() > 0
            && (self.iter_working_queues())
                .map(|(_, queue)| queue.get_probe_count())
                .sum::<u32>()
                < MAX_OUTSTANDING_READS * self.store.count_working_drives()
            && let Some(read) = self.store.begin_scrub_read(now, self.get_read_blocks())
        {
            self.push_probe(now, read);
        }
    }

    /// Queues a background read whose blocks nobody waits for. A scrub read counts as a probe.
    fn push_probe(&mut self, now: Timestamp, read: SsdRead) {
        let reader = SsdReader::Probe;
        self.push_read(Priority::new(now, None), SsdReadJob { read, reader });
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

    /// For the end of a drain. A write that began before the drain can take any time on a slow drive.
    pub fn abort_writes(&mut self) {
        if self.has_outstanding_writes() && !std::mem::replace(&mut self.has_aborted_writes, true) {
            self.commands.push_back(BlockCommand::AbortSsdWrites);
        }
    }

    /// Returns whether no write and no erasure would be lost by an exit.
    pub fn is_idle(&self) -> bool {
        self.store.is_disk_idle()
    }

    #[inline]
    pub fn start_reads(&mut self, now: Timestamp) {
        for (drive, queue) in self.read_queues.iter_mut().enumerate() {
            while let Some(job) = queue.start_next_read(now, self.store.is_drive_lost(drive)) {
                self.commands.push_back(BlockCommand::ReadSsd(job));
            }
        }
    }

    #[inline]
    pub fn poll_command(&mut self) -> Option<BlockCommand<P>> {
        self.commands.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_protocol::{BlockOwner, PlaceholderBlock, Retention};
    use kvfleet_store::{Insertion, MemoryDisk, ReservedBytes, StoreOptions};

    use super::*;

    /// Returns the reported read rate of two drives with blocks, after 5 s without a finished read of `hung_drive`.
    fn measure_read_rate(hung_drive: Option<DriveIndex>) -> f64 {
        let mut config = Config::default();
        config.hardware.ssd_count = 2;
        let options = StoreOptions::new(&config.hardware.scale_to(&config.model), &config);
        let disks = [(); 2].map(|()| MemoryDisk::<PlaceholderBlock>::default().recover());
        let (mut store, mut now) = (Store::with_drives(options, disks.into()), Timestamp::ZERO);
        store.mark_verified();
        let chain = Vec::from_iter((0..200).map(kvfleet_model::mix).map(|hash| {
            BlockKey::from_bits(u128::from(kvfleet_model::mix(hash)) << 64 | u128::from(hash))
        }));
        let insertion = Insertion {
            chain: &chain,
            first_index: 0,
            payloads: &[PlaceholderBlock; 200],
            owner: Some(BlockOwner::default()),
            retention: Retention::Home,
        };
        (store.insert(now, insertion, &mut ReservedBytes::default())).unwrap();
        while let Some(job) = store.begin_erasure(now) {
            store.finish_erasure(now, job, true);
        }
        while let Some(job) = store.begin_demotion(now, 10, true) {
            store.finish_demotion(now, job, true);
        }
        assert!((0..2).all(|drive| store.get_drive_used_bytes(drive) > 0));
        let mut storage = Storage::new(&config, options.block_bytes, store);
        // Ticks start a probe on each drive that is unmeasured.
        for _ in 0..1000 {
            storage.run_tick(now);
            storage.start_reads(now);
            now += Duration::from_millis(5);
            while let Some(command) = storage.poll_command() {
                if let BlockCommand::ReadSsd(job) = command
                    && Some(job.read.get_drive()) != hung_drive
                {
                    let blocks = vec![Some(PlaceholderBlock); job.read.get_blocks().len()];
                    storage.finish_read(now, job, blocks);
                }
            }
        }
        assert_eq!(storage.has_stalled_drive(), hung_drive.is_some());
        storage.get_read_rate()
    }

    /// Known issue: a worker reports one rate, that of its slowest drive, and plans use it for all its blocks.
    #[test]
    #[should_panic(expected = "of its read rate beside a hung drive")]
    fn a_hung_drive_leaves_the_read_rate_of_the_others() {
        let share = measure_read_rate(Some(0)) / measure_read_rate(None);
        assert!(
            share > 0.25,
            "the worker reports {share} of its read rate beside a hung drive"
        );
    }
}
