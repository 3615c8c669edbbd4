//! A worker's role, and the switch of an elastic worker to the other one.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    NodeId, Role, RoleAuthority, RoleProposal, RoleStatus, RoleSwitch, Timestamp,
};

/// A connected scheduler that is silent for this long is unreachable. A live one pings each second.
const SCHEDULER_TIMEOUT: Duration = Duration::from_secs(3);
/// A scheduler that has missed a ping no longer overrides one of a higher rank. It may have been lost
/// together with a pool, whose refill must not wait for `SCHEDULER_TIMEOUT`.
const AUTHORITY_TIMEOUT: Duration = Duration::from_millis(1300);
/// A sequence too large to move without a noticeable gap gets this long to finish, from the start
/// of the migration.
const LARGE_SEQUENCE_TIMEOUT: Duration = Duration::from_secs(60);

struct SchedulerLink {
    id: NodeId,
    rank: u32,
    authority: RoleAuthority,
    last_received_at: Timestamp,
}

struct Switch {
    status: RoleSwitch,
    /// From this time running sequences move to other workers, a few at a time.
    migrate_at: Timestamp,
    /// At this time all remaining requests move.
    return_at: Timestamp,
}

/// What a switch needs next.
#[derive(PartialEq, Eq)]
pub(crate) enum SwitchAction {
    MigrateSequences,
    ReturnRequests,
    SwitchEngine(Role),
}

pub(crate) enum ProposalOutcome {
    Ignored,
    /// The present switch continues with the same status. Its sequences may migrate sooner.
    Repeated,
    /// A new worker has its first role, at once.
    Assigned(Role),
    /// A switch has started, or was replaced or cancelled.
    SwitchChanged,
}

pub(crate) struct RoleState {
    role: Role,
    is_elastic: bool,
    epoch: u64,
    min_role_time: Duration,
    drain_timeout: Duration,
    accepts_at: Timestamp,
    switch: Option<Switch>,
    /// Sorted by rank.
    schedulers: Vec<SchedulerLink>,
}

impl RoleState {
    pub fn new(config: &Config, role: Role, is_elastic: bool) -> Self {
        Self {
            role,
            is_elastic,
            epoch: 0,
            min_role_time: config.worker.min_role_time,
            drain_timeout: config.worker.drain_timeout,
            accepts_at: Timestamp::ZERO,
            switch: None,
            schedulers: Vec::new(),
        }
    }

    pub fn get_role(&self) -> Role {
        self.role
    }

    pub fn can_take_work(&self) -> bool {
        self.role != Role::Auto && self.switch.is_none()
    }

    pub fn is_emptying(&self) -> bool {
        (self.switch.as_ref()).is_some_and(|switch| !switch.status.is_empty)
    }

    pub fn get_status(&self, now: Timestamp) -> RoleStatus {
        RoleStatus {
            role: self.role,
            is_elastic: self.is_elastic,
            epoch: self.epoch,
            accepts_after: self.accepts_at - now,
            switch: self.switch.as_ref().map(|switch| switch.status.clone()),
        }
    }

    /// Adds a connected scheduler, or changes its rank. Rank 0 is the highest.
    pub fn set_scheduler_rank(&mut self, now: Timestamp, id: NodeId, rank: u32) {
        let known = self.schedulers.iter().find(|link| link.id == id);
        let authority = known.map_or(RoleAuthority::Unready, |link| link.authority);
        self.remove_scheduler(id);
        self.schedulers.push(SchedulerLink {
            id,
            rank,
            authority,
            last_received_at: now,
        });
        self.schedulers.sort_by_key(|link| link.rank);
    }

    pub fn remove_scheduler(&mut self, id: NodeId) {
        self.schedulers.retain(|link| link.id != id);
    }

    pub fn record_receipt(&mut self, now: Timestamp, id: NodeId) {
        if let Some(link) = self.schedulers.iter_mut().find(|link| link.id == id) {
            link.last_received_at = now;
        }
    }

    pub fn set_scheduler_authority(&mut self, id: NodeId, authority: RoleAuthority) {
        if let Some(link) = self.schedulers.iter_mut().find(|link| link.id == id) {
            link.authority = authority;
        }
    }

    /// Excludes a `pause` of this process from the schedulers' silence.
    pub fn extend_timeouts(&mut self, now: Timestamp, pause: Duration) {
        for link in &mut self.schedulers {
            link.last_received_at = now.min(link.last_received_at + pause);
        }
    }

    /// Returns the connected schedulers that are not silent, the highest rank first.
    pub fn iter_reachable_schedulers(&self, now: Timestamp) -> impl Iterator<Item = NodeId> {
        self.iter_links(now, SCHEDULER_TIMEOUT).map(|link| link.id)
    }

    /// Returns the schedulers that were heard within `timeout`, the highest rank first.
    fn iter_links(
        &self,
        now: Timestamp,
        timeout: Duration,
    ) -> impl Iterator<Item = &SchedulerLink> {
        (self.schedulers.iter()).filter(move |link| now - link.last_received_at < timeout)
    }

    /// Returns the one scheduler whose proposals count.
    fn select_scheduler(&self, now: Timestamp) -> Option<NodeId> {
        let first = self.iter_links(now, SCHEDULER_TIMEOUT).take(1);
        let links = first.chain(self.iter_links(now, AUTHORITY_TIMEOUT));
        Some(links.min_by_key(|link| link.authority)?.id)
    }

    pub fn handle_proposal(
        &mut self,
        now: Timestamp,
        sender: NodeId,
        proposal: RoleProposal,
    ) -> ProposalOutcome {
        let is_acceptable = self.is_elastic
            && self.select_scheduler(now) == Some(sender)
            && proposal.epoch == self.epoch
            && self.get_engine_target().is_none()
            && (now >= self.accepts_at || proposal.is_pool_empty)
            && matches!(proposal.role, Role::Prefill | Role::Decode)
            && (self.switch.is_some() || proposal.role != self.role);
        if !is_acceptable {
            return ProposalOutcome::Ignored;
        }
        let migrate_at = now + proposal.migrate_after;
        if let Some(switch) = &mut self.switch
            && proposal.role == switch.status.target
            && !proposal.is_pool_empty
        {
            switch.migrate_at = switch.migrate_at.min(migrate_at);
            return ProposalOutcome::Repeated;
        }
        tracing::info!(role = proposal.role.as_str(), reason = ?proposal.reason, "accepted a role");
        self.epoch += 1;
        if self.role == Role::Auto {
            self.role = proposal.role;
            return ProposalOutcome::Assigned(self.role);
        }
        self.accepts_at = now;
        self.switch = (proposal.role != self.role).then(|| Switch {
            status: RoleSwitch {
                target: proposal.role,
                is_empty: false,
                reason: proposal.reason,
            },
            migrate_at,
            return_at: match self.role {
                _ if proposal.is_pool_empty => now,
                Role::Prefill => now + self.drain_timeout,
                _ => migrate_at + LARGE_SEQUENCE_TIMEOUT,
            },
        });
        ProposalOutcome::SwitchChanged
    }

    /// `is_empty` says that the worker has no request.
    pub fn poll_switch(&mut self, now: Timestamp, is_empty: bool) -> Option<SwitchAction> {
        let switch = (self.switch.as_mut()).filter(|switch| !switch.status.is_empty)?;
        if is_empty {
            switch.status.is_empty = true;
            Some(SwitchAction::SwitchEngine(switch.status.target))
        } else if now >= switch.return_at {
            Some(SwitchAction::ReturnRequests)
        } else {
            (now >= switch.migrate_at).then_some(SwitchAction::MigrateSequences)
        }
    }

    /// Returns the role that the engine is changing to, if it is.
    pub fn get_engine_target(&self) -> Option<Role> {
        let status = &self.switch.as_ref()?.status;
        status.is_empty.then_some(status.target)
    }

    /// The engine has changed its role. Returns the new role, if a switch waited for that.
    pub fn finish_switch(&mut self, now: Timestamp) -> Option<Role> {
        self.role = self.get_engine_target()?;
        (self.switch, self.accepts_at) = (None, now + self.min_role_time);
        tracing::info!(role = self.role.as_str(), "switched the role");
        Some(self.role)
    }
}
