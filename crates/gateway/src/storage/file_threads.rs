//! The threads for a directory store's blocking calls.
//!
//! Each thread has a heap of its own, which grows to about 1 MiB. Tokio has a blocking pool for each HTTP
//! thread and uses its threads in rotation, so under steady load none of a burst's threads would ever exit.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, ThreadId};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::sync::oneshot;

pub(super) static FILE_THREADS: FileThreads = FileThreads::new(Duration::from_secs(1));

/// It calls its argument once its thread can take another job.
type Job = Box<dyn FnOnce(&dyn Fn()) + Send>;

/// Has no limit and no queue. Callers bound their concurrent calls.
pub(super) struct FileThreads {
    /// The most recently used thread is last, and is reused first.
    idle_threads: Mutex<Vec<(ThreadId, Sender<Job>)>>,
    idle_timeout: Duration,
    stack_bytes: usize,
}

impl FileThreads {
    const fn new(idle_timeout: Duration) -> Self {
        Self {
            idle_threads: Mutex::new(Vec::new()),
            idle_timeout,
            stack_bytes: 2 << 20,
        }
    }

    /// `operation` starts at the first poll, and runs to its end even if the future is dropped.
    pub async fn run_blocking<T: Send + 'static>(
        &'static self,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        let job: Job = Box::new(move |mark_idle| {
            let output = operation();
            mark_idle();
            _ = sender.send(output);
        });
        let idle_thread = self.idle_threads.lock().pop();
        match (idle_thread.map(|(_, jobs)| jobs)).or_else(|| self.spawn_thread()) {
            Some(jobs) => _ = jobs.send(job),
            // At the process's limit on threads, Tokio's pool queues the job for one that it has.
            None => _ = tokio::task::spawn_blocking(move || job(&|| ())),
        }
        receiver.await.context("a file operation panicked")
    }

    /// The new thread waits for its first job.
    fn spawn_thread(&'static self) -> Option<Sender<Job>> {
        let (sender, receiver) = channel();
        let own_sender = sender.clone();
        (thread::Builder::new().name("files".into()))
            .stack_size(self.stack_bytes)
            .spawn(move || self.run_jobs(own_sender, receiver))
            .ok()?;
        Some(sender)
    }

    fn run_jobs(&self, sender: Sender<Job>, receiver: Receiver<Job>) {
        let id = thread::current().id();
        let mut next_job = receiver.recv().ok();
        while let Some(job) = next_job {
            job(&|| self.idle_threads.lock().push((id, sender.clone())));
            next_job = receiver.recv_timeout(self.idle_timeout).ok().or_else(|| {
                // A caller that has already taken this thread is about to send its job.
                (!self.remove_idle_thread(id)).then(|| receiver.recv().expect("`sender` is alive"))
            });
        }
    }

    /// Returns whether the thread was idle.
    fn remove_idle_thread(&self, id: ThreadId) -> bool {
        let mut threads = self.idle_threads.lock();
        let index = threads.iter().position(|(idle_id, _)| *idle_id == id);
        index.map(|index| threads.remove(index)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::{Arc, Barrier};

    use futures::future::try_join_all;

    use super::*;

    #[tokio::test]
    async fn sequential_calls_after_a_burst_use_one_thread() {
        static THREADS: FileThreads = FileThreads::new(Duration::from_secs(3600));
        let barrier = Arc::new(Barrier::new(8));
        let burst = (0..8).map(|_| {
            let barrier = barrier.clone();
            THREADS.run_blocking(move || barrier.wait())
        });
        try_join_all(burst).await.unwrap();
        let mut ids = HashSet::new();
        for _ in 0..100 {
            let calling = THREADS.run_blocking(|| thread::current().id());
            ids.insert(calling.await.unwrap());
        }
        assert_eq!(ids.len(), 1);
    }

    #[tokio::test]
    async fn a_call_succeeds_although_no_thread_can_start() {
        let threads = Box::leak(Box::new(FileThreads::new(Duration::ZERO)));
        threads.stack_bytes = 1 << 60;
        let threads: &FileThreads = threads;
        assert!(threads.spawn_thread().is_none());
        assert_eq!(threads.run_blocking(|| 7).await.unwrap(), 7);
    }

    #[tokio::test]
    async fn idle_threads_exit_without_losing_a_job() {
        static THREADS: FileThreads = FileThreads::new(Duration::ZERO);
        for index in 0..200 {
            assert_eq!(THREADS.run_blocking(move || index).await.unwrap(), index);
        }
        while !THREADS.idle_threads.lock().is_empty() {
            tokio::task::yield_now().await;
        }
    }
}
