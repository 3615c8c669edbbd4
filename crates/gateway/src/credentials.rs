//! The HTTPS certificate and the API keys of a gateway, which a reload replaces.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::Result;
use kvfleet_config::{Config, Reloader, SecurityConfig};
use kvfleet_transport::{ApiKeyIndex, list_tenants, load_https_config};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

pub(crate) struct Credentials {
    pub tls_acceptor: Option<TlsAcceptor>,
    pub api_keys: ApiKeyIndex,
}

pub(crate) type CurrentCredentials = watch::Receiver<Credentials>;

impl Credentials {
    fn load(security: &SecurityConfig) -> Result<Self> {
        let directory = security.certificate_directory.as_deref();
        let tls_acceptor = directory
            .map(load_https_config)
            .transpose()?
            .map(|mut config| {
                config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
                TlsAcceptor::from(Arc::new(config))
            });
        Ok(Self {
            tls_acceptor,
            api_keys: ApiKeyIndex::new(&security.api_keys),
        })
    }
}

pub(crate) fn watch_credentials(
    security: &SecurityConfig,
    reloader: &Reloader,
) -> Result<CurrentCredentials> {
    let (sender, receiver) = watch::channel(Credentials::load(security)?);
    reloader.add_hook(move |config| {
        let (credentials, sender) = (Credentials::load(&config.security)?, sender.clone());
        Ok(Box::new(move || drop(sender.send_replace(credentials))))
    })?;
    Ok(receiver)
}

/// It is no error, since that would reject the reload that revokes a tenant's last key.
pub(crate) fn warn_of_unknown_tenants(config: &Config) {
    let known_tenants: HashSet<&str> = list_tenants(&config.security.api_keys).collect();
    for tenant in config.tenants.keys() {
        if !known_tenants.contains(tenant.as_str()) {
            tracing::warn!(tenant, "[tenants] names a tenant that has no API key");
        }
    }
}
