//! The command-line options that define a workload.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use humantime::parse_duration;
use kvfleet_config::Config;
use serde::{Deserialize, Serialize};

/// A short run divides think time, DRAM and SSD by this.
pub(super) const SHORT_RUN_DIVISOR: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum WorkloadName {
    /// 30% uploads of new documents and 70% follow-ups
    Rated,
    /// `rated`, with 25% of arrivals on one 80,000-token prefix for a time
    HotPrefix,
    /// `rated`, with half of the uploads from a Zipf library
    SharedDocuments,
    /// `rated`, with three times the output length
    DecodeBound,
    /// `rated`, with max_tokens 1,000 and a 30 s deadline
    TightDeadlines,
}

/// A change of load, written `TIME:LOAD`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoadStep {
    pub at: Duration,
    pub load: f64,
}

impl FromStr for LoadStep {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let (at, load) = text.split_once(':').ok_or("expected TIME:LOAD")?;
        Ok(Self {
            at: parse_duration(at).map_err(|error| error.to_string())?,
            load: parse_non_negative(load)?,
        })
    }
}

/// A share of the arrivals, written `NAME:SHARE[:PRIORITY]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TenantShare {
    pub name: String,
    pub share: f64,
    pub priority: i32,
}

impl FromStr for TenantShare {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let (name, share, priority) = match text.split(':').collect::<Vec<_>>()[..] {
            [name, share] => (name, share, "0"),
            [name, share, priority] => (name, share, priority),
            _ => return Err("expected NAME:SHARE or NAME:SHARE:PRIORITY".to_owned()),
        };
        Ok(Self {
            name: name.to_owned(),
            share: parse_positive(share)?,
            priority: (priority.parse()).map_err(|_| format!("{priority:?} is not an integer"))?,
        })
    }
}

fn parse_non_negative(text: &str) -> Result<f64, String> {
    let value = text
        .parse()
        .ok()
        .filter(|value| (0.0..=1e6).contains(value));
    value.ok_or_else(|| format!("{text:?} is not a number from 0 to 1000000"))
}

fn parse_positive(text: &str) -> Result<f64, String> {
    let value = parse_non_negative(text).ok().filter(|&value| value >= 1e-6);
    value.ok_or_else(|| format!("{text:?} is not a number from 0.000001 to 1000000"))
}

/// Times are from the start of the run, warm-up included.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadOptions {
    /// Built-in workload
    #[arg(long, value_enum, default_value = "rated")]
    pub workload: WorkloadName,
    /// Replay a Mooncake JSONL trace instead of a built-in workload
    #[arg(long, value_name = "FILE", conflicts_with_all = ["workload", "load", "rate", "load_steps"])]
    pub trace: Option<PathBuf>,
    /// Divides the trace's timestamps
    #[arg(long, value_name = "FACTOR", default_value = "1", value_parser = parse_positive)]
    pub speed: f64,
    /// Offered load: 1 is 7.5 requests/s for each prefill worker (2.5 for decode-bound), and 0
    /// leaves only --burst
    #[arg(long, default_value = "1", value_parser = parse_non_negative)]
    pub load: f64,
    /// Offered requests/s, instead of --load
    #[arg(long, conflicts_with = "load", value_parser = parse_non_negative)]
    pub rate: Option<f64>,
    /// Later loads, such as 60s:3,120s:0.5
    #[arg(long, value_name = "TIME:LOAD,...", value_delimiter = ',')]
    pub load_steps: Vec<LoadStep>,
    /// Scored time, after the warm-up [default: 60s, or the whole trace]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub duration: Option<Duration>,
    /// Unscored time at the start [default: 270s for a short run, otherwise 0s]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub warm_up: Option<Duration>,
    /// Divide think time, DRAM and SSD by 10, so that the caches fill in minutes
    #[arg(long)]
    pub short_run: bool,
    /// Seed of the arrivals and the prompts
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Tenants, their shares of the arrivals and their requests' priority. A name may repeat
    #[arg(long, value_name = "NAME:SHARE[:PRIORITY],...", value_delimiter = ',')]
    pub tenants: Vec<TenantShare>,
    /// When hot-prefix traffic starts [default: after a quarter of the scored time]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub hot_start: Option<Duration>,
    /// When hot-prefix traffic ends [default: after three quarters of the scored time]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub hot_end: Option<Duration>,
    /// Add this many simultaneous first readers of one new document. Several readers each append
    /// a 500-token question
    #[arg(long, value_name = "COUNT", default_value_t = 0,
        value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    pub burst: u32,
    /// Length of the burst's document
    #[arg(long, value_name = "TOKENS", default_value_t = 80_000,
        value_parser = clap::value_parser!(u32).range(1..=1 << 24))]
    pub burst_tokens: u32,
    /// When the burst arrives [default: at the end of the warm-up]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub burst_at: Option<Duration>,
}

impl Default for WorkloadOptions {
    fn default() -> Self {
        use clap::{Args, FromArgMatches};
        let matches = Self::augment_args(clap::Command::new("")).get_matches_from([""]);
        Self::from_arg_matches(&matches).expect("every workload option has a default")
    }
}

impl WorkloadOptions {
    /// Applies what the workload implies for the cluster. Call it once, before starting the
    /// cluster and before [`super::Workload::new`].
    pub fn adjust_config(&self, config: &mut Config) {
        if self.short_run {
            let hardware = &mut config.hardware;
            for capacity in [&mut hardware.dram_capacity, &mut hardware.ssd_capacity] {
                *capacity = ByteSize(capacity.as_u64() / u64::from(SHORT_RUN_DIVISOR));
            }
        }
        if self.workload == WorkloadName::DecodeBound {
            config.model.mean_output_tokens = 1200;
        }
    }

    pub(super) fn get_warm_up(&self) -> Duration {
        let default_seconds = if self.short_run { 270 } else { 0 };
        self.warm_up.unwrap_or(Duration::from_secs(default_seconds))
    }
}
