//! Keeps the edits that an operator has made to `[security]` in a cluster's generated config file.
//! Overwriting them would make a removed key valid again.

use std::path::Path;

use anyhow::{Context, ensure};
use kvfleet_config::SecurityConfig;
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
    if !path.metadata().is_ok_and(|file| file.len() > 0) {
        return Ok(requested.clone());
    }
    let security = read_security(&path).context("correct or delete the generated config file")?;
    let (digest, requested_digest) = (compute_digest(&security)?, compute_digest(requested)?);
    // Without a digest, only a section with no settings is known to have no edit.
    let is_unconfigured = last_digest.is_empty() && security == SecurityConfig::default();
    if is_unconfigured || digest == last_digest || digest == requested_digest {
        return Ok(requested.clone());
    }
    ensure!(
        requested_digest == last_digest,
        "[security] of {} may have edits, and differs from --config and --set; make them equal, or delete that file",
        path.display()
    );
    tracing::warn!(file = %path.display(), "keeping the edited [security] in place of the one given");
    Ok(security)
}

/// Call it once the config file is written.
pub fn record_requested_security(
    directory: &Path,
    requested: &SecurityConfig,
) -> anyhow::Result<()> {
    let (path, digest) = (directory.join(DIGEST_FILE_NAME), compute_digest(requested)?);
    // A restart must work on a full volume.
    if std::fs::read(&path).is_ok_and(|content| content == digest) {
        return Ok(());
    }
    std::fs::write(&path, digest).with_context(|| format!("cannot write {}", path.display()))
}

/// Ignores the other sections, whose keys may be those of another release.
pub fn read_security(path: &Path) -> anyhow::Result<SecurityConfig> {
    #[derive(serde::Deserialize)]
    struct Sections {
        #[serde(default)]
        security: SecurityConfig,
    }
    // The parser's error can quote a secret.
    let sections = toml::from_str::<Sections>(&std::fs::read_to_string(path)?).ok();
    Ok(sections
        .with_context(|| format!("{} is not valid", path.display()))?
        .security)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edit_that_empties_the_section_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let section = r#"api_keys = [{ key = "0123456789abcdef", tenant = "a" }]"#;
        let requested: SecurityConfig = toml::from_str(section).unwrap();
        record_requested_security(directory.path(), &requested).unwrap();
        std::fs::write(directory.path().join(CONFIG_FILE_NAME), "[security]\n").unwrap();
        let merged = merge_security_edits(directory.path(), &requested).unwrap();
        assert!(merged.api_keys.is_empty(), "the removed key is restored");
    }

    #[test]
    fn a_directory_without_a_digest_or_settings_takes_the_given_section() {
        let directory = tempfile::tempdir().unwrap();
        let requested: SecurityConfig = toml::from_str(r#"admin_token = "token""#).unwrap();
        std::fs::write(directory.path().join(CONFIG_FILE_NAME), "[security]\n").unwrap();
        assert!(merge_security_edits(directory.path(), &requested).unwrap() == requested);
    }
}
