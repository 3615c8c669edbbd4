//! The format of Anthropic's Messages API.

use kvfleet_model::ModelConfig;
use kvfleet_protocol::{FinishReason, RequestId, ServiceTier};
use serde_json::{Map, Value, json};

use super::events::{AnswerEvent, ChoiceEnd, Usage};
use super::items::{Item, ItemChange, ItemKind, ItemList};
use super::{AnswerFormat, end_event, start_named_event, write_error_event};
use crate::api::Api;
use crate::error::ApiError;
use crate::json::{parse_with_literals, serialize_with_literals, write_field};
use crate::parsing::RequestOptions;
use crate::requests::GrantedLifetime;

pub(super) struct MessagesFormat {
    id: RequestId,
    model_name: String,
    is_streaming: bool,
    service_tier: ServiceTier,
    blocks: ItemList,
    /// The cached tokens and the lifetime at the first token.
    cache_usage: (u32, Option<GrantedLifetime>),
}

impl MessagesFormat {
    pub fn new(id: RequestId, model: &ModelConfig, options: &RequestOptions) -> Self {
        Self {
            id,
            model_name: model.name.clone(),
            is_streaming: options.is_streaming,
            service_tier: options.service_tier,
            blocks: ItemList::default(),
            cache_usage: (0, None),
        }
    }

    fn build_message(&self, end: Option<&ChoiceEnd>, mut usage: Value) -> Value {
        if self.service_tier.is_flex() {
            // Anthropic's types have no other name for a tier below the standard one.
            usage["service_tier"] = "batch".into();
        }
        let (stop_reason, stop_sequence) = end.map(|end| self.find_stop_reason(end)).unzip();
        json!({
            "id": format!("msg_{}", self.id),
            "type": "message",
            "role": "assistant",
            "model": self.model_name,
            "content": Value::from_iter(self.blocks.items.iter().map(build_block)),
            "stop_reason": stop_reason,
            "stop_sequence": stop_sequence,
            "usage": usage,
        })
    }

    /// Also returns the stop sequence. A client runs the calls only after `tool_use`, so that is not
    /// the reason if a stop sequence has cut one.
    fn find_stop_reason<'a>(&self, end: &'a ChoiceEnd) -> (&'static str, Option<&'a str>) {
        let last_call = self.blocks.list_tool_calls().last();
        match end.stop_reason.as_ref().and_then(Value::as_str) {
            _ if end.completion.finish_reason == FinishReason::Length => ("max_tokens", None),
            Some(sequence) if last_call.and_then(parse_input).is_none() => {
                ("stop_sequence", Some(sequence))
            }
            _ if last_call.is_some() => ("tool_use", None),
            _ => ("end_turn", None),
        }
    }
}

impl AnswerFormat for MessagesFormat {
    fn write_event(&mut self, event: AnswerEvent<'_>, usage: &Usage, output: &mut Vec<u8>) {
        if !self.is_streaming {
            self.blocks.append_event(&event, &mut |_, _| ());
            let message = self.build_message(event.end.as_ref(), build_usage(usage));
            return output.extend_from_slice(serialize_with_literals(&message).as_bytes());
        }
        if event.is_first {
            // Anthropic's client takes `cache_creation` only from this event. `message_delta` replaces
            // the counts, which a migration can change.
            let mut usage = *usage;
            if !usage.is_final() {
                (usage.cached_tokens, usage.lifetime) = self.cache_usage;
            }
            usage.completion_tokens = 0;
            let usage = build_usage(&usage);
            write_event(
                "message_start",
                [("message", self.build_message(None, usage))],
                output,
            );
        }
        self.blocks.append_event(&event, &mut |block, change| {
            write_block_event(block, change, output)
        });
        if let Some(end) = &event.end {
            if let Some(block) = self.blocks.items.last() {
                write_block_event(block, ItemChange::Ended, output);
            }
            let (stop_reason, stop_sequence) = self.find_stop_reason(end);
            let delta = json!({"stop_reason": stop_reason, "stop_sequence": stop_sequence});
            write_event(
                "message_delta",
                [("delta", delta), ("usage", build_usage(usage))],
                output,
            );
            write_event("message_stop", [], output);
        }
    }

    fn record_cache_usage(&mut self, cached_tokens: u32, lifetime: Option<GrantedLifetime>) {
        self.cache_usage = (cached_tokens, lifetime);
    }

    fn write_error(&mut self, error: &ApiError, output: &mut Vec<u8>) {
        write_error_event(error, &Api::Messages.format_error(error), output);
    }
}

fn write_event<const N: usize>(name: &str, fields: [(&str, Value); N], output: &mut Vec<u8>) {
    start_named_event(name, output);
    for (key, value) in fields {
        write_field(key, value, output);
    }
    end_event(output);
}

fn write_block_event(block: &Item, change: ItemChange<'_>, output: &mut Vec<u8>) {
    let index = ("index", block.index.into());
    match change {
        ItemChange::Started => write_event(
            "content_block_start",
            [index, ("content_block", build_block(block))],
            output,
        ),
        ItemChange::Appended(text) => {
            let delta = match block.kind {
                ItemKind::Reasoning => json!({"type": "thinking_delta", "thinking": text}),
                ItemKind::Text => json!({"type": "text_delta", "text": text}),
                ItemKind::ToolCall { .. } => {
                    json!({"type": "input_json_delta", "partial_json": text})
                }
            };
            write_event("content_block_delta", [index, ("delta", delta)], output);
        }
        ItemChange::Ended => write_event("content_block_stop", [index], output),
    }
}

fn build_block(block: &Item) -> Value {
    match &block.kind {
        ItemKind::Reasoning => json!({"type": "thinking", "thinking": block.text, "signature": ""}),
        ItemKind::Text => json!({"type": "text", "text": block.text}),
        ItemKind::ToolCall { id, name, .. } => {
            let input = parse_input(block).unwrap_or_default();
            json!({"type": "tool_use", "id": id, "name": name, "input": input})
        }
    }
}

/// Returns `None` unless the call's arguments are a whole object.
fn parse_input(call: &Item) -> Option<Map<String, Value>> {
    parse_with_literals(call.text.as_bytes()).ok()
}

/// Anthropic's three counts of input tokens add up to the prompt.
fn build_usage(usage: &Usage) -> Value {
    // `pool.max_idle_age` can make a lifetime shorter than either of Anthropic's.
    let (five_minute_tokens, one_hour_tokens) = match usage.lifetime.unwrap_or_default().seconds {
        ..300 => (0, 0),
        300..3600 => (usage.count_written_tokens(), 0),
        3600.. => (0, usage.count_written_tokens()),
    };
    let created_tokens = five_minute_tokens + one_hour_tokens;
    let mut object = json!({
        "input_tokens": usage.prompt_tokens - usage.cached_tokens - created_tokens,
        "cache_creation_input_tokens": created_tokens,
        "cache_read_input_tokens": usage.cached_tokens,
        "output_tokens": usage.completion_tokens,
    });
    if usage.lifetime.is_some() {
        object["cache_creation"] = json!({
            "ephemeral_5m_input_tokens": five_minute_tokens,
            "ephemeral_1h_input_tokens": one_hour_tokens,
        });
    }
    usage.add_lifetime(object)
}
