//! The certificates and API keys of a node, which a reload replaces.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use aws_lc_rs::digest::{SHA256, digest};
use kvfleet_config::{ApiKey, Encryption, KeyAccess, SecurityConfig};
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::quota::QuotaCharge;
use crate::tls;

const DEFAULT_TENANT: &str = "default";

#[derive(Default)]
pub(crate) struct Credentials {
    pub acceptor: Option<TlsAcceptor>,
    pub connector: Option<TlsConnector>,
    pub api_keys: ApiKeyIndex,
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
            api_keys: ApiKeyIndex::new(&security.api_keys),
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
            && credentials
                .api_keys
                .authenticate_key(self.api_key.as_deref())
                != Some((&self.tenant, KeyAccess::Full))
    }
}

/// API keys by their SHA-256 digests, so that the time of a lookup reveals no prefix of a key.
#[derive(Default)]
pub struct ApiKeyIndex(HashMap<Vec<u8>, (String, KeyAccess)>);

impl ApiKeyIndex {
    pub fn new(api_keys: &[ApiKey]) -> Self {
        let entries = (api_keys.iter())
            .map(|entry| (hash_key(&entry.key), (entry.tenant.clone(), entry.access)));
        Self(entries.collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the tenant and the access of the `presented` key. With no keys, every client has full
    /// access to the tenant `default`.
    pub fn authenticate_key(&self, presented: Option<&str>) -> Option<(&str, KeyAccess)> {
        if self.is_empty() {
            return Some((DEFAULT_TENANT, KeyAccess::Full));
        }
        let (tenant, access) = self.0.get(&hash_key(presented?))?;
        Some((tenant, *access))
    }
}

/// Returns the tenant of each of `api_keys`, or `default` if there are none.
pub fn list_tenants(api_keys: &[ApiKey]) -> impl Iterator<Item = &str> {
    (api_keys.iter().map(|entry| entry.tenant.as_str()))
        .chain(api_keys.is_empty().then_some(DEFAULT_TENANT))
}

fn hash_key(key: &str) -> Vec<u8> {
    digest(&SHA256, key.as_bytes()).as_ref().to_vec()
}
