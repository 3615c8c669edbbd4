//! Connections to workers: membership, heartbeats and failure detection.

use std::time::Duration;

use kvfleet_protocol::{
    GATEWAY_HEARTBEAT_INTERVAL, MembershipUpdate, Message, NetworkCommand, NodeId, Timestamp,
};
use rustc_hash::FxHashSet;

use super::RequestManager;
use super::request::Phase;

/// The time between liveness checks while any worker has attempts.
const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// A worker that has owed a reply for longer than this is unlikely to send it in the next few
/// milliseconds.
const SLOW_REPLY_TIME: Duration = Duration::from_millis(60);

#[derive(Default)]
pub(super) struct WorkerLink {
    pub is_connected: bool,
    /// A scheduler removed it from its membership, and none has added it since.
    is_delisted: bool,
    /// The slots of the requests that have an attempt on the worker.
    slots: FxHashSet<usize>,
    pub last_received_at: Timestamp,
    last_sent_at: Timestamp,
    unanswered_reservation_count: u32,
    /// Since when a `ReserveReply` is owed. This detects a partition towards the worker, through
    /// which its tokens and heartbeats still arrive.
    reply_owed_since: Timestamp,
}

impl<C> RequestManager<C> {
    pub(super) fn apply_membership(&mut self, scheduler: NodeId, update: MembershipUpdate) {
        let Some(link) = self.schedulers.get_mut(scheduler) else {
            return;
        };
        for worker in &update.removed {
            link.members.remove(worker);
        }
        link.members.extend(&update.added);
        for worker in update.added {
            if !self.workers.contains_key(&worker) {
                self.set_excluded(worker, true);
                self.push_command(NetworkCommand::Dial(worker));
            }
            self.workers.entry(worker).or_default().is_delisted = false;
        }
        for worker in update.removed {
            if let Some(link) = self.workers.get_mut(&worker) {
                link.is_delisted = true;
                self.forget_if_unused(worker);
            }
        }
    }

    /// Connections outlive the schedulers that listed them, so service resumes as soon as one
    /// scheduler is back.
    pub(super) fn forget_if_unused(&mut self, worker: NodeId) {
        let is_unused = self
            .workers
            .get(&worker)
            .is_some_and(|link| link.slots.is_empty() && (link.is_delisted || !link.is_connected));
        if is_unused && !self.schedulers.is_listed(worker) {
            self.workers.remove(&worker);
            self.set_excluded(worker, false);
            self.push_command(NetworkCommand::Forget(worker));
        }
    }

    pub(super) fn set_excluded(&mut self, worker: NodeId, is_excluded: bool) {
        match (self.excluded_workers.binary_search(&worker), is_excluded) {
            (Err(index), true) => self.excluded_workers.insert(index, worker),
            (Ok(index), false) => drop(self.excluded_workers.remove(index)),
            _ => {}
        }
    }

    pub(super) fn is_worker_usable(&self, worker: NodeId) -> bool {
        self.workers.contains_key(&worker) && self.excluded_workers.binary_search(&worker).is_err()
    }

    /// Returns whether some worker is excluded only for a reply that may be about to arrive.
    pub(super) fn has_slow_worker(&self, now: Timestamp) -> bool {
        let mut links = (self.excluded_workers.iter()).filter_map(|id| self.workers.get(id));
        links.any(|link| link.is_connected && now - link.reply_owed_since < SLOW_REPLY_TIME)
    }

    pub(super) fn handle_worker_connected(&mut self, worker: NodeId) {
        if let Some(link) = self.workers.get_mut(&worker) {
            link.is_connected = true;
            self.set_excluded(worker, false);
        }
    }

    /// Moves the worker's requests. It stays excluded until a new connection opens, which proves
    /// that it runs and that both directions work.
    pub(super) fn handle_worker_lost(&mut self, now: Timestamp, worker: NodeId) {
        let Some(link) = self.workers.get_mut(&worker) else {
            return;
        };
        link.is_connected = false;
        link.unanswered_reservation_count = 0;
        let mut slots: Vec<usize> = link.slots.drain().collect();
        self.set_excluded(worker, true);
        if !slots.is_empty() {
            self.counters.worker_failure_count += 1;
            tracing::warn!(%worker, request_count = slots.len(), "worker lost");
        }
        slots.sort_unstable_by_key(|&slot| self.requests[slot].submission.arrived_at);
        for slot in slots {
            self.handle_participant_lost(now, slot, worker);
        }
        self.forget_if_unused(worker);
    }

    /// Registers the request in `slot` on a usable worker that is about to get its reservation.
    pub(super) fn attach_worker(&mut self, now: Timestamp, worker: NodeId, slot: usize) {
        let Some(link) = self.workers.get_mut(&worker) else {
            return;
        };
        if link.slots.is_empty() {
            link.last_received_at = now;
        }
        link.slots.insert(slot);
        if link.unanswered_reservation_count == 0 {
            link.reply_owed_since = now;
        }
        link.unanswered_reservation_count += 1;
        self.next_check_at.get_or_insert(now + CHECK_INTERVAL);
    }

    pub(super) fn detach_worker(&mut self, worker: NodeId, slot: usize) {
        if let Some(link) = self.workers.get_mut(&worker) {
            link.slots.remove(&slot);
            if link.is_delisted {
                self.forget_if_unused(worker);
            }
        }
    }

    /// Any reply, even a late one, ends the exclusion that a reservation timeout began.
    pub(super) fn record_reservation_reply(&mut self, now: Timestamp, worker: NodeId) {
        if let Some(link) = self.workers.get_mut(&worker) {
            link.unanswered_reservation_count = link.unanswered_reservation_count.saturating_sub(1);
            link.reply_owed_since = now;
            self.set_excluded(worker, false);
        }
    }

    pub(super) fn send_to_worker(&mut self, now: Timestamp, worker: NodeId, message: Message) {
        if let Some(link) = self.workers.get_mut(&worker)
            && link.is_connected
        {
            link.last_sent_at = now;
            self.push_command(NetworkCommand::Send(worker, message));
        }
    }

    /// Sends due heartbeats and resets the connections of silent workers.
    pub(super) fn check_workers(&mut self, now: Timestamp) {
        let silent_before = now - self.config.worker_timeout;
        let stalled_before =
            now - (self.token_gaps).compute_timeout(now, self.config.worker_timeout);
        let is_streaming = |&slot: &usize| self.requests[slot].phase == Phase::Streaming;
        // A heartbeat that would be due before the next check goes out with this one.
        let heartbeat_due_before = now + CHECK_INTERVAL - GATEWAY_HEARTBEAT_INTERVAL;
        let mut silent_workers = Vec::new();
        self.next_check_at = None;
        for (&worker, link) in &mut self.workers {
            let has_attempts = !link.slots.is_empty();
            let is_reply_owed = link.unanswered_reservation_count > 0;
            if !has_attempts && !is_reply_owed {
                continue;
            }
            self.next_check_at = Some(now + CHECK_INTERVAL);
            let received_at = link.last_received_at.max(self.resumed_at);
            let is_silent = has_attempts && received_at < silent_before
                || received_at < stalled_before && link.slots.iter().any(is_streaming)
                || is_reply_owed && link.reply_owed_since.max(self.resumed_at) < silent_before;
            if is_silent {
                silent_workers.push(worker);
            } else if has_attempts && link.last_sent_at < heartbeat_due_before {
                link.last_sent_at = now;
                let heartbeat = NetworkCommand::Send(worker, Message::Heartbeat);
                self.outputs.push_back(heartbeat.into());
            }
        }
        // Exclude them all first, so that no request moves from one silent worker to another.
        for &worker in &silent_workers {
            self.set_excluded(worker, true);
            self.push_command(NetworkCommand::Reset(worker));
        }
        for worker in silent_workers {
            self.handle_worker_lost(now, worker);
        }
    }
}
