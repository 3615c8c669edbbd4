//! Threads that each have their own event loop and connections.
//!
//! Scoped tasks on these threads can borrow the caller's buffers, and a socket wakes the thread
//! that reads it directly.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use kvfleet_transport::{Connector, DataClient, HandshakeRequest};
use rayon::ThreadPool;
use rayon::iter::{IndexedParallelIterator, IntoParallelIterator, ParallelIterator};
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;

use super::PoolError;

const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(50);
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

    /// Runs `steps` on a thread of the pool, so that they need no further thread switch. It returns
    /// only after every operation has ended, since operations borrow the caller's memory.
    pub fn run_call<T: Send>(
        &self,
        is_interrupted: Option<fn() -> bool>,
        steps: impl FnOnce(&CallThreads) -> Result<T, PoolError> + Send,
    ) -> Result<T, PoolError> {
        let call = &CallThreads {
            threads: self,
            cancellation: CancellationToken::new(),
        };
        let Some(is_interrupted) = is_interrupted else {
            return self.pool.install(|| steps(call));
        };
        let (sender, receiver) = mpsc::sync_channel(1);
        self.pool.in_place_scope(|scope| {
            scope.spawn(move |_| drop(sender.send(steps(call))));
            loop {
                match receiver.recv_timeout(INTERRUPT_POLL_INTERVAL) {
                    Ok(result) => return result,
                    Err(RecvTimeoutError::Timeout) if !is_interrupted() => {}
                    // If `steps` panicked, the scope resumes the panic.
                    Err(_) => {
                        call.cancellation.cancel();
                        return Err(PoolError::Interrupted);
                    }
                }
            }
        })
    }
}

/// The threads as one call uses them. Its operations are cancelled together.
pub(super) struct CallThreads<'a> {
    threads: &'a TransferThreads,
    cancellation: CancellationToken,
}

impl CallThreads<'_> {
    pub fn get_thread_count(&self) -> usize {
        self.threads.contexts.len()
    }

    /// Runs `operation` on an idle thread.
    pub fn run_operation<T: Send>(
        &self,
        operation: impl AsyncFnOnce(&DataClient) -> Result<T, PoolError> + Send,
    ) -> Result<T, PoolError> {
        let TransferThreads { pool, contexts } = self.threads;
        pool.install(|| {
            let index = (pool.current_thread_index()).expect("this is a thread of the pool");
            let (client, runtime) = &contexts[index];
            let result = runtime.block_on(self.cancellation.run_until_cancelled(operation(client)));
            result.unwrap_or(Err(PoolError::Interrupted))
        })
    }

    /// Runs `operation` for all `items` in parallel, and returns the first error.
    pub fn run_for_each<I: Send>(
        &self,
        items: Vec<I>,
        operation: impl AsyncFn(&DataClient, I) -> Result<(), PoolError> + Sync,
    ) -> Result<(), PoolError> {
        let run_item = |item| self.run_operation(async |client| operation(client, item).await);
        (self.threads.pool).install(|| items.into_par_iter().with_max_len(1).try_for_each(run_item))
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
