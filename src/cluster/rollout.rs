//! Replaces the workers of a local cluster with those of another version, as an orchestrator would.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::bail;
use http::Method;
use kvfleet_bench::{DeploymentOptions, Replacement, derive_next_version};
use kvfleet_model::ModelConfig;
use kvfleet_protocol::Role;
use kvfleet_scheduler::release_saved_labels;
use nix::sys::signal::Signal;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::time::{Instant, sleep};

use super::layout::format_version_flag;
use super::{LocalCluster, POLL_INTERVAL, START_TIMEOUT};

/// The steps of a rollout that have not ended.
pub struct Rollout {
    pending: VecDeque<Replacement>,
    /// Their workers have got SIGTERM.
    started: Vec<Replacement>,
    rollback_at: Option<Duration>,
}

impl Rollout {
    pub fn new(options: &DeploymentOptions, cluster: &LocalCluster, is_short_run: bool) -> Self {
        Self {
            pending: options
                .plan_replacements(cluster.args.get_fleet(), is_short_run)
                .into(),
            started: Vec::new(),
            rollback_at: options.rollback,
        }
    }

    /// Takes the steps that are due after `elapsed`, and collects the exits that they cause.
    pub async fn advance(
        &mut self,
        cluster: &mut LocalCluster,
        elapsed: Duration,
    ) -> anyhow::Result<()> {
        if self.rollback_at.take_if(|at| *at <= elapsed).is_some() {
            cluster.prefer_first_versions().await?;
        }
        while let Some(replacement) = self.pending.pop_front_if(|next| {
            next.at <= elapsed
                && (self.started.iter()).all(|other| other.worker_index != next.worker_index)
        }) {
            cluster.send_signal(cluster.find_replaced_node(replacement), Signal::SIGTERM);
            self.started.push(replacement);
        }
        for replacement in std::mem::take(&mut self.started) {
            let node = cluster.find_replaced_node(replacement);
            if cluster.children[node].is_some()
                && let Some(status) = cluster.get_exit_status(node)?
            {
                if !status.success() {
                    bail!("{}", cluster.describe_exit(node, status));
                }
                cluster.children[node] = None;
            }
            if cluster.children[node].is_none() && replacement.at + replacement.downtime <= elapsed
            {
                cluster.set_version(replacement);
                cluster.restart_node(node)?;
            } else {
                self.started.push(replacement);
            }
        }
        Ok(())
    }

    /// Returns whether the rollout has stopped the process `node`, and will restart it.
    pub fn is_replacing(&self, cluster: &LocalCluster, node: usize) -> bool {
        (self.started.iter()).any(|&replacement| cluster.find_replaced_node(replacement) == node)
    }

    pub fn is_finished(&self) -> bool {
        self.pending.is_empty() && self.started.is_empty()
    }
}

fn format_next_label(model: &ModelConfig) -> String {
    format!("{}@{}", model.name, derive_next_version(model))
}

impl LocalCluster {
    /// Lets the labels of this cluster's workers, before and after a rollout, follow its present flags.
    /// No scheduler may be running.
    pub(super) fn release_labels(&self) {
        let models = self.layout.worker_models.iter();
        let labels = BTreeSet::from_iter(
            models.flat_map(|model| [model.get_deployment().to_string(), format_next_label(model)]),
        );
        let schedulers = self.get_manifest().get_processes(Role::Scheduler);
        let directories =
            Vec::from_iter(schedulers.map(|entry| self.get_state_directory().join(&entry.name)));
        // A full volume must not stop a cluster whose settings are unchanged.
        if let Err(error) = release_saved_labels(&directories, &Vec::from_iter(labels)) {
            tracing::warn!(%error, "cannot release the labels, so workers with other settings are refused");
        }
    }

    pub fn has_several_deployments(&self) -> bool {
        self.layout.has_several_deployments
    }

    /// Returns an index in the manifest's processes.
    pub fn find_replaced_node(&self, replacement: Replacement) -> usize {
        self.args.get_topology().get_workers().start + replacement.worker_index
    }

    /// Changes the `argv` with which the worker of `replacement` starts next.
    pub fn set_version(&mut self, replacement: Replacement) {
        let model = &self.layout.worker_models[replacement.worker_index];
        let flag = format_version_flag(&derive_next_version(model));
        let node = self.find_replaced_node(replacement);
        let argv = &mut self.layout.manifest.processes[node].argv;
        argv.retain(|argument| *argument != flag);
        argv.extend(replacement.is_upgrade.then_some(flag));
    }

    /// Rolls the traffic of each model back to the version with which the cluster started.
    pub fn prefer_first_versions(&self) -> impl Future<Output = anyhow::Result<()>> + use<> {
        let paths = BTreeSet::from_iter(self.layout.worker_models.iter().map(|model| {
            let label = format_next_label(model);
            format!(
                "/traffic/{}/0",
                utf8_percent_encode(&label, NON_ALPHANUMERIC)
            )
        }));
        let schedulers = self.get_manifest().get_processes(Role::Scheduler);
        let urls = Vec::from_iter(schedulers.map(|scheduler| scheduler.admin_url.clone()));
        let client = self.admin_client.clone();
        async move {
            for path in &paths {
                // One scheduler's answer suffices, but it needs a majority, which a fault may have stopped.
                let send_requests = || {
                    let requests = (urls.iter())
                        .map(|url| Box::pin(client.request_json::<()>(Method::PUT, url, path)));
                    futures::future::select_ok(requests)
                };
                let deadline = Instant::now() + START_TIMEOUT;
                while let Err(error) = send_requests().await.map(drop) {
                    if Instant::now() >= deadline {
                        return Err(error);
                    }
                    sleep(POLL_INTERVAL).await;
                }
            }
            Ok(())
        }
    }
}
