//! Decides when a gateway returns freed memory to the kernel.
//!
//! Faulting memory in again makes refusals late (journal/late-refusals.md), so a busy gateway keeps it.
//! But mimalloc reuses a freed range only for similar sizes, so varied requests can leave as much memory
//! free as in use (journal/bugs/scale-one-tenant-exceeds-gateway-memory.md).

use std::fs::File;
use std::io::Seek;
use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_gettime};
use procfs::FromRead;
use procfs::process::StatM;

use crate::allocator::{keep_freed_memory_until_purge, purge_freed_memory};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The CPU time is averaged over this period.
const USAGE_PERIOD: Duration = Duration::from_secs(10);
/// A gateway that takes less than this share of one core has time for page faults.
const IDLE_CORE_SHARE: f64 = 0.25;
/// Up to these resident sizes, nothing is purged.
const IDLE_RESIDENT_BYTES: u64 = 192 << 20;
const BUSY_RESIDENT_BYTES: u64 = 640 << 20;
/// If the memory in use exceeds [`BUSY_RESIDENT_BYTES`], this much growth separates two purges of a period.
const GROWTH_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, Default)]
struct ProcessUsage {
    elapsed: Duration,
    cpu_time: Duration,
    resident_bytes: u64,
}

#[derive(Default)]
struct PurgePolicy {
    period_start: ProcessUsage,
    /// The resident size after the last purge.
    purged_resident_bytes: u64,
}

impl PurgePolicy {
    fn should_purge(&mut self, usage: ProcessUsage) -> bool {
        let elapsed = usage.elapsed - self.period_start.elapsed;
        if elapsed < USAGE_PERIOD {
            return usage.resident_bytes
                > BUSY_RESIDENT_BYTES.max(self.purged_resident_bytes + GROWTH_BYTES);
        }
        let cpu_time = usage.cpu_time.saturating_sub(self.period_start.cpu_time);
        self.period_start = usage;
        usage.resident_bytes
            > match cpu_time < elapsed.mul_f64(IDLE_CORE_SHARE) {
                true => IDLE_RESIDENT_BYTES,
                false => BUSY_RESIDENT_BYTES,
            }
    }
}

/// From now on, only a thread of its own returns freed memory.
pub fn start_purge_thread() {
    keep_freed_memory_until_purge();
    // The file stays open, since clients can exhaust the descriptors.
    let result = File::open("/proc/self/statm").and_then(|statm| {
        std::thread::Builder::new()
            .name("purge".into())
            .spawn(|| purge_periodically(statm).inspect_err(log_error))
    });
    if let Err(error) = result {
        log_error(&error.into());
    }
}

fn log_error(error: &anyhow::Error) {
    tracing::warn!(%error, "cannot monitor /proc/self/statm, so freed memory stays resident");
}

fn purge_periodically(mut statm: File) -> anyhow::Result<()> {
    let (started_at, mut policy) = (Instant::now(), PurgePolicy::default());
    let mut read_resident_bytes = || {
        statm.rewind()?;
        anyhow::Ok(StatM::from_read(&statm)?.resident * procfs::page_size())
    };
    loop {
        std::thread::sleep(CHECK_INTERVAL);
        if policy.should_purge(ProcessUsage {
            elapsed: started_at.elapsed(),
            cpu_time: clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)?.into(),
            resident_bytes: read_resident_bytes()?,
        }) {
            purge_freed_memory();
            policy.purged_resident_bytes = read_resident_bytes()?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_or_idle_gateway_purges() {
        let mut policy = PurgePolicy::default();
        for (seconds, cpu_seconds, resident_mebibytes, expected_purge) in [
            (1, 0, 600, None),
            (10, 9, 600, None),
            (11, 10, 700, Some(680)),
            (12, 11, 700, None),
            (13, 12, 720, Some(690)),
            (20, 19, 700, Some(500)),
            (30, 29, 500, None),
            (40, 30, 500, Some(150)),
            (50, 30, 150, None),
        ] {
            let should_purge = policy.should_purge(ProcessUsage {
                elapsed: Duration::from_secs(seconds),
                cpu_time: Duration::from_secs(cpu_seconds),
                resident_bytes: resident_mebibytes << 20,
            });
            assert_eq!(should_purge, expected_purge.is_some(), "at {seconds} s");
            if let Some(mebibytes) = expected_purge {
                policy.purged_resident_bytes = mebibytes << 20;
            }
        }
    }

    /// Known issue: the heaps of a directory store's threads leave freed pages, which stay at this size.
    #[test]
    #[should_panic(expected = "stays resident")]
    fn known_issue_a_small_busy_gateway_returns_what_its_exited_threads_have_freed() {
        let mut policy = PurgePolicy::default();
        let has_purged = (1..=50).any(|index| {
            policy.should_purge(ProcessUsage {
                elapsed: USAGE_PERIOD * index,
                cpu_time: USAGE_PERIOD * index,
                resident_bytes: u64::from(85 + index) << 20,
            })
        });
        assert!(has_purged, "the growth of 50 MiB stays resident");
    }
}
