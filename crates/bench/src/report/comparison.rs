//! `kvfleet` against the baselines, over many seeds and loads.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::table::{Table, format_share};
use super::{Ceiling, PredictionReport, Report, describe_missed_targets};
use crate::jsonl::read_jsonl;
use crate::{FleetSize, MissedTarget};

const OWN_POLICY: &str = "kvfleet";
/// The baseline whose p99 TTFT `kvfleet` must halve.
const LATENCY_BASELINE: &str = "mooncake";
/// The load at which it must.
const LATENCY_LOAD: f64 = 0.85;
/// A baseline wins if its good share is higher by more than this.
const GOOD_SHARE_MARGIN: f64 = 0.001;

/// The figures of one run that a comparison needs: one line of a results file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunSummary {
    pub workload: String,
    pub seed: u64,
    /// A trace's speed stands for its load.
    pub load: f64,
    pub policy: String,
    /// The other settings of the run. Runs compare only if these are equal.
    pub conditions: String,
    pub fleet: FleetSize,
    pub ceiling: Ceiling,
    pub offered_count: u64,
    pub offered_requests_per_second: f64,
    pub good_share: f64,
    pub admitted_good_share: f64,
    pub wasted_prefill_share: Option<f64>,
    /// See [`Report::compute_attainable_share`].
    pub attainable_share: Option<f64>,
    /// The offered requests and the good share of each range of prompt lengths.
    pub by_length: BTreeMap<String, (u64, f64)>,
    /// Over all offered requests. `None` is infinite.
    pub p99_ttft: Option<f64>,
    pub completed_p99_ttft: Option<f64>,
    pub prediction: Option<PredictionReport>,
    pub hit_ratio: f64,
    pub reference_hit_ratio: f64,
    pub network_bytes_per_prompt_byte: Option<f64>,
    pub missed_targets: BTreeMap<MissedTarget, u64>,
    pub violation_count: u64,
    pub figures: BTreeMap<String, f64>,
}

impl RunSummary {
    pub fn new(report: &Report, load: f64, conditions: String) -> Self {
        let plan = &report.plan;
        Self {
            workload: plan.workload.clone(),
            seed: plan.seed,
            load,
            policy: plan.policy.clone(),
            conditions,
            fleet: plan.fleet,
            ceiling: report.ceiling,
            offered_count: report.total.counts.offered,
            offered_requests_per_second: report.offered_requests_per_second,
            good_share: report.total.good_share,
            admitted_good_share: report.admitted_good_share,
            wasted_prefill_share: report.wasted_prefill_share,
            attainable_share: report.compute_attainable_share(),
            by_length: (report.by_length.iter())
                .map(|group| {
                    (
                        group.name.clone(),
                        (group.report.counts.offered, group.report.good_share),
                    )
                })
                .collect(),
            p99_ttft: report.total.ttft.p99,
            completed_p99_ttft: report.total.completed_ttft.p99,
            prediction: report.prediction,
            hit_ratio: report.total.hit_ratio,
            reference_hit_ratio: report.reference_hit_ratio,
            network_bytes_per_prompt_byte: report.network_bytes_per_prompt_byte,
            missed_targets: report.missed_targets.clone(),
            violation_count: report.count_violations(),
            figures: report.figures.clone(),
        }
    }

    pub fn is_baseline(&self) -> bool {
        self.policy != OWN_POLICY
    }

    fn describe_run(&self) -> String {
        format!(
            "{} seed {}, load {}, {}",
            self.workload, self.seed, self.load, self.fleet
        )
    }

    fn describe_misses(&self) -> String {
        format!(
            "{} of {}",
            describe_missed_targets(&self.missed_targets),
            self.offered_count
        )
    }
}

pub fn read_run_summaries(paths: &[PathBuf]) -> anyhow::Result<Vec<RunSummary>> {
    let mut summaries = Vec::new();
    for path in paths {
        read_jsonl(path, |summary, _| {
            summaries.push(summary);
            Ok(())
        })?;
    }
    Ok(summaries)
}

/// The runs of every policy on the same arrivals.
struct RunGroup<'a> {
    own: &'a RunSummary,
    baselines: Vec<&'a RunSummary>,
}

impl RunGroup<'_> {
    fn get_best_baseline(&self, get_score: fn(&RunSummary) -> f64) -> Option<&RunSummary> {
        (self.baselines.iter().copied())
            .max_by(|first, second| get_score(first).total_cmp(&get_score(second)))
    }

    /// Describes the best baseline if it beats `kvfleet`: in good input tokens in overload, where
    /// refusing long prompts inflates the good share, and otherwise in the good share.
    fn find_winning_baseline(&self) -> Option<(f64, String)> {
        let (name, get_score, margin): (_, fn(&RunSummary) -> f64, _) = match self.own.load > 1.0 {
            true => (
                "of attainable input",
                |run| run.attainable_share.unwrap_or(0.0),
                0.01,
            ),
            false => ("good", |run| run.good_share, GOOD_SHARE_MARGIN),
        };
        let baseline = self.get_best_baseline(get_score)?;
        let (score, own_score) = (get_score(baseline), get_score(self.own));
        let text = format!(
            "{} {} {name}, against {}",
            baseline.policy,
            format_share(score),
            format_share(own_score)
        );
        (score - own_score > margin).then_some((score - own_score, text))
    }
}

/// A criterion's result on one run: by how much it is missed, which is positive only if it is, and
/// the figures. `None` if the criterion does not apply.
type CriterionResult = Option<(f64, String)>;

type CheckCriterion = fn(&RunGroup) -> CriterionResult;
type GetPercentile = fn(&RunSummary) -> Option<f64>;

const CRITERIA: [(&str, CheckCriterion); 8] = [
    ("no promise is broken", |group| {
        let count = group.own.violation_count;
        Some((count as f64, format!("{count} violations")))
    }),
    ("99.5% of admitted requests are good", |group| {
        let share = group.own.admitted_good_share;
        Some((
            0.995 - share,
            format!("{}; {}", format_share(share), group.own.describe_misses()),
        ))
    }),
    ("at most 0.5% of prefill is wasted", |group| {
        let share = group.own.wasted_prefill_share?;
        Some((share - 0.005, format_share(share)))
    }),
    ("within 0.1 point of a baseline that is 99% good", |group| {
        let baseline = group
            .get_best_baseline(|run| run.good_share)
            .filter(|run| run.good_share >= 0.99)?;
        let text = format!(
            "{}, against {} for {}; {}",
            format_share(group.own.good_share),
            format_share(baseline.good_share),
            baseline.policy,
            group.own.describe_misses()
        );
        Some((
            baseline.good_share - group.own.good_share - GOOD_SHARE_MARGIN,
            text,
        ))
    }),
    ("overload: 95% of the attainable input is good", |group| {
        let share = group
            .own
            .attainable_share
            .filter(|_| group.own.load > 1.0)?;
        Some((0.95 - share, format_share(share)))
    }),
    ("overload: each length has half the good share", |group| {
        let own = Some(group.own).filter(|own| own.load > 1.0)?;
        let (name, (count, share)) =
            (own.by_length.iter()).min_by(|first, second| first.1.1.total_cmp(&second.1.1))?;
        let text = format!(
            "{} of {count} {name}, against {}",
            format_share(*share),
            format_share(own.good_share)
        );
        Some((own.good_share / 2.0 - share, text))
    }),
    (
        "under 1% of first tokens are 200 ms later than predicted",
        |group| {
            let share = group.own.prediction?.late_share;
            Some((share - 0.01, format_share(share)))
        },
    ),
    ("the median prediction error is under 50 ms", |group| {
        let seconds = group
            .own
            .prediction?
            .absolute_error
            .p50
            .unwrap_or(f64::INFINITY);
        Some((seconds - 0.05, format!("{:.0} ms", seconds * 1e3)))
    }),
];

/// `Display` lists the misses, the worst first, and ends with the totals.
pub struct Comparison {
    /// Sorted by workload, conditions, load, seed and policy.
    runs: Vec<RunSummary>,
}

impl Comparison {
    /// A later summary replaces an earlier one of the same run.
    pub fn new(summaries: Vec<RunSummary>) -> Self {
        let get_key = |run: &RunSummary| {
            (
                run.workload.clone(),
                run.conditions.clone(),
                run.load.to_bits(),
                run.seed,
                run.policy.clone(),
            )
        };
        let runs: BTreeMap<_, _> = summaries
            .into_iter()
            .map(|run| (get_key(&run), run))
            .collect();
        Self {
            runs: runs.into_values().collect(),
        }
    }

    fn group_runs(&self) -> Vec<RunGroup<'_>> {
        let groups = self.runs.chunk_by(|first, second| {
            (&first.workload, &first.conditions, first.load, first.seed)
                == (
                    &second.workload,
                    &second.conditions,
                    second.load,
                    second.seed,
                )
        });
        groups
            .filter_map(|runs| {
                Some(RunGroup {
                    own: runs.iter().find(|run| !run.is_baseline())?,
                    baselines: runs.iter().filter(|run| run.is_baseline()).collect(),
                })
            })
            .collect()
    }

    fn create_mean_table(&self) -> Table {
        let runs = (self.runs.iter())
            .sorted_by_key(|run| (run.load.to_bits(), &run.policy))
            .collect_vec();
        let groups = runs
            .chunk_by(|first, second| (first.load, &first.policy) == (second.load, &second.policy));
        let rows = groups.map(|runs| {
            let format_mean = |get_share: fn(&RunSummary) -> f64| {
                format_share(runs.iter().map(|run| get_share(run)).sum::<f64>() / runs.len() as f64)
            };
            let p99_ttft =
                compute_geometric_mean(runs.iter().filter_map(|run| run.completed_p99_ttft));
            vec![
                runs[0].policy.clone(),
                runs[0].load.to_string(),
                runs.len().to_string(),
                runs.iter()
                    .filter(|run| run.good_share >= 0.99)
                    .count()
                    .to_string(),
                format_mean(|run| run.good_share),
                format_mean(|run| run.admitted_good_share),
                format_mean(|run| run.attainable_share.unwrap_or(0.0)),
                p99_ttft.map_or("-".to_owned(), |(seconds, _)| {
                    format!("{:.0} ms", seconds * 1e3)
                }),
            ]
        });
        let header =
            "Means|load|runs|99% good|good|of admitted|of attainable input|p99 TTFT, completed";
        Table::new(header, true, rows)
    }
}

/// Returns the mean and the number of values.
fn compute_geometric_mean(values: impl Iterator<Item = f64>) -> Option<(f64, usize)> {
    let (sum, count) = values.fold((0.0, 0), |(sum, count), value| {
        (sum + value.ln(), count + 1)
    });
    (count > 0).then(|| ((sum / count as f64).exp(), count))
}

/// Lists the runs that `check` finds to miss, and returns their number and that of the runs judged.
fn write_misses(
    formatter: &mut fmt::Formatter<'_>,
    heading: &str,
    groups: &[RunGroup],
    check: impl Fn(&RunGroup) -> CriterionResult,
) -> Result<(usize, usize), fmt::Error> {
    let results = groups
        .iter()
        .filter_map(|group| Some((group, check(group)?)))
        .collect_vec();
    let misses = (results.iter().filter(|(_, (excess, _))| *excess > 0.0))
        .sorted_by(|first, second| second.1.0.total_cmp(&first.1.0));
    let rows = misses.map(|(group, (_, text))| vec![group.own.describe_run(), text.clone()]);
    let table = Table::new("Run|", false, rows);
    if !table.rows.is_empty() {
        writeln!(formatter, "{heading}\n{table}\n")?;
    }
    Ok((table.rows.len(), results.len()))
}

impl fmt::Display for Comparison {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let groups = self.group_runs();
        let format_verdict = |is_met| if is_met { "met" } else { "MISSED" }.to_owned();
        let mut rows = Vec::new();
        for (name, check) in CRITERIA {
            let (miss_count, run_count) =
                write_misses(formatter, &format!("Missed: {name}"), &groups, check)?;
            if run_count > 0 {
                let result = format!("{} of {run_count} runs", run_count - miss_count);
                rows.push(vec![
                    name.to_owned(),
                    format_verdict(miss_count == 0),
                    result,
                ]);
            }
        }
        let (loss_count, _) = write_misses(formatter, "A baseline wins", &groups, |group| {
            group.find_winning_baseline()
        })?;
        let pairs =
            (groups.iter().filter(|group| group.own.load == LATENCY_LOAD)).filter_map(|group| {
                let baseline = group
                    .baselines
                    .iter()
                    .find(|run| run.policy == LATENCY_BASELINE)?;
                Some((group.own, *baseline))
            });
        let percentiles: [(_, GetPercentile); 2] = [
            ("offered", |run| run.p99_ttft),
            ("completed", |run| run.completed_p99_ttft),
        ];
        for (name, get_p99) in percentiles {
            let ratios = (pairs.clone())
                .filter_map(|(own, baseline)| Some(get_p99(own)? / get_p99(baseline)?));
            let (ratio, count) = compute_geometric_mean(ratios).unzip();
            let count_infinite = |runs: Vec<&RunSummary>| {
                runs.into_iter()
                    .filter(|run| get_p99(run).is_none())
                    .count()
            };
            let (own_runs, baseline_runs) = pairs.clone().unzip();
            let [own_count, baseline_count] = [own_runs, baseline_runs].map(count_infinite);
            if ratio.is_some() || own_count > 0 {
                rows.push(vec![
                    format!("load {LATENCY_LOAD}: half of {LATENCY_BASELINE}'s p99 TTFT, {name}"),
                    // The mean omits the seeds with an infinite percentile.
                    format_verdict(
                        ratio.is_some_and(|ratio| ratio <= 0.5) && own_count <= baseline_count,
                    ),
                    format!(
                        "{} over {} seeds; infinite in {own_count}, against {baseline_count}",
                        ratio.map_or("-".to_owned(), |ratio| format!("{ratio:.3}")),
                        count.unwrap_or(0)
                    ),
                ]);
            }
        }
        let compared_count = groups
            .iter()
            .filter(|group| !group.baselines.is_empty())
            .count();
        write!(
            formatter,
            "{}\n\n{}\n\nA baseline wins {loss_count} of {compared_count} runs.",
            self.create_mean_table(),
            Table::new("Criterion||", false, rows)
        )
    }
}
