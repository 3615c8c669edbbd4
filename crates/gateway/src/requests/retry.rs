//! The retry budget. When much fails at once, repeating every request only adds load.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfleet_protocol::{DeploymentId, RequestId, Timestamp};

use super::resumption_queue::ResumptionQueue;

/// Speculative attempts, as a share of new requests; and requests that resume at a time, as a
/// share of the open ones.
pub(super) const RETRY_SHARE: f64 = 0.2;
/// The speculative attempts that a gateway can save up for one fault.
const MAX_SPECULATION_BALANCE: f64 = 50.0;
/// This many requests may always resume at a time, which covers the streams of a full decode worker.
const MIN_RESUMING_LIMIT: usize = 64;
/// The most resuming requests that wait for a plan at a time. Further ones would only queue at the scheduler.
pub(super) const MAX_PLANNING_COUNT: usize = MIN_RESUMING_LIMIT;

/// Limits two kinds of retry. A speculative attempt repeats a new request because a node is slow to
/// answer. A resuming request has lost a started attempt, and counts from its next plan request to
/// its next token.
#[derive(Default)]
pub(super) struct RetryBudget {
    /// What is missing of a full balance.
    speculation_deficit: f64,
    resuming_count: usize,
    /// The resuming requests that wait for a plan.
    planning_count: usize,
    queues: BTreeMap<DeploymentId, ResumptionQueue>,
    /// Present while requests wait only for their queue's next turn.
    next_turn_at: Option<Timestamp>,
}

impl RetryBudget {
    pub fn record_new_request(&mut self) {
        self.speculation_deficit = (self.speculation_deficit - RETRY_SHARE).max(0.0);
    }

    pub fn can_speculate(&self) -> bool {
        self.speculation_deficit + 1.0 <= MAX_SPECULATION_BALANCE
    }

    /// A request with a plan is admitted without a second attempt, and one without a plan may be refused.
    /// So slow workers must leave half of the balance for hedges.
    pub fn can_replace_plan(&self) -> bool {
        self.speculation_deficit + 1.0 <= MAX_SPECULATION_BALANCE / 2.0
    }

    pub fn record_speculation(&mut self) {
        self.speculation_deficit += 1.0;
    }

    pub fn get_queue(&mut self, deployment: DeploymentId) -> &mut ResumptionQueue {
        self.queues.entry(deployment).or_default()
    }

    /// Returns the next request that may resume, as [`ResumptionQueue::take_turn`] does. It counts until
    /// [`Self::end_planning`] and [`Self::end_resumption`].
    #[inline]
    pub fn start_resumption(
        &mut self,
        now: Timestamp,
        open_count: usize,
    ) -> Option<(RequestId, Duration)> {
        self.next_turn_at = None;
        let (turn_at, queue) = (self.queues.values_mut())
            .filter_map(|queue| Some((queue.find_turn_time()?.max(now), queue)))
            .min_by_key(|(turn_at, queue)| (*turn_at, queue.last_turn_at))?;
        let limit = MIN_RESUMING_LIMIT.max((open_count as f64 * RETRY_SHARE) as usize);
        if self.resuming_count >= limit || self.planning_count >= MAX_PLANNING_COUNT {
            return None;
        } else if turn_at > now {
            self.next_turn_at = Some(turn_at);
            return None;
        }
        self.resuming_count += 1;
        self.planning_count += 1;
        queue.take_turn(now)
    }

    pub fn end_planning(&mut self) {
        self.planning_count -= 1;
    }

    pub fn end_resumption(&mut self) {
        self.resuming_count -= 1;
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.next_turn_at
    }
}
