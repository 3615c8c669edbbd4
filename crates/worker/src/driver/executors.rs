//! Which threads run which work.
//!
//! Each bulk thread has its own event loop, so a socket wakes the thread that serves it and the
//! kernel balances the threads over the cores (journal/bulk-transfer.md).

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock};

use kvfleet_transport::{MAX_INTERACTIVE_BYTES, deprioritize_current_thread};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::AbortHandle;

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
    runtime: OnceLock<Runtime>,
    /// Each task holds a clone, so the reference count is the thread's load.
    load: Arc<()>,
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
    pub fn spawn_transfer(
        &self,
        class: TransferClass,
        task: impl Future<Output: Send> + Send + 'static,
    ) -> AbortHandle {
        let (threads, name) = match class {
            TransferClass::Control => return self.control.spawn(task).abort_handle(),
            TransferClass::Interactive => (&self.interactive_threads, "interactive"),
            TransferClass::Bulk => (&self.bulk_threads, "bulk"),
        };
        let thread = (threads.iter())
            .min_by_key(|thread| Arc::strong_count(&thread.load))
            .expect("each class has a thread for each core");
        let load = thread.load.clone();
        let runtime = thread.runtime.get_or_init(|| {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(1).thread_name(name).enable_all();
            if class == TransferClass::Bulk {
                builder.on_thread_start(self.prepare_bulk_thread);
            }
            (builder.build()).expect("cannot start a thread for transfers")
        });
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
        let runtimes = (self.interactive_threads.iter_mut())
            .chain(&mut self.bulk_threads)
            .map(|thread| &mut thread.runtime);
        runtimes
            .chain([&mut self.compute])
            .filter_map(OnceLock::take)
            .for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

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
