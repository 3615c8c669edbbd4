//! Confirms the roster in place of an operator, if this process knows every worker with blocks.
//!
//! That holds if it runs every worker directory of the state directory, and no external worker, one
//! that another program has started, has joined. It never confirms a log that is known to be lost.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use http::Method;
use kvfleet_protocol::Role;
use kvfleet_scheduler::deletion::DeletionStatus;
use tokio::time::{Duration, sleep, timeout};

use super::layout::DRIVE_SEPARATOR;
use super::{LocalCluster, ProcessEntry};

/// Exists from an external worker's join until a confirmed roster has no such worker. It is outside
/// the schedulers' directories, because their rollback would hide the join.
const EXTERNAL_WORKERS_FILE_NAME: &str = "external-workers";
/// Bounds the delay that a paused scheduler adds to [`LocalCluster::poll_roster`].
const POLL_TIMEOUT: Duration = Duration::from_millis(250);
const SAVE_POLL_INTERVAL: Duration = Duration::from_millis(5);
const SAVE_TIMEOUT: Duration = Duration::from_secs(5);

impl LocalCluster {
    /// Like [`Self::update_roster`], for a running cluster. The next call retries after an error.
    pub async fn poll_roster(&self) {
        if let Ok(Err(error)) = timeout(POLL_TIMEOUT, self.update_roster()).await {
            tracing::debug!(%error, "the roster is not up to date");
        }
    }

    /// Records external workers, and confirms the roster if that is safe. Fails if it has sent a
    /// confirmation, because workers may have waited for that.
    pub(super) async fn update_roster(&self) -> anyhow::Result<()> {
        let (manifest, client) = (self.get_manifest(), &self.admin_client);
        let file_path = self.get_state_directory().join(EXTERNAL_WORKERS_FILE_NAME);
        let running_directories = BTreeSet::from_iter(
            (manifest.get_workers())
                .flat_map(|worker| worker.data_dir.iter().chain(&worker.other_data_dirs))
                .filter_map(|path| Some(path.file_name()?.to_string_lossy().into_owned())),
        );
        let local_directories =
            &self.state_directory.list_worker_directories()? | &running_directories;
        let mut directory_counts = BTreeMap::<&str, usize>::new();
        for name in local_directories
            .iter()
            .filter_map(|name| name.split(DRIVE_SEPARATOR).next())
        {
            *directory_counts.entry(name).or_default() += 1;
        }
        let has_external_worker = |status: &DeletionStatus| {
            (status.roster.chunk_by(PartialEq::eq))
                .any(|entries| Some(&entries.len()) > directory_counts.get(entries[0].as_str()))
        };
        let fetch_status = async |scheduler: &ProcessEntry| {
            let status: DeletionStatus =
                client.get_json(&scheduler.admin_url, "/deletions").await?;
            if has_external_worker(&status) {
                File::create(&file_path)?;
            }
            anyhow::Ok(status)
        };
        let schedulers = || manifest.get_processes(Role::Scheduler);
        let statuses = join_all(schedulers().map(fetch_status)).await;
        let statuses = statuses.into_iter().collect::<Result<Vec<_>, _>>()?;
        if file_path.try_exists()? {
            if statuses.iter().all(|status| {
                status.obstacle.is_none()
                    && !status.is_roster_unconfirmed
                    && !has_external_worker(status)
            }) {
                fs::remove_file(&file_path)?;
            }
            return Ok(());
        }
        let mut processes = manifest.processes.iter().zip(&self.children);
        if local_directories != running_directories
            || processes.any(|(entry, child)| entry.role != Role::Gateway && child.is_none())
        {
            return Ok(());
        }
        for (scheduler, status) in schedulers().zip(statuses) {
            let ProcessEntry {
                name, admin_url, ..
            } = scheduler;
            if !status.is_roster_new && !status.has_majority_restarted {
                continue;
            }
            // A verification reveals any join that the schedulers have lost.
            ensure!(
                status.absent_workers.is_empty() && !status.is_verifying_workers(),
                "{name} has not verified every worker"
            );
            let save_confirmation = async {
                while !(client.request_json::<bool>(Method::POST, admin_url, "/new-roster")).await?
                {
                    sleep(SAVE_POLL_INTERVAL).await;
                }
                anyhow::Ok(())
            };
            (timeout(SAVE_TIMEOUT, save_confirmation).await)
                .with_context(|| format!("{name} has not saved the confirmed roster"))??;
            bail!("the nodes have not applied the confirmed roster yet");
        }
        Ok(())
    }
}
