//! The answers that a worker keeps under leases, and the fences against superseded gateways.
//!
//! Invariant: a lease is `Running` exactly while its attempt is live, and `live_streams` has those attempts.

use std::collections::BTreeSet;
use std::time::Duration;

use kvfleet_protocol::{
    AnswerDeltas, AnswerState, AttachCondition, AttemptId, EngineInput, Lease, LeaseKind,
    LeaseQuery, NodeId, Prompt, StreamFence, StreamKey, TenantId, Timestamp, count_delta_bytes,
};
use rustc_hash::FxHashMap;

use super::gateways::{AttemptEnd, GatewayId};
use super::lease_memory::{LeaseCharge, LeaseMemory, Victim};

/// How long an answer is kept after its attempt. Its client may not have read the end.
const ANSWER_RETENTION: Duration = Duration::from_secs(60);
/// Beyond this count, the fence that expires first is dropped.
const MAX_FENCE_COUNT: usize = 1 << 18;
/// The entries of an ended answer in the table's indices, with their spare capacity.
const INDEX_BYTES: usize = 192;

pub(super) struct LeasedAnswer {
    pub lease: Lease,
    pub tenant: TenantId,
    /// They exceeded the tenant's memory. The lease then only lets a fence end the attempt.
    pub has_discarded_deltas: bool,
    pub charge: LeaseCharge,
    pub state: AnswerState,
    pub attempt: AttemptId,
    /// The id in the engine's events, which an attachment does not change.
    pub engine_attempt: AttemptId,
    /// `None` once the gateway has detached or, if the answer is watched, disconnected.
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

    /// Returns whether the worker acts when the answer's gateway is lost.
    fn is_watched(&self) -> bool {
        self.is_running() || self.lease.terms.is_background()
    }

    /// Returns whether a gateway may have written a part of the answer to the response store.
    pub fn may_be_partly_saved(&self) -> bool {
        matches!(self.state, AnswerState::Finished(_)) && self.lease.terms.is_background()
    }

    /// Also false while the deltas of earlier attempts are still arriving.
    pub fn has_all_deltas(&self) -> bool {
        let Lease { deltas, tokens, .. } = &self.lease;
        !self.has_discarded_deltas && (deltas.is_empty() || deltas.len() >= tokens.len())
    }

    /// The decode memory already bounds the prompt and the tokens of a running answer.
    fn count_charged_bytes(&self) -> usize {
        let Lease {
            deltas,
            tokens,
            prompt,
            ..
        } = &self.lease;
        count_delta_bytes(deltas)
            + match self.is_running() {
                true => 0,
                false => {
                    let prompt_bytes = prompt.as_deref().map_or(0, count_prompt_bytes);
                    size_of::<Self>()
                        + INDEX_BYTES
                        + tokens.capacity() * size_of::<u32>()
                        + prompt_bytes
                }
            }
    }

    fn accepts_digest(&self, request_digest: Option<u64>) -> bool {
        let terms = &self.lease.terms;
        match (request_digest, terms.request_digest) {
            (Some(digest), Some(own_digest)) => digest == own_digest,
            // A gateway of 0.5.0 has opened it, or it is not the lease of a stream with event ids.
            (Some(_), None) => {
                matches!(
                    terms.kind,
                    LeaseKind::Resumable | LeaseKind::ResumableChoice
                )
            }
            // Without a digest, nothing shows that the query's request has the dropped prompt.
            (None, _) => self.state != AnswerState::Stopped || self.lease.prompt.is_some(),
        }
    }
}

fn count_prompt_bytes(prompt: &Prompt) -> usize {
    let count_input_bytes = |input: &EngineInput| {
        let sampling = &input.sampling;
        size_of::<EngineInput>()
            + size_of_val(&input.token_ids[..])
            + size_of_val(&sampling.logit_bias[..])
            + size_of_val(&sampling.allowed_token_ids[..])
            + size_of_val(&sampling.stop_token_ids[..])
            + input.answer_format.as_ref().map_or(0, String::len)
    };
    size_of::<Prompt>()
        + size_of_val(&prompt.chain[..])
        + size_of_val(&prompt.block_seeds[..])
        + size_of_val(&prompt.tail[..])
        + prompt.engine_input.as_deref().map_or(0, count_input_bytes)
}

type AnswerMap = FxHashMap<StreamKey, Box<LeasedAnswer>>;

pub(super) struct LeaseTable {
    /// See [`LeasedAnswer::is_watched`]. Only these are scanned.
    watched_answers: AnswerMap,
    other_answers: AnswerMap,
    /// Of the answers that are not running.
    answer_expiries: BTreeSet<(Timestamp, StreamKey)>,
    memory: LeaseMemory,
    /// By both ids of each live attempt.
    live_streams: FxHashMap<AttemptId, StreamKey>,
    /// The fencing token and the expiry.
    fences: FxHashMap<StreamKey, (u32, Timestamp)>,
    fence_expiries: BTreeSet<(Timestamp, StreamKey)>,
}

impl LeaseTable {
    pub fn new(dram_bytes: u64) -> Self {
        Self {
            watched_answers: AnswerMap::default(),
            other_answers: AnswerMap::default(),
            answer_expiries: BTreeSet::new(),
            memory: LeaseMemory::new(dram_bytes),
            live_streams: FxHashMap::default(),
            fences: FxHashMap::default(),
            fence_expiries: BTreeSet::new(),
        }
    }

    /// The stream must have no lease.
    pub fn insert_answer(&mut self, mut answer: Box<LeasedAnswer>) {
        let (stream, byte_count) = (answer.lease.terms.stream, answer.count_charged_bytes());
        if answer.is_running() {
            (self.live_streams).extend([(answer.attempt, stream), (answer.engine_attempt, stream)]);
        } else {
            self.answer_expiries.insert((answer.expires_at, stream));
        }
        let ended_stream = (!answer.is_running()).then_some(stream);
        (self.memory).set_charge(answer.tenant, &mut answer.charge, byte_count, ended_stream);
        match answer.is_watched() {
            true => self.watched_answers.insert(stream, answer),
            false => self.other_answers.insert(stream, answer),
        };
        self.free_excess_memory();
    }

    pub fn remove_answer(&mut self, stream: StreamKey) -> Option<Box<LeasedAnswer>> {
        let mut answer = (self.watched_answers.remove(&stream))
            .or_else(|| self.other_answers.remove(&stream))?;
        if answer.is_running() {
            self.live_streams.remove(&answer.attempt);
            self.live_streams.remove(&answer.engine_attempt);
        } else {
            self.answer_expiries.remove(&(answer.expires_at, stream));
        }
        (self.memory).set_charge(answer.tenant, &mut answer.charge, 0, None);
        Some(answer)
    }

    /// Does nothing if another gateway has attached since `attempt`.
    pub fn remove_stopped_answer(&mut self, attempt: AttemptId, stream: StreamKey) {
        if (self.find_answer(stream))
            .is_some_and(|answer| (answer.attempt, answer.state) == (attempt, AnswerState::Stopped))
        {
            self.remove_answer(stream);
        }
    }

    pub fn find_answer(&self, stream: StreamKey) -> Option<&LeasedAnswer> {
        let answer =
            (self.watched_answers.get(&stream)).or_else(|| self.other_answers.get(&stream));
        answer.map(Box::as_ref)
    }

    pub fn find_answer_mut(&mut self, stream: StreamKey) -> Option<&mut LeasedAnswer> {
        let answer = self.watched_answers.get_mut(&stream);
        answer
            .or_else(|| self.other_answers.get_mut(&stream))
            .map(Box::as_mut)
    }

    #[inline]
    pub fn find_live_answer_mut(&mut self, attempt: AttemptId) -> Option<&mut LeasedAnswer> {
        (self
            .watched_answers
            .get_mut(self.live_streams.get(&attempt)?))
        .map(Box::as_mut)
    }

    pub fn iter_watched_answers_mut(&mut self) -> impl Iterator<Item = &mut LeasedAnswer> {
        self.watched_answers.values_mut().map(Box::as_mut)
    }

    /// Returns the fencing token of the lease that matches `query`.
    pub fn find_match(&self, query: &LeaseQuery) -> Option<u32> {
        let answer = (self.find_answer(query.stream)).filter(|answer| {
            answer.has_all_deltas() && answer.accepts_digest(query.request_digest)
        })?;
        let is_match = match query.condition {
            // An adoption has no reader that it could tell of a false cancellation.
            AttachCondition::HasPrefix(position) => {
                position.is_prefix_of(&answer.lease.tokens)
                    && (query.can_repeat_save || !answer.may_be_partly_saved())
            }
            AttachCondition::IsOffered => answer.offer_count > 0,
        };
        let offset = answer.lease.tokens.len() as u32;
        let is_skipped = query.skips_prefill
            && answer.state == AnswerState::Running { offset }
            && answer.orphaned_at.is_none();
        let is_saving =
            matches!(answer.state, AnswerState::Finished(_)) && answer.gateway.is_some();
        (is_match && !is_skipped && !(query.skips_saving && is_saving))
            .then_some(answer.lease.fencing_token)
    }

    /// Keeps a copy of the deltas, and gives them their attempt's current id.
    pub fn record_deltas(&mut self, message: &mut AnswerDeltas) {
        let stream = self.live_streams.get(&message.attempt);
        let Some(answer) = stream.and_then(|stream| self.watched_answers.get_mut(stream)) else {
            return;
        };
        message.attempt = answer.attempt;
        let first_index = message.first_index as usize;
        if let Some(replaced) = answer.lease.deltas.get(first_index..)
            && !answer.has_discarded_deltas
        {
            let byte_count = answer.charge.get_byte_count() - count_delta_bytes(replaced)
                + count_delta_bytes(&message.deltas);
            answer.lease.deltas.truncate(first_index);
            answer.lease.deltas.extend_from_slice(&message.deltas);
            (self.memory).set_charge(answer.tenant, &mut answer.charge, byte_count, None);
            self.free_excess_memory();
        }
    }

    fn free_excess_memory(&mut self) {
        while let Some(victim) = self.memory.select_victim() {
            match victim {
                Victim::EndedAnswer(stream) => _ = self.remove_answer(stream),
                Victim::RunningDeltas(tenant) => {
                    let answer = (self.watched_answers.values_mut())
                        .filter(|answer| answer.tenant == tenant)
                        .max_by_key(|answer| answer.charge.get_byte_count())
                        .expect("a tenant with a charge has an answer");
                    (answer.lease.deltas, answer.has_discarded_deltas) = (Vec::new(), true);
                    (self.memory).set_charge(tenant, &mut answer.charge, 0, None);
                }
            }
        }
    }

    pub fn record_attempt_end(&mut self, now: Timestamp, attempt: AttemptId, end: AttemptEnd) {
        let stream = self.live_streams.get(&attempt).copied();
        let answer = stream.and_then(|stream| self.remove_answer(stream));
        let Some(mut answer) = answer.filter(|answer| answer.has_all_deltas()) else {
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
            (self.find_answer(stream)).map_or(0, |answer| answer.lease.fencing_token);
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
        while let Some(&(expires_at, stream)) = self.answer_expiries.first()
            && expires_at <= now
            && let Some(mut answer) = self.remove_answer(stream)
        {
            // A choice without a lease counts as one that has not started, so its tokens outlast its prompt.
            if answer.lease.terms.kind == LeaseKind::ResumableChoice
                && answer.lease.terms.request_digest.is_some()
                && now < answer.deadline_at
            {
                (answer.lease.prompt, answer.expires_at) = (None, answer.deadline_at);
                self.insert_answer(answer);
            }
        }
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
mod tests;
