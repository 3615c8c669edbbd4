//! Which threads run which work.
//!
//! Each bulk thread has its own event loop, so a socket wakes the thread that serves it and the
//! kernel balances the threads over the cores (journal/bulk-transfer.md).

use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock};

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::AbortHandle;

/// From this size, work on model blocks could delay heartbeats and leaves the control thread.
const LARGE_BLOCK_BYTES: u64 = 64 << 10;
/// More threads than cores let a short transfer preempt a long one.
const BULK_THREADS_PER_CORE: usize = 2;

#[derive(Default)]
struct BulkThread {
    runtime: OnceLock<Runtime>,
    /// Each task holds a clone, so the reference count is the thread's load.
    load: Arc<()>,
}

pub(super) struct Executors {
    /// The caller's runtime. Its blocking pool does the SSD I/O.
    pub control: Handle,
    pub has_large_blocks: bool,
    core_count: usize,
    bulk_threads: Vec<BulkThread>,
    /// Only its blocking pool is used.
    compute: OnceLock<Runtime>,
}

impl Executors {
    pub fn new(block_bytes: u64) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        Self {
            control: Handle::current(),
            has_large_blocks: block_bytes >= LARGE_BLOCK_BYTES,
            core_count,
            bulk_threads: (0..BULK_THREADS_PER_CORE * core_count)
                .map(|_| BulkThread::default())
                .collect(),
            compute: OnceLock::new(),
        }
    }

    /// Runs a transfer on the bulk thread with the fewest tasks, which starts on its first use, or
    /// else on the control thread.
    pub fn spawn_transfer(
        &self,
        is_bulk: bool,
        task: impl Future<Output: Send> + Send + 'static,
    ) -> AbortHandle {
        let threads = self.bulk_threads.iter().take_while(|_| is_bulk);
        let Some(thread) = threads.min_by_key(|thread| Arc::strong_count(&thread.load)) else {
            return self.control.spawn(task).abort_handle();
        };
        let load = thread.load.clone();
        let runtime = thread.runtime.get_or_init(|| {
            let runtime = Builder::new_multi_thread()
                .worker_threads(1)
                .thread_name("bulk")
                .enable_all()
                .build();
            runtime.expect("cannot start a thread for bulk transfers")
        });
        let counted_task = async move {
            let _load = load;
            task.await
        };
        runtime.spawn(counted_task).abort_handle()
    }

    pub fn spawn_compute(&self, job: impl FnOnce() + Send + 'static) {
        let runtime = self.compute.get_or_init(|| {
            let runtime = Builder::new_current_thread()
                .max_blocking_threads(self.core_count)
                .thread_name("engine")
                .build();
            runtime.expect("a runtime without drivers needs no resources")
        });
        runtime.spawn_blocking(job);
    }
}

impl Drop for Executors {
    /// A runtime's own `drop` blocks, which Tokio forbids in a task.
    fn drop(&mut self) {
        let runtimes = self
            .bulk_threads
            .iter_mut()
            .map(|thread| &mut thread.runtime);
        runtimes
            .chain([&mut self.compute])
            .filter_map(OnceLock::take)
            .for_each(Runtime::shutdown_background);
    }
}
