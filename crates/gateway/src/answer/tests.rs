use kvfleet_config::Config;
use kvfleet_protocol::FinishReason;
use kvfleet_transport::TenantQuota;
use serde_json::json;

use super::*;
use crate::preparation::run_steps_while;
use crate::tokenizer::tests::BUILT_IN;

/// Returns the response for an engine's `deltas`, each with the index of its choice.
fn write_deltas(api: Api, is_streaming: bool, deltas: &[(usize, Value)]) -> String {
    let (config, body) = (
        Config::default(),
        json!({"prompt": "a", "stream": is_streaming}),
    );
    let step = run_steps_while(&config, &BUILT_IN, &body, |_| true);
    let mut request = step.unwrap().break_value().unwrap();
    let options = Arc::make_mut(&mut request.options);
    (options.api, options.echoed_fields) = (api, r#"{"tools":[]}"#.into());
    let last_index = deltas.iter().map(|(index, _)| *index).max().unwrap();
    let queues = Vec::from_iter((0..=last_index).map(|_| Arc::<DeltaQueue>::default()));
    let charge = TenantQuota::new(1 << 20, &[], Arc::default()).create_charge("");
    let delta_queues = queues.iter().cloned().map(Some);
    let mut writer = AnswerWriter::new(
        AnswerHead {
            id: RequestId(1),
            prompt_tokens: 1,
            ..AnswerHead::default()
        },
        &BUILT_IN,
        &config.model,
        request,
        charge,
        delta_queues,
    );
    let (mut token_counts, mut output) = (vec![0; queues.len()], Vec::new());
    for &(index, ref delta) in deltas {
        queues[index].insert_deltas(token_counts[index], vec![delta.to_string()]);
        assert!(queues[index].record_tokens(1));
        token_counts[index] += 1;
        let completion = delta["finish_reason"].as_str().map(|reason| Completion {
            lifetime: None,
            finish_reason: match reason {
                "length" => FinishReason::Length,
                _ => FinishReason::Stop,
            },
            cached_tokens: 0,
            is_stopped_by_client: false,
        });
        writer.write_tokens(index, &[0], completion, &mut output);
    }
    writer.write_end(&mut output);
    String::from_utf8(output).unwrap()
}

fn parse_events(stream: &str) -> Vec<Value> {
    let data_lines = stream
        .lines()
        .filter_map(|line| line.strip_prefix("data: "));
    (data_lines.filter(|&data| data != "[DONE]"))
        .map(|data| serde_json::from_str(data).unwrap())
        .collect()
}

/// Reasoning, a call, and one delta that ends that call, adds text and starts another call.
fn build_mixed_deltas() -> [(usize, Value); 4] {
    let start_call = |index: u32, arguments: &str| {
        let function = json!({"name": "f", "arguments": arguments});
        json!({"index": index, "id": index.to_string(), "function": function})
    };
    let call_end = json!({"index": 0, "function": {"arguments": "1}"}});
    [
        json!({"delta": {"reasoning": "So"}}),
        json!({"delta": {"content": "", "tool_calls": [start_call(0, r#"{"a":"#)]}}),
        json!({"delta": {"content": "and", "tool_calls": [call_end, start_call(1, "{}")]}}),
        json!({"delta": {}, "finish_reason": "tool_calls", "reasoning_tokens": 1}),
    ]
    .map(|delta| (0, delta))
}

#[test]
fn each_content_block_ends_before_the_next_starts() {
    let events = parse_events(&write_deltas(Api::Messages, true, &build_mixed_deltas()));
    let indices = events.iter().filter_map(|event| event["index"].as_u64());
    assert_eq!(
        Vec::from_iter(indices),
        [0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 3, 3, 3]
    );
    let types = events
        .iter()
        .filter_map(|event| event["content_block"]["type"].as_str());
    assert_eq!(
        Vec::from_iter(types),
        ["thinking", "tool_use", "text", "tool_use"]
    );
    assert_eq!(events[events.len() - 2]["delta"]["stop_reason"], "tool_use");
}

#[test]
fn the_last_event_of_a_response_has_the_streamed_items() {
    let events = parse_events(&write_deltas(Api::Responses, true, &build_mixed_deltas()));
    for (index, event) in events.iter().enumerate() {
        assert_eq!(event["sequence_number"], index);
    }
    let ended_items = (events.iter())
        .filter(|event| event["type"] == "response.output_item.done")
        .map(|event| event["item"].clone());
    let response = &events.last().unwrap()["response"];
    assert_eq!(response["output"], Value::from_iter(ended_items));
    assert_eq!(response["output"][1]["arguments"], r#"{"a":1}"#);
    assert_eq!(
        response["usage"]["output_tokens_details"]["reasoning_tokens"],
        1
    );
}

#[test]
fn only_a_whole_call_ends_a_message_with_tool_use() {
    let whole_input = r#"{"id":25000000000000000001}"#;
    for (arguments, finish_reason, expected_reason, expected_input) in [
        (whole_input, "stop", "tool_use", whole_input),
        (r#"{"id":2"#, "stop", "stop_sequence", "{}"),
        (r#"{"id":2"#, "length", "max_tokens", "{}"),
    ] {
        let call = json!({"id": "a", "function": {"name": "f", "arguments": arguments}});
        let message = json!({"tool_calls": [call]});
        let delta = json!({"message": message, "finish_reason": finish_reason, "stop_reason": "x"});
        let body = write_deltas(Api::Messages, false, &[(0, delta)]);
        let expected = format!(r#""input":{expected_input}}}],"stop_reason":"{expected_reason}""#);
        assert!(body.contains(&expected), "{body}");
    }
}

#[test]
fn a_held_chunk_waits_only_for_its_own_choice() {
    let deltas = [
        (0, json!({"text": "a", "is_held": true})),
        (1, json!({"text": "b", "finish_reason": "stop"})),
        (0, json!({"text": "c", "finish_reason": "stop"})),
    ];
    let chunks = parse_events(&write_deltas(Api::Completions, true, &deltas));
    let texts = chunks
        .iter()
        .map(|chunk| chunk["choices"][0]["text"].as_str().unwrap());
    assert_eq!(String::from_iter(texts), "bac");
}

#[test]
fn held_deltas_join_the_delta_that_releases_them() {
    let create_delta = |field: &str, text: &str| json!({"delta": {field: text}, "logprobs": {"content": [text]}, "is_held": true});
    let mut deltas = [("reasoning", "a"), ("content", "b"), ("content", "c")]
        .map(|(field, text)| (0, create_delta(field, text)));
    deltas[2].1["finish_reason"] = "stop".into();
    let chunks = parse_events(&write_deltas(Api::Chat, true, &deltas));
    let choices = Vec::from_iter(chunks.iter().map(|chunk| &chunk["choices"][0]));
    assert_eq!(choices[1]["delta"], json!({"content": ""}));
    assert_eq!(
        choices[2]["delta"],
        json!({"reasoning": "a", "content": "bc"})
    );
    assert_eq!(choices[2]["logprobs"], json!({"content": ["a", "b", "c"]}));
}
