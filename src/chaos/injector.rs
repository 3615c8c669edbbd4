//! Applies and heals scripted faults on real processes.

use std::cell::RefCell;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use kvfleet_bench::{Downtime, Fault, Replacement};
use kvfleet_config::Config;
use kvfleet_protocol::Role;
use kvfleet_sim::{FaultKind, FaultLevel, FaultTarget, FaultTrigger, ScriptedFault, select_nodes};
use nix::sys::signal::Signal;
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use tempfile::TempDir;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::disk;
use super::drain::wait_for_drain;
use super::packet_filter::PacketFilter;
use super::pins::check_pin_violations;
use super::proxy::{Link, LinkEffect, Proxies};
use super::schedule::{COOLDOWN_TIME, SCHEDULER_DISK_FAULTS};
use super::slow_disk::SlowDisk;
use crate::cluster::{LocalCluster, ProcessEntry};
use crate::log_output::write_log_line;

/// The time between checks of a node that exits or restarts.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a node may take to exit, or to become healthy after a restart.
const NODE_TIMEOUT: Duration = Duration::from_secs(30);

/// A scripted fault with its names resolved to process indices.
pub struct ResolvedFault {
    script: ScriptedFault,
    pub start: Duration,
    nodes: Vec<usize>,
    peers: Vec<usize>,
    /// Present if the fault is the drain of a worker that restarts with another version.
    replacement: Option<Replacement>,
}

pub struct Injector<'a> {
    cluster: RefCell<&'a mut LocalCluster>,
    config: &'a Config,
    /// `None` if partitions use the packet filter.
    proxies: Option<Proxies>,
    /// The fields that a restart does not change.
    processes: Vec<ProcessEntry>,
}

impl<'a> Injector<'a> {
    /// Starts the proxies, if the cluster's layout has them, and then the cluster.
    pub async fn launch_cluster(
        cluster: &'a mut LocalCluster,
        config: &'a Config,
    ) -> anyhow::Result<Self> {
        let processes = cluster.get_manifest().processes.clone();
        let routes: Vec<_> = (processes.iter().enumerate())
            .map(|(index, process)| (cluster.get_advertised_address(index), process.address))
            .filter(|(advertised_address, address)| advertised_address != address)
            .collect();
        let proxies = if routes.is_empty() {
            None
        } else {
            Some(Proxies::start(routes).await?)
        };
        cluster.launch().await?;
        Ok(Self {
            cluster: RefCell::new(cluster),
            config,
            proxies,
            processes,
        })
    }

    /// Releases the cluster. Its nodes stay connected for as long as the result lives.
    pub fn into_proxies(self) -> Option<Proxies> {
        self.proxies
    }

    pub fn resolve_fault(&self, script: ScriptedFault) -> anyhow::Result<ResolvedFault> {
        let (FaultTrigger::Time(start), FaultTarget::Nodes { names, peers }) =
            (script.trigger, &script.target)
        else {
            bail!("--fault {script}: frame triggers and hot-holder need `kvfleet simulate`");
        };
        let all_nodes: Vec<_> = (self.processes.iter())
            .map(|process| (process.name.clone(), process.role, process.location.clone()))
            .collect();
        let find_nodes = |names| {
            select_nodes(names, &all_nodes).map_err(|error| anyhow!("--fault {script}: {error}"))
        };
        let (nodes, mut peers) = (find_nodes(names)?, find_nodes(peers)?);
        if peers.is_empty() {
            peers.extend(0..self.processes.len());
        }
        // A degraded link is slow towards every peer.
        if !matches!(script.level, FaultLevel::Share(_)) {
            peers.retain(|peer| !nodes.contains(peer));
        }
        for ProcessEntry { name, role, .. } in nodes.iter().map(|&node| &self.processes[node]) {
            ensure!(
                role.is_worker()
                    || !script.kind.is_for_workers_only()
                    || (*role == Role::Scheduler && SCHEDULER_DISK_FAULTS.contains(&script.kind)),
                "--fault {script} applies only to workers, but {name} is a {}",
                role.as_str()
            );
        }
        ensure!(
            !matches!(script.kind, FaultKind::Delete | FaultKind::Decommission),
            "--fault {script} is for `simulate`; on real processes, run `kvfleet delete-cache` or \
             `kvfleet decommission`"
        );
        ensure!(
            script.kind != FaultKind::LoseDrive || self.config.hardware.ssd_count > 1,
            "--fault {script} needs --set hardware.ssd_count=2 or more"
        );
        ensure!(
            script.kind != FaultKind::SlowUplink,
            "--fault {script} is for `simulate`, because a local cluster has no uplinks"
        );
        ensure!(
            script.kind != FaultKind::SlowEngine,
            "--fault {script} is for `simulate`, because a running worker's engine has a fixed speed"
        );
        ensure!(
            self.proxies.is_some() || !needs_proxies(script.kind),
            "--fault {script} does not work with --packet-filter"
        );
        Ok(ResolvedFault {
            script,
            start,
            nodes,
            peers,
            replacement: None,
        })
    }

    /// Appends `replacement` to `faults`, at the first time from its own at which its worker has no fault.
    /// A worker's replacements keep their order.
    pub fn add_replacement(
        &self,
        faults: &mut Vec<ResolvedFault>,
        replacement: Replacement,
    ) -> anyhow::Result<()> {
        let node = self.cluster.borrow().find_replaced_node(replacement);
        let get_idle_time =
            |fault: &ResolvedFault| fault.start + fault.script.duration + COOLDOWN_TIME;
        let mut start = replacement.at;
        while let Some(conflict) = faults.iter().find(|fault| {
            fault.nodes.contains(&node)
                && start < get_idle_time(fault)
                && (fault.replacement.is_some()
                    || fault.start < start + replacement.downtime + COOLDOWN_TIME)
        }) {
            start = get_idle_time(conflict);
        }
        let drain = self.resolve_fault(ScriptedFault {
            trigger: FaultTrigger::Time(start),
            kind: FaultKind::Drain,
            level: FaultKind::Drain.get_default_level(),
            target: FaultTarget::Nodes {
                names: vec![self.processes[node].name.clone()],
                peers: Vec::new(),
            },
            duration: replacement.downtime,
        })?;
        faults.push(ResolvedFault {
            replacement: Some(replacement),
            ..drain
        });
        Ok(())
    }

    /// Prefers the first versions from `start` on, if there is one.
    pub async fn roll_back(&self, start: Option<Duration>, origin: Instant) -> anyhow::Result<()> {
        let Some(start) = start else {
            return Ok(());
        };
        sleep_until(origin + start).await;
        let request = self.cluster.borrow().prefer_first_versions();
        request.await
    }

    /// Injects `faults` at their times from `origin`. Returns one record for each fault and node,
    /// with the node's process index. A drain may outlast its duration until `drain_limit`.
    pub async fn inject_faults(
        &self,
        faults: &[ResolvedFault],
        origin: Instant,
        drain_limit: Duration,
    ) -> anyhow::Result<Vec<(usize, Fault)>> {
        let tasks = faults.iter().enumerate().map(async |(fault_index, fault)| {
            let drain_limit = faults
                .iter()
                .filter(|other| other.start > fault.start)
                .filter(|other| other.nodes.iter().any(|node| fault.nodes.contains(node)))
                .map(|other| other.start.saturating_sub(COOLDOWN_TIME))
                .fold(drain_limit, Duration::min);
            let result = self
                .inject_fault(fault_index, fault, origin, drain_limit)
                .await;
            result.with_context(|| format!("fault {}", fault.script))
        });
        Ok(futures::future::try_join_all(tasks).await?.concat())
    }

    async fn inject_fault(
        &self,
        fault_index: usize,
        fault: &ResolvedFault,
        origin: Instant,
        drain_limit: Duration,
    ) -> anyhow::Result<Vec<(usize, Fault)>> {
        let ScriptedFault {
            kind,
            level,
            duration,
            ..
        } = fault.script;
        let mut old_disks = Vec::new();
        if kind == FaultKind::KillOldDisk {
            sleep_until(origin + fault.start / 2).await;
            for &node in &fault.nodes {
                old_disks.push(self.copy_disk(node).await?);
            }
        }
        sleep_until(origin + fault.start).await;
        for process in fault.nodes.iter().map(|&node| &self.processes[node]) {
            if process.role.is_worker() && ends_process(kind) {
                let client = self.cluster.borrow().admin_client.clone();
                check_pin_violations(&client, &process.admin_url).await?;
            }
        }
        tracing::debug!(fault = %fault.script, "fault starts");
        // Each pair is a stop and a continuation. A last stop lasts until the fault's end.
        let mut signal_times = Vec::new();
        let start = origin.elapsed().as_secs_f64();
        let effects = self.list_link_effects(fault);
        let mut packet_filter = None;
        match &self.proxies {
            _ if effects.is_empty() => {}
            Some(proxies) => proxies.add_fault(fault_index, &effects),
            None => {
                let links: Vec<_> = effects.iter().map(|&(link, _)| link).collect();
                packet_filter = Some(PacketFilter::block_links(fault_index, &links)?);
            }
        }
        let mut random = Xoshiro256PlusPlus::seed_from_u64(fault_index as u64);
        for &node in &fault.nodes {
            self.start_node_fault(node, kind, &mut random)?;
        }
        let end_time = Instant::now() + duration;
        if kind == FaultKind::Drain {
            let drains =
                (fault.nodes.iter()).map(|&node| wait_for_drain(&self.cluster, node, self.config));
            let kill_time = end_time.max(origin + drain_limit);
            match timeout_at(kill_time, futures::future::try_join_all(drains)).await {
                Ok(result) => drop(result?),
                Err(_) => {
                    signal_times.push(Instant::now());
                    write_log_line(format_args!(
                        "{} is cut short by SIGKILL before it is overdue",
                        fault.script
                    ));
                }
            }
        }
        match (kind, level) {
            (_, FaultLevel::Stalls { length, period }) => {
                let _ = timeout_at(
                    end_time,
                    self.repeat_stalls(&fault.nodes, length, period, &mut signal_times),
                )
                .await;
            }
            (FaultKind::SlowDisk, FaultLevel::Share(share)) => {
                let slow_disks = fault.nodes.iter().map(async |&node| {
                    let disk = SlowDisk::new(self.get_pid(node)?, self.get_data_directory(node)?);
                    let task = move || disk.throttle_until(share, end_time.into_std());
                    tokio::task::spawn_blocking(task).await?
                });
                futures::future::try_join_all(slow_disks).await?;
            }
            _ => {}
        }
        sleep_until(end_time).await;
        drop(packet_filter);
        if let Some(replacement) = fault.replacement {
            self.cluster.borrow_mut().set_version(replacement);
        }
        if let Some(proxies) = &self.proxies {
            proxies.remove_fault(fault_index);
        }
        let heal_tasks =
            fault.nodes.iter().enumerate().map(|(index, &node)| {
                self.heal_node(node, kind, old_disks.get(index), random.clone())
            });
        futures::future::try_join_all(heal_tasks).await?;
        let end = origin.elapsed().as_secs_f64();
        let get_seconds = |&time: &Instant| (time - origin).as_secs_f64();
        let downtime = matches!(kind, FaultKind::Stalls | FaultKind::Drain).then(|| Downtime {
            stops: (signal_times.chunks(2))
                .map(|pair| get_seconds(&pair[0])..pair.get(1).map_or(end, get_seconds))
                .collect(),
            is_draining: kind == FaultKind::Drain,
        });
        let create_record = |&node: &usize| {
            let ProcessEntry { name, role, .. } = &self.processes[node];
            let earlier_peers = self.processes[..node]
                .iter()
                .filter(|other| other.role == *role);
            let is_gateway_down = *role == Role::Gateway && kind.is_process_fault();
            let record = Fault {
                description: format!("{kind} {name}"),
                start,
                end,
                gateway_index: is_gateway_down.then_some(earlier_peers.count() as u16),
                downtime: downtime.clone(),
                request_ids: None,
                is_prefill_worker: *role == Role::Prefill,
            };
            (node, record)
        };
        Ok(fault.nodes.iter().map(create_record).collect())
    }

    async fn repeat_stalls(
        &self,
        nodes: &[usize],
        length: Duration,
        period: Duration,
        signal_times: &mut Vec<Instant>,
    ) {
        loop {
            for (signal, delay) in [
                (Signal::SIGSTOP, length),
                (Signal::SIGCONT, period - length),
            ] {
                signal_times.push(Instant::now());
                for &node in nodes {
                    self.cluster.borrow().send_signal(node, signal);
                }
                sleep(delay).await;
            }
        }
    }

    fn list_link_effects(&self, fault: &ResolvedFault) -> Vec<(Link, LinkEffect)> {
        let hardware = &self.config.hardware;
        let link_bytes_per_second = hardware.link_rate.as_u64() as f64
            * f64::from(self.config.model.bytes_per_token)
            / f64::from(hardware.full_bytes_per_token);
        let mut effects = Vec::new();
        for node in fault.nodes.iter().map(|&node| &self.processes[node]) {
            for peer in fault.peers.iter().map(|&peer| &self.processes[peer]) {
                let (outbound, inbound) = ((node.host, peer.host), (peer.host, node.host));
                let is_worker = peer.role.is_worker();
                let (links, effect): (&[Link], _) = match (fault.script.kind, fault.script.level) {
                    (FaultKind::PartitionWorkers, _) if is_worker => {
                        (&[outbound, inbound], LinkEffect::Block)
                    }
                    (FaultKind::Partition | FaultKind::PowerLoss, _) => {
                        (&[outbound, inbound], LinkEffect::Block)
                    }
                    (FaultKind::PartitionOutbound, _) => (&[outbound], LinkEffect::Block),
                    (FaultKind::PartitionInbound, _) => (&[inbound], LinkEffect::Block),
                    (FaultKind::Corrupt, _) if is_worker => (&[outbound], LinkEffect::Corrupt),
                    (FaultKind::Unreachable, _) => (&[inbound], LinkEffect::RefuseConnections),
                    (FaultKind::PacketLoss, FaultLevel::Share(share)) => {
                        (&[outbound], LinkEffect::Lose(share))
                    }
                    (FaultKind::SlowLink, FaultLevel::Share(share)) => {
                        let (host, bytes_per_second) = (node.host, link_bytes_per_second * share);
                        (
                            &[outbound, inbound],
                            LinkEffect::Throttle {
                                host,
                                bytes_per_second,
                            },
                        )
                    }
                    _ => continue,
                };
                effects.extend(links.iter().map(|&link| (link, effect)));
            }
        }
        effects
    }

    /// Disk faults affect only the first drive of a worker.
    fn get_data_directory(&self, node: usize) -> anyhow::Result<PathBuf> {
        let ProcessEntry { name, data_dir, .. } = &self.processes[node];
        data_dir
            .clone()
            .with_context(|| format!("{name} has no disk"))
    }

    async fn copy_disk(&self, node: usize) -> anyhow::Result<TempDir> {
        let directory = self.get_data_directory(node)?;
        let copy = TempDir::new_in(self.cluster.borrow().get_state_directory())?;
        let task = move || disk::copy_files(&directory, copy.path()).map(|()| copy);
        Ok(tokio::task::spawn_blocking(task).await??)
    }

    fn get_pid(&self, node: usize) -> anyhow::Result<u32> {
        (self.cluster.borrow().get_pid(node)).context("the node is not running")
    }

    fn set_disk_full(&self, node: usize, is_full: bool) -> anyhow::Result<()> {
        Ok(disk::set_disk_full(self.get_pid(node)?, is_full)?)
    }

    fn start_node_fault(
        &self,
        node: usize,
        kind: FaultKind,
        random: &mut Xoshiro256PlusPlus,
    ) -> anyhow::Result<()> {
        self.cluster.borrow_mut().require_running(node)?;
        let send_signal = |signal| self.cluster.borrow().send_signal(node, signal);
        match (kind, &self.proxies) {
            (FaultKind::Pause, _) => send_signal(Signal::SIGSTOP),
            (FaultKind::Drain, _) => send_signal(Signal::SIGTERM),
            (FaultKind::Reset | FaultKind::Unreachable, Some(proxies)) => {
                proxies.reset_connections(self.processes[node].host)
            }
            (FaultKind::FullDisk, _) => self.set_disk_full(node, true)?,
            (FaultKind::LoseDrive, _) => disk::detach_directory(&self.get_data_directory(node)?)?,
            (FaultKind::DamageDisk, _) => {
                disk::damage_files(&self.get_data_directory(node)?, random)?
            }
            _ if ends_process(kind) => send_signal(Signal::SIGKILL),
            _ => {}
        }
        Ok(())
    }

    async fn heal_node(
        &self,
        node: usize,
        kind: FaultKind,
        old_disk: Option<&TempDir>,
        mut random: Xoshiro256PlusPlus,
    ) -> anyhow::Result<()> {
        let ProcessEntry {
            name, admin_url, ..
        } = &self.processes[node];
        if ends_process(kind) {
            self.cluster.borrow().send_signal(node, Signal::SIGKILL);
            let wait_for_exit = async {
                while self.cluster.borrow_mut().require_running(node).is_ok() {
                    sleep(POLL_INTERVAL).await;
                }
            };
            timeout(NODE_TIMEOUT, wait_for_exit)
                .await
                .with_context(|| format!("{name} did not exit"))?;
        }
        match kind {
            FaultKind::Pause | FaultKind::Stalls => {
                self.cluster.borrow().send_signal(node, Signal::SIGCONT)
            }
            FaultKind::FullDisk => self.set_disk_full(node, false)?,
            FaultKind::LoseDrive => disk::attach_directory(&self.get_data_directory(node)?)?,
            FaultKind::KillDamagedDisk => {
                disk::damage_files(&self.get_data_directory(node)?, &mut random)?
            }
            FaultKind::KillEmptyDisk | FaultKind::KillOldDisk => {
                let directory = self.get_data_directory(node)?;
                disk::remove_files(&directory)?;
                if let Some(old_disk) = old_disk {
                    disk::move_files(old_disk.path(), &directory)?;
                }
            }
            _ => {}
        }
        if ends_process(kind) {
            self.cluster.borrow_mut().restart_node(node)?;
            let client = self.cluster.borrow().admin_client.clone();
            let wait_for_health = async {
                while client.get_text(admin_url, "/health").await.is_err() {
                    self.cluster.borrow_mut().require_running(node)?;
                    sleep(POLL_INTERVAL).await;
                }
                anyhow::Ok(())
            };
            let result = timeout(NODE_TIMEOUT, wait_for_health).await;
            result.with_context(|| format!("{name} did not become healthy"))??;
        }
        Ok(())
    }
}

pub fn needs_proxies(kind: FaultKind) -> bool {
    use FaultKind::*;
    matches!(kind, Reset | Corrupt | Unreachable | SlowLink | PacketLoss)
}

fn ends_process(kind: FaultKind) -> bool {
    use FaultKind::*;
    matches!(
        kind,
        Kill | KillOldDisk | KillEmptyDisk | KillDamagedDisk | PowerLoss | Drain | LoseDrive
    )
}
