//! Process settings for workers that share a machine with hundreds of others
//! (journal/thousand-processes.md).

use tokio::process::Command;

use super::ClusterArgs;

const WORKER_NICENESS: i32 = 10;

/// Adapts the `command` of a worker to the size of the fleet.
pub(super) fn configure_worker(command: &mut Command, args: &ClusterArgs) {
    if args.is_large_fleet() {
        // SAFETY: the function makes only system calls and does not allocate.
        unsafe { command.pre_exec(lower_priority) };
    }
}

/// Each call is an optimization, so a failure is ignored.
fn lower_priority() -> std::io::Result<()> {
    // Wake-ups must not preempt gateways and schedulers, whose delay counts against admission.
    let _ = rustix::process::nice(WORKER_NICENESS);
    #[cfg(target_os = "linux")]
    // SAFETY: the parameter points to a valid structure for the duration of the call.
    unsafe {
        nix::libc::sched_setscheduler(
            0,
            nix::libc::SCHED_BATCH,
            &nix::libc::sched_param { sched_priority: 0 },
        );
    }
    Ok(())
}
