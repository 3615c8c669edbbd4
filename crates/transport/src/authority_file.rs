//! The certificate authorities of a client, which has no reload and so follows its file.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, SignatureScheme};

use crate::trust::{create_provider, load_root_file};

/// Verifies each server against the authorities that a PEM file has at the time of the handshake.
/// While the file is missing or invalid, as during its replacement, its last valid content applies.
#[derive(Debug)]
pub struct AuthorityFileVerifier {
    path: PathBuf,
    verifier: Mutex<Arc<WebPkiServerVerifier>>,
}

fn load_verifier(path: &Path) -> Result<Arc<WebPkiServerVerifier>> {
    let roots = Arc::new(load_root_file(path)?);
    Ok(WebPkiServerVerifier::builder_with_provider(roots, create_provider()).build()?)
}

impl AuthorityFileVerifier {
    pub fn load(path: &Path) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            verifier: Mutex::new(load_verifier(path)?),
            // The application may change its working directory.
            path: std::path::absolute(path)?,
        }))
    }

    fn get_verifier(&self) -> Arc<WebPkiServerVerifier> {
        self.verifier.lock().clone()
    }
}

impl ServerCertVerifier for AuthorityFileVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        // A second read of a pipe could block.
        if self.path.is_file()
            && let Ok(verifier) = load_verifier(&self.path)
        {
            *self.verifier.lock() = verifier;
        }
        (self.get_verifier()).verify_server_cert(
            certificate,
            intermediates,
            name,
            ocsp_response,
            now,
        )
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        (self.get_verifier()).verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        (self.get_verifier()).verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.get_verifier().supported_verify_schemes()
    }
}
