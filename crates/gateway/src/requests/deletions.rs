//! The gateway's copy of the deletion log, and the deletions that wait for their confirmations.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    BlockOwner, CacheScope, DeletionLog, DeletionMessage, LogBatch, LogRecord, LogState, Message,
    NetworkCommand, NodeId, Roster, TenantId, Timestamp,
};

/// The time between requests for confirmations.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The longest wait for connected workers. They confirm once their running requests have unpinned
/// the covered blocks and their disk has been erased.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A scheduler's list of connected workers counts for this long.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(1);
/// Every node keeps each record for ever, so a tenant may add one in this time on average.
const DELETION_INTERVAL: Duration = Duration::from_millis(10);
/// The deletions that a tenant may send at once.
const DELETION_BURST: u32 = 1000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DeletionOutcome {
    /// The deletion is in the log. It is complete if `unconfirmed_workers` is empty.
    Recorded {
        confirmed_count: usize,
        unconfirmed_workers: Vec<Arc<str>>,
    },
    /// No worker is known to have the deletion.
    Unavailable,
    RateLimited,
}

struct PendingDeletion {
    id: u64,
    /// The gateway's records up to and including this one.
    record_count: u32,
    expires_at: Timestamp,
}

struct WorkerProgress {
    record_count: u32,
    listed_at: Timestamp,
}

pub(super) struct Deletions {
    issuer: u64,
    log: DeletionLog,
    roster: Roster,
    schedulers: BTreeSet<NodeId>,
    pending: VecDeque<PendingDeletion>,
    progress_by_worker: BTreeMap<Arc<str>, WorkerProgress>,
    /// For each tenant, when its deletions so far would end at the sustained rate.
    rate_limits: BTreeMap<TenantId, Timestamp>,
    next_poll_at: Timestamp,
    commands: VecDeque<NetworkCommand>,
    outcomes: VecDeque<(u64, DeletionOutcome)>,
    deleted_scopes: Vec<CacheScope>,
}

impl Deletions {
    /// `issuer` must differ from that of every other process, past or present.
    pub fn new(issuer: u64) -> Self {
        Self {
            issuer,
            log: DeletionLog::default(),
            roster: Roster::default(),
            schedulers: BTreeSet::new(),
            pending: VecDeque::new(),
            progress_by_worker: BTreeMap::new(),
            rate_limits: BTreeMap::new(),
            next_poll_at: Timestamp::ZERO,
            commands: VecDeque::new(),
            outcomes: VecDeque::new(),
            deleted_scopes: Vec::new(),
        }
    }

    pub fn get_owner(&self, scope: CacheScope) -> BlockOwner {
        self.log.get_owner(scope)
    }

    pub fn add_scheduler(&mut self, scheduler: NodeId) {
        self.schedulers.insert(scheduler);
        let state = LogState {
            version: self.log.get_version().clone(),
            ..LogState::default()
        };
        self.send(scheduler, DeletionMessage::State(state));
    }

    pub fn remove_scheduler(&mut self, scheduler: NodeId) {
        self.schedulers.remove(&scheduler);
    }

    /// Starts a deletion, whose outcome [`Self::poll_outcome`] returns with `id`.
    pub fn delete_scope(&mut self, now: Timestamp, id: u64, scope: CacheScope) {
        if self.schedulers.is_empty() {
            return self.outcomes.push_back((id, DeletionOutcome::Unavailable));
        }
        let busy_until = self.rate_limits.entry(scope.tenant).or_default();
        if *busy_until - now >= DELETION_INTERVAL * DELETION_BURST {
            return self.outcomes.push_back((id, DeletionOutcome::RateLimited));
        }
        *busy_until = now.max(*busy_until) + DELETION_INTERVAL;
        let segment = self.log.append(self.issuer, LogRecord::Deletion(scope));
        self.deleted_scopes.push(scope);
        self.pending.push_back(PendingDeletion {
            id,
            record_count: segment.first_index + 1,
            expires_at: now + CONFIRMATION_TIMEOUT,
        });
        self.send_to_schedulers(DeletionMessage::Records(LogBatch {
            segments: vec![segment],
            is_complete: false,
        }));
    }

    pub fn handle_message(&mut self, now: Timestamp, scheduler: NodeId, message: DeletionMessage) {
        match message {
            DeletionMessage::Records(batch) => {
                for segment in &batch.segments {
                    let records = self.log.merge(segment);
                    self.roster.apply_records(records);
                    self.deleted_scopes
                        .extend(records.iter().filter_map(|record| match record {
                            LogRecord::Deletion(scope) => Some(*scope),
                            LogRecord::Roster(_) => None,
                        }));
                }
            }
            DeletionMessage::RecordRequest(version) => {
                let batch = LogBatch::new(&self.log, &version);
                self.send(scheduler, DeletionMessage::Records(batch));
            }
            DeletionMessage::Confirmations(confirmations) => {
                for confirmation in confirmations {
                    let progress = (self.progress_by_worker.entry(confirmation.worker_name))
                        .or_insert(WorkerProgress {
                            record_count: 0,
                            listed_at: now,
                        });
                    progress.record_count = progress.record_count.max(confirmation.record_count);
                    progress.listed_at = now;
                }
            }
            _ => {}
        }
    }

    /// Outcomes are decided here, a poll interval after the requests, so that every scheduler that
    /// answers has been heard.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        if self
            .poll_timeout()
            .is_none_or(|timeout_at| now < timeout_at)
        {
            return;
        }
        while let Some(deletion) = self.pending.front()
            && let Some(outcome) = self.decide_outcome(now, deletion)
        {
            self.outcomes.push_back((deletion.id, outcome));
            self.pending.pop_front();
        }
        self.next_poll_at = now + POLL_INTERVAL;
        if !self.pending.is_empty() {
            self.send_to_schedulers(DeletionMessage::ConfirmationRequest(self.issuer));
        }
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        (!self.pending.is_empty()).then_some(self.next_poll_at)
    }

    pub fn poll_command(&mut self) -> Option<NetworkCommand> {
        self.commands.pop_front()
    }

    pub fn poll_outcome(&mut self) -> Option<(u64, DeletionOutcome)> {
        self.outcomes.pop_front()
    }

    pub fn take_deleted_scopes(&mut self) -> Vec<CacheScope> {
        std::mem::take(&mut self.deleted_scopes)
    }

    /// Returns `None` while no worker has confirmed, or a connected one has not.
    fn decide_outcome(
        &self,
        now: Timestamp,
        deletion: &PendingDeletion,
    ) -> Option<DeletionOutcome> {
        let is_expired = now >= deletion.expires_at;
        let (mut confirmed_count, mut unconfirmed_workers) = (0, Vec::new());
        let mut has_connected_worker = false;
        for name in self.roster.list_members() {
            let progress = self.progress_by_worker.get(name);
            if progress.is_some_and(|progress| progress.record_count >= deletion.record_count) {
                confirmed_count += 1;
            } else {
                has_connected_worker |= progress
                    .is_some_and(|progress| now - progress.listed_at < CONFIRMATION_LIFETIME);
                unconfirmed_workers.push(name.clone());
            }
        }
        if !is_expired && (has_connected_worker || confirmed_count == 0) {
            return None;
        }
        Some(match confirmed_count > 0 || has_connected_worker {
            true => DeletionOutcome::Recorded {
                confirmed_count,
                unconfirmed_workers,
            },
            false => DeletionOutcome::Unavailable,
        })
    }

    fn send_to_schedulers(&mut self, message: DeletionMessage) {
        for scheduler in self.schedulers.clone() {
            self.send(scheduler, message.clone());
        }
    }

    fn send(&mut self, scheduler: NodeId, message: DeletionMessage) {
        let message = Message::Deletion(Box::new(message));
        (self.commands).push_back(NetworkCommand::Send(scheduler, message));
    }
}
