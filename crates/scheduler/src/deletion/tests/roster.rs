//! An incomplete roster never passes for a complete one, and a complete one blocks no deletion.

use kvfleet_protocol::{Confirmations, ReplicaSync};

use super::*;

impl Schedulers {
    pub(super) fn start_confirmed(count: usize) -> Self {
        let mut schedulers = Self::start(count);
        schedulers.services[0].confirm_roster();
        schedulers.run_ticks();
        assert!(!schedulers.services[0].get_status().is_roster_unconfirmed);
        schedulers
    }

    fn run_tick(&mut self, node: usize) {
        self.services[node].handle_tick(Timestamp::ZERO);
        self.flush_outputs(node);
    }

    pub(super) fn run_ticks(&mut self) {
        for node in 0..self.services.len() {
            self.run_tick(node);
            self.deliver_messages(|_, _| true);
        }
    }

    /// Removes and returns the deletion messages of a scheduler to a follower.
    pub(super) fn take_messages(&mut self, node: usize, follower: usize) -> Vec<DeletionMessage> {
        let messages = self.messages.remove(&(node, follower)).unwrap_or_default();
        Vec::from_iter(messages.into_iter().map(|message| match message {
            Message::Deletion(message) => *message,
            message => panic!("{message:?}"),
        }))
    }

    /// Connects a new process of `WORKER` to `nodes`, and returns its state after the verifications.
    fn join_worker(&mut self, nodes: &[usize], directory: DataDirectory) -> FollowerState {
        let mut state = FollowerState {
            requests_batch: true,
            ..Default::default()
        };
        state.worker.get_or_insert_default().directory = directory;
        self.verify_worker(nodes, state)
    }

    /// Connects `WORKER` with `state` to `nodes`, and returns its state after the verifications.
    fn verify_worker(&mut self, nodes: &[usize], mut state: FollowerState) -> FollowerState {
        for &node in nodes {
            self.connect_peer(node, WORKER, Role::Decode);
            loop {
                self.send_message(WORKER, node, DeletionMessage::State(state.clone()));
                self.deliver_messages(|left, right| {
                    nodes.contains(&left) && nodes.contains(&right)
                });
                let Some(DeletionMessage::Records(batch)) = self.take_messages(node, WORKER).pop()
                else {
                    break;
                };
                state.cluster = state.cluster.or(batch.cluster);
                state.roster_version.merge(&batch.roster_version);
                let generation = &mut state.worker.as_mut().unwrap().verified_generation;
                *generation = batch.verified_generation.max(*generation);
            }
        }
        assert!(state.worker.as_ref().unwrap().verified_generation.is_some());
        state
    }

    fn announce_decommission(&mut self, nodes: &[usize], mut state: FollowerState) {
        state.worker.as_mut().unwrap().is_decommissioned = true;
        for &node in nodes {
            self.send_message(WORKER, node, DeletionMessage::State(state.clone()));
        }
        self.run_ticks();
    }

    pub(super) fn request_confirmations(&mut self, request: DeletionRequest) -> Confirmations {
        self.send_request(request);
        self.take_confirmations()
    }

    pub(super) fn send_request(&mut self, request: DeletionRequest) {
        self.send_message(GATEWAY, 0, DeletionMessage::Request(1, request));
        self.deliver_messages(|_, _| true);
    }

    /// Returns the answer of scheduler 0 to a gateway that has every record.
    pub(super) fn take_confirmations(&mut self) -> Confirmations {
        let storage = &self.services[0].replica.storage;
        let state = FollowerState {
            cluster: storage.get_state().get_cluster_id(),
            bounds: storage.get_log().get_bounds().clone(),
            ..Default::default()
        };
        self.send_message(GATEWAY, 0, DeletionMessage::State(state));
        self.run_tick(0);
        match self.take_messages(0, GATEWAY).pop() {
            Some(DeletionMessage::Reply(_, DeletionReply::Accepted(confirmations))) => {
                confirmations
            }
            message => panic!("no confirmations: {message:?}"),
        }
    }

    pub(super) fn request_deletion(&mut self) -> Confirmations {
        self.request_confirmations(DeletionRequest::Delete(CacheScope::default()))
    }

    pub(super) fn disconnect_scheduler(&mut self, node: usize) {
        for peer in (0..self.services.len()).filter(|&peer| peer != node) {
            self.apply_event(peer, NetworkEvent::Disconnected(to_node_id(node)));
        }
    }
}

const DIRECTORY: DataDirectory = DataDirectory::Open(WorkerId(1));
const SAME_NAME_PEER: usize = 200;

pub(super) fn create_same_name_peer(node: usize, role: Role) -> NodeInfo {
    NodeInfo {
        id: to_node_id(SAME_NAME_PEER),
        role,
        name: node.to_string(),
        incarnation: 0,
        location: Default::default(),
        deployment: Default::default(),
    }
}

#[test]
fn a_new_log_completes_no_deletion_before_its_roster_is_confirmed() {
    assert!(
        Schedulers::start(3)
            .request_deletion()
            .is_roster_unconfirmed
    );
    assert!(
        Schedulers::start_confirmed(3)
            .request_deletion()
            .is_complete()
    );
}

#[test]
fn the_silent_connection_of_a_decommissioned_process_does_not_hide_a_later_join() {
    let mut schedulers = Schedulers::start_confirmed(3);
    let state = schedulers.join_worker(&[0, 1, 2], DIRECTORY);
    schedulers.announce_decommission(&[0, 1, 2], state);
    assert!(schedulers.request_deletion().is_complete());

    schedulers.join_worker(&[1, 2], DIRECTORY);
    schedulers.run_ticks();
    assert_eq!(
        schedulers.request_deletion().unconfirmed_workers,
        [WORKER.to_string()]
    );
}

#[test]
fn only_a_new_state_restores_the_entry_of_a_worker_that_has_left() {
    let mut schedulers = Schedulers::start_confirmed(3);
    let state = schedulers.join_worker(&[0, 1, 2], DataDirectory::Absent);
    // Scheduler 0 has another process with the same name and generation.
    schedulers.incarnations.insert(WORKER, 1);
    schedulers.verify_worker(&[0], state.clone());
    schedulers.run_ticks();
    schedulers.take_messages(0, WORKER);
    schedulers.send_message(WORKER, 0, DeletionMessage::State(state.clone()));
    schedulers.announce_decommission(&[1, 2], state.clone());
    schedulers.run_ticks();
    assert_eq!(schedulers.services[1].get_status().roster, [""; 0]);
    assert_eq!(schedulers.take_messages(0, WORKER).len(), 1);
    assert!(schedulers.request_deletion().is_complete());

    for node in 1..3 {
        schedulers.apply_event(node, NetworkEvent::Disconnected(to_node_id(WORKER)));
    }
    schedulers.send_message(WORKER, 0, DeletionMessage::State(state));
    schedulers.run_ticks();
    assert_eq!(
        schedulers.services[1].get_status().roster,
        [WORKER.to_string()]
    );
}

#[test]
fn an_idle_decommissioned_worker_without_a_directory_does_not_remove_its_replacement() {
    let mut schedulers = Schedulers::start_confirmed(3);
    let mut state = schedulers.join_worker(&[0, 1, 2], DataDirectory::Absent);
    schedulers.announce_decommission(&[0, 1, 2], state.clone());
    assert!(schedulers.request_deletion().is_complete());

    schedulers.incarnations.insert(WORKER, 1);
    schedulers.join_worker(&[1, 2], DataDirectory::Absent);
    for node in 0..3 {
        schedulers.apply_event(node, NetworkEvent::Disconnected(to_node_id(WORKER)));
    }
    schedulers.incarnations.remove(&WORKER);
    state.worker.as_mut().unwrap().is_decommissioned = true;
    schedulers.verify_worker(&[0, 1, 2], state);
    schedulers.run_ticks();
    assert_eq!(
        schedulers.services[1].get_status().roster,
        [WORKER.to_string()]
    );
}

#[test]
fn empty_disks_on_a_majority_are_a_loss_although_no_follower_knew_the_log() {
    for (count, lost_count, is_loss) in [
        (2, 1, false),
        (3, 1, false),
        (3, 2, true),
        (5, 2, false),
        (5, 3, true),
    ] {
        let mut schedulers = Schedulers::start_confirmed(count);
        (0..lost_count).for_each(|node| schedulers.restart_scheduler(node, SavedLog::default()));
        for node in 0..lost_count {
            (node + 1..count).for_each(|peer| schedulers.connect_pair(node, peer));
        }
        schedulers.run_ticks();
        assert_eq!(
            schedulers.request_deletion().is_roster_unconfirmed,
            is_loss,
            "{lost_count} of {count}"
        );
    }
}

#[test]
fn a_delayed_second_connection_does_not_count_as_an_empty_disk() {
    let mut schedulers = Schedulers::start_confirmed(3);
    schedulers.restart_scheduler(0, SavedLog::default());
    let info = create_same_name_peer(1, Role::Scheduler);
    schedulers.services[0].replica.add_peer(&info, false);
    let mut sync = ReplicaSync::default();
    sync.progress.get_or_insert_default().is_recovered = false;
    schedulers.send_message(SAME_NAME_PEER, 0, DeletionMessage::Sync(sync));
    (1..3).for_each(|peer| schedulers.connect_pair(0, peer));
    schedulers.run_ticks();
    assert!(schedulers.request_deletion().is_complete());
}

#[test]
fn the_status_lists_a_stopped_scheduler_only_if_it_lacks_a_deletion() {
    let mut schedulers = Schedulers::start_confirmed(3);
    let request = DeletionRequest::Delete(CacheScope::default());
    schedulers.send_message(GATEWAY, 2, DeletionMessage::Request(1, request));
    schedulers.run_ticks();
    schedulers.disconnect_scheduler(2);
    assert!(
        schedulers
            .request_confirmations(DeletionRequest::GetStatus(Default::default()))
            .is_complete()
    );

    for request in [request, DeletionRequest::GetStatus(Default::default())] {
        assert_eq!(
            schedulers
                .request_confirmations(request)
                .unconfirmed_schedulers,
            ["2"]
        );
    }
}

#[test]
fn a_scheduler_that_lists_only_itself_does_not_remove_the_other_members() {
    let mut schedulers = Schedulers::start_confirmed(3);
    schedulers.services[0].set_scheduler_count(1);
    for peer in 1..3 {
        schedulers.connect_ranked_peer(0, peer, Role::Scheduler, None);
        schedulers.connect_peer(peer, 0, Role::Scheduler);
    }
    (0..5).for_each(|_| schedulers.run_ticks());
    assert_eq!(schedulers.services[1].get_status().members, ["0", "1", "2"]);
    assert!(schedulers.request_deletion().is_complete());
}

#[test]
fn two_running_workers_with_one_name_and_without_directories_have_an_entry_each() {
    for (is_running, expected_count) in [(false, 1), (true, 2)] {
        let mut schedulers = Schedulers::start_confirmed(1);
        let state = schedulers.join_worker(&[0], DataDirectory::Absent);
        let same_name_peer = create_same_name_peer(WORKER, Role::Decode);
        schedulers.services[0]
            .followers
            .add_follower(&same_name_peer);
        schedulers.send_log_state(SAME_NAME_PEER, 0, WorkerLogState::default());
        assert_eq!(schedulers.take_messages(0, WORKER).len(), 1);
        if is_running {
            schedulers.send_message(WORKER, 0, DeletionMessage::State(state));
        }
        schedulers.apply_event(0, NetworkEvent::Disconnected(to_node_id(WORKER)));
        schedulers.run_ticks();
        assert_eq!(
            schedulers.services[0].get_status().roster.len(),
            expected_count
        );
    }
}

#[test]
fn the_status_names_connected_members_that_do_not_save_the_log() {
    for (saving_count, expected_names) in [(3, &[][..]), (2, &["2"]), (1, &["1", "2"])] {
        let mut schedulers = Schedulers::start_confirmed(3);
        let request = DeletionRequest::Delete(CacheScope::default());
        schedulers.send_message(GATEWAY, 0, DeletionMessage::Request(1, request));
        for second in 1..6 {
            schedulers.services[0].handle_tick(Timestamp::ZERO + Duration::from_secs(second));
            schedulers.flush_outputs(0);
            schedulers.deliver_messages(|left, right| left.max(right) < saving_count);
        }
        let status = schedulers.services[0].get_status();
        assert_eq!(status.obstacle.is_some(), saving_count == 1);
        assert_eq!(status.unresponsive_members, expected_names);
    }
}

#[test]
fn the_log_of_release_0_3_0_keeps_its_pending_deletion_and_its_roster() {
    let directory = tempfile::TempDir::new().unwrap();
    let path = directory.path().join("kvfleet-v3.log");
    std::fs::write(path, include_bytes!("kvfleet-v3.log.fixture")).unwrap();
    let mut schedulers = Schedulers::start(1);
    schedulers.restart_scheduler(0, LogDirectory::open(directory.path()).unwrap().1);
    let status = schedulers.services[0].get_status();
    assert_eq!(status.roster, ["decode-0", "prefill-0"]);
    // Neither worker has erased the pool values that the deletion covers.
    assert_eq!(status.unconfirmed_workers, status.roster);
    assert_eq!(status.totals.retained_count, 1);
}

#[test]
fn a_count_from_a_scheduler_of_release_0_3_0_confirms_no_deletion_of_a_salt() {
    for is_expected in [false, true] {
        let mut schedulers = Schedulers::start_confirmed(1);
        let storage = &mut schedulers.services[0].replica.storage;
        storage.append_record(CacheScope {
            salt: 1,
            ..CacheScope::default()
        });
        let entry = kvfleet_protocol::RosterEntry {
            confirmed_count: 1,
            is_count_limited: is_expected,
            ..kvfleet_protocol::RosterEntry::new("absent".into(), 0)
        };
        storage.merge_roster_entry(WorkerId(1), entry);
        schedulers.run_ticks();
        let confirmations =
            schedulers.request_confirmations(DeletionRequest::GetStatus(Default::default()));
        assert_eq!(confirmations.is_complete(), is_expected);
        let status = schedulers.services[0].get_status();
        assert_eq!(status.unconfirmed_workers.is_empty(), is_expected);
        assert_eq!(status.totals.pending_count, u64::from(!is_expected));
    }
}

#[test]
fn a_lost_record_is_pulled_from_a_verified_worker_and_a_gateway_without_a_roster_version() {
    for follower in [WORKER, GATEWAY] {
        let mut schedulers = Schedulers::start_confirmed(1);
        let mut state = schedulers.join_worker(&[0], DIRECTORY);
        state.bounds.end.raise_index(7, 1);
        if follower == GATEWAY {
            (state.worker, state.roster_version) = Default::default();
            schedulers.connect_peer(0, GATEWAY, Role::Gateway);
        }
        schedulers.send_message(follower, 0, DeletionMessage::State(state));
        for second in 1..3 {
            schedulers.services[0].handle_tick(Timestamp::ZERO + Duration::from_secs(second));
            schedulers.flush_outputs(0);
        }
        let mut messages = schedulers.take_messages(0, follower).into_iter();
        assert!(
            messages.any(|message| matches!(message, DeletionMessage::Pull(_))),
            "{follower}"
        );
        assert!(schedulers.services[0].get_status().is_roster_unconfirmed);
    }
}

fn assert_removal_survives_delayed_state(directory: DataDirectory) {
    let mut schedulers = Schedulers::start_confirmed(3);
    let state = schedulers.join_worker(&[0, 1, 2], directory);
    schedulers.announce_decommission(&[1, 2], state.clone());
    schedulers.run_ticks();
    schedulers.send_message(WORKER, 0, DeletionMessage::State(state));
    for node in 0..3 {
        schedulers.apply_event(node, NetworkEvent::Disconnected(to_node_id(WORKER)));
    }
    schedulers.run_ticks();
    assert!(
        schedulers.request_deletion().is_complete(),
        "a stopped worker is on the roster"
    );
}

#[test]
fn a_delayed_state_does_not_restore_the_entry_of_a_decommissioned_directory() {
    assert_removal_survives_delayed_state(DIRECTORY);
}

#[test]
fn a_delayed_state_does_not_restore_the_entry_of_a_stopped_worker_without_a_directory() {
    assert_removal_survives_delayed_state(DataDirectory::Absent);
}

#[test]
fn a_lost_drive_without_an_entry_keeps_deletions_pending_until_it_is_declared_absent() {
    for is_confirmed in [false, true] {
        let mut schedulers = match is_confirmed {
            true => Schedulers::start_confirmed(3),
            false => Schedulers::start(3),
        };
        let mut state = schedulers.join_worker(&[0, 1, 2], DIRECTORY);
        state.worker.as_mut().unwrap().lost_directory_count = 1;
        let mut state = schedulers.verify_worker(&[0, 1, 2], state);
        let mut request_deletion = |schedulers: &mut Schedulers| {
            schedulers.services[0].confirm_roster();
            schedulers.send_request(DeletionRequest::Delete(CacheScope::default()));
            state.bounds = (schedulers.services[0]
                .replica
                .storage
                .get_log()
                .get_bounds())
            .clone();
            state.worker.as_mut().unwrap().confirmed_version = state.bounds.end.clone();
            schedulers.send_message(WORKER, 0, DeletionMessage::State(state.clone()));
            schedulers.take_confirmations()
        };
        let confirmations = request_deletion(&mut schedulers);
        assert_eq!(confirmations.unconfirmed_workers, [WORKER.to_string()]);
        assert_eq!(confirmations.is_roster_unconfirmed, !is_confirmed);
        schedulers.services[0].forget_worker(&WORKER.to_string());
        assert!(request_deletion(&mut schedulers).is_complete());
    }
}

#[test]
fn the_entry_of_an_erased_drive_does_not_stand_for_another_lost_drive() {
    let mut schedulers = Schedulers::start(3);
    let mut state = schedulers.join_worker(&[0, 1, 2], DIRECTORY);
    let name = WORKER.to_string();
    // The first drive has no known id. The second was open, and joined after the backup.
    for lost_id in [None, Some(kvfleet_protocol::WorkerId(77))] {
        let worker = state.worker.as_mut().unwrap();
        worker.lost_directory_count = 1;
        worker.lost_starts =
            Vec::from_iter(lost_id.map(|id| kvfleet_protocol::DirectoryStart { id, revision: 0 }));
        schedulers.send_message(WORKER, 0, DeletionMessage::State(state.clone()));
        let service = &mut schedulers.services[0];
        assert_eq!(service.get_status().unlisted_drive_workers, [name.as_str()]);
        service.forget_worker(&name);
        assert!(service.get_status().unlisted_drive_workers.is_empty());
    }
}

#[test]
fn a_declaration_covers_a_drive_without_an_id_only_until_the_schedulers_may_be_restored() {
    let (mut schedulers, name) = (Schedulers::start_confirmed(3), WORKER.to_string());
    let mut state = schedulers.join_worker(&[0, 1, 2], DIRECTORY);
    let worker = state.worker.as_mut().unwrap();
    worker.lost_directory_count = 1;
    worker.lost_starts = vec![kvfleet_protocol::DirectoryStart {
        id: WorkerId(77),
        revision: 0,
    }];
    let mut state = schedulers.verify_worker(&[0, 1, 2], state);
    schedulers.services[0].forget_worker(&name);
    schedulers.run_ticks();

    // The worker restarts and cannot open that drive, and a minority of the schedulers restarts.
    state.worker.as_mut().unwrap().lost_starts.clear();
    schedulers.restart_scheduler(0, schedulers.disks[0].clone());
    (1..3).for_each(|peer| schedulers.connect_pair(0, peer));
    schedulers.run_ticks();
    let state = schedulers.verify_worker(&[0, 1, 2], state);
    assert_eq!(schedulers.services[0].get_status().absent_workers, [""; 0]);

    // These disks may be backups from before another drive joined at the same path.
    for node in 0..3 {
        schedulers.restart_scheduler(node, schedulers.disks[node].clone());
    }
    (0..3).for_each(|node| schedulers.connect_pair(node, (node + 1) % 3));
    schedulers.run_ticks();
    schedulers.verify_worker(&[0, 1, 2], state);
    for expected_names in [&[name.as_str()][..], &[]] {
        schedulers.services[0].confirm_roster();
        schedulers.run_ticks();
        let status = schedulers.services[0].get_status();
        assert_eq!(status.absent_workers, expected_names);
        assert_eq!(status.is_roster_unconfirmed, !expected_names.is_empty());
        schedulers.services[0].forget_worker(&name);
    }
}

#[test]
fn a_minority_of_drives_from_another_log_makes_the_roster_unconfirmed() {
    let mut schedulers = Schedulers::start_confirmed(3);
    let mut state = schedulers.join_worker(&[0, 1, 2], DIRECTORY);
    state.worker.as_mut().unwrap().outvoted_clusters = vec![kvfleet_protocol::ClusterId(77)];
    schedulers.verify_worker(&[0, 1], state);
    assert!(schedulers.services[0].get_status().is_roster_unconfirmed);
}
