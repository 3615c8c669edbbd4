//! The record that a gateway writes for each request. `docs/tenants.md` documents the fields.

use serde::{Deserialize, Serialize};

/// It holds nothing from the request's body.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UsageRecord {
    /// Equal for a request and for those that resume its answer.
    pub answer_id: String,
    pub request_id: String,
    pub gateway: String,
    pub tenant: String,
    pub api: String,
    pub model: Option<String>,
    pub version: Option<String>,
    pub tier: Option<String>,
    /// Absent in the records of 0.5.0.
    #[serde(default)]
    pub choice_count: Option<u32>,
    pub outcome: String,
    pub reason: String,
    pub prompt_tokens: u32,
    pub cached_tokens: u32,
    pub output_tokens: u32,
    /// Since the Unix epoch.
    pub arrived_at_ms: u64,
    pub admitted_after_ms: Option<u64>,
    pub first_token_after_ms: Option<u64>,
    pub duration_ms: u64,
}

impl UsageRecord {
    /// Of the record that precedes the save of a streamed or background response. Any other of its request replaces it.
    pub const UNSAVED_REASON: &str = "gateway_lost";

    pub fn is_completed(&self) -> bool {
        self.outcome == "completed"
    }
}
