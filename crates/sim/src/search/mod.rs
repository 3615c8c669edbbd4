//! Searches over simulations: the capacity of a fleet, and the fleet that a workload needs.

mod fleet;
mod grid;
mod objective;
mod steady_state;

use std::iter::successors;

use anyhow::{Context, ensure};
use kvfleet_bench::{Ceiling, Report, SearchReport, SearchTrial, WorkloadName};
use rayon::prelude::*;

use crate::{Scenario, choose_thread_count};
pub use fleet::estimate_busy_workers;
use grid::{Axis, Point, SearchGrid};
pub use objective::Objective;
use steady_state::add_warm_up;

/// The ratio between neighboring loads of a capacity search.
const LOAD_STEP: f64 = 1.005;
/// A capacity search gives up at this share of the ceiling.
const MIN_CEILING_SHARE: f64 = 0.01;
/// A capacity search stops at this multiple of the ceiling, which only a lax objective reaches.
const MAX_CEILING_SHARE: f64 = 20.0;
/// A search first covers up to this multiple of the resources that the ceiling needs.
const FIRST_HEADROOM: f64 = 1.25;
/// Beyond this many workers for each core, fewer runs at a time save both time and memory.
const WORKERS_PER_CORE: usize = 128;

/// Runs one scenario.
pub type RunScenario<'a> = &'a (dyn Fn(&Scenario) -> anyhow::Result<Report> + Sync);

/// Each search returns the run of its answer, or else its last run with the most resources. The
/// report's `search` tells which.
#[derive(Clone, Copy)]
pub struct Search<'a> {
    pub objective: &'a Objective,
    pub run: RunScenario<'a>,
    /// The cores that simultaneous runs may use.
    pub core_count: usize,
    /// The threads of each run. By default the runs of a round divide the cores.
    pub thread_count: Option<usize>,
}

/// One run and its verdict.
struct Trial {
    report: Report,
    summary: SearchTrial,
}

impl Trial {
    fn has_passed(&self) -> bool {
        self.summary.misses.is_empty()
    }
}

/// Returns the mean requests/s of `scenario` and its ceiling, without simulating it.
fn measure_workload(scenario: &Scenario) -> anyhow::Result<(f64, Ceiling)> {
    let (_, workload) = scenario.create_workload()?;
    let plan = workload.get_plan().clone();
    let demand = workload.measure_demand();
    let time = plan.get_scored_arrival_time();
    let seconds = (time.end - time.start).as_secs_f64();
    let rate = demand.get_request_count() / seconds;
    ensure!(
        rate > 0.0,
        "--find needs a workload with requests, but its scored time has none"
    );
    Ok((rate, demand.compute_ceiling(&plan.hardware, plan.fleet)))
}

/// A trace's speed stands for its load.
fn multiply_load(scenario: &Scenario, factor: f64) -> Scenario {
    let mut scenario = scenario.clone();
    let workload = &mut scenario.workload;
    workload.load *= factor;
    workload.rate = workload.rate.map(|rate| rate * factor);
    workload.speed *= factor;
    for step in &mut workload.load_steps {
        step.load *= factor;
    }
    scenario
}

/// Returns `None` for `random`, whose next seed is another workload.
fn change_seed(scenario: &Scenario) -> Option<Scenario> {
    let mut scenario = scenario.clone();
    scenario.workload.seed = scenario.workload.seed.wrapping_add(1);
    (scenario.workload.workload != WorkloadName::Random).then_some(scenario)
}

fn describe_fleet(report: &Report) -> String {
    format!("{} workers", report.plan.fleet)
}

impl Search<'_> {
    /// Searches for the highest load at which the scenario's fleet meets the objective.
    pub fn find_capacity(&self, scenario: &Scenario) -> anyhow::Result<Report> {
        let (rate, ceiling) = measure_workload(scenario)?;
        let ceiling_factor = ceiling.requests_per_second / rate;
        // The resource is the ceiling over the load.
        let values = successors(Some(1.0 / MAX_CEILING_SHARE), |value| {
            Some(value * LOAD_STEP)
        });
        let values = values.take_while(|&value| value <= 1.0 / MIN_CEILING_SHARE);
        let axis = Axis::new(values.collect(), 0.97, FIRST_HEADROOM);
        let create_scenario = |values: &[f64]| {
            let scenario = multiply_load(scenario, ceiling_factor / values[0]);
            add_warm_up(&scenario, ceiling.requests_per_second)
        };
        let mut trials = Vec::new();
        let answer = self.search_grid(vec![axis], &create_scenario, true, &mut trials)?;
        let describe_answer = |trial: &Trial| {
            let report = &trial.report;
            format!(
                "{:.1} requests/s on {}, which is {} and {:.1}% of the ceiling",
                report.offered_requests_per_second,
                describe_fleet(report),
                trial.summary.load,
                report.offered_requests_per_second / report.ceiling.requests_per_second * 100.0
            )
        };
        self.create_report("the highest load", trials, answer, &describe_answer)
    }

    /// Returns the index of the trial with the fewest resources that passed, on a second seed too
    /// if `is_confirmed`.
    fn search_grid(
        &self,
        axes: Vec<Axis>,
        create_scenario: &dyn Fn(&[f64]) -> anyhow::Result<Scenario>,
        is_confirmed: bool,
        trials: &mut Vec<Trial>,
    ) -> anyhow::Result<Option<usize>> {
        let mut grid = SearchGrid::new(axes);
        // The point and the trial index of each run on the first seed.
        let mut first_runs: Vec<(Point, usize)> = Vec::new();
        let mut confirmed_points = Vec::new();
        let largest_point = grid
            .choose_points(1)
            .pop()
            .context("the search has no candidate")?;
        let width =
            self.count_simultaneous_runs(&create_scenario(&grid.get_values(&largest_point))?);
        loop {
            let mut points = grid.choose_points(width);
            let is_confirming = points.is_empty();
            if is_confirming {
                points = grid.list_best_points();
                match points.first() {
                    Some(best) if is_confirmed && !confirmed_points.contains(best) => {}
                    best => {
                        let run = first_runs.iter().find(|(point, _)| Some(point) == best);
                        return Ok(run.map(|&(_, index)| index));
                    }
                }
                points.retain(|point| !confirmed_points.contains(point));
                points.truncate(width.min(4));
            }
            let mut scenarios = Vec::new();
            for point in &points {
                let scenario = create_scenario(&grid.get_values(point))?;
                scenarios.extend(if is_confirming {
                    change_seed(&scenario)
                } else {
                    Some(scenario)
                });
            }
            if is_confirming {
                confirmed_points.extend(points.clone());
            }
            for (point, trial) in points.into_iter().zip(self.run_round(scenarios)?) {
                if !is_confirming {
                    first_runs.push((point.clone(), trials.len()));
                }
                if !is_confirming || !trial.has_passed() {
                    grid.record_result(point, trial.has_passed());
                }
                trials.push(trial);
            }
        }
    }

    fn count_simultaneous_runs(&self, scenario: &Scenario) -> usize {
        let worker_count = scenario.topology.get_workers().len();
        let cores_per_run = (self.thread_count).unwrap_or((worker_count / WORKERS_PER_CORE).max(1));
        (self.core_count / cores_per_run).max(1)
    }

    fn run_round(&self, scenarios: Vec<Scenario>) -> anyhow::Result<Vec<Trial>> {
        let cores_per_run = self.core_count / scenarios.len().max(1);
        let run_trial = |mut scenario: Scenario| {
            scenario.thread_count = (self.thread_count)
                .unwrap_or(choose_thread_count(scenario.topology, cores_per_run));
            let report = (self.run)(&scenario)?;
            report.require_no_violations()?;
            let load = match report.plan.load {
                Some(load) => format!("load {load:.3}"),
                None => format!("speed {:.3}", scenario.workload.speed),
            };
            let summary = SearchTrial::new(&report, load, self.objective.list_misses(&report));
            Ok(Trial { report, summary })
        };
        scenarios
            .into_par_iter()
            .with_max_len(1)
            .map(run_trial)
            .collect()
    }

    fn create_report(
        &self,
        goal: &str,
        trials: Vec<Trial>,
        answer_index: Option<usize>,
        describe_answer: &dyn Fn(&Trial) -> String,
    ) -> anyhow::Result<Report> {
        let get_headroom = |trial: &&Trial| {
            let report = &trial.report;
            f64::from(report.plan.fleet.get_worker_count()) / report.offered_requests_per_second
        };
        let answer = answer_index.map(|index| &trials[index]);
        let failures = trials.iter().filter(|trial| !trial.has_passed());
        let largest_failure =
            failures.max_by(|first, second| get_headroom(first).total_cmp(&get_headroom(second)));
        let mut report = answer
            .or(largest_failure)
            .context("the search ran nothing")?
            .report
            .clone();
        report.search = Some(SearchReport {
            objective: format!("{goal} with {}", self.objective),
            answer: answer.map(describe_answer),
            trials: trials.into_iter().map(|trial| trial.summary).collect(),
        });
        Ok(report)
    }
}
