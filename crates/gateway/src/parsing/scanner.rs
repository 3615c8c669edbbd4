//! The first pass over a body, made frame by frame while the bytes are in the CPU's cache. It
//! hashes token ids, sets documents aside, and keeps the rest for `serde_json`. It bounds the
//! nesting, value count and size of that rest, and with them the memory and time of parsing it.
//! See `journal/request-parsing.md`.

use std::borrow::Cow;
use std::mem::{replace, take};

use kvfleet_model::{EngineKind, ModelConfig};
use serde::Deserialize;

use super::bulk::BulkStrings;
use super::token_ids::{TokenIdParser, TokenIds, is_json_whitespace};
use crate::error::ApiError;
use crate::tokenizer::Decoder;

pub(super) const MAX_DEPTH: usize = 64;
/// Token ids in `prompt` do not count.
pub(super) const MAX_VALUE_COUNT: usize = 100_000;
/// The limit on a body without its bulk. This part is parsed before the prompt's length can be
/// estimated, so a larger one would miss the admission window even on an idle gateway.
pub(super) const MAX_STRUCTURE_BYTES: usize = 8 << 20;
pub(super) const MIN_LONG_STRING_BYTES: usize = 512;
/// What one counted symbol can take in the trees of `serde_json` and of the chat template.
const TREE_BYTES_PER_VALUE: usize = 256;
/// Token ids are hashed after this much of their text, while they are in the L1 cache.
const ID_BATCH_BYTES: usize = 8 << 10;

/// A lower bound for most prompts: four digits and a comma.
const TYPICAL_BYTES_PER_ID: usize = 5;

/// The keys whose value can be a document, in any API.
const BULK_KEYS: [&[u8]; 8] = [
    b"content",
    b"data",
    b"input",
    b"instructions",
    b"output",
    b"prompt",
    b"system",
    b"text",
];

enum State {
    Structure,
    /// In a string whose content starts at `start` in `structure`.
    String {
        start: usize,
        is_escaped: bool,
    },
    /// In a long string that is the value of one of `BULK_KEYS`.
    LongString {
        is_escaped: bool,
    },
    /// In the numbers of the top-level `prompt`, or of its first element.
    TokenIds(TokenIdParser),
}

/// The JSON tokens that precede the current one, as far as they can introduce bulk.
#[derive(Clone, Copy, PartialEq)]
enum Context {
    Other,
    /// The top-level key `model`.
    ModelKey,
    /// One of `BULK_KEYS`, or the key of the token ids.
    Key {
        allows_ids: bool,
    },
    /// That key, its colon, and `bracket_count` opening brackets.
    Value {
        allows_ids: bool,
        bracket_count: u8,
    },
}

/// A body after the first pass.
#[derive(Clone, Default)]
pub(crate) struct ScannedBody {
    /// The index in `structure` of the value of `model`.
    model_offset: Option<usize>,
    /// The JSON without its bulk.
    pub(super) structure: Vec<u8>,
    /// The length of what [`Self::take_structure`] has removed.
    pub(super) taken_bytes: usize,
    /// The content of the first array in `prompt`, which is left empty.
    pub token_ids: Option<TokenIds>,
    pub(super) strings: BulkStrings,
}

impl ScannedBody {
    /// Returns `None` unless `model` is a string. Parsing reports any other type.
    pub fn get_model_name(&self) -> Option<String> {
        let json = self.structure.get(self.model_offset?..)?;
        String::deserialize(&mut serde_json::Deserializer::from_slice(json)).ok()
    }

    /// A test before parsing. It misses only a `service_tier` that is written with escapes.
    pub fn may_be_flex(&self) -> bool {
        memchr::memmem::find(&self.structure, br#""flex""#).is_some()
    }

    /// Returns whether the prompt or a sampling field has token ids, or the body is not valid. It reads
    /// the whole structure.
    pub fn may_have_token_ids(&self) -> bool {
        #[derive(Deserialize)]
        struct IdFields {
            /// The scanner leaves ids here if the key has escapes.
            prompt: Option<serde_json::Value>,
            stop_token_ids: Option<Vec<serde::de::IgnoredAny>>,
            allowed_token_ids: Option<Vec<serde::de::IgnoredAny>>,
            logit_bias: Option<std::collections::BTreeMap<u32, serde::de::IgnoredAny>>,
        }
        let has_ids = |fields: IdFields| {
            let prompt = fields.prompt.unwrap_or_default();
            let mut lists = fields
                .stop_token_ids
                .iter()
                .chain(&fields.allowed_token_ids);
            prompt[0].is_number()
                || prompt[0][0].is_number()
                || lists.any(|ids| !ids.is_empty())
                || fields.logit_bias.is_some_and(|biases| !biases.is_empty())
        };
        (self.token_ids.as_ref()).is_some_and(|token_ids| token_ids.hasher.get_token_count() > 0)
            || serde_json::from_slice(&self.structure).map_or(true, has_ids)
    }

    /// Returns false if it has only the hashes of a prompt of token ids.
    pub fn has_all_token_ids(&self) -> bool {
        (self.token_ids.as_ref()).is_none_or(|token_ids| token_ids.keeps_ids)
    }

    /// Returns the memory of a clone.
    pub fn count_clone_bytes(&self) -> usize {
        let id_bytes =
            (self.token_ids.as_ref()).map_or(0, |token_ids| size_of_val(&token_ids.ids[..]));
        self.get_total_bytes() + id_bytes
    }

    pub fn get_structure_bytes(&self) -> usize {
        self.structure.len() + self.taken_bytes
    }

    /// The structure is charged once, so a request must not keep it beside its parsed copy.
    pub(super) fn take_structure(&mut self) -> Vec<u8> {
        self.taken_bytes += self.structure.len();
        take(&mut self.structure)
    }

    pub fn get_text_bytes(&self) -> usize {
        self.strings.literals.len()
    }

    pub fn get_total_bytes(&self) -> usize {
        self.get_structure_bytes() + self.get_text_bytes()
    }
}

pub(crate) struct BodyScanner<'a> {
    body: ScannedBody,
    state: State,
    context: Context,
    depth: usize,
    value_count: usize,
    expected_bytes: usize,
    model: &'a ModelConfig,
    context_limit: u32,
    decoder: Option<&'a Decoder>,
    /// The top-level key whose value can be token ids.
    ids_key: &'static str,
    keeps_ids: bool,
    keeps_flex_ids: bool,
}

impl<'a> BodyScanner<'a> {
    /// A buffer of `expected_bytes` is allocated if the body has a long string.
    pub fn new(model: &'a ModelConfig, expected_bytes: usize) -> Self {
        Self {
            body: ScannedBody::default(),
            state: State::Structure,
            context: Context::Other,
            depth: 0,
            value_count: 0,
            expected_bytes,
            model,
            context_limit: model.context_limit,
            decoder: None,
            ids_key: "prompt",
            keeps_ids: false,
            keeps_flex_ids: false,
        }
    }

    /// Lets `decoder` select the ids that are kept from the end of the prompt.
    pub fn with_decoder(mut self, decoder: &'a Decoder) -> Self {
        self.decoder = Some(decoder);
        self
    }

    /// Lets the body be for another model too. See [`TokenIds::adapt_to_model`].
    pub fn add_model(&mut self, context_limit: u32, needs_ids: bool) {
        self.context_limit = self.context_limit.max(context_limit);
        self.keeps_ids |= needs_ids;
    }

    /// Keeps the ids of a flex request, which may move to a version that joins later. `service_tier` can
    /// follow the prompt, so the ids of any other request are kept until the body ends.
    pub fn with_flex_ids(mut self) -> Self {
        self.keeps_flex_ids = true;
        self
    }

    /// Takes the ids from `tokens` instead of `prompt`, and keeps them for any engine.
    pub fn for_detokenizing(self) -> Self {
        Self {
            ids_key: "tokens",
            keeps_ids: true,
            ..self
        }
    }

    /// The result does not depend on how a body is divided among calls.
    pub fn scan_frame(&mut self, mut input: &[u8]) -> Result<(), ApiError> {
        while !input.is_empty() {
            let byte_count = match &mut self.state {
                State::Structure => self.scan_structure(input)?,
                &mut State::String { start, is_escaped } => {
                    self.scan_string(input, start, is_escaped)
                }
                &mut State::LongString { is_escaped } => self.scan_long_string(input, is_escaped),
                State::TokenIds(parser) => {
                    let batch = &input[..input.len().min(ID_BATCH_BYTES)];
                    let token_ids =
                        (self.body.token_ids).get_or_insert_with(|| TokenIds::new(self.model));
                    token_ids.keeps_ids |= self.keeps_ids || self.keeps_flex_ids;
                    if token_ids.keeps_ids && token_ids.ids.is_empty() {
                        let id_count = self.expected_bytes / TYPICAL_BYTES_PER_ID;
                        (token_ids.ids).reserve(id_count.min(self.context_limit as usize));
                    }
                    let (ids, end) = parser.parse(batch)?;
                    token_ids.append_ids(ids, self.decoder);
                    let context_limit = self.context_limit;
                    if token_ids.hasher.get_token_count() > context_limit as usize {
                        let cause = format!("`{}` has more", self.ids_key);
                        return Err(ApiError::reject_context(context_limit, cause));
                    }
                    if end.is_some() {
                        self.state = State::Structure;
                    }
                    end.unwrap_or(batch.len())
                }
            };
            input = &input[byte_count..];
            if self.body.structure.len() > MAX_STRUCTURE_BYTES {
                return Err(reject_large_structure());
            }
        }
        Ok(())
    }

    pub fn get_text_bytes(&self) -> usize {
        self.body.get_text_bytes()
    }

    /// Predicts the memory that the parsed structure takes beyond its text.
    pub fn get_tree_bytes(&self) -> usize {
        self.value_count * TREE_BYTES_PER_VALUE
    }

    /// Adds `json`, the content of a string, to the values counted so far. An error adds nothing.
    pub(super) fn count_embedded_json(&mut self, mut json: &[u8]) -> Result<(), ApiError> {
        let earlier_count = self.value_count;
        self.depth = 0;
        while let Some(&byte) = json.split_off_first() {
            (self.count_symbol(byte)).inspect_err(|_| self.value_count = earlier_count)?;
            if byte == b'"' {
                json = match find_string_end(json, false) {
                    StringEnd::Quote(index) => &json[index + 1..],
                    StringEnd::Later { .. } => &[],
                };
            }
        }
        Ok(())
    }

    /// If the body ended inside its bulk, the structure is incomplete and `serde_json` reports it.
    pub fn finish(mut self) -> ScannedBody {
        if self.keeps_flex_ids
            && self.body.token_ids.is_some()
            && !self.keeps_ids
            && self.model.engine == EngineKind::Simulated
            && !self.body.may_be_flex()
            && let Some(token_ids) = &mut self.body.token_ids
        {
            (token_ids.ids, token_ids.keeps_ids) = (Vec::new(), false);
        }
        self.body
    }

    /// Copies up to the start of a string or of the token ids. Returns the number of bytes copied.
    fn scan_structure(&mut self, input: &[u8]) -> Result<usize, ApiError> {
        let mut byte_count = input.len();
        for (index, &byte) in input.iter().enumerate() {
            if is_json_whitespace(byte) {
                continue;
            }
            self.count_symbol(byte)?;
            self.context = match (byte, replace(&mut self.context, Context::Other)) {
                (b'"', context) => {
                    byte_count = index + 1;
                    self.state = State::String {
                        start: self.body.structure.len() + byte_count,
                        is_escaped: false,
                    };
                    self.context = context;
                    break;
                }
                (b':', Context::ModelKey) => {
                    self.body.model_offset = Some(self.body.structure.len() + index + 1);
                    Context::Other
                }
                (b':', Context::Key { allows_ids }) => Context::Value {
                    allows_ids,
                    bracket_count: 0,
                },
                (
                    b'[',
                    Context::Value {
                        allows_ids,
                        bracket_count: count @ ..2,
                    },
                ) => Context::Value {
                    allows_ids,
                    bracket_count: count + 1,
                },
                (
                    b'0'..=b'9' | b'-',
                    Context::Value {
                        allows_ids: true,
                        bracket_count: 1..,
                    },
                ) => {
                    byte_count = index;
                    self.state = State::TokenIds(TokenIdParser::new(self.ids_key));
                    break;
                }
                _ => Context::Other,
            };
        }
        self.body.structure.extend_from_slice(&input[..byte_count]);
        Ok(byte_count)
    }

    fn count_symbol(&mut self, byte: u8) -> Result<(), ApiError> {
        self.value_count += usize::from(matches!(byte, b'"' | b'{' | b'[' | b','));
        match byte {
            b'{' | b'[' => self.depth += 1,
            b'}' | b']' => self.depth = self.depth.saturating_sub(1),
            _ => {}
        }
        if self.depth > MAX_DEPTH {
            let message = format!("the body is nested deeper than the limit of {MAX_DEPTH} levels");
            return Err(ApiError::reject_json(message));
        }
        if self.value_count > MAX_VALUE_COUNT {
            return Err(ApiError::reject_json(format!(
                "the body has more than the limit of {MAX_VALUE_COUNT} strings, objects, arrays and \
                 commas outside the token ids of `prompt`"
            )));
        }
        Ok(())
    }

    /// Copies up to the end of a string, or until it proves to be bulk. Returns the number of bytes
    /// copied.
    fn scan_string(&mut self, mut input: &[u8], start: usize, is_escaped: bool) -> usize {
        let structure = &mut self.body.structure;
        let can_be_bulk = matches!(self.context, Context::Value { .. });
        if can_be_bulk {
            input = &input[..input
                .len()
                .min(start + MIN_LONG_STRING_BYTES - structure.len())];
        }
        let is_escaped = match find_string_end(input, is_escaped) {
            StringEnd::Quote(index) => {
                structure.extend_from_slice(&input[..=index]);
                self.context = match &*decode_key(&structure[start - 1..]) {
                    key if key == self.ids_key.as_bytes() => Context::Key {
                        allows_ids: self.depth == 1 && self.body.token_ids.is_none(),
                    },
                    b"model" if self.depth == 1 => Context::ModelKey,
                    key if BULK_KEYS.contains(&key) => Context::Key { allows_ids: false },
                    _ => Context::Other,
                };
                self.state = State::Structure;
                return index + 1;
            }
            StringEnd::Later { is_escaped } => is_escaped,
        };
        structure.extend_from_slice(input);
        self.state = if can_be_bulk && structure.len() - start == MIN_LONG_STRING_BYTES {
            let literals = &mut self.body.strings.literals;
            literals.reserve(take(&mut self.expected_bytes));
            // From the opening quote.
            literals.extend(structure.drain(start - 1..));
            State::LongString { is_escaped }
        } else {
            State::String { start, is_escaped }
        };
        input.len()
    }

    /// Copies up to the end of a long string. Returns the number of bytes copied.
    fn scan_long_string(&mut self, input: &[u8], is_escaped: bool) -> usize {
        let strings = &mut self.body.strings;
        match find_string_end(input, is_escaped) {
            StringEnd::Quote(index) => {
                strings.literals.extend_from_slice(&input[..=index]);
                strings.finish_string(&mut self.body.structure);
                (self.state, self.context) = (State::Structure, Context::Other);
                index + 1
            }
            StringEnd::Later { is_escaped } => {
                strings.literals.extend_from_slice(input);
                self.state = State::LongString { is_escaped };
                input.len()
            }
        }
    }
}

/// Returns the content of a quoted `literal`. Its escapes are decoded if it may be a key of bulk.
fn decode_key(literal: &[u8]) -> Cow<'_, [u8]> {
    const MAX_KEY_BYTES: usize = "instructions".len() * r"\u0000".len();
    let content = &literal[1..literal.len() - 1];
    if content.len() <= MAX_KEY_BYTES
        && content.contains(&b'\\')
        && let Ok(key) = serde_json::from_slice::<String>(literal)
    {
        return key.into_bytes().into();
    }
    content.into()
}

enum StringEnd {
    Quote(usize),
    /// The string continues in the next input, whose first byte may be escaped.
    Later {
        is_escaped: bool,
    },
}

/// `is_escaped` tells whether a backslash escapes the first byte of `input`.
fn find_string_end(input: &[u8], is_escaped: bool) -> StringEnd {
    let start = usize::from(is_escaped);
    // An odd number of backslashes escapes the byte after them.
    let is_escaped_at = |index: usize| {
        index < start
            || (input[start..index]
                .iter()
                .rev()
                .take_while(|&&byte| byte == b'\\'))
            .count()
                % 2
                == 1
    };
    match memchr::memchr_iter(b'"', input).find(|&index| !is_escaped_at(index)) {
        Some(index) => StringEnd::Quote(index),
        None => StringEnd::Later {
            is_escaped: is_escaped_at(input.len()),
        },
    }
}

fn reject_large_structure() -> ApiError {
    let message = format!(
        "the body has more than the limit of {MAX_STRUCTURE_BYTES} bytes outside the token ids and \
         the long strings of the prompt"
    );
    ApiError::reject_size(message)
}
