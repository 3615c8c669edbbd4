//! Keeps the edits that an operator has made to `[security]` in a cluster's generated config file.
//! Overwriting them would make a removed key valid again.

use std::path::Path;

use anyhow::{Context, ensure};
use kvfleet_config::{ConfigArgs, SecurityConfig};
use sha2::{Digest, Sha256};

use super::layout::CONFIG_FILE_NAME;

/// Holds the digest of the section that the last start was given.
const DIGEST_FILE_NAME: &str = "security.sha256";

/// Returns the section for a start that is given `requested`. `directory` must be locked.
pub fn merge_security_edits(
    directory: &Path,
    requested: &SecurityConfig,
) -> anyhow::Result<SecurityConfig> {
    let path = directory.join(CONFIG_FILE_NAME);
    let last_digest = std::fs::read(directory.join(DIGEST_FILE_NAME)).unwrap_or_default();
    if last_digest.is_empty() || !path.metadata().is_ok_and(|file| file.len() > 0) {
        return Ok(requested.clone());
    }
    let arguments = ConfigArgs {
        config: Some(path.clone()),
        ..ConfigArgs::default()
    };
    let config = arguments
        .load_config()
        .context("correct or delete the generated config file")?;
    let (digest, requested_digest) = (
        compute_digest(&config.security)?,
        compute_digest(requested)?,
    );
    if digest == last_digest || digest == requested_digest {
        return Ok(requested.clone());
    }
    ensure!(
        requested_digest == last_digest,
        "[security] has changed both in {} and in --config or --set; make them equal, or delete that file",
        path.display()
    );
    tracing::warn!(file = %path.display(), "keeping the edited [security] in place of the one given");
    Ok(config.security)
}

/// Call it once the config file is written.
pub fn record_requested_security(
    directory: &Path,
    requested: &SecurityConfig,
) -> anyhow::Result<()> {
    Ok(std::fs::write(
        directory.join(DIGEST_FILE_NAME),
        compute_digest(requested)?,
    )?)
}

fn compute_digest(security: &SecurityConfig) -> anyhow::Result<Vec<u8>> {
    let directory = (security
        .certificate_directory
        .as_ref()
        .map(std::path::absolute))
    .transpose()?;
    let json = serde_json::to_vec(&(directory, &security.api_keys, &security.admin_token))?;
    Ok(Sha256::digest(json).to_vec())
}
