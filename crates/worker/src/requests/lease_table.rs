//! The answers that a worker keeps under leases, and the fences against superseded gateways.
//!
//! Invariant: a lease is `Running` exactly while its attempt is live, and `live_streams` has those attempts.

use std::collections::BTreeSet;
use std::time::Duration;

use kvfleet_protocol::{
    AnswerDeltas, AnswerState, AttachCondition, AttemptId, Lease, LeaseKind, LeaseQuery, NodeId,
    StreamFence, StreamKey, Timestamp,
};
use rustc_hash::FxHashMap;

use super::gateways::{AttemptEnd, GatewayId};

/// How long an answer is kept after its attempt. Its client may not have read the end.
const ANSWER_RETENTION: Duration = Duration::from_secs(60);
/// Beyond this count, the fence that expires first is dropped.
const MAX_FENCE_COUNT: usize = 1 << 18;

pub(super) struct LeasedAnswer {
    pub lease: Lease,
    pub state: AnswerState,
    pub attempt: AttemptId,
    /// The id in the engine's events, which an attachment does not change.
    pub engine_attempt: AttemptId,
    /// `None` once the gateway has disconnected or detached.
    pub gateway: Option<GatewayId>,
    /// The node and the incarnation of the last gateway.
    pub gateway_process: (NodeId, u64),
    /// Since when no gateway is known to be responsible for the answer.
    pub orphaned_at: Option<Timestamp>,
    pub offer_count: u32,
    pub deadline_at: Timestamp,
    /// Applies once the attempt has ended.
    pub expires_at: Timestamp,
}

impl LeasedAnswer {
    pub fn is_running(&self) -> bool {
        matches!(self.state, AnswerState::Running { .. })
    }
}

#[derive(Default)]
pub(super) struct LeaseTable {
    answers: FxHashMap<StreamKey, LeasedAnswer>,
    /// By both ids of each live attempt.
    live_streams: FxHashMap<AttemptId, StreamKey>,
    /// The fencing token and the expiry.
    fences: FxHashMap<StreamKey, (u32, Timestamp)>,
    fence_expiries: BTreeSet<(Timestamp, StreamKey)>,
}

impl LeaseTable {
    /// The stream must have no lease.
    pub fn insert_answer(&mut self, answer: LeasedAnswer) {
        let stream = answer.lease.terms.stream;
        if answer.is_running() {
            (self.live_streams).extend([(answer.attempt, stream), (answer.engine_attempt, stream)]);
        }
        self.answers.insert(stream, answer);
    }

    pub fn remove_answer(&mut self, stream: StreamKey) -> Option<LeasedAnswer> {
        let answer = self.answers.remove(&stream)?;
        self.live_streams.remove(&answer.attempt);
        self.live_streams.remove(&answer.engine_attempt);
        Some(answer)
    }

    pub fn find_answer_mut(&mut self, stream: StreamKey) -> Option<&mut LeasedAnswer> {
        self.answers.get_mut(&stream)
    }

    #[inline]
    pub fn find_live_answer_mut(&mut self, attempt: AttemptId) -> Option<&mut LeasedAnswer> {
        self.answers.get_mut(self.live_streams.get(&attempt)?)
    }

    pub fn iter_answers_mut(&mut self) -> impl Iterator<Item = &mut LeasedAnswer> {
        self.answers.values_mut()
    }

    /// Returns the fencing token of the lease that matches `query`.
    pub fn find_match(&self, query: &LeaseQuery) -> Option<u32> {
        let answer = self.answers.get(&query.stream)?;
        let is_match = match query.condition {
            AttachCondition::HasPrefix(position) => position.is_prefix_of(&answer.lease.tokens),
            AttachCondition::IsOffered => answer.offer_count > 0,
        };
        let offset = answer.lease.tokens.len() as u32;
        let is_skipped = query.skips_prefill
            && answer.state == AnswerState::Running { offset }
            && answer.orphaned_at.is_none();
        (is_match && !is_skipped).then_some(answer.lease.fencing_token)
    }

    /// Keeps a copy of the deltas, and gives them their attempt's current id.
    pub fn record_deltas(&mut self, message: &mut AnswerDeltas) {
        if let Some(answer) = self.find_live_answer_mut(message.attempt) {
            message.attempt = answer.attempt;
            answer.lease.deltas.truncate(message.first_index as usize);
            answer.lease.deltas.extend_from_slice(&message.deltas);
        }
    }

    pub fn record_attempt_end(&mut self, now: Timestamp, attempt: AttemptId, end: AttemptEnd) {
        let stream = self.live_streams.get(&attempt).copied();
        let Some(mut answer) = stream.and_then(|stream| self.remove_answer(stream)) else {
            return;
        };
        let is_choice = answer.lease.terms.kind == LeaseKind::ResumableChoice;
        match end {
            // A gateway releases all choices when one is superseded, possibly before the others are attached.
            AttemptEnd::Released if !is_choice => return,
            AttemptEnd::Released | AttemptEnd::Aborted(_) => answer.state = AnswerState::Stopped,
            AttemptEnd::Finished(reason) => {
                (answer.state, answer.lease.prompt) = (AnswerState::Finished(reason), None);
                // Its gateway may stop before it stores the answer, and sends no more heartbeats.
                answer.orphaned_at.get_or_insert(now);
            }
        }
        answer.expires_at = match answer.state {
            AnswerState::Finished(_) if is_choice => answer.deadline_at,
            _ => answer.deadline_at.min(now + ANSWER_RETENTION),
        };
        self.insert_answer(answer);
    }

    /// Returns the highest fencing token of `stream` that this worker knows.
    pub fn get_fencing_token(&self, stream: StreamKey) -> u32 {
        let leased_token =
            (self.answers.get(&stream)).map_or(0, |answer| answer.lease.fencing_token);
        leased_token.max(self.fences.get(&stream).map_or(0, |fence| fence.0))
    }

    pub fn insert_fence(&mut self, now: Timestamp, fence: StreamFence) {
        let (token, expires_at) = self.fences.entry(fence.stream).or_insert((0, now));
        self.fence_expiries.remove(&(*expires_at, fence.stream));
        *token = fence.fencing_token.max(*token);
        *expires_at = (now + fence.duration).max(*expires_at);
        self.fence_expiries.insert((*expires_at, fence.stream));
        self.remove_excess_fences(now);
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        (self.answers).retain(|_, answer| answer.is_running() || now < answer.expires_at);
        self.remove_excess_fences(now);
    }

    fn remove_excess_fences(&mut self, now: Timestamp) {
        while let Some(&(expires_at, stream)) = self.fence_expiries.first()
            && (expires_at <= now || self.fences.len() > MAX_FENCE_COUNT)
        {
            self.fence_expiries.pop_first();
            self.fences.remove(&stream);
        }
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_protocol::{FinishReason, LeaseTerms, OutputLimits};

    use super::*;

    #[test]
    fn only_a_finished_choice_is_kept_until_its_deadline() {
        let (stream, attempt) = (StreamKey([1; 16]), AttemptId::default());
        let deadline_at = Timestamp::ZERO + 10 * ANSWER_RETENTION;
        for (kind, is_kept) in [
            (LeaseKind::Resumable, false),
            (LeaseKind::ResumableChoice, true),
        ] {
            let mut table = LeaseTable::default();
            table.insert_answer(LeasedAnswer {
                lease: Lease {
                    terms: LeaseTerms { stream, kind },
                    fencing_token: 0,
                    prompt: None,
                    limits: OutputLimits::default(),
                    cached_tokens: 0,
                    granted_lifetime: Default::default(),
                    tokens: Vec::new(),
                    deltas: Vec::new(),
                },
                state: AnswerState::Running { offset: 0 },
                attempt,
                engine_attempt: attempt,
                gateway: None,
                gateway_process: (std::net::SocketAddr::from(([127, 0, 0, 1], 1)).into(), 0),
                orphaned_at: None,
                offer_count: 0,
                deadline_at,
                expires_at: deadline_at,
            });
            table.record_attempt_end(
                Timestamp::ZERO,
                attempt,
                AttemptEnd::Finished(FinishReason::Stop),
            );
            table.remove_expired(Timestamp::ZERO + 2 * ANSWER_RETENTION);
            assert_eq!(table.find_answer_mut(stream).is_some(), is_kept);
            table.remove_expired(deadline_at);
            assert!(table.find_answer_mut(stream).is_none());
        }
    }
}
