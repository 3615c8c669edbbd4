//! What stock clients and proxies expect of an HTTP server.

use std::future::poll_fn;
use std::io::Write;

use flate2::write::GzEncoder;
use serde_json::json;
use ureq::http::Request;

use crate::client::*;
use crate::common::wait_until;
use crate::start_cluster;

pub fn compress_text(text: &str) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::default());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn a_model_name_may_be_percent_encoded_and_streams_disable_proxy_buffering() {
    let (_cluster, client) = start_cluster(&["model.name=org/model 1"]);
    for path in ["/v1/models/org%2Fmodel%201", "/v1/models/org/model%201"] {
        assert_eq!(client.get(path).read_json(200)["id"], "org/model 1");
    }
    (client.get("/v1/models/%ff")).read_error(404, "invalid_request_error");
    let reply = client.post(COMPLETIONS, &json!({"prompt": "a", "stream": true}));
    assert_eq!(reply.headers["x-accel-buffering"], "no");
}

#[test]
fn a_gzip_body_that_takes_longer_than_the_cutoff_to_decode_reaches_a_scheduler() {
    let (_cluster, mut client) = start_cluster(&[]);
    let prompt = Vec::from_iter((0..1_000_000_u32).map(|index| index.wrapping_mul(2_654_435_761)));
    let body = compress_text(&json!({"prompt": prompt}).to_string());
    // No credit covers this deadline, and only a scheduler knows that the prefill exceeds it.
    client.headers = vec![
        ("content-encoding", "gzip".to_owned()),
        ("x-request-timeout-ms", "2000".to_owned()),
    ];
    wait_until("a scheduler refuses the request", || {
        let reply = client.send("POST", COMPLETIONS, &body).unwrap();
        (reply.status == 429 && reply.read_json(429)["error"]["code"] == "deadline_too_short")
            .then_some(())
    });
}

#[test]
fn a_gzip_body_gives_the_same_answer_and_is_limited_by_its_decompressed_size() {
    let (cluster, mut client) = start_cluster(&["gateway.max_body_size=1MiB"]);
    let mut post_encoded = |encoding: &str, body: &[u8]| {
        client.headers = vec![("content-encoding", encoding.to_owned())];
        wait_until("the request is not refused", || {
            Some(client.send("POST", COMPLETIONS, body).unwrap())
                .filter(|reply| !matches!(reply.status, 429 | 503))
        })
    };
    let prompt: Vec<u32> = (0..30_000).map(|index| index % 100).collect();
    let body = json!({"prompt": prompt, "ignore_eos": true, "return_token_ids": true}).to_string();
    let compressed = compress_text(&body);
    let answer = post_encoded("GZip", &compressed).read_json(200);
    assert_eq!(collect_token_ids(&[answer]), compute_answer(&prompt, 16));

    let oversized = compress_text(&" ".repeat(2 << 20));
    for (encoding, body, status, code) in [
        ("gzip", &oversized[..], 413, "body_too_large"),
        (
            "gzip",
            &compressed[..compressed.len() - 1],
            400,
            "invalid_gzip",
        ),
        ("gzip", body.as_bytes(), 400, "invalid_gzip"),
        ("br", body.as_bytes(), 415, "unsupported_content_encoding"),
    ] {
        let error = post_encoded(encoding, body).read_error(status, "invalid_request_error");
        assert_eq!(error["code"], code);
    }
    wait_for_metric(&cluster, "body_bytes 0");
}

#[tokio::test]
async fn an_http2_client_that_expects_100_continue_gets_it_before_its_body() {
    let (_cluster, client) = start_cluster(&[]);
    let socket = tokio::net::TcpStream::connect(client.url.trim_start_matches("http://"));
    let (mut sender, connection) = h2::client::handshake(socket.await.unwrap()).await.unwrap();
    tokio::spawn(connection);
    let request = Request::post(format!("{}{COMPLETIONS}", client.url))
        .header("expect", "100-continue")
        .body(());
    let (mut response, mut body) = sender.send_request(request.unwrap(), false).unwrap();
    let interim = poll_fn(|context| response.poll_informational(context)).await;
    assert_eq!(interim.unwrap().unwrap().status(), 100);
    body.send_data(r#"{"prompt": "a"}"#.into(), true).unwrap();
    let status = response.await.unwrap().status();
    assert!(matches!(status.as_u16(), 200 | 429 | 503), "{status}");
}
