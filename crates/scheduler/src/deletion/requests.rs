//! The gateways' deletions, from their arrival to their confirmations.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{
    CONFIRMATION_TIMEOUT, CacheScope, Confirmations, DeletionMessage, DeletionReply,
    DeletionRequest, LogVersion, NetworkCommand, NodeId, RosterEntry, Timestamp,
};

use super::follower::Verification;
use super::followers::Followers;
use super::replica::Replica;
use super::storage::LogStorage;

/// The longest wait for other gateways and for schedulers beyond the majority. They have nothing to
/// erase, so one that takes longer is paused or cut off.
const PEER_TIMEOUT: Duration = Duration::from_secs(3);

struct OpenRequest {
    gateway: NodeId,
    id: u64,
    request: DeletionRequest,
    received_at: Timestamp,
    round: u64,
    /// The log up to and including the request's record, or its tenant's last one.
    version: LogVersion,
    /// The records of all tenants at the request's arrival.
    record_count: u64,
    erased_block_count: u64,
}

/// Later requests have later rounds, versions and timeouts, so each queue ends in order.
#[derive(Default)]
pub(super) struct Requests {
    probes: VecDeque<OpenRequest>,
    deletions: VecDeque<OpenRequest>,
}

impl Requests {
    pub fn open_request(
        &mut self,
        now: Timestamp,
        (gateway, id): (NodeId, u64),
        request: DeletionRequest,
        replica: &mut Replica,
    ) {
        let queue = match request {
            DeletionRequest::Probe => &mut self.probes,
            _ => &mut self.deletions,
        };
        let log = replica.storage.get_log();
        let version = match request {
            DeletionRequest::GetStatus(tenant) => log.get_tenant_version(tenant),
            _ => log.get_version().clone(),
        };
        queue.push_back(OpenRequest {
            gateway,
            id,
            request,
            received_at: now,
            record_count: log.get_version().count_records(),
            round: replica.request_round(),
            version,
            erased_block_count: 0,
        });
    }

    /// The gateway's next process would take a reply for one to a request of its own.
    pub fn remove_gateway(&mut self, gateway: NodeId) {
        for queue in [&mut self.probes, &mut self.deletions] {
            queue.retain(|open| open.gateway != gateway);
        }
    }

    pub fn count_erased_blocks(&mut self, scope: CacheScope, block_count: u64) {
        let mut deletions = self.deletions.iter_mut();
        if let Some(open) = deletions.find(|open| open.request == DeletionRequest::Delete(scope)) {
            open.erased_block_count = open.erased_block_count.saturating_add(block_count);
        }
    }

    pub fn answer_probes(
        &mut self,
        now: Timestamp,
        replica: &Replica,
        outputs: &mut VecDeque<NetworkCommand>,
    ) {
        while let Some(open) = (self.probes).pop_front_if(|open| {
            replica.is_complete(open.round) || now >= open.received_at + PEER_TIMEOUT
        }) {
            outputs.push_back(open.create_reply(replica, || DeletionReply::Ready));
        }
    }

    pub fn answer_deletions(
        &mut self,
        now: Timestamp,
        replica: &Replica,
        followers: &Followers,
        outputs: &mut VecDeque<NetworkCommand>,
    ) {
        while let Some(open) =
            (self.deletions).pop_front_if(|open| open.is_decided(now, replica, followers))
        {
            let has_confirmed = |entry: &RosterEntry| {
                matches!(open.request, DeletionRequest::GetStatus(_))
                    && (entry.get_confirmed_count() >= open.record_count
                        || entry.confirmed_version.includes(&open.version))
            };
            outputs.push_back(open.create_reply(replica, || {
                DeletionReply::Accepted(Confirmations {
                    unconfirmed_schedulers: open.list_unconfirmed_schedulers(replica),
                    erased_block_count: open.erased_block_count,
                    ..check_roster(&open.version, has_confirmed, &replica.storage, followers)
                })
            }));
        }
    }
}

impl OpenRequest {
    fn list_unconfirmed_schedulers(&self, replica: &Replica) -> Vec<String> {
        let is_replicated = replica.get_replicated_version().includes(&self.version);
        match self.request {
            DeletionRequest::GetStatus(_) if is_replicated => Vec::new(),
            _ => replica.list_missing_members(self.round),
        }
    }

    /// Returns whether no connected node is still expected to confirm.
    fn is_decided(&self, now: Timestamp, replica: &Replica, followers: &Followers) -> bool {
        let wait = now - self.received_at;
        let state = replica.storage.get_state();
        let cluster = state.get_cluster_id();
        let has_peer_answers =
            || replica.list_missing_members(self.round) == replica.list_missing_members(0);
        wait >= CONFIRMATION_TIMEOUT
            || replica.is_complete(self.round)
                && (wait >= PEER_TIMEOUT || has_peer_answers())
                && followers.iter().all(|(id, follower)| {
                    let is_awaited = match follower.get_worker_id() {
                        Some(_) => {
                            !follower.has_left_roster(state) && !follower.has_unusable_directory()
                        }
                        None => id == self.gateway || wait < PEER_TIMEOUT,
                    };
                    // Its read may still reveal that the log has lost entries.
                    let is_reading =
                        matches!(follower.verification, Some(Verification::Reading { .. }));
                    let confirmed = follower
                        .get_confirmed_version(cluster)
                        .filter(|_| !is_reading);
                    !is_awaited || confirmed.is_some_and(|version| version.includes(&self.version))
                })
    }

    /// Calls `create_success` if a majority has answered the request's round.
    fn create_reply(
        &self,
        replica: &Replica,
        create_success: impl FnOnce() -> DeletionReply,
    ) -> NetworkCommand {
        let reply = match replica.is_complete(self.round) {
            true => create_success(),
            false => DeletionReply::Unavailable("too few schedulers have answered".to_owned()),
        };
        DeletionMessage::Reply(self.id, reply).into_command(self.gateway)
    }
}

/// Returns which workers have confirmed `version`. `has_confirmed` decides for an absent one.
pub(super) fn check_roster(
    version: &LogVersion,
    has_confirmed: impl Fn(&RosterEntry) -> bool,
    storage: &LogStorage,
    followers: &Followers,
) -> Confirmations {
    let (state, record_count) = (storage.get_state(), version.count_records());
    let mut confirmations = Confirmations {
        is_roster_unconfirmed: state.is_roster_unconfirmed(),
        ..Confirmations::default()
    };
    let mut add_worker = |name: &str, is_confirmed| match is_confirmed {
        true => confirmations.confirmed_worker_count += 1,
        false => confirmations.unconfirmed_workers.push(name.to_owned()),
    };
    for (_, follower) in followers.iter_members(state) {
        let confirmed = follower.get_confirmed_version(state.get_cluster_id());
        let is_confirmed = confirmed.map_or(record_count == 0, |own| own.includes(version));
        add_worker(&follower.name, is_confirmed);
    }
    for id in followers.list_absent_members(state) {
        let entry = &state.roster[&id];
        add_worker(&entry.name, has_confirmed(entry));
    }
    for name in followers.iter_unlisted_directories(state) {
        add_worker(name, record_count == 0);
    }
    confirmations.unconfirmed_workers.sort_unstable();
    // A worker that cannot open its directory has one entry for its DRAM and one for its disk.
    confirmations.unconfirmed_workers.dedup();
    confirmations
}
