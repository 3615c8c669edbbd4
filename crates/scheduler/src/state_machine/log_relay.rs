//! Relays the deletion log between gateways and workers, and keeps the roster in it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    Confirmation, DeletionLog, DeletionMessage, LogBatch, LogRecord, LogState, LogVersion, Message,
    NetworkCommand, NodeId, NodeInfo, Role, Roster, RosterChange, Timestamp,
};

/// Workers only save roster records, so they get those of a starting fleet in a few batches.
const ROSTER_PUSH_DELAY: Duration = Duration::from_secs(2);
/// How long one peer may take to send the records that this scheduler lacks. Asking one at a time
/// keeps a restarted scheduler from receiving the whole log from every worker.
const PULL_TIMEOUT: Duration = Duration::from_millis(200);
/// The most records that one tick sends to all peers together.
const MAX_RECORDS_PER_TICK: usize = 1 << 18;

struct Peer {
    name: Arc<str>,
    is_worker: bool,
    /// Its last state, advanced by the records exchanged since.
    /// Absent until it has sent one.
    state: Option<LogState>,
}

pub(super) struct LogRelay {
    issuer: u64,
    log: DeletionLog,
    roster: Roster,
    /// The log when it last gained a record that removes a worker.
    removal_version: LogVersion,
    peers: BTreeMap<NodeId, Peer>,
    gateway_push_at: Timestamp,
    worker_push_at: Timestamp,
    pull_at: Timestamp,
    last_pulled_peer: Option<NodeId>,
}

impl LogRelay {
    /// `issuer` must differ from that of every other process, past or present.
    pub fn new(issuer: u64) -> Self {
        Self {
            issuer,
            log: DeletionLog::default(),
            roster: Roster::default(),
            removal_version: LogVersion::default(),
            peers: BTreeMap::new(),
            gateway_push_at: Timestamp::MAX,
            worker_push_at: Timestamp::MAX,
            pull_at: Timestamp::MAX,
            last_pulled_peer: None,
        }
    }

    pub fn add_peer(&mut self, info: &NodeInfo) {
        let peer = Peer {
            name: info.name.as_str().into(),
            is_worker: info.role != Role::Gateway,
            state: None,
        };
        self.peers.insert(info.id, peer);
    }

    pub fn remove_peer(&mut self, id: NodeId) {
        self.peers.remove(&id);
    }

    pub fn get_roster(&self) -> &Roster {
        &self.roster
    }

    /// Returns whether a worker that stays has saved every removal from the roster.
    pub fn are_removals_saved(&self) -> bool {
        let workers = self.peers.values().filter(|peer| peer.is_worker);
        let states = workers.filter_map(|peer| peer.state.as_ref());
        let mut states = states.filter(|state| !state.is_decommissioned).peekable();
        states.peek().is_none()
            || states.any(|state| state.confirmed_version.includes(&self.removal_version))
    }

    pub fn find_connected_worker(&self, name: &str) -> Option<NodeId> {
        let mut peers = self.peers.iter();
        let (&id, _) = peers.find(|(_, peer)| peer.is_worker && *peer.name == *name)?;
        Some(id)
    }

    /// Records whether the worker must confirm deletions.
    pub fn set_membership(&mut self, now: Timestamp, worker_name: Arc<str>, is_member: bool) {
        if let Some(generation) = self.roster.get_next_generation(&worker_name, is_member) {
            let change = RosterChange {
                worker_name,
                generation,
            };
            let segment = self.log.append(self.issuer, LogRecord::Roster(change));
            self.apply_records(now, &segment.records);
        }
    }

    pub fn handle_message(
        &mut self,
        now: Timestamp,
        sender: NodeId,
        message: &DeletionMessage,
        outputs: &mut VecDeque<NetworkCommand>,
    ) {
        match message {
            DeletionMessage::State(state) => self.handle_state(now, sender, state, outputs),
            DeletionMessage::Records(batch) => {
                for segment in &batch.segments {
                    let new_records = self.log.merge(segment);
                    self.apply_records(now, new_records);
                }
                // A segment that does not continue the log is dropped, so it must be pulled later.
                let peer = self.peers.get_mut(&sender);
                if let Some(state) = peer.and_then(|peer| peer.state.as_mut()) {
                    state.version.advance(&batch.segments);
                }
                if self.last_pulled_peer == Some(sender) {
                    self.pull_at = now;
                }
            }
            DeletionMessage::ConfirmationRequest(issuer) => {
                // The gateway's roster must be complete when it reads the confirmations.
                self.push_records(sender, false, outputs);
                let confirmations = self.list_confirmations(*issuer);
                send(
                    outputs,
                    sender,
                    DeletionMessage::Confirmations(confirmations),
                );
            }
            _ => {}
        }
    }

    pub fn handle_tick(&mut self, now: Timestamp, outputs: &mut VecDeque<NetworkCommand>) {
        if now >= self.pull_at {
            self.pull_records(now, outputs);
        }
        if now >= self.gateway_push_at && self.push_to_role(false, outputs) {
            self.gateway_push_at = Timestamp::MAX;
        }
        if now >= self.worker_push_at && self.push_to_role(true, outputs) {
            self.worker_push_at = Timestamp::MAX;
        }
    }

    /// Workers that share a name count as the one that has confirmed least.
    fn list_confirmations(&self, issuer: u64) -> Vec<Confirmation> {
        let workers = self.peers.values().filter(|peer| peer.is_worker);
        let mut counts: Vec<_> = workers
            .filter_map(|peer| {
                let confirmed_version = &peer.state.as_ref()?.confirmed_version;
                Some((&peer.name, confirmed_version.get_record_count(issuer)))
            })
            .collect();
        counts.sort_unstable();
        counts.dedup_by_key(|(name, _)| *name);
        let confirmations = counts.into_iter().map(|(name, record_count)| Confirmation {
            worker_name: name.clone(),
            record_count,
        });
        confirmations.collect()
    }

    fn handle_state(
        &mut self,
        now: Timestamp,
        sender: NodeId,
        state: &LogState,
        outputs: &mut VecDeque<NetworkCommand>,
    ) {
        let Some(peer) = self.peers.get_mut(&sender) else {
            return;
        };
        let (name, is_worker) = (peer.name.clone(), peer.is_worker);
        let mut state = state.clone();
        let previous_state = peer.state.take();
        if let Some(previous_state) = &previous_state {
            state.version.merge(&previous_state.version);
        }
        if !self.log.get_version().includes(&state.version) && self.pull_at == Timestamp::MAX {
            self.pull_at = now;
        }
        let is_member = !state.is_decommissioned;
        peer.state = Some(state);
        // A worker announces no block before this batch.
        if previous_state.is_none() && !self.push_records(sender, true, outputs).1 {
            (self.gateway_push_at, self.worker_push_at) = (now, now);
        }
        if is_worker {
            self.set_membership(now, name, is_member);
        }
    }

    fn apply_records(&mut self, now: Timestamp, records: &[LogRecord]) {
        self.roster.apply_records(records);
        for record in records {
            let delay = match record {
                LogRecord::Roster(change) if change.generation.is_multiple_of(2) => {
                    ROSTER_PUSH_DELAY
                }
                LogRecord::Roster(_) => {
                    self.removal_version = self.log.get_version().clone();
                    Duration::ZERO
                }
                LogRecord::Deletion(_) => Duration::ZERO,
            };
            self.worker_push_at = self.worker_push_at.min(now + delay);
            self.gateway_push_at = now;
        }
    }

    /// Asks the next peer that has records which this log lacks.
    fn pull_records(&mut self, now: Timestamp, outputs: &mut VecDeque<NetworkCommand>) {
        let start = (self.last_pulled_peer).map_or(Bound::Unbounded, Bound::Excluded);
        let version = self.log.get_version();
        let is_ahead = |peer: &Peer| {
            (peer.state.as_ref()).is_some_and(|state| !version.includes(&state.version))
        };
        let mut peers = self
            .peers
            .range((start, Bound::Unbounded))
            .chain(&self.peers);
        self.last_pulled_peer = peers.find_map(|(&id, peer)| is_ahead(peer).then_some(id));
        self.pull_at = Timestamp::MAX;
        if let Some(id) = self.last_pulled_peer {
            self.pull_at = now + PULL_TIMEOUT;
            send(outputs, id, DeletionMessage::RecordRequest(version.clone()));
        }
    }

    /// Returns whether every worker, or else every gateway, has now been sent the whole log.
    fn push_to_role(&mut self, is_worker: bool, outputs: &mut VecDeque<NetworkCommand>) -> bool {
        let peers = (self.peers.iter()).filter(|(_, peer)| peer.is_worker == is_worker);
        let mut sent_count = 0;
        for id in Vec::from_iter(peers.map(|(&id, _)| id)) {
            let (record_count, is_complete) = self.push_records(id, false, outputs);
            sent_count += record_count;
            if !is_complete || sent_count > MAX_RECORDS_PER_TICK {
                return false;
            }
        }
        true
    }

    /// Sends the peer's next batch, unless it is empty and not `is_first`. Returns its record count
    /// and whether it is the last.
    fn push_records(
        &mut self,
        id: NodeId,
        is_first: bool,
        outputs: &mut VecDeque<NetworkCommand>,
    ) -> (usize, bool) {
        let state = self.peers.get_mut(&id).and_then(|peer| peer.state.as_mut());
        let Some(LogState { version, .. }) = state else {
            return (0, true);
        };
        let batch = LogBatch::new(&self.log, version);
        let result = (batch.count_records(), batch.is_complete);
        if is_first || !batch.segments.is_empty() {
            version.advance(&batch.segments);
            send(outputs, id, DeletionMessage::Records(batch));
        }
        result
    }
}

fn send(outputs: &mut VecDeque<NetworkCommand>, peer: NodeId, message: DeletionMessage) {
    outputs.push_back(NetworkCommand::Send(
        peer,
        Message::Deletion(Box::new(message)),
    ));
}

#[cfg(test)]
mod tests {
    use kvfleet_protocol::CacheScope;

    use super::*;

    #[test]
    fn a_record_that_arrives_before_its_predecessors_is_requested_again() {
        let (now, mut relay, mut outputs) = (Timestamp::ZERO, LogRelay::new(1), VecDeque::new());
        let append_deletion = |log: &mut DeletionLog| {
            DeletionMessage::Records(LogBatch {
                segments: vec![log.append(2, LogRecord::Deletion(CacheScope::default()))],
                is_complete: false,
            })
        };
        let mut gateway_log = DeletionLog::default();
        let first_records = append_deletion(&mut gateway_log);
        let first_version = gateway_log.get_version().clone();
        let [worker, gateway] = [(1, Role::Decode), (2, Role::Gateway)].map(|(port, role)| {
            let id = NodeId::from((0, 0, port));
            relay.add_peer(&NodeInfo {
                id,
                role,
                name: format!("node-{port}"),
                incarnation: 0,
            });
            let state = LogState {
                version: first_version.clone(),
                ..LogState::default()
            };
            relay.handle_message(now, id, &DeletionMessage::State(state), &mut outputs);
            id
        });
        // The restarted scheduler asks the worker for record 0, and gets record 1 first.
        relay.handle_tick(now, &mut outputs);
        relay.handle_message(
            now,
            gateway,
            &append_deletion(&mut gateway_log),
            &mut outputs,
        );
        relay.handle_message(now, worker, &first_records, &mut outputs);
        outputs.clear();
        relay.handle_tick(now, &mut outputs);

        let request = DeletionMessage::RecordRequest(relay.log.get_version().clone());
        assert!(outputs.iter().any(|command| matches!(
            command,
            NetworkCommand::Send(peer, Message::Deletion(message)) if *peer == gateway && **message == request
        )));
    }
}
