//! The durable log of deletions, and the roster of the workers that must confirm them.
//!
//! It shares nothing with planning, which goes on whatever the state of the log.

mod directory;
mod fence;
mod follower;
mod followers;
mod history;
mod operator;
mod replica;
mod requests;
mod storage;
#[cfg(test)]
mod tests;
mod witness;

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    DeletionLog, DeletionMessage, DeletionReply, DeletionRequest, LogVersion, Message,
    NetworkCommand, NetworkEvent, NodeId, Role, Timestamp, TrafficRules,
};
use kvfleet_store::{LogWrite, SavedLog};

pub use directory::{LogDirectory, merge_log_directories};
use followers::Followers;
use history::LogHistory;
pub use operator::{DeletionStatus, DeletionTotals, RosterState};
use replica::Replica;
use requests::Requests;
use storage::LogStorage;
pub use storage::SchedulerMetadata;

/// The status lists a connected worker as unconfirmed only for deletions that are this old.
const STATUS_DELAY: Duration = Duration::from_secs(1);
/// With more deletions than this in that time, confirmations are saved only at a disconnection.
const MAX_IDLE_DELETIONS: u64 = 2;

/// What a scheduler with a data directory starts with.
pub struct DurableLog {
    /// As in the scheduler's [`kvfleet_protocol::NodeInfo`].
    pub name: String,
    pub incarnation: u64,
    pub saved: SavedLog<SchedulerMetadata>,
}

pub struct DeletionService {
    replica: Replica,
    followers: Followers,
    requests: Requests,
    history: LogHistory,
    /// The accepted records at the last two multiples of [`STATUS_DELAY`], the older first.
    recent_versions: [LogVersion; 2],
    /// The latest rounds at the last four such times. The first is overdue if it is unanswered.
    recent_rounds: [u64; 4],
    /// The records that followers can have, while the log has others and no majority answers.
    accepted_log: Option<DeletionLog>,
    next_status_at: Timestamp,
    outputs: VecDeque<NetworkCommand>,
}

impl DeletionService {
    /// `issuer` must differ from those of every other process, past or present.
    /// Without `durable`, the service accepts no deletion.
    pub fn new(config: &Config, issuer: u64, now: Timestamp, durable: Option<DurableLog>) -> Self {
        let create_storage = |saved| LogStorage::new(issuer, now, config.pool.max_idle_age, saved);
        let replica = match durable {
            Some(log) => Replica::new(
                create_storage(log.saved),
                log.name.into(),
                log.incarnation,
                true,
            ),
            None => Replica::new(create_storage(SavedLog::default()), "".into(), 0, false),
        };
        Self {
            recent_versions: [(); 2].map(|()| replica.storage.get_accepted_version().clone()),
            replica,
            followers: Followers::default(),
            requests: Requests::default(),
            history: LogHistory::default(),
            recent_rounds: [0; 4],
            accepted_log: None,
            next_status_at: now,
            outputs: VecDeque::new(),
        }
    }

    /// Sets the length of the configured list of schedulers. The driver dials each, this one too.
    pub fn set_scheduler_count(&mut self, scheduler_count: usize) {
        self.replica.set_listed_count(scheduler_count);
    }

    /// Returns the next write to the disk, unless one waits for [`Self::finish_write`].
    #[inline]
    pub fn poll_write(&mut self) -> Option<LogWrite<SchedulerMetadata>> {
        self.replica.poll_write()
    }

    /// Returns whether a write waits for [`Self::finish_write`].
    pub fn is_writing(&self) -> bool {
        self.replica.is_writing()
    }

    /// Adds a copy of `rules` to the next write of a scheduler with a disk.
    pub(crate) fn add_traffic_rules(&mut self, rules: &TrafficRules) {
        self.replica.storage.add_traffic_rules(rules);
    }

    pub(crate) fn has_unsaved_rules(&self) -> bool {
        self.replica.storage.has_unsaved_rules(self.is_writing())
    }

    /// Starts the round whose answers show [`Self::take_final_write`] which peers still run, and
    /// returns its number. An idle log has no other rounds.
    pub fn start_final_round(&mut self, now: Timestamp) -> u64 {
        let round = self.replica.request_round();
        self.advance(now);
        round
    }

    /// Returns whether `round` is incomplete although enough members are connected.
    pub fn is_round_pending(&self, round: u64) -> bool {
        !self.replica.is_complete(round) && self.replica.describe_obstacle().is_none()
    }

    /// Returns the write that lets the next process count toward a majority while a member is down.
    /// There is none during another write. No further output or write of this service may be used.
    pub fn take_final_write(&mut self) -> Option<LogWrite<SchedulerMetadata>> {
        self.replica.take_final_write()
    }

    /// The last write is durable.
    pub fn finish_write(&mut self, now: Timestamp) {
        self.replica.finish_write();
        self.advance(now);
    }

    #[inline]
    pub(crate) fn poll_command(&mut self) -> Option<NetworkCommand> {
        self.outputs.pop_front()
    }

    #[inline]
    pub(crate) fn handle_event(&mut self, now: Timestamp, event: &NetworkEvent) {
        match event {
            NetworkEvent::Connected {
                peer,
                scheduler_rank,
            } => match peer.role {
                Role::Scheduler => self.replica.add_peer(peer, scheduler_rank.is_some()),
                _ => self.followers.add_follower(peer),
            },
            NetworkEvent::Disconnected(peer) => {
                self.replica.remove_peer(*peer);
                self.requests.remove_gateway(*peer);
                (self.followers).remove_follower(*peer, &mut self.replica.storage);
            }
            NetworkEvent::Received(sender, Message::Deletion(message)) => {
                self.handle_message(now, *sender, message);
            }
            _ => return,
        }
        self.advance(now);
    }

    pub(crate) fn handle_tick(&mut self, now: Timestamp) {
        if now >= self.next_status_at {
            self.next_status_at = now + STATUS_DELAY;
            self.recent_rounds[0] = self.replica.get_latest_round();
            self.recent_rounds.rotate_left(1);
            self.recent_versions.swap(0, 1);
            self.recent_versions[1].clone_from(self.replica.storage.get_accepted_version());
            // One batch, because a write for each report would keep the disk busy in a large fleet.
            (self.followers).save_start_revisions(&mut self.replica.storage);
            (self.followers).reverify_workers_with_lost_records(&mut self.replica);
        }
        // Without a disk the records are those of the followers, whose epochs a truncation would not change.
        if self.replica.has_disk() {
            self.replica.storage.truncate_log(now);
        }
        self.replica.handle_tick();
        self.followers.handle_tick(&mut self.replica);
        self.advance(now);
        self.update_accepted_log();
        (self.requests).answer_deletions(now, &self.replica, &self.followers, &mut self.outputs);
    }

    fn handle_message(&mut self, now: Timestamp, sender: NodeId, message: &DeletionMessage) {
        let replica = &mut self.replica;
        match message {
            DeletionMessage::State(state) => {
                let workers = state.worker.iter();
                for &(scope, block_count) in workers.flat_map(|worker| &worker.erased_block_counts)
                {
                    self.requests.count_erased_blocks(scope, block_count);
                }
                self.followers.handle_state(sender, state, replica);
                // After a full stop, the status knows only the saved counts. During a stream of
                // deletions they would rewrite the roster with every batch.
                let accepted_count = replica.storage.get_accepted_version().count_records();
                if accepted_count <= self.recent_versions[0].count_records() + MAX_IDLE_DELETIONS {
                    self.followers
                        .save_confirmed_count(sender, &mut replica.storage);
                }
                if self.followers.take_decommission_request(sender) {
                    self.send_decommission_order(sender);
                }
            }
            DeletionMessage::Records(batch) => {
                self.followers.handle_records(sender, batch, replica)
            }
            DeletionMessage::Sync(sync) => replica.handle_sync(sender, sync),
            &DeletionMessage::Request(id, request) => self.handle_request(now, sender, id, request),
            DeletionMessage::Pull(_)
            | DeletionMessage::Replaced(_)
            | DeletionMessage::Reply(..) => {}
        }
    }

    fn handle_request(
        &mut self,
        now: Timestamp,
        gateway: NodeId,
        id: u64,
        request: DeletionRequest,
    ) {
        if let Some(cause) = self.describe_obstacle() {
            let reply = DeletionMessage::Reply(id, DeletionReply::Unavailable(cause));
            return self.outputs.push_back(reply.into_command(gateway));
        }
        if let DeletionRequest::Delete(scope) = request {
            self.replica.storage.append_record(scope);
        }
        (self.requests).open_request(now, (gateway, id), request, &mut self.replica);
    }

    /// Returns why this scheduler accepts no deletion, if it accepts none.
    fn describe_obstacle(&self) -> Option<String> {
        (self.describe_follower_obstacle()).or_else(|| self.replica.describe_obstacle())
    }

    fn describe_follower_obstacle(&self) -> Option<String> {
        let (_, follower) = (self.followers.iter())
            .find(|(_, follower)| follower.has_conflicting_list(&self.replica))?;
        Some(format!(
            "{} lists more schedulers than a scheduler does; all nodes need the same list of schedulers",
            follower.name
        ))
    }

    fn advance(&mut self, now: Timestamp) {
        let (replica, outputs) = (&mut self.replica, &mut self.outputs);
        (self.history).record_version(now, replica.storage.get_log().get_version());
        // A scheduler that is started alone, to be added to a cluster, must not bring a log.
        if replica.storage.get_state().origins.is_empty()
            && self.followers.iter().any(|(_, follower)| {
                follower.state.is_some() && !follower.has_conflicting_list(replica)
            })
        {
            replica.create_cluster();
        }
        // A verification has two rounds, and either can be complete as soon as it starts.
        for _ in 0..2 {
            replica.advance_rounds();
            self.followers.advance_verifications(now, replica, outputs);
        }
        replica.advance_replication();
        replica.send_syncs(outputs);
        self.followers.send_batches(now, replica, outputs);
        self.requests.answer_probes(now, replica, outputs);
    }
}
