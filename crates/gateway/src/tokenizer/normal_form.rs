//! Applies a tokenizer's Unicode normal form with the tables of Python's `tokenizers`, which are those
//! of Unicode 9. The Rust library's later tables reorder or replace the characters added since.

use std::sync::LazyLock;

use regex::Regex;
use serde_json::Value;
use unicode_normalization_alignments::UnicodeNormalization;

type Normalize = fn(&str) -> String;

pub(super) struct NormalForm {
    normalize: Normalize,
    /// The added tokens that are found before normalization, so no mark may combine with them.
    raw_tokens: Option<Regex>,
}

impl NormalForm {
    /// Takes the first normalizer out of a `tokenizer.json`, if it is a normal form.
    pub fn extract_from(tokenizer: &mut Value) -> Result<Option<Self>, regex::Error> {
        let is_sequence = tokenizer["normalizer"]["type"] == "Sequence";
        let first_normalizer = match is_sequence {
            true => &tokenizer["normalizer"]["normalizers"][0],
            false => &tokenizer["normalizer"],
        };
        let normalize: Normalize = match first_normalizer["type"].as_str() {
            Some("NFC") => |text| collect_characters(text.nfc()),
            Some("NFD") => |text| collect_characters(text.nfd()),
            Some("NFKC") => |text| collect_characters(text.nfkc()),
            Some("NFKD") => |text| collect_characters(text.nfkd()),
            _ => return Ok(None),
        };
        let mut patterns = Vec::new();
        for token in tokenizer["added_tokens"].as_array().into_iter().flatten() {
            let content = token["content"].as_str().unwrap_or_default();
            if token["normalized"] == false {
                patterns.push(regex::escape(content));
            } else if normalize(content) != content {
                // The library needs the normalizer to match this token.
                return Ok(None);
            }
        }
        // The first alternative wins, and one token may start another.
        patterns.sort_by_key(|pattern| std::cmp::Reverse(pattern.len()));
        match tokenizer["normalizer"]["normalizers"].as_array_mut() {
            Some(normalizers) => drop(normalizers.remove(0)),
            None => tokenizer["normalizer"] = Value::Null,
        }
        let raw_tokens = (!patterns.is_empty()).then(|| Regex::new(&patterns.join("|")));
        Ok(Some(Self {
            normalize,
            raw_tokens: raw_tokens.transpose()?,
        }))
    }

    /// Returns `None` if the library must normalize `text` itself: where the tables agree, and where
    /// the result has an added token that `text` lacks, which must stay ordinary text.
    pub fn normalize_text(&self, text: &str) -> Option<String> {
        static LATER_CHARACTER: LazyLock<Regex> =
            LazyLock::new(|| Regex::new(r"\P{Age=9.0}").expect("the pattern is valid"));
        if text.is_ascii() || !LATER_CHARACTER.is_match(text) {
            return None;
        }
        let (mut normalized, mut start) = (String::with_capacity(text.len()), 0);
        for token in self.find_raw_tokens(text) {
            normalized += &(self.normalize)(&text[start..token.start()]);
            normalized += token.as_str();
            start = token.end();
        }
        normalized += &(self.normalize)(&text[start..]);
        let list_tokens = |text| self.find_raw_tokens(text).map(|token| token.as_str());
        list_tokens(text)
            .eq(list_tokens(&normalized))
            .then_some(normalized)
    }

    fn find_raw_tokens<'a>(&self, text: &'a str) -> impl Iterator<Item = regex::Match<'a>> {
        self.raw_tokens
            .iter()
            .flat_map(|tokens| tokens.find_iter(text))
    }
}

/// The crate pairs each character with its change of alignment.
fn collect_characters(characters: impl Iterator<Item = (char, isize)>) -> String {
    characters.map(|(character, _)| character).collect()
}
