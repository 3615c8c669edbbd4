//! The format of OpenAI's Responses API.

use std::sync::Arc;

use bytes::Bytes;
use kvfleet_model::ModelConfig;
use kvfleet_protocol::{FinishReason, RequestId};
use serde_json::{Value, json};

use super::events::{AnswerEvent, Usage};
use super::items::{Item, ItemChange, ItemKind, ItemList};
use super::{AnswerFormat, AnswerHead, end_event, start_named_event, write_error_event};
use crate::api::Api;
use crate::clock::get_unix_time;
use crate::error::ApiError;
use crate::json::{parse_with_literals, serialize_with_literals, write_field, write_value};
use crate::parsing::RequestOptions;
use crate::requests::Failure;
use crate::storage::{ResponseId, ResponseStatus, StoredOutput};

const IN_PROGRESS: &str = "in_progress";
const COMPLETED: &str = "completed";
const INCOMPLETE: &str = "incomplete";
const FAILED: &str = "failed";
/// The events that start a stream. Like its last event, each has the whole response object.
pub(super) const START_EVENTS: [&str; 2] = ["created", IN_PROGRESS];

pub(super) struct ResponsesFormat {
    options: Arc<RequestOptions>,
    model_name: String,
    created_at: u64,
    items: ItemList,
    pub events: EventWriter,
    stored_id: Option<ResponseId>,
    /// The result of `build_response` after the last event.
    final_response: Value,
}

impl ResponsesFormat {
    pub fn new(
        AnswerHead {
            id,
            stored_id,
            created_at,
            ..
        }: AnswerHead,
        model: &ModelConfig,
        options: Arc<RequestOptions>,
    ) -> Self {
        Self {
            options,
            model_name: model.name.clone(),
            created_at,
            items: ItemList::default(),
            events: EventWriter { id, next_number: 0 },
            stored_id,
            final_response: Value::Null,
        }
    }

    /// Returns the response object without the fields that repeat the request.
    fn build_response(&self, status: &str, usage: Option<&Usage>) -> Value {
        let items = self.items.items.iter().map(|item| {
            let is_cut = status != COMPLETED && item.index + 1 == self.items.items.len();
            self.events
                .build_item(item, if is_cut { INCOMPLETE } else { COMPLETED })
        });
        let id = match self.stored_id {
            Some(id) => id.to_string(),
            None => format!("resp_{}", self.events.id),
        };
        let details = (status == INCOMPLETE).then(|| json!({"reason": "max_output_tokens"}));
        json!({
            "id": id,
            "object": "response",
            "created_at": self.created_at,
            "completed_at": (status == COMPLETED).then(get_unix_time),
            "model": self.model_name,
            "status": status,
            "error": null,
            "incomplete_details": details,
            "output": Value::from_iter(items),
            "usage": usage.map(build_usage),
            "background": self.options.is_background,
            "store": self.stored_id.is_some(),
        })
    }

    fn build_unfinished_response(&self, error: Option<&ApiError>) -> Value {
        let mut response = self.build_response(IN_PROGRESS, None);
        if let Some(error) = error {
            set_failure(&mut response, error);
        }
        response
    }

    /// Returns the JSON of the response so far, which is in progress or has failed with `error`.
    pub fn serialize_unfinished_response(&self, error: Option<&ApiError>) -> Bytes {
        let mut output = Vec::new();
        self.write_response(&self.build_unfinished_response(error), &mut output);
        output.into()
    }

    /// Appends the events that need no token, unless they are written.
    pub fn write_start(&mut self, output: &mut Vec<u8>) {
        if self.events.next_number == 0 {
            let response = self.build_response(IN_PROGRESS, None);
            for name in START_EVENTS {
                self.write_response_event(name, &response, output);
            }
        }
    }

    /// Appends the event that precedes `response.failed`.
    pub fn write_failure(&mut self, error: &ApiError, output: &mut Vec<u8>) {
        write_numbered_error(error, self.events.take_sequence_number(), output);
    }

    fn write_response(&self, response: &Value, output: &mut Vec<u8>) {
        write_value(response, output);
        // Joins the two objects, neither of which is empty.
        output.pop();
        output.push(b',');
        output.extend_from_slice(&self.options.echoed_fields.as_bytes()[1..]);
    }

    fn write_response_event(&mut self, name: &str, response: &Value, output: &mut Vec<u8>) {
        self.events.start_event(&format!("response.{name}"), output);
        output.extend_from_slice(br#","response":"#);
        self.write_response(response, output);
        end_event(output);
    }
}

impl AnswerFormat for ResponsesFormat {
    fn write_event(&mut self, event: AnswerEvent<'_>, usage: &Usage, output: &mut Vec<u8>) {
        let status = match event.end.as_ref().map(|end| end.completion.finish_reason) {
            None => IN_PROGRESS,
            Some(FinishReason::Stop) => COMPLETED,
            Some(_) if self.options.is_prewarm => COMPLETED,
            Some(FinishReason::Length) => INCOMPLETE,
        };
        // LiteLLM raises for a response without a message. An upload has no answer, and so adds no turn.
        let needs_item = event.end.is_some() && !self.options.is_prewarm;
        if !self.options.is_streaming {
            self.items.append_event(&event, &mut |_, _| ());
            if needs_item {
                self.items.fill_if_empty(&mut |_, _| ());
            }
            self.final_response = self.build_response(status, Some(usage));
            return;
        }
        self.write_start(output);
        let events = &mut self.events;
        let mut write_change = |item: &Item, change: ItemChange<'_>| match change {
            ItemChange::Started => events.write_item_start(item, output),
            ItemChange::Appended(text) => events.write_item_delta(item, text, output),
            ItemChange::Ended => events.write_item_end(item, COMPLETED, output),
        };
        self.items.append_event(&event, &mut write_change);
        if needs_item {
            self.items.fill_if_empty(&mut write_change);
        }
        if usage.is_final() {
            if let Some(item) = self.items.items.last() {
                events.write_item_end(item, status, output);
            }
            self.final_response = self.build_response(status, Some(usage));
        }
    }

    fn build_stored_output(&self) -> Option<StoredOutput> {
        let items = self.final_response["output"].as_array()?.clone();
        let mut response = Vec::new();
        self.write_response(&self.final_response, &mut response);
        Some(StoredOutput {
            items,
            response: response.into(),
            events: Default::default(),
        })
    }

    fn write_end(&mut self, output: &mut Vec<u8>) {
        let response = self.final_response.take();
        match response["status"].as_str() {
            Some(status) if self.options.is_streaming => {
                self.write_response_event(status, &response, output)
            }
            _ => self.write_response(&response, output),
        }
    }

    /// OpenAI's client raises only for an event with the key `error`. Others wait for `response.failed`.
    fn write_error(&mut self, error: &ApiError, output: &mut Vec<u8>) {
        self.write_failure(error, output);
        if !error.is_unknown_outcome() {
            self.write_response_event(FAILED, &self.build_unfinished_response(Some(error)), output);
        }
    }

    fn count_retained_bytes(&self) -> usize {
        let input = self.options.stored_input.as_ref();
        input.map_or(0, |input| input.items.len()) + self.options.echoed_fields.len()
    }
}

fn set_failure(response: &mut Value, error: &ApiError) {
    response["status"] = FAILED.into();
    response["error"] = json!({"code": "server_error", "message": error.message});
}

pub(crate) fn write_numbered_error(error: &ApiError, sequence_number: u64, output: &mut Vec<u8>) {
    let data = json!({
        "type": "error",
        "sequence_number": sequence_number,
        "code": error.code,
        "message": error.message,
        "param": null,
        "error": Api::Responses.format_error(error)["error"],
    });
    write_error_event(error, &data, output);
}

/// Returns the JSON of `response` as failed with `error`, or else as cancelled.
pub(crate) fn abort_stored_response(response: &[u8], error: Option<&ApiError>) -> Option<Bytes> {
    let mut response = Value::Object(parse_with_literals(response).ok()?);
    match error {
        Some(error) => set_failure(&mut response, error),
        None => response["status"] = "cancelled".into(),
    }
    Some(serialize_with_literals(&response).into())
}

/// Returns the error of the failed `response`, which keeps only its message.
pub(crate) fn create_stored_error(response: &[u8]) -> ApiError {
    let fields: Value = parse_with_literals(response).unwrap_or_default();
    ApiError {
        code: "response_failed",
        message: fields["error"]["message"]
            .as_str()
            .unwrap_or_default()
            .into(),
        ..Failure::StreamLost.into()
    }
}

/// Appends the last event of the stream of the stored `response`, which is not cancelled.
pub(crate) fn write_final_event(
    response: &[u8],
    status: ResponseStatus,
    sequence_number: u64,
    output: &mut Vec<u8>,
) {
    start_named_event(&format!("response.{}", <&str>::from(status)), output);
    write_field("sequence_number", sequence_number, output);
    output.extend_from_slice(br#","response":"#);
    output.extend_from_slice(response);
    end_event(output);
}

/// Numbers the events of a stream, and writes those of its items.
pub(super) struct EventWriter {
    id: RequestId,
    pub next_number: u64,
}

impl EventWriter {
    fn take_sequence_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number - 1
    }

    fn start_event(&mut self, name: &str, output: &mut Vec<u8>) {
        start_named_event(name, output);
        write_field("sequence_number", self.take_sequence_number(), output);
    }

    fn write_item_start(&mut self, item: &Item, output: &mut Vec<u8>) {
        self.write_item_event("response.output_item.added", item, IN_PROGRESS, output);
        self.write_part_event("response.content_part.added", item, output);
    }

    fn write_item_delta(&mut self, item: &Item, text: &str, output: &mut Vec<u8>) {
        let name = match item.kind {
            ItemKind::Reasoning => "response.reasoning_text.delta",
            ItemKind::Text => "response.output_text.delta",
            ItemKind::ToolCall { .. } => "response.function_call_arguments.delta",
        };
        self.write_text_event(name, item, ("delta", text), output);
    }

    fn write_item_end(&mut self, item: &Item, status: &str, output: &mut Vec<u8>) {
        let (name, key) = match item.kind {
            ItemKind::Reasoning => ("response.reasoning_text.done", "text"),
            ItemKind::Text => ("response.output_text.done", "text"),
            ItemKind::ToolCall { .. } => ("response.function_call_arguments.done", "arguments"),
        };
        self.write_text_event(name, item, (key, &item.text), output);
        self.write_part_event("response.content_part.done", item, output);
        self.write_item_event("response.output_item.done", item, status, output);
    }

    fn write_item_event(&mut self, name: &str, item: &Item, status: &str, output: &mut Vec<u8>) {
        self.start_event(name, output);
        write_field("output_index", item.index, output);
        write_field("item", self.build_item(item, status), output);
        end_event(output);
    }

    fn write_part_event(&mut self, name: &str, item: &Item, output: &mut Vec<u8>) {
        if let Some(part) = build_part(item) {
            self.start_content_event(name, item, output);
            write_field("part", part, output);
            end_event(output);
        }
    }

    fn write_text_event(
        &mut self,
        name: &str,
        item: &Item,
        (key, text): (&str, &str),
        output: &mut Vec<u8>,
    ) {
        self.start_content_event(name, item, output);
        write_field(key, text, output);
        match &item.kind {
            ItemKind::Reasoning => {}
            ItemKind::Text => output.extend_from_slice(br#","logprobs":[]"#),
            ItemKind::ToolCall { name, .. } => write_field("name", name, output),
        }
        end_event(output);
    }

    fn start_content_event(&mut self, name: &str, item: &Item, output: &mut Vec<u8>) {
        self.start_event(name, output);
        write_field("item_id", self.format_item_id(item), output);
        write_field("output_index", item.index, output);
        if !matches!(item.kind, ItemKind::ToolCall { .. }) {
            write_field("content_index", 0, output);
        }
    }

    fn format_item_id(&self, item: &Item) -> String {
        let prefix = match item.kind {
            ItemKind::Reasoning => "rs",
            ItemKind::Text => "msg",
            ItemKind::ToolCall { .. } => "fc",
        };
        format!("{prefix}_{}_{}", self.id, item.index)
    }

    fn build_item(&self, item: &Item, status: &str) -> Value {
        let content = Value::from_iter(build_part(item).filter(|_| status != IN_PROGRESS));
        let mut value = match &item.kind {
            ItemKind::Reasoning => json!({"type": "reasoning", "summary": [], "content": content}),
            ItemKind::Text => json!({"type": "message", "role": "assistant", "content": content}),
            ItemKind::ToolCall { id, name, .. } => {
                json!({"type": "function_call", "call_id": id, "name": name, "arguments": item.text})
            }
        };
        value["id"] = self.format_item_id(item).into();
        value["status"] = status.into();
        value
    }
}

/// A tool call has no content part, and every other item has one.
fn build_part(item: &Item) -> Option<Value> {
    let text = &item.text;
    match item.kind {
        ItemKind::Reasoning => Some(json!({"type": "reasoning_text", "text": text})),
        ItemKind::Text => {
            Some(json!({"type": "output_text", "text": text, "annotations": [], "logprobs": []}))
        }
        ItemKind::ToolCall { .. } => None,
    }
}

fn build_usage(usage: &Usage) -> Value {
    usage.add_lifetime(json!({
        "input_tokens": usage.prompt_tokens,
        "input_tokens_details": {
            "cached_tokens": usage.cached_tokens,
            "cache_write_tokens": usage.count_written_tokens(),
        },
        "output_tokens": usage.completion_tokens,
        "output_tokens_details": {"reasoning_tokens": usage.reasoning_tokens.unwrap_or(0)},
        "total_tokens": usage.prompt_tokens + usage.completion_tokens,
    }))
}
