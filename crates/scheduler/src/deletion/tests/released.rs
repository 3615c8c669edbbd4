//! Nodes and directories of release 0.2.0 lose no deletion, and serve no deleted block.

use kvfleet_protocol::{
    DeletionLog, LogBatch, MAX_FRAME_BYTES, ReleasedRecord, decode_frame, encode_frame,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::*;

/// What that release has in place of [`FollowerState`].
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct ReleasedState {
    version: BTreeMap<u64, u32>,
    confirmed_version: BTreeMap<u64, u32>,
    is_decommissioned: bool,
}

fn convert_frame<T: DeserializeOwned>(value: &impl Serialize) -> Option<T> {
    let mut frame = Vec::new();
    encode_frame(value, &mut frame).unwrap();
    Some(decode_frame(&frame, MAX_FRAME_BYTES).ok()??.0)
}

impl Schedulers {
    /// Returns whether the worker gets the batch after which it reports its blocks.
    fn join_released_worker(&mut self, worker: usize, state: &ReleasedState) -> bool {
        self.connect_released_worker(worker, state);
        !self.take_messages(0, worker).is_empty()
    }

    fn connect_released_worker(&mut self, worker: usize, state: &ReleasedState) {
        self.connect_peer(0, worker, Role::Decode);
        self.send_message(
            worker,
            0,
            DeletionMessage::State(convert_frame(state).unwrap()),
        );
        self.run_ticks();
    }

    fn take_released_records(&mut self, worker: usize) -> Vec<ReleasedRecord> {
        let messages = self.take_messages(0, worker).into_iter();
        let segments = messages.flat_map(|message| match message {
            DeletionMessage::Records(batch) => batch.released_segments,
            _ => Vec::new(),
        });
        segments.flat_map(|segment| segment.records).collect()
    }

    /// Connects a worker whose directory has `log`, and a roster of workers 101 and 102.
    fn join_converted_worker(&mut self, worker: usize, log: &DeletionLog) {
        self.join_worker_with_records(worker, log, &[]);
    }

    /// Like [`Self::join_converted_worker`], for a directory that has also saved `records`.
    fn join_worker_with_records(
        &mut self,
        worker: usize,
        log: &DeletionLog,
        records: &[ReleasedRecord],
    ) {
        let mut released_roster = vec![("101".into(), 0), ("102".into(), 0)];
        for ReleasedRecord::Roster {
            worker_name,
            generation,
        } in records
        {
            released_roster.push((worker_name.clone(), *generation));
        }
        let state = FollowerState {
            bounds: Some(log.get_bounds().clone()),
            worker: Some(WorkerLogState {
                directory: DataDirectory::Open(WorkerId(worker as u64)),
                released_roster,
                is_converted: true,
                ..Default::default()
            }),
            ..Default::default()
        };
        self.connect_peer(0, worker, Role::Decode);
        self.send_message(worker, 0, DeletionMessage::State(state));
        self.run_ticks();
    }

    fn count_verified_workers(&self) -> usize {
        let followers = self.services[0].followers.iter();
        let verified = followers.filter(|(_, follower)| {
            follower.get_worker_id().is_some()
                && matches!(
                    follower.verification,
                    Some(follower::Verification::Finished { .. })
                )
        });
        verified.count()
    }
}

#[test]
fn a_released_scheduler_cannot_read_the_state_of_a_follower() {
    let state = FollowerState {
        bounds: Some(Default::default()),
        ..Default::default()
    };
    assert!(convert_frame::<ReleasedState>(&state).is_none());
    assert_eq!(convert_frame(&state), Some(state));
}

#[test]
fn a_released_worker_that_lacks_a_deletion_of_the_log_is_not_admitted() {
    let mut schedulers = Schedulers::start(1);
    let request = DeletionRequest::Delete(CacheScope::default());
    schedulers.send_message(GATEWAY, 0, DeletionMessage::Request(1, request));
    assert!(!schedulers.join_released_worker(WORKER, &ReleasedState::default()));
}

#[test]
fn a_released_worker_that_lacks_a_deletion_of_another_is_disconnected() {
    let mut schedulers = Schedulers::start(1);
    assert!(schedulers.join_released_worker(101, &ReleasedState::default()));
    let current_state = ReleasedState {
        version: [(7, 1)].into(),
        ..Default::default()
    };
    assert!(schedulers.join_released_worker(102, &current_state));
    assert_eq!(schedulers.reset_ids, [to_node_id(101)]);
    assert!(!schedulers.join_released_worker(101, &ReleasedState::default()));
}

#[test]
fn a_decommissioned_released_worker_stays_off_the_roster() {
    let mut schedulers = Schedulers::start(1);
    let state = ReleasedState {
        is_decommissioned: true,
        ..Default::default()
    };
    schedulers.join_released_worker(WORKER, &state);
    assert_eq!(schedulers.services[0].get_status().roster, [""; 0]);
}

#[test]
fn a_converted_directory_waits_for_the_deletions_of_the_others() {
    let mut schedulers = Schedulers::start(1);
    let mut log = DeletionLog::default();
    schedulers.join_converted_worker(101, &log);
    let batch = LogBatch {
        segments: vec![log.append(7, CacheScope::default())],
        ..Default::default()
    };
    schedulers.join_converted_worker(102, &log);
    assert_eq!(schedulers.count_verified_workers(), 0);
    assert!(schedulers.services[0].get_status().is_roster_unconfirmed);

    schedulers.send_message(102, 0, DeletionMessage::Records(batch));
    schedulers.run_ticks();
    assert_eq!(schedulers.count_verified_workers(), 2);
    // Another worker may have joined that release while these two were stopped.
    assert!(schedulers.services[0].get_status().is_roster_unconfirmed);
}

#[test]
fn a_released_worker_gets_one_cluster_record_once_the_log_is_saved() {
    let mut schedulers = Schedulers::start(2);
    (0..2).for_each(|node| schedulers.restart_scheduler(node, SavedLog::default()));
    assert!(schedulers.join_released_worker(101, &ReleasedState::default()));
    schedulers.services[0].set_scheduler_count(1);
    schedulers.services[0].handle_tick(Timestamp::ZERO);
    let write = schedulers.services[0].poll_write().unwrap();
    assert!(write.get_metadata().has_cluster());
    schedulers.run_ticks();
    assert_eq!(schedulers.take_released_records(101), []);

    schedulers.services[0].finish_write(Timestamp::ZERO);
    schedulers.run_ticks();
    assert_eq!(schedulers.take_released_records(101).len(), 1);
    schedulers.run_ticks();
    assert_eq!(schedulers.take_released_records(101), []);
}

#[test]
fn a_released_worker_that_lacks_only_the_cluster_record_stays_admitted() {
    let mut schedulers = Schedulers::start(1);
    assert!(schedulers.join_released_worker(101, &ReleasedState::default()));
    let state = ReleasedState {
        version: [(u64::MAX, 1)].into(),
        ..Default::default()
    };
    assert!(schedulers.join_released_worker(102, &state));
    assert_eq!(schedulers.reset_ids, []);
}

/// Known issue: the version of release 0.2.0 counts roster changes and deletions alike.
#[test]
#[should_panic(expected = "the worker gets no work")]
fn a_released_worker_that_lacks_only_roster_changes_is_admitted() {
    let mut schedulers = Schedulers::start(1);
    // Its only record is that of its own join.
    let state = ReleasedState {
        version: [(7, 1)].into(),
        ..Default::default()
    };
    assert!(schedulers.join_released_worker(101, &state));
    assert!(
        schedulers.join_released_worker(102, &ReleasedState::default()),
        "the worker gets no work"
    );
}

/// Known issue: these directories equal those of a cluster that never had another worker.
#[test]
#[should_panic(expected = "the deleted blocks are served")]
fn converted_directories_wait_for_the_deletion_of_a_worker_that_their_rosters_lack() {
    let mut schedulers = Schedulers::start(1);
    // A third worker has joined release 0.2.0 and saved a deletion while these two were stopped.
    for worker in [101, 102] {
        schedulers.join_converted_worker(worker, &DeletionLog::default());
    }
    assert_eq!(
        schedulers.count_verified_workers(),
        0,
        "the deleted blocks are served"
    );
}

#[test]
fn a_confirmed_roster_ends_the_wait_for_an_absent_directory() {
    let mut schedulers = Schedulers::start(1);
    schedulers.join_converted_worker(101, &DeletionLog::default());
    assert_eq!(schedulers.count_verified_workers(), 0);
    schedulers.services[0].confirm_roster();
    schedulers.run_ticks();
    assert_eq!(schedulers.count_verified_workers(), 1);
    assert_eq!(schedulers.services[0].get_status().roster, ["101", "102"]);
}
