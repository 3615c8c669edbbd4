//! Stale DNS records and lost connections between schedulers.

use super::*;

#[test]
fn a_shorter_list_removes_a_member_and_a_duplicate_address_does_not() {
    let mut schedulers = Schedulers::start_confirmed(3);
    schedulers.disconnect_scheduler(2);
    for address_count in [3, 2] {
        for service in &mut schedulers.services[..2] {
            service.set_scheduler_count(2);
            service.set_address_count(address_count);
        }
        (0..3).for_each(|_| schedulers.run_ticks());
        let members = schedulers.services[0].get_status().members;
        assert_eq!(members.len(), address_count, "{members:?}");
    }
}

#[test]
fn a_scheduler_that_lists_a_member_twice_accepts_deletions_after_a_restart() {
    let mut schedulers = Schedulers::start_confirmed(2);
    schedulers.restart_scheduler(1, schedulers.disks[1].clone());
    schedulers.services[1].set_address_count(3);
    schedulers.connect_pair(0, 1);
    schedulers.run_ticks();
    assert_eq!(schedulers.services[1].get_status().obstacle, None);
}

#[test]
fn a_scheduler_that_stops_while_isolated_counts_again_while_another_is_down() {
    for (dead_peer, running_peer) in [(0, 2), (2, 0)] {
        let mut schedulers = Schedulers::start_confirmed(3);
        schedulers.disconnect_scheduler(dead_peer);
        schedulers.disconnect_scheduler(running_peer);
        let disk = schedulers.stop_scheduler(1);
        assert!(schedulers.restart_with_peers(disk.clone(), &[running_peer]));
        let is_snapshot_accepted = schedulers.restart_with_peers(disk, &[running_peer]);
        assert!(!is_snapshot_accepted);
    }
}

#[test]
fn the_joins_during_one_round_share_their_messages_to_the_other_schedulers() {
    let mut schedulers = Schedulers::start_confirmed(3);
    for worker in WORKER..WORKER + 200 {
        schedulers.connect_peer(0, worker, Role::Decode);
        let state = FollowerState {
            worker: Some(WorkerLogState {
                directory: DataDirectory::Open(WorkerId(worker as _)),
                ..Default::default()
            }),
            ..Default::default()
        };
        schedulers.send_message(worker, 0, DeletionMessage::State(state));
    }
    // The start of the round, and the first change after it.
    assert!(schedulers.messages[&(0, 1)].len() <= 2);
    schedulers.deliver_messages(|_, _| true);
    for service in &schedulers.services {
        assert_eq!(service.get_status().roster.len(), 200);
    }
}
