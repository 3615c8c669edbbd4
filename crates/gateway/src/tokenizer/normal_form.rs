//! Applies a tokenizer's Unicode normal forms with the tables of Python's `tokenizers`, which are those
//! of Unicode 9. The Rust library's later tables reorder or replace the characters added since.

use std::borrow::Cow;
use std::sync::LazyLock;

use regex::Regex;
use tokenizers::Result;
use tokenizers::pipeline::{Normalize, Normalizer};

pub(super) struct PythonNormalizer<'a>(pub &'a Normalizer);

impl Normalize for PythonNormalizer<'_> {
    /// To Unicode 9 a later character is unassigned, so no normal form changes it or combines or reorders
    /// anything across it. For the text between such characters, all later tables agree with Unicode 9.
    fn normalize<'a>(&self, text: &'a str) -> Result<Cow<'a, str>> {
        static LATER_CHARACTERS: LazyLock<Regex> =
            LazyLock::new(|| Regex::new(r"\P{Age=9.0}+").expect("the pattern is valid"));
        let bert_without_accents = match self.0 {
            Normalizer::NFC(_) | Normalizer::NFD(_) | Normalizer::NFKC(_) | Normalizer::NFKD(_) => {
                None
            }
            // It uses NFD only to strip accents.
            Normalizer::Bert(bert) => Some(*bert).map(|mut bert| {
                bert.strip_accents = Some(false);
                bert
            }),
            other => return other.normalize(text),
        };
        if text.is_ascii() || !LATER_CHARACTERS.is_match(text) {
            return self.0.normalize(text);
        }
        let (mut normalized, mut start) = (String::with_capacity(text.len()), 0);
        for characters in LATER_CHARACTERS.find_iter(text) {
            normalized += &self.0.normalize(&text[start..characters.start()])?;
            normalized += &match &bert_without_accents {
                Some(bert) => bert.normalize(characters.as_str())?,
                None => characters.as_str().into(),
            };
            start = characters.end();
        }
        normalized += &self.0.normalize(&text[start..])?;
        Ok(normalized.into())
    }
}
