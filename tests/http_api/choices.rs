//! Several choices for one prompt.

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::client::*;
use crate::common::{TestCluster, wait_until};
use crate::start_cluster;

pub fn count_prefill_tokens(cluster: &TestCluster, worker_count: usize) -> u64 {
    let read_counter = |index| {
        let metrics = fetch_admin_page(cluster, &format!("prefill-{index}"), "/metrics");
        let mut lines = metrics.lines();
        let value = lines.find_map(|line| line.strip_prefix("kvfleet_prefill_tokens_total "));
        value.unwrap().parse::<u64>().unwrap()
    };
    (0..worker_count).map(read_counter).sum()
}

#[test]
fn sixteen_choices_share_one_prefill_and_survive_a_worker() {
    let cluster = TestCluster::start(&["--prefill", "2", "--decode", "2", "--schedulers", "1"]);
    let client = Client::new(cluster.get_gateway_url(0));
    let prompt = vec![7; 20 * 512 + 1];
    let mut request = json!({
        "prompt": prompt, "n": 16, "max_tokens": 20, "ignore_eos": true, "return_token_ids": true,
    });
    let whole = client.post(COMPLETIONS, &request).read_json(200);
    assert_eq!(count_prefill_tokens(&cluster, 2), 20 * 512 + 16);
    assert_eq!(whole["usage"]["prompt_tokens_details"]["cached_tokens"], 0);

    request["stream"] = true.into();
    request["stream_options"] = json!({"include_usage": true});
    let reply = client.post(COMPLETIONS, &request);
    assert!(reply.get_number("x-admitted-after-ms").is_some());
    cluster.send_signal("decode-0", Signal::SIGKILL);
    let mut chunks = reply.read_chunks();
    for usage in [&whole["usage"], &chunks.pop().unwrap()["usage"]] {
        assert_eq!(usage["total_tokens"], prompt.len() + 16 * 20);
    }
    let expected = compute_answer(&prompt, 20);
    for index in 0..16 {
        assert_eq!(whole["choices"][index]["index"], index);
        assert_eq!(
            convert_to_ids(&whole["choices"][index]["token_ids"]),
            expected
        );
        let own_chunks: Vec<Value> = chunks
            .extract_if(.., |chunk| chunk["choices"][0]["index"] == index)
            .collect();
        assert_eq!(collect_token_ids(&own_chunks), expected);
        assert_eq!(
            own_chunks.last().unwrap()["choices"][0]["finish_reason"],
            "length"
        );
    }
}

#[test]
fn choices_that_do_not_all_fit_are_refused_before_any_prefill() {
    let (cluster, client) = start_cluster(&["hardware.decode_memory_tokens=8000"]);
    let mut request =
        json!({"prompt": vec![8; 3000], "max_tokens": 2000, "ignore_eos": true, "stream": true});
    let _open_stream = client.post(COMPLETIONS, &request);
    let prefill_tokens = count_prefill_tokens(&cluster, 1);
    request = json!({"prompt": vec![7; 513], "n": 5, "max_tokens": 1000, "ignore_eos": true, "stream": true});
    let reply = client
        .send("POST", COMPLETIONS, request.to_string())
        .unwrap();
    assert_eq!(reply.get_number("x-admitted-after-ms"), None);
    let status = reply.status;
    reply.read_error(status, "request_refused");
    assert_eq!(count_prefill_tokens(&cluster, 1), prefill_tokens);

    request["n"] = 1.into();
    assert_eq!(client.post(COMPLETIONS, &request).status, 200);
}

#[test]
fn choices_share_blocks_that_they_do_not_cache() {
    let (cluster, client) = start_cluster(&[]);
    let request = json!({
        "prompt": vec![7; 100 * 512 + 1], "n": 16, "prompt_cache_options": {"mode": "explicit"},
    });
    for request_count in 1..=2 {
        client.post(COMPLETIONS, &request).read_json(200);
        let prefill_count = count_prefill_tokens(&cluster, 1) / (100 * 512);
        // The blocks are dropped with their last pin, so a delayed choice computes them again.
        assert!(
            (request_count..8 * request_count).contains(&prefill_count),
            "{prefill_count}"
        );
    }
}

#[test]
fn choices_that_exceed_the_decode_memory_of_the_fleet_are_an_invalid_request() {
    let (_cluster, mut client) = start_cluster(&["hardware.decode_memory_tokens=8000"]);
    // No credit covers this deadline, so only a scheduler can admit the choices.
    client.headers = vec![("x-request-timeout-ms", "240000".to_owned())];
    let request = json!({"prompt": [7], "n": 2, "max_tokens": 5000, "ignore_eos": true});
    client
        .post(COMPLETIONS, &request)
        .read_error(400, "invalid_request_error");
}

#[test]
fn choices_that_fit_only_with_a_shared_prompt_are_served() {
    let (_cluster, client) = start_cluster(&["hardware.decode_memory_tokens=80000"]);
    let request = json!({"prompt": vec![7; 40 * 512 + 1], "n": 8, "max_tokens": 2});
    let answer = client.post(COMPLETIONS, &request).read_json(200);
    assert_eq!(answer["choices"].as_array().unwrap().len(), 8);
}

#[test]
fn choices_that_cannot_share_their_prompt_and_never_fit_are_an_invalid_request() {
    let (_cluster, client) = start_cluster(&["hardware.decode_memory_tokens=80000"]);
    let request = json!({
        "prompt": vec![7; 40 * 512 + 1], "n": 8, "max_tokens": 2, "prompt_cache_options": {"mode": "explicit"},
    });
    wait_until("the gateway rejects the request", || {
        let response = client
            .send("POST", COMPLETIONS, &request.to_string())
            .unwrap();
        (response.status == 400).then_some(())
    });
}

#[test]
fn choices_of_a_cached_prompt_are_admitted_as_cached() {
    let (_cluster, mut client) = start_cluster(&["hardware.prefill_tokens_per_second=2000"]);
    let mut request = json!({"prompt": vec![7; 16 * 512 + 1], "max_tokens": 1});
    client.post(COMPLETIONS, &request).read_json(200);

    // The prefill of the uncached prompt takes 4 s, and no credit covers this deadline.
    client.headers = vec![("x-request-timeout-ms", "2000".to_owned())];
    request["n"] = 4.into();
    let reply = client.post(COMPLETIONS, &request);
    assert!(reply.get_number("x-admitted-after-ms").is_some());
}
