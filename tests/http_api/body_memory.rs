//! What unfinished bodies hold of a gateway's memory.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use crate::client::*;
use crate::common::{TestCluster, wait_until};
use crate::start_cluster;

fn start_request(client: &Client, target: &str, encoding: &str, body_start: &[u8]) -> TcpStream {
    let head = format!(
        "{target} HTTP/1.1\r\nhost: a\r\ncontent-encoding: {encoding}\r\ncontent-length: 65000\r\n\r\n"
    );
    let mut stream = client.connect();
    stream
        .write_all(&[head.as_bytes(), body_start].concat())
        .unwrap();
    stream
}

fn read_charge(cluster: &TestCluster) -> Option<u64> {
    let metrics = fetch_admin_page(cluster, "gateway-0", "/metrics");
    let value = (metrics.lines()).find_map(|line| line.strip_prefix("kvfleet_gateway_body_bytes "));
    Some(value?.parse().unwrap())
}

fn wait_for_charge(cluster: &TestCluster, min_bytes: u64) {
    wait_until("the body is charged", || {
        (read_charge(cluster)? >= min_bytes).then_some(())
    });
}

#[test]
fn bodies_decoders_and_parsed_trees_are_charged_on_every_route() {
    let (cluster, client) = start_cluster(&["gateway.client_timeout=100s"]);
    for (target, encoding, body_start, min_bytes) in [
        ("DELETE /v1/cache", "identity", " ".repeat(60_000), 60_000),
        ("GET /v1/cache", "gzip", String::new(), 64 << 10),
        ("POST /v1/completions", "gzip", String::new(), 64 << 10),
        (
            "POST /v1/completions",
            "identity",
            "[],".repeat(20_000),
            20_000 * 72,
        ),
    ] {
        let stream = start_request(&client, target, encoding, body_start.as_bytes());
        wait_for_charge(&cluster, min_bytes);
        wait_for_metric(&cluster, "active_requests 1");
        drop(stream);
        wait_for_metric(&cluster, "body_bytes 0");
    }
}

#[test]
fn cache_request_beyond_the_memory_limit_is_refused() {
    let (cluster, client) = start_cluster(&[
        "gateway.client_timeout=100s",
        "gateway.max_body_size=64KiB",
        "gateway.body_memory_limit=128KiB",
    ]);
    let start_upload = || start_request(&client, "GET /v1/cache", "gzip", b"");
    let _streams = [start_upload(), start_upload()];
    wait_for_charge(&cluster, 128 << 10);
    let status_line = BufReader::new(start_upload()).lines().next();
    assert!(status_line.unwrap().unwrap().contains("429"));
}

#[test]
fn buffer_of_a_large_body_is_unmapped_when_its_request_ends() {
    let (cluster, client) = start_cluster(&["gateway.client_timeout=100s"]);
    let read_resident_mebibytes = || {
        let pid = &cluster.get_process("gateway-0")["pid"];
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let mut words = status.split_once("RssAnon:").unwrap().1.split_whitespace();
        words.next().unwrap().parse::<u64>().unwrap() >> 10
    };
    let body_start = format!(r#"{{"prompt": "{}"#, "a".repeat(15 << 20));
    // A busy gateway can refuse an upload before reading it.
    let stream = wait_until("the body is charged", || {
        let mut stream = client.start_upload(16 << 20);
        stream.write_all(body_start.as_bytes()).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(500));
        (read_charge(&cluster)? >= 15 << 20).then_some(stream)
    });
    let peak_mebibytes = read_resident_mebibytes();
    drop(stream);
    wait_until("the buffer is unmapped", || {
        (read_resident_mebibytes() + 8 <= peak_mebibytes).then_some(())
    });
}
