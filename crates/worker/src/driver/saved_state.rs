//! Reads the clock and the role in each data directory at the start, without waiting for a hung drive.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};

use kvfleet_protocol::{Clock, Role};

use super::clock_file::{self, Reading};
use super::role_file;

struct DirectoryState {
    clock_reading: Option<Reading>,
    /// With the time at which it was saved.
    role: Option<(SystemTime, Role)>,
}

/// `None` for a directory whose reads have not returned.
pub(super) struct SavedState(Vec<Option<DirectoryState>>);

impl SavedState {
    pub fn read_directories(directories: &[PathBuf], timeout: Duration) -> Self {
        Self::read_with(directories, timeout, |directory| DirectoryState {
            clock_reading: clock_file::load_reading(directory),
            role: role_file::read_save_time(directory).zip(role_file::read_role(directory)),
        })
    }

    fn read_with(
        directories: &[PathBuf],
        timeout: Duration,
        read_state: fn(&Path) -> DirectoryState,
    ) -> Self {
        let receivers = Vec::from_iter(directories.iter().cloned().map(|directory| {
            let (sender, receiver) = mpsc::channel();
            std::thread::spawn(move || _ = sender.send(read_state(&directory)));
            receiver
        }));
        let deadline = Instant::now() + timeout;
        let receive_state = |receiver: mpsc::Receiver<_>| {
            (receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()))).ok()
        };
        Self(receivers.into_iter().map(receive_state).collect())
    }

    pub fn is_directory_hung(&self, index: usize) -> bool {
        self.0[index].is_none()
    }

    pub fn start_clock(&self) -> Clock {
        clock_file::start_clock(
            self.0
                .iter()
                .flatten()
                .filter_map(|state| state.clock_reading),
        )
    }

    /// Returns the role that was saved last, because a drive misses the changes while it is lost.
    pub fn find_role(&self) -> Option<Role> {
        let roles = self.0.iter().flatten().filter_map(|state| state.role);
        Some(roles.max_by_key(|&(saved_at, _)| saved_at)?.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hung_directory_is_left_out() {
        let read_state = |directory: &Path| {
            while directory == Path::new("hung") {
                std::thread::park();
            }
            DirectoryState {
                clock_reading: None,
                role: None,
            }
        };
        let directories = ["hung", "working"].map(PathBuf::from);
        let state = SavedState::read_with(&directories, Duration::from_secs(3), read_state);
        assert_eq!(
            [0, 1].map(|index| state.is_directory_hung(index)),
            [true, false]
        );
    }

    #[test]
    fn the_role_is_the_latest_in_any_order_of_the_directories() {
        let parent = tempfile::tempdir().unwrap();
        let mut directories = [("decode", 1), ("prefill", 2)].map(|(role, seconds)| {
            let directory = parent.path().join(role);
            std::fs::create_dir(&directory).unwrap();
            role_file::replace_file(&directory, "role", role).unwrap();
            let file = std::fs::File::open(directory.join("role")).unwrap();
            (file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds))).unwrap();
            directory
        });
        for _ in 0..2 {
            let state = SavedState::read_directories(&directories, Duration::from_secs(60));
            assert_eq!(state.find_role(), Some(Role::Prefill));
            directories.reverse();
        }
    }
}
