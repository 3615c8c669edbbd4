//! The JSON of answers and stream chunks. Chunks are the most frequent output of a gateway, so
//! they are joined from prepared fragments instead of being serialized.

use std::sync::Arc;

use bytes::Bytes;
use kvfleet_model::{EngineKind, ModelConfig};
use kvfleet_protocol::{FinishReason, RequestId};
use serde_json::{Map, Value};

use super::memory::MemoryCharge;
use crate::answer_deltas::DeltaQueue;
use crate::answer_text::{AnswerText, StopReason};
use crate::driver::Completion;
use crate::error::ApiError;
use crate::http::record::{Usage, get_finish_reason_name};
use crate::http::response::get_unix_time;
use crate::json::{write_integer, write_token_ids};
use crate::parsing::{Api, RequestOptions};
use crate::preparation::PreparedRequest;
use crate::tokenizer::Tokenizer;

/// Some clients read the message from the comment line, others from the data.
pub(super) fn format_error_event(error: &ApiError) -> String {
    format!(
        "event: error\n: {}\ndata: {}\n\n",
        error.message,
        error.to_json()
    )
}

/// Output that stays charged until the client has read it.
struct ChargedOutput {
    output: Vec<u8>,
    _charge: MemoryCharge,
}

impl AsRef<[u8]> for ChargedOutput {
    fn as_ref(&self) -> &[u8] {
        &self.output
    }
}

/// Writes one answer, whole or as chunks.
pub(super) struct AnswerWriter {
    pub options: Arc<RequestOptions>,
    pub max_tokens: u32,
    pub usage: Usage,
    /// The fields that start every object, up to the opening of `choices`.
    envelope: Vec<u8>,
    /// Goes into the first object.
    prompt_token_ids: Option<(Vec<u8>, MemoryCharge)>,
    text: AnswerText,
    /// The ids that wait for their text, if the client asked for ids.
    held_token_ids: Vec<u32>,
    /// When the engine stops by itself, its last token marks the end and is not text.
    ends_with_eos_token: bool,
    /// Takes the place of `text` if the engine formats the answer.
    deltas: Option<Arc<DeltaQueue>>,
    /// From the last delta, if the engine has a reasoning parser.
    reasoning_tokens: Option<Value>,
    /// The last delta says that its token may be part of a stop string.
    is_delta_held: bool,
    /// The chunks of such tokens, after which another request could not continue the answer.
    held_chunks: Vec<u8>,
}

impl AnswerWriter {
    pub fn new(
        id: RequestId,
        tokenizer: Arc<Tokenizer>,
        model: &ModelConfig,
        request: PreparedRequest,
        charge: MemoryCharge,
        deltas: Option<Arc<DeltaQueue>>,
    ) -> Self {
        let (id_prefix, object) = match (request.options.api, request.options.is_streaming) {
            (Api::Completions, _) => ("cmpl", "text_completion"),
            (Api::Chat, false) => ("chatcmpl", "chat.completion"),
            (Api::Chat, true) => ("chatcmpl", "chat.completion.chunk"),
        };
        Self {
            text: AnswerText::new(tokenizer, request.options.text.clone()),
            ends_with_eos_token: model.engine != EngineKind::Simulated && !request.options.text.includes_stop_text,
            held_token_ids: Vec::new(),
            deltas,
            reasoning_tokens: None,
            is_delta_held: false,
            held_chunks: Vec::new(),
            options: request.options,
            max_tokens: request.limits.max_tokens,
            usage: Usage {
                prompt_tokens: request.prompt.get_token_count(model.block_tokens),
                completion_tokens: 0,
            },
            envelope: format!(
                r#"{{"id":"{id_prefix}-{id}","object":"{object}","created":{},"model":{},"choices":["#,
                get_unix_time(),
                Value::from(model.name.as_str()),
            ).into_bytes(),
            prompt_token_ids: request.prompt_token_ids.map(|json| (json, charge)),
        }
    }

    /// Returns the body of a response that is not streamed.
    pub fn write_answer(&mut self, tokens: &[u32], completion: Completion) -> Bytes {
        let mut output = self.allocate_output(tokens);
        let charge = self.write_choices(tokens, Some(completion), &mut output);
        self.write_usage(Some(completion), &mut output);
        output.push(b'}');
        convert_to_bytes(output, charge)
    }

    /// Returns the chunk of `tokens` and, with `completion`, the events that end the stream.
    pub fn write_events(&mut self, tokens: &[u32], completion: Option<Completion>) -> Bytes {
        let mut output = self.allocate_output(tokens);
        let charge = self.write_chunk(tokens, completion, &mut output);
        if completion.is_some() {
            if self.options.includes_usage {
                output.extend_from_slice(b"data: ");
                output.extend_from_slice(&self.envelope);
                output.push(b']');
                self.write_usage(completion, &mut output);
                output.extend_from_slice(b"}\n\n");
            }
            output.extend_from_slice(b"data: [DONE]\n\n");
        }
        convert_to_bytes(output, charge)
    }

    /// Returns the charge for the prompt's ids if it wrote them.
    pub fn write_chunk(
        &mut self,
        tokens: &[u32],
        completion: Option<Completion>,
        output: &mut Vec<u8>,
    ) -> Option<MemoryCharge> {
        // The deltas of a stream cannot be joined without knowing their meaning.
        if self.deltas.is_some() && tokens.len() > 1 {
            let charges = tokens.iter().enumerate().map(|(index, &token)| {
                self.write_chunk(
                    &[token],
                    completion.filter(|_| index + 1 == tokens.len()),
                    output,
                )
            });
            return charges.fold(None, Option::or);
        }
        let start = output.len();
        output.extend_from_slice(b"data: ");
        let charge = self.write_choices(tokens, completion, output);
        if self.options.has_continuous_usage {
            self.write_usage(completion, output);
        }
        output.extend_from_slice(b"}\n\n");
        if self.is_delta_held {
            // A comment takes its place, because an empty HTTP chunk would end the response.
            self.held_chunks.extend(output.splice(start.., *b":\n\n"));
        } else if !self.held_chunks.is_empty() {
            output.splice(start..start, self.held_chunks.drain(..));
        }
        charge
    }

    fn allocate_output(&self, tokens: &[u32]) -> Vec<u8> {
        let prompt_bytes = self
            .prompt_token_ids
            .as_ref()
            .map_or(0, |(json, _)| json.len() + 1024);
        Vec::with_capacity(self.envelope.len() + 128 + 16 * tokens.len() + prompt_bytes)
    }

    /// Leaves the object open. Returns the charge for the prompt's ids if it wrote them.
    fn write_choices(
        &mut self,
        tokens: &[u32],
        completion: Option<Completion>,
        output: &mut Vec<u8>,
    ) -> Option<MemoryCharge> {
        let is_first = self.usage.completion_tokens == 0;
        self.usage.completion_tokens += tokens.len() as u32;
        output.extend_from_slice(&self.envelope);
        let mut returns_token_ids = self.options.returns_token_ids;
        let held_count = match &self.deltas {
            Some(deltas) => {
                let fields = deltas.take_fields(tokens.len());
                // The engine sets it to null if the ids would reveal excluded reasoning.
                returns_token_ids &= !fields.contains_key("token_ids");
                self.write_engine_choice(fields, is_first, output);
                0
            }
            None => self.write_text_choice(tokens, completion, is_first, output),
        };
        if returns_token_ids {
            output.extend_from_slice(br#","token_ids":"#);
            self.held_token_ids.extend_from_slice(tokens);
            let token_count = self.held_token_ids.len() - held_count;
            write_token_ids(self.held_token_ids.drain(..token_count), output);
        }
        // vLLM puts the prompt's ids inside the choice for completions, and after it for chat.
        let (before_prompt, after_prompt) = match self.options.api {
            Api::Completions => ("", "}]"),
            Api::Chat => ("}]", ""),
        };
        output.extend_from_slice(before_prompt.as_bytes());
        let charge = self.prompt_token_ids.take().map(|(json, charge)| {
            output.extend_from_slice(br#","prompt_token_ids":"#);
            output.extend_from_slice(&json);
            charge
        });
        output.extend_from_slice(after_prompt.as_bytes());
        charge
    }

    /// Leaves the choice open.
    fn write_engine_choice(
        &mut self,
        mut fields: Map<String, Value>,
        is_first: bool,
        output: &mut Vec<u8>,
    ) {
        self.reasoning_tokens = fields.remove("reasoning_tokens");
        self.is_delta_held = fields.remove("is_held").is_some();
        fields.shift_insert(0, "index".into(), 0.into());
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
        serde_json::to_writer(&mut *output, &fields).expect("a Vec accepts every write");
        output.pop();
    }

    /// Leaves the choice open. Returns the number of ids that wait for their text.
    fn write_text_choice(
        &mut self,
        tokens: &[u32],
        completion: Option<Completion>,
        is_first: bool,
        output: &mut Vec<u8>,
    ) -> usize {
        let (text_start, text_end) = match (self.options.api, self.options.is_streaming) {
            (Api::Completions, _) => (r#"{"index":0,"text":"#, ""),
            (Api::Chat, true) if !is_first => (r#"{"index":0,"delta":{"content":"#, "}"),
            (Api::Chat, is_streaming) => {
                output.extend_from_slice(match is_streaming {
                    true => br#"{"index":0,"delta":{"role":"#,
                    false => br#"{"index":0,"message":{"role":"#,
                });
                serde_json::to_writer(&mut *output, self.get_role())
                    .expect("a Vec accepts every write");
                (r#","content":"#, "}")
            }
        };
        output.extend_from_slice(text_start.as_bytes());
        let held_count = self.write_text(tokens, completion, output);
        output.extend_from_slice(text_end.as_bytes());
        output.extend_from_slice(br#","logprobs":null,"finish_reason":"#);
        match completion {
            Some(Completion { finish_reason, .. }) => {
                output.extend_from_slice(
                    format!("\"{}\"", get_finish_reason_name(finish_reason)).as_bytes(),
                );
            }
            None => output.extend_from_slice(b"null"),
        }
        if let Some(reason) = self.find_stop_reason(tokens, completion) {
            output.extend_from_slice(format!(r#","stop_reason":{reason}"#).as_bytes());
        }
        held_count
    }

    fn get_role(&self) -> &str {
        self.options
            .continued_role
            .as_deref()
            .unwrap_or("assistant")
    }

    /// vLLM names the string or the token that ended an answer, unless that is the primary end token.
    fn find_stop_reason(&self, tokens: &[u32], completion: Option<Completion>) -> Option<Value> {
        let primary_eos = self.options.primary_eos_token_id;
        let token = match self.text.get_stop_reason() {
            Some(StopReason::String(stop)) => return Some(stop.as_str().into()),
            Some(&StopReason::TokenId(token)) => token,
            None if completion?.finish_reason == FinishReason::Stop => {
                primary_eos.and(tokens.last().copied())?
            }
            None => return None,
        };
        (Some(token) != primary_eos).then(|| token.into())
    }

    /// Appends the new text as a JSON string. Returns the number of ids that wait for their text.
    fn write_text(
        &mut self,
        tokens: &[u32],
        completion: Option<Completion>,
        output: &mut Vec<u8>,
    ) -> usize {
        let has_eos_token = self.ends_with_eos_token
            && completion.is_some_and(|end| {
                end.finish_reason == FinishReason::Stop && !end.is_stopped_by_client
            });
        self.text
            .append_tokens(&tokens[..tokens.len().saturating_sub(has_eos_token.into())]);
        let write_string = |text: &str| {
            serde_json::to_writer(output, text).expect("a Vec accepts every write");
        };
        if self.options.returns_token_ids && completion.is_none() {
            return self.text.take_continuable_text(write_string);
        }
        self.text.take_text(completion.is_some(), write_string);
        0
    }

    fn write_usage(&self, completion: Option<Completion>, output: &mut Vec<u8>) {
        let Usage {
            prompt_tokens,
            completion_tokens,
        } = self.usage;
        for (key, value) in [
            (r#","usage":{"prompt_tokens":"#, prompt_tokens),
            (r#","completion_tokens":"#, completion_tokens),
            (r#","total_tokens":"#, prompt_tokens + completion_tokens),
        ] {
            output.extend_from_slice(key.as_bytes());
            write_integer(value, output);
        }
        if let Some(count) = &self.reasoning_tokens {
            let details = format!(r#","completion_tokens_details":{{"reasoning_tokens":{count}}}"#);
            output.extend_from_slice(details.as_bytes());
        }
        if let Some(completion) = completion {
            output.extend_from_slice(br#","prompt_tokens_details":{"cached_tokens":"#);
            write_integer(completion.cached_tokens, output);
            output.push(b'}');
        }
        output.push(b'}');
    }
}

fn convert_to_bytes(output: Vec<u8>, charge: Option<MemoryCharge>) -> Bytes {
    match charge {
        Some(charge) => Bytes::from_owner(ChargedOutput {
            output,
            _charge: charge,
        }),
        // With spare capacity, `Bytes` would allocate a second time. mimalloc shrinks in place.
        None => output.into_boxed_slice().into(),
    }
}
