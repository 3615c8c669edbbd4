//! A pool client under a low descriptor limit.

mod common;

use std::fs::File;
use std::num::NonZeroUsize;
use std::sync::Mutex;

use common::{TestCluster, wait_until};
use kvfleet_client::{PoolClient, PoolClientOptions};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

const THREAD_COUNT: usize = 8;
const DESCRIPTOR_LIMIT: u64 = 160;

/// The descriptor limit is the process's.
static PROCESS_MUTEX: Mutex<()> = Mutex::new(());

/// Opens files until the process has no descriptor left.
fn open_remaining_files() -> Vec<File> {
    std::iter::from_fn(|| File::open("/dev/null").ok()).collect()
}

fn start_pool() -> (TestCluster, PoolClient) {
    let flags =
        "--prefill 3 --decode 5 --schedulers 1 --ssd-capacity 0 --set gateway.drain_delay=0s";
    let cluster = TestCluster::start(&Vec::from_iter(flags.split(' ')));
    let client = PoolClient::connect(PoolClientOptions {
        thread_count: NonZeroUsize::new(THREAD_COUNT).unwrap(),
        timeout: std::time::Duration::from_secs(30),
        ..PoolClientOptions::new(cluster.get_process("scheduler-0")["address"].as_str())
    })
    .unwrap();
    (cluster, client)
}

#[test]
fn idle_connections_leave_descriptors_for_the_application() {
    let _guard = PROCESS_MUTEX.lock();
    let (_cluster, client) = start_pool();
    // Each thread would keep a connection to each of nine nodes.
    assert!(run_puts(&client, DESCRIPTOR_LIMIT, 3 * THREAD_COUNT) >= 2 * THREAD_COUNT);
    // These are in the last quarter too, but suffice for several idle connections for each thread.
    let free_count = run_puts(&client, 1024, 200);
    assert!(
        (100..200 - 2 * THREAD_COUNT).contains(&free_count),
        "{free_count} of 200 descriptors are free"
    );
}

/// Known issue: idle connections take less than half of the free descriptors.
#[test]
#[should_panic(expected = "of 72 connections are kept")]
fn connections_that_fit_in_the_free_descriptors_are_kept() {
    let _guard = PROCESS_MUTEX.lock();
    let (_cluster, client) = start_pool();
    let kept_count = 88_usize.saturating_sub(run_puts(&client, 1024, 88));
    assert!(kept_count >= 60, "{kept_count} of 72 connections are kept");
}

/// Puts from all threads with `free_count` free descriptors, and returns how many are free afterwards.
fn run_puts(client: &PoolClient, descriptor_limit: u64, free_count: usize) -> usize {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, descriptor_limit, hard_limit).unwrap();
    let mut application_files = open_remaining_files();
    application_files.truncate(application_files.len() - free_count);
    std::thread::scope(|scope| {
        for thread_index in 0..THREAD_COUNT {
            scope.spawn(move || {
                for index in 0..100 {
                    let keys = [format!("{thread_index}-{index}")];
                    wait_until("a put succeeds", || {
                        let result = client.put(&keys, 0, &[b"value"]);
                        assert!(
                            !format!("{result:?}").contains("Too many open"),
                            "{result:?}"
                        );
                        result.ok()
                    });
                }
            });
        }
    });
    open_remaining_files().len()
}
