//! A cluster of child processes on this machine.

mod addresses;
mod devices;
mod directory_lock;
mod engine_config;
mod engines;
mod large_fleet;
mod layout;
mod manifest;
mod rollout;
mod roster;
mod security_edits;
mod state_directory;

use std::fs::File;
use std::net::SocketAddr;
use std::path::Path;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use kvfleet_admin::AdminClient;
use kvfleet_config::Config;
use kvfleet_protocol::{GatewayState, Role, SchedulerState};
use kvfleet_scheduler::deletion::DeletionStatus;
use kvfleet_worker::driver::{read_memory_limit, share_memory};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout_at};

pub use engine_config::load_engine_config;
pub use engines::LocalEngines;
pub use layout::{CONFIG_FILE_NAME, ClusterArgs, LayoutOptions, get_audit_log_path};
use layout::{Layout, build_layout};
pub use manifest::{ClusterManifest, DEFAULT_STATE_DIRECTORY, ProcessEntry};
pub use rollout::Rollout;
use state_directory::StateDirectory;

const START_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a start waits for the SSD tiers to free space, which they try every second.
const FULL_VOLUME_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A gateway without workers fails its requests after 10 s, and then exits.
const GATEWAY_EXIT_TIMEOUT: Duration = Duration::from_secs(15);
/// How long the nodes of one role may drain, beyond `worker.drain_timeout` for workers.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
/// The automatic value assumes that a gateway has the machine to itself.
const LARGE_FLEET_HTTP_THREADS: usize = 4;

/// Children are killed when this is dropped, and when the thread that spawned them exits.
pub struct LocalCluster {
    /// Parallel to the manifest's processes. `None` once an exit has been collected.
    children: Vec<Option<Child>>,
    layout: Layout,
    /// The last `update_manifest_file` failed, so `cluster.json` may be absent or have old process ids.
    is_manifest_file_stale: bool,
    args: ClusterArgs,
    worker_drain_timeout: Duration,
    state_directory: StateDirectory,
    pub admin_client: AdminClient,
}

/// The child gets `orphan_signal` when the thread that spawned it exits.
fn build_command(
    argv: &[String],
    log_path: &Path,
    orphan_signal: Signal,
) -> anyhow::Result<Command> {
    let log = File::options().create(true).append(true).open(log_path)?;
    let mut command = Command::new(&argv[0]);
    command
        .args(&argv[1..])
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log);
    // A separate process group keeps a terminal's Ctrl-C from bypassing the stop order.
    command.process_group(0).kill_on_drop(true);
    // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
    unsafe { command.pre_exec(move || Ok(nix::sys::prctl::set_pdeathsig(orphan_signal)?)) };
    Ok(command)
}

impl LocalCluster {
    /// Starts every node and returns once the cluster can serve.
    pub async fn start(args: &ClusterArgs, config: &Config) -> anyhow::Result<Self> {
        let mut cluster = Self::prepare(args, config, LayoutOptions::default())?;
        cluster.launch().await?;
        Ok(cluster)
    }

    /// Reserves the addresses and the state directory, without starting a node.
    pub fn prepare(
        args: &ClusterArgs,
        config: &Config,
        options: LayoutOptions,
    ) -> anyhow::Result<Self> {
        let mut config = config.clone();
        config.scheduler.addresses.clear();
        if args.is_large_fleet() && config.gateway.http_threads == 0 {
            config.gateway.http_threads = LARGE_FLEET_HTTP_THREADS;
        }
        share_memory(&mut config, read_memory_limit()?, args.get_worker_count());
        let state_directory = StateDirectory::open(args.state_dir.as_deref(), &config)?;
        config.security = state_directory.security.clone();
        let config = &config;
        state_directory.merge_scheduler_logs(args.get_count(Role::Scheduler))?;
        let layout = build_layout(args, config, options, &state_directory.path)?;
        Ok(Self {
            children: layout.manifest.processes.iter().map(|_| None).collect(),
            layout,
            is_manifest_file_stale: false,
            args: args.clone(),
            worker_drain_timeout: config.worker.drain_timeout,
            state_directory,
            admin_client: AdminClient::new(config.security.admin_token.clone()),
        })
    }

    /// Replaces the configuration of a cluster that has not been launched.
    pub fn replace_config(&mut self, config: &Config) -> anyhow::Result<()> {
        self.layout.manifest.model = config.model.clone();
        self.state_directory.write_config(config)
    }

    /// Starts every node, waits until the cluster can serve, and writes `cluster.json`.
    pub async fn launch(&mut self) -> anyhow::Result<()> {
        self.start_nodes().await?.map_or(Ok(()), Err)
    }

    /// Like [`Self::launch`], but returns the error of a full volume as a value. The cluster then
    /// serves without its deletion log, and the caller repeats [`Self::finish_launch`].
    pub async fn start_nodes(&mut self) -> anyhow::Result<Option<anyhow::Error>> {
        self.release_labels();
        for index in 0..self.children.len() {
            self.spawn_node(index)?;
        }
        let started_at = Instant::now();
        while let Err(error) = self.finish_launch().await {
            if let Err(exit_error) = self.require_all_running() {
                // On a full volume, the node's log lacks the cause.
                (self.state_directory.check_free_space()).context(exit_error.to_string())?;
                return Err(exit_error);
            }
            if started_at.elapsed() > FULL_VOLUME_TIMEOUT
                && let Err(write_error) = self.state_directory.check_free_space()
                && self.check_readiness(false).await.is_ok()
            {
                self.update_manifest_file();
                return Ok(Some(write_error));
            }
            if started_at.elapsed() > START_TIMEOUT {
                return Err(error.context(format!("not ready after {START_TIMEOUT:?}")));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(None)
    }

    /// Fails unless the cluster is ready, its roster is confirmed if that is safe, and `cluster.json` is written.
    pub async fn finish_launch(&self) -> anyhow::Result<()> {
        self.check_readiness(true).await?;
        self.update_roster().await?;
        self.layout.manifest.write(&self.state_directory.path)
    }

    pub fn get_manifest(&self) -> &ClusterManifest {
        &self.layout.manifest
    }

    pub fn get_state_directory(&self) -> &Path {
        &self.state_directory.path
    }

    pub fn get_advertised_address(&self, index: usize) -> SocketAddr {
        self.layout.advertised_addresses[index]
    }

    /// Succeeds if every node is healthy, and every scheduler and gateway has every worker. With
    /// `requires_log`, the schedulers must also save their logs, and the workers use their disks.
    async fn check_readiness(&self, requires_log: bool) -> anyhow::Result<()> {
        let manifest = self.get_manifest();
        let expected_count = manifest.get_workers().count() as u64;
        let check_node = async |ProcessEntry {
                                    name,
                                    role,
                                    admin_url,
                                    ..
                                }: &ProcessEntry| {
            let client = &self.admin_client;
            client
                .get_text(admin_url, "/health")
                .await
                .with_context(|| name.clone())?;
            if requires_log && *role == Role::Scheduler {
                let status: DeletionStatus = client.get_json(admin_url, "/deletions").await?;
                ensure!(
                    status.obstacle.is_none(),
                    "{name}: {}",
                    status.obstacle.unwrap_or_default()
                );
                ensure!(
                    !status.is_verifying_workers(),
                    "{name} has {} unverified workers",
                    status.totals.unverified_worker_count
                );
            }
            let count = match role {
                Role::Scheduler => client
                    .get_json::<SchedulerState>(admin_url, "/state")
                    .await?
                    .index
                    .len() as u64,
                Role::Gateway => {
                    client
                        .get_json::<GatewayState>(admin_url, "/state")
                        .await?
                        .connected_worker_count
                }
                Role::Prefill | Role::Decode | Role::Auto => return Ok(()),
            };
            ensure!(
                count >= expected_count,
                "{name} has {count} of {expected_count} workers"
            );
            Ok(())
        };
        let checks: Vec<_> = manifest.processes.iter().map(check_node).collect();
        futures::stream::iter(checks)
            .buffered(16)
            .try_collect()
            .await
    }

    fn spawn_node(&mut self, index: usize) -> anyhow::Result<()> {
        let entry = &mut self.layout.manifest.processes[index];
        let log_path = self.state_directory.get_log_path(&entry.name);
        let mut command = build_command(&entry.argv, &log_path, Signal::SIGKILL)?;
        if entry.role.is_worker() {
            large_fleet::configure_worker(&mut command, &self.args);
        }
        let child = command
            .spawn()
            .with_context(|| format!("cannot start {}", entry.name))?;
        entry.pid = child.id().context("the child has no process id")?;
        self.children[index] = Some(child);
        Ok(())
    }

    /// Starts a node that has exited, and updates its process id in `cluster.json`.
    pub fn restart_node(&mut self, index: usize) -> anyhow::Result<()> {
        self.spawn_node(index)?;
        self.update_manifest_file();
        Ok(())
    }

    /// A full volume must not stop a running cluster. Only process ids change after the launch.
    fn update_manifest_file(&mut self) {
        if let Err(error) = self.write_manifest_file() {
            tracing::warn!(error = %error.root_cause(), "cannot update the process ids in cluster.json");
        }
    }

    /// Repeats a failed update of `cluster.json`, if there is one.
    pub fn retry_manifest_update(&mut self) {
        if self.is_manifest_file_stale {
            // The first failure has been logged, and the next call retries.
            let _ = self.write_manifest_file();
        }
    }

    fn write_manifest_file(&mut self) -> anyhow::Result<()> {
        let result = self.layout.manifest.write(&self.state_directory.path);
        self.is_manifest_file_stale = result.is_err();
        result
    }

    /// Returns `None` once the node's exit has been collected.
    pub fn get_pid(&self, index: usize) -> Option<u32> {
        self.children[index].as_ref()?.id()
    }

    /// Returns `None` while the node runs.
    pub fn get_exit_status(&mut self, index: usize) -> anyhow::Result<Option<ExitStatus>> {
        let name = &self.layout.manifest.processes[index].name;
        let child = self.children[index]
            .as_mut()
            .with_context(|| format!("{name} is down"))?;
        Ok(child.try_wait()?)
    }

    /// Fails, with the end of the node's log, if the node has exited.
    pub fn require_running(&mut self, index: usize) -> anyhow::Result<()> {
        match self.get_exit_status(index)? {
            Some(status) => bail!("{}", self.describe_exit(index, status)),
            None => Ok(()),
        }
    }

    pub fn require_all_running(&mut self) -> anyhow::Result<()> {
        (0..self.children.len()).try_for_each(|index| self.require_running(index))
    }

    /// Does nothing once the node's exit has been collected, so a reused process id is safe.
    pub fn send_signal(&self, index: usize, signal: Signal) {
        if let Some(pid) = self.get_pid(index) {
            // The only possible error is that the child has exited.
            let _ = kill(Pid::from_raw(pid as i32), signal);
        }
    }

    /// Returns the nodes that have exited since the last call.
    pub fn collect_exits(&mut self) -> Vec<(usize, ExitStatus)> {
        let collect_exit = |(index, child): (usize, &mut Option<Child>)| {
            let status = child.as_mut()?.try_wait().ok()??;
            *child = None;
            Some((index, status))
        };
        self.children
            .iter_mut()
            .enumerate()
            .filter_map(collect_exit)
            .collect()
    }

    /// Returns a message with the node's name, its exit status and the end of its log.
    pub fn describe_exit(&self, index: usize, status: ExitStatus) -> String {
        self.describe_process_exit(&self.get_manifest().processes[index].name, status)
    }

    fn describe_process_exit(&self, name: &str, status: ExitStatus) -> String {
        let log_path = self.state_directory.get_log_path(name);
        let log = std::fs::read_to_string(&log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(4)..].join("\n  ");
        format!(
            "{name} exited ({status}); {} ends with:\n  {last_lines}",
            log_path.display()
        )
    }

    /// Drains gateways, then workers, then schedulers, and kills what does not exit in time. A gateway
    /// with long answers outlives the workers, so that each of its requests gets an outcome.
    pub async fn stop(mut self) {
        let gateways = self.terminate_nodes(|role| role == Role::Gateway);
        self.wait_for_exits(&gateways, STOP_TIMEOUT).await;
        let workers = self.terminate_nodes(|role| role.is_worker());
        self.kill_after(&workers, self.worker_drain_timeout + STOP_TIMEOUT)
            .await;
        self.kill_after(&gateways, GATEWAY_EXIT_TIMEOUT).await;
        self.poll_final_roster().await;
        let schedulers = self.terminate_nodes(|role| role == Role::Scheduler);
        self.kill_after(&schedulers, STOP_TIMEOUT).await;
    }

    /// Returns the indices of the nodes that got SIGTERM.
    fn terminate_nodes(&self, has_role: impl Fn(Role) -> bool) -> Vec<usize> {
        let indices: Vec<_> = (0..self.children.len())
            .filter(|&index| has_role(self.get_manifest().processes[index].role))
            .collect();
        for &index in &indices {
            self.send_signal(index, Signal::SIGTERM);
            self.send_signal(index, Signal::SIGCONT);
        }
        indices
    }

    async fn wait_for_exits(&mut self, indices: &[usize], timeout: Duration) {
        let deadline = Instant::now() + timeout;
        for &index in indices {
            if let Some(child) = &mut self.children[index]
                && timeout_at(deadline, child.wait()).await.is_ok()
            {
                self.children[index] = None;
            }
        }
    }

    async fn kill_after(&mut self, indices: &[usize], timeout: Duration) {
        self.wait_for_exits(indices, timeout).await;
        for &index in indices {
            if let Some(mut child) = self.children[index].take()
                && let Err(error) = child.kill().await
            {
                tracing::warn!(%error, "cannot kill a node");
            }
        }
    }
}
