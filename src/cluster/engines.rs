//! The vLLM servers of a local cluster, one for each worker.

use std::net::Ipv4Addr;

use anyhow::{Context, bail};
use kvfleet_config::{Config, ConfigArgs};
use kvfleet_worker::driver::vllm::{CONNECTOR_CONFIG, MIDDLEWARE, VllmServer};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use tokio::process::Child;
use tokio::time::{Duration, sleep, timeout};

use super::addresses::AddressReservations;
use super::devices::assign_devices;
use super::manifest::EngineEntry;
use super::{LocalCluster, STOP_TIMEOUT};

const READINESS_INTERVAL: Duration = Duration::from_millis(500);

/// A server and its child processes, which are killed when this is dropped.
struct ProcessGroup {
    leader: Child,
    id: Pid,
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // The only possible error is that the whole group has exited.
        let _ = killpg(self.id, Signal::SIGKILL);
    }
}

#[derive(Default)]
pub struct LocalEngines {
    /// Parallel to the manifest's engines. `None` once an exit has been collected.
    groups: Vec<Option<ProcessGroup>>,
    reservations: AddressReservations,
}

impl LocalEngines {
    /// Starts a server of `model` for each worker of `cluster`, which has not been launched. Returns
    /// the configuration that suits them, once all are ready.
    pub async fn start(
        &mut self,
        cluster: &mut LocalCluster,
        model: &str,
        flags: &[String],
        overrides: &ConfigArgs,
    ) -> anyhow::Result<Config> {
        let manifest = &mut cluster.layout.manifest;
        let worker_count = manifest.get_workers().count();
        let workers = (manifest.processes.iter_mut()).filter(|process| process.role.is_worker());
        for (index, worker) in workers.enumerate() {
            let address = self
                .reservations
                .reserve_any_port(Ipv4Addr::LOCALHOST.into())?;
            let (url, port) = (format!("http://{address}"), address.port().to_string());
            (worker.argv).extend(["--engine", "vllm", "--engine-url", &url].map(String::from));
            let mut argv = vec!["env".to_owned()];
            argv.extend(assign_devices(index, worker_count, flags)?);
            argv.extend(
                [
                    "vllm",
                    "serve",
                    model,
                    "--host",
                    "127.0.0.1",
                    "--port",
                    &port,
                ]
                .map(String::from),
            );
            argv.extend(["--kv-transfer-config", CONNECTOR_CONFIG].map(String::from));
            argv.extend(["--middleware", MIDDLEWARE].map(String::from));
            argv.push("--disable-uvicorn-access-log".to_owned());
            argv.extend_from_slice(flags);
            manifest.engines.push(EngineEntry {
                name: format!("{}-engine", worker.name),
                worker: worker.name.clone(),
                pid: 0,
                url,
                argv,
            });
        }
        self.groups.resize_with(worker_count, || None);
        (0..worker_count).try_for_each(|index| self.spawn_engine(cluster, index))?;
        let servers =
            (cluster.get_manifest().engines.iter()).map(|engine| VllmServer::new(&engine.url));
        let servers = servers.collect::<anyhow::Result<Vec<_>>>()?;
        // There is no timeout, because a model's download may take any time.
        for server in &servers {
            while server.check_health().await.is_err() {
                if let Some((_, message)) = self.collect_exits(cluster).pop() {
                    bail!(message);
                }
                sleep(READINESS_INTERVAL).await;
            }
        }
        // A server warms up for its first description, which must not disturb the measurements.
        futures::future::try_join_all(servers.iter().map(VllmServer::describe_engine)).await?;
        super::load_engine_config(&servers[0], overrides).await
    }

    fn spawn_engine(&mut self, cluster: &mut LocalCluster, index: usize) -> anyhow::Result<()> {
        let entry = &mut cluster.layout.manifest.engines[index];
        let log_path = cluster.state_directory.get_log_path(&entry.name);
        // SIGKILL would leave the server's own children behind.
        let mut command = super::build_command(&entry.argv, &log_path, Signal::SIGTERM)?;
        let leader = (command.spawn()).with_context(|| format!("cannot start {}", entry.name))?;
        entry.pid = leader.id().context("the child has no process id")?;
        let id = Pid::from_raw(entry.pid as i32);
        self.groups[index] = Some(ProcessGroup { leader, id });
        Ok(())
    }

    /// Starts a server that has exited, and updates its process id in `cluster.json`.
    pub fn restart_engine(
        &mut self,
        cluster: &mut LocalCluster,
        index: usize,
    ) -> anyhow::Result<()> {
        self.spawn_engine(cluster, index)?;
        cluster.update_manifest_file();
        Ok(())
    }

    /// Returns the index of each server that has exited since the last call, with a message.
    pub fn collect_exits(&mut self, cluster: &LocalCluster) -> Vec<(usize, String)> {
        let collect_exit = |(index, group): (usize, &mut Option<ProcessGroup>)| {
            let status = group.as_mut()?.leader.try_wait().ok()??;
            *group = None;
            let name = &cluster.get_manifest().engines[index].name;
            let mut message = cluster.describe_process_exit(name, status);
            let log = std::fs::read_to_string(cluster.state_directory.get_log_path(name));
            if let Some(line) = find_first_exception(&log.unwrap_or_default()) {
                message += &format!("\nits first exception is:\n  {line}");
            }
            Some((index, message))
        };
        (self.groups.iter_mut().enumerate())
            .filter_map(collect_exit)
            .collect()
    }

    /// Lets the servers free their shared memory, and kills what does not exit in time.
    pub async fn stop(mut self) {
        let exits = self.groups.iter_mut().flatten().map(|group| {
            let _ = killpg(group.id, Signal::SIGTERM).and(killpg(group.id, Signal::SIGCONT));
            timeout(STOP_TIMEOUT, group.leader.wait())
        });
        futures::future::join_all(exits).await;
    }
}

/// The last lines of vLLM's log only say that another of its processes has failed.
fn find_first_exception(log: &str) -> Option<&str> {
    let (_, traceback) = log.split_once("Traceback (most recent call last)")?;
    (traceback.lines()).find(|line| line.contains("Error: ") || line.contains("Exception: "))
}
