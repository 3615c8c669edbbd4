//! A started attempt: prefill completion and token relay.

use kvfleet_protocol::{AttemptId, FinishReason, Message, NodeId, Timestamp, TokenBatch, TokenRun};

use super::RequestManager;
use super::playout::StreamTiming;
use super::request::Phase;
use super::table::QueuedEvent;

/// Capacity for a typical answer, so that most requests allocate their output once.
const INITIAL_OUTPUT_CAPACITY: u32 = 512;

impl<C> RequestManager<C> {
    /// Returns the context of the request whose started or attaching attempt is `attempt`.
    pub fn find_context(&self, attempt: AttemptId) -> Option<&C> {
        let mut phases = [Phase::Streaming, Phase::Prefilling, Phase::Attaching].into_iter();
        let slot = phases.find_map(|phase| self.requests.find_attempt(attempt, phase))?;
        Some(&self.requests[slot].context)
    }

    pub(super) fn handle_prefill_finished(
        &mut self,
        now: Timestamp,
        worker: NodeId,
        attempt: AttemptId,
        computed_tokens: u32,
    ) {
        let Some(slot) = self.requests.find_attempt(attempt, Phase::Prefilling) else {
            return;
        };
        let request = &mut self.requests[slot];
        let Some(index) = request.attempt.find_participant(worker) else {
            return;
        };
        if std::mem::take(&mut request.attempt.participants[index].is_pending) {
            self.record_prefill_report(slot, worker, computed_tokens);
            let request = &mut self.requests[slot];
            if !request.attempt.has_pending_participant() {
                let is_booked = (request.attempt.placement.as_ref()).is_some_and(|placement| {
                    (self.schedulers).has_booking(request.attempt.asked_at, placement)
                });
                request.record_granted_lifetime(is_booked);
                if request.submission.prompt.cache_hints.is_prewarm {
                    // The prefill worker's report ends the booking. A cancellation would precede that
                    // report, and hide the blocks from a question that follows at once.
                    request.attempt.placement = None;
                    request.delivery.advance(now, 0);
                    let event = QueuedEvent::Completed(0, FinishReason::Length);
                    return self.finish_request(now, slot, event);
                }
                let decode_worker = request.attempt.participants[0].worker;
                let message = Message::Activate(attempt, request.submission.deployment);
                self.open_lease(now, slot, true);
                self.announce_cache_usage(slot);
                self.send_to_worker(now, decode_worker, message);
            }
        }
    }

    pub(super) fn start_streaming(&mut self, now: Timestamp, slot: usize) {
        let stream_interval = (self.find_deployment(self.requests[slot].submission.deployment))
            .and_then(|state| state.deployment.stream_interval)
            .unwrap_or(self.stream_interval);
        let (targets, reserve_time) = (self.get_targets(slot), self.config.stream_reserve);
        let timing = StreamTiming::new(targets, stream_interval, reserve_time);
        let timeout_at = now + timing.progress_timeout;
        self.requests[slot].delivery.timing = timing;
        (self.requests).enter_phase(now, slot, Phase::Streaming, timeout_at);
    }

    pub(super) fn handle_token_batch(&mut self, now: Timestamp, batch: &TokenBatch) {
        let mut remaining_tokens = batch.tokens.as_slice();
        for run in &batch.runs {
            let Some((tokens, rest)) = remaining_tokens.split_at_checked(run.token_count as usize)
            else {
                return;
            };
            remaining_tokens = rest;
            if let Some(slot) = self.requests.find_slot(run.attempt.request) {
                self.handle_token_run(now, slot, run, tokens);
            }
        }
    }

    /// An attempt has one plan, so its number identifies the decode worker too.
    #[inline]
    fn handle_token_run(&mut self, now: Timestamp, slot: usize, run: &TokenRun, tokens: &[u32]) {
        let request = &self.requests[slot];
        let is_started = matches!(request.phase, Phase::Prefilling | Phase::Streaming);
        if request.attempt.id.number != run.attempt.number || !is_started {
            return;
        }
        let start = request.output.len();
        let end = start + tokens.len();
        let max_tokens = request.submission.limits.max_tokens;
        let is_consecutive = request.attempt.offset as usize + run.offset as usize == start;
        let is_within_limit = end + usize::from(run.finish_reason.is_none()) <= max_tokens as usize;
        if !is_consecutive || !is_within_limit || tokens.is_empty() {
            tracing::warn!(request_id = %run.attempt.request, ?run, "invalid token run");
            return self.migrate_request(now, slot);
        }
        if request.phase == Phase::Prefilling {
            self.release_participants(now, slot, 1);
            self.end_resumption(slot);
            self.start_streaming(now, slot);
            let request = &mut self.requests[slot];
            request.attempt.placement = None;
            request.history.starts_without_token = 0;
            request.history.avoided_workers.clear();
            let capacity = max_tokens.min(INITIAL_OUTPUT_CAPACITY);
            request.output.reserve(capacity as usize);
        }
        let request = &mut self.requests[slot];
        request.output.extend_from_slice(tokens);
        // The timer is not moved: when it fires, it finds the later time and is set again.
        request.phase_ends_at = now + request.delivery.timing.progress_timeout;
        let arrived_at = request.submission.arrived_at;
        match run.finish_reason {
            None if start == 0
                && request.submission.is_streaming
                && (self.playout).defer_start(now, &mut request.delivery, arrived_at) => {}
            None => {
                let end = match request.submission.is_streaming {
                    true => self.playout.select_end(now, &request.delivery, end),
                    false => end,
                };
                let tokens = request.delivery.advance(now, end);
                self.requests.push_event(slot, QueuedEvent::Tokens(tokens));
            }
            Some(finish_reason) => {
                let start = request.delivery.advance(now, end).start;
                // The decode worker has freed the sequence, so it needs no `Release`.
                if let Some(participant) = request.attempt.participants.pop() {
                    self.workers
                        .detach_request(participant.worker, slot, &mut self.commands);
                }
                self.finish_request(now, slot, QueuedEvent::Completed(start, finish_reason));
            }
        }
    }
}
