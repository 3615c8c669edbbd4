//! The format of completions and chats. Their chunks are the most frequent output of a gateway, so
//! they are joined from prepared fragments instead of being serialized.

use std::sync::Arc;

use kvfleet_model::ModelConfig;
use kvfleet_protocol::StreamPosition;
use serde_json::{Map, Value};

use super::events::{AnswerEvent, Content, LIFETIME_KEY, Usage, get_finish_reason_name};
use super::{AnswerFormat, AnswerHead, EventId, EventIdWriter, end_event, write_error_event};
use crate::api::Api;
use crate::error::ApiError;
use crate::json::{write_field, write_integer, write_token_ids, write_value};
use crate::parsing::RequestOptions;
use crate::preparation::PreparedRequest;
use crate::requests::GrantedLifetime;

pub(super) struct ChoicesFormat {
    options: Arc<RequestOptions>,
    /// The start of the body or of every chunk, up to the opening of `choices`.
    envelope: Vec<u8>,
    /// Is written once.
    prompt_token_ids: Option<Vec<u8>>,
    event_ids: Option<EventIdWriter>,
}

impl ChoicesFormat {
    pub fn new(
        AnswerHead { id, created_at, .. }: AnswerHead,
        model: &ModelConfig,
        request: PreparedRequest,
    ) -> Self {
        let is_streaming = request.options.is_streaming;
        let (id_prefix, object) = match (request.options.api, is_streaming) {
            (Api::Completions, _) => ("cmpl", "text_completion"),
            (_, false) => ("chatcmpl", "chat.completion"),
            (_, true) => ("chatcmpl", "chat.completion.chunk"),
        };
        // A valid version needs no escaping.
        let fingerprint_field = (model.version.as_ref()).map_or(String::new(), |version| {
            format!(r#""system_fingerprint":"{version}","#)
        });
        let tier_field = match request.options.service_tier.is_flex() {
            true => r#""service_tier":"flex","#,
            false => "",
        };
        let envelope = format!(
            r#"{}{{"id":"{id_prefix}-{id}","object":"{object}","created":{},"model":{},{fingerprint_field}{tier_field}"choices":["#,
            if is_streaming { "data: " } else { "" },
            created_at,
            Value::from(model.name.as_str()),
        );
        Self {
            options: request.options,
            envelope: envelope.into_bytes(),
            prompt_token_ids: request.prompt_token_ids,
            event_ids: None,
        }
    }

    fn write_chunk(&mut self, event: AnswerEvent<'_>, usage: &Usage, output: &mut Vec<u8>) {
        let choice_index = event.choice_index;
        let position = match &mut self.event_ids {
            Some(ids) => ids.advance_choice(choice_index, event.tokens, event.end.is_some()),
            None => Some(StreamPosition::default()),
        };
        let Some(position) = position else {
            return;
        };
        if let Some(ids) = &mut self.event_ids {
            ids.write_id(choice_index, position, output);
        }
        output.extend_from_slice(&self.envelope);
        self.write_choice(event, output);
        // The client of a resumed stream also has tokens of choices that have not been decoded again yet.
        let usage = self.options.has_continuous_usage.then(|| {
            let sent_count = (self.event_ids.as_ref()).map_or(0, EventIdWriter::count_sent_tokens);
            let mut usage = *usage;
            usage.completion_tokens = usage.completion_tokens.max(sent_count);
            usage
        });
        self.end_choices(usage.as_ref(), output);
        end_event(output);
    }

    fn write_stream_end(&mut self, usage: &Usage, output: &mut Vec<u8>) {
        if self.options.includes_usage {
            output.extend_from_slice(&self.envelope);
            self.end_choices(Some(usage), output);
            end_event(output);
        }
        output.extend_from_slice(b"data: [DONE]\n\n");
    }

    fn write_choice(&mut self, mut event: AnswerEvent<'_>, output: &mut Vec<u8>) {
        output.extend_from_slice(br#"{"index":"#);
        write_integer(event.choice_index as u32, output);
        match event.content {
            Content::Text(text) => self.write_text_fields(text, &event, output),
            Content::Fields(ref mut fields) => {
                self.write_engine_fields(fields, event.is_first, output)
            }
        }
        if let Some(token_ids) = event.token_ids {
            output.extend_from_slice(br#","token_ids":"#);
            write_token_ids(token_ids.iter().copied(), output);
        }
        // vLLM puts the prompt's ids inside the choice for completions, and after the choices for chats.
        if self.options.api == Api::Completions {
            self.write_prompt_token_ids(output);
        }
        output.push(b'}');
    }

    /// Leaves the enclosing object open.
    fn end_choices(&mut self, usage: Option<&Usage>, output: &mut Vec<u8>) {
        output.push(b']');
        self.write_prompt_token_ids(output);
        if let Some(usage) = usage {
            write_usage(usage, output);
        }
    }

    fn write_prompt_token_ids(&mut self, output: &mut Vec<u8>) {
        /// Capacity for the rest of the object, so that the buffer does not double.
        const TRAILER_BYTES: usize = 1024;
        if let Some(json) = self.prompt_token_ids.take() {
            output.reserve(json.len() + TRAILER_BYTES);
            output.extend_from_slice(br#","prompt_token_ids":"#);
            output.extend(json);
        }
    }

    fn write_engine_fields(
        &self,
        fields: &mut Map<String, Value>,
        is_first: bool,
        output: &mut Vec<u8>,
    ) {
        fields.entry("finish_reason").or_insert(Value::Null);
        if let Some(Value::Object(message)) = fields.get_mut("message") {
            message.insert("role".into(), self.get_role().into());
        }
        if is_first && let Some(Value::Object(delta)) = fields.get_mut("delta") {
            delta.shift_insert(0, "role".into(), self.get_role().into());
            if delta.get("content").is_none_or(Value::is_null) {
                delta.insert("content".into(), "".into());
            }
        }
        for (key, value) in fields {
            write_field(key, value, output);
        }
    }

    fn write_text_fields(&self, text: &str, event: &AnswerEvent<'_>, output: &mut Vec<u8>) {
        let (text_start, text_end) = match (self.options.api, self.options.is_streaming) {
            (Api::Completions, _) => (r#","text":"#, ""),
            (_, true) if !event.is_first => (r#","delta":{"content":"#, "}"),
            (_, is_streaming) => {
                output.extend_from_slice(match is_streaming {
                    true => br#","delta":{"role":"#,
                    false => br#","message":{"role":"#,
                });
                write_value(self.get_role(), output);
                (r#","content":"#, "}")
            }
        };
        output.extend_from_slice(text_start.as_bytes());
        write_value(text, output);
        output.extend_from_slice(text_end.as_bytes());
        output.extend_from_slice(br#","logprobs":null,"finish_reason":"#);
        let end = event.end.as_ref();
        write_value(
            end.map(|end| get_finish_reason_name(end.completion.finish_reason)),
            output,
        );
        if let Some(reason) = end.and_then(|end| end.stop_reason.as_ref()) {
            write_field("stop_reason", reason, output);
        }
    }

    fn get_role(&self) -> &str {
        self.options
            .continued_role
            .as_deref()
            .unwrap_or("assistant")
    }
}

impl AnswerFormat for ChoicesFormat {
    fn write_event(&mut self, event: AnswerEvent<'_>, usage: &Usage, output: &mut Vec<u8>) {
        if self.options.is_streaming {
            self.write_chunk(event, usage, output);
            if usage.is_final() && !self.has_diverged() {
                self.write_stream_end(usage, output);
            }
            return;
        }
        output.extend_from_slice(match event.choice_index {
            0 => &self.envelope,
            _ => b",",
        });
        self.write_choice(event, output);
        if usage.is_final() {
            self.end_choices(Some(usage), output);
            output.push(b'}');
        }
    }

    fn get_max_event_tokens(&self, choice_index: usize) -> usize {
        let replayed_count = self
            .event_ids
            .as_ref()
            .map(|ids| ids.count_replayed_tokens(choice_index));
        replayed_count
            .filter(|&count| count > 0)
            .unwrap_or(usize::MAX)
    }

    fn set_last_event_id(&mut self, last_id: EventId) {
        // The client has the first chunk, whichever choice that was.
        if (last_id.positions.iter()).any(|&position| position != StreamPosition::default()) {
            self.prompt_token_ids = None;
        }
        self.event_ids = Some(EventIdWriter::new(last_id));
    }

    fn record_cache_usage(&mut self, cached_tokens: u32, _lifetime: Option<GrantedLifetime>) {
        if let Some(ids) = &mut self.event_ids {
            ids.record_cached_tokens(cached_tokens);
        }
    }

    fn has_diverged(&self) -> bool {
        self.event_ids.as_ref().is_some_and(|ids| ids.has_diverged)
    }

    fn write_error(&mut self, error: &ApiError, output: &mut Vec<u8>) {
        write_error_event(error, &self.options.api.format_error(error), output);
    }

    fn count_retained_bytes(&self) -> usize {
        self.prompt_token_ids.as_ref().map_or(0, Vec::len)
    }
}

fn write_usage(usage: &Usage, output: &mut Vec<u8>) {
    for (key, value) in [
        (r#","usage":{"prompt_tokens":"#, usage.prompt_tokens),
        (r#","completion_tokens":"#, usage.completion_tokens),
        (
            r#","total_tokens":"#,
            usage.prompt_tokens.saturating_add(usage.completion_tokens),
        ),
    ] {
        output.extend_from_slice(key.as_bytes());
        write_integer(value, output);
    }
    for (key, value) in [
        (
            r#","completion_tokens_details":{"reasoning_tokens":"#,
            usage.reasoning_tokens,
        ),
        (
            r#","prompt_tokens_details":{"cached_tokens":"#,
            usage.is_final().then_some(usage.cached_tokens),
        ),
    ] {
        if let Some(value) = value {
            output.extend_from_slice(key.as_bytes());
            write_integer(value, output);
            output.push(b'}');
        }
    }
    if let Some(lifetime) = usage.lifetime {
        write_field(LIFETIME_KEY, lifetime, output);
    }
    output.push(b'}');
}
