//! Forecasts when there will be capacity for a shed request. See journal/client-retries.md.

use std::collections::VecDeque;

use kvfleet_protocol::MAX_RETRY_AFTER;
use rand::{Rng, SeedableRng};

use super::demand::PerResource;
use crate::average::DecayingRate;
use crate::planner::PlannerRng;

/// One for each second. The gateway's jitter takes the last second of the longest delay.
const SLOT_COUNT: usize = MAX_RETRY_AFTER.as_secs() as usize - 1;
/// Retries are booked for this share of the capacity beyond the spare one, because it becomes free in
/// short intervals and some clients do not return.
const OVERBOOKED_SHARE: f64 = 0.2;

/// A calendar of the retries that are expected in each coming second. Costs are in seconds of a
/// whole pool.
#[derive(Debug)]
pub struct RetryForecast {
    /// The share of each resource that admitted first attempts use.
    utilizations: PerResource<DecayingRate>,
    /// The share of each second's spare capacity that is booked.
    booked_shares: VecDeque<f64>,
    first_slot_time: f64,
    /// Apart from the planner's, so that a delay changes no placement.
    rng: PlannerRng,
}

impl Default for RetryForecast {
    fn default() -> Self {
        Self {
            utilizations: std::array::from_fn(|_| DecayingRate::new(SLOT_COUNT as f64 / 4.0)),
            booked_shares: VecDeque::new(),
            first_slot_time: 0.0,
            rng: PlannerRng::seed_from_u64(0),
        }
    }
}

impl RetryForecast {
    pub fn record_first_attempt(&mut self, now: f64, cost: PerResource) {
        for (utilization, seconds) in self.utilizations.iter_mut().zip(cost) {
            utilization.add_amount(now, seconds);
        }
    }

    /// Books the first second with spare capacity, and returns the delay until then. A backlog that
    /// fills the calendar is spread over all of it, so that it can use any capacity that appears.
    pub fn book_retry(&mut self, now: f64, cost: PerResource) -> f64 {
        let slots = &mut self.booked_shares;
        let elapsed_slots = (now - self.first_slot_time).floor().max(0.0);
        self.first_slot_time += elapsed_slots;
        slots.drain(..slots.len().min(elapsed_slots as usize));
        slots.resize(SLOT_COUNT, 0.0);
        let Some(index) = slots.iter().position(|&share| share < 1.0) else {
            return self.rng.random_range(1.0..SLOT_COUNT as f64);
        };
        let mut remaining_share = (self.utilizations.iter().zip(cost))
            .map(|(utilization, seconds)| {
                seconds / ((1.0 - utilization.predict_rate(now, 0.0)).max(0.0) + OVERBOOKED_SHARE)
            })
            .fold(0.0, f64::max);
        for share in slots.range_mut(index..) {
            let total_share = *share + remaining_share;
            (*share, remaining_share) = (total_share.min(1.0), total_share - 1.0);
            if remaining_share <= 0.0 {
                break;
            }
        }
        self.first_slot_time + (index + 1) as f64 - now
    }
}
