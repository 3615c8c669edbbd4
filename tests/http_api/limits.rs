//! Invalid, oversized and slow requests.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use nix::sys::signal::Signal;
use serde_json::json;

use crate::client::*;
use crate::start_cluster;

fn read_status_line(stream: &TcpStream) -> String {
    BufReader::new(stream).lines().next().unwrap().unwrap()
}

#[test]
fn an_oversized_body_gets_413_from_a_gateway_without_cpu_time() {
    let (cluster, client) = start_cluster(&[]);
    // A gateway with credit would not refuse a late request.
    cluster.send_signal("scheduler-0", Signal::SIGKILL);
    crate::common::wait_until("the gateway has no scheduler", || {
        (client.send("GET", "/health", "").unwrap().status == 503).then_some(())
    });
    cluster.send_signal("gateway-0", Signal::SIGSTOP);
    let stream = client.start_upload(1 << 40);
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.send_signal("gateway-0", Signal::SIGCONT);
    let status_line = read_status_line(&stream);
    assert!(status_line.contains("413"), "{status_line}");
}

#[test]
fn invalid_requests_get_an_error_that_names_the_cause() {
    let (_cluster, mut client) =
        start_cluster(&["model.context_limit=5000", "gateway.max_body_size=1MiB"]);
    let cases = [
        (
            COMPLETIONS,
            r#"{"prompt": "a"#.to_owned(),
            400,
            "not valid JSON",
        ),
        (
            COMPLETIONS,
            json!({"prompt": ""}).to_string(),
            400,
            "`prompt`",
        ),
        (
            COMPLETIONS,
            json!({"prompt": "a", "n": 17}).to_string(),
            400,
            "`n`",
        ),
        (
            COMPLETIONS,
            json!({"prompt": "a", "model": "gpt"}).to_string(),
            404,
            "gpt",
        ),
        (
            COMPLETIONS,
            json!({"prompt": vec![1; 4985], "max_tokens": 16}).to_string(),
            400,
            "5000",
        ),
        (
            COMPLETIONS,
            json!({"prompt": "a ".repeat(20_000)}).to_string(),
            400,
            "5000",
        ),
        (
            COMPLETIONS,
            json!({"prompt": "a".repeat(30 << 20)}).to_string(),
            413,
            "1048576",
        ),
        (
            CHAT,
            format!(r#"{{"messages":{}"#, "[".repeat(1000)),
            400,
            "nested",
        ),
        ("/v1/embeddings", "{}".to_owned(), 404, "/v1/embeddings"),
    ];
    for (path, body, status, expected) in cases {
        let reply = crate::common::wait_until("the request is not refused", || {
            Some(client.send("POST", path, &body).unwrap()).filter(|reply| reply.status != 429)
        });
        let error = reply.read_error(status, "invalid_request_error");
        assert!(
            error["message"].as_str().unwrap().contains(expected),
            "{error}"
        );
    }
    for (method, path, allowed_methods) in [("GET", CHAT, "POST"), ("POST", "/health", "GET, HEAD")]
    {
        let reply = client.send(method, path, "").unwrap();
        assert_eq!(reply.headers["allow"], allowed_methods);
        reply.read_error(405, "invalid_request_error");
    }
    client
        .post(COMPLETIONS, &json!({"prompt": vec![1; 4984]}))
        .read_json(200);
    assert!(read_status_line(&client.start_upload(1 << 40)).contains("413"));

    client
        .headers
        .push(("x-request-timeout-ms", "soon".to_owned()));
    let error = client
        .post(COMPLETIONS, &json!({"prompt": "a"}))
        .read_error(400, "invalid_request_error");
    assert!(
        error["message"]
            .as_str()
            .unwrap()
            .contains("x-request-timeout-ms")
    );
}

#[test]
fn slow_requests_are_disconnected() {
    let (cluster, client) = start_cluster(&["gateway.client_timeout=300ms"]);
    let mut slow_head = client.connect();
    slow_head
        .write_all(b"POST /v1/completions HTTP/1.1\r\nhost:")
        .unwrap();
    let mut slow_body = client.start_upload(1000);
    slow_body.write_all(b"{").unwrap();
    assert_eq!(read_text(slow_head), "");
    let response = read_text(slow_body);
    assert!(
        response.starts_with("HTTP/1.1 408") && response.contains("gateway.client_timeout"),
        "{response}"
    );
    wait_for_metric(&cluster, "connections 0");
}

#[cfg(target_os = "linux")]
#[test]
fn stalled_reader_is_disconnected_and_its_memory_released() {
    let (cluster, client) = start_cluster(&["gateway.client_timeout=1s"]);
    // The prompt's ids in the first chunk exceed the socket buffers.
    let request = json!({
        "prompt": " gateway".repeat(150_000), "return_token_ids": true, "stream": true,
        "max_tokens": 100_000, "ignore_eos": true,
    });
    let _unread_reply = client.post(COMPLETIONS, &request);
    wait_for_metric(
        &cluster,
        r#"requests_total{outcome="cancelled",reason="disconnect"} 1"#,
    );
    wait_for_metric(&cluster, "body_bytes 0");
}

#[test]
fn memory_and_connection_limits_refuse_the_excess() {
    let (cluster, client) = start_cluster(&[
        "gateway.max_body_size=100KiB",
        "gateway.body_memory_limit=200KiB",
        "gateway.max_connections=3",
        "gateway.client_timeout=1m",
    ]);
    let send_request = |prompt_bytes| {
        let body = json!({"prompt": "a".repeat(prompt_bytes)}).to_string();
        let reply = Client::new(&client.url)
            .send("POST", COMPLETIONS, &body)
            .unwrap();
        reply.read_error(429, "request_refused")["message"].to_string()
    };
    let uploads = [(); 2].map(|()| {
        let mut upload = client.start_upload(100_000);
        upload.write_all(&[b' '; 90_000]).unwrap();
        upload
    });
    wait_for_metric(&cluster, "body_bytes 180000");
    assert!(send_request(50_000).contains("gateway.body_memory_limit"));
    wait_for_metric(&cluster, "connections 2");

    let third_connection = client.connect();
    wait_for_metric(&cluster, "connections 3");
    assert!(send_request(1).contains("gateway.max_connections"));

    drop((uploads, third_connection));
    wait_for_metric(&cluster, "connections 0");
    wait_for_metric(&cluster, "body_bytes 0");
    client
        .post(COMPLETIONS, &json!({"prompt": "a".repeat(50_000)}))
        .read_json(200);
}

#[test]
fn a_connection_beyond_the_limit_gets_429_whenever_it_sends_and_is_served_once_there_is_capacity() {
    let (cluster, client) = start_cluster(&["gateway.max_connections=2"]);
    wait_for_metric(&cluster, "connections 0");
    let holders = [client.connect(), client.connect()];
    let mut excess: Vec<_> = (0..21).map(|_| client.connect()).collect();
    // A connection pool connects before it has a request.
    std::thread::sleep(std::time::Duration::from_millis(1200));
    let send_request = |mut stream: TcpStream| {
        let body = " ".repeat(500_000);
        let head = format!("POST {COMPLETIONS} HTTP/1.1\r\nconnection: close\r\n");
        write!(stream, "{head}content-length: {}\r\n\r\n{body}", body.len()).unwrap();
        read_text(stream)
    };
    let last = excess.pop().unwrap();
    for response in excess.into_iter().map(send_request) {
        assert!(response.starts_with("HTTP/1.1 429"), "{response}");
        assert!(response.contains("gateway.max_connections"), "{response}");
    }
    drop(holders);
    wait_for_metric(&cluster, "connections 1");
    assert!(!send_request(last).contains("gateway.max_connections"));
}

#[test]
fn headers_are_limited_to_32_kib_however_they_are_segmented() {
    let (_cluster, client) = start_cluster(&[]);
    for (byte_count, expected_status) in [(32_000, "200"), (33_000, "431"), (40_000, "431")] {
        let value = "a".repeat(byte_count);
        let head = format!("GET /v1/models HTTP/1.1\r\nx-padding: {value}\r\n\r\n");
        for first_write_bytes in [100, 30_000, head.len()] {
            let mut stream = client.connect();
            let (first, second) = head.as_bytes().split_at(first_write_bytes);
            stream.write_all(first).unwrap();
            stream.write_all(second).unwrap();
            assert!(read_status_line(&stream).contains(expected_status));
        }
    }
}

#[test]
fn a_request_that_no_worker_can_hold_is_invalid() {
    let limits = [
        ("hardware.decode_memory_tokens=50000", 50_000),
        ("hardware.dram_capacity=2GB", 55_807),
    ];
    for (setting, expected_limit) in limits {
        let (_cluster, client) = start_cluster(&[setting]);
        let models = client.get("/v1/models").read_json(200);
        assert_eq!(models["data"][0]["max_model_len"], expected_limit);
        let create_body = |token_count| json!({"prompt": vec![7; token_count], "max_tokens": 16, "ignore_eos": true});
        let reply = client.post(COMPLETIONS, &create_body(expected_limit - 15));
        let error = reply.read_error(400, "invalid_request_error");
        assert_eq!(error["code"], "context_length_exceeded");
        let answer = client
            .post(COMPLETIONS, &create_body(expected_limit - 16))
            .read_json(200);
        assert_eq!(answer["usage"]["total_tokens"], expected_limit);
    }
}
