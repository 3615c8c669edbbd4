//! From the tokens of an answer to the body of its response.
//!
//! An [`EventDecoder`] for each choice turns tokens into [`AnswerEvent`]s, which are the same for
//! every API. An [`AnswerFormat`] writes them: `choices` for completions and chats, `responses` and
//! `messages` for the APIs of those names.

mod background;
mod choices;
mod deltas;
mod event_ids;
mod events;
mod items;
mod messages;
mod responses;
#[cfg(test)]
mod tests;
mod text;

use std::sync::Arc;

use bytes::Bytes;
use kvfleet_model::ModelConfig;
use kvfleet_protocol::RequestId;
use kvfleet_transport::QuotaCharge;
use serde_json::Value;
use smallvec::SmallVec;

pub(crate) use self::background::{
    AnswerTemplate, BackgroundWriter, START_EVENT_COUNT, check_generation, get_generation,
    parse_sequence_number,
};
use self::choices::ChoicesFormat;
pub(crate) use self::deltas::DeltaQueue;
use self::event_ids::EventIdWriter;
pub(crate) use self::event_ids::{EventId, OriginExtension, StreamOrigin};
use self::events::{AnswerEvent, EventDecoder};
pub(crate) use self::events::{Completion, Usage, get_finish_reason_name};
use self::messages::MessagesFormat;
use self::responses::ResponsesFormat;
pub(crate) use self::responses::{
    abort_stored_response, create_stored_error, write_final_event, write_numbered_error,
};
pub(crate) use self::text::AnswerText;
use crate::api::Api;
use crate::error::ApiError;
use crate::preparation::PreparedRequest;
use crate::requests::GrantedLifetime;
use crate::storage::{ResponseId, StoredOutput};
use crate::tokenizer::Tokenizer;

/// Stands for tokens that have no output yet, because an empty HTTP chunk would end the response.
/// No empty line follows it: after an event id, OpenAI's client takes one for an event without data, and raises.
const EMPTY_COMMENT: &[u8] = b":\n";

/// What a response keeps when another gateway continues it.
#[derive(Clone, Copy, Default)]
pub(crate) struct AnswerHead {
    pub id: RequestId,
    pub stored_id: Option<ResponseId>,
    /// In seconds since the Unix epoch.
    pub created_at: u64,
    pub prompt_tokens: u32,
}

/// The wire format of one response. Unless it is streamed, each choice has one event, in order.
trait AnswerFormat: Send {
    /// `usage` includes `event`.
    fn write_event(&mut self, event: AnswerEvent<'_>, usage: &Usage, output: &mut Vec<u8>);

    /// Returns the most tokens of the choice's next event.
    fn get_max_event_tokens(&self, _choice_index: usize) -> usize {
        usize::MAX
    }

    /// Gives the events ids that follow `last_id`, and omits those up to it.
    fn set_last_event_id(&mut self, _last_id: EventId) {}

    /// See [`AnswerWriter::record_cache_usage`].
    fn record_cache_usage(&mut self, _cached_tokens: u32, _lifetime: Option<GrantedLifetime>) {}

    /// Returns whether the answer differs from the one that it resumes.
    fn has_diverged(&self) -> bool {
        false
    }

    /// Returns what to store of the response, after its last event.
    fn build_stored_output(&self) -> Option<StoredOutput> {
        None
    }

    /// Appends what must wait until the response is stored.
    fn write_end(&mut self, _output: &mut Vec<u8>) {}

    /// Ends a stream.
    fn write_error(&mut self, error: &ApiError, output: &mut Vec<u8>);

    /// Returns the memory for the parts of the request that have yet to be written.
    fn count_retained_bytes(&self) -> usize {
        0
    }
}

/// Writes one response, whole or as chunks.
pub(crate) struct AnswerWriter {
    pub is_streaming: bool,
    /// It starts with tokens that the client has.
    pub is_resumed: bool,
    pub is_background: bool,
    pub max_tokens: u32,
    pub usage: Usage,
    /// Nothing follows the output so far.
    pub has_ended: bool,
    decoders: SmallVec<[EventDecoder; 1]>,
    format: Box<dyn AnswerFormat>,
    /// For [`AnswerFormat::count_retained_bytes`].
    charge: Option<QuotaCharge>,
}

impl AnswerWriter {
    /// `delta_queues` has an item for each choice.
    pub fn new(
        head: AnswerHead,
        tokenizer: &Arc<Tokenizer>,
        model: &ModelConfig,
        request: PreparedRequest,
        mut charge: QuotaCharge,
        delta_queues: impl Iterator<Item = Option<Arc<DeltaQueue>>>,
    ) -> Self {
        let (options, max_tokens) = (request.options.clone(), request.limits.max_tokens);
        let decoders: SmallVec<_> = (delta_queues.enumerate())
            .map(|(index, deltas)| {
                EventDecoder::new(index, tokenizer.clone(), model, &options, deltas)
            })
            .collect();
        let usage = Usage::new(head.prompt_tokens, decoders.len());
        let format: Box<dyn AnswerFormat> = match options.api {
            Api::Completions | Api::Chat => Box::new(ChoicesFormat::new(head, model, request)),
            Api::Responses => Box::new(ResponsesFormat::new(head, model, options.clone())),
            Api::Messages => Box::new(MessagesFormat::new(head.id, model, &options)),
        };
        charge.resize(format.count_retained_bytes());
        Self {
            is_streaming: options.is_streaming,
            max_tokens,
            usage,
            has_ended: false,
            is_resumed: false,
            is_background: options.is_background,
            decoders,
            format,
            charge: (charge.get_amount() > 0).then_some(charge),
        }
    }

    /// Appends the output for the next `tokens` of a choice.
    pub fn write_tokens(
        &mut self,
        choice_index: usize,
        mut tokens: &[u32],
        completion: Option<Completion>,
        output: &mut Vec<u8>,
    ) {
        const ENVELOPE_BYTES: usize = 384;
        const BYTES_PER_TOKEN: usize = 16;
        output.reserve(ENVELOPE_BYTES + BYTES_PER_TOKEN * tokens.len());
        let (decoder, start) = (&mut self.decoders[choice_index], output.len());
        // The deltas of a stream cannot be joined without knowing their meaning.
        let max_event_tokens = match self.is_streaming && decoder.is_engine_formatted() {
            true => 1,
            false => usize::MAX,
        };
        loop {
            let max_event_tokens =
                max_event_tokens.min(self.format.get_max_event_tokens(choice_index));
            let event_tokens;
            (event_tokens, tokens) = tokens.split_at(tokens.len().min(max_event_tokens));
            let event =
                decoder.decode_tokens(event_tokens, completion.filter(|_| tokens.is_empty()));
            self.usage.count_event(event_tokens.len(), &event);
            self.format.write_event(event, &self.usage, output);
            if tokens.is_empty() {
                break;
            }
        }
        if self.is_streaming && output.len() == start {
            output.extend_from_slice(EMPTY_COMMENT);
        }
    }

    pub fn set_last_event_id(&mut self, last_id: EventId) {
        self.is_resumed = last_id
            .positions
            .iter()
            .any(|position| position.token_count > 0);
        self.format.set_last_event_id(last_id);
    }

    /// Takes the figures of a choice as soon as they are known, for [`OriginExtension::cached_tokens`] and `message_start`.
    pub fn record_cache_usage(&mut self, cached_tokens: u32, lifetime: Option<GrantedLifetime>) {
        self.format.record_cache_usage(cached_tokens, lifetime);
    }

    pub fn has_diverged(&self) -> bool {
        self.format.has_diverged()
    }

    /// Follows the last tokens and, if the response is stored, its saving.
    pub fn write_end(&mut self, output: &mut Vec<u8>) {
        self.format.write_end(output);
        self.has_ended = true;
    }

    pub fn build_stored_output(&self) -> Option<StoredOutput> {
        self.format.build_stored_output()
    }

    /// Appends the events that end a failed stream.
    pub fn write_error(&mut self, error: &ApiError, output: &mut Vec<u8>) {
        self.format.write_error(error, output);
        self.has_ended = true;
    }

    /// The output with the last retained part of the request stays charged until the client has read it.
    pub fn finish_output(&mut self, output: Vec<u8>) -> Bytes {
        let is_released = |_: &mut _| self.has_ended || self.format.count_retained_bytes() == 0;
        match self.charge.take_if(is_released) {
            Some(charge) => charge_output(output, charge),
            // With spare capacity, `Bytes` would allocate a second time. mimalloc shrinks in place.
            None => output.into_boxed_slice().into(),
        }
    }
}

/// Keeps `charge` until the client has read `output`.
pub(crate) fn charge_output(output: Vec<u8>, charge: QuotaCharge) -> Bytes {
    Bytes::from_owner(ChargedOutput {
        output,
        _charge: charge,
    })
}

struct ChargedOutput {
    output: Vec<u8>,
    _charge: QuotaCharge,
}

impl AsRef<[u8]> for ChargedOutput {
    fn as_ref(&self) -> &[u8] {
        &self.output
    }
}

/// Some clients read the message from the comment line, others from `data`.
fn write_error_event(error: &ApiError, data: &Value, output: &mut Vec<u8>) {
    let comment = error.message.replace(['\r', '\n'], " ");
    let event = format!("event: error\n: {comment}\ndata: {data}\n\n");
    output.extend_from_slice(event.as_bytes());
}

/// Appends the start of an event whose data repeats its `name` as `type`. Leaves that object open.
fn start_named_event(name: &str, output: &mut Vec<u8>) {
    for text in ["event: ", name, "\ndata: {\"type\":\"", name, "\""] {
        output.extend_from_slice(text.as_bytes());
    }
}

/// Closes the object of an event's data, and ends the event.
fn end_event(output: &mut Vec<u8>) {
    output.extend_from_slice(b"}\n\n");
}
