use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value, json};
use tokenizers::EncodeOptions;

use super::*;
use crate::parsing::get_fuzz_case_count;
use crate::tokenizer::files::TokenizerFiles;

/// Returns runs of random characters, whole tokens and added tokens.
fn generate_text(tokenizer: &Tokenizer, random: &mut impl Rng) -> String {
    let alphabets = [
        'a'..='z',
        'a'..='b',
        'A'..='Z',
        '0'..='9',
        '\0'..='~',
        ' '..=' ',
        '='..='=',
        'à'..='ӿ',
        'ぁ'..='ヿ',
        '一'..='龥',
        '🌀'..='🙏',
        '\0'..=char::MAX,
    ];
    let mut text = String::new();
    for _ in 0..*[1, 10, 400].choose(random).unwrap() {
        if random.random_bool(0.5) {
            let id = random.random_range(0..tokenizer.get_vocab_size(true) as u32);
            text += &tokenizer.decode(&[id], &Default::default()).unwrap();
        } else {
            let alphabet = alphabets.choose(random).unwrap();
            let max_length = *[3, 16, 70].choose(random).unwrap();
            for _ in 0..random.random_range(1..=max_length) {
                text.push(random.random_range(alphabet.clone()));
            }
        }
        text += ["", "", " ", " ", "\n", "'s", "<|endoftext|>"]
            .choose(random)
            .unwrap();
    }
    text
}

/// `KVFLEET_FUZZ_TOKENIZER` names another byte-level tokenizer to check.
fn assert_ids_equal_the_library(edit_definition: impl Fn(&mut Value)) {
    let source = std::env::var("KVFLEET_FUZZ_TOKENIZER").ok();
    let files = TokenizerFiles::load(source.as_deref()).unwrap();
    let mut definition = serde_json::from_str(&files.tokenizer).unwrap();
    edit_definition(&mut definition);
    let tokenizer = tokenizers::from_str(&definition.to_string()).unwrap();
    let encoder = BytePairEncoder::new(&tokenizer).unwrap();
    for seed in 0..get_fuzz_case_count() / 50 {
        let text = generate_text(&tokenizer, &mut Xoshiro256PlusPlus::seed_from_u64(seed));
        let expected = tokenizer.encode(text.as_str(), &EncodeOptions::no_specials());
        let actual = encoder.encode_text(&text).unwrap();
        assert_eq!(actual, expected.wait().unwrap()[0].ids(), "{text:?}");
    }
}

#[test]
fn fuzzed_text_has_the_ids_of_the_library() {
    assert_ids_equal_the_library(|_| ());
}

#[test]
fn fuzzed_text_has_the_ids_of_the_library_with_a_normalizer_and_ignored_merges() {
    assert_ids_equal_the_library(|definition| {
        definition["normalizer"] = json!({"type": "NFC"});
        let model = &mut definition["model"];
        model["ignore_merges"] = true.into();
        // Merging no longer reaches the later tokens.
        model["merges"].as_array_mut().unwrap().truncate(10_000);
    });
}

#[test]
fn fuzzed_text_has_the_ids_of_the_library_with_missing_bytes_and_no_word_splitting() {
    assert_ids_equal_the_library(|definition| {
        definition["pre_tokenizer"] =
            json!({"type": "ByteLevel", "add_prefix_space": false, "use_regex": false});
        let vocabulary = definition["model"]["vocab"].as_object_mut().unwrap();
        // The bytes 1 to 4.
        vocabulary.retain(|token, _| !token.contains(['ā', 'Ă', 'ă', 'Ą']));
    });
}
