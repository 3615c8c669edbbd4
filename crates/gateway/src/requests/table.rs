//! The open requests, their timers, and the events that the driver has yet to take.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Index, IndexMut, Range};
use std::time::Duration;

use kvfleet_protocol::{AttemptId, FinishReason, RequestId, Timestamp};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::cached_tokens::ResponsePrefills;
use super::request::{Phase, Request};
use super::{Failure, Output, Refusal, RequestEvent};

/// Bounds how long the timer of a closed request stays in the table.
const MAX_TIMER_DELAY: Duration = Duration::from_secs(2);

/// A [`RequestEvent`] that names its tokens by their indices in the request's output.
pub(super) enum QueuedEvent {
    Admitted(Duration),
    /// For [`Output::CacheUsage`].
    CacheUsage(u32),
    Tokens(Range<usize>),
    Completed(usize, FinishReason),
    Refused(Refusal, Duration),
    Failed(Failure),
    Cancelled,
}

/// Indexed by slot. A closed request keeps its slot until its last event has been taken.
pub(super) struct RequestTable<C> {
    requests: Slab<Request<C>>,
    open_slots: FxHashMap<RequestId, usize>,
    /// Of the responses with several choices, by their `response_nonce`. A request without one has no entry.
    response_prefills: FxHashMap<u64, ResponsePrefills>,
    timers: BTreeSet<(Timestamp, RequestId)>,
    events: VecDeque<(usize, QueuedEvent)>,
    /// The slot whose terminal event `poll_event` returned last.
    delivered_slot: Option<usize>,
}

impl<C> RequestTable<C> {
    pub fn new() -> Self {
        Self {
            requests: Slab::new(),
            open_slots: FxHashMap::default(),
            response_prefills: FxHashMap::default(),
            timers: BTreeSet::new(),
            events: VecDeque::new(),
            delivered_slot: None,
        }
    }

    pub fn insert(&mut self, request: Request<C>) -> usize {
        let (id, nonce) = (request.submission.id, request.response_nonce);
        let has_other_choices = request.submission.choice_count > 1;
        let slot = self.requests.insert(request);
        self.open_slots.insert(id, slot);
        if has_other_choices && nonce != 0 {
            (self.response_prefills.entry(nonce).or_default().slots).push(slot);
        }
        slot
    }

    fn remove_request(&mut self, slot: usize) {
        let nonce = self.requests.remove(slot).response_nonce;
        if let Some(prefills) = self.response_prefills.get_mut(&nonce) {
            prefills.slots.retain(|&other| other != slot);
            if prefills.slots.is_empty() {
                self.response_prefills.remove(&nonce);
            }
        }
    }

    pub fn get_with_prefills(
        &mut self,
        slot: usize,
    ) -> (&mut Request<C>, Option<&mut ResponsePrefills>) {
        let request = &mut self.requests[slot];
        let prefills = self.response_prefills.get_mut(&request.response_nonce);
        (request, prefills)
    }

    /// Queues the terminal `event`. No lookup finds the request afterwards.
    pub fn close_request(&mut self, slot: usize, event: QueuedEvent) {
        let request = &mut self.requests[slot];
        request.phase = match event {
            QueuedEvent::Cancelled => Phase::Cancelled,
            _ => Phase::Finished,
        };
        self.open_slots.remove(&request.submission.id);
        self.push_event(slot, event);
    }

    /// Queues the tokens up to the end that `select_end` returns for each open request.
    pub fn deliver_tokens(
        &mut self,
        now: Timestamp,
        mut select_end: impl FnMut(&Request<C>) -> Option<usize>,
    ) {
        for (slot, request) in &mut self.requests {
            if !matches!(request.phase, Phase::Finished | Phase::Cancelled)
                && let Some(end) = select_end(request)
            {
                let tokens = request.delivery.advance(now, end);
                self.events.push_back((slot, QueuedEvent::Tokens(tokens)));
            }
        }
    }

    /// Returns the request whose terminal event `poll_event` has just returned.
    pub fn find_delivered_request(&mut self) -> Option<&mut Request<C>> {
        self.requests.get_mut(self.delivered_slot?)
    }

    pub fn get_open_count(&self) -> usize {
        self.open_slots.len()
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.response_prefills.is_empty()
    }

    #[inline]
    pub fn find_slot(&self, id: RequestId) -> Option<usize> {
        self.open_slots.get(&id).copied()
    }

    /// Returns the slot of the request whose live attempt is `attempt`, if it is in `phase`.
    pub fn find_attempt(&self, attempt: AttemptId, phase: Phase) -> Option<usize> {
        let slot = self.find_slot(attempt.request)?;
        let request = &self.requests[slot];
        (request.attempt.id == attempt && request.phase == phase).then_some(slot)
    }

    /// Sets the phase, and the timer for its end or the request's expiry.
    pub fn enter_phase(&mut self, now: Timestamp, slot: usize, phase: Phase, ends_at: Timestamp) {
        let request = &mut self.requests[slot];
        request.phase = phase;
        request.phase_ends_at = ends_at;
        let due_at = ends_at
            .min(request.get_expiry_time())
            .min(now + MAX_TIMER_DELAY);
        if due_at < request.timer_at {
            request.timer_at = due_at;
            self.timers.insert((due_at, request.submission.id));
        }
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.timers.first().map(|&(due_at, _)| due_at)
    }

    /// Clears the next due timer of an open request, and returns that request's slot.
    pub fn pop_due_timer(&mut self, now: Timestamp) -> Option<usize> {
        while self.poll_timeout()? <= now {
            let (due_at, id) = self.timers.pop_first()?;
            if let Some(slot) = self.find_slot(id)
                && self.requests[slot].timer_at == due_at
            {
                self.requests[slot].timer_at = Timestamp::MAX;
                return Some(slot);
            }
        }
        None
    }

    #[inline]
    pub fn push_event(&mut self, slot: usize, event: QueuedEvent) {
        self.events.push_back((slot, event));
    }

    #[inline]
    pub fn poll_event(&mut self) -> Option<Output<'_, C>> {
        if let Some(slot) = self.delivered_slot.take() {
            self.remove_request(slot);
        }
        let (slot, event) = loop {
            match self.events.pop_front()? {
                (slot, QueuedEvent::Cancelled) => self.remove_request(slot),
                (slot, _) if self.requests[slot].phase == Phase::Cancelled => {}
                entry => break entry,
            }
        };
        let request = &mut self.requests[slot];
        let rate_statuses = match event {
            QueuedEvent::Admitted(_) | QueuedEvent::Refused(..) => request.rate_statuses.take(),
            _ => None,
        };
        let has_first_token = matches!(&event, QueuedEvent::Tokens(range) if range.start == 0);
        let planned_cached_tokens =
            matches!(event, QueuedEvent::Admitted(_)).then(|| request.predict_cached_tokens());
        if planned_cached_tokens.is_some() {
            request.lease.admitted_cached_tokens = planned_cached_tokens;
        }
        let event = match event {
            QueuedEvent::Admitted(after) => RequestEvent::Admitted {
                after,
                deployment: request.submission.deployment,
            },
            QueuedEvent::CacheUsage(cached_tokens) => {
                let context = &mut request.context;
                return Some(Output::CacheUsage {
                    context,
                    cached_tokens,
                });
            }
            QueuedEvent::Tokens(range) => RequestEvent::Tokens(&request.output[range]),
            QueuedEvent::Completed(start, finish_reason) => RequestEvent::Completed {
                tokens: &request.output[start..],
                finish_reason,
                cached_tokens: request.get_cached_tokens(),
                lifetime: request.get_granted_lifetime(),
                started_attempt_count: request.history.started_attempt_count,
            },
            QueuedEvent::Refused(refusal, retry_after) => RequestEvent::Refused {
                refusal,
                retry_after,
            },
            QueuedEvent::Failed(failure) => RequestEvent::Failed(failure),
            QueuedEvent::Cancelled => unreachable!("the loop above consumes cancellations"),
        };
        self.delivered_slot = event.is_terminal().then_some(slot);
        Some(Output::Request {
            id: request.attempt.id.request,
            received_tokens: &request.output,
            cached_tokens: (has_first_token || event.is_terminal())
                .then(|| request.get_cached_tokens())
                .or(planned_cached_tokens),
            lifetime: has_first_token
                .then(|| request.get_granted_lifetime())
                .flatten(),
            rate_statuses,
            failure_time: request.get_failure_time(),
            is_credited: request.is_credited,
            context: &mut request.context,
            event,
        })
    }
}

impl<C> Index<usize> for RequestTable<C> {
    type Output = Request<C>;

    #[inline]
    fn index(&self, slot: usize) -> &Request<C> {
        &self.requests[slot]
    }
}

impl<C> IndexMut<usize> for RequestTable<C> {
    #[inline]
    fn index_mut(&mut self, slot: usize) -> &mut Request<C> {
        &mut self.requests[slot]
    }
}
