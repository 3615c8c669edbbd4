//! Paces the store's SSD reads and writes.

use kvfleet_protocol::{Timestamp, WorkerProfile};
use kvfleet_store::{SsdRead, SsdWrite};

use crate::limiter::{Limiter, Priority};
use crate::range_set::RangeSet;
use crate::serve::Origin;
use crate::task::TaskId;
use crate::{Engine, Output, ServeId, Worker};

/// The second write keeps the device busy while the first completes.
const MAX_OUTSTANDING_WRITES: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SsdReader {
    Task(TaskId),
    Serve(ServeId),
}

/// A read of the SSD tier, with what it is for.
#[derive(Debug)]
pub struct SsdReadJob {
    pub read: SsdRead,
    reader: SsdReader,
}

/// The SSD reads of one task or serve.
#[derive(Default)]
pub(crate) struct SsdReads {
    /// Blocks for which no read has begun.
    pub pending: RangeSet,
    outstanding_count: u32,
}

impl SsdReads {
    const MAX_OUTSTANDING_JOBS: u32 = 3;
    /// Outstanding jobs, and the two slices of a serve's minimum window.
    pub const MAX_BUFFERED_JOBS: u32 = Self::MAX_OUTSTANDING_JOBS + 2;

    pub fn is_finished(&self) -> bool {
        self.pending.is_empty() && self.outstanding_count == 0
    }
}

pub(crate) struct Ssd<P> {
    pub reads: Limiter<SsdReadJob>,
    pub writes: Limiter<SsdWrite<P>>,
    pub outstanding_write_count: u32,
}

impl<P> Ssd<P> {
    pub fn new(profile: &WorkerProfile) -> Self {
        Self {
            reads: Limiter::new(profile.ssd_read_bytes_per_second),
            writes: Limiter::new(profile.ssd_write_bytes_per_second),
            outstanding_write_count: 0,
        }
    }
}

impl<E: Engine> Worker<E> {
    /// `blocks` are the leading blocks of the read that passed their checksums.
    pub fn handle_ssd_read(&mut self, now: Timestamp, job: SsdReadJob, blocks: Vec<E::Payload>) {
        self.replay_accelerator_work(now);
        let range = job.read.get_blocks();
        let failed = RangeSet::from(range.start + blocks.len() as u32..range.end);
        self.counters.ssd_read_bytes += job.read.get_byte_count();
        self.counters.checksum_failures += u64::from(!failed.is_empty());
        self.store.finish_ssd_read(job.read, blocks.len() as u32);
        match job.reader {
            SsdReader::Task(task_id) => {
                if let Some(task) = self.tasks.get_mut(task_id) {
                    task.ssd_reads.outstanding_count -= 1;
                    if !failed.is_empty() {
                        task.record_failure(self.settings.id, &failed);
                    }
                    if task.get_attempt().is_some() {
                        self.counters.ssd_hit_blocks += blocks.len() as u64;
                    }
                    self.queue_task_update(task_id);
                    self.store_task_blocks(now, task_id, range.start, &blocks, Origin::Forwarded);
                }
            }
            SsdReader::Serve(serve_id) => {
                if let Some(serve) = self.serves.get_mut(serve_id) {
                    serve.ssd_reads.outstanding_count -= 1;
                    self.queue_served_blocks(serve_id, range.start, blocks, Origin::Ssd);
                    self.relocate_served_blocks(now, serve_id, &failed);
                    self.update_serve(now, serve_id);
                }
            }
        }
        self.run_pending_work(now);
    }

    pub fn handle_ssd_write(
        &mut self,
        now: Timestamp,
        job: SsdWrite<E::Payload>,
        is_written: bool,
    ) {
        if is_written {
            self.counters.ssd_written_bytes += job.get_byte_count();
        }
        self.store.finish_demotion(now, job, is_written);
        self.ssd.outstanding_write_count -= 1;
        self.queue_demotions(now);
        self.run_pending_work(now);
    }

    pub(crate) fn queue_task_ssd_reads(&mut self, now: Timestamp, task_id: TaskId) {
        if self.tasks[task_id].ssd_reads.pending.is_empty() {
            return;
        }
        let unreadable = self.queue_ssd_reads(now, SsdReader::Task(task_id));
        if !unreadable.is_empty() {
            self.tasks[task_id].record_failure(self.settings.id, &unreadable);
            self.queue_task_update(task_id);
        }
    }

    /// Begins the reader's next reads. Returns the pending blocks that have left the SSD tier.
    pub(crate) fn queue_ssd_reads(&mut self, now: Timestamp, reader: SsdReader) -> RangeSet {
        let (chain, priority, reads) = match reader {
            SsdReader::Task(task_id) => {
                let task = &mut self.tasks[task_id];
                (&task.chain, task.priority, &mut task.ssd_reads)
            }
            SsdReader::Serve(serve_id) => {
                let serve = &mut self.serves[serve_id];
                (&serve.chain, serve.priority, &mut serve.ssd_reads)
            }
        };
        let mut unreadable = RangeSet::default();
        while reads.outstanding_count < SsdReads::MAX_OUTSTANDING_JOBS
            && let Some(range) = reads.pending.get_front(self.settings.ssd_read_blocks)
        {
            if let Some(read) = self.store.begin_ssd_read(now, chain, range.clone()) {
                reads.pending.remove(read.get_blocks());
                reads.outstanding_count += 1;
                self.ssd.reads.push(
                    now,
                    priority,
                    read.get_byte_count(),
                    SsdReadJob { read, reader },
                );
            } else {
                unreadable.insert_all(&reads.pending.take_range(range.start..range.start + 1));
            }
        }
        unreadable
    }

    /// Cancels the reader's reads that the driver has not received.
    pub(crate) fn cancel_ssd_reads(&mut self, now: Timestamp, reader: SsdReader, reads: &SsdReads) {
        if reads.outstanding_count > 0 {
            for job in self.ssd.reads.cancel(now, |job| job.reader == reader) {
                self.store.cancel_ssd_read(job.read);
            }
        }
    }

    pub(crate) fn queue_demotions(&mut self, now: Timestamp) {
        while self.ssd.outstanding_write_count < MAX_OUTSTANDING_WRITES
            && let Some(job) =
                self.store
                    .begin_demotion(now, self.settings.ssd_write_blocks, self.drain.is_some())
        {
            self.ssd.outstanding_write_count += 1;
            self.ssd
                .writes
                .push(now, Priority::new(now, None), job.get_byte_count(), job);
        }
    }

    pub(crate) fn issue_ssd_jobs(&mut self, now: Timestamp) {
        while let Some(job) = self.ssd.reads.pop_ready(now) {
            self.outputs.push_back(Output::SsdRead(job));
        }
        while let Some(job) = self.ssd.writes.pop_ready(now) {
            self.outputs.push_back(Output::SsdWrite(job));
        }
    }
}
