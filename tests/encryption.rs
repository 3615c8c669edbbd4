//! Clusters with certificates, under both values of `transport.encryption`.

mod common;

use std::process::Command;
use std::time::Duration;

use common::{BINARY, TestCluster, wait_until};
use kvfleet_client::{PoolClient, PoolClientOptions, PoolError};
use kvfleet_protocol::{PoolKey, PoolRequest, ReplyFrame};
use kvfleet_transport::{Connector, DataClient, HandshakeRequest, write_certificates};
use serde_json::Value;
use tempfile::TempDir;

const DESIGNS: [&str; 2] = ["per-block", "tls"];
const API_KEYS: &str =
    r#"security.api_keys=[{key="key-1",tenant="first"},{key="key-2",tenant="second"}]"#;

/// Returns the flags for two workers with blocks of 256 KiB and an SSD tier, and their certificates.
fn build_flags(design: &str, dram_capacity: &str) -> (String, TempDir) {
    let directory = TempDir::new().unwrap();
    write_certificates(
        directory.path(),
        &["127.0.0.1".to_owned()],
        Duration::from_hours(1),
    )
    .unwrap();
    let flags = format!(
        "--prefill 1 --decode 1 --schedulers 1 --bytes-per-token 512 \
         --dram-capacity {dram_capacity} --ssd-capacity 128MiB \
         --set hardware.full_bytes_per_token=512 --set gateway.drain_delay=0s --set {API_KEYS} \
         --set transport.encryption={design} --set security.certificate_directory={:?}",
        directory.path()
    );
    (flags, directory)
}

fn start_cluster(design: &str) -> (TestCluster, TempDir) {
    let (flags, certificates) = build_flags(design, "8MiB");
    (
        TestCluster::start(&Vec::from_iter(flags.split_whitespace())),
        certificates,
    )
}

fn get_address<'a>(cluster: &'a TestCluster, name: &str) -> &'a str {
    cluster.get_process(name)["address"].as_str().unwrap()
}

fn connect_first_tenant(cluster: &TestCluster, certificates: &TempDir) -> PoolClient {
    let options = PoolClientOptions {
        api_key: Some("key-1".to_owned()),
        certificate_directory: Some(certificates.path().to_owned()),
        timeout: Duration::from_secs(10),
        ..PoolClientOptions::new([get_address(cluster, "scheduler-0")])
    };
    PoolClient::connect(options).unwrap()
}

#[test]
fn answers_from_encrypted_blocks_are_right() {
    for design in DESIGNS {
        let (flags, directory) = build_flags(design, "64MiB");
        let report_path = directory.path().join("report.json");
        let output = Command::new(BINARY)
            .args("bench --load 0 --duration 1s --burst 3 --burst-tokens 8000 --json".split(' '))
            .arg(&report_path)
            .args(flags.split_whitespace())
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        let report: Value = serde_json::from_slice(&std::fs::read(report_path).unwrap()).unwrap();
        assert!(
            report["total"]["completed"].as_u64() > Some(0),
            "{output:?}"
        );
        assert_eq!(
            report["check"]["verified_answer_count"],
            report["total"]["completed"]
        );
    }
}

#[test]
fn values_of_mixed_sizes_survive_refused_calls_and_the_ssd_tier() {
    for design in DESIGNS {
        let (cluster, certificates) = start_cluster(design);
        let client = connect_first_tenant(&cluster, &certificates);
        let keys = ["a", "b", "c", "d"];
        let values = [1_000_001, 0, 65_536, 65_535]
            .map(|length| Vec::from_iter((0..length).map(|offset| (offset % 251) as u8)));
        let get_values = || {
            let mut buffers = values.each_ref().map(|value| vec![0; value.len()]);
            let lengths = client.get(&keys, 0, &mut buffers).unwrap();
            (!lengths.contains(&None)).then_some(buffers)
        };
        client.put(&keys, 0, &values).unwrap();
        let error = client.put(&["large"], 0, &[vec![0; 9 << 20]]).unwrap_err();
        assert!(error.to_string().contains("DRAM"), "{error}");
        let error = client.get(&keys, 0, &mut [vec![0; 1_000_000]]).unwrap_err();
        assert!(matches!(error, PoolError::BufferTooSmall { .. }), "{error}");
        assert!(get_values().as_ref() == Some(&values));

        // Four times the DRAM of both workers follows the values. A busy worker may evict them
        // before it has written them.
        let mut filler_keys = (0u64..).map(|index| [index.to_le_bytes()]);
        let actual = wait_until("the values come from the SSD tier", || {
            client.put(&keys, 0, &values).ok()?;
            for key in filler_keys.by_ref().take(64) {
                client.put(&key, 0, &[vec![1; 1 << 20]]).ok()?;
            }
            get_values()
        });
        assert!(actual == values);
    }
}

#[tokio::test]
async fn a_worker_gives_a_value_only_to_its_tenant() {
    for design in DESIGNS {
        let (cluster, certificates) = start_cluster(design);
        let client = connect_first_tenant(&cluster, &certificates);
        client.put(&["key"], 0, &[vec![1; 1 << 20]]).unwrap();
        // Asks the workers themselves, without a scheduler's lookup.
        let count_holders = async |handshake| {
            let connector = Connector::for_pool_client(Some(certificates.path())).unwrap();
            let client = DataClient::new(connector, handshake, 1);
            let request = PoolRequest::Get {
                keys: vec![PoolKey::from_bytes(b"key")],
                first_index: 0,
            };
            let mut holder_count = 0;
            for name in ["prefill-0", "decode-0"] {
                let address: std::net::SocketAddr = get_address(&cluster, name).parse().unwrap();
                let exchange = client.exchange(address.into(), &request).await;
                let (_, reply) = exchange.map_err(|error| error.kind())?;
                holder_count += usize::from(matches!(reply, ReplyFrame::Blocks { .. }));
            }
            Ok(holder_count)
        };
        let present_key = |key: &str| HandshakeRequest::Pool {
            api_key: Some(key.to_owned()),
        };
        assert_eq!(count_holders(present_key("key-1")).await, Ok(1));
        assert_eq!(count_holders(present_key("key-2")).await, Ok(0));
        for handshake in [present_key("key-3"), HandshakeRequest::Fetch] {
            assert_eq!(
                count_holders(handshake).await,
                Err(std::io::ErrorKind::PermissionDenied)
            );
        }
    }
}
