use serde_json::{Value, json};

use crate::api::Api;
use crate::parsing::PromptInput;
use crate::parsing::scanner::MAX_STRUCTURE_BYTES;
use crate::parsing::tests::{get_error, parse_conversation, parse_input};
use crate::tokenizer::{Conversation, MergePolicy};

fn assert_same_prompt(api: Api, body: &Value, chat: &Value) {
    let actual = parse_input(&[body.to_string().as_bytes()], api);
    let expected = Conversation {
        merge_policy: MergePolicy::OnRejection,
        ..parse_conversation(chat)
    };
    assert!(
        actual == Ok(PromptInput::Chat(expected)),
        "{:.2000}",
        format!("{actual:?}")
    );
}

/// Returns a chat, and the same request in each other API.
fn build_tool_loop() -> (Value, [(Api, Value); 2]) {
    let (document, result) = ("word\n".repeat(1000), "\"row\"".repeat(1000));
    let (schema, input) = (json!({"type": "object"}), json!({"text": document}));
    let arguments = input.to_string();
    let call =
        json!({"id": "1", "type": "function", "function": {"name": "f", "arguments": arguments}});
    let chat = json!({
        "tools": [{"function": {"name": "f", "parameters": schema}}],
        "messages": [
            {"role": "system", "content": document},
            {"role": "user", "content": "Why?"},
            {"role": "assistant", "reasoning": "So", "content": "Wait.", "tool_calls": [call]},
            {"role": "tool", "tool_call_id": "1", "content": result},
            {"role": "user", "content": "And?"},
            {"role": "assistant", "content": "Because"},
        ],
        "continue_final_message": true,
        "reasoning_effort": "low",
    });
    let response = json!({
        "tools": [{"type": "function", "name": "f", "parameters": schema}],
        "instructions": document,
        "input": [
            {"role": "user", "content": [{"type": "input_text", "text": "Why?"}]},
            {"type": "reasoning", "content": [{"type": "reasoning_text", "text": "So"}]},
            {"role": "assistant", "content": [{"type": "output_text", "text": "Wait."}]},
            {"type": "function_call", "call_id": "1", "name": "f", "arguments": arguments},
            {"type": "function_call_output", "call_id": "1", "output": result},
            {"role": "user", "content": "And?"},
            {"role": "assistant", "content": "Because", "status": "incomplete"},
        ],
        "reasoning": {"effort": "low"},
    });
    let message = json!({
        "tools": [{"name": "f", "input_schema": schema}],
        "system": [
            {"type": "text", "text": "x-anthropic-billing-header: 1"},
            {"type": "text", "text": document, "cache_control": {"type": "ephemeral"}},
        ],
        "messages": [
            {"role": "user", "content": "Why?"},
            {"role": "assistant", "content": [
                {"type": "thinking", "thinking": "So", "signature": ""},
                {"type": "redacted_thinking", "data": "opaque"},
                {"type": "text", "text": "Wait."},
                {"type": "tool_use", "id": "1", "name": "f", "input": input},
            ]},
            {"role": "user", "content": [
                {"type": "tool_result", "tool_use_id": "1", "content": result},
                {"type": "text", "text": "And?"},
            ]},
            {"role": "assistant", "content": "Because"},
        ],
        "output_config": {"effort": "low"},
    });
    (chat, [(Api::Responses, response), (Api::Messages, message)])
}

#[test]
fn a_tool_loop_has_the_same_prompt_in_every_api() {
    let (chat, bodies) = build_tool_loop();
    for (api, body) in bodies {
        assert_same_prompt(api, &body, &chat);
    }
}

#[test]
fn an_unfinished_message_and_its_continuations_are_one_text() {
    let question = json!({"role": "user", "content": "Why?"});
    // A breakpoint inside the joined text must not move to its end.
    let start =
        json!([{"type": "text", "text": "Be", "prompt_cache_breakpoint": {"mode": "explicit"}}]);
    let input = json!([
        {"role": "assistant", "content": start, "status": "in_progress"},
        {"role": "assistant", "content": "ca", "status": "incomplete"},
        {"role": "assistant", "content": "use", "status": "completed"},
        {"role": "assistant", "content": "Also", "status": "incomplete"},
        question,
    ]);
    let messages = json!([
        {"role": "assistant", "content": "Because"},
        {"role": "assistant", "content": "Also"},
        question,
    ]);
    let options = json!({"mode": "explicit"});
    assert_same_prompt(
        Api::Responses,
        &json!({"input": input, "prompt_cache_options": options}),
        &json!({"messages": messages, "prompt_cache_options": options}),
    );
}

fn list_pointers(value: &Value) -> Vec<String> {
    let children: Vec<(String, _)> = match value {
        Value::Array(items) => (0..)
            .map(|index: u32| index.to_string())
            .zip(items)
            .collect(),
        Value::Object(map) => map.keys().cloned().zip(map.values()).collect(),
        _ => Vec::new(),
    };
    let mut pointers = vec![String::new()];
    for (key, child) in children {
        pointers.extend(
            list_pointers(child)
                .iter()
                .map(|rest| format!("/{key}{rest}")),
        );
    }
    pointers
}

#[test]
fn any_value_in_any_position_is_accepted_or_gets_a_400() {
    let replacements = json!([null, true, -1, 1e300, "", "text", [], [7], [{}], {}, {"type": 7}]);
    for (api, body) in build_tool_loop().1 {
        for pointer in list_pointers(&body) {
            for replacement in replacements.as_array().unwrap() {
                let mut body = body.clone();
                body.pointer_mut(&pointer).unwrap().clone_from(replacement);
                let result = parse_input(&[body.to_string().as_bytes()], api);
                assert!(
                    result.err().is_none_or(|error| error.status == 400),
                    "{pointer}"
                );
            }
        }
    }
}

#[test]
fn a_document_does_not_count_against_the_structure_limit() {
    let text = "a".repeat(MAX_STRUCTURE_BYTES);
    let build_chat = |content: Value| json!({"messages": [{"role": "user", "content": content}]});
    let chat = build_chat(json!(text));
    assert_same_prompt(Api::Responses, &json!({"input": text}), &chat);
    let document = json!({"type": "document", "source": {"type": "text", "data": text}});
    assert_same_prompt(Api::Messages, &build_chat(json!([document])), &chat);
}

#[test]
fn a_response_has_the_cache_breakpoint_of_a_chat() {
    let breakpoint = json!({"mode": "explicit"});
    let part = json!({"type": "input_text", "text": "a", "prompt_cache_breakpoint": breakpoint});
    let messages = json!([{"role": "user", "content": [part]}]);
    let build_body =
        |key: &str| json!({key: messages, "prompt_cache_options": {"mode": "explicit"}});
    assert_eq!(
        parse_conversation(&build_body("messages")).cache_breakpoint,
        Some((0, 0))
    );
    assert_same_prompt(
        Api::Responses,
        &build_body("input"),
        &build_body("messages"),
    );
}

/// Each case has a field, its JSON, and a part of the expected message.
fn assert_errors(api: Api, valid_body: &Value, cases: &[(&str, &str, &str)]) {
    for (field, value, expected) in cases {
        let mut body = valid_body.clone();
        body[field] = serde_json::from_str(value).unwrap();
        let error = get_error(api, &body.to_string());
        let message = api.format_error(&error)["error"]["message"].to_string();
        assert!(
            error.status == 400 && message.contains(expected),
            "{body}: {message}"
        );
    }
}

#[test]
fn errors_of_a_response_name_its_fields() {
    let image = r#"[{"role":"user","content":[{"type":"input_image"}]}]"#;
    let cases = [
        ("input", "[]", "`input` is missing or empty"),
        ("input", "7", "`input` must be"),
        ("input", r#"[{"type":"item_reference"}]"#, "`input[0]"),
        ("input", image, "`input[0].content[0]"),
        ("previous_response_id", r#""resp_1""#, "response_store"),
        ("background", "true", "`background`"),
        ("truncation", r#""auto""#, "`truncation`"),
        ("max_output_tokens", "-1", "`max_output_tokens`"),
        ("temperature", r#""1""#, "`temperature`"),
        ("tools", r#"[{"type":"web_search"}]"#, "`tools[0]"),
        (
            "text",
            r#"{"format":{"type":"json_object"}}"#,
            "`text.format`",
        ),
        ("text", r#"{"verbosity":"low"}"#, "`text.verbosity`"),
        ("reasoning", r#"{"mode":"pro"}"#, "`mode`"),
        ("top_logprobs", "2", "`top_logprobs`"),
        ("n", "2", "`n`"),
        ("prompt", r#"{"id":"pmpt_1"}"#, "`prompt`"),
        ("input", r#"[{"namespace":"a"}]"#, "`input[0].namespace`"),
        ("tools", r#"[{"async":true}]"#, "`tools[0].async`"),
        ("messages", "[]", "messages"),
    ];
    assert_errors(
        Api::Responses,
        &json!({"instructions": "a", "input": "a"}),
        &cases,
    );
}

#[test]
fn errors_of_a_message_name_its_fields() {
    let image = r#"[{"role":"user","content":[{"type":"image"}]}]"#;
    let format = r#"{"format":{"type":"json_schema","schema":{}}}"#;
    let cases = [
        ("messages", "[]", "`messages` is missing or empty"),
        ("messages", r#"[{"role":"tool"}]"#, "`messages[0].role`"),
        ("messages", image, "`messages[0].content[0]"),
        ("stop_sequences", "[1]", "`stop_sequences[0]`"),
        ("tools", r#"[{"name":"bash"}]"#, "`input_schema`"),
        ("thinking", r#"{"type":"enabled"}"#, "`budget_tokens`"),
        ("output_config", format, "`output_config.format`"),
        ("mcp_servers", "[{}]", "`mcp_servers`"),
        (
            "system",
            r#"[{"prompt_cache_breakpoint":{}}]"#,
            "breakpoint",
        ),
    ];
    let body = json!({"system": "a", "messages": [{"role": "user", "content": "a"}]});
    assert_errors(Api::Messages, &body, &cases);
}
