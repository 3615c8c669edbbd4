//! The `[security]` section: certificates and API keys.

use std::collections::HashSet;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::require;

/// A node's metrics name at most this many tenants.
pub const MAX_TENANT_LABELS: usize = 100;
/// The label under which a node's metrics sum the tenants that they do not name.
pub const OTHER_TENANTS_LABEL: &str = "other";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table with `key` and `tenant`")]
pub struct ApiKey {
    pub key: String,
    pub tenant: String,
    /// The default is not written, because `up` compares a digest of the keys with a stored one.
    #[serde(default, skip_serializing_if = "KeyAccess::is_full")]
    pub access: KeyAccess,
}

impl ApiKey {
    /// Returns a key with full access.
    pub fn new(key: impl Into<String>, tenant: impl Into<String>) -> Self {
        Self {
            key: key.into(),
            tenant: tenant.into(),
            access: KeyAccess::Full,
        }
    }
}

/// What an API key may do for its tenant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum KeyAccess {
    #[default]
    Full,
    /// No deletion, and no pool connection.
    Inference,
}

impl KeyAccess {
    fn is_full(&self) -> bool {
        *self == Self::Full
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SecurityConfig {
    /// The directory that `kvfleet certs` wrote. It turns on mutual TLS between nodes and HTTPS
    /// on gateways.
    pub certificate_directory: Option<PathBuf>,
    /// Entries of the form `{ key = "...", tenant = "..." }`. A key with `access = "inference"`
    /// can neither delete cached blocks nor connect to the pool. With no entry, no key is needed and
    /// every request belongs to the tenant `default`.
    pub api_keys: Vec<ApiKey>,
    /// The credential for admin ports, required beyond loopback. `/health` stays open.
    pub admin_token: Option<String>,
}

/// Returns whether `secret` can be sent in an `Authorization` header unchanged.
fn is_valid_secret(secret: &str) -> bool {
    (1..=1024).contains(&secret.len()) && secret.bytes().all(|byte| byte.is_ascii_graphic())
}

impl SecurityConfig {
    /// Messages name a secret's position, never its value.
    pub(crate) fn validate(&self) -> Result<(), String> {
        const SECRET_RULE: &str = "must be 1 to 1024 printable ASCII characters without spaces";
        let mut earlier_keys = HashSet::new();
        for (index, ApiKey { key, tenant, .. }) in self.api_keys.iter().enumerate() {
            let entry = format!("security.api_keys entry {}", index + 1);
            if !is_valid_secret(key) {
                return Err(format!("{entry}: key {SECRET_RULE}"));
            }
            if !earlier_keys.insert(key) {
                return Err(format!("{entry}: key repeats that of an earlier entry"));
            }
            require(
                !tenant.is_empty(),
                &format!("{entry}: tenant"),
                tenant,
                "non-empty",
            )?;
        }
        match self.admin_token.as_deref() {
            Some(token) if !is_valid_secret(token) => {
                Err(format!("security.admin_token {SECRET_RULE}"))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_has_one_tenant_and_is_never_printed() {
        let create_entry = |tenant: &str| ApiKey::new("hunter2", tenant);
        let api_keys = vec![create_entry("a"), create_entry("b")];
        let error = SecurityConfig {
            api_keys,
            ..Default::default()
        }
        .validate()
        .unwrap_err();
        assert!(
            error.contains("entry 2") && !error.contains("hunter2"),
            "{error}"
        );
    }

    #[test]
    fn a_key_with_full_access_is_serialized_as_in_release_0_4() {
        let text = toml::to_string(&ApiKey::new("k", "t")).unwrap();
        assert_eq!(text, "key = \"k\"\ntenant = \"t\"\n");
    }

    #[test]
    fn an_empty_admin_token_is_rejected() {
        let config = SecurityConfig {
            admin_token: Some(String::new()),
            ..Default::default()
        };
        assert!(
            config
                .validate()
                .unwrap_err()
                .contains("security.admin_token")
        );
    }
}
