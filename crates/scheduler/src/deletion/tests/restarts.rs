//! Which disks count as current after a restart.

use super::*;

impl Schedulers {
    /// Returns the disk of a scheduler after SIGTERM.
    pub(super) fn stop_scheduler(&mut self, node: usize) -> SavedLog<SchedulerMetadata> {
        let write = self.services[node].take_final_write().unwrap();
        self.disks[node].apply_write(&write);
        self.disconnect_scheduler(node);
        self.disks[node].clone()
    }

    /// Restarts scheduler 1, lets it reach only `peers`, and returns whether it accepts deletions.
    pub(super) fn restart_with_peers(
        &mut self,
        disk: SavedLog<SchedulerMetadata>,
        peers: &[usize],
    ) -> bool {
        self.disconnect_scheduler(1);
        (self.messages).retain(|&(sender, receiver), _| sender != 1 && receiver != 1);
        self.restart_scheduler(1, disk);
        peers.iter().for_each(|&peer| self.connect_pair(1, peer));
        self.run_ticks();
        self.services[1].get_status().obstacle.is_none()
    }

    /// Returns three schedulers, of which the last is cut off.
    fn start_without_third() -> Self {
        let mut schedulers = Self::start_confirmed(3);
        schedulers.disconnect_scheduler(2);
        schedulers
    }
}

#[test]
fn a_stopped_scheduler_counts_again_while_another_is_down_and_a_crashed_one_does_not() {
    let mut schedulers = Schedulers::start_without_third();
    for _ in 0..2 {
        let disk = schedulers.stop_scheduler(1);
        assert!(schedulers.restart_with_peers(disk, &[0]));
        assert_eq!(schedulers.request_deletion().unconfirmed_schedulers, ["2"]);
    }
    assert!(!schedulers.restart_with_peers(schedulers.disks[1].clone(), &[0]));
}

#[test]
fn a_snapshot_of_an_earlier_stop_does_not_count() {
    // Scheduler 2 has met no process since that stop, and lacks the deletion.
    for peer in [0, 2] {
        let mut schedulers = Schedulers::start_without_third();
        let snapshot = schedulers.stop_scheduler(1);
        assert!(schedulers.restart_with_peers(snapshot.clone(), &[0]));
        schedulers.request_deletion();
        schedulers.stop_scheduler(1);
        assert!(!schedulers.restart_with_peers(snapshot, &[peer]), "{peer}");
    }
}

#[test]
fn an_empty_disk_counts_as_lost_after_a_second_restart() {
    let mut schedulers = Schedulers::start_without_third();
    schedulers.restart_with_peers(SavedLog::default(), &[0]);
    assert!(schedulers.disks[1].metadata.has_cluster());
    schedulers.restart_with_peers(schedulers.disks[1].clone(), &[0]);
    schedulers.restart_scheduler(2, SavedLog::default());
    (0..2).for_each(|peer| schedulers.connect_pair(2, peer));
    schedulers.run_ticks();
    assert!(schedulers.request_deletion().is_roster_unconfirmed);
}

#[test]
fn a_new_log_reaches_a_peer_only_after_its_creator_has_saved_it() {
    let mut schedulers = Schedulers::start(2);
    (0..2).for_each(|node| schedulers.restart_scheduler(node, SavedLog::default()));
    schedulers.connect_ranked_peer(0, 1, Role::Scheduler, None);
    schedulers.connect_peer(1, 0, Role::Scheduler);
    schedulers.deliver_messages(|_, _| true);
    let creator = &mut schedulers.services[0];
    creator.set_scheduler_count(1);
    creator.handle_tick(Timestamp::ZERO);
    assert!(creator.poll_write().unwrap().get_metadata().has_cluster());
    schedulers.run_ticks();
    assert!(!schedulers.disks[1].metadata.has_cluster());

    schedulers.services[0].finish_write(Timestamp::ZERO);
    schedulers.run_ticks();
    assert!(schedulers.disks[1].metadata.has_cluster());
}

#[test]
fn a_majority_that_restarts_at_once_needs_a_confirmation_and_a_rolling_restart_does_not() {
    for (count, batch_size, is_unconfirmed) in [
        (1, 1, true),
        (2, 1, false),
        (3, 1, false),
        (3, 2, true),
        (3, 3, true),
        (5, 2, false),
        (5, 3, true),
    ] {
        let mut schedulers = Schedulers::start_confirmed(count);
        for nodes in Vec::from_iter(0..count).chunks(batch_size) {
            for &node in nodes {
                schedulers.restart_scheduler(node, schedulers.disks[node].clone());
            }
            for &node in nodes {
                let peers = (0..count).filter(|&peer| peer < nodes[0] || peer > node);
                peers.for_each(|peer| schedulers.connect_pair(node, peer));
            }
            schedulers.run_ticks();
        }
        let has_majority_restarted = schedulers.services[0].get_status().has_majority_restarted;
        assert_eq!(
            [
                has_majority_restarted,
                schedulers.request_deletion().is_roster_unconfirmed
            ],
            [is_unconfirmed; 2],
            "{batch_size} of {count}"
        );
        schedulers.services[count - 1].confirm_roster();
        schedulers.run_ticks();
        assert!(schedulers.request_deletion().is_complete());
    }
}

#[test]
fn a_moved_scheduler_witnesses_only_the_stops_after_its_same_name_peer_has_left() {
    for has_left_first in [false, true] {
        let mut schedulers = Schedulers::start_confirmed(3);
        let same_name_peer = super::roster::create_same_name_peer(0, Role::Scheduler);
        schedulers.services[0]
            .replica
            .add_peer(&same_name_peer, false);
        if has_left_first {
            schedulers.apply_event(0, NetworkEvent::Disconnected(same_name_peer.id));
        }
        schedulers.disconnect_scheduler(2);
        schedulers.services[1].start_final_round(Timestamp::ZERO);
        schedulers.run_ticks();
        let disk = schedulers.stop_scheduler(1);
        schedulers.apply_event(0, NetworkEvent::Disconnected(same_name_peer.id));
        assert_eq!(schedulers.restart_with_peers(disk, &[0]), has_left_first);
    }
}
