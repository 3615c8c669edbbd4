//! Gives a pool that has no serving worker its first one, without the hold time.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::Role;

use super::decode_memory::predict_memory_wait_seconds;
use super::view::FleetView;

/// Nearly all answers end within this time.
const MAX_ANSWER_WAIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Refill {
    /// The switch of the worker with this index ends the outage.
    Worker(usize),
    /// A worker will switch later. Gateways keep their admitted requests meanwhile.
    Deferred,
}

pub struct Outage {
    switch_time: Duration,
    max_deferral: Duration,
    /// The pool that had no serving worker at the last observation.
    pub pool: Option<usize>,
    /// The same was true of the observation before, or of the last two with a request.
    is_confirmed: bool,
    /// `pool` at the last observation with a request. No other shows whether gateways reach a pool.
    pool_at_last_request: Option<usize>,
    /// How long the prefill pool has been empty. Only requests show whether gateways reach a pool,
    /// so an observation without one neither adds to this nor resets it.
    duration: Duration,
}

impl Outage {
    pub fn new(config: &Config) -> Self {
        Self {
            switch_time: config.hardware.role_switch_time,
            max_deferral: config.roles.migrate_after,
            pool: None,
            is_confirmed: false,
            pool_at_last_request: None,
            duration: Duration::ZERO,
        }
    }

    pub fn record_observation(&mut self, view: &FleetView, elapsed: Duration, is_idle: bool) {
        let pool = (view.count_serving_workers().iter()).position(|&count| count == 0);
        if pool.is_none() && !is_idle {
            self.duration = Duration::ZERO;
        } else if self.pool == Some(0) {
            self.duration += elapsed;
        }
        self.is_confirmed = std::mem::replace(&mut self.pool, pool) == pool;
        if !is_idle {
            self.is_confirmed |= std::mem::replace(&mut self.pool_at_last_request, pool) == pool;
        }
    }

    pub fn get_remaining_deferral(&self) -> Duration {
        self.max_deferral.saturating_sub(self.duration)
    }

    /// Returns whether a refill of the prefill pool would interrupt answers that may still end soon.
    pub fn has_running_answers(&self, view: &FleetView) -> bool {
        self.pool == Some(0)
            && self.duration < MAX_ANSWER_WAIT
            && (view.members.iter()).any(|member| member.occupancy.sequence_count > 0)
    }

    /// Returns `None` without a confirmed outage, or if no worker can end it.
    pub fn select_refill(&self, view: &FleetView) -> Option<Refill> {
        let pool = self.pool.filter(|_| self.is_confirmed)?;
        let is_switching = |&index: &usize| view.members[index].is_switching_engine();
        if let Some(incoming) = view.iter_pool(pool).max_by_key(is_switching) {
            return Some(Refill::Worker(incoming));
        }
        let donors = view.list_donors(1 - pool, true);
        // A worker whose engine is changing to the other role becomes a donor when it has finished.
        let has_future_donor = view.count_workers()[1 - pool] > 1
            && view.iter_pool(1 - pool).any(|index| is_switching(&index));
        let mut best = None;
        for &donor in &donors {
            match self.predict_impact(view, donor) {
                Some(Impact::Pause) => return Some(Refill::Worker(donor)),
                Some(impact) if best.is_none_or(|(least, _)| impact < least) => {
                    best = Some((impact, Refill::Worker(donor)));
                }
                _ => {}
            }
        }
        (best.map(|(_, refill)| refill))
            .or((has_future_donor || !donors.is_empty()).then_some(Refill::Deferred))
    }

    /// Returns what a switch of `donor` does to its sequences, or `None` if it must be deferred.
    ///
    /// No request is served meanwhile. So a deferral is bounded, and lasts beyond one switch time, in
    /// which the lost workers may return, only if that saves the sequences.
    fn predict_impact(&self, view: &FleetView, donor: usize) -> Option<Impact> {
        let member = &view.members[donor];
        if member.status.role != Role::Decode {
            return Some(Impact::Pause);
        }
        let (impact, wait_seconds) = match view.count_movable_workers(&[donor], 0.0) {
            0 => (
                Impact::MemoryWait,
                predict_memory_wait_seconds(&view.list_receivers(&[donor])),
            ),
            _ => (Impact::Pause, 0.0),
        };
        // A sequence resumes through a prefill worker, so it also waits for the switch.
        let switch_seconds = self.switch_time.as_secs_f64();
        if member.occupancy.deadline_slack_seconds >= switch_seconds + wait_seconds {
            return Some(impact);
        }
        let deferral_seconds = self.get_remaining_deferral().as_secs_f64();
        let deferred_pause_seconds = switch_seconds + (wait_seconds - deferral_seconds).max(0.0);
        let should_defer = deferral_seconds > 0.0
            && (self.duration < self.switch_time
                || member.occupancy.deferred_slack_seconds >= deferred_pause_seconds);
        (!should_defer).then_some(Impact::MissedDeadline)
    }
}

/// The worst that a refill does to a sequence of its donor, the mildest first.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Impact {
    Pause,
    MemoryWait,
    MissedDeadline,
}
