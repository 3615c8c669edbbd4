//! Moves a leased answer from a lost gateway to the one that attaches. See `journal/stream-leases.md`.

use std::time::Duration;

use kvfleet_protocol::{
    AbortReason, AnswerState, Attachment, AttemptId, LEASE_DURATION, Lease, LeaseKind,
    LeaseMessage, Message, NodeId, StreamKey,
};

use super::gateways::{AttemptEnd, GatewayId, RequestKey};
use super::lease_table::LeasedAnswer;
use super::{Context, Requests};
use crate::engine::Engine;

const LEASE_SCAN_INTERVAL: Duration = Duration::from_millis(250);
/// The time before each offer of an orphaned background answer. A gateway that has only lost its
/// connection to this worker moves the answer within it.
const OFFER_INTERVAL: Duration = Duration::from_secs(1);

impl Requests {
    pub(super) fn handle_lease_message<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateway: GatewayId,
        message: LeaseMessage,
    ) {
        let reply = match message {
            LeaseMessage::Open(attempt, lease) => {
                return self.open_lease(context, gateway, attempt, lease);
            }
            LeaseMessage::Find { round, queries } => {
                let leases = &self.gateways.leases;
                let (mut matches, mut fencing_tokens) = (Vec::new(), Vec::new());
                for query in queries.iter() {
                    match (
                        leases.find_match(query),
                        leases.get_fencing_token(query.stream),
                    ) {
                        (Some(token), _) => matches.push((query.request, token)),
                        (None, 0) => {}
                        (None, token) => fencing_tokens.push((query.request, token)),
                    }
                }
                LeaseMessage::Found {
                    round,
                    matches,
                    fencing_tokens,
                }
            }
            LeaseMessage::Attach {
                attempt,
                deployment,
                ..
            } if deployment != self.settings.deployment => LeaseMessage::Attached(attempt, None),
            // The answer has finished since the search.
            LeaseMessage::Attach {
                attempt,
                stream,
                can_repeat_save: false,
                ..
            } if (self.gateways.leases.find_answer(stream))
                .is_some_and(|answer| answer.may_be_partly_saved() && answer.offer_count == 0) =>
            {
                LeaseMessage::Attached(attempt, None)
            }
            LeaseMessage::Attach {
                attempt,
                stream,
                fencing_token,
                ..
            } => {
                let mut attachment =
                    self.attach_gateway(context, gateway, attempt, stream, fencing_token);
                let lease = attachment.as_mut().map(|attachment| &mut attachment.lease);
                for part in lease
                    .into_iter()
                    .flat_map(|lease| lease.split_deltas(attempt))
                {
                    let message = Message::AnswerDeltas(part.into());
                    self.gateways.send_message(context.now, gateway, message);
                }
                LeaseMessage::Attached(attempt, attachment)
            }
            LeaseMessage::Detach(attempt, stream) => {
                let answer = self.gateways.leases.find_answer_mut(stream);
                if let Some(answer) = answer.filter(|answer| answer.attempt == attempt) {
                    (answer.gateway, answer.orphaned_at) = (None, Some(context.now));
                }
                return;
            }
            LeaseMessage::Fence(fences) => {
                for &fence in fences.iter() {
                    if self.gateways.leases.get_fencing_token(fence.stream) < fence.fencing_token {
                        self.end_lease(context, fence.stream, fence.fencing_token);
                    }
                    self.gateways.leases.insert_fence(context.now, fence);
                }
                return;
            }
            _ => return,
        };
        self.gateways
            .send_message(context.now, gateway, reply.into());
    }

    fn open_lease<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateway: GatewayId,
        attempt: AttemptId,
        mut lease: Lease,
    ) {
        let Some(key @ RequestKey::Decode(id)) = self.gateways.find_attempt(attempt) else {
            return;
        };
        let stream = lease.terms.stream;
        let fencing_token = self.gateways.leases.get_fencing_token(stream);
        if lease.fencing_token < fencing_token {
            let notice = LeaseMessage::Superseded {
                attempt,
                fencing_token,
            };
            self.gateways
                .send_message(context.now, gateway, notice.into());
            return self.cancel_request(context, key, AttemptEnd::Released);
        }
        if let Some(answer) = self.gateways.leases.find_live_answer_mut(attempt) {
            answer.lease.cached_tokens = lease.cached_tokens;
            answer.lease.granted_lifetime = lease.granted_lifetime;
            return;
        }
        self.end_lease(context, stream, lease.fencing_token);
        let parameters = self.decode.get_attempt(id);
        (lease.prompt).get_or_insert_with(|| parameters.reservation.prompt.clone());
        let answer = LeasedAnswer {
            state: AnswerState::Running {
                offset: lease.tokens.len() as u32,
            },
            lease,
            tenant: parameters.reservation.tenant,
            has_discarded_deltas: false,
            charge: Default::default(),
            attempt,
            engine_attempt: attempt,
            gateway: Some(gateway),
            gateway_process: self.gateways.get_process(gateway),
            orphaned_at: None,
            offer_count: 0,
            deadline_at: parameters.deadline_at,
            expires_at: parameters.deadline_at,
        };
        self.gateways.leases.insert_answer(answer.into());
    }

    /// Frees the lease of `stream` and its attempt. Its gateway is told if `fencing_token` supersedes it.
    fn end_lease<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        stream: StreamKey,
        fencing_token: u32,
    ) {
        self.notify_superseded(context, stream, fencing_token);
        let answer = self.gateways.leases.remove_answer(stream);
        if let Some(key) = answer.and_then(|answer| self.gateways.find_attempt(answer.attempt)) {
            self.cancel_request(context, key, AttemptEnd::Released);
        }
    }

    /// Returns the attempt of the lease that `fencing_token` supersedes, if any.
    fn notify_superseded<E: Engine>(
        &mut self,
        context: &Context<E>,
        stream: StreamKey,
        fencing_token: u32,
    ) -> Option<AttemptId> {
        let answer = self.gateways.leases.find_answer_mut(stream);
        let &mut LeasedAnswer {
            attempt, gateway, ..
        } = answer.filter(|answer| answer.lease.fencing_token < fencing_token)?;
        if let Some(gateway) = gateway {
            let notice = LeaseMessage::Superseded {
                attempt,
                fencing_token,
            };
            self.gateways
                .send_message(context.now, gateway, notice.into());
        }
        Some(attempt)
    }

    /// A running sequence continues under the id `attempt`, so no message of its former gateway finds it.
    fn attach_gateway<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateway: GatewayId,
        attempt: AttemptId,
        stream: StreamKey,
        fencing_token: u32,
    ) -> Option<Attachment> {
        (self.gateways.leases.find_answer_mut(stream)).filter(|answer| answer.has_all_deltas())?;
        let former_attempt = self.notify_superseded(context, stream, fencing_token)?;
        if let Some(key @ RequestKey::Decode(id)) = self.gateways.find_attempt(former_attempt)
            && !(self.decode).transfer_sequence(&mut self.gateways, id, gateway, attempt)
        {
            // Its prefill belongs to the former gateway.
            self.cancel_request(context, key, AttemptEnd::Aborted(AbortReason::Expired));
        }
        let mut answer = self.gateways.leases.remove_answer(stream)?;
        (answer.attempt, answer.lease.fencing_token) = (attempt, fencing_token);
        (answer.gateway, answer.gateway_process) =
            (Some(gateway), self.gateways.get_process(gateway));
        answer.orphaned_at =
            matches!(answer.state, AnswerState::Finished(_)).then_some(context.now);
        answer.offer_count = 0;
        let attachment = Attachment {
            lease: answer.lease.clone(),
            state: answer.state,
            deadline_after: answer.deadline_at - context.now,
        };
        self.gateways.leases.insert_answer(answer);
        Some(attachment)
    }

    /// Ends the attempts of a silent or disconnected gateway, except those that continue under a lease.
    pub(super) fn end_unleased_attempts<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateway: GatewayId,
        end: AttemptEnd,
    ) {
        for key in self.gateways.list_attempts(|id| id == gateway) {
            if let RequestKey::Decode(id) = key
                && let Some(attempt) = self.decode.get_attempt_id(id)
                && let Some(answer) = self.gateways.leases.find_live_answer_mut(attempt)
                && answer.lease.terms.kind != LeaseKind::Revocable
            {
                answer.orphaned_at.get_or_insert(context.now);
                if !self.decode.is_running(id) {
                    self.cancel_request(context, key, AttemptEnd::Aborted(AbortReason::Expired));
                }
            } else {
                self.cancel_request(context, key, end);
            }
        }
    }

    /// A gateway that connects again has moved or ended the answers of its earlier connection.
    pub(super) fn stop_abandoned_answers<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        process: (NodeId, u64),
    ) {
        let attempts = (self.gateways.leases.iter_watched_answers_mut())
            .filter(|answer| answer.gateway.is_none() && answer.gateway_process == process)
            .map(|answer| answer.attempt);
        for attempt in Vec::from_iter(attempts) {
            // The tokens stay, because the client may have left that gateway and not yet reconnected.
            if let Some(key) = self.gateways.find_attempt(attempt) {
                self.cancel_request(context, key, AttemptEnd::Aborted(AbortReason::Expired));
            }
        }
    }

    /// Stops the orphans whose lease has expired, and offers those of background responses.
    pub(super) fn scan_leases<E: Engine>(&mut self, context: &mut Context<E>) {
        let now = context.now;
        if now < self.next_lease_scan_at {
            return;
        }
        self.next_lease_scan_at = now + LEASE_SCAN_INTERVAL;
        self.gateways.leases.remove_expired(now);
        self.gateways.renew_leases();
        let (mut expired_attempts, mut offers) = (Vec::new(), Vec::new());
        for answer in self.gateways.leases.iter_watched_answers_mut() {
            let orphaned_for = now - answer.orphaned_at.unwrap_or(now);
            if answer.is_running() && orphaned_for >= LEASE_DURATION {
                expired_attempts.push(answer.attempt);
            }
            if answer.lease.terms.is_background()
                && orphaned_for >= OFFER_INTERVAL * (answer.offer_count + 1)
            {
                answer.offer_count += 1;
                offers.push((answer.offer_count, answer.lease.terms.clone()));
            }
        }
        for attempt in expired_attempts {
            if let Some(key) = self.gateways.find_attempt(attempt) {
                self.cancel_request(context, key, AttemptEnd::Aborted(AbortReason::Expired));
            }
        }
        for (offer_count, terms) in offers {
            // Successive offers go to different gateways, since any of them may be paused.
            let index = usize::from(terms.stream.0[0]) + offer_count as usize;
            if let Some(gateway) = self.gateways.select_gateway(index) {
                (self.gateways).send_message(now, gateway, LeaseMessage::Offer(terms).into());
            }
        }
    }
}
