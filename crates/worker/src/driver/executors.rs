//! Which threads run which work.
//!
//! Each bulk thread has its own event loop, so a socket wakes the thread that serves it and the
//! kernel balances the threads over the cores (journal/bulk-transfer.md).

use std::collections::VecDeque;
use std::io;
use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use kvfleet_transport::{MAX_INTERACTIVE_BYTES, deprioritize_current_thread};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::AbortHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::priority::Priority;

/// From this size, work on model blocks could delay heartbeats and leaves the control thread.
const LARGE_BLOCK_BYTES: u64 = 64 << 10;
/// More threads than cores let a short transfer preempt a long one.
const BULK_THREADS_PER_CORE: usize = 2;

/// The threads that run a transfer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TransferClass {
    /// The control thread, for other workers' transfers of small blocks.
    Control,
    /// Threads that run only small requests, so that none waits for a large one.
    Interactive,
    /// Threads that yield the CPU to all others.
    Bulk,
}

#[derive(Default)]
struct TransferThread {
    /// The thread exits when the guard is dropped.
    runtime: OnceLock<(Handle, DropGuard)>,
    /// Each task holds a clone, so the reference count is the thread's load.
    load: Arc<()>,
}

impl TransferThread {
    /// Fails without a free file descriptor, or at a limit on threads, where a multi-thread runtime would panic.
    fn ensure_started(&self, name: &str, prepare_thread: fn()) -> io::Result<()> {
        if self.runtime.get().is_some() {
            return Ok(());
        }
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, stop) = (runtime.handle().clone(), CancellationToken::new());
        let stop_guard = stop.clone().drop_guard();
        // A failed `spawn` drops its closure, and a task must not drop a runtime.
        let (sender, receiver) = mpsc::channel::<Runtime>();
        let result = std::thread::Builder::new()
            .name(name.into())
            .spawn(move || {
                prepare_thread();
                if let Ok(runtime) = receiver.recv() {
                    runtime.block_on(stop.cancelled());
                }
            });
        if let Err(error) = sender.send(runtime) {
            error.0.shutdown_background();
        }
        result?;
        // After a concurrent start, this drops the guard.
        _ = self.runtime.set((handle, stop_guard));
        Ok(())
    }

    fn get_load(&self) -> usize {
        Arc::strong_count(&self.load)
    }
}

type ComputeJob = Box<dyn FnOnce() + Send>;

pub(super) struct Executors {
    /// The caller's runtime.
    pub control: Handle,
    pub has_large_blocks: bool,
    core_count: usize,
    prepare_bulk_thread: fn(),
    interactive_threads: Vec<TransferThread>,
    bulk_threads: Vec<TransferThread>,
    /// Only its blocking pool is used.
    compute: OnceLock<Runtime>,
    /// By priority. `compute` has one queued task for each.
    waiting_jobs: Arc<Mutex<VecDeque<(Priority, ComputeJob)>>>,
}

impl Executors {
    pub fn new(block_bytes: u64, deprioritize_bulk: bool) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let create_threads = |count| (0..count).map(|_| TransferThread::default()).collect();
        Self {
            control: Handle::current(),
            has_large_blocks: block_bytes >= LARGE_BLOCK_BYTES,
            core_count,
            prepare_bulk_thread: match deprioritize_bulk {
                true => deprioritize_current_thread,
                false => || {},
            },
            interactive_threads: create_threads(core_count),
            bulk_threads: create_threads(BULK_THREADS_PER_CORE * core_count),
            compute: OnceLock::new(),
            waiting_jobs: Arc::default(),
        }
    }

    /// Returns the class of a fetch between workers.
    pub fn get_fetch_class(block_bytes: u64, block_count: usize) -> TransferClass {
        let byte_count = block_bytes * block_count as u64;
        match block_bytes >= LARGE_BLOCK_BYTES {
            false => TransferClass::Control,
            true if byte_count <= MAX_INTERACTIVE_BYTES as u64 => TransferClass::Interactive,
            true => TransferClass::Bulk,
        }
    }

    /// Runs a transfer on the thread of `class` with the fewest tasks, which starts on its first use.
    /// If it cannot start, a running thread takes the transfer, and the control thread is the last choice.
    pub fn spawn_transfer(
        &self,
        class: TransferClass,
        task: impl Future<Output: Send> + Send + 'static,
    ) -> AbortHandle {
        let (threads, name, prepare_thread): (_, _, fn()) = match class {
            TransferClass::Control => return self.control.spawn(task).abort_handle(),
            TransferClass::Interactive => (&self.interactive_threads, "interactive", || {}),
            TransferClass::Bulk => (&self.bulk_threads, "bulk", self.prepare_bulk_thread),
        };
        let mut thread = (threads.iter())
            .min_by_key(|thread| thread.get_load())
            .expect("each class has a thread for each core");
        if let Err(error) = thread.ensure_started(name, prepare_thread) {
            tracing::debug!(%error, "a running thread takes a transfer");
            let candidates = [threads, &self.bulk_threads, &self.interactive_threads];
            let running_thread = candidates.into_iter().find_map(|threads| {
                (threads
                    .iter()
                    .filter(|thread| thread.runtime.get().is_some()))
                .min_by_key(|thread| thread.get_load())
            });
            thread = running_thread.unwrap_or(thread);
        }
        let Some((runtime, _)) = thread.runtime.get() else {
            return self.control.spawn(task).abort_handle();
        };
        let load = thread.load.clone();
        let counted_task = async move {
            let _load = load;
            task.await
        };
        runtime.spawn(counted_task).abort_handle()
    }

    /// Runs `job` on an engine thread, before the waiting jobs of a lower `priority`.
    pub fn spawn_compute(&self, priority: Priority, job: impl FnOnce() + Send + 'static) {
        let runtime = self.compute.get_or_init(|| {
            let runtime = Builder::new_current_thread()
                .max_blocking_threads(self.core_count)
                .thread_name("engine")
                // At a limit on threads, `spawn_blocking` panics in a pool that has none.
                .thread_keep_alive(Duration::MAX)
                .on_thread_start(self.prepare_bulk_thread)
                .build();
            runtime.expect("a runtime without drivers needs no resources")
        });
        let mut jobs = self.waiting_jobs.lock();
        let index = jobs.partition_point(|entry| entry.0 <= priority);
        jobs.insert(index, (priority, Box::new(job)));
        drop(jobs);
        let waiting_jobs = self.waiting_jobs.clone();
        runtime.spawn_blocking(move || {
            let (_, job) = (waiting_jobs.lock().pop_front()).expect("each task has queued a job");
            job();
        });
    }
}

impl Drop for Executors {
    /// A runtime's own `drop` blocks, which Tokio forbids in a task.
    fn drop(&mut self) {
        if let Some(runtime) = self.compute.take() {
            runtime.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_protocol::Timestamp;

    use super::*;

    #[tokio::test]
    async fn waiting_compute_jobs_run_in_due_order() {
        let mut executors = Executors::new(LARGE_BLOCK_BYTES, false);
        executors.core_count = 1;
        let (blocker, blocked) = mpsc::channel::<()>();
        executors.spawn_compute(Priority::HIGHEST, move || _ = blocked.recv());
        let (sender, receiver) = mpsc::channel();
        for seconds in [2, 3, 1] {
            let priority = Priority::new(Timestamp::ZERO, Some(Duration::from_secs(seconds)));
            let sender = sender.clone();
            executors.spawn_compute(priority, move || sender.send(seconds).unwrap());
        }
        drop((blocker, sender));
        assert_eq!(Vec::from_iter(receiver), [1, 2, 3]);
    }
}
