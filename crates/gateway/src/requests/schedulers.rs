//! The gateway's view of the scheduler replicas, and their order of preference.

use std::time::Duration;

use kvfleet_protocol::{Message, NodeId, SchedulerHeartbeat, Timestamp};
use rustc_hash::FxHashSet;

/// The time without any message after which a scheduler counts as silent.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(500);
/// A scheduler whose reply is overdue for this long gets one plan request each `PROBE_INTERVAL`
/// until it replies. Waiting for it would only delay the refusal of the others.
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_millis(50);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct SchedulerLink {
    pub id: NodeId,
    pub rank: u32,
    pub heartbeat: SchedulerHeartbeat,
    pub last_received_at: Timestamp,
    /// When a plan request timed out, if no reply has come since. Heartbeats do not clear this,
    /// because they still arrive through a one-way partition.
    pub reply_overdue_since: Option<Timestamp>,
    /// The time of the last plan request on this connection.
    pub last_asked_at: Timestamp,
    pub members: FxHashSet<NodeId>,
    /// The shared plans that wait for the next batch.
    pub unsent_plans: Vec<Message>,
}

impl SchedulerLink {
    pub fn is_silent(&self, now: Timestamp) -> bool {
        self.reply_overdue_since.is_some() || now - self.last_received_at > HEARTBEAT_TIMEOUT
    }

    /// The overdue reply usually shows the end of the fault. Probes cover one that never comes,
    /// because its request was lost with an earlier connection.
    fn can_plan(&self, now: Timestamp) -> bool {
        let is_unresponsive =
            (self.reply_overdue_since).is_some_and(|since| now - since >= UNRESPONSIVE_TIMEOUT);
        self.heartbeat.is_ready && (!is_unresponsive || now - self.last_asked_at >= PROBE_INTERVAL)
    }
}

/// The connected schedulers.
#[derive(Default)]
pub(super) struct SchedulerSet {
    links: Vec<SchedulerLink>,
}

impl SchedulerSet {
    pub fn insert(&mut self, now: Timestamp, id: NodeId, rank: u32) {
        self.links.push(SchedulerLink {
            id,
            rank,
            heartbeat: SchedulerHeartbeat::default(),
            last_received_at: now,
            reply_overdue_since: None,
            last_asked_at: Timestamp::ZERO,
            members: FxHashSet::default(),
            unsent_plans: Vec::new(),
        });
    }

    pub fn remove(&mut self, id: NodeId) -> Option<SchedulerLink> {
        let index = self.links.iter().position(|link| link.id == id)?;
        Some(self.links.remove(index))
    }

    pub fn get_mut(&mut self, id: NodeId) -> Option<&mut SchedulerLink> {
        self.links.iter_mut().find(|link| link.id == id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &SchedulerLink> {
        self.links.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut SchedulerLink> {
        self.links.iter_mut()
    }

    pub fn is_listed(&self, worker: NodeId) -> bool {
        self.iter().any(|link| link.members.contains(&worker))
    }

    /// Returns the best ready scheduler outside `skipped`. Preference goes to one that answers,
    /// then to one that reaches most of the fleet, then to a complete index, then to rank.
    pub fn select(&self, now: Timestamp, skipped: &[NodeId]) -> Option<NodeId> {
        let responsive = self.iter().filter(|link| !link.is_silent(now));
        let fleet_size = responsive
            .map(|link| link.heartbeat.active_worker_count)
            .max();
        self.iter()
            .filter(|link| link.can_plan(now) && !skipped.contains(&link.id))
            .min_by_key(|link| {
                let is_partitioned = u64::from(link.heartbeat.active_worker_count) * 10
                    < u64::from(fleet_size.unwrap_or(0)) * 9;
                (
                    link.is_silent(now),
                    is_partitioned,
                    !link.heartbeat.is_index_complete,
                    link.rank,
                )
            })
            .map(|link| link.id)
    }
}
