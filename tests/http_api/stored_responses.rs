//! Stored responses. `tests/python/test_stored_responses.py` covers the SDK, tenants, crashes and S3.

use std::fs::{read_dir, remove_file};

use nix::sys::stat::Mode;
use nix::unistd::mkfifo;
use serde_json::{Value, json};

use crate::start_cluster;

const RESPONSES: &str = "/v1/responses";

#[test]
fn a_follow_up_has_a_continued_message_as_one_message() {
    let (_cluster, client) = start_cluster(&[]);
    let create_response = |mut request: Value| {
        request["max_output_tokens"] = 3.into();
        request["ignore_eos"] = true.into();
        let response = client.post(RESPONSES, &request).read_json(200);
        let text = response["output"][0]["content"][0]["text"].as_str();
        (response["id"].clone(), text.unwrap().to_owned())
    };
    let question = json!({"role": "user", "content": "Why?"});
    for (status, continue_final_message, is_continued) in [
        ("incomplete", None, true),
        ("incomplete", Some(false), false),
        ("completed", None, false),
        ("completed", Some(true), true),
    ] {
        let start = json!({"role": "assistant", "content": "Because", "status": status});
        let (id, text) = create_response(
            json!({"input": [question, start], "continue_final_message": continue_final_message}),
        );
        let contents = match is_continued {
            true => vec![format!("Because{text}")],
            false => vec!["Because".to_owned(), text],
        };
        let mut input = vec![question.clone()];
        input.extend(
            contents
                .iter()
                .map(|text| json!({"role": "assistant", "content": text})),
        );
        input.push(question.clone());
        assert_eq!(
            create_response(json!({"input": [question], "previous_response_id": id})).1,
            create_response(json!({"input": input})).1,
            "status {status}, continue_final_message {continue_final_message:?}"
        );
    }
}

#[test]
fn a_response_can_be_deleted_while_it_streams() {
    let (cluster, client) = start_cluster(&[]);
    let request =
        json!({"input": "a", "max_output_tokens": 10_000, "ignore_eos": true, "stream": true});
    let mut stream = client.post(RESPONSES, &request);
    let event = stream.read_next_data();
    let path = format!("{RESPONSES}/{}", event["response"]["id"].as_str().unwrap());
    client.send("DELETE", &path, "").unwrap().read_json(200);
    assert!(stream.read_events().concat().contains("response_cancelled"));
    for method in ["GET", "DELETE"] {
        assert_eq!(client.send(method, &path, "").unwrap().status, 404);
    }
    let conversations = read_dir(
        cluster
            .state_directory
            .path()
            .join("responses/conversations"),
    );
    for conversation in conversations.unwrap() {
        for file in read_dir(conversation.unwrap().path()).unwrap() {
            assert_eq!(file.unwrap().metadata().unwrap().len(), 0);
        }
    }
}

#[test]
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
