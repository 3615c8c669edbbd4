//! The `[api]` section: the settings of a real engine that change a prompt or an answer.
//! `kvfleet describe-engine` writes it, gateways apply it, and a worker refuses an engine that differs.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ContentFormat {
    Auto,
    String,
    Openai,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// The SHA-256 of the engines' `tokenizer.json`. A gateway with another file does not start.
    pub tokenizer_sha256: Option<String>,
    /// A JSON object with the sections of `tokenizer.json`, and the keys of its `model`, that the
    /// engines' tokenizer class replaces.
    pub tokenizer_overrides: Option<String>,
    /// A JSON object with the engines' named tokens and chat templates, in the format of
    /// `tokenizer_config.json`. With it, gateways read no file but `tokenizer.json`.
    pub tokenizer_config: Option<String>,
    /// The Jinja source of a chat template that replaces the tokenizer's.
    pub chat_template: Option<String>,
    /// Whether the template gets a message's content as a `string`, or as parts (`openai`). With
    /// `auto`, it gets parts if it loops over them.
    pub content_format: ContentFormat,
    /// A JSON object with the defaults of a request's `chat_template_kwargs`.
    pub template_variables: String,
    /// Replaces values of a request's `reasoning_effort`.
    pub reasoning_effort_map: BTreeMap<String, String>,
    /// The `reasoning_effort` of a Messages request that disables `thinking`, in place of `none`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disabled_thinking_effort: Option<String>,
    /// Leaves `tools` out of the prompt when `tool_choice` is `none`.
    pub exclude_unused_tools: bool,
    /// The `max_tokens` of a chat that has none, in place of 2,048.
    pub default_max_tokens: Option<NonZeroU32>,
    /// A higher `max_tokens` is lowered to this.
    pub max_tokens_limit: Option<NonZeroU32>,
    /// The default of a request's `skip_special_tokens`.
    pub skip_special_tokens: bool,
    /// The engines' defaults of `temperature` and other sampling fields. Only the engines apply them.
    pub sampling_defaults: BTreeMap<String, f64>,
    /// The tokens at which the engines end an answer.
    pub eos_token_ids: Vec<u32>,
    /// The tokenizer's own end token. Unlike the other `eos_token_ids`, it is no `stop_reason`.
    pub primary_eos_token_id: Option<u32>,
    /// The most candidates for which a request may ask with `logprobs` or `top_logprobs`.
    pub max_logprobs: Option<u32>,
    /// The engines' parsers of `tool_calls` and `reasoning`. With either, engines format every chat answer.
    pub parsers: BTreeMap<String, String>,
    /// The engines' other settings that change an answer and are not at their defaults, such as
    /// `logprobs_mode`. Only the engines apply them.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub engine_settings: BTreeMap<String, String>,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            tokenizer_sha256: None,
            tokenizer_overrides: None,
            tokenizer_config: None,
            chat_template: None,
            content_format: ContentFormat::Auto,
            template_variables: "{}".to_owned(),
            reasoning_effort_map: BTreeMap::new(),
            disabled_thinking_effort: None,
            exclude_unused_tools: false,
            default_max_tokens: None,
            max_tokens_limit: None,
            skip_special_tokens: true,
            sampling_defaults: BTreeMap::new(),
            eos_token_ids: Vec::new(),
            primary_eos_token_id: None,
            max_logprobs: None,
            parsers: BTreeMap::new(),
            engine_settings: BTreeMap::new(),
        }
    }
}
