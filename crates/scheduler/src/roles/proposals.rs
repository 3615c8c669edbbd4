//! The proposals that workers have not answered, and those of the present observation.

use std::time::Duration;

use kvfleet_protocol::{NodeId, Role, RoleProposal, Timestamp};
use rustc_hash::FxHashMap;

use super::estimate::POOLS;
use super::view::{FleetView, PoolMember};

/// A proposal counts as accepted for this long, until a report shows that.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(3);
/// A worker that ignored a proposal follows another scheduler, so others go first for this long.
const PROPOSAL_RETRY_INTERVAL: Duration = Duration::from_secs(10);

struct SentProposal {
    epoch: u64,
    role: Role,
    sent_at: Timestamp,
}

pub struct Proposals {
    migrate_after: Duration,
    sent: FxHashMap<NodeId, SentProposal>,
    round_started_at: Timestamp,
    unsent: Vec<(NodeId, RoleProposal)>,
}

impl Proposals {
    pub fn new(migrate_after: Duration) -> Self {
        Self {
            migrate_after,
            sent: FxHashMap::default(),
            round_started_at: Timestamp::ZERO,
            unsent: Vec::new(),
        }
    }

    /// Returns `members` with the effect of the earlier proposals.
    pub fn start_round<'a>(
        &mut self,
        now: Timestamp,
        members: &'a [PoolMember<'a>],
    ) -> FleetView<'a> {
        self.round_started_at = now;
        (self.sent).retain(|_, proposal| now - proposal.sent_at < PROPOSAL_RETRY_INTERVAL);
        let predict_role = |&PoolMember { id, status, .. }: &PoolMember| {
            let proposal = (self.sent.get(&id)).filter(|proposal| proposal.epoch == status.epoch);
            let role = match (&status.switch, proposal) {
                (Some(switch), _) => switch.target,
                (None, Some(proposal)) if now - proposal.sent_at < PROPOSAL_TIMEOUT => {
                    proposal.role
                }
                _ => status.role,
            };
            (role, proposal.is_some())
        };
        let (roles, has_proposal) = members.iter().map(predict_role).unzip();
        FleetView {
            members,
            roles,
            has_proposal,
        }
    }

    /// Proposes `pool` to the worker with `index`, and updates `view` for the round's later decisions.
    pub fn propose_role(&mut self, view: &mut FleetView, index: usize, pool: usize, reason: &str) {
        let member = &view.members[index];
        let (epoch, role, sent_at) = (member.status.epoch, POOLS[pool], self.round_started_at);
        (view.roles[index], view.has_proposal[index]) = (role, true);
        self.sent.insert(
            member.id,
            SentProposal {
                epoch,
                role,
                sent_at,
            },
        );
        let proposal = RoleProposal {
            epoch,
            role,
            migrate_after: self.migrate_after,
            is_pool_empty: false,
            reason: reason.to_owned(),
        };
        self.unsent.push((member.id, proposal));
    }

    /// Repeats the proposal of the present switch of `member`, with a `migrate_after` of zero.
    /// A repetition keeps the worker's epoch and has no answer, so it is not recorded.
    pub fn propose_migration(&mut self, member: &PoolMember) {
        if let Some(switch) = &member.status.switch {
            let proposal = RoleProposal {
                epoch: member.status.epoch,
                role: switch.target,
                migrate_after: Duration::ZERO,
                is_pool_empty: false,
                reason: switch.reason.clone(),
            };
            self.unsent.push((member.id, proposal));
        }
    }

    /// Returns the round's proposals. A worker that switches to `empty_pool` does not wait for its requests.
    pub fn finish_round(&mut self, empty_pool: Option<usize>) -> Vec<(NodeId, RoleProposal)> {
        for (_, proposal) in &mut self.unsent {
            if empty_pool.is_some_and(|pool| POOLS[pool] == proposal.role) {
                (proposal.is_pool_empty, proposal.migrate_after) = (true, Duration::ZERO);
            }
        }
        std::mem::take(&mut self.unsent)
    }
}
