//! The events of an answer, from which every API's response is written.

use std::sync::Arc;

use kvfleet_model::{EngineKind, ModelConfig};
use kvfleet_protocol::FinishReason;
use serde_json::{Map, Value};

use super::deltas::DeltaQueue;
use super::text::{AnswerText, StopReason};
use crate::parsing::RequestOptions;
use crate::requests::GrantedLifetime;
use crate::tokenizer::Tokenizer;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Completion {
    pub finish_reason: FinishReason,
    pub cached_tokens: u32,
    pub lifetime: Option<GrantedLifetime>,
    /// The last token met a stop condition of the client.
    pub is_stopped_by_client: bool,
}

pub(crate) fn get_finish_reason_name(finish_reason: FinishReason) -> &'static str {
    match finish_reason {
        FinishReason::Stop => "stop",
        FinishReason::Length => "length",
    }
}

/// What the next tokens add to one choice.
pub(super) struct AnswerEvent<'a> {
    pub choice_index: usize,
    /// It is the first of its choice.
    pub is_first: bool,
    /// The tokens that were decoded, whose text may be held back.
    pub tokens: &'a [u32],
    pub content: Content<'a>,
    /// The ids of `content`, if the client asked for them and may see them.
    pub token_ids: Option<&'a [u32]>,
    pub end: Option<ChoiceEnd>,
}

pub(super) enum Content<'a> {
    /// From the gateway's tokenizer.
    Text(&'a str),
    /// The fields of an OpenAI choice, from an engine.
    Fields(Map<String, Value>),
}

pub(super) struct ChoiceEnd {
    pub completion: Completion,
    /// The string or the token id that ended the choice, unless that is the primary end token.
    pub stop_reason: Option<Value>,
    reasoning_tokens: Option<u32>,
}

pub(super) const LIFETIME_KEY: &str = "cache_lifetime";

/// The totals of a response so far.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Usage {
    pub prompt_tokens: u32,
    pub completion_tokens: u32,
    /// The prompt tokens that were computed for none of the finished choices.
    pub cached_tokens: u32,
    /// The longest prefix that a finished choice was granted.
    pub lifetime: Option<GrantedLifetime>,
    /// Present if the engine has a reasoning parser.
    pub reasoning_tokens: Option<u32>,
    /// That of the choice that ended last.
    pub finish_reason: FinishReason,
    open_choice_count: usize,
}

impl Usage {
    pub(super) fn new(prompt_tokens: u32, choice_count: usize) -> Self {
        Self {
            prompt_tokens,
            completion_tokens: 0,
            cached_tokens: prompt_tokens,
            lifetime: None,
            reasoning_tokens: None,
            finish_reason: FinishReason::Stop,
            open_choice_count: choice_count,
        }
    }

    /// Returns whether every choice has ended.
    pub fn is_final(&self) -> bool {
        self.open_choice_count == 0
    }

    /// Returns the tokens that were computed and have a lifetime, which providers call written.
    pub(super) fn count_written_tokens(&self) -> u32 {
        (self.lifetime.unwrap_or_default().tokens).saturating_sub(self.cached_tokens)
    }

    /// Returns the usage `object` of an API with any granted lifetime.
    pub(super) fn add_lifetime(&self, mut object: Value) -> Value {
        if let Some(lifetime) = self.lifetime {
            object[LIFETIME_KEY] = serde_json::json!(lifetime);
        }
        object
    }

    pub(super) fn count_event(&mut self, token_count: usize, event: &AnswerEvent<'_>) {
        self.completion_tokens += token_count as u32;
        if let Some(end) = &event.end {
            self.open_choice_count -= 1;
            self.finish_reason = end.completion.finish_reason;
            self.cached_tokens = self.cached_tokens.min(end.completion.cached_tokens);
            self.lifetime = self.lifetime.max(end.completion.lifetime);
            if let Some(count) = end.reasoning_tokens {
                *self.reasoning_tokens.get_or_insert(0) += count;
            }
        }
    }
}

/// Turns the tokens of one choice into its events.
pub(super) struct EventDecoder {
    choice_index: usize,
    has_started: bool,
    returns_token_ids: bool,
    primary_eos_token_id: Option<u32>,
    /// When the engine stops by itself, its last token marks the end and is not text.
    ends_with_eos_token: bool,
    text: AnswerText,
    /// Replaces `text` if the engine formats the answer.
    deltas: Option<Arc<DeltaQueue>>,
    /// The deltas that have been read.
    delta_count: usize,
    /// The joined deltas whose text may be the start of a stop string. A client may continue the
    /// answer after any chunk, so they go into one event with their ids and their text.
    held_fields: Option<Map<String, Value>>,
    /// The text of the last event.
    event_text: String,
    /// The ids of the last event, and then those that wait for their text.
    token_ids: Vec<u32>,
    event_id_count: usize,
}

impl EventDecoder {
    pub fn new(
        choice_index: usize,
        tokenizer: Arc<Tokenizer>,
        model: &ModelConfig,
        options: &RequestOptions,
        deltas: Option<Arc<DeltaQueue>>,
    ) -> Self {
        Self {
            choice_index,
            has_started: false,
            returns_token_ids: options.returns_token_ids,
            primary_eos_token_id: options.primary_eos_token_id,
            ends_with_eos_token: model.engine != EngineKind::Simulated
                && !options.text.includes_stop_text,
            text: AnswerText::new(tokenizer, options.text.clone()),
            deltas,
            delta_count: 0,
            held_fields: None,
            event_text: String::new(),
            token_ids: Vec::new(),
            event_id_count: 0,
        }
    }

    pub fn is_engine_formatted(&self) -> bool {
        self.deltas.is_some()
    }

    pub fn decode_tokens<'a>(
        &'a mut self,
        tokens: &'a [u32],
        completion: Option<Completion>,
    ) -> AnswerEvent<'a> {
        let is_first = !std::mem::replace(&mut self.has_started, true);
        let Some(deltas) = &self.deltas else {
            self.decode_text(tokens, completion);
            return AnswerEvent {
                choice_index: self.choice_index,
                is_first,
                tokens,
                content: Content::Text(&self.event_text),
                token_ids: self
                    .returns_token_ids
                    .then(|| &self.token_ids[..self.event_id_count]),
                end: completion.map(|completion| ChoiceEnd {
                    completion,
                    stop_reason: self.find_stop_reason(tokens, completion),
                    reasoning_tokens: None,
                }),
            };
        };
        let start = self.delta_count;
        self.delta_count += tokens.len();
        let mut fields = deltas.read_fields(start..self.delta_count);
        let reasoning_tokens = fields.remove("reasoning_tokens");
        let is_held = fields.remove("is_held").is_some() && completion.is_none();
        if let Some(mut held_fields) = self.held_fields.take() {
            append_fields(&mut held_fields, fields);
            fields = held_fields;
        }
        // The engine sets the field to null if the ids would reveal excluded reasoning.
        let has_token_ids = self.returns_token_ids && !fields.contains_key("token_ids");
        self.token_ids.drain(..self.event_id_count);
        self.token_ids.extend_from_slice(tokens);
        self.event_id_count = if is_held { 0 } else { self.token_ids.len() };
        AnswerEvent {
            choice_index: self.choice_index,
            is_first,
            tokens,
            token_ids: has_token_ids.then(|| &self.token_ids[..self.event_id_count]),
            end: completion.map(|completion| ChoiceEnd {
                completion,
                stop_reason: fields.get("stop_reason").cloned(),
                reasoning_tokens: reasoning_tokens
                    .and_then(|count| serde_json::from_value(count).ok()),
            }),
            content: if is_held {
                self.held_fields = Some(fields);
                Content::Text("")
            } else {
                Content::Fields(fields)
            },
        }
    }

    /// Sets the text and the ids of the next event.
    fn decode_text(&mut self, tokens: &[u32], completion: Option<Completion>) {
        let has_eos_token = self.ends_with_eos_token
            && completion.is_some_and(|end| {
                end.finish_reason == FinishReason::Stop && !end.is_stopped_by_client
            });
        self.text
            .append_tokens(&tokens[..tokens.len().saturating_sub(has_eos_token.into())]);
        let store_text = |text: &str| text.clone_into(&mut self.event_text);
        let mut held_count = 0;
        match self.returns_token_ids && completion.is_none() {
            true => held_count = self.text.take_continuable_text(store_text),
            false => self.text.take_text(completion.is_some(), store_text),
        }
        if self.returns_token_ids {
            self.token_ids.drain(..self.event_id_count);
            self.token_ids.extend_from_slice(tokens);
            self.event_id_count = self.token_ids.len() - held_count;
        }
    }

    fn find_stop_reason(&self, tokens: &[u32], completion: Completion) -> Option<Value> {
        let token = match self.text.get_stop_reason() {
            Some(StopReason::String(stop)) => return Some(stop.as_str().into()),
            Some(&StopReason::TokenId(token)) => token,
            None if completion.finish_reason == FinishReason::Stop => {
                self.primary_eos_token_id.and(tokens.last().copied())?
            }
            None => return None,
        };
        (Some(token) != self.primary_eos_token_id).then(|| token.into())
    }
}

/// Joins the texts and the lists of two consecutive deltas.
fn append_fields(fields: &mut Map<String, Value>, later_fields: Map<String, Value>) {
    for (key, later_value) in later_fields {
        match (fields.entry(key).or_insert(Value::Null), later_value) {
            (Value::String(text), Value::String(later)) => text.push_str(&later),
            (Value::Array(list), Value::Array(later)) => list.extend(later),
            (Value::Object(object), Value::Object(later)) => append_fields(object, later),
            (_, Value::Null) => {}
            (value, later) => *value = later,
        }
    }
}
