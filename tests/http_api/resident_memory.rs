//! The memory that a gateway keeps for connections and bodies that it no longer reads.

use std::io::{Read, Write};

use nix::sys::resource::{Resource, getrlimit, setrlimit};

use crate::common::{TestCluster, wait_until};
use crate::start_cluster;

fn read_anonymous_bytes(cluster: &TestCluster) -> usize {
    let pid = cluster.get_process("gateway-0")["pid"].as_i64().unwrap();
    let process = procfs::process::Process::new(pid as i32).unwrap();
    process.status().unwrap().rssanon.unwrap() as usize * 1024
}

#[test]
fn many_idle_connections_do_not_keep_their_large_headers_resident() {
    const HEADER_BYTES: usize = 32_000;
    const CONNECTION_COUNT: usize = 1100;
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit).unwrap();
    let (cluster, client) = start_cluster(&[
        "gateway.max_connections=4096",
        "gateway.http_threads=1",
        "gateway.drain_delay=0s",
    ]);
    let open_connections = |header_bytes| {
        let padding = "p".repeat(header_bytes);
        // The first byte of a next request keeps hyper from replacing the buffer by an untouched one.
        let head = format!("GET /v1/models HTTP/1.1\r\nhost: a\r\nx-padding: {padding}\r\n\r\nG");
        let old_bytes = read_anonymous_bytes(&cluster);
        let streams = Vec::from_iter((0..CONNECTION_COUNT).map(|_| {
            let mut stream = client.connect();
            stream.write_all(head.as_bytes()).unwrap();
            stream.read_exact(&mut [0]).unwrap();
            stream
        }));
        let added_bytes = read_anonymous_bytes(&cluster).saturating_sub(old_bytes);
        (streams, added_bytes / CONNECTION_COUNT)
    };
    let (_first_streams, small_bytes) = open_connections(1);
    let (_second_streams, large_bytes) = open_connections(HEADER_BYTES);
    assert!(
        large_bytes < HEADER_BYTES,
        "a connection takes {large_bytes} bytes, and {small_bytes} with small headers"
    );
}

#[test]
fn an_idle_gateway_returns_the_memory_of_abandoned_uploads() {
    const BODY_BYTES: usize = 1_000_000;
    let (cluster, client) =
        start_cluster(&["gateway.client_timeout=100s", "gateway.drain_delay=0s"]);
    let idle_bytes = read_anonymous_bytes(&cluster);
    let body_start = format!(r#"{{"prompt":"{}"#, "a".repeat(BODY_BYTES));
    let mut streams = Vec::new();
    // A busy host can make the gateway refuse some of them.
    wait_until("the uploads are resident", || {
        let mut stream = client.start_upload(body_start.len() + 2);
        stream.write_all(body_start.as_bytes()).unwrap();
        streams.push(stream);
        (read_anonymous_bytes(&cluster) > idle_bytes + (180 << 20)).then_some(())
    });
    drop(streams);
    wait_until("the memory is returned", || {
        (read_anonymous_bytes(&cluster) < idle_bytes + (140 << 20)).then_some(())
    });
}
