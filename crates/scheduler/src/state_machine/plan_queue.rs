//! The plan requests that wait for a decision. A saturated scheduler plans only those that it can
//! still answer in time. See `journal/scheduler-saturation.md` and `journal/restart-of-all-workers.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{AttemptId, NodeId, PlanRequest, RefusalReason, Timestamp};
use rustc_hash::FxHashSet;

use crate::prefetch::{prefetch_element, prefetch_value};

/// The scheduler is saturated while the net time with a queue of new requests exceeds this. A shorter
/// backlog is a burst, and is planned whole.
const SATURATION_TIME: Duration = Duration::from_millis(100);
/// Time with an empty queue cancels this multiple of busy time, so saturation needs a queue for 90%
/// of the time.
const IDLE_TIME_WEIGHT: u32 = 9;
/// A longer gap between two decisions means that this process did not run, which is no saturation.
const MAX_DECISION_GAP: Duration = Duration::from_millis(1);
/// A saturated scheduler refuses new requests that have waited longer. With the network's round
/// trip, this stays below the time after which a gateway asks a second scheduler.
const MAX_SATURATED_WAIT: Duration = Duration::from_millis(4);
/// A resumption that has waited longer is deferred. If it expired, the wait would count towards its
/// gateway's recovery timeout, and the plans of a standing queue would all be nearly expired.
const MAX_RESUMPTION_WAIT: Duration = Duration::from_millis(500);

/// Each class has its own queue, so that a backlog of interrupted answers delays no new request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RequestClass {
    /// Includes those that were admitted on credit.
    New,
    Resumption,
}

pub(super) struct QueuedRequest {
    pub gateway: NodeId,
    pub request: Arc<PlanRequest>,
    pub received_at: Timestamp,
}

/// What to do with a request that leaves the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disposition {
    Decide,
    Refuse(RefusalReason),
    /// Its gateway has cancelled it or stopped waiting.
    Expire,
}

#[derive(Default)]
pub(super) struct PlanQueue {
    new_requests: VecDeque<QueuedRequest>,
    resumptions: VecDeque<QueuedRequest>,
    /// Those in either queue that are not cancelled.
    attempts: FxHashSet<AttemptId>,
    /// The time with `new_requests`, net of the time without, and at most twice `SATURATION_TIME`.
    busy_time: Duration,
    /// The end of the time that `busy_time` covers.
    measured_until: Timestamp,
    last_shed_at: Option<Timestamp>,
}

impl PlanQueue {
    pub fn push(&mut self, queued: QueuedRequest) {
        self.attempts.insert(queued.request.attempt);
        if queued.request.is_resumed() {
            return self.resumptions.push_back(queued);
        }
        if self.new_requests.is_empty() {
            let idle_time = self.measure_gap(queued.received_at);
            self.busy_time = self.busy_time.saturating_sub(IDLE_TIME_WEIGHT * idle_time);
        }
        self.new_requests.push_back(queued);
    }

    pub fn cancel_attempt(&mut self, attempt: AttemptId) {
        self.attempts.remove(&attempt);
    }

    /// Returns the oldest request of `class`.
    pub fn pop(
        &mut self,
        now: Timestamp,
        class: RequestClass,
    ) -> Option<(QueuedRequest, Disposition)> {
        let requests = match class {
            RequestClass::New => &mut self.new_requests,
            RequestClass::Resumption => &mut self.resumptions,
        };
        let queued = requests.pop_front()?;
        if let Some(next) = requests.front() {
            prefetch_value(&*next.request);
        }
        prefetch_element(&queued.request.chain, 0);
        let wait = now - queued.received_at;
        let is_overdue = match class {
            RequestClass::New => {
                self.check_saturation(now)
                    && wait > MAX_SATURATED_WAIT
                    && !queued.request.is_admitted
            }
            RequestClass::Resumption => wait > MAX_RESUMPTION_WAIT,
        };
        if !self.attempts.remove(&queued.request.attempt) || wait > crate::PLAN_TIMEOUT {
            Some((queued, Disposition::Expire))
        } else if is_overdue {
            if class == RequestClass::New {
                self.last_shed_at = Some(now);
            }
            let reason = RefusalReason::SchedulerOverload;
            Some((queued, Disposition::Refuse(reason)))
        } else {
            Some((queued, Disposition::Decide))
        }
    }

    /// Counts the time since the last call as busy, and returns whether the scheduler is saturated.
    fn check_saturation(&mut self, now: Timestamp) -> bool {
        let gap = self.measure_gap(now).min(MAX_DECISION_GAP);
        self.busy_time = (self.busy_time + gap).min(2 * SATURATION_TIME);
        self.busy_time > SATURATION_TIME
    }

    fn measure_gap(&mut self, now: Timestamp) -> Duration {
        now - std::mem::replace(&mut self.measured_until, now)
    }

    /// Returns whether a new request was recently refused for saturation.
    pub fn is_shedding(&self, now: Timestamp) -> bool {
        (self.last_shed_at).is_some_and(|shed_at| now - shed_at < SATURATION_TIME)
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_protocol::RequestId;

    use super::*;

    const DECISION_TIME: Duration = Duration::from_micros(50);

    fn push_request(
        queue: &mut PlanQueue,
        now: Timestamp,
        number: u32,
        is_admitted: bool,
    ) -> AttemptId {
        push_attempt(queue, now, number, is_admitted, is_admitted)
    }

    fn push_resumption(queue: &mut PlanQueue, now: Timestamp, number: u32) -> AttemptId {
        push_attempt(queue, now, number, true, false)
    }

    fn push_attempt(
        queue: &mut PlanQueue,
        now: Timestamp,
        number: u32,
        is_admitted: bool,
        is_credited: bool,
    ) -> AttemptId {
        let attempt = AttemptId {
            request: RequestId(1),
            number,
        };
        let request = Arc::new(PlanRequest {
            attempt,
            is_admitted,
            is_credited,
            ..PlanRequest::default()
        });
        queue.push(QueuedRequest {
            gateway: NodeId::from((0, 0, 1)),
            request,
            received_at: now,
        });
        attempt
    }

    #[test]
    fn only_new_requests_are_shed_and_only_while_the_overload_lasts() {
        let (mut queue, mut now) = (PlanQueue::default(), Timestamp::ZERO);
        for step in 0..20_000 {
            now += DECISION_TIME;
            push_request(&mut queue, now, 2 * step, false);
            push_request(&mut queue, now, 2 * step + 1, step % 10 == 0);
            let decided = loop {
                match queue.pop(now, RequestClass::New).unwrap() {
                    (refused, Disposition::Refuse(_)) => assert!(!refused.request.is_admitted),
                    (decided, Disposition::Decide) => break decided,
                    (_, Disposition::Expire) => panic!("a request expired at {now:?}"),
                }
            };
            if now > Timestamp::ZERO + 2 * SATURATION_TIME {
                assert!(now - decided.received_at < Duration::from_millis(5));
                assert!(queue.is_shedding(now));
            }
        }
        while queue.pop(now, RequestClass::New).is_some() {}
        // Afterwards, bursts that take 10 ms of each 70 ms are planned whole.
        for _ in 0..30 {
            now += Duration::from_millis(60);
            (0..200).for_each(|number| _ = push_request(&mut queue, now, number, false));
            while let Some((_, disposition)) = queue.pop(now, RequestClass::New) {
                assert_eq!(disposition, Disposition::Decide);
                now += DECISION_TIME;
            }
        }
        assert!(!queue.is_shedding(now));
    }

    #[test]
    fn after_a_pause_only_cancelled_and_expired_requests_are_skipped() {
        let (mut queue, mut now) = (PlanQueue::default(), Timestamp::ZERO);
        push_request(&mut queue, now, 0, true);
        now += crate::PLAN_TIMEOUT;
        let attempts =
            Vec::from_iter((1..1000).map(|number| push_request(&mut queue, now, number, false)));
        queue.cancel_attempt(attempts[6]);
        now += Duration::from_millis(300);
        let mut expired_numbers = Vec::new();
        while let Some((queued, disposition)) = queue.pop(now, RequestClass::New) {
            now += DECISION_TIME;
            assert!(!matches!(disposition, Disposition::Refuse(_)));
            let is_expired = disposition == Disposition::Expire;
            expired_numbers.extend(is_expired.then_some(queued.request.attempt.number));
        }
        assert_eq!(expired_numbers, [0, 7]);
    }

    #[test]
    fn a_standing_queue_of_resumptions_sheds_no_new_request_and_none_of_its_own_expires() {
        let (mut queue, mut now) = (PlanQueue::default(), Timestamp::ZERO);
        let (mut decided_count, mut deferred_count) = (0, 0);
        // Resumptions arrive three times as fast as they are decided, for 3 s.
        for step in 0..60_000 {
            (0..3).for_each(|index| _ = push_resumption(&mut queue, now, 4 * step + index));
            if step % 200 == 0 {
                push_request(&mut queue, now, 4 * step + 3, false);
                // As in a pause of the process.
                now += 2 * MAX_SATURATED_WAIT;
                let (_, disposition) = queue.pop(now, RequestClass::New).unwrap();
                assert_eq!(disposition, Disposition::Decide);
            }
            now += DECISION_TIME;
            loop {
                match queue.pop(now, RequestClass::Resumption).unwrap().1 {
                    Disposition::Decide => break decided_count += 1,
                    Disposition::Refuse(_) => deferred_count += 1,
                    Disposition::Expire => panic!("a resumption expired at {now:?}"),
                }
            }
            assert!(!queue.is_shedding(now));
        }
        assert!(deferred_count > decided_count, "{deferred_count} deferred");
    }
}
