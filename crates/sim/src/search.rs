//! Searches over simulations: the capacity of a fleet, and the fleet that a workload needs.

use std::time::Duration;

use anyhow::ensure;
use kvfleet_bench::Report;

use crate::Scenario;

/// A search ends when its bounds differ by less than this fraction.
const RESOLUTION: f64 = 0.005;
const MAX_LOAD_FACTOR: f64 = 200.0;
const MAX_WORKERS_PER_ROLE: u32 = 10_000;

/// What a run must achieve.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Objective of --find")]
pub struct Objective {
    /// Least share of good requests
    #[arg(long, value_name = "SHARE", default_value_t = 0.99, value_parser = crate::parse_share)]
    pub min_good: f64,
    /// Least share of good requests in each range of prompt lengths
    #[arg(long, value_name = "SHARE", default_value_t = 0.97, value_parser = crate::parse_share)]
    pub min_good_by_length: f64,
    /// Highest p99 time to first token
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub max_ttft: Option<Duration>,
}

impl Objective {
    pub fn is_met(&self, report: &Report) -> bool {
        let ttft = report.total.ttft.p99.unwrap_or(f64::INFINITY);
        report.total.good_share >= self.min_good
            && report
                .by_length
                .iter()
                .all(|group| group.report.good_share >= self.min_good_by_length)
            && self
                .max_ttft
                .is_none_or(|limit| ttft <= limit.as_secs_f64())
    }
}

/// Runs one scenario.
pub type RunScenario<'a> = &'a dyn Fn(&Scenario) -> anyhow::Result<Report>;

/// Returns the run at the highest load that meets `objective`. A trace's speed stands for its load.
pub fn find_capacity(
    scenario: &Scenario,
    objective: &Objective,
    run: RunScenario,
) -> anyhow::Result<Report> {
    let run_at = |factor: f64| {
        let mut scenario = scenario.clone();
        let workload = &mut scenario.workload;
        workload.load *= factor;
        workload.rate = workload.rate.map(|rate| rate * factor);
        workload.speed *= factor;
        for step in &mut workload.load_steps {
            step.load *= factor;
        }
        run(&scenario)
    };
    let (mut passing, mut failing) = (None, None);
    let mut factor = 1.0;
    // Capacity is usually near the starting load, so the first steps are small.
    let mut growth: f64 = 1.1;
    loop {
        let report = run_at(factor)?;
        report.require_no_violations()?;
        if objective.is_met(&report) {
            passing = Some((factor, report));
        } else {
            failing = Some(factor);
        }
        factor = match (&passing, failing) {
            (Some((low, report)), Some(high)) if high - low < RESOLUTION * low => {
                return Ok(report.clone());
            }
            (Some((low, _)), Some(high)) => (low + high) / 2.0,
            (Some(_), None) => factor * growth,
            (None, _) => factor / growth,
        };
        ensure!(
            factor <= MAX_LOAD_FACTOR,
            "the objective holds up to {MAX_LOAD_FACTOR} times the given load"
        );
        ensure!(
            factor >= 1.0 / MAX_LOAD_FACTOR,
            "the objective is missed down to 1/{MAX_LOAD_FACTOR} of the given load"
        );
        growth = growth.powf(1.5).min(2.0);
    }
}

/// Returns the run on the smallest fleet found that meets `objective`, starting from the
/// scenario's. It minimizes the decode workers, then the prefill workers.
pub fn find_fleet(
    scenario: &Scenario,
    objective: &Objective,
    run: RunScenario,
) -> anyhow::Result<Report> {
    let workload = &scenario.workload;
    ensure!(
        workload.rate.is_some() && workload.load_steps.is_empty() || workload.trace.is_some(),
        "--find fleet needs --rate or --trace, because a load is relative to the fleet"
    );
    let run_with = |[decode_workers, prefill_workers]: [u32; 2]| {
        let mut scenario = scenario.clone();
        (
            scenario.topology.decode_workers,
            scenario.topology.prefill_workers,
        ) = (decode_workers, prefill_workers);
        let report = run(&scenario)?;
        report.require_no_violations().map(|()| report)
    };
    let mut counts = [
        scenario.topology.decode_workers,
        scenario.topology.prefill_workers,
    ];
    let mut best_report = run_with(counts)?;
    while !objective.is_met(&best_report) {
        let previous_good_share = best_report.total.good_share;
        counts = counts.map(|count| count * 2);
        ensure!(
            counts.iter().all(|&count| count <= MAX_WORKERS_PER_ROLE),
            "no fleet of up to {MAX_WORKERS_PER_ROLE} workers of each role meets the objective"
        );
        best_report = run_with(counts)?;
        let is_idle = best_report.total.counts.refused == 0
            && best_report.total.good_share <= previous_good_share;
        ensure!(
            objective.is_met(&best_report) || !is_idle || counts[1] < 64,
            "more workers do not help: {}+{} refuse nothing and still miss the objective",
            counts[1],
            counts[0]
        );
    }
    for role in 0..counts.len() {
        let mut failing_count = 0;
        while f64::from(counts[role] - failing_count)
            > (RESOLUTION * f64::from(counts[role])).max(1.0)
        {
            let mut candidate = counts;
            candidate[role] = (counts[role] + failing_count) / 2;
            let report = run_with(candidate)?;
            if objective.is_met(&report) {
                (counts, best_report) = (candidate, report);
            } else {
                failing_count = candidate[role];
            }
        }
    }
    Ok(best_report)
}
