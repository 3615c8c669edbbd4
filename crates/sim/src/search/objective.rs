//! What the answer of a search must achieve.

use std::fmt;
use std::time::Duration;

use kvfleet_bench::{Report, format_share};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Objective of --find")]
pub struct Objective {
    /// Least share of good requests
    #[arg(long, value_name = "SHARE", default_value_t = 0.99, value_parser = kvfleet_bench::parse_share)]
    pub min_good: f64,
    /// Least share of good requests in each range of prompt lengths
    #[arg(long, value_name = "SHARE", default_value_t = 0.97, value_parser = kvfleet_bench::parse_share)]
    pub min_good_by_length: f64,
    /// Highest p99 time to first token
    #[arg(long, value_name = "TIME", value_parser = kvfleet_model::duration::parse_duration)]
    pub max_ttft: Option<Duration>,
}

impl Objective {
    /// Returns the flag and the measured figure of each part that `report` misses.
    pub fn list_misses(&self, report: &Report) -> Vec<String> {
        let mut misses = Vec::new();
        if report.total.good_share < self.min_good {
            let share = format_share(report.total.good_share);
            misses.push(format!(
                "--min-good: {share} ({})",
                report.describe_missed_targets()
            ));
        }
        for group in &report.by_length {
            if group.report.good_share < self.min_good_by_length {
                let share = format_share(group.report.good_share);
                misses.push(format!("--min-good-by-length: {share} of {}", group.name));
            }
        }
        match (self.max_ttft, report.total.ttft.p99) {
            (Some(_), None) => misses.push("--max-ttft: infinite".to_owned()),
            (Some(limit), Some(seconds)) if seconds > limit.as_secs_f64() => {
                misses.push(format!("--max-ttft: {seconds:.3} s"));
            }
            _ => {}
        }
        misses
    }
}

impl fmt::Display for Objective {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} good, and {} in each range of prompt lengths",
            format_share(self.min_good),
            format_share(self.min_good_by_length)
        )?;
        match self.max_ttft {
            Some(limit) => write!(formatter, ", with a p99 TTFT of at most {limit:?}"),
            None => Ok(()),
        }
    }
}
