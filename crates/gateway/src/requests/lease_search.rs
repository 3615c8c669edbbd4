//! Asks every worker for leases, and sends fences to every worker.
//!
//! No scheduler takes part, so a stream can resume while none is reachable. Queries and fences are batched, so
//! the messages to a worker do not grow with the number of streams that resume at once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{LeaseMessage, LeaseQuery, RequestId, StreamFence, Timestamp};

use super::CommandQueue;
use super::workers::WorkerLinks;

/// The least time between two batches.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// The most fences that are repeated to a worker that connects.
const MAX_RETAINED_FENCES: usize = 1 << 13;

struct Round {
    requests: Vec<RequestId>,
    pending_reply_count: usize,
    expires_at: Timestamp,
}

#[derive(Default)]
pub(super) struct LeaseSearch {
    queries: Vec<LeaseQuery>,
    fences: Vec<StreamFence>,
    /// The latest that were sent, each with its expiry.
    retained_fences: VecDeque<(StreamFence, Timestamp)>,
    next_batch_at: Timestamp,
    /// Set while `queries` or `fences` wait for `next_batch_at`.
    batch_due_at: Option<Timestamp>,
    rounds: BTreeMap<u64, Round>,
    round_count: u64,
}

impl LeaseSearch {
    pub fn queue_query(&mut self, query: LeaseQuery) {
        self.queries.push(query);
    }

    pub fn queue_fence(&mut self, fence: StreamFence) {
        self.fences.push(fence);
    }

    /// Returns the fences that still hold, with their remaining durations.
    pub fn list_retained_fences(&mut self, now: Timestamp) -> Arc<[StreamFence]> {
        (self.retained_fences).retain(|&(_, expires_at)| now < expires_at);
        let shorten_fence = |&(fence, expires_at): &(StreamFence, Timestamp)| StreamFence {
            duration: expires_at - now,
            ..fence
        };
        self.retained_fences.iter().map(shorten_fence).collect()
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let expires_at = self.rounds.values().next().map(|round| round.expires_at);
        expires_at.into_iter().chain(self.batch_due_at).min()
    }

    /// Must follow each addition to the queues. Workers have `timeout` to reply.
    pub fn send_due_batch(
        &mut self,
        now: Timestamp,
        timeout: Duration,
        workers: &mut WorkerLinks,
        commands: &mut CommandQueue,
    ) {
        if self.queries.is_empty() && self.fences.is_empty() {
            return;
        }
        self.batch_due_at = Some(self.next_batch_at).filter(|&due_at| now < due_at);
        if self.batch_due_at.is_some() {
            return;
        }
        self.next_batch_at = now + BATCH_INTERVAL;
        let receivers = Vec::from_iter(workers.iter_connected_workers());
        let mut broadcast_message = |message: LeaseMessage| {
            for &worker in &receivers {
                workers.send_message(now, worker, message.clone().into(), commands);
            }
        };
        if !self.fences.is_empty() {
            let retained = &mut self.retained_fences;
            retained.extend(
                self.fences
                    .iter()
                    .map(|&fence| (fence, now + fence.duration)),
            );
            retained.drain(..retained.len().saturating_sub(MAX_RETAINED_FENCES));
            broadcast_message(LeaseMessage::Fence(self.fences.drain(..).collect()));
        }
        if !self.queries.is_empty() {
            self.round_count += 1;
            let round = Round {
                requests: self.queries.iter().map(|query| query.request).collect(),
                pending_reply_count: receivers.len(),
                expires_at: now + timeout,
            };
            self.rounds.insert(self.round_count, round);
            broadcast_message(LeaseMessage::Find {
                round: self.round_count,
                queries: self.queries.drain(..).collect(),
            });
        }
    }

    /// Returns the requests of `round` if this was its last reply.
    pub fn record_reply(&mut self, round: u64) -> Vec<RequestId> {
        let is_complete = |_: &u64, round: &mut Round| {
            round.pending_reply_count -= 1;
            round.pending_reply_count == 0
        };
        (self.rounds.extract_if(round..=round, is_complete))
            .flat_map(|(_, round)| round.requests)
            .collect()
    }

    pub fn take_expired_requests(&mut self, now: Timestamp) -> Vec<RequestId> {
        (self
            .rounds
            .extract_if(.., |_, round| round.expires_at <= now))
        .flat_map(|(_, round)| round.requests)
        .collect()
    }
}
