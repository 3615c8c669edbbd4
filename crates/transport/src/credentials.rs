//! The certificates and API keys of a node, which a reload replaces.

use std::sync::Arc;

use anyhow::Result;
use kvfleet_config::{ApiKey, Encryption, KeyAccess, SecurityConfig};
use subtle::ConstantTimeEq;
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::quota::QuotaCharge;
use crate::tls;

const DEFAULT_TENANT: &str = "default";

#[derive(Default)]
pub(crate) struct Credentials {
    pub acceptor: Option<TlsAcceptor>,
    pub connector: Option<TlsConnector>,
    pub api_keys: Vec<ApiKey>,
    pub encryption: Encryption,
    /// The user that other nodes must run as, if tenants need protection and there is no certificate.
    #[cfg(target_os = "linux")]
    pub node_user: Option<u32>,
}

pub(crate) type CurrentCredentials = watch::Receiver<Credentials>;

impl Credentials {
    pub fn load(security: &SecurityConfig, encryption: Encryption) -> Result<Self> {
        let directory = security.certificate_directory.as_deref();
        let server_config = directory
            .map(|directory| tls::load_node_server_config(directory, encryption))
            .transpose()?;
        let client_config = directory.map(tls::load_node_client_config).transpose()?;
        Ok(Self {
            acceptor: server_config.map(|config| Arc::new(config).into()),
            connector: client_config.map(|config| Arc::new(config).into()),
            api_keys: security.api_keys.clone(),
            encryption,
            #[cfg(target_os = "linux")]
            node_user: (directory.is_none() && !security.api_keys.is_empty())
                .then(|| rustix::process::geteuid().as_raw()),
        })
    }
}

/// The right of an accepted pool connection to stay open.
pub(crate) struct PoolGrant {
    /// Counts the connection against its limit.
    pub _permit: QuotaCharge,
    pub api_key: Option<String>,
    pub tenant: String,
    pub credentials: CurrentCredentials,
}

impl PoolGrant {
    /// Returns whether a reload has removed the key, limited it or given it to another tenant.
    pub fn is_revoked(&mut self) -> bool {
        let credentials = self.credentials.borrow_and_update();
        credentials.has_changed()
            && authenticate_key(&credentials.api_keys, self.api_key.as_deref())
                != Some((&self.tenant, KeyAccess::Full))
    }
}

/// Returns the tenant and the access of the `presented` key, compared in constant time. With no
/// `api_keys`, every client has full access to the tenant `default`.
pub fn authenticate_key<'a>(
    api_keys: &'a [ApiKey],
    presented: Option<&str>,
) -> Option<(&'a str, KeyAccess)> {
    if api_keys.is_empty() {
        return Some((DEFAULT_TENANT, KeyAccess::Full));
    }
    let presented = presented?.as_bytes();
    (api_keys.iter())
        .find(|entry| entry.key.as_bytes().ct_eq(presented).into())
        .map(|entry| (entry.tenant.as_str(), entry.access))
}
