//! Connections to workers: membership, heartbeats and failure detection.
//!
//! A worker's [`LinkState`] alone decides whether this gateway's requests may use it.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    GATEWAY_HEARTBEAT_INTERVAL, MembershipUpdate, Message, NetworkCommand, NodeId, Timestamp,
};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::CommandQueue;
use super::silence::{GracePeriod, SilenceCounts};

/// The time between liveness checks while any worker has attempts.
const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// A worker whose reply is outstanding for longer than this is unlikely to send it in the next few
/// milliseconds.
const SLOW_REPLY_TIME: Duration = Duration::from_millis(60);
/// A gateway whose reservations no worker has answered for this long is partitioned from the fleet.
const PARTITION_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum LinkState {
    /// It has no connection, or timed out. A new connection proves that both directions work.
    #[default]
    Disconnected,
    /// A `ReserveReply` is late. Its attempts go on, and it gets no new one until it replies.
    Overdue,
    Responsive,
}

#[derive(Default)]
struct WorkerLink {
    state: LinkState,
    /// The connected schedulers whose membership has the worker.
    listing_schedulers: SmallVec<[NodeId; 3]>,
    /// A scheduler removed it from its membership, and none has added it since.
    is_delisted: bool,
    /// The slots of the requests that have an attempt on the worker.
    slots: FxHashSet<usize>,
    /// When `slots` stopped being empty. An idle worker sends no heartbeats.
    watched_since: Timestamp,
    last_received_at: Timestamp,
    last_sent_at: Timestamp,
    unanswered_reservation_count: u32,
    /// Since when a `ReserveReply` is outstanding. This detects a partition towards the worker, through
    /// which its tokens and heartbeats still arrive.
    reply_pending_since: Timestamp,
}

impl WorkerLink {
    fn is_connected(&self) -> bool {
        self.state != LinkState::Disconnected
    }
}

#[derive(Default)]
pub(super) struct WorkerLinks {
    pub grace_period: GracePeriod,
    links: FxHashMap<NodeId, WorkerLink>,
    connected_count: usize,
    /// The known workers that are not `Responsive`.
    excluded_workers: BTreeSet<NodeId>,
    /// The same, shared by the plan requests until it changes.
    excluded_list: OnceCell<Arc<[NodeId]>>,
    next_check_at: Option<Timestamp>,
    /// The time of the first reservation since any worker last answered one.
    unanswered_since: Option<Timestamp>,
    is_partitioned: bool,
    /// The time of the last message from any worker.
    last_received_at: Timestamp,
    /// The workers that had attempts or an unanswered reservation at the last check.
    watched_count: usize,
}

impl WorkerLinks {
    pub fn get_responsive_count(&self) -> usize {
        self.links.len() - self.excluded_workers.len()
    }

    pub fn get_connected_count(&self) -> usize {
        self.connected_count
    }

    pub fn iter_connected_workers(&self) -> impl Iterator<Item = NodeId> {
        (self.links.iter()).filter_map(|(&worker, link)| link.is_connected().then_some(worker))
    }

    pub fn get_excluded_workers(&self) -> &Arc<[NodeId]> {
        (self.excluded_list).get_or_init(|| self.excluded_workers.iter().copied().collect())
    }

    fn set_excluded(&mut self, worker: NodeId, is_excluded: bool) {
        let has_changed = match is_excluded {
            true => self.excluded_workers.insert(worker),
            false => self.excluded_workers.remove(&worker),
        };
        if has_changed {
            self.excluded_list.take();
        }
    }

    pub fn is_partitioned(&self) -> bool {
        self.is_partitioned
    }

    pub fn is_usable(&self, worker: NodeId) -> bool {
        (self.links.get(&worker)).is_some_and(|link| link.state == LinkState::Responsive)
    }

    /// Returns whether most workers owe this gateway messages, and none has sent one after `since`.
    /// A late reply then says nothing about its worker.
    pub fn is_fleet_silent(&self, since: Timestamp) -> bool {
        self.last_received_at <= since && 2 * self.watched_count > self.connected_count
    }

    /// Returns whether some worker is excluded only for a reply that may be about to arrive.
    pub fn has_slow_worker(&self, now: Timestamp) -> bool {
        let mut links = (self.excluded_workers.iter()).filter_map(|id| self.links.get(id));
        links.any(|link| link.is_connected() && now - link.reply_pending_since < SLOW_REPLY_TIME)
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.next_check_at
    }

    pub fn apply_membership(
        &mut self,
        scheduler: NodeId,
        update: MembershipUpdate,
        commands: &mut CommandQueue,
    ) {
        for worker in update.removed {
            if let Some(link) = self.links.get_mut(&worker) {
                link.listing_schedulers.retain(|id| *id != scheduler);
                link.is_delisted = true;
                self.remove_if_unused(worker, commands);
            }
        }
        for worker in update.added {
            if !self.links.contains_key(&worker) {
                self.set_excluded(worker, true);
                commands.push_back(NetworkCommand::Dial(worker));
            }
            let link = self.links.entry(worker).or_default();
            link.is_delisted = false;
            if !link.listing_schedulers.contains(&scheduler) {
                link.listing_schedulers.push(scheduler);
            }
        }
    }

    /// Connections outlive the schedulers that listed them, so service resumes as soon as one
    /// scheduler is back.
    pub fn remove_scheduler(&mut self, scheduler: NodeId, commands: &mut CommandQueue) {
        for link in self.links.values_mut() {
            link.listing_schedulers.retain(|id| *id != scheduler);
        }
        for worker in self.links.keys().copied().collect::<Vec<_>>() {
            self.remove_if_unused(worker, commands);
        }
    }

    fn remove_if_unused(&mut self, worker: NodeId, commands: &mut CommandQueue) {
        if let Some(link) = self.links.get(&worker)
            && link.slots.is_empty()
            && link.listing_schedulers.is_empty()
            && (link.is_delisted || !link.is_connected())
        {
            self.connected_count -= usize::from(link.is_connected());
            self.links.remove(&worker);
            self.set_excluded(worker, false);
            commands.push_back(NetworkCommand::Forget(worker));
        }
    }

    /// The only place that changes a link's state, and with it `connected_count` and `excluded_workers`.
    fn set_state(&mut self, worker: NodeId, state: LinkState) {
        let Some(link) = self.links.get_mut(&worker) else {
            return;
        };
        self.connected_count -= usize::from(link.is_connected());
        link.state = state;
        self.connected_count += usize::from(link.is_connected());
        self.set_excluded(worker, state != LinkState::Responsive);
    }

    pub fn mark_overdue(&mut self, worker: NodeId) {
        if self.is_usable(worker) {
            self.set_state(worker, LinkState::Overdue);
        }
    }

    pub fn handle_connection(&mut self, worker: NodeId) {
        self.set_state(worker, LinkState::Responsive);
    }

    /// Returns the slots of the worker's requests.
    pub fn handle_disconnection(
        &mut self,
        worker: NodeId,
        commands: &mut CommandQueue,
    ) -> Vec<usize> {
        let Some(link) = self.links.get_mut(&worker) else {
            return Vec::new();
        };
        link.unanswered_reservation_count = 0;
        let slots = link.slots.drain().collect();
        self.set_state(worker, LinkState::Disconnected);
        self.remove_if_unused(worker, commands);
        slots
    }

    /// Returns whether `peer` is a connected worker. Other messages of a worker were in flight when
    /// its connection was reset.
    #[inline]
    pub fn record_message(&mut self, now: Timestamp, peer: NodeId) -> bool {
        let link = self.links.get_mut(&peer).filter(|link| link.is_connected());
        link.map(|link| (link.last_received_at, self.last_received_at) = (now, now))
            .is_some()
    }

    /// Registers the request in `slot` on a usable worker that is about to get its reservation.
    pub fn attach_request(&mut self, now: Timestamp, worker: NodeId, slot: usize) {
        let Some(link) = self.links.get_mut(&worker) else {
            return;
        };
        if link.slots.is_empty() {
            link.watched_since = now;
        }
        link.slots.insert(slot);
        if link.unanswered_reservation_count == 0 {
            link.reply_pending_since = now;
        }
        link.unanswered_reservation_count += 1;
        self.unanswered_since.get_or_insert(now);
        self.next_check_at.get_or_insert(now + CHECK_INTERVAL);
    }

    pub fn detach_request(&mut self, worker: NodeId, slot: usize, commands: &mut CommandQueue) {
        if let Some(link) = self.links.get_mut(&worker) {
            link.slots.remove(&slot);
            if link.is_delisted {
                self.remove_if_unused(worker, commands);
            }
        }
    }

    /// Any reply, even a late one, ends the exclusion that a reservation timeout began.
    pub fn record_reservation_reply(&mut self, now: Timestamp, worker: NodeId) {
        if let Some(link) = self.links.get_mut(&worker) {
            link.unanswered_reservation_count = link.unanswered_reservation_count.saturating_sub(1);
            link.reply_pending_since = now;
            (self.unanswered_since, self.is_partitioned) = (None, false);
            self.set_state(worker, LinkState::Responsive);
        }
    }

    pub fn send_message(
        &mut self,
        now: Timestamp,
        worker: NodeId,
        message: Message,
        commands: &mut CommandQueue,
    ) {
        if let Some(link) = self.links.get_mut(&worker)
            && link.is_connected()
        {
            link.last_sent_at = now;
            commands.push_back(NetworkCommand::Send(worker, message));
        }
    }

    /// Uses two thirds of the timeout, so that a common silence is noticed before any worker times out.
    fn count_silent_workers(&self, now: Timestamp, timeout: Duration) -> SilenceCounts {
        let since = now - timeout * 2 / 3;
        let mut counts = SilenceCounts::default();
        for link in self.links.values() {
            let is_responsive = link.last_received_at >= since;
            let is_expected = !link.slots.is_empty() && link.watched_since < since;
            counts.responsive_count += usize::from(is_responsive);
            counts.silent_count += usize::from(is_expected && !is_responsive);
        }
        counts.fleet_size = self.connected_count;
        counts
    }

    /// If a check is due, sends heartbeats, and resets and returns the silent workers. All of them
    /// are excluded first, so that no request moves from one to another.
    pub fn check_liveness(
        &mut self,
        now: Timestamp,
        timeout: Duration,
        can_replan: bool,
        commands: &mut CommandQueue,
    ) -> Vec<NodeId> {
        let mut silent_workers = Vec::new();
        if self.next_check_at.take_if(|at| *at <= now).is_none() {
            return silent_workers;
        }
        let counts = self.count_silent_workers(now, timeout);
        self.grace_period.record_silence(now, counts, can_replan);
        let is_expired = |since: Timestamp| now - since.max(self.grace_period.ends_at) > timeout;
        // A heartbeat that would be due before the next check goes out with this one.
        let heartbeat_due_before = now + CHECK_INTERVAL - GATEWAY_HEARTBEAT_INTERVAL;
        let mut is_any_reply_pending = false;
        self.watched_count = 0;
        for (&worker, link) in &mut self.links {
            let has_attempts = !link.slots.is_empty();
            let is_reply_pending = link.unanswered_reservation_count > 0;
            if !has_attempts && !is_reply_pending {
                continue;
            }
            is_any_reply_pending |= is_reply_pending;
            self.watched_count += 1;
            self.next_check_at = Some(now + CHECK_INTERVAL);
            if has_attempts && is_expired(link.last_received_at.max(link.watched_since))
                || is_reply_pending && is_expired(link.reply_pending_since)
            {
                silent_workers.push(worker);
            } else if has_attempts && link.last_sent_at < heartbeat_due_before {
                link.last_sent_at = now;
                commands.push_back(NetworkCommand::Send(worker, Message::Heartbeat));
            }
        }
        self.unanswered_since = self.unanswered_since.filter(|_| is_any_reply_pending);
        self.is_partitioned =
            (self.unanswered_since).is_some_and(|at| now - at > PARTITION_TIMEOUT);
        for &worker in &silent_workers {
            self.set_state(worker, LinkState::Disconnected);
            commands.push_back(NetworkCommand::Reset(worker));
        }
        silent_workers
    }
}
