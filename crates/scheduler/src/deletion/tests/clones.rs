//! Each history of a worker's directory has one roster entry.

use kvfleet_protocol::DirectoryStart;

use super::*;

pub(super) const CLONE: usize = 102;

/// `starts` has each start's id and revision, the running one last.
pub(super) fn create_state(starts: &[(u64, u64)]) -> WorkerLogState {
    let mut earlier_starts = Vec::from_iter(starts.iter().map(|&(id, revision)| DirectoryStart {
        id: WorkerId(id),
        revision,
    }));
    let start = earlier_starts.pop().unwrap();
    WorkerLogState {
        directory: DataDirectory::Open(start.id),
        start_revision: start.revision,
        earlier_starts,
        ..Default::default()
    }
}

impl Schedulers {
    /// Connects `worker` to scheduler `node`.
    pub(super) fn start_directory(&mut self, node: usize, worker: usize, starts: &[(u64, u64)]) {
        self.connect_peer(node, worker, Role::Decode);
        self.send_log_state(worker, node, create_state(starts));
        self.run_ticks();
    }

    fn get_roster(&self) -> Vec<String> {
        self.services[0].get_status().roster
    }
}

#[test]
fn a_start_replaces_its_own_history_and_not_that_of_a_clone() {
    let mut schedulers = Schedulers::start_confirmed(3);
    schedulers.start_directory(0, WORKER, &[(1, 0)]);
    // Start 2 has crashed before it reached a scheduler.
    schedulers.start_directory(0, CLONE, &[(1, 0), (2, 0), (3, 0)]);
    assert_eq!(schedulers.get_roster(), ["102"]);
    schedulers.start_directory(1, WORKER, &[(1, 0), (4, 0)]);
    assert_eq!(schedulers.get_roster(), ["101", "102"]);
}

#[test]
fn a_copy_of_a_running_worker_replaces_it_only_if_it_has_the_last_revision() {
    for (copied_revision, expected_roster) in [(4, &["101", "102"][..]), (5, &["102"])] {
        let mut schedulers = Schedulers::start_confirmed(3);
        schedulers.start_directory(0, WORKER, &[(1, 5)]);
        schedulers.apply_event(0, NetworkEvent::Disconnected(to_node_id(WORKER)));
        schedulers.start_directory(1, CLONE, &[(1, copied_revision), (2, 0)]);
        assert_eq!(schedulers.get_roster(), expected_roster);
    }
}

#[test]
fn a_reported_revision_survives_a_crash_of_the_worker_together_with_its_scheduler() {
    let mut schedulers = Schedulers::start_confirmed(1);
    schedulers.start_directory(0, WORKER, &[(1, 5)]);
    schedulers.services[0].handle_tick(Timestamp::ZERO + STATUS_DELAY);
    schedulers.flush_outputs(0);
    schedulers.restart_scheduler(0, schedulers.disks[0].clone());
    schedulers.start_directory(0, CLONE, &[(1, 4), (2, 0)]);
    assert_eq!(schedulers.get_roster(), ["101", "102"]);
}

#[test]
fn a_delayed_join_does_not_restore_a_replaced_start() {
    let mut schedulers = Schedulers::start_confirmed(3);
    schedulers.start_directory(0, WORKER, &[(1, 0), (2, 0)]);
    schedulers.start_directory(1, WORKER, &[(1, 0)]);
    assert_eq!(schedulers.get_roster(), ["101"]);
}

#[test]
fn a_running_worker_refutes_its_replacement_by_a_clone() {
    let mut schedulers = Schedulers::start_confirmed(3);
    schedulers.start_directory(0, WORKER, &[(1, 0)]);
    schedulers.start_directory(1, CLONE, &[(1, 0), (2, 0)]);
    let Some(DeletionMessage::Replaced(revision)) = schedulers.take_messages(0, WORKER).pop()
    else {
        panic!("the worker is not told of its replacement");
    };
    schedulers.send_log_state(WORKER, 0, create_state(&[(1, revision + 1)]));
    schedulers.apply_event(0, NetworkEvent::Disconnected(to_node_id(WORKER)));
    schedulers.start_directory(1, CLONE, &[(1, 0), (2, 0), (3, 0)]);
    assert_eq!(schedulers.get_roster(), ["101", "102"]);
    schedulers.start_directory(0, WORKER, &[(1, revision + 1), (4, 0)]);
    assert_eq!(schedulers.get_roster(), ["101", "102"]);
}

#[test]
fn restarts_leave_a_bounded_number_of_entries_in_memory_and_on_disk() {
    let mut disk = SavedLog::default();
    let mut storage = LogStorage::new(1, Timestamp::ZERO, Duration::from_secs(1), disk.clone());
    for id in 1..30_000 {
        storage.replace_start(DirectoryStart {
            id: WorkerId(id - 1),
            revision: 0,
        });
        storage.merge_roster_entry(
            WorkerId(id),
            kvfleet_protocol::RosterEntry::new("worker".into(), 0),
        );
        disk.apply_write(&storage.take_write(None));
    }
    assert!(storage.get_state().roster.len() <= 8193);
    assert_eq!(storage.get_state(), disk.metadata.get_state());
}
