//! The admission of follow-ups. `tests/python/test_stored_responses.py` covers the store itself.

use std::fs::{read_dir, remove_file};

use nix::sys::stat::Mode;
use nix::unistd::mkfifo;
use serde_json::json;

use crate::start_cluster;

const RESPONSES: &str = "/v1/responses";

/// Known issue: the estimate of a follow-up has no block keys until its history is read.
#[test]
#[should_panic(expected = "request_refused")]
fn a_follow_up_with_a_slow_store_read_is_admitted_as_cached() {
    let (cluster, mut client) = start_cluster(&["hardware.prefill_tokens_per_second=2000"]);
    let upload = json!({"input": " cat".repeat(8192), "max_output_tokens": 1});
    let response = client.post(RESPONSES, &upload).read_json(200);
    let id = response["id"].as_str().unwrap();

    // Opening a FIFO without a writer blocks, so admission always precedes the read.
    let conversations_path = cluster
        .state_directory
        .path()
        .join("responses/conversations");
    let conversation = read_dir(conversations_path).unwrap().next().unwrap();
    let turn_path = conversation.unwrap().path().join(format!("{id}.turn"));
    remove_file(&turn_path).unwrap();
    mkfifo(&turn_path, Mode::S_IRUSR).unwrap();

    // The prefill of the uncached conversation takes 4 s, and no credit covers this deadline.
    client.headers = vec![("x-request-timeout-ms", "2000".to_owned())];
    let follow_up = json!({"input": "Why?", "previous_response_id": id, "max_output_tokens": 1});
    let reply = client.post(RESPONSES, &follow_up);
    assert!(reply.get_number("x-admitted-after-ms").is_some());
}
