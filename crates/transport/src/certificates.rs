//! Creation of a cluster's certificates.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::ServerName;

use crate::tls::{AUTHORITY_FILE_STEM, GATEWAY_FILE_STEM, NODE_FILE_STEM, NODE_SERVER_NAME};

/// Certificates are valid from this long ago, for machines whose clocks are behind.
const CLOCK_SKEW: Duration = Duration::from_secs(24 * 3600);

/// Creates a certificate authority and, signed by it, the node certificate and an HTTPS
/// certificate for `gateway_names`. Overwrites nothing. The authority's key is not saved.
pub fn write_certificates(
    directory: &Path,
    gateway_names: &[String],
    validity: Duration,
) -> Result<()> {
    for name in gateway_names {
        let host = name.strip_prefix("*.").unwrap_or(name);
        ensure!(
            ServerName::try_from(host).is_ok() && !host.to_lowercase().ends_with(".invalid"),
            "the gateway name {name:?} is not a usable DNS name or IP address"
        );
    }
    let build_parameters = |common_name: &str, names: &[String]| -> Result<CertificateParams> {
        let mut parameters = CertificateParams::new(names)?;
        parameters
            .distinguished_name
            .push(DnType::CommonName, common_name);
        parameters.not_before = (SystemTime::now() - CLOCK_SKEW).into();
        parameters.not_after = (SystemTime::now() + validity).into();
        parameters.use_authority_key_identifier_extension = true;
        Ok(parameters)
    };
    let mut parameters = build_parameters("kvfleet certificate authority", &[])?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate()?)?;

    let mut files = vec![(format!("{AUTHORITY_FILE_STEM}.pem"), authority.pem(), 0o644)];
    let node_names = [NODE_SERVER_NAME.to_owned()];
    for (stem, names, usages) in [
        (
            NODE_FILE_STEM,
            &node_names[..],
            vec![ServerAuth, ClientAuth],
        ),
        (GATEWAY_FILE_STEM, gateway_names, vec![ServerAuth]),
    ] {
        let mut parameters = build_parameters(&format!("kvfleet {stem}"), names)?;
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = usages;
        let key = KeyPair::generate()?;
        let certificate = parameters.signed_by(&key, &authority)?;
        files.push((format!("{stem}.pem"), certificate.pem(), 0o644));
        files.push((format!("{stem}.key"), key.serialize_pem(), 0o600));
    }

    for (file_name, ..) in &files {
        let path = directory.join(file_name);
        ensure!(!path.exists(), "{} already exists", path.display());
    }
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create the directory {}", directory.display()))?;
    for (file_name, text, mode) in files {
        let path = directory.join(file_name);
        OpenOptions::new()
            .write(true)
            .create_new(true)
            .mode(mode)
            .open(&path)
            .and_then(|mut file| file.write_all(text.as_bytes()))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}
