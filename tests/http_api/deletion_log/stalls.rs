//! Drives that are slow, or whose writes hang.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use nix::libc;

use super::*;

const WORKER: &str = "decode-0";
const VALUE_BYTE: u8 = 0xa7;
/// Linux's number, which `libc` does not export.
const F_SETSIG: i32 = 10;

fn call_fcntl(file: &File, command: i32, argument: i32) -> i32 {
    // SAFETY: the descriptor is open, and the callers' commands take an integer.
    let result = unsafe { libc::fcntl(file.as_raw_fd(), command, argument) };
    assert!(result >= 0, "{}", std::io::Error::last_os_error());
    result
}

/// Returns a cluster in which a write of pool values to the second drive of [`WORKER`] hangs, that
/// drive's directory, and the file whose lease blocks the write.
fn start_with_hung_write() -> (TestCluster, PathBuf, File) {
    let cluster = TestCluster::start(&list_flags(
        "--prefill 1 --decode 1 --schedulers 1 --set hardware.ssd_count=2 \
         --set hardware.ssd_drive_writes_per_day=1000 --set worker.drain_timeout=100ms",
    ));
    let directory = cluster.get_process(WORKER)["other_data_dirs"][0].as_str();
    let directory = PathBuf::from(directory.unwrap());
    // The first write of a drive opens this file.
    let path = directory.join("kvfleet-v1.wear");
    std::fs::write(&path, "").unwrap();
    let file = File::open(path).unwrap();
    // The default signal for a broken lease would end this process.
    call_fcntl(&file, F_SETSIG, libc::SIGURG);
    // A process that another test is spawning can still have the writable descriptor.
    wait_until("the file is leased", || {
        // SAFETY: as in `call_fcntl`.
        (unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) } == 0)
            .then_some(())
    });
    let (pool_client, mut keys) = (crate::retention::connect_pool_client(&cluster), 0u32..);
    wait_until("a write waits for the lease", || {
        _ = pool_client.put(
            &[keys.next()?.to_le_bytes()],
            0,
            &[vec![VALUE_BYTE; 100_000]],
        );
        (call_fcntl(&file, libc::F_GETLEASE, 0) == libc::F_UNLCK).then_some(())
    });
    (cluster, directory, file)
}

fn has_value_in_memory(cluster: &TestCluster) -> bool {
    let process = format!("/proc/{}", cluster.get_process(WORKER)["pid"]);
    let memory = File::open(format!("{process}/mem")).unwrap();
    let mappings = std::fs::read_to_string(format!("{process}/maps")).unwrap();
    let mut bytes = vec![0; 1 << 20];
    let mut ranges = mappings.lines().filter_map(|line| {
        let (start, end) = line.split_once(" rw-p ")?.0.split_once('-')?;
        Some([start, end].map(|address| u64::from_str_radix(address, 16).unwrap()))
    });
    ranges.any(|[start, end]| {
        (start..end).step_by(bytes.len()).any(|address| {
            let length = memory.read_at(&mut bytes, address).unwrap_or(0);
            (bytes[..length].chunks(4096)).any(|page| page == [VALUE_BYTE; 4096])
        })
    })
}

fn has_stopped_cleanly(directory: &Path) -> bool {
    directory.join("kvfleet-v2.clean").exists()
}

#[test]
fn a_hung_write_keeps_no_deleted_value_in_memory() {
    let (cluster, directory, _lease) = start_with_hung_write();
    std::fs::rename(&directory, directory.with_extension("unmounted")).unwrap();
    wait_for_status(&cluster, "scheduler-0", |status| {
        status["deletions"]["lost_drive_workers"] == json!([WORKER])
    });
    assert!(has_value_in_memory(&cluster));
    require_success(&cluster, &["decommission", WORKER, "--absent"]);
    delete_cache(&create_client(&cluster, "a"), "", 200);
    assert!(!has_value_in_memory(&cluster));
}

#[test]
fn a_drain_beside_a_hung_write_stops_the_other_drive_cleanly() {
    let (cluster, directory, _lease) = start_with_hung_write();
    cluster.send_signal(WORKER, Signal::SIGTERM);
    wait_for_exit(&cluster, WORKER);
    assert!(has_stopped_cleanly(&get_directory(&cluster, WORKER)));
    assert!(!has_stopped_cleanly(&directory));
}

#[test]
fn a_drain_aborts_the_writes_of_a_slow_drive_and_stops_cleanly() {
    let cluster = TestCluster::start(&list_flags(
        "--prefill 1 --decode 1 --schedulers 1 \
         --set hardware.ssd_write_rate=5MB --set worker.drain_timeout=100ms",
    ));
    complete_document(&create_client(&cluster, "a"), 0, None);
    drain_workers(&cluster);
    for name in WORKERS {
        assert!(
            has_stopped_cleanly(&get_directory(&cluster, name)),
            "{name}"
        );
    }
}
