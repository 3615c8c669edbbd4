//! The gateway's copy of the deletion log, and its clients' deletions.
//!
//! A deletion first probes every scheduler, and goes to the first that reaches a majority. One that
//! is paused or cut off thus neither delays the deletion nor repeats it later.
//!
//! The gateway also tells its workers the log's version, so that one whose schedulers lack a record
//! can pull it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kvfleet_protocol::{
    BatchAction, BlockOwner, CONFIRMATION_TIMEOUT, CacheScope, ClusterId, Confirmations,
    DeletionLog, DeletionMessage, DeletionReply, DeletionRequest, FollowerState, LogBatch,
    LogBounds, LogSegment, LogVersion, LogView, NetworkCommand, NodeId, TenantId, Timestamp,
};

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// No probe is sent later than this after a request's arrival. It covers a scheduler's restart.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a scheduler's reply may take beyond its own timeout.
const REPLY_MARGIN: Duration = Duration::from_secs(2);
/// Every node keeps each record for `pool.max_idle_age`, so a tenant may add one in this time on average.
const DELETION_INTERVAL: Duration = Duration::from_millis(10);
/// The deletions that a tenant may send at once.
const DELETION_BURST: u32 = 1000;
/// The pause between two announcements to all workers is this long for each, which bounds the
/// messages that a stream of deletions costs.
const ANNOUNCEMENT_INTERVAL_PER_WORKER: Duration = Duration::from_millis(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DeletionOutcome {
    Accepted(Confirmations),
    /// With the cause. The deletion may still take effect.
    Unavailable(String),
    RateLimited,
}

/// The deletions that a gateway has learned of.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct DeletedScopes {
    pub scopes: Vec<CacheScope>,
    /// Records were truncated or lost before the gateway received them, so any scope may be deleted.
    pub has_unknown_scopes: bool,
}

struct OpenRequest {
    /// The caller's id.
    id: u64,
    request: DeletionRequest,
    probes_end_at: Timestamp,
    /// The scheduler that has been sent the request.
    scheduler: Option<NodeId>,
    timeout_at: Timestamp,
    failure_cause: String,
}

#[derive(Default)]
pub(super) struct Deletions {
    cluster: Option<ClusterId>,
    log: DeletionLog,
    roster_version: LogVersion,
    schedulers: BTreeSet<NodeId>,
    scheduler_count: usize,
    /// By the id in messages, which is never reused.
    requests: BTreeMap<u64, OpenRequest>,
    next_message_id: u64,
    /// No request's timeout is earlier.
    next_timeout_at: Option<Timestamp>,
    /// For each tenant, when its requests so far would end at the sustained rate.
    rate_limits: BTreeMap<TenantId, Timestamp>,
    commands: VecDeque<NetworkCommand>,
    outcomes: VecDeque<(u64, DeletionOutcome)>,
    deleted_scopes: DeletedScopes,
    has_unannounced_records: bool,
    next_announcement_at: Timestamp,
}

impl Deletions {
    pub fn get_owner(&self, scope: CacheScope) -> BlockOwner {
        self.log.get_owner(scope)
    }

    pub fn get_log_view(&self) -> LogView<'_> {
        LogView {
            cluster: self.cluster,
            log: &self.log,
        }
    }

    pub fn announce_version(&mut self, worker: NodeId) {
        if self.log.get_version().count_records() > 0 {
            self.send_segments(worker, Vec::new());
        }
    }

    pub fn announce_new_records(&mut self, now: Timestamp, workers: impl Iterator<Item = NodeId>) {
        if now >= self.next_announcement_at && std::mem::take(&mut self.has_unannounced_records) {
            self.next_announcement_at = now;
            for worker in workers {
                self.announce_version(worker);
                self.next_announcement_at += ANNOUNCEMENT_INTERVAL_PER_WORKER;
            }
        }
    }

    pub fn handle_worker_message(&mut self, worker: NodeId, message: &DeletionMessage) {
        if let DeletionMessage::Pull(bounds) = message {
            self.answer_pull(worker, bounds);
        }
    }

    fn answer_pull(&mut self, node: NodeId, bounds: &LogBounds) {
        let version = self.log.get_version();
        let segments = (self.log).list_segments(bounds, version, LogBatch::MAX_RECORDS);
        self.send_segments(node, segments);
    }

    fn send_segments(&mut self, node: NodeId, segments: Vec<LogSegment>) {
        let batch = LogBatch {
            cluster: self.cluster,
            segments,
            version: self.log.get_version().clone(),
            ..LogBatch::default()
        };
        (self.commands).push_back(DeletionMessage::Records(batch).into_command(node));
    }

    pub fn add_scheduler(&mut self, scheduler: NodeId) {
        self.schedulers.insert(scheduler);
        self.send_state(scheduler, true);
    }

    pub fn set_scheduler_count(&mut self, scheduler_count: usize) {
        if std::mem::replace(&mut self.scheduler_count, scheduler_count) != scheduler_count {
            for scheduler in self.schedulers.clone() {
                self.send_state(scheduler, false);
            }
        }
    }

    pub fn remove_scheduler(&mut self, now: Timestamp, scheduler: NodeId) {
        self.schedulers.remove(&scheduler);
        for open in self.requests.values_mut() {
            if open.scheduler == Some(scheduler) {
                open.timeout_at = now;
                self.next_timeout_at = Some(now);
            }
        }
    }

    /// Starts a request, whose outcome [`Self::poll_outcome`] returns with `id`.
    pub fn open_request(
        &mut self,
        now: Timestamp,
        id: u64,
        tenant: TenantId,
        request: DeletionRequest,
    ) {
        let busy_until = self.rate_limits.entry(tenant).or_default();
        if *busy_until - now >= DELETION_INTERVAL * DELETION_BURST {
            return self.outcomes.push_back((id, DeletionOutcome::RateLimited));
        }
        *busy_until = now.max(*busy_until) + DELETION_INTERVAL;
        let open = OpenRequest {
            id,
            request,
            probes_end_at: now + PROBE_TIMEOUT,
            scheduler: None,
            timeout_at: now,
            failure_cause: "no scheduler answers".to_owned(),
        };
        self.requests.insert(self.next_message_id, open);
        self.next_message_id += 1;
        self.next_timeout_at = Some(now);
        self.handle_timeout(now);
    }

    pub fn handle_message(&mut self, now: Timestamp, scheduler: NodeId, message: DeletionMessage) {
        match message {
            DeletionMessage::Records(batch) => self.handle_batch(scheduler, &batch),
            DeletionMessage::Pull(bounds) => self.answer_pull(scheduler, &bounds),
            DeletionMessage::Reply(id, reply) => self.handle_reply(now, scheduler, id, reply),
            _ => {}
        }
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        if self
            .next_timeout_at
            .is_none_or(|timeout_at| now < timeout_at)
        {
            return;
        }
        self.requests.retain(|&message_id, open| {
            if now < open.timeout_at {
                return true;
            }
            if now >= open.probes_end_at {
                let outcome = DeletionOutcome::Unavailable(std::mem::take(&mut open.failure_cause));
                self.outcomes.push_back((open.id, outcome));
                return false;
            }
            (open.scheduler, open.timeout_at) = (None, now + PROBE_INTERVAL);
            let probe = DeletionMessage::Request(message_id, DeletionRequest::Probe);
            let schedulers = self.schedulers.iter();
            (self.commands).extend(schedulers.map(|&id| probe.clone().into_command(id)));
            true
        });
        self.next_timeout_at = self.requests.values().map(|open| open.timeout_at).min();
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let announcement_at = (self.has_unannounced_records).then_some(self.next_announcement_at);
        self.next_timeout_at
            .into_iter()
            .chain(announcement_at)
            .min()
    }

    pub fn poll_command(&mut self) -> Option<NetworkCommand> {
        self.commands.pop_front()
    }

    pub fn poll_outcome(&mut self) -> Option<(u64, DeletionOutcome)> {
        self.outcomes.pop_front()
    }

    pub fn take_deleted_scopes(&mut self) -> DeletedScopes {
        std::mem::take(&mut self.deleted_scopes)
    }

    fn handle_batch(&mut self, sender: NodeId, batch: &LogBatch) {
        let (action, previous_cluster) = (batch.select_action(self.cluster), self.cluster);
        if action == BatchAction::Replace {
            self.log = DeletionLog::default();
            self.deleted_scopes.has_unknown_scopes = true;
            self.roster_version = LogVersion::default();
        }
        if action != BatchAction::Ignore {
            self.cluster = batch.cluster;
            if batch.cluster.is_some() {
                self.roster_version.merge(&batch.roster_version);
            }
            for segment in &batch.segments {
                let has_gap = self.log.ends_before(segment);
                let scopes = self.log.merge(segment);
                self.has_unannounced_records |= has_gap || !scopes.is_empty();
                self.deleted_scopes.has_unknown_scopes |= has_gap;
                self.deleted_scopes.scopes.extend(scopes);
            }
        }
        for scheduler in self.schedulers.clone() {
            if scheduler == sender || previous_cluster != self.cluster {
                self.send_state(scheduler, scheduler == sender);
            }
        }
    }

    fn handle_reply(
        &mut self,
        now: Timestamp,
        sender: NodeId,
        message_id: u64,
        reply: DeletionReply,
    ) {
        let Some(open) = self.requests.get_mut(&message_id) else {
            return;
        };
        match reply {
            DeletionReply::Ready if open.scheduler.is_none() => {
                open.scheduler = Some(sender);
                open.timeout_at = now + CONFIRMATION_TIMEOUT + REPLY_MARGIN;
                let message = DeletionMessage::Request(message_id, open.request);
                self.commands.push_back(message.into_command(sender));
            }
            DeletionReply::Ready => {}
            DeletionReply::Unavailable(cause) => {
                open.failure_cause = cause;
                if open.scheduler == Some(sender) {
                    (open.timeout_at, self.next_timeout_at) = (now, Some(now));
                }
            }
            DeletionReply::Accepted(confirmations) => {
                (self.outcomes).push_back((open.id, DeletionOutcome::Accepted(confirmations)));
                self.requests.remove(&message_id);
            }
        }
    }

    fn send_state(&mut self, scheduler: NodeId, requests_batch: bool) {
        let state = FollowerState {
            cluster: self.cluster,
            bounds: self.log.get_bounds().clone(),
            requests_batch,
            roster_version: self.roster_version.clone(),
            scheduler_count: self.scheduler_count,
            worker: None,
        };
        (self.commands).push_back(DeletionMessage::State(state).into_command(scheduler));
    }
}
