//! Nodes whose resolver does not return.

mod common;

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;

use common::{BINARY, KillOnDrop, wait_until};
use nix::fcntl::OFlag;
use nix::sys::signal::{Signal, kill};
use nix::sys::stat::Mode;
use nix::unistd::{Pid, mkfifo};

/// glibc's resolver reads HOSTALIASES before any query, and blocks if that is an empty FIFO.
#[test]
fn a_blocked_lookup_does_not_delay_the_exit_of_a_scheduler() {
    let directory = tempfile::TempDir::new().unwrap();
    let fifo_path = directory.path().join("aliases");
    mkfifo(&fifo_path, Mode::S_IRWXU).unwrap();
    let scheduler = Command::new(BINARY)
        .args(["scheduler", "--schedulers", "blocked:1", "--data-dir"])
        .arg(directory.path().join("data"))
        .args(["--listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0"])
        .env("HOSTALIASES", &fifo_path)
        .spawn();
    let KillOnDrop(child) = &mut KillOnDrop(scheduler.unwrap());
    let _writer = wait_until("the resolver has opened the FIFO", || {
        assert_eq!(child.try_wait().unwrap(), None);
        (File::options().write(true))
            .custom_flags(OFlag::O_NONBLOCK.bits())
            .open(&fifo_path)
            .ok()
    });
    kill(Pid::from_raw(child.id() as i32), Signal::SIGTERM).unwrap();
    let status = wait_until("the scheduler has exited", || child.try_wait().unwrap());
    assert!(status.success(), "{status}");
}
