//! Threads for CPU work, behind a queue that is bounded by waiting time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// New jobs are refused while the first one has waited this long. A wait starts at the arrival of the
/// job's request.
const CONGESTED_WAIT: Duration = Duration::from_millis(10);
/// A job that has waited this long is dropped if others wait behind it, since they can still be
/// admitted in time.
const MAX_WAIT: Duration = Duration::from_millis(15);

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Queue {
    jobs: VecDeque<(Instant, Job)>,
    is_closed: bool,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_work: Condvar,
}

pub(crate) struct CpuPool {
    shared: Arc<Shared>,
}

impl CpuPool {
    pub fn start(thread_count: usize) -> std::io::Result<Self> {
        let pool = Self {
            shared: Arc::default(),
        };
        for _ in 0..thread_count {
            let shared = pool.shared.clone();
            std::thread::Builder::new()
                .name("prepare".into())
                .spawn(move || {
                    while let Some(job) = shared.wait_for_job() {
                        job();
                    }
                })?;
        }
        Ok(pool)
    }

    pub fn has_waiting_jobs(&self) -> bool {
        !self.shared.queue.lock().jobs.is_empty()
    }

    pub fn is_congested(&self) -> bool {
        let queue = self.shared.queue.lock();
        queue
            .jobs
            .front()
            .is_some_and(|(arrived_at, _)| arrived_at.elapsed() > CONGESTED_WAIT)
    }

    /// Runs `job`, or drops it if the pool is overloaded.
    pub fn submit(&self, arrived_at: Instant, job: impl FnOnce() + Send + 'static) {
        if !self.is_congested() {
            self.shared
                .queue
                .lock()
                .jobs
                .push_back((arrived_at, Box::new(job)));
            self.shared.has_work.notify_one();
        }
    }
}

impl Drop for CpuPool {
    fn drop(&mut self) {
        self.shared.queue.lock().is_closed = true;
        self.shared.has_work.notify_all();
    }
}

impl Shared {
    fn wait_for_job(&self) -> Option<Job> {
        loop {
            let mut queue = self.queue.lock();
            self.has_work.wait_while(&mut queue, |queue| {
                queue.jobs.is_empty() && !queue.is_closed
            });
            let (arrived_at, job) = queue.jobs.pop_front()?;
            let is_last = queue.jobs.is_empty();
            drop(queue);
            if is_last || arrived_at.elapsed() <= MAX_WAIT {
                return Some(job);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn overload_drops_new_jobs_and_stale_ones() {
        let pool = CpuPool::start(1).unwrap();
        let (started_sender, started) = mpsc::channel();
        let (release, released) = mpsc::channel::<()>();
        pool.submit(Instant::now(), move || {
            started_sender.send(()).unwrap();
            released.recv().unwrap();
        });
        started.recv().unwrap();
        let (sender, results) = mpsc::channel();
        let stale_time = Instant::now() - 2 * MAX_WAIT;
        for name in ["stale", "stale but last"] {
            let sender = sender.clone();
            let job = Box::new(move || sender.send(name).unwrap());
            pool.shared.queue.lock().jobs.push_back((stale_time, job));
        }
        pool.submit(Instant::now(), move || sender.send("new").unwrap());
        release.send(()).unwrap();
        assert_eq!(results.iter().collect::<Vec<_>>(), ["stale but last"]);
        assert!(!pool.is_congested());
    }
}
