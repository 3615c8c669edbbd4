//! Follows the schedulers' deletion log, and tells them what this worker has confirmed.
//!
//! A worker that starts, or has lost every scheduler, may have missed deletions. It announces its
//! blocks only once a scheduler has verified its log against a majority.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{
    DeletionMessage, FollowerState, LogBatch, LogVersion, NetworkCommand, NodeId, Payload,
    Timestamp, WorkerLogState,
};
use kvfleet_store::Store;

/// How long the reports to a new scheduler wait for the verification. A worker that joins without
/// it has its first requests planned as misses.
const VERIFICATION_TIMEOUT: Duration = Duration::from_millis(500);

struct SchedulerLink {
    scheduler: NodeId,
    /// When a new stream of reports is due. `None` while one runs.
    stream_due_at: Option<Timestamp>,
}

#[derive(Default)]
pub(crate) struct DeletionSync {
    links: Vec<SchedulerLink>,
    scheduler_count: usize,
    verified_generation: Option<u32>,
    announced_version: LogVersion,
    /// The store's start revision, whether it has a disk error, its working drives and its final starts.
    announced_disk_state: (u64, bool, u32, usize),
    is_decommissioned: bool,
    commands: VecDeque<NetworkCommand>,
}

impl DeletionSync {
    pub fn new<P: Payload>(store: &mut Store<P>) -> Self {
        store.mark_unverified();
        Self {
            announced_disk_state: (0, false, store.count_working_drives(), 0),
            ..Self::default()
        }
    }

    pub fn add_scheduler<P: Payload>(
        &mut self,
        now: Timestamp,
        scheduler: NodeId,
        store: &mut Store<P>,
    ) {
        if self.links.is_empty() {
            self.verified_generation = None;
            store.mark_unverified();
        }
        self.links.push(SchedulerLink {
            scheduler,
            stream_due_at: Some(now + VERIFICATION_TIMEOUT),
        });
        let earlier_starts = (store.iter_directory_starts())
            .filter_map(<[_]>::split_last)
            .flat_map(|(_, earlier)| earlier.iter().copied())
            .collect();
        let worker = WorkerLogState {
            earlier_starts,
            released_roster: store.get_identity().released_roster.clone(),
            ..self.get_worker_state(store)
        };
        self.send_state(scheduler, store, worker, true);
    }

    pub fn set_scheduler_count<P: Payload>(&mut self, scheduler_count: usize, store: &Store<P>) {
        if std::mem::replace(&mut self.scheduler_count, scheduler_count) != scheduler_count {
            for scheduler in Vec::from_iter(self.list_schedulers()) {
                self.send_state(scheduler, store, self.get_worker_state(store), false);
            }
        }
    }

    pub fn remove_scheduler(&mut self, scheduler: NodeId) {
        self.links.retain(|link| link.scheduler != scheduler);
    }

    fn list_schedulers(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().map(|link| link.scheduler)
    }

    pub fn handle_message<P: Payload>(
        &mut self,
        scheduler: NodeId,
        message: DeletionMessage,
        store: &mut Store<P>,
    ) {
        match message {
            _ if !self.list_schedulers().any(|id| id == scheduler) => {}
            DeletionMessage::Records(batch) => self.handle_batch(scheduler, &batch, store),
            DeletionMessage::Replaced(revision) => {
                store.raise_start_revision(revision.saturating_add(1))
            }
            DeletionMessage::Pull(bounds) => {
                let log = store.get_deletion_log();
                let batch = LogBatch {
                    segments: log.list_segments(&bounds, log.get_version(), LogBatch::MAX_RECORDS),
                    ..LogBatch::default()
                };
                (self.commands).push_back(DeletionMessage::Records(batch).into_command(scheduler));
            }
            _ => {}
        }
    }

    /// Returns a scheduler whose stream of reports must start, or start again.
    pub fn poll_stream_start(&mut self, now: Timestamp) -> Option<NodeId> {
        self.links.iter_mut().find_map(|link| {
            let due_at = link.stream_due_at.take_if(|due_at| now >= *due_at);
            due_at.map(|_| link.scheduler)
        })
    }

    /// Sends the worker's state if it has changed.
    pub fn announce_state<P: Payload>(&mut self, store: &mut Store<P>, is_decommissioned: bool) {
        let disk_state = (
            store.get_start_revision(),
            store.has_disk_error(),
            store.count_working_drives(),
            (store.iter_final_starts())
                .filter(|start| start.revision > 0)
                .count(),
        );
        if self.announced_version != *store.get_confirmed_version()
            || self.announced_disk_state != disk_state
            || (is_decommissioned && !self.is_decommissioned)
        {
            self.announced_version = store.get_confirmed_version().clone();
            self.announced_disk_state = disk_state;
            self.is_decommissioned |= is_decommissioned;
            let worker = WorkerLogState {
                erased_block_counts: store.take_erased_block_counts(),
                ..self.get_worker_state(store)
            };
            for scheduler in Vec::from_iter(self.list_schedulers()) {
                self.send_state(scheduler, store, worker.clone(), false);
            }
        }
    }

    #[inline]
    pub fn poll_command(&mut self) -> Option<NetworkCommand> {
        self.commands.pop_front()
    }

    fn handle_batch<P: Payload>(&mut self, sender: NodeId, batch: &LogBatch, store: &mut Store<P>) {
        let previous = (store.get_identity().cluster, self.verified_generation);
        let is_complete = store.merge_log_batch(batch);
        let cluster = store.get_identity().cluster;
        if cluster != previous.0 {
            // Generations and versions count within one cluster.
            (self.verified_generation, self.announced_version) = Default::default();
        }
        if is_complete {
            self.verified_generation = self.verified_generation.max(batch.verified_generation);
        }
        if store.is_verified() != self.verified_generation.is_some() {
            match self.verified_generation {
                Some(_) => store.mark_verified(),
                None => store.mark_unverified(),
            }
            (self.links.iter_mut()).for_each(|link| link.stream_due_at = Some(Timestamp::ZERO));
        } else if is_complete && store.is_verified() {
            let links = self
                .links
                .iter_mut()
                .filter(|link| link.scheduler == sender);
            (links.flat_map(|link| &mut link.stream_due_at)).for_each(|at| *at = Timestamp::ZERO);
        }
        for scheduler in Vec::from_iter(self.list_schedulers()) {
            if scheduler == sender || previous != (cluster, self.verified_generation) {
                self.send_state(
                    scheduler,
                    store,
                    self.get_worker_state(store),
                    scheduler == sender,
                );
            }
        }
    }

    fn get_worker_state<P: Payload>(&self, store: &Store<P>) -> WorkerLogState {
        WorkerLogState {
            directory: store.get_data_directory(),
            other_directories: (store.iter_directory_starts().skip(1))
                .filter_map(|starts| Some(starts.last()?.id))
                .collect(),
            lost_directory_count: store.get_options().drive_count as u32
                - store.count_working_drives(),
            lost_starts: store.iter_final_starts().collect(),
            outvoted_clusters: store.list_outvoted_clusters(),
            start_revision: store.get_start_revision(),
            has_disk_error: store.has_disk_error(),
            verified_generation: self.verified_generation,
            confirmed_version: self.announced_version.clone(),
            is_converted: store.get_identity().is_converted,
            is_decommissioned: self.is_decommissioned,
            ..WorkerLogState::default()
        }
    }

    fn send_state<P: Payload>(
        &mut self,
        scheduler: NodeId,
        store: &Store<P>,
        worker: WorkerLogState,
        requests_batch: bool,
    ) {
        let state = FollowerState {
            cluster: store.get_identity().cluster,
            bounds: store.get_deletion_log().get_bounds().clone(),
            requests_batch,
            worker: Some(worker),
            roster_version: store.get_identity().roster_version.clone(),
            scheduler_count: self.scheduler_count,
        };
        (self.commands).push_back(DeletionMessage::State(state).into_command(scheduler));
    }
}
