//! Parses a JSON array of token ids, the bulk of most bodies. See `journal/request-parsing.md`.

use kvfleet_model::{EngineKind, ModelConfig, PrefixHasher};

use super::masks::{WINDOW_BYTES, find_bytes};
use crate::error::ApiError;
use crate::tokenizer::{Decoder, PROMPT_CONTEXT_TOKENS};

/// The longest element that the fast path converts.
const WORD_BYTES: usize = 8;

/// A prompt of token ids, hashed as it arrives.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct TokenIds {
    pub hasher: PrefixHasher,
    /// Empty unless `keeps_ids`. The simulated engine needs only the hashes.
    pub ids: Vec<u32>,
    pub(super) keeps_ids: bool,
    /// The ids that can hold an incomplete character at the end.
    pub(super) last_ids: Vec<u32>,
}

impl TokenIds {
    pub(super) fn new(model: &ModelConfig) -> Self {
        Self {
            hasher: PrefixHasher::new(model.block_tokens),
            ids: Vec::new(),
            keeps_ids: model.engine != EngineKind::Simulated,
            last_ids: Vec::new(),
        }
    }

    /// Converts ids that were scanned for another model. If they were not kept, the two scan alike.
    pub fn adapt_to_model(&mut self, model: &ModelConfig, decoder: &Decoder) {
        if !self.keeps_ids {
            return;
        }
        if self.hasher.get_block_tokens() != model.block_tokens {
            self.hasher = PrefixHasher::new(model.block_tokens);
            self.hasher.append_tokens(&self.ids);
        }
        self.last_ids = decoder.select_context(self.ids.iter().copied());
    }

    /// Without `decoder`, every id counts as an ordinary token.
    pub(super) fn append_ids(&mut self, ids: &[u32], decoder: Option<&Decoder>) {
        self.hasher.append_tokens(ids);
        let excess_count = (self.last_ids.len() + ids.len()).saturating_sub(PROMPT_CONTEXT_TOKENS);
        let candidates = self.last_ids.iter().chain(ids).copied();
        self.last_ids = match decoder {
            Some(decoder) => decoder.select_context(candidates),
            None => candidates.skip(excess_count).collect(),
        };
        if self.keeps_ids {
            self.ids.extend_from_slice(ids);
        }
    }
}

/// The part of an element that was read so far.
#[derive(Clone, Copy, PartialEq)]
enum Element {
    /// Nothing but whitespace.
    Empty,
    Digits(u32),
    /// A number and whitespace.
    Complete(u32),
}

/// Parses the text after the opening bracket of a non-empty array.
pub(super) struct TokenIdParser {
    /// The key of the array, for error messages.
    key: &'static str,
    element: Element,
    /// The ids of the current call.
    ids: Vec<u32>,
    earlier_id_count: usize,
}

impl TokenIdParser {
    pub fn new(key: &'static str) -> Self {
        Self {
            key,
            element: Element::Empty,
            ids: Vec::new(),
            earlier_id_count: 0,
        }
    }

    /// Returns the ids that end in `input`, and the index of the closing bracket if it is there.
    pub fn parse(&mut self, input: &[u8]) -> Result<(&[u32], Option<usize>), ApiError> {
        self.earlier_id_count += self.ids.len();
        self.ids.clear();
        let mut index = 0;
        while index < input.len() {
            if self.element == Element::Empty {
                index += parse_windows(&input[index..], &mut self.ids);
            }
            // After the rest of a split element, the fast path is tried at once. Where it has just
            // failed, it would most likely fail again.
            let resume_index = match self.element {
                Element::Empty => index + WINDOW_BYTES,
                _ => index,
            };
            while let Some(&byte) = input.get(index) {
                self.parse_byte(byte).ok_or_else(|| self.reject_element())?;
                if byte == b']' {
                    return Ok((&self.ids, Some(index)));
                }
                index += 1;
                if byte == b',' && index > resume_index {
                    break;
                }
            }
        }
        Ok((&self.ids, None))
    }

    #[inline(always)]
    fn parse_byte(&mut self, byte: u8) -> Option<()> {
        self.element = match (byte, self.element) {
            (b'0'..=b'9', Element::Digits(id @ 1..)) => {
                Element::Digits(id.checked_mul(10)?.checked_add((byte - b'0').into())?)
            }
            (b'0'..=b'9', Element::Empty) => Element::Digits((byte - b'0').into()),
            (b',' | b']', Element::Digits(id) | Element::Complete(id)) => {
                self.ids.push(id);
                Element::Empty
            }
            (_, Element::Digits(id)) if is_json_whitespace(byte) => Element::Complete(id),
            (_, element) if is_json_whitespace(byte) => element,
            _ => return None,
        };
        Some(())
    }

    fn reject_element(&self) -> ApiError {
        ApiError::reject_value(format!(
            "`{}[{}]` must be a token id, an integer from 0 to {}",
            self.key,
            self.earlier_id_count + self.ids.len(),
            u32::MAX
        ))
    }
}

/// The bytes of a window that starts with an element, one bit for each.
struct IdMasks {
    commas: u64,
    digits: u64,
    spaces: u64,
    zeros: u64,
}

impl IdMasks {
    /// Returns the length of the elements up to the last of `commas`, or `None` unless each is an
    /// optional space and digits, in `WORD_BYTES`.
    #[inline(always)]
    fn measure_elements(&self) -> Option<usize> {
        let Self { commas, digits, .. } = *self;
        let leading_spaces = self.spaces & (commas << 1 | 1);
        let leading_zeros = self.zeros & !(digits << 1) & digits >> 1;
        let long_runs = [1, 2, 4, 1]
            .iter()
            .fold(!commas, |runs, shift| runs & runs >> shift);
        let violations =
            !(commas & digits << 1 | digits | leading_spaces) | leading_zeros | long_runs;
        let last_comma = commas.checked_ilog2()?;
        (violations.trailing_zeros() > last_comma).then_some(last_comma as usize + 1)
    }
}

/// Appends the elements at the start of `input` that take the fast path, and returns their length.
fn parse_windows(input: &[u8], ids: &mut Vec<u32>) -> usize {
    let mut index = 0;
    while let Some(window) = input[index..].first_chunk()
        && let Some(byte_count) = parse_window(window, ids)
    {
        index += byte_count;
    }
    index
}

#[inline(always)]
fn parse_window(window: &[u8; WINDOW_BYTES + WORD_BYTES], ids: &mut Vec<u32>) -> Option<usize> {
    let mut commas = find_bytes(window, b','..=b',');
    let masks = IdMasks {
        commas,
        digits: find_bytes(window, b'0'..=b'9'),
        spaces: find_bytes(window, b' '..=b' '),
        zeros: find_bytes(window, b'0'..=b'0'),
    };
    let byte_count = masks.measure_elements()?;
    let mut start = 0;
    ids.extend((0..commas.count_ones()).map(|_| {
        let end = commas.trailing_zeros() as usize;
        commas &= commas - 1;
        let word = window[start % WINDOW_BYTES..]
            .first_chunk()
            .expect("a word follows the window");
        // The shift drops the bytes after the element and pads it with zeros.
        let word = u64::from_le_bytes(*word) << (8 * (WORD_BYTES + start - end));
        start = end + 1;
        convert_digits(word)
    }));
    Some(byte_count)
}

/// Converts 8 ASCII digits, the first in the lowest byte. A space counts as a zero.
#[inline(always)]
fn convert_digits(word: u64) -> u32 {
    let digits = word & 0x0F0F_0F0F_0F0F_0F0F;
    let pairs = (digits.wrapping_mul(10 << 8 | 1) >> 8) & 0x00FF_00FF_00FF_00FF;
    let quads = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_FFFF_0000_FFFF;
    (quads.wrapping_mul(10_000 << 32 | 1) >> 32) as u32
}

pub(super) fn is_json_whitespace(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t' | b'\n' | b'\r')
}
