//! A slow disk without privileges: the worker's disk threads are stopped most of the time, and its
//! files are kept out of the page cache, which it would read on other threads.

use std::fs::{self, File};
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Context;
use nix::errno::Errno;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;

use super::disk::list_files;

/// The name of the threads on which a worker reads and writes its SSD tier.
const DISK_THREAD_NAME: &str = "disk";
/// The disk threads run for this time between two stops.
const RUN_TIME: Duration = Duration::from_millis(10);

pub struct SlowDisk {
    pid: u32,
    data_directory: PathBuf,
}

impl SlowDisk {
    /// `pid` is a child of this process, which may therefore trace it.
    pub fn new(pid: u32, data_directory: PathBuf) -> Self {
        Self {
            pid,
            data_directory,
        }
    }

    /// Lets the disk threads run for `share` of the time. Blocks until `end_time`.
    pub fn throttle_until(&self, share: f64, end_time: Instant) -> anyhow::Result<()> {
        while let Some(remaining_time) = end_time.checked_duration_since(Instant::now()) {
            let threads = self.stop_disk_threads()?;
            for path in list_files(&self.data_directory)? {
                posix_fadvise(
                    File::open(path)?,
                    0,
                    0,
                    PosixFadviseAdvice::POSIX_FADV_DONTNEED,
                )?;
            }
            sleep(remaining_time.min(RUN_TIME.mul_f64(1.0 / share - 1.0)));
            for thread in threads {
                ptrace::detach(thread, None).context("cannot resume a disk thread")?;
            }
            sleep(RUN_TIME);
        }
        Ok(())
    }

    fn stop_disk_threads(&self) -> anyhow::Result<Vec<Pid>> {
        let mut threads = Vec::new();
        for entry in fs::read_dir(format!("/proc/{}/task", self.pid))? {
            let entry = entry?;
            let name = fs::read_to_string(entry.path().join("comm")).unwrap_or_default();
            if name.trim_end() != DISK_THREAD_NAME {
                continue;
            }
            let thread = Pid::from_raw(entry.file_name().to_string_lossy().parse()?);
            let result = ptrace::seize(thread, ptrace::Options::empty())
                .and_then(|()| ptrace::interrupt(thread))
                .and_then(|()| waitpid(thread, Some(WaitPidFlag::__WALL)))
                .and_then(|_| ptrace::getevent(thread));
            match result {
                Ok(_) => threads.push(thread),
                // An idle thread has exited.
                Err(Errno::ESRCH) => {}
                Err(error) => return Err(error).context("cannot stop a disk thread with ptrace"),
            }
        }
        Ok(threads)
    }
}
