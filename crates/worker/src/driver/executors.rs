//! Which threads run which work.

use std::num::NonZeroUsize;
use std::sync::OnceLock;

use tokio::runtime::{Builder, Handle, Runtime};

/// From this size, work on model blocks could delay heartbeats and leaves the control thread.
const LARGE_BLOCK_BYTES: u64 = 64 << 10;

pub(super) struct Executors {
    /// The caller's runtime. Its blocking pool does the SSD I/O.
    pub control: Handle,
    pub has_large_blocks: bool,
    bulk: OnceLock<Runtime>,
}

impl Executors {
    pub fn new(block_bytes: u64) -> Self {
        Self {
            control: Handle::current(),
            has_large_blocks: block_bytes >= LARGE_BLOCK_BYTES,
            bulk: OnceLock::new(),
        }
    }

    /// Returns the runtime for bulk sockets. Its blocking pool runs engine jobs.
    pub fn get_bulk_runtime(&self) -> &Handle {
        let build_runtime = || {
            let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
            Builder::new_multi_thread()
                .thread_name("bulk")
                .max_blocking_threads(core_count)
                .enable_all()
                .build()
                .expect("cannot start the threads for bulk transfers")
        };
        self.bulk.get_or_init(build_runtime).handle()
    }

    /// Returns the runtime for fetch streams between workers.
    pub fn get_fetch_runtime(&self) -> &Handle {
        match self.has_large_blocks {
            true => self.get_bulk_runtime(),
            false => &self.control,
        }
    }
}

impl Drop for Executors {
    fn drop(&mut self) {
        if let Some(runtime) = self.bulk.take() {
            runtime.shutdown_background();
        }
    }
}
