//! Directories of release 0.2.0 lose no deletion, and serve no deleted block.

use kvfleet_protocol::{DeletionLog, LogBatch};

use super::*;

impl Schedulers {
    /// Connects a worker whose directory has `log`, and a roster of workers 101 and 102.
    fn join_converted_worker(&mut self, worker: usize, log: &DeletionLog) {
        let state = FollowerState {
            bounds: log.get_bounds().clone(),
            worker: Some(WorkerLogState {
                directory: DataDirectory::Open(WorkerId(worker as u64)),
                released_roster: vec![("101".into(), 0), ("102".into(), 0)],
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

    assert!(!schedulers.services[0].confirm_roster());
    schedulers.send_message(102, 0, DeletionMessage::Records(batch));
    schedulers.run_ticks();
    assert_eq!(
        schedulers.services[0].get_status().unconverted_workers,
        ["101", "102"]
    );
    schedulers.services[0].confirm_roster();
    schedulers.run_ticks();
    assert_eq!(schedulers.count_verified_workers(), 2);
    assert_eq!(schedulers.services[0].get_status().totals.accepted_count, 1);
}

#[test]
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
