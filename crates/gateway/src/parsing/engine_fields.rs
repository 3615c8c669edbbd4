//! The fields that only a real engine can interpret.

use kvfleet_config::Config;
use kvfleet_model::EngineKind;

use super::fields::{FieldTable, Fields, list_effective_fields};
use crate::api::Api;
use crate::error::ApiError;

pub(super) const FORCED_TOOL_CHOICE: FieldTable = &[("tool_choice", &["\"auto\"", "\"none\""])];

pub(super) const THINKING_BUDGET: FieldTable = &[("thinking_token_budget", &[])];

pub(super) const ENGINE_FIELDS: FieldTable = &[
    ("include_reasoning", &["true"]),
    ("logprobs", &["false"]),
    ("response_format", &["{\"type\":\"text\"}"]),
    ("structured_outputs", &["{}"]),
    ("top_logprobs", &["0"]),
];

/// These matter only in an answer that an engine formats for another reason.
pub(super) const DEPENDENT_FIELDS: FieldTable = &[
    ("parallel_tool_calls", &[]),
    ("return_tokens_as_token_ids", &[]),
    ("spaces_between_special_tokens", &[]),
    ("tool_choice", &[]),
];

/// Returns whether an engine must format the answer. Fails if the cluster's engines cannot.
pub(super) fn needs_engine_format(
    fields: &Fields,
    api: Api,
    config: &Config,
) -> Result<bool, ApiError> {
    let is_simulated = config.model.engine == EngineKind::Simulated;
    if is_simulated || !config.api.parsers.contains_key("tool_calls") {
        let cause = "other values need vLLM with --enable-auto-tool-choice and --tool-call-parser";
        fields.reject_fields(FORCED_TOOL_CHOICE, cause)?;
    }
    if is_simulated || api == Api::Completions || !config.api.parsers.contains_key("reasoning") {
        fields.reject_fields(
            THINKING_BUDGET,
            "it needs a chat, and vLLM with --reasoning-parser",
        )?;
    }
    if is_simulated {
        fields.reject_fields(
            ENGINE_FIELDS,
            "the simulated engine supports no other value",
        )?;
        return Ok(false);
    }
    Ok(list_effective_fields(&fields.other_fields, ENGINE_FIELDS)
        .next()
        .is_some()
        || (api != Api::Completions && !config.api.parsers.is_empty()))
}
