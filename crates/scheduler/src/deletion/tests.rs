//! Orders of messages that are too rare for the simulator's seeds.

mod clones;
mod connections;
mod conversion;
mod epochs;
mod reconnections;
mod restarts;
mod roster;

use std::collections::BTreeMap;

use kvfleet_protocol::{
    CacheScope, DataDirectory, FollowerState, NodeInfo, WorkerId, WorkerLogState,
};

use super::*;

const GATEWAY: usize = 100;
const WORKER: usize = 101;

fn to_node_id(node: usize) -> NodeId {
    (0, 0, node as u16).into()
}

/// Schedulers whose messages to each other wait until a test delivers them.
struct Schedulers {
    services: Vec<DeletionService>,
    disks: Vec<SavedLog<SchedulerMetadata>>,
    /// By sender and receiver.
    messages: BTreeMap<(usize, usize), Vec<Message>>,
    incarnations: BTreeMap<usize, u64>,
    next_issuer: u64,
}

impl Schedulers {
    fn start(count: usize) -> Self {
        let create_service = |_| DeletionService::new(&Config::default(), 0, Timestamp::ZERO, None);
        let mut schedulers = Self {
            services: (0..count).map(create_service).collect(),
            disks: vec![SavedLog::default(); count],
            messages: BTreeMap::new(),
            incarnations: BTreeMap::new(),
            next_issuer: 0,
        };
        for node in 0..count {
            schedulers.restart_scheduler(node, SavedLog::default());
            (0..node).for_each(|peer| schedulers.connect_pair(node, peer));
        }
        schedulers.deliver_messages(|_, _| true);
        schedulers
    }

    fn restart_scheduler(&mut self, node: usize, saved: SavedLog<SchedulerMetadata>) {
        self.next_issuer += 1;
        self.incarnations.insert(node, self.next_issuer);
        self.disks[node] = saved.clone();
        let log = DurableLog {
            name: node.to_string(),
            incarnation: self.next_issuer,
            saved,
        };
        let mut service = DeletionService::new(
            &Config::default(),
            self.next_issuer,
            Timestamp::ZERO,
            Some(log),
        );
        service.set_scheduler_count(self.services.len());
        self.services[node] = service;
        self.connect_peer(node, node, Role::Scheduler);
        self.connect_peer(node, GATEWAY, Role::Gateway);
        let state = FollowerState::default();
        self.send_message(GATEWAY, node, DeletionMessage::State(state));
    }

    fn connect_peer(&mut self, node: usize, peer: usize, role: Role) {
        self.connect_ranked_peer(node, peer, role, Some(0));
    }

    fn connect_ranked_peer(&mut self, node: usize, peer: usize, role: Role, rank: Option<u32>) {
        let info = NodeInfo {
            id: to_node_id(peer),
            role,
            name: peer.to_string(),
            incarnation: self.incarnations.get(&peer).copied().unwrap_or(0),
            location: Default::default(),
            deployment: Default::default(),
        };
        self.apply_event(node, NetworkEvent::Disconnected(info.id));
        self.messages.remove(&(node, peer));
        let (peer, scheduler_rank) = (Box::new(info), rank);
        self.apply_event(
            node,
            NetworkEvent::Connected {
                peer,
                scheduler_rank,
            },
        );
    }

    fn connect_pair(&mut self, left: usize, right: usize) {
        self.connect_peer(left, right, Role::Scheduler);
        self.connect_peer(right, left, Role::Scheduler);
    }

    fn apply_event(&mut self, node: usize, event: NetworkEvent) {
        self.services[node].handle_event(Timestamp::ZERO, &event);
        self.flush_outputs(node);
    }

    fn flush_outputs(&mut self, node: usize) {
        let service = &mut self.services[node];
        while let Some(write) = service.poll_write() {
            self.disks[node].apply_write(&write);
            service.finish_write(Timestamp::ZERO);
        }
        while let Some(command) = service.poll_command() {
            match command {
                NetworkCommand::Send(receiver, message) => {
                    let link = (node, receiver.to_address().port().into());
                    self.messages.entry(link).or_default().push(message);
                }
                command => panic!("{command:?}"),
            }
        }
    }

    fn send_message(&mut self, sender: usize, node: usize, message: DeletionMessage) {
        let message = Message::Deletion(Box::new(message));
        self.apply_event(node, NetworkEvent::Received(to_node_id(sender), message));
    }

    /// Delivers in both directions between the pairs that `is_open` accepts, until none is left.
    fn deliver_messages(&mut self, is_open: impl Fn(usize, usize) -> bool) {
        let is_deliverable = |&(sender, receiver): &(usize, usize)| {
            receiver < GATEWAY && (is_open(sender, receiver) || is_open(receiver, sender))
        };
        while let Some(link) = self.messages.keys().copied().find(is_deliverable) {
            for message in self.messages.remove(&link).unwrap() {
                self.apply_event(link.1, NetworkEvent::Received(to_node_id(link.0), message));
            }
        }
    }

    fn send_worker_state(&mut self, node: usize, decommissioned_generation: Option<u32>) {
        let state = WorkerLogState {
            directory: DataDirectory::Open(WorkerId(1)),
            verified_generation: decommissioned_generation,
            is_decommissioned: decommissioned_generation.is_some(),
            ..Default::default()
        };
        self.send_log_state(WORKER, node, state);
    }

    fn send_log_state(&mut self, worker: usize, node: usize, state: WorkerLogState) {
        let state = FollowerState {
            worker: Some(state),
            ..Default::default()
        };
        self.send_message(worker, node, DeletionMessage::State(state));
        self.deliver_messages(|_, _| true);
    }
}

#[test]
fn answers_from_before_a_second_lost_disk_do_not_complete_a_recovery() {
    let mut schedulers = Schedulers::start(5);
    let request = DeletionRequest::Delete(CacheScope::default());
    schedulers.send_message(GATEWAY, 0, DeletionMessage::Request(1, request));
    schedulers.deliver_messages(|node, peer| (node, peer) == (0, 1));
    schedulers.restart_scheduler(1, SavedLog::default());
    (2..5).for_each(|peer| schedulers.connect_pair(1, peer));
    schedulers.deliver_messages(|node, peer| node == 1 && peer != 0);

    // Scheduler 0 still counts the answer of 1, so after its own loss only 2 has the record.
    schedulers.deliver_messages(|node, peer| (node, peer) == (0, 2));
    assert_eq!(schedulers.services[0].get_status().totals.accepted_count, 1);
    schedulers.restart_scheduler(0, SavedLog::default());
    schedulers.connect_pair(0, 1);
    schedulers.deliver_messages(|node, peer| node == 1 && peer != 2);
    assert!(schedulers.services[1].get_status().obstacle.is_some());

    schedulers.deliver_messages(|node, _| node == 1);
    let status = schedulers.services[1].get_status();
    assert_eq!((status.obstacle, status.totals.retained_count), (None, 1));
}

#[test]
fn a_delayed_decommission_does_not_remove_a_worker_that_has_joined_again() {
    let mut schedulers = Schedulers::start(3);
    schedulers.connect_peer(0, WORKER, Role::Decode);
    schedulers.send_worker_state(0, None);
    let roster = &schedulers.services[0].replica.storage.get_state().roster;
    let first_generation = roster[&WorkerId(1)].generation;

    schedulers.connect_peer(1, WORKER, Role::Decode);
    schedulers.send_worker_state(1, None);
    schedulers.apply_event(1, NetworkEvent::Disconnected(to_node_id(WORKER)));
    schedulers.send_worker_state(0, Some(first_generation));
    for service in &schedulers.services {
        assert_eq!(service.get_status().roster, [WORKER.to_string()]);
    }
}

#[test]
fn a_worker_leaves_the_roster_although_schedulers_learn_that_from_each_other_first() {
    let mut schedulers = Schedulers::start(3);
    let mut state = WorkerLogState::default();
    for node in 0..3 {
        schedulers.connect_peer(node, WORKER, Role::Decode);
        schedulers.send_log_state(WORKER, node, state.clone());
        let roster = &schedulers.services[0].replica.storage.get_state().roster;
        let entry = &roster[&WorkerId::from_name(&WORKER.to_string())];
        state.verified_generation = Some(entry.generation);
    }
    state.is_decommissioned = true;
    for node in 0..3 {
        schedulers.services[node].handle_tick(Timestamp::ZERO);
        schedulers.send_log_state(WORKER, node, state.clone());
    }
    for service in &schedulers.services {
        assert_eq!(service.get_status().roster, [""; 0]);
    }
}

#[test]
fn an_empty_directory_does_not_replace_one_of_the_previous_release() {
    for (directory, is_converted, expected_roster) in [
        (
            DataDirectory::Open(WorkerId(2)),
            false,
            &["101", "102", "102"][..],
        ),
        (DataDirectory::Open(WorkerId(2)), true, &["101", "102"]),
        (DataDirectory::Absent, false, &["101", "102"]),
    ] {
        let first_state = WorkerLogState {
            directory: DataDirectory::Open(WorkerId(1)),
            released_roster: vec![("101".into(), 0), ("102".into(), 2)],
            is_converted: true,
            ..Default::default()
        };
        let second_state = WorkerLogState {
            directory,
            is_converted,
            ..Default::default()
        };
        let mut workers = [(101, first_state), (102, second_state)];
        for _ in 0..2 {
            let mut schedulers = Schedulers::start(1);
            for (worker, state) in workers.clone() {
                schedulers.connect_peer(0, worker, Role::Decode);
                schedulers.send_log_state(worker, 0, state);
                schedulers.services[0].handle_tick(Timestamp::ZERO);
            }
            let service = &mut schedulers.services[0];
            assert_eq!(service.get_status().roster, expected_roster);
            service.forget_worker("102");
            assert_eq!(service.get_status().roster, ["101", "102"]);
            workers.reverse();
        }
    }
}

#[test]
fn a_disk_from_when_its_scheduler_was_the_only_member_does_not_recover_alone() {
    let mut schedulers = Schedulers::start(3);
    let mut saved = SavedLog::<SchedulerMetadata>::default();
    saved.metadata.state = Schedulers::start(1).services[0]
        .replica
        .storage
        .get_state()
        .clone();
    assert!(saved.metadata.has_cluster());
    schedulers.restart_scheduler(0, saved);
    assert!(schedulers.services[0].get_status().obstacle.is_some());
}
