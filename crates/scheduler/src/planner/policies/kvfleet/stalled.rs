//! Divides a busy prefill pool between new requests and stalled ones, which have lost their workers.
//! See journal/recovery-backlog.md.

use kvfleet_protocol::{RefusalReason, RequestId, Role};
use rustc_hash::FxHashMap;

use super::decode::NEAR_DEADLINE_TARGETS;
use crate::WorkerIndex;
use crate::average::DecayingRate;
use crate::planner::context::PlanContext;
use crate::planner::load::FleetView;

/// While new requests wait for prefill, stalled ones get at most this share of it.
const BURST_SHARE: f64 = 0.55;
/// Their share once they have spent `BURST_SECONDS`. A backlog that large has already missed its
/// latency targets, and must not make the new requests miss theirs too.
const SUSTAINED_SHARE: f64 = 0.02;
/// The share that refills the bucket, which covers a crash every few seconds. An overdraft is repaid
/// only at `SUSTAINED_SHARE`.
const REFILL_SHARE: f64 = 0.1;
/// A backlog adds no read to an SSD whose queue exceeds this share of the first-token target.
const MAX_SSD_QUEUE_TARGET_SHARE: f64 = 0.25;
/// In seconds of the whole pool.
const BURST_SECONDS: f64 = 3.0;
/// Beyond this share of the decode memory, a large backlog competes with new requests for the rest.
const CONTENDED_MEMORY_SHARE: f64 = 0.6;
/// An urgent request is exempt from the bucket for this many first-token targets. A longer time would
/// let a very large backlog keep new requests out long after the fault.
const EXEMPTION_TARGETS: f64 = 4.0;
/// A gateway repeats a plan request within this time, unless it waits there behind a backlog. That wait
/// uses none of the exemption, which would otherwise end after one refusal.
const MAX_POLL_SECONDS: f64 = 1.0;

/// What a stalled request would use, as far as that is known without a search.
pub struct StalledDemand {
    /// On a worker of the mean speed.
    pub compute_seconds: f64,
    /// The length of the shortest prefill queue.
    pub wait_seconds: f64,
    /// The predicted rest of the answer.
    pub output_tokens: f64,
    /// That rest would miss the deadline even on an idle decode worker.
    pub is_predicted_late: bool,
}

/// A token bucket of the prefill time that stalled requests take from new ones.
#[derive(Debug)]
pub struct StalledBudget {
    /// As a share of the pool.
    recent_share: DecayingRate,
    /// When the bucket is full again.
    full_time: f64,
    first_token_target: f64,
    /// Until this time, new requests count as short of prefill even while a worker is idle.
    contention_end_time: f64,
    /// Until this time, a deferred request counts as waiting.
    backlog_end_time: f64,
    /// The start of each urgent request's exemption, and the last time that it asked for the plan that it lacks.
    urgent_requests: FxHashMap<RequestId, (f64, f64)>,
    /// The last time at which each request got a plan.
    plan_times: FxHashMap<RequestId, f64>,
    next_pruning_time: f64,
    /// The most workers that the fleet has had recently, and when it last had them.
    peak_workers: (f64, f64),
    /// The fleet lacks some of those. It refuses new requests anyway, so the bucket would only prolong stalls.
    is_degraded: bool,
}

/// Returns whether the request would miss its deadline at `SUSTAINED_SHARE`.
fn is_urgent(context: &PlanContext, output_tokens: f64) -> bool {
    let spare_seconds = context.request.deadline_after.as_secs_f64()
        - output_tokens * context.fleet.targets.token_interval_seconds;
    spare_seconds < NEAR_DEADLINE_TARGETS * context.first_token_target
}

impl StalledBudget {
    pub fn new(first_token_target: f64) -> Self {
        Self {
            recent_share: DecayingRate::new(first_token_target / 2.0),
            full_time: 0.0,
            first_token_target,
            contention_end_time: 0.0,
            backlog_end_time: 0.0,
            urgent_requests: FxHashMap::default(),
            plan_times: FxHashMap::default(),
            next_pruning_time: 0.0,
            peak_workers: (0.0, 0.0),
            is_degraded: false,
        }
    }

    pub fn observe_fleet(&mut self, now: f64, fleet: FleetView) {
        let worker_count = fleet.count_workers(Role::Prefill) + fleet.count_workers(Role::Decode);
        let (peak_count, peak_time) = self.peak_workers;
        self.is_degraded = worker_count < peak_count
            && now - peak_time < 2.0 * NEAR_DEADLINE_TARGETS * self.first_token_target;
        if !self.is_degraded {
            self.peak_workers = (worker_count, now);
        }
    }

    /// Defers a stalled request that would delay new ones, unless the bucket covers it.
    pub fn check_request(
        &mut self,
        context: &PlanContext,
        demand: &StalledDemand,
    ) -> Result<(), RefusalReason> {
        let (now, request) = (context.now, context.request.attempt.request);
        self.observe_fleet(now, context.fleet);
        // Workers have rejected its last plan, and each further one is less likely to end in time.
        let is_futile = demand.is_predicted_late && self.plan_times.contains_key(&request);
        if demand.compute_seconds > context.delays.hop_seconds
            && (is_futile || !self.check_exemption(context, demand.output_tokens))
            && self.is_contended(now, context.fleet, demand.wait_seconds)
            && !self.has_balance(now)
        {
            return self.defer_request(now);
        }
        Ok(())
    }

    /// Defers a request of a backlog that would read from an SSD with a queue of `queue_seconds`. Its
    /// reads overtake those of new requests, which would then compute their blocks or be refused.
    pub fn check_ssd_queue(
        &mut self,
        context: &PlanContext,
        demand: &StalledDemand,
        queue_seconds: f64,
    ) -> Result<(), RefusalReason> {
        match queue_seconds > MAX_SSD_QUEUE_TARGET_SHARE * self.first_token_target
            && self.must_read_ssd(context, demand.output_tokens)
        {
            true => self.defer_request(context.now),
            false => Ok(()),
        }
    }

    fn defer_request(&mut self, now: f64) -> Result<(), RefusalReason> {
        self.backlog_end_time = now + self.first_token_target;
        Err(RefusalReason::PrefillOverload)
    }

    /// Returns whether a stalled request must read its blocks from an SSD, however long that takes.
    /// A backlog is short of prefill time, which `check_request` has granted only for uncached blocks.
    pub fn must_read_ssd(&self, context: &PlanContext, output_tokens: f64) -> bool {
        context.is_stalled() && self.has_backlog(context.now) && !is_urgent(context, output_tokens)
    }

    /// Records that a new request was refused while every prefill worker had a queue.
    pub fn record_refusal(&mut self, now: f64) {
        self.contention_end_time = now + self.first_token_target;
    }

    pub fn has_backlog(&self, now: f64) -> bool {
        now < self.backlog_end_time
    }

    /// Returns whether the bucket applies. Otherwise stalled requests only use idle time.
    pub fn is_contended(&self, now: f64, fleet: FleetView, wait_seconds: f64) -> bool {
        let totals = &fleet.totals;
        let is_backlog_filling_decode = self.is_backlog_large(now)
            && totals.decode_committed_tokens
                > totals.decode_capacity_tokens * CONTENDED_MEMORY_SHARE;
        wait_seconds > 0.0 || now < self.contention_end_time || is_backlog_filling_decode
    }

    fn is_backlog_large(&self, now: f64) -> bool {
        self.get_spent_seconds(now) > BURST_SECONDS / 2.0
    }

    /// Returns whether a stalled request must wait before it pins these block counts on these workers.
    /// Workers reject new requests once pins fill their DRAM, so a large backlog gets only its share of that.
    /// Pins last while their request waits for an SSD, so with `reads_ssd` that holds for any backlog.
    pub fn would_fill_dram(
        &self,
        context: &PlanContext,
        output_tokens: f64,
        reads_ssd: bool,
        mut pins: impl Iterator<Item = (WorkerIndex, u32)>,
    ) -> bool {
        (self.is_backlog_large(context.now) || reads_ssd && self.has_backlog(context.now))
            && !is_urgent(context, output_tokens)
            && pins.any(|(worker, block_count)| {
                let predict_share =
                    |count| context.fleet[worker].pins.predict_share(context.now, count);
                predict_share(0) > 0.0 && predict_share(block_count) > BURST_SHARE
            })
    }

    /// Returns whether a stalled request with `output_tokens` to go may overdraw the bucket.
    pub fn check_exemption(&mut self, context: &PlanContext, output_tokens: f64) -> bool {
        self.prune_requests(context.now);
        is_urgent(context, output_tokens)
            && self.use_exemption(context.now, context.request.attempt.request)
    }

    /// Returns whether an urgent request that asks at `now` has some of its exemption left.
    fn use_exemption(&mut self, now: f64, request: RequestId) -> bool {
        let times = self.urgent_requests.entry(request).or_insert((now, now));
        times.0 += (now - times.1 - MAX_POLL_SECONDS).max(0.0);
        times.1 = now;
        now - times.0 < EXEMPTION_TARGETS * self.first_token_target
    }

    fn prune_requests(&mut self, now: f64) {
        let lifetime = EXEMPTION_TARGETS * self.first_token_target;
        if now >= self.next_pruning_time {
            self.next_pruning_time = now + lifetime;
            (self.urgent_requests).retain(|_, times| now - times.1 < lifetime);
            self.plan_times.retain(|_, time| now - *time < lifetime);
        }
    }

    /// Ends the request's exemption, and returns whether its plan adds work. One that follows another
    /// within the first-token target does not: workers have rejected that one, as for a lack of DRAM.
    pub fn record_plan(&mut self, now: f64, request: RequestId) -> bool {
        self.prune_requests(now);
        self.urgent_requests.remove(&request);
        (self.plan_times.insert(request, now))
            .is_none_or(|time| now - time >= self.first_token_target)
    }

    pub fn has_balance(&self, now: f64) -> bool {
        self.get_used_share(now) < BURST_SHARE
            && (self.is_degraded || self.get_spent_seconds(now) < BURST_SECONDS)
    }

    fn get_spent_seconds(&self, now: f64) -> f64 {
        (self.full_time - now).max(0.0) * REFILL_SHARE
    }

    pub fn charge_seconds(&mut self, now: f64, pool_seconds: f64) {
        self.recent_share.add_amount(now, pool_seconds);
        let covered_seconds =
            (BURST_SECONDS - self.get_spent_seconds(now)).clamp(0.0, pool_seconds);
        self.full_time = self.full_time.max(now)
            + covered_seconds / REFILL_SHARE
            + f64::from(!self.is_degraded) * (pool_seconds - covered_seconds) / SUSTAINED_SHARE;
    }

    /// Returns the share of the pool that new requests cannot have.
    pub fn get_used_share(&self, now: f64) -> f64 {
        self.recent_share.predict_rate(now, 0.0).min(BURST_SHARE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 0.4 s of the pool every `interval_seconds`, 1,000 times. Returns how many were covered.
    fn count_covered_requests(interval_seconds: f64) -> u32 {
        let (mut budget, mut covered_count) = (StalledBudget::new(2.0), 0);
        for now in (0..1000).map(|index| f64::from(index) * interval_seconds) {
            if budget.has_balance(now) {
                budget.charge_seconds(now, 0.4);
                covered_count += 1;
            }
        }
        covered_count
    }

    #[test]
    fn a_wait_at_the_gateway_does_not_use_up_the_exemption() {
        let count_exempt_requests = |interval_seconds: f64| {
            let mut budget = StalledBudget::new(2.0);
            (0..100)
                .map(|index| f64::from(index) * interval_seconds)
                .filter(|&now| budget.use_exemption(now, RequestId(1)))
                .count()
        };
        assert_eq!([0.5, 5.0].map(count_exempt_requests), [16, 8]);
    }

    #[test]
    fn plans_that_replace_a_rejected_one_add_no_work() {
        let mut budget = StalledBudget::new(2.0);
        let adds_work = [0.0, 0.1, 1.5, 3.0, 20.0].map(|now| budget.record_plan(now, RequestId(1)));
        assert_eq!(adds_work, [true, false, false, false, true]);
    }

    #[test]
    fn repeated_crashes_are_covered_but_a_backlog_gets_only_the_sustained_share() {
        assert_eq!(count_covered_requests(5.0), 1000);
        // In 100 s: the burst of 3 s, and 2 s more.
        assert!((12..=14).contains(&count_covered_requests(0.1)));
    }
}
