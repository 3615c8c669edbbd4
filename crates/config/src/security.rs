//! The `[security]` section: certificates and API keys.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::require;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiKey {
    pub key: String,
    pub tenant: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SecurityConfig {
    /// The output of `kvfleet certs`. It enables TLS.
    pub certificate_directory: Option<PathBuf>,
    /// With none, every request belongs to the tenant `default`.
    pub api_keys: Vec<ApiKey>,
    /// The credential for admin ports beyond loopback.
    pub admin_token: Option<String>,
}

impl Default for SecurityConfig {
    fn default() -> Self {
        Self {
            certificate_directory: None,
            api_keys: Vec::new(),
            admin_token: None,
        }
    }
}

impl SecurityConfig {
    pub(crate) fn validate(&self) -> Result<(), String> {
        require(
            self.api_keys.iter().all(|entry| !entry.key.is_empty()),
            "security.api_keys.key",
            "",
            "non-empty",
        )
    }
}
