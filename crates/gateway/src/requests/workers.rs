//! Connections to workers: membership, heartbeats and failure detection.

use std::time::Duration;

use kvfleet_protocol::{
    GATEWAY_HEARTBEAT_INTERVAL, MembershipUpdate, Message, NetworkCommand, NodeId, Timestamp,
};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::CommandQueue;
use super::suspicion::{SilenceCounts, Suspicion};

/// The time between liveness checks while any worker has attempts.
const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// A worker that has owed a reply for longer than this is unlikely to send it in the next few
/// milliseconds.
const SLOW_REPLY_TIME: Duration = Duration::from_millis(60);
/// A gateway whose reservations no worker has answered for this long is cut off from the fleet.
const CUT_OFF_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
struct WorkerLink {
    is_connected: bool,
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
    /// Since when a `ReserveReply` is owed. This detects a partition towards the worker, through
    /// which its tokens and heartbeats still arrive.
    reply_owed_since: Timestamp,
}

#[derive(Default)]
pub(super) struct WorkerLinks {
    links: FxHashMap<NodeId, WorkerLink>,
    connected_count: usize,
    /// Sorted. The known workers that are disconnected or owe an overdue `ReserveReply`.
    excluded_workers: Vec<NodeId>,
    next_check_at: Option<Timestamp>,
    /// The time of the first reservation since any worker last answered one.
    unanswered_since: Option<Timestamp>,
    is_cut_off: bool,
}

impl WorkerLinks {
    pub fn get_known_count(&self) -> usize {
        self.links.len()
    }

    pub fn get_connected_count(&self) -> usize {
        self.connected_count
    }

    pub fn get_excluded_workers(&self) -> &[NodeId] {
        &self.excluded_workers
    }

    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    pub fn is_usable(&self, worker: NodeId) -> bool {
        self.links.contains_key(&worker) && self.excluded_workers.binary_search(&worker).is_err()
    }

    /// Returns whether some worker is excluded only for a reply that may be about to arrive.
    pub fn has_slow_worker(&self, now: Timestamp) -> bool {
        let mut links = (self.excluded_workers.iter()).filter_map(|id| self.links.get(id));
        links.any(|link| link.is_connected && now - link.reply_owed_since < SLOW_REPLY_TIME)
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
                self.forget_if_unused(worker, commands);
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
            self.forget_if_unused(worker, commands);
        }
    }

    fn forget_if_unused(&mut self, worker: NodeId, commands: &mut CommandQueue) {
        if let Some(link) = self.links.get(&worker)
            && link.slots.is_empty()
            && link.listing_schedulers.is_empty()
            && (link.is_delisted || !link.is_connected)
        {
            self.connected_count -= usize::from(link.is_connected);
            self.links.remove(&worker);
            self.set_excluded(worker, false);
            commands.push_back(NetworkCommand::Forget(worker));
        }
    }

    pub fn set_excluded(&mut self, worker: NodeId, is_excluded: bool) {
        match (self.excluded_workers.binary_search(&worker), is_excluded) {
            (Err(index), true) => self.excluded_workers.insert(index, worker),
            (Ok(index), false) => drop(self.excluded_workers.remove(index)),
            _ => {}
        }
    }

    pub fn handle_connection(&mut self, worker: NodeId) {
        if let Some(link) = self.links.get_mut(&worker) {
            self.connected_count += usize::from(!std::mem::replace(&mut link.is_connected, true));
            self.set_excluded(worker, false);
        }
    }

    /// Returns the slots of the worker's requests. It stays excluded until a new connection opens,
    /// which proves that it runs and that both directions work.
    pub fn handle_disconnection(
        &mut self,
        worker: NodeId,
        commands: &mut CommandQueue,
    ) -> Vec<usize> {
        let Some(link) = self.links.get_mut(&worker) else {
            return Vec::new();
        };
        self.connected_count -= usize::from(std::mem::take(&mut link.is_connected));
        link.unanswered_reservation_count = 0;
        let slots = link.slots.drain().collect();
        self.set_excluded(worker, true);
        self.forget_if_unused(worker, commands);
        slots
    }

    /// Returns whether `peer` is a connected worker. Other messages of a worker were in flight when
    /// its connection was reset.
    #[inline]
    pub fn record_message(&mut self, now: Timestamp, peer: NodeId) -> bool {
        let link = self.links.get_mut(&peer).filter(|link| link.is_connected);
        link.map(|link| link.last_received_at = now).is_some()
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
            link.reply_owed_since = now;
        }
        link.unanswered_reservation_count += 1;
        self.unanswered_since.get_or_insert(now);
        self.next_check_at.get_or_insert(now + CHECK_INTERVAL);
    }

    pub fn detach_request(&mut self, worker: NodeId, slot: usize, commands: &mut CommandQueue) {
        if let Some(link) = self.links.get_mut(&worker) {
            link.slots.remove(&slot);
            if link.is_delisted {
                self.forget_if_unused(worker, commands);
            }
        }
    }

    /// Any reply, even a late one, ends the exclusion that a reservation timeout began.
    pub fn record_reservation_reply(&mut self, now: Timestamp, worker: NodeId) {
        if let Some(link) = self.links.get_mut(&worker) {
            link.unanswered_reservation_count = link.unanswered_reservation_count.saturating_sub(1);
            link.reply_owed_since = now;
            (self.unanswered_since, self.is_cut_off) = (None, false);
            self.set_excluded(worker, false);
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
            && link.is_connected
        {
            link.last_sent_at = now;
            commands.push_back(NetworkCommand::Send(worker, message));
        }
    }

    fn count_quiet_workers(&self, quiet_since: Timestamp) -> SilenceCounts {
        let mut counts = SilenceCounts {
            fleet_size: self.connected_count,
            ..SilenceCounts::default()
        };
        for link in self.links.values() {
            let is_heard = link.last_received_at >= quiet_since;
            let is_quiet = !is_heard && !link.slots.is_empty() && link.watched_since < quiet_since;
            counts.watched_count += usize::from(is_heard || is_quiet);
            counts.quiet_count += usize::from(is_quiet);
        }
        counts
    }

    /// If a check is due, sends heartbeats, and resets and returns the silent workers. All of them
    /// are excluded first, so that no request moves from one to another.
    pub fn check_liveness(
        &mut self,
        now: Timestamp,
        suspicion: &mut Suspicion,
        is_streaming: impl Fn(usize) -> bool,
        commands: &mut CommandQueue,
    ) -> Vec<NodeId> {
        let mut silent_workers = Vec::new();
        if self.next_check_at.take_if(|at| *at <= now).is_none() {
            return silent_workers;
        }
        suspicion.record_silence(
            now,
            self.count_quiet_workers(now - suspicion.get_quiet_time()),
        );
        let excused_until = suspicion.get_excused_until();
        let silent_before = now - suspicion.get_worker_timeout();
        let stalled_before = now - suspicion.get_streaming_timeout();
        // A heartbeat that would be due before the next check goes out with this one.
        let heartbeat_due_before = now + CHECK_INTERVAL - GATEWAY_HEARTBEAT_INTERVAL;
        let mut is_any_reply_owed = false;
        for (&worker, link) in &mut self.links {
            let has_attempts = !link.slots.is_empty();
            let is_reply_owed = link.unanswered_reservation_count > 0;
            if !has_attempts && !is_reply_owed {
                continue;
            }
            is_any_reply_owed |= is_reply_owed;
            self.next_check_at = Some(now + CHECK_INTERVAL);
            let silent_since = (link.last_received_at.max(link.watched_since)).max(excused_until);
            let is_silent = has_attempts && silent_since < silent_before
                || silent_since < stalled_before && link.slots.iter().copied().any(&is_streaming)
                || is_reply_owed && link.reply_owed_since.max(excused_until) < silent_before;
            if is_silent {
                silent_workers.push(worker);
            } else if has_attempts && link.last_sent_at < heartbeat_due_before {
                link.last_sent_at = now;
                commands.push_back(NetworkCommand::Send(worker, Message::Heartbeat));
            }
        }
        self.unanswered_since = self.unanswered_since.filter(|_| is_any_reply_owed);
        self.is_cut_off = (self.unanswered_since).is_some_and(|at| now - at > CUT_OFF_TIMEOUT);
        for &worker in &silent_workers {
            self.set_excluded(worker, true);
            commands.push_back(NetworkCommand::Reset(worker));
        }
        silent_workers
    }
}
