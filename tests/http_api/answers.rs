//! Requests that complete.

use kvfleet_model::{ModelConfig, generate_reference};
use kvfleet_protocol::OutputLimits;
use serde_json::{Value, json};

use crate::client::*;
use crate::start_cluster;

#[test]
fn streamed_and_whole_answers_agree_with_the_reference() {
    let (cluster, client) = start_cluster(&[]);
    let text = "Tell me \"why\" the sky is blue. 日本語\n".repeat(200);
    let cases = [
        (
            COMPLETIONS,
            json!({"prompt": text}),
            "/choices/0/prompt_token_ids",
            ["/text", "/text"],
            ["text_completion"; 2],
        ),
        (
            CHAT,
            json!({"messages": [{"role": "user", "content": [{"type": "text", "text": text}]}]}),
            "/prompt_token_ids",
            ["/message/content", "/delta/content"],
            ["chat.completion", "chat.completion.chunk"],
        ),
    ];
    for (
        path,
        mut request,
        prompt_pointer,
        [text_pointer, delta_pointer],
        [object, chunk_object],
    ) in cases
    {
        request["max_tokens"] = json!(20);
        request["ignore_eos"] = json!(true);
        request["return_token_ids"] = json!(true);
        let reply = client.post(path, &request);
        assert!(reply.get_number("x-admitted-after-ms").unwrap() <= 40);
        let answer = reply.read_json(200);
        let prompt = convert_to_ids(answer.pointer(prompt_pointer).unwrap());
        let choice = &answer["choices"][0];
        assert_eq!(answer["object"], object);
        assert_eq!(
            convert_to_ids(&choice["token_ids"]),
            compute_answer(&prompt, 20)
        );
        assert_eq!(choice["finish_reason"], "length");
        assert_eq!(answer["usage"]["prompt_tokens_details"]["cached_tokens"], 0);

        request["stream"] = json!(true);
        request["stream_options"] = json!({"include_usage": true});
        let mut chunks = client.post(path, &request).read_chunks();
        assert!(chunks.iter().all(|chunk| chunk["object"] == chunk_object));
        let usage_chunk = chunks.pop().unwrap();
        assert_eq!(usage_chunk["choices"], json!([]));
        let expected_usage = json!({
            "prompt_tokens": prompt.len(), "completion_tokens": 20, "total_tokens": prompt.len() + 20,
            "prompt_tokens_details": {"cached_tokens": prompt.len() / 512 * 512},
        });
        assert_eq!(usage_chunk["usage"], expected_usage);
        assert_eq!(collect_token_ids(&chunks), compute_answer(&prompt, 20));
        let mut streamed_text = String::new();
        for (index, chunk) in chunks.iter().enumerate() {
            let choice = &chunk["choices"][0];
            streamed_text += choice.pointer(delta_pointer).unwrap().as_str().unwrap();
            assert_ne!(choice["token_ids"], json!([]));
            assert_eq!(
                choice["finish_reason"].is_string(),
                index + 1 == chunks.len()
            );
            assert_eq!(chunk.pointer(prompt_pointer).is_some(), index == 0);
            assert_eq!(
                choice["delta"]["role"] == "assistant",
                index == 0 && path == CHAT
            );
        }
        assert_eq!(choice.pointer(text_pointer).unwrap(), &streamed_text);
    }
    wait_for_metric(
        &cluster,
        r#"requests_total{outcome="completed",reason="length"} 4"#,
    );
    wait_for_metric(&cluster, "output_tokens_total 80");
    wait_for_metric(&cluster, "first_token_seconds_count 4");
}

#[test]
fn token_id_prompts_stop_resume_and_respect_the_salt() {
    let (_cluster, client) = start_cluster(&["model.mean_output_tokens=3"]);
    let model = client.get("/v1/models").read_json(200)["data"][0].take();
    assert_eq!(model, client.get("/v1/models/kvfleet-sim").read_json(200));
    let model: ModelConfig = serde_json::from_value(model["kvfleet"].clone()).unwrap();
    let complete = |mut request: Value| {
        request["return_token_ids"] = json!(true);
        client.post(COMPLETIONS, &request).read_json(200)
    };
    let prompt: Vec<u32> = (0..1100).map(|index| u32::MAX - index).collect();
    let limits = OutputLimits {
        max_tokens: 100,
        min_tokens: 10,
        ignore_eos: false,
    };
    let (expected, _) = generate_reference(&prompt, limits, &model);

    let answer =
        complete(json!({"prompt": prompt, "max_tokens": 100, "min_tokens": 10, "priority": -1}));
    assert_eq!(convert_to_ids(&answer["choices"][0]["token_ids"]), expected);
    assert_eq!(answer["choices"][0]["finish_reason"], "stop");
    assert_eq!(answer["choices"][0].get("prompt_token_ids"), None);
    let continued = [&prompt, &expected[..4]].concat();
    let resumed = complete(json!({"prompt": continued, "max_tokens": 96, "min_tokens": 6}));
    assert_eq!(
        convert_to_ids(&resumed["choices"][0]["token_ids"]),
        expected[4..]
    );

    for (salt, expected_cached_tokens) in [("a", 0), ("a", 1024), ("b", 0)] {
        let answer = complete(json!({"prompt": prompt, "cache_salt": salt, "ignore_eos": true}));
        assert_eq!(answer["usage"]["completion_tokens"], 16);
        assert_eq!(
            answer["usage"]["prompt_tokens_details"]["cached_tokens"],
            expected_cached_tokens
        );
    }
}

#[test]
fn text_that_outlasts_the_admission_window_is_admitted_on_an_estimate() {
    let (cluster, client) = start_cluster(&["hardware.prefill_tokens_per_second=4000000"]);
    // Distinct random words defeat the tokenizer's caches.
    let words = (0..90_000).map(|index| format!("{:x} ", kvfleet_model::mix(index)));
    let request = json!({
        "prompt": words.collect::<String>(), "max_tokens": 4, "ignore_eos": true, "return_token_ids": true,
    });
    let reply = client.post(COMPLETIONS, &request);
    assert!(reply.get_number("x-admitted-after-ms").unwrap() <= 40);
    let choice = reply.read_json(200)["choices"][0].take();
    let prompt = convert_to_ids(&choice["prompt_token_ids"]);
    assert!(prompt.len() > 800_000);
    assert_eq!(
        convert_to_ids(&choice["token_ids"]),
        compute_answer(&prompt, 4)
    );
    wait_for_metric(&cluster, "body_bytes 0");
}

#[test]
fn prompt_plus_its_answer_hits_every_full_block_of_its_own_salt() {
    let (_cluster, client) = start_cluster(&[]);
    let complete = |prompt: &[u32], max_tokens: u32, salt: &str| {
        let request = json!({
            "prompt": prompt, "max_tokens": max_tokens, "cache_salt": salt,
            "ignore_eos": true, "return_token_ids": true,
        });
        client.post(COMPLETIONS, &request).read_json(200)
    };
    // The answer completes the second block, a second before it ends.
    let mut prompt: Vec<u32> = (0..1010).collect();
    let answer = complete(&prompt, 100, "a");
    prompt.extend(convert_to_ids(&answer["choices"][0]["token_ids"]));
    for (salt, expected_tokens) in [("b", 0), ("a", 1024)] {
        let answer = complete(&prompt, 5, salt);
        let details = &answer["usage"]["prompt_tokens_details"];
        assert_eq!(details["cached_tokens"], expected_tokens);
        let tokens = convert_to_ids(&answer["choices"][0]["token_ids"]);
        assert_eq!(tokens, compute_answer(&prompt, 5));
    }
}
