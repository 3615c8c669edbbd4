//! The requests whose answers a real engine formats: those with tool calls, reasoning, a grammar or
//! log probabilities. vLLM validates and interprets their fields, so the gateway only forwards them.

use serde_json::{Value, json};

use super::RequestOptions;
use super::engine_fields::{DEPENDENT_FIELDS, ENGINE_FIELDS, THINKING_BUDGET};
use super::fields::{Fields, list_effective_fields};
use crate::api::Api;
use crate::error::ApiError;
use crate::json::serialize_with_literals;

/// The fields travel in each reservation, on connections whose queues are bounded.
const MAX_FORMAT_BYTES: usize = 1 << 20;

/// Returns [`kvfleet_protocol::EngineInput::answer_format`]. `fields` have their long strings restored.
pub(super) fn build_answer_format(
    fields: &Fields,
    options: &RequestOptions,
) -> Result<String, ApiError> {
    let mut format = json!({});
    if options.api != Api::Completions {
        // Some parsers number a call's id after those of the conversation.
        let earlier_call_count: usize = (fields.messages.iter().flatten())
            .filter_map(|message| Some(message.get("tool_calls")?.as_array()?.len()))
            .sum();
        let continues_message = fields.continue_final_message == Some(true);
        format = json!({
            "earlier_call_count": earlier_call_count,
            "tools": fields.tools,
            "chat_template_kwargs": fields.chat_template_kwargs,
            "reasoning_effort": fields.reasoning_effort,
            "add_generation_prompt": fields.add_generation_prompt.unwrap_or(!continues_message),
            "continue_final_message": continues_message,
        });
    }
    if options.continued_tokens > 0 {
        format["continued_tokens"] = options.continued_tokens.into();
    }
    format["stream"] = options.is_streaming.into();
    format["return_token_ids"] = options.returns_token_ids.then_some(true).into();
    format["stop"] = options.text.stop_strings.clone().into();
    format["include_stop_str_in_output"] = options.text.includes_stop_text.into();
    format["skip_special_tokens"] = options.text.skips_special_tokens.into();
    for table in [ENGINE_FIELDS, DEPENDENT_FIELDS, THINKING_BUDGET] {
        for (name, _) in list_effective_fields(&fields.other_fields, table) {
            format[name] = fields.other_fields[name].clone();
        }
    }
    if let Value::Object(map) = &mut format {
        map.retain(|_, value| !value.is_null());
    }
    let format = serialize_with_literals(&format);
    if format.len() > MAX_FORMAT_BYTES {
        return Err(ApiError::reject_value(format!(
            "`tools`, `response_format`, `structured_outputs` and `chat_template_kwargs` have {} \
             bytes together, but must have at most {MAX_FORMAT_BYTES}",
            format.len()
        )));
    }
    Ok(format)
}
