//! Workers with large blocks: stalled readers, resident memory and the time to fetch a prefix.
//!
//! The ignored tests need about 12 GB of memory, and print their figures:
//! `cargo test --release --test large_blocks -- --ignored --nocapture --test-threads 1`.

mod common;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use common::{TestCluster, wait_until};
use kvfleet_client::{PoolClient, PoolClientOptions};
use kvfleet_model::{ModelConfig, generate_reference};
use kvfleet_protocol::{
    OutputLimits, PoolKey, PoolRequest, WorkerState, encode_frame, encode_preamble,
};
use kvfleet_transport::HandshakeRequest;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

const WORKERS: [&str; 2] = ["prefill-0", "decode-0"];
const FULL_BLOCK_BYTES: usize = 512 * 35_840;

/// Starts one worker of each role, with unscaled capacities and no rate limiters.
fn start_cluster(bytes_per_token: u32, flags: &str) -> TestCluster {
    let flags = format!(
        "--prefill 1 --decode 1 --schedulers 1 --bytes-per-token {bytes_per_token} {flags} \
         --set hardware.full_bytes_per_token={bytes_per_token} --set hardware.rate_limiters=false \
         --set gateway.drain_delay=0s"
    );
    TestCluster::start(&flags.split_whitespace().collect::<Vec<_>>())
}

fn get_text_field<'a>(cluster: &'a TestCluster, name: &str, field: &str) -> &'a str {
    cluster.get_process(name)[field].as_str().unwrap()
}

fn connect_pool_client(cluster: &TestCluster) -> PoolClient {
    let options = PoolClientOptions::new([get_text_field(cluster, "scheduler-0", "address")]);
    PoolClient::connect(PoolClientOptions {
        timeout: Duration::from_secs(10),
        ..options
    })
    .unwrap()
}

fn get_admin_text(cluster: &TestCluster, name: &str, path: &str) -> Option<String> {
    let url = format!("{}{path}", get_text_field(cluster, name, "admin_url"));
    ureq::get(url).call().ok()?.body_mut().read_to_string().ok()
}

fn get_metric(cluster: &TestCluster, name: &str, metric: &str) -> u64 {
    let text = get_admin_text(cluster, name, "/metrics").unwrap();
    text.lines()
        .find_map(|line| line.strip_prefix(metric)?.trim().parse().ok())
        .unwrap()
}

fn count_transfers(cluster: &TestCluster) -> u64 {
    let get_state = |name| {
        serde_json::from_str::<WorkerState>(&get_admin_text(cluster, name, "/state").unwrap())
            .unwrap()
    };
    let states = WORKERS.map(get_state);
    assert!(states.iter().all(|state| state.pin_violation_count == 0));
    states.iter().map(|state| state.transfer_count).sum()
}

/// Asks both workers for the values of `keys`, and leaves the replies unread.
fn open_raw_gets(cluster: &TestCluster, keys: &[String]) -> [TcpStream; 2] {
    let mut request = Vec::new();
    encode_preamble(&mut request);
    encode_frame(&HandshakeRequest::Pool { api_key: None }, &mut request).unwrap();
    let keys = keys
        .iter()
        .map(|key| PoolKey::from_bytes(key.as_bytes()))
        .collect();
    encode_frame(
        &PoolRequest::Get {
            keys,
            first_index: 0,
        },
        &mut request,
    )
    .unwrap();
    WORKERS.map(|name| {
        let mut socket = TcpStream::connect(get_text_field(cluster, name, "address")).unwrap();
        socket.write_all(&request).unwrap();
        socket
    })
}

/// Requests 4 tokens for a prompt that `seed` selects, checks them against an answer computed from
/// scratch, and returns the time to the first. `None` is a retryable error.
fn complete_prompt(cluster: &TestCluster, seed: u32, token_count: u32) -> Option<Duration> {
    let model: ModelConfig = serde_json::from_value(cluster.manifest["model"].clone()).unwrap();
    let prompt: Vec<u32> = (0..token_count)
        .map(|index| seed * 7 + index % 1000)
        .collect();
    let body = json!({
        "model": model.name, "prompt": prompt, "max_tokens": 4, "ignore_eos": true,
        "return_token_ids": true, "stream": true,
    });
    let (url, body) = (
        format!("{}/v1/completions", cluster.get_gateway_url(0)),
        body.to_string(),
    );
    let start_time = Instant::now();
    // The status line is held until the first token.
    let mut response = ureq::post(url)
        .content_type("application/json")
        .send(body)
        .ok()?;
    let first_token_time = start_time.elapsed();
    let text = response.body_mut().read_to_string().unwrap();
    let chunks = text
        .strip_suffix("data: [DONE]\n\n")?
        .lines()
        .filter_map(|line| line.strip_prefix("data: "));
    let parse_tokens = |chunk| {
        let token_ids =
            serde_json::from_str::<Value>(chunk).unwrap()["choices"][0]["token_ids"].take();
        serde_json::from_value::<Vec<u32>>(token_ids).unwrap()
    };
    let limits = OutputLimits {
        max_tokens: 4,
        min_tokens: 0,
        ignore_eos: true,
    };
    assert_eq!(
        chunks.flat_map(parse_tokens).collect::<Vec<_>>(),
        generate_reference(&prompt, limits, &model).0
    );
    Some(first_token_time)
}

#[test]
fn large_blocks_give_right_answers_with_and_without_zero_copy() {
    for zero_copy in [true, false] {
        let cluster = start_cluster(
            2048,
            &format!(
                "--dram-capacity 256MB --ssd-capacity 0 --set transport.zero_copy={zero_copy}"
            ),
        );
        wait_until("the request completes", || {
            complete_prompt(&cluster, 1, 10_000)
        });
        assert!(
            get_metric(
                &cluster,
                "decode-0",
                "kvfleet_transfer_received_bytes_total"
            ) >= 19 << 20
        );
        wait_until("no transfer is open", || {
            (count_transfers(&cluster) == 0).then_some(())
        });
    }
}

#[test]
fn a_stalled_reader_is_disconnected_and_never_sees_the_next_owner_of_a_buffer() {
    const VALUE_BYTES: usize = 2 << 20;
    let cluster = start_cluster(4, "--dram-capacity 16MiB --ssd-capacity 0");
    let client = connect_pool_client(&cluster);
    let keys = ["original".to_owned()];
    client.put(&keys, 0, &[vec![0xaa; VALUE_BYTES]]).unwrap();
    let sockets = open_raw_gets(&cluster, &keys);
    wait_until("the holder serves the reader", || {
        (count_transfers(&cluster) > 0).then_some(())
    });
    wait_until("the holder drops the reader", || {
        (count_transfers(&cluster) == 0).then_some(())
    });
    for index in 0..64 {
        client
            .put(&[index.to_string()], 0, &[vec![0xbb; VALUE_BYTES]])
            .unwrap();
    }
    assert_eq!(
        client.get(&keys, 0, &mut [vec![0; VALUE_BYTES]]).unwrap(),
        [None]
    );

    let mut queued = Vec::new();
    for mut socket in sockets {
        socket.set_nonblocking(true).unwrap();
        let _ = socket.read_to_end(&mut queued);
    }
    assert!(queued.windows(4096).any(|bytes| bytes == [0xaa; 4096]));
    assert!(!queued.windows(16).any(|bytes| bytes == [0xbb; 16]));
}

fn get_peak_resident_bytes(cluster: &TestCluster, name: &str) -> u64 {
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", cluster.get_process(name)["pid"]))
            .unwrap();
    let line = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))
        .unwrap();
    line.split_whitespace()
        .next()
        .unwrap()
        .parse::<u64>()
        .unwrap()
        << 10
}

#[test]
#[ignore = "uses full-size blocks for 30 s"]
fn resident_memory_stays_within_the_capacity() {
    const DRAM_BYTES: u64 = 2_000_000_000;
    const FIXED_OVERHEAD_BYTES: u64 = 64 << 20;
    let cluster = &start_cluster(
        35_840,
        &format!("--dram-capacity {DRAM_BYTES} --ssd-capacity 1GB"),
    );
    let client = &connect_pool_client(cluster);
    let is_finished = &AtomicBool::new(false);
    let count_rounds = |first: u32| (first..).take_while(|_| !is_finished.load(Ordering::Relaxed));
    let (completed_count, stored_count) = std::thread::scope(|scope| {
        let requests = [0, 1_000_000].map(|first_seed| {
            scope.spawn(move || {
                count_rounds(first_seed)
                    .filter_map(|seed| complete_prompt(cluster, seed / 2, 12_000))
                    .count()
            })
        });
        // Each reader pins three values. Half of them stall, and half take 12 MB/s.
        let readers = (0..12).map(|reader_index| {
            scope.spawn(move || {
                let value = vec![1; FULL_BLOCK_BYTES];
                let mut stored_count = 0;
                for round in count_rounds(0) {
                    let keys = [0, 1, 2].map(|index| format!("{reader_index}/{round}/{index}"));
                    stored_count += usize::from(client.put(&keys, 0, &[&value; 3]).is_ok());
                    let mut sockets = open_raw_gets(cluster, &keys);
                    let mut buffer = vec![0; 600_000];
                    for _ in 0..100 {
                        std::thread::sleep(Duration::from_millis(50));
                        for socket in sockets.iter_mut().filter(|_| reader_index % 2 == 0) {
                            socket.set_nonblocking(true).unwrap();
                            let _ = socket.read(&mut buffer);
                        }
                    }
                }
                stored_count
            })
        });
        let readers: Vec<_> = readers.collect();
        std::thread::sleep(Duration::from_secs(30));
        is_finished.store(true, Ordering::Relaxed);
        let join = |thread: std::thread::ScopedJoinHandle<usize>| thread.join().unwrap();
        (
            requests.into_iter().map(join).sum::<usize>(),
            readers.into_iter().map(join).sum::<usize>(),
        )
    });
    println!("{completed_count} verified answers, {stored_count} slow or stalled reads");
    for name in WORKERS {
        let peak_bytes = get_peak_resident_bytes(cluster, name);
        let evicted_bytes =
            get_metric(cluster, name, "kvfleet_evicted_blocks_total") * FULL_BLOCK_BYTES as u64;
        println!(
            "{name}: capacity {DRAM_BYTES}, peak resident {peak_bytes}, evicted {evicted_bytes} bytes"
        );
        assert!(evicted_bytes > 2 * DRAM_BYTES);
        assert!(peak_bytes <= DRAM_BYTES + DRAM_BYTES / 10 + FIXED_OVERHEAD_BYTES);
    }
    wait_until("no transfer is open", || {
        (count_transfers(cluster) == 0).then_some(())
    });
}

struct KillOnDrop(Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
#[ignore = "a benchmark with full-size blocks"]
fn measure_the_fetch_of_a_full_size_prefix() {
    const PROMPT_TOKENS: u32 = 60_000;
    // The prefill worker keeps two prompts and the decode worker one, so when they alternate, each
    // request fetches a whole prefix. This policy makes no background copies that would blur that.
    let cluster = start_cluster(
        35_840,
        "--dram-capacity 6GB --ssd-capacity 0 --policy mooncake",
    );
    cluster.send_signal("decode-0", Signal::SIGKILL);
    let argv: Vec<String> =
        serde_json::from_value(cluster.get_process("decode-0")["argv"].clone()).unwrap();
    let get_health = || get_admin_text(&cluster, "decode-0", "/health");
    let start_decode_worker = || {
        wait_until("the worker has exited", || {
            get_health().is_none().then_some(())
        });
        // A virtual machine's host takes back the memory that stays free for some seconds.
        std::thread::sleep(Duration::from_secs(4));
        let start_time = Instant::now();
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]).args(["--dram-capacity", "2.16GB"]);
        let worker = KillOnDrop(command.stderr(Stdio::null()).spawn().unwrap());
        wait_until("the worker is ready", get_health);
        println!("a new worker is ready after {:.1?}", start_time.elapsed());
        // This prompt has no full block.
        wait_until("the worker gets requests", || {
            complete_prompt(&cluster, 2, 10)
        });
        worker
    };
    let worker = start_decode_worker();
    for seed in 0..2 {
        wait_until("the prompt is cached", || {
            complete_prompt(&cluster, seed, PROMPT_TOKENS)
        });
    }
    drop(worker);
    let get_received_bytes = || {
        get_metric(
            &cluster,
            "decode-0",
            "kvfleet_transfer_received_bytes_total",
        )
    };
    for _ in 0..3 {
        let _worker = start_decode_worker();
        for round in 0..4 {
            let earlier_bytes = get_received_bytes();
            let first_token_time = complete_prompt(&cluster, round % 2, PROMPT_TOKENS).unwrap();
            let fetched_bytes = get_received_bytes() - earlier_bytes;
            println!("fetched {fetched_bytes} bytes, first token after {first_token_time:.1?}");
            assert_eq!(fetched_bytes, 117 * FULL_BLOCK_BYTES as u64);
        }
    }
}

#[test]
#[ignore = "a benchmark that saturates the machine"]
fn measure_small_fetches_beside_bulk_gets() {
    const BULK_CLIENT_COUNT: usize = 4;
    const REQUEST_THREAD_COUNT: u32 = 8;
    const REQUEST_COUNT: u32 = 1000;
    const METRIC: &str = "kvfleet_fetch_duration_seconds";
    // Blocks of 4 KiB travel on the control thread, and blocks of 64 KiB on other threads.
    for bytes_per_token in [8, 128] {
        // This measures neither the prefill, for which a fetch waits, nor first page faults.
        let cluster = &start_cluster(
            bytes_per_token,
            "--dram-capacity 2GB --ssd-capacity 0 --policy mooncake \
             --set hardware.prefill_tokens_per_second=1e9",
        );
        let (is_finished, all_stored) = (
            &AtomicBool::new(false),
            &Barrier::new(BULK_CLIENT_COUNT + 1),
        );
        let run_bulk_client = |client_index| {
            let client = connect_pool_client(cluster);
            let keys: Vec<_> = (0..16)
                .map(|index| format!("{client_index}/{index}"))
                .collect();
            let mut values = vec![vec![1; 16 << 20]; keys.len()];
            client.put(&keys, 0, &values).unwrap();
            all_stored.wait();
            while !is_finished.load(Ordering::Relaxed) {
                assert!(!client.get(&keys, 0, &mut values).unwrap().contains(&None));
            }
        };
        let completed_count = std::thread::scope(|scope| {
            for client_index in 0..BULK_CLIENT_COUNT {
                scope.spawn(move || run_bulk_client(client_index));
            }
            all_stored.wait();
            let spawn_requests = |first_seed| {
                let seeds = (first_seed..REQUEST_COUNT).step_by(REQUEST_THREAD_COUNT as usize);
                scope.spawn(|| {
                    seeds
                        .filter_map(|seed| complete_prompt(cluster, seed, 513))
                        .count()
                })
            };
            let threads: Vec<_> = (0..REQUEST_THREAD_COUNT).map(spawn_requests).collect();
            let counts = threads.into_iter().map(|thread| thread.join().unwrap_or(0));
            let completed_count: usize = counts.sum();
            is_finished.store(true, Ordering::Relaxed);
            completed_count
        });
        assert_eq!(completed_count, REQUEST_COUNT as usize);
        let count_fetches =
            |suffix: &str| get_metric(cluster, "decode-0", &format!("{METRIC}{suffix}"));
        let counts = ["0.001", "0.002", "0.004", "0.008"]
            .map(|bound| count_fetches(&format!("_bucket{{le=\"{bound}\"}}")));
        println!(
            "of {} fetches of {} bytes, {counts:?} took at most 1, 2, 4 and 8 ms",
            count_fetches("_count"),
            512 * bytes_per_token
        );
    }
}
