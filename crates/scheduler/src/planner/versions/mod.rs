//! Chooses among the versions of a model. See `journal/rollouts.md`.
//!
//! New sessions follow the versions' shares. Any other request stays on the version that has the
//! longest prefix of it, and leaves only for its model's one **destination**. So a session moves at
//! most once while the destination stays the same.

mod estimates;
mod prefixes;
mod retirement;
mod shares;

use std::collections::BTreeMap;

use kvfleet_protocol::{BlockKey, Precedence, RefusalReason, Timestamp};
use smallvec::SmallVec;

use crate::DeploymentIndex;
use crate::index::{ChainLookup, SharedIndex};
use crate::planner::control::DeploymentUsage;
use crate::planner::{Decision, LocatedRequest, Planner};
pub use estimates::EstimateHistory;
use prefixes::PrefixTable;
pub use retirement::{ShrinkDetector, select_drain_timeout};
pub use shares::{VersionInput, VersionShare, compute_shares, is_routed_by_load};

/// A version with a lower load takes its share whatever the others' loads are.
const MAX_UNCONTENDED_LOAD: f64 = 0.7;
/// A retiring version gets new sessions only while the destination's load exceeds this and its own.
const MAX_DESTINATION_LOAD: f64 = 0.8;
/// Below this load, a retiring version keeps its share, since the fleet can compute all of its sessions again.
const MAX_IDLE_LOAD: f64 = 0.2;
/// The most sessions by which a version can be behind or ahead of its share.
const MAX_DEFICIT: f64 = 20.0;

#[derive(Default)]
pub struct VersionSelector {
    /// The ready deployments, each with the number of new sessions by which it is behind its share.
    versions: BTreeMap<DeploymentIndex, (VersionInput, f64)>,
    prefixes: PrefixTable,
    pub estimates: EstimateHistory,
}

/// One ready version of one request.
#[derive(Clone, Copy)]
struct Candidate {
    deployment: DeploymentIndex,
    share: VersionShare,
    deficit: f64,
    load: f64,
    /// The share of the request's blocks that its longest cached prefix covers.
    cached_share: f64,
    /// The hash of that prefix.
    prefix_key: Option<u64>,
    prompt_tokens: u32,
}

impl Candidate {
    /// Returns the load by which it competes for new sessions. Those of a retiring version would return
    /// when it has fewer workers.
    fn get_ranked_load(&self) -> f64 {
        match self.share.is_retiring && self.load > MAX_IDLE_LOAD {
            true => self.load.max(MAX_DESTINATION_LOAD),
            false => self.load.max(MAX_UNCONTENDED_LOAD),
        }
    }
}

type Candidates = SmallVec<[Candidate; 2]>;

/// Returns the load of the busier pool. Requests are refused from about 1.
fn compute_load(usage: DeploymentUsage) -> f64 {
    usage
        .decode_memory_share
        .max(usage.prefill_queue_share.max(0.0).powf(0.25))
}

impl VersionSelector {
    /// A change of a deployment's rule clears its deficit.
    pub fn set_inputs(&mut self, inputs: &[(DeploymentIndex, VersionInput)]) {
        self.versions = BTreeMap::from_iter(inputs.iter().map(|&(index, input)| {
            let previous = (self.versions.get(&index))
                .filter(|(previous, _)| previous.fixed_share == input.fixed_share);
            (index, (input, previous.map_or(0.0, |entry| entry.1)))
        }));
    }

    /// The shares are those among `candidates`, since an alias can join deployments of several models.
    fn assign_shares(&self, candidates: &mut Candidates) {
        let inputs = (candidates.iter()).map(|candidate| self.versions[&candidate.deployment].0);
        for (share, candidate) in compute_shares(inputs).into_iter().zip(candidates) {
            candidate.share = share;
        }
    }

    /// Returns the version that has the request's session, or `None` for a new session.
    fn find_session(&mut self, now: Timestamp, candidates: &Candidates) -> Option<Candidate> {
        let get_rank = |candidate: &Candidate| {
            (
                candidate.cached_share.to_bits(),
                candidate.share.is_destination,
            )
        };
        let holder = candidates.iter().copied().max_by_key(get_rank)?;
        let prefix = self
            .prefixes
            .record_request(now, holder.prefix_key?, holder.prompt_tokens);
        let destination = find_destination(candidates).filter(|_| prefix.has_moved);
        (!prefix.is_shared()).then(|| destination.unwrap_or(holder))
    }

    fn record_new_session(&mut self, candidates: &Candidates, chosen: DeploymentIndex) {
        for candidate in candidates {
            if let Some((_, deficit)) = self.versions.get_mut(&candidate.deployment)
                && candidate.share.fraction > 0.0
            {
                let change = candidate.share.fraction - f64::from(candidate.deployment == chosen);
                *deficit = (*deficit + change).clamp(-MAX_DEFICIT, MAX_DEFICIT);
            }
        }
    }
}

/// The estimate of a prompt that is already hashed, such as one with several choices, has that prompt's keys inverted.
fn count_stored_blocks(located: &LocatedRequest, index: &SharedIndex) -> u32 {
    let find_end = |lookup: &ChainLookup| {
        lookup
            .get_holdings()
            .iter()
            .map(|holding| holding.blocks.end)
            .max()
    };
    let find_inverted_end = || {
        let keys = located
            .request
            .chain
            .iter()
            .map(|key| BlockKey::from_bits(!u128::from_le_bytes(key.0)));
        let mut lookup = ChainLookup::default();
        index
            .read()
            .find_holdings(&Vec::from_iter(keys), 0, &mut lookup);
        find_end(&lookup)
    };
    find_end(&located.lookup)
        .or_else(find_inverted_end)
        .unwrap_or(0)
}

fn create_candidate(
    planner: &Planner,
    now: Timestamp,
    located: &LocatedRequest,
    index: &SharedIndex,
) -> Option<Candidate> {
    let (deployment, chain) = (located.deployment, &located.request.chain);
    let (_, deficit) = *planner.versions.versions.get(&deployment)?;
    let known_count = planner.versions.estimates.count_known_blocks(now, chain);
    let block_count = count_stored_blocks(located, index)
        .max(planner.count_booked_blocks(chain))
        .max(known_count) as usize;
    Some(Candidate {
        deployment,
        share: VersionShare::default(),
        prompt_tokens: located.request.prompt_tokens,
        deficit,
        load: compute_load(planner.get_usage(now, deployment)?),
        cached_share: block_count as f64 / chain.len().max(1) as f64,
        prefix_key: chain[..block_count]
            .last()
            .map(|key| key.to_head_fingerprint()),
    })
}

fn find_destination(candidates: &Candidates) -> Option<Candidate> {
    candidates
        .iter()
        .copied()
        .find(|candidate| candidate.share.is_destination)
}

/// Returns the versions to try for a session of `holder`.
fn order_for_session(holder: Candidate, candidates: &Candidates) -> Candidates {
    let mut order = Candidates::from_iter([holder]);
    if let Some(destination) = find_destination(candidates).filter(|_| !holder.share.is_destination)
    {
        // A move while the destination has room spares one after a refusal, when it may have none.
        let is_crowded = holder.share.is_retiring && holder.load > MAX_UNCONTENDED_LOAD;
        let should_move =
            (holder.share.fraction == 0.0 || is_crowded) && destination.load < MAX_UNCONTENDED_LOAD;
        order.insert(usize::from(!should_move), destination);
    }
    order
}

/// Returns the versions to try for a new session. A fixed share is also a limit, but a version with a
/// share of 0 takes what the others refuse, since its workers may not have been replaced yet.
fn order_for_new_session(candidates: &Candidates) -> Candidates {
    let mut order = candidates.clone();
    let get_claim = |candidate: &Candidate| candidate.deficit + candidate.share.fraction;
    if find_destination(candidates).is_some() {
        order.retain(|candidate| {
            !candidate.share.is_fixed
                || candidate.share.is_destination
                || get_claim(candidate) >= 0.0
        });
    }
    let get_rank = |candidate: &Candidate| {
        (
            candidate.share.fraction == 0.0,
            candidate.get_ranked_load(),
            -get_claim(candidate),
        )
    };
    order.sort_by(|first, second| {
        get_rank(first)
            .partial_cmp(&get_rank(second))
            .expect("loads and deficits are numbers")
    });
    order
}

/// Decides on the first version that does not refuse the request, and leaves it in `decision.located`.
pub fn decide_among_versions(
    planner: &mut Planner,
    now: Timestamp,
    decision: &mut Decision,
    index: &SharedIndex,
) {
    let versions = std::iter::once(&decision.located).chain(&decision.other_versions);
    let mut candidates = Candidates::from_iter(
        versions.filter_map(|located| create_candidate(planner, now, located, index)),
    );
    planner.versions.assign_shares(&mut candidates);
    let holder = planner.versions.find_session(now, &candidates);
    let order = match holder {
        Some(holder) => order_for_session(holder, &candidates),
        None => order_for_new_session(&candidates),
    };
    let (mut refusal, mut refused_version) = (RefusalReason::Unavailable, None);
    let mut session_deployment = None;
    for Candidate { deployment, .. } in order {
        if let Some(other) = decision
            .other_versions
            .iter_mut()
            .find(|other| other.deployment == deployment)
        {
            std::mem::swap(other, &mut decision.located);
        }
        let request = &decision.located.request;
        if holder.is_some() && request.precedence == Precedence::Flex {
            session_deployment.get_or_insert(request.deployment);
        }
        decision.explanation = Default::default();
        planner.decide(now, decision, index);
        match (&decision.result, holder) {
            (Ok(_), None) => return planner.versions.record_new_session(&candidates, deployment),
            (Ok(_), Some(holder)) => {
                if let Some(key) = holder
                    .prefix_key
                    .filter(|_| holder.deployment != deployment)
                {
                    planner.versions.prefixes.record_move(now, key);
                }
                return;
            }
            (&Err(reason), _) if refusal == RefusalReason::Unavailable => {
                (refusal, refused_version) = (reason, Some(decision.located.request.deployment))
            }
            (Err(_), _) => {}
        }
    }
    (decision.result, decision.refused_version) = (Err(refusal), refused_version);
    decision.explanation.flex_hints.session_deployment = session_deployment;
}
