//! What all TLS configurations share: the cipher suites, and certificates from PEM files.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::{self, PemObject};
use rustls::{CipherSuite, RootCertStore};

/// Prefers AES-128-GCM, the fastest suite on processors with AES instructions.
pub fn create_provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    (provider.cipher_suites)
        .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

/// The parser skips a section whose marker does not start its line, as after a byte-order mark, or
/// when it was appended to a file without a final newline.
pub(crate) fn read_pem_file(path: &Path) -> Result<Vec<u8>, pem::Error> {
    let bytes = std::fs::read(path).map_err(pem::Error::Io)?;
    let text = String::from_utf8_lossy(&bytes).replace('\u{feff}', "");
    Ok(text
        .replace("----------BEGIN ", "-----\n-----BEGIN ")
        .into())
}

pub(crate) fn load_certificate_file(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = read_pem_file(path)
        .and_then(|text| CertificateDer::pem_slice_iter(&text).collect())
        .with_context(|| format!("cannot read the certificate {}", path.display()))?;
    anyhow::ensure!(
        !certificates.is_empty(),
        "{} contains no PEM certificate",
        path.display()
    );
    Ok(certificates)
}

pub(crate) fn load_root_file(path: &Path) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in load_certificate_file(path)? {
        (roots.add(certificate))
            .with_context(|| format!("invalid certificate in {}", path.display()))?;
    }
    Ok(roots)
}
