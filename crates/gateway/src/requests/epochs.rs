//! Binds a request's keys to its cache policy and to an epoch.
//!
//! A request takes the epoch of its scope at submission. Once any node finds that a deletion may
//! cover it, its further attempts use a random epoch. No other request has those keys, and every
//! worker counts them as covered, so the request shares and stores nothing.

use std::sync::Arc;

use kvfleet_protocol::{AttemptId, BlockOwner, Prompt, Timestamp};
use rand::Rng;

use super::request::Phase;
use super::{RequestManager, Resumption, Submission};

/// Keeps a `request_nonce` other than 0, with which the choices of one response share their transient blocks.
pub(super) fn bind_cache_policy(prompt: &mut Prompt, random: &mut impl Rng, block_tokens: u32) {
    let request_nonce = match (prompt.cache_policy.max_cached_tokens, prompt.request_nonce) {
        (None, _) => 0,
        (Some(_), 0) => random.random(),
        (Some(_), nonce) => nonce,
    };
    prompt.bind_cache_policy(request_nonce, block_tokens);
}

impl<C> RequestManager<C> {
    /// Returns the token that a resumption of `submission` must bring if it is submitted now, or
    /// `None` if it resumes a request that a deletion may cover.
    pub fn get_epoch_token(&self, submission: &Submission) -> Option<u64> {
        let (view, scope) = (self.deletions.get_log_view(), submission.scope);
        let token = view.get_epoch_token(scope);
        let is_covered = match submission.resumption {
            None => false,
            Some(
                Resumption::WithToken(first_token)
                | Resumption::Resubmitted(first_token)
                | Resumption::Restarted(first_token),
            ) => first_token != Some(token),
            Some(Resumption::WithoutResponse { elapsed }) => {
                let start = &view.log.get_bounds().start;
                // Half of the retention time allows for the time that `elapsed` was in transit.
                view.log.has_record_after(start, scope)
                    || (start.count_records() > 0 && elapsed >= self.log_retention / 2)
            }
        };
        (!is_covered).then_some(token)
    }

    pub(super) fn assign_epoch(&mut self, slot: usize) {
        let token = self.get_epoch_token(&self.requests[slot].submission);
        let (view, submission) = (
            self.deletions.get_log_view(),
            &mut self.requests[slot].submission,
        );
        let (owner, position) = (
            view.log.get_owner(submission.scope),
            Arc::new(view.get_position()),
        );
        for (prompt, block_tokens) in submission.iter_prompts_mut() {
            let prompt = Arc::make_mut(prompt);
            bind_cache_policy(prompt, &mut self.random, block_tokens);
            prompt.set_owner(owner);
            prompt.log_position = Some(position.clone());
        }
        if token.is_none() {
            self.assign_random_epoch(slot);
        }
    }

    /// Precedes each attempt.
    pub(super) fn check_epoch(&mut self, slot: usize) {
        let (view, prompt) = (
            self.deletions.get_log_view(),
            &self.requests[slot].submission.prompt,
        );
        if (prompt.log_position.as_ref())
            .is_some_and(|position| view.is_obsolete(prompt.owner, position))
        {
            self.assign_random_epoch(slot);
        }
    }

    pub(super) fn assign_random_epoch(&mut self, slot: usize) {
        let epoch = self.random.random();
        for (prompt, _) in self.requests[slot].submission.iter_prompts_mut() {
            let prompt = Arc::make_mut(prompt);
            prompt.log_position = None;
            prompt.set_owner(BlockOwner {
                epoch,
                ..prompt.owner
            });
        }
    }

    pub(super) fn handle_obsolete_epoch(&mut self, now: Timestamp, attempt: AttemptId) {
        if let Some(slot) = self.requests.find_attempt(attempt, Phase::Planning) {
            self.assign_random_epoch(slot);
            self.retry_placement(now, slot);
        }
    }
}
