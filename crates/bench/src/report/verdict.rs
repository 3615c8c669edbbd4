//! What a page says first: whether the targets were met, what they are, and how the runs were made.

use itertools::Itertools;

use super::Report;
use super::table::{Table, format_share};
use super::tables::create_series_names;
use crate::MissedTarget;
use crate::record::{
    MAX_GOOD_FIRST_TOKEN_SECONDS, MAX_GOOD_GAP_SECONDS, MAX_GOOD_TOKEN_INTERVAL_SECONDS,
};

/// The share of good requests up to which a load is within capacity.
const MIN_GOOD_SHARE: f64 = 0.99;

pub(super) struct Headline {
    pub is_met: bool,
    pub label: &'static str,
    pub text: String,
}

fn has_met_targets(report: &Report) -> bool {
    report.total.good_share >= MIN_GOOD_SHARE && report.count_violations() == 0
}

impl Headline {
    fn new(is_met: bool, label: &'static str, text: String) -> Self {
        Self {
            is_met,
            label,
            text,
        }
    }

    pub fn from_report(report: &Report) -> Self {
        if let Err(error) = report.require_no_violations() {
            return Self::new(false, "Promise broken", format!("{error}."));
        }
        match report.search.as_ref().map(|search| &search.answer) {
            Some(Some(answer)) => return Self::new(true, "Found", format!("{answer}.")),
            Some(None) => {
                return Self::new(
                    false,
                    "Not found",
                    "no candidate met the objective.".to_owned(),
                );
            }
            None if report.total.counts.offered == 0 => {
                return Self::new(
                    false,
                    "No result",
                    "the scored time had no request.".to_owned(),
                );
            }
            None => {}
        }
        let text = format!(
            "{} of {} requests were good, against a target of {:.0}%. The offered {:.1} requests/s are {:.0}% of this fleet's ceiling.",
            format_share(report.total.good_share),
            report.total.counts.offered,
            MIN_GOOD_SHARE * 100.0,
            report.offered_requests_per_second,
            report.offered_requests_per_second / report.ceiling.requests_per_second * 100.0
        );
        let is_met = has_met_targets(report);
        Self::new(
            is_met,
            if is_met {
                "Targets met"
            } else {
                "Targets missed"
            },
            text,
        )
    }

    /// Returns one headline for each series.
    pub fn list_for_sweep(reports: &[Report]) -> Vec<Self> {
        let names = create_series_names(reports);
        let create_headline = |name: &String| {
            let runs = (reports
                .iter()
                .zip(&names)
                .filter(|run| run.1 == name)
                .map(|run| run.0))
            .sorted_by(|first, second| {
                first
                    .offered_requests_per_second
                    .total_cmp(&second.offered_requests_per_second)
            })
            .collect_vec();
            let is_decisive = |run: &&&Report| run.search.is_some() || run.count_violations() > 0;
            let met_count = runs.iter().take_while(|run| has_met_targets(run)).count();
            let describe_run = |run: &Report| {
                let share = format_share(run.total.good_share);
                format!(
                    "{:.1} requests/s ({share} good)",
                    run.offered_requests_per_second
                )
            };
            let miss = runs.get(met_count).map(|run| describe_run(run));
            let headline = match (runs.iter().find(is_decisive), runs[..met_count].last()) {
                (Some(run), _) => Self::from_report(run),
                (None, Some(run)) => {
                    let miss = miss
                        .map(|miss| format!(", and missed at {miss}"))
                        .unwrap_or_default();
                    Self::new(
                        true,
                        "Targets met",
                        format!("up to {}{miss}.", describe_run(run)),
                    )
                }
                (None, None) => Self::new(
                    false,
                    "Targets missed",
                    format!("at the lowest load, {}.", describe_run(runs[0])),
                ),
            };
            Self {
                text: format!("{name}: {}", headline.text),
                ..headline
            }
        };
        names.iter().unique().map(create_headline).collect()
    }
}

pub(super) fn describe_sources(reports: &[Report]) -> String {
    let describe = |report: &Report| match report.is_simulated {
        Some(true) => {
            "Simulated: the nodes' logic ran on virtual time, with modelled accelerators, links and SSDs."
        }
        Some(false) => "Real processes: the load went over HTTP to a running cluster.",
        None => "A report does not record whether it was simulated.",
    };
    reports.iter().map(describe).unique().join(" ")
}

pub(super) fn describe_targets(reports: &[Report]) -> String {
    let target = match reports.iter().find_map(|report| report.search.as_ref()) {
        Some(search) => format!("The objective is {}", search.objective),
        None => format!("The target is {:.0}% good requests", MIN_GOOD_SHARE * 100.0),
    };
    format!(
        "{target}. A good request gets the right answer before its deadline, its first token within {MAX_GOOD_FIRST_TOKEN_SECONDS} s, a token every {:.0} ms on average, and no gap over {:.0} ms.",
        MAX_GOOD_TOKEN_INTERVAL_SECONDS * 1e3,
        MAX_GOOD_GAP_SECONDS * 1e3
    )
}

/// A request counts against the first target that it missed.
pub(super) fn create_target_table(report: &Report) -> Table {
    let targets = [
        (MissedTarget::Refused, "admitted"),
        (MissedTarget::Failed, "completed"),
        (MissedTarget::WrongAnswer, "right answer"),
        (MissedTarget::FirstToken, "time to first token"),
        (MissedTarget::ChunkGap, "longest gap"),
        (MissedTarget::TokenInterval, "mean time between tokens"),
        (MissedTarget::Deadline, "deadline"),
    ];
    let rows = targets.map(|(target, name)| {
        let count = report.missed_targets.get(&target).copied().unwrap_or(0);
        let share = count as f64 / report.total.counts.offered.max(1) as f64;
        vec![
            name.to_owned(),
            count.to_string(),
            format!("{:.2}%", share * 100.0),
        ]
    });
    Table::new("Target|requests that missed it|share", true, rows)
}
