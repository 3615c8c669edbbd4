//! A started attempt: prefill completion, token relay and migration.

use std::hint::black_box;

use kvfleet_protocol::{AbortReason, AttemptId, Message, NodeId, Timestamp, TokenBatch, TokenRun};
use smallvec::SmallVec;

use super::request::Phase;
use super::retry::RetryCause;
use super::{Failure, QueuedEvent, RequestManager};

/// Consecutive started attempts that yield no token before the request fails. Their backoffs total
/// 6.3 s, which must outlast the DRAM pins of the prefills that caused an `OutOfMemory` abort.
const MAX_STARTS_WITHOUT_TOKEN: u32 = 8;
/// Room for a typical answer, so that most requests allocate their output once.
const INITIAL_OUTPUT_CAPACITY: u32 = 512;

impl<C> RequestManager<C> {
    pub(super) fn handle_prefill_finished(
        &mut self,
        now: Timestamp,
        worker: NodeId,
        attempt: AttemptId,
        computed_tokens: u32,
    ) {
        let Some(slot) = self.find_attempt(attempt, Phase::Prefilling) else {
            return;
        };
        let request = &mut self.requests[slot];
        let Some(index) = request.find_participant(worker) else {
            return;
        };
        if std::mem::take(&mut request.participants[index].is_pending) {
            request.computed_tokens = request.computed_tokens.saturating_add(computed_tokens);
            if !request.has_pending_participant() {
                let decode_worker = request.participants[0].worker;
                self.send_to_worker(now, decode_worker, Message::Activate(attempt));
            }
        }
    }

    pub(super) fn handle_token_batch(&mut self, now: Timestamp, batch: &TokenBatch) {
        self.preload_requests(batch);
        let mut remaining_tokens = batch.tokens.as_slice();
        for run in &batch.runs {
            let Some((tokens, rest)) = remaining_tokens.split_at_checked(run.token_count as usize)
            else {
                return;
            };
            remaining_tokens = rest;
            if let Some(&slot) = self.slots.get(&run.attempt.request) {
                self.handle_token_run(now, slot, run, tokens);
            }
        }
    }

    /// Each run misses the cache in the map, in its request and in the request's output. With one
    /// short loop for each, the processor overlaps the misses of all runs.
    fn preload_requests(&self, batch: &TokenBatch) {
        let slots = (batch.runs.iter()).filter_map(|run| self.slots.get(&run.attempt.request));
        let slots: SmallVec<[usize; 128]> = slots.copied().collect();
        for &slot in &slots {
            let request = &self.requests[slot];
            black_box(request.attempt.number);
            black_box(request.submission.limits.max_tokens);
        }
        for &slot in &slots {
            black_box(self.requests[slot].output.last().copied());
        }
    }

    /// An attempt has one plan, so its number identifies the decode worker too.
    #[inline]
    fn handle_token_run(&mut self, now: Timestamp, slot: usize, run: &TokenRun, tokens: &[u32]) {
        let request = &self.requests[slot];
        let is_started = matches!(request.phase, Phase::Prefilling | Phase::Streaming);
        if request.attempt.number != run.attempt.number || !is_started {
            return;
        }
        let start = request.output.len();
        let end = start + tokens.len();
        let max_tokens = request.submission.limits.max_tokens;
        let is_consecutive = request.attempt_offset as usize + run.offset as usize == start;
        let is_within_limit = end + usize::from(run.finish_reason.is_none()) <= max_tokens as usize;
        if !is_consecutive || !is_within_limit || tokens.is_empty() {
            tracing::warn!(request_id = %run.attempt.request, ?run, "invalid token run");
            return self.migrate_request(now, slot);
        }
        if request.phase == Phase::Prefilling {
            self.release_participants(now, slot, 1);
            self.enter_phase(now, slot, Phase::Streaming, now + self.progress_timeout);
            let request = &mut self.requests[slot];
            request.placement = None;
            request.first_token_at = request.first_token_at.min(now);
            request.starts_without_token = 0;
            request.busy_workers.clear();
            let capacity = max_tokens.min(INITIAL_OUTPUT_CAPACITY);
            request.output.reserve(capacity as usize);
        } else {
            self.token_gaps.record_gap(now - request.last_token_at);
        }
        let request = &mut self.requests[slot];
        request.output.extend_from_slice(tokens);
        let gap = now
            .0
            .saturating_sub(std::mem::replace(&mut request.last_token_at, now).0);
        request.max_token_gap = request.max_token_gap.max(gap);
        // The timer is not moved: when it fires, it finds the later time and is set again.
        request.phase_ends_at = now + self.progress_timeout;
        match run.finish_reason {
            None => self.push_event(slot, QueuedEvent::Tokens(start..end)),
            Some(finish_reason) => {
                // The decode worker has freed the sequence, so it needs no `Release`.
                if let Some(participant) = request.participants.pop() {
                    self.detach_worker(participant.worker, slot);
                }
                self.finish_request(now, slot, QueuedEvent::Completed(start, finish_reason));
            }
        }
    }

    pub(super) fn handle_aborted(
        &mut self,
        now: Timestamp,
        worker: NodeId,
        attempt: AttemptId,
        reason: AbortReason,
    ) {
        let Some(&slot) = self.slots.get(&attempt.request) else {
            return;
        };
        let request = &mut self.requests[slot];
        if request.attempt != attempt {
            return;
        }
        tracing::debug!(request_id = %attempt.request, %worker, ?reason, "attempt aborted");
        match reason {
            AbortReason::OutOfMemory | AbortReason::Draining => request.busy_workers.push(worker),
            // Either end of the handoff may be cut off from other workers while it looks healthy
            // to the scheduler, so successive attempts avoid each end in turn.
            AbortReason::BlocksUnavailable if request.starts_without_token % 2 == 1 => {
                let prefill_workers = request.participants.iter().skip(1);
                request
                    .busy_workers
                    .extend(prefill_workers.map(|entry| entry.worker));
            }
            AbortReason::BlocksUnavailable => request.busy_workers = vec![worker],
            AbortReason::TooLate | AbortReason::Expired => {}
        }
        self.handle_participant_lost(now, slot, worker);
    }

    pub(super) fn handle_participant_lost(&mut self, now: Timestamp, slot: usize, worker: NodeId) {
        let request = &mut self.requests[slot];
        let Some(index) = request.find_participant(worker) else {
            return;
        };
        let is_pending = request.participants.remove(index).is_pending;
        if is_pending && request.phase == Phase::Prefilling {
            request.count_unreported_prefill(self.block_tokens);
        }
        let phase = request.phase;
        self.detach_worker(worker, slot);
        // A prefill worker that has finished is only a source. If its blocks are still needed,
        // the reader computes them or aborts.
        if phase == Phase::Reserving {
            self.retry_placement(now, slot);
        } else if index == 0 || is_pending {
            self.migrate_request(now, slot);
        }
    }

    /// Abandons a started attempt and continues from the prompt plus the tokens already relayed.
    pub(super) fn migrate_request(&mut self, now: Timestamp, slot: usize) {
        if self.requests[slot].has_pending_participant() {
            self.requests[slot].count_unreported_prefill(self.block_tokens);
        }
        self.abandon_attempt(now, slot);
        let request = &mut self.requests[slot];
        if now >= request.get_failure_time() {
            self.expire_request(now, slot);
        } else if request.starts_without_token >= MAX_STARTS_WITHOUT_TOKEN {
            self.finish_request(now, slot, QueuedEvent::Failed(Failure::RetriesExhausted));
        } else {
            request.unplaced_since = now;
            self.counters.migration_count += 1;
            self.schedule_retry(now, slot, RetryCause::Migration);
        }
    }
}
