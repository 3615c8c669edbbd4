//! Durations in flags and, with `#[serde(with)]`, in the config file.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serializer, de};

pub fn serialize<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&humantime::format_duration(*duration))
}

/// Units ignore letter case. `humantime` alone rejects `100MS`, and reads `5M` as five months.
pub fn parse_duration(text: &str) -> Result<Duration, humantime::DurationError> {
    humantime::parse_duration(&text.to_lowercase())
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    let text = String::deserialize(deserializer)?;
    // The parser's error quotes a part of `text`, which may be a misplaced secret.
    parse_duration(&text)
        .map_err(|_| de::Error::custom(r#"expected a duration such as "100ms" or "2h 30m""#))
}
