//! `cluster.json`, which describes a running local cluster.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use kvfleet_bench::{FleetSize, ModelShare};
use kvfleet_model::ModelConfig;
use kvfleet_protocol::{Location, Role};
use serde::{Deserialize, Serialize};

use super::directory_lock::is_directory_locked;

/// Where `up` keeps its state, and where `status` looks for it, without `--state-dir`.
pub const DEFAULT_STATE_DIRECTORY: &str = ".kvfleet";
const FILE_NAME: &str = "cluster.json";
/// The file of the last run. Its blocks let the next run write its own on a full volume.
const RETIRED_FILE_NAME: &str = "cluster.json.old";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterManifest {
    pub model: ModelConfig,
    /// The value of `--models`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub models: Vec<ModelShare>,
    pub gateway_urls: Vec<String>,
    /// Schedulers come first, in rank order.
    pub processes: Vec<ProcessEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub engines: Vec<EngineEntry>,
}

/// The vLLM server of one worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EngineEntry {
    pub name: String,
    pub worker: String,
    /// Also the id of the process group that holds the server's children.
    pub pid: u32,
    pub url: String,
    /// Restarts the server at the same address.
    pub argv: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessEntry {
    pub name: String,
    pub role: Role,
    #[serde(flatten)]
    pub location: Location,
    pub pid: u32,
    pub host: std::net::IpAddr,
    /// Where the node listens for other nodes.
    pub address: std::net::SocketAddr,
    pub admin_url: String,
    pub data_dir: Option<PathBuf>,
    /// The directories of a worker's further drives.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_data_dirs: Vec<PathBuf>,
    /// Restarts the node at the same addresses.
    pub argv: Vec<String>,
}

impl ClusterManifest {
    pub fn read(state_directory: &Path) -> anyhow::Result<Self> {
        let path = state_directory.join(FILE_NAME);
        // After SIGKILL or a reboot the file remains, and another cluster may have its addresses.
        anyhow::ensure!(
            !path.exists() || is_directory_locked(state_directory)?,
            "no running cluster: the process that wrote {} has ended",
            path.display()
        );
        let text = std::fs::read_to_string(&path)
            .with_context(|| format!("no running cluster: cannot read {}", path.display()))?;
        serde_json::from_str(&text).with_context(|| format!("invalid {}", path.display()))
    }

    /// Replaces the file atomically.
    pub fn write(&self, state_directory: &Path) -> anyhow::Result<()> {
        let path = state_directory.join(FILE_NAME);
        let temporary_path = state_directory.join("cluster.json.tmp");
        let content = serde_json::to_vec_pretty(self)?;
        let replace_file = || {
            let retired_path = state_directory.join(RETIRED_FILE_NAME);
            if File::options().write(true).open(&retired_path).is_ok() {
                std::fs::rename(retired_path, &temporary_path)?;
            }
            let mut file =
                (File::options().write(true).create(true).truncate(false)).open(&temporary_path)?;
            file.write_all(&content)?;
            file.set_len(content.len() as u64)?;
            std::fs::rename(&temporary_path, &path)
        };
        replace_file().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn remove(state_directory: &Path) -> io::Result<()> {
        let retired_path = state_directory.join(RETIRED_FILE_NAME);
        match std::fs::rename(state_directory.join(FILE_NAME), retired_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    pub fn get_processes(&self, role: Role) -> impl Iterator<Item = &ProcessEntry> {
        self.processes
            .iter()
            .filter(move |process| process.role == role)
    }

    pub fn get_fleet(&self) -> FleetSize {
        let count_workers = |role| self.get_processes(role).count() as u32;
        match count_workers(Role::Auto) {
            0 | 1 => FleetSize {
                prefill_workers: count_workers(Role::Prefill),
                decode_workers: count_workers(Role::Decode),
                is_elastic: false,
            },
            worker_count => FleetSize::from_elastic_workers(worker_count),
        }
    }

    pub fn get_workers(&self) -> impl Iterator<Item = &ProcessEntry> {
        self.processes
            .iter()
            .filter(|process| process.role.is_worker())
    }
}
