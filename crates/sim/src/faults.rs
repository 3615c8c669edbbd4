//! Injects and heals faults.

use std::time::Duration;

use anyhow::Context;
use itertools::Itertools;
use kvfleet_bench::Fault;
use kvfleet_protocol::Role;
use kvfleet_store::MemoryDisk;
use rand::Rng;

use crate::event::{Event, FaultStage, Input};
use crate::fidelity::Fidelity;
use crate::network::{ACCEPTOR, OPENER, Partition};
use crate::simulation::Simulation;
use crate::topology::{NodeIndex, to_node_id};
use crate::{FaultKind, FaultTarget, FaultTrigger, ScriptedFault};

/// The silence after which the real client leaves a gateway.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The real transport's `TCP_USER_TIMEOUT`.
const CONNECTION_TIMEOUT: Duration = Duration::from_millis(2500);
const RESTART_DOWNTIME: Duration = Duration::from_secs(2);
const DAMAGED_SLOT_SHARE: f64 = 0.05;

pub(crate) struct FaultState<P> {
    script: ScriptedFault,
    nodes: Vec<NodeIndex>,
    peers: Vec<NodeIndex>,
    is_healed: bool,
    /// The disks of `nodes` as they were at an earlier time.
    old_disks: Vec<MemoryDisk<P>>,
}

impl<E: Fidelity> Simulation<E> {
    pub(crate) fn schedule_faults(&mut self) -> anyhow::Result<()> {
        let topology = self.scenario.topology;
        let find_nodes = |names: &[String]| -> anyhow::Result<Vec<_>> {
            let find_node = |name: &String| {
                topology.find_node(name).with_context(|| {
                    format!("--fault names {name}, but the cluster has no such node")
                })
            };
            names.iter().map(find_node).collect()
        };
        for script in self.scenario.faults.clone() {
            let (nodes, peers) = match &script.target {
                FaultTarget::Nodes { names, peers } => (find_nodes(names)?, find_nodes(peers)?),
                FaultTarget::HotHolder => {
                    anyhow::ensure!(
                        self.plan.hot_time.is_some(),
                        "--fault names hot-holder, which needs --workload hot-prefix"
                    );
                    Default::default()
                }
            };
            self.schedule_fault(script, nodes, peers);
        }
        let workers = topology.get_workers();
        let restarts_per_second =
            self.scenario.restart_share_per_minute * workers.len() as f64 / 60.0;
        let scored_time = self.plan.scored_time.clone();
        let restart_count =
            restarts_per_second * (scored_time.end - scored_time.start).as_secs_f64();
        for _ in 0..restart_count.round() as u64 {
            let node = self.random.random_range(workers.clone());
            let script = ScriptedFault {
                trigger: FaultTrigger::Time(self.random.random_range(scored_time.clone())),
                kind: FaultKind::Kill,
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
                    let event = Event::Fault(index, FaultStage::Snapshot);
                    self.network.queue.push(self.origin + time / 2, None, event);
                }
                self.network.queue.push(
                    self.origin + time,
                    None,
                    Event::Fault(index, FaultStage::Start),
                );
                self.unhealed_fault_count += 1;
            }
            FaultTrigger::Frame(count) => self.frame_triggers.push((count, index)),
        }
        self.faults.push(FaultState {
            script,
            nodes,
            peers,
            is_healed: false,
            old_disks: Vec::new(),
        });
    }

    /// Counts one message about a request, and starts the faults that wait for it.
    #[inline]
    pub(crate) fn count_frame(&mut self) {
        self.frame_count += 1;
        for &(count, index) in &self.frame_triggers {
            if count == self.frame_count {
                self.network
                    .queue
                    .push(self.now, None, Event::Fault(index, FaultStage::Start));
                self.unhealed_fault_count += 1;
            }
        }
    }

    pub(crate) fn handle_fault_stage(&mut self, index: usize, stage: FaultStage) {
        match stage {
            _ if self.faults[index].is_healed => {}
            FaultStage::Snapshot => {
                let fault = &mut self.faults[index];
                fault.old_disks = fault
                    .nodes
                    .iter()
                    .map(|&node| self.nodes[node].disk.clone())
                    .collect();
            }
            FaultStage::Start => self.start_fault(index),
            FaultStage::ClientTimeout => {
                for node in self.faults[index].nodes.clone() {
                    if self.network.hosts[node].is_paused {
                        self.nodes[node].is_known_silent = true;
                        self.interrupt_clients(node);
                    }
                }
            }
            FaultStage::ConnectionTimeout => {
                self.network.break_channels(self.now, |network, channel| {
                    network.is_partitioned(channel, OPENER)
                        || network.is_partitioned(channel, ACCEPTOR)
                })
            }
            FaultStage::End => self.heal_fault(index),
        }
    }

    fn start_fault(&mut self, index: usize) {
        let ScriptedFault {
            kind,
            duration,
            ref target,
            ..
        } = self.faults[index].script;
        if *target == FaultTarget::HotHolder {
            let workers = self.scenario.topology.get_workers();
            self.faults[index].nodes = workers
                .max_by_key(|&node| self.count_hot_blocks(node))
                .into_iter()
                .collect();
        }
        tracing::debug!(time = ?self.now - self.origin, fault = %self.faults[index].script, "fault starts");
        self.record_fault(index);
        let mut schedule_stage = |delay, stage| {
            self.network
                .queue
                .push(self.now + delay, None, Event::Fault(index, stage));
        };
        schedule_stage(duration, FaultStage::End);
        let is_outbound = matches!(
            kind,
            FaultKind::Partition | FaultKind::PowerLoss | FaultKind::PartitionOutbound
        );
        let is_inbound = matches!(
            kind,
            FaultKind::Partition | FaultKind::PowerLoss | FaultKind::PartitionInbound
        );
        if kind == FaultKind::Pause {
            schedule_stage(CLIENT_TIMEOUT, FaultStage::ClientTimeout);
        } else if is_outbound || is_inbound {
            schedule_stage(CONNECTION_TIMEOUT, FaultStage::ConnectionTimeout);
            self.add_partition(index, is_outbound, is_inbound);
        }
        for node in self.faults[index].nodes.clone() {
            match kind {
                FaultKind::Kill
                | FaultKind::KillOldDisk
                | FaultKind::KillEmptyDisk
                | FaultKind::KillDamagedDisk
                | FaultKind::PowerLoss => self.stop_node(node),
                FaultKind::Pause => self.pause_node(node),
                FaultKind::Drain => self.network.ready_inputs.push_back((node, Input::Drain)),
                FaultKind::Reset => self
                    .network
                    .break_channels(self.now, |_, channel| channel.nodes.contains(&node)),
                FaultKind::Corrupt => self.nodes[node].is_corrupting = true,
                FaultKind::FullDisk => self.nodes[node].disk.set_full(true),
                FaultKind::DamageDisk => self.nodes[node]
                    .disk
                    .damage(self.random.random(), DAMAGED_SLOT_SHARE),
                FaultKind::Partition
                | FaultKind::PartitionOutbound
                | FaultKind::PartitionInbound => {}
            }
        }
    }

    fn add_partition(&mut self, fault_index: usize, is_outbound: bool, is_inbound: bool) {
        let FaultState { nodes, peers, .. } = &self.faults[fault_index];
        let all_nodes = 0..self.nodes.len();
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
                self.network.partitions.push(Partition {
                    fault_index,
                    senders,
                    receivers,
                });
            }
        }
    }

    fn heal_fault(&mut self, index: usize) {
        tracing::debug!(time = ?self.now - self.origin, fault = %self.faults[index].script, "fault ends");
        self.faults[index].is_healed = true;
        self.unhealed_fault_count -= 1;
        self.network
            .partitions
            .retain(|partition| partition.fault_index != index);
        let kind = self.faults[index].script.kind;
        let mut old_disks = std::mem::take(&mut self.faults[index].old_disks).into_iter();
        for node in self.faults[index].nodes.clone() {
            match kind {
                FaultKind::Kill | FaultKind::PowerLoss | FaultKind::Drain => {
                    self.restart_node(node)
                }
                FaultKind::KillOldDisk | FaultKind::KillEmptyDisk => {
                    self.nodes[node].disk = old_disks.next().unwrap_or_default();
                    self.nodes[node].disk.set_full(false);
                    self.restart_node(node);
                }
                FaultKind::KillDamagedDisk => {
                    self.nodes[node]
                        .disk
                        .damage(self.random.random(), DAMAGED_SLOT_SHARE);
                    self.restart_node(node);
                }
                FaultKind::Pause => self.resume_node(node),
                FaultKind::Corrupt => self.nodes[node].is_corrupting = false,
                FaultKind::FullDisk => self.nodes[node].disk.set_full(false),
                _ => {}
            }
        }
        self.network.release_held_packets(self.now);
    }

    /// Describes the fault for the report, with one entry for each node.
    fn record_fault(&mut self, index: usize) {
        let FaultState { script, nodes, .. } = &self.faults[index];
        let topology = self.scenario.topology;
        let start = (self.now - self.origin).as_secs_f64();
        for &node in nodes {
            let (role, id) = (topology.get_role(node), to_node_id(node));
            let clients = self
                .clients
                .iter()
                .map(|(_, client)| client)
                .filter(|client| {
                    let mut assignments = client
                        .plan
                        .iter()
                        .flat_map(|plan| plan.prefill.iter().chain([&plan.decode]));
                    assignments.any(|assignment| assignment.worker == id)
                });
            self.fault_records.push(Fault {
                description: format!("{} {}", script.kind, topology.get_name(node)),
                start,
                end: start + script.duration.as_secs_f64(),
                gateway_index: (role == Role::Gateway && script.kind.is_process_fault())
                    .then(|| (node - topology.get_nodes(role).start) as u16),
                request_ids: role
                    .is_worker()
                    .then(|| clients.filter_map(|client| client.request_id).collect()),
                is_prefill_worker: role == Role::Prefill,
            });
        }
    }
}
