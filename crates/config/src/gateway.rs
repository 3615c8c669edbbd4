//! The `[gateway]` section: the HTTP API and the tokenizer.

use serde::{Deserialize, Serialize};

use crate::require;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    /// A Hugging Face tokenizer; the built-in one if absent.
    pub tokenizer: Option<String>,
    /// The largest request body.
    pub max_body_bytes: u64,
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            tokenizer: None,
            max_body_bytes: 32 << 20,
        }
    }
}

impl GatewayConfig {
    pub(crate) fn validate(&self) -> Result<(), String> {
        require(
            self.max_body_bytes > 0,
            "gateway.max_body_bytes",
            self.max_body_bytes,
            "positive",
        )
    }
}
