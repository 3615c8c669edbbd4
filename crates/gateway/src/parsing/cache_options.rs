//! The providers' fields about the caching of a prompt. OpenAI's protect private data, so an unknown
//! key or value in them is an error.

use std::fmt::Display;
use std::time::Duration;

use kvfleet_protocol::CachePolicy;
use serde_json::{Map, Value};

use crate::error::ApiError;

type Lifetimes = [(&'static str, Duration); 2];

const OPENAI_LIFETIMES: Lifetimes = [
    ("30m", Duration::from_mins(30)),
    ("12h", Duration::from_hours(12)),
];
/// The first is the default.
const ANTHROPIC_LIFETIMES: Lifetimes = [
    ("5m", Duration::from_mins(5)),
    ("1h", Duration::from_hours(1)),
];
/// The fields of a request, a message or a block whose elements may ask for a lifetime.
const MARKED_LISTS: [&str; 4] = ["system", "tools", "messages", "content"];
pub(super) const BREAKPOINT_KEY: &str = "prompt_cache_breakpoint";

/// In the explicit mode, the result caches nothing until the prompt's last breakpoint is located.
pub(super) fn parse_cache_policy(
    retention: Option<&str>,
    options: Option<&Map<String, Value>>,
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
            "prewarm" if value.is_boolean() => continue,
            "prewarm" => "a boolean",
            _ => "omitted: only `mode`, `ttl` and `prewarm` are supported",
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
        r#"`{part_path}.{BREAKPOINT_KEY}` must be {{"mode": "explicit"}}, with an optional `ttl` of "30m" or "12h""#
    )))
}

fn is_lifetime(value: &Value) -> bool {
    parse_lifetime(value, OPENAI_LIFETIMES).is_some()
}

fn parse_lifetime(value: &Value, lifetimes: Lifetimes) -> Option<Duration> {
    (lifetimes.into_iter()).find_map(|(name, duration)| (value == name).then_some(duration))
}

/// Only an explicit `ttl` asks for a lifetime. OpenAI's default would give one to every request.
pub(super) fn get_options_lifetime(options: Option<&Map<String, Value>>) -> Option<Duration> {
    parse_lifetime(options?.get("ttl")?, OPENAI_LIFETIMES)
}

/// Returns the longest lifetime of any `cache_control` or breakpoint in `objects` or their content.
pub(super) fn find_marked_lifetime(
    objects: &mut dyn Iterator<Item = &Map<String, Value>>,
) -> Result<Option<Duration>, ApiError> {
    let mut longest = None;
    for object in objects {
        let control = object.get("cache_control").filter(|value| !value.is_null());
        let breakpoint = object.get(BREAKPOINT_KEY);
        let lists = MARKED_LISTS
            .iter()
            .filter_map(|&key| object.get(key)?.as_array());
        longest = longest
            .max(control.map(parse_cache_control).transpose()?)
            .max(breakpoint.and_then(|value| parse_lifetime(&value["ttl"], OPENAI_LIFETIMES)))
            .max(find_marked_lifetime(
                &mut lists.flatten().filter_map(Value::as_object),
            )?);
    }
    Ok(longest)
}

fn parse_cache_control(control: &Value) -> Result<Duration, ApiError> {
    let lifetime = match &control["ttl"] {
        Value::Null => Some(ANTHROPIC_LIFETIMES[0].1),
        ttl => parse_lifetime(ttl, ANTHROPIC_LIFETIMES),
    };
    lifetime.filter(|_| control["type"] == "ephemeral").ok_or_else(|| {
        ApiError::reject_value(
            r#"`cache_control` must be {"type": "ephemeral"}, with an optional `ttl` of "5m" or "1h""#,
        )
    })
}
