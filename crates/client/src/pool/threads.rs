//! Threads that each have their own event loop and connections.
//!
//! Scoped tasks on these threads can borrow the caller's buffers, and a socket wakes the thread
//! that reads it directly.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kvfleet_transport::{Connector, DataClient, HandshakeRequest};
use parking_lot::Mutex;
use rayon::ThreadPool;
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

    /// Runs `steps` on a thread of the pool, so that they need no further thread switch. Their
    /// operations run one after another.
    pub fn run_call<T: Send>(
        &self,
        is_interrupted: Option<fn() -> bool>,
        steps: impl FnOnce(&CallThreads) -> Result<T, PoolError> + Send,
    ) -> Result<T, PoolError> {
        let call = &self.start_call(is_interrupted);
        call.run_job(|| steps(call))
    }

    /// Like [`Self::run_call`], for `value_count` values that may travel in parallel. The caller's
    /// thread then waits for them, because a thread of the pool would run other calls while it waits.
    pub fn run_transfer<T: Send>(
        &self,
        is_interrupted: Option<fn() -> bool>,
        value_count: usize,
        steps: impl FnOnce(&CallThreads) -> Result<T, PoolError> + Send,
    ) -> Result<T, PoolError> {
        match value_count {
            ..=1 => self.run_call(is_interrupted, steps),
            _ => steps(&self.start_call(is_interrupted)),
        }
    }

    fn start_call(&self, is_interrupted: Option<fn() -> bool>) -> CallThreads<'_> {
        CallThreads {
            threads: self,
            is_interrupted,
            cancellation: CancellationToken::new(),
        }
    }
}

/// The threads as one call uses them. Its operations are cancelled together.
pub(super) struct CallThreads<'a> {
    threads: &'a TransferThreads,
    is_interrupted: Option<fn() -> bool>,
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
        self.run_job(|| self.block_on(operation))
    }

    /// Runs `operation` for all `items` in parallel. None starts after the first error.
    pub fn run_for_each<I: Send>(
        &self,
        items: Vec<I>,
        operation: impl AsyncFn(&DataClient, I) -> Result<(), PoolError> + Sync,
    ) -> Result<(), PoolError> {
        let first_error = OnceLock::new();
        self.run_jobs(items, |item| {
            if first_error.get().is_none()
                && let Err(error) = self.block_on(async |client| operation(client, item).await)
            {
                let _ = first_error.set(error);
            }
        })?;
        first_error.into_inner().map_or(Ok(()), Err)
    }

    fn block_on<T>(
        &self,
        operation: impl AsyncFnOnce(&DataClient) -> Result<T, PoolError>,
    ) -> Result<T, PoolError> {
        let TransferThreads { pool, contexts } = self.threads;
        let index = (pool.current_thread_index()).expect("this is a thread of the pool");
        let (client, runtime) = &contexts[index];
        let result = runtime.block_on(self.cancellation.run_until_cancelled(operation(client)));
        result.unwrap_or(Err(PoolError::Interrupted))
    }

    fn run_job<T: Send>(
        &self,
        job: impl FnOnce() -> Result<T, PoolError> + Send,
    ) -> Result<T, PoolError> {
        let mut result = Err(PoolError::Interrupted);
        self.run_jobs([(job, &mut result)], |(job, result)| *result = job())?;
        result
    }

    /// Runs `job` for each of `items` on threads of the pool. An interrupt waits only for the jobs
    /// that have started.
    fn run_jobs<I: Send>(
        &self,
        items: impl IntoIterator<Item = I>,
        job: impl Fn(I) + Sync,
    ) -> Result<(), PoolError> {
        let (pool, job) = (&self.threads.pool, &job);
        if pool.current_thread_index().is_some() {
            items.into_iter().for_each(job);
            return Ok(());
        }
        let mut jobs = BorrowingJobs::default();
        // The channel carries panics, and closes when the last job ends.
        let (sender, receiver) = mpsc::channel();
        for item in items {
            let sender = sender.clone();
            let run_job = move || {
                if let Err(panic) = catch_unwind(AssertUnwindSafe(|| job(item))) {
                    let _ = sender.send(panic);
                }
            };
            // SAFETY: `jobs` is dropped before this function returns or unwinds.
            unsafe { jobs.spawn_job(pool, Box::new(run_job)) };
        }
        drop(sender);
        loop {
            match receiver.recv_timeout(INTERRUPT_POLL_INTERVAL) {
                Ok(panic) => resume_unwind(panic),
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
                Err(RecvTimeoutError::Timeout) => {}
            }
            if (self.is_interrupted).is_some_and(|is_interrupted| is_interrupted()) {
                self.cancellation.cancel();
                return Err(PoolError::Interrupted);
            }
        }
    }
}

type Job<'a> = Box<dyn FnOnce() + Send + 'a>;

/// Jobs that borrow the caller's memory. Dropping this waits for those that run, and discards the
/// others. A `rayon::Scope` would also wait until a thread is free for each queued job.
#[derive(Default)]
struct BorrowingJobs(Vec<Arc<Mutex<Option<Job<'static>>>>>);

impl BorrowingJobs {
    /// # Safety
    ///
    /// `self` must be dropped while the borrows of `job` are valid.
    unsafe fn spawn_job(&mut self, pool: &ThreadPool, job: Job<'_>) {
        // SAFETY: only the lifetime changes. The job exists only in `slot` or under its lock, and
        // `drop` empties `slot`.
        let job = unsafe { std::mem::transmute::<Job<'_>, Job<'static>>(job) };
        let slot = Arc::new(Mutex::new(Some(job)));
        self.0.push(slot.clone());
        pool.spawn(move || {
            let mut guard = slot.lock();
            if let Some(job) = guard.take() {
                job();
            }
        });
    }
}

impl Drop for BorrowingJobs {
    fn drop(&mut self) {
        self.0.iter().for_each(|slot| *slot.lock() = None);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interrupt_ends_a_call_while_another_occupies_every_thread() {
        let connector = Connector::for_pool_client(None).unwrap();
        let handshake = HandshakeRequest::Pool { api_key: None };
        let threads = &TransferThreads::start(1, &connector, &handshake, false, || {}).unwrap();
        let (start_sender, start_receiver) = mpsc::channel();
        let (end_sender, end_receiver) = mpsc::channel();
        std::thread::scope(|scope| {
            let other_call = scope.spawn(|| {
                threads.run_call(None, move |_| {
                    start_sender.send(()).unwrap();
                    Ok(end_receiver.recv_timeout(Duration::from_secs(30)))
                })
            });
            start_receiver.recv().unwrap();
            let result = threads.run_call(Some(|| true), |_| Ok(()));
            assert!(matches!(result, Err(PoolError::Interrupted)), "{result:?}");
            let _ = end_sender.send(());
            assert_eq!(other_call.join().unwrap().unwrap(), Ok(()));
        });
    }
}
