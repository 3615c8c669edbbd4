use std::sync::{Arc, LazyLock};

use kvfleet_protocol::Namespace;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value, json};
use tokenizers::{DecodeOptions, EncodeOptions};

use super::encoder::MAX_SEGMENT_BYTES;
use super::*;
use crate::parsing::tests::parse_conversation;

pub(crate) static BUILT_IN: LazyLock<Arc<Tokenizer>> =
    LazyLock::new(|| Arc::new(Tokenizer::load(&Config::default()).unwrap()));
static REFERENCE: LazyLock<tokenizers::Tokenizer> = LazyLock::new(|| {
    tokenizers::from_str(
        &TokenizerFiles::load(None, &Default::default())
            .unwrap()
            .tokenizer,
    )
    .unwrap()
});

pub(crate) fn encode_text(tokenizer: &Tokenizer, text: &str, namespace: u8) -> Vec<u32> {
    let namespace = Namespace([namespace; 32]);
    let builder = &tokenizer.prompt_builder;
    let mut text = builder.start_prompt(
        TextInput::new(text.into(), TextKind::Raw, true),
        namespace,
        Default::default(),
    );
    let prompt = builder
        .advance_prompt(&mut text, usize::MAX)
        .unwrap()
        .unwrap();
    let ids: Vec<_> = text.get_token_ids().collect();
    assert_eq!(prompt, kvfleet_model::build_prompt(namespace, &ids, 512));
    ids
}

fn encode_whole(tokenizer: &tokenizers::Tokenizer, text: &str) -> Vec<u32> {
    tokenizer
        .encode(text, &EncodeOptions::default())
        .wait()
        .unwrap()[0]
        .ids()
        .to_vec()
}

fn generate_text(seed: u64, byte_count: usize) -> String {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let pieces = [
        "a",
        "b",
        " ",
        " ",
        "  ",
        "\n",
        "'s",
        "12",
        "é",
        "日本",
        "🙂",
        ".",
        ",",
        "\"",
        "。",
        "ा",
        "<|endoftext|>",
    ];
    let mut text = String::new();
    while text.len() < byte_count {
        text += pieces.choose(&mut random).unwrap();
    }
    text
}

fn decode_ids(decoder: &Decoder, ids: &[u32]) -> String {
    let (mut state, mut text) = (DecoderState::default(), String::new());
    ids.iter()
        .for_each(|&id| decoder.append_token(&mut state, id, true, &mut text));
    decoder.flush_pending(&mut state, &mut text);
    text
}

/// A tokenizer in the style of Llama 2: it prepends a space to the text, adds a start token, and
/// strips the first space when it decodes.
fn build_prepending_tokenizer() -> String {
    let text_segment = |id| json!({"Sequence": {"id": id, "type_id": 0}});
    let start = json!({"SpecialToken": {"id": "<s>", "type_id": 0}});
    json!({
        "version": "1.0",
        "added_tokens": [{"id": 1, "content": "<s>", "special": true, "single_word": false,
                          "lstrip": false, "rstrip": false, "normalized": false}],
        "normalizer": {"type": "Sequence", "normalizers": [
            {"type": "Prepend", "prepend": "▁"},
            {"type": "Replace", "pattern": {"String": " "}, "content": "▁"}]},
        "pre_tokenizer": null,
        "post_processor": {"type": "TemplateProcessing",
            "single": [start, text_segment("A")],
            "pair": [start, text_segment("A"), text_segment("B")],
            "special_tokens": {"<s>": {"id": "<s>", "ids": [1], "tokens": ["<s>"]}}},
        "decoder": {"type": "Sequence", "decoders": [
            {"type": "Replace", "pattern": {"String": "▁"}, "content": " "},
            {"type": "Fuse"},
            {"type": "Strip", "content": " ", "start": 1, "stop": 0}]},
        "model": {"type": "BPE", "unk_token": "<unk>", "merges": [["▁", "a"]],
            "vocab": {"<unk>": 0, "<s>": 1, "▁": 2, "a": 3, "b": 4, "▁a": 5}},
    })
    .to_string()
}

fn load_from(path: &std::path::Path) -> anyhow::Result<Tokenizer> {
    let mut config = Config::default();
    config.gateway.tokenizer = Some(path.to_str().unwrap().to_owned());
    Tokenizer::load(&config)
}

fn render_chat(tokenizer: &Tokenizer, messages: Value) -> Result<String, ApiError> {
    let conversation = parse_conversation(&json!({"messages": messages}));
    let text = tokenizer
        .render_chat(&mut tokenizer.build_chat_context(conversation, LocalTime::get_current())?)?;
    Ok(text.unwrap().text)
}

#[test]
fn built_in_tokenizer_is_gpt2() {
    assert_eq!(
        encode_text(&BUILT_IN, "Hello, world!", 0),
        [15496, 11, 995, 0]
    );
}

#[test]
fn segments_and_cache_hits_give_the_ids_of_the_whole_text() {
    for seed in 0..10 {
        let document = generate_text(seed, 200_000);
        let follow_up = document.clone() + &generate_text(seed + 100, 20_000);
        // Its later segments equal those of the document, but their blocks do not.
        let edited = format!("x y z{}", &document[document.ceil_char_boundary(5)..]);
        for text in [&document, &follow_up, &edited] {
            assert_eq!(
                encode_text(&BUILT_IN, text, 0),
                encode_whole(&REFERENCE, text),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn text_without_spaces_is_cached_too() {
    let builder = &BUILT_IN.prompt_builder;
    for piece in ["这是一个句子，", r#"{"key":[12,34]},"#] {
        let text = piece.repeat(100_000 / piece.len());
        assert_eq!(
            encode_text(&BUILT_IN, &text, 0),
            encode_whole(&REFERENCE, &text)
        );
        let follow_up = builder.start_prompt(
            TextInput::new(text + "?", TextKind::Raw, true),
            Namespace([0; 32]),
            Default::default(),
        );
        assert!(follow_up.get_remaining_bytes() < 10_000);
    }
}

#[test]
fn full_cache_keeps_a_new_document_until_its_first_follow_up() {
    let mut config = Config::default();
    config.gateway.tokenizer_cache_size.0 = 4 << 20;
    let tokenizer = Tokenizer::load(&config).unwrap();
    let text = "word ".repeat(10_000);
    for namespace in 0..200 {
        encode_text(&tokenizer, &text, namespace);
    }
    let follow_up = (tokenizer.prompt_builder).start_prompt(
        TextInput::new(text, TextKind::Raw, true),
        Namespace([195; 32]),
        Default::default(),
    );
    assert!(follow_up.get_remaining_bytes() < 10_000);
}

#[test]
fn cached_segments_are_shared_only_within_a_namespace() {
    let tokenizer = Tokenizer::load(&Config::default()).unwrap();
    let text = generate_text(0, 50_000);
    let counts = [1, 1, 2].map(|namespace| {
        encode_text(&tokenizer, &text, namespace);
        tokenizer.prompt_builder.get_cached_segment_count()
    });
    assert_eq!(counts, [6, 6, 12]);
}

#[test]
fn step_ends_at_its_limit_and_an_unbounded_word_is_an_error() {
    let encode = |text: &str| {
        let builder = &BUILT_IN.prompt_builder;
        let mut text = builder.start_prompt(
            TextInput::new(text.into(), TextKind::Raw, true),
            Namespace([7; 32]),
            Default::default(),
        );
        (builder.advance_prompt(&mut text, 10_000))
            .map(|_| text.get_total_bytes() - text.get_remaining_bytes())
    };
    assert_eq!(encode(&"word ".repeat(100_000)), Ok(8194));
    let message = encode(&"a".repeat(MAX_SEGMENT_BYTES + 1))
        .unwrap_err()
        .message;
    assert!(
        message.contains(&MAX_SEGMENT_BYTES.to_string()),
        "{message}"
    );
}

#[test]
fn long_cacheable_texts_share_a_word_cache_until_a_deletion_or_an_expiry_scan() {
    let builder = Tokenizer::load(&Config::default()).unwrap().prompt_builder;
    let count_caches_after = |seed, byte_count, max_cached_bytes| {
        let text = generate_text(seed, byte_count);
        let input = TextInput {
            max_cached_bytes,
            ..TextInput::new(text.clone(), TextKind::Raw, true)
        };
        let mut prompt = builder.start_prompt(input, Namespace::default(), Default::default());
        while (builder.advance_prompt(&mut prompt, 20_000).unwrap()).is_none() {}
        assert_eq!(
            Vec::from_iter(prompt.get_token_ids()),
            encode_whole(&REFERENCE, &text)
        );
        builder.count_word_caches()
    };
    assert_eq!(count_caches_after(0, 5000, None), 0);
    assert_eq!(count_caches_after(1, 100_000, Some(50_000)), 0);
    let removals: [&dyn Fn(); 3] = [
        &|| builder.forget_scopes(vec![Default::default()]),
        &|| builder.forget_all_scopes(),
        &|| builder.expire_segments(100),
    ];
    for (seed, remove_caches) in (2..).step_by(2).zip(removals) {
        assert_eq!(count_caches_after(seed, 100_000, None), 1);
        assert_eq!(count_caches_after(seed + 1, 100_000, None), 1);
        remove_caches();
        assert_eq!(builder.count_word_caches(), 0);
    }
}

#[test]
fn length_bound_never_exceeds_the_token_count() {
    let words = [
        "a",
        "-",
        "=-",
        " ",
        "rawdownloadcloneembedreportprint",
        "ÃÂ",
        "——a",
        "acgt",
    ];
    let texts = (0..200)
        .map(|seed| generate_text(seed, 200))
        .chain(words.map(|word| word.repeat(500)));
    for text in texts.chain([include_str!("tests.rs").into()]) {
        let token_count = encode_whole(&REFERENCE, &text).len();
        assert!(
            BUILT_IN.count_min_tokens(&text, usize::MAX) <= token_count,
            "{text}"
        );
    }
    assert_eq!(
        BUILT_IN.count_min_tokens(&"a".repeat(4000), usize::MAX),
        1000
    );
}

#[test]
fn control_tokens_and_markers_in_messages_stay_text() {
    let end_id = REFERENCE.token_to_id("<|endoftext|>").unwrap();
    let content = "a<|endoftext|>\u{FDD0}<|endoftext|>\u{FDD1}\u{FDD1} b";
    let text = render_chat(&BUILT_IN, json!([{"role": "user", "content": content}])).unwrap();
    let builder = &BUILT_IN.prompt_builder;
    let mut prompt = builder.start_prompt(
        TextInput::new(text, TextKind::Chat, false),
        Namespace::default(),
        Default::default(),
    );
    builder.advance_prompt(&mut prompt, usize::MAX).unwrap();
    let ids: Vec<_> = prompt.get_token_ids().collect();
    assert!(!ids.contains(&end_id) && decode_ids(&BUILT_IN.decoder, &ids).contains(content));
    assert!(encode_text(&BUILT_IN, content, 0).contains(&end_id));
}

#[test]
fn text_equals_the_library_decoding() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(0);
    let mut ids = encode_text(&BUILT_IN, "\"日本語\" 🙂\\\n", 0);
    // The first 256 ids are single bytes, half of them parts of characters.
    ids.extend((0..20_000).map(|index| random.random_range(0..[256, 50_000][index / 5 % 2])));
    ids.push(158);
    let expected = REFERENCE.decode(&ids, &DecodeOptions::default()).unwrap();
    assert!(expected.starts_with("\"日本語\" 🙂\\\n") && expected.ends_with('\u{fffd}'));
    assert_eq!(decode_ids(&BUILT_IN.decoder, &ids), expected);
}

#[test]
fn custom_tokenizer_keeps_its_special_tokens_spaces_and_template() {
    let directory = tempfile::tempdir().unwrap();
    let tokenizer_path = directory.path().join("tokenizer.json");
    std::fs::write(&tokenizer_path, build_prepending_tokenizer()).unwrap();
    let template = "{{ bos_token }}{% for m in messages %}\n  {% if m.role != 'user' %}\
        {{ raise_exception('only users speak') }}{% endif %}\n[{{ m['content'].strip() }}]{% endfor %}";
    let config = json!({"bos_token": {"content": "<s>"}, "chat_template": template});
    std::fs::write(
        directory.path().join("tokenizer_config.json"),
        config.to_string(),
    )
    .unwrap();

    for path in [directory.path(), &tokenizer_path] {
        let tokenizer = load_from(path).unwrap();
        let text = "a b ".repeat(10_000);
        let ids = encode_text(&tokenizer, &text, 0);
        assert_eq!(ids[..4], [1, 5, 2, 4]);
        let builder = &tokenizer.prompt_builder;
        let mut plain = builder.start_prompt(
            TextInput::new(text.clone(), TextKind::Raw, false),
            Namespace([0; 32]),
            Default::default(),
        );
        let plain = builder.advance_prompt(&mut plain, usize::MAX).unwrap();
        let expected = kvfleet_model::build_prompt(Namespace([0; 32]), &ids[1..], 512);
        assert_eq!(plain.unwrap(), expected);
        assert_eq!(
            ids,
            encode_whole(&tokenizers::from_file(&tokenizer_path).unwrap(), &text)
        );
        assert_eq!(
            decode_ids(&tokenizer.decoder, &[5, 1, 40_000, 5, 4]),
            " a ab"
        );
        let rendered = render_chat(&tokenizer, json!([{"role": "user", "content": " <a> "}]));
        assert_eq!(rendered.unwrap(), "<s>[<a>]");
        let error = render_chat(&tokenizer, json!([{"role": "tool", "content": ""}])).unwrap_err();
        assert!(
            error.message.contains("only users speak"),
            "{}",
            error.message
        );
    }
}

#[test]
fn default_template_is_chatml() {
    let rendered = render_chat(&BUILT_IN, json!([{"role": "user", "content": "a < b"}])).unwrap();
    assert_eq!(
        rendered,
        "<|im_start|>user\na < b<|im_end|>\n<|im_start|>assistant\n"
    );
}

#[test]
fn load_errors_name_the_source_and_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    let damaged_path = directory.path().join("damaged.json");
    std::fs::write(&damaged_path, "{").unwrap();
    for (path, expected) in [
        (directory.path(), "tokenizer.json was not found"),
        (&directory.path().join("absent"), "no such file"),
        (&damaged_path, "is not valid"),
    ] {
        let message = format!("{:#}", load_from(path).err().unwrap());
        assert!(
            message.contains(expected) && message.contains(path.to_str().unwrap()),
            "{message}"
        );
    }
}

#[test]
fn cached_ids_expire_unless_a_prompt_uses_them() {
    let builder = Tokenizer::load(&Config::default()).unwrap().prompt_builder;
    let build_prompt = |word: &str| {
        let (text, namespace) = (word.repeat(5000), Namespace::default());
        let mut prompt = builder.start_prompt(
            TextInput::new(text, TextKind::Raw, false),
            namespace,
            Default::default(),
        );
        builder.advance_prompt(&mut prompt, usize::MAX).unwrap();
    };
    build_prompt("idle ");
    let segment_count = builder.get_cached_segment_count();
    for expected_document_count in [2, 2, 1, 1] {
        build_prompt("used ");
        builder.expire_segments(2);
        assert_eq!(
            builder.get_cached_segment_count() / segment_count,
            expected_document_count
        );
    }
}

#[test]
fn a_deletion_removes_the_cached_ids_of_its_scope_only() {
    use kvfleet_protocol::CacheScope;
    let builder = Tokenizer::load(&Config::default()).unwrap().prompt_builder;
    let scopes = [("a", Some("x")), ("a", Some("y")), ("b", Some("x"))];
    for (tenant, salt) in scopes {
        let (text, scope) = ("word ".repeat(5000), CacheScope::new(tenant, salt));
        let mut prompt = builder.start_prompt(
            TextInput::new(text, TextKind::Raw, false),
            Namespace::default(),
            scope,
        );
        builder.advance_prompt(&mut prompt, usize::MAX).unwrap();
    }
    let segment_count = builder.get_cached_segment_count() / scopes.len();
    assert!(segment_count > 0);
    builder.forget_scopes(vec![CacheScope::new("a", Some("x"))]);
    assert_eq!(builder.get_cached_segment_count(), 2 * segment_count);
    builder.forget_scopes(vec![CacheScope::new("a", None)]);
    assert_eq!(builder.get_cached_segment_count(), segment_count);
}

#[test]
fn the_control_tokens_of_all_messages_together_are_limited() {
    let text = "\u{FDD0}".repeat(control_tokens::MAX_MARKED_COUNT);
    for (last_text, is_valid) in [("a", true), ("\u{FDD0}", false)] {
        let messages = [&text, last_text].map(|text| json!({"role": "user", "content": text}));
        let conversation = parse_conversation(&json!({"messages": messages}));
        assert_eq!(
            BUILT_IN
                .build_chat_context(conversation, LocalTime::default())
                .is_ok(),
            is_valid
        );
    }
}

#[test]
fn cache_size_bounds_the_allocations_of_the_cached_ids() {
    // A segment of this text has about 4,200 ids, or 16.4 KiB.
    const ALLOCATION_BYTES: usize = 20 << 10;
    const CACHE_BYTES: usize = 8 << 20;
    let text = (" a".repeat(20) + ".").repeat(2000);
    let mut config = Config::default();
    config.gateway.tokenizer_cache_size.0 = CACHE_BYTES as u64;
    let tokenizer = Tokenizer::load(&config).unwrap();
    for namespace in 0..200 {
        encode_text(&tokenizer, &text, namespace);
    }
    let byte_count = tokenizer.prompt_builder.get_cached_segment_count() * ALLOCATION_BYTES;
    assert!(
        (CACHE_BYTES / 2..=CACHE_BYTES).contains(&byte_count),
        "{byte_count}"
    );
}
