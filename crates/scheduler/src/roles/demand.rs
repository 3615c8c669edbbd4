//! Turns the planner's running totals into each pool's demand during the last interval.

use super::controller::PerPool;
use crate::planner::control::DemandTotals;

/// The weight of one interval in the averages that detect overload.
const RECENT_WEIGHT: f64 = 0.25;
/// The weight of one interval in the averages that choose each pool's scarcer resource.
const LONG_TERM_WEIGHT: f64 = 0.02;
/// A fleet is overloaded only while it admits less than this share of the offered work.
const MAX_OVERLOAD_ADMITTED_SHARE: f64 = 0.9;

#[derive(Default)]
pub struct DemandMeter {
    previous_totals: DemandTotals,
    /// The offered demand for each pool's compute and link.
    resource_averages: PerPool<[f64; 2]>,
    offered_average: f64,
    admitted_average: f64,
}

impl DemandMeter {
    /// Returns the workers that the requests of the last `seconds` would keep busy.
    ///
    /// In a fleet that no split could save, the mix is that of the admitted requests. The offered
    /// mix overstates prefill there, because the follow-ups of a refused request are not cached.
    pub fn measure_demand(
        &mut self,
        totals: DemandTotals,
        seconds: f64,
        worker_count: usize,
    ) -> PerPool {
        let previous = std::mem::replace(&mut self.previous_totals, totals);
        let (mut offered, mut admitted) = ([0.0; 2], [0.0; 2]);
        for (pool, averages) in self.resource_averages.iter_mut().enumerate() {
            let rates = [0, 1].map(|resource| {
                (totals.offered[pool][resource] - previous.offered[pool][resource]) / seconds
            });
            for (average, rate) in averages.iter_mut().zip(rates) {
                *average += (rate - *average) * LONG_TERM_WEIGHT;
            }
            let resource = usize::from(averages[1] > averages[0]);
            offered[pool] = rates[resource];
            admitted[pool] =
                (totals.admitted[pool][resource] - previous.admitted[pool][resource]) / seconds;
        }
        let [offered_total, admitted_total] =
            [offered, admitted].map(|[prefill, decode]| prefill + decode);
        self.offered_average += (offered_total - self.offered_average) * RECENT_WEIGHT;
        self.admitted_average += (admitted_total - self.admitted_average) * RECENT_WEIGHT;
        let is_overloaded = self.offered_average > worker_count as f64
            && self.admitted_average < self.offered_average * MAX_OVERLOAD_ADMITTED_SHARE;
        match is_overloaded && admitted_total > 0.0 {
            true => admitted.map(|workers| workers * offered_total / admitted_total),
            false => offered,
        }
    }
}
