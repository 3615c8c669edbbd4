//! The JSON fields of both completion endpoints.

use serde::Deserialize;
use serde_json::Value;

use crate::error::ApiError;

/// Every field may be null or absent. Unknown fields are ignored.
#[derive(Debug, Deserialize)]
#[serde(expecting = "a JSON object")]
pub(super) struct Fields {
    pub model: Option<String>,
    pub prompt: Option<Value>,
    pub messages: Option<Vec<Message>>,
    pub tools: Option<Value>,
    pub add_generation_prompt: Option<bool>,
    pub max_tokens: Option<u32>,
    pub max_completion_tokens: Option<u32>,
    pub min_tokens: Option<u32>,
    pub ignore_eos: Option<bool>,
    pub stream: Option<bool>,
    pub stream_options: Option<StreamOptions>,
    pub return_token_ids: Option<bool>,
    pub cache_salt: Option<String>,
    pub priority: Option<i64>,
    n: Option<u32>,
    best_of: Option<u32>,
    echo: Option<bool>,
    logprobs: Option<Value>,
    top_logprobs: Option<u32>,
    prompt_logprobs: Option<Value>,
    stop: Option<Value>,
    stop_token_ids: Option<Vec<u32>>,
    suffix: Option<String>,
    response_format: Option<Value>,
    tool_choice: Option<Value>,
}

impl Fields {
    /// Rejects the fields that ask for an answer of another shape than the gateway produces.
    pub fn check_support(&self) -> Result<(), ApiError> {
        let is_stop = |stop: &Value| *stop != "" && stop.as_array().is_none_or(|a| !a.is_empty());
        let is_forced = |choice: &Value| *choice != "auto" && *choice != "none";
        let checks = [
            ("n", "1", self.n.is_some_and(|count| count != 1)),
            ("best_of", "1", self.best_of.is_some_and(|count| count != 1)),
            ("echo", "false", self.echo == Some(true)),
            (
                "logprobs",
                "false",
                self.logprobs.as_ref().is_some_and(|value| *value != false),
            ),
            (
                "top_logprobs",
                "0",
                self.top_logprobs.is_some_and(|count| count != 0),
            ),
            ("prompt_logprobs", "null", self.prompt_logprobs.is_some()),
            ("stop", "empty", self.stop.as_ref().is_some_and(is_stop)),
            (
                "stop_token_ids",
                "empty",
                self.stop_token_ids.as_ref().is_some_and(|a| !a.is_empty()),
            ),
            (
                "suffix",
                "empty",
                self.suffix
                    .as_ref()
                    .is_some_and(|suffix| !suffix.is_empty()),
            ),
            (
                "response_format",
                "of type \"text\"",
                self.response_format
                    .as_ref()
                    .is_some_and(|format| format["type"] != "text"),
            ),
            (
                "tool_choice",
                "\"auto\" or \"none\"",
                self.tool_choice.as_ref().is_some_and(is_forced),
            ),
        ];
        match checks.iter().find(|(_, _, is_unsupported)| *is_unsupported) {
            Some((field, supported, _)) => Err(ApiError::reject_unsupported(format!(
                "`{field}` must be {supported} or omitted: other values are not supported"
            ))),
            None => Ok(()),
        }
    }
}

#[derive(Debug, Default, Deserialize)]
#[serde(expecting = "an object")]
pub(super) struct StreamOptions {
    pub include_usage: Option<bool>,
    pub continuous_usage_stats: Option<bool>,
}

/// A chat message, with whatever further fields the chat template may read.
pub(crate) type Message = serde_json::Map<String, Value>;
