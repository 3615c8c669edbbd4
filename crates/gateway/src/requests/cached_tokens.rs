//! Counts the prompt tokens that a request's attempts have computed. The others are its `cached_tokens`.

use std::ops::Range;

use kvfleet_protocol::{NodeId, PrefillProgress, Timestamp};

use super::RequestManager;
use super::request::{Phase, Request};
use super::table::QueuedEvent;

#[derive(Default)]
pub(super) struct ComputedPrompt {
    /// The longest suffix of the client's prompt that an attempt has computed as planned.
    suffix_tokens: u32,
    /// What attempts have computed beyond their plans, because fetches failed.
    unplanned_tokens: u32,
    /// The token indices that unfinished prefills may have computed, by their start. Each has its attempt's
    /// number and its worker.
    abandoned_ranges: Vec<(u32, NodeId, Range<u32>)>,
    /// What all choices of the response had computed by this one's last report. See [`ResponsePrefills`].
    response_tokens: u32,
    /// The cached tokens of the request that began the answer, if that was another one.
    pub max_cached_tokens: Option<u32>,
}

/// The prefills of the choices of one response. Choices can divide the blocks that their plans expected from other
/// prefills, and a response has the least cached tokens of its choices. So the last to report counts the work of all.
#[derive(Default)]
pub(super) struct ResponsePrefills {
    /// The slots of the choices.
    pub slots: Vec<usize>,
    /// The sum of the reports, in whole blocks.
    block_count: u32,
    /// The longest suffix that the choices may have divided. It is 0 until one computes a block beyond its plan.
    max_tokens: u32,
}

impl ComputedPrompt {
    fn insert_abandoned_range(&mut self, attempt_number: u32, worker: NodeId, range: Range<u32>) {
        self.abandoned_ranges.push((attempt_number, worker, range));
        self.abandoned_ranges.sort_by_key(|entry| entry.2.start);
    }

    fn count_tokens(&self, prompt_tokens: u32) -> u32 {
        let suffix_start = prompt_tokens.saturating_sub(self.suffix_tokens);
        let (mut abandoned_tokens, mut counted_end) = (0, 0);
        for (_, _, range) in &self.abandoned_ranges {
            let end = range.end.min(suffix_start);
            abandoned_tokens += end.saturating_sub(range.start.max(counted_end));
            counted_end = counted_end.max(end);
        }
        ((self.suffix_tokens + abandoned_tokens).max(self.response_tokens))
            .saturating_add(self.unplanned_tokens)
    }
}

impl<C> Request<C> {
    pub fn get_cached_tokens(&self) -> u32 {
        let (computed, prompt_tokens) = (
            &self.history.computed_prompt,
            self.submission.count_prompt_tokens(),
        );
        match (
            computed.count_tokens(prompt_tokens),
            computed.max_cached_tokens,
        ) {
            // The request may lack the prompt, if it has attached to a finished answer.
            (0, Some(cached_tokens)) => cached_tokens,
            // The last token is computed for the answer, even if another request has computed its block.
            (token_count, limit) => {
                (prompt_tokens.saturating_sub(token_count.max(1))).min(limit.unwrap_or(u32::MAX))
            }
        }
    }

    /// Like `get_cached_tokens`, but the live attempt's plan counts as computed. Otherwise a gateway
    /// that attaches during the prefill would report the whole prompt as cached.
    pub fn predict_cached_tokens(&self) -> u32 {
        let planned_tokens = (self.attempt.placement.as_ref()).map_or(0, |placement| {
            placement.count_planned_tokens(self.submission.block_tokens)
        });
        let computed_tokens = planned_tokens.saturating_sub(self.attempt.offset);
        let prompt_tokens = self.submission.count_prompt_tokens();
        (self.get_cached_tokens()).min(prompt_tokens.saturating_sub(computed_tokens))
    }

    /// Accounts for the `token_count` tokens that one prefill worker of the live attempt has computed.
    fn count_reported_prefill(
        &mut self,
        worker: NodeId,
        token_count: u32,
        mut prefills: Option<&mut ResponsePrefills>,
    ) {
        let Some(placement) = &mut self.attempt.placement else {
            return;
        };
        let planned_count = token_count.min(
            placement.count_planned_tokens(self.submission.block_tokens)
                - placement.reported_tokens,
        );
        placement.reported_tokens += planned_count;
        let computed = &mut self.history.computed_prompt;
        let (block_tokens, mut unplanned_count) =
            (self.submission.block_tokens, token_count - planned_count);
        if self.submission.choice_count > 1 && unplanned_count >= block_tokens {
            // The choices may have divided the blocks in flight, and a response reports only its least count.
            let range = placement.get_in_flight_range(block_tokens);
            unplanned_count = unplanned_count.saturating_sub(range.len() as u32);
            match &mut prefills {
                Some(prefills) => {
                    let prompt_tokens = self.submission.count_prompt_tokens();
                    let suffix_tokens = prompt_tokens.saturating_sub(range.start);
                    prefills.max_tokens = prefills.max_tokens.max(suffix_tokens);
                }
                None => computed.insert_abandoned_range(self.attempt.id.number, worker, range),
            }
        }
        if let Some(prefills) = prefills {
            prefills.block_count += token_count / block_tokens;
            let tail_tokens = self.submission.count_prompt_tokens() % block_tokens;
            computed.response_tokens = (prefills.block_count.saturating_mul(block_tokens))
                .saturating_add(tail_tokens)
                .min(prefills.max_tokens);
        }
        computed.unplanned_tokens = computed.unplanned_tokens.saturating_add(unplanned_count);
        // An attempt's prompt ends with the answer so far, which is no part of the client's prompt.
        let suffix_tokens = placement
            .reported_tokens
            .saturating_sub(self.attempt.offset);
        computed.suffix_tokens = computed.suffix_tokens.max(suffix_tokens);
    }

    /// Accounts for a started attempt that ends before its prefill workers have all reported. The next attempt may
    /// find their blocks cached, and a released worker even continues for it, so whole segments count as computed
    /// until their final reports. The exception is `stopped`: a worker that computes no more, with the time by which it has stopped.
    pub fn count_unreported_prefill(&mut self, stopped: Option<(NodeId, Timestamp)>) {
        let Some(placement) = &mut self.attempt.placement else {
            return;
        };
        let Some(plan) = placement.plan.as_ref().filter(|_| !placement.is_counted) else {
            return;
        };
        placement.is_counted = true;
        // Another choice may compute the rest, and a response reports only its least count.
        let stopped = stopped.filter(|_| self.submission.choice_count == 1);
        let block_tokens = self.submission.block_tokens;
        // The choice that was to compute the blocks in flight may have left them to this one.
        let mut start = match self.submission.choice_count {
            1 => plan.cached_blocks.saturating_mul(block_tokens),
            _ => placement.get_in_flight_range(block_tokens).start,
        };
        for (index, segment) in plan.prefill.iter().enumerate() {
            let end = match index + 1 == plan.prefill.len() {
                true => placement.plan_request.prompt_tokens,
                false => segment.block_count.saturating_mul(block_tokens),
            };
            let report = (placement.progress.iter()).find(|report| report.0 == segment.worker);
            let max_tokens = match report.zip(stopped) {
                Some((&(worker, reported_at, progress), (stopped_worker, stopped_at)))
                    if worker == stopped_worker =>
                {
                    let block_count =
                        (stopped_at - reported_at).div_duration_f64(progress.time_per_block) as u32;
                    (progress.started_tokens)
                        .saturating_add(block_count.saturating_mul(block_tokens))
                }
                _ => u32::MAX,
            };
            if start < end {
                let range = start..end.min(start.saturating_add(max_tokens));
                self.history.computed_prompt.insert_abandoned_range(
                    self.attempt.id.number,
                    segment.worker,
                    range,
                );
                start = end;
            }
        }
    }
}

impl<C> RequestManager<C> {
    pub(super) fn record_prefill_report(&mut self, slot: usize, worker: NodeId, token_count: u32) {
        let (request, mut prefills) = self.requests.get_with_prefills(slot);
        let previous_max_tokens = prefills.as_ref().map(|prefills| prefills.max_tokens);
        request.count_reported_prefill(worker, token_count, prefills.as_deref_mut());
        let Some(prefills) =
            prefills.filter(|prefills| Some(prefills.max_tokens) != previous_max_tokens)
        else {
            return;
        };
        // The client can disconnect before the other choices report, so until then they count the whole suffix.
        let max_cached_tokens =
            (request.submission.count_prompt_tokens()).saturating_sub(prefills.max_tokens);
        for slot in prefills.slots.clone() {
            let request = &self.requests[slot];
            if request.phase == Phase::Prefilling
                && request.attempt.has_pending_participant()
                && request.output.is_empty()
            {
                let cached_tokens = request.predict_cached_tokens().min(max_cached_tokens);
                (self.requests).push_event(slot, QueuedEvent::CacheUsage(cached_tokens));
            }
        }
    }

    /// Follows the start and the end of a prefill, for a choice that has no token yet.
    pub(super) fn announce_cache_usage(&mut self, slot: usize) {
        let request = &self.requests[slot];
        if request.submission.choice_count > 1 && request.output.is_empty() {
            let cached_tokens = match request.attempt.has_pending_participant() {
                true => request.predict_cached_tokens(),
                false => request.get_cached_tokens(),
            };
            (self.requests).push_event(slot, QueuedEvent::CacheUsage(cached_tokens));
        }
    }

    pub(super) fn record_prefill_progress(
        &mut self,
        now: Timestamp,
        worker: NodeId,
        progress: PrefillProgress,
    ) {
        if progress.is_final {
            let Some(slot) = (self.requests.find_slot(progress.attempt.request))
                .filter(|&slot| self.requests[slot].submission.choice_count == 1)
            else {
                return;
            };
            for (number, range_worker, range) in
                &mut self.requests[slot].history.computed_prompt.abandoned_ranges
            {
                if (*number, *range_worker) == (progress.attempt.number, worker) {
                    range.end =
                        (range.end).min(range.start.saturating_add(progress.started_tokens));
                }
            }
        } else if let Some(slot) = self
            .requests
            .find_attempt(progress.attempt, Phase::Prefilling)
            && let Some(placement) = &mut self.requests[slot].attempt.placement
        {
            placement.progress.retain(|report| report.0 != worker);
            placement.progress.push((worker, now, progress));
        }
    }
}
