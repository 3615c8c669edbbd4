//! Threads that each have their own event loop and connections.
//!
//! Scoped tasks on these threads can borrow the caller's buffers, and a socket wakes the thread
//! that reads it directly.

use std::io;

use kvfleet_transport::{Connector, DataClient, HandshakeRequest};
use rayon::ThreadPool;
use rayon::iter::{IndexedParallelIterator, IntoParallelIterator, ParallelIterator};
use tokio::runtime::{Builder, Runtime};

const MAX_IDLE_CONNECTIONS_PER_THREAD: usize = 32;

pub(super) struct TransferThreads {
    pool: ThreadPool,
    /// One for each thread.
    contexts: Vec<(DataClient, Runtime)>,
}

impl TransferThreads {
    pub fn start(
        thread_count: usize,
        connector: &Connector,
        handshake: &HandshakeRequest,
        zero_copy: bool,
        prepare_thread: fn(),
    ) -> io::Result<Self> {
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .thread_name(|index| format!("kvfleet-pool-{index}"))
            .start_handler(move |_| prepare_thread())
            .build()
            .map_err(io::Error::other)?;
        let create_context = |_| {
            let client = DataClient::new(
                connector.clone(),
                handshake.clone(),
                MAX_IDLE_CONNECTIONS_PER_THREAD,
            );
            Ok((
                client.with_zero_copy(zero_copy),
                Builder::new_current_thread().enable_all().build()?,
            ))
        };
        let contexts = (0..thread_count)
            .map(create_context)
            .collect::<io::Result<_>>()?;
        Ok(Self { pool, contexts })
    }

    pub fn get_thread_count(&self) -> usize {
        self.contexts.len()
    }

    /// Runs `call` on a thread of the pool, so that its steps need no further thread switch.
    pub fn install<T: Send>(&self, call: impl FnOnce() -> T + Send) -> T {
        self.pool.install(call)
    }

    /// Runs `operation` on an idle thread.
    pub fn run_operation<T: Send>(
        &self,
        operation: impl AsyncFnOnce(&DataClient) -> T + Send,
    ) -> T {
        self.pool.install(|| {
            let index = self
                .pool
                .current_thread_index()
                .expect("this is a thread of the pool");
            let (client, runtime) = &self.contexts[index];
            runtime.block_on(operation(client))
        })
    }

    /// Runs `operation` for all `items` in parallel, and returns the first error.
    pub fn run_for_each<I: Send, E: Send>(
        &self,
        items: Vec<I>,
        operation: impl AsyncFn(&DataClient, I) -> Result<(), E> + Sync,
    ) -> Result<(), E> {
        let run_item = |item| self.run_operation(async |client| operation(client, item).await);
        self.pool
            .install(|| items.into_par_iter().with_max_len(1).try_for_each(run_item))
    }
}

impl Drop for TransferThreads {
    fn drop(&mut self) {
        // Dropping a runtime would panic if the caller is in async code.
        self.contexts
            .drain(..)
            .for_each(|(_, runtime)| runtime.shutdown_background());
    }
}
