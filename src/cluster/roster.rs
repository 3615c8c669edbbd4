//! Confirms the roster in place of an operator, if this process knows every worker with blocks.
//!
//! That holds if it runs every worker directory of the state directory that is not decommissioned,
//! and no external worker, one
//! that another program has started, has joined. It never confirms a log that is known to be lost.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use http::Method;
use kvfleet_admin::Unauthorized;
use kvfleet_protocol::{Role, WorkerId};
use kvfleet_scheduler::deletion::DeletionStatus;
use kvfleet_store::{list_starts, read_log_identity};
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

/// The worker directories in the state directory.
#[derive(Default)]
struct LocalDirectories {
    /// Of this and earlier runs.
    names: BTreeSet<String>,
    running_names: BTreeSet<String>,
    start_ids: BTreeSet<WorkerId>,
}

impl LocalDirectories {
    /// Returns whether the roster has an external worker, whatever its name.
    fn lacks_member(&self, status: &DeletionStatus) -> bool {
        let mut counts = BTreeMap::<&str, usize>::new();
        for name in (self.names.iter()).filter_map(|name| name.split(DRIVE_SEPARATOR).next()) {
            *counts.entry(name).or_default() += 1;
        }
        (status.directory_ids.iter()).any(|id| !self.start_ids.contains(id))
            || (status.roster.chunk_by(PartialEq::eq))
                .any(|entries| Some(&entries.len()) > counts.get(entries[0].as_str()))
    }
}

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
        let directories = self.list_local_directories().unwrap_or_default();
        let processes = self.get_manifest().processes.iter().zip(&self.children);
        let requests = Vec::from_iter(
            processes
                .filter(|(entry, child)| entry.role == Role::Scheduler && child.is_some())
                .map(|(entry, _)| {
                    timeout(
                        FINAL_POLL_TIMEOUT,
                        self.fetch_roster_status(entry, &directories),
                    )
                }),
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

    fn list_local_directories(&self) -> std::io::Result<LocalDirectories> {
        let running_names = BTreeSet::from_iter(
            (self.get_manifest().get_workers())
                .flat_map(|worker| worker.data_dir.iter().chain(&worker.other_data_dirs))
                .filter_map(|path| Some(path.file_name()?.to_string_lossy().into_owned())),
        );
        let names = &self.state_directory.list_worker_directories()? | &running_names;
        let paths = names
            .iter()
            .map(|name| self.get_state_directory().join(name));
        let starts = paths.flat_map(|path| list_starts(&path).unwrap_or_default());
        Ok(LocalDirectories {
            start_ids: starts.map(|start| start.id).collect(),
            running_names,
            names,
        })
    }

    /// Returns the scheduler's status, and whether its roster has an external worker, which this records.
    async fn fetch_roster_status(
        &self,
        scheduler: &ProcessEntry,
        directories: &LocalDirectories,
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
        // A worker may have started, or renamed its id file, during or since the first listing.
        let has_external_worker = directories.lacks_member(&status)
            && self.list_local_directories()?.lacks_member(&status);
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
        let directories = self.list_local_directories()?;
        let schedulers = || manifest.get_processes(Role::Scheduler);
        let statuses =
            join_all(schedulers().map(|entry| self.fetch_roster_status(entry, &directories))).await;
        let statuses = statuses.into_iter().collect::<Result<Vec<_>, _>>()?;
        if file_path.try_exists()? {
            if statuses.iter().all(|(status, has_external_worker)| {
                status.obstacle.is_none() && !status.is_roster_unconfirmed && !has_external_worker
            }) {
                fs::remove_file(&file_path)?;
            }
            return Ok(());
        }
        let is_decommissioned = |name: &String| {
            read_log_identity(&self.get_state_directory().join(name))
                .is_ok_and(|identity| identity.is_decommissioned)
        };
        let mut processes = manifest.processes.iter().zip(&self.children);
        if !(directories.names.difference(&directories.running_names)).all(is_decommissioned)
            || processes.any(|(entry, child)| entry.role != Role::Gateway && child.is_none())
        {
            return Ok(());
        }
        for (scheduler, (status, _)) in schedulers().zip(statuses) {
            let ProcessEntry {
                name, admin_url, ..
            } = scheduler;
            // A lost drive or an unfinished decommissioning needs an operator, which must not delay the start.
            let needs_operator = status.absent_workers.iter().any(|name| {
                status.lost_drive_workers.contains(name)
                    || !directories.running_names.contains(name)
            });
            if (!status.is_roster_new && !status.has_majority_restarted) || needs_operator {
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
