//! OpenAI's fields that limit the caching of a prompt. They protect private data, so an unknown key
//! or value in them is an error.

use std::fmt::Display;

use kvfleet_protocol::CachePolicy;
use serde_json::Value;

use crate::error::ApiError;

const LIFETIMES: [&str; 2] = ["30m", "12h"];
pub(super) const BREAKPOINT_KEY: &str = "prompt_cache_breakpoint";

/// In the explicit mode, the result caches nothing until the prompt's last breakpoint is located.
pub(super) fn parse_cache_policy(
    retention: Option<&str>,
    options: Option<&serde_json::Map<String, Value>>,
) -> Result<CachePolicy, ApiError> {
    if !matches!(retention, None | Some("in_memory" | "24h")) {
        return Err(ApiError::reject_value(
            r#"`prompt_cache_retention` must be "in_memory" or "24h""#,
        ));
    }
    let mut policy = CachePolicy {
        is_memory_only: retention == Some("in_memory"),
        max_cached_tokens: None,
    };
    for (key, value) in options.into_iter().flatten() {
        let requirement = match key.as_str() {
            _ if value.is_null() => continue,
            "mode" if value == "implicit" => continue,
            "mode" if value == "explicit" => {
                policy.max_cached_tokens = Some(0);
                continue;
            }
            "mode" => r#""implicit" or "explicit""#,
            "ttl" if is_lifetime(value) => continue,
            "ttl" => r#""30m" or "12h""#,
            "prewarm" if value == false => continue,
            _ => "omitted: only `mode` and `ttl` are supported",
        };
        return Err(ApiError::reject_value(format!(
            "`prompt_cache_options.{key}` must be {requirement}"
        )));
    }
    Ok(policy)
}

pub(super) fn validate_breakpoint(
    part_path: impl Display,
    breakpoint: &Value,
) -> Result<(), ApiError> {
    let is_valid_entry = |(key, value): (&String, &Value)| {
        key == "mode" || value.is_null() || (key == "ttl" && is_lifetime(value))
    };
    if breakpoint["mode"] == "explicit"
        && (breakpoint.as_object().into_iter().flatten()).all(is_valid_entry)
    {
        return Ok(());
    }
    Err(ApiError::reject_value(format!(
        r#"`{part_path}.{BREAKPOINT_KEY}` must be {{"mode": "explicit"}}, with an optional `ttl` in {LIFETIMES:?}"#
    )))
}

fn is_lifetime(value: &Value) -> bool {
    LIFETIMES.iter().any(|lifetime| value == lifetime)
}
