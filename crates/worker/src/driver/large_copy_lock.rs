//! Lets one SSD job at a time hold the uncharged plaintext copy of a large encrypted value.

use std::time::Duration;

use kvfleet_store::DriveIndex;
use parking_lot::{Condvar, Mutex};

/// How often a waiting job checks whether the holder's drive is lost.
const LOSS_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A job on a lost drive may never end, so it does not exclude the others.
#[derive(Default)]
pub(super) struct LargeCopyLock {
    holder: Mutex<Option<DriveIndex>>,
    release: Condvar,
}

pub(super) struct LargeCopyGuard<'a>(&'a LargeCopyLock, DriveIndex);

impl LargeCopyLock {
    /// Returns `None` if `drive` is lost, whose job must then make no copy.
    pub fn acquire(
        &self,
        drive: DriveIndex,
        is_lost: impl Fn(DriveIndex) -> bool,
    ) -> Option<LargeCopyGuard<'_>> {
        let mut holder = self.holder.lock();
        while !is_lost(drive) {
            if holder.is_none_or(|index| index != drive && is_lost(index)) {
                *holder = Some(drive);
                return Some(LargeCopyGuard(self, drive));
            }
            self.release.wait_for(&mut holder, LOSS_POLL_INTERVAL);
        }
        None
    }
}

impl Drop for LargeCopyGuard<'_> {
    fn drop(&mut self) {
        self.0.holder.lock().take_if(|drive| *drive == self.1);
        self.0.release.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn a_loss_between_two_checks_gives_no_guard_to_a_job_of_the_holders_drive() {
        let (lock, is_lost) = (LargeCopyLock::default(), AtomicBool::new(false));
        let _hung_guard = lock.acquire(0, |_| false).unwrap();
        assert!(lock.acquire(0, |_| is_lost.swap(true, Relaxed)).is_none());
    }

    #[test]
    fn a_job_waits_for_the_holder_only_until_that_drive_is_lost() {
        let lock: &LargeCopyLock = Box::leak(Box::default());
        let (is_first_lost, (sender, guards)) = (Arc::new(AtomicBool::new(false)), channel());
        let hung_guard = lock.acquire(0, |_| false).unwrap();
        for drive in [0, 1] {
            let (is_first_lost, sender) = (is_first_lost.clone(), sender.clone());
            std::thread::spawn(move || {
                let guard = lock.acquire(drive, |index| index == 0 && is_first_lost.load(Relaxed));
                _ = sender.send((drive, guard));
            });
        }
        assert!(guards.recv_timeout(2 * LOSS_POLL_INTERVAL).is_err());

        is_first_lost.store(true, Relaxed);
        let results = [(); 2].map(|()| guards.recv_timeout(Duration::from_secs(30)).unwrap());
        assert!((results.iter()).all(|(drive, guard)| guard.is_some() == (*drive == 1)));
        drop(hung_guard);
        assert_eq!(*lock.holder.lock(), Some(1));
        drop(results);
        assert_eq!(*lock.holder.lock(), None);
    }
}
