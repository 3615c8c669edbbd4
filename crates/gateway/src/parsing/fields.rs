//! The JSON fields of both completion endpoints, and those of OpenAI and vLLM that are not supported.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::{Map, Value};

use super::messages::Message;
use crate::error::ApiError;

/// The known fields that would change the prompt or the answer, each with the JSON of its values
/// that change nothing. Null is always such a value.
const UNSUPPORTED_FIELDS: &[(&str, &[&str])] = &[
    ("audio", &[]),
    ("bad_words", &["[]"]),
    ("best_of", &["1"]),
    ("chat_template", &[]),
    ("ec_transfer_params", &["{}"]),
    ("echo", &["false"]),
    ("function_call", &["\"none\"", "\"auto\""]),
    ("functions", &["[]"]),
    ("guided_choice", &[]),
    ("guided_grammar", &[]),
    ("guided_json", &[]),
    ("guided_regex", &[]),
    ("include_reasoning", &["true"]),
    ("kv_transfer_params", &["{}"]),
    ("length_penalty", &["1", "1.0"]),
    ("logits_processors", &["[]"]),
    ("logprob_token_ids", &["[]"]),
    ("logprobs", &["false"]),
    ("mm_payload", &[]),
    ("modalities", &["[\"text\"]"]),
    ("n", &["1"]),
    ("prompt_embeds", &[]),
    ("prompt_logprobs", &[]),
    ("repetition_detection", &[]),
    ("response_format", &["{\"type\":\"text\"}"]),
    ("return_prompt_text", &["false"]),
    ("return_token_offsets", &["false"]),
    ("structural_tag", &[]),
    ("structured_outputs", &["{}"]),
    ("suffix", &["\"\""]),
    ("thinking_token_budget", &[]),
    ("tool_choice", &["\"auto\"", "\"none\""]),
    ("top_logprobs", &["0"]),
    ("truncate_prompt_tokens", &[]),
    ("use_beam_search", &["false"]),
    ("verbosity", &["\"medium\""]),
    ("vllm_xargs", &["{}"]),
    ("web_search_options", &[]),
];

/// Every field may be null or absent.
#[derive(Debug, Deserialize)]
#[serde(expecting = "a JSON object")]
pub(super) struct Fields {
    pub model: Option<String>,
    pub prompt: Option<Value>,
    pub add_special_tokens: Option<bool>,
    pub cache_salt: Option<String>,
    pub priority: Option<i64>,

    pub messages: Option<Vec<Message>>,
    pub tools: Option<Vec<Value>>,
    pub documents: Option<Vec<Value>>,
    pub chat_template_kwargs: Option<Map<String, Value>>,
    pub reasoning_effort: Option<String>,
    pub add_generation_prompt: Option<bool>,
    pub continue_final_message: Option<bool>,

    pub max_tokens: Option<u32>,
    pub max_completion_tokens: Option<u32>,
    pub min_tokens: Option<u32>,
    pub ignore_eos: Option<bool>,
    pub stop: Option<StopStrings>,
    pub stop_token_ids: Option<Vec<u32>>,
    pub include_stop_str_in_output: Option<bool>,
    pub skip_special_tokens: Option<bool>,

    pub temperature: Option<f32>,
    pub top_p: Option<f32>,
    pub top_k: Option<i64>,
    pub min_p: Option<f32>,
    pub seed: Option<i64>,
    pub presence_penalty: Option<f32>,
    pub frequency_penalty: Option<f32>,
    pub repetition_penalty: Option<f32>,
    pub logit_bias: Option<BTreeMap<u32, f32>>,
    pub allowed_token_ids: Option<Vec<u32>>,

    pub stream: Option<bool>,
    pub stream_options: Option<StreamOptions>,
    pub return_token_ids: Option<bool>,

    #[serde(flatten)]
    other_fields: Map<String, Value>,
}

impl Fields {
    /// Unknown fields pass.
    pub fn check_support(&self) -> Result<(), ApiError> {
        for (name, value) in self
            .other_fields
            .iter()
            .filter(|(_, value)| !value.is_null())
        {
            if let Some((_, neutral_values)) =
                UNSUPPORTED_FIELDS.iter().find(|(known, _)| known == name)
                && !neutral_values.contains(&value.to_string().as_str())
            {
                return Err(ApiError::reject_unsupported(format!(
                    "`{name}` must be {}: other values are not supported",
                    [neutral_values, &["omitted"][..]].concat().join(" or ")
                )));
            }
        }
        Ok(())
    }
}

#[derive(Debug, Deserialize)]
#[serde(untagged, expecting = "expected a string or an array of strings")]
pub(super) enum StopStrings {
    One(String),
    Many(Vec<String>),
}

#[derive(Debug, Default, Deserialize)]
#[serde(expecting = "an object")]
pub(super) struct StreamOptions {
    pub include_usage: Option<bool>,
    pub continuous_usage_stats: Option<bool>,
}
