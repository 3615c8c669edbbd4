//! The search for the fewest workers that a workload needs. See journal/fleet-search.md.

use std::iter::successors;

use anyhow::ensure;
use itertools::Itertools;
use kvfleet_bench::{FleetSize, Report};
use kvfleet_model::RATED_DRIVE_WRITES_PER_DAY;

use super::grid::Axis;
use super::steady_state::add_warm_up;
use super::{FIRST_HEADROOM, Search, Trial, describe_fleet, measure_workload, multiply_load};
use crate::Scenario;

/// The ratio between neighboring worker counts, before rounding.
const WORKER_COUNT_STEP: f64 = 1.01;
const MAX_WORKERS_PER_ROLE: f64 = 10_000.0;
/// A fleet over three times this size is too slow to search, so a scale model of this size stands in.
const MODEL_WORKER_COUNT: f64 = 80.0;
/// A large fleet averages its load well, so these multiples of the busy workers usually suffice.
const LARGE_FLEET_HEADROOMS: [f64; 2] = [1.03, 1.07];
/// Large runs are limited by memory latency, so more of them at a time only delay the first result.
const MAX_SIMULTANEOUS_LARGE_FLEETS: usize = 2;
/// The multiples of a scale model's headroom that are tried at full size.
const MODEL_HEADROOM_SHARES: [f64; 6] = [0.5, 1.0, 1.5, 2.0, 3.0, 5.0];

/// `counts` holds the prefill and the decode workers. Of an elastic fleet only their sum matters.
fn resize_fleet(scenario: &Scenario, counts: &[f64]) -> Scenario {
    let mut scenario = scenario.clone();
    let fleet = match scenario.topology.get_fleet().is_elastic {
        true => FleetSize::from_elastic_workers(counts.iter().sum::<f64>().ceil().max(2.0) as u32),
        false => FleetSize {
            prefill_workers: counts[0].ceil() as u32,
            decode_workers: counts[1].ceil() as u32,
            is_elastic: false,
        },
    };
    scenario.topology.set_fleet(fleet);
    scenario
}

/// Returns the mean requests/s of `scenario`, and the prefill and decode workers that it keeps busy.
fn count_busy_workers(scenario: &Scenario) -> anyhow::Result<(f64, [f64; 2])> {
    let (rate, ceiling) = measure_workload(scenario)?;
    let total =
        scenario.topology.get_workers().len() as f64 * rate / ceiling.fleet_requests_per_second;
    let counts = [
        ceiling.ideal_prefill_share,
        1.0 - ceiling.ideal_prefill_share,
    ]
    .map(|share| share * total);
    ensure!(
        counts
            .iter()
            .all(|&count| count <= MAX_WORKERS_PER_ROLE / FIRST_HEADROOM),
        "{rate:.0} requests/s keep {:.0}+{:.0} workers busy, but a search is limited to {MAX_WORKERS_PER_ROLE} of each role",
        counts[0],
        counts[1]
    );
    Ok((rate, counts))
}

/// Returns the prefill and decode workers that `scenario` keeps fully busy, from its ceiling. It
/// simulates nothing, and skips the warm-up of a search.
pub fn estimate_busy_workers(scenario: &Scenario) -> anyhow::Result<[f64; 2]> {
    let workload = &scenario.workload;
    ensure!(
        workload.rate.is_some() && workload.load_steps.is_empty() || workload.trace.is_some(),
        "--find fleet needs --rate or --trace, because a load is relative to the fleet"
    );
    // The hit ratio depends on the fleet's size.
    let (_, counts) = count_busy_workers(scenario)?;
    Ok(count_busy_workers(&resize_fleet(scenario, &counts))?.1)
}

/// Names the drives that can take the writes of the most written worker of `report` within their
/// rating. That is an upper bound, because a larger cache misses less and so writes less.
fn describe_flash(scenario: &Scenario, report: &Report) -> Option<String> {
    let hardware = &scenario.config.hardware;
    let wear = report.usage.as_ref()?.drive_writes_per_day?.max;
    let (rating, drive_count) = match hardware.ssd_drive_writes_per_day {
        // The workers were sized for the budget.
        Some(budget) => (budget, hardware.ssd_count),
        None => {
            let drive_count =
                (hardware.ssd_count as f64 * wear / RATED_DRIVE_WRITES_PER_DAY).ceil();
            (
                RATED_DRIVE_WRITES_PER_DAY,
                hardware.ssd_count.max(drive_count as usize),
            )
        }
    };
    Some(format!(
        ", at {wear:.1} drive writes a day; a rating of {rating} needs hardware.ssd_count={drive_count}"
    ))
}

impl Search<'_> {
    /// Searches for the fewest workers that meet the objective.
    pub fn find_fleet(&self, scenario: &Scenario) -> anyhow::Result<Report> {
        let estimated_fleet = resize_fleet(scenario, &estimate_busy_workers(scenario)?);
        // The mix depends on the warm-up.
        let (rate, _) = measure_workload(scenario)?;
        let (rate, min_counts) = count_busy_workers(&add_warm_up(&estimated_fleet, rate)?)?;
        let mut trials = Vec::new();
        let answer = match min_counts[0] + min_counts[1] > 3.0 * MODEL_WORKER_COUNT {
            true => self.search_large_fleets(scenario, rate, min_counts, &mut trials)?,
            false => {
                self.search_fleets(&add_warm_up(scenario, rate)?, min_counts, true, &mut trials)?
            }
        };
        let describe_answer = |trial: &Trial| {
            format!(
                "{} for {:.1} requests/s, which keep {:.1}+{:.1} fully busy{}",
                describe_fleet(&trial.report),
                trial.report.offered_requests_per_second,
                min_counts[0],
                min_counts[1],
                describe_flash(scenario, &trial.report).unwrap_or_default()
            )
        };
        self.create_report("the fewest workers", trials, answer, &describe_answer)
    }

    /// Tries fleets just above `min_counts`. If they fail, a scale model shows which role needs
    /// how much more.
    fn search_large_fleets(
        &self,
        scenario: &Scenario,
        rate: f64,
        min_counts: [f64; 2],
        trials: &mut Vec<Trial>,
    ) -> anyhow::Result<Option<usize>> {
        let steady_scenario = add_warm_up(scenario, rate)?;
        let fleets = LARGE_FLEET_HEADROOMS.map(|headroom| min_counts.map(|count| count * headroom));
        if let Some(index) = self.find_first_passing_fleet(&steady_scenario, &fleets, trials)? {
            return Ok(Some(index));
        }
        let scale = MODEL_WORKER_COUNT / (min_counts[0] + min_counts[1]);
        let model = add_warm_up(&multiply_load(scenario, scale), rate * scale)?;
        let first_index = trials.len();
        let model_answer =
            self.search_fleets(&model, min_counts.map(|count| count * scale), false, trials)?;
        for trial in &mut trials[first_index..] {
            trial.summary.is_scale_model = true;
        }
        let Some(fleet) = model_answer.map(|index| trials[index].report.plan.fleet) else {
            return Ok(None);
        };
        let scaled_counts = match fleet.is_elastic {
            true => min_counts
                .map(|count| count * f64::from(fleet.get_worker_count()) / MODEL_WORKER_COUNT),
            false => {
                [fleet.prefill_workers, fleet.decode_workers].map(|count| f64::from(count) / scale)
            }
        };
        let fleets = MODEL_HEADROOM_SHARES.map(|share| {
            [0, 1].map(|role| {
                let headroom =
                    (scaled_counts[role] - min_counts[role]).max(0.02 * min_counts[role]);
                (scaled_counts[role] + (share - 1.0) * headroom).max(1.0)
            })
        });
        self.find_first_passing_fleet(&steady_scenario, &fleets, trials)
    }

    fn search_fleets(
        &self,
        scenario: &Scenario,
        min_counts: [f64; 2],
        is_confirmed: bool,
        trials: &mut Vec<Trial>,
    ) -> anyhow::Result<Option<usize>> {
        let (min_counts, first_count) = match scenario.topology.get_fleet().is_elastic {
            true => (vec![min_counts[0] + min_counts[1]], 2.0),
            false => (min_counts.to_vec(), 1.0),
        };
        let axes = min_counts.into_iter().map(|min_count| {
            // A burst or a TTFT objective can need several times the mean, and a split needs 8.
            let max_count = (min_count * 8.0 + 16.0).min(MAX_WORKERS_PER_ROLE);
            let counts = successors(Some(first_count), |count| Some(count * WORKER_COUNT_STEP));
            let counts = counts
                .map(f64::round)
                .take_while(|&count| count <= max_count);
            Axis::new(
                counts.dedup().collect(),
                min_count,
                min_count * FIRST_HEADROOM + 1.0,
            )
        });
        let create_scenario = |counts: &[f64]| Ok(resize_fleet(scenario, counts));
        self.search_grid(axes.collect(), &create_scenario, is_confirmed, trials)
    }

    /// Runs the large `fleets` in order, and returns the index of the first trial that passed.
    /// One seed suffices: the candidates are few, and each scores several times the requests of a
    /// small fleet's run.
    fn find_first_passing_fleet(
        &self,
        scenario: &Scenario,
        fleets: &[[f64; 2]],
        trials: &mut Vec<Trial>,
    ) -> anyhow::Result<Option<usize>> {
        let width = self.count_simultaneous_runs(&resize_fleet(scenario, &fleets[0]));
        for fleets in fleets.chunks(width.min(MAX_SIMULTANEOUS_LARGE_FLEETS)) {
            let first_index = trials.len();
            let scenarios = fleets.iter().map(|counts| resize_fleet(scenario, counts));
            trials.extend(self.run_round(scenarios.collect())?);
            if let Some(position) = trials[first_index..].iter().position(Trial::has_passed) {
                return Ok(Some(first_index + position));
            }
        }
        Ok(None)
    }
}
