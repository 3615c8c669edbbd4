//! Process settings for workers that share a machine with hundreds of others
//! (journal/thousand-processes.md).

use procfs::{Current, Meminfo};
use tokio::process::Command;

use super::ClusterArgs;
use crate::allocator::HUGE_PAGE_HEAP_VARIABLE;

const WORKER_NICENESS: i32 = 10;
/// Huge pages add about 10 MB to a worker. They are used with this much memory for each.
const MIN_HUGE_PAGE_WORKER_BYTES: u64 = 64 << 20;

/// Adapts the `command` of a worker to the size of the fleet.
pub(super) fn configure_worker(command: &mut Command, args: &ClusterArgs) {
    if !args.is_large_fleet() {
        return;
    }
    let is_cpu_bound = args.is_cpu_bound();
    // SAFETY: the function makes only system calls and does not allocate.
    unsafe { command.pre_exec(move || prepare_process(is_cpu_bound)) };
    let min_memory_bytes = u64::from(args.get_worker_count()) * MIN_HUGE_PAGE_WORKER_BYTES;
    if is_cpu_bound && Meminfo::current().is_ok_and(|memory| memory.mem_total >= min_memory_bytes) {
        // Each wake-up starts with an empty TLB.
        command.envs([HUGE_PAGE_HEAP_VARIABLE]);
    }
}

/// Each call is an optimization, so a failure is ignored.
fn prepare_process(is_cpu_bound: bool) -> std::io::Result<()> {
    // With equal code addresses, the workers share the CPU's branch predictions. This gives up
    // address randomization; a local cluster listens only on loopback.
    #[cfg(target_os = "linux")]
    if is_cpu_bound {
        // SAFETY: the call takes no pointer.
        unsafe { nix::libc::personality(nix::libc::ADDR_NO_RANDOMIZE as _) };
    }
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
