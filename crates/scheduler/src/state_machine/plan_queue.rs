//! The plan requests that wait for a decision. A saturated scheduler plans only those that it can
//! still answer in time. See `journal/scheduler-saturation.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{AttemptId, NodeId, PlanRequest, Timestamp};
use rustc_hash::FxHashSet;

use crate::prefetch::{prefetch_element, prefetch_value};

/// The scheduler is saturated once it has worked for this long without emptying the queue. A
/// shorter backlog is a burst, and is planned whole.
const SATURATION_TIME: Duration = Duration::from_millis(100);
/// Saturation lasts this long after a refusal. Just above its capacity, a scheduler empties the
/// queue now and then, and a long backlog would form each time before saturation was found again.
const SATURATION_HOLD_TIME: Duration = Duration::from_secs(1);
/// A longer gap between two decisions means that this process did not run, which is no saturation.
const MAX_DECISION_GAP: Duration = Duration::from_millis(1);
/// A saturated scheduler refuses new requests that have waited longer. With the network's round
/// trip, this stays below the time after which a gateway asks a second scheduler.
const MAX_SATURATED_WAIT: Duration = Duration::from_millis(4);
/// No gateway waits this long for a reply.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct QueuedRequest {
    pub gateway: NodeId,
    pub request: Arc<PlanRequest>,
    pub received_at: Timestamp,
}

#[derive(Default)]
pub(super) struct PlanQueue {
    requests: VecDeque<QueuedRequest>,
    /// Those of `requests` that are not cancelled.
    attempts: FxHashSet<AttemptId>,
    /// The time of the decisions since the queue was last empty.
    busy_time: Duration,
    last_decision_at: Timestamp,
    last_shed_at: Option<Timestamp>,
}

impl PlanQueue {
    pub fn push(&mut self, queued: QueuedRequest) {
        self.attempts.insert(queued.request.attempt);
        self.requests.push_back(queued);
    }

    pub fn cancel_attempt(&mut self, attempt: AttemptId) {
        self.attempts.remove(&attempt);
    }

    /// Returns the oldest request, and whether it is too late for a decision.
    /// Such a request still gets a refusal, from which its gateway learns that the scheduler runs.
    pub fn pop(&mut self, now: Timestamp) -> Option<(QueuedRequest, bool)> {
        let queued = self.requests.pop_front()?;
        if let Some(next) = self.requests.front() {
            prefetch_value(&*next.request);
        }
        prefetch_value(&queued.request.excluded_workers[..]);
        prefetch_element(&queued.request.chain, 0);
        let gap = now - std::mem::replace(&mut self.last_decision_at, now);
        self.busy_time = match self.requests.is_empty() {
            true => Duration::ZERO,
            false => self.busy_time + gap.min(MAX_DECISION_GAP),
        };
        let wait = now - queued.received_at;
        let is_saturated = self.busy_time > SATURATION_TIME
            || (self.last_shed_at).is_some_and(|shed_at| now - shed_at < SATURATION_HOLD_TIME);
        let is_expired = !self.attempts.remove(&queued.request.attempt) || wait > REQUEST_TIMEOUT;
        let is_shed = is_saturated && wait > MAX_SATURATED_WAIT && !queued.request.is_admitted;
        if is_shed {
            self.last_shed_at = Some(now);
        }
        Some((queued, is_expired || is_shed))
    }

    /// Returns whether a request was recently refused for saturation.
    pub fn is_shedding(&self, now: Timestamp) -> bool {
        (self.last_shed_at).is_some_and(|shed_at| now - shed_at < SATURATION_TIME)
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_protocol::{OutputLimits, RequestId};

    use super::*;

    const DECISION_TIME: Duration = Duration::from_micros(50);

    fn push_request(
        queue: &mut PlanQueue,
        now: Timestamp,
        number: u32,
        is_admitted: bool,
    ) -> AttemptId {
        let attempt = AttemptId {
            request: RequestId(1),
            number,
        };
        let request = Arc::new(PlanRequest {
            attempt,
            tenant: Default::default(),
            salt: 0,
            deletion_epoch: 0,
            priority: 0,
            chain: Default::default(),
            prompt_tokens: 1,
            limits: OutputLimits {
                max_tokens: 1,
                min_tokens: 0,
                ignore_eos: false,
            },
            first_token_budget: Duration::from_secs(2),
            deadline_after: Duration::from_secs(10),
            is_admitted,
            is_credited: false,
            round_trip: Duration::ZERO,
            excluded_workers: Vec::new(),
            busy_workers: Vec::new(),
        });
        queue.push(QueuedRequest {
            gateway: NodeId::from((0, 0, 1)),
            request,
            received_at: now,
        });
        attempt
    }

    #[test]
    fn at_twice_the_capacity_plans_stay_timely_and_only_new_requests_are_refused() {
        let (mut queue, mut now) = (PlanQueue::default(), Timestamp::ZERO);
        for step in 0..20_000 {
            now += DECISION_TIME;
            push_request(&mut queue, now, 2 * step, false);
            push_request(&mut queue, now, 2 * step + 1, step % 10 == 0);
            let decided = loop {
                match queue.pop(now).unwrap() {
                    (refused, true) => assert!(!refused.request.is_admitted),
                    (decided, false) => break decided,
                }
            };
            if now > Timestamp::ZERO + 2 * SATURATION_TIME {
                assert!(now - decided.received_at < Duration::from_millis(5));
                assert!(queue.is_shedding(now));
            }
        }
        assert!(!queue.is_shedding(now + SATURATION_TIME));
    }

    #[test]
    fn after_a_pause_only_cancelled_and_expired_requests_are_refused() {
        let (mut queue, mut now) = (PlanQueue::default(), Timestamp::ZERO);
        push_request(&mut queue, now, 0, true);
        now += REQUEST_TIMEOUT;
        let attempts =
            Vec::from_iter((1..1000).map(|number| push_request(&mut queue, now, number, false)));
        queue.cancel_attempt(attempts[6]);
        now += Duration::from_millis(300);
        let mut refused_numbers = Vec::new();
        while let Some((queued, is_late)) = queue.pop(now) {
            now += DECISION_TIME;
            refused_numbers.extend(is_late.then_some(queued.request.attempt.number));
        }
        assert_eq!(refused_numbers, [0, 7]);
    }
}
