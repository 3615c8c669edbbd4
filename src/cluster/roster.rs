//! Confirms the roster in place of an operator, if this process knows every worker with blocks.
//!
//! That holds if it runs every worker directory of the state directory, and no external worker, one
//! that another program has started, has joined. It never confirms a log that is known to be lost.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use http::Method;
use kvfleet_admin::Unauthorized;
use kvfleet_protocol::Role;
use kvfleet_scheduler::deletion::DeletionStatus;
use tokio::time::{Duration, sleep, timeout};

use super::layout::{CONFIG_FILE_NAME, DRIVE_SEPARATOR};
use super::security_edits::read_security;
use super::{LocalCluster, ProcessEntry};

/// Exists from an external worker's join, or a poll that may have missed one, until a confirmed roster
/// has no such worker. It is outside the schedulers' directories, because their rollback would hide the join.
const EXTERNAL_WORKERS_FILE_NAME: &str = "external-workers";
/// Bounds the delay that a paused scheduler adds to [`LocalCluster::poll_roster`].
const POLL_TIMEOUT: Duration = Duration::from_millis(250);
const FINAL_POLL_TIMEOUT: Duration = Duration::from_secs(3);
const SAVE_POLL_INTERVAL: Duration = Duration::from_millis(5);
const SAVE_TIMEOUT: Duration = Duration::from_secs(5);

impl LocalCluster {
    /// Follows a rotation of the admin token in the generated config file.
    pub fn reload_admin_token(&mut self) {
        // The nodes keep their token too while the file is invalid.
        if let Ok(security) = read_security(&self.get_state_directory().join(CONFIG_FILE_NAME)) {
            self.admin_client.add_token(security.admin_token);
        }
    }

    /// Like [`Self::update_roster`], for a running cluster. The next call retries after an error.
    pub async fn poll_roster(&self) {
        if let Ok(Err(error)) = timeout(POLL_TIMEOUT, self.update_roster()).await {
            tracing::debug!(%error, "the roster is not up to date");
        }
    }

    /// The poll before the schedulers stop, which no later one makes up for.
    pub(super) async fn poll_final_roster(&mut self) {
        self.reload_admin_token();
        let processes = self.get_manifest().processes.iter().zip(&self.children);
        let requests = Vec::from_iter(
            processes
                .filter(|(entry, child)| entry.role == Role::Scheduler && child.is_some())
                .map(|(entry, _)| timeout(FINAL_POLL_TIMEOUT, self.fetch_roster_status(entry))),
        );
        let results = join_all(requests).await;
        // A scheduler that has exited refuses the connection, and has accepted no join since.
        if results.iter().any(Result::is_err)
            && !results.iter().any(|result| matches!(result, Ok(Ok(_))))
            && let Err(error) = self.record_external_workers()
        {
            tracing::warn!(%error, "cannot record that the roster is unknown");
        }
        self.poll_roster().await;
    }

    fn record_external_workers(&self) -> std::io::Result<()> {
        File::create(self.get_state_directory().join(EXTERNAL_WORKERS_FILE_NAME)).map(drop)
    }

    /// Returns the names of the worker directories of this run, and those with the earlier runs' added.
    fn list_local_directories(&self) -> std::io::Result<[BTreeSet<String>; 2]> {
        let running_directories = BTreeSet::from_iter(
            (self.get_manifest().get_workers())
                .flat_map(|worker| worker.data_dir.iter().chain(&worker.other_data_dirs))
                .filter_map(|path| Some(path.file_name()?.to_string_lossy().into_owned())),
        );
        let local_directories =
            &self.state_directory.list_worker_directories()? | &running_directories;
        Ok([running_directories, local_directories])
    }

    /// Returns the scheduler's status, and whether its roster has an external worker, which this records.
    async fn fetch_roster_status(
        &self,
        scheduler: &ProcessEntry,
    ) -> anyhow::Result<(DeletionStatus, bool)> {
        let result: anyhow::Result<DeletionStatus> = (self
            .admin_client
            .get_json(&scheduler.admin_url, "/deletions"))
        .await;
        // Such a scheduler accepts joins that this process cannot see.
        if result
            .as_ref()
            .is_err_and(anyhow::Error::is::<Unauthorized>)
        {
            self.record_external_workers()?;
        }
        let status = result?;
        let [_, local_directories] = self.list_local_directories()?;
        let mut directory_counts = BTreeMap::<&str, usize>::new();
        for name in local_directories
            .iter()
            .filter_map(|name| name.split(DRIVE_SEPARATOR).next())
        {
            *directory_counts.entry(name).or_default() += 1;
        }
        let has_external_worker = (status.roster.chunk_by(PartialEq::eq))
            .any(|entries| Some(&entries.len()) > directory_counts.get(entries[0].as_str()));
        if has_external_worker {
            self.record_external_workers()?;
        }
        Ok((status, has_external_worker))
    }

    /// Records external workers, and confirms the roster if that is safe. Fails if it has sent a
    /// confirmation, because workers may have waited for that.
    pub(super) async fn update_roster(&self) -> anyhow::Result<()> {
        let (manifest, client) = (self.get_manifest(), &self.admin_client);
        let file_path = self.get_state_directory().join(EXTERNAL_WORKERS_FILE_NAME);
        let schedulers = || manifest.get_processes(Role::Scheduler);
        let statuses = join_all(schedulers().map(|entry| self.fetch_roster_status(entry))).await;
        let statuses = statuses.into_iter().collect::<Result<Vec<_>, _>>()?;
        if file_path.try_exists()? {
            if statuses.iter().all(|(status, has_external_worker)| {
                status.obstacle.is_none() && !status.is_roster_unconfirmed && !has_external_worker
            }) {
                fs::remove_file(&file_path)?;
            }
            return Ok(());
        }
        let [running_directories, local_directories] = self.list_local_directories()?;
        let mut processes = manifest.processes.iter().zip(&self.children);
        if local_directories != running_directories
            || processes.any(|(entry, child)| entry.role != Role::Gateway && child.is_none())
        {
            return Ok(());
        }
        for (scheduler, (status, _)) in schedulers().zip(statuses) {
            let ProcessEntry {
                name, admin_url, ..
            } = scheduler;
            // A lost drive needs an operator, which must not delay the start.
            let has_lost_drive =
                (status.lost_drive_workers.iter()).any(|name| status.absent_workers.contains(name));
            if (!status.is_roster_new && !status.has_majority_restarted) || has_lost_drive {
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
