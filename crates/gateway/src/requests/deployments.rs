//! The deployments that schedulers list, and the choice of a request's version.
//!
//! Invariant: a request's version is fixed by its `Admitted` event, which clears `other_versions`. `Start`,
//! `Activate` and `Attach` name that version, and workers check it, so no answer has tokens of another.

use std::mem::swap;
use std::sync::Arc;

use kvfleet_protocol::{
    DeploymentId, DeploymentState, LatencyTargets, Message, NetworkCommand, TrafficRules,
};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::request::Phase;
use super::{RequestManager, Submission};

impl Submission {
    /// Swaps `deployment` in from `other_versions`, if it is there.
    pub(super) fn select_version(&mut self, deployment: DeploymentId) {
        if let Some(other) = self
            .other_versions
            .iter_mut()
            .find(|other| other.deployment == deployment)
        {
            swap(&mut self.deployment, &mut other.deployment);
            swap(&mut self.block_tokens, &mut other.block_tokens);
            swap(&mut self.prompt, &mut other.prompt);
        }
    }
}

impl<C> RequestManager<C> {
    /// Returns the deployments that have workers. The `Arc` is replaced only when they change.
    pub fn get_deployments(&self) -> &Arc<[DeploymentState]> {
        &self.deployments
    }

    pub(super) fn find_deployment(&self, id: DeploymentId) -> Option<&DeploymentState> {
        let index = self.deployment_ids.iter().position(|&other| other == id)?;
        Some(&self.deployments[index])
    }

    /// Counts the new requests that were refused as unavailable although the schedulers list a version
    /// of theirs as ready. Another gateway may reach what this one does not.
    pub fn get_unreachable_count(&self) -> u64 {
        self.unreachable_count
    }

    /// The request is about to be refused as unavailable.
    pub(super) fn record_unavailable_request(&mut self, slot: usize) {
        let request = &self.requests[slot];
        let others = request.submission.other_versions.iter();
        let mut ids = (others.map(|other| other.deployment)).chain([request.submission.deployment]);
        let is_served = ids.any(|id| self.find_deployment(id).is_some_and(|state| state.is_ready));
        self.unreachable_count += u64::from(is_served && !request.is_admitted());
    }

    /// The gateway's own targets apply to the deployment of its config.
    pub(super) fn get_targets(&self, slot: usize) -> LatencyTargets {
        let deployment =
            Some(self.requests[slot].submission.deployment).filter(|&id| id != self.own_deployment);
        deployment
            .and_then(|id| self.find_deployment(id)?.deployment.targets)
            .unwrap_or(LatencyTargets {
                first_token: self.config.first_token_target,
                token_interval: self.config.token_interval_target,
            })
    }

    /// Merges the lists of the ready schedulers. The result stays while none is ready.
    pub(super) fn update_deployments(&mut self) {
        let mut states = Vec::<DeploymentState>::new();
        for state in self.schedulers.iter_deployments() {
            match states
                .iter_mut()
                .find(|other| other.deployment.get_id() == state.deployment.get_id())
            {
                Some(other) if other.is_ready => {
                    other.max_context_tokens =
                        other.max_context_tokens.max(state.max_context_tokens)
                }
                Some(other) => other.clone_from(state),
                None => states.push(state.clone()),
            }
        }
        if !states.is_empty() && *self.deployments != states {
            self.deployment_ids = states
                .iter()
                .map(|state| state.deployment.get_id())
                .collect();
            self.deployments = states.into();
            self.credits.retain(|id, credit| {
                self.deployment_ids.contains(id) || credit.has_unsettled_charge()
            });
        }
    }

    /// Returns the version whose credit the request takes: that of its plan, or else that with the largest share.
    /// A flex request waits in the queue of its `flex_version`, or else of one that it draws by the shares.
    pub(super) fn select_default_version(&self, slot: usize) -> DeploymentId {
        let submission = &self.requests[slot].submission;
        if self.requests[slot].phase == Phase::Reserving {
            return submission.deployment;
        } else if let Some(version) = self.requests[slot].flex_version
            && !submission.other_versions.is_empty()
        {
            return version;
        }
        // `state.share` is of one `model.name`, but an alias can join several.
        let get_share = |id| {
            self.find_deployment(id).map_or(0.0, |state| {
                let rule = self
                    .traffic_rules
                    .get_fixed_share(&state.deployment.to_string());
                match state.share {
                    1.0 => rule.unwrap_or(1.0),
                    share => share.into(),
                }
            })
        };
        let others = submission
            .other_versions
            .iter()
            .map(|other| other.deployment);
        if submission.service_tier.is_flex() && !submission.other_versions.is_empty() {
            // The seed and the order make every call for one request agree.
            let mut ids = Vec::from_iter(others.chain([submission.deployment]));
            ids.sort_unstable();
            let mut random = Xoshiro256PlusPlus::seed_from_u64(submission.id.0);
            let drawn_id = ids.choose_weighted(&mut random, |&id| get_share(id));
            return drawn_id.map_or(submission.deployment, |&id| id);
        }
        others.fold(submission.deployment, |best, id| {
            if get_share(id) > get_share(best) {
                id
            } else {
                best
            }
        })
    }

    /// Makes the live attempt one of `deployment`, for which a scheduler has planned. Returns false if the
    /// request has been admitted with another version since it asked.
    pub(super) fn accept_version(&mut self, slot: usize, deployment: DeploymentId) -> bool {
        if !self.requests[slot].submission.other_versions.is_empty() {
            // The charge is in the account of the present version.
            self.settle_credit(slot);
        }
        let request = &mut self.requests[slot];
        request.submission.select_version(deployment);
        if let Some(placement) = &mut request.attempt.placement
            && !placement.plan_request.other_versions.is_empty()
        {
            let version = placement
                .plan_request
                .iter_versions()
                .find(|version| version.deployment == deployment);
            // The chain differs if the epoch has changed, or if the prompt has replaced its estimate.
            let Some(version) =
                version.filter(|version| version.chain == request.submission.prompt.chain)
            else {
                return false;
            };
            placement.plan_request = version.into();
            placement.prompt = request.submission.prompt.clone();
        }
        request.submission.deployment == deployment
    }

    pub fn relay_traffic_rules(&mut self, rules: &TrafficRules) {
        if self.traffic_rules.merge_rules(rules) {
            let message = Message::TrafficRules(self.traffic_rules.clone().into());
            self.commands.extend(
                self.schedulers
                    .iter_ids()
                    .map(|id| NetworkCommand::Send(id, message.clone())),
            );
        }
    }
}
