//! TLS configurations from the files that [`crate::write_certificates`] creates.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use kvfleet_config::Encryption;
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier};

use crate::authority_file::AuthorityFileVerifier;
use crate::stream::list_protocols;
use crate::trust::{create_provider, load_certificate_file, load_root_file, read_pem_file};

/// The name in the certificate that all nodes present. Membership is the identity, so nodes can
/// change addresses.
pub(crate) const NODE_SERVER_NAME: &str = "node.kvfleet.invalid";
pub(crate) const AUTHORITY_FILE_STEM: &str = "ca";
pub(crate) const NODE_FILE_STEM: &str = "node";
pub(crate) const GATEWAY_FILE_STEM: &str = "gateway";

pub(crate) fn get_node_server_name() -> ServerName<'static> {
    ServerName::try_from(NODE_SERVER_NAME).expect("NODE_SERVER_NAME is a valid DNS name")
}

/// Returns whether `certificate` names [`NODE_SERVER_NAME`]. TLS verifies only the issuer of a
/// client certificate, and an operator's own authority may issue others.
pub(crate) fn has_node_name(certificate: &CertificateDer<'_>) -> bool {
    ParsedCertificate::try_from(certificate)
        .and_then(|parsed| verify_server_name(&parsed, &get_node_server_name()))
        .is_ok()
}

fn load_certificates(directory: &Path, stem: &str) -> Result<Vec<CertificateDer<'static>>> {
    load_certificate_file(&directory.join(format!("{stem}.pem")))
}

fn load_private_key(directory: &Path, stem: &str) -> Result<PrivateKeyDer<'static>> {
    let path = directory.join(format!("{stem}.key"));
    read_pem_file(&path)
        .and_then(|text| PrivateKeyDer::from_pem_slice(&text))
        .with_context(|| format!("cannot read the private key {}", path.display()))
}

fn get_authority_path(directory: &Path) -> PathBuf {
    directory.join(format!("{AUTHORITY_FILE_STEM}.pem"))
}

fn load_roots(directory: &Path) -> Result<RootCertStore> {
    load_root_file(&get_authority_path(directory))
}

fn describe_invalid_pair(directory: &Path, stem: &str) -> String {
    format!(
        "invalid {stem}.pem or {stem}.key in {}",
        directory.display()
    )
}

/// Returns the configuration for a gateway's HTTPS port, from `gateway.pem` and `gateway.key`.
pub fn load_https_config(certificate_directory: &Path) -> Result<ServerConfig> {
    ServerConfig::builder_with_provider(create_provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(
            load_certificates(certificate_directory, GATEWAY_FILE_STEM)?,
            load_private_key(certificate_directory, GATEWAY_FILE_STEM)?,
        )
        .with_context(|| describe_invalid_pair(certificate_directory, GATEWAY_FILE_STEM))
}

/// A client may omit its certificate, because pool clients have API keys instead. The handshake
/// then refuses every other purpose.
pub(crate) fn load_node_server_config(
    directory: &Path,
    encryption: Encryption,
) -> Result<ServerConfig> {
    let roots = Arc::new(load_roots(directory)?);
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, create_provider())
        .allow_unauthenticated()
        .build()?;
    let mut config = ServerConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(
            load_certificates(directory, NODE_FILE_STEM)?,
            load_private_key(directory, NODE_FILE_STEM)?,
        )
        .with_context(|| describe_invalid_pair(directory, NODE_FILE_STEM))?;
    config.alpn_protocols = list_protocols(encryption);
    config.enable_secret_extraction = true;
    Ok(config)
}

/// Fails unless a node with the files in `directory` would accept its own certificate, from a
/// listener and from a dialer.
pub(crate) fn verify_node_certificate(directory: &Path) -> Result<()> {
    let (roots, now) = (Arc::new(load_roots(directory)?), UnixTime::now());
    let chain = load_certificates(directory, NODE_FILE_STEM)?;
    let (certificate, intermediates) = (&chain[0], &chain[1..]);
    let server_verifier =
        WebPkiServerVerifier::builder_with_provider(roots.clone(), create_provider()).build()?;
    let client_verifier =
        WebPkiClientVerifier::builder_with_provider(roots, create_provider()).build()?;
    server_verifier
        .verify_server_cert(
            certificate,
            intermediates,
            &get_node_server_name(),
            &[],
            now,
        )
        .and_then(|_| client_verifier.verify_client_cert(certificate, intermediates, now))
        .map(drop)
        .with_context(|| {
            format!(
                "{NODE_FILE_STEM}.pem is not valid under {AUTHORITY_FILE_STEM}.pem in {}",
                directory.display()
            )
        })
}

/// Lets [`crate::direct_tls`] take over a connection.
fn enable_secret_extraction(mut config: ClientConfig) -> ClientConfig {
    config.enable_secret_extraction = true;
    config
}

fn create_client_builder() -> Result<ConfigBuilder<ClientConfig, WantsVerifier>> {
    Ok(ClientConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?)
}

pub(crate) fn load_node_client_config(directory: &Path) -> Result<ClientConfig> {
    create_client_builder()?
        .with_root_certificates(load_roots(directory)?)
        .with_client_auth_cert(
            load_certificates(directory, NODE_FILE_STEM)?,
            load_private_key(directory, NODE_FILE_STEM)?,
        )
        .map(enable_secret_extraction)
        .with_context(|| describe_invalid_pair(directory, NODE_FILE_STEM))
}

/// Reads only `ca.pem`.
pub(crate) fn load_pool_client_config(directory: &Path) -> Result<ClientConfig> {
    let verifier = AuthorityFileVerifier::load(&get_authority_path(directory))?;
    let builder = (create_client_builder()?.dangerous()).with_custom_certificate_verifier(verifier);
    Ok(enable_secret_extraction(builder.with_no_client_auth()))
}
