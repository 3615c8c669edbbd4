//! Answers that end at `stop` or `stop_token_ids`.

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::client::*;
use crate::common::{TestCluster, wait_until};
use crate::start_cluster;

const PROMPT: [u32; 3] = [1, 2, 3];
/// More than any test waits for.
const ENDLESS_TOKENS: u32 = 100_000;

fn build_request(max_tokens: u32, fields: &Value) -> Value {
    let mut request = json!({
        "prompt": PROMPT, "max_tokens": max_tokens, "ignore_eos": true, "return_token_ids": true,
        "stream_options": {"include_usage": true},
    });
    let fields = fields.as_object().unwrap().clone();
    request.as_object_mut().unwrap().extend(fields);
    request
}

fn join_text(chunks: &[Value]) -> String {
    let texts = chunks.iter().map(|chunk| &chunk["choices"][0]["text"]);
    texts.filter_map(Value::as_str).collect()
}

fn get_text(client: &Client, token_count: u32) -> String {
    let reply = client.post(COMPLETIONS, &build_request(token_count, &json!({})));
    join_text(&[reply.read_json(200)])
}

#[test]
fn answers_end_at_the_stop_and_the_work_is_cancelled() {
    let (cluster, client) = start_cluster(&[]);
    let [text_5, text_8, text_9, text_20] = [5, 8, 9, 20].map(|count| get_text(&client, count));
    // It starts in token 6 and ends in token 9.
    let (start, end) = (text_5.len() + 1, text_8.len() + 1);
    let (stop, stop_id) = (&text_9[start..end], compute_answer(&PROMPT, 9)[8]);
    let cases = [
        (json!({"stop": stop}), &text_9[..start], json!(stop)),
        (
            json!({"stop": ["absent", stop], "min_tokens": 8}),
            &text_9[..start],
            json!(stop),
        ),
        (
            json!({"stop": stop, "include_stop_str_in_output": true}),
            &text_9[..end],
            json!(stop),
        ),
        (
            json!({"stop_token_ids": [stop_id]}),
            &text_8,
            json!(stop_id),
        ),
    ];
    for (mut fields, expected_text, expected_reason) in cases {
        let whole = client.post(COMPLETIONS, &build_request(ENDLESS_TOKENS, &fields));
        fields["stream"] = true.into();
        let stream = client.post(COMPLETIONS, &build_request(ENDLESS_TOKENS, &fields));
        for chunks in [vec![whole.read_json(200)], stream.read_chunks()] {
            assert_eq!(join_text(&chunks), expected_text, "{fields}");
            assert_eq!(collect_token_ids(&chunks), compute_answer(&PROMPT, 9));
            assert_eq!(chunks.last().unwrap()["usage"]["completion_tokens"], 9);
            let choices = chunks.iter().map(|chunk| &chunk["choices"][0]);
            let ends: Vec<_> = choices
                .filter(|choice| !choice["finish_reason"].is_null())
                .collect();
            assert_eq!(ends.len(), 1);
            assert_eq!(ends[0]["finish_reason"], "stop");
            assert_eq!(ends[0]["stop_reason"], expected_reason);
        }
    }
    let fields = json!({"stop": stop, "stop_token_ids": [stop_id], "min_tokens": 9});
    let answer = client
        .post(COMPLETIONS, &build_request(20, &fields))
        .read_json(200);
    assert_eq!(answer["choices"][0]["text"], text_20);
    assert_eq!(answer["choices"][0]["finish_reason"], "length");

    wait_for_metric(&cluster, "open_requests 0");
    wait_until("the decode worker is idle", || {
        (!is_decoding(&cluster, "decode-0")).then_some(())
    });
}

fn is_decoding(cluster: &TestCluster, name: &str) -> bool {
    let page = fetch_admin_page(cluster, name, "/metrics");
    let sample = page
        .lines()
        .find_map(|line| line.strip_prefix("kvfleet_running_sequences "));
    sample.unwrap() != "0"
}

#[test]
fn stop_string_matches_across_a_migration() {
    let cluster = TestCluster::start(&["--prefill", "1", "--decode", "2", "--schedulers", "1"]);
    let client = Client::new(cluster.get_gateway_url(0));
    let [text_1, text_60] = [1, 60].map(|count| get_text(&client, count));
    // The worker dies while the gateway holds back the start of this string.
    let fields = json!({"stop": text_60[text_1.len()..], "stream": true});
    let stream = client.post(COMPLETIONS, &build_request(ENDLESS_TOKENS, &fields));
    let name = match is_decoding(&cluster, "decode-0") {
        true => "decode-0",
        false => "decode-1",
    };
    cluster.send_signal(name, Signal::SIGKILL);
    let chunks = stream.read_chunks();
    assert_eq!(join_text(&chunks), text_1);
    assert_eq!(collect_token_ids(&chunks), compute_answer(&PROMPT, 60));
    wait_for_metric(&cluster, "migrations_total 1");
}

#[test]
fn a_stream_can_be_continued_after_each_of_its_chunks() {
    let (_cluster, client) = start_cluster(&["worker.stream_interval=0s"]);
    let [text_2, text_5, text_7, text_12] = [2, 5, 7, 12].map(|count| get_text(&client, count));
    // The answer holds the start of the first string, and then all of the second.
    let stop = json!([
        format!("{}!", &text_5[text_2.len()..]),
        text_12[text_7.len()..]
    ]);
    let request = build_request(20, &json!({"stop": stop, "stream": true}));
    let mut chunks = client.post(COMPLETIONS, &request).read_chunks();
    chunks.retain(|chunk| chunk["choices"][0].is_object());
    assert!(chunks.len() > 1);
    for chunk_count in 1..chunks.len() {
        let mut ids = collect_token_ids(&chunks[..chunk_count]);
        let prompt = [&PROMPT[..], &ids].concat();
        let request = build_request(
            20 - ids.len() as u32,
            &json!({"stop": stop, "prompt": prompt}),
        );
        let rest = [client.post(COMPLETIONS, &request).read_json(200)];
        ids.extend(collect_token_ids(&rest));
        assert_eq!(ids, compute_answer(&PROMPT, 12));
        assert_eq!(
            join_text(&chunks[..chunk_count]) + &join_text(&rest),
            text_7
        );
    }
}

#[test]
fn a_stop_token_ends_a_stream_while_it_is_in_the_playout_buffer() {
    // With this target, each chunk takes one token from the buffer.
    let (_cluster, client) = start_cluster(&[
        "requests.token_interval_target=1s",
        "requests.stream_reserve=600s",
    ]);
    let expected = compute_answer(&[1], 50);
    let body = json!({
        "prompt": [1], "max_tokens": 5000, "ignore_eos": true, "stream": true,
        "return_token_ids": true, "stop_token_ids": [expected[49]],
    });
    let chunks = client.post(COMPLETIONS, &body).read_chunks();
    assert_eq!(collect_token_ids(&chunks), expected);
    // The worker sends several tokens at once, and the last chunk takes all that are held back.
    assert!(chunks.len() < 40, "{} chunks", chunks.len());
}

#[test]
fn a_text_that_was_admitted_on_an_estimate_stops_at_the_space_after_its_last_word() {
    let directory = tempfile::tempdir().unwrap();
    let tokenizer = json!({
        "version": "1.0",
        "pre_tokenizer": {"type": "WhitespaceSplit"},
        "decoder": {"type": "BPEDecoder", "suffix": "</w>"},
        "model": {"type": "BPE", "end_of_word_suffix": "</w>", "merges": [],
                  "vocab": {"a</w>": 0, "b</w>": 1, "a": 2, "b": 3}},
    });
    std::fs::write(
        directory.path().join("tokenizer.json"),
        tokenizer.to_string(),
    )
    .unwrap();
    let setting = format!("gateway.tokenizer={}", directory.path().display());
    let (_cluster, client) = start_cluster(&[&setting, "model.vocab_size=4"]);
    // The vocabulary lacks digits, so the text takes long to tokenize and has few tokens.
    let prompt = String::from_iter((0..400_000).map(|number| format!("{number} "))) + "ab";
    let request = json!({"prompt": prompt, "stop": " ", "max_tokens": 20, "ignore_eos": true});
    let reply = client.post(COMPLETIONS, &request);
    assert_eq!(reply.read_json(200)["usage"]["completion_tokens"], 1);
}
