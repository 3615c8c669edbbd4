//! The fields of a request, with the names that they have in a completion or a chat. Requests of the
//! other APIs are converted into them.

use std::collections::BTreeMap;

use kvfleet_protocol::ServiceTier;
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::api::Api;
use crate::error::ApiError;
use crate::tokenizer::Message;

/// Fields, each with the JSON of its values that change nothing. Null is always such a value.
pub(super) type FieldTable = &'static [(&'static str, &'static [&'static str])];

pub(super) const UNSUPPORTED_CAUSE: &str = "other values are not supported";

/// The fields of OpenAI and vLLM that would change the prompt or the answer.
const UNSUPPORTED_FIELDS: FieldTable = &[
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
    ("kv_transfer_params", &["{}"]),
    ("length_penalty", &["1", "1.0"]),
    ("logits_processors", &["[]"]),
    ("logprob_token_ids", &["[]"]),
    ("mm_payload", &["\"tensors\""]),
    ("modalities", &["[\"text\"]"]),
    ("moderation", &[]),
    ("prompt_embeds", &[]),
    ("prompt_logprobs", &[]),
    ("repetition_detection", &[]),
    ("return_prompt_text", &["false"]),
    ("return_token_offsets", &["false"]),
    ("return_token_strs", &["false"]),
    ("return_weight_versions", &["false"]),
    ("structural_tag", &[]),
    ("suffix", &["\"\""]),
    ("truncate_prompt_tokens", &[]),
    ("use_beam_search", &["false"]),
    ("verbosity", &["\"medium\""]),
    ("vllm_xargs", &["{}"]),
    ("watermarking", &["true"]),
    ("web_search_options", &[]),
];
/// The same for SGLang. Its `extra_key` separates caches, like `cache_salt`.
const SGLANG_FIELDS: FieldTable = &[
    ("custom_logit_processor", &[]),
    ("custom_params", &["{}"]),
    ("ebnf", &[]),
    ("extra_key", &[]),
    ("input_ids", &[]),
    ("json_schema", &[]),
    ("lora_path", &[]),
    ("no_stop_trim", &["false"]),
    ("regex", &[]),
    ("return_cached_tokens_details", &["false"]),
    ("return_flat_raw_output_top_logprobs", &["false"]),
    ("return_flat_raw_sampling_mask", &["false"]),
    ("return_hidden_states", &["false"]),
    ("return_input_ids_in_sglext", &["false"]),
    ("return_meta_info", &["false"]),
    ("return_output_ids_in_sglext", &["false"]),
    ("return_prompt_token_ids", &["false"]),
    ("return_routed_experts", &["false"]),
    ("return_sampling_mask", &["false"]),
    ("return_spec_tokens_details", &["false"]),
    ("sampling_params", &["{}"]),
    ("separate_reasoning", &["true"]),
    ("session_params", &["{}"]),
    ("stop_regex", &["[]"]),
    ("stream_reasoning", &["true"]),
    ("task", &[]),
    ("thinking", &[]),
    ("watermark", &["false"]),
];
/// The same for the Responses and Messages APIs, whose adapters remove the fields that they convert.
const OTHER_API_FIELDS: FieldTable = &[
    ("background", &["false"]),
    ("compaction", &[]),
    ("container", &[]),
    ("context_management", &["[]"]),
    ("conversation", &[]),
    ("fallbacks", &["[]"]),
    ("inference_geo", &["\"global\""]),
    ("input", &[]),
    ("instructions", &["\"\""]),
    ("max_output_tokens", &[]),
    ("mcp_servers", &["[]"]),
    ("output_config", &["{}"]),
    ("output_format", &[]),
    ("personality", &[]),
    ("previous_input_messages", &["[]"]),
    ("previous_response_id", &[]),
    ("reasoning", &["{}"]),
    ("resumption", &[]),
    ("stop_sequences", &["[]"]),
    ("system", &["\"\""]),
    ("text", &["{}", "{\"format\":{\"type\":\"text\"}}"]),
    ("thread", &[]),
    ("truncation", &["\"disabled\""]),
];

/// Every field may be null or absent.
#[derive(Debug, Deserialize)]
#[serde(expecting = "a JSON object")]
pub(super) struct Fields {
    /// Checks the type of what [`super::ScannedBody::get_model_name`] has read.
    #[serde(rename = "model")]
    pub _model: Option<String>,
    pub prompt: Option<Value>,
    pub add_special_tokens: Option<bool>,
    pub cache_salt: Option<String>,
    pub prompt_cache_retention: Option<String>,
    pub prompt_cache_options: Option<Map<String, Value>>,
    /// The longest lifetime in the parts of the request that an adapter has taken.
    #[serde(skip)]
    pub marked_lifetime: Option<std::time::Duration>,
    pub priority: Option<i64>,
    pub service_tier: Option<ServiceTier>,

    pub messages: Option<Vec<Message>>,
    pub tools: Option<Vec<Value>>,
    pub documents: Option<Vec<Value>>,
    pub chat_template_kwargs: Option<Map<String, Value>>,
    pub reasoning_effort: Option<String>,
    pub add_generation_prompt: Option<bool>,
    pub continue_final_message: Option<bool>,

    pub n: Option<u32>,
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
    pub continued_tokens: Option<u32>,

    pub stream: Option<bool>,
    /// Set by the adapter of the Responses API.
    #[serde(skip)]
    pub is_background: bool,
    pub stream_options: Option<StreamOptions>,
    pub return_token_ids: Option<bool>,

    #[serde(flatten)]
    pub other_fields: Map<String, Value>,
}

impl Fields {
    /// Takes the values that reach a template or an engine from `body`, which is the same request
    /// with its numbers wrapped. Typed fields would reject such a number.
    pub fn replace_untyped_values(&mut self, body: &[u8]) -> serde_json::Result<()> {
        let mut body: Value = serde_json::from_slice(body)?;
        self.messages = serde_json::from_value(body["messages"].take())?;
        self.tools = serde_json::from_value(body["tools"].take())?;
        self.documents = serde_json::from_value(body["documents"].take())?;
        self.chat_template_kwargs = serde_json::from_value(body["chat_template_kwargs"].take())?;
        for (name, value) in self
            .other_fields
            .iter_mut()
            .filter(|(_, value)| value.is_object())
        {
            *value = body[name].take();
        }
        Ok(())
    }

    /// Unknown fields pass.
    pub fn check_support(&self, api: Api) -> Result<(), ApiError> {
        if let Some(name) = self.find_unread_prompt_field(api) {
            return Err(ApiError::reject_unsupported(format!(
                "`{name}` must be omitted: {} does not support it",
                api.get_path()
            )));
        }
        [UNSUPPORTED_FIELDS, SGLANG_FIELDS, OTHER_API_FIELDS]
            .into_iter()
            .try_for_each(|table| self.reject_fields(table, UNSUPPORTED_CAUSE))
    }

    /// A completion has no template, and the other APIs have no `prompt`.
    fn find_unread_prompt_field(&self, api: Api) -> Option<&'static str> {
        if api != Api::Completions {
            let prompt = self.prompt.as_ref();
            return prompt.filter(|&prompt| prompt != "").map(|_| "prompt");
        }
        let (messages, variables) = (self.messages.iter(), self.chat_template_kwargs.iter());
        let template_fields = [
            ("messages", messages.flatten().next().is_some()),
            ("tools", self.tools.is_some()),
            (
                "documents",
                self.documents.iter().flatten().next().is_some(),
            ),
            ("chat_template_kwargs", variables.flatten().next().is_some()),
            ("reasoning_effort", self.reasoning_effort.is_some()),
            (
                "add_generation_prompt",
                self.add_generation_prompt == Some(true),
            ),
        ];
        (template_fields.into_iter()).find_map(|(name, is_set)| is_set.then_some(name))
    }

    pub fn reject_fields(&self, table: FieldTable, cause: &str) -> Result<(), ApiError> {
        reject_fields(&self.other_fields, table, cause)
    }

    pub fn set_other_field(&mut self, name: &str, value: Option<impl Into<Value>>) {
        self.other_fields
            .extend(value.map(|value| (name.to_owned(), value.into())));
    }
}

/// Returns the entries of `table` whose field has a value that changes something.
pub(super) fn list_effective_fields(
    fields: &Map<String, Value>,
    table: FieldTable,
) -> impl Iterator<Item = (&str, &[&str])> {
    fields.iter().filter_map(move |(name, value)| {
        let entry = table.iter().find(|(known, _)| known == name)?;
        (!value.is_null() && !entry.1.contains(&value.to_string().as_str())).then_some(*entry)
    })
}

pub(super) fn reject_fields(
    fields: &Map<String, Value>,
    table: FieldTable,
    cause: &str,
) -> Result<(), ApiError> {
    match list_effective_fields(fields, table).next() {
        Some((name, neutral_values)) => Err(ApiError::reject_unsupported(format!(
            "`{name}` must be {}: {cause}",
            [neutral_values, &["omitted"][..]].concat().join(" or ")
        ))),
        None => Ok(()),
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
