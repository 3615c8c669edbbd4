//! The events of a background response.
//!
//! Each token has its own events, so their sequence numbers depend only on the tokens. A gateway therefore
//! keeps only the tokens, and writes the events again for each reader and for the store.
//!
//! An answer that is generated again from its prompt may sample other tokens. After the start events, which
//! all generations share, its numbers lie in a range of their own, so that no client joins two answers.

use std::sync::Arc;

use bytes::Bytes;
use memchr::memmem;

use super::events::EventDecoder;
use super::responses::{ResponsesFormat, START_EVENTS};
use super::{AnswerFormat, AnswerHead, Completion, DeltaQueue, Usage};
use crate::error::ApiError;
use crate::models::ServedModel;
use crate::parsing::RequestOptions;
use crate::requests::Failure;
use crate::storage::StoredOutput;

/// A sequence number has its generation above this many bits.
const GENERATION_SHIFT: u32 = 32;
pub(crate) const START_EVENT_COUNT: u64 = START_EVENTS.len() as u64;

/// All that the events depend on, besides the tokens.
#[derive(Clone)]
pub(crate) struct AnswerTemplate {
    pub head: AnswerHead,
    pub model: Arc<ServedModel>,
    pub options: Arc<RequestOptions>,
    pub deltas: Option<Arc<DeltaQueue>>,
    /// 0, or the fencing token under which the answer began again.
    pub generation: u32,
}

pub(crate) struct BackgroundWriter {
    pub usage: Usage,
    decoder: EventDecoder,
    format: ResponsesFormat,
}

impl AnswerTemplate {
    /// Appends the start events to `output`.
    pub fn create_writer(&self, output: &mut Vec<u8>) -> BackgroundWriter {
        let (model, tokenizer) = (&self.model.config.model, self.model.tokenizer.clone());
        let mut format = self.create_format();
        format.write_start(output);
        format.events.next_number += u64::from(self.generation) << GENERATION_SHIFT;
        BackgroundWriter {
            usage: Usage::new(self.head.prompt_tokens, 1),
            decoder: EventDecoder::new(0, tokenizer, model, &self.options, self.deltas.clone()),
            format,
        }
    }

    /// Returns the JSON of the response before its first token.
    pub fn build_initial_response(&self) -> Bytes {
        self.create_format().serialize_unfinished_response(None)
    }

    fn create_format(&self) -> ResponsesFormat {
        ResponsesFormat::new(self.head, &self.model.config.model, self.options.clone())
    }
}

impl BackgroundWriter {
    pub fn get_next_number(&self) -> u64 {
        self.format.events.next_number
    }

    /// Appends the events of at most `max_count` of the `tokens` that it has not written. `tokens` is the
    /// answer from its start, and `completion` is present if that is all of it.
    pub fn write_next_tokens(
        &mut self,
        tokens: &[u32],
        completion: Option<Completion>,
        max_count: usize,
        output: &mut Vec<u8>,
    ) {
        for _ in 0..max_count {
            if !self.is_behind(tokens, completion) {
                return;
            }
            let rest = &tokens[self.usage.completion_tokens as usize..];
            let (token, rest) = rest.split_at(rest.len().min(1));
            let event = (self.decoder).decode_tokens(token, completion.filter(|_| rest.is_empty()));
            self.usage.count_event(token.len(), &event);
            self.format.write_event(event, &self.usage, output);
        }
    }

    /// Returns whether [`Self::write_next_tokens`] has more to write.
    pub fn is_behind(&self, tokens: &[u32], completion: Option<Completion>) -> bool {
        (self.usage.completion_tokens as usize) < tokens.len()
            || (completion.is_some() && !self.usage.is_final())
    }

    /// Appends the event that precedes `response.failed`.
    pub fn write_failure(&mut self, error: &ApiError, output: &mut Vec<u8>) {
        self.format.write_failure(error, output);
    }

    pub fn build_failed_response(&self, error: &ApiError) -> Bytes {
        self.format.serialize_unfinished_response(Some(error))
    }

    /// The writer must have all tokens, and `events` is all that it has written.
    pub fn build_stored_output(&self, events: Bytes) -> StoredOutput {
        let output = self.format.build_stored_output();
        StoredOutput {
            events,
            ..output.expect("the answer is complete")
        }
    }
}

pub(crate) fn get_generation(sequence_number: u64) -> u64 {
    sequence_number >> GENERATION_SHIFT
}

/// Fails if a client that has the events below `first_number` has some of another generation than `number`.
pub(crate) fn check_generation(first_number: u64, number: u64) -> Result<(), ApiError> {
    if first_number <= START_EVENT_COUNT || (first_number ^ number) >> GENERATION_SHIFT == 0 {
        return Ok(());
    }
    Err(ApiError {
        message:
            "the request failed: `starting_after` names an event of an answer that was lost and \
                  generated again; read the stream without it"
                .into(),
        ..Failure::StreamLost.into()
    })
}

/// Returns the number of the first of `events`.
pub(crate) fn parse_sequence_number(events: &[u8]) -> Option<u64> {
    const KEY: &[u8] = br#""sequence_number":"#;
    let data = &events[memmem::find(events, b"\ndata: ")?..];
    let digits = &data[memmem::find(data, KEY)? + KEY.len()..];
    let digits = digits.split(|byte| !byte.is_ascii_digit()).next()?;
    str::from_utf8(digits).ok()?.parse().ok()
}
