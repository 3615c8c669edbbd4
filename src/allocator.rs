//! The memory allocator.
//!
//! Nodes allocate a message on one thread and free it on another, which mimalloc does without
//! locks (journal/scheduler-driver.md). Its heap uses small pages by default, so that an idle
//! worker takes a few megabytes.

mod huge_pages;

use std::os::unix::process::CommandExt;
use std::process::Command;

pub use huge_pages::spawn_huge_page_thread;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HUGE_PAGE_VARIABLE: &str = "MIMALLOC_ALLOW_THP";

/// mimalloc disables transparent huge pages for the whole process when its own heap has none,
/// but block buffers ask for them.
pub fn allow_requested_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = nix::sys::prctl::set_thp_disable(false) {
        tracing::debug!(%error, "cannot enable transparent huge pages");
    }
}

/// Moves the heap to huge pages that stay resident, for a command that reads gigabytes at random.
/// mimalloc reads the options before `main`, so this executes the command line again. Call it
/// before any side effect.
pub fn restart_with_huge_pages() {
    let Ok(executable) = std::env::current_exe() else {
        return;
    };
    if cfg!(target_os = "linux") && std::env::var_os(HUGE_PAGE_VARIABLE).is_none() {
        let mut arguments = std::env::args_os();
        let error = Command::new(executable)
            .arg0(arguments.next().unwrap_or_default())
            .args(arguments)
            .env(HUGE_PAGE_VARIABLE, "2")
            .env("MIMALLOC_PURGE_DELAY", "-1")
            .exec();
        tracing::debug!(%error, "cannot restart with huge pages");
    }
}

/// Keeps some free heap memory resident, from a thread of its own. A virtual machine can take 10 ms
/// to fault in a huge page, and threads that run in lockstep all wait for the one that faults.
pub fn spawn_prefault_thread() {
    const RESIDENT_FREE_BYTES: usize = 128 << 20;
    std::thread::spawn(|| {
        loop {
            let mut buffer = Vec::<u8>::with_capacity(RESIDENT_FREE_BYTES);
            for byte in buffer.spare_capacity_mut().iter_mut().step_by(2 << 20) {
                byte.write(0);
            }
            drop(std::hint::black_box(buffer));
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
    });
}
