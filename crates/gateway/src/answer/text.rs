//! The text of an answer, and the client's conditions for ending it early. The rules are vLLM's.

use std::sync::Arc;

use crate::tokenizer::{DecoderState, PROMPT_CONTEXT_TOKENS, TextOptions, Tokenizer};

/// Which of the client's conditions ended an answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum StopReason {
    String(String),
    TokenId(u32),
}

/// The ends of a stop string. They rule out most matches without a cache miss on the string itself.
struct StopFingerprint {
    first_bytes: PackedBytes,
    /// In reverse order.
    last_bytes: PackedBytes,
}

/// Up to four bytes.
#[derive(Clone, Copy, Default)]
struct PackedBytes {
    value: u32,
    /// Covers the bytes that are present.
    mask: u32,
}

impl PackedBytes {
    fn new<'a>(bytes: impl Iterator<Item = &'a u8>) -> Self {
        let shifts = (0..u32::BITS).step_by(8);
        (shifts.zip(bytes)).fold(Self::default(), |packed, (shift, &byte)| Self {
            value: packed.value | u32::from(byte) << shift,
            mask: packed.mask | 0xff << shift,
        })
    }

    fn starts_with(self, prefix: Self) -> bool {
        self.value & prefix.mask == prefix.value && self.mask >= prefix.mask
    }
}

/// Decodes one answer. The result does not depend on how its tokens are divided among calls, so it
/// is the same for every stream interval and after a migration.
pub(crate) struct AnswerText {
    tokenizer: Arc<Tokenizer>,
    options: Arc<TextOptions>,
    /// One for each of `options.stop_strings`.
    stop_fingerprints: Box<[StopFingerprint]>,
    decoder_state: DecoderState,
    /// Decoded and not yet taken.
    text: String,
    /// The first index from which the rest of `text` is the start of a stop string. New text can only
    /// advance it, so a token's cost does not depend on the length of the stop strings.
    stop_prefix_start: usize,
    /// Follows `text`. See [`TextOptions::waits_for_complete_text`].
    incomplete_text: String,
    token_count: u32,
    /// At least the number of tokens since the start of an incomplete character.
    incomplete_token_count: usize,
    /// The latest `token_count`, with the length of `text`, at which no text was held back.
    continuation_point: (u32, usize),
    stop_reason: Option<StopReason>,
}

impl AnswerText {
    pub fn new(tokenizer: Arc<Tokenizer>, options: Arc<TextOptions>) -> Self {
        let decoder_state = tokenizer.decoder.create_state(&options);
        Self {
            incomplete_token_count: match decoder_state.has_incomplete_character() {
                true => options.last_prompt_ids.len(),
                false => 0,
            },
            stop_fingerprints: Box::from_iter(options.stop_strings.iter().map(|stop| {
                StopFingerprint {
                    first_bytes: PackedBytes::new(stop.as_bytes().iter()),
                    last_bytes: PackedBytes::new(stop.as_bytes().iter().rev()),
                }
            })),
            decoder_state,
            tokenizer,
            options,
            text: String::new(),
            stop_prefix_start: 0,
            incomplete_text: String::new(),
            token_count: 0,
            continuation_point: (0, 0),
            stop_reason: None,
        }
    }

    pub fn get_stop_reason(&self) -> Option<&StopReason> {
        self.stop_reason.as_ref()
    }

    /// Returns the number of `tokens` that belong to the answer. Those after a stop do not.
    pub fn append_tokens(&mut self, tokens: &[u32]) -> usize {
        for (index, &token) in tokens.iter().enumerate() {
            if self.stop_reason.is_some() {
                return index;
            }
            self.stop_reason = self.append_token(token);
            self.advance_stop_prefix();
            self.incomplete_token_count = match self.decoder_state.has_incomplete_character() {
                true => self.incomplete_token_count + 1,
                false => 0,
            };
            if self.is_continuable() {
                self.continuation_point = (self.token_count, self.text.len());
            }
        }
        tokens.len()
    }

    /// Returns whether a request with the tokens so far in its prompt would write the same further text.
    fn is_continuable(&self) -> bool {
        let max_incomplete_count = match self.options.waits_for_complete_text {
            true => 0,
            false => PROMPT_CONTEXT_TOKENS,
        };
        self.incomplete_token_count <= max_incomplete_count
            && !self.decoder_state.has_invalid_run()
            && self.incomplete_text.is_empty()
            && self.stop_prefix_start == self.text.len()
    }

    fn append_token(&mut self, token: u32) -> Option<StopReason> {
        let options = &*self.options;
        self.token_count += 1;
        let can_stop = self.token_count > options.min_tokens;
        let is_stop_token = can_stop && options.stop_token_ids.binary_search(&token).is_ok();
        let old_length = self.text.len();
        if !is_stop_token || options.includes_stop_text {
            let decoder = &self.tokenizer.decoder;
            decoder.append_token(
                &mut self.decoder_state,
                token,
                options.skips_special_tokens,
                &mut self.incomplete_text,
            );
            let is_incomplete = self.decoder_state.has_incomplete_character()
                || self.incomplete_text.ends_with(char::REPLACEMENT_CHARACTER);
            if !(options.waits_for_complete_text && is_incomplete) {
                self.text.push_str(&self.incomplete_text);
                self.incomplete_text.clear();
            }
        }
        if can_stop && !options.stop_strings.is_empty() {
            // The string that ends first wins, and of those the first in the list.
            for end in old_length + 1..=self.text.len() {
                let held_text = &self.text.as_bytes()[self.stop_prefix_start..end];
                let last_bytes = PackedBytes::new(held_text.iter().rev());
                let mut stops = self.stop_fingerprints.iter().zip(&options.stop_strings);
                if let Some((_, stop)) = stops.find(|(fingerprint, stop)| {
                    last_bytes.starts_with(fingerprint.last_bytes)
                        && held_text.ends_with(stop.as_bytes())
                }) {
                    self.text.truncate(
                        end - if options.includes_stop_text {
                            0
                        } else {
                            stop.len()
                        },
                    );
                    self.decoder_state = DecoderState::default();
                    return Some(StopReason::String(stop.clone()));
                }
            }
        }
        is_stop_token.then_some(StopReason::TokenId(token))
    }

    /// Passes the new text to `read_text`. Until `is_last`, it holds back an end that could be the
    /// start of a stop string.
    pub fn take_text(&mut self, is_last: bool, read_text: impl FnOnce(&str)) {
        if is_last && !self.options.waits_for_complete_text {
            (self.tokenizer.decoder).flush_pending(&mut self.decoder_state, &mut self.text);
        }
        let length = if is_last {
            self.text.len()
        } else {
            self.stop_prefix_start
        };
        self.take_prefix(length, read_text);
    }

    /// Like [`Self::take_text`] before the end, but only up to a token after which another request
    /// can continue the answer: it knows no text that is held back here. Returns the number of
    /// tokens after that one.
    pub fn take_continuable_text(&mut self, read_text: impl FnOnce(&str)) -> usize {
        let (token_count, length) = self.continuation_point;
        self.take_prefix(length, read_text);
        (self.token_count - token_count) as usize
    }

    fn take_prefix(&mut self, length: usize, read_text: impl FnOnce(&str)) {
        read_text(&self.text[..length]);
        self.text.drain(..length);
        self.continuation_point.1 = self.continuation_point.1.saturating_sub(length);
        self.stop_prefix_start = self.stop_prefix_start.saturating_sub(length);
    }

    fn advance_stop_prefix(&mut self) {
        let (bytes, stop_strings) = (self.text.as_bytes(), &self.options.stop_strings);
        if stop_strings.is_empty() {
            self.stop_prefix_start = bytes.len();
            return;
        }
        let is_stop_prefix = |&start: &usize| {
            let rest = &bytes[start..];
            let first_bytes = PackedBytes::new(rest.iter());
            (self.stop_fingerprints.iter().zip(stop_strings)).any(|(fingerprint, stop)| {
                fingerprint.first_bytes.starts_with(first_bytes)
                    && stop.len() > rest.len()
                    && stop.as_bytes().starts_with(rest)
            })
        };
        self.stop_prefix_start = (self.stop_prefix_start..bytes.len())
            .find(is_stop_prefix)
            .unwrap_or(bytes.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tokenizer::tests::{BUILT_IN, encode_text};

    /// Returns the text and the number of tokens, which must be the same for every chunk size.
    fn decode_answer(text: &str, options: TextOptions) -> (String, usize) {
        let (tokens, options) = (encode_text(&BUILT_IN, text, 0), Arc::new(options));
        let results = [1, 2, 3, tokens.len()].map(|chunk_size| {
            let mut answer = AnswerText::new(BUILT_IN.clone(), options.clone());
            let (mut text, mut token_count) = (String::new(), 0);
            for chunk in tokens.chunks(chunk_size) {
                token_count += answer.append_tokens(chunk);
                let is_last = answer.get_stop_reason().is_some() || token_count == tokens.len();
                answer.take_text(is_last, |new_text| text += new_text);
            }
            (text, token_count)
        });
        assert!(
            results.iter().all(|result| *result == results[0]),
            "{results:?}"
        );
        results[0].clone()
    }

    fn build_options(stop_strings: &[&str]) -> TextOptions {
        TextOptions {
            stop_strings: stop_strings.iter().map(|&stop| stop.into()).collect(),
            skips_special_tokens: true,
            ..TextOptions::default()
        }
    }

    #[test]
    fn stop_strings_match_across_tokens_and_chunks() {
        let text = "one two one three 🙂🙂 four";
        for (stop_strings, includes_stop_text, min_tokens, expected_text, expected_count) in [
            (&["ne thr"][..], false, 0, "one two o", 4),
            (&["ne thr"], true, 0, "one two one thr", 4),
            (&["two one", "wo"], false, 0, "one t", 2),
            (&["o one", "one"], false, 1, "one tw", 3),
            (&["one"], false, 0, "", 1),
            (&["one"], false, 3, text, 8),
            (&["🙂🙂"], false, 0, "one two one three ", 7),
            (&["four!", "one two three"], false, 0, text, 8),
        ] {
            let options = TextOptions {
                includes_stop_text,
                min_tokens,
                ..build_options(stop_strings)
            };
            assert_eq!(
                decode_answer(text, options),
                (expected_text.into(), expected_count),
                "{stop_strings:?}"
            );
        }
    }

    #[test]
    fn packed_bytes_compare_like_the_first_four_bytes() {
        let texts = Vec::from_iter((0..=5).flat_map(|length| {
            (0..1 << length).map(move |bits: u8| {
                Vec::from_iter((0..length).map(|index| (bits >> index & 1) * 255))
            })
        }));
        for text in &texts {
            for prefix in &texts {
                assert_eq!(
                    PackedBytes::new(text.iter()).starts_with(PackedBytes::new(prefix.iter())),
                    text.starts_with(&prefix[..prefix.len().min(4)])
                );
            }
        }
    }

    #[test]
    fn only_the_held_text_is_searched_for_stop_strings() {
        let stop = format!(" one two{}", "!".repeat(500));
        let mut answer = AnswerText::new(BUILT_IN.clone(), build_options(&[&stop]).into());
        for (word, held_text) in [
            (" one", " one"),
            (" two", " one two"),
            (" one", " one"),
            (" three", ""),
        ] {
            answer.append_tokens(&encode_text(&BUILT_IN, word, 0));
            assert_eq!(&answer.text[answer.stop_prefix_start..], held_text);
        }
    }

    #[test]
    fn stop_string_matches_before_an_incomplete_character() {
        // A space and the first bytes of an emoji.
        let partial_token = encode_text(&BUILT_IN, " 🦀", 0)[0];
        let byte_token = encode_text(&BUILT_IN, "🦀", 0)[0];
        for (mut tokens, stop, expected) in [
            (
                encode_text(&BUILT_IN, "one two", 0),
                "two ",
                "one ".to_owned(),
            ),
            (vec![byte_token; 100], " ", "\u{FFFD}".repeat(100)),
        ] {
            tokens.push(partial_token);
            let mut answer = AnswerText::new(BUILT_IN.clone(), build_options(&[stop]).into());
            assert_eq!(answer.append_tokens(&tokens), tokens.len());
            assert_eq!(
                answer.get_stop_reason(),
                Some(&StopReason::String(stop.into()))
            );
            answer.take_text(true, |text| assert_eq!(text, expected));
        }
    }

    #[test]
    fn stop_token_counts_but_has_text_only_on_request() {
        for (includes_stop_text, min_tokens, expected_text, expected_count) in [
            (false, 0, "a", 2),
            (true, 0, "a b", 2),
            (false, 2, "a b c", 4),
        ] {
            let stop_token_ids = encode_text(&BUILT_IN, " b", 0);
            let options = TextOptions {
                stop_token_ids,
                includes_stop_text,
                min_tokens,
                ..build_options(&[])
            };
            assert_eq!(
                decode_answer("a b c b d", options),
                (expected_text.into(), expected_count)
            );
        }
    }

    #[test]
    fn special_tokens_have_text_only_on_request() {
        let text = "a<|endoftext|>b";
        assert_eq!(decode_answer(text, build_options(&[])).0, "ab");
        assert_eq!(decode_answer(text, TextOptions::default()).0, text);
    }
}
