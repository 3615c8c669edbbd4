//! A worker's data directories: opening them, their threads, and detecting a failed one.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use kvfleet_config::Config;
use kvfleet_protocol::{Block, Timestamp};
use kvfleet_store::{
    DiskError, DriveIndex, FileDisk, RecoveredDisk, SsdRead, Store, StoreOptions, is_drive_failure,
};
use kvfleet_transport::{BlockMemory, retain_blocking_thread};
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

use super::engine::ProcessEngine;
use super::node::Node;

/// Bounds the concurrent jobs of one drive. A thread starts only when the others are busy.
const MAX_DRIVE_THREADS: usize = 8;
/// A scrub delays the start by at most this time, and then continues in the background.
const STARTUP_SCRUB_TIMEOUT: Duration = Duration::from_secs(1);
/// The model blocks in one read of that time.
const STARTUP_SCRUB_READ_BLOCKS: u32 = 1;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A drive has failed if its reads or its writes make no progress for this long. It is Linux's timeout for NVMe commands.
pub(super) const HANG_TIMEOUT: Duration = Duration::from_secs(30);
/// The wait for the running jobs of a drive that is lost.
const LOST_JOB_TIMEOUT: Duration = Duration::from_secs(2);
const LOST_JOB_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A slow disk must not delay the exit for longer.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Drive {
    pub directory: PathBuf,
    /// `None` if it could not be opened or is lost. Its files are then closed, so it can be unmounted.
    disk: Mutex<Option<Arc<FileDisk>>>,
    /// Only its blocking pool is used. A drive that hangs takes no thread from the others.
    threads: Option<Runtime>,
    /// The writes, erasures and checks.
    modifications: RunningJobs,
    /// Separate, because either kind can progress through the page cache while the other hangs.
    reads: RunningJobs,
}

#[derive(Default)]
struct RunningJobs {
    count: AtomicU32,
    /// The consecutive checks that have found such jobs, and no progress.
    stalled_check_count: AtomicU32,
}

impl RunningJobs {
    fn run_job<T>(&self, job: impl FnOnce() -> T) -> T {
        self.count.fetch_add(1, Relaxed);
        let result = job();
        self.count.fetch_sub(1, Relaxed);
        result
    }

    fn record_progress(&self) {
        self.stalled_check_count.store(0, Relaxed);
    }

    /// Is called every [`CHECK_INTERVAL`]. Counting checks omits a pause of the process.
    fn check_hang(&self) -> bool {
        if self.count.load(Relaxed) == 0 {
            self.record_progress();
            return false;
        }
        CHECK_INTERVAL * self.stalled_check_count.fetch_add(1, Relaxed) >= HANG_TIMEOUT
    }
}

impl Drive {
    fn new(directory: &Path) -> io::Result<Self> {
        let threads = Builder::new_current_thread()
            // The additional one is the retained thread.
            .max_blocking_threads(MAX_DRIVE_THREADS + 1)
            .thread_name("disk")
            .build()?;
        retain_blocking_thread(threads.handle());
        Ok(Self {
            directory: directory.to_owned(),
            disk: Mutex::default(),
            threads: Some(threads),
            modifications: RunningJobs::default(),
            reads: RunningJobs::default(),
        })
    }

    pub fn get_disk(&self) -> Option<Arc<FileDisk>> {
        self.disk.lock().clone()
    }

    fn spawn_job(&self, job: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
        self.threads
            .as_ref()
            .expect("only drop takes it")
            .spawn_blocking(job)
    }

    pub fn run_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let result = self.reads.run_job(read);
        self.reads.record_progress();
        result
    }
}

impl Drop for Drive {
    /// A runtime's own `drop` blocks, which Tokio forbids in a task.
    fn drop(&mut self) {
        self.threads
            .take()
            .into_iter()
            .for_each(Runtime::shutdown_background);
    }
}

/// Opens `directories` in parallel, and returns the store with what survived in them. An unusable
/// directory costs only its blocks. Those whose indices `is_hung` accepts count as unusable.
pub(super) fn open_store(
    config: &Config,
    directories: &[PathBuf],
    is_hung: impl Fn(DriveIndex) -> bool,
    now: Timestamp,
) -> Result<(Store<Block>, Vec<Drive>)> {
    let mut options = StoreOptions::new(&config.hardware.scale_to(&config.model), config);
    let (mut drives, (sender, results)) = (Vec::new(), mpsc::channel());
    for (index, directory) in directories.iter().cloned().enumerate() {
        let (drive, sender) = (Drive::new(&directory)?, sender.clone());
        if !is_hung(index) {
            drive.spawn_job(move || {
                _ = sender.send((index, FileDisk::open(&directory, options, now)))
            });
        }
        drives.push(drive);
    }
    drop(sender);
    let mut disks = vec![RecoveredDisk::create_unusable(); drives.len()];
    let mut timeout = None;
    while let Ok((index, result)) = results.recv_timeout(timeout.unwrap_or(Duration::MAX)) {
        match result {
            Ok((disk, recovered)) => {
                *drives[index].disk.lock() = Some(disk.into());
                (disks[index], timeout) = (recovered, Some(HANG_TIMEOUT));
            }
            Err(DiskError::Locked(path)) => {
                let is_same =
                    |other: &&PathBuf| other.canonicalize().ok() == path.canonicalize().ok();
                ensure!(
                    directories.iter().filter(is_same).count() == 1,
                    "--data-dir names {} more than once",
                    path.display()
                );
                return Err(DiskError::Locked(path).into());
            }
            Err(error) => tracing::warn!(%error, "cannot open a data directory"),
        }
    }
    for drive in drives.iter().filter(|drive| drive.get_disk().is_none()) {
        tracing::warn!(directory = %drive.directory.display(), "running without this directory's SSD tier");
    }
    if timeout.is_none() {
        (options.ssd_bytes, options.drive_count) = (0, 1);
        disks.resize_with(1, RecoveredDisk::default);
    }
    Ok((Store::with_drives(options, disks), drives))
}

/// Scrubs a small tier before the worker joins, so that no deletion waits for it.
pub(super) fn start_scrub(
    now: Timestamp,
    store: Store<Block>,
    drives: &[Drive],
    memory: &BlockMemory,
) -> Store<Block> {
    if store.get_unscrubbed_bytes() == 0 {
        return store;
    }
    let memory = memory.clone();
    let disks = Vec::from_iter(drives.iter().map(Drive::get_disk));
    let (mut store, hung_drive) = run_scrub_reads(now, store, HANG_TIMEOUT, move |job| {
        let disk = (disks[job.get_drive()].as_ref()).expect("only open drives have blocks");
        let blocks = disk.read(job, |length| memory.allocate_plaintext(length));
        blocks.iter().map(Option::is_some).collect()
    });
    if let Some(index) = hung_drive {
        tracing::error!(directory = %drives[index].directory.display(), "a read of the scrub hangs");
        store.lose_drive(index);
        (drives[index].disk.lock()).take_if(|_| store.is_drive_lost(index));
    }
    if let remaining_bytes @ 1.. = store.get_unscrubbed_bytes() {
        tracing::warn!(
            remaining_bytes,
            "the SSD tier was not closed, so deletions stay pending until its blocks have been read"
        );
    }
    store
}

/// Calls `verify_blocks` on another thread. A read that still runs after `hang_timeout`
/// counts as failed, and its drive is returned with the store.
fn run_scrub_reads(
    now: Timestamp,
    store: Store<Block>,
    hang_timeout: Duration,
    verify_blocks: impl Fn(&SsdRead) -> Vec<bool> + Send + 'static,
) -> (Store<Block>, Option<DriveIndex>) {
    // The store, and the running read.
    let progress = Arc::new(Mutex::new(Some((store, None))));
    let thread_progress = progress.clone();
    let (sender, ended) = mpsc::channel::<()>();
    std::thread::spawn(move || {
        let (_sender, start_time) = (sender, Instant::now());
        let mut guard = thread_progress.lock();
        while start_time.elapsed() < STARTUP_SCRUB_TIMEOUT
            && let Some((store, running_job)) = &mut *guard
            && let Some(job) = store.begin_scrub_read(now, STARTUP_SCRUB_READ_BLOCKS)
        {
            let job = running_job.insert(job).clone_without_pin();
            let are_verified = MutexGuard::unlocked(&mut guard, || verify_blocks(&job));
            if let Some((store, running_job)) = &mut *guard
                && let Some(job) = running_job.take()
            {
                store.finish_ssd_read(job, are_verified);
            }
        }
    });
    _ = ended.recv_timeout(hang_timeout);
    let (mut store, hung_job) = progress.lock().take().expect("only this call takes it");
    let hung_drive = hung_job.as_ref().map(SsdRead::get_drive);
    if let Some(job) = hung_job {
        // The last drive is never lost, so its scrub must be able to end.
        store.finish_ssd_read(job, []);
    }
    (store, hung_drive)
}

impl<E: ProcessEngine> Node<E> {
    /// `run_job` gets no disk if the drive is lost, or the worker has none.
    pub(super) fn spawn_ssd_job(
        self: &Arc<Self>,
        index: DriveIndex,
        run_job: impl FnOnce(&Arc<Self>, Option<&FileDisk>) + Send + 'static,
    ) -> JoinHandle<()> {
        let node = self.clone();
        match self
            .drives
            .get(index)
            .filter(|drive| drive.disk.lock().is_some())
        {
            Some(drive) => drive.spawn_job(move || {
                let _context = node.executors.control.enter();
                run_job(&node, node.drives[index].get_disk().as_deref());
            }),
            None => (self.executors.control).spawn_blocking(move || run_job(&node, None)),
        }
    }

    /// Runs a write or an erasure on the drive's thread, and returns whether it has succeeded.
    pub(super) fn modify_drive(
        self: &Arc<Self>,
        index: DriveIndex,
        modify: impl FnOnce() -> io::Result<()>,
    ) -> bool {
        let drive = &self.drives[index];
        let result = drive.modifications.run_job(modify);
        drive.modifications.record_progress();
        let Err(error) = result else { return true };
        tracing::warn!(directory = %drive.directory.display(), %error, "cannot write to the SSD tier");
        self.handle_drive_error(index, error);
        false
    }

    fn handle_drive_error(self: &Arc<Self>, index: DriveIndex, error: io::Error) {
        if !is_drive_failure(&error) {
            return;
        }
        let is_lost = self.apply_input(|worker, now| {
            worker.handle_drive_failure(now, index);
            worker.get_store().is_drive_lost(index)
        });
        let drive = &self.drives[index];
        if is_lost && let Some(disk) = drive.disk.lock().take() {
            tracing::error!(directory = %drive.directory.display(), %error, "the drive is lost until the worker restarts");
            // Closing a file of a failed drive can block.
            let node = self.clone();
            drive.spawn_job(move || node.close_lost_disk(index, disk));
        }
    }

    /// An unmounted drive is still writable through its open directory.
    fn close_lost_disk(self: &Arc<Self>, index: DriveIndex, disk: Arc<FileDisk>) {
        let _context = self.executors.control.enter();
        let start = self.apply_input(|worker, _| worker.begin_final_start(index));
        let deadline = Instant::now() + LOST_JOB_TIMEOUT;
        while Arc::strong_count(&disk) > 1 && Instant::now() < deadline {
            std::thread::sleep(LOST_JOB_POLL_INTERVAL);
        }
        let saved = start
            .filter(|&start| Arc::strong_count(&disk) == 1 && disk.save_revision(start).is_ok());
        self.apply_input(|worker, _| worker.finish_final_start(index, saved));
    }

    /// Shrinks the drive's tier if other files have taken a part of the volume's reserve.
    fn check_volume(self: &Arc<Self>, index: DriveIndex, disk: &FileDisk) -> io::Result<()> {
        if let byte_count @ 1.. = disk.measure_volume_shortfall()? {
            self.complete_ssd_job(move |worker, now| {
                worker.handle_volume_shortfall(now, index, byte_count)
            });
        }
        disk.check_directory()
    }
}

/// Checks the drive and reports its writes of metadata, until it is lost and its writes have ended.
pub(super) async fn monitor_drive(node: Arc<Node<impl ProcessEngine>>, index: DriveIndex) {
    let (drive, mut check) = (&node.drives[index], None);
    while let Some(byte_count) = drive.get_disk().map(|disk| disk.take_metadata_bytes()) {
        if byte_count > 0 {
            node.apply_input(|worker, _| worker.handle_metadata_writes(index, byte_count));
            // A long erasure shows its progress as metadata.
            drive.modifications.record_progress();
        }
        if drive.modifications.check_hang() | drive.reads.check_hang() {
            node.handle_drive_error(index, io::ErrorKind::TimedOut.into());
        }
        if check.as_ref().is_none_or(JoinHandle::is_finished) {
            check = Some(node.spawn_ssd_job(index, move |node, disk| {
                let check_volume = || disk.map_or(Ok(()), |disk| node.check_volume(index, disk));
                if let Err(error) = node.drives[index].modifications.run_job(check_volume) {
                    node.handle_drive_error(index, error);
                }
            }));
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
    // A request can pin the blocks of a hung write beyond the last erasure.
    while drive.modifications.count.load(Relaxed) > 0 {
        node.erase_abandoned_writes();
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// `node` must be closed, so that it executes no further job.
pub(super) async fn close_drives(node: &Arc<Node<impl ProcessEngine>>) {
    let mut jobs = Vec::new();
    let open_drives =
        (node.drives.iter().enumerate()).filter(|(_, drive)| drive.get_disk().is_some());
    for (index, drive) in open_drives {
        // A drive that the drain has lost is still open.
        let is_consistent = node.inspect_worker(|worker, _| {
            worker.get_store().is_disk_consistent() && !worker.get_store().is_drive_lost(index)
        });
        if is_consistent {
            jobs.push(node.spawn_ssd_job(index, close_disk));
        } else {
            tracing::warn!(
                directory = %drive.directory.display(),
                "the SSD tier has an unfinished write, erasure or scrub, so the next start scrubs it"
            );
        }
    }
    _ = tokio::time::timeout(CLOSE_TIMEOUT, join_all(jobs)).await;
}

fn close_disk(_: &Arc<Node<impl ProcessEngine>>, disk: Option<&FileDisk>) {
    if let Some(Err(error)) = disk.map(FileDisk::close) {
        tracing::warn!(%error, "cannot close the SSD tier, so the next start scrubs it");
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_protocol::{BlockKey, BlockOwner, Retention};
    use kvfleet_store::{Insertion, MemoryDisk, ReservedBytes};

    use super::*;

    #[test]
    fn the_scrub_ends_after_a_hung_read_of_the_only_drive() {
        let (config, now) = (Config::default(), Timestamp::ZERO);
        let options = StoreOptions {
            block_bytes: 64,
            drive_count: 1,
            ..StoreOptions::new(&config.hardware.scale_to(&config.model), &config)
        };
        let mut disk = MemoryDisk::<Block>::default();
        let mut store = Store::new(options, disk.recover());
        let chain = [1, 2].map(BlockKey::from_bits);
        let insertion = Insertion {
            chain: &chain,
            first_index: 0,
            payloads: &chain.map(|key| Block::seal(key, vec![1; 64].into())),
            owner: Some(BlockOwner::default()),
            retention: Retention::Home,
        };
        (store.insert(now, insertion, &mut ReservedBytes::default())).unwrap();
        disk.write(&store.begin_demotion(now, 2, true).unwrap())
            .unwrap();
        let mut recovered = disk.recover();
        recovered.needs_scrub = true;
        let store = Store::new(options, recovered);
        assert_eq!(store.get_unscrubbed_bytes(), 128);

        let (_sender, receiver) = mpsc::channel();
        let wait_for_sender = move |_: &SsdRead| receiver.recv().unwrap_or_default();
        let (mut store, _) =
            run_scrub_reads(now, store, Duration::from_millis(200), wait_for_sender);
        while let Some(job) = store.begin_scrub_read(now, 1) {
            store.finish_ssd_read(job, [true]);
        }
        assert_eq!(store.get_unscrubbed_bytes(), 0);
    }
}
