//! The pool client and `bench-pool` against real processes.

mod common;

use std::num::NonZeroUsize;
use std::process::Command;
use std::time::Duration;

use common::{BINARY, TestCluster, wait_until};
use kvfleet_client::{PoolClient, PoolClientOptions, PoolError, PoolSalt};
use nix::sys::signal::Signal;
use serde_json::Value;

const SMALL_CLUSTER: [&str; 8] = [
    "--prefill",
    "1",
    "--decode",
    "1",
    "--schedulers",
    "2",
    "--set",
    "gateway.drain_delay=0s",
];

fn build_options(cluster: &TestCluster) -> PoolClientOptions {
    let addresses = ["scheduler-0", "scheduler-1"]
        .map(|name| cluster.get_process(name)["address"].as_str().unwrap());
    PoolClientOptions {
        thread_count: NonZeroUsize::new(3).unwrap(),
        ..PoolClientOptions::new(addresses)
    }
}

fn build_value(seed: usize, length: usize) -> Vec<u8> {
    (0..length)
        .map(|offset| (offset % 251 + seed) as u8)
        .collect()
}

fn get_values(
    client: &PoolClient,
    keys: &[impl AsRef<[u8]>],
    first_index: usize,
    buffer_bytes: usize,
) -> Vec<Option<Vec<u8>>> {
    let mut buffers = vec![vec![0; buffer_bytes]; keys.len() - first_index];
    let lengths = client.get(keys, first_index, &mut buffers).unwrap();
    lengths
        .into_iter()
        .zip(buffers)
        .map(|(length, buffer)| Some(buffer[..length?].to_vec()))
        .collect()
}

#[test]
fn values_round_trip_and_faults_become_misses() {
    let cluster = TestCluster::start(&SMALL_CLUSTER);
    let client = PoolClient::connect(build_options(&cluster)).unwrap();
    let keys = ["a", "b", "c", "d", "e", "f"];
    let lengths = [0, 1, 2048, 70_000, 5_000_001, 1 << 20];
    let values: Vec<_> = lengths
        .iter()
        .enumerate()
        .map(|(seed, &length)| build_value(seed, length))
        .collect();
    let expected: Vec<_> = values.iter().cloned().map(Some).collect();
    assert_eq!(client.lookup(&keys).unwrap(), 0);
    client.put(&keys, 3, &values[3..]).unwrap();
    assert_eq!(client.lookup(&keys).unwrap(), 0);
    client.put(&keys, 0, &values[..3]).unwrap();
    assert_eq!(client.lookup(&keys).unwrap(), 6);
    assert!(get_values(&client, &keys, 0, 6 << 20) == expected);
    assert!(get_values(&client, &keys, 4, 6 << 20) == expected[4..]);
    assert_eq!(
        get_values(&client, &["a", "b", "x", "d"], 1, 1 << 20),
        [expected[1].clone(), None, None]
    );

    let error = client.get(&keys, 2, &mut [[0; 2047]]).unwrap_err();
    assert!(
        matches!(
            error,
            PoolError::BufferTooSmall {
                index: 2,
                value_bytes: 2048,
                ..
            }
        ),
        "{error}"
    );
    assert!(matches!(
        client.put(&keys, 6, &[[1]]),
        Err(PoolError::InvalidArgument(_))
    ));
    let error = client
        .put(&["too large for DRAM"], 0, &[vec![0; 100 << 20]])
        .unwrap_err();
    assert!(error.to_string().contains("DRAM"), "{error}");

    let other_client = PoolClient::connect(build_options(&cluster)).unwrap();
    cluster.send_signal("scheduler-0", Signal::SIGKILL);
    wait_until("the standby has the chain", || {
        (other_client.lookup(&keys).unwrap() == 6).then_some(())
    });
    assert!(get_values(&other_client, &keys, 0, 6 << 20) == expected);
    for signal in [Signal::SIGSTOP, Signal::SIGKILL] {
        cluster.send_signal("prefill-0", signal);
        cluster.send_signal("decode-0", signal);
        assert_eq!(
            get_values(&client, &keys[..4], 0, 70_000),
            [None, None, None, None]
        );
    }
}

#[test]
fn a_client_reads_its_puts_after_a_deletion_but_not_those_before_it() {
    let cluster = TestCluster::start(&SMALL_CLUSTER);
    let client = PoolClient::connect(PoolClientOptions {
        timeout: Duration::from_secs(30),
        ..build_options(&cluster)
    })
    .unwrap();
    let open_scope = || {
        let salt = PoolSalt::new(Some("case-7"));
        client.with_scope(wait_until("a scope opens", || client.open_scope(salt).ok()))
    };
    for round in 0..3 {
        for client in [&client, &open_scope()] {
            assert_eq!(get_values(client, &["key"], 0, 1), [None]);
            wait_until("a put succeeds", || {
                client.put(&["key"], 0, &[[round]]).ok()
            });
            assert_eq!(get_values(client, &["key"], 0, 1), [Some(vec![round])]);
        }
        delete_cache(&cluster);
    }
}

fn delete_cache(cluster: &TestCluster) {
    wait_until("the deletion is complete", || {
        let arguments = ["delete-cache", "--url", cluster.get_gateway_url(0)];
        let output = Command::new(BINARY).args(arguments).output().unwrap();
        output.status.success().then_some(())
    });
}

/// Runs its callback when a client hashes it.
struct KeyWithCallback<F>(F);

impl<F: Fn()> AsRef<[u8]> for KeyWithCallback<F> {
    fn as_ref(&self) -> &[u8] {
        self.0();
        b"key"
    }
}

#[test]
fn a_put_does_not_use_a_default_scope_that_was_opened_after_its_start() {
    let cluster = TestCluster::start(&SMALL_CLUSTER);
    let client = PoolClient::connect(PoolClientOptions {
        timeout: Duration::from_secs(30),
        ..build_options(&cluster)
    })
    .unwrap();
    let key = KeyWithCallback(|| {
        delete_cache(&cluster);
        wait_until("a put succeeds", || client.put(&["other"], 0, &[[1]]).ok());
    });
    assert!(client.put(&[key], 0, &[[2]]).is_err());
    assert_eq!(get_values(&client, &["key"], 0, 1), [None]);
}

#[test]
fn eviction_never_returns_a_wrong_value() {
    // Each worker has 7 MB of DRAM and no SSD.
    let cluster = TestCluster::start(
        &[
            &SMALL_CLUSTER[..],
            &["--dram-capacity", "64GB", "--ssd-capacity", "0"],
        ]
        .concat(),
    );
    let client = PoolClient::connect(build_options(&cluster)).unwrap();
    let build_chain = |seed: usize| {
        (
            [format!("{seed}"), "next".to_owned()],
            [build_value(seed, 300_000), build_value(seed + 1, 300_000)],
        )
    };
    let (mut hit_count, mut miss_count) = (0, 0);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            (0..200)
                .map(build_chain)
                .for_each(|(keys, values)| client.put(&keys, 0, &values).unwrap())
        });
        let mut is_last_pass = false;
        while !is_last_pass {
            is_last_pass = writer.is_finished();
            for (keys, values) in (0..200).map(build_chain) {
                for (received, expected) in get_values(&client, &keys, 0, 300_000)
                    .into_iter()
                    .zip(values)
                {
                    assert!(
                        received
                            .as_ref()
                            .is_none_or(|received| *received == expected)
                    );
                    *if received.is_some() {
                        &mut hit_count
                    } else {
                        &mut miss_count
                    } += 1;
                }
            }
        }
    });
    assert!(
        hit_count > 0 && miss_count > 300,
        "{hit_count} hits, {miss_count} misses"
    );
}

#[test]
fn tenants_are_authenticated_and_isolated_over_tls() {
    let directory = tempfile::tempdir().unwrap();
    assert!(
        Command::new(BINARY)
            .arg("certs")
            .arg(directory.path())
            .output()
            .unwrap()
            .status
            .success()
    );
    let config_path = directory.path().join("kvfleet.toml");
    let api_keys = r#"[{ key = "key-1", tenant = "first" }, { key = "key-2", tenant = "second" }]"#;
    std::fs::write(
        &config_path,
        format!(
            "[security]\ncertificate_directory = {:?}\napi_keys = {api_keys}",
            directory.path()
        ),
    )
    .unwrap();
    let cluster = TestCluster::start(
        &[
            &SMALL_CLUSTER[..],
            &["--config", config_path.to_str().unwrap()],
        ]
        .concat(),
    );
    let client_directory = tempfile::tempdir().unwrap();
    std::fs::copy(
        directory.path().join("ca.pem"),
        client_directory.path().join("ca.pem"),
    )
    .unwrap();
    let connect = |api_key: &str| {
        PoolClient::connect(PoolClientOptions {
            api_key: Some(api_key.to_owned()),
            certificate_directory: Some(client_directory.path().to_owned()),
            timeout: Duration::from_secs(10),
            ..build_options(&cluster)
        })
    };
    assert!(matches!(connect("key-3"), Err(PoolError::Rejected { .. })));
    assert!(matches!(
        PoolClient::connect(build_options(&cluster)),
        Err(PoolError::Rejected { .. })
    ));

    let [first, first_again, second] = ["key-1", "key-1", "key-2"].map(|key| connect(key).unwrap());
    let values = [1, 2].map(|seed| build_value(seed, 1 << 20));
    first.put(&["key"], 0, &values[..1]).unwrap();
    wait_until("the put is indexed", || {
        (first_again.lookup(&["key"]).unwrap() == 1).then_some(())
    });
    assert_eq!(get_values(&second, &["key"], 0, 1 << 20), [None]);
    second.put(&["key"], 0, &values[1..]).unwrap();
    for (client, expected) in [first_again, second].iter().zip(values) {
        assert!(get_values(client, &["key"], 0, 1 << 20) == [Some(expected)]);
    }
}

#[test]
fn bench_pool_ends_with_its_json_report() {
    let flags = [
        "--value-size",
        "65536",
        "--clients",
        "2",
        "--seconds",
        "0.2",
        "--working-set",
        "16MiB",
        "--probe",
    ];
    let output = Command::new(BINARY)
        .arg("bench-pool")
        .args(flags)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let report: Value = serde_json::from_str(
        str::from_utf8(&output.stdout)
            .unwrap()
            .lines()
            .last()
            .unwrap(),
    )
    .unwrap();
    assert!(
        ["put", "get"]
            .iter()
            .all(|phase| report[phase]["gb_per_second"].as_f64().unwrap() > 0.0)
    );
    assert_eq!(report["compared_value_count"], 256);
}

/// Returns the sum of a metric over the workers of each of two zones.
fn sum_metric_by_zone(cluster: &TestCluster, metric: &str) -> [u64; 2] {
    let read_metric = |name: String| -> u64 {
        let url = cluster.get_process(&name)["admin_url"].as_str().unwrap();
        let mut response = ureq::get(format!("{url}/metrics")).call().unwrap();
        let text = response.body_mut().read_to_string().unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix(metric));
        value.unwrap().trim().parse().unwrap()
    };
    [0, 1]
        .map(|zone| read_metric(format!("prefill-{zone}")) + read_metric(format!("decode-{zone}")))
}

#[test]
fn a_client_with_a_location_writes_to_and_reads_from_its_own_zone() {
    const VALUE_BYTES: u64 = 100_000;
    const READ_COUNT: u64 = 20;
    let flags = [
        &["--prefill=2", "--decode=2", "--zones=2"],
        &SMALL_CLUSTER[4..],
    ]
    .concat();
    let cluster = TestCluster::start(&flags);
    let connect_client = |zone: usize| {
        let mut options = build_options(&cluster);
        options.location.zone = format!("zone-{zone}").parse().unwrap();
        PoolClient::connect(options).unwrap()
    };
    let (keys, value) = (["key"], build_value(1, VALUE_BYTES as usize));
    let put_value = |zone, keys: &[&str]| {
        let client = connect_client(zone);
        wait_until("a put succeeds", || client.put(keys, 0, &[&value]).ok());
    };
    // A new client has no locations cached from its own puts.
    let wait_for_lookup = |keys: &[&str], expected_count| {
        wait_until("the index is up to date", || {
            (connect_client(1).lookup(keys).unwrap() == expected_count).then_some(())
        });
    };
    let list_holding_zones = || {
        sum_metric_by_zone(&cluster, "kvfleet_dram_used_bytes").map(|bytes| bytes >= VALUE_BYTES)
    };
    let signal_first_zone =
        |signal| ["prefill-0", "decode-0"].map(|name| cluster.send_signal(name, signal));

    put_value(0, &keys);
    wait_for_lookup(&keys, 1);
    assert_eq!(list_holding_zones(), [true, false]);
    // A put goes to an existing home, so only one during its outage makes a second copy.
    signal_first_zone(Signal::SIGSTOP);
    wait_for_lookup(&keys, 0);
    put_value(1, &keys);
    signal_first_zone(Signal::SIGCONT);
    assert_eq!(list_holding_zones(), [true, true]);

    let count_served_reads = |zone| {
        let metric = "kvfleet_transfer_sent_bytes_total";
        let (client, before) = (connect_client(zone), sum_metric_by_zone(&cluster, metric));
        for _ in 0..READ_COUNT {
            let values = get_values(&client, &keys, 0, value.len());
            assert!(values[0].as_ref().is_none_or(|bytes| *bytes == value));
        }
        let after = sum_metric_by_zone(&cluster, metric);
        [0, 1].map(|index| (after[index] - before[index]) / VALUE_BYTES)
    };
    wait_until("each zone serves all reads of its client", || {
        ([0, 1].map(count_served_reads) == [[READ_COUNT, 0], [0, READ_COUNT]]).then_some(())
    });
}
