//! The interrupted answers of one gateway, and when each asks for a plan.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use kvfleet_protocol::{Backoff, RequestId};
use rand::Rng;

use crate::gateway::Request;

const REFUSAL_BACKOFF: Backoff = Backoff {
    min: Duration::from_millis(20),
    max: Duration::from_millis(500),
};
/// The time that earns a paced gateway one turn, which allows one plan request.
const TURN_INTERVAL: Duration = Duration::from_millis(20);
const MAX_TURN_COUNT: u32 = 256;
const TURNS_PER_PLAN: u32 = 3;
const MAX_PACED_IN_FLIGHT_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum ResumptionMode {
    /// Each answer asks once. After that, plans and time earn further requests
    Paced,
    /// Each answer asks again after its own backoff, as in gateways of release 0.5.0
    Polling,
}

pub struct Backlog {
    mode: ResumptionMode,
    /// The answers that have not asked yet, and the others. Keyed by the earliest time of the next attempt.
    waiting: [BTreeMap<(Instant, RequestId), Request>; 2],
    in_flight_count: usize,
    /// When the gateway has `MAX_TURN_COUNT` turns again.
    refilled_at: Instant,
}

impl Backlog {
    pub fn new(mode: ResumptionMode) -> Self {
        Self {
            mode,
            waiting: Default::default(),
            in_flight_count: 0,
            refilled_at: Instant::now(),
        }
    }

    /// Returns the time after which a resumption without a reply is cancelled.
    pub fn get_reply_timeout(&self) -> Duration {
        match self.mode {
            ResumptionMode::Paced => Duration::from_secs(1),
            ResumptionMode::Polling => Duration::from_millis(100),
        }
    }

    pub fn count_answers(&self) -> usize {
        self.waiting.iter().map(BTreeMap::len).sum::<usize>() + self.in_flight_count
    }

    /// Drops waiting answers beyond `answer_count`.
    pub fn truncate(&mut self, answer_count: usize) {
        while self.count_answers() > answer_count
            && (self.waiting.iter_mut()).any(|queue| queue.pop_last().is_some())
        {}
    }

    pub fn queue_answer(&mut self, due_at: Instant, request: Request) {
        let attempt = request.plan_request.attempt;
        self.waiting[usize::from(attempt.number > 0)].insert((due_at, attempt.request), request);
    }

    /// Returns the next answer that asks for a plan at `now`.
    pub fn start_resumption(&mut self, now: Instant) -> Option<Request> {
        if self.mode == ResumptionMode::Paced
            && (self.in_flight_count >= MAX_PACED_IN_FLIGHT_COUNT
                || self.refilled_at >= now + TURN_INTERVAL * MAX_TURN_COUNT)
        {
            return None;
        }
        let first = (self.waiting.iter_mut())
            .find_map(|queue| queue.first_entry().filter(|entry| entry.key().0 <= now))?;
        self.refilled_at = self.refilled_at.max(now) + TURN_INTERVAL;
        self.in_flight_count += 1;
        Some(first.remove())
    }

    pub fn record_plan(&mut self) {
        self.in_flight_count -= 1;
        self.refilled_at -= TURN_INTERVAL * TURNS_PER_PLAN;
    }

    /// A timeout counts as a deferral. An answer's first one returns its turn.
    pub fn record_deferral(&mut self, now: Instant, mut request: Request, random: &mut impl Rng) {
        let attempt = &mut request.plan_request.attempt;
        self.in_flight_count -= 1;
        self.refilled_at -= TURN_INTERVAL * u32::from(attempt.number == 0);
        let backoff = REFUSAL_BACKOFF.compute_delay(attempt.number, random.random());
        attempt.number += 1;
        self.queue_answer(now + backoff, request);
    }
}
