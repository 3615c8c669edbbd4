//! Keeps bulk transfers from delaying the other threads of a machine.
//!
//! A lower priority alone is not enough. A thread that Linux does not let preempt at once waits
//! for the next timer tick, which can be 4 ms away, so bulk threads also yield the CPU at short
//! intervals (journal/small-transfers.md).

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::process::{getpid, getpriority_process, setpriority_process};

/// A request for at most this many bytes does not run on a bulk thread.
pub const MAX_INTERACTIVE_BYTES: usize = 1 << 20;

/// A third of the CPU share of a normal thread.
const BULK_NICE_INCREMENT: i32 = 5;
/// Above 500 µs, because Linux does not move a thread that ran more recently to an idle core.
const YIELD_INTERVAL: Duration = Duration::from_micros(800);

thread_local! {
    /// `None` unless this is a bulk thread.
    static LAST_YIELD_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Makes the current thread a bulk thread.
pub fn deprioritize_current_thread() {
    LAST_YIELD_TIME.set(Some(Instant::now()));
    // Linux keeps a nice value for each thread. The base is the main thread's, because a thread
    // that a bulk thread starts has inherited the increment.
    let result = getpriority_process(Some(getpid()))
        .and_then(|nice| setpriority_process(None, nice + BULK_NICE_INCREMENT));
    if let Err(error) = result {
        tracing::debug!(%error, "cannot lower the priority of a bulk thread");
    }
}

/// Call it before each system call that moves a chunk.
pub(crate) fn yield_cpu_if_due() {
    if (LAST_YIELD_TIME.get()).is_some_and(|time| time.elapsed() >= YIELD_INTERVAL) {
        std::thread::yield_now();
        LAST_YIELD_TIME.set(Some(Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_bulk_thread_is_deprioritized_and_only_once() {
        const MAX_NICE: i32 = 19;
        let get_nice = || getpriority_process(None).unwrap();
        let initial_nice = get_nice();
        let bulk_thread = std::thread::spawn(move || {
            deprioritize_current_thread();
            deprioritize_current_thread();
            get_nice()
        });
        let expected_nice = (initial_nice + BULK_NICE_INCREMENT).min(MAX_NICE);
        assert_eq!(bulk_thread.join().unwrap(), expected_nice);
        assert_eq!(get_nice(), initial_nice);
    }
}
