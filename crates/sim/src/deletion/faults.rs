//! The faults of a deletion seed, and the operator's actions.

mod drives;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvfleet_protocol::{LogVersion, PlaceholderBlock, Role, Timestamp};
use kvfleet_scheduler::deletion::{DeletionService, SchedulerMetadata};
use kvfleet_store::{SavedLog, TornWrite};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::Cluster;
use super::checker::Checker;
use super::contents::list_content_ids;
use super::drive_history::DetachedDrives;
use crate::drives::Drives;
use crate::event::Input;
use crate::network::{Partition, PeerLink};
use crate::node::{Node, Process};
use crate::random::choose_value;
use crate::{NodeIndex, PlantedBug, Topology};

const MAX_FAULT_DURATION: Duration = Duration::from_secs(6);
/// The time until the restart, within which a worker usually writes a block.
const TORN_WRITE_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    Kill,
    /// Every node stops, and they start in any order.
    KillAll,
    Pause,
    /// Splits the nodes in two, with connections that stay open.
    Partition,
    /// The same, with connections that end at once.
    Disconnect,
    CopyDisks,
    /// For a worker, this starts a clone. The disk that it replaces keeps its blocks.
    OldDisk,
    /// A worker starts on a disk that another has replaced.
    DetachedDisk,
    /// For a worker, this makes a new one. Its old disk stays on the roster.
    EmptyDisk,
    Decommission,
    ChangeSchedulers,
    LoseLog,
    /// Every scheduler returns to a copy of its disk, all from one time.
    RestoreLog,
    /// Every node stops, and a majority of the schedulers returns to copies of any ages.
    RollBackMajority,
    /// A worker crashes in its next SSD write.
    TearWrite,
    /// A worker's volume has no free space.
    FillVolume,
}

pub(super) type WeightedActions = &'static [(Action, u32)];

pub(super) const WEIGHTED_ACTIONS: WeightedActions = &[
    (Action::Kill, 30),
    (Action::KillAll, 8),
    (Action::Pause, 15),
    (Action::Partition, 15),
    (Action::Disconnect, 25),
    (Action::CopyDisks, 25),
    (Action::OldDisk, 30),
    (Action::DetachedDisk, 15),
    (Action::EmptyDisk, 15),
    (Action::Decommission, 10),
    (Action::ChangeSchedulers, 25),
    (Action::LoseLog, 2),
    (Action::RestoreLog, 4),
    (Action::RollBackMajority, 6),
    (Action::TearWrite, 20),
    (Action::FillVolume, 10),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum FaultEnd {
    Restart(NodeIndex),
    Resume(NodeIndex),
    /// With the partition's `fault_index`.
    Heal(usize),
    FreeVolume(NodeIndex),
    RepairDrives(NodeIndex),
}

type Disks = (Drives<PlaceholderBlock>, SavedLog<SchedulerMetadata>);

/// The disks of all nodes at one time.
struct Backup {
    copied_at: Timestamp,
    unlisted_schedulers: BTreeSet<NodeIndex>,
    disks: Vec<Disks>,
}

pub(super) struct Faults {
    topology: Topology,
    weighted_actions: WeightedActions,
    random: Xoshiro256PlusPlus,
    ends: BTreeMap<FaultEnd, Timestamp>,
    copies: Vec<Backup>,
    /// The workers that have had several disks. An operator declares no other worker's disk destroyed.
    replaced_workers: BTreeSet<NodeIndex>,
    /// A drive may be on the roster under the name of its earlier worker.
    has_moved_drive: bool,
    /// The schedulers that have not caught up since they got an old or empty disk.
    recovering_schedulers: BTreeSet<NodeIndex>,
    /// The length of the list of schedulers is between this and their number.
    min_listed_count: usize,
}

fn get_service(cluster: &mut Cluster, node: NodeIndex) -> Option<&mut DeletionService> {
    match &mut cluster.get_node_mut(node).process {
        Some(Process::Scheduler(scheduler)) => Some(scheduler.get_deletions_mut()),
        _ => None,
    }
}

fn request_decommission(cluster: &mut Cluster, worker: NodeIndex) {
    let schedulers = cluster.setup.scenario.topology.get_nodes(Role::Scheduler);
    (cluster.ready_inputs).extend(schedulers.map(|node| (node, Input::Decommission(worker))));
}

/// Returns whether only unlisted schedulers have saved some deletion or join. `confirm-roster`
/// would then declare their intact disks lost.
fn has_unlisted_changes(cluster: &Cluster) -> bool {
    let get_versions = |node| {
        let SavedLog { log, metadata } = &cluster.get_node(node).saved_log;
        [log.get_version(), &metadata.get_state().roster_version]
    };
    let mut listed_versions = <[LogVersion; 2]>::default();
    let schedulers = cluster.setup.scenario.topology.get_nodes(Role::Scheduler);
    for node in schedulers.filter(|node| !cluster.unlisted_schedulers.contains(node)) {
        (listed_versions.iter_mut().zip(get_versions(node)))
            .for_each(|(listed, own)| listed.merge(own));
    }
    cluster.unlisted_schedulers.iter().any(|&node| {
        (listed_versions.iter().zip(get_versions(node))).any(|(listed, own)| !listed.includes(own))
    })
}

impl Faults {
    /// Schedules the first start of each node.
    pub fn new(cluster: &mut Cluster, seed: u64, weighted_actions: WeightedActions) -> Self {
        let topology = cluster.setup.scenario.topology;
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut faults = Self {
            topology,
            weighted_actions,
            min_listed_count: choose_value(&mut random, &[1, 3, 3, 5])
                .min(topology.schedulers as usize),
            random,
            ends: BTreeMap::new(),
            copies: Vec::new(),
            replaced_workers: BTreeSet::new(),
            has_moved_drive: false,
            recovering_schedulers: BTreeSet::new(),
        };
        faults.change_schedulers(cluster);
        for node in 0..topology.get_node_count() {
            let delay = faults.draw_duration() / 4;
            faults
                .ends
                .insert(FaultEnd::Restart(node), cluster.now + delay);
        }
        faults
    }

    pub fn is_any_active(&self) -> bool {
        !self.ends.is_empty()
    }

    pub fn start_fault(&mut self, cluster: &mut Cluster, checker: &mut Checker) {
        let choice =
            (self.weighted_actions).choose_weighted(&mut self.random, |&(_, weight)| weight);
        let action = match cluster.setup.scenario.planted_bug {
            // Among the other faults, under one seed in 1,000 tears a write that exposes this bug.
            Some(PlantedBug::SkipScrub) => Action::TearWrite,
            _ => choice.expect("the weights are positive").0,
        };
        let all_nodes = 0..self.topology.get_node_count();
        let schedulers = self.topology.get_nodes(Role::Scheduler);
        let node = self.random.random_range(match action {
            Action::Decommission | Action::TearWrite | Action::FillVolume => {
                self.topology.get_workers()
            }
            _ => all_nodes.clone(),
        });
        tracing::debug!(time = cluster.now.as_secs_f64(), ?action, node);
        checker.counts.fault_count += 1;
        match action {
            Action::Kill => {
                // Every second one is a scheduler's SIGTERM, whose last write a backup can keep.
                if checker.counts.fault_count.is_multiple_of(2)
                    && let Some(write) =
                        get_service(cluster, node).and_then(DeletionService::take_final_write)
                {
                    cluster.get_node_mut(node).saved_log.apply_write(&write);
                }
                self.kill_node(cluster, node);
            }
            Action::KillAll => all_nodes.for_each(|node| self.kill_node(cluster, node)),
            Action::Pause if cluster.get_node(node).process.is_some() => {
                cluster.faults.paused_nodes.push(node);
                self.schedule_end(cluster, FaultEnd::Resume(node));
            }
            Action::Partition | Action::Disconnect => {
                self.split_nodes(cluster, checker.counts.fault_count as usize, action);
            }
            Action::CopyDisks => self.copy_disks(cluster),
            Action::OldDisk | Action::EmptyDisk => {
                self.replace_disk(cluster, checker, node, action)
            }
            Action::DetachedDisk => {
                if let Some(index) = (0..checker.detached_drives.len()).choose(&mut self.random) {
                    let disk = checker.detached_drives.swap_remove(index);
                    self.kill_node(cluster, disk.node);
                    checker.attach_drives(cluster, disk);
                }
            }
            Action::Decommission => {
                request_decommission(cluster, node);
                self.schedule_end(cluster, FaultEnd::Restart(node));
            }
            // An operator changes the list only while every scheduler has the log.
            Action::ChangeSchedulers
                if schedulers
                    .clone()
                    .all(|node| cluster.get_node(node).saved_log.metadata.has_cluster()) =>
            {
                self.change_schedulers(cluster);
            }
            Action::LoseLog => {
                checker.is_log_lost = true;
                self.copies.clear();
                for node in schedulers {
                    self.kill_node(cluster, node);
                    cluster.get_node_mut(node).saved_log = SavedLog::default();
                }
            }
            Action::RestoreLog => self.restore_log(cluster, checker),
            Action::RollBackMajority => self.roll_back_majority(cluster, checker),
            Action::TearWrite => {
                let written_part = choose_value(
                    &mut self.random,
                    &[TornWrite::PayloadsOnly, TornWrite::RecordsOnly],
                );
                cluster.get_node_mut(node).next_torn_write = Some(written_part);
                self.ends
                    .insert(FaultEnd::Restart(node), cluster.now + TORN_WRITE_DURATION);
            }
            Action::FillVolume => {
                let (now, block_bytes) =
                    (cluster.now, cluster.setup.config.model.get_block_bytes());
                let is_paused = cluster.faults.paused_nodes.contains(&node);
                let host = cluster.get_node_mut(node);
                host.drives.set_full(true);
                if !is_paused && let Some(Process::Worker(process)) = &mut host.process {
                    let byte_count = self.random.random_range(1..8) * block_bytes;
                    process.worker.handle_volume_shortfall(now, 0, byte_count);
                    cluster.ready_inputs.push_back((node, Input::Timeout));
                }
                self.schedule_end(cluster, FaultEnd::FreeVolume(node));
            }
            Action::Pause | Action::ChangeSchedulers => {}
        }
    }

    pub fn end_due_faults(&mut self, cluster: &mut Cluster) {
        let now = cluster.now;
        for (end, _) in Vec::from_iter(self.ends.extract_if(.., |_, ends_at| *ends_at <= now)) {
            tracing::debug!(time = now.as_secs_f64(), ?end);
            match end {
                FaultEnd::Restart(node) => cluster.restart_node(node),
                FaultEnd::Resume(node) => {
                    cluster.faults.paused_nodes.retain(|&paused| paused != node);
                    cluster.resume_node(node);
                }
                FaultEnd::FreeVolume(node) => cluster.get_node_mut(node).drives.set_full(false),
                FaultEnd::RepairDrives(node) => {
                    cluster.get_node_mut(node).drives.repair_drives();
                    cluster.restart_node(node);
                }
                FaultEnd::Heal(index) => cluster
                    .faults
                    .partitions
                    .retain(|partition| partition.fault_index != index),
            }
            (0..self.topology.get_node_count()).for_each(|node| cluster.unblock_node(node));
        }
        self.recovering_schedulers.retain(|&node| {
            get_service(cluster, node).is_none_or(|service| service.get_status().obstacle.is_some())
        });
    }

    /// An operator who knows that the disks are intact confirms the roster after each start.
    pub fn confirm_new_roster(&self, cluster: &mut Cluster) {
        for node in self.topology.get_nodes(Role::Scheduler) {
            if let Some(service) = get_service(cluster, node)
                && service.get_status().is_roster_unconfirmed
            {
                service.confirm_new_roster();
            }
        }
    }

    /// Destroys the detached disks, and tells the schedulers so.
    pub fn declare_losses(&self, cluster: &mut Cluster, checker: &mut Checker) {
        checker.detached_drives.clear();
        for node in self.topology.get_nodes(Role::Scheduler) {
            if self.has_moved_drive && !self.reaches_every_worker(cluster, node) {
                continue;
            }
            let Some(service) = get_service(cluster, node) else {
                continue;
            };
            tracing::debug!(node, status = ?service.get_status());
            for name in self
                .replaced_workers
                .iter()
                .map(|&worker| self.topology.get_name(worker))
            {
                if service.find_connected_worker(&name).is_some() {
                    service.forget_worker(&name);
                }
            }
        }
    }

    /// The documented recovery from a lost or restored log: once every worker has rejoined, the
    /// operator destroys the detached disks and confirms the roster, but only if the status asks for that.
    pub fn recover_log(&mut self, cluster: &mut Cluster, checker: &mut Checker) {
        let is_early = cluster.setup.scenario.planted_bug == Some(PlantedBug::ConfirmRosterEarly);
        let node = self
            .random
            .random_range(self.topology.get_nodes(Role::Scheduler));
        if cluster.faults.paused_nodes.contains(&node)
            || has_unlisted_changes(cluster)
            || !(is_early || self.reaches_every_worker(cluster, node))
        {
            return;
        }
        let Some(service) = get_service(cluster, node) else {
            return;
        };
        if service.get_status().is_roster_unconfirmed {
            checker.detached_drives.clear();
        }
        service.confirm_roster();
    }

    /// A worker with an empty disk need not join the roster, which a decommissioned one does not.
    fn reaches_every_worker(&self, cluster: &mut Cluster, scheduler: NodeIndex) -> bool {
        self.topology.get_workers().all(|worker| {
            let name = self.topology.get_name(worker);
            let has_link = |(node, peer)| {
                (cluster.get_node(node).links.get(peer))
                    .is_some_and(|link: &PeerLink| link.is_connected)
            };
            [(worker, scheduler), (scheduler, worker)]
                .into_iter()
                .all(has_link)
                && cluster
                    .get_node(worker)
                    .drives
                    .0
                    .iter()
                    .all(|drive| !drive.has_failed)
                && (cluster.get_node(worker).drives.list_keys().next().is_none()
                    || get_service(cluster, scheduler)
                        .is_some_and(|service| service.find_connected_worker(&name).is_some()))
        })
    }

    fn copy_disks(&mut self, cluster: &Cluster) {
        let hosts = (0..self.topology.get_node_count()).map(|node| cluster.get_node(node));
        let copy_disks = |host: &Node<_>| {
            let mut drives = host.drives.clone();
            for drive in &mut drives.0 {
                drive.history.record_copy(host.process.is_some());
            }
            (drives, host.saved_log.clone())
        };
        self.copies.push(Backup {
            copied_at: cluster.now,
            unlisted_schedulers: cluster.unlisted_schedulers.clone(),
            disks: hosts.map(copy_disks).collect(),
        });
    }

    pub fn replace_backups(&mut self, cluster: &Cluster) {
        self.copies.clear();
        self.copy_disks(cluster);
    }

    /// Returns the workers' drives that have a block which the last backup lacks.
    pub fn list_diverged_drives(&self, cluster: &Cluster) -> Vec<(NodeIndex, usize)> {
        let mut diverged = Vec::new();
        for node in self.topology.get_workers() {
            let copies = self
                .copies
                .last()
                .into_iter()
                .flat_map(|backup| &backup.disks[node].0.0);
            for (index, (drive, copy)) in cluster
                .get_node(node)
                .drives
                .0
                .iter()
                .zip(copies)
                .enumerate()
            {
                if !list_content_ids(&drive.disk).is_subset(&list_content_ids(&copy.disk)) {
                    diverged.push((node, index));
                }
            }
        }
        diverged
    }

    /// Kills a worker, and restarts it on its disk's copy in the last backup.
    pub fn start_last_copy(&mut self, cluster: &mut Cluster, checker: &mut Checker) {
        let (node, backup) = (
            self.random.random_range(self.topology.get_workers()),
            self.copies.pop(),
        );
        self.replace_worker_disk(cluster, checker, node, backup.as_ref());
        self.kill_node(cluster, node);
    }

    /// Has a worker leave the roster, and returns it.
    pub fn decommission_worker(&mut self, cluster: &mut Cluster) -> NodeIndex {
        let node = self.random.random_range(self.topology.get_workers());
        request_decommission(cluster, node);
        node
    }

    /// Restarts a worker, on an empty disk if `is_new`, while it reaches no other node.
    pub fn start_isolated_worker(
        &mut self,
        cluster: &mut Cluster,
        checker: &mut Checker,
        node: NodeIndex,
        is_new: bool,
    ) {
        cluster.stop_node(node);
        if is_new {
            self.replace_worker_disk(cluster, checker, node, None);
        }
        checker.counts.fault_count += 1;
        let inside = Vec::from_iter((0..self.topology.get_node_count()).map(|other| other == node));
        self.separate_nodes(
            cluster,
            checker.counts.fault_count as usize,
            Action::Disconnect,
            inside,
        );
        cluster.restart_node(node);
    }

    /// Makes the only backup, and restarts the workers, so that the backup lacks their joins.
    pub fn prepare_rollback(&mut self, cluster: &mut Cluster) {
        self.replace_backups(cluster);
        (self.topology.get_workers()).for_each(|node| cluster.restart_node(node));
    }

    /// Restores a backup that was made with the present list of schedulers, if there is one.
    fn restore_log(&mut self, cluster: &mut Cluster, checker: &mut Checker) {
        let copies = std::mem::take(&mut self.copies).into_iter();
        let copies = copies.filter(|copy| copy.unlisted_schedulers == cluster.unlisted_schedulers);
        let Some(backup) = copies.choose(&mut self.random) else {
            return;
        };
        checker.is_log_lost = true;
        for (node, (_, saved_log)) in self.topology.get_nodes(Role::Scheduler).zip(backup.disks) {
            self.kill_node(cluster, node);
            self.recovering_schedulers.insert(node);
            cluster.get_node_mut(node).saved_log = saved_log;
        }
        checker.record_restored_log(cluster, backup.copied_at);
    }

    /// No running node remembers the later log, and the other schedulers may lack it too.
    pub fn roll_back_majority(&mut self, cluster: &mut Cluster, checker: &mut Checker) {
        let mut copies = std::mem::take(&mut self.copies);
        copies.retain(|copy| copy.unlisted_schedulers == cluster.unlisted_schedulers);
        let Some(oldest) = copies.first() else {
            return;
        };
        checker.is_log_lost = true;
        (0..self.topology.get_node_count()).for_each(|node| self.kill_node(cluster, node));
        let schedulers = self.topology.get_nodes(Role::Scheduler);
        let listed =
            Vec::from_iter(schedulers.filter(|node| !cluster.unlisted_schedulers.contains(node)));
        let count = self
            .random
            .random_range(listed.len() / 2 + 1..=listed.len());
        for &node in listed.choose_multiple(&mut self.random, count) {
            let copy = &copies[self.random.random_range(0..copies.len())];
            self.recovering_schedulers.insert(node);
            cluster.get_node_mut(node).saved_log = copy.disks[node].1.clone();
        }
        checker.record_restored_log(cluster, oldest.copied_at);
        // With copies on the workers too, only their detached disks know the later joins.
        if self.random.random() {
            for node in self.topology.get_workers() {
                self.replace_worker_disk(cluster, checker, node, Some(oldest));
            }
        }
    }

    /// Gives the worker a copy of its disk in `backup`, or an empty disk.
    fn replace_worker_disk(
        &mut self,
        cluster: &mut Cluster,
        checker: &mut Checker,
        node: NodeIndex,
        backup: Option<&Backup>,
    ) {
        let drives = backup
            .map(|backup| backup.disks[node].0.clone())
            .unwrap_or_default();
        self.replaced_workers.insert(node);
        checker.attach_drives(cluster, DetachedDrives { node, drives });
    }

    /// The cube gives mostly brief faults, which race with the protocol, and some that outlast a truncation.
    fn draw_duration(&mut self) -> Duration {
        MAX_FAULT_DURATION.mul_f64(self.random.random::<f64>().powi(3))
    }

    fn schedule_end(&mut self, cluster: &Cluster, end: FaultEnd) {
        let ends_at = cluster.now + self.draw_duration();
        self.ends.insert(end, ends_at);
    }

    fn kill_node(&mut self, cluster: &mut Cluster, node: NodeIndex) {
        cluster.stop_node(node);
        self.schedule_end(cluster, FaultEnd::Restart(node));
    }

    fn split_nodes(&mut self, cluster: &mut Cluster, fault_index: usize, action: Action) {
        let all_nodes = 0..self.topology.get_node_count();
        let inside = Vec::from_iter(all_nodes.map(|_| self.random.random_bool(0.3)));
        self.separate_nodes(cluster, fault_index, action, inside);
    }

    fn separate_nodes(
        &mut self,
        cluster: &mut Cluster,
        fault_index: usize,
        action: Action,
        inside: Vec<bool>,
    ) {
        let all_nodes = 0..self.topology.get_node_count();
        let outside = Vec::from_iter(inside.iter().map(|is_inside| !is_inside));
        tracing::debug!(?inside);
        for node in all_nodes.clone().filter(|_| action == Action::Disconnect) {
            for peer in all_nodes
                .clone()
                .filter(|&peer| inside[peer] != inside[node])
            {
                cluster.break_connections(node, peer);
            }
        }
        for (senders, receivers) in [(inside.clone(), outside.clone()), (outside, inside)] {
            cluster.faults.partitions.push(Partition {
                fault_index,
                senders,
                receivers,
            });
        }
        self.schedule_end(cluster, FaultEnd::Heal(fault_index));
    }

    fn replace_disk(
        &mut self,
        cluster: &mut Cluster,
        checker: &mut Checker,
        node: NodeIndex,
        action: Action,
    ) {
        let copies = std::mem::take(&mut self.copies);
        let copy = (copies.choose(&mut self.random)).filter(|_| action == Action::OldDisk);
        let member_count = self
            .count_stable_members(cluster)
            .unwrap_or(self.min_listed_count);
        match self.topology.get_role(node) {
            Role::Scheduler if 2 * (self.recovering_schedulers.len() + 1) < member_count => {
                self.recovering_schedulers.insert(node);
                cluster.get_node_mut(node).saved_log = copy
                    .map(|copy| copy.disks[node].1.clone())
                    .unwrap_or_default();
            }
            Role::Scheduler | Role::Gateway => {}
            _ => self.replace_worker_disk(cluster, checker, node, copy),
        }
        self.copies = copies;
        self.kill_node(cluster, node);
    }

    /// Returns the length of the list if all listed schedulers run and are the only members.
    fn count_stable_members(&self, cluster: &mut Cluster) -> Option<usize> {
        let schedulers = self.topology.get_nodes(Role::Scheduler);
        let listed =
            Vec::from_iter(schedulers.filter(|node| !cluster.unlisted_schedulers.contains(node)));
        let names = Vec::from_iter(listed.iter().map(|&node| self.topology.get_name(node)));
        let is_settled = |&node| {
            get_service(cluster, node).is_some_and(|service| {
                let status = service.get_status();
                status.members == names && !status.is_changing_members
            })
        };
        listed.iter().all(is_settled).then_some(listed.len())
    }

    /// Gives the schedulers a new list. Those that enter or leave it restart.
    fn change_schedulers(&mut self, cluster: &mut Cluster) {
        let schedulers = self.topology.get_nodes(Role::Scheduler);
        // After a restore all schedulers recover, and the list can only grow to all of them.
        let min_count =
            (2 * self.recovering_schedulers.len() + 1).clamp(self.min_listed_count, schedulers.end);
        let listed_count = self.random.random_range(min_count..=schedulers.end);
        let unlisted = schedulers
            .clone()
            .choose_multiple(&mut self.random, schedulers.end - listed_count);
        let previous = std::mem::replace(
            &mut cluster.unlisted_schedulers,
            BTreeSet::from_iter(unlisted),
        );
        tracing::debug!(?cluster.unlisted_schedulers);
        for node in schedulers.clone() {
            if previous.contains(&node) != cluster.unlisted_schedulers.contains(&node) {
                self.kill_node(cluster, node);
            } else if let Some(service) = get_service(cluster, node) {
                service.set_scheduler_count(listed_count);
                schedulers
                    .clone()
                    .for_each(|peer| cluster.break_connections(node, peer));
            }
        }
    }
}
