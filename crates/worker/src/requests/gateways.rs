//! The connected gateways, their attempts and all that is sent to them.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{
    AbortReason, AnswerState, AttemptId, AttemptUpdate, FinishReason, GATEWAY_HEARTBEAT_INTERVAL,
    Message, NodeId, PrefillProgress, Timestamp, TokenBatch, TokenRun,
};
use rustc_hash::FxHashMap;
use slotmap::SlotMap;

use super::lease_table::LeaseTable;
use crate::engine::{DecodeId, PrefillId, Rejection};

/// The silence after which a gateway's attempts are freed.
const GATEWAY_TIMEOUT: Duration =
    Duration::from_millis(GATEWAY_HEARTBEAT_INTERVAL.as_millis() as u64 * 5 / 2);

slotmap::new_key_type! {
    pub(crate) struct GatewayId;
}

#[derive(Clone, Copy)]
pub(super) enum RequestKey {
    Prefill(PrefillId),
    Decode(DecodeId),
}

pub(crate) enum RequestOutput {
    Send(NodeId, Message),
    /// The attempt's first prefill chunk has started.
    PrefillStarted(AttemptId),
}

/// How an attempt ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AttemptEnd {
    Finished(FinishReason),
    /// By its gateway, which needs no message.
    Released,
    Aborted(AbortReason),
}

struct Gateway {
    node: NodeId,
    incarnation: u64,
    attempt_count: u32,
    last_received_at: Timestamp,
    last_sent_at: Timestamp,
    /// Filled and sent within one input of the worker.
    batch: TokenBatch,
}

pub(super) struct Gateways {
    pub leases: LeaseTable,
    entries: SlotMap<GatewayId, Gateway>,
    ids: FxHashMap<NodeId, GatewayId>,
    /// The gateway of a leased attempt may have been removed.
    attempts: FxHashMap<AttemptId, (GatewayId, RequestKey)>,
    /// The gateways whose batches have tokens.
    unsent: Vec<GatewayId>,
    /// For the schedulers.
    updates: Vec<AttemptUpdate>,
    outputs: VecDeque<RequestOutput>,
}

impl Gateways {
    pub fn new(leases: LeaseTable) -> Self {
        Self {
            leases,
            entries: SlotMap::default(),
            ids: FxHashMap::default(),
            attempts: FxHashMap::default(),
            unsent: Vec::new(),
            updates: Vec::new(),
            outputs: VecDeque::new(),
        }
    }

    pub fn insert_gateway(&mut self, now: Timestamp, node: NodeId, incarnation: u64) {
        self.ids.entry(node).or_insert_with(|| {
            self.entries.insert(Gateway {
                node,
                incarnation,
                attempt_count: 0,
                last_received_at: now,
                last_sent_at: now,
                batch: TokenBatch::default(),
            })
        });
    }

    pub fn get_count(&self) -> usize {
        self.ids.len()
    }

    pub fn find_gateway(&self, node: NodeId) -> Option<GatewayId> {
        self.ids.get(&node).copied()
    }

    /// Returns the node and the incarnation of a connected gateway.
    pub fn get_process(&self, id: GatewayId) -> (NodeId, u64) {
        (self.entries[id].node, self.entries[id].incarnation)
    }

    /// Returns the connected gateway at `index` modulo their count.
    pub fn select_gateway(&self, index: usize) -> Option<GatewayId> {
        self.entries
            .keys()
            .nth(index.checked_rem(self.entries.len())?)
    }

    /// Returns the unfinished orphans to their gateways, if those were only silent for a time.
    pub fn renew_leases(&mut self) {
        for answer in self.leases.iter_watched_answers_mut() {
            if let Some((gateway, orphaned_at)) = answer.gateway.zip(answer.orphaned_at)
                && !matches!(answer.state, AnswerState::Finished(_))
                && self.entries[gateway].last_received_at > orphaned_at
            {
                (answer.orphaned_at, answer.offer_count) = (None, 0);
            }
        }
    }

    /// The gateway must have no attempt without a lease.
    pub fn remove_gateway(&mut self, now: Timestamp, id: GatewayId) {
        for answer in self.leases.iter_watched_answers_mut() {
            if answer.gateway.take_if(|gateway| *gateway == id).is_some() {
                answer.orphaned_at.get_or_insert(now);
            }
        }
        if let Some(gateway) = self.entries.remove(id) {
            self.ids.remove(&gateway.node);
        }
    }

    pub fn record_receipt(&mut self, now: Timestamp, id: GatewayId) {
        self.entries[id].last_received_at = now;
    }

    pub fn has_attempts(&self) -> bool {
        !self.attempts.is_empty()
    }

    pub fn find_attempt(&self, attempt: AttemptId) -> Option<RequestKey> {
        self.attempts.get(&attempt).map(|entry| entry.1)
    }

    pub fn list_attempts(&self, is_selected: impl Fn(GatewayId) -> bool) -> Vec<RequestKey> {
        let selected = self.attempts.values().filter(|entry| is_selected(entry.0));
        selected.map(|entry| entry.1).collect()
    }

    /// `reserved` is the attempt's `Reserved` update.
    pub fn register_attempt(
        &mut self,
        gateway: GatewayId,
        key: RequestKey,
        reserved: AttemptUpdate,
    ) {
        self.attempts.insert(reserved.get_attempt(), (gateway, key));
        self.entries[gateway].attempt_count += 1;
        self.updates.push(reserved);
    }

    pub fn unregister_attempt(
        &mut self,
        now: Timestamp,
        attempt: AttemptId,
        output_tokens: u32,
        end: AttemptEnd,
    ) {
        let Some(gateway) = self.remove_attempt_id(attempt, output_tokens, end) else {
            return;
        };
        self.leases.record_attempt_end(now, attempt, end);
        if let AttemptEnd::Aborted(reason) = end {
            tracing::debug!(request_id = %attempt.request, ?reason, "aborted an attempt");
            self.send_token_batches(now);
            self.send_message(now, gateway, Message::Aborted(attempt, reason));
        }
    }

    /// Ends `attempt` for the schedulers, but not its lease. Returns its gateway.
    pub fn remove_attempt_id(
        &mut self,
        attempt: AttemptId,
        output_tokens: u32,
        end: AttemptEnd,
    ) -> Option<GatewayId> {
        let (gateway, _) = self.attempts.remove(&attempt)?;
        if let Some(entry) = self.entries.get_mut(gateway) {
            entry.attempt_count -= 1;
        }
        self.updates.push(AttemptUpdate::Ended {
            attempt,
            output_tokens,
            is_end_of_sequence: end == AttemptEnd::Finished(FinishReason::Stop),
        });
        Some(gateway)
    }

    pub fn record_update(&mut self, update: AttemptUpdate) {
        self.updates.push(update);
    }

    pub fn take_updates(&mut self) -> Vec<AttemptUpdate> {
        std::mem::take(&mut self.updates)
    }

    pub fn record_prefill_start(&mut self, attempt: AttemptId) {
        self.outputs
            .push_back(RequestOutput::PrefillStarted(attempt));
    }

    pub fn send_message(&mut self, now: Timestamp, id: GatewayId, message: Message) {
        let Some(gateway) = self.entries.get_mut(id) else {
            return;
        };
        gateway.last_sent_at = now;
        (self.outputs).push_back(RequestOutput::Send(gateway.node, message));
    }

    /// Does nothing if `attempt` has ended.
    pub fn send_attempt_message(&mut self, now: Timestamp, attempt: AttemptId, message: Message) {
        if let Some(&(gateway, _)) = self.attempts.get(&attempt) {
            self.send_message(now, gateway, message);
        }
    }

    pub fn send_rejection(
        &mut self,
        now: Timestamp,
        attempt: Option<AttemptId>,
        rejection: Rejection,
    ) {
        if let Some((attempt, cause)) = attempt.zip(rejection) {
            self.send_attempt_message(now, attempt, Message::EngineRejected { attempt, cause });
        }
    }

    /// Adds `run` and its `tokens` to the gateway's next batch.
    #[inline]
    pub fn queue_tokens(&mut self, id: GatewayId, run: TokenRun, tokens: &[u32]) {
        if let Some(answer) = self.leases.find_live_answer_mut(run.attempt) {
            answer.lease.tokens.extend_from_slice(tokens);
        }
        let Some(Gateway { batch, .. }) = self.entries.get_mut(id) else {
            return;
        };
        if batch.runs.is_empty() {
            self.unsent.push(id);
        }
        batch.runs.push(run);
        batch.tokens.extend_from_slice(tokens);
    }

    #[inline]
    pub fn send_token_batches(&mut self, now: Timestamp) {
        while let Some(id) = self.unsent.pop() {
            if let Some(Gateway { batch, .. }) = self.entries.get_mut(id) {
                // A copy has the exact size, and the batch keeps its capacity.
                let message = Message::Tokens(batch.clone());
                batch.runs.clear();
                batch.tokens.clear();
                self.send_message(now, id, message);
            }
        }
    }

    /// Sends a heartbeat to each gateway with attempts that got nothing since `sent_since`, and
    /// returns the silent ones. `pause` is the time for which this process has not run.
    pub fn check_liveness(
        &mut self,
        now: Timestamp,
        pause: Duration,
        sent_since: Timestamp,
        list_progress: impl Fn(GatewayId) -> Vec<PrefillProgress>,
    ) -> Vec<GatewayId> {
        let mut silent = Vec::new();
        for (id, gateway) in &mut self.entries {
            if gateway.attempt_count == 0 {
                continue;
            }
            gateway.last_received_at = now.min(gateway.last_received_at + pause);
            if now - gateway.last_received_at >= GATEWAY_TIMEOUT {
                silent.push(id);
            } else if gateway.last_sent_at < sent_since {
                gateway.last_sent_at = now;
                let message = match list_progress(id) {
                    prefills if prefills.is_empty() => Message::Heartbeat,
                    prefills => Message::Tokens(TokenBatch {
                        prefills,
                        ..TokenBatch::default()
                    }),
                };
                (self.outputs).push_back(RequestOutput::Send(gateway.node, message));
            }
        }
        silent
    }

    #[inline]
    pub fn poll_output(&mut self) -> Option<RequestOutput> {
        self.outputs.pop_front()
    }
}
