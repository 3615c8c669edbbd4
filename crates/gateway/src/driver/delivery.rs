//! Passes a request's events to its HTTP task, up to the client's stop condition.

use std::sync::Arc;

use kvfleet_protocol::{FinishReason, RequestId, Timestamp};

use super::mailbox::MailboxAddress;
use super::mailbox::Outcome;
use super::progress::{SharedProgress, append_update};
use crate::answer::{AnswerText, Completion, DeltaQueue};
use crate::error::ApiError;
use crate::requests::{Failure, RequestEvent};

/// Where the driver puts the events of one request.
pub(super) enum Destination {
    Progress(SharedProgress),
    Mailbox(MailboxAddress),
}

impl Destination {
    fn deliver_update(
        &mut self,
        now: Timestamp,
        id: RequestId,
        tokens: &[u32],
        outcome: Option<Outcome>,
    ) {
        let mut progress = match self {
            Self::Mailbox(address) => return address.send_update(id, tokens, outcome),
            Self::Progress(progress) => progress.lock(),
        };
        if let Some(address) = progress.address.take() {
            drop(progress);
            address.send_update(id, tokens, outcome);
            *self = Self::Mailbox(address);
            return;
        }
        if !tokens.is_empty() {
            progress.first_token_at.get_or_insert(now);
        }
        append_update(progress, tokens, outcome);
    }
}

/// Ends an answer at the client's stop condition. It runs in the driver, so that the work ends
/// even while the client is not reading, and it does not wait for the playout buffer.
pub(super) struct StopFilter {
    text: AnswerText,
    /// The tokens that `text` has taken. It takes none after the stop.
    checked_count: usize,
    delivered_count: usize,
}

impl StopFilter {
    pub(super) fn new(text: AnswerText) -> Box<Self> {
        Box::new(Self {
            text,
            checked_count: 0,
            delivered_count: 0,
        })
    }

    /// Returns `None` unless the answer has met a stop condition.
    pub(super) fn count_tokens_until_stop(&self) -> Option<u32> {
        (self.text.get_stop_reason()).map(|_| self.checked_count as u32)
    }
}

/// What the driver keeps for one request.
pub(super) struct RequestContext {
    pub(super) destination: Destination,
    pub(super) stop_filter: Option<Box<StopFilter>>,
    pub(super) deltas: Option<Arc<DeltaQueue>>,
}

impl RequestContext {
    /// Returns whether the work must end, because `event` met a stop condition or lacks its deltas.
    pub(super) fn deliver_event(
        &mut self,
        now: Timestamp,
        id: RequestId,
        event: RequestEvent<'_>,
        received_tokens: &[u32],
        cached_tokens: Option<u32>,
    ) -> bool {
        let (tokens, outcome) = match event {
            RequestEvent::Admitted { after, deployment } => {
                if let Destination::Progress(progress) = &self.destination {
                    let progress = &mut *progress.lock();
                    (progress.admitted_after, progress.deployment) = (Some(after), deployment);
                    if let Some(waker) = progress.waker.take_if(|_| progress.is_admission_awaited) {
                        waker.wake();
                    }
                }
                return false;
            }
            RequestEvent::Tokens(tokens) => (tokens, None),
            RequestEvent::Completed {
                tokens,
                finish_reason,
                cached_tokens,
                lifetime,
                ..
            } => {
                let completion = Completion {
                    finish_reason,
                    cached_tokens,
                    lifetime,
                    is_stopped_by_client: false,
                };
                (tokens, Some(Ok(completion)))
            }
            RequestEvent::Refused {
                refusal,
                retry_after,
            } => (
                &[][..],
                Some(Err(ApiError::refuse_with_delay(refusal, retry_after))),
            ),
            RequestEvent::Failed(failure) => {
                if let Destination::Progress(progress) = &self.destination {
                    progress.lock().has_never_started = failure == Failure::NeverStarted;
                }
                (&[][..], Some(Err(failure.into())))
            }
        };
        if (self.deltas.as_ref()).is_some_and(|deltas| !deltas.record_tokens(tokens.len())) {
            if outcome.is_some() {
                let failure = Some(Err(Failure::EngineFailed.into()));
                self.destination.deliver_update(now, id, &[], failure);
            }
            return outcome.is_none();
        }
        if let Some(filter) = &mut self.stop_filter {
            filter.checked_count +=
                (filter.text).append_tokens(&received_tokens[filter.checked_count..]);
            if filter.text.get_stop_reason().is_some() {
                if outcome.is_none() {
                    return true;
                }
                // A failure after the stop does not concern the answer.
                let completion = Completion {
                    finish_reason: FinishReason::Stop,
                    cached_tokens: cached_tokens.unwrap_or(0),
                    lifetime: outcome.and_then(|outcome| outcome.ok()?.lifetime),
                    is_stopped_by_client: true,
                };
                let last_tokens = &received_tokens[filter.delivered_count..filter.checked_count];
                self.destination
                    .deliver_update(now, id, last_tokens, Some(Ok(completion)));
                return false;
            }
            filter.delivered_count += tokens.len();
            filter.text.take_text(false, |_| ());
        }
        self.destination.deliver_update(now, id, tokens, outcome);
        false
    }
}
