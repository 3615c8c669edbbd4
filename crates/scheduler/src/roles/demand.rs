//! Turns the planner's running totals into each pool's demand during the last interval.

use super::estimate::{PerPool, RECENT_WEIGHT};
use crate::planner::control::DemandTotals;

/// The weight of one interval in [`DecodeCalibration`], and in the choice of each pool's scarcer resource.
const LONG_TERM_WEIGHT: f64 = 0.05;
/// A fleet is overloaded only while it admits less than this share of the offered work.
const MAX_OVERLOAD_ADMITTED_SHARE: f64 = 0.9;
/// The decode demand is at most this multiple of the work that admitted requests turn out to need.
/// Below it, the difference can be noise.
const MAX_DECODE_OVERESTIMATE: f64 = 1.5;

/// The decode pool's measured work.
#[derive(Clone, Copy, Default)]
pub struct DecodeUsage {
    pub busy_workers: f64,
    /// The worker-seconds that the running and booked sequences still need.
    pub remaining_work_seconds: f64,
}

/// The planner predicts whole answers, but clients can cancel them. All averages are in workers.
#[derive(Default)]
struct DecodeCalibration {
    admitted_average: f64,
    busy_average: f64,
    /// The growth of `remaining_work_seconds`. Long answers show in it before they fill the batches.
    growth_average: f64,
    remaining_work_seconds: f64,
}

impl DecodeCalibration {
    /// Returns the factor, at most 1, that corrects the predicted demand.
    fn update_factor(&mut self, admitted_workers: f64, usage: DecodeUsage, seconds: f64) -> f64 {
        let growth = (usage.remaining_work_seconds - self.remaining_work_seconds) / seconds;
        self.remaining_work_seconds = usage.remaining_work_seconds;
        for (average, sample) in [
            (&mut self.admitted_average, admitted_workers),
            (&mut self.busy_average, usage.busy_workers),
            (&mut self.growth_average, growth),
        ] {
            *average += (sample - *average) * LONG_TERM_WEIGHT;
        }
        let limit = MAX_DECODE_OVERESTIMATE * (self.busy_average + self.growth_average.max(0.0));
        match self.admitted_average > limit {
            true => limit / self.admitted_average,
            false => 1.0,
        }
    }
}

#[derive(Default)]
pub struct DemandMeter {
    calibration: DecodeCalibration,
    /// The highest totals so far. A fall is subtracted from later demand, so that no rate is negative.
    max_totals: DemandTotals,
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
        decode_usage: DecodeUsage,
        seconds: f64,
        worker_count: usize,
    ) -> PerPool {
        let update_rates = |totals: [[f64; 2]; 2], max_totals: &mut [[f64; 2]; 2]| {
            [0, 1].map(|pool| {
                [0, 1].map(|resource| {
                    let previous = max_totals[pool][resource];
                    max_totals[pool][resource] = previous.max(totals[pool][resource]);
                    (max_totals[pool][resource] - previous) / seconds
                })
            })
        };
        let mut offered_rates = update_rates(totals.offered, &mut self.max_totals.offered);
        let mut admitted_rates = update_rates(totals.admitted, &mut self.max_totals.admitted);
        let factor = (self.calibration).update_factor(admitted_rates[1][0], decode_usage, seconds);
        offered_rates[1][0] *= factor;
        admitted_rates[1][0] *= factor;
        let (mut offered, mut admitted) = ([0.0; 2], [0.0; 2]);
        for (pool, averages) in self.resource_averages.iter_mut().enumerate() {
            let rates = offered_rates[pool];
            for (average, rate) in averages.iter_mut().zip(rates) {
                *average += (rate - *average) * LONG_TERM_WEIGHT;
            }
            let resource = usize::from(averages[1] > averages[0]);
            offered[pool] = rates[resource];
            admitted[pool] = admitted_rates[pool][resource];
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the decode demand of each second, while admitted requests are predicted to need 5 workers.
    fn measure_decode_demand(usages: impl Iterator<Item = DecodeUsage>) -> Vec<f64> {
        let (mut meter, mut totals) = (DemandMeter::default(), DemandTotals::default());
        Vec::from_iter(usages.map(|usage| {
            totals.offered[1][0] += 5.0;
            totals.admitted = totals.offered;
            meter.measure_demand(totals, usage, 1.0, 10)[1]
        }))
    }

    #[test]
    fn a_fall_of_the_totals_is_subtracted_from_later_demand() {
        let (mut meter, mut totals) = (DemandMeter::default(), DemandTotals::default());
        let demand = [6.0, 2.0, 5.0, 8.0].map(|prefill_seconds| {
            totals.offered[0][0] = prefill_seconds;
            totals.admitted = totals.offered;
            meter.measure_demand(totals, DecodeUsage::default(), 1.0, 10)[0]
        });
        assert_eq!(demand, [6.0, 0.0, 0.0, 2.0]);
    }

    #[test]
    fn answers_that_clients_cancel_count_with_the_work_that_they_caused() {
        let usage = DecodeUsage {
            busy_workers: 0.2,
            remaining_work_seconds: 3.0,
        };
        let demand = measure_decode_demand(std::iter::repeat_n(usage, 60));
        assert!(
            demand[10..]
                .iter()
                .all(|workers| (0.2..1.0).contains(workers)),
            "{demand:?}"
        );
    }

    #[test]
    fn long_answers_count_fully_before_they_fill_the_batches() {
        let mut usage = DecodeUsage::default();
        let demand = measure_decode_demand((0..200).map(|_| {
            usage.busy_workers += 5.0 / 200.0;
            usage.remaining_work_seconds += 5.0 - usage.busy_workers;
            usage
        }));
        assert_eq!(demand, [5.0; 200]);
    }
}
