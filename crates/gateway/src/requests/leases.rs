//! Leases on answers: opening one, attaching to that of another gateway, and being superseded.
//! See `journal/stream-leases.md`.
//!
//! A real engine samples, so two attempts that continue the same tokens diverge. A client that names its
//! position gets only a lease that has its tokens. The client of a background response cannot name it, so each
//! attachment and each further attempt of such a response first claims the next fencing token in the store.

use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    AnswerState, AttachCondition, Attachment, AttemptId, Lease, LeaseKind, LeaseMessage,
    LeaseQuery, LeaseTerms, Message, NodeId, REVOKED_FENCING_TOKEN, RequestId, StreamFence,
    StreamKey, StreamPosition, Timestamp,
};

use super::attempt::Participant;
use super::request::{Admission, Phase, PromptState, Request};
use super::table::QueuedEvent;
use super::{Failure, Refusal, RequestManager, Submission};

/// The longest wait for a worker that has reported a lease, including the claim.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(3);

/// What a background response must record in the store before it proceeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    /// An attachment to a lease with `fencing_token`. It takes the first free token after that one, and
    /// fails if a token between them started an attempt.
    Attach { fencing_token: u32 },
    /// The holder of `fencing_token` leaves its attempt. It takes the first free token after that one,
    /// and fails if a token between them started an attempt or has a confirmed attachment.
    Restart { fencing_token: u32 },
}

/// What the driver must do for leases.
#[derive(Debug, PartialEq, Eq)]
pub enum LeaseTask {
    /// Its result goes to [`RequestManager::finish_claim`].
    Claim(RequestId, LeaseTerms, Claim),
    /// The worker offers a background answer. Attach to it, or call [`RequestManager::decline_offer`].
    Adopt(NodeId, LeaseTerms),
    /// The first attempt of a background response starts with another count of cached tokens than it has stored.
    SaveCachedTokens(LeaseTerms, u32),
}

/// What an answer that is generated again keeps of its first request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replacement {
    /// Above that of every earlier lease of the stream.
    pub fencing_token: u32,
    pub max_cached_tokens: Option<u32>,
}

/// A request's part in its lease.
#[derive(Default)]
pub(super) struct LeaseState {
    fencing_token: u32,
    /// An attempt has run under `fencing_token`.
    is_token_used: bool,
    is_claim_pending: bool,
    /// The workers that have reported a lease, each with its token. The first one is being tried.
    candidates: Vec<(NodeId, u32)>,
    /// Some worker has not replied to the search.
    is_searching: bool,
    /// Of an attaching request: the tokens that its client already has.
    received_tokens: u32,
    /// The worker and the attempt that last had the lease after a prefill.
    holder: Option<(NodeId, AttemptId)>,
    /// The prediction in the request's admission event.
    pub admitted_cached_tokens: Option<u32>,
    /// The round trip of the live attempt's reservations. See [`Lease::max_deadline_error`].
    pub reservation_round_trip: Duration,
    /// Of an attaching request: the time from its arrival to the first request's deadline, by a wall clock.
    expected_timeout: Duration,
}

impl Submission {
    /// A resumption restarts a choice of which its client claims to have no token, under the same bill. A seed
    /// from the stream's key makes that the same sample. Call it whenever the prompt is replaced.
    pub(super) fn assign_choice_seed(&mut self) {
        let terms = (self.lease.as_ref()).filter(|terms| terms.kind == LeaseKind::ResumableChoice);
        let Some(StreamKey(key)) = terms.map(|terms| terms.stream) else {
            return;
        };
        // It is not negative, because -1 means no seed to vLLM.
        let seed = u128::from_le_bytes(key) as i64 & i64::MAX;
        for (prompt, _) in self.iter_prompts_mut() {
            if let Some(input) = &mut Arc::make_mut(prompt).engine_input {
                input.sampling.seed.get_or_insert(seed);
            }
        }
    }
}

impl<C> Request<C> {
    /// A background response has no client that could retry it. The exception is a flex response that has
    /// never started and never moved, whose failure lets its gateway choose another version.
    pub fn waits_until_deadline(&self) -> bool {
        self.submission.is_background()
            && !(self.is_flex()
                && self.history.started_attempt_count == 0
                && self.lease.fencing_token == 0)
    }
}

impl<C> RequestManager<C> {
    /// Opens a request that continues the answer of `submission.lease`, from its first token. The prompt,
    /// the limits and the deadline are taken from the lease. Without one, it fails with
    /// [`Failure::StreamLost`]. `expected_timeout` may come from a wrong clock, so it only selects a deadline
    /// within the error of the lease's.
    pub fn attach_stream(
        &mut self,
        now: Timestamp,
        submission: Submission,
        condition: AttachCondition,
        expected_timeout: Duration,
        context: C,
    ) {
        let query = submission.lease.as_ref().map(|terms| LeaseQuery {
            request: submission.id,
            stream: terms.stream,
            condition,
            skips_prefill: false,
            skips_saving: false,
            can_repeat_save: true,
            request_digest: terms.request_digest,
        });
        let slot = self.insert_admitted_request(submission, context);
        let Some(query) = query.filter(|_| self.workers.get_connected_count() > 0) else {
            return self.refuse_request(now, slot, Refusal::Unavailable);
        };
        self.requests[slot].lease.is_searching = true;
        self.requests[slot].lease.expected_timeout = expected_timeout;
        if let AttachCondition::HasPrefix(position) = condition {
            self.requests[slot].lease.received_tokens = position.token_count;
        }
        (self.requests).enter_phase(now, slot, Phase::Attaching, Timestamp::MAX);
        self.lease_search.queue_query(query);
        self.send_lease_batch(now);
    }

    /// Like [`Self::attach_stream`], for a lease with the client's `position` that a probe has found on `worker`.
    pub fn attach_probed_stream(
        &mut self,
        now: Timestamp,
        submission: Submission,
        (worker, fencing_token): (NodeId, u32),
        position: StreamPosition,
        expected_timeout: Duration,
        context: C,
    ) {
        let slot = self.insert_admitted_request(submission, context);
        let lease = &mut self.requests[slot].lease;
        lease.received_tokens = position.token_count;
        lease.expected_timeout = expected_timeout;
        lease.candidates.push((worker, fencing_token));
        self.try_next_candidate(now, slot);
    }

    fn insert_admitted_request(&mut self, submission: Submission, context: C) -> usize {
        let prompt_state = PromptState::Exact {
            estimate_chain: None,
        };
        let admission = Admission::Admitted;
        (self.requests).insert(Request::new(submission, prompt_state, admission, context))
    }

    /// Like [`Self::submit_held`], for an answer whose lease is lost. Broadcast a fence with its token
    /// before [`Self::release_hold`].
    pub fn submit_replacement(
        &mut self,
        now: Timestamp,
        submission: Submission,
        replacement: Replacement,
        context: C,
    ) {
        let id = submission.id;
        self.submit_held(now, submission, context);
        if let Some(slot) = self.requests.find_slot(id) {
            let request = &mut self.requests[slot];
            request.lease.fencing_token = replacement.fencing_token;
            let max_count = request.submission.count_prompt_tokens().saturating_sub(1);
            request.history.computed_prompt.max_cached_tokens =
                (replacement.max_cached_tokens).map(|count| count.min(max_count));
        }
    }

    /// The request must be held or an estimate.
    pub fn set_lease(&mut self, id: RequestId, terms: LeaseTerms) {
        if let Some(slot) = self.requests.find_slot(id) {
            self.requests[slot].submission.lease = Some(terms);
        }
    }

    /// Stops the answer of `stream` at any gateway, and keeps it from starting for `duration`.
    pub fn revoke_stream(&mut self, now: Timestamp, stream: StreamKey, duration: Duration) {
        let fence = StreamFence {
            stream,
            fencing_token: REVOKED_FENCING_TOKEN,
            duration,
        };
        self.broadcast_fence(now, fence);
        self.revoke_waiting_request(now, stream);
    }

    pub fn broadcast_fence(&mut self, now: Timestamp, fence: StreamFence) {
        self.lease_search.queue_fence(fence);
        self.send_lease_batch(now);
    }

    /// A worker that was paused or unreachable may still run an answer that this gateway has superseded.
    pub(super) fn repeat_fences(&mut self, now: Timestamp, worker: NodeId) {
        let fences = self.lease_search.list_retained_fences(now);
        if !fences.is_empty() {
            self.send_to_worker(now, worker, LeaseMessage::Fence(fences).into());
        }
    }

    /// Has `worker` drop an answer whose outcome is stored.
    pub fn decline_offer(&mut self, now: Timestamp, worker: NodeId, stream: StreamKey) {
        self.drop_lease(now, worker, stream, REVOKED_FENCING_TOKEN);
    }

    pub fn poll_lease_task(&mut self) -> Option<LeaseTask> {
        self.lease_tasks.pop_front()
    }

    /// `result` has the claimed token, or is [`Failure::Superseded`] if another claim precludes it.
    pub fn finish_claim(&mut self, now: Timestamp, id: RequestId, result: Result<u32, Failure>) {
        let Some(slot) = self.requests.find_slot(id) else {
            return;
        };
        let request = &mut self.requests[slot];
        request.lease.is_claim_pending = false;
        match (request.phase, result) {
            (Phase::Attaching, Ok(fencing_token)) => self.send_attach(now, slot, fencing_token),
            (Phase::Attaching, Err(Failure::Superseded)) => {
                let (worker, stale_token) = request.lease.candidates.remove(0);
                if let Some(stream) = request.get_stream() {
                    self.drop_lease(now, worker, stream, stale_token + 1);
                }
                self.try_next_candidate(now, slot);
            }
            (phase, Ok(fencing_token)) => {
                (request.lease.fencing_token, request.lease.is_token_used) = (fencing_token, false);
                if phase == Phase::Reserving && !request.attempt.has_pending_participant() {
                    self.start_attempt(now, slot);
                }
            }
            (_, Err(failure)) => self.fail_request(now, slot, failure),
        }
        self.resume_queued_requests(now);
    }

    /// Returns whether the reserved attempt must wait for a claim. It is made only now, so that a gateway
    /// that reaches the store but no workers leaves the answer to another one.
    pub(super) fn defer_start_for_claim(&mut self, now: Timestamp, slot: usize) -> bool {
        let lease = &self.requests[slot].lease;
        let claim = Claim::Restart {
            fencing_token: lease.fencing_token,
        };
        let is_deferred = lease.is_token_used && self.request_claim(slot, claim);
        if is_deferred {
            (self.requests).enter_phase(now, slot, Phase::Reserving, Timestamp::MAX);
        }
        is_deferred
    }

    /// Sends the lease of a started attempt to its decode worker. Before activation, only an answer whose
    /// client can already name it needs one.
    pub(super) fn open_lease(&mut self, now: Timestamp, slot: usize, is_activation: bool) {
        let request = &mut self.requests[slot];
        let is_needed = |terms: &&LeaseTerms| {
            is_activation || terms.is_background() || !request.output.is_empty()
        };
        let Some(terms) = request.submission.lease.as_ref().filter(is_needed) else {
            return;
        };
        let lease = Lease {
            terms: terms.clone(),
            fencing_token: request.lease.fencing_token,
            prompt: (!request.output.is_empty()).then(|| request.submission.prompt.clone()),
            limits: request.submission.limits,
            // Every prefill worker has reported by the activation, and may have computed less than planned.
            cached_tokens: match is_activation {
                true => request.get_cached_tokens(),
                false => request.predict_cached_tokens(),
            },
            granted_lifetime: request.history.granted_lifetime,
            engine_failure_score: request.history.engine_failure_score,
            max_deadline_error: request.lease.reservation_round_trip,
            tokens: request.output.clone(),
            deltas: Vec::new(),
        };
        let stored_count = (request.history.computed_prompt.max_cached_tokens)
            .or(request.lease.admitted_cached_tokens);
        if terms.is_background()
            && (request.history.started_attempt_count, is_activation) == (1, false)
            && stored_count != Some(lease.cached_tokens)
        {
            (self.lease_tasks).push_back(LeaseTask::SaveCachedTokens(
                terms.clone(),
                lease.cached_tokens,
            ));
        }
        request.lease.is_token_used = true;
        let (attempt, worker) = (request.attempt.id, request.attempt.participants[0].worker);
        // A resumption that found the former lease would sample another continuation of it.
        if is_activation
            && let Some((former_worker, former_attempt)) =
                request.lease.holder.replace((worker, attempt))
            && former_worker != worker
        {
            let message = Message::LeaseMoved(former_attempt, lease.terms.stream);
            self.send_to_worker(now, former_worker, message);
        }
        self.send_to_worker(now, worker, LeaseMessage::Open(attempt, lease).into());
    }

    pub(super) fn advance_lease_search(&mut self, now: Timestamp) {
        for id in self.lease_search.take_expired_requests(now) {
            self.end_search(now, id);
        }
        self.send_lease_batch(now);
    }

    pub(super) fn send_lease_batch(&mut self, now: Timestamp) {
        let timeout = self.config.worker_timeout;
        (self.lease_search).send_due_batch(now, timeout, &mut self.workers, &mut self.commands);
    }

    pub(super) fn handle_lease_message(
        &mut self,
        now: Timestamp,
        worker: NodeId,
        message: LeaseMessage,
    ) {
        match message {
            LeaseMessage::Found {
                round,
                matches,
                fencing_tokens,
            } => {
                for &(id, fencing_token) in fencing_tokens.iter().chain(&matches) {
                    self.record_probed_token(id, fencing_token);
                }
                for (id, fencing_token) in matches {
                    self.finish_probe(id, Some(worker));
                    if let Some(slot) = self.find_attaching_slot(id) {
                        let candidates = &mut self.requests[slot].lease.candidates;
                        candidates.push((worker, fencing_token));
                        if candidates.len() == 1 {
                            self.try_next_candidate(now, slot);
                        }
                    }
                }
                for id in self.lease_search.record_reply(round) {
                    self.end_search(now, id);
                }
            }
            LeaseMessage::Attached(attempt, attachment) => {
                match (self.find_attaching_slot(attempt.request), attachment) {
                    (Some(slot), Some(attachment)) => {
                        self.continue_answer(now, slot, worker, attachment)
                    }
                    (Some(slot), None) => {
                        (self.requests[slot].lease.candidates)
                            .retain(|candidate| candidate.0 != worker);
                        self.try_next_candidate(now, slot);
                    }
                    (None, Some(attachment)) => {
                        let message = LeaseMessage::Detach(attempt, attachment.lease.terms.stream);
                        self.send_to_worker(now, worker, message.into());
                    }
                    (None, None) => {}
                }
            }
            LeaseMessage::Superseded {
                attempt,
                fencing_token,
            } => self.handle_superseded(now, attempt, fencing_token),
            LeaseMessage::Offer(terms) => {
                self.lease_tasks.push_back(LeaseTask::Adopt(worker, terms))
            }
            _ => {}
        }
    }

    /// The notice may concern an earlier attempt, which this request's own token has superseded.
    fn handle_superseded(&mut self, now: Timestamp, attempt: AttemptId, fencing_token: u32) {
        let Some(slot) = self.requests.find_slot(attempt.request) else {
            return;
        };
        let lease = &self.requests[slot].lease;
        if fencing_token == REVOKED_FENCING_TOKEN {
            self.fail_request(now, slot, Failure::Revoked);
        } else if fencing_token > lease.fencing_token && !lease.is_claim_pending {
            self.fail_request(now, slot, Failure::Superseded);
        }
    }

    fn find_attaching_slot(&self, id: RequestId) -> Option<usize> {
        (self.requests.find_slot(id)).filter(|&slot| self.requests[slot].phase == Phase::Attaching)
    }

    fn end_search(&mut self, now: Timestamp, id: RequestId) {
        self.finish_probe(id, None);
        if let Some(slot) = self.find_attaching_slot(id) {
            self.requests[slot].lease.is_searching = false;
            if self.requests[slot].lease.candidates.is_empty() {
                self.try_next_candidate(now, slot);
            }
        }
    }

    fn try_next_candidate(&mut self, now: Timestamp, slot: usize) {
        let lease = &self.requests[slot].lease;
        if let Some(&(_, fencing_token)) = lease.candidates.first() {
            (self.requests).enter_phase(now, slot, Phase::Attaching, now + ATTACH_TIMEOUT);
            if !self.request_claim(slot, Claim::Attach { fencing_token }) {
                self.send_attach(now, slot, fencing_token.saturating_add(1));
            }
        } else if !lease.is_searching {
            self.fail_request(now, slot, Failure::StreamLost);
        }
    }

    /// Returns whether the request needs claims.
    fn request_claim(&mut self, slot: usize, claim: Claim) -> bool {
        let request = &mut self.requests[slot];
        let Some(terms) = (request.submission.lease.as_ref()).filter(|terms| terms.is_background())
        else {
            return false;
        };
        if !std::mem::replace(&mut request.lease.is_claim_pending, true) {
            (self.lease_tasks).push_back(LeaseTask::Claim(
                request.submission.id,
                terms.clone(),
                claim,
            ));
        }
        true
    }

    fn send_attach(&mut self, now: Timestamp, slot: usize, fencing_token: u32) {
        let request = &mut self.requests[slot];
        request.attempt.asked_at = now;
        if let Some((&(worker, _), stream)) =
            request.lease.candidates.first().zip(request.get_stream())
        {
            let message = LeaseMessage::Attach {
                attempt: request.attempt.id,
                deployment: request.submission.deployment,
                stream,
                fencing_token,
                can_repeat_save: true,
            };
            self.send_to_worker(now, worker, message.into());
        }
    }

    fn drop_lease(
        &mut self,
        now: Timestamp,
        worker: NodeId,
        stream: StreamKey,
        fencing_token: u32,
    ) {
        let fence = StreamFence {
            stream,
            fencing_token,
            duration: Duration::ZERO,
        };
        self.send_to_worker(now, worker, LeaseMessage::Fence(Arc::new([fence])).into());
    }

    fn continue_answer(
        &mut self,
        now: Timestamp,
        slot: usize,
        worker: NodeId,
        attachment: Attachment,
    ) {
        let Attachment {
            lease,
            state,
            deadline_after,
        } = attachment;
        // The former gateway may have lost its connection to `worker`, and be looking for other workers.
        self.lease_search.queue_fence(StreamFence {
            stream: lease.terms.stream,
            fencing_token: lease.fencing_token,
            duration: deadline_after,
        });
        self.counters.attachment_count += 1;
        self.send_lease_batch(now);
        let request = &mut self.requests[slot];
        let received_tokens = request.lease.received_tokens;
        let elapsed = now - request.submission.arrived_at;
        // A pause of the worker may have delayed its reservation, and one of this gateway the attachment.
        let max_error = lease.max_deadline_error + (now - request.attempt.asked_at);
        let max_timeout = elapsed + deadline_after;
        let timeout = (request.lease.expected_timeout)
            .clamp(max_timeout.saturating_sub(max_error), max_timeout);
        request.lease = LeaseState {
            fencing_token: lease.fencing_token,
            is_token_used: true,
            holder: Some((worker, request.attempt.id)),
            ..LeaseState::default()
        };
        (request.submission.limits, request.submission.timeout) = (lease.limits, timeout);
        match lease.prompt {
            Some(prompt) => request.submission.prompt = prompt,
            // The repeated request has the same prompt, since the lease has its digest.
            None if state == AnswerState::Stopped => {
                request.submission.assign_choice_seed();
                self.assign_epoch(slot);
            }
            None => {}
        }
        let request = &mut self.requests[slot];
        request.output = lease.tokens;
        request.history.started_attempt_count = 1;
        request.history.computed_prompt.max_cached_tokens = Some(lease.cached_tokens);
        request.history.engine_failure_score = lease.engine_failure_score;
        request.history.granted_lifetime = lease.granted_lifetime;
        if !self.resume_rate_charge(now, slot, received_tokens, state) {
            return;
        }
        self.announce_attachment(now, slot, state);
        let offset = match state {
            AnswerState::Finished(reason) => {
                return self.finish_request(now, slot, QueuedEvent::Completed(0, reason));
            }
            AnswerState::Stopped => return self.migrate_request(now, slot),
            AnswerState::Running { offset } => offset,
        };
        let attempt = &mut self.requests[slot].attempt;
        attempt.offset = offset;
        attempt.participants.push(Participant {
            worker,
            is_pending: false,
        });
        // `Attached` stands for the reply to a reservation.
        self.workers.attach_request(now, worker, slot);
        self.workers.record_reservation_reply(now, worker);
        self.start_streaming(now, slot);
    }

    /// Queues the admission of an attached request, and the tokens of an unfinished answer.
    pub(super) fn announce_attachment(&mut self, now: Timestamp, slot: usize, state: AnswerState) {
        self.record_rate_statuses(now, slot);
        let request = &mut self.requests[slot];
        let tokens = request.delivery.advance(now, request.output.len());
        let elapsed = now - request.submission.arrived_at;
        (self.requests).push_event(slot, QueuedEvent::Admitted(elapsed));
        if !tokens.is_empty() && !matches!(state, AnswerState::Finished(_)) {
            self.requests.push_event(slot, QueuedEvent::Tokens(tokens));
        }
    }
}
