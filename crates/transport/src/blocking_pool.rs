//! Keeps `spawn_blocking`, which name resolution calls too, from panicking at a limit on threads.
//!
//! Tokio panics if it cannot start a thread for a pool that has none. If the pool has one, the job waits for it.

use std::time::Duration;

use tokio::runtime::Handle;

/// The longest that a job waits for the retained thread. Each renewal wakes an idle thread, so a
/// shorter interval would keep more of them from exiting.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

/// Keeps a job running or queued in the blocking pool of `runtime`, so that the pool always has a thread.
/// That job queues its successor behind the waiting ones. End `runtime` with `shutdown_background`.
pub fn retain_blocking_thread(runtime: &Handle) {
    runtime.spawn_blocking(|| {
        std::thread::sleep(RENEWAL_INTERVAL);
        retain_blocking_thread(&Handle::current());
    });
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn the_retained_thread_runs_the_waiting_jobs_and_does_not_exit() {
        let (exit_sender, exits) = mpsc::channel();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(1)
            .thread_keep_alive(Duration::ZERO)
            .on_thread_stop(move || _ = exit_sender.send(()))
            .build()
            .unwrap();
        retain_blocking_thread(runtime.handle());
        let thread_ids = [(); 2].map(|()| {
            let job = runtime.spawn_blocking(|| std::thread::current().id());
            runtime.block_on(job).unwrap()
        });
        assert_eq!(thread_ids[0], thread_ids[1]);
        assert!(exits.try_recv().is_err());
        runtime.shutdown_background();
    }
}
