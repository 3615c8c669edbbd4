//! Disconnected workers that a copy has replaced, or that no majority has verified.

use kvfleet_protocol::{Confirmations, DeletionLog};

use super::clones::{CLONE, create_state};
use super::*;

impl Schedulers {
    /// Disconnects `WORKER` and starts a copy of its directory from before its last write.
    /// Returns the original's state.
    fn start_outdated_copy(&mut self, is_write_reported: bool) -> FollowerState {
        self.start_directory(0, WORKER, &[(1, 4)]);
        let state_after_write = create_state(&[(1, 5)]);
        if is_write_reported {
            self.send_log_state(WORKER, 0, state_after_write.clone());
        }
        self.apply_event(0, NetworkEvent::Disconnected(to_node_id(WORKER)));
        self.start_directory(0, CLONE, &[(1, 4), (2, 0)]);
        FollowerState {
            cluster: self.disks[0].metadata.get_state().get_cluster_id(),
            worker: Some(state_after_write),
            ..Default::default()
        }
    }

    /// Requests a deletion, which only `CLONE` confirms.
    fn request_deletion_with_copy(&mut self) -> Confirmations {
        self.send_request(DeletionRequest::Delete(CacheScope::default()));
        let state = FollowerState {
            worker: Some(create_state(&[(2, 0)])),
            ..Default::default()
        };
        self.synchronize_worker(CLONE, state);
        self.take_confirmations()
    }

    /// Connects `WORKER` to scheduler 2 while that reaches no peer, and then restarts that scheduler
    /// with its peers and without the worker. Returns the worker's state.
    fn restart_after_minority_join(&mut self, is_disk_kept: bool) -> FollowerState {
        let state = FollowerState {
            worker: Some(create_state(&[(1, 0)])),
            ..Default::default()
        };
        self.disconnect_scheduler(2);
        self.connect_peer(2, WORKER, Role::Decode);
        self.send_message(WORKER, 2, DeletionMessage::State(state.clone()));
        self.messages.retain(|&(sender, _), _| sender != 2);
        let disk = is_disk_kept.then(|| self.disks[2].clone());
        self.restart_scheduler(2, disk.unwrap_or_default());
        (0..2).for_each(|peer| self.connect_pair(2, peer));
        self.run_ticks();
        state
    }

    /// Answers scheduler 0 as `worker` until no message is left, and asserts that the worker is then
    /// verified. Returns the scopes of the deletions that it has received.
    fn synchronize_worker(&mut self, worker: usize, mut state: FollowerState) -> Vec<CacheScope> {
        let mut log = DeletionLog::default();
        let mut deleted_scopes = Vec::new();
        state.requests_batch = true;
        loop {
            self.send_message(worker, 0, DeletionMessage::State(state.clone()));
            self.run_ticks();
            let messages = self.take_messages(0, worker);
            let worker_state = state.worker.as_mut().unwrap();
            if messages.is_empty() {
                assert!(
                    worker_state.verified_generation.is_some(),
                    "worker {worker} is unverified"
                );
                return deleted_scopes;
            }
            for message in messages {
                match message {
                    DeletionMessage::Records(batch) => {
                        let segments = batch.segments.iter();
                        deleted_scopes.extend(segments.flat_map(|segment| log.merge(segment)));
                        state.cluster = batch.cluster;
                        worker_state.verified_generation = batch.verified_generation;
                    }
                    message => panic!("unexpected message to worker {worker}: {message:?}"),
                }
            }
            state.bounds = log.get_bounds().clone();
            worker_state.confirmed_version = log.get_version().clone();
        }
    }

    fn assert_deletion_on_reconnection(&mut self, state: FollowerState) {
        self.connect_peer(0, WORKER, Role::Decode);
        assert_eq!(
            self.synchronize_worker(WORKER, state),
            [CacheScope::default()]
        );
        self.apply_event(0, NetworkEvent::Disconnected(to_node_id(WORKER)));
        for service in &self.services {
            assert!(service.get_status().roster.contains(&WORKER.to_string()));
        }
    }
}

/// A known issue for a volume's snapshot: see README.md. These are also the messages of a restart after a crash.
#[test]
#[should_panic(expected = "the deletion is complete without the original worker")]
fn a_deletion_waits_for_an_original_with_an_unreported_write() {
    let mut schedulers = Schedulers::start_confirmed(3);
    schedulers.start_outdated_copy(false);
    assert!(
        !schedulers.request_deletion_with_copy().is_complete(),
        "the deletion is complete without the original worker"
    );
}

#[test]
fn a_deletion_waits_for_an_original_with_a_reported_write() {
    let mut schedulers = Schedulers::start_confirmed(3);
    schedulers.start_outdated_copy(true);
    let confirmations = schedulers.request_deletion_with_copy();
    assert_eq!(confirmations.unconfirmed_workers, [WORKER.to_string()]);
}

#[test]
fn a_replaced_original_receives_the_deletion_when_it_reconnects() {
    let mut schedulers = Schedulers::start_confirmed(3);
    let state = schedulers.start_outdated_copy(false);
    schedulers.request_deletion_with_copy();
    schedulers.assert_deletion_on_reconnection(state);
}

#[test]
fn a_deletion_waits_for_an_unverified_worker_whose_scheduler_has_kept_its_disk() {
    let mut schedulers = Schedulers::start_confirmed(3);
    schedulers.restart_after_minority_join(true);
    let confirmations = schedulers.request_deletion();
    assert_eq!(confirmations.unconfirmed_workers, [WORKER.to_string()]);
}

#[test]
fn an_unverified_worker_with_a_lost_roster_entry_receives_the_deletion_when_it_reconnects() {
    let mut schedulers = Schedulers::start_confirmed(3);
    let state = schedulers.restart_after_minority_join(false);
    schedulers.request_deletion();
    schedulers.assert_deletion_on_reconnection(state);
}

#[test]
fn the_status_hides_another_tenants_deletion_from_a_worker_that_never_disconnected() {
    let mut schedulers = Schedulers::start_confirmed(1);
    let [own, other] = ["a", "b"].map(|tenant| CacheScope::new(tenant, None));
    schedulers.start_directory(0, WORKER, &[(1, 0)]);
    schedulers.send_request(DeletionRequest::Delete(own));
    let state = FollowerState {
        worker: Some(create_state(&[(1, 0)])),
        ..Default::default()
    };
    schedulers.synchronize_worker(WORKER, state);
    assert!(schedulers.take_confirmations().is_complete());
    schedulers.restart_scheduler(0, schedulers.disks[0].clone());
    schedulers.run_ticks();
    schedulers.request_confirmations(DeletionRequest::Delete(other));
    for (scope, expected_count) in [(own, 0), (other, 1)] {
        let status = schedulers.request_confirmations(DeletionRequest::GetStatus(scope.tenant));
        assert_eq!(status.unconfirmed_workers.len(), expected_count);
    }
}

#[test]
fn a_compacted_log_keeps_the_tenants_of_its_truncated_records() {
    let mut saved = SavedLog::<SchedulerMetadata>::default();
    let scopes = ["a", "b", "c"].map(|tenant| CacheScope::new(tenant, Some("x")));
    for &scope in &scopes[..2] {
        saved.log.append(1, scope);
    }
    saved.log.truncate(&saved.log.get_version().clone(), 2);
    let mut compacted = SavedLog::default();
    compacted.apply_write(&saved.into_write());
    let versions = scopes.map(|scope| compacted.log.get_tenant_version(scope.tenant));
    assert_eq!(versions.map(|version| version.get_index(1)), [1, 2, 0]);
}
