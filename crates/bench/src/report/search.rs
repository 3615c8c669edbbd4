//! What a search for a capacity or a fleet was asked, what it tried and what it found.

use std::fmt;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Report;
use super::table::{Table, format_share};
use crate::FleetSize;

/// One run of a search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchTrial {
    pub fleet: FleetSize,
    /// The load, or the speed of a trace, with its name.
    pub load: String,
    pub offered_requests_per_second: f64,
    pub seed: u64,
    pub good_share: f64,
    /// The run had a fraction of the requested rate.
    pub is_scale_model: bool,
    /// Each part of the objective that the run missed.
    pub misses: Vec<String>,
}

impl SearchTrial {
    pub fn new(report: &Report, load: String, misses: Vec<String>) -> Self {
        Self {
            fleet: report.plan.fleet,
            load,
            offered_requests_per_second: report.offered_requests_per_second,
            seed: report.plan.seed,
            good_share: report.total.good_share,
            is_scale_model: false,
            misses,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchReport {
    pub objective: String,
    /// Absent if no candidate met the objective.
    pub answer: Option<String>,
    /// In the order of the runs.
    pub trials: Vec<SearchTrial>,
}

impl SearchReport {
    pub(super) fn create_trial_table(&self) -> Table {
        let trials = self.trials.iter().sorted_by(|first, second| {
            let get_key = |trial: &SearchTrial| {
                let fleet = trial.fleet;
                (
                    !trial.is_scale_model,
                    fleet.get_worker_count(),
                    fleet.prefill_workers,
                )
            };
            let get_rate = |trial: &SearchTrial| trial.offered_requests_per_second;
            (get_key(first).cmp(&get_key(second)))
                .then(get_rate(second).total_cmp(&get_rate(first)))
        });
        let rows = trials.map(|trial| {
            let note = if trial.is_scale_model {
                ", scale model"
            } else {
                ""
            };
            vec![
                format!("{}{note}", trial.fleet),
                format!("{:.1}", trial.offered_requests_per_second),
                trial.seed.to_string(),
                format_share(trial.good_share),
                match trial.misses.is_empty() {
                    true => "met".to_owned(),
                    false => format!("missed {}", trial.misses.join("; ")),
                },
            ]
        });
        Table::new("Tried|requests/s|seed|good|objective", false, rows)
    }

    pub(super) fn describe_answer(&self) -> String {
        match &self.answer {
            Some(answer) => format!("found: {answer}"),
            None => format!(
                "not found: no candidate met the objective, in {} runs",
                self.trials.len()
            ),
        }
    }
}

impl fmt::Display for SearchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (table, answer) = (self.create_trial_table(), self.describe_answer());
        write!(
            formatter,
            "{table}\n\nobjective: {}\n{answer}",
            self.objective
        )
    }
}
