//! When a connection closes, and that its client has its response by then.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::json;
use tempfile::TempDir;

use crate::client::*;
use crate::common::{BINARY, TestCluster, wait_until};
use crate::start_cluster;

const SHORT_TIMEOUT: &str = "gateway.client_timeout=2s";
const PADDING_BYTES: usize = 80 * 4096;

/// Sends `PADDING_BYTES` in twice `SHORT_TIMEOUT`, which is five times the minimum rate.
fn upload_padding(stream: &mut TcpStream) {
    for _ in 0..PADDING_BYTES / 4096 {
        stream.write_all(&[b' '; 4096]).unwrap();
        sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_connection_that_sends_nothing_is_closed_after_the_client_timeout() {
    let (_cluster, client) = start_cluster(&["gateway.client_timeout=300ms"]);
    assert_eq!(read_text(client.connect()), "");
}

#[test]
fn a_drain_waits_for_an_upload() {
    let (cluster, client) = start_cluster(&[SHORT_TIMEOUT, "gateway.drain_delay=0s"]);
    let body = br#"{"prompt": [1]}"#;
    let mut stream = client.start_upload(PADDING_BYTES + body.len());
    wait_for_metric(&cluster, "active_requests 1");
    cluster.send_signal("gateway-0", Signal::SIGTERM);
    upload_padding(&mut stream);
    stream.write_all(body).unwrap();
    let response = read_text(stream);
    // A refusal is an outcome too, and other tests may occupy the cores.
    assert!(
        response.contains("finish_reason") || response.contains("request_refused"),
        "{response}"
    );
}

/// A drain applies the idle timer with `gateway.client_timeout` in place of its 120 s.
#[test]
fn a_silent_stream_does_not_count_as_an_idle_connection() {
    let (cluster, client) = start_cluster(&[
        "gateway.client_timeout=1s",
        "gateway.drain_delay=0s",
        "worker.stream_interval=5s",
    ]);
    let body = json!({"prompt": [1], "max_tokens": 400, "ignore_eos": true, "stream": true, "return_token_ids": true});
    let reply = client.post(COMPLETIONS, &body);
    cluster.send_signal("gateway-0", Signal::SIGTERM);
    assert_eq!(
        collect_token_ids(&reply.read_chunks()),
        compute_answer(&[1], 400)
    );
}

#[test]
fn a_client_that_reads_only_after_a_slow_upload_gets_its_error() {
    let (cluster, client) = start_cluster(&[
        SHORT_TIMEOUT,
        "gateway.max_body_size=100KiB",
        "gateway.max_connections=1",
    ]);
    wait_for_metric(&cluster, "connections 0");
    let large_header = format!("x-padding: {}\r\n", "a".repeat(40_000));
    // Only the first connection is within the limit.
    let cases = [
        ("", 413),
        ("", 429),
        ("content-encoding: br\r\n", 415),
        (&large_header, 431),
        ("no colon\r\n", 400),
    ];
    std::thread::scope(|scope| {
        for (header, expected_status) in cases {
            let mut stream = client.connect();
            let head = format!("POST {COMPLETIONS} HTTP/1.1\r\nconnection: close\r\n{header}");
            write!(stream, "{head}content-length: {PADDING_BYTES}\r\n\r\n").unwrap();
            scope.spawn(move || {
                upload_padding(&mut stream);
                let response = read_text(stream);
                assert!(
                    response.starts_with(&format!("HTTP/1.1 {expected_status}")),
                    "{response}"
                );
                assert!(
                    response.contains("x-request-id") && response.contains("retryable"),
                    "{response}"
                );
            });
        }
    });
}

#[test]
fn a_pipelined_request_arrives_when_the_previous_response_ends() {
    let (_cluster, client) = start_cluster(&[]);
    let format_request = |max_tokens: u32, headers: &str| {
        let body = json!({"prompt": [1], "max_tokens": max_tokens, "ignore_eos": true});
        // The padding keeps most of the request in the socket, outside the gateway's read buffer.
        let body = format!("{body}{}", " ".repeat(100_000));
        format!(
            "POST {COMPLETIONS} HTTP/1.1\r\n{headers}content-length: {}\r\n\r\n{body}",
            body.len()
        )
    };
    // The first answer takes longer than the second request's timeout.
    let requests = format_request(200, "")
        + &format_request(1, "x-request-timeout-ms: 1000\r\nconnection: close\r\n");
    wait_until("neither request is refused", || {
        let mut stream = client.connect();
        stream.write_all(requests.as_bytes()).unwrap();
        (read_text(stream).matches("HTTP/1.1 200").count() == 2).then_some(())
    });
}

#[test]
fn an_http2_client_that_ignores_the_shutdown_does_not_hold_a_drain() {
    const PING: &[u8] = b"\0\0\x08\x06\0\0\0\0\0pingpong";
    let (cluster, client) = start_cluster(&[SHORT_TIMEOUT, "gateway.drain_delay=0s"]);
    let mut stream = client.connect();
    (stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0")).unwrap();
    let mut stream_ids = (1u32..).step_by(2);
    let mut exchange_frames = || {
        // `GET http://g/`.
        let id = stream_ids.next().unwrap().to_be_bytes();
        let frames = [b"\0\0\x06\x01\x05", &id[..], b"\x82\x86\x84\x01\x01g", PING].concat();
        stream.write_all(&frames).is_ok() && matches!(stream.read(&mut [0; 4096]), Ok(1..))
    };
    assert!(exchange_frames());
    cluster.send_signal("gateway-0", Signal::SIGTERM);
    wait_until("the connection is closed", || {
        (!exchange_frames()).then_some(())
    });
}

#[test]
fn more_connections_than_descriptors_leave_refusals_and_health_checks_available() {
    let state_directory = TempDir::new().unwrap();
    let flags = "up --prefill 1 --decode 1 --schedulers 1 --port 0 --state-dir";
    let up = Command::new("prlimit")
        .args(["--nofile=256", BINARY])
        .args(flags.split(' '))
        .arg(state_directory.path())
        .spawn();
    let cluster = TestCluster::from_process(up.unwrap(), state_directory);
    let client = Client::new(cluster.get_gateway_url(0));
    let _connections: Vec<_> = (0..280).map(|_| client.connect()).collect();
    let send_request = |target: &str| {
        let mut stream = client.connect();
        write!(
            stream,
            "{target} HTTP/1.1\r\nconnection: close\r\ncontent-length: 0\r\n\r\n"
        )
        .unwrap();
        read_text(stream)
    };
    assert!(send_request("GET /health").starts_with("HTTP/1.1 "));
    // Had the health check waited for the other connections to time out, one would be free.
    let response = send_request(&format!("POST {COMPLETIONS}"));
    assert!(response.contains("gateway.max_connections"), "{response}");
}
