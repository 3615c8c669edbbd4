//! A body that takes longer than the cutoff to decode is judged on its content, not on its size.

use serde_json::json;

use crate::client::*;
use crate::common::wait_until;
use crate::conventions::compress_text;
use crate::start_cluster;

/// A million token ids of ten digits, in gzip. The options follow the prompt.
fn create_body(max_tokens: u32) -> Vec<u8> {
    let prompt = json!(Vec::from_iter(4_000_000_000..4_001_000_000_u32));
    compress_text(&format!(
        r#"{{"prompt": {prompt:#}, "max_tokens": {max_tokens}, "ignore_eos": true}}"#
    ))
}

/// Repeats the request while it gets `unavailable`, or a 429 with another code than `expected_code`.
/// Returns the status of the last response.
fn post_gzip(
    client: &mut Client,
    body: &[u8],
    timeout_ms: u32,
    expected_code: Option<&str>,
) -> u16 {
    client.headers = vec![
        ("content-encoding", "gzip".to_owned()),
        ("x-request-timeout-ms", timeout_ms.to_string()),
    ];
    wait_until("the request gets no unexpected refusal", || {
        let reply = client.send("POST", COMPLETIONS, body).unwrap();
        let status = reply.status;
        let is_repeated = match status {
            429 => reply.read_json(429)["error"]["code"].as_str() != expected_code,
            503 => reply.read_json(503)["error"]["code"] == "unavailable",
            _ => false,
        };
        (!is_repeated).then_some(status)
    })
}

#[test]
fn a_cached_gzip_prompt_is_planned_as_cached_and_with_its_max_tokens() {
    let (_cluster, mut client) = start_cluster(&[]);
    let body = create_body(4);
    assert_eq!(post_gzip(&mut client, &body, 60_000, None), 200);
    // The prefill of the uncached prompt takes about 6 s.
    assert_eq!(post_gzip(&mut client, &body, 2000, None), 200);
    let status = post_gzip(
        &mut client,
        &create_body(4000),
        8000,
        Some("deadline_too_short"),
    );
    assert_eq!(status, 429);
}

#[test]
fn an_uncached_gzip_prompt_with_an_infeasible_deadline_is_refused() {
    let (_cluster, mut client) = start_cluster(&[]);
    let body = create_body(4);
    for _ in 0..3 {
        let status = post_gzip(&mut client, &body, 4000, Some("deadline_too_short"));
        assert_eq!(status, 429);
    }
}

#[test]
fn an_invalid_gzip_body_submits_no_estimate() {
    let (cluster, mut client) = start_cluster(&[]);
    let mut body = create_body(4);
    body.pop();
    assert_eq!(post_gzip(&mut client, &body, 60_000, None), 400);
    wait_for_metric(&cluster, "estimated_requests_total 0");
}
