//! The memory that pool clients' values take in real workers.

mod common;

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use common::{BINARY, TestCluster, wait_until};
use kvfleet_client::{PoolClient, PoolClientOptions};
use kvfleet_protocol::{PoolKey, PoolRequest, encode_frame, encode_preamble};
use kvfleet_transport::{HandshakeRequest, write_certificates};

const DRAM_BYTES: usize = 300_000_000;
const WORKER_NAMES: [&str; 2] = ["prefill-0", "decode-0"];

fn start_pool(capacity_flags: &str) -> (TestCluster, PoolClient) {
    start_pool_with_certificates(capacity_flags, None)
}

fn start_pool_with_certificates(
    flags: &str,
    directory: Option<&Path>,
) -> (TestCluster, PoolClient) {
    let mut flags =
        format!("--prefill 1 --decode 1 --schedulers 1 --set gateway.drain_delay=0s {flags}");
    flags.extend(directory.map(|path| format!(" --set security.certificate_directory={path:?}")));
    let cluster = TestCluster::start(&Vec::from_iter(flags.split_whitespace()));
    let mut options =
        PoolClientOptions::new(cluster.get_process("scheduler-0")["address"].as_str());
    options.timeout = Duration::from_secs(30);
    options.certificate_directory = directory.map(Path::to_owned);
    (cluster, PoolClient::connect(options).unwrap())
}

fn start_unscaled_pool() -> (TestCluster, PoolClient) {
    start_pool(&format!(
        "--bytes-per-token 35840 --dram-capacity {DRAM_BYTES} --ssd-capacity 0 \
         --set hardware.rate_limiters=false"
    ))
}

/// Repeats a put that fails, as it does while a busy machine makes the workers look unresponsive.
fn put_chain(client: &PoolClient, key: &str, values: &[&[u8]]) {
    wait_until("a put succeeds", || {
        client.put(&vec![key; values.len()], 0, values).ok()
    });
}

/// Sends `requests` to each worker on a new connection, and leaves the replies unread.
fn send_raw_requests(cluster: &TestCluster, requests: &[&PoolRequest]) -> [TcpStream; 2] {
    let mut bytes = Vec::new();
    encode_preamble(&mut bytes);
    encode_frame(&HandshakeRequest::Pool { api_key: None }, &mut bytes).unwrap();
    for request in requests {
        encode_frame(request, &mut bytes).unwrap();
    }
    WORKER_NAMES.map(|name| {
        let address = cluster.get_process(name)["address"].as_str().unwrap();
        let mut socket = TcpStream::connect(address).unwrap();
        socket
            .set_read_timeout(Some(Duration::from_secs(30)))
            .unwrap();
        socket.write_all(&bytes).unwrap();
        socket
    })
}

fn get_process_path(cluster: &TestCluster, name: &str, file_name: &str) -> String {
    format!("/proc/{}/{file_name}", cluster.get_process(name)["pid"])
}

fn read_status_kibibytes(cluster: &TestCluster, name: &str, prefix: &str) -> usize {
    let status = fs::read_to_string(get_process_path(cluster, name, "status")).unwrap();
    let field = status.lines().find_map(|line| line.strip_prefix(prefix));
    let number = field.unwrap().trim_end_matches("kB").trim();
    number.parse().unwrap()
}

#[test]
fn changing_value_sizes_keep_a_worker_near_its_capacity() {
    let (cluster, client) = start_unscaled_pool();
    let mut hot_keys = Vec::new();
    for (value_bytes, chain_length) in [(100_000, 16), (3 << 20, 1), (33_000, 24), (50 << 20, 1)] {
        let value = vec![1; value_bytes];
        let chain_count = 3 * DRAM_BYTES / (value_bytes * chain_length);
        for index in 0..chain_count {
            let key = format!("{value_bytes}-{index}");
            put_chain(&client, &key, &vec![&value[..]; chain_length]);
            // The first value of each chain of the first size keeps a slab in use.
            hot_keys.extend((value_bytes == 100_000).then_some(key));
            for key in hot_keys.iter().filter(|_| index % (chain_count / 8) == 0) {
                _ = client.get(&[key], 0, &mut [vec![0; 100_000]]);
            }
        }
        for name in WORKER_NAMES {
            let kibibytes = read_status_kibibytes(&cluster, name, "RssAnon:");
            assert!(
                kibibytes << 10 < DRAM_BYTES * 3 / 2,
                "{kibibytes} KiB at {value_bytes}"
            );
        }
    }
}

#[test]
fn large_encrypted_puts_that_evict_small_values_keep_the_peak_near_the_capacity() {
    const THREAD_COUNT: usize = 4;
    let flags = format!("--bytes-per-token 35840 --dram-capacity {DRAM_BYTES} --ssd-capacity 0");
    let (cluster, client, _certificates) = start_pool_with_encryption(&flags, Some("per-block"));
    let (client, small_value, large_value) = (&client, vec![1; 32 << 10], &vec![1; 3 << 20]);
    let total_bytes = WORKER_NAMES.len() * DRAM_BYTES * 9 / 10;
    // The periodic trim could hide the excess of a single round.
    for round in 0..3 {
        let indexes = 0..total_bytes / (16 * small_value.len());
        let keys = Vec::from_iter(indexes.map(|index| format!("small-{round}-{index}")));
        for key in &keys {
            put_chain(client, key, &[&small_value[..]; 16]);
        }
        // The first value of each chain keeps a slab in use.
        for key in &keys {
            _ = client.get(&[key], 0, &mut [vec![0; small_value.len()]]);
        }
        std::thread::scope(|scope| {
            for first_index in 0..THREAD_COUNT {
                let indexes = (first_index..total_bytes / large_value.len()).step_by(THREAD_COUNT);
                scope.spawn(move || {
                    for index in indexes {
                        put_chain(client, &format!("large-{round}-{index}"), &[large_value]);
                    }
                });
            }
        });
    }
    for name in WORKER_NAMES {
        let peak_bytes = read_status_kibibytes(&cluster, name, "VmHWM:") << 10;
        assert!(
            peak_bytes < DRAM_BYTES * 5 / 3,
            "{name} reached {peak_bytes} bytes"
        );
    }
}

/// Returns the bytes in aligned copies of `marker` that the anonymous memory of a worker holds.
fn count_marked_bytes(cluster: &TestCluster, name: &str, marker: [u8; 8]) -> usize {
    let memory = fs::File::open(get_process_path(cluster, name, "mem")).unwrap();
    let mappings = fs::read_to_string(get_process_path(cluster, name, "maps")).unwrap();
    let (mut words, mut marker_count) = (vec![[0; 8]; 1 << 17], 0);
    for line in mappings
        .lines()
        .filter(|line| line.contains(" rw-p 00000000 00:00 "))
    {
        let mut fields = line.split(['-', ' ']);
        let [start, end] =
            [(); 2].map(|()| usize::from_str_radix(fields.next().unwrap(), 16).unwrap());
        for address in (start..end).step_by(1 << 20) {
            let buffer = &mut words.as_flattened_mut()[..(end - address).min(1 << 20)];
            let byte_count = memory.read_at(buffer, address as u64).unwrap_or(0);
            marker_count += words[..byte_count / 8]
                .iter()
                .filter(|word| **word == marker)
                .count();
        }
    }
    8 * marker_count
}

/// Also returns the directory of the certificates, which the pool uses only with `encryption`.
fn start_pool_with_encryption(
    flags: &str,
    encryption: Option<&str>,
) -> (TestCluster, PoolClient, tempfile::TempDir) {
    let certificates = tempfile::TempDir::new().unwrap();
    write_certificates(
        certificates.path(),
        &["127.0.0.1".to_owned()],
        Duration::from_hours(1),
    )
    .unwrap();
    let mut flags = format!("--set hardware.rate_limiters=false {flags}");
    flags.extend(encryption.map(|design| format!(" --set transport.encryption={design}")));
    let (cluster, client) =
        start_pool_with_certificates(&flags, encryption.and(Some(certificates.path())));
    (cluster, client, certificates)
}

fn delete_values(cluster: &TestCluster, certificate_directory: &Path) {
    wait_until("the deletion is complete", || {
        let mut command = Command::new(BINARY);
        command.args([
            "delete-cache",
            "--url",
            cluster.get_gateway_url(0),
            "--ca-file",
        ]);
        let output = command.arg(certificate_directory.join("ca.pem")).output();
        output.unwrap().status.success().then_some(())
    });
}

/// Puts and gets 15 MB of values, deletes them, and returns how many of their bytes the workers still hold.
fn count_bytes_after_deletion(encryption: Option<&str>) -> usize {
    let (cluster, client, certificates) = start_pool_with_encryption("", encryption);
    let (marker, mut total_bytes) = ([0xA7; 8], 0);
    for value_bytes in [2048, 40_000, 300_000, 3 << 20] {
        let (value, value_count) = (vec![marker[0]; value_bytes], (4 << 20) / value_bytes);
        put_chain(
            &client,
            &value_bytes.to_string(),
            &vec![&value[..]; value_count],
        );
        let (keys, mut buffers) = ([value_bytes.to_string()], [vec![0; value_bytes]]);
        wait_until("a get returns the value", || {
            _ = client.get(&keys, 0, &mut buffers);
            (buffers[0] == value).then_some(())
        });
        if encryption != Some("per-block") || value_bytes == 2048 {
            total_bytes += value_bytes * value_count;
        }
    }
    // This value passes through the read buffer of a thread that then gets no other input.
    put_chain(&client, "last", &[&[marker[0]; 8000]]);
    let count_bytes = || -> usize {
        WORKER_NAMES
            .iter()
            .map(|name| count_marked_bytes(&cluster, name, marker))
            .sum()
    };
    assert!(count_bytes() >= total_bytes);
    delete_values(&cluster, certificates.path());
    count_bytes()
}

#[test]
fn deleted_values_leave_the_transfer_buffers() {
    for encryption in [None, Some("tls"), Some("per-block")] {
        let remaining_bytes = count_bytes_after_deletion(encryption);
        // A cipher leaves plaintext in vector registers, which can reach memory. No buffer is this small.
        let max_bytes = encryption.map_or(0, |_| 128);
        assert!(
            remaining_bytes <= max_bytes,
            "{remaining_bytes} bytes of deleted values are in memory with {encryption:?}"
        );
    }
}

#[test]
fn deleted_values_leave_idle_connections_and_thread_stacks() {
    for encryption in ["tls", "per-block"] {
        // Blocks of this size travel on connections that a worker keeps for its next fetch.
        let flags =
            format!("--bytes-per-token 35840 --dram-capacity {DRAM_BYTES} --ssd-capacity 0");
        let (cluster, client, certificates) = start_pool_with_encryption(&flags, Some(encryption));
        let marker = [0xA7; 8];
        // A cipher copies an incomplete last block to the stack.
        for value_bytes in [3583, 100_095] {
            for index in 0..32 {
                let value = vec![marker[0]; value_bytes];
                put_chain(
                    &client,
                    &format!("{value_bytes}-{index}"),
                    &[&value, &value[..3583]],
                );
            }
        }
        let mut command = Command::new(BINARY);
        command.args(["decommission", "prefill-0", "--force", "--state-dir"]);
        assert!(
            command
                .arg(cluster.state_directory.path())
                .status()
                .unwrap()
                .success()
        );
        assert!(count_marked_bytes(&cluster, "decode-0", marker) > 64 * 3500);
        delete_values(&cluster, certificates.path());
        let remaining_bytes = count_marked_bytes(&cluster, "decode-0", marker);
        assert!(
            remaining_bytes <= 128,
            "{remaining_bytes} bytes with {encryption}"
        );
    }
}

#[test]
fn a_client_that_stalls_within_a_large_value_loses_its_dram() {
    const VALUE_BYTES: u32 = 256 << 20;
    let (cluster, client) = start_unscaled_pool();
    put_chain(&client, "key", &[&vec![1; VALUE_BYTES as usize]]);
    let has_pinned_bytes = || {
        WORKER_NAMES.iter().any(|name| {
            let url = cluster.get_process(name)["admin_url"].as_str().unwrap();
            let mut response = ureq::get(format!("{url}/metrics")).call().unwrap();
            !(response.body_mut().read_to_string().unwrap())
                .contains("kvfleet_dram_pinned_bytes 0\n")
        })
    };
    let keys = vec![PoolKey::from_bytes(b"key")];
    let get = PoolRequest::Get {
        keys: keys.clone(),
        first_index: 0,
    };
    let put = PoolRequest::Put {
        keys,
        lengths: vec![VALUE_BYTES],
        scope: None,
    };
    for request in [get, put] {
        let start_time = Instant::now();
        let _sockets = send_raw_requests(&cluster, &[&request]);
        wait_until("the value is pinned", || has_pinned_bytes().then_some(()));
        wait_until("it is released", || (!has_pinned_bytes()).then_some(()));
        // The minimum rate alone would allow 29 s.
        assert!(start_time.elapsed() < Duration::from_secs(25));
    }
}

#[test]
fn replies_that_wait_for_the_link_outlast_their_streams() {
    let (cluster, client) = start_pool("");
    put_chain(&client, "stored", &[&vec![1; 5 << 20]]);
    let [hit, miss] = ["stored", "absent"].map(|key| PoolRequest::Get {
        keys: vec![PoolKey::from_bytes(key.as_bytes())],
        first_index: 0,
    });
    // The emulated link needs a second for this value, and the misses queue behind it.
    let _sockets = send_raw_requests(&cluster, &[&hit]);
    let readers = [(); 8].map(|()| send_raw_requests(&cluster, &[&miss, &miss]));
    for mut socket in readers.into_iter().flatten() {
        let (mut text, mut byte) = (String::new(), [0]);
        while text.matches("Missing").count() < 2 {
            socket.read_exact(&mut byte).unwrap();
            text.push(byte[0].into());
        }
    }
}
