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

fn wait_for_charge(cluster: &TestCluster, min_bytes: u64) {
    wait_until("the body is charged", || {
        let metrics = fetch_admin_page(cluster, "gateway-0", "/metrics");
        let value =
            (metrics.lines()).find_map(|line| line.strip_prefix("kvfleet_gateway_body_bytes "));
        (value?.parse::<u64>().unwrap() >= min_bytes).then_some(())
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
fn the_stop_ids_of_an_open_stream_stay_charged() {
    let (cluster, client) = start_cluster(&[]);
    let body = serde_json::json!({
        "prompt": [1], "max_tokens": 100_000, "ignore_eos": true, "stream": true,
        "stop_token_ids": Vec::from_iter(100_000..150_000),
    });
    let mut reply = client.post("/v1/completions", &body);
    reply.read_next_data();
    wait_for_charge(&cluster, 2 * 4 * 50_000);
    drop(reply);
    wait_for_metric(&cluster, "body_bytes 0");
}
