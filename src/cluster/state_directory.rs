//! The directory of a local cluster's configuration, logs and SSD tiers.

use std::collections::BTreeSet;
use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use kvfleet_config::{Config, SecurityConfig};
use kvfleet_scheduler::deletion::merge_log_directories;
use tempfile::{NamedTempFile, TempDir};

use super::ClusterManifest;
use super::directory_lock::lock_directory;
use super::layout::{CONFIG_FILE_NAME, MAX_SCHEDULERS, RESPONSE_DIRECTORY_NAME};
use super::security_edits::{merge_security_edits, record_requested_security};

/// Enough for the log writes of one start.
const PROBE_BYTES: usize = 64 << 10;

/// Locked against a second cluster. `cluster.json` is removed on drop.
pub struct StateDirectory {
    pub path: PathBuf,
    /// What the nodes get, which may be an edit from an earlier run.
    pub security: SecurityConfig,
    _lock: File,
    _temporary_directory: Option<TempDir>,
}

impl StateDirectory {
    /// Opens `path`, or a temporary directory, and writes `config` there for the nodes.
    pub fn open(path: Option<&Path>, config: &Config) -> anyhow::Result<Self> {
        let mut temporary_directory = None;
        let path = match path {
            Some(path) => std::path::absolute(path)?,
            None => temporary_directory
                .insert(TempDir::with_prefix("kvfleet-")?)
                .path()
                .into(),
        };
        std::fs::create_dir_all(path.join("logs"))
            .with_context(|| format!("cannot create the state directory {}", path.display()))?;
        let lock = lock_directory(&path)?;
        ClusterManifest::remove(&path)?;
        let directory = Self {
            security: merge_security_edits(&path, &config.security)?,
            path,
            _lock: lock,
            _temporary_directory: temporary_directory,
        };
        // A first run leaves the store unused until its first write, so a volume can still replace it.
        let has_earlier_run = directory.has_earlier_run();
        directory.write_config(config)?;
        record_requested_security(&directory.path, &config.security)?;
        if has_earlier_run && config.gateway.response_store.is_none() {
            // After an error other than `AlreadyExists`, the gateways report the cause.
            _ = directory.create_response_store();
        }
        Ok(directory)
    }

    /// An operator may delete the config file, while the schedulers' files still record the store as used.
    /// A restored backup has only the log.
    fn has_earlier_run(&self) -> bool {
        (0..MAX_SCHEDULERS)
            .flat_map(|index| {
                ["traffic-rules.json", "kvfleet-v3.log"]
                    .map(|name| format!("scheduler-{index}/{name}"))
            })
            .chain([CONFIG_FILE_NAME.to_owned()])
            .any(|name| self.path.join(name).exists())
    }

    /// Fails if the store's directory exists, which may be a mount point. The gateways take one without
    /// `conversations` for an absent volume, if an earlier run has used its path.
    fn create_response_store(&self) -> std::io::Result<()> {
        let root = self.path.join(RESPONSE_DIRECTORY_NAME);
        for (path, parent) in [(&root, &self.path), (&root.join("conversations"), &root)] {
            DirBuilder::new().mode(0o700).create(path)?;
            File::open(parent)?.sync_all()?;
        }
        Ok(())
    }

    pub fn write_config(&self, config: &Config) -> anyhow::Result<()> {
        let config = Config {
            security: self.security.clone(),
            ..config.clone()
        };
        let path = self.path.join(CONFIG_FILE_NAME);
        write_config(config, &path).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Writes a temporary file, because the volume's free block count omits quotas.
    pub fn check_free_space(&self) -> anyhow::Result<()> {
        tempfile::tempfile_in(&self.path)
            .and_then(|mut file| file.write_all(&[1; PROBE_BYTES]))
            .with_context(|| format!("cannot write to {}", self.path.display()))
    }

    /// Moves the deletion logs of the schedulers that an earlier run had beyond `scheduler_count`
    /// to the others, which would otherwise wait for them.
    pub fn merge_scheduler_logs(&self, scheduler_count: u32) -> anyhow::Result<()> {
        let names = Vec::from_iter((0..MAX_SCHEDULERS).map(|index| format!("scheduler-{index}")));
        let paths = Vec::from_iter(names.iter().map(|name| self.path.join(name)));
        let (kept, removed) = paths.split_at(scheduler_count as usize);
        let kept_names = names[..kept.len()].iter().map(|name| name.as_str().into());
        Ok(merge_log_directories(kept, removed, kept_names.collect())?)
    }

    /// Returns the workers of this and earlier runs whose directories have SSD files.
    pub fn list_worker_directories(&self) -> std::io::Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        for entry in std::fs::read_dir(&self.path)? {
            let entry = entry?;
            // Files are skipped, and so are directories that no worker could read, such as lost+found.
            let mut files = std::fs::read_dir(entry.path())
                .into_iter()
                .flatten()
                .flatten();
            if files.any(|file| {
                file.path()
                    .extension()
                    .is_some_and(|extension| extension == "blocks")
            }) {
                names.insert(entry.file_name().to_string_lossy().into_owned());
            }
        }
        Ok(names)
    }

    pub fn get_log_path(&self, name: &str) -> PathBuf {
        self.path.join("logs").join(format!("{name}.log"))
    }
}

impl Drop for StateDirectory {
    fn drop(&mut self) {
        if let Err(error) = ClusterManifest::remove(&self.path) {
            tracing::warn!(%error, "cannot remove cluster.json");
        }
    }
}

/// Paths become absolute, so that a node's `argv` works from any directory. Only the owner may
/// read the file, because it holds the API keys.
fn write_config(mut config: Config, path: &Path) -> anyhow::Result<()> {
    if let Some(directory) = &mut config.security.certificate_directory {
        *directory = std::path::absolute(&directory)?;
    }
    if let Some(tokenizer) = &mut config.gateway.tokenizer
        && let Ok(local_path) = std::fs::canonicalize(&tokenizer)
    {
        *tokenizer = local_path.display().to_string();
    }
    let gateway = &mut config.gateway;
    let store = (gateway.response_store.as_mut()).filter(|location| !location.contains("://"));
    let usage_log = (gateway.usage_log.as_mut()).filter(|location| *location != "-");
    for directory in store.into_iter().chain(usage_log) {
        *directory = std::path::absolute(&directory)?.display().to_string();
    }
    let text = config.to_toml()?;
    // A replacement needs a free block, and a restart must work on a full volume.
    if path.metadata().is_ok_and(|file| file.mode() & 0o077 == 0)
        && std::fs::read(path).is_ok_and(|content| content == text.as_bytes())
    {
        return Ok(());
    }
    // The next start would take a partly written file for an edit that removes `[security]`.
    // A temporary file has mode 0600.
    let mut file = NamedTempFile::new_in(path.with_file_name("."))?;
    file.write_all(text.as_bytes())?;
    file.persist(path)?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn the_directories_of_gateways_become_absolute() {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut config) = (directory.path().join(CONFIG_FILE_NAME), Config::default());
        let absolute = std::path::absolute("data").unwrap().display().to_string();
        for (locations, expected) in [
            (["data", "data"], [&*absolute, &*absolute]),
            (["s3://bucket", "-"], ["s3://bucket", "-"]),
        ] {
            [config.gateway.response_store, config.gateway.usage_log] =
                locations.map(|text| Some(text.into()));
            write_config(config.clone(), &path).unwrap();
            let saved: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
            let actual =
                ["response_store", "usage_log"].map(|key| saved["gateway"][key].as_str().unwrap());
            assert_eq!(actual, expected);
        }
    }

    #[test]
    fn a_config_file_is_replaced_only_if_its_content_or_mode_differs() {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut config) = (directory.path().join(CONFIG_FILE_NAME), Config::default());
        let write_file = |config: &Config| {
            write_config(config.clone(), &path).unwrap();
            let metadata = path.metadata().unwrap();
            assert_eq!(metadata.mode() & 0o777, 0o600);
            metadata.ino()
        };
        let inode = write_file(&config);
        assert_eq!(write_file(&config), inode);
        config.gateway.http_threads += 1;
        assert_ne!(write_file(&config), inode);
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
        write_file(&config);
    }
}
