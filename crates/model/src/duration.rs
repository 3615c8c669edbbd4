//! Durations in the config file, for `#[serde(with)]`.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serializer, de};

pub fn serialize<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&humantime::format_duration(*duration))
}

/// Units ignore letter case. `humantime` alone rejects `100MS`, and reads `5M` as five months.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    let text = String::deserialize(deserializer)?;
    humantime::parse_duration(&text.to_lowercase())
        .map_err(|error| de::Error::custom(format_args!("invalid duration {text:?}: {error}")))
}
