//! The text of arbitrary ids against the `tokenizers` library, for each kind of decoder.

use std::sync::Arc;

use kvfleet_config::Config;
use kvfleet_model::EngineKind;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value, json};
use tokenizers::DecodeOptions;

use super::{PROMPT_CONTEXT_TOKENS, Tokenizer, TokenizerFiles};
use crate::answer::AnswerText;
use crate::preparation::run_steps_while;
use crate::tokenizer::TextOptions;

mod sequences;

const CHARACTERS: [&str; 7] = ["A", "\n", "é", "日", "\u{FFFD}", "😨", "🦀"];
const CASE_COUNT: u64 = 300;

struct Fixture {
    tokenizer: Arc<Tokenizer>,
    reference: tokenizers::Tokenizer,
    /// The id of `a`, which starts every prompt.
    first_id: u32,
    /// Each is whole characters.
    pieces: Vec<Vec<u32>>,
}

impl Fixture {
    fn new(files: &TokenizerFiles, list_pieces: impl Fn(&Tokenizer) -> Vec<Vec<u32>>) -> Self {
        let tokenizer =
            Tokenizer::from_files(files, &Config::default(), Default::default()).unwrap();
        let reference = tokenizers::from_str(&files.tokenizer).unwrap();
        Self {
            pieces: list_pieces(&tokenizer),
            first_id: reference.token_to_id("a").unwrap(),
            tokenizer: tokenizer.into(),
            reference,
        }
    }

    fn generate_ids(&self, random: &mut impl Rng) -> Vec<u32> {
        let pieces = (0..8).flat_map(|_| self.pieces.choose(random).unwrap());
        [self.first_id].into_iter().chain(pieces.copied()).collect()
    }

    /// Returns the text of the answer `ids[split..]` to the prompt `ids[..split]`.
    fn decode_answer(&self, engine: EngineKind, ids: &[u32], split: usize) -> String {
        self.decode_after_prompt(engine, json!(ids[..split]), &ids[split..])
    }

    fn decode_after_prompt(&self, engine: EngineKind, prompt: Value, ids: &[u32]) -> String {
        let mut config = Config::default();
        config.model.engine = engine;
        config.model.vocab_size = u32::MAX;
        let step = run_steps_while(&config, &self.tokenizer, &json!({"prompt": prompt}), |_| {
            true
        });
        let request = step.unwrap().break_value().unwrap();
        let mut answer = AnswerText::new(self.tokenizer.clone(), request.options.text.clone());
        let mut text = String::new();
        for index in 0..ids.len() {
            answer.append_tokens(&ids[index..=index]);
            answer.take_text(index + 1 == ids.len(), |new_text| text += new_text);
        }
        text
    }

    fn decode_reference(&self, ids: &[u32]) -> String {
        (self.reference.decode(ids, &DecodeOptions::default())).unwrap()
    }
}

fn create_byte_level_fixture() -> Fixture {
    Fixture::new(
        &TokenizerFiles::load(None, &Default::default()).unwrap(),
        |tokenizer| {
            let texts = CHARACTERS
                .into_iter()
                .chain([" 🦀", " word", "日本語", "<|endoftext|>"]);
            (texts.map(|text| super::tests::encode_text(tokenizer, text, 0))).collect()
        },
    )
}

/// As in Llama 2, the byte tokens follow one special token, and precede the words.
fn create_fixture(decoder: Value, words: &[&str]) -> Fixture {
    let has_byte_fallback = decoder.to_string().contains("ByteFallback");
    let byte_tokens = (0..256)
        .filter(|_| has_byte_fallback)
        .map(|byte| format!("<0x{byte:02X}>"));
    let mut tokens = Vec::from_iter(["<s>".to_owned()].into_iter().chain(byte_tokens));
    let first_word_id = tokens.len() as u32;
    tokens.extend(["a"].iter().chain(words).map(|&word| word.to_owned()));
    let tokenizer = json!({
        "version": "1.0",
        "added_tokens": [{"id": 0, "content": "<s>", "special": true, "single_word": false,
                          "lstrip": false, "rstrip": false, "normalized": false}],
        "decoder": decoder,
        "model": {"type": "BPE", "byte_fallback": has_byte_fallback, "merges": [],
                  "vocab": Value::from_iter(tokens.iter().zip(0..))},
    })
    .to_string();
    let files = TokenizerFiles {
        tokenizer,
        ..Default::default()
    };
    Fixture::new(&files, |_| {
        let characters = (CHARACTERS.iter().filter(|_| has_byte_fallback))
            .map(|text| text.bytes().map(|byte| u32::from(byte) + 1).collect());
        let ids = (first_word_id..tokens.len() as u32).chain([0]);
        ids.map(|id| vec![id]).chain(characters).collect()
    })
}

fn create_byte_fallback_fixture() -> Fixture {
    let decoder = json!({"type": "Sequence", "decoders": [
        {"type": "Replace", "pattern": {"String": "▁"}, "content": " "},
        {"type": "ByteFallback"},
        {"type": "Fuse"},
        {"type": "Strip", "content": " ", "start": 1, "stop": 0}]});
    create_fixture(decoder, &["▁", "▁b", "本", "\u{FFFD}"])
}

fn create_fixtures() -> [Fixture; 6] {
    [
        create_byte_fallback_fixture(),
        create_byte_level_fixture(),
        create_fixture(
            json!({"type": "Metaspace", "replacement": "▁", "prepend_scheme": "first"}),
            &["▁", "▁b", "本"],
        ),
        create_fixture(
            json!({"type": "WordPiece", "prefix": "##", "cleanup": true}),
            &["##b", ".", "n't", "本"],
        ),
        create_fixture(
            json!({"type": "BPEDecoder", "suffix": "</w>"}),
            &["b</w>", "本"],
        ),
        create_fixture(Value::Null, &["b", "本"]),
    ]
}

#[test]
fn an_answer_has_the_rest_of_the_text_wherever_its_prompt_ends() {
    for fixture in create_fixtures() {
        for seed in 0..CASE_COUNT {
            let ids = fixture.generate_ids(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
            let text = fixture.decode_reference(&ids);
            let mut prompt_bytes = 0;
            for split in 1..ids.len() {
                let prompt_text = fixture.decode_reference(&ids[..split]);
                let is_whole = (split == 1
                    || fixture
                        .pieces
                        .iter()
                        .any(|piece| ids[..split].ends_with(piece)))
                    && text.starts_with(&prompt_text);
                prompt_bytes = prompt_bytes.max(match is_whole {
                    true => prompt_text.len(),
                    false => prompt_text.trim_end_matches('\u{FFFD}').len(),
                });
                let actual = fixture.decode_answer(EngineKind::Simulated, &ids, split);
                assert_eq!(actual, text[prompt_bytes..], "{ids:?} at {split}");
            }
        }
    }
}

#[test]
fn a_real_engines_answer_has_the_text_of_a_decode_stream_wherever_it_ends() {
    for fixture in create_fixtures().into_iter().rev() {
        for seed in 0..CASE_COUNT {
            let ids = fixture.generate_ids(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
            let mut stream =
                (fixture.reference).decode_stream(ids[..1].into(), DecodeOptions::default());
            let mut expected = String::new();
            for index in 1..ids.len() {
                expected.extend(stream.step(&ids[index..=index]).unwrap());
                let actual = fixture.decode_answer(EngineKind::Vllm, &ids[..=index], 1);
                assert_eq!(actual, expected, "{:?}", &ids[..=index]);
            }
        }
    }
}

#[test]
fn each_byte_of_an_invalid_fallback_run_is_one_replacement_character() {
    let fixture = create_byte_fallback_fixture();
    for bytes in [&b"\x80"[..], b"\xF0\x9F\x98", b"\xF0\x9FA", b"\xFF\xC3\xA9"] {
        let mut ids = vec![fixture.first_id];
        ids.extend(bytes.iter().map(|&byte| u32::from(byte) + 1));
        ids.extend_from_within(..);
        let actual = fixture.decode_answer(EngineKind::Simulated, &ids, 1);
        assert_eq!(actual, fixture.decode_reference(&ids)[1..]);
    }
}

#[test]
fn a_continuation_keeps_the_replacement_of_an_invalid_sequence() {
    let fixture = create_byte_fallback_fixture();
    let ids = [fixture.first_id, 0xF0 + 1, fixture.first_id];
    let [whole, continued] =
        [1, 2].map(|split| fixture.decode_answer(EngineKind::Simulated, &ids, split));
    assert_eq!(whole, continued, "the continuation differs");
}

#[test]
fn a_real_engines_stream_holds_back_the_ids_of_an_incomplete_character() {
    let fixture = create_byte_fallback_fixture();
    let options = TextOptions {
        waits_for_complete_text: true,
        ..TextOptions::default()
    };
    let mut answer = AnswerText::new(fixture.tokenizer, options.into());
    answer.append_tokens(&[fixture.first_id, 0xF0 + 1]);
    assert_eq!(
        answer.take_continuable_text(|text| assert_eq!(text, "a")),
        1
    );
}

#[test]
fn an_answer_to_only_special_tokens_has_no_leading_space() {
    let fixture = create_byte_fallback_fixture();
    let word_id = fixture.reference.token_to_id("▁b").unwrap();
    let actual = fixture.decode_answer(EngineKind::Vllm, &[0, word_id, word_id], 1);
    assert_eq!(actual, "b b");
    let actual = fixture.decode_after_prompt(EngineKind::Vllm, json!("<s>"), &[word_id]);
    assert_eq!(actual, "b");
    for (first_id, expected) in [(0, "b"), (word_id, " b")] {
        let ids = [&[first_id][..], &[0; 20], &[word_id]].concat();
        assert_eq!(fixture.decode_answer(EngineKind::Vllm, &ids, 21), expected);
    }
}

#[test]
fn an_answer_to_only_special_tokens_loses_one_leading_space_byte() {
    let fixture = create_byte_fallback_fixture();
    let space_id = fixture.reference.token_to_id("<0x20>").unwrap();
    let ids = [0, space_id, space_id, fixture.first_id];
    for engine in [EngineKind::Simulated, EngineKind::Vllm] {
        for split in [1, 2] {
            let actual = fixture.decode_answer(engine, &ids, split);
            assert_eq!(actual, fixture.decode_reference(&ids));
        }
    }
}

#[test]
fn an_answer_to_special_tokens_with_text_keeps_its_leading_space() {
    let fixture = create_byte_fallback_fixture();
    let options = TextOptions {
        skips_special_tokens: false,
        last_prompt_ids: vec![0],
        ..TextOptions::default()
    };
    let mut answer = AnswerText::new(fixture.tokenizer, options.into());
    answer.append_tokens(&[fixture.reference.token_to_id("▁b").unwrap()]);
    answer.take_text(true, |text| assert_eq!(text, " b"));
}

#[test]
fn arbitrary_bytes_continue_to_the_same_text_after_every_chunk() {
    for fixture in [create_byte_fallback_fixture(), create_byte_level_fixture()] {
        let vocabulary = fixture.pieces.concat();
        for seed in 0..10 * CASE_COUNT {
            let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
            // An id that the tokenizer lacks lengthens an incomplete character.
            let unknown_share = *[0.0, 0.8].choose(random).unwrap();
            let mut ids = vec![fixture.first_id];
            ids.extend((0..24).map(|_| match random.random_bool(unknown_share) {
                true => u32::MAX,
                false => *vocabulary.choose(random).unwrap(),
            }));
            let (skips_special_tokens, waits_for_complete_text) = random.random();
            let start_answer = |split: usize| {
                let options = TextOptions {
                    skips_special_tokens,
                    waits_for_complete_text,
                    last_prompt_ids: ids[split.saturating_sub(PROMPT_CONTEXT_TOKENS)..split].into(),
                    ..TextOptions::default()
                };
                AnswerText::new(fixture.tokenizer.clone(), options.into())
            };
            let continue_text = |split: usize, mut text: String| {
                let mut answer = start_answer(split);
                answer.append_tokens(&ids[split..]);
                answer.take_text(true, |new_text| text += new_text);
                text
            };
            let expected = continue_text(1, String::new());
            let (mut answer, mut text) = (start_answer(1), String::new());
            for end in 2..ids.len() {
                answer.append_tokens(&ids[end - 1..end]);
                let split = end - answer.take_continuable_text(|new_text| text += new_text);
                assert_eq!(
                    continue_text(split, text.clone()),
                    expected,
                    "seed {seed} at {split}"
                );
            }
        }
    }
}

#[test]
fn a_continuation_after_many_ids_without_text_has_the_same_text() {
    const UNKNOWN_ID: u32 = 1_000_000;
    let fixture = create_byte_fallback_fixture();
    let word_id = fixture.reference.token_to_id("▁b").unwrap();
    for engine in [EngineKind::Simulated, EngineKind::Vllm] {
        for (first_id, last_id, expected) in [
            (0, word_id, "b"),
            (word_id, word_id, " b"),
            (0xC3 + 1, 0xA9 + 1, "é"),
        ] {
            for (id, count) in [(0, 7), (0, 8), (UNKNOWN_ID, 8), (UNKNOWN_ID, 20_000)] {
                let ids = [vec![first_id], vec![id; count], vec![last_id]].concat();
                let actual = fixture.decode_answer(engine, &ids, count + 1);
                assert_eq!(actual, expected, "{engine:?} after {count} times {id}");
            }
        }
        assert_eq!(
            fixture.decode_after_prompt(engine, json!("<s>"), &[word_id]),
            "b"
        );
    }
}
