//! The report of one run, and its text, JSON and HTML forms.

mod ceiling;
mod comparison;
mod deadlines;
mod flex;
mod html;
mod periods;
mod plot;
mod prediction;
mod recorder;
mod retries;
mod search;
mod table;
mod tables;
mod usage;
mod verdict;

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

pub use crate::statistics::{GroupReport, LatencySummary, RequestCounts};
use crate::{CheckReport, MissedTarget, RecoveryReport, RunPlan};
pub(crate) use ceiling::predict_output_steps;
pub use ceiling::{Ceiling, Demand};
pub use comparison::{Comparison, RunSummary, read_run_summaries};
pub use deadlines::DeadlineGroup;
pub use flex::FlexReport;
pub use periods::PeriodReport;
pub(crate) use plot::format_number;
pub use prediction::PredictionReport;
pub use recorder::{FleetObservations, Recorder};
pub use retries::{AttemptCounts, AttemptReport};
pub use search::{SearchReport, SearchTrial};
pub use table::format_share;
pub use usage::{
    DeviceUtilization, DriveWritesPerDay, FleetUsage, LinkUsage, ProcessUsage, SharedLinkUsage,
    UplinkUsage, UsageMeter, UsageWindow,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedGroup {
    pub name: String,
    #[serde(flatten)]
    pub report: GroupReport,
}

/// The requests that were scheduled in one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SecondReport {
    #[serde(flatten)]
    pub counts: RequestCounts,
    /// Over completed requests.
    pub max_ttft: f64,
    /// The retries that started in this second, whenever their requests were scheduled.
    #[serde(default)]
    pub sent_retries: u64,
}

/// Figures cover the scored arrivals unless they say otherwise. Times are in seconds and shares
/// run from 0 to 1. `Display` gives the text form.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub plan: RunPlan,
    /// Absent in a report of version 0.1.
    pub is_simulated: Option<bool>,
    /// Why `bench` or `chaos` exited with an error: one message for each check that failed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failed_checks: Vec<String>,
    pub total: GroupReport,
    /// The arrivals of the whole scored time, if the other figures cover only the peak hour's.
    pub whole_day: Option<GroupReport>,
    /// Present if the workload has flex requests. Only this, `by_tenant`, `by_period`, `check` and the figures of the workers include them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flex: Option<FlexReport>,
    pub offered_requests_per_second: f64,
    pub good_requests_per_second: f64,
    pub good_input_tokens_per_second: f64,
    pub ceiling: Ceiling,
    /// Good input tokens over the ceiling's.
    pub ceiling_share: f64,
    pub admitted_good_share: f64,
    /// One LRU cache with the fleet's total bytes, on the requests that `total.hit_ratio` covers.
    pub reference_hit_ratio: f64,
    /// An unlimited cache, on all offered requests, so that no policy affects it.
    pub unlimited_hit_ratio: f64,
    /// Over the whole run: tokens computed for requests that did not complete, over all.
    pub wasted_prefill_share: Option<f64>,
    /// The block bytes that workers sent, over the KV bytes of the completed requests' prompts.
    pub network_bytes_per_prompt_byte: Option<f64>,
    /// The same for the bytes that left a domain. Absent with a single domain.
    pub cross_domain_bytes_per_prompt_byte: Option<f64>,
    /// The same for the bytes that left a zone. Absent with a single zone.
    pub cross_zone_bytes_per_prompt_byte: Option<f64>,
    /// The mean over the workers' SSDs and the whole scored time, at full size.
    pub drive_writes_per_day: Option<f64>,
    /// The projected life of the SSD with the most writes. Absent if nothing was written.
    pub drive_life_years: Option<f64>,
    pub missed_targets: BTreeMap<MissedTarget, u64>,
    /// Present if the clients retry.
    pub attempts: Option<AttemptReport>,
    /// Simulator only.
    pub prediction: Option<PredictionReport>,
    pub refusal_latency: LatencySummary,
    pub admission_latency: LatencySummary,
    /// Each completed request's longest gap between chunks.
    pub chunk_gap: LatencySummary,
    /// From the scheduled arrival to the start of the request.
    pub generator_lag: LatencySummary,
    /// From the start of the request to its last byte.
    pub upload_time: LatencySummary,
    /// Pairs of a quantile and its TTFT.
    pub ttft_curve: Vec<(f64, f64)>,
    pub by_class: Vec<NamedGroup>,
    pub by_length: Vec<NamedGroup>,
    pub by_tenant: Vec<NamedGroup>,
    /// The requests with timeouts of up to 10 s.
    #[serde(default)]
    pub by_deadline: Vec<DeadlineGroup>,
    /// Simulator only: follow-ups that read blocks from an SSD.
    pub ssd_follow_ups: GroupReport,
    /// Simulator only: the copies of the hot prefix at each second.
    pub hot_prefix_copies: Vec<f64>,
    /// Further figures, by snake_case name.
    pub figures: BTreeMap<String, f64>,
    /// From the start of the run, warm-up included.
    pub by_second: Vec<SecondReport>,
    /// For `daily`: each 96th of a day, warm-up included.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub by_period: Vec<PeriodReport>,
    pub usage: Option<FleetUsage>,
    pub processes: Vec<ProcessUsage>,
    pub check: CheckReport,
    /// Present if the run had faults.
    pub recovery: Option<RecoveryReport>,
    /// Present if a search chose this run.
    pub search: Option<SearchReport>,
}

impl Report {
    /// Returns the number of requests that missed each target.
    pub fn describe_missed_targets(&self) -> String {
        describe_missed_targets(&self.missed_targets)
    }

    fn describe_source(&self) -> &'static str {
        match self.is_simulated {
            Some(true) => "simulated",
            Some(false) => "real processes",
            None => "source not recorded",
        }
    }

    pub fn count_violations(&self) -> u64 {
        self.check
            .violations
            .0
            .values()
            .map(|summary| summary.count)
            .sum()
    }

    /// Sets `failed_checks` to the errors in `results`, and returns them as one.
    pub fn record_checks(
        &mut self,
        results: impl IntoIterator<Item = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let errors = results.into_iter().filter_map(Result::err);
        self.failed_checks = errors.map(|error| format!("{error:#}")).collect();
        anyhow::ensure!(self.failed_checks.is_empty(), self.failed_checks.join("; "));
        Ok(())
    }

    /// Returns an error if an answer was wrong or a promise was broken.
    pub fn require_no_violations(&self) -> anyhow::Result<()> {
        let violations = self.check.violations.0.iter();
        let descriptions: Vec<String> = violations
            .map(|(kind, summary)| {
                format!(
                    "{} {} ({})",
                    summary.count,
                    get_variant_name(kind),
                    kind.get_promise()
                )
            })
            .collect();
        anyhow::ensure!(
            descriptions.is_empty(),
            "the run has violations: {}",
            descriptions.join(", ")
        );
        Ok(())
    }

    /// Returns an error if a run without faults is within the scope of P5 and misses it.
    pub fn require_first_token_latency(&self) -> anyhow::Result<()> {
        let LatencySummary { count, p99, .. } = self.total.ttft;
        let is_promised = self.plan.has_latency_promise && self.recovery.is_none() && count > 0;
        anyhow::ensure!(
            !is_promised || p99.is_some_and(|seconds| seconds <= 2.0),
            "over 1% of the requests did not complete with a first token within 2 s (P5)"
        );
        Ok(())
    }

    /// Returns the good input tokens over the offered ones, both capped at the ceiling in each window
    /// of 2 s, so it is at most 1. It is `None` if nothing was offered.
    pub fn compute_attainable_share(&self) -> Option<f64> {
        let start = (self.plan.scored_time.start.as_secs() as usize).min(self.by_second.len());
        let (mut good_tokens, mut attainable_tokens) = (0.0, 0.0);
        for window in self.by_second[start..].chunks(2) {
            let counts = window.iter().map(|second| second.counts);
            let offered_tokens: u64 = counts
                .clone()
                .map(|counts| counts.offered_input_tokens)
                .sum();
            let max_tokens = self.ceiling.input_tokens_per_second * window.len() as f64;
            attainable_tokens += max_tokens.min(offered_tokens as f64);
            good_tokens +=
                max_tokens.min(counts.map(|counts| counts.good_input_tokens as f64).sum());
        }
        (attainable_tokens > 0.0).then(|| good_tokens / attainable_tokens)
    }

    /// Returns the scored second with the lowest good share, and that share.
    pub fn find_worst_second(&self) -> Option<(usize, f64)> {
        (self.by_second.iter().enumerate())
            .skip(self.plan.scored_time.start.as_secs() as usize)
            .filter(|(_, second)| second.counts.offered > 0)
            .map(|(index, second)| (index, second.counts.get_good_share()))
            .min_by(|first, second| first.1.total_cmp(&second.1))
    }
}

fn describe_missed_targets(counts: &BTreeMap<MissedTarget, u64>) -> String {
    let describe = |(target, count)| format!("{count} {}", get_variant_name(target));
    counts.iter().map(describe).join(", ")
}

/// Returns a unit variant's name in JSON, with spaces for underscores.
fn get_variant_name(variant: &impl Serialize) -> String {
    let value = serde_json::to_value(variant).unwrap_or_default();
    value.as_str().unwrap_or_default().replace('_', " ")
}

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Report")]
pub struct ReportOptions {
    /// Also write the report as JSON
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Also write the report as one HTML page with plots
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
    /// Also write the main plot as SVG: requests over time, or goodput against load for
    /// several runs
    #[arg(long, value_name = "FILE")]
    pub svg: Option<PathBuf>,
}

impl ReportOptions {
    pub fn has_output_files(&self) -> bool {
        self.json.is_some() || self.html.is_some() || self.svg.is_some()
    }

    /// Prints the text form and writes the requested files.
    pub fn write_report(&self, report: &Report) -> anyhow::Result<()> {
        self.write_forms(
            &report.to_string(),
            report,
            || html::render_report_html(report),
            || html::create_report_plots(report)[0].render_svg(),
        )
    }

    /// The same for several runs, with goodput plotted against load. The JSON is an array.
    pub fn write_sweep(&self, reports: &[Report]) -> anyhow::Result<()> {
        self.write_forms(
            &tables::render_sweep_text(reports),
            &reports,
            || html::render_sweep_html(reports),
            || html::create_sweep_plots(reports)[0].render_svg(),
        )
    }

    fn write_forms(
        &self,
        text: &str,
        value: &impl Serialize,
        render_html: impl FnOnce() -> anyhow::Result<String>,
        render_svg: impl FnOnce() -> anyhow::Result<String>,
    ) -> anyhow::Result<()> {
        let write_file = |path: &Path, content: String| {
            // A missing directory must not lose the result of a long run.
            path.parent()
                .map_or(Ok(()), std::fs::create_dir_all)
                .and_then(|()| std::fs::write(path, content))
                .with_context(|| format!("cannot write {}", path.display()))
        };
        // Neither must a closed pipe, as after `| head`.
        let print_result = writeln!(std::io::stdout(), "{text}");
        if let Some(path) = &self.json {
            write_file(path, serde_json::to_string_pretty(value)? + "\n")?;
        }
        if let Some(path) = &self.html {
            write_file(path, render_html()?)?;
        }
        if let Some(path) = &self.svg {
            write_file(path, render_svg()?)?;
        }
        print_result.context("cannot print the report")
    }
}
