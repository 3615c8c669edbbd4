//! The state of one request that the driver shares with its HTTP task.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use kvfleet_protocol::{DeploymentId, Timestamp};
use parking_lot::{Mutex, MutexGuard};

use super::mailbox::MailboxAddress;
use super::mailbox::Outcome;
use crate::requests::{GrantedLifetime, RateStatus};

/// What the state machine has said about one request since its HTTP task last looked. Tokens
/// accumulate while a client does not read, which costs at most 4 bytes for each of `max_tokens`.
#[derive(Default)]
pub(crate) struct Progress {
    pub admitted_after: Option<Duration>,
    /// The deployment that answers, once the request is admitted.
    pub deployment: DeploymentId,
    /// See [`RequestManager::get_epoch_token`].
    pub epoch_token: Option<u64>,
    /// The fencing token of the last claim of a background response.
    pub claimed_token: u32,
    /// The tenant's limits at the admission or the refusal.
    pub rate_statuses: Option<Box<[RateStatus]>>,
    /// The deadline without the delivery margin, as of the admission.
    pub failure_time: Option<Timestamp>,
    pub first_token_at: Option<Timestamp>,
    /// Present from the first token or the completion on.
    pub cached_tokens: Option<u32>,
    /// Of one of several choices: those of its last prefill, by the plan until that ends.
    pub prefill_cached_tokens: Option<u32>,
    /// It was admitted on credit, which covers the choices that wait for its version.
    pub is_credited: bool,
    /// The one that was granted by the first token.
    pub lifetime: Option<GrantedLifetime>,
    /// Those of the plan at the admission.
    pub planned_cached_tokens: Option<u32>,
    /// All that `tokens` has had.
    pub token_count: u32,
    pub tokens: Vec<u32>,
    pub outcome: Option<Outcome>,
    /// The outcome is [`Failure::NeverStarted`].
    pub has_never_started: bool,
    pub(super) is_streaming: bool,
    pub(super) is_finished: bool,
    pub(super) waker: Option<Waker>,
    /// Admission wakes `waker` too.
    pub(super) is_admission_awaited: bool,
    /// Set by the HTTP task, and taken by the driver before its next update.
    pub(super) address: Option<MailboxAddress>,
}

impl Progress {
    /// Returns the cached tokens with which a choice counts once any choice of its response has a token.
    pub(crate) fn find_cached_tokens(&self) -> Option<u32> {
        self.cached_tokens.or(self.prefill_cached_tokens)
    }

    pub(super) fn is_readable(&self) -> bool {
        self.outcome.is_some() || (self.is_streaming && !self.tokens.is_empty())
    }
}

pub(crate) type SharedProgress = Arc<Mutex<Progress>>;

pub(super) fn append_update(
    mut progress: MutexGuard<'_, Progress>,
    tokens: &[u32],
    outcome: Option<Outcome>,
) {
    progress.tokens.extend_from_slice(tokens);
    progress.token_count += tokens.len() as u32;
    progress.is_finished = outcome.is_some();
    progress.outcome = outcome;
    let waker = progress.is_readable().then(|| progress.waker.take());
    drop(progress);
    if let Some(waker) = waker.flatten() {
        waker.wake();
    }
}
