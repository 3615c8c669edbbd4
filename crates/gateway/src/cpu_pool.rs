//! Threads for CPU work, shared equally among the tenants that have any. A tenant's backlog delays
//! and refuses only its own requests.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfleet_protocol::TenantId;
use parking_lot::{Condvar, Mutex, MutexGuard};

/// A tenant's speed until it is measured: between that of prose and that of random letters.
const INITIAL_SECONDS_PER_BYTE: f64 = 20e-9;
/// A tenant's measured speed is an average over about this much of its latest text.
const SPEED_WINDOW_BYTES: f64 = 4e6;
/// The long steps that run at once. With a second one, no single tenant can delay those of the others.
pub(crate) const MAX_LONG_STEP_COUNT: usize = 2;

/// Work that advances in steps.
pub(crate) trait Job: Send {
    fn get_remaining_bytes(&self) -> usize;
    /// The next step decides whether the request is admitted in time, so it passes the tenant's others.
    fn is_urgent(&self) -> bool;
    /// The next step takes much time and memory. Each tenant runs one such step at a time.
    fn is_long(&self) -> bool;
    /// Returns the rest of the job.
    fn run_step(self: Box<Self>) -> Option<Box<dyn Job>>;
}

struct TenantQueue {
    jobs: VecDeque<Box<dyn Job>>,
    /// Of the waiting jobs and the running ones.
    remaining_bytes: usize,
    /// The tenant with the least goes next.
    used_time: Duration,
    seconds_per_byte: f64,
    has_long_step: bool,
}

impl TenantQueue {
    fn predict_seconds(&self) -> f64 {
        self.remaining_bytes as f64 * self.seconds_per_byte
    }

    fn record_step(&mut self, byte_count: usize, duration: Duration) {
        self.remaining_bytes -= byte_count;
        self.used_time += duration;
        self.seconds_per_byte = (self.seconds_per_byte * SPEED_WINDOW_BYTES
            + duration.as_secs_f64())
            / (SPEED_WINDOW_BYTES + byte_count as f64);
    }
}

#[derive(Default)]
struct Queues {
    /// The tenants that have sent a request. API keys bound their number.
    tenants: BTreeMap<TenantId, TenantQueue>,
    /// Those of them with a waiting job or remaining bytes. An idle tenant costs no other any time.
    busy_tenants: BTreeSet<TenantId>,
    /// The highest `used_time` at which a step has started. An idle tenant saves no time below it.
    virtual_time: Duration,
    waiting_count: usize,
    /// The further long steps that may start.
    free_long_step_count: usize,
    is_closed: bool,
}

impl Queues {
    fn take_job(&mut self) -> Option<(TenantId, Box<dyn Job>)> {
        let candidates = self.list_busy_queues().filter_map(|(tenant, queue)| {
            let can_start_long = self.free_long_step_count > 0 && !queue.has_long_step;
            let index = (queue.jobs.iter()).position(|job| can_start_long || !job.is_long())?;
            Some((tenant, queue, index))
        });
        let (tenant, queue, index) = candidates.min_by_key(|(_, queue, _)| queue.used_time)?;
        self.virtual_time = self.virtual_time.max(queue.used_time);
        self.waiting_count -= 1;
        Some((tenant, self.get_queue(tenant).jobs.remove(index)?))
    }

    fn list_busy_queues(&self) -> impl Iterator<Item = (TenantId, &TenantQueue)> {
        (self.busy_tenants.iter()).map(|tenant| (*tenant, &self.tenants[tenant]))
    }

    fn update_busy_tenants(&mut self, tenant: TenantId) {
        let queue = self.get_queue(tenant);
        match queue.jobs.is_empty() && queue.remaining_bytes == 0 {
            true => self.busy_tenants.remove(&tenant),
            false => self.busy_tenants.insert(tenant),
        };
    }

    fn get_queue(&mut self, tenant: TenantId) -> &mut TenantQueue {
        self.tenants.entry(tenant).or_insert_with(|| TenantQueue {
            jobs: VecDeque::new(),
            remaining_bytes: 0,
            used_time: Duration::ZERO,
            seconds_per_byte: INITIAL_SECONDS_PER_BYTE,
            has_long_step: false,
        })
    }
}

#[derive(Default)]
struct Shared {
    queues: Mutex<Queues>,
    has_work: Condvar,
}

/// Why a tenant's new job would wait too long.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Backlog {
    /// The tenant has the largest backlog, and is not the only one that sends requests.
    pub is_over_share: bool,
}

pub(crate) struct CpuPool {
    shared: Arc<Shared>,
    /// The longest predicted wait of a new job, as CPU time of all threads.
    max_backlog_seconds: f64,
}

impl CpuPool {
    /// `thread_count` must be at least 2, so that a long step blocks no other.
    pub fn start(thread_count: usize, max_wait: Duration) -> std::io::Result<Self> {
        let pool = Self {
            shared: Arc::default(),
            max_backlog_seconds: max_wait.as_secs_f64() * thread_count as f64,
        };
        pool.shared.queues.lock().free_long_step_count = MAX_LONG_STEP_COUNT.min(thread_count - 1);
        for _ in 0..thread_count {
            let shared = pool.shared.clone();
            std::thread::Builder::new()
                .name("prepare".into())
                .spawn(move || shared.run_jobs())?;
        }
        Ok(pool)
    }

    pub fn has_waiting_jobs(&self) -> bool {
        self.shared.queues.lock().waiting_count > 0
    }

    /// Fails if a new job of `tenant` would wait too long. While its backlog is worked off, every
    /// other tenant gets at most as much time.
    pub fn check_backlog(&self, tenant: TenantId) -> Result<(), Backlog> {
        let mut queues = self.shared.queues.lock();
        let own_seconds = queues.get_queue(tenant).predict_seconds();
        let backlogs = || {
            queues
                .list_busy_queues()
                .map(|(_, queue)| queue.predict_seconds())
        };
        if backlogs()
            .map(|seconds| seconds.min(own_seconds))
            .sum::<f64>()
            <= self.max_backlog_seconds
        {
            return Ok(());
        }
        Err(Backlog {
            is_over_share: queues.tenants.len() > 1
                && backlogs().all(|seconds| seconds <= own_seconds),
        })
    }

    pub fn submit(&self, tenant: TenantId, job: Box<dyn Job>) {
        let mut queues = self.shared.queues.lock();
        queues.waiting_count += 1;
        let virtual_time = queues.virtual_time;
        let queue = queues.get_queue(tenant);
        if queue.remaining_bytes == 0 {
            queue.used_time = queue.used_time.max(virtual_time);
        }
        queue.remaining_bytes += job.get_remaining_bytes();
        let index = match job.is_urgent() {
            true => queue.jobs.iter().take_while(|job| job.is_urgent()).count(),
            false => queue.jobs.len(),
        };
        queue.jobs.insert(index, job);
        queues.update_busy_tenants(tenant);
        self.shared.has_work.notify_one();
    }
}

impl Drop for CpuPool {
    fn drop(&mut self) {
        self.shared.queues.lock().is_closed = true;
        self.shared.has_work.notify_all();
    }
}

impl Shared {
    fn run_jobs(&self) {
        let mut queues = self.queues.lock();
        while !queues.is_closed {
            let Some((tenant, job)) = queues.take_job() else {
                self.has_work.wait(&mut queues);
                continue;
            };
            let (is_long, old_bytes) = (job.is_long(), job.get_remaining_bytes());
            queues.free_long_step_count -= usize::from(is_long);
            queues.get_queue(tenant).has_long_step |= is_long;
            let (rest, duration) = MutexGuard::unlocked(&mut queues, || {
                let started_at = Instant::now();
                (job.run_step(), started_at.elapsed())
            });
            queues.free_long_step_count += usize::from(is_long);
            queues.waiting_count += usize::from(rest.is_some());
            let new_bytes = rest.as_ref().map_or(0, |job| job.get_remaining_bytes());
            let queue = queues.get_queue(tenant);
            queue.has_long_step &= !is_long;
            // Rendering can lengthen a text.
            queue.remaining_bytes += new_bytes.saturating_sub(old_bytes);
            queue.record_step(old_bytes.saturating_sub(new_bytes), duration);
            if let Some(job) = rest {
                let index = queue.jobs.iter().take_while(|job| job.is_urgent()).count();
                queue.jobs.insert(index, job);
            }
            queues.update_busy_tenants(tenant);
            if is_long {
                self.has_work.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// One step, which reports its start and then waits for `release`.
    struct TestJob {
        name: &'static str,
        byte_count: usize,
        started: mpsc::Sender<&'static str>,
        release: mpsc::Receiver<()>,
    }

    impl Job for TestJob {
        fn get_remaining_bytes(&self) -> usize {
            self.byte_count
        }

        fn is_urgent(&self) -> bool {
            self.name == "urgent"
        }

        fn is_long(&self) -> bool {
            self.name == "long"
        }

        fn run_step(self: Box<Self>) -> Option<Box<dyn Job>> {
            let _ = self.started.send(self.name);
            let _ = self.release.recv();
            None
        }
    }

    /// The job ends when the result is dropped.
    fn submit_test_job(
        pool: &CpuPool,
        started: &mpsc::Sender<&'static str>,
        tenant: TenantId,
        name: &'static str,
        byte_count: usize,
    ) -> mpsc::Sender<()> {
        let (release_sender, release) = mpsc::channel();
        let started = started.clone();
        pool.submit(
            tenant,
            Box::new(TestJob {
                name,
                byte_count,
                started,
                release,
            }),
        );
        release_sender
    }

    #[test]
    fn long_steps_of_one_tenant_do_not_delay_that_of_another() {
        let pool = CpuPool::start(3, Duration::from_millis(500)).unwrap();
        let _release_senders = ["heavy", "light"].map(|name| {
            let (sender, started) = mpsc::channel();
            let release_senders = [(); 3]
                .map(|()| submit_test_job(&pool, &sender, TenantId::from_name(name), "long", 1));
            assert_eq!(started.recv_timeout(Duration::from_secs(20)), Ok("long"));
            (release_senders, started)
        });
    }

    #[test]
    fn backlog_of_one_tenant_neither_delays_nor_refuses_another() {
        let pool = CpuPool::start(2, Duration::from_millis(500)).unwrap();
        let [heavy, light] = ["heavy", "light"].map(TenantId::from_name);
        let (started_sender, started) = mpsc::channel();
        let submit_job = |tenant, name, byte_count| {
            submit_test_job(&pool, &started_sender, tenant, name, byte_count)
        };
        let first_long = submit_job(heavy, "long", 30_000_000);
        assert_eq!(started.recv(), Ok("long"));
        assert_eq!(pool.check_backlog(heavy), Ok(()));
        submit_job(heavy, "long", 30_000_000);
        let blocker = submit_job(heavy, "ordinary", 1);
        assert_eq!(started.recv(), Ok("ordinary"));
        submit_job(heavy, "ordinary", 1);
        submit_job(heavy, "urgent", 1);
        submit_job(light, "light", 1_000_000);
        assert_eq!(
            pool.check_backlog(heavy),
            Err(Backlog {
                is_over_share: true
            })
        );
        assert_eq!(pool.check_backlog(light), Ok(()));

        drop(blocker);
        assert_eq!(
            started.iter().take(3).collect::<Vec<_>>(),
            ["light", "urgent", "ordinary"]
        );
        drop(first_long);
        assert_eq!(started.recv(), Ok("long"));
    }
}
