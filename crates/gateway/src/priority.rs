//! The scheduling priority of the threads that admit and refuse requests.

use rustix::process::{getpriority_process, setpriority_process};

/// Nine times the CPU share of an ordinary thread.
const NICENESS: i32 = -10;

/// Raises the priority of the calling thread, and of the threads that it starts later, so that
/// refusals stay in time while other processes saturate the machine. It needs `CAP_SYS_NICE` or
/// `RLIMIT_NICE`, and leaves a niceness that the operator chose. See `journal/late-refusals.md`.
pub(crate) fn raise_thread_priority() {
    let result = getpriority_process(None).and_then(|niceness| match niceness {
        0 => setpriority_process(None, NICENESS),
        _ => Ok(()),
    });
    if let Err(error) = result {
        tracing::info!(%error, "cannot set niceness {NICENESS}; refusals may be late on a saturated machine");
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Returns the niceness of a new thread after `change`.
    fn observe_niceness(change: impl FnOnce() + Send + 'static) -> i32 {
        let thread = std::thread::spawn(|| {
            change();
            getpriority_process(None).unwrap()
        });
        thread.join().unwrap()
    }

    #[test]
    fn raises_only_the_default_priority_of_the_calling_thread() {
        let inherited = getpriority_process(None).unwrap();
        let permitted = observe_niceness(|| _ = setpriority_process(None, NICENESS));
        let expected = if inherited == 0 { permitted } else { inherited };
        assert_eq!(observe_niceness(raise_thread_priority), expected);
        assert_eq!(getpriority_process(None).unwrap(), inherited);
        let lower_then_raise = || {
            setpriority_process(None, 19).unwrap();
            raise_thread_priority();
        };
        assert_eq!(observe_niceness(lower_then_raise), 19);
    }
}
