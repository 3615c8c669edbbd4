use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::json;

use super::scanner::{MAX_DEPTH, MAX_STRUCTURE_BYTES, MAX_VALUE_COUNT, MIN_LONG_STRING_BYTES};
use super::token_ids::TokenIdParser;
use super::*;

/// `KVFLEET_FUZZ_CASES` lengthens the fuzz tests.
fn get_fuzz_case_count() -> u64 {
    std::env::var("KVFLEET_FUZZ_CASES").map_or(30_000, |count| count.parse().unwrap())
}

/// Returns frames of one byte, of a few bytes or of several windows.
fn split_frames<'a>(mut bytes: &'a [u8], random: &mut impl Rng) -> Vec<&'a [u8]> {
    let max_bytes = *[1, 20, 400, 4000].choose(random).unwrap();
    let frames = std::iter::from_fn(|| {
        let length = random.random_range(1..=max_bytes).min(bytes.len());
        bytes.split_off(..length).filter(|frame| !frame.is_empty())
    });
    frames.collect()
}

fn scan_frames(frames: &[&[u8]], model: &ModelConfig) -> Result<ScannedBody, ApiError> {
    let mut scanner = BodyScanner::new(model, 0);
    (frames.iter()).try_for_each(|frame| scanner.scan_frame(frame))?;
    Ok(scanner.finish())
}

fn parse_frames(frames: &[&[u8]], api: Api) -> Result<ParsedRequest, ApiError> {
    let config = Config::default();
    parse_request(
        scan_frames(frames, &config.model)?,
        api,
        Operation::Generate,
        &config,
        config.model.context_limit,
    )
}

pub(super) fn parse_input(frames: &[&[u8]], api: Api) -> Result<PromptInput, ApiError> {
    Ok(parse_frames(frames, api)?.into_input(&Config::default())?.1)
}

fn parse_prompt(frames: &[&[u8]]) -> Result<PromptInput, ApiError> {
    parse_input(frames, Api::Completions)
}

pub(crate) fn parse_conversation(body: &Value) -> Conversation {
    match parse_input(&[body.to_string().as_bytes()], Api::Chat).unwrap() {
        PromptInput::Chat(conversation) => conversation,
        input => panic!("expected a conversation, not {input:?}"),
    }
}

fn hash_ids(ids: &[u32]) -> PromptInput {
    let mut token_ids = TokenIds::new(&ModelConfig::default());
    token_ids.append_ids(ids, None);
    PromptInput::TokenIds(token_ids)
}

/// Returns the ids up to the closing bracket.
fn parse_ids(frames: &[&[u8]]) -> Option<Vec<u32>> {
    let (mut parser, mut all_ids) = (TokenIdParser::new("prompt"), Vec::new());
    for frame in frames {
        let (ids, end) = parser.parse(frame).ok()?;
        all_ids.extend(ids);
        if let Some(index) = end {
            assert_eq!(frame[index], b']');
            return Some(all_ids);
        }
    }
    None
}

fn parse_first_value<T: serde::de::DeserializeOwned>(json: &[u8]) -> Option<T> {
    let mut values = serde_json::Deserializer::from_slice(json).into_iter();
    values.next()?.ok()
}

pub(super) fn get_error(api: Api, body: &str) -> ApiError {
    parse_input(&[body.as_bytes()], api).unwrap_err()
}

fn generate_id_list(random: &mut impl Rng) -> String {
    let separators = &[",", ", ", " ,\n\t"][..random.random_range(1..=3)];
    let min_shift = random.random_range(0..32);
    let mut list = String::new();
    for index in 0..random.random_range(1..60) {
        if index > 0 {
            list += separators.choose(random).unwrap();
        }
        list += &(random.random::<u32>() >> random.random_range(min_shift..32)).to_string();
    }
    list
}

fn mutate_bytes(bytes: &mut Vec<u8>, random: &mut impl Rng) {
    for _ in 0..random.random_range(0..3) {
        let index = random.random_range(0..bytes.len());
        let byte = match random.random_bool(0.2) {
            true => random.random(),
            false => *b"0019,, \n-.e/:[]{}\"\\\x0c".choose(random).unwrap(),
        };
        match random.random_range(0..3) {
            0 if bytes.len() > 1 => drop(bytes.remove(index)),
            1 => bytes.insert(index, byte),
            _ => bytes[index] = byte,
        }
    }
}

#[test]
fn fuzzed_id_lists_parse_as_with_serde_json() {
    for seed in 0..get_fuzz_case_count() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut list = generate_id_list(&mut random).into_bytes();
        mutate_bytes(&mut list, &mut random);
        list.push(b']');
        let expected = parse_first_value::<Vec<u32>>(&[b"[", &list[..]].concat());
        let expected = expected.filter(|ids| !ids.is_empty());
        let actual = parse_ids(&split_frames(&list, &mut random));
        assert_eq!(actual, expected, "{}", list.escape_ascii());
    }
}

#[test]
fn fuzzed_bodies_yield_the_top_level_prompt_or_an_error() {
    let neighbours = [
        r#""first":1"#,
        r#""nested":{"prompt":[7]}"#,
        r#""value":"prompt""#,
        r#""quoted\"prompt":[8]"#,
        r#""escapes":["\\",{"f":"\\\"]"}]"#,
    ];
    for seed in 0..get_fuzz_case_count() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let [before, after] = [(); 2].map(|()| neighbours.choose(&mut random).unwrap());
        let key = ["prompt", "prompt", r"pr\u006fmpt"]
            .choose(&mut random)
            .unwrap();
        let (open, close) = [("[", "]"), (" [ ", " ] "), ("[[", "]]")]
            .choose(&mut random)
            .unwrap();
        let (open, list, close) = match random.random_bool(0.7) {
            true => (*open, generate_id_list(&mut random), *close),
            false => ("\"", generate_string_content(&mut random), "\""),
        };
        let mut body = format!(r#"{{{before},"{key}":{open}{list}{close},{after}}}"#).into_bytes();
        mutate_bytes(&mut body, &mut random);

        #[derive(serde::Deserialize)]
        struct Reference {
            prompt: Value,
            #[serde(flatten)]
            _other_fields: Message,
        }
        let expected =
            serde_json::from_slice(&body)
                .ok()
                .and_then(|Reference { prompt, .. }| {
                    let prompt = match serde_json::from_value::<[Value; 1]>(prompt.clone()) {
                        Ok([first]) if !first.is_number() => first,
                        _ => prompt,
                    };
                    match prompt {
                        Value::String(text) => {
                            (!text.is_empty()).then_some(PromptInput::Text(text))
                        }
                        ids => (serde_json::from_value::<Vec<u32>>(ids).ok())
                            .filter(|ids| !ids.is_empty())
                            .map(|ids| hash_ids(&ids)),
                    }
                });
        let actual = parse_prompt(&split_frames(&body, &mut random)).ok();
        assert_eq!(actual, expected, "{}", body.escape_ascii());
    }
}

fn generate_string_content(random: &mut impl Rng) -> String {
    let pieces = [
        "a",
        "word ",
        "twenty bytes of text",
        "é",
        "日本",
        "\\n",
        "\\\\",
        "\\\"",
        "\\/",
        "\\b\\f\\r\\t",
        "\\u00e9",
        "\\u0000",
        "\\uD83D\\ude42",
    ];
    let pieces = &pieces[..random.random_range(3..=pieces.len())];
    let piece_count = random.random_range(1..200);
    (0..piece_count)
        .map(|_| *pieces.choose(random).unwrap())
        .collect()
}

#[test]
fn long_strings_return_to_their_positions() {
    let [a, b, c, d] = ["a\n", "b\"", "c\\", "d"].map(|text| text.repeat(MIN_LONG_STRING_BYTES));
    let documents = json!([{"a": "text", &a: 1, "text": d}]);
    let tools = json!([{"type": "function", "function": {"name": "f", "description": null, "parameters": {"text": c}}}]);
    let messages = json!([
        {"role": "user", "content": a},
        {"role": "user", "content": [{"type": "text", "text": b}, {"type": "text", "text": c}]},
    ]);
    let body = json!({"messages": messages, "tools": tools, "documents": documents, "chat_template_kwargs": {"text": b}});
    assert_eq!(
        parse_prompt(&[json!({"prompt": [d]}).to_string().as_bytes()]),
        Ok(PromptInput::Text(d))
    );
    let conversation = parse_conversation(&body);
    assert_eq!(conversation.messages[0]["content"][0]["text"], a);
    assert_eq!(conversation.messages[1]["content"], messages[1]["content"]);
    for (name, expected) in [
        ("tools", tools),
        ("documents", documents),
        ("text", b.into()),
    ] {
        assert_eq!(conversation.variables[name], expected);
    }
}

#[test]
fn options_are_parsed_before_the_text_is_validated() {
    let frames = [&br#"{"prompt":""#[..], &b"word".repeat(100_000), b"\xff\"}"];
    assert!(parse_frames(&frames, Api::Completions).is_ok());
    assert!(
        parse_prompt(&frames)
            .unwrap_err()
            .message
            .contains("invalid unicode")
    );
}

#[test]
fn id_count_is_limited() {
    for count in [3, 5000] {
        let body = json!({"prompt": vec![7; count]}).to_string();
        let scan_body = |context_limit: usize| {
            let model = ModelConfig {
                context_limit: context_limit as u32,
                ..ModelConfig::default()
            };
            scan_frames(&[body.as_bytes()], &model).map(|body| body.token_ids.unwrap())
        };
        assert_eq!(
            scan_body(count).map(PromptInput::TokenIds),
            Ok(hash_ids(&vec![7; count]))
        );
        assert_eq!(
            scan_body(count - 1).unwrap_err().code,
            "context_length_exceeded"
        );
    }
}

#[test]
fn errors_name_the_field_or_the_limit() {
    let nested = format!(r#"{{"prompt":"a","x":{}}}"#, "[".repeat(1_000_000));
    let wide = format!(
        r#"{{"prompt":"a","x":[{}0]}}"#,
        "0,".repeat(MAX_VALUE_COUNT)
    );
    let long_salt = json!({"prompt": "a", "cache_salt": "é".repeat(1025)}).to_string();
    let long_value = json!({"prompt": "a", "max_tokens": "é".repeat(100_000)}).to_string();
    let late_error = format!(r#"{{"prompt":[{}oops]}}"#, "4000000000, 1,".repeat(50_000));
    let bad_escape = format!(r#"{{"prompt":"{}\x"}}"#, "word".repeat(1000));
    let many_stops = json!({"prompt": "a", "stop": vec!["x"; 33]}).to_string();
    let cases = [
        ("", "JSON object"),
        (&late_error, "`prompt[100000]`"),
        (&bad_escape, "invalid escape"),
        ("[]", "JSON object"),
        (r#"{"prompt":"a""#, "not valid JSON"),
        (r#"{"prompt":"a"} x"#, "not valid JSON"),
        ("{}", "`prompt`"),
        (r#"{"prompt":""}"#, "`prompt` is missing or empty"),
        (r#"{"prompt":[]}"#, "`prompt` is missing or empty"),
        (r#"{"prompt":7}"#, "`prompt` must be"),
        (r#"{"prompt":{}}"#, "`prompt`"),
        (r#"{"prompt":[1,-2]}"#, "`prompt[1]`"),
        (r#"{"prompt":[1,2,4294967296]}"#, "`prompt[2]`"),
        (r#"{"prompt":["a","b"]}"#, "batch of 2"),
        (r#"{"prompt":[[1],[2]]}"#, "batch of 2"),
        (r#"{"prompt":[1],"prompt":[2]}"#, "duplicate field `prompt`"),
        (r#"{"prompt":"a","n":17}"#, "`n` is 17"),
        (r#"{"prompt":"a","stop":[1]}"#, "`stop`"),
        (&many_stops, "at most 32 strings"),
        (r#"{"prompt":"a","temperature":-1}"#, "`temperature` is -1"),
        (r#"{"prompt":"a","top_p":0}"#, "`top_p` is 0"),
        (r#"{"prompt":"a","top_k":-2}"#, "`top_k` is -2"),
        (r#"{"prompt":"a","logit_bias":{"1":5}}"#, "`logit_bias`"),
        (
            r#"{"prompt":"a","allowed_token_ids":[1]}"#,
            "`allowed_token_ids`",
        ),
        (r#"{"prompt":"a","bad_words":["x"]}"#, "`bad_words`"),
        (
            r#"{"prompt":"a","truncate_prompt_tokens":1}"#,
            "`truncate_prompt_tokens`",
        ),
        (
            r#"{"prompt":"a","structured_outputs":{"regex":"x"}}"#,
            "`structured_outputs`",
        ),
        (r#"{"prompt":"a","logprobs":0}"#, "`logprobs`"),
        (
            r#"{"prompt":"a","max_tokens":0,"min_tokens":1}"#,
            "`min_tokens` is 1",
        ),
        (r#"{"prompt":"a","max_tokens":-1}"#, "`max_tokens`"),
        (r#"{"prompt":"a","max_tokens":1048576}"#, "1048576"),
        (r#"{"prompt":"a","min_tokens":17}"#, "`min_tokens` is 17"),
        (
            r#"{"prompt":"a","stream_options":{"include_usage":1}}"#,
            "`stream_options.include_usage`",
        ),
        (r#"{"prompt":"a","model":7}"#, "`model`"),
        (&long_salt, "1025 characters"),
        (&long_value, "`max_tokens`"),
        (&nested, &format!("{MAX_DEPTH} levels")),
        (&wide, &MAX_VALUE_COUNT.to_string()),
    ];
    for (body, expected) in cases {
        let message = get_error(Api::Completions, body).message;
        assert!(
            message.contains(expected) && message.len() < 500,
            "{body:.80}: {message}"
        );
    }
    for (body, expected) in [
        (r#"{"messages":[]}"#, "`messages`"),
        (
            r#"{"messages":[{"role":"user"}],"tools":[7]}"#,
            "`tools[0].function.name`",
        ),
        (
            r#"{"messages":[{"role":"assistant","tool_calls":[7]}]}"#,
            "`messages[0].tool_calls[0]`",
        ),
        (
            r#"{"messages":[{"role":"user"}],"chat_template":"x"}"#,
            "`chat_template`",
        ),
        (
            r#"{"messages":[{"role":"user"}],"functions":[{}]}"#,
            "`functions`",
        ),
        (r#"{"messages":[{"role":"user"},7]}"#, "`messages[1]`"),
        (r#"{"messages":[{"content":"a"}]}"#, "`messages[0].role`"),
        (
            r#"{"messages":[{"role":"user","content":[{"type":"image_url"}]}]}"#,
            "`messages[0].content`",
        ),
    ] {
        let message = get_error(Api::Chat, body).message;
        assert!(message.contains(expected), "{body}: {message}");
    }
}

#[test]
fn structure_limit_counts_whitespace_and_unknown_fields_but_not_the_prompt() {
    let padding = " ".repeat(MAX_STRUCTURE_BYTES);
    for body in [
        padding.repeat(2),
        format!(r#"{{"prompt":{padding}[1]}}"#),
        format!(r#"{{"prompt":"a"}}{padding}"#),
        format!(r#"{{"x":"{padding}","prompt":"a"}}"#),
    ] {
        let error = get_error(Api::Completions, &body);
        assert_eq!(error.code, "body_too_large");
        assert!(error.message.contains(&MAX_STRUCTURE_BYTES.to_string()));
    }
    for body in [
        format!(r#"{{"prompt":"a"}}{}"#, &padding[14..]),
        format!(r#"{{"prompt":"{padding}","max_tokens":1}}"#),
        format!(r#"{{"prompt":[1,{padding}2],"max_tokens":1}}"#),
    ] {
        parse_prompt(&[body.as_bytes()]).unwrap();
    }
}

#[test]
fn unpaired_surrogate_is_named() {
    for length in [0, MIN_LONG_STRING_BYTES] {
        for text in [r"\ud83d", r"\ude00", r"\ud83d\n", r"\ud83d\u0041"] {
            let body = format!(r#"{{"prompt": "{}{text}"}}"#, "a".repeat(length));
            let message = parse_prompt(&[body.as_bytes()]).unwrap_err().message;
            assert!(message.contains("unpaired UTF-16 surrogate"), "{message}");
        }
    }
}

#[test]
fn nulls_and_unknown_fields_leave_the_defaults() {
    let fields = json!({
        "model": null, "max_tokens": null, "stream": null, "stream_options": null,
        "stop": null, "n": 1, "logprobs": false, "cache_salt": null, "priority": null,
        "temperature": 0.7, "unknown": {"a": [1]}, "tool_choice": "auto",
    });
    let build_body = |key: &str, value: Value| {
        let mut body = fields.clone();
        body[key] = value;
        body.to_string().into_bytes()
    };
    let completion = build_body("prompt", json!(["a"]));
    let parts = json!([{"type": "text", "text": "a"}, {"type": "text", "text": "b"}]);
    let chat = build_body("messages", json!([{"role": "user", "content": parts}]));
    assert_eq!(
        parse_prompt(&[&completion]),
        Ok(PromptInput::Text("a".into()))
    );
    for (api, body, max_tokens) in [(Api::Completions, completion, 16), (Api::Chat, chat, 2048)] {
        let expected = kvfleet_protocol::OutputLimits {
            max_tokens,
            min_tokens: 0,
            ignore_eos: false,
        };
        assert_eq!(
            parse_frames(&[&body], api).unwrap().options.get_limits(1),
            expected
        );
    }
}

#[test]
fn a_long_string_in_an_unknown_field_must_be_valid_json() {
    let start = format!(
        r#"{{"prompt":"a","content":"{}"#,
        "a".repeat(MIN_LONG_STRING_BYTES)
    );
    let parse_with = |bytes: &[u8]| parse_prompt(&[start.as_bytes(), bytes, br#""}"#]);
    parse_with(br"\u00e9").unwrap();
    for invalid in [&br"\x"[..], br"\u00g9", b"\n", b"\xff"] {
        assert_eq!(parse_with(invalid).unwrap_err().code, "invalid_json");
    }
}

#[test]
fn escapes_in_a_key_do_not_change_the_scan() {
    let text = json!("a".repeat(MAX_STRUCTURE_BYTES)).to_string();
    let ids = json!(vec![7; MAX_VALUE_COUNT]).to_string();
    for (key, value) in [
        ("prompt", &ids),
        ("prompt", &text),
        ("content", &text),
        ("text", &text),
    ] {
        let scan_bulk = |key: &str| {
            let body = format!(r#"{{"{key}":{value}}}"#);
            let (first, second) = body.as_bytes().split_at(5);
            let body = scan_frames(&[first, second], &ModelConfig::default()).unwrap();
            (body.token_ids, body.strings.literals)
        };
        let escaped_key = String::from_iter(key.bytes().map(|byte| format!(r"\u{byte:04x}")));
        assert!(scan_bulk(&escaped_key) == scan_bulk(key), "{key}");
    }
}

#[test]
fn parsed_request_keeps_the_length_of_its_structure_but_not_a_copy() {
    let body = json!({"messages": [{"role": "user", "name": "a".repeat(100_000)}]}).to_string();
    let request = parse_frames(&[body.as_bytes()], Api::Chat).unwrap();
    assert_eq!(request.body.get_total_bytes(), body.len());
    assert_eq!(request.body.structure.capacity(), 0);
}

#[test]
fn invalid_cache_fields_and_dropped_fields_are_named() {
    let build_messages = |breakpoint: Value| {
        let part = json!({"type": "text", "text": "a", "prompt_cache_breakpoint": breakpoint});
        json!([{"role": "user", "content": [part]}])
    };
    let breakpoint_path = "messages[0].content[0].prompt_cache_breakpoint";
    for (field, value, expected) in [
        ("prompt_cache_retention", json!("in-memory"), "in_memory"),
        ("prompt_cache_retention", json!(1), "prompt_cache_retention"),
        (
            "prompt_cache_options",
            json!("explicit"),
            "prompt_cache_options",
        ),
        (
            "prompt_cache_options",
            json!({"mode": "off"}),
            "options.mode",
        ),
        (
            "prompt_cache_options",
            json!({"mdoe": "explicit"}),
            "options.mdoe",
        ),
        ("prompt_cache_options", json!({"ttl": "1h"}), "options.ttl"),
        ("messages", build_messages(json!(true)), breakpoint_path),
        ("messages", build_messages(json!({})), breakpoint_path),
        (
            "previous_response_id",
            json!("resp_1"),
            "previous_response_id",
        ),
        ("lora_path", json!("adapter"), "lora_path"),
        ("extra_key", json!("user-1"), "extra_key"),
    ] {
        let mut body = json!({"messages": build_messages(Value::Null)});
        body[field] = value;
        let error = get_error(Api::Chat, &body.to_string());
        assert!(
            error.status == 400 && error.message.contains(expected),
            "{error:?}"
        );
    }
}
