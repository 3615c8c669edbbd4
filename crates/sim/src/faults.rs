//! Injects and heals faults.

use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use kvfleet_bench::{Downtime, Fault};
use kvfleet_protocol::{CacheScope, Role};

use rand::Rng;

use crate::clients::GatewayStatus;
use crate::degradation::Degradation;
use crate::drives::Drives;
use crate::event::Input;
use crate::fabric::get_link_index;
use crate::network::Partition;
use crate::payload_mode::PayloadMode;
use crate::simulation::{GlobalEvent, Simulation};
use crate::topology::{NodeIndex, to_node_id};
use crate::{Area, FaultKind, FaultLevel, FaultTarget, FaultTrigger, ScriptedFault, select_nodes};

/// The silence after which the real client leaves a gateway.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The real transport's `TCP_USER_TIMEOUT`.
const CONNECTION_TIMEOUT: Duration = Duration::from_millis(2500);
/// How long a worker of `--restarts-per-minute` is down.
const RESTART_DOWNTIME: Duration = Duration::from_secs(2);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the virtual time that a run waits for its last fault to end.
const MAX_FAULT_DURATION: Duration = Duration::from_secs(3600);
/// The share of a disk's slots that one fault damages.
const DAMAGED_SLOT_SHARE: f64 = 0.05;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FaultStage {
    /// The disks are copied, to restart from later.
    Snapshot,
    Start,
    /// Clients time out on a silent gateway.
    ClientTimeout,
    /// The kernels close connections whose packets are not acknowledged.
    ConnectionTimeout,
    StallStart,
    StallEnd,
    End,
}

pub(crate) struct FaultState<P> {
    script: ScriptedFault,
    nodes: Vec<NodeIndex>,
    peers: Vec<NodeIndex>,
    is_healed: bool,
    /// It lasts beyond its duration while its worker drains.
    waits_for_exit: bool,
    /// The disks of `nodes` as they were at an earlier time.
    old_disks: Vec<Drives<P>>,
}

impl<E: PayloadMode> Simulation<E> {
    pub(crate) fn schedule_faults(&mut self) -> anyhow::Result<()> {
        let topology = self.setup.scenario.topology;
        let all_nodes = topology.describe_nodes();
        for script in self.setup.scenario.faults.clone() {
            let end = self.setup.plan.scored_time.end;
            anyhow::ensure!(
                !matches!(script.trigger, FaultTrigger::Time(start) if start > end),
                "--fault {script} starts after the last arrival, at {end:?}"
            );
            anyhow::ensure!(
                script.duration <= MAX_FAULT_DURATION,
                "--fault {script} lasts longer than the limit of {MAX_FAULT_DURATION:?}"
            );
            let find_nodes = |names| {
                select_nodes(names, &all_nodes)
                    .map_err(|error| anyhow::anyhow!("--fault {script}: {error}"))
            };
            let (nodes, mut peers) = match &script.target {
                FaultTarget::Nodes { names, peers } => (find_nodes(names)?, find_nodes(peers)?),
                FaultTarget::HotHolder => {
                    anyhow::ensure!(
                        self.setup.plan.hot_time.is_some(),
                        "--fault names hot-holder, which needs --workload hot-prefix"
                    );
                    Default::default()
                }
            };
            anyhow::ensure!(
                !script.kind.is_for_workers_only()
                    || nodes
                        .iter()
                        .all(|&node| topology.get_role(node).is_worker()),
                "--fault {script} names a node that is not a worker, which {} requires",
                script.kind
            );
            anyhow::ensure!(
                script.kind != FaultKind::Delete
                    || (nodes.iter()).all(|&node| topology.get_role(node) == Role::Gateway),
                "--fault {script} names a node that is not a gateway, which delete requires"
            );
            anyhow::ensure!(
                script.kind != FaultKind::SlowUplink || self.find_areas(&script).is_some(),
                "--fault {script} names a target that is neither a domain nor a zone, which slow-uplink requires"
            );
            if script.kind == FaultKind::PartitionWorkers {
                peers.extend(topology.get_workers());
            }
            self.schedule_fault(script, nodes, peers);
        }
        for (node, step) in self.setup.deployments.replacements.clone() {
            let script = ScriptedFault {
                trigger: FaultTrigger::Time(step.at),
                kind: FaultKind::Drain,
                level: FaultLevel::None,
                target: FaultTarget::Nodes {
                    names: vec![topology.get_name(node)],
                    peers: Vec::new(),
                },
                duration: step.downtime,
            };
            self.schedule_fault(script, vec![node], Vec::new());
            let fault = self.faults.last_mut().expect("a fault was just added");
            fault.waits_for_exit = !self.setup.scenario.kills_replaced_workers;
        }
        let workers = topology.get_workers();
        let restarts_per_second =
            self.setup.scenario.restart_share_per_minute * workers.len() as f64 / 60.0;
        let scored_time = &self.setup.plan.scored_time;
        let restart_time = scored_time.start..scored_time.end.min(self.setup.scenario.restarts_end);
        let restart_count = restarts_per_second
            * (restart_time.end.saturating_sub(restart_time.start)).as_secs_f64();
        for _ in 0..restart_count.round() as u64 {
            let node = self.random.random_range(workers.clone());
            let script = ScriptedFault {
                trigger: FaultTrigger::Time(self.random.random_range(restart_time.clone())),
                kind: FaultKind::Kill,
                level: FaultLevel::None,
                target: FaultTarget::Nodes {
                    names: vec![topology.get_name(node)],
                    peers: Vec::new(),
                },
                duration: RESTART_DOWNTIME,
            };
            self.schedule_fault(script, vec![node], Vec::new());
        }
        Ok(())
    }

    /// Returns the targets of `script` if all of them are domains or zones.
    fn find_areas(&self, script: &ScriptedFault) -> Option<Vec<Area>> {
        let FaultTarget::Nodes { names, .. } = &script.target else {
            return None;
        };
        let topology = self.setup.scenario.topology;
        names.iter().map(|name| topology.find_area(name)).collect()
    }

    fn schedule_fault(
        &mut self,
        script: ScriptedFault,
        nodes: Vec<NodeIndex>,
        peers: Vec<NodeIndex>,
    ) {
        let index = self.faults.len();
        match script.trigger {
            FaultTrigger::Time(time) => {
                if script.kind == FaultKind::KillOldDisk {
                    self.schedule_event(
                        self.setup.origin + time / 2,
                        GlobalEvent::Fault(index, FaultStage::Snapshot),
                    );
                }
                self.schedule_event(
                    self.setup.origin + time,
                    GlobalEvent::Fault(index, FaultStage::Start),
                );
            }
            FaultTrigger::Frame(count) => _ = self.frame_triggers.insert((count, index)),
        }
        self.faults.push(FaultState {
            script,
            nodes,
            peers,
            is_healed: false,
            waits_for_exit: false,
            old_disks: Vec::new(),
        });
    }

    pub(crate) fn handle_fault_stage(&mut self, index: usize, stage: FaultStage) {
        let nodes = self.faults[index].nodes.clone();
        match stage {
            _ if self.faults[index].is_healed => {}
            FaultStage::Snapshot => {
                self.faults[index].old_disks = nodes
                    .iter()
                    .map(|&node| self.get_node(node).drives.clone())
                    .collect();
            }
            FaultStage::Start => self.start_fault(index),
            FaultStage::ClientTimeout => {
                let (now, gateways) = (
                    self.now,
                    self.setup.scenario.topology.get_nodes(Role::Gateway),
                );
                for node in nodes {
                    if gateways.contains(&node) && self.network_faults.paused_nodes.contains(&node)
                    {
                        self.get_clients().set_gateway_status(
                            now,
                            node,
                            GatewayStatus::Unreachable,
                        );
                    }
                }
            }
            FaultStage::ConnectionTimeout => {
                let faults = self.network_faults.clone();
                self.break_connections(&nodes, |node, peer| {
                    faults.is_partitioned(node, peer) || faults.is_partitioned(peer, node)
                });
            }
            FaultStage::StallStart => self.start_stall(index),
            FaultStage::StallEnd => {
                nodes
                    .into_iter()
                    .for_each(|node| self.heal_running_node(node, FaultKind::Pause));
                self.unblock_traffic();
            }
            FaultStage::End
                if self.faults[index].waits_for_exit
                    && (self.get_node(nodes[0]).get_worker())
                        .is_some_and(|worker| worker.is_draining()) =>
            {
                self.schedule_event(
                    self.now + EXIT_POLL_INTERVAL,
                    GlobalEvent::Fault(index, stage),
                );
            }
            FaultStage::End => self.heal_fault(index),
        }
        for shard in &mut self.shards {
            shard.faults = self.network_faults.clone();
        }
    }

    fn start_fault(&mut self, index: usize) {
        let ScriptedFault {
            kind,
            level,
            duration,
            ref target,
            ..
        } = self.faults[index].script;
        if *target == FaultTarget::HotHolder {
            let workers = self.setup.scenario.topology.get_workers();
            self.faults[index].nodes = workers
                .max_by_key(|&node| self.count_hot_blocks(node))
                .into_iter()
                .collect();
        }
        tracing::debug!(time = ?self.now - self.setup.origin, fault = %self.faults[index].script, "fault starts");
        self.record_fault(index);
        self.schedule_event(
            self.now + duration,
            GlobalEvent::Fault(index, FaultStage::End),
        );
        let is_two_way = matches!(
            kind,
            FaultKind::Partition | FaultKind::PartitionWorkers | FaultKind::PowerLoss
        );
        let is_outbound = is_two_way || kind == FaultKind::PartitionOutbound;
        let is_inbound = is_two_way || kind == FaultKind::PartitionInbound;
        self.start_stall(index);
        if kind == FaultKind::Pause {
            self.schedule_event(
                self.now + CLIENT_TIMEOUT,
                GlobalEvent::Fault(index, FaultStage::ClientTimeout),
            );
        } else if is_outbound || is_inbound {
            self.schedule_event(
                self.now + CONNECTION_TIMEOUT,
                GlobalEvent::Fault(index, FaultStage::ConnectionTimeout),
            );
            self.add_partition(index, is_outbound, is_inbound);
        }
        if let FaultLevel::Share(share) = level {
            let ends_at = self.now + duration;
            for device in self.list_degraded_devices(index) {
                (self.network_faults.degradations)
                    .insert((device, kind, index), Degradation { share, ends_at });
            }
        }
        for node in self.faults[index].nodes.clone() {
            let seed = self.random.random();
            let shard = self.get_shard(node);
            match kind {
                FaultKind::Kill
                | FaultKind::KillOldDisk
                | FaultKind::KillEmptyDisk
                | FaultKind::KillDamagedDisk
                | FaultKind::PowerLoss => self.kill_node(node),
                FaultKind::Pause => self.pause_node(node),
                FaultKind::Unreachable => {
                    self.network_faults.unreachable_nodes.push(node);
                    let schedulers = self.setup.scenario.topology.get_nodes(Role::Scheduler);
                    self.break_connections(&[node], |_, peer| !schedulers.contains(&peer));
                }
                FaultKind::Drain => shard.ready_inputs.push_back((node, Input::Drain)),
                FaultKind::Delete => {
                    let scope = CacheScope::new(&shard.setup.plan.tenants[0].name, None);
                    shard.ready_inputs.push_back((node, Input::Delete(scope)));
                }
                FaultKind::Decommission => {
                    for scheduler in self.setup.scenario.topology.get_nodes(Role::Scheduler) {
                        let inputs = &mut self.get_shard(scheduler).ready_inputs;
                        inputs.push_back((scheduler, Input::Decommission(node)));
                    }
                }
                FaultKind::Reset => self.break_connections(&[node], |_, _| true),
                FaultKind::Corrupt => shard.get_node_mut(node).is_corrupting = true,
                FaultKind::FullDisk => shard.get_node_mut(node).drives.set_full(true),
                FaultKind::LoseDrive => shard.get_node_mut(node).drives.fail_drive(seed),
                FaultKind::DamageDisk => shard
                    .get_node_mut(node)
                    .drives
                    .damage(seed, DAMAGED_SLOT_SHARE),
                _ => {}
            }
        }
    }

    /// Returns the indices of the fault's shared links if it slows them, or else of its nodes.
    fn list_degraded_devices(&self, index: usize) -> Vec<usize> {
        let FaultState { script, nodes, .. } = &self.faults[index];
        if script.kind != FaultKind::SlowUplink {
            return nodes.clone();
        }
        let areas = self.find_areas(script).into_iter().flatten();
        areas
            .map(|area| get_link_index(self.setup.scenario.topology, area))
            .collect()
    }

    /// Starts the next pause of a fault that repeats them.
    fn start_stall(&mut self, index: usize) {
        let FaultLevel::Stalls { length, period } = self.faults[index].script.level else {
            return;
        };
        for node in self.faults[index].nodes.clone() {
            self.pause_node(node);
        }
        for (delay, stage) in [
            (length, FaultStage::StallEnd),
            (period, FaultStage::StallStart),
        ] {
            self.schedule_event(self.now + delay, GlobalEvent::Fault(index, stage));
        }
    }

    fn pause_node(&mut self, node: NodeIndex) {
        if self.get_node(node).process.is_some() {
            self.network_faults.paused_nodes.push(node);
        }
    }

    fn heal_fault(&mut self, index: usize) {
        tracing::debug!(time = ?self.now - self.setup.origin, fault = %self.faults[index].script, "fault ends");
        self.faults[index].is_healed = true;
        self.network_faults
            .partitions
            .retain(|partition| partition.fault_index != index);
        (self.network_faults.degradations).retain(|&(.., fault_index), _| fault_index != index);
        let kind = self.faults[index].script.kind;
        let mut old_disks = std::mem::take(&mut self.faults[index].old_disks).into_iter();
        for node in self.faults[index].nodes.clone() {
            let seed = self.random.random();
            let host = self.get_shard(node).get_node_mut(node);
            match kind {
                FaultKind::Kill
                | FaultKind::PowerLoss
                | FaultKind::Drain
                | FaultKind::Decommission => {}
                FaultKind::KillOldDisk | FaultKind::KillEmptyDisk => {
                    host.drives = old_disks.next().unwrap_or_default();
                    host.drives.set_full(false);
                    host.drives.repair_drives();
                    if kind == FaultKind::KillEmptyDisk {
                        host.saved_role = Role::Auto;
                    }
                }
                FaultKind::LoseDrive => host.drives.repair_drives(),
                FaultKind::KillDamagedDisk => host.drives.damage(seed, DAMAGED_SLOT_SHARE),
                _ => {
                    self.heal_running_node(node, kind);
                    continue;
                }
            }
            self.kill_node(node);
            self.get_shard(node).restart_node(node);
        }
        self.unblock_traffic();
    }

    fn heal_running_node(&mut self, node: NodeIndex, kind: FaultKind) {
        let host = self.get_shard(node).get_node_mut(node);
        match kind {
            FaultKind::Corrupt => host.is_corrupting = false,
            FaultKind::FullDisk => host.drives.set_full(false),
            FaultKind::Unreachable => {
                (self.network_faults.unreachable_nodes).retain(|&other| other != node);
            }
            FaultKind::Pause | FaultKind::Stalls => {
                self.network_faults
                    .paused_nodes
                    .retain(|&paused| paused != node);
                self.get_shard(node).resume_node(node);
            }
            _ => {}
        }
    }

    fn kill_node(&mut self, node: NodeIndex) {
        self.get_shard(node).stop_node(node);
        if self.network_faults.paused_nodes.contains(&node) {
            self.network_faults
                .paused_nodes
                .retain(|&paused| paused != node);
            self.unblock_traffic();
        }
    }

    fn unblock_traffic(&mut self) {
        for node in 0..self.setup.shard_indices.len() {
            self.get_shard(node).unblock_node(node);
        }
    }

    /// Breaks, at both ends, the connections between each of `nodes` and the peers that match.
    fn break_connections(
        &mut self,
        nodes: &[NodeIndex],
        is_match: impl Fn(NodeIndex, NodeIndex) -> bool,
    ) {
        for (&node, peer) in nodes
            .iter()
            .cartesian_product(0..self.setup.shard_indices.len())
        {
            if node != peer && is_match(node, peer) {
                self.get_shard(node).break_connections(node, peer);
                self.get_shard(peer).break_connections(peer, node);
            }
        }
    }

    fn add_partition(&mut self, fault_index: usize, is_outbound: bool, is_inbound: bool) {
        let FaultState { nodes, peers, .. } = &self.faults[fault_index];
        let all_nodes = 0..self.setup.shard_indices.len();
        let inside = all_nodes
            .clone()
            .map(|node| nodes.contains(&node))
            .collect_vec();
        let is_outside =
            |node| !nodes.contains(&node) && (peers.is_empty() || peers.contains(&node));
        let outside = all_nodes.map(is_outside).collect_vec();
        for (is_blocked, senders, receivers) in [
            (is_outbound, &inside, &outside),
            (is_inbound, &outside, &inside),
        ] {
            if is_blocked {
                let (senders, receivers) = (senders.clone(), receivers.clone());
                self.network_faults.partitions.push(Partition {
                    fault_index,
                    senders,
                    receivers,
                });
            }
        }
    }

    /// Describes the fault for the report, with one entry for each node.
    fn record_fault(&mut self, index: usize) {
        let ScriptedFault {
            kind,
            duration,
            level,
            ..
        } = self.faults[index].script;
        let (topology, start) = (
            self.setup.scenario.topology,
            (self.now - self.setup.origin).as_secs_f64(),
        );
        // A sum of floats could differ from the time that a client records for the same instant.
        let get_seconds = |delay: Duration| (self.now + delay - self.setup.origin).as_secs_f64();
        let end = get_seconds(duration);
        let stops = match level {
            FaultLevel::Stalls { length, period } => (0..)
                .map(|count| get_seconds(period * count))
                .take_while(|&time| time < end)
                .map(|time| time..time + length.as_secs_f64())
                .collect(),
            // A drain ends with a restart, whatever is still open.
            _ => vec![Range { start: end, end }],
        };
        let downtime = matches!(kind, FaultKind::Stalls | FaultKind::Drain).then_some(Downtime {
            stops,
            is_draining: kind == FaultKind::Drain,
        });
        for node in self.faults[index].nodes.clone() {
            let role = topology.get_role(node);
            let request_ids = role
                .is_worker()
                .then(|| self.get_clients().find_requests_on(to_node_id(node)));
            self.fault_records.push(Fault {
                description: format!("{kind} {}", topology.get_name(node)),
                start,
                end,
                downtime: downtime.clone(),
                gateway_index: (role == Role::Gateway && kind.is_process_fault())
                    .then(|| (node - topology.get_nodes(role).start) as u16),
                request_ids,
                is_prefill_worker: role == Role::Prefill && !topology.is_elastic(node),
            });
        }
    }
}
